//! Copies, zones and promotion, on real processes.

use serde_json::json;
use worldkeep_admin::Role;
use worldkeep_config::{NodeConfig, NodeKind};

use crate::archives::{self, archive_place};
use crate::guild::following;
use crate::world::{World, eventually, fails, options, program, succeeds};

/// Returns the till's sales so far.
fn buy(world: &World, node: usize) -> u64 {
    let answer = world.player(node, "ann").call("buy", json!(["till"]));
    answer.unwrap()["value"].as_u64().unwrap()
}

fn in_two_regions(copies: usize) -> World {
    World::start(options().copies(copies).edges(1).configure(|node, config| {
        config.region = Some(if node < 3 { "eu" } else { "us" }.into());
        config.zone = Some(["a", "b", "c"][node % 3].into());
    }))
}

#[track_caller]
fn wait_for_status(world: &World, line: &str) {
    eventually(line, || {
        let output = world.command(&["status"]).output().unwrap();
        String::from_utf8_lossy(&output.stdout)
            .contains(line)
            .then_some(())
    });
}

/// What a command says when it is refused for want of consent.
fn refusal(world: &World, arguments: &[&str], expected: &str) -> String {
    eventually(expected, || {
        let output = world.command(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        Some(String::from_utf8(output.stderr).unwrap()).filter(|it| it.contains(expected))
    })
}

#[test]
fn init_writes_copies_and_places() {
    let directory = tempfile::tempdir().unwrap();
    let init = |copy| {
        let mut command = program(&["init", "--spare", "localhost@d", "--copy", copy]);
        command.arg(directory.path());
        command
    };
    fails(&mut init("localhost@us/"), "is not ZONE or REGION/ZONE");
    succeeds(&mut init("localhost@us/a"));
    let load = |name| NodeConfig::load(&directory.path().join(name)).unwrap();
    let (spare, copy) = (load("voter4.toml"), load("copy5.toml"));
    assert_eq!((spare.region, spare.zone), (None, Some("d".into())));
    assert_eq!(
        (copy.role, copy.region),
        (NodeKind::Copy, Some("us".into()))
    );
    assert_eq!(
        (spare.peers.copies[0].id, spare.peers.spare.unwrap().id),
        (5, 4)
    );
}

#[test]
fn the_status_says_which_losses_the_world_would_survive_and_how_far_a_copy_lags() {
    let mut world = in_two_regions(1);
    wait_for_status(&world, "any one machine or zone, but not of every region.");
    wait_for_status(&world, "Copy 4 in us/a is 0.");
    assert_eq!(buy(&world, 3), 1);
    assert!(world.run(&["purge"]).contains("every copy"));

    world.cluster.config_mut(1).zone = Some("a".into());
    world.cluster.restart(1).unwrap();
    wait_for_status(&world, "any one machine, but not of every zone or region.");
    [1, 3].into_iter().for_each(|node| world.cluster.kill(node));
    wait_for_status(&world, "would stop now if it lost another voter");
    wait_for_status(&world, "Copy 4 in us/a is not working");
    let metrics = String::from_utf8(world.cluster.admin(0).get_bytes("/metrics").unwrap()).unwrap();
    for line in [
        "worldkeep_survives{loss=\"zone\"} 0",
        "worldkeep_copy_working{copy=\"4\"} 0",
    ] {
        assert!(metrics.contains(line), "{metrics}");
    }
}

#[test]
fn a_promotion_needs_consent_to_its_last_commit_and_stops_the_old_voters() {
    let mut world = in_two_regions(3);
    let (edge, old) = (6, world.cluster.admin(0).status().unwrap().world);
    fails(&mut world.command(&["promote"]), "is running");
    assert_eq!(buy(&world, 0), 1);
    world.cluster.wait_until_agreed().unwrap();
    world.cluster.kill(3);
    world.cluster.kill(4);
    // A copy's own caller hears of a commit only once the copy has it.
    assert_eq!(buy(&world, 5), 2);
    (0..3).for_each(|voter| world.cluster.kill(voter));
    world.cluster.restart(3).unwrap();
    world.cluster.restart(4).unwrap();

    let plan = refusal(&world, &["promote"], "--voters 4,5,6");
    assert!(plan.contains("a new world of copy 6"), "{plan}");
    let (_, consent) = plan.trim().split_once("To go ahead, add ").unwrap();
    let mut command = Vec::from_iter(["promote"].into_iter().chain(consent.split(' ')));
    fails(
        &mut world.command(&command[..command.len() - 1]),
        "To go ahead",
    );
    fails(
        &mut world.command(&["promote", "--voters", "4"]),
        "goes further",
    );
    let offset = std::mem::replace(&mut command[4], "1");
    fails(&mut world.command(&command), "names another offset");
    command[4] = offset;
    world.run_once_accepted(&command);
    fails(&mut world.command(&command), "");
    assert_ne!(world.cluster.admin(3).status().unwrap().world, old);
    assert_eq!([buy(&world, 3), buy(&world, 5)], [3, 4]);

    assert!(!world.cluster.wait_for_exit(edge).unwrap().success());
    world.cluster.restart(edge).unwrap();
    for voter in 0..3 {
        world.cluster.restart(voter).unwrap();
        assert!(!world.cluster.wait_for_exit(voter).unwrap().success());
        assert!(world.cluster.log(voter).contains("a copy was promoted"));
        world.cluster.kill(voter);
    }
    wait_for_status(&world, "still lists the voters from before the promotion");
    for node in 3..=edge {
        let config = world.cluster.config_mut(node);
        config.peers.voters = std::mem::take(&mut config.peers.copies);
        config.role = config.id.map_or(NodeKind::Edge, |_| NodeKind::Voter);
        world.cluster.restart(node).unwrap();
    }
    world.cluster.wait_until_compiled().unwrap();
    assert_eq!(buy(&world, edge), 5);
    assert!(world.cluster.admin(3).status().unwrap().role != Role::Copy);
}

#[test]
fn an_archive_ends_at_a_promotion_and_keeps_the_calls_that_it_lost() {
    let mut world = World::start(options().copies(1));
    let ((_first, old_place), (_second, new_place)) = (archive_place(), archive_place());
    assert_eq!(buy(&world, 3), 1);
    world.cluster.wait_until_agreed().unwrap();
    world.cluster.kill(3);
    assert_eq!(buy(&world, 0), 2);
    let mut archiver = archives::start(&mut following(&world, &["archive", &old_place]));
    (0..3).for_each(|voter| world.cluster.kill(voter));
    world.cluster.restart(3).unwrap();
    let plan = refusal(&world, &["promote"], "--voters 4");
    let (_, consent) = plan.trim().split_once("To go ahead, add ").unwrap();
    world.run_once_accepted(&Vec::from_iter(
        ["promote"].into_iter().chain(consent.split(' ')),
    ));

    assert!(!archiver.0.wait().unwrap().success());
    let once = |place| following(&world, &["archive", place, "--once"]);
    fails(&mut once(&old_place), "promoted");
    assert_eq!([buy(&world, 3), buy(&world, 3)], [2, 3]);
    succeeds(&mut once(&new_place));
    for (place, sales) in [(&old_place, 2), (&new_place, 3)] {
        let mut restored = World::without_module(options().voters(1).unfounded());
        restored.run(&["restore", place]);
        restored.cluster.wait_until_compiled().unwrap();
        assert_eq!(restored.sales(0, "till"), sales);
    }
}

#[test]
fn accept_loss_says_from_what_time_on_commits_are_lost() {
    let mut world = World::start(options().copies(1));
    assert_eq!(buy(&world, 3), 1);
    (0..3).for_each(|voter| world.cluster.kill(voter));
    for voter in 0..3 {
        std::fs::remove_dir_all(world.cluster.node_directory(voter).join("data")).unwrap();
        world.cluster.restart(voter).unwrap();
    }
    eventually("the copy's last commit in the refusal", || {
        let copy = world.cluster.admin(3).status().unwrap();
        let time = jiff::Timestamp::from_microsecond(copy.time).unwrap();
        let kept = format!("up to offset {}, as of {time}", copy.offset);
        refusal(&world, &["accept-loss"], "as of")
            .contains(&kept)
            .then_some(())
    });
    assert!(
        world
            .run(&["accept-loss", "--accept-risk"])
            .contains("as of")
    );
    world.cluster.wait_until_compiled().unwrap();
    assert_eq!(buy(&world, 0), 2);
}

fn promote_alone(world: &World, id: &str) {
    let plan = refusal(world, &["promote", "--voters", id], "To go ahead");
    let (_, consent) = plan.trim().split_once("To go ahead, add ").unwrap();
    world.run_once_accepted(&Vec::from_iter(
        ["promote"].into_iter().chain(consent.split(' ')),
    ));
}

#[test]
fn two_copies_that_were_promoted_apart_halt_until_an_operator_keeps_one() {
    let mut world = World::start(options().copies(2));
    assert_eq!(buy(&world, 3), 1);
    world.cluster.wait_until_agreed().unwrap();
    [0, 1, 2, 4]
        .into_iter()
        .for_each(|node| world.cluster.kill(node));
    promote_alone(&world, "4");
    assert_eq!(buy(&world, 3), 2);
    let kept = world.cluster.admin(3).status().unwrap().offset;
    world.cluster.kill(3);
    world.cluster.restart(4).unwrap();
    promote_alone(&world, "5");

    world.cluster.restart(3).unwrap();
    for node in [3, 4] {
        eventually("the halt", || {
            let status = world.cluster.admin(node).status().ok()?;
            (!status.serving && status.awaited().contains("was promoted too")).then_some(())
        });
    }
    fails(
        &mut world.command(&["accept-loss", "--accept-risk"]),
        "different worlds",
    );
    world.cluster.kill(4);
    refusal(&world, &["accept-loss"], &format!("up to offset {kept},"));
    assert!(
        world
            .run(&["accept-loss", "--accept-risk"])
            .contains("goes on")
    );
    world.cluster.restart(4).unwrap();
    eventually("word of the choice", || {
        let status = world.cluster.admin(4).status().ok()?;
        status.awaited().contains("was chosen").then_some(())
    });
    eventually("the chosen world", || {
        let status = world.cluster.admin(3).status().ok()?;
        (status.serving && !status.lacks_logic).then_some(())
    });
    assert_eq!(buy(&world, 3), 3);
}
