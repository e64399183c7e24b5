//! More disks fail than the promises allow for, but some voter can tell that commits are gone.

use worldkeep_cluster::{Command, Event, Role, Tuning, VoterId};
use worldkeep_log::{Disk, MemoryDisk};
use worldkeep_schema::WorldId;

use crate::absence::has_out;
use crate::harness::{Cluster, FIRST_EDGE, Name, Referee, State, WORLD, ms, tiny};

const VOTERS: [Name; 3] = [1, 2, 3];

pub fn restart_from(cluster: &mut Cluster, disks: impl IntoIterator<Item = (Name, MemoryDisk)>) {
    let disks = Vec::from_iter(disks);
    for (voter, disk) in &disks {
        if cluster.is_up(*voter) {
            cluster.kill(*voter);
        }
        cluster.machine(*voter).disk = disk.clone();
    }
    disks.iter().for_each(|(voter, _)| cluster.start(*voter));
}

pub fn copies<const N: usize>(cluster: &mut Cluster, voters: [Name; N]) -> [(Name, MemoryDisk); N] {
    voters.map(|voter| (voter, cluster.machine(voter).disk.copy()))
}

pub fn empty(voter: Name) -> (Name, MemoryDisk) {
    (voter, MemoryDisk::default())
}

#[track_caller]
pub fn assert_waits_for_operator(cluster: &mut Cluster, voters: &[Name]) {
    cluster.run(ms(5_000));
    for &voter in voters {
        let status = cluster.status(voter);
        let reason = status.waiting_for.unwrap_or_default();
        assert!(reason.starts_with("an operator"), "voter {voter}: {reason}");
        assert_eq!(status.role, Role::Recovering);
    }
}

pub fn spoil_last_write(disk: &MemoryDisk) {
    let mut is_done = false;
    for name in disk
        .list()
        .unwrap()
        .iter()
        .rev()
        .filter(|name| name.starts_with("log-"))
    {
        disk.tamper(name, |content| {
            if let Some(last) = content.iter_mut().rfind(|byte| **byte != 0 && !is_done) {
                (*last, is_done) = (*last ^ 1, true);
            }
        });
    }
}

fn begin_founding(cluster: &mut Cluster, founder: Name, world: WorldId) {
    // No voter founds a world in its first second.
    cluster.run(ms(500));
    let image = State::default().image();
    let command = Command::Found { world, image };
    cluster.inject(founder, Event::Command { token: 0, command });
}

#[test]
fn damage_to_the_last_write_counts_as_a_loss() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    let [primary, standby, behind] = cluster.roles();
    cluster.isolate(behind);
    cluster.round_trip(primary);
    let [rotten, behind] = copies(&mut cluster, [standby, behind]);
    spoil_last_write(&rotten.1);
    cluster.network.cuts.clear();
    restart_from(&mut cluster, [empty(primary), rotten, behind]);
    assert_waits_for_operator(&mut cluster, &VOTERS);
}

#[test]
fn a_founding_that_failed_does_not_hide_a_lost_disk() {
    for restarts in [false, true] {
        let mut cluster = Cluster::new(2, tiny(), 0);
        let [survivor] = copies(&mut cluster, [1]);
        cluster.settle();
        restart_from(&mut cluster, VOTERS.map(empty));
        cluster.run(ms(500));
        let disk = cluster.machine(3).disk.clone();
        disk.set_capacity(Some(disk.used_bytes()));
        begin_founding(&mut cluster, 3, WorldId([2; 16]));
        cluster.run(ms(500));
        assert!(cluster.replies[&0].is_err());
        disk.set_capacity(None);
        if restarts {
            restart_from(&mut cluster, [(3, disk)]);
        }
        restart_from(&mut cluster, [survivor]);
        assert_waits_for_operator(&mut cluster, &VOTERS);
    }
}

/// Each voter in turn loses power at each moment of a founding, while the other two go on if they can.
#[test]
fn two_empty_disks_do_not_pass_for_a_founding_once_anything_has_committed() {
    let mut tried = 0;
    for (gone, moment) in VOTERS
        .into_iter()
        .flat_map(|it| (0..300).map(move |at| (it, at)))
    {
        let mut cluster = Cluster::unfounded(moment, tiny());
        cluster.run(ms(500));
        begin_founding(&mut cluster, 3, WORLD);
        cluster.run(ms(moment));
        cluster.cut_power(gone);
        cluster.run(ms(1_000));
        let Some(primary) = cluster.leader() else {
            // A founding that was only interrupted needs nobody's consent.
            cluster.start(gone);
            cluster.run(ms(500));
            if cluster.status(3).world.is_some() {
                cluster.settle();
            }
            continue;
        };
        cluster.round_trip(primary);
        let pair = cluster.up();
        restart_from(&mut cluster, pair.into_iter().map(empty));
        cluster.start(gone);
        cluster.run(ms(1_000));
        assert!(
            VOTERS
                .iter()
                .all(|it| cluster.status(*it).role == Role::Recovering)
        );
        tried += 1;
    }
    assert!(tried > 100, "{tried}");
}

