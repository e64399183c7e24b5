//! Real voters and copies that come back with too little memory for what they missed.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};
use tempfile::TempDir;
use worldkeep_admin::{LocalOptions, PublishOptions};
use worldkeep_schema::write_bytes;

use crate::guild::build;
use crate::host_limits::leave_room;
use crate::world::{PROGRAM, World, eventually};

const VOTER: usize = 2;
const COPY: usize = 3;
/// What the threads of a node with one session thread take of a limit on data.
const THREADS_MIB: u64 = 132;

/// A world in which one node is away, and has seen all that was done so far.
struct Field {
    world: World,
    small: usize,
    has_hard_limit: bool,
    has_true_setting: bool,
    _script: TempDir,
}

impl Field {
    fn new(small: usize, table: &str, rows: u32) -> Self {
        let script = tempfile::tempdir().unwrap();
        let program = script.path().join("limited");
        let text = format!(
            "#!/bin/sh\nfor it; do [ -e \"$it.kib\" ] && ulimit -S -d $(cat \"$it.kib\"); done\n\
             exec '{PROGRAM}' \"$@\"\n"
        );
        fs::write(&program, text).unwrap();
        fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
        let options = LocalOptions::new(program).threads(1);
        let module = build("field");
        let options = options.copies(usize::from(small == COPY));
        let world = World::without_module(options.configure(|_, it| it.memory_mib = Some(4096)));
        (world.cluster.admin(0).publish(&module, Default::default())).unwrap();
        let mut field = Field {
            world,
            small,
            has_hard_limit: true,
            has_true_setting: true,
            _script: script,
        };
        let step = if table == "sign" { 200 } else { 5000 };
        for first in (0..rows).step_by(step) {
            field.call("fill", json!([table, first, step]));
        }
        field.world.cluster.wait_until_agreed().unwrap();
        field.world.cluster.kill(small);
        field.world.cluster.primary().unwrap();
        field
    }

    fn call(&self, name: &str, arguments: Value) {
        // A busy machine can make a call miss its deadline.
        eventually(name, || {
            let answer = self.world.cluster.admin(0).call(name, arguments.clone());
            (answer.ok()?["outcome"] == "committed").then_some(())
        });
    }

    fn seeded(small: usize, seeds: u32) -> Self {
        let field = Field::new(small, "tile", 0);
        field.call("order_seeds", json!([seeds]));
        field.published()
    }

    fn published(self) -> Self {
        self.with_module(&build("field-next"))
    }

    fn with_module(self, module: &[u8]) -> Self {
        let names = "fill read_signs tree";
        let options = PublishOptions {
            consent: names.split(' ').map(|it| format!("clients:{it}")).collect(),
            dry_run: false,
        };
        let admin = self.world.cluster.admin(0);
        admin.publish(module, options).unwrap();
        self
    }

    /// Stops all voters, and starts them with this setting and this limit on data.
    fn move_all(&mut self, setting_mib: Option<u64>, data_mib: u64) {
        let cluster = &mut self.world.cluster;
        (0..3).for_each(|node| cluster.kill(node));
        for node in 0..3 {
            cluster.config_mut(node).memory_mib = setting_mib;
            let file = cluster.node_directory(node).join("node.toml.kib");
            fs::write(file, (data_mib << 10).to_string()).unwrap();
            cluster.restart(node).unwrap();
        }
        eventually("the lower limit", || {
            let status = cluster.admin(0).status().ok()?;
            (1..512 << 20)
                .contains(&status.world_bytes_max)
                .then_some(())
        });
        cluster.wait_until_compiled().unwrap();
    }

    /// Starts the small node with this much memory. Returns whether it serves.
    fn start(&mut self, mib: u64) -> bool {
        let (cluster, node) = (&mut self.world.cluster, self.small);
        if self.has_true_setting {
            cluster.config_mut(node).memory_mib = Some(mib);
        }
        if self.has_hard_limit {
            let file = cluster.node_directory(node).join("node.toml.kib");
            fs::write(file, ((mib + THREADS_MIB) << 10).to_string()).unwrap();
        }
        let (logged, goal) = (cluster.log(node).len(), cluster.admin(0).status().unwrap());
        cluster.restart(node).unwrap();
        let serves = eventually("the node to serve or to give up", || {
            if let Err(error) = cluster.check_running() {
                panic!("with {mib} MiB: {error}");
            }
            let status = cluster.admin(node).status().ok()?;
            let waits = (status.waiting_for).is_some_and(|it| it.starts_with("more memory"))
                && cluster.log(node)[logged..].contains("waits for more memory");
            (waits || status.serving && status.offset >= goal.offset).then_some(!waits)
        });
        let peak = peak_mib(cluster.pid(node).unwrap());
        assert!(peak <= mib, "it took {peak} of {mib} MiB");
        serves
    }

