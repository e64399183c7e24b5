//! One of the two voters that stay fails while the spare gets a seat, and an operator steps in.

use std::time::Duration;

use worldkeep_cluster::{Command, CommandError, Event, Fatal, VoterId};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, Name, member, ms, tiny};
use crate::losses::restart_from;
use crate::seats::{lists, times_of_messages, waiting_for};
use crate::spare::with_spare;

const SPARE: Name = 4;

/// Returns the primary, the standby that stays and the one that leaves.
fn begin_swap(seed: u64) -> (Cluster, [Name; 3]) {
    let mut cluster = with_spare(seed, tiny());
    cluster.run(ms(1_000));
    let roles @ [primary, _, old] = cluster.roles();
    let (old, new) = (VoterId(old), member(SPARE));
    let command = Command::Replace { old, new };
    cluster.inject(primary, Event::Command { token: 0, command });
    (cluster, roles)
}

/// The swap after each of its messages, with the voter that is to fail, the other that stays, and
/// the one that leaves.
fn interruptions(seed: u64) -> impl Iterator<Item = (Cluster, [Name; 3])> {
    let times = times_of_messages(begin_swap(seed).0, ms(12));
    let at = move |(time, role): (Duration, usize)| {
        println!("seed {seed}: role {role} fails after {time:?}");
        let (mut cluster, roles) = begin_swap(seed);
        cluster.run(time);
        (cluster, [roles[role], roles[1 - role], roles[2]])
    };
    times.into_iter().flat_map(|it| [(it, 0), (it, 1)]).map(at)
}

/// Cuts the survivor and the spare off from the others. If the spare has its seat by then, those
/// two are told to do without the failed voter, and commit. Returns whether they were.
fn go_on_apart(
    cluster: &mut Cluster,
    [failed, survivor, old]: [Name; 3],
    command: fn(VoterId) -> Command,
) -> bool {
    for (one, other) in [failed, old]
        .into_iter()
        .flat_map(|it| [(it, survivor), (it, SPARE)])
    {
        cluster.network.cuts.extend([(one, other), (other, one)]);
    }
    cluster.run(ms(4_000));
    if !lists(cluster, SPARE, SPARE) {
        return false;
    }
    cluster.run(ms(2_000));
    for voter in [survivor, SPARE] {
        cluster.command(voter, command(VoterId(failed))).unwrap();
    }
    cluster.round_trip(survivor);
    true
}

#[test]
fn the_voter_that_left_does_not_make_up_for_a_lost_disk() {
    let mut cases = 0;
    for command in [Command::GoOnWithout, Command::Remove] {
        for is_emptied in [true, false] {
            for (mut cluster, roles @ [failed, survivor, old]) in interruptions(1) {
                let disk = match is_emptied {
                    true => MemoryDisk::default(),
                    false => cluster.machine(survivor).disk.copy(),
                };
                if go_on_apart(&mut cluster, roles, command) {
                    cases += usize::from(!lists(&cluster, failed, SPARE));
                    (1..=4).for_each(|name| cluster.kill(name));
                    cluster.run(ms(100));
                    cluster.network.cuts.clear();
                    restart_from(&mut cluster, [(survivor, disk)]);
                    let is_removed = matches!(command(VoterId(failed)), Command::Remove(_));
                    cluster.machine(failed).may_stop = is_removed;
                    [failed, old].into_iter().for_each(|it| cluster.start(it));
                    cluster.run(ms(5_000));
                    cluster.start(SPARE);
                    cluster.round_trip(survivor);
                    let fatal = &cluster.machine(failed).fatal;
                    assert!(matches!(fatal, None | Some(Fatal::Removed(_))));
                }
            }
        }
    }
    assert!(cases >= 4, "the roster never reached one disk alone");
}

#[test]
fn the_voter_that_left_elects_nobody_who_would_stop_the_world_later() {
    for (mut cluster, roles @ [failed, survivor, _]) in (1..5).flat_map(interruptions) {
        if go_on_apart(&mut cluster, roles, Command::GoOnWithout) {
            (cluster.network.cuts)
                .retain(|it| [(failed, survivor), (survivor, failed)].contains(it));
            cluster.run(ms(1_500));
            cluster.network.cuts.clear();
            cluster.settle();
        }
    }
}

#[test]
fn each_advised_command_brings_the_world_back_while_the_voter_stays_away() {
    let mut refusals = 0;
    for (mut cluster, [failed, survivor, _]) in interruptions(2) {
        cluster.cut_power(failed);
        cluster.run(ms(7_000));
        let advises = |cluster: &Cluster, words| {
            (cluster.up().into_iter()).any(|it| waiting_for(cluster, it).contains(words))
        };
        let mut pair = cluster.up();
        pair.retain(|it| lists(&cluster, survivor, *it));
        let go_on = Command::GoOnWithout(VoterId(failed));
        if advises(&cluster, "go-on-without") {
            for voter in pair {
                cluster.command(voter, go_on.clone()).unwrap();
            }
        } else if advises(&cluster, "remove it") {
            for voter in pair {
                let refusal: CommandError = cluster.command(voter, go_on.clone()).unwrap_err();
                assert!(refusal.to_string().contains("remove-voter"), "{refusal}");
                refusals += 1;
            }
            (cluster.command(survivor, Command::Remove(VoterId(failed)))).unwrap();
        }
        cluster.round_trip(survivor);
    }
    assert!(refusals > 0);
}

#[test]
fn voters_that_restart_during_a_swap_can_be_told_to_do_without_the_spare() {
    let mut waits = 0;
    for (mut cluster, [restarted, ..]) in interruptions(3) {
        [restarted, SPARE]
            .into_iter()
            .for_each(|it| cluster.cut_power(it));
        cluster.start(restarted);
        cluster.run(ms(7_000));
        if (1..=3).any(|it| waiting_for(&cluster, it).contains("go-on-without 4")) {
            waits += usize::from(!lists(&cluster, restarted, SPARE));
            for voter in 1..=3 {
                _ = cluster.command(voter, Command::GoOnWithout(VoterId(SPARE)));
            }
        }
        cluster.round_trip(restarted);
    }
    assert!(waits > 0);
}

#[test]
fn a_voter_that_may_have_gone_on_with_the_newcomer_cannot_be_removed_without_its_word() {
    for role in [0, 2] {
        for (mut cluster, roles @ [_, survivor, _]) in interruptions(1) {
            if go_on_apart(&mut cluster, roles, Command::GoOnWithout) {
                let removal = Command::Remove(VoterId(survivor));
                assert!(cluster.command(roles[role], removal).is_err());
                cluster.network.cuts.clear();
                cluster.settle();
            }
        }
    }
}
