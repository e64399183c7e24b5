//! An operator's commands.

use worldkeep_cluster::{Command, CommandError, Config, ConfigError, Fatal, Replica, VoterId};
use worldkeep_log::{MemoryDisk, Recovered, Storage};
use worldkeep_schema::WorldId;

use crate::harness::{Cluster, FIRST_EDGE, Name, State, WORLD, member, ms, tiny};

fn found_another() -> Command {
    Command::Found {
        world: WorldId([2; 16]),
        image: State::default().image(),
    }
}

/// Gives the seat of `old` to `new`, and starts that.
pub fn replace(cluster: &mut Cluster, old: Name, new: Name) {
    let command = Command::Replace {
        old: VoterId(old),
        new: member(new),
    };
    cluster.machine(old).may_stop = true;
    cluster.command(cluster.leader().unwrap(), command).unwrap();
    cluster.voters.retain(|voter| *voter != old);
    cluster.voters.push(new);
    cluster.start(new);
}

#[test]
fn empty_disks_found_nothing_by_themselves() {
    let mut cluster = Cluster::unfounded(1, tiny());
    cluster.start(FIRST_EDGE);
    cluster.run(ms(10_000));
    assert_eq!(
        cluster.status(1).waiting_for.as_deref(),
        Some("a world to be founded")
    );
    assert!(
        cluster
            .up()
            .iter()
            .all(|name| cluster.status(*name).world.is_none())
    );
    cluster.found();
    cluster.settle();
    assert_eq!(cluster.status(FIRST_EDGE).world, Some(WORLD));
}

#[test]
fn a_wiped_founder_does_not_found_again() {
    let mut cluster = Cluster::new(2, tiny(), 0);
    assert_eq!(
        cluster.command(2, found_another()),
        Err(CommandError::AlreadyFounded)
    );
    cluster.kill(1);
    cluster.machine(1).disk = MemoryDisk::default();
    cluster.start(1);
    assert_eq!(
        cluster.command(1, found_another()),
        Err(CommandError::AlreadyFounded)
    );
    cluster.settle();
}

#[test]
fn an_edge_stops_when_the_voters_run_another_world() {
    let mut cluster = Cluster::new(3, tiny(), 1);
    (1..=3).for_each(|voter| cluster.kill(voter));
    cluster.referee = Default::default();
    for voter in 1..=3 {
        cluster.machine(voter).disk = MemoryDisk::default();
        cluster.start(voter);
    }

    cluster.machine(FIRST_EDGE).may_stop = true;
    cluster.command(1, found_another()).unwrap();
    cluster.run(ms(5_000));
    assert_eq!(cluster.machine(FIRST_EDGE).fatal, Some(Fatal::WorldChanged));
}

#[test]
fn a_hand_over_under_load_takes_milliseconds() {
    let mut cluster = Cluster::new(4, tiny(), 3);
    for round in 0..12 {
        cluster.run_loaded(ms(200));
        let ([primary, standby, _], start) = (cluster.roles(), cluster.now);
        let to = (round % 2 == 0).then_some(VoterId(standby));
        assert_eq!(cluster.command(primary, Command::HandOver { to }), Ok(()));
        assert!(cluster.now.since(start) < ms(50));
        assert!(to.is_none() || cluster.leader() == Some(standby));
        assert_ne!(cluster.leader(), Some(primary));
    }
    cluster.settle();
}

#[test]
fn only_the_founding_and_a_hand_over_leave_a_history_unbroken() {
    let lead = |cluster: &mut Cluster| {
        cluster.run_loaded(ms(2_000));
        let leader = cluster.leader().unwrap();
        let app = &cluster.process(leader).app;
        (leader, app.leading.unwrap().0, app.unbroken_after)
    };
    let mut cluster = Cluster::new(4, tiny(), 0);
    let (first, term, unbroken_after) = lead(&mut cluster);
    assert_eq!(unbroken_after, Some(0));
    assert_eq!(
        cluster.command(first, Command::HandOver { to: None }),
        Ok(())
    );
    let (second, term_before, unbroken_after) = lead(&mut cluster);
    assert_eq!(unbroken_after, Some(term));
    cluster.kill(second);
    assert_ne!(lead(&mut cluster).2, Some(term_before));
    cluster
        .up()
        .into_iter()
        .for_each(|voter| cluster.kill(voter));
    (1..=3).for_each(|voter| cluster.start(voter));
    assert_eq!(lead(&mut cluster).2, None);
}