pub fn put_third_out(cluster: &mut Cluster) {
    cluster.isolate(3);
    cluster.run_until(ms(32_000), "it is out", |cluster| {
        has_out(cluster, 1, 3) && has_out(cluster, 2, 3)
    });
}

/// Returns the disks of voters 1 and 2 from a time when voter 3 was out. It is back, and has more.
fn with_old_pair(seed: u64) -> (Cluster, [(Name, MemoryDisk); 2], Referee) {
    let mut cluster = Cluster::new(seed, Tuning::default(), 0);
    put_third_out(&mut cluster);
    cluster.run(ms(500));
    let (old, referee) = (copies(&mut cluster, [1, 2]), cluster.referee.clone());
    cluster.network.cuts.clear();
    cluster.settle();
    cluster.run_loaded(ms(200));
    cluster.settle();
    (cluster, old, referee)
}

#[test]
fn two_old_disks_that_have_the_third_voter_out_listen_to_it_if_it_runs() {
    for (seed, unheard_for) in (0..).zip([0, 100, 400, 800]) {
        let (mut cluster, old, _) = with_old_pair(seed);
        cluster.isolate(3);
        restart_from(&mut cluster, old);
        cluster.run(ms(unheard_for));
        cluster.network.cuts.clear();
        cluster.settle();
    }
}

/// Voters 1 and 2 go on from their old disks while voter 3 cannot be reached.
#[test]
fn a_voter_keeps_the_commits_that_two_old_disks_have_gone_on_without() {
    for (seed, (keeps_running, is_pruned)) in
        (0..).zip([(false, false), (true, false), (false, true), (true, true)])
    {
        let (mut cluster, old, referee) = with_old_pair(seed);
        cluster.run(ms(500));
        let end = cluster.status(3).log_end;
        cluster.isolate(3);
        if !keeps_running {
            cluster.cut_power(3);
        }
        (1..=2).for_each(|voter| cluster.kill(voter));
        cluster.run(ms(100));
        cluster.referee = referee;
        if is_pruned {
            cluster.tuning = tiny();
        }
        restart_from(&mut cluster, old);
        cluster.round_trip(1);
        for _ in 0..if is_pruned { 400 } else { 0 } {
            cluster.submit(1, 400);
            cluster.run(ms(4));
        }
        cluster.network.cuts.clear();
        if !keeps_running {
            cluster.start(3);
        }
        for _ in 0..2 {
            assert_waits_for_operator(&mut cluster, &[3]);
            assert_eq!(cluster.status(3).log_end, end);
            cluster.round_trip(1);
            cluster.cut_power(3);
            cluster.start(3);
        }
    }
}

#[test]
fn a_voter_that_has_only_heard_of_a_commit_keeps_two_old_disks_from_going_on() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [primary, standby, behind] = cluster.roles();
        let old = copies(&mut cluster, [primary, standby]);
        cluster.network.bulk_cuts.insert((primary, behind));
        cluster.round_trip(primary);
        cluster.run(ms(100));
        let whole = copies(&mut cluster, [standby]);
        restart_from(&mut cluster, old);
        cluster.network.bulk_cuts.clear();
        assert_waits_for_operator(&mut cluster, &VOTERS);
        restart_from(&mut cluster, whole);
        cluster.settle();
    }
}

#[test]
fn old_answers_do_not_make_a_voter_that_lags_suspect_a_loss() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [primary, standby, behind] = cluster.roles();
        let old = cluster.record(|cluster| cluster.run(ms(600)));
        cluster.network.bulk_cuts.insert((primary, behind));
        cluster.round_trip(primary);
        cluster.run(ms(100));
        cluster.cut_power(primary);
        cluster.isolate(standby);
        cluster.run(ms(1_000));
        cluster.replay(&old, behind);
        cluster.run(ms(1_000));
        cluster.network.cuts.clear();
        cluster.settle();
    }
}

