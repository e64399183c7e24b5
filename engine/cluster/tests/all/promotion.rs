//! Copies become a new world, and the earlier world stops.

use worldkeep_cluster::{Command, CommandError, Fatal, Role, VoterId};
use worldkeep_log::{Disk, MemoryDisk};
use worldkeep_schema::WorldId;

use crate::absence::restart_from;
use crate::copies::{COPIES, with_copies};
use crate::harness::{Cluster, FIRST_EDGE, Name, member, ms, tiny};
use crate::losses::assert_waits_for_operator;
use crate::read_errors::start_blind;

pub const NEW: WorldId = WorldId([2; 16]);

pub fn order(cluster: &Cluster, world: WorldId, voters: &[Name]) -> Command {
    Command::Promote {
        world,
        voters: voters.iter().copied().map(VoterId).collect(),
        end: cluster.status(voters[0]).log_end,
    }
}

/// The first of `voters` is given the command.
#[track_caller]
pub fn promote(cluster: &mut Cluster, world: WorldId, voters: &[Name]) {
    cluster.run(ms(2_100));
    let kept = cluster.process(voters[0]).app.committed.unwrap().records;
    cluster.referee.accept_loss_after(kept);
    cluster.referee.has_one_voter = voters.len() == 1;
    for name in cluster.up() {
        let process = cluster.process(name);
        process.records_at_start = 0;
        process.unconfirmed.clear();
    }
    (cluster.command(voters[0], order(cluster, world, voters))).unwrap();
}

/// Copy 5 has more of the log than the others, and less than the voters.
fn with_lagging_copies(seed: u64) -> Cluster {
    let mut cluster = with_copies(seed, tiny(), &[1, 2, 3]);
    for copy in [7, 6, 5] {
        cluster.run_loaded(ms(700));
        cluster.cut(&[copy], &[1, 2, 3]);
    }
    cluster.run_loaded(ms(300));
    cluster.run(ms(100));
    cluster
}

pub fn lose_region(cluster: &mut Cluster) {
    (1..=3).for_each(|voter| cluster.cut_power(voter));
}

#[track_caller]
pub fn assert_stop(cluster: &mut Cluster, names: &[Name]) {
    names
        .iter()
        .for_each(|name| cluster.machine(*name).may_stop = true);
    cluster.run(ms(5_000));
    for name in names {
        let fatal = cluster.machine(*name).fatal.take();
        assert!(
            matches!(fatal, Some(Fatal::Succeeded { .. })),
            "{name}: {fatal:?}"
        );
    }
}

#[test]
fn the_new_world_has_all_of_the_furthest_copy_and_restarts_with_old_or_new_files() {
    for voters in [&COPIES[..], &[5]] {
        let mut cluster = with_lagging_copies(1);
        lose_region(&mut cluster);
        promote(&mut cluster, NEW, voters);
        for round in 0..4 {
            cluster.settle();
            for name in COPIES {
                let status = cluster.status(name);
                assert_eq!(status.world, Some(NEW));
                assert_eq!(status.role.is_voter(), voters.contains(&name));
                assert_eq!(status.is_file_outdated, round < 3);
                assert_eq!(status.voters.len(), voters.len());
            }
            // The first restart finds checkpoints of the earlier world, and later ones do not.
            cluster.run_loaded(ms(1_000 * round));
            if round == 2 {
                cluster.voters = voters.into();
                cluster.copies.retain(|it| !voters.contains(it));
            }
            COPIES.into_iter().for_each(|name| cluster.cut_power(name));
            COPIES.into_iter().for_each(|name| cluster.start(name));
        }
    }
}

#[test]
fn a_copy_that_cannot_record_its_promotion_refuses_it_and_stays_a_copy() {
    let mut cluster = with_copies(1, tiny(), &[1, 2, 3]);
    cluster.run_loaded(ms(300));
    cluster.machine(5).disk.set_capacity(Some(0));
    cluster.run_loaded(ms(3_000));
    lose_region(&mut cluster);
    cluster.run(ms(5_000));
    let (world, order) = (cluster.status(5).world, order(&cluster, NEW, &[5]));
    let refusal = cluster.command(5, order).unwrap_err();
    assert_eq!(refusal, CommandError::CopyIsFull(VoterId(5)));
    cluster.machine(5).disk.set_capacity(None);
    cluster.run(ms(5_000));
    assert_eq!(cluster.status(5).world, world);
    promote(&mut cluster, NEW, &[5]);
    cluster.round_trip(5);
}

