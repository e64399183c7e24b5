//! A disk serves one world, whichever of its files a start finds missing or cannot read.

use std::collections::BTreeMap;

use worldkeep_cluster::Command;
use worldkeep_log::{Disk, DiskFile, MemoryDisk};

use crate::copies::{COPIES, with_copies};
use crate::harness::{Cluster, WORLD, ms};
use crate::promotion::{NEW, assert_stop, lose_region, promote, remove_later_checkpoints};
use crate::read_errors::start_blind;

/// Copy 5 was promoted alone and has confirmed a call. It is down, and the old voters serve again.
fn beside_the_old_world() -> Cluster {
    let mut cluster = with_copies(24, Default::default(), &[1, 2, 3]);
    cluster.run(ms(100));
    lose_region(&mut cluster);
    let old_referee = cluster.referee.clone();
    promote(&mut cluster, NEW, &[5]);
    cluster.settle();
    cluster.round_trip(5);
    COPIES.into_iter().for_each(|name| cluster.kill(name));
    let new_referee = std::mem::replace(&mut cluster.referee, old_referee);
    cluster.referees.insert(NEW, new_referee);
    (1..=3).for_each(|voter| cluster.start(voter));
    cluster.run(ms(10_000));
    cluster
}

/// The referee requires every record of the new world.
fn assert_world_is_kept(mut cluster: Cluster) {
    (1..=3).for_each(|voter| cluster.machine(voter).may_stop = true);
    cluster.start(5);
    let world = cluster.status(5).world;
    assert_eq!(world, Some(NEW), "its own world is erased");
    assert_stop(&mut cluster, &[1, 2, 3]);
    cluster.referee = cluster.referees.remove(&NEW).unwrap();
    cluster.settle();
    cluster.round_trip(5);
}

#[test]
fn a_promoted_voter_that_can_read_nothing_at_one_start_keeps_its_world() {
    let mut cluster = beside_the_old_world();
    start_blind(&mut cluster, 5);
    assert_world_is_kept(cluster);
}

#[test]
fn a_promoted_voter_keeps_its_world_whichever_files_it_cannot_read() {
    assert_world_is_kept_whichever_files_are_unreadable(|_| {});
}

#[test]
fn a_promoted_disk_of_an_earlier_release_keeps_its_world_whichever_files_it_cannot_read() {
    assert_world_is_kept_whichever_files_are_unreadable(remove_mark);
}

/// Leaves voter 5's disk as release 0.4.0 would.
fn remove_mark(cluster: &mut Cluster) {
    let disk = &cluster.machine(5).disk;
    disk.remove(&format!("world-{}", "02".repeat(16))).unwrap();
}

fn assert_world_is_kept_whichever_files_are_unreadable(prepare: impl Fn(&mut Cluster)) {
    for has_new_checkpoint in [false, true] {
        let mut chosen = 1;
        loop {
            let mut cluster = beside_the_old_world();
            prepare(&mut cluster);
            if !has_new_checkpoint {
                remove_later_checkpoints(&mut cluster, 5);
            }
            let disk = cluster.machine(5).disk.clone();
            let names = disk.list().unwrap();
            if chosen >> names.len() > 0 {
                break;
            }
            for (_, name) in (names.iter().enumerate()).filter(|(bit, _)| chosen >> bit & 1 == 1) {
                println!("files {chosen:b}: {name} cannot be read");
                disk.make_unreadable(name, 0);
            }
            (1..=3).for_each(|voter| cluster.machine(voter).may_stop = true);
            cluster.start(5);
            disk.heal_reads();
            cluster.run(ms(4_000));
            cluster.kill(5);
            assert_world_is_kept(cluster);
            chosen += 1;
        }
    }
}

#[test]
fn a_disk_of_an_earlier_release_that_can_read_nothing_takes_no_world() {
    let mut cluster = beside_the_old_world();
    remove_mark(&mut cluster);
    start_blind(&mut cluster, 5);
    assert_world_is_kept(cluster);
}

type Files = BTreeMap<String, Vec<u8>>;

pub fn files_of(disk: &MemoryDisk) -> Files {
    let mut files = Files::new();
    for name in disk.list().unwrap() {
        disk.tamper(&name, |it| _ = files.insert(name.clone(), it.clone()));
    }
    files
}

