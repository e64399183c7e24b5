//! A world that was founded with one voter.

use worldkeep_cluster::{
    Command, CommandError, Config, ConfigError, Event, Fatal, Replica, Role, Tuning, VoterId,
};
use worldkeep_log::{Disk, Storage};

use crate::harness::{Cluster, FIRST_EDGE, Name, State, WORLD, member, ms, tiny};
use crate::losses::{assert_waits_for_operator, copies, empty, restart_from, spoil_last_write};

fn found_on_voter_1(cluster: &mut Cluster) -> Result<(), CommandError> {
    let (world, image) = (WORLD, State::default().image());
    cluster.command(1, Command::Found { world, image })
}

fn unfounded_voter(seed: u64, tuning: Tuning) -> Cluster {
    let mut cluster = Cluster::unfounded(seed, tuning);
    (2..=3).for_each(|voter| cluster.kill(voter));
    (cluster.voters, cluster.referee.has_one_voter) = (vec![1], true);
    restart_from(&mut cluster, [empty(1)]);
    cluster
}

pub fn world_of_one(seed: u64, tuning: Tuning, edges: u32) -> Cluster {
    let mut cluster = unfounded_voter(seed, tuning);
    found_on_voter_1(&mut cluster).unwrap();
    (0..edges).for_each(|edge| cluster.start(FIRST_EDGE + edge));
    cluster.settle();
    cluster
}

/// Why voter 1 would not start from a copy of its disk, with these voters listed.
pub fn refusal(cluster: &mut Cluster, listed: &[Name]) -> Option<ConfigError> {
    let disk = Storage::open(cluster.machine(1).disk.copy(), Default::default()).unwrap();
    let config = Config::new(1, listed.iter().copied().map(member).collect());
    Replica::voter(VoterId(1), config, disk.recovered).err()
}

/// The referee sees to it that no record is lost or changed.
#[test]
fn it_keeps_every_commit_through_crashes_power_cuts_and_pauses() {
    for seed in 0..12 {
        let mut cluster = world_of_one(seed, tiny(), 3);
        for _ in 0..12 {
            let time = ms(cluster.rng.u64(..400));
            cluster.run_loaded(time);
            match cluster.rng.u8(..5) {
                0 => {
                    cluster.pause(1, cluster.now + ms(20_000));
                    cluster.run(ms(20_000));
                    continue;
                }
                1 | 2 => cluster.kill(1),
                _ => cluster.cut_power(1),
            }
            cluster.start(1);
        }
        cluster.settle();
        assert!(cluster.status(1).checkpoint.unwrap().index > 1);
        assert!(cluster.status(1).has_one_voter && cluster.status(FIRST_EDGE).has_one_voter);
    }
}

#[test]
fn a_quiet_world_keeps_its_primary_and_its_edge() {
    let mut cluster = world_of_one(1, Tuning::default(), 1);
    for _ in 0..400 {
        cluster.run(ms(100));
        assert!(cluster.is_serving(1) && cluster.is_serving(FIRST_EDGE));
    }
    assert_eq!(cluster.referee.terms_led(), 1);
}

#[test]
fn damage_to_its_log_waits_for_an_operator() {
    let mut cluster = world_of_one(2, Tuning::default(), 0);
    let records = cluster.referee.records();
    cluster.round_trip(1);
    let [rotten] = copies(&mut cluster, [1]);
    spoil_last_write(&rotten.1);
    restart_from(&mut cluster, [rotten]);
    assert_waits_for_operator(&mut cluster, &[1]);
    cluster.cut_power(1);
    cluster.start(1);
    assert_waits_for_operator(&mut cluster, &[1]);

    cluster.referee.accept_loss_after(records);
    cluster.process(1).records_at_start = records;
    cluster.command(1, Command::AcceptLoss).unwrap();
    cluster.settle();
}

