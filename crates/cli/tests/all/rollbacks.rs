//! All three disks go back to a snapshot, as clients meet it.

use std::fs;
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};

use serde_json::{Value, json};
use worldkeep_client::{CloseReason, Event, Reason};

use crate::backups::backup_place;
use crate::guild::following;
use crate::http::open_stream;
use crate::meddler::{self, Message};
use crate::world::{World, options, succeeds};

pub fn restart_all(world: &mut World, meanwhile: impl Fn(&std::path::Path)) {
    (0..3).for_each(|node| world.cluster.kill(node));
    for node in 0..3 {
        meanwhile(world.cluster.node_directory(node));
        world.cluster.restart(node).unwrap();
    }
    world.cluster.wait_until_agreed().unwrap();
}

/// As an operator does before a restore.
pub fn empty_all(world: &mut World) {
    (0..3).for_each(|node| world.cluster.kill(node));
    for node in 0..3 {
        fs::remove_dir_all(world.cluster.node_directory(node).join("data")).unwrap();
        world.cluster.restart(node).unwrap();
    }
}

fn take_snapshot(node: &std::path::Path) {
    fs::create_dir(node.join("snapshot")).unwrap();
    for file in fs::read_dir(node.join("data")).unwrap().flatten() {
        fs::copy(file.path(), node.join("snapshot").join(file.file_name())).unwrap();
    }
}

fn put_back(node: &std::path::Path) {
    fs::remove_dir_all(node.join("data")).unwrap();
    fs::rename(node.join("snapshot"), node.join("data")).unwrap();
}

#[test]
fn neither_a_cache_nor_a_request_id_carries_over_into_the_new_history() {
    let mut world = World::start(options());
    let mut game = (world.connect(0, &world.cluster.player_token("ann"))).unwrap();
    game.subscribe("SELECT * FROM till").unwrap();
    restart_all(&mut world, take_snapshot);

    let worker = world.player(0, "worker");
    let erased_id = open_stream(&worker)(1);
    (worker.call_as(Some(&erased_id), "buy", json!(["erased"]))).unwrap();
    let tills = |client: &worldkeep_client::Client| client.cache().dynamic_rows().count();
    game.wait_until(|client| tills(client) == 1).unwrap();
    restart_all(&mut world, put_back);

    let worker = world.player(0, "worker");
    for till in ["one", "two", "three"] {
        let id = open_stream(&worker)(1);
        worker.call_as(Some(&id), "buy", json!([till])).unwrap();
    }
    let found: Value = worker.get(&format!("/v1/requests/{erased_id}")).unwrap();
    assert_ne!(found["outcome"], "committed");

    let was_told = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&was_told);
    game.on_event(move |_, event| {
        if let Event::Disconnected { reason, .. } = event {
            flag.fetch_or(
                **reason == Reason::Node(CloseReason::OtherWorld),
                Ordering::Relaxed,
            );
        }
    });
    game.wait_until(|client| tills(client) == 3).unwrap();
    assert!(was_told.load(Ordering::Relaxed));
}

#[test]
fn a_stream_that_went_back_gives_no_erased_id_to_another_call() {
    let mut world = World::start(options());
    let worker = world.player(0, "worker");
    let [ahead, level] = [(); 2].map(|()| open_stream(&worker));
    let buy = |world: &World, node, id: String| {
        let worker = world.player(node, "worker");
        worker.call_as(Some(&id), "buy", json!(["stall"]))
    };
    let kept = buy(&world, 0, ahead(1)).unwrap();
    restart_all(&mut world, take_snapshot);
    for sequence in 2..=4 {
        buy(&world, 0, ahead(sequence)).unwrap();
    }
    restart_all(&mut world, put_back);

    for (node, sequence) in [(0, 5), (0, 2), (1, 2), (1, 3), (2, 4), (2, 5)] {
        let answer = buy(&world, node, ahead(sequence)).unwrap();
        assert_eq!(
            (&answer["outcome"], &answer["code"]),
            (&json!("gone"), &json!("stream_gone"))
        );
    }
    assert_eq!(buy(&world, 1, ahead(1)).unwrap(), kept);
    assert_eq!(buy(&world, 1, level(1)).unwrap()["value"], 2);
}

