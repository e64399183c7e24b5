//! All three disks go back to a snapshot and a copy of the erased history turns up.

use worldkeep_cluster::{
    Command, CommandError, ErasedEntries, Event, Fatal, Role, Tuning, VoterId,
};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, FIRST_EDGE, Referee, errors_logged_during, ms, tiny};
use crate::links::give_clients;
use crate::losses::{accept_loss, assert_waits_for_operator};

const VOTERS: [u32; 3] = [1, 2, 3];

fn restart_voters<T>(cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster) -> T) -> T {
    VOTERS.into_iter().for_each(|voter| cluster.kill(voter));
    let result = meanwhile(cluster);
    VOTERS.into_iter().for_each(|voter| cluster.start(voter));
    result
}

/// A message that outlived a rollback would tell the new runs of the erased ones. On real links none does.
pub fn restart_voters_on_new_links(cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster)) {
    restart_voters(cluster, |cluster| {
        cluster.run(cluster.backlog());
        meanwhile(cluster)
    });
}

/// Restarts the voters, and returns what takes them back to that moment.
pub fn snapshot_all(cluster: &mut Cluster) -> impl FnOnce(&mut Cluster) + use<> {
    let (disks, referee) = restart_voters(cluster, |cluster| {
        let disks = VOTERS.map(|voter| cluster.machine(voter).disk.copy());
        (disks, cluster.referee.clone())
    });
    move |cluster| {
        cluster.referee = referee;
        for (voter, disk) in VOTERS.into_iter().zip(disks) {
            cluster.machine(voter).disk = disk;
        }
    }
}

/// The edge is cut off from the rollback until the voters have made `later` commits.
fn roll_back(seed: u64, tuning: Tuning, erased: u32, later: u32) -> Cluster {
    let mut cluster = Cluster::new(seed, tuning, 1);
    let put_back = snapshot_all(&mut cluster);
    cluster.settle();
    (0..erased).for_each(|_| _ = cluster.round_trip(FIRST_EDGE));

    restart_voters(&mut cluster, put_back);
    cluster.isolate(FIRST_EDGE);
    cluster.machine(FIRST_EDGE).may_stop = true;
    (0..later).for_each(|_| _ = cluster.round_trip(1));
    cluster.network.cuts.clear();
    cluster.run(ms(5_000));
    if later == 0 {
        consent(&mut cluster);
        cluster.run(ms(5_000));
    }
    cluster
}

/// For voters that have heard of an edge's commits before they could elect a primary.
pub fn consent(cluster: &mut Cluster) {
    assert_waits_for_operator(cluster, &VOTERS);
    accept_loss(cluster, &VOTERS);
}

#[test]
fn an_edge_stops_rather_than_join_two_histories() {
    for (seed, (erased, later)) in (0..).zip([(0, 20), (3, 7), (20, 0), (20, 3)]) {
        let mut cluster = roll_back(seed, Tuning::default(), erased, later);
        assert_eq!(
            cluster.machine(FIRST_EDGE).fatal,
            Some(Fatal::HistoryChanged)
        );
    }
}

/// As when disks lose synced writes in a power cut, or two go back beside a voter that had stopped.
#[test]
fn voters_whose_disks_end_before_an_edges_commit_of_their_last_term_wait_for_consent() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 1);
        if seed % 2 == 1 {
            cluster.kill(cluster.roles()[1]);
            cluster.round_trip(FIRST_EDGE);
        }
        let disks = VOTERS.map(|voter| cluster.machine(voter).disk.copy());
        let referee = cluster.referee.clone();
        cluster.round_trip(FIRST_EDGE);
        if seed % 4 == 2 {
            pass_terms(&mut cluster, 2);
        }
        for (voter, disk) in VOTERS.into_iter().zip(disks) {
            cluster.cut_power(voter);
            cluster.machine(voter).disk = disk;
        }
        cluster.run(ms(100 * seed + 10));
        cluster.referee = referee;
        VOTERS.into_iter().for_each(|voter| cluster.start(voter));
        assert_nobody_serves(&mut cluster);

        cluster.machine(FIRST_EDGE).may_stop = true;
        let accepted = VOTERS.map(|voter| cluster.command(voter, Command::AcceptLoss));
        assert!(accepted.contains(&Ok(())), "seed {seed}");
        cluster.round_trip(1);
    }
}