#[test]
fn an_old_disk_waits_for_an_operator_beside_an_edge_that_saw_more() {
    for seed in 0..8 {
        let (restarts, is_given_up) = (seed / 2, seed % 2 == 0);
        let mut cluster = world_of_one(seed, Tuning::default(), 1);
        cluster.tuning.redial_max = ms(2_200);
        let (old, referee) = (copies(&mut cluster, [1]), cluster.referee.clone());
        for _ in 0..restarts {
            cluster.cut_power(1);
            cluster.start(1);
            cluster.settle();
        }
        cluster.round_trip(FIRST_EDGE);
        let latest = copies(&mut cluster, [1]);
        if is_given_up {
            cluster.referee = referee;
        }
        restart_from(&mut cluster, old);
        assert_waits_for_operator(&mut cluster, &[1]);
        cluster.cut_power(1);
        cluster.start(1);
        assert_waits_for_operator(&mut cluster, &[1]);
        if is_given_up {
            cluster.machine(FIRST_EDGE).may_stop = true;
            cluster.command(1, Command::AcceptLoss).unwrap();
            cluster.run(ms(5_000));
            let fatal = cluster.machine(FIRST_EDGE).fatal.clone();
            assert_eq!(fatal, Some(Fatal::HistoryChanged));
            assert!(cluster.is_serving(1));
        } else {
            restart_from(&mut cluster, latest);
            cluster.settle();
        }
    }
}

#[test]
fn an_old_disk_stops_the_edges_that_tell_of_more_too_late() {
    let mut cluster = world_of_one(3, Tuning::default(), 1);
    let (old, referee) = (copies(&mut cluster, [1]), cluster.referee.clone());
    cluster.round_trip(FIRST_EDGE);
    cluster.machine(FIRST_EDGE).may_stop = true;
    cluster.referee = referee;
    cluster.pause(FIRST_EDGE, cluster.now + ms(1_000));
    restart_from(&mut cluster, old);
    cluster.run(ms(5_000));
    assert_eq!(
        cluster.machine(FIRST_EDGE).fatal,
        Some(Fatal::HistoryChanged)
    );
    assert!(cluster.is_serving(1) && cluster.status(1).erased.is_some());
}

/// Clients and edges tell histories apart by their terms.
#[test]
fn two_runs_from_one_disk_lead_different_terms() {
    let mut cluster = world_of_one(7, Tuning::default(), 0);
    let terms = [(); 2].map(|()| copies(&mut cluster, [1])).map(|disk| {
        restart_from(&mut cluster, disk);
        cluster.run(ms(100));
        cluster.status(1).term
    });
    assert_ne!(terms[0], terms[1]);
}

#[test]
fn only_an_order_to_grow_gives_it_further_voters() {
    let mut cluster = world_of_one(4, Tuning::default(), 0);
    let (old, new) = (VoterId(0), member(2));
    for command in [
        Command::HandOver { to: None },
        Command::Replace { old, new },
        Command::Remove(old),
    ] {
        assert_eq!(cluster.command(1, command), Err(CommandError::SoleVoter));
    }
    cluster.voters = vec![1, 2, 3];
    restart_from(&mut cluster, [empty(2), empty(3)]);
    cluster.run(ms(5_000));
    let result = cluster.command(2, Command::GoOnWithout(VoterId(1)));
    assert_eq!(result, Err(CommandError::IsSpare));
    assert!(cluster.is_serving(1) && !cluster.is_serving(2));
    cluster.kill(1);
    cluster.start(1);
    cluster.settle();
    cluster.run(ms(60_000));
    assert!((1..=3).all(|voter| cluster.status(voter).has_one_voter));
}

#[test]
fn a_voter_of_three_never_goes_on_alone() {
    let mut cluster = Cluster::new(5, Tuning::default(), 0);
    let expected = Some(ConfigError::TooFewVoters);
    assert_eq!(refusal(&mut cluster, &[1]), expected);

    cluster.kill(3);
    cluster.run(ms(3_000));
    cluster.command(1, Command::Remove(VoterId(3))).unwrap();
    cluster.kill(2);
    cluster.run(ms(3_000));
    assert!(cluster.command(1, Command::Remove(VoterId(2))).is_err());
    assert_eq!(refusal(&mut cluster, &[1]), expected);
    cluster.kill(1);
    cluster.start(1);
    cluster.run(ms(60_000));
    let status = cluster.status(1);
    assert_eq!(
        (status.role, status.has_one_voter),
        (Role::Recovering, false)
    );
}

