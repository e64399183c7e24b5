//! What the node has recorded, and its status, for Prometheus.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use worldkeep_api::{Role, Status};
use worldkeep_metrics::Scrape;

use super::extract::Scraper;
use super::{HttpError, Shared};

pub(super) async fn metrics(
    State(gateway): Shared,
    scraper: Result<Scraper, HttpError>,
) -> Result<impl IntoResponse, HttpError> {
    if !gateway.node.config.admin.public_metrics {
        scraper?;
    }
    let status = gateway.node.status().await;
    let mut scrape = gateway.node.router.metrics.scrape();
    add_status(&mut scrape, &status);
    Ok((
        [(header::CONTENT_TYPE, Scrape::CONTENT_TYPE)],
        scrape.text(),
    ))
}

fn add_status(scrape: &mut Scrape, status: &Status) {
    for (name, help, value) in plain_metrics(status) {
        scrape.add(name, help, value);
    }
    scrape.add_each::<&str, 0>(
        "certificate_expiry_seconds",
        "The time left to the configured certificate that clients are shown.",
        [],
        status.certificate_expiry_seconds.map(|left| ([], left)),
    );
    scrape.add_each(
        "voter_lag_entries",
        "On the primary: log entries that a voter has not synced.",
        ["voter"],
        status.voters.iter().filter_map(|voter| {
            let entries = status.log_end.saturating_sub(voter.synced?);
            Some(([voter.id.to_string()], entries as f64))
        }),
    );
    scrape.add_each(
        "survives",
        "On a voter: whether the world would go on, with every call, after one such loss.",
        ["loss"],
        (status.survives.iter().flat_map(|it| it.each()))
            .map(|(loss, is_survived)| ([loss], f64::from(is_survived))),
    );
    scrape.add_each(
        "copy_lag_seconds",
        "On a voter: the age of the oldest commit that a copy has not synced.",
        ["copy"],
        (status.copies.iter()).filter_map(|it| Some(([it.id.to_string()], it.lag_seconds?))),
    );
    scrape.add_each(
        "copy_working",
        "On a voter: whether a copy serves, and its disk takes entries.",
        ["copy"],
        (status.copies.iter().filter(|_| status.role.is_voter()))
            .map(|it| ([it.id.to_string()], f64::from(it.is_working))),
    );
    scrape.add_each(
        "thread_busy_seconds_total",
        "Each thread's time on a CPU.",
        ["thread"],
        (status.thread_busy_seconds.iter()).map(|(name, seconds)| ([name], *seconds)),
    );
    scrape.add_each(
        "writer_held_seconds_total",
        "Time for which the writer waited for the disks to sync or the nodes to apply.",
        ["reason"],
        [
            (["disks"], status.writer_held_for_disks_seconds),
            (["nodes"], status.writer_held_for_nodes_seconds),
        ],
    );
    scrape.add_each(
        "link_round_trip_seconds",
        "The shortest round trip to another node in the last 10 s.",
        ["peer"],
        (status.links.iter()).map(|link| ([&link.peer], link.round_trip_seconds)),
    );
    scrape.add_each(
        "table_bytes",
        "What each of the ten largest tables takes of a voter's memory.",
        ["table"],
        (status.largest_tables.iter()).map(|table| ([&table.name], table.bytes as f64)),
    );
    scrape.add_each(
        "table_rows",
        "The rows of each of those tables.",
        ["table"],
        (status.largest_tables.iter()).map(|table| ([&table.name], table.rows as f64)),
    );
    scrape.add_each(
        "query_reads_total",
        "How often each of the costliest queries was asked, subscribed to or read again.",
        ["query"],
        (status.costliest_queries.iter()).map(|it| ([&it.query], it.reads as f64)),
    );
    scrape.add_each(
        "query_seconds_total",
        "About what reading the rows of each of those queries took.",
        ["query"],
        (status.costliest_queries.iter()).map(|it| ([&it.query], it.seconds)),
    );
    scrape.add_each(
        "voter_silent_seconds",
        "On a voter: how long it has not heard each of the others.",
        ["voter"],
        (status.voters.iter()).filter_map(|it| Some(([it.id.to_string()], it.silent_seconds?))),
    );
    scrape.add_each(
        "call_errors_total",
        "Requests that this node's writer did not commit.",
        ["call", "outcome", "reason"],
        (status.call_errors.iter())
            .map(|it| ([&it.call, &it.outcome, &it.reason], it.count as f64)),
    );
    scrape.add_each(
        "calls_total",
        "Calls run by this node's writer.",
        ["call"],
        (status.calls.iter()).map(|call| ([&call.name], call.count as f64)),
    );
    scrape.add_each(
        "call_seconds_total",
        "The writer's time in each call.",
        ["call"],
        (status.calls.iter()).map(|call| ([&call.name], call.seconds)),
    );
    scrape.add_each(
        "slow_calls_total",
        "Runs of each call that took the writer at least so many seconds.",
        ["call", "seconds"],
        status.calls.iter().flat_map(|call| {
            (call.slow.iter())
                .map(|&(least, count)| ([call.name.clone(), least.to_string()], count as f64))
        }),
    );
    scrape.add_each(
        "call_slowest_seconds",
        "Each call's slowest run of the last minute or two, if that took a millisecond or more.",
        ["call"],
        (status.calls.iter()).filter_map(|call| Some(([&call.name], call.slowest_seconds?))),
    );
    scrape.add_each(
        "derived_builds_total",
        "How often a call has waited for each kind of derived data to be built.",
        ["data"],
        (status.derived.iter()).map(|it| ([&it.name], it.builds as f64)),
    );
    scrape.add_each(
        "derived_seconds_total",
        "The writer's time in those builds, which is also part of the calls' time.",
        ["data"],
        (status.derived.iter()).map(|it| ([&it.name], it.seconds)),
    );
    scrape.add_each(
        "timer_errors_total",
        "Timers, jobs' steps and disconnect hooks that went wrong on this node's writer.",
        ["call", "outcome"],
        status.timer_errors.iter().flat_map(|each| {
            [("rejected", each.rejected), ("failed", each.failed)]
                .map(|(outcome, count)| ([each.name.as_str(), outcome], count as f64))
        }),
    );
}

