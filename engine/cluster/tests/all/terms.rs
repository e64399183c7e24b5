//! Histories are compared across more terms than a routine message names, and past a pruned log.

use worldkeep_cluster::{Command, Role, Tuning, VoterId};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, FIRST_EDGE, Name, Referee, ms, tiny};
use crate::losses::{
    accept_loss, assert_waits_for_operator, copies, empty, put_third_out, restart_all,
    restart_from, with_commits_on_two_edges,
};

const VOTERS: [Name; 3] = [1, 2, 3];
const PAIR: [Name; 2] = [1, 2];

/// The pair hands over to and fro, and then prunes its logs.
fn pass_terms(cluster: &mut Cluster, pair: [Name; 2], terms: usize) {
    for to in pair.into_iter().cycle().take(terms) {
        pair.into_iter().for_each(|it| _ = cluster.round_trip(it));
        cluster.run(ms(100));
        let (primary, to) = (cluster.leader().unwrap(), Some(VoterId(to)));
        assert_eq!(cluster.command(primary, Command::HandOver { to }), Ok(()));
    }
    for voter in pair {
        cluster.round_trip(voter);
        assert_eq!(cluster.command(voter, Command::Purge), Ok(()));
    }
    cluster.run(ms(2_000));
}

/// Voters 1 and 2 return to the history that `erase` made, so voter 3 alone has the calls of the new one.
fn two_erased_disks_wait(erase: impl Fn(&mut Cluster)) {
    for (seed, (new_terms, is_third_restarted)) in
        (0..).zip([(0, false), (0, true), (3, false), (3, true)])
    {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run(ms(500));
        let (snapshot, referee) = (copies(&mut cluster, VOTERS), cluster.referee.clone());
        erase(&mut cluster);
        let erased = copies(&mut cluster, PAIR);
        cluster.network.cuts.clear();
        let erased_referee = std::mem::replace(&mut cluster.referee, referee);
        restart_from(&mut cluster, snapshot);
        cluster.settle();
        restart_all(&mut cluster, new_terms);
        cluster.run(ms(500));
        let [first, second, third] = copies(&mut cluster, VOTERS);
        let end = cluster.status(3).log_end;

        // The two first load their own checkpoints, without serving.
        cluster.isolate(3);
        let referee = std::mem::replace(&mut cluster.referee, erased_referee);
        restart_from(&mut cluster, erased);
        cluster.run(ms(100));
        cluster.referee = referee;
        restart_from(&mut cluster, is_third_restarted.then_some(third));
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &PAIR);
        assert_eq!(cluster.status(3).log_end, end);
        for voter in VOTERS {
            assert!(!cluster.is_serving(voter));
            let words = cluster.status(voter).waiting_for.unwrap_or_default();
            assert!(!words.contains("voter 3 holds a history"), "{words}");
        }
        // The referee finds every call of the new history, and nobody asks for consent.
        restart_from(&mut cluster, [first, second]);
        cluster.settle();
    }
}

#[test]
fn two_erased_disks_that_are_far_ahead_do_not_outvote_the_third() {
    two_erased_disks_wait(|cluster| pass_terms(cluster, PAIR, 40));
}

#[test]
fn two_erased_disks_that_are_far_ahead_and_have_the_third_voter_out_listen_to_it() {
    two_erased_disks_wait(|cluster| {
        put_third_out(cluster);
        pass_terms(cluster, PAIR, 40);
    });
}

#[test]
fn a_disk_that_was_filled_from_a_checkpoint_knows_all_terms_before_it() {
    two_erased_disks_wait(|cluster| {
        pass_terms(cluster, PAIR, 40);
        pass_terms(cluster, [2, 3], 2);
        for voter in [1, 2, 3, 1, 2] {
            restart_from(cluster, [empty(voter)]);
            cluster.settle();
        }
    });
}

#[test]
fn a_standby_that_was_sent_a_checkpoint_knows_all_terms_before_it() {
    for (seen, missed) in [(0, 40), (40, 4)] {
        two_erased_disks_wait(|cluster| {
            pass_terms(cluster, PAIR, seen);
            for (away, pair) in [(1, [2, 3]), (2, [1, 3])] {
                cluster.isolate(away);
                cluster.run(ms(1_000));
                pass_terms(cluster, pair, missed);
                cluster.network.cuts.clear();
                cluster.settle();
            }
        });
    }
}