#[test]
fn an_edge_with_a_commit_keeps_two_old_disks_and_a_voter_that_was_cut_off_from_going_on() {
    for seed in 0..60 {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        let [primary, standby, behind] = cluster.roles();
        let old = copies(&mut cluster, [primary, standby]);
        cluster.isolate(behind);
        cluster.round_trip(FIRST_EDGE);
        let whole = copies(&mut cluster, [standby]);
        restart_from(&mut cluster, old);
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &VOTERS);
        restart_from(&mut cluster, whole);
        cluster.settle();
    }
}

#[test]
fn an_edge_is_heeded_though_the_voter_that_was_cut_off_has_not_reached_its_term() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        let [primary, standby, behind] = cluster.roles();
        cluster.round_trip(FIRST_EDGE);
        let old = copies(&mut cluster, [primary, standby]);
        let between = |one, other| [(one, other), (other, one)];
        let cut_off = [between(behind, primary), between(behind, standby)].concat();
        for _ in 0..2 {
            let term = cluster.status(primary).term;
            cluster.network.cuts.extend(&cut_off);
            cluster.network.cuts.extend(between(primary, standby));
            cluster.run(ms(2_000));
            cluster.network.cuts.retain(|cut| cut_off.contains(cut));
            cluster.round_trip(FIRST_EDGE);
            assert!(cluster.status(primary).term > term);
        }
        let whole = copies(&mut cluster, [standby]);
        restart_from(&mut cluster, old);
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &VOTERS);
        restart_from(&mut cluster, whole);
        cluster.settle();
    }
}

#[test]
fn an_edge_is_heeded_though_it_began_from_an_image_of_a_later_term() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run(ms(500));
        let [primary, standby, behind] = cluster.roles();
        let old = copies(&mut cluster, [primary, standby]);
        cluster.isolate(behind);
        let to = Some(VoterId(standby));
        assert_eq!(cluster.command(primary, Command::HandOver { to }), Ok(()));
        for voter in [primary, standby] {
            cluster.round_trip(voter);
            assert_eq!(cluster.command(voter, Command::Purge), Ok(()));
        }
        cluster.run(ms(2_000));
        cluster.start(FIRST_EDGE);
        cluster.round_trip(FIRST_EDGE);
        cluster.run(ms(2_000));
        restart_from(&mut cluster, old);
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &VOTERS);
    }
}

/// The last commits are on two edges alone, whose logs end in different terms. Returns the voters,
/// with the one that has kept running last.
pub fn with_commits_on_two_edges(seed: u64) -> (Cluster, [Name; 3]) {
    let mut cluster = Cluster::new(seed, tiny(), 2);
    let edges = [FIRST_EDGE, FIRST_EDGE + 1];
    cluster.run(ms(500));
    let voters @ [primary, standby, behind] = cluster.roles();
    let (old, referee) = (
        copies(&mut cluster, [primary, standby]),
        cluster.referee.clone(),
    );
    cluster.isolate(behind);
    edges.into_iter().for_each(|it| _ = cluster.round_trip(it));
    cluster.isolate(edges[0]);
    let to = Some(VoterId(standby));
    assert_eq!(cluster.command(primary, Command::HandOver { to }), Ok(()));
    cluster.round_trip(edges[1]);
    cluster.run(ms(100));
    for edge in edges {
        cluster.machine(edge).may_stop = true;
    }
    cluster.referee = referee;
    restart_from(&mut cluster, old);
    cluster.network.cuts.clear();
    (cluster, voters)
}

/// A voter may have heard of the consent before it is asked.
pub fn accept_loss(cluster: &mut Cluster, voters: &[Name]) {
    let replies = voters
        .iter()
        .map(|it| cluster.command(*it, Command::AcceptLoss));
    assert!(Vec::from_iter(replies).contains(&Ok(())));
}

#[test]
fn one_consent_gives_up_the_commits_of_all_edges() {
    for seed in 0..20 {
        let (mut cluster, voters) = with_commits_on_two_edges(seed);
        assert_waits_for_operator(&mut cluster, &voters);
        accept_loss(&mut cluster, &voters);
        voters.into_iter().for_each(|it| _ = cluster.round_trip(it));
    }
}

/// Two voters have lost their logs, and the third first hears an edge after the consent.
#[test]
fn consent_holds_for_a_voter_that_did_not_wait_for_it() {
    for seed in 0..20 {
        let (mut cluster, [first, second, running]) = with_commits_on_two_edges(seed);
        let edges = cluster.edges();
        edges.iter().for_each(|edge| cluster.isolate(*edge));
        restart_from(&mut cluster, [first, second].map(empty));
        assert_waits_for_operator(&mut cluster, &[first, second]);
        cluster.network.cuts.clear();
        cluster.network.delay = ms(10);
        accept_loss(&mut cluster, &[first]);
        cluster.round_trip(running);
    }
}