/// The edge is paused just after a call has gone straight to the primary.
#[test]
fn an_edges_call_in_the_erased_history_does_not_run_in_the_new_one() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 1);
        let put_back = snapshot_all(&mut cluster);
        give_clients(&mut cluster, &[FIRST_EDGE]);
        cluster.run(ms(5_000));
        cluster.submit(FIRST_EDGE, 10);
        cluster.run(ms(1));
        cluster.pause(FIRST_EDGE, cluster.now + ms(5_000));

        restart_voters(&mut cluster, put_back);
        // A real link cannot reach a voter's next run before the edge has heard that it broke.
        for event in VOTERS.map(|voter| Event::LinkDown(VoterId(voter).into())) {
            let now = cluster.now;
            cluster.process(FIRST_EDGE).replica.handle(now, event);
        }
        let records = cluster.referee.records();
        cluster.machine(FIRST_EDGE).may_stop = true;
        cluster.run(ms(10_000));
        assert_eq!(cluster.referee.records(), records, "seed {seed}");
    }
}

#[test]
fn the_voters_tell_which_entries_an_edge_had_before_the_rollback() {
    for (seed, hears_at_once) in (0..8).zip([true, false].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, Tuning::default(), 1);
        let kept = cluster.status(1).log_end.index;
        let put_back = snapshot_all(&mut cluster);
        pass_terms(&mut cluster, seed as usize / 2);
        assert!(VOTERS.iter().all(|it| cluster.status(*it).erased.is_none()));
        let last = cluster.status(FIRST_EDGE).log_end.index;

        restart_voters(&mut cluster, put_back);
        cluster.machine(FIRST_EDGE).may_stop = true;
        match hears_at_once {
            true => consent(&mut cluster),
            false => cluster.isolate(FIRST_EDGE),
        }
        cluster.round_trip(1);
        cluster.network.cuts.clear();
        cluster.run(ms(2_000));
        let erased = Some(ErasedEntries {
            first: kept + 1,
            last,
        });
        assert_eq!(VOTERS.map(|it| cluster.status(it).erased), [erased; 3]);
    }
}

#[test]
fn the_voters_tell_of_an_edges_erased_entries_though_they_have_pruned_past_them() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        let kept = cluster.status(1).log_end.index;
        let put_back = snapshot_all(&mut cluster);
        pass_terms(&mut cluster, seed as usize % 2);
        let last = cluster.status(FIRST_EDGE).log_end.index;

        cluster.isolate(FIRST_EDGE);
        cluster.machine(FIRST_EDGE).may_stop = true;
        restart_voters(&mut cluster, put_back);
        for _ in 0..6 {
            cluster.round_trip(1);
            restart_voters(&mut cluster, |_| {});
        }
        while cluster.status(1).durable <= last {
            cluster.round_trip(1);
        }
        for voter in VOTERS {
            cluster.round_trip(voter);
            assert_eq!(cluster.command(voter, Command::Purge), Ok(()));
            assert_eq!(cluster.status(voter).erased, None);
        }
        cluster.network.cuts.clear();
        cluster.run(ms(2_000));
        // The edge may leave its history before it has spoken to all three.
        let told = Vec::from_iter(VOTERS.iter().filter_map(|it| cluster.status(*it).erased));
        assert!(!told.is_empty(), "seed {seed}");
        let covers = |it: &ErasedEntries| it.first <= kept + 1 && it.last == last;
        assert!(told.iter().all(covers), "{told:?}");
    }
}

#[test]
fn an_edge_that_has_no_log_to_compare_leaves_the_erased_history_too() {
    let tuning = Tuning {
        tail_bytes: 0,
        ..tiny()
    };
    let mut reloaded = 0;
    for seed in 0..8 {
        let mut cluster = roll_back(seed, tuning.clone(), 20, 1);
        if cluster.is_up(FIRST_EDGE) {
            assert_eq!(cluster.status(FIRST_EDGE).counters.restores, 2);
            cluster.settle();
            reloaded += 1;
        }
    }
    assert!(reloaded > 0);
}

