//! Commands that are given a pipe in place of a file.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::json;
use tempfile::TempDir;

use crate::backups::{EndOnDrop, signal};
use crate::world::{PROGRAM, SHOP, World, fails, options, succeeds};

/// Runs lines of bash in a scratch directory. `$W` is the program, and `$NODE` a node's file.
struct Shell {
    world: World,
    directory: TempDir,
}

impl Shell {
    fn after_a_sale() -> Self {
        let shell = Self {
            world: World::start(options()),
            directory: tempfile::tempdir().unwrap(),
        };
        shell.sell("stall");
        shell
    }

    fn sell(&self, till: &str) -> u64 {
        let answer = self.world.player(0, "ann").call("buy", json!([till]));
        answer.unwrap()["offset"].as_u64().unwrap()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new("bash");
        let program = self.world.command(&[]);
        command
            .args(["-euo", "pipefail", "-c", line])
            .current_dir(&self.directory)
            .envs(
                program
                    .get_envs()
                    .filter_map(|(name, value)| Some((name, value?))),
            )
            .env("W", PROGRAM)
            .env(
                "NODE",
                self.world.cluster.node_directory(0).join("node.toml"),
            );
        command
    }

    fn run(&self, line: &str) -> String {
        succeeds(&mut self.command(line))
    }

    #[track_caller]
    fn fails(&self, line: &str, expected: &str) {
        fails(&mut self.command(line), expected)
    }
}

#[test]
fn a_backup_passes_through_any_kind_of_pipe() {
    let shell = Shell::after_a_sale();
    for line in [
        "$W backup - --config $NODE | $W restore - --check",
        "$W backup /dev/stdout --config $NODE | $W restore /dev/stdin --check",
        "$W backup - --config $NODE --keep-history | gzip >z; $W restore <(gunzip <z) --check",
        "mkfifo fifo; $W backup fifo --config $NODE & $W restore fifo --check; wait $!",
        "$W backup /dev/stdout --config $NODE >plain; $W restore - --check <plain",
        "$W backup /dev/fd/3 --config $NODE 3>third; $W restore third --check",
    ] {
        assert!(shell.run(line).contains("is intact"), "{line}");
    }
    assert_eq!(shell.run("ls"), "fifo\nplain\nthird\nz\n");
    shell.fails("$W restore z --check", "compressed");
}

#[test]
fn a_backup_that_cannot_arrive_whole_fails() {
    let shell = Shell::after_a_sale();
    let (_, unread) = std::io::pipe().unwrap();
    let mut backup = shell.command("$W backup - --config $NODE");
    fails(backup.stdout(unread), "Broken pipe");
    shell.fails("$W backup /dev/full --config $NODE", "No space");
    shell.fails("echo >used; $W backup - --config $NODE >>used", "not empty");
    shell.fails(
        "$W backup - --config $NODE 2>&1 | cat >&2",
        "would spoil it",
    );
}

#[test]
fn a_stream_that_was_cut_founds_a_world_only_at_an_offset_that_is_named() {
    let mut shell = Shell::after_a_sale();
    let offset = shell.sell("stall");
    shell.run("$W backup - --config $NODE | cat >whole");
    for command in ["export till", "changes", "changes --follow"] {
        shell.fails(
            &format!("head -c -1 whole | $W {command} --backup -"),
            "cut short",
        );
    }
    shell.fails("head -c -1 whole | $W restore - --check", "no end mark");
    shell.fails("head -c 99 whole | $W restore -", "before its image");
    let cut = "head -c -1 whole | $W restore -";
    for line in [
        "cat whole | $W restore -",
        &format!("{cut} --offset {offset}"),
    ] {
        crate::rollbacks::empty_all(&mut shell.world);
        shell.fails(cut, &format!("--offset {offset}"));
        crate::world::eventually("a voter", || shell.world.cluster.admin(0).status().ok());
        shell.run(line);
        shell.world.cluster.wait_until_serving().unwrap();
        assert_eq!(shell.world.sales(0, "stall"), 2);
    }
}

#[test]
fn a_followed_backup_in_a_pipe_shows_each_commit_as_it_comes() {
    let shell = Shell::after_a_sale();
    let start = |line, input: Stdio| {
        let mut command = shell.command(line);
        let mut child = command.stdin(input).stdout(Stdio::piped()).spawn().unwrap();
        (child.stdout.take().unwrap(), EndOnDrop(child))
    };
    let (stream, mut backup) = start(
        "exec $W backup - --follow --keep-history --config $NODE",
        Stdio::null(),
    );
    let (output, mut changes) = start("exec $W changes till --follow --backup -", stream.into());
    let mut lines = BufReader::new(output).lines().map(Result::unwrap);
    for till in ["first", "second", "third"] {
        shell.sell(till);
        assert!(lines.any(|line| line.contains(till)));
    }
    signal(&backup, "TERM");
    assert!(backup.0.wait().unwrap().success());
    assert!(changes.0.wait().unwrap().success());
}

#[test]
fn the_other_commands_take_pipes_too() {
    let shell = Shell::after_a_sale();
    std::fs::write(shell.directory.path().join("shop.wasm"), &*SHOP).unwrap();
    shell.run("cat shop.wasm | $W publish -");
    assert_eq!(
        shell.run("cat shop.wasm | $W generate rust - --out -"),
        shell.run("$W generate rust shop.wasm")
    );
    shell.run(
        "$W backup - --config $NODE | $W export till --backup - | sed s/stall/booth/ | $W import till -",
    );
    assert_eq!(shell.world.sales(0, "booth"), 1);
    assert_eq!(shell.run("ls"), "shop.wasm\n");
}

#[test]
fn a_command_that_stops_at_an_offset_does_not_break_its_pipe() {
    let shell = Shell::after_a_sale();
    let offset = shell.sell("stall");
    shell.sell("later");
    shell.run("$W backup whole --keep-history --config $NODE");
    for command in ["export till --backup", "restore --check"] {
        // The zeros stand for more of the backup than a pipe holds.
        shell.run(&format!(
            "(cat whole; head -c 4000000 /dev/zero) | $W {command} - --offset {offset}"
        ));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_backup_whose_last_bytes_are_left_in_the_pipe_is_no_success() {
    let shell = Shell {
        world: World::without_module(options()),
        directory: tempfile::tempdir().unwrap(),
    };
    use std::os::{fd::OwnedFd, unix::net::UnixStream};
    for is_read in [false, true] {
        let (pipe, sockets) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
        let ends: [(OwnedFd, OwnedFd); 2] = [
            (pipe.0.into(), pipe.1.into()),
            (sockets.0.into(), sockets.1.into()),
        ];
        for (reader, writer) in ends {
            let mut command = shell.command("exec $W backup - --config $NODE");
            let mut backup = EndOnDrop(
                command
                    .stdout(writer)
                    .stderr(Stdio::piped())
                    .spawn()
                    .unwrap(),
            );
            drop(command);
            // A world without a module fits in the pipe.
            let mut said = BufReader::new(backup.0.stderr.take().unwrap()).lines();
            assert!(said.any(|line| line.unwrap().contains("the last bytes")));
            let mut reader = std::fs::File::from(reader);
            if is_read {
                std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
            }
            drop(reader);
            assert_eq!(backup.0.wait().unwrap().success(), is_read);
        }
    }
}
