//! Which world an empty voter takes, while machines of an earlier one still run.

use worldkeep_cluster::{Command, CommandError, Event, VoterId};
use worldkeep_log::MemoryDisk;
use worldkeep_schema::WorldId;

use crate::harness::{Cluster, Name, State, TWIN, ms, tiny};
use crate::operations::replace;

const RESTORED: WorldId = WorldId([2; 16]);

fn start_empty(cluster: &mut Cluster, name: Name) {
    cluster.cut_power(name);
    cluster.machine(name).disk = MemoryDisk::default();
    cluster.start(name);
}

/// Stops all nodes, and starts these with empty disks and with files that list them.
fn prepare_restore(cluster: &mut Cluster, voters: [Name; 3]) {
    (cluster.up().into_iter()).for_each(|name| cluster.cut_power(name));
    cluster.run(ms(100));
    (cluster.referee, cluster.voters) = (Default::default(), voters.into());
    (voters.into_iter()).for_each(|voter| start_empty(cluster, voter));
}

#[track_caller]
fn restore(cluster: &mut Cluster) {
    let (world, image) = (RESTORED, State::default().image());
    assert_eq!(cluster.command(1, Command::Found { world, image }), Ok(()));
    wait_until_restored_world_serves(cluster);
}

#[track_caller]
fn wait_until_restored_world_serves(cluster: &mut Cluster) {
    for voter in cluster.voters.clone() {
        cluster.run_until(ms(5_000), "serving", |cluster| cluster.is_serving(voter));
        assert_eq!(cluster.status(voter).world, Some(RESTORED));
    }
}

/// With the file that it had at the first founding.
fn start_old_machine(cluster: &mut Cluster, name: Name) {
    let voters = std::mem::replace(&mut cluster.voters, vec![1, 2, 3]);
    cluster.start(name);
    cluster.voters = voters;
}

fn waiting_for(cluster: &Cluster, name: Name) -> String {
    cluster.status(name).waiting_for.unwrap_or_default()
}

#[test]
fn an_emptied_voter_does_not_complete_the_cluster_from_before_a_restore() {
    for seed in 0..5 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        prepare_restore(&mut cluster, [1, 2 + TWIN, 3 + TWIN]);
        restore(&mut cluster);
        (2..=3).for_each(|old| start_old_machine(&mut cluster, old));
        cluster.run(ms(2_000));
        cluster.network.cuts.extend([(2 + TWIN, 1), (3 + TWIN, 1)]);
        start_empty(&mut cluster, 1);
        cluster.run(ms(5_000));
        assert_eq!(cluster.status(1).world, None);
        cluster.network.cuts.clear();
        wait_until_restored_world_serves(&mut cluster);
        assert!(!cluster.is_serving(2) && !cluster.is_serving(3));
    }
}

#[test]
fn no_world_is_restored_on_a_machine_of_one_that_still_serves() {
    // The old world may have put that machine out by then.
    for (founder, waited) in [(1, 2_000), (4, 2_000), (1, 35_000)] {
        let mut cluster = Cluster::new(1, tiny(), 0);
        cluster.voters = vec![1, 4, 5];
        for voter in [1, 4, 5] {
            start_empty(&mut cluster, voter);
        }
        cluster.run(ms(waited));
        cluster.round_trip(2);
        let (world, image) = (RESTORED, State::default().image());
        let result = cluster.command(founder, Command::Found { world, image });
        let is_refused = matches!(result, Err(CommandError::OtherWorldServes(VoterId(2 | 3))));
        assert!(is_refused, "{result:?}");

        // One old voter alone commits nothing, and may be out of the operator's reach.
        cluster.cut_power(2);
        cluster.run(ms(2_000));
        cluster.referee = Default::default();
        for voter in [1, 4, 5] {
            cluster.process(voter).records_at_start = 0;
        }
        restore(&mut cluster);
    }
}

#[test]
fn no_world_is_restored_on_a_machine_that_a_serving_one_dials_for_another_number() {
    for founder in [1, 2] {
        let mut cluster = Cluster::new(1, tiny(), 0);
        assert!(cluster.process(1).replica.has_primary());
        prepare_restore(&mut cluster, [1, 2, 3]);
        cluster.run(ms(2_000));
        assert!(!cluster.process(1).replica.has_primary());
        cluster.inject(2, Event::Misdialled(VoterId(3)));
        let (world, image) = (RESTORED, State::default().image());
        let result = cluster.command(founder, Command::Found { world, image });
        assert_eq!(result, Err(CommandError::OtherWorldServes(VoterId(3))));
        cluster.run(ms(2_000));
        restore(&mut cluster);
    }
}