pub fn put(disk: &MemoryDisk, name: &str, content: &[u8]) {
    let file = disk.create(name).unwrap();
    file.write(0, content).and_then(|()| file.sync()).unwrap();
    disk.sync_directory().unwrap();
}

/// Voter 5 starts twice beside the old voters, while some of its files are missing and others unreadable.
fn survive_two_starts(mut cluster: Cluster, missing: u32, unreadable: u32) {
    let disk = cluster.machine(5).disk.clone();
    let files = files_of(&disk);
    let chosen = |bits: u32| {
        (0..)
            .zip(&files)
            .filter(move |(bit, _)| bits >> bit & 1 == 1)
    };
    for (_, (name, _)) in chosen(missing) {
        println!("{name} is missing");
        disk.remove(name).unwrap();
    }
    let left = files_of(&disk);
    (1..=3).for_each(|voter| cluster.machine(voter).may_stop = true);
    for _ in 0..2 {
        for (_, (name, _)) in chosen(unreadable & !missing) {
            println!("{name} cannot be read");
            disk.make_unreadable(name, 0);
        }
        cluster.start(5);
        disk.heal_reads();
        cluster.run(ms(2_000));
        let knows_world = cluster.status(5).world == Some(NEW);
        cluster.kill(5);
        // The last release knows no mark, and would go by whatever else was written.
        assert!(
            knows_world || files_of(&disk) == left,
            "it has written to a disk whose world it does not know"
        );
    }
    let written = files_of(&disk);
    chosen(missing).for_each(|(_, (name, content))| put(&disk, name, content));
    cluster.start(5);
    assert_eq!(cluster.status(5).world, Some(NEW));
    assert_stop(&mut cluster, &[1, 2, 3]);
    // It cannot know that all is back if one of its own files has been replaced. The referee still requires every record.
    if chosen(missing).any(|(_, (name, _))| written.contains_key(name)) {
        _ = cluster.command(5, Command::AcceptLoss);
    }
    cluster.referee = cluster.referees.remove(&NEW).unwrap();
    cluster.settle();
    cluster.round_trip(5);
}

fn assert_world_is_kept_whichever_files_are_missing(is_marked: bool, has_new_checkpoint: bool) {
    let prepare = || {
        let mut cluster = beside_the_old_world();
        if !is_marked {
            remove_mark(&mut cluster);
        }
        if !has_new_checkpoint {
            remove_later_checkpoints(&mut cluster, 5);
        }
        cluster
    };
    let all = (1 << prepare().machine(5).disk.list().unwrap().len()) - 1;
    let mut rng = fastrand::Rng::with_seed(1);
    // Without any file, it is simply an empty disk.
    for missing in 0..all {
        for unreadable in [0, all, rng.u32(..all)] {
            println!("missing {missing:b}, unreadable {unreadable:b}");
            survive_two_starts(prepare(), missing, unreadable);
        }
    }
}

#[test]
fn a_promoted_voter_keeps_its_world_whichever_files_are_missing() {
    assert_world_is_kept_whichever_files_are_missing(true, true);
}

#[test]
fn a_promoted_voter_with_no_checkpoint_of_its_world_keeps_it_whichever_files_are_missing() {
    assert_world_is_kept_whichever_files_are_missing(true, false);
}

#[test]
fn a_promoted_disk_of_an_earlier_release_keeps_its_world_whichever_files_are_missing() {
    assert_world_is_kept_whichever_files_are_missing(false, true);
    assert_world_is_kept_whichever_files_are_missing(false, false);
}

fn marks(disk: &MemoryDisk) -> Vec<String> {
    let mut names = disk.list().unwrap();
    names.retain(|it| it.starts_with("world-"));
    names
}

/// A snapshot that is copied over a directory leaves the mark that was there.
#[test]
fn a_disk_with_two_marks_goes_by_neither() {
    let mut cluster = beside_the_old_world();
    remove_later_checkpoints(&mut cluster, 5);
    let disk = cluster.machine(5).disk.clone();
    put(&disk, &format!("world-{WORLD}"), &[]);
    start_blind(&mut cluster, 5);
    assert_world_is_kept(cluster);
    assert_eq!(marks(&disk), [format!("world-{NEW}")]);
}

