//! Damage on several disks at once, and more loss than the promises allow for.

use bytes::Bytes;
use worldkeep_cluster::{Command, CommandError, Role, Tuning, world_of_log};
use worldkeep_log::{Disk, Job, MemoryDisk, Storage};

use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};

/// A few segments on each disk, and no checkpoint but the first.
fn long_log(seed: u64) -> Cluster {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        ..tiny()
    };
    with_calls(Cluster::new(seed, tuning, 0))
}

fn with_calls(mut cluster: Cluster) -> Cluster {
    for _ in 0..250 {
        cluster.submit(1, 400);
        cluster.run(ms(4));
    }
    cluster.settle();
    cluster
}

fn files(cluster: &mut Cluster, voter: Name, prefix: &str) -> Vec<String> {
    let mut names = cluster.machine(voter).disk.list().unwrap();
    names.retain(|name| name.starts_with(prefix));
    names
}

fn flip_a_bit(cluster: &mut Cluster, voter: Name, prefix: &str, file: usize) {
    let name = &files(cluster, voter, prefix)[file];
    cluster.machine(voter).disk.tamper(name, |content| {
        let used = content.iter().rposition(|&byte| byte != 0).unwrap();
        content[used / 2] ^= 4;
    });
}

fn restart_all(cluster: &mut Cluster, meanwhile: impl FnOnce(&mut Cluster)) {
    (1..=3).for_each(|voter| cluster.cut_power(voter));
    meanwhile(cluster);
    (1..=3).for_each(|voter| cluster.start(voter));
}

/// The referee sees to it that no record is lost.
fn assert_repairs_itself(cluster: &mut Cluster) {
    cluster.settle();
    cluster.run_until(ms(15_000), "repairs", |cluster| {
        let mut counters = (1..=3).map(|voter| cluster.status(voter).counters);
        counters.all(|it| it.scrub_passes >= 2 && it.damage_repaired == it.damage_found)
    });
    cluster.run(ms(100));
    restart_all(cluster, |_| {});
    assert!((1..=3).all(|voter| cluster.status(voter).counters.damage_found == 0));
    cluster.settle();
}

fn waiting_for(cluster: &Cluster, voter: Name) -> String {
    cluster.status(voter).waiting_for.unwrap()
}

#[test]
fn three_voters_with_damage_in_different_places_mend_each_other() {
    for seed in 0..6 {
        let mut cluster = long_log(seed);
        restart_all(&mut cluster, |cluster| {
            for voter in 1..=3 {
                flip_a_bit(
                    cluster,
                    voter,
                    "log-",
                    1 + (voter as usize + seed as usize) % 3,
                );
            }
        });
        assert_repairs_itself(&mut cluster);
    }
}

#[test]
fn damage_that_comes_during_the_mending_costs_only_its_own_entry() {
    let mut cluster = long_log(10);
    restart_all(&mut cluster, |cluster| {
        for (voter, segment) in [(1, 1), (2, 2), (2, 4)] {
            flip_a_bit(cluster, voter, "log-", segment);
        }
        cluster.machine(3).disk = MemoryDisk::default();
    });
    flip_a_bit(&mut cluster, 1, "log-", 3);
    cluster.settle();
}

#[test]
fn voters_that_restart_in_turn_get_past_the_damage_of_those_that_run() {
    let mut cluster = long_log(1);
    (1..=3).for_each(|voter| flip_a_bit(&mut cluster, voter, "log-", voter as usize));
    for voter in 1..=3 {
        cluster.kill(voter);
        cluster.start(voter);
        cluster.settle();
    }
    assert_repairs_itself(&mut cluster);
}

#[test]
fn the_scrub_finds_damage_that_nothing_reads_and_it_is_repaired_from_memory() {
    for prefix in ["log-", "checkpoint-"] {
        let mut cluster = long_log(2);
        (1..=3).for_each(|voter| flip_a_bit(&mut cluster, voter, prefix, 0));
        cluster.run(ms(12_000));
        assert!((1..=3).all(|voter| cluster.status(voter).counters.damage_repaired == 1));
        assert_repairs_itself(&mut cluster);
    }
}

