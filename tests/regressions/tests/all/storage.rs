//! Reports of damaged logs and full disks, on real files.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use serde_json::json;
use worldkeep_admin::{LocalCluster, LocalOptions};

use crate::world::{GOLD, SECOND, bank, commit, eventually, rows};

#[test]
fn recovery_replays_a_migration_and_repairs_damage_from_a_replica() {
    let mut cluster = bank(LocalOptions::for_tests());
    let admin = cluster.admin(0);
    commit(&admin, "pay", json!([0, 1, 5]));
    admin.publish(&SECOND, Default::default()).unwrap();
    commit(&admin, "open", json!([2, 7]));
    cluster.wait_until_agreed().unwrap();
    let accounts = rows(&admin, "account");

    (0..3).for_each(|node| cluster.kill(node));
    let segment = cluster.node_directory(1).join("data/log-000000000001");
    let mut bytes = std::fs::read(&segment).unwrap();
    let used = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    bytes[used / 3] ^= 1;
    std::fs::write(&segment, bytes).unwrap();
    (0..3).for_each(|node| cluster.restart(node).unwrap());

    cluster.wait_until_agreed().unwrap();
    for node in 0..3 {
        assert_eq!(rows(&cluster.admin(node), "account"), accounts);
    }
    assert!(cluster.log(1).contains("log-000000000001"));
    let paid = commit(&cluster.admin(1), "pay", json!([0, 2, 1]));
    assert_eq!(paid["value"], 8);
}

#[test]
fn writes_are_refused_before_the_disk_fills_and_a_full_one_loses_nothing() {
    let Some(disk) = SmallDisk::mount() else {
        return eprintln!("SKIPPED: this system lets no test mount a file system of its own");
    };
    let root = disk.root.clone();
    let mut cluster = bank(LocalOptions::for_tests().configure(move |node, config| {
        config.data = Some(root.join(format!("voter{node}")));
    }));
    let (admin, mut paid) = (cluster.admin(0), 0);
    let mut pay = |expected: &str| {
        eventually(expected, || {
            let answer = admin.call("pay", json!([0, 1, 1])).unwrap();
            paid += i64::from(answer["outcome"] == "committed");
            answer["outcome"] == expected || answer["code"] == expected
        });
        GOLD + paid
    };
    let balance = |cluster: &LocalCluster| rows(&cluster.admin(0), "account")[1]["gold"].take();

    let ballast = disk.root.join("ballast");
    assert!(!fill(&ballast, 96));
    let before = pay("disk_full");
    let refused_at = Instant::now();
    assert_eq!(balance(&cluster), before, "reads go on");
    // Each voter looks at its disk on its own schedule, and the first to notice may be the primary.
    let is_low = |node| cluster.admin(node).status().unwrap().disk_low;
    assert!((0..3).any(is_low));
    eventually("every voter reports its disk", || (0..3).all(is_low));
    let lag = refused_at.elapsed();
    assert!(lag.as_secs() < 2, "each looks once a second, not {lag:?}");
    let complaint = status_complaint(&cluster, [0, 1, 2]).unwrap();
    assert!(complaint.contains("disks are full"), "{complaint}");
    eventually("readiness, for reads", || {
        admin.get_bytes("/readable").is_ok()
    });

    // With no byte left, a voter that restarts must come back too.
    assert!(fill(&ballast, usize::MAX));
    cluster.restart(1).unwrap();
    cluster.wait_until_agreed().unwrap();
    assert_eq!(pay("disk_full"), before);

    std::fs::remove_file(&ballast).unwrap();
    assert_eq!(pay("committed"), before + 1);
    eventually("a good status", || {
        status_complaint(&cluster, [0, 1, 2]).is_none()
    });
    (0..3).for_each(|node| cluster.restart(node).unwrap());
    cluster.wait_until_agreed().unwrap();
    assert_eq!(balance(&cluster), before + 1);
}

#[test]
fn the_status_of_any_one_node_shows_that_full_disks_refuse_calls() {
    let Some(disk) = SmallDisk::mount() else {
        return eprintln!("SKIPPED: this system lets no test mount a file system of its own");
    };
    let (root, options) = (disk.root.clone(), LocalOptions::for_tests().edges(1));
    // The third voter keeps its room, and the edge has no disk.
    let cluster = bank(options.configure(move |node, config| {
        if node < 2 {
            config.data = Some(root.join(format!("voter{node}")));
        }
    }));
    let ballast = disk.root.join("ballast");
    assert!(fill(&ballast, usize::MAX));
    for node in 0..4 {
        eventually("a complaint", || {
            status_complaint(&cluster, [node]).is_some_and(|it| it.contains("disks are full"))
        });
        eventually("reads", || {
            cluster.admin(node).get_bytes("/readable").is_ok()
        });
        eventually("a node that says why it is not ready", || {
            let ready = cluster.admin(node).get_bytes("/ready");
            ready.is_err_and(|it| it.to_string().contains("disks are full"))
        });
    }
    std::fs::remove_file(&ballast).unwrap();
    for node in 0..4 {
        eventually("a good status", || {
            status_complaint(&cluster, [node]).is_none()
        });
    }
}

/// What `worldkeep status` says of these nodes, if it fails.
fn status_complaint<const N: usize>(cluster: &LocalCluster, nodes: [usize; N]) -> Option<String> {
    let urls = nodes.map(|node| cluster.admin(node).url().to_owned());
    let mut command = Command::new(worldkeep_admin::workspace_binary());
    command.args(["status", "--node", &urls.join(","), "--keys"]);
    let output = command.arg(cluster.keys()).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

/// Appends to `file`, and returns whether the disk ran out.
fn fill(file: &Path, mebibytes: usize) -> bool {
    let file = File::options().create(true).append(true).open(file);
    let (mut file, block) = (file.unwrap(), vec![1; 1 << 20]);
    let written = (0..mebibytes).try_for_each(|_| file.write_all(&block));
    written.is_err_and(|error| error.kind() == ErrorKind::StorageFull)
}

/// 320 MiB of memory, mounted in a namespace that only one process holds, so it ends with the test.
struct SmallDisk {
    root: PathBuf,
    holder: Child,
    _mount_point: tempfile::TempDir,
}

impl SmallDisk {
    fn mount() -> Option<Self> {
        let mount_point = tempfile::tempdir().unwrap();
        let holder = Command::new("unshare")
            .args(["--user", "--map-root-user", "--mount", "sh", "-c"])
            .arg(r#"mount -t tmpfs -o size=320m tmpfs "$0" && echo mounted && exec cat"#)
            .arg(mount_point.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .ok()?;
        let mut disk = SmallDisk {
            root: format!("/proc/{}/root{}", holder.id(), mount_point.path().display()).into(),
            holder,
            _mount_point: mount_point,
        };
        let said = BufReader::new(disk.holder.stdout.take()?).lines().next()?;
        (said.ok()? == "mounted").then_some(disk)
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        // Closes its standard input first.
        _ = self.holder.wait();
    }
}