#[test]
fn a_promotion_is_refused_while_a_voter_is_heard_or_for_another_end() {
    let mut cluster = with_copies(2, tiny(), &[1, 2, 3]);
    let early = order(&cluster, NEW, &COPIES);
    cluster.run_loaded(ms(1_500));
    [1, 2]
        .into_iter()
        .for_each(|voter| cluster.cut_power(voter));
    cluster.run(ms(5_000));
    let refusal = |cluster: &mut Cluster, to, voters| {
        (cluster.command(to, order(cluster, NEW, voters))).unwrap_err()
    };
    assert_eq!(
        refusal(&mut cluster, 5, &[5]),
        CommandError::StillAlive(VoterId(3))
    );
    assert_eq!(refusal(&mut cluster, 3, &[5]), CommandError::NotCopy);
    cluster.cut_power(3);
    cluster.run(ms(2_100));
    for voters in [&[5, 6][..], &[6], &[5, 6, 3], &[5, 5, 6]] {
        assert_eq!(
            refusal(&mut cluster, 5, voters),
            CommandError::NotPromotable
        );
    }
    assert_eq!(cluster.command(5, early), Err(CommandError::OtherEnd));
}

#[test]
fn old_voters_that_run_all_stop_once_one_of_them_hears_and_stay_stopped() {
    let mut cluster = with_lagging_copies(3);
    cluster.start(FIRST_EDGE);
    cluster.cut(&COPIES, &[FIRST_EDGE]);
    cluster.run(ms(1_000));
    promote(&mut cluster, NEW, &COPIES);
    cluster.run(ms(3_000));
    let standby = (1..=3)
        .find(|it| cluster.status(*it).role == Role::Standby)
        .unwrap();
    (cluster.network.cuts).retain(|link| ![(standby, 7), (7, standby)].contains(link));
    // The edge may hear of it from its voter at once.
    cluster.machine(FIRST_EDGE).may_stop = true;
    cluster.run_until(ms(700), "no old voter serves", |cluster| {
        (1..=3).all(|voter| !cluster.is_serving(voter))
    });
    assert_stop(&mut cluster, &[1, 2, 3, FIRST_EDGE]);

    cluster.cut(&COPIES, &[1, 2, 3]);
    (1..=3).for_each(|voter| cluster.start(voter));
    assert_stop(&mut cluster, &[1, 2, 3]);
    cluster.settle();
}

#[test]
fn old_voters_that_start_again_listen_for_the_copies_before_they_elect_anyone() {
    let mut cluster = with_copies(4, tiny(), &[1, 2, 3]);
    cluster.cut(&COPIES, &[1, 2, 3]);
    lose_region(&mut cluster);
    promote(&mut cluster, NEW, &[5]);
    cluster.settle();
    let terms = cluster.referee.terms_led();
    (1..=3).for_each(|voter| cluster.start(voter));
    cluster.run(ms(2_000));
    cluster.network.cuts.clear();
    assert_stop(&mut cluster, &[1, 2, 3]);
    assert_eq!(cluster.referee.terms_led(), terms);
}

#[test]
fn an_edge_stops_and_then_follows_the_new_world_with_its_old_file() {
    let mut cluster = with_copies(5, tiny(), &[1, 2, 3]);
    cluster.start(FIRST_EDGE);
    cluster.settle();
    cluster.run(ms(100));
    lose_region(&mut cluster);
    promote(&mut cluster, NEW, &COPIES);
    assert_stop(&mut cluster, &[FIRST_EDGE]);
    cluster.start(FIRST_EDGE);
    cluster.settle();
    assert_eq!(cluster.status(FIRST_EDGE).world, Some(NEW));
}

#[test]
fn a_copy_with_more_than_the_new_world_stops_and_joins_once_it_is_emptied() {
    let mut cluster = with_lagging_copies(6);
    lose_region(&mut cluster);
    promote(&mut cluster, NEW, &[6, 5, 7]);
    assert_stop(&mut cluster, &[5]);
    assert_eq!(cluster.leader(), None);
    restart_from(&mut cluster, 5, MemoryDisk::default());
    cluster.settle();
}