#[test]
fn a_restore_waits_until_a_serving_world_has_had_time_to_dial_again() {
    for founder in [1, 4] {
        let mut cluster = Cluster::new(1, tiny(), 0);
        cluster.voters = vec![1, 4, 5];
        cluster.network.cuts.extend([(2, 1), (3, 1)]);
        cluster.cut_power(1);
        cluster.run(ms(2_000));
        for voter in [1, 4, 5] {
            start_empty(&mut cluster, voter);
        }
        cluster.run(ms(100));
        let (world, image) = (RESTORED, State::default().image());
        let (token, command) = (0, Command::Found { world, image });
        cluster.inject(founder, Event::Command { token, command });
        cluster.run(ms(300));
        cluster.network.cuts.clear();
        cluster.run(ms(2_000));
        let result = &cluster.replies[&token];
        let is_refused = matches!(result, Err(CommandError::OtherWorldServes(VoterId(2 | 3))));
        assert!(is_refused, "{result:?}");
    }
}

#[test]
fn a_restore_waits_out_a_dial_that_hangs() {
    for founder in [1, 4] {
        let mut cluster = Cluster::new(1, tiny(), 0);
        (cluster.voters, cluster.tuning.redial_max) = (vec![1, 4, 5], ms(2_200));
        cluster.network.cuts.extend([(2, 1), (3, 1)]);
        cluster.cut_power(1);
        // Only the voter that is dialled is young.
        [4, 5]
            .into_iter()
            .for_each(|it| start_empty(&mut cluster, it));
        cluster.run(ms(5_000));
        start_empty(&mut cluster, 1);
        let (world, image) = (RESTORED, State::default().image());
        let (token, command) = (0, Command::Found { world, image });
        cluster.inject(founder, Event::Command { token, command });
        cluster.run(cluster.tuning.redial_max);
        cluster.network.cuts.clear();
        cluster.run(ms(2_000));
        let result = &cluster.replies[&token];
        let is_refused = matches!(result, Err(CommandError::OtherWorldServes(VoterId(2 | 3))));
        assert!(is_refused, "{result:?}");
    }
}

#[test]
fn a_replaced_machine_does_not_get_in_the_way_of_a_restore() {
    for successor in [4, 3 + TWIN] {
        let mut cluster = Cluster::new(1, tiny(), 0);
        cluster.cut_power(3);
        cluster.run(ms(1_500));
        replace(&mut cluster, 3, 4);
        cluster.settle();
        prepare_restore(&mut cluster, [1, 2, successor]);
        start_old_machine(&mut cluster, 3);
        cluster.run(ms(5_000));
        assert!((1..=2).all(|voter| cluster.status(voter).awaits_founding()));
        restore(&mut cluster);
    }
}

#[test]
fn an_emptied_voter_takes_no_world_while_those_in_its_file_hold_two() {
    for seed in 0..5 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let old_disk = cluster.machine(3).disk.copy();
        prepare_restore(&mut cluster, [1, 2, 3]);
        restore(&mut cluster);
        cluster.cut_power(3);
        cluster.run(ms(100));
        cluster.machine(3).disk = old_disk;
        cluster.start(3);
        start_empty(&mut cluster, 1);
        cluster.run(ms(5_000));
        assert_eq!(cluster.status(1).world, None);
        assert!(waiting_for(&cluster, 1).contains("different worlds"));
        cluster.kill(3);
        cluster.run(ms(3_000));
        assert_eq!(cluster.status(1).world, Some(RESTORED));
    }
}

#[test]
fn an_emptied_voter_needs_one_right_line_in_its_file_and_says_so() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    for (old, new) in [(2, 4), (3, 5)] {
        cluster.cut_power(old);
        cluster.run(ms(1_500));
        replace(&mut cluster, old, new);
        cluster.settle();
    }
    cluster.voters = vec![1, 2, 3];
    start_empty(&mut cluster, 1);
    cluster.run(ms(3_000));
    assert!(waiting_for(&cluster, 1).contains("`peers.voters`"));
    cluster.voters = vec![1, 4, 3];
    start_empty(&mut cluster, 1);
    cluster.settle();
    assert!((cluster.status(1).voters.iter()).any(|it| it.member.id == VoterId(5)));
}

#[test]
fn a_world_is_founded_though_the_highest_voter_can_only_dial() {
    for founder in 1..=3 {
        let mut cluster = Cluster::unfounded(1, tiny());
        cluster.voters = vec![1, 2, 3 + TWIN];
        (1..=2).for_each(|voter| start_empty(&mut cluster, voter));
        cluster.run(ms(500));
        let (world, image) = (RESTORED, State::default().image());
        let result = cluster.command(founder, Command::Found { world, image });
        assert_eq!(result, Ok(()));
        cluster.settle();
    }
}
