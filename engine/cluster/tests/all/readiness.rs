//! What the status promises, and the machines that cannot do their part.

use worldkeep_cluster::{Command, CommandError, Event, Role, Tuning, VoterId};
use worldkeep_log::MemoryDisk;

use crate::absence::{pair_and_third, restart_from};
use crate::harness::{Cluster, Name, member, ms, tiny};
use crate::known_issues::commits_within;
use crate::spare::{with_spare, with_spare_in};

pub fn promises_survival(cluster: &Cluster, voter: Name) -> bool {
    cluster.is_serving(voter) && cluster.status(voter).survives_any_machine == Some(true)
}

#[test]
fn no_voter_promises_survival_while_any_link_is_cut_in_any_way() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    for link in [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)] {
        for is_bulk in [false, true] {
            cluster.run_until(ms(5_000), "the promise", |cluster| {
                (1..=3).all(|it| promises_survival(cluster, it))
            });
            match is_bulk {
                true => cluster.network.bulk_cuts.insert(link),
                false => cluster.network.cuts.insert(link),
            };
            cluster.run(ms(3_500));
            assert!(
                !(1..=3).any(|it| promises_survival(&cluster, it)),
                "{link:?}"
            );
            (cluster.network.cuts, cluster.network.bulk_cuts) = Default::default();
        }
    }
}

#[test]
fn a_voter_that_returns_counts_only_once_it_could_stand_in_for_either_other() {
    for (seed, teller, victim) in (0..9).map(|it| (it as u64, it / 3, it % 3)) {
        let (mut cluster, roles) = pair_and_third(seed);
        cluster.network.cuts.clear();
        cluster.run_until(ms(5_000), "the promise", |it| {
            promises_survival(it, roles[teller])
        });
        cluster.cut_power(roles[victim]);
        cluster.round_trip(roles[(victim + 1) % 3]);
    }
}

fn seats(cluster: &Cluster, voter: Name) -> Vec<Name> {
    let voters = cluster.status(voter).voters.into_iter();
    voters.map(|it| it.member.id.0).collect()
}

fn crowded_world(seed: u64) -> Cluster {
    let mut cluster = with_spare_in(seed, ["ea", "ea", "eb", "ec"]);
    let to = Some(VoterId(1));
    (cluster.command(cluster.leader().unwrap(), Command::HandOver { to })).unwrap();
    cluster
}

#[test]
fn the_spare_takes_a_working_voters_seat_only_once_it_hears_both_that_stay() {
    for is_bulk in [false, true] {
        let mut cluster = crowded_world(2);
        match is_bulk {
            true => drop(cluster.network.bulk_cuts.insert((3, 4))),
            false => cluster.cut(&[3], &[4]),
        }
        for _ in 0..20 {
            cluster.run(ms(5_000));
            assert_eq!(seats(&cluster, 1), [1, 2, 3]);
        }
        assert!(!cluster.status(1).has_ready_spare);
        let (old, new) = (VoterId(2), member(4));
        let refusal = cluster.command(1, Command::Replace { old, new });
        assert_eq!(refusal, Err(CommandError::SpareNotReady(VoterId(4))));
        (cluster.network.cuts, cluster.network.bulk_cuts) = Default::default();
        cluster.run(ms(3_000));
        assert_eq!(seats(&cluster, 1), [1, 4, 3]);
        assert!(promises_survival(&cluster, 1));
    }
}

#[test]
fn the_spare_takes_the_seat_of_a_lost_voter_that_it_does_not_hear() {
    let mut cluster = with_spare(3, tiny());
    let [primary, _, gone] = cluster.roles();
    cluster.cut_power(gone);
    cluster.run(ms(3_000));
    assert!(cluster.status(primary).has_ready_spare);
    cluster.run_until(ms(33_000), "three voters", |it| {
        promises_survival(it, primary)
    });
}

#[test]
fn a_swap_for_a_better_zone_that_had_to_be_undone_is_tried_ever_less_often() {
    let mut cluster = crowded_world(4);
    let mut waits = Vec::new();
    for _ in 0..3 {
        waits.push(cluster.run_until(ms(200_000), "the swap", |it| seats(it, 1).contains(&4)));
        cluster.isolate(4);
        cluster.run_until(ms(40_000), "its end", |it| !seats(it, 1).contains(&4));
        cluster.network.cuts.clear();
    }
    assert!(waits[1] > ms(60_000) && waits[2] > ms(120_000), "{waits:?}");
}

fn run_out_of_memory(cluster: &mut Cluster, voter: Name) {
    (cluster.process(voter).replica).give_up_world("more memory".into());
}

#[test]
fn two_voters_start_beside_one_that_has_no_room_for_the_world() {
    for is_out in [false, true] {
        let (mut cluster, [one, other, small]) = match is_out {
            true => pair_and_third(5),
            false => (Cluster::new(5, Tuning::default(), 0), [1, 2, 3]),
        };
        cluster.network.cuts.clear();
        (1..=3).for_each(|voter| cluster.cut_power(voter));
        cluster.start(small);
        run_out_of_memory(&mut cluster, small);
        for _ in 0..2 {
            [one, other].into_iter().for_each(|it| cluster.start(it));
            assert!(cluster.round_trip(one) < ms(3_000));
            cluster.run(ms(40_000));
            assert!(!promises_survival(&cluster, one));
            [one, other]
                .into_iter()
                .for_each(|it| cluster.cut_power(it));
        }
        assert_eq!(cluster.status(small).waiting_for.unwrap(), "more memory");
    }
}

#[test]
fn two_voters_restart_without_one_that_has_long_had_no_room() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 0);
        let mut voters = cluster.roles();
        voters.rotate_left(seed as usize % 3);
        let [small, one, other] = voters;
        run_out_of_memory(&mut cluster, small);
        cluster.run(ms(40_000));
        let restarted = &[one, other][..1 + seed as usize / 3];
        cluster.kill(small);
        restarted.iter().for_each(|it| cluster.cut_power(*it));
        restarted.iter().for_each(|it| cluster.start(*it));
        assert!(commits_within(&mut cluster, one, ms(10_000)), "{seed}");
        cluster.start(small);
        cluster.settle();
    }
}

#[test]
fn a_voter_without_room_gives_the_only_copy_of_a_commit_and_helps_to_make_none() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [primary, standby, behind] = cluster.roles();
        let (small, emptied) = [(primary, standby), (standby, primary)][seed as usize % 2];
        cluster.isolate(behind);
        cluster.run_loaded(ms(50 + 500 * seed));
        run_out_of_memory(&mut cluster, small);
        restart_from(&mut cluster, emptied, MemoryDisk::default());
        cluster.network.cuts.clear();
        cluster.run_until(ms(20_000), "it serves", |it| it.is_serving(emptied));
        cluster.round_trip(emptied);

        cluster.cut_power(emptied);
        assert!(!commits_within(&mut cluster, behind, ms(10_000)));
        assert_eq!(cluster.status(small).role, Role::Recovering);
    }
}

#[test]
fn a_hand_over_prefers_a_standby_that_has_compiled_the_module_and_needs_none() {
    for ready in [Some(1), Some(2), None] {
        let mut cluster = Cluster::new(6, tiny(), 0);
        let roles = cluster.roles();
        (ready.iter()).for_each(|it| cluster.inject(roles[*it], Event::Compiling(false)));
        cluster.run(ms(600));
        (cluster.command(roles[0], Command::HandOver { to: None })).unwrap();
        assert!(ready.is_none_or(|it| cluster.leader() == Some(roles[it])));
    }
}
