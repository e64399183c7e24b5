//! A fourth machine that copies the commits, and takes the seat of a voter that stays away.

use worldkeep_cluster::{Command, CommandError, Event, Fatal, Place, Role, Tuning, VoterId};
use worldkeep_log::{Disk, MemoryDisk};

use crate::absence::restart_from;
use crate::faults::run_seeds;
use crate::harness::{Cluster, FIRST_EDGE, Name, State, WORLD, member, ms, tiny};
use crate::losses;
use crate::two_histories::start_with_unreadable;

pub fn with_spare(seed: u64, tuning: Tuning) -> Cluster {
    let mut cluster = Cluster::unfounded(seed, tuning);
    cluster.spare = Some(4);
    (1..=4).for_each(|name| restart_from(&mut cluster, name, MemoryDisk::default()));
    cluster.found();
    cluster.settle();
    cluster
}

fn with_role(cluster: &Cluster, role: Role) -> Vec<Name> {
    let mut names = cluster.up();
    names.retain(|name| cluster.status(*name).role == role);
    names
}

#[track_caller]
fn lose_until_replaced(cluster: &mut Cluster, gone: Name) {
    let spare = with_role(cluster, Role::Spare)[0];
    cluster.isolate(gone);
    let took = cluster.run_until(ms(33_000), "three copies", |cluster| {
        cluster.status(spare).role == Role::Standby && cluster.is_serving(spare)
    });
    assert!(took > ms(29_000), "{took:?}");
}

#[test]
fn each_machine_in_turn_is_replaced_and_becomes_the_spare() {
    let mut cluster = with_spare(1, tiny());
    cluster.start(FIRST_EDGE);
    let founded = cluster.machine(3).disk.copy();
    for (turn, gone) in [2, 4, 1, 3, 2, 4].into_iter().enumerate() {
        cluster.run_loaded(ms(500));
        let spare = with_role(&cluster, Role::Spare)[0];
        let restores = cluster.status(spare).counters.restores;
        lose_until_replaced(&mut cluster, gone);
        assert_eq!(cluster.status(spare).counters.restores, restores);
        cluster.run_loaded(ms(500));

        let primary = cluster.leader().unwrap();
        cluster.isolate(primary);
        cluster.round_trip(spare);
        cluster.network.cuts.clear();
        match turn {
            2 => restart_from(&mut cluster, gone, MemoryDisk::default()),
            3 => restart_from(&mut cluster, gone, founded.copy()),
            _ => {}
        }
        cluster.settle();
        assert_eq!(with_role(&cluster, Role::Spare), [gone]);
    }
    for name in cluster.up() {
        cluster.cut_power(name);
        cluster.start(name);
    }
    cluster.settle();
}

/// Each place is a region's letter and a zone's, or a dash for none.
pub fn with_spare_in(seed: u64, places: [&str; 4]) -> Cluster {
    let mut cluster = with_spare(seed, tiny());
    for (name, place) in (1..).zip(places) {
        let [region, zone] =
            [0, 1].map(|at| Some(place[at..=at].to_owned()).filter(|it| it != "-"));
        cluster.machine(name).place = Some(Place { region, zone });
        cluster.kill(name);
        cluster.start(name);
        cluster.settle();
    }
    cluster
}

#[test]
fn a_voter_gets_its_seat_back_once_its_zone_has_been_back_for_a_while() {
    for seed in 0..4 {
        let mut cluster = with_spare_in(seed, ["ea", "eb", "ec", "ea"]);
        lose_until_replaced(&mut cluster, 2);
        // A zone that comes and goes gets no seat.
        for _ in 0..2 {
            cluster.network.cuts.clear();
            cluster.run(ms(25_000));
            assert_eq!(with_role(&cluster, Role::Spare), [2]);
            cluster.isolate(2);
            cluster.run(ms(2_000));
        }
        cluster.network.cuts.clear();
        cluster.run(ms(29_000));
        cluster.run_loaded(ms(3_000));
        cluster.settle();
        let spare = with_role(&cluster, Role::Spare);
        assert!(matches!(spare[..], [1] | [4]), "{spare:?}");
        cluster.run(ms(70_000));
        assert_eq!(with_role(&cluster, Role::Spare), spare);
        [1, 4].into_iter().for_each(|name| cluster.isolate(name));
        cluster.round_trip(2);
    }
}