#[test]
fn a_hand_over_to_a_voter_that_dies_ends_with_a_primary() {
    let mut cluster = Cluster::new(5, tiny(), 0);
    cluster.run(ms(200));
    let [primary, standby, _] = cluster.roles();
    cluster.cut_power(standby);
    let command = Command::HandOver {
        to: Some(VoterId(standby)),
    };
    assert_eq!(
        cluster.command(primary, command),
        Err(CommandError::TimedOut)
    );
    cluster.settle();
}

#[test]
fn commands_that_cannot_work_say_why() {
    let mut cluster = Cluster::new(6, tiny(), 1);
    cluster.run(ms(1_000));
    let [primary, first, second] = cluster.roles();
    let replacing = |old, new| Command::Replace {
        old: VoterId(old),
        new: member(new),
    };
    for (node, command, error) in [
        (
            FIRST_EDGE,
            Command::HandOver { to: None },
            CommandError::NotVoter,
        ),
        (
            first,
            Command::HandOver { to: None },
            CommandError::NotPrimary(Some(VoterId(primary))),
        ),
        (
            first,
            replacing(second, 4),
            CommandError::NotPrimary(Some(VoterId(primary))),
        ),
        (
            primary,
            Command::HandOver {
                to: Some(VoterId(9)),
            },
            CommandError::UnknownVoter(VoterId(9)),
        ),
        (
            primary,
            replacing(primary, 4),
            CommandError::IsPrimary(VoterId(primary)),
        ),
        (
            first,
            Command::Remove(VoterId(first)),
            CommandError::StillAlive(VoterId(first)),
        ),
        (
            primary,
            replacing(first, 3),
            CommandError::IdTooLow(VoterId(3)),
        ),
        (
            primary,
            Command::Remove(VoterId(first)),
            CommandError::StillAlive(VoterId(first)),
        ),
    ] {
        assert_eq!(cluster.command(node, command), Err(error));
    }
    cluster.kill(second);
    cluster.run(ms(1_000));
    assert_eq!(
        cluster.command(primary, replacing(first, 4)),
        Err(CommandError::NoStandby)
    );
}

#[test]
fn every_voter_can_be_replaced_and_the_old_machines_stay_out() {
    let mut cluster = Cluster::new(7, tiny(), 2);
    for (old, new) in [(2, 4), (3, 5), (1, 6)] {
        let old_voters = cluster.voters.clone();
        cluster.cut_power(old);
        cluster.run_loaded(ms(1_500));
        replace(&mut cluster, old, new);
        cluster.settle();

        let voters = std::mem::replace(&mut cluster.voters, old_voters);
        cluster.start(old);
        cluster.voters = voters;
        cluster.run_loaded(ms(1_500));
        assert!(!cluster.is_serving(old));
        assert_eq!(
            cluster.machine(old).fatal,
            Some(Fatal::Removed(VoterId(old)))
        );
        cluster.cut_power(old);
    }
    cluster.settle();
}

#[test]
fn a_replaced_voter_that_was_only_cut_off_cannot_form_a_majority() {
    let mut cluster = Cluster::new(8, tiny(), 0);
    let [old, ..] = cluster.roles();
    cluster.isolate(old);
    cluster.run_loaded(ms(1_000));
    replace(&mut cluster, old, 4);
    cluster.run_loaded(ms(1_000));
    let [primary, ..] = cluster.roles();
    let other = *cluster
        .voters
        .iter()
        .find(|voter| ![primary, 4].contains(voter))
        .unwrap();
    let terms = cluster.referee.terms_led();
    cluster.network.cuts = [(primary, other), (other, primary), (4, other), (other, 4)].into();
    cluster.run_loaded(ms(3_000));
    assert_eq!(
        (cluster.leader(), cluster.referee.terms_led()),
        (Some(primary), terms)
    );
    cluster.network.cuts.clear();
    cluster.cut_power(old);
    cluster.settle();
}