/// One voter gets no entry after the consent, and only hears that the world has gone on.
#[test]
fn consent_does_not_cover_a_later_commit_that_a_voter_has_only_heard_of() {
    for (seed, hears_primary) in (0..20).zip([true, false].into_iter().cycle()) {
        let (mut cluster, voters @ [first, second, behind]) = with_commits_on_two_edges(seed);
        assert_waits_for_operator(&mut cluster, &voters);
        (cluster.edges().into_iter()).for_each(|edge| cluster.kill(edge));
        accept_loss(&mut cluster, &voters);
        let old = copies(&mut cluster, [first, second]);
        cluster.network.bulk_cuts = [(first, behind), (second, behind)].into();
        cluster.run_until(ms(2_000), "the logs are checked", |cluster| {
            (voters.iter()).all(|it| cluster.status(*it).role != Role::Recovering)
        });
        cluster.isolate(behind);
        cluster.run_until(ms(2_000), "a primary", |cluster| cluster.leader().is_some());
        let primary = cluster.leader().unwrap();
        assert_ne!(primary, behind);
        cluster.network.cuts.clear();
        if !hears_primary {
            cluster.network.cuts.insert((primary, behind));
        }
        cluster.round_trip(primary);
        cluster.run(ms(if hears_primary { 100 } else { 1_000 }));
        restart_from(&mut cluster, old);
        (cluster.network.cuts, cluster.network.bulk_cuts) = Default::default();
        assert_waits_for_operator(&mut cluster, &voters);
    }
}

#[test]
fn consent_to_one_loss_does_not_cover_the_next() {
    for seed in 0..20 {
        let (mut cluster, voters) = with_commits_on_two_edges(seed);
        assert_waits_for_operator(&mut cluster, &voters);
        accept_loss(&mut cluster, &voters);
        (cluster.edges().into_iter()).for_each(|edge| cluster.kill(edge));
        cluster.start(FIRST_EDGE);
        cluster.settle();
        let [primary, standby, behind] = cluster.roles();
        let old = copies(&mut cluster, [primary, standby]);
        cluster.isolate(behind);
        cluster.round_trip(FIRST_EDGE);
        restart_from(&mut cluster, old);
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &VOTERS);
    }
}

/// All disks have gone back, and a call has committed since. Returns voter 1's erased disk.
fn roll_back(seed: u64, erased_terms: usize) -> (Cluster, (Name, MemoryDisk)) {
    let mut cluster = Cluster::new(seed, Tuning::default(), 0);
    cluster.run(ms(500));
    let (snapshot, referee) = (copies(&mut cluster, VOTERS), cluster.referee.clone());
    restart_all(&mut cluster, erased_terms);
    let [erased] = copies(&mut cluster, [1]);
    cluster.referee = referee;
    restart_from(&mut cluster, snapshot);
    cluster.settle();
    (cluster, erased)
}

pub fn restart_all(cluster: &mut Cluster, times: usize) {
    for _ in 0..times {
        let disks = copies(cluster, VOTERS);
        restart_from(cluster, disks);
        cluster.settle();
    }
}

/// Voters 1 and 2 return to the erased history, so voter 3 alone has the calls of the new one.
fn two_erased_disks_wait(is_third_out: bool, is_third_restarted: bool) {
    for (seed, (erased_terms, new_terms)) in (0..).zip([(5, 0), (1, 5), (2, 1), (2, 1)]) {
        let mut cluster = Cluster::new(seed, Tuning::default(), 0);
        cluster.run(ms(500));
        let (snapshot, referee) = (copies(&mut cluster, VOTERS), cluster.referee.clone());
        restart_all(&mut cluster, erased_terms);
        if is_third_out {
            put_third_out(&mut cluster);
        }
        cluster.run(ms(500));
        let erased = copies(&mut cluster, [1, 2]);
        cluster.network.cuts.clear();
        cluster.referee = referee;
        restart_from(&mut cluster, snapshot);
        cluster.settle();
        restart_all(&mut cluster, new_terms);
        cluster.run(ms(500));

        let [first, second, third] = copies(&mut cluster, VOTERS);
        let third = is_third_restarted.then_some(third);
        restart_from(&mut cluster, erased.into_iter().chain(third));
        assert_waits_for_operator(&mut cluster, &[1, 2]);
        for voter in VOTERS {
            assert!(!cluster.is_serving(voter));
            let words = cluster.status(voter).waiting_for.unwrap_or_default();
            assert!(!words.contains("voter 3 holds a history"), "{words}");
        }
        // Either way the referee finds every call of the new history.
        if seed % 2 == 0 {
            restart_from(&mut cluster, [first, second]);
        } else {
            restart_from(&mut cluster, [first, empty(2)]);
        }
        cluster.settle();
    }
}