#[test]
fn a_copy_that_slept_through_a_rollback_is_found_before_anything_changes() {
    for (seed, erased_for) in [(11, 200), (12, 2_000)] {
        let mut cluster = with_copies(seed, tiny(), &[1, 2, 3]);
        let kept = [1, 2, 3, 6, 7].map(|name| (name, cluster.machine(name).disk.copy()));
        let referee = cluster.referee.clone();
        cluster.run_loaded(ms(erased_for));
        cluster.settle();
        cluster.isolate(5);
        kept.iter().for_each(|(name, _)| cluster.kill(*name));
        cluster.run(ms(100));
        cluster.referee = referee;
        for (name, disk) in kept {
            cluster.machine(name).disk = disk;
            cluster.start(name);
        }
        cluster.run(ms(5_000));
        cluster.run_loaded(ms(800));
        cluster.run(ms(500));
        lose_region(&mut cluster);
        cluster.run(ms(2_100));
        let [alone, all] = [&[6][..], &[6, 5, 7]].map(|voters| order(&cluster, NEW, voters));
        let unheard = cluster.command(6, all.clone());
        assert_eq!(unheard, Err(CommandError::Unanswered(VoterId(5))));

        cluster.network.cuts.clear();
        cluster.run(ms(1_100));
        let erased = order(&cluster, NEW, &COPIES);
        for (told, other, command) in [(6, 5, all), (6, 5, alone), (5, 6, erased)] {
            let differ = CommandError::CopiesDiffer(VoterId(told), VoterId(other));
            assert_eq!(cluster.command(told, command), Err(differ));
        }
        restart_from(&mut cluster, 5, MemoryDisk::default());
        cluster.run(ms(2_100));
        let with_empty = cluster.command(6, order(&cluster, NEW, &[6, 5, 7]));
        assert_eq!(with_empty, Err(CommandError::Unanswered(VoterId(5))));
        promote(&mut cluster, NEW, &[6]);
        cluster.settle();
    }
}

#[test]
fn the_new_world_does_not_begin_with_less_than_was_agreed_to() {
    let mut cluster = with_lagging_copies(7);
    lose_region(&mut cluster);
    cluster.network.bulk_cuts.extend([(5, 6), (5, 7)]);
    promote(&mut cluster, NEW, &COPIES);
    cluster.run(ms(500));
    restart_from(&mut cluster, 5, MemoryDisk::default());
    cluster.network.bulk_cuts.clear();
    cluster.run(ms(10_000));
    assert_eq!(cluster.leader(), None);
    assert!((cluster.status(6).waiting_for.unwrap()).contains("accept-loss"));
}

#[test]
fn disks_from_before_the_promotion_count_as_lost_ones() {
    let mut cluster = with_lagging_copies(8);
    lose_region(&mut cluster);
    let [six, seven] = [6, 7].map(|name| cluster.machine(name).disk.copy());
    promote(&mut cluster, NEW, &COPIES);
    cluster.settle();
    cluster.run_loaded(ms(500));
    for (voters, copies) in [(vec![1, 2, 3], COPIES.into()), (COPIES.into(), Vec::new())] {
        (cluster.voters, cluster.copies) = (voters, copies);
        for (name, disk) in [(6, &six), (7, &seven)] {
            restart_from(&mut cluster, name, disk.copy());
            cluster.settle();
        }
    }

    cluster.run(ms(1_000));
    COPIES.into_iter().for_each(|name| cluster.cut_power(name));
    cluster.start(5);
    restart_from(&mut cluster, 6, six);
    restart_from(&mut cluster, 7, seven);
    cluster.run(ms(10_000));
    assert_eq!(cluster.leader(), None);
    assert!((cluster.status(6).waiting_for.unwrap()).contains("accept-loss"));
}

#[test]
fn a_copy_that_restarts_shows_all_that_it_holds() {
    let mut cluster = with_copies(9, tiny(), &[1, 2, 3]);
    cluster.run_loaded(ms(150));
    cluster.run(ms(20));
    lose_region(&mut cluster);
    cluster.cut_power(5);
    cluster.start(5);
    cluster.run(ms(500));
    let records = cluster.process(5).app.committed.unwrap().records;
    assert_eq!(records, cluster.referee.records());
}