    /// Gives the small node ever more memory. It must wait at first, and in the end have all.
    fn grow_until_it_serves(mut self) {
        let mut mib = 96;
        assert!(!self.start(mib));
        let status = self.world.command(&["status"]).output().unwrap().stdout;
        let status = String::from_utf8(status).unwrap();
        for words in ["4096 MiB are sure to be enough", "voter needs at least"] {
            assert!(status.contains(words), "{status}");
        }
        self.call("order_seeds", json!([0]));
        loop {
            mib += mib / 3;
            assert!(mib < 1024, "it still waits");
            if self.start(mib) {
                break;
            }
        }
        self.world.cluster.wait_until_agreed().unwrap();
    }
}

/// The most that a process has held, without the pages of its program.
fn peak_mib(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kib = |name| -> u64 {
        let line = status.lines().find_map(|it| it.strip_prefix(name)).unwrap();
        line.trim_end_matches("kB").trim().parse().unwrap()
    };
    (kib("VmHWM:") - kib("RssFile:")) >> 10
}

#[test]
fn a_voter_that_missed_a_hook_with_many_rows_waits() {
    Field::seeded(VOTER, 1_000_000).grow_until_it_serves();
}

#[test]
fn a_copy_that_missed_a_hook_with_many_rows_waits() {
    Field::seeded(COPY, 1_000_000).grow_until_it_serves();
}

#[test]
fn a_voter_that_missed_new_indexes_waits() {
    (Field::new(VOTER, "tile", 500_000).published()).grow_until_it_serves();
}

#[test]
fn a_voter_that_missed_a_wider_column_waits() {
    (Field::new(VOTER, "stone", 500_000).published()).grow_until_it_serves();
}

#[test]
fn a_voter_that_missed_a_conversion_waits() {
    (Field::new(VOTER, "tree", 300_000).published()).grow_until_it_serves();
}

#[test]
fn a_voter_that_missed_a_large_transaction_waits() {
    let field = Field::new(VOTER, "sign", 20_000);
    field.call("read_signs", json!([20_000]));
    field.grow_until_it_serves();
}

#[test]
fn a_voter_that_missed_a_large_module_waits() {
    let mut module = build("field-next");
    // A custom section with an empty name.
    module.push(0);
    write_bytes(&mut module, &vec![0; 24 << 20]);
    (Field::new(VOTER, "tile", 0).with_module(&module)).grow_until_it_serves();
}

#[test]
fn a_voter_that_fetches_a_checkpoint_with_new_indexes_waits() {
    let mut field = Field::new(VOTER, "tile", 500_000).published();
    assert!(field.start(4096));
    field.world.run(&["purge"]);
    field.world.cluster.kill(VOTER);
    fs::remove_dir_all(field.world.cluster.node_directory(VOTER).join("data")).unwrap();
    field.grow_until_it_serves();
}

#[test]
fn a_voter_keeps_to_its_setting_on_a_larger_machine() {
    let mut field = Field::seeded(VOTER, 1_000_000);
    field.has_hard_limit = false;
    field.grow_until_it_serves();
}

#[test]
fn all_voters_move_to_smaller_machines_that_can_replay_a_large_hook() {
    let mut field = Field::seeded(VOTER, 1_000_000);
    field.move_all(None, 512 + THREADS_MIB);
    field.call("order_seeds", json!([0]));
    field.world.cluster.wait_until_agreed().unwrap();
}

#[test]
fn voters_whose_setting_overstates_their_memory_apply_what_the_writer_accepts() {
    let mut field = Field::new(VOTER, "sign", 20_000);
    field.move_all(Some(400), 400);
    field.call("read_signs", json!([20_000]));
    field.call("order_seeds", json!([0]));
    field.world.cluster.wait_until_agreed().unwrap();
}

#[test]
fn a_voter_whose_setting_overstates_its_memory_outlives_a_large_transaction_that_it_missed() {
    let mut field = Field::new(VOTER, "sign", 20_000);
    field.call("read_signs", json!([20_000]));
    field.has_true_setting = false;
    assert!(!field.start(96));
    field.call("order_seeds", json!([0]));
    // It tries again by itself, and needs no more than a higher limit by then.
    leave_room(&field.world, VOTER, "VmData:", 1 << 30);
    eventually("its next try", || {
        let status = field.world.cluster.admin(VOTER).status().ok()?;
        status.serving.then_some(())
    });
    field.world.cluster.wait_until_agreed().unwrap();
}