#[test]
fn two_erased_disks_do_not_outvote_a_running_voter() {
    two_erased_disks_wait(false, false);
}

#[test]
fn two_erased_disks_do_not_outvote_a_voter_that_was_only_restarted() {
    two_erased_disks_wait(false, true);
}

#[test]
fn two_erased_disks_that_have_the_third_voter_out_listen_to_it() {
    two_erased_disks_wait(true, false);
    two_erased_disks_wait(true, true);
}

#[test]
fn a_voter_that_has_just_been_refilled_knows_what_it_holds_to_be_committed() {
    for seed in 0..4 {
        let (mut cluster, erased) = roll_back(seed, 4);
        restart_from(&mut cluster, [empty(2)]);
        cluster.run_until(ms(5_000), "its log is checked", |cluster| {
            cluster.status(2).role != Role::Recovering
        });
        let [refilled] = copies(&mut cluster, [2]);
        restart_from(&mut cluster, [erased, refilled, empty(3)]);
        assert_waits_for_operator(&mut cluster, &VOTERS);
    }
}

#[test]
fn an_erased_disk_that_is_far_ahead_does_not_win_beside_an_empty_one() {
    let (mut cluster, erased) = roll_back(1, 40);
    let [whole] = copies(&mut cluster, [2]);
    restart_from(&mut cluster, [erased, whole, empty(3)]);
    assert_waits_for_operator(&mut cluster, &VOTERS);
}

#[test]
fn a_disk_that_is_far_behind_needs_no_operator_beside_two_whole_ones() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    let [old] = copies(&mut cluster, [1]);
    restart_all(&mut cluster, 40);
    let [second, third] = copies(&mut cluster, [2, 3]);
    restart_from(&mut cluster, [old, second, third]);
    cluster.settle();
}

#[test]
fn a_voter_keeps_its_commits_while_the_others_wait_for_consent_to_a_loss() {
    let (mut cluster, erased) = roll_back(1, 4);
    let end = cluster.status(2).log_end;
    let [whole] = copies(&mut cluster, [2]);
    spoil_last_write(&erased.1);
    restart_from(&mut cluster, [erased, whole, empty(3)]);
    assert_waits_for_operator(&mut cluster, &VOTERS);
    assert_eq!(cluster.status(2).log_end, end);
}

/// The operator must compare that with a backup's.
#[test]
fn voters_that_wait_for_consent_load_all_that_the_survivor_has_committed() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    cluster.run_loaded(ms(200));
    cluster.settle();
    cluster.run(ms(500));
    let [survivor] = copies(&mut cluster, [3]);
    restart_from(&mut cluster, [empty(1), empty(2), survivor]);
    assert_waits_for_operator(&mut cluster, &VOTERS);
    for voter in VOTERS {
        let state = cluster.process(voter).app.committed.unwrap();
        assert_eq!(state.records, cluster.referee.records());
    }
}

#[test]
fn voters_say_so_if_their_offset_leaves_out_the_end_of_the_log() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    cluster.run_loaded(ms(100));
    let [survivor] = copies(&mut cluster, [3]);
    restart_from(&mut cluster, [empty(1), empty(2), survivor]);
    assert_waits_for_operator(&mut cluster, &VOTERS);
    for status in VOTERS.map(|voter| cluster.status(voter)) {
        assert!(status.released < status.log_end.index);
        let words = status.waiting_for.unwrap();
        let caveat = format!("counts only up to entry {}", status.released);
        assert!(words.contains(&caveat), "{words}");
    }
}