#[test]
fn a_directory_that_is_deleted_under_a_running_voter_gets_its_mark_again() {
    let mut cluster = Cluster::new(1, Default::default(), 0);
    let disk = cluster.machine(1).disk.clone();
    (disk.list().unwrap().iter()).for_each(|name| disk.remove(name).unwrap());
    cluster.run_loaded(ms(3_000));
    assert_eq!(marks(&disk), [format!("world-{WORLD}")]);
}

#[test]
fn a_copy_that_has_never_held_a_world_joins_though_it_has_lost_its_log() {
    let mut cluster = with_copies(1, Default::default(), &[1, 2, 3]);
    cluster.isolate(5);
    crate::absence::restart_from(&mut cluster, 5, MemoryDisk::default());
    cluster.kill(5);
    cluster.machine(5).disk.remove("log-000000000001").unwrap();
    cluster.network.cuts.clear();
    cluster.start(5);
    cluster.settle();
    assert_eq!(marks(&cluster.machine(5).disk), [format!("world-{WORLD}")]);
}

/// The copy went back to release 0.4.0 before it was promoted, or its files were put back over a directory that had
/// joined the old world meanwhile.
#[test]
fn a_promoted_voter_keeps_its_world_though_its_mark_names_the_earlier_one() {
    assert_world_is_kept_whichever_files_are_unreadable(|cluster| {
        remove_mark(cluster);
        let name = format!("world-{WORLD}");
        let of_copy = files_of(
            &with_copies(24, Default::default(), &[1, 2, 3])
                .machine(5)
                .disk,
        );
        put(&cluster.machine(5).disk, &name, &of_copy[&name]);
    });
}

#[test]
fn a_copy_or_the_spare_repairs_itself_though_it_has_lost_its_mark_and_another_file() {
    for is_spare in [false, true] {
        for prefix in ["log-", "checkpoint-"] {
            let (mut cluster, name) = match is_spare {
                true => (crate::spare::with_spare(1, Default::default()), 4),
                false => (with_copies(1, Default::default(), &[1, 2, 3]), 5),
            };
            cluster.run_loaded(ms(300));
            cluster.kill(name);
            let disk = cluster.machine(name).disk.clone();
            for file in disk.list().unwrap() {
                if file.starts_with(prefix) || file.starts_with("world-") {
                    disk.remove(&file).unwrap();
                }
            }
            cluster.start(name);
            cluster.settle();
        }
    }
}

#[test]
fn a_copy_repairs_itself_whichever_of_its_files_are_spoiled_together() {
    for is_promoted in [false, true] {
        for chosen in 1..8 {
            let mut cluster = with_copies(1, Default::default(), &[1, 2, 3]);
            cluster.run(ms(100));
            if is_promoted {
                lose_region(&mut cluster);
                promote(&mut cluster, NEW, &[5]);
                cluster.settle();
            }
            cluster.run(ms(500));
            cluster.cut_power(6);
            let disk = cluster.machine(6).disk.clone();
            let names = disk.list().unwrap();
            let newest = names
                .iter()
                .rfind(|it| it.starts_with("checkpoint-"))
                .unwrap();
            for (bit, prefix) in ["log-", "world-", newest].into_iter().enumerate() {
                for name in names
                    .iter()
                    .filter(|it| it.starts_with(prefix) && chosen >> bit & 1 == 1)
                {
                    println!("{name} is spoiled");
                    disk.tamper(name, |it| it.fill(1));
                }
            }
            cluster.start(6);
            cluster.settle();
        }
    }
}

#[test]
fn an_empty_node_joins_once_there_is_room_however_little_there_was_at_its_first_start() {
    for (name, room) in [3, 5]
        .into_iter()
        .flat_map(|it| (0..12).map(move |step| (it, 500 * step)))
    {
        let mut cluster = with_copies(1, Default::default(), &[1, 2, 3]);
        let disk = MemoryDisk::default();
        disk.set_capacity(Some(room));
        crate::absence::restart_from(&mut cluster, name, disk.clone());
        cluster.run(ms(3_000));
        cluster.kill(name);
        disk.set_capacity(None);
        cluster.start(name);
        cluster.settle();
    }
}