#[test]
fn no_seat_moves_unless_that_spreads_the_voters_over_three_zones_of_their_region() {
    for places in [
        ["ea", "eb", "ec", "ed"],
        ["ea", "ea", "ea", "eb"],
        ["ea", "ea", "eb", "eb"],
        ["ea", "ea", "eb", "uc"],
        ["ea", "ea", "eb", "e-"],
        ["e-", "e-", "eb", "ec"],
    ] {
        let mut cluster = with_spare_in(5, places);
        cluster.run(ms(40_000));
        assert_eq!(with_role(&cluster, Role::Spare), [4], "{places:?}");
    }
}

#[test]
fn the_spare_serves_through_a_failover_and_not_while_it_is_cut_off() {
    let mut cluster = with_spare(2, Tuning::default());
    assert!(cluster.round_trip(4) < ms(10));
    cluster.kill(cluster.leader().unwrap());
    assert!(cluster.round_trip(4) < ms(200));
    assert!(cluster.is_serving(4));
    cluster.isolate(4);
    cluster.run(ms(1_200));
    assert!(!cluster.is_serving(4));
}

#[test]
fn calls_go_on_through_the_spare_after_a_window_of_them_was_lost() {
    let mut cluster = with_spare(7, tiny());
    let primary = cluster.leader().unwrap();
    cluster.network.bulk_cuts.insert((4, primary));
    cluster.submit_repeats(4, 400);
    cluster.run(ms(100));
    cluster.network.bulk_cuts.clear();
    cluster.round_trip(4);
}

#[test]
fn a_voter_whose_disk_hangs_is_replaced_though_it_answers() {
    for role in 0..2 {
        let mut cluster = with_spare(6, tiny());
        let sick = cluster.roles()[role];
        cluster.machine(sick).disk_stalled_until = cluster.now + ms(40_000);
        cluster.run_loaded(ms(100));
        cluster.run(ms(34_000));
        assert_eq!(cluster.status(4).role, Role::Standby);
        cluster.settle();
        cluster.run(ms(90_000));
        assert_eq!(with_role(&cluster, Role::Spare), [sick]);
    }
}

#[test]
fn a_spare_that_is_not_ready_gets_no_seat() {
    let mut cluster = with_spare(3, tiny());
    let [primary, _, gone] = cluster.roles();
    cluster.run(ms(200));
    assert!(cluster.status(primary).has_ready_spare);
    cluster.machine(4).disk_stalled_until = cluster.now + ms(40_000);
    cluster.cut_power(gone);
    cluster.run_loaded(ms(100));
    cluster.run(ms(35_000));
    assert!(!cluster.status(primary).has_ready_spare);
    let (old, new) = (VoterId(gone), member(4));
    let refusal = CommandError::SpareNotReady(new.id);
    assert_eq!(
        cluster.command(primary, Command::Replace { old, new }),
        Err(refusal)
    );
    cluster.run(ms(8_000));
    assert_eq!(cluster.status(4).role, Role::Standby);
}

#[test]
fn an_operator_can_seat_the_spare_and_an_empty_seat_is_filled_at_once() {
    let mut cluster = with_spare(4, tiny());
    let [primary, standby, _] = cluster.roles();
    cluster.run(ms(200));
    let (old, new) = (VoterId(standby), member(4));
    (cluster.command(primary, Command::Replace { old, new })).unwrap();
    cluster.run(ms(2_000));
    cluster.settle();
    assert_eq!(with_role(&cluster, Role::Spare), [standby]);
    cluster.cut_power(4);
    cluster.run(ms(2_500));
    (cluster.command(primary, Command::Remove(VoterId(4)))).unwrap();
    cluster.run(ms(1_000));
    assert_eq!(cluster.status(standby).role, Role::Standby);
}

