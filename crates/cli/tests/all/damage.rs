//! Damaged and lost disks, as an operator meets them.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::json;
use worldkeep_admin::Role;

use crate::meddler::{self, Message};
use crate::world::{World, eventually, fails, options, succeeds};

fn buy(world: &World, node: usize) {
    let bought = world.player(node, "ann").call("buy", json!(["stall"]));
    assert_eq!(bought.unwrap()["outcome"], "committed");
}

fn data(world: &World, node: usize) -> std::path::PathBuf {
    world.cluster.node_directory(node).join("data")
}

#[test]
fn after_two_lost_disks_the_world_waits_until_the_loss_is_accepted() {
    let mut world = World::start(options());
    let accept = ["accept-loss", "--accept-risk"];
    fails(&mut world.command(&accept), "no voter that answers");
    buy(&world, 0);
    world.cluster.wait_until_agreed().unwrap();
    world.cluster.kill(2);
    world.cluster.primary().unwrap();
    buy(&world, 0);
    for node in 0..2 {
        world.cluster.kill(node);
        fs::remove_dir_all(data(&world, node)).unwrap();
    }
    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    for node in 0..3 {
        let status = eventually("word of the loss", || {
            let status = world.cluster.admin(node).status().ok()?;
            let words = status.waiting_for.clone()?;
            words.contains("accept-loss").then_some(status)
        });
        assert!(!status.serving);
    }
    fails(&mut world.command(&["accept-loss"]), "--accept-risk");
    succeeds(&mut world.command(&accept));
    world.cluster.wait_until_agreed().unwrap();
    assert_eq!(world.sales(0, "stall"), 1);
}

/// Each of the three knows of a loss, so it takes the consent of two.
#[test]
fn accept_loss_succeeds_only_once_the_world_goes_on() {
    let mut world = World::start(options());
    buy(&world, 0);
    world.cluster.wait_until_agreed().unwrap();
    for node in 0..3 {
        world.cluster.kill(node);
        let files = fs::read_dir(data(&world, node)).unwrap().flatten();
        (files.filter(|file| file.file_name().to_string_lossy().starts_with("log-")))
            .for_each(|file| fs::remove_file(file.path()).unwrap());
    }
    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    for node in 0..3 {
        eventually("word of the loss", || {
            let words = world.cluster.admin(node).status().ok()?.waiting_for?;
            words.contains("accept-loss").then_some(())
        });
    }
    let first = world.cluster.admin(0).url().to_owned();
    let is_refused = AtomicBool::new(true);
    let late = meddler::start(&world.cluster.admin(1), move |request, forward| {
        if request.is_post_to("/v1/admin/accept-loss") && is_refused.swap(false, Relaxed) {
            let refusal = r#"{"code":"no_loss","message":"not yet","retry":false}"#;
            return Some(Message::answer(409, refusal));
        }
        forward(&request)
    });
    // The second voter says at first that it knows of no loss.
    let mut accept = world.command(&["accept-loss", "--accept-risk"]);
    succeeds(accept.env("WORLDKEEP_NODES", format!("{first},{late}")));
    let roles = [0, 1].map(|node| world.cluster.admin(node).status().unwrap().role);
    assert_ne!(roles, [Role::Recovering; 2]);
}

#[test]
fn deleted_directories_are_counted_and_written_again() {
    let mut world = World::start(options());
    buy(&world, 0);
    world.cluster.wait_until_agreed().unwrap();
    for node in 0..3 {
        fs::rename(
            data(&world, node),
            data(&world, node).with_extension("gone"),
        )
        .unwrap();
    }
    for node in 0..3 {
        eventually("the repair", || {
            let status = world.cluster.admin(node).status().ok()?;
            (status.damage_found > 0 && status.damage_unrepaired == 0).then_some(())
        });
    }
    assert!(world.run(&["status"]).contains("was repaired"));
    (0..3).for_each(|node| world.cluster.kill(node));
    (0..3).for_each(|node| world.cluster.restart(node).unwrap());
    world.cluster.wait_until_agreed().unwrap();
    assert_eq!(world.sales(0, "stall"), 1);
}

#[test]
fn a_segment_of_another_world_is_refused() {
    let segment = |world: &World| data(world, 1).join("log-000000000001");
    let start = || {
        let mut world = World::without_module(options());
        world.cluster.wait_until_agreed().unwrap();
        world.cluster.kill(1);
        world
    };
    let foreign = fs::read(segment(&start())).unwrap();
    let mut world = start();
    fs::write(segment(&world), foreign).unwrap();
    world.cluster.restart(1).unwrap();
    assert!(!world.cluster.wait_for_exit(1).unwrap().success());
    assert!(world.cluster.log(1).contains("files of different worlds"));
}