/// The voter with the empty disk cannot tell that the commit is foreign, and passes word of it on.
#[test]
fn no_consent_is_needed_once_an_erased_disk_that_is_far_ahead_has_gone() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run(ms(500));
        let (snapshot, referee) = (copies(&mut cluster, VOTERS), cluster.referee.clone());
        restart_all(&mut cluster, 40);
        let [erased] = copies(&mut cluster, [1]);
        cluster.referee = referee;
        restart_from(&mut cluster, snapshot);
        cluster.settle();
        cluster.run(ms(500));
        let [whole] = copies(&mut cluster, [1]);
        cluster.machine(1).may_stop = true;
        restart_from(&mut cluster, [erased, empty(2)]);
        cluster.run(ms(5_000));
        assert!(VOTERS.iter().all(|voter| !cluster.is_serving(*voter)));
        restart_from(&mut cluster, [whole, empty(2)]);
        cluster.settle();
    }
}

/// Voters 1 and 2 go on from old disks while voter 3 cannot be reached, to a term above or below its own.
#[test]
fn a_voter_keeps_its_commits_however_far_two_old_disks_have_gone_on() {
    let cases = [(0, 40), (8, 2)].map(|terms| [(terms, true), (terms, false)]);
    for (seed, ((lost_terms, new_terms), keeps_running)) in (0..).zip(cases.concat()) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        put_third_out(&mut cluster);
        cluster.run(ms(500));
        let (old, referee) = (copies(&mut cluster, PAIR), cluster.referee.clone());
        cluster.network.cuts.clear();
        cluster.settle();
        pass_terms(&mut cluster, PAIR, lost_terms);
        let end = cluster.status(3).log_end;
        cluster.isolate(3);
        cluster.referee = referee;
        restart_from(&mut cluster, old);
        pass_terms(&mut cluster, PAIR, new_terms);
        (0..100).for_each(|_| _ = cluster.round_trip(1));
        pass_terms(&mut cluster, PAIR, 0);
        cluster.network.cuts.clear();
        if !keeps_running {
            cluster.cut_power(3);
            cluster.start(3);
        }
        if lost_terms > new_terms && !keeps_running {
            // It has the best log, and the running voters are in the other history.
            crate::rollbacks::assert_is_set_aside(&mut cluster, 3);
        } else {
            assert_waits_for_operator(&mut cluster, &[3]);
            assert_eq!(cluster.status(3).log_end, end);
        }
        cluster.round_trip(1);
    }
}

#[test]
fn a_voter_that_was_down_for_hundreds_of_terms_catches_up_by_itself() {
    for (seed, others) in (0..).zip(["run", "restart", "lose a disk"]) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run(ms(500));
        cluster.kill(3);
        pass_terms(&mut cluster, PAIR, 300);
        let [first, second] = copies(&mut cluster, PAIR);
        match others {
            "restart" => restart_from(&mut cluster, [first, second]),
            "lose a disk" => restart_from(&mut cluster, [first, empty(2)]),
            _ => {}
        }
        cluster.start(3);
        cluster.settle();
    }
}

/// The restart rule would need the voter that has died.
#[test]
fn a_voter_that_was_cut_off_for_many_terms_catches_up_from_the_primary_alone() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run(ms(500));
        cluster.isolate(3);
        pass_terms(&mut cluster, PAIR, 40);
        cluster.kill(3 - cluster.leader().unwrap());
        cluster.network.cuts.clear();
        cluster.round_trip(3);
    }
}

#[test]
fn an_edge_is_heeded_by_a_voter_that_has_missed_many_terms() {
    for (seed, starts_late) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, tiny(), u32::from(!starts_late));
        cluster.run(ms(500));
        let old = copies(&mut cluster, PAIR);
        cluster.isolate(3);
        pass_terms(&mut cluster, PAIR, 40);
        if starts_late {
            cluster.start(FIRST_EDGE);
            cluster.isolate(3);
        }
        cluster.round_trip(FIRST_EDGE);
        let whole = copies(&mut cluster, [2]);
        // Word counts only if it comes before the election.
        PAIR.into_iter().for_each(|voter| cluster.kill(voter));
        cluster.network.cuts.clear();
        cluster.run(ms(200));
        restart_from(&mut cluster, old);
        assert_waits_for_operator(&mut cluster, &VOTERS);
        restart_from(&mut cluster, whole);
        cluster.settle();
    }
}