#[test]
fn a_world_that_was_founded_afresh_gives_a_worker_none_of_the_old_worlds_ids() {
    // As far as a request ID goes, any two new worlds are such a pair.
    let old_id = {
        let world = World::start(options());
        open_stream(&world.player(0, "worker"))(1)
    };
    let world = World::start(options());
    for node in [0, 1, 2, 0] {
        let worker = world.player(node, "worker");
        let id = open_stream(&worker)(1);
        worker.call_as(Some(&id), "buy", json!(["stall"])).unwrap();
    }
    let worker = world.player(0, "worker");
    let found: Value = worker.get(&format!("/v1/requests/{old_id}")).unwrap();
    assert_ne!(found["outcome"], "committed");
    let repeated = worker.call_as(Some(&old_id), "buy", json!(["stall"]));
    assert_eq!(repeated.unwrap()["code"], "stream_gone");
}

/// Imports three batches. Just before the second, `outage` happens, and that one's request gets `answer`.
fn import_across(
    world: &mut World,
    answer: Option<Message>,
    outage: impl FnOnce(&mut World),
) -> Output {
    let (barrier, batches) = (Arc::new(Barrier::new(2)), AtomicUsize::new(0));
    let gate = Arc::clone(&barrier);
    let proxy = meddler::start(&world.cluster.admin(0), move |request, forward| {
        if request.is_post_to("/v1/admin/import?request_id")
            && batches.fetch_add(1, Ordering::Relaxed) == 1
        {
            gate.wait();
            gate.wait();
            return answer.clone();
        }
        forward(&request)
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    let rows = String::from_iter((0..1_500).map(|id| format!("{id},t\n")));
    fs::write(&file, format!("id,text\n{rows}")).unwrap();
    let mut import = world.command(&["import", "secret", file.path().to_str().unwrap()]);
    let import = (import.env("WORLDKEEP_NODES", proxy).stderr(Stdio::piped())).spawn();
    barrier.wait();
    outage(world);
    barrier.wait();
    import.unwrap().wait_with_output().unwrap()
}

#[test]
fn an_import_goes_on_after_an_outage_only_if_the_world_has_kept_its_batches() {
    let refusal = r#"{"code": "unavailable", "message": "it is stopping", "retry": true}"#;
    for answer in [Some(Message::answer(503, refusal)), None] {
        let mut world = World::start(options());
        let rows = |world: &World| {
            let counted = world
                .cluster
                .admin(0)
                .query("SELECT COUNT(*) AS n FROM secret", json!({}));
            counted.unwrap()["rows"][0]["n"].clone()
        };
        let (_directory, backup) = backup_place();
        succeeds(&mut following(&world, &["backup", &backup]));
        restart_all(&mut world, take_snapshot);
        let roll_back = |world: &mut World| restart_all(world, put_back);
        let restore = |world: &mut World| {
            empty_all(world);
            world.run_once_accepted(&["restore", &backup]);
            world.cluster.wait_until_agreed().unwrap();
        };
        for loss in [&roll_back as &dyn Fn(&mut World), &restore] {
            let ended = import_across(&mut world, answer.clone(), loss);
            let said = String::from_utf8(ended.stderr).unwrap();
            assert_eq!(ended.status.code(), Some(3), "{said}");
            assert!(
                said.contains("may be gone") && !said.contains("--from-row"),
                "{said}"
            );
            assert_eq!(rows(&world), 0);
        }
        let restart = |world: &mut World| restart_all(world, |_| {});
        assert!(import_across(&mut world, answer, restart).status.success());
        assert_eq!(rows(&world), 1_500);
    }
}