/// The new history stays shorter than the commit index that the edge was catching up with.
fn roll_back_beside_a_stalled_edge(seed: u64, is_heard: bool) -> Cluster {
    let tuning = Tuning {
        tail_bytes: 0,
        ..tiny()
    };
    let mut cluster = Cluster::new(seed, tuning, 1);
    let put_back = snapshot_all(&mut cluster);
    cluster.settle();
    cluster.run_loaded(ms(200));
    // Until it has the new image at hand, so that it applies nothing more that was erased.
    cluster.machine(FIRST_EDGE).app_stalled_until = cluster.now + ms(8_000);
    cluster.run_loaded(ms(400));

    cluster.machine(FIRST_EDGE).may_stop = true;
    if is_heard {
        restart_voters(&mut cluster, put_back);
        consent(&mut cluster);
    } else {
        cluster.isolate(FIRST_EDGE);
        restart_voters_on_new_links(&mut cluster, put_back);
        cluster.run(ms(4_000));
        cluster.network.cuts.clear();
    }
    cluster.run(ms(5_000));
    cluster
}

/// Returns whether the edge has loaded the new history by itself. If not, it has stopped and is started again.
fn assert_edge_serves_the_new_history(cluster: &mut Cluster, seed: u64) -> bool {
    let has_reloaded = cluster.is_up(FIRST_EDGE);
    if !has_reloaded {
        let fatal = cluster.machine(FIRST_EDGE).fatal.take();
        assert_eq!(fatal, Some(Fatal::HistoryChanged), "seed {seed}");
        cluster.start(FIRST_EDGE);
        cluster.run(ms(5_000));
    }
    let status = cluster.status(FIRST_EDGE);
    assert!(status.serving && status.lag < ms(100), "{seed}: {status:?}");
    assert_eq!(status.counters.restores, 1 + u64::from(has_reloaded));
    has_reloaded
}

/// Without a consent the new history can begin in a lower term, which the edge cannot tell from its own past.
#[test]
fn an_edge_does_not_wait_for_erased_commits_that_it_had_heard_of() {
    let reloaded = (0..8).filter(|&seed| {
        assert_edge_serves_the_new_history(&mut roll_back_beside_a_stalled_edge(seed, false), seed)
    });
    assert!(reloaded.count() > 0);
}

/// A consent moves the term past the erased commits, so the edge can always tell the histories apart.
#[test]
fn after_a_consent_an_edge_always_stops_and_then_waits_for_no_erased_commit() {
    for seed in 0..8 {
        let mut cluster = roll_back_beside_a_stalled_edge(seed, true);
        let has_reloaded = assert_edge_serves_the_new_history(&mut cluster, seed);
        assert!(!has_reloaded, "seed {seed}");
    }
}

pub fn pass_terms(cluster: &mut Cluster, terms: usize) {
    for _ in 0..terms {
        cluster.settle();
        restart_voters(cluster, |_| {});
    }
    cluster.settle();
}

/// The voters pass the edge's term in an election, while their logs still end before its own.
#[test]
fn an_edge_of_the_erased_history_does_not_hold_up_an_election_of_the_new_one() {
    for seed in 0..16 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 1);
        let put_back = snapshot_all(&mut cluster);
        pass_terms(&mut cluster, 1);
        (0..20).for_each(|_| _ = cluster.round_trip(FIRST_EDGE));
        restart_voters(&mut cluster, put_back);
        cluster.isolate(FIRST_EDGE);
        cluster.machine(FIRST_EDGE).may_stop = true;
        cluster.round_trip(1);

        VOTERS.into_iter().for_each(|voter| cluster.isolate(voter));
        cluster.run(ms(3_000));
        cluster.network.delay = ms(50);
        cluster.network.cuts.clear();
        cluster.run(ms(10_000));
        cluster.round_trip(1);
    }
}