#[test]
fn an_emptied_voter_founds_nothing_alone_while_its_world_serves() {
    let mut cluster = Cluster::new(6, Tuning::default(), 0);
    cluster.kill(1);
    cluster.settle();
    cluster.voters = vec![1];
    restart_from(&mut cluster, [empty(1)]);
    let result = found_on_voter_1(&mut cluster);
    assert!(
        matches!(result, Err(CommandError::OtherWorldServes(_))),
        "{result:?}"
    );
}

#[test]
fn a_whole_log_is_of_use_without_the_checkpoint_of_an_empty_world() {
    for is_missing in [false, true] {
        let mut cluster = world_of_one(1, Tuning::default(), 0);
        (0..20).for_each(|_| _ = cluster.round_trip(1));
        cluster.cut_power(1);
        let disk = cluster.machine(1).disk.clone();
        let mut names = disk.list().unwrap().into_iter();
        let name = names.find(|it| it.starts_with("checkpoint-")).unwrap();
        match is_missing {
            true => disk.remove(&name).unwrap(),
            false => disk.tamper(&name, |content| content[30] ^= 1),
        }
        cluster.start(1);
        cluster.settle();
        cluster.cut_power(1);
        cluster.start(1);
        cluster.settle();
    }
}

/// Its log holds no copy of that image, as in a world that an earlier release founded.
#[test]
fn a_restored_world_soon_does_without_its_first_checkpoint() {
    let mut cluster = unfounded_voter(1, Tuning::default());
    let (world, mut image) = (WORLD, State::default().image());
    image.push(vec![7; 256 << 10].into());
    cluster.command(1, Command::Found { world, image }).unwrap();
    cluster.settle();
    (0..20).for_each(|_| _ = cluster.round_trip(1));
    cluster.cut_power(1);
    (cluster.machine(1).disk).tamper(FIRST_CHECKPOINT, |content| content[30] ^= 1);
    cluster.start(1);
    cluster.settle();
}

const FIRST_CHECKPOINT: &str = "checkpoint-000000000001";

#[test]
fn the_first_checkpoint_may_be_damaged_at_any_step_of_the_founding() {
    let (mut founded_again, mut went_on) = (0, 0);
    for (writes, seed) in (0..40).flat_map(|writes| (0..4).map(move |seed| (writes, seed))) {
        let mut cluster = unfounded_voter(seed, Tuning::default());
        let disk = cluster.machine(1).disk.clone();
        disk.fail_after(writes);
        let (world, image) = (WORLD, State::default().image());
        let (token, command) = (0, Command::Found { world, image });
        cluster.inject(1, Event::Command { token, command });
        cluster.run(ms(2_000));
        cluster.cut_power(1);
        if !disk.list().unwrap().iter().any(|it| it == FIRST_CHECKPOINT) {
            continue;
        }
        disk.tamper(FIRST_CHECKPOINT, |content| content[30] ^= 1);
        cluster.start(1);
        match found_on_voter_1(&mut cluster) {
            Ok(()) => founded_again += 1,
            Err(CommandError::AlreadyFounded) => went_on += 1,
            Err(error) => panic!("after {writes} writes: {error}"),
        }
        cluster.settle();
    }
    assert!(
        founded_again > 0 && went_on > 0,
        "{founded_again}, {went_on}"
    );
}

#[test]
fn a_start_that_cannot_read_the_log_does_not_lose_the_image_of_the_empty_world() {
    let mut cluster = world_of_one(1, Tuning::default(), 0);
    cluster.kill(1);
    let disk = cluster.machine(1).disk.clone();
    let mut logs = disk.list().unwrap();
    logs.retain(|it| it.starts_with("log-"));
    let flip = |name: &String| disk.tamper(name, |all| all.iter_mut().for_each(|it| *it ^= 1));
    logs.iter().for_each(flip);
    cluster.start(1);
    logs.iter().for_each(flip);
    cluster.run(ms(100));
    cluster.kill(1);
    disk.tamper(FIRST_CHECKPOINT, |content| content[30] ^= 1);
    cluster.start(1);
    cluster.settle();
}