#[rustfmt::skip]
fn plain_metrics(status: &Status) -> Vec<(&'static str, &'static str, f64)> {
    vec![
        ("serving", "Whether this node's state is current enough for clients.", status.serving.into()),
        ("primary", "Whether this node is the primary.", (status.role == Role::Primary).into()),
        ("held", "Whether the world keeps players out and timers waiting after a restore.", status.held.into()),
        ("draining", "Whether this node is sending its clients elsewhere.", status.draining.into()),
        ("disk_low", "Whether this voter's disk is nearly full.", status.disk_low.into()),
        ("clock_error_seconds", "How far this voter's clock is ahead of the nearest other voter's.", status.clock_error_seconds),
        ("damage_found_total", "Findings of damaged or missing files.", status.damage_found as f64),
        ("damage_unrepaired", "Findings whose files have not been replaced yet.", status.damage_unrepaired as f64),
        ("scrubbed_bytes_total", "Bytes read again in search of damage.", status.scrubbed_bytes as f64),
        ("scrub_passes_total", "Full passes over this voter's files.", status.scrub_passes as f64),
        ("term", "The term of the newest primary known.", status.term as f64),
        ("offset", "The last commit applied here.", status.offset as f64),
        ("rows", "Rows in committed state.", status.rows as f64),
        ("world_bytes", "What the world takes of a voter's memory.", status.world_bytes as f64),
        ("world_max_bytes", "The size past which the world may not grow.", status.world_bytes_max as f64),
        ("memory_refusals_total", "Calls, firings and logins refused for want of memory.", status.memory_refusals as f64),
        ("streams", "Streams of requests, each with the outcomes that it keeps.", status.streams as f64),
        ("outcome_bytes", "Outcomes that clients have not acknowledged.", status.outcome_bytes as f64),
        ("timer_delay_seconds", "How long the earliest timer has been due.", status.timer_delay_seconds),
        ("timer_runs", "Passes under way, and timers that wait for another try.", status.timer_runs as f64),
        ("timer_failures", "Failed timers and passes that are kept.", status.timer_failures as f64),
        ("outgoing_requests", "The game's HTTP requests whose answers it has not taken yet.", status.outgoing_requests as f64),
        ("history_bytes", "Past commits kept for clients that resume.", status.history_bytes as f64),
        ("edges", "Edges fed through this node.", status.edges as f64),
        ("second_copies", "Edges to which this voter sends a second copy of the feed.", status.second_copies as f64),
        ("links_on_datagrams", "Links to other nodes on which this one sends by datagram now.", status.links_on_datagrams as f64),
        ("lag_seconds", "From hearing of a commit until the session threads have it.", status.lag_seconds),
        ("elections_total", "Elections in which this voter stood.", status.elections as f64),
        ("syncs_total", "Syncs of the log.", status.syncs as f64),
        ("sync_seconds_total", "Time for which a sync of the log was under way.", status.sync_seconds),
        ("slow_syncs_total", "Syncs of the log that took 10 ms or more.", status.slow_syncs as f64),
        ("sync_gap_seconds", "How far apart syncs are kept, because the disk is rationed.", status.sync_gap_seconds),
        ("commit_seconds", "How long a commit takes if this voter is the primary.", status.commit_seconds.unwrap_or(f64::NAN)),
        ("format_level", "The world's format level.", status.format_level.map_or(f64::NAN, f64::from)),
        ("format_level_max", "The highest format level that this node's program can run.", status.format_level_max.into()),
        ("spare", "1 on the spare.", f64::from(status.role == Role::Spare)),
        ("spare_missing", "1 on the primary of a world with a spare, while that could not take a seat.", f64::from(status.lacks_ready_spare())),
        ("voters_out", "Voters that have long been silent or were removed, so that no further one may be lost.", (status.voters.iter().filter(|voter| voter.is_out).count() + usize::from(status.has_empty_seat())) as f64),
        ("checkpoints_total", "Checkpoints written.", status.checkpoints as f64),
        ("peer_messages_sent_total", "Messages to other nodes.", status.peer_messages_sent as f64),
        ("peer_sent_bytes_total", "Bytes to other nodes.", status.peer_bytes_sent as f64),
        ("clients", "Open WebSocket connections.", status.clients as f64),
        ("connections_refused_total", "Connections over a limit.", status.connections_refused as f64),
        ("requests_total", "Requests from this node's clients.", status.requests as f64),
        ("clients_on_datagrams", "Clients whose frames go by datagram now.", status.clients_on_datagrams as f64),
        ("datagrams_sent_total", "Datagrams to clients, copies included.", status.datagrams_sent as f64),
        ("frames_sent_total", "Frames written to clients.", status.frames_sent as f64),
        ("frame_sent_bytes_total", "Payload written to clients.", status.frame_bytes_sent as f64),
        ("frame_hold_seconds", "How long the oldest waiting frame has been held.", status.frame_hold_seconds),
        ("outbox_bytes", "Waiting for all clients together.", status.outbox_bytes as f64),
        ("outbox_max_bytes", "The most that recently waited for one client.", status.outbox_bytes_max as f64),
        ("resumes_total", "Clients that went on from their offset.", status.resumes as f64),
        ("snapshots_total", "Clients that got a fresh snapshot.", status.snapshots as f64),
        ("evictions_total", "Clients dropped for falling behind.", status.evictions as f64),
        ("calls_committed_total", "Calls that this node's writer committed.", status.calls_committed as f64),
        ("calls_rejected_total", "Calls that game logic said no to.", status.calls_rejected as f64),
        ("calls_failed_total", "Calls that panicked or passed a limit.", status.calls_failed as f64),
        ("calls_refused_total", "Calls that were refused.", status.calls_refused as f64),
        ("writer_busy_seconds_total", "The writer's working time.", status.writer_busy_seconds),
        ("writer_queued_bytes", "Calls waiting for the writer.", status.writer_queued_bytes as f64),
        ("cpu_seconds_total", "User and system time of the process.", status.cpu_seconds),
        ("resident_bytes", "Resident memory of the process.", status.rss_bytes as f64),
        ("uptime_seconds", "Time since the node started.", status.uptime_seconds),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_alerts_the_dashboard_and_the_manual_name_only_metrics_that_exist() {
        let mut scrape = worldkeep_metrics::Metrics::default().scrape();
        add_status(&mut scrape, &Status::default());
        let series = Vec::from_iter(scrape.names());
        let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        for file in [
            "deploy/monitoring/alerts.yml",
            "deploy/monitoring/alerts.test.yml",
            "deploy/monitoring/dashboard.json",
            "docs/guide/monitoring.md",
        ] {
            let text = std::fs::read_to_string(root.join(file)).unwrap();
            let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
            let names = Vec::from_iter(words.filter(|it| it.starts_with("worldkeep_")));
            assert!(!names.is_empty(), "{file}");
            for name in names {
                assert!(series.iter().any(|it| it == name), "{file}: {name}");
            }
        }
    }
}
