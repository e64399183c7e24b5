//! Gathers a node's status from its threads.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use worldkeep_api::{CallErrors, LinkStatus, QueryCost, Status, Survives, VoterStatus};
use worldkeep_cluster as cluster;
use worldkeep_parts::GroupStatus;
use worldkeep_writer::{CallCost, DerivedCost, SLOW_RUNS, Stats, TimerErrors};

use crate::memory::largest_tables;
use crate::node::Node;
use crate::threads::visit;
use crate::{clock, process};

impl Node {
    /// Answers only once every thread that serves traffic has had a turn.
    pub async fn status(&self) -> Status {
        let router = &self.router;
        // Not this machine's own wall clock, which timers do not go by.
        let time = self.doorkeeper.clock().clone();
        let committed = visit(&router.committed, move |committed| {
            let world = committed.world();
            let outcome_bytes = world.map_or(0, |world| world.kept_outcome_bytes());
            let held = world.is_some_and(|world| world.is_held());
            let due = world.and_then(|world| world.next_timer_due().filter(|_| !held));
            let timer_delay = due.map(|due| time.bounds().start().since(due));
            let counts = world.map_or([0; 3], |it| {
                [it.run_count(), it.failure_count(), it.outgoing_count()]
            });
            let term = world.map_or(0, |world| world.history_mark().term);
            (
                (
                    committed.status(),
                    world.map(|it| (it.time().0, it.format_level())),
                ),
                term,
                outcome_bytes,
                timer_delay,
                counts,
                held,
            )
        });
        let memory = visit(&router.committed, |committed| {
            committed.world().map(|world| {
                let limit = world.memory_limit().map_or(0, |limit| limit.full);
                (
                    world.memory_bytes(),
                    limit,
                    world.reservation(),
                    largest_tables(world),
                )
            })
        });
        let small_nodes = visit(&router.committed, |it| {
            let world = it.world()?;
            let limit = world.edge_limit().map(|it| it.full as u64);
            Some((
                world.edge_bytes() as u64,
                limit,
                world.nodes_that_limit_growth(),
            ))
        });
        let queries = visit(&router.committed, |committed| committed.costliest_queries());
        let call_errors =
            (self.config.id).map(|_| visit(&router.voter.writer, |it| it.call_errors()));
        let module = visit(&router.committed, |committed| {
            committed.world()?.module().cloned()
        });
        let growth = (self.config.id).map(|_| {
            visit(&router.voter.writer, |it| {
                (it.memory_refusals(), it.publish_progress())
            })
        });
        let writer = self.config.id.map(|_| {
            visit(&router.voter.writer, |writer| {
                (writer.status(), writer.costs(), writer.timer_errors())
            })
        });
        let connection_groups = router
            .connection_groups
            .iter()
            .map(|group| visit(group, |group| group.sessions.status(clock::now())));
        let connection_groups: Vec<_> = connection_groups.collect();

        let (
            (committed, time_and_level),
            term,
            outcome_bytes,
            timer_delay,
            [runs, failures, requests],
            held,
        ) = committed.await;
        let datagram_counts = router.datagram_counts.iter();
        let mut status = Status {
            id: self.config.id,
            region: self.config.region.clone(),
            zone: self.config.zone.clone(),
            time: time_and_level.map_or(0, |(time, _)| time),
            format_level: time_and_level.map(|(_, level)| level),
            format_level_max: worldkeep_schema::format_level_max(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            commit: self.commit.to_owned(),
            full_term: term.to_string(),
            boot: self.boot,
            pid: std::process::id(),
            uptime_seconds: self.started.elapsed().as_secs_f64(),
            draining: self.is_draining(),
            leaving: self.is_leaving(),
            held,
            offset: committed.offset.0,
            checksum: format!("{:016x}", committed.checksum),
            rows: committed.rows,
            streams: committed.streams as u64,
            outcome_bytes: outcome_bytes as u64,
            timer_delay_seconds: timer_delay.unwrap_or_default().as_secs_f64(),
            outgoing_requests: requests as u64,
            timer_runs: runs as u64,
            timer_failures: failures as u64,
            history_bytes: committed.history_bytes as u64,
            resumes: committed.resumes,
            snapshots: committed.snapshots,
            clients: self.client_count() as u64,
            clients_on_datagrams: datagram_counts
                .clone()
                .map(|counts| counts.clients.load(Relaxed))
                .sum(),
            datagrams_sent: datagram_counts
                .map(|counts| counts.sent.load(Relaxed))
                .sum(),
            links_on_datagrams: router.links_on_datagrams.load(Relaxed),
            connections_refused: self.admission.refused(),
            certificate_expiry_seconds: self.certificate.as_ref().and_then(|it| it.seconds_left()),
            sign_ins_refused: self.doorkeeper.refused(),
            cpu_seconds: process::cpu_time().as_secs_f64(),
            cpus: process::cpu_count() as u32,
            machine: worldkeep_api::MachineTime::read(),
            restore_bytes_max: (self.config.id.and(crate::memory::BUDGET.get()))
                .map(|it| it.restore_bytes_max()),
            rss_bytes: process::resident_bytes(),
            thread_busy_seconds: (process::cpu_time_of_threads().into_iter())
                .map(|(name, time)| (name, time.as_secs_f64()))
                .collect(),
            // Asked last, so that its term is never older than the offset.
            ..of_replica(self.replica_status().await, self.started.elapsed())
        };
        status.headroom = *self.headroom.lock().expect("a panic ends the process");
        status.traced_calls = router.traces().status();
        // The replica is ahead of committed state, which may still be loading an image.
        status.serving &= committed.serving;
        for group in connection_groups {
            add_group(&mut status, group.await);
        }
        status.outbox_bytes += self.load_budget.downloads.held_bytes() as u64;
        if let Some((size, limit, reservation, tables)) = memory.await {
            status.module_reserved_bytes = reservation.wanted as u64;
            status.module_secured_bytes = reservation.secured as u64;
            (status.world_bytes, status.world_bytes_max) = (size as u64, limit as u64);
            status.largest_tables = tables;
            status.is_outgrown = !status.role.is_voter()
                && crate::memory::BUDGET
                    .get()
                    .is_some_and(|it| it.is_outgrown(size));
        }
        (
            status.edge_bytes,
            status.edge_bytes_max,
            status.growth_limited_by,
        ) = small_nodes.await.unwrap_or_default();
        status.costliest_queries = queries.await.into_iter().map(of_query).collect();
        if let Some(errors) = call_errors {
            status.call_errors = errors.await.into_iter().map(of_errors).collect();
        }
        if let Some(growth) = growth {
            (
                (status.memory_refusals, status.memory_refusal),
                status.publish_progress,
            ) = growth.await;
        }
        let module = module.await;
        status.has_faulty_engine =
            (module.as_ref()).is_some_and(|it| worldkeep_logic::has_faulty_engine(it.bytes()));
        if let Some(writer) = writer {
            let writer = writer.await;
            let ready = writer.0.ready_module;
            status.lacks_logic = module.is_some_and(|it| ready != Some(it.digest()));
            add_writer(&mut status, writer);
        }
        status
    }
}

fn of_query(cost: worldkeep_sessions::QueryCost) -> QueryCost {
    QueryCost {
        query: cost.outline,
        reads: cost.reads,
        seconds: cost.time.as_secs_f64(),
    }
}

fn of_errors(errors: worldkeep_writer::CallErrors) -> CallErrors {
    CallErrors {
        call: errors.call,
        outcome: errors.outcome.to_owned(),
        reason: errors.reason,
        example: errors.example,
        count: errors.count,
    }
}

fn of_replica(replica: cluster::Status, uptime: Duration) -> Status {
    let hears = |id| matches!(replica.id, cluster::Peer::Voter(own) if own != id);
    let silence = |heard: Option<(_, _)>| heard.map_or(uptime, |(at, _)| clock::now().since(at));
    let voter = |voter: cluster::VoterStatus| VoterStatus {
        id: voter.member.id.0,
        silent_seconds: hears(voter.member.id).then(|| silence(voter.heard).as_secs_f64()),
        boot: voter.heard.map(|(_, boot)| boot as u32),
        address: voter.member.address,
        synced: voter.synced,
        is_out: voter.is_out,
        region: voter.place.region,
        zone: voter.place.zone,
        is_working: voter.is_working && !voter.is_refused,
        lag_seconds: voter.lag.map(|lag| lag.as_secs_f64()),
    };
    let voters = Vec::from_iter(replica.voters.into_iter().map(voter));
    let link = |(peer, round_trip): &(cluster::Peer, Duration)| LinkStatus {
        peer: peer.to_string(),
        round_trip_seconds: round_trip.as_secs_f64(),
    };
    let sources = replica.source.iter().chain(&replica.second_source);
    Status {
        role: replica.role,
        world: replica.world.map(|world| world.to_string()),
        term: cluster::term_count(replica.term),
        primary: replica.primary.map(|primary| primary.0),
        serving: replica.serving,
        waiting_for: replica.waiting_for,
        erased: replica.erased.map(|erased| erased.to_string()),
        survives: (replica.survives_any_machine)
            .filter(|_| replica.serving && replica.role.is_voter())
            .map(|machine| Survives::of(&voters, machine)),
        voters,
        copies: replica.copies.into_iter().map(voter).collect(),
        is_file_outdated: replica.is_file_outdated,
        spares: replica.spares.into_iter().map(voter).collect(),
        has_ready_spare: replica.has_ready_spare,
        edges: replica.descendants,
        second_copies: replica.second_copies as u64,
        sources: sources.map(|source| source.to_string()).collect(),
        links: replica.round_trips.iter().map(link).collect(),
        lag_seconds: replica.lag.as_secs_f64(),
        log_end: replica.log_end.index,
        log_durable: replica.durable,
        log_released: replica.released,
        log_applied: replica.applied,
        disk_low: replica.disk_low,
        disks_full: replica.disks_full,
        has_one_voter: replica.has_one_voter,
        damage_found: replica.counters.damage_found,
        damage_unrepaired: replica.counters.damage_found - replica.counters.damage_repaired,
        scrubbed_bytes: replica.counters.scrubbed_bytes,
        scrub_passes: replica.counters.scrub_passes,
        clock_error_seconds: replica.clock_error_micros as f64 / 1e6,
        elections: replica.counters.elections,
        syncs: replica.counters.syncs,
        sync_seconds: replica.counters.sync_time.as_secs_f64(),
        slow_syncs: replica.counters.slow_syncs,
        sync_gap_seconds: replica.sync_gap.as_secs_f64(),
        commit_seconds: replica.commit_time.map(|time| time.as_secs_f64()),
        checkpoints: replica.counters.checkpoints,
        purges: replica.counters.purges,
        peer_messages_sent: replica.counters.messages_sent,
        peer_bytes_sent: replica.counters.bytes_sent,
        ..Status::default()
    }
}

type Costs = (Vec<CallCost>, Vec<DerivedCost>);

fn add_writer(
    status: &mut Status,
    (writer, (calls, derived), errors): (Stats, Costs, Vec<TimerErrors>),
) {
    let cost = |call: CallCost| worldkeep_api::CallCost {
        name: call.name,
        count: call.count,
        seconds: call.time.as_secs_f64(),
        slow: (SLOW_RUNS
            .map(|it| it.as_secs_f64())
            .into_iter()
            .zip(call.slow))
        .collect(),
        slowest_seconds: call.slowest.map(|it| it.as_secs_f64()),
    };
    let derived = derived.into_iter().map(|each| worldkeep_api::DerivedCost {
        name: each.name,
        builds: each.builds,
        seconds: each.time.as_secs_f64(),
    });
    status.derived = derived.collect();
    status.calls = calls.into_iter().map(cost).collect();
    let errors = errors.into_iter().map(|each| worldkeep_api::TimerErrors {
        name: each.name,
        rejected: each.rejected,
        failed: each.failed,
    });
    status.timer_errors = errors.collect();
    status.calls_committed = writer.committed;
    status.calls_rejected = writer.rejected;
    status.calls_failed = writer.failed;
    status.calls_refused = writer.refused;
    status.writer_busy_seconds = writer.busy.as_secs_f64();
    status.writer_held_for_disks_seconds = writer.held_for_disks.as_secs_f64();
    status.writer_held_for_nodes_seconds = writer.held_for_nodes.as_secs_f64();
    status.writer_queued_bytes = writer.queued_bytes as u64;
}

fn add_group(status: &mut Status, group: GroupStatus) {
    status.requests += group.requests;
    status.frames_sent += group.frames;
    status.frame_bytes_sent += group.frame_bytes;
    status.frame_hold_seconds = status.frame_hold_seconds.max(group.hold.as_secs_f64());
    status.outbox_bytes += group.queued_bytes as u64;
    status.outbox_bytes_max = status.outbox_bytes_max.max(group.outbox_bytes_max as u64);
    status.evictions += group.dropped_for_lagging;
}