#[test]
fn an_edge_that_is_far_ahead_in_an_erased_history_does_not_stop_the_new_one() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        cluster.run(ms(500));
        let (snapshot, referee) = (copies(&mut cluster, VOTERS), cluster.referee.clone());
        pass_terms(&mut cluster, PAIR, 40);
        cluster.isolate(FIRST_EDGE);
        cluster.machine(FIRST_EDGE).may_stop = true;
        cluster.referee = referee;
        restart_from(&mut cluster, snapshot);
        VOTERS.into_iter().for_each(|it| _ = cluster.round_trip(it));
        VOTERS.into_iter().for_each(|it| cluster.isolate(it));
        cluster.run(ms(3_000));
        cluster.network.delay = ms(50);
        cluster.network.cuts.clear();
        cluster.run(ms(10_000));
        cluster.round_trip(1);
    }
}

#[test]
fn consent_does_not_cover_what_the_others_committed_while_a_voter_was_cut_off() {
    for (seed, hears_edge) in (0..20).zip([true, false].into_iter().cycle()) {
        let (mut cluster, mut voters) = with_commits_on_two_edges(seed);
        // Two of the three have not served since they restarted.
        voters.rotate_left(seed as usize % 3);
        let [first, second, cut_off] = voters;
        assert_waits_for_operator(&mut cluster, &voters);
        (cluster.edges().into_iter()).for_each(|edge| cluster.kill(edge));
        accept_loss(&mut cluster, &voters);
        cluster.run_until(ms(2_000), "the logs are checked", |cluster| {
            (voters.iter()).all(|it| cluster.status(*it).role != Role::Recovering)
        });
        let old = copies(&mut cluster, [first, second]);
        cluster.isolate(cut_off);
        cluster.round_trip(first);
        cluster.start(FIRST_EDGE);
        if !hears_edge {
            cluster.isolate(cut_off);
        }
        cluster.round_trip(FIRST_EDGE);
        cluster.run(ms(2_000));
        let whole = copies(&mut cluster, [second]);
        restart_from(&mut cluster, old);
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &voters);
        restart_from(&mut cluster, whole);
        cluster.settle();
    }
}

/// As release 0.1.1 did.
fn forgetful() -> Tuning {
    Tuning {
        terms_kept_max: 32,
        ..tiny()
    }
}

/// Voter 3 runs, and alone has the calls of the new history. The other two are yet to hear of it.
fn with_two_forgetful_erased_disks(
    seed: u64,
    restarts: usize,
    is_third_out: bool,
) -> (Cluster, [(Name, MemoryDisk); 2], Referee) {
    let mut cluster = Cluster::new(seed, forgetful(), 0);
    cluster.run(ms(500));
    let (snapshot, referee) = (copies(&mut cluster, VOTERS), cluster.referee.clone());
    restart_all(&mut cluster, restarts);
    if is_third_out {
        put_third_out(&mut cluster);
    }
    pass_terms(&mut cluster, PAIR, 40);
    let erased = copies(&mut cluster, PAIR);
    cluster.network.cuts.clear();
    let erased_referee = std::mem::replace(&mut cluster.referee, referee);
    cluster.tuning = tiny();
    restart_from(&mut cluster, snapshot);
    cluster.settle();
    cluster.run(ms(500));
    let right = copies(&mut cluster, PAIR);
    cluster.isolate(3);
    let referee = std::mem::replace(&mut cluster.referee, erased_referee);
    restart_from(&mut cluster, erased);
    cluster.run(ms(100));
    (cluster, right, referee)
}

#[test]
fn two_erased_disks_that_have_forgotten_terms_do_not_outvote_a_running_voter() {
    for seed in 0..24 {
        // With more restarts than its own, the erased history sends voter 3 back to the restart rule.
        let (restarts, is_third_out) = (seed as usize % 3, seed % 2 == 1);
        let (mut cluster, right, referee) =
            with_two_forgetful_erased_disks(seed, restarts, is_third_out);
        let end = cluster.status(3).log_end;
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &PAIR);
        // Their disks know of the third voter's run by now.
        let again = copies(&mut cluster, PAIR);
        restart_from(&mut cluster, again);
        assert_waits_for_operator(&mut cluster, &PAIR);
        assert_eq!(cluster.status(3).log_end, end);
        if seed < 12 {
            cluster.referee = referee;
            let was_running = cluster.status(3).role != Role::Recovering;
            restart_from(&mut cluster, right);
            // It has heard of commits that it could not place, and that no voter holds now.
            if was_running {
                assert_waits_for_operator(&mut cluster, &VOTERS);
                accept_loss(&mut cluster, &VOTERS);
            }
        } else {
            restart_from(&mut cluster, [empty(3)]);
        }
        cluster.settle();
    }
}