/// The new history's positions all sort before the edge's own, since it has had fewer elections.
#[test]
fn a_backup_of_the_erased_history_is_not_told_that_it_has_caught_up() {
    const TOKEN: u64 = u64::MAX;
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let put_back = snapshot_all(&mut cluster);
        pass_terms(&mut cluster, 3);
        cluster.run_loaded(ms(1_000));
        cluster.start(FIRST_EDGE);
        cluster.settle();

        restart_voters(&mut cluster, put_back);
        cluster.isolate(FIRST_EDGE);
        cluster.machine(FIRST_EDGE).may_stop = true;
        cluster.round_trip(1);
        cluster.process(FIRST_EDGE).replica.catch_up(TOKEN);
        cluster.network.cuts.clear();
        cluster.run_until(ms(20_000), "the edge to leave its history", |cluster| {
            !cluster.is_up(FIRST_EDGE) || cluster.status(FIRST_EDGE).counters.restores == 2
        });
        assert!(!cluster.replies.contains_key(&TOKEN), "seed {seed}");
    }
}

/// The voters' first answers name positions that the new history will not reach. With the small
/// tuning the edge also has an image of the erased history.
#[test]
fn a_backup_that_began_before_a_rollback_does_not_wait_for_ever() {
    const TOKEN: u64 = u64::MAX;
    for (seed, tuning) in (0..8).zip([Tuning::default(), tiny()].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, tuning, 0);
        let put_back = snapshot_all(&mut cluster);
        pass_terms(&mut cluster, 3);
        cluster.run_loaded(ms(1_000));
        let delay = std::mem::replace(&mut cluster.network.delay, ms(10));
        cluster.start(FIRST_EDGE);
        cluster.process(FIRST_EDGE).replica.catch_up(TOKEN);
        cluster.run_until(ms(1_000), "an image", |cluster| {
            cluster.status(FIRST_EDGE).counters.restores == 1
        });
        cluster.run(ms(5));
        cluster.isolate(FIRST_EDGE);
        cluster.run(ms(15));
        assert!(!cluster.replies.contains_key(&TOKEN));

        cluster.network.delay = delay;
        restart_voters(&mut cluster, put_back);
        cluster.machine(FIRST_EDGE).may_stop = true;
        cluster.round_trip(1);
        let durable = cluster.status(1).durable;
        cluster.network.cuts.clear();
        cluster.run_until(ms(20_000), "an end to the wait", |cluster| {
            !cluster.is_up(FIRST_EDGE) || cluster.replies.contains_key(&TOKEN)
        });
        if cluster.is_up(FIRST_EDGE) {
            let status = cluster.status(FIRST_EDGE);
            assert_eq!(status.log_end.term, cluster.status(1).log_end.term);
            assert!(status.released >= durable);
        }
    }
}

/// Returns a cluster that was rolled back, and voter 3's disk from a later term of the erased history.
fn with_erased_disk(seed: u64) -> (Cluster, MemoryDisk) {
    let mut cluster = Cluster::new(seed, tiny(), 0);
    let put_back = snapshot_all(&mut cluster);
    pass_terms(&mut cluster, 2);
    let erased = cluster.machine(3).disk.copy();
    restart_voters_on_new_links(&mut cluster, put_back);
    cluster.settle();

    cluster.kill(3);
    cluster.round_trip(1);
    (cluster, erased)
}

fn assert_is_kept_out(cluster: &mut Cluster) {
    cluster.start(3);
    assert_is_set_aside(cluster, 3);
}

#[track_caller]
pub fn assert_is_set_aside(cluster: &mut Cluster, voter: u32) {
    let end = cluster.status(voter).log_end;
    assert_waits_for_operator(cluster, &[voter]);
    let status = cluster.status(voter);
    let words = status.waiting_for.unwrap();
    assert!(
        words.contains(&format!("voter {voter} holds a history")),
        "{words}"
    );
    assert!(!status.serving && status.log_end == end);
    let reply = cluster.command(voter, Command::AcceptLoss);
    assert_eq!(reply, Err(CommandError::IsSetAside));
}