#[test]
fn an_edge_loads_the_world_though_every_checkpoint_is_damaged() {
    let mut cluster = long_log(3);
    (1..=3).for_each(|voter| flip_a_bit(&mut cluster, voter, "checkpoint-", 0));
    cluster.start(FIRST_EDGE);
    assert!(cluster.round_trip(FIRST_EDGE) < ms(2_000));
}

#[test]
fn deleted_files_are_written_again_from_memory() {
    let mut cluster = long_log(4);
    for voter in 1..=3 {
        for name in files(&mut cluster, voter, "") {
            cluster.machine(voter).disk.remove(&name).unwrap();
        }
    }
    cluster.run_loaded(ms(1_500));
    restart_all(&mut cluster, |_| {});
    cluster.settle();
}

#[test]
fn a_log_without_a_checkpoint_is_kept_until_one_is_put_back() {
    let mut cluster = with_calls(Cluster::new(5, tiny(), 0));
    let rename = |cluster: &mut Cluster, from: &str, to: &str| {
        for voter in 1..=3 {
            for name in files(cluster, voter, from) {
                let disk = &cluster.machine(voter).disk;
                disk.rename(&name, &name.replace(from, to)).unwrap();
            }
        }
    };
    restart_all(&mut cluster, |it| rename(it, "checkpoint-", "away-"));
    cluster.run(ms(3_000));
    assert!(waiting_for(&cluster, 1).starts_with("a checkpoint, since no voter"));
    restart_all(&mut cluster, |it| rename(it, "away-", "checkpoint-"));
    assert_repairs_itself(&mut cluster);
}

/// Returns the two voters whose disks were lost, with those disks. The third missed the last call.
fn lose_two_disks(cluster: &mut Cluster) -> [(Name, MemoryDisk); 2] {
    let [primary, standby, behind] = cluster.roles();
    cluster.isolate(behind);
    cluster.round_trip(primary);
    cluster.network.cuts.clear();
    let lost = [primary, standby].map(|voter| (voter, cluster.machine(voter).disk.clone()));
    restart_all(cluster, |cluster| {
        for (voter, _) in &lost {
            cluster.machine(*voter).disk = MemoryDisk::default();
        }
    });
    // They know of their loss even after they have copied the survivor's log.
    for _ in 0..2 {
        cluster.run(ms(3_000));
        assert!((1..=3).all(|voter| cluster.status(voter).role == Role::Recovering));
        restart_all(cluster, |_| {});
    }
    cluster.run(ms(3_000));
    assert!((1..=3).all(|voter| waiting_for(cluster, voter).contains("accept-loss")));
    lost
}

#[test]
fn after_two_lost_disks_the_voters_wait_and_one_that_turns_up_saves_everything() {
    let mut cluster = long_log(6);
    let [(voter, disk), _] = lose_two_disks(&mut cluster);
    cluster.kill(voter);
    cluster.machine(voter).disk = disk;
    cluster.start(voter);
    cluster.settle();
}

#[test]
fn after_two_lost_disks_an_operator_can_go_on_from_the_survivor() {
    let mut cluster = long_log(7);
    let records = cluster.referee.records();
    assert_eq!(
        cluster.command(1, Command::AcceptLoss),
        Err(CommandError::NoLoss)
    );
    let [(voter, _), _] = lose_two_disks(&mut cluster);
    cluster.referee.accept_loss_after(records);
    (1..=3).for_each(|voter| cluster.process(voter).records_at_start = records);
    assert_eq!(cluster.command(voter, Command::AcceptLoss), Ok(()));
    cluster.settle();
}