#[test]
fn a_running_voter_keeps_its_commits_if_two_that_have_forgotten_terms_went_on_without_it() {
    for seed in 0..9 {
        let (mut cluster, ..) = with_two_forgetful_erased_disks(seed, seed as usize % 3, true);
        let end = cluster.status(3).log_end;
        cluster.round_trip(1);
        cluster.network.cuts.clear();
        cluster.run(ms(10_000));
        assert_eq!(cluster.status(3).log_end, end);
        assert!(!cluster.is_serving(3));
        // Whoever learns of a later claim to its seat goes back to the restart rule, and waits there.
        let words = VOTERS.map(|it| cluster.status(it).waiting_for.unwrap_or_default());
        let waits = words.iter().any(|it| it.starts_with("an operator"));
        assert!(waits, "{words:?}");
    }
}

#[test]
fn a_voter_that_is_behind_the_terms_that_the_others_remember_keeps_its_log_until_it_is_emptied() {
    let fates = ["run", "restart", "restart one", "lose a disk"];
    let cases = fates.map(|others| ["cut off", "out", "down"].map(|third| (others, third)));
    for (seed, (others, third)) in (0..36).zip(cases.concat().into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, forgetful(), 0);
        // The other two start from disks that have forgotten terms, and that know an earlier run of the third.
        pass_terms(&mut cluster, PAIR, 40);
        restart_all(&mut cluster, 1);
        match third {
            "cut off" => cluster.isolate(3),
            "out" => put_third_out(&mut cluster),
            _ => cluster.kill(3),
        }
        pass_terms(&mut cluster, PAIR, 40);
        let [first, second] = copies(&mut cluster, PAIR);
        match others {
            "restart" => restart_from(&mut cluster, [first, second]),
            "restart one" => restart_from(&mut cluster, [first]),
            "lose a disk" => restart_from(&mut cluster, [empty(2)]),
            _ => {}
        }
        if third == "down" {
            cluster.start(3);
        }
        let end = cluster.status(3).log_end;
        cluster.network.cuts.clear();
        cluster.run(ms(10_000));
        assert_eq!(cluster.status(3).log_end, end);
        match (others, third) {
            ("restart", _) => assert_waits_for_operator(&mut cluster, &PAIR),
            // Two voters run, and no primary tells the third to check its log.
            ("restart one", "out") => assert_waits_for_operator(&mut cluster, &[1]),
            ("lose a disk", "out") => assert_waits_for_operator(&mut cluster, &[2]),
            _ => {
                assert_waits_for_operator(&mut cluster, &[3]);
                PAIR.into_iter().for_each(|it| _ = cluster.round_trip(it));
            }
        }
        restart_from(&mut cluster, [empty(3)]);
        if (others, third) == ("lose a disk", "out") {
            assert_waits_for_operator(&mut cluster, &[2, 3]);
            accept_loss(&mut cluster, &VOTERS);
        }
        cluster.settle();
    }
}

#[test]
fn voters_that_have_forgotten_terms_and_are_level_restart_together() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, forgetful(), 0);
        pass_terms(&mut cluster, PAIR, 40 + 8 * seed as usize);
        cluster.tuning = tiny();
        restart_all(&mut cluster, 2);
    }
}

fn forgetful_and_pruned(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, forgetful(), 0);
    cluster.run(ms(500));
    VOTERS.into_iter().for_each(|it| _ = cluster.round_trip(it));
    pass_terms(&mut cluster, PAIR, 0);
    assert_eq!(cluster.command(3, Command::Purge), Ok(()));
    cluster.run(ms(2_000));
    cluster
}