#[test]
fn a_disk_of_the_erased_history_does_not_erase_the_new_one() {
    let (mut cluster, erased) = with_erased_disk(1);
    cluster.machine(3).disk = erased;
    assert_is_kept_out(&mut cluster);
    cluster.round_trip(1);
    cluster.kill(3);
    cluster.settle();

    // It stays out, even if nobody is there to tell it why.
    (1..=2).for_each(|voter| cluster.kill(voter));
    assert_is_kept_out(&mut cluster);
}

#[test]
fn a_disk_of_the_erased_history_is_kept_out_while_there_is_no_primary() {
    let runs = (0..12).zip([&[1, 2][..], &[1], &[2]].into_iter().cycle());
    for ((seed, restarted), restarts_all) in runs.flat_map(|run| [(run, false), (run, true)]) {
        let (mut cluster, erased) = with_erased_disk(seed);
        for &voter in restarted {
            cluster.kill(voter);
            cluster.start(voter);
        }
        cluster.run(ms(1_000));
        cluster.machine(3).disk = erased;
        cluster.machine(3).may_stop = true;
        cluster.start(3);
        assert_nobody_serves(&mut cluster);
        assert_does_not_win(&cluster, restarted);
        if restarts_all {
            // It stays out alone, and when no running voter is left to speak against it.
            VOTERS.into_iter().for_each(|voter| cluster.kill(voter));
            for voter in [3, 1, 2] {
                cluster.start(voter);
                assert_nobody_serves(&mut cluster);
            }
            assert_does_not_win(&cluster, BOTH);
        }
        empty_disk(&mut cluster);
    }
}

#[test]
fn a_disk_of_the_erased_history_does_not_log_each_step_of_the_new_one() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    let put_back = snapshot_all(&mut cluster);
    cluster.settle();
    let erased = cluster.machine(3).disk.copy();
    restart_voters_on_new_links(&mut cluster, put_back);
    pass_terms(&mut cluster, 2);
    cluster.settle();
    cluster.kill(3);
    cluster.machine(3).disk = erased;
    cluster.start(3);
    assert!(errors_logged_during(|| cluster.run_loaded(ms(3_000))) > 0);
    let known = cluster.status(3).erased.unwrap();
    assert_eq!(errors_logged_during(|| cluster.run_loaded(ms(3_000))), 0);
    assert!(cluster.status(3).erased.unwrap().last > known.last);
}

#[track_caller]
pub fn assert_nobody_serves(cluster: &mut Cluster) {
    for _ in 0..5_000 {
        cluster.run(ms(1));
        assert!(
            !VOTERS
                .into_iter()
                .any(|voter| cluster.is_up(voter) && cluster.is_serving(voter))
        );
    }
}

/// Voter 3's disk, with the history that can judge its checkpoint.
struct Erased(MemoryDisk, Referee);

impl Erased {
    fn keep(cluster: &mut Cluster) -> Self {
        Self(cluster.machine(3).disk.copy(), cluster.referee.clone())
    }
}

const BOTH: &[u32] = &[1, 2];

/// Each seed runs with both other voters restarted, and with voter 2 left running.
fn with_and_without_a_running_voter(seeds: u64) -> impl Iterator<Item = (u64, &'static [u32])> {
    (0..seeds).flat_map(|seed| [(seed, BOTH), (seed, &[1])])
}

/// Without a running voter, the same disks could be two erased ones and a current one.
#[track_caller]
fn assert_does_not_win(cluster: &Cluster, restarted: &[u32]) {
    for voter in VOTERS {
        assert_needs_operator(cluster, voter);
        let words = cluster.status(voter).waiting_for.unwrap();
        let has_run = voter != 3 && !restarted.contains(&voter);
        assert_eq!(
            words.contains("voter 3 holds a history"),
            has_run,
            "{words}"
        );
    }
}

/// Restarts these voters, so that there is no primary, and voter 3 from the erased disk.
fn restart_with(cluster: &mut Cluster, restarted: &[u32], Erased(disk, erased_referee): Erased) {
    (restarted.iter().chain(&[3])).for_each(|voter| cluster.kill(*voter));
    cluster.machine(3).disk = disk;
    cluster.machine(3).may_stop = true;
    // It first loads its own checkpoint, without serving.
    let referee = std::mem::replace(&mut cluster.referee, erased_referee);
    cluster.start(3);
    cluster.run(ms(100));
    assert!(!cluster.is_serving(3));
    cluster.referee = referee;
    restarted.iter().for_each(|voter| cluster.start(*voter));
    cluster.run(ms(5_000));
}

