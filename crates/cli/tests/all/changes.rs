//! `worldkeep changes`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};
use worldkeep_auth::player_identity;

use crate::backups::{EndOnDrop, backup_place, follow, signal};
use crate::guild::{self, call, following, json_lines};
use crate::load::Load;
use crate::world::{World, eventually, fails, options, program, succeeds};

#[test]
fn a_row_is_followed_through_a_publish_in_the_world_and_in_its_backup() {
    let world = guild::start();
    let forged = call(&world, "ann", "forge", json!([7]));
    call(&world, "ann", "forge", json!([8]));
    call(&world, "ann", "join", json!(["Ann"]));
    guild::publish_next(&world);
    call(&world, "bob", "melt", json!([1]));

    let lines = json_lines(&mut following(
        &world,
        &["changes", "ITEM", "1", "--after", "1"],
    ));
    let [made, published, melted] = &lines[..] else {
        panic!("{lines:?}")
    };
    let (ann, bob) = (
        player_identity("ann").to_string(),
        player_identity("bob").to_string(),
    );
    let mut row = json!({ "id": 1, "owner": ann, "worth": 7 });
    assert_eq!(
        (&made["offset"], &made["call"]),
        (&json!(forged), &json!("forge"))
    );
    assert_eq!(
        made["changes"],
        json!([{ "table": "item", "before": null, "after": row }])
    );
    assert_eq!(published["renamed"], json!({ "item": "relic" }));
    assert_eq!(published["rewritten"], json!(["relic"]));
    assert_eq!(published["dropped"], json!(["member"]));
    row["level"] = json!(1);
    assert_eq!(
        melted["changes"],
        json!([{ "table": "relic", "before": row, "after": null }])
    );
    assert_eq!(
        (&melted["caller"], &melted["admin"]),
        (&json!(bob), &json!(false))
    );

    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("backup").display().to_string();
    succeeds(&mut following(&world, &["backup", &file, "--keep-history"]));
    let all = json_lines(&mut following(&world, &["changes"]));
    assert_eq!(all.len(), 6);
    assert_eq!(
        json_lines(&mut program(&["changes", "--backup", &file])),
        all
    );

    let term = made["term"].as_str().unwrap();
    let rest = json_lines(&mut following(
        &world,
        &["changes", "--after", "2", "--term", term],
    ));
    assert_eq!(rest, all[2..]);
    for (arguments, expected) in [
        (
            &["--after", "2", "--term", "5"][..],
            "not in this world's past",
        ),
        (&["--after", "99"], "the latest is 6"),
        (&["swords"], "there is no table `swords`"),
        (&["item", "x"], "not a key of `item`"),
    ] {
        fails(following(&world, &["changes"]).args(arguments), expected);
    }
    world.run(&["purge"]);
    fails(
        &mut following(&world, &["changes", "--after", "2"]),
        "the oldest start is --after 6",
    );
}

#[test]
fn a_feed_has_every_commit_once_across_a_failover() {
    let mut world = World::start(options());
    let load = Load::start(&world);
    let mut command = following(
        &world,
        &["changes", "till", "busy", "--after", "1", "--follow"],
    );
    let mut feed = EndOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    let mut sales = 0;
    let mut read_up_to = |last| {
        while sales < last {
            let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            sales += 1;
            assert_eq!(line["changes"][0]["after"]["sales"], json!(sales));
        }
    };
    read_up_to(load.confirmed());
    let primary = world.cluster.primary().unwrap();
    world.cluster.kill(primary);
    load.goes_on();
    world.cluster.restart(primary).unwrap();
    load.finish(&mut world, primary);
    read_up_to(world.sales(primary, "busy"));
}

#[test]
fn a_hooks_changes_name_the_hook_and_its_player() {
    let (module, world) = (guild::build("club"), World::without_module(options()));
    (world.cluster.admin(0).publish(&module, Default::default())).unwrap();
    let _ann = world
        .connect(0, &world.cluster.player_token("ann"))
        .unwrap();
    let ann = player_identity("ann").to_string();
    world
        .cluster
        .admin(0)
        .call("kick", json!([ann, "bye"]))
        .unwrap();
    let told = eventually("the disconnect hook", || {
        let lines = json_lines(&mut following(
            &world,
            &["changes", "inside", &ann, "--after", "1"],
        ));
        let told = Vec::from_iter(
            lines
                .iter()
                .map(|line| json!([line["cause"], line["caller"]])),
        );
        (told.len() > 1).then_some(told)
    });
    assert_eq!(told, [json!(["connect", ann]), json!(["disconnect", ann])]);
}

#[test]
fn a_growing_backup_is_followed_until_it_ends() {
    let world = guild::start();
    let (_directory, file) = backup_place();
    let recorder = follow(&world, &file);
    let mut command = program(&["changes", "--backup", &file, "--follow"]);
    let mut feed = EndOnDrop(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(feed.0.stdout.take().unwrap()).lines();
    for worth in 0..3 {
        let offset = call(&world, "ann", "forge", json!([worth]));
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert_eq!(line["offset"], json!(offset));
    }
    signal(&recorder, "INT");
    assert!(lines.next().is_none() && feed.0.wait().unwrap().success());
}