#[test]
fn the_rosters_in_the_earlier_worlds_log_do_not_count_and_the_world_can_move_back() {
    let mut cluster = with_copies(10, Default::default(), &[1, 2, 3]);
    let [primary, stays, old] = cluster.roles();
    cluster.kill(old);
    let (gone, new) = (VoterId(old), member(9));
    (cluster.command(primary, Command::Replace { old: gone, new })).unwrap();
    cluster.voters = vec![primary, stays, 9];
    cluster.start(9);
    cluster.settle();
    [primary, stays, 9]
        .into_iter()
        .for_each(|voter| cluster.cut_power(voter));
    promote(&mut cluster, NEW, &COPIES);
    cluster.settle();

    (cluster.voters, cluster.copies) = (COPIES.into(), vec![1, 2, 3]);
    restart_from(&mut cluster, 6, MemoryDisk::default());
    cluster.settle();
    for name in [5, 7] {
        cluster.kill(name);
        cluster.start(name);
        cluster.settle();
    }
    (1..=3).for_each(|name| restart_from(&mut cluster, name, MemoryDisk::default()));
    cluster.settle();
    cluster.run(ms(100));
    COPIES.into_iter().for_each(|name| cluster.cut_power(name));
    promote(&mut cluster, WorldId([3; 16]), &[1, 2, 3]);
    cluster.settle();
    COPIES.into_iter().for_each(|name| cluster.start(name));
    assert_stop(&mut cluster, &COPIES);
}

#[test]
fn a_promotion_is_refused_while_any_copy_hears_a_voter() {
    for (hearer, voters) in [(6, &COPIES[..]), (7, &[5])] {
        let mut cluster = with_copies(13, tiny(), &[1, 2, 3]);
        let [_, standby, _] = cluster.roles();
        cluster.cut(&COPIES, &[1, 2, 3]);
        (cluster.network.cuts).retain(|it| ![(standby, hearer), (hearer, standby)].contains(it));
        cluster.run(ms(5_000));
        for _ in 0..20 {
            let refusal = cluster.command(5, order(&cluster, NEW, voters));
            assert_eq!(refusal, Err(CommandError::StillAlive(VoterId(standby))));
            cluster.run(ms(130));
        }
        lose_region(&mut cluster);
        promote(&mut cluster, NEW, voters);
        cluster.settle();
    }
}

#[test]
fn an_old_voter_stays_until_its_disk_knows_of_the_successor() {
    let mut cluster = with_copies(14, tiny(), &[1]);
    cluster.run(ms(100));
    cluster.cut(&COPIES, &[1]);
    promote(&mut cluster, NEW, &[5]);
    cluster.machine(1).disk_stalled_until = cluster.now + ms(60_000);
    cluster.network.cuts.clear();
    cluster.run(ms(59_000));
    assert!(!cluster.is_serving(1));
    assert_stop(&mut cluster, &[1]);
    cluster.cut(&COPIES, &[1]);
    cluster.cut_power(1);
    cluster.start(1);
    assert_stop(&mut cluster, &[1]);
}

/// Copy 5 is the furthest, but an early entry of its log cannot be read.
fn with_unread_entries(seed: u64, is_passing: bool) -> Cluster {
    let mut cluster = with_copies(seed, Default::default(), &[1, 2, 3]);
    cluster.run_loaded(ms(300));
    cluster.cut(&[6, 7], &[1, 2, 3]);
    cluster.run_loaded(ms(300));
    cluster.run(ms(500));
    lose_region(&mut cluster);
    cluster.kill(5);
    let disk = cluster.machine(5).disk.clone();
    match is_passing {
        true => disk.make_unreadable("log-000000000002", 0),
        false => disk.tamper("log-000000000002", |it| it[..2_000].fill(1)),
    }
    cluster.start(5);
    disk.heal_reads();
    cluster.run(ms(2_100));
    assert!(cluster.status(5).log_end < cluster.status(6).log_end);
    cluster
}

#[test]
fn a_copy_that_may_hold_later_entries_is_not_made_a_voter_and_does_not_join() {
    let mut cluster = with_unread_entries(15, false);
    let refusal = cluster.command(6, order(&cluster, NEW, &[6, 5, 7]));
    assert_eq!(refusal, Err(CommandError::UnreadEntries(VoterId(5))));
    promote(&mut cluster, NEW, &[6]);
    assert_stop(&mut cluster, &[5]);
    cluster.settle();
}

#[test]
fn a_copy_that_can_read_its_log_again_has_all_of_it_promoted() {
    let mut cluster = with_unread_entries(16, true);
    let records = cluster.referee.records();
    cluster.kill(5);
    cluster.start(5);
    promote(&mut cluster, NEW, &COPIES);
    assert_eq!(cluster.referee.records(), records);
    cluster.settle();
}