#[test]
fn entries_that_are_gone_from_all_disks_are_not_skipped_in_silence() {
    let mut cluster = long_log(8);
    restart_all(&mut cluster, |cluster| {
        for voter in 1..=3 {
            let segment = &files(cluster, voter, "log-")[3];
            cluster.machine(voter).disk.remove(segment).unwrap();
        }
    });
    cluster.run(ms(5_000));
    assert_eq!(cluster.leader(), None);
    assert!(waiting_for(&cluster, 1).contains("voter 3 had entries up to"));
}

#[test]
fn removal_is_advised_only_of_a_silent_voter_that_holds_no_only_copy() {
    let mut cluster = long_log(9);
    cluster.kill(3);
    for (is_damaged, is_advised) in [(false, true), (true, false)] {
        cluster.kill(2);
        if is_damaged {
            flip_a_bit(&mut cluster, 2, "log-", 1);
        }
        cluster.start(2);
        assert!(!waiting_for(&cluster, 2).contains("remove"));
        cluster.run(ms(2_500));
        let words = waiting_for(&cluster, 2);
        assert!(words.starts_with("an answer from voter 3;"), "{words}");
        assert_eq!(words.contains("remove"), is_advised, "{words}");
    }
}

#[test]
fn a_young_world_whose_logs_are_gone_does_not_pass_for_a_new_one() {
    let mut cluster = long_log(11);
    restart_all(&mut cluster, |cluster| {
        for voter in 1..=3 {
            for segment in files(cluster, voter, "log-") {
                cluster.machine(voter).disk.remove(&segment).unwrap();
            }
        }
    });
    cluster.run(ms(3_000));
    assert!((1..=3).all(|voter| waiting_for(&cluster, voter).contains("accept-loss")));
}

#[test]
fn one_voters_consent_does_not_make_the_others_deny_their_loss() {
    for pause in [0, 100, 400] {
        let mut cluster = long_log(15);
        restart_all(&mut cluster, |cluster| {
            for voter in 1..=3 {
                let segment = &files(cluster, voter, "log-")[3];
                cluster.machine(voter).disk.remove(segment).unwrap();
            }
        });
        cluster.run(ms(5_000));
        assert_eq!(cluster.command(1, Command::AcceptLoss), Ok(()));
        cluster.run(ms(pause));
        assert!(waiting_for(&cluster, 2).contains("accept-loss"));
        assert_eq!(cluster.command(2, Command::AcceptLoss), Ok(()));
    }
}

#[test]
fn segments_that_are_put_back_end_the_wait_for_consent() {
    for segment in 0..3 {
        let mut cluster = long_log(12);
        let names =
            [1, 2, 3].map(|voter| (voter, files(&mut cluster, voter, "log-").remove(segment)));
        restart_all(&mut cluster, |cluster| {
            for (voter, name) in &names {
                cluster.machine(*voter).disk.rename(name, "away").unwrap();
            }
        });
        cluster.run(ms(3_000));
        assert!(waiting_for(&cluster, 1).contains("accept-loss"));
        restart_all(&mut cluster, |cluster| {
            for (voter, name) in &names {
                cluster.machine(*voter).disk.rename("away", name).unwrap();
            }
        });
        assert_repairs_itself(&mut cluster);
    }
}

/// The operator compares the offset that they show with a backup's.
#[test]
fn voters_that_wait_for_consent_load_all_that_damage_has_left() {
    // In the second case, the two disks mend each other up to a segment that both lack.
    for damaged in [[Some(2), None, None], [Some(1), Some(2), None]] {
        let mut cluster = long_log(13);
        cluster.run(ms(500));
        restart_all(&mut cluster, |cluster| {
            for (voter, segment) in (1..=3).zip(damaged) {
                let Some(segment) = segment else {
                    cluster.machine(voter).disk = MemoryDisk::default();
                    continue;
                };
                let later = &files(cluster, voter, "log-")[3];
                cluster.machine(voter).disk.remove(later).unwrap();
                flip_a_bit(cluster, voter, "log-", segment);
            }
        });
        cluster.run(ms(5_000));
        for voter in 1..=3 {
            let (status, words) = (cluster.status(voter), waiting_for(&cluster, voter));
            assert!(words.ends_with("`worldkeep accept-loss`"), "{words}");
            assert!(status.log_end.index > 20);
            assert_eq!(status.released, status.log_end.index);
        }
    }
}

