//! An upgrade between two programs whose format levels differ, with calls going on.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;
use worldkeep_admin::LocalOptions;
use worldkeep_client::{Config, Connection};
use worldkeep_schema::{Codec, Outcome, Value, format_level_max};

use crate::archives::{self, archive_place};
use crate::backups::{backup, backup_place};
use crate::guild::{following, json_lines};
use crate::world::{PATIENCE, PROGRAM, World, eventually, fails, options, program, succeeds};

/// A copy of the program, with the next level in place of its own.
fn next_release(directory: &Path) -> PathBuf {
    let [own, next] =
        [0, 1].map(|it| format!("worldkeep format level {:03}", format_level_max() + it));
    let mut program = std::fs::read(PROGRAM).unwrap();
    let at = program
        .windows(own.len())
        .position(|it| it == own.as_bytes())
        .unwrap();
    program[at..][..own.len()].copy_from_slice(next.as_bytes());
    let path = directory.join("next");
    std::fs::write(&path, program).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o755)).unwrap();
    path
}

fn install(program: impl AsRef<Path>, link: &Path) {
    _ = std::fs::remove_file(link);
    symlink(program, link).unwrap();
}

fn run_by(program: &Path, command: &Command) -> Command {
    let mut same = Command::new(program);
    let variables = command
        .get_envs()
        .filter_map(|(name, value)| Some((name, value?)));
    same.args(command.get_args()).env_clear().envs(variables);
    same
}

/// Ends the calls even if the test panics.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Each call must commit, once.
fn keep_buying(config: Config, is_done: &AtomicBool) -> u64 {
    let mut connection = Connection::connect_with(config, Default::default(), PATIENCE).unwrap();
    let mut sales = 0_u64;
    while !is_done.load(Relaxed) {
        sales += 1;
        let finished = connection
            .call_dynamic("buy", vec![Value::String("till".into())])
            .unwrap();
        let Some(Outcome::Committed { value, .. }) = finished.outcome else {
            panic!("{finished:?}");
        };
        assert_eq!(u64::from_bytes(&value), Ok(sales));
    }
    sales
}

#[test]
fn an_upgrade_rolls_and_can_be_undone_until_it_is_finished() {
    let directory = tempfile::tempdir().unwrap();
    let (link, next) = (
        directory.path().join("current"),
        next_release(directory.path()),
    );
    install(PROGRAM, &link);
    let mut world = World::start(LocalOptions::new(&link).threads(2).copies(1).edges(1));
    let (copy, edge) = (3, 4);
    let level = |world: &World| {
        world
            .cluster
            .admin(0)
            .status()
            .unwrap()
            .format_level
            .unwrap()
    };
    let config = Config::new(world.cluster.urls()).token(world.cluster.player_token("ann"));
    let is_done = AtomicBool::new(false);
    let sales = std::thread::scope(|scope| {
        let (buyer, stop) = (
            scope.spawn(|| keep_buying(config, &is_done)),
            Stop(&is_done),
        );
        assert!(world.run(&["finish-upgrade"]).contains("already"));
        let mut too_early = run_by(&next, &world.command(&["finish-upgrade"]));
        fails(&mut too_early, "goes only to format level");
        install(&next, &link);
        assert!(
            world
                .run(&["rolling-restart"])
                .contains("You can still go back")
        );

        install(PROGRAM, &link);
        for node in [copy, edge] {
            world.cluster.restart(node).unwrap();
            world.cluster.wait_until_serving().unwrap();
            fails(
                &mut world.command(&["finish-upgrade"]),
                "goes only to format level",
            );
            // The primary knows of it too.
            let voters = [0, 1, 2].map(|it| world.cluster.admin(it).url().to_owned());
            let mut finish = world.command(&["finish-upgrade"]);
            fails(
                finish.env("WORLDKEEP_NODES", voters.join(",")),
                "was not raised",
            );
        }
        assert!(!world.run(&["rolling-restart"]).contains("go back"));
        assert_eq!(level(&world), format_level_max());

        install(&next, &link);
        world.run(&["rolling-restart"]);
        assert!(
            world
                .run(&["finish-upgrade"])
                .contains("can no longer run it")
        );
        world.cluster.wait_until_serving().unwrap();
        install(PROGRAM, &link);
        fails(
            &mut world.command(&["rolling-restart"]),
            "install the release",
        );
        for node in [1, copy, edge] {
            install(PROGRAM, &link);
            world.cluster.restart(node).unwrap();
            assert!(!world.cluster.wait_for_exit(node).unwrap().success());
            assert!(world.cluster.log(node).contains("install the release"));
            install(&next, &link);
            world.cluster.restart(node).unwrap();
            world.cluster.wait_until_serving().unwrap();
        }
        drop(stop);
        buyer.join().unwrap()
    });
    world.cluster.wait_until_agreed().unwrap();
    assert_eq!(
        (world.sales(1, "till"), level(&world)),
        (sales, format_level_max() + 1)
    );

    let (_directory, file) = backup_place();
    succeeds(&mut run_by(&next, &backup(&world, &file)));
    drop(world);
    let empty = World::without_module(options().voters(1).unfounded());
    fails(
        &mut empty.command(&["restore", &file]),
        "install the release",
    );
}

#[test]
fn an_archive_goes_on_through_an_upgrade() {
    let (directory, place) = archive_place();
    let (link, next) = (
        directory.path().join("current"),
        next_release(directory.path()),
    );
    install(PROGRAM, &link);
    let world = World::start(LocalOptions::new(&link).threads(2));
    let archive = || following(&world, &["archive", &place]);
    let buy = || drop(world.player(0, "ann").call("buy", json!(["busy"])).unwrap());
    let old = archives::start(&mut archive());
    buy();
    install(&next, &link);
    world.run(&["rolling-restart"]);
    buy();
    eventually("the old archive to hold up the upgrade", || {
        let output = world.command(&["finish-upgrade"]).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr)
            .contains("or a backup")
            .then_some(())
    });
    archives::stop(old);
    buy();
    let new = archives::start(&mut run_by(&next, &archive()));
    world.run_once_accepted(&["finish-upgrade"]);
    buy();
    archives::stop(new);
    succeeds(run_by(&next, &archive()).arg("--once"));

    let changes = program(&["changes", "till", "busy", "--backup", &place]);
    archives::assert_all_sales(&json_lines(&mut run_by(&next, &changes)), 4);
    let mut check = program(&["restore", "--check", &place]);
    assert!(succeeds(&mut run_by(&next, &check)).contains("is intact"));
    fails(&mut check, "install the release");
    fails(archive().arg("--once"), "install the release");
}

#[test]
fn a_new_world_has_no_upgrade_to_finish() {
    let directory = tempfile::tempdir().unwrap();
    let options = LocalOptions::new(next_release(directory.path()));
    let world = World::without_module(options.threads(2).voters(1));
    let status = world.cluster.admin(0).status().unwrap();
    assert_eq!(status.format_level, Some(format_level_max() + 1));
}