fn empty_disk(cluster: &mut Cluster) {
    cluster.kill(3);
    cluster.machine(3).disk = MemoryDisk::default();
    cluster.start(3);
    cluster.settle();
}

#[test]
fn a_disk_of_the_erased_history_is_kept_out_however_far_it_has_pruned_and_the_others_lag() {
    for (seed, restarted) in with_and_without_a_running_voter(8) {
        let lags = seed % 2 == 1;
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let put_back = snapshot_all(&mut cluster);
        for _ in 0..4 {
            cluster.settle();
            restart_voters(&mut cluster, |_| {});
        }
        cluster.settle();
        if !lags {
            cluster.run_loaded(ms(3_000));
            cluster.settle();
        }
        let erased = Erased::keep(&mut cluster);
        restart_voters_on_new_links(&mut cluster, put_back);
        cluster.settle();
        if lags {
            // Voter 1 misses a term, so only voter 2 will have the latest commits.
            let term = cluster.status(1).term;
            cluster.kill(1);
            cluster.isolate(2);
            cluster.run(ms(2_000));
            cluster.network.cuts.clear();
            cluster.round_trip(2);
            assert!(cluster.status(2).term > term);
        }
        restart_with(&mut cluster, restarted, erased);
        assert_does_not_win(&cluster, restarted);
        empty_disk(&mut cluster);
    }
}

#[test]
fn a_disk_of_the_erased_history_is_kept_out_though_it_took_a_checkpoint_across_the_fork() {
    for (seed, restarted) in with_and_without_a_running_voter(8) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let put_back = snapshot_all(&mut cluster);
        pass_terms(&mut cluster, 4);
        cluster.run_loaded(ms(3_000));
        empty_disk(&mut cluster);
        let erased = Erased::keep(&mut cluster);
        restart_voters(&mut cluster, put_back);
        cluster.round_trip(1);
        cluster.settle();

        restart_with(&mut cluster, restarted, erased);
        // Voter 2 keeps its seat unless the erased disk knows of a later run in it. It then shows all that this disk is foreign.
        if restarted != BOTH && cluster.status(2).role == Role::Candidate {
            [1, 3]
                .into_iter()
                .for_each(|voter| assert_needs_operator(&cluster, voter));
            for voter in VOTERS {
                let words = cluster.status(voter).waiting_for.unwrap();
                assert!(
                    words.starts_with("an operator: voter 3 holds a history"),
                    "{words}"
                );
                assert!(!cluster.is_serving(voter));
            }
        } else {
            assert_does_not_win(&cluster, restarted);
        }
        empty_disk(&mut cluster);
    }
}

#[track_caller]
fn assert_needs_operator(cluster: &Cluster, voter: u32) {
    let status = cluster.status(voter);
    let reason = status.waiting_for.unwrap_or_default();
    assert_eq!(status.role, Role::Recovering);
    assert!(
        reason.starts_with("an operator") && reason.contains("voter 3"),
        "{reason}"
    );
}

#[test]
fn voters_wait_for_an_operator_if_a_disk_is_too_many_terms_ahead_to_be_checked() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    let put_back = snapshot_all(&mut cluster);
    pass_terms(&mut cluster, 40);
    cluster.run_loaded(ms(3_000));
    let erased = Erased::keep(&mut cluster);
    restart_voters(&mut cluster, put_back);
    cluster.round_trip(1);
    cluster.settle();

    restart_with(&mut cluster, BOTH, erased);
    VOTERS
        .into_iter()
        .for_each(|voter| assert_needs_operator(&cluster, voter));
    empty_disk(&mut cluster);
}