/// Returns the cluster once the three founders run on disks from before `meanwhile`.
fn put_founders_back(seed: u64, meanwhile: fn(&mut Cluster)) -> (Cluster, u64) {
    let mut cluster = with_spare(seed, tiny());
    cluster.run(ms(500));
    let old = [1, 2, 3].map(|voter| (voter, cluster.machine(voter).disk.copy()));
    let records = cluster.referee.records();
    meanwhile(&mut cluster);
    cluster.run_loaded(ms(300));
    cluster.run(ms(500));
    (1..=4).for_each(|name| cluster.cut_power(name));
    cluster.network.cuts.clear();
    // They could elect a primary long before its first word comes.
    cluster.network.separate(&[4], &[1, 2, 3], ms(700));
    cluster.start(4);
    for (voter, disk) in old {
        restart_from(&mut cluster, voter, disk);
    }
    cluster.run(ms(900));
    cluster.network = Default::default();
    (cluster, records)
}

#[test]
fn three_old_disks_wait_for_consent_beside_the_spare_which_keeps_its_commits() {
    for seed in 0..8 {
        let (mut cluster, records) = put_founders_back(seed, |_| {});
        // They hear of its commits, but cannot copy them.
        (cluster.network.bulk_cuts).extend([(4, 1), (4, 2), (4, 3)]);
        cluster.run(ms(5_000));
        cluster.isolate(4);
        cluster.run(ms(8_000));
        assert_eq!(cluster.leader(), None);
        let end = cluster.status(4).log_end;
        cluster.referee.accept_loss_after(records);
        (1..=3).for_each(|voter| cluster.process(voter).records_at_start = records);
        let consents = [1, 2, 3].map(|voter| cluster.command(voter, Command::AcceptLoss));
        assert!(consents.contains(&Ok(())));
        cluster.network = Default::default();
        cluster.round_trip(1);
        cluster.run_loaded(ms(1_000));
        let spare = cluster.status(4);
        assert!(spare.waiting_for.unwrap().starts_with("an operator") && spare.log_end == end);
        let mut disk = MemoryDisk::default();
        // Its directory may also be moved aside while it runs.
        if seed % 2 == 1 {
            disk = cluster.machine(4).disk.clone();
            for name in disk.list().unwrap() {
                disk.remove(&name).unwrap();
            }
            disk.sync_directory().unwrap();
            cluster.run(ms(5_000));
        }
        restart_from(&mut cluster, 4, disk);
        cluster.settle();
    }
}

#[test]
fn the_voters_copy_the_commits_that_only_the_spare_has_and_then_wait_for_consent() {
    for seed in 0..16 {
        let tuning = [tiny(), Tuning::default()][seed as usize % 2].clone();
        let mut cluster = with_spare(seed, tuning);
        let old = losses::copies(&mut cluster, [1, 2, 3]);
        cluster.kill(3);
        (0..10).for_each(|_| _ = cluster.round_trip(4));
        cluster.run_loaded(ms(300));
        cluster.run(ms(500));
        (1..=2).for_each(|voter| cluster.kill(voter));
        cluster.run(ms(100));
        if seed >= 8 {
            cluster.cut_power(4);
            cluster.start(4);
        }
        let emptied = seed as u32 / 2 % 4;
        let disks = old.map(|it| {
            if it.0 <= emptied {
                losses::empty(it.0)
            } else {
                it
            }
        });
        losses::restart_from(&mut cluster, disks);
        losses::assert_waits_for_operator(&mut cluster, &[1, 2, 3]);
        let consents = [1, 2, 3].map(|voter| cluster.command(voter, Command::AcceptLoss));
        assert!(consents.contains(&Ok(())), "seed {seed}");
        cluster.settle();
    }
}