#[test]
fn a_promoted_copy_never_takes_back_what_it_could_not_read() {
    for is_restarted in [false, true] {
        let mut cluster = with_unread_entries(17, true);
        [6, 7].into_iter().for_each(|copy| cluster.cut_power(copy));
        promote(&mut cluster, NEW, &[5]);
        let agreed = cluster.referee.records();
        if is_restarted {
            cluster.kill(5);
            cluster.start(5);
        }
        cluster.run_until(ms(10_000), "it serves", |it| it.is_serving(5));
        assert_eq!(cluster.referee.records(), agreed);
    }
}

#[test]
fn a_promoted_voter_that_has_lost_its_log_catches_up() {
    let mut cluster = with_copies(18, Default::default(), &[1, 2, 3]);
    cluster.run(ms(100));
    lose_region(&mut cluster);
    promote(&mut cluster, NEW, &COPIES);
    cluster.settle();
    (cluster.voters, cluster.copies) = (COPIES.into(), Vec::new());
    cluster.kill(6);
    let disk = cluster.machine(6).disk.clone();
    let logs = (disk.list().unwrap().into_iter()).filter(|it| it.starts_with("log-"));
    logs.for_each(|name| disk.remove(&name).unwrap());
    cluster.start(6);
    cluster.settle();
}

#[test]
fn an_old_voter_knows_of_its_successor_again_after_a_start_that_read_nothing() {
    let mut cluster = with_copies(19, tiny(), &[1]);
    cluster.cut_power(1);
    promote(&mut cluster, NEW, &[5]);
    cluster.start(1);
    assert_stop(&mut cluster, &[1]);
    cluster.cut(&COPIES, &[1]);
    start_blind(&mut cluster, 1);
    cluster.start(1);
    assert_stop(&mut cluster, &[1]);
}

/// Copy 5 is the new world's only voter.
fn promoted_alone(seed: u64) -> Cluster {
    let mut cluster = with_copies(seed, Default::default(), &[1, 2, 3]);
    cluster.run(ms(100));
    lose_region(&mut cluster);
    promote(&mut cluster, NEW, &[5]);
    cluster.settle();
    cluster.round_trip(5);
    cluster
}

/// No checkpoint then names the new world.
fn kill_before_its_first_checkpoint(cluster: &mut Cluster, name: Name) {
    cluster.kill(name);
    remove_later_checkpoints(cluster, name);
}

pub fn remove_later_checkpoints(cluster: &mut Cluster, name: Name) {
    let disk = cluster.machine(name).disk.clone();
    let mut checkpoints = disk.list().unwrap();
    checkpoints.retain(|it| it.starts_with("checkpoint-"));
    checkpoints.sort();
    (checkpoints[1..].iter()).for_each(|it| disk.remove(it).unwrap());
}

/// It can read its checkpoints, and the fault passes at once.
fn start_without_log(cluster: &mut Cluster, name: Name) {
    let disk = cluster.machine(name).disk.clone();
    let logs = (disk.list().unwrap().into_iter()).filter(|it| it.starts_with("log-"));
    logs.for_each(|it| disk.make_unreadable(&it, 0));
    cluster.start(name);
    disk.heal_reads();
}

/// Voter 5 has been killed. It cannot read its log at its next start, and then the old voters return.
fn assert_old_world_stays_stopped(mut cluster: Cluster) {
    [6, 7].into_iter().for_each(|copy| cluster.cut_power(copy));
    start_without_log(&mut cluster, 5);
    assert_eq!(
        cluster.status(5).world,
        Some(NEW),
        "it takes itself for a copy of the old world"
    );
    (1..=3).for_each(|voter| cluster.start(voter));
    assert_stop(&mut cluster, &[1, 2, 3]);
    cluster.kill(5);
    cluster.start(5);
    cluster.settle();
}

#[test]
fn a_promoted_voter_knows_its_world_though_it_cannot_read_its_log() {
    let mut cluster = promoted_alone(23);
    cluster.run(ms(500));
    cluster.kill(5);
    assert_old_world_stays_stopped(cluster);
}

#[test]
fn a_promoted_voter_knows_its_world_even_before_its_first_checkpoint() {
    let mut cluster = promoted_alone(23);
    kill_before_its_first_checkpoint(&mut cluster, 5);
    assert_old_world_stays_stopped(cluster);
}

