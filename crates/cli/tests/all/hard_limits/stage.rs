//! Three limited voters with a nearly full world, and what loads need of them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use worldkeep_admin::LocalOptions;
use worldkeep_config::Encryption;

use super::setting;
use crate::guild::build;
use crate::world::{PROGRAM, World, eventually};

pub const VOTERS: usize = 3;
/// Each has ten wares of 1,000 bytes.
pub const ZONES: u32 = 300;

pub struct Stage {
    pub world: World,
    /// Of each voter.
    pub mib: u64,
    pub primary: usize,
    /// When the loads stop.
    pub end: Instant,
    _script: TempDir,
}

impl Stage {
    /// A limit on data also changes the allocator. Without one, only the test watches the setting.
    pub fn new(mib: u64, threads: usize, has_ulimit: bool) -> Self {
        Self::of(mib, threads, has_ulimit, None)
    }

    /// Its connections take over twice the memory.
    pub fn with_tls(mib: u64, threads: usize) -> Self {
        Self::of(mib, threads, false, Some(Encryption::On))
    }

    fn of(mib: u64, threads: usize, has_ulimit: bool, tls: Option<Encryption>) -> Self {
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        // As docs/guide/memory.md counts the threads' stacks.
        let limit = match has_ulimit {
            true => format!("ulimit -d {}", (mib + 110 + 22 * threads as u64) << 10),
            false => String::new(),
        };
        let script = tempfile::tempdir().unwrap();
        let path = script.path().join("limited");
        let program = setting::<String>("MIX_PROGRAM").unwrap_or(PROGRAM.into());
        let text = format!("#!/bin/sh\n{limit}\nexec '{program}' \"$@\"\n");
        fs::write(&path, text).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        let (module, options) = (build("bazaar"), LocalOptions::new(path).threads(threads));
        let world = World::without_module(options.configure(move |_, it| {
            (it.memory_mib, it.clients.tls) = (Some(mib), tls.unwrap_or(it.clients.tls));
        }));
        (world.cluster.admin(0).publish(&module, Default::default())).unwrap();
        Stage {
            world,
            mib,
            primary: 0,
            end: Instant::now(),
            _script: script,
        }
    }

    /// Leaves the world three quarters full, so that small tables can still grow.
    pub fn fill(&mut self) {
        let status = self.world.cluster.admin(0).status().unwrap();
        self.grow_to(status.world_bytes_max / 4 * 3);
        self.world.cluster.wait_until_agreed().unwrap();
        self.primary = self.world.cluster.primary().unwrap();
    }

    pub fn grow_to(&self, world_bytes: u64) {
        for first in (0..10 * ZONES).step_by(500) {
            self.commit("stock", json!([first, 500, 1000]));
        }
        for first in (0..100_000.min(self.mib * 400)).step_by(5000) {
            self.commit("enlist", json!([first, 5000]));
        }
        for first in (0..).step_by(1000) {
            let status = self.world.cluster.admin(0).status().unwrap();
            if status.world_bytes > world_bytes {
                break;
            }
            self.commit("weigh_down", json!([first, 1000, 1000]));
        }
    }

    pub fn commit(&self, call: &str, arguments: Value) {
        // A busy machine can make a call miss its deadline.
        eventually(call, || {
            let answer = self.world.cluster.admin(0).call(call, arguments.clone());
            (answer.ok()?["outcome"] == "committed").then_some(())
        });
    }

    pub fn goes_on(&self) -> bool {
        Instant::now() < self.end
    }

    /// What each voter has in memory, apart from files, which the kernel can drop.
    pub fn held_mib(&self) -> [u64; VOTERS] {
        std::array::from_fn(|node| {
            let status = fs::read_to_string(self.directory_in_proc(node) + "/status");
            let status = status.unwrap_or_default();
            let line = status.lines().find_map(|it| it.strip_prefix("RssAnon:"));
            line.map_or(0, |it| it.trim_end_matches("kB").trim().parse().unwrap()) >> 10
        })
    }

    /// Stops one thread of a voter for a time, as long work or a hanging disk does.
    pub fn stall(&self, node: usize, thread: &str, time: Duration) {
        let tasks = fs::read_dir(self.directory_in_proc(node) + "/task");
        let has_name = |task: &fs::DirEntry| {
            fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.trim() == thread)
        };
        // A voter that has died fails the test at its end.
        let Some(task) = tasks.into_iter().flatten().flatten().find(has_name) else {
            return std::thread::sleep(time);
        };
        let id: libc::pid_t = task.file_name().to_str().unwrap().parse().unwrap();
        // SAFETY: none of these calls is given memory to read or write.
        unsafe {
            let is_seized = libc::ptrace(libc::PTRACE_SEIZE, id, 0usize, 0usize) == 0;
            assert!(is_seized, "ptrace: {}", std::io::Error::last_os_error());
            libc::ptrace(libc::PTRACE_INTERRUPT, id, 0usize, 0usize);
            libc::waitpid(id, null_mut(), libc::__WALL);
            std::thread::sleep(time);
            // A thread whose process has died must be reaped by its tracer.
            if libc::ptrace(libc::PTRACE_DETACH, id, 0usize, 0usize) != 0 {
                libc::waitpid(id, null_mut(), libc::__WALL);
            }
        }
    }

    fn directory_in_proc(&self, node: usize) -> String {
        format!("/proc/{}", self.world.cluster.pid(node).unwrap())
    }
}