/// It has applied commits while it waited, and prunes them before any primary confirms them again.
#[test]
fn a_voter_that_has_waited_for_consent_can_stand_after_it_has_pruned_its_log() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    cluster.run_loaded(ms(200));
    cluster.settle();
    cluster.run(ms(500));
    let [survivor] = copies(&mut cluster, [3]);
    let whole = copies(&mut cluster, [1]);
    restart_from(&mut cluster, [empty(1), empty(2), survivor]);
    assert_waits_for_operator(&mut cluster, &VOTERS);
    restart_from(&mut cluster, whole);
    cluster.run_until(ms(2_000), "its log is checked", |cluster| {
        cluster.status(2).role != Role::Recovering
    });
    cluster.isolate(2);
    assert_eq!(cluster.command(2, Command::Purge), Ok(()));
    cluster.run(ms(3_000));
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn two_old_disks_that_cannot_reach_the_third_voter_heed_an_edge() {
    for (seed, edges_delay) in (0..12).zip([0, 0, 2_000, 2_000].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        put_third_out(&mut cluster);
        cluster.run(ms(500));
        let (old, referee) = (copies(&mut cluster, [1, 2]), cluster.referee.clone());
        cluster.network.cuts.clear();
        cluster.settle();
        cluster.run(ms(500));
        cluster.kill(3);
        let is_given_up = seed % 2 == 1;
        if is_given_up {
            cluster.referee = referee;
        }
        cluster.tuning.redial_max = ms(2_200);
        cluster.isolate(FIRST_EDGE);
        restart_from(&mut cluster, old);
        cluster.run(ms(edges_delay));
        cluster.network.cuts.clear();
        cluster.run(ms(8_000));
        assert_eq!(cluster.leader(), None);
        let words = cluster.status(1).waiting_for.unwrap();
        assert!(
            words.contains("voter 3; start it, since it may hold the only copy"),
            "{words}"
        );
        if is_given_up {
            cluster.machine(FIRST_EDGE).may_stop = true;
            assert_eq!(cluster.command(1, Command::Remove(VoterId(3))), Ok(()));
            assert_waits_for_operator(&mut cluster, &[1, 2]);
            accept_loss(&mut cluster, &[1, 2]);
            cluster.round_trip(1);
        } else {
            cluster.start(3);
            cluster.settle();
        }
    }
}

fn go_back_to_a_stop_while_one_was_out(cluster: &mut Cluster) {
    put_third_out(cluster);
    cluster.run(ms(500));
    VOTERS.into_iter().for_each(|it| cluster.kill(it));
    let (old, referee) = (copies(cluster, VOTERS), cluster.referee.clone());
    VOTERS.into_iter().for_each(|it| cluster.start(it));
    cluster.network.cuts.clear();
    cluster.settle();
    cluster.referee = referee;
    restart_from(cluster, old);
}

#[test]
fn three_disks_that_go_back_to_a_stop_while_one_was_out_need_consent_beside_an_edge() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        go_back_to_a_stop_while_one_was_out(&mut cluster);
        cluster.machine(FIRST_EDGE).may_stop = true;
        assert_waits_for_operator(&mut cluster, &VOTERS);
        accept_loss(&mut cluster, &VOTERS);
        VOTERS.into_iter().for_each(|it| _ = cluster.round_trip(it));
    }
}

#[test]
fn three_disks_that_go_back_to_a_stop_while_one_was_out_need_no_consent_without_an_edge() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        go_back_to_a_stop_while_one_was_out(&mut cluster);
        VOTERS.into_iter().for_each(|it| _ = cluster.round_trip(it));
    }
}

#[test]
fn voters_that_all_restart_beside_a_lost_disk_wait_for_an_edge_to_dial_again() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        let [second, third] = copies(&mut cluster, [2, 3]);
        cluster.round_trip(FIRST_EDGE);
        cluster.tuning.redial_max = ms(2_200);
        cluster.isolate(FIRST_EDGE);
        restart_from(&mut cluster, [empty(1), second, third]);
        cluster.run(ms(2_000));
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &VOTERS);
    }
}

#[test]
fn old_disks_wait_beside_an_edge_whose_further_commits_are_all_of_a_later_term() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 1);
        cluster.run(ms(500));
        let [primary, ..] = cluster.roles();
        let (old, referee) = (copies(&mut cluster, VOTERS), cluster.referee.clone());
        match seed % 2 {
            0 => cluster.kill(primary),
            _ => restart_all(&mut cluster, 1),
        }
        cluster.round_trip(FIRST_EDGE);
        cluster.referee = referee;
        cluster.machine(FIRST_EDGE).may_stop = true;
        restart_from(&mut cluster, old);
        assert_waits_for_operator(&mut cluster, &VOTERS);
        assert!(cluster.is_up(FIRST_EDGE));
        accept_loss(&mut cluster, &VOTERS);
        cluster.round_trip(primary);
    }
}