#[test]
fn two_voters_go_on_once_the_third_is_removed() {
    let mut cluster = Cluster::new(9, tiny(), 1);
    cluster.run_loaded(ms(500));
    (1..=3).for_each(|voter| cluster.cut_power(voter));
    (1..=2).for_each(|voter| cluster.start(voter));
    cluster.run(ms(5_000));
    assert_eq!(cluster.leader(), None);
    assert_eq!(cluster.command(2, Command::Remove(VoterId(3))), Ok(()));
    cluster.settle();

    (1..=2).for_each(|voter| cluster.cut_power(voter));
    (1..=2).for_each(|voter| cluster.start(voter));
    cluster.settle();
    replace(&mut cluster, 3, 4);
    cluster.settle();
    cluster.kill(1);
    cluster.settle();
}

#[test]
fn a_wrong_configuration_or_directory_is_refused() {
    let start = |id, voters: &[Name], disk| {
        Replica::voter(
            VoterId(id),
            Config::new(0, voters.iter().copied().map(member).collect()),
            disk,
        )
        .err()
    };
    let empty = Recovered::default;
    assert_eq!(start(1, &[1, 2], empty()), Some(ConfigError::VoterCount(2)));
    assert_eq!(
        start(1, &[1, 2, 2], empty()),
        Some(ConfigError::DuplicateVoter(VoterId(2)))
    );
    assert_eq!(
        start(4, &[1, 2, 3], empty()),
        Some(ConfigError::NotListed(VoterId(4)))
    );

    let disk = Cluster::new(11, tiny(), 0).machine(2).disk.copy();
    let of_voter_2 = Storage::open(disk, Default::default()).unwrap().recovered;
    let foreign = ConfigError::ForeignDisk {
        expected: VoterId(1),
        found: VoterId(2),
    };
    assert_eq!(start(1, &[1, 2, 3], of_voter_2), Some(foreign));
}

#[test]
fn handing_over_to_the_primary_itself_succeeds_and_changes_nothing() {
    let mut cluster = Cluster::new(21, tiny(), 0);
    let primary = cluster.roles()[0];
    let (term, to) = (cluster.status(primary).term, Some(VoterId(primary)));
    assert_eq!(cluster.command(primary, Command::HandOver { to }), Ok(()));
    cluster.run_loaded(ms(2_000));
    assert_eq!(cluster.status(primary).term, term);
}

#[test]
fn a_removal_that_a_running_voter_does_not_answer_says_to_check_its_links() {
    let mut cluster = Cluster::new(30, tiny(), 0);
    let [asked, deaf, gone] = cluster.roles();
    cluster.kill(gone);
    cluster.network.cuts.insert((asked, deaf));
    cluster.run(ms(3_000));
    let refusal = cluster.command(asked, Command::Remove(VoterId(gone)));
    let refusal = refusal.unwrap_err().to_string();
    assert!(
        refusal.contains(&format!("links to voter {deaf}")),
        "{refusal}"
    );
    cluster.kill(deaf);
    cluster.run(ms(3_000));
    let refusal = cluster.command(asked, Command::Remove(VoterId(gone)));
    assert_eq!(refusal, Err(CommandError::Unanswered(VoterId(deaf))));
}

#[test]
fn a_voter_that_was_paused_does_not_call_the_others_silent() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    cluster.pause(3, cluster.now + ms(6_000));
    cluster.run(ms(10_000));
    for other in &cluster.status(3).voters[..2] {
        assert!(cluster.now.since(other.heard.unwrap().0) < ms(2_000));
    }
}