/// Voter 1 has seen no commit of either history, so voters 2 and 3 look alike.
#[test]
fn voters_wait_for_an_operator_if_two_have_different_histories_and_the_third_has_neither() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let put_back = snapshot_all(&mut cluster);
        pass_terms(&mut cluster, 4);
        let erased = Erased::keep(&mut cluster);
        restart_voters(&mut cluster, put_back);
        cluster.run_until(ms(5_000), "all logs to be checked", |cluster| {
            (VOTERS.iter()).all(|voter| cluster.status(*voter).role != Role::Recovering)
        });
        cluster.kill(1);
        cluster.round_trip(2);

        restart_with(&mut cluster, BOTH, erased);
        VOTERS
            .into_iter()
            .for_each(|voter| assert_needs_operator(&cluster, voter));
        empty_disk(&mut cluster);
    }
}

#[test]
fn a_disk_of_the_erased_history_that_cannot_win_says_so_and_the_others_go_on_if_one_runs() {
    for (seed, restarted) in with_and_without_a_running_voter(4) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let put_back = snapshot_all(&mut cluster);
        cluster.settle();
        cluster.run_loaded(ms(3_000));
        let erased = Erased::keep(&mut cluster);
        restart_voters(&mut cluster, put_back);
        pass_terms(&mut cluster, 4);

        restart_with(&mut cluster, restarted, erased);
        if restarted == BOTH {
            assert_does_not_win(&cluster, restarted);
        } else {
            assert_needs_operator(&cluster, 3);
            cluster.round_trip(1);
        }
        empty_disk(&mut cluster);
    }
}

/// The disk knows of later runs in the other seats, which sends those voters back to the restart rule.
#[test]
fn a_disk_of_an_erased_history_with_more_restarts_does_not_stop_the_running_voters() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 0);
        let put_back = snapshot_all(&mut cluster);
        pass_terms(&mut cluster, 3);
        let (erased, term) = (cluster.machine(3).disk.copy(), cluster.status(3).term);
        restart_voters(&mut cluster, put_back);
        cluster.settle();
        while cluster.status(1).log_end.term <= term {
            let [primary, ..] = cluster.roles();
            cluster.isolate(primary);
            cluster.run(ms(2_000));
            cluster.network.cuts.clear();
            cluster.settle();
        }
        cluster.kill(3);
        cluster.machine(3).disk = erased;
        cluster.start(3);
        cluster.run(ms(5_000));
        assert_needs_operator(&cluster, 3);
        cluster.round_trip(1);
    }
}

/// Its checkpoint, and the log before that, may be from an erased history.
#[test]
fn a_voter_feeds_no_edge_until_its_log_is_checked() {
    let mut cluster = Cluster::new(1, tiny(), 1);
    cluster.run(ms(500));
    let source = cluster.source(FIRST_EDGE).unwrap();
    cluster.isolate(FIRST_EDGE);
    let released = cluster.status(FIRST_EDGE).released;
    cluster.submit(source, 140_000);
    cluster.run_until(ms(1_000), "a checkpoint", |cluster| {
        cluster.status(source).checkpoint.unwrap().index > released
    });
    VOTERS.into_iter().for_each(|voter| cluster.kill(voter));
    cluster.network.cuts.clear();
    cluster.start(source);
    cluster.run(ms(2_000));
    assert_eq!(cluster.status(FIRST_EDGE).released, released);
}

/// This is why no rule can ask for consent to the one without asking after the other.
#[test]
fn without_a_witness_a_rollback_of_all_disks_gives_the_very_messages_of_a_restart() {
    let messages = |erased_commits| {
        let mut cluster = Cluster::new(0, Tuning::default(), 0);
        let put_back = snapshot_all(&mut cluster);
        let began = cluster.now;
        (0..erased_commits).for_each(|_| _ = cluster.round_trip(1));
        VOTERS.into_iter().for_each(|voter| cluster.kill(voter));
        cluster.run(ms(10_000) - cluster.now.since(began));
        put_back(&mut cluster);
        cluster.rng.seed(1);
        cluster.record(|cluster| {
            VOTERS.into_iter().for_each(|voter| cluster.start(voter));
            cluster.run_until(ms(5_000), "a primary", |it| it.leader().is_some());
        })
    };
    assert!(messages(0) == messages(10));
}