#[test]
fn a_lost_disk_that_returns_ends_the_wait_though_the_spares_log_was_copied() {
    for seed in 0..8 {
        let mut cluster = with_spare(seed, tiny());
        cluster.kill(3);
        cluster.round_trip(4);
        cluster.run(ms(1_000));
        (1..=2).for_each(|voter| cluster.kill(voter));
        let lost = losses::copies(&mut cluster, [1]);
        cluster.start(3);
        cluster.run(ms(3_000));
        losses::restart_from(&mut cluster, [1, 2].map(losses::empty));
        losses::assert_waits_for_operator(&mut cluster, &[1, 2]);
        losses::restart_from(&mut cluster, lost);
        cluster.settle();
    }
}

#[test]
fn three_empty_voters_also_copy_a_spare_that_once_had_a_seat() {
    let mut cluster = with_spare(1, tiny());
    lose_until_replaced(&mut cluster, 3);
    cluster.network.cuts.clear();
    cluster.settle();
    [1, 2, 4].into_iter().for_each(|voter| cluster.kill(voter));
    cluster.run(ms(100));
    losses::restart_from(&mut cluster, [1, 2, 4].map(losses::empty));
    losses::assert_waits_for_operator(&mut cluster, &[1, 2, 4]);
    [1, 2, 4]
        .into_iter()
        .for_each(|voter| _ = cluster.command(voter, Command::AcceptLoss));
    cluster.settle();
}

#[test]
fn voters_that_cannot_read_their_files_copy_no_spare_over_them() {
    for prefix in ["", "log-"] {
        let mut cluster = with_spare(1, Tuning::default());
        let (old, referee) = (
            losses::copies(&mut cluster, [1, 2, 3]),
            cluster.referee.clone(),
        );
        (0..10).for_each(|_| _ = cluster.round_trip(4));
        cluster.run(ms(1_000));
        cluster.isolate(4);
        (1..=3).for_each(|voter| cluster.kill(voter));
        cluster.run(ms(100));
        cluster.referee = referee;
        losses::restart_from(&mut cluster, old);
        cluster.round_trip(1);
        cluster.network.cuts.clear();
        cluster.run(ms(2_000));
        (1..=3).for_each(|voter| cluster.kill(voter));
        (1..=3).for_each(|voter| start_with_unreadable(&mut cluster, voter, prefix));
        cluster.run(ms(5_000));
        (1..=4).for_each(|name| cluster.kill(name));
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster.run(ms(5_000));
        (1..=3).for_each(|voter| _ = cluster.command(voter, Command::AcceptLoss));
        cluster.settle();
    }
}

#[test]
fn both_machines_serve_throughout_a_planned_swap() {
    for seed in 0..8 {
        let mut cluster = with_spare(seed, tiny());
        let [primary, standby, _] = cluster.roles();
        cluster.run(ms(1_000));
        let (old, new) = (VoterId(standby), member(4));
        let command = Command::Replace { old, new };
        cluster.inject(primary, Event::Command { token: 0, command });
        for _ in 0..2_000 {
            cluster.submit(standby, 10);
            cluster.run(ms(1));
            assert!(cluster.is_serving(standby) && cluster.is_serving(4));
            // An operator who sees a serving standby may stop another voter.
            let status = cluster.status(4);
            assert!(status.role != Role::Standby || status.primary.is_some());
        }
        assert_eq!(with_role(&cluster, Role::Spare), [standby]);
        cluster.settle();
    }
}

#[test]
fn a_voter_that_was_removed_never_becomes_the_spare() {
    for (is_filled, is_emptied) in [(false, false), (true, false), (true, true)] {
        let mut cluster = with_spare(4, tiny());
        let [primary, _, removed] = cluster.roles();
        cluster.cut_power(removed);
        if !is_filled {
            cluster.cut_power(4);
        }
        cluster.run(ms(2_500));
        (cluster.command(primary, Command::Remove(VoterId(removed)))).unwrap();
        cluster.run(ms(2_000));
        for name in cluster.up() {
            cluster.cut_power(name);
            cluster.start(name);
        }
        cluster.settle();
        if is_emptied {
            cluster.machine(removed).disk = MemoryDisk::default();
        }
        cluster.machine(removed).may_stop = true;
        cluster.start(removed);
        cluster.run(ms(5_000));
        let fatal = Fatal::Removed(VoterId(removed));
        assert_eq!(cluster.machine(removed).fatal, Some(fatal));
        let spares = cluster.status(primary).spares;
        assert!(spares.iter().all(|it| it.member.id.0 != removed));
    }
}