#[test]
fn two_erased_disks_that_have_forgotten_terms_do_not_outvote_a_restarted_voter() {
    for seed in 0..24 {
        let (restarts, is_third_out) = (seed as usize % 3, seed % 2 == 1);
        let mut cluster = forgetful_and_pruned(seed);
        let (snapshot, referee) = (copies(&mut cluster, VOTERS), cluster.referee.clone());
        restart_all(&mut cluster, restarts);
        if is_third_out {
            put_third_out(&mut cluster);
        }
        pass_terms(&mut cluster, PAIR, 40);
        let erased = copies(&mut cluster, PAIR);
        cluster.network.cuts.clear();
        let erased_referee = std::mem::replace(&mut cluster.referee, referee);
        cluster.tuning = tiny();
        restart_from(&mut cluster, snapshot);
        cluster.settle();
        restart_all(&mut cluster, seed as usize / 12);
        cluster.round_trip(3);
        cluster.run(ms(500));
        let [first, second, third] = copies(&mut cluster, VOTERS);
        let end = cluster.status(3).log_end;

        cluster.isolate(3);
        let referee = std::mem::replace(&mut cluster.referee, erased_referee);
        restart_from(&mut cluster, erased);
        cluster.run(ms(100));
        cluster.referee = referee;
        restart_from(&mut cluster, [third]);
        cluster.network.cuts.clear();
        assert_waits_for_operator(&mut cluster, &VOTERS);
        assert_eq!(cluster.status(3).log_end, end);
        restart_from(&mut cluster, [first, second]);
        cluster.settle();
    }
}

/// The pair goes back to a time when voter 3 was out, and on from there without it. Those disks know
/// of its run. Returns whether it has kept its log once it hears them again.
fn keeps_commits_beside_old_pair(seed: u64, terms_since: usize) -> bool {
    let mut cluster = forgetful_and_pruned(seed);
    put_third_out(&mut cluster);
    cluster.round_trip(1);
    cluster.run(ms(500));
    let (old, referee) = (copies(&mut cluster, PAIR), cluster.referee.clone());
    cluster.network.cuts.clear();
    cluster.settle();
    pass_terms(&mut cluster, PAIR, terms_since);
    cluster.round_trip(3);
    cluster.run(ms(500));
    cluster.isolate(3);
    let end = cluster.status(3).log_end;
    cluster.referee = referee;
    restart_from(&mut cluster, old);
    // The oldest terms that they remember must begin past its log's end, or that would show the fork.
    pass_terms(&mut cluster, PAIR, 60);
    let upgraded = copies(&mut cluster, PAIR);
    cluster.tuning = tiny();
    restart_from(&mut cluster, upgraded);
    cluster.round_trip(1);
    // Then both have their remembered commits only from a checkpoint that they took while they ran.
    for voter in PAIR.into_iter().filter(|_| seed % 2 == 1) {
        cluster.run(ms(500));
        restart_from(&mut cluster, [empty(voter)]);
        cluster.round_trip(voter);
    }
    cluster.network.cuts.clear();
    cluster.run(ms(10_000));
    cluster.status(3).log_end == end && !cluster.is_serving(3)
}

#[test]
fn a_running_voter_takes_no_checkpoint_that_has_forgotten_its_last_term() {
    for seed in 0..12 {
        assert!(keeps_commits_beside_old_pair(seed, 4), "seed {seed}");
    }
}

#[test]
fn a_voter_keeps_the_end_of_a_term_that_the_others_have_forgotten() {
    for seed in 0..12 {
        assert!(keeps_commits_beside_old_pair(seed, 0), "seed {seed}");
    }
}

/// A known issue. No disk shows any longer that the third's commits are part of the others' history.
#[test]
#[should_panic(expected = "they wait for an operator")]
fn voters_that_have_forgotten_terms_restart_beside_one_that_is_far_behind() {
    let mut cluster = Cluster::new(1, forgetful(), 0);
    cluster.run(ms(500));
    cluster.kill(3);
    pass_terms(&mut cluster, PAIR, 80);
    cluster.tuning = tiny();
    let disks = copies(&mut cluster, PAIR);
    restart_from(&mut cluster, disks);
    cluster.start(3);
    cluster.run(ms(10_000));
    let words = cluster.status(1).waiting_for.unwrap_or_default();
    assert!(
        !words.starts_with("an operator"),
        "they wait for an operator"
    );
    cluster.settle();
}