#[test]
fn a_copy_follows_its_promoted_world_again_after_a_start_that_could_not_read_its_log() {
    let mut cluster = promoted_alone(20);
    kill_before_its_first_checkpoint(&mut cluster, 6);
    cluster.machine(6).may_stop = true;
    start_without_log(&mut cluster, 6);
    cluster.run(ms(4_000));
    cluster.kill(6);
    cluster.machine(6).may_stop = false;
    cluster.start(6);
    cluster.settle();
    cluster.round_trip(6);
}

#[test]
fn a_promoted_voter_needs_no_consent_after_a_start_that_could_not_read_its_log() {
    let mut cluster = promoted_alone(21);
    kill_before_its_first_checkpoint(&mut cluster, 5);
    start_without_log(&mut cluster, 5);
    cluster.run(ms(4_000));
    cluster.kill(5);
    cluster.start(5);
    cluster.settle();
    cluster.round_trip(5);
}

/// That start can read the log's end, but none of the metadata that names the new world.
#[test]
fn a_promoted_voter_needs_no_consent_after_a_start_that_could_read_only_the_end_of_its_log() {
    for calls in (50..500).step_by(50) {
        let mut cluster = promoted_alone(21);
        (0..calls).for_each(|_| _ = cluster.round_trip(5));
        kill_before_its_first_checkpoint(&mut cluster, 5);
        start_without_log(&mut cluster, 5);
        cluster.run(ms(4_000));
        cluster.kill(5);
        cluster.start(5);
        cluster.run(ms(10_000));
        let words = cluster.status(5).waiting_for.unwrap_or_default();
        assert!(!words.contains("accept-loss"), "it asks for consent");
        cluster.settle();
        cluster.round_trip(5);
    }
}

#[test]
fn a_promoted_voter_asks_for_consent_for_as_long_as_it_can_read_only_the_end_of_its_log() {
    for calls in (50..500).step_by(100) {
        let mut cluster = promoted_alone(21);
        (0..calls).for_each(|_| _ = cluster.round_trip(5));
        kill_before_its_first_checkpoint(&mut cluster, 5);
        [6, 7].into_iter().for_each(|copy| cluster.cut_power(copy));
        let disk = cluster.machine(5).disk.clone();
        disk.make_unreadable("log-000000000001", 0);
        for _ in 0..3 {
            cluster.start(5);
            assert_waits_for_operator(&mut cluster, &[5]);
            cluster.kill(5);
        }
        disk.heal_reads();
        cluster.start(5);
        cluster.round_trip(5);
    }
}

/// A known issue. The first cannot say then whether the world has begun, so the others' disks may be old ones.
#[test]
#[should_panic(expected = "they ask for consent")]
fn voters_that_join_while_the_promoted_one_cannot_read_its_log_need_no_consent() {
    let mut cluster = with_copies(21, Default::default(), &[1, 2, 3]);
    cluster.run(ms(100));
    lose_region(&mut cluster);
    cluster.run(ms(2_100));
    cluster.network.delay = ms(50);
    promote(&mut cluster, NEW, &COPIES);
    COPIES.into_iter().for_each(|name| cluster.kill(name));
    cluster.network.delay = ms(1);
    cluster.run(ms(500));
    remove_later_checkpoints(&mut cluster, 5);
    start_without_log(&mut cluster, 5);
    let disk = cluster.machine(5).disk.clone();
    disk.make_unreadable("log-000000000001", 0);
    [6, 7].into_iter().for_each(|copy| cluster.start(copy));
    cluster.run(ms(4_000));
    cluster.kill(5);
    disk.heal_reads();
    cluster.start(5);
    cluster.run(ms(10_000));
    let words = cluster.status(6).waiting_for.unwrap_or_default();
    assert!(!words.contains("accept-loss"), "they ask for consent");
}

/// Its log is whole again, but is from before the promotion.
#[test]
fn a_passing_read_error_does_not_hide_that_a_promoted_voters_disk_is_old() {
    let mut cluster = with_copies(22, Default::default(), &[1, 2, 3]);
    cluster.run(ms(100));
    lose_region(&mut cluster);
    cluster.run(ms(100));
    let old = cluster.machine(5).disk.copy();
    promote(&mut cluster, NEW, &[5]);
    cluster.settle();
    cluster.round_trip(5);
    cluster.kill(5);
    cluster.machine(5).disk = old;
    start_without_log(&mut cluster, 5);
    cluster.run(ms(4_000));
    cluster.kill(5);
    [6, 7].into_iter().for_each(|copy| cluster.cut_power(copy));
    cluster.start(5);
    assert_waits_for_operator(&mut cluster, &[5]);
}