#[test]
fn three_disks_from_before_the_spare_got_its_seat_lose_nothing() {
    for seed in 0..8 {
        let (mut cluster, _) = put_founders_back(seed, |it| lose_until_replaced(it, 2));
        cluster.settle();
        assert_eq!(with_role(&cluster, Role::Spare), [2]);
    }
}

#[test]
fn no_world_is_founded_by_the_spare_or_beside_one_that_holds_a_world() {
    let mut cluster = with_spare(5, Tuning::default());
    (1..=3).for_each(|voter| cluster.cut_power(voter));
    cluster.run(ms(100));
    (1..=3).for_each(|voter| restart_from(&mut cluster, voter, MemoryDisk::default()));
    let found = || Command::Found {
        world: WORLD,
        image: State::default().image(),
    };
    let refusal = CommandError::SpareHasWorld(VoterId(4));
    assert_eq!(cluster.command(1, found()), Err(refusal));
    losses::assert_waits_for_operator(&mut cluster, &[1, 2, 3]);
    assert_eq!(cluster.command(4, found()), Err(CommandError::IsSpare));
    assert_eq!(
        cluster.command(1, found()),
        Err(CommandError::AlreadyFounded)
    );
}

/// Only the faults that bear on seats, so that they often meet in the worst order.
#[test]
fn no_durable_batch_is_lost_while_seats_change_hands_and_voters_stop_cleanly() {
    run_seeds(|seed| {
        let silence_max = ms(1_500);
        let mut cluster = with_spare(
            seed,
            Tuning {
                silence_max,
                ..tiny()
            },
        );
        let (mut old_disks, mut forgetful) = (Vec::new(), None);
        for _ in 0..40 {
            let mut names = [1, 2, 3, 4];
            cluster.rng.shuffle(&mut names);
            let [one, other, third, _] = names;
            old_disks.push((third, cluster.machine(third).disk.copy()));
            cluster.network = Default::default();
            if cluster.rng.u8(..4) == 0 {
                (cluster.network.loss, cluster.network.duplicates) = (0.05, 0.1);
                (cluster.network.stragglers, cluster.network.straggle_max) = (0.1, ms(6_000));
            }
            match cluster.rng.u8(..6) {
                0 => {}
                1 => cluster.network.cuts.extend([(one, other), (other, one)]),
                _ => cluster.isolate(one),
            }
            if cluster.rng.u8(..3) == 0 && *forgetful.get_or_insert(other) == other {
                let own = Vec::from_iter(old_disks.iter().filter(|(owner, _)| *owner == other));
                let old = own.get(cluster.rng.usize(..=own.len()));
                let disk = old.map(|(_, disk)| disk.copy()).unwrap_or_default();
                restart_from(&mut cluster, other, disk);
            }
            let length = [30, 300, 1_650, 1_950, 3_000][cluster.rng.usize(..5)];
            if cluster.rng.u8(..3) == 0 {
                let (token, command) = (0, Command::PrepareToStop);
                cluster.inject(third, Event::Command { token, command });
            }
            for _ in 0..length / 30 {
                cluster.run_loaded(ms(2));
                cluster.run(ms(28));
                if cluster.replies.remove(&0).is_some() || cluster.rng.u8(..200) == 0 {
                    cluster.cut_power(third);
                    cluster.start(third);
                }
            }
            forgetful.take_if(|name| cluster.is_serving(*name));
        }
        cluster.network = Default::default();
        cluster.run(ms(7_000));
        cluster.settle();
        assert_eq!(with_role(&cluster, Role::Spare).len(), 1);
    });
}