#[test]
fn no_voter_advises_removing_one_that_may_hold_what_another_has_lost() {
    for restarts in [false, true] {
        let mut cluster = long_log(14);
        let [primary, standby, behind] = cluster.roles();
        cluster.isolate(behind);
        cluster.round_trip(primary);
        cluster.cut_power(primary);
        cluster.cut_power(standby);
        cluster.network.cuts.clear();
        cluster.machine(standby).disk = MemoryDisk::default();
        cluster.start(standby);
        if restarts {
            cluster.kill(behind);
            cluster.start(behind);
        }
        cluster.run(ms(5_000));
        for words in [standby, behind].map(|voter| waiting_for(&cluster, voter)) {
            assert!(words.contains(&format!("voter {primary};")), "{words}");
            assert!(
                words.contains("only copy") && !words.contains("remove"),
                "{words}"
            );
        }
    }
}

/// Format 1 of a voter's metadata is the part of today's from after the format level to where the runs are recorded.
fn put_in_format_1(disk: &MemoryDisk) {
    let open = || Storage::open(disk.clone(), Default::default()).unwrap();
    let stored = open().recovered.metadata.unwrap();
    let mut beginnings = (2..stored.len()).map(|end| Bytes::from([&[1], &stored[2..end]].concat()));
    let old = beginnings.find(|old| world_of_log(old).is_some()).unwrap();
    let jobs = [Job::Metadata(old), Job::Sync { token: 1 }];
    open().log.perform(jobs, &mut Default::default()).unwrap();
}

#[test]
fn the_first_run_after_an_upgrade_from_format_1_does_not_pass_for_a_newcomers() {
    let mut cluster = long_log(16);
    let [primary, standby, behind] = cluster.roles();
    cluster.isolate(behind);
    cluster.round_trip(primary);
    cluster.network.cuts.clear();
    (1..=3).for_each(|voter| cluster.cut_power(voter));
    cluster.machine(standby).disk = MemoryDisk::default();
    put_in_format_1(&cluster.machine(behind).disk);
    put_in_format_1(&cluster.machine(primary).disk);
    cluster.start(standby);
    cluster.start(behind);
    cluster.run(ms(5_000));
    for words in [standby, behind].map(|voter| waiting_for(&cluster, voter)) {
        assert!(words.contains("only copy"), "{words}");
    }
    cluster.start(primary);
    cluster.settle();
}

/// The best log that can be read ends in an entry that never committed.
#[test]
fn two_damaged_logs_mend_each_other_beside_that_of_a_deposed_primary() {
    for seed in 0..8 {
        let tuning = Tuning {
            entry_bytes_max: 512,
            ..Tuning::default()
        };
        let mut cluster = Cluster::new(seed, tuning, 0);
        let [first, one, other] = cluster.roles();
        let shared = cluster.status(first).log_end.index;
        cluster.isolate(first);
        (cluster.network.bulk_cuts).extend([(one, other), (other, one)]);
        cluster.submit(first, 6_000);
        let has_led = |cluster: &Cluster, voter| cluster.status(voter).log_end.index > shared;
        cluster.run_until(ms(5_000), "an election", |it| {
            has_led(it, one) || has_led(it, other)
        });
        cluster.run(ms(10));
        let [deposed, partner] = match has_led(&cluster, one) {
            true => [one, other],
            false => [other, one],
        };
        cluster.kill(deposed);
        cluster.network = Default::default();
        (0..3).for_each(|_| _ = cluster.round_trip(first));
        for (voter, offset) in [(first, 4), (partner, 3 + seed % 2 * 2)] {
            cluster.kill(voter);
            let disk = &cluster.machine(voter).disk;
            let flip = |seed| disk.flip_bit_in_entry(seed, |index| index == shared + offset);
            (0..20).find_map(flip).unwrap();
        }
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster.settle();
    }
}
