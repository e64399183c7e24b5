//! What a backup asks of an edge, and purging the voters' disks. All times are simulated.

use worldkeep_cluster::{Command, Event, Tuning};
use worldkeep_log::Disk;

use crate::harness::{Cluster, FIRST_EDGE, ms, tiny};

const TOKEN: u64 = u64::MAX;

/// Returns the index that was durable when the edge was asked.
fn ask_to_catch_up(cluster: &mut Cluster) -> u64 {
    cluster.replies.remove(&TOKEN);
    cluster.process(FIRST_EDGE).replica.catch_up(TOKEN);
    let voters = cluster.up().into_iter().filter(|name| *name < FIRST_EDGE);
    voters
        .map(|voter| cluster.status(voter).durable)
        .max()
        .unwrap()
}

#[test]
fn an_edge_has_caught_up_only_once_it_has_all_that_was_durable() {
    for seed in 0..30 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 1);
        let [primary, standby, _] = cluster.roles();
        // One voter's log is short, and the edge's news is old.
        cluster.isolate(standby);
        cluster.isolate(FIRST_EDGE);
        cluster.run_loaded(ms(300));
        let durable = ask_to_catch_up(&mut cluster);
        assert!(cluster.status(FIRST_EDGE).released < durable);
        if seed % 2 == 0 {
            cluster.pause(primary, cluster.now + ms(2_000));
        }
        cluster.network.cuts.clear();
        cluster.network.loss = 0.1;
        cluster.run_until(ms(20_000), "the reply", |cluster| {
            cluster.replies.contains_key(&TOKEN)
        });
        assert!(
            cluster.status(FIRST_EDGE).released >= durable,
            "seed {seed}"
        );
    }
}

#[test]
fn one_voter_alone_cannot_tell_an_edge_that_it_has_caught_up() {
    let mut cluster = Cluster::new(1, Tuning::default(), 1);
    let [primary, standby, other] = cluster.roles();
    for voter in [primary, standby] {
        cluster
            .network
            .cuts
            .extend([(voter, FIRST_EDGE), (voter, other), (other, voter)]);
    }
    cluster.run_loaded(ms(100));
    ask_to_catch_up(&mut cluster);
    cluster.run(ms(5_000));
    assert!(!cluster.replies.contains_key(&TOKEN));
}

#[test]
fn a_backup_catches_up_over_a_link_on_which_one_message_takes_a_second() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    let [primary, ..] = cluster.roles();
    for _ in 0..100 {
        cluster.submit(primary, 20_000);
        cluster.run(ms(5));
    }
    cluster.settle();
    cluster.network.bytes_per_second = Some(250_000);
    cluster.start(FIRST_EDGE);
    let durable = ask_to_catch_up(&mut cluster);
    // The link needs 8 s for one copy of the log.
    cluster.run_until(ms(12_000), "the reply", |cluster| {
        cluster.replies.contains_key(&TOKEN)
    });
    assert!(cluster.status(FIRST_EDGE).released >= durable);
}

#[test]
fn a_backup_that_is_slower_than_the_log_has_caught_up_with_an_image_past_its_goal() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run_loaded(ms(1_000));
        cluster.network.separate(&[FIRST_EDGE], &[1, 2, 3], ms(40));
        cluster.start(FIRST_EDGE);
        let durable = ask_to_catch_up(&mut cluster);
        // Soon after each image it is held up until the voters have pruned what follows.
        for _ in 0..3 {
            let images = cluster.status(FIRST_EDGE).counters.restores;
            let is_loaded = |cluster: &mut Cluster| {
                let status = cluster.status(FIRST_EDGE);
                status.counters.restores > images && status.released > 0
            };
            for _ in 0..5_000 {
                if !is_loaded(&mut cluster) && !cluster.replies.contains_key(&TOKEN) {
                    cluster.submit(1, 10);
                    cluster.run(ms(2));
                }
            }
            let [primary, ..] = cluster.roles();
            cluster.pause(FIRST_EDGE, cluster.now + ms(2_000));
            for _ in 0..200 {
                cluster.submit(primary, 2_000);
                cluster.run(ms(10));
            }
        }
        assert!(cluster.replies.contains_key(&TOKEN), "seed {seed}");
        let reached = cluster.status(FIRST_EDGE).log_end.index;
        assert!(reached >= durable, "seed {seed}");
    }
}

#[test]
fn a_purge_ends_in_a_quiet_world_though_its_segment_ended_with_entries_that_never_commit() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    cluster.run_loaded(ms(200));
    cluster.settle();
    let [primary, ..] = cluster.roles();
    cluster.isolate(primary);
    for _ in 0..20 {
        cluster.submit(primary, 10);
        cluster.run(ms(2));
    }
    cluster.process(primary).unconfirmed.clear();
    let (disk, ended_at) = (
        cluster.machine(primary).disk.clone(),
        cluster.status(primary).log_end,
    );
    let segments =
        || Vec::from_iter((disk.list().unwrap().into_iter()).filter(|it| it.starts_with("log-")));
    let first = segments().into_iter().min().unwrap();
    let (token, command) = (TOKEN, Command::Purge);
    cluster.inject(primary, Event::Command { token, command });
    cluster.run(ms(3_000));
    cluster.network.cuts.clear();
    cluster.run_until(ms(20_000), "the reply", |cluster| {
        cluster.replies.contains_key(&TOKEN)
    });
    assert_eq!(cluster.replies[&TOKEN], Ok(()));
    assert!(cluster.status(primary).log_end.index < ended_at.index);
    assert!(!segments().contains(&first));
    cluster.cut_power(primary);
    cluster.start(primary);
    cluster.settle();
}

#[test]
fn an_edge_can_start_from_the_oldest_checkpoint() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    cluster.run_loaded(ms(3_000));
    cluster.settle();
    // A checkpoint that is still being written would take the place of the oldest in mid-download.
    cluster.run(ms(100));
    let newest = cluster
        .roles()
        .map(|voter| cluster.status(voter).checkpoint.unwrap().index);
    cluster.start(FIRST_EDGE);
    cluster.process(FIRST_EDGE).replica.want_past();
    cluster.run_until(ms(5_000), "an image", |cluster| {
        cluster.status(FIRST_EDGE).released > 0
    });
    let start = cluster.status(FIRST_EDGE).released;
    assert!(
        newest.iter().all(|&index| start < index),
        "{start} in {newest:?}"
    );
    cluster.settle();
    assert_eq!(cluster.status(FIRST_EDGE).counters.restores, 1);
}

/// It may then need a second try, but must not settle for the newest.
#[test]
fn an_edge_starts_from_an_older_checkpoint_though_one_is_being_written() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run_loaded(ms(3_000));
        cluster.settle();
        let start = start_reader(&mut cluster);
        let newest = newest_checkpoints(&cluster);
        assert!(newest.iter().all(|&it| start < it), "{start} in {newest:?}");
        cluster.settle();
        assert!(cluster.status(FIRST_EDGE).counters.restores <= 2);
    }
}

#[test]
fn a_reader_of_the_past_turns_from_voters_whose_checkpoints_hang() {
    for sound in 1..=3 {
        let mut cluster = Cluster::new(1, tiny(), 0);
        cluster.run_loaded(ms(3_000));
        cluster.settle();
        for hung in (1..=3).filter(|it| *it != sound) {
            cluster.machine(hung).chunks_stalled_until = cluster.now + ms(3_600_000);
        }
        cluster.start(FIRST_EDGE);
        cluster.process(FIRST_EDGE).replica.want_past();
        cluster.run_until(ms(30_000), "an image", |cluster| {
            cluster.status(FIRST_EDGE).released > 0
        });
    }
}

/// Starts an edge that wants the past, and returns the index of its first image.
fn start_reader(cluster: &mut Cluster) -> u64 {
    cluster.start(FIRST_EDGE);
    cluster.process(FIRST_EDGE).replica.want_past();
    cluster.run_until(ms(10_000), "an image", |cluster| {
        cluster.status(FIRST_EDGE).released > 0
    });
    cluster.status(FIRST_EDGE).released
}

fn newest_checkpoints(cluster: &Cluster) -> [u64; 3] {
    (cluster.roles()).map(|voter| cluster.status(voter).checkpoint.unwrap().index)
}

#[test]
fn the_older_checkpoint_is_still_offered_after_a_power_cut() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    cluster.run_loaded(ms(3_000));
    cluster.settle();
    let (voters, newest) = (cluster.roles(), newest_checkpoints(&cluster));
    voters.iter().for_each(|&voter| cluster.cut_power(voter));
    voters.iter().for_each(|&voter| cluster.start(voter));
    cluster.settle();
    let start = start_reader(&mut cluster);
    assert!(newest.iter().all(|&index| start < index));
    cluster.settle();
    assert_eq!(cluster.status(FIRST_EDGE).counters.restores, 1);
}

#[test]
fn a_purge_deletes_the_older_checkpoint_that_a_restart_has_kept() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    cluster.run_loaded(ms(3_000));
    cluster.settle();
    for voter in cluster.roles() {
        cluster.cut_power(voter);
        cluster.start(voter);
        cluster.settle();
        let disk = cluster.machine(voter).disk.clone();
        let checkpoints = || {
            let names = disk.list().unwrap().into_iter();
            Vec::from_iter(names.filter(|name| name.starts_with("checkpoint-")))
        };
        let before = checkpoints();
        assert!(before.len() >= 2, "{before:?}");
        cluster.command(voter, Command::Purge).unwrap();
        let after = checkpoints();
        assert!(after.len() == 1 && after[0] > before[0], "{after:?}");
    }
    let newest = newest_checkpoints(&cluster);
    let start = start_reader(&mut cluster);
    assert!(newest.iter().any(|&index| start >= index));
}

#[test]
fn a_reader_of_the_past_takes_the_log_that_only_a_far_or_lagging_voter_has() {
    for (round_trip, is_cut_off) in [(220, false), (600, false), (1, true)] {
        let mut cluster = Cluster::new(1, Tuning::default(), 0);
        cluster.run_loaded(ms(200));
        let [primary, near, far] = cluster.roles();
        for voter in [primary, near] {
            cluster.command(voter, Command::Purge).unwrap();
        }
        cluster.settle();
        if is_cut_off {
            let cuts = [primary, near].map(|other| [(far, other), (other, far)]);
            cluster.network.cuts.extend(cuts.concat());
            cluster.run_loaded(ms(500));
        }
        (cluster.network).separate(&[FIRST_EDGE], &[far], ms(round_trip));
        assert_eq!(start_reader(&mut cluster), 1);
        let durable = cluster.status(primary).durable;
        cluster.run_until(ms(10_000), "the log", |cluster| {
            cluster.status(FIRST_EDGE).released >= durable
        });
        assert_eq!(cluster.status(FIRST_EDGE).counters.restores, 1);
    }
}

#[test]
fn a_reader_of_the_past_that_fell_behind_takes_the_older_checkpoint() {
    for is_one_down in [false, true] {
        let mut cluster = Cluster::new(1, tiny(), 0);
        cluster.settle();
        start_reader(&mut cluster);
        cluster.isolate(FIRST_EDGE);
        cluster.run_loaded(ms(8_000));
        cluster.run(ms(500));
        let newest = newest_checkpoints(&cluster);
        if is_one_down {
            cluster.kill(cluster.roles()[2]);
        }
        let left_at = cluster.status(FIRST_EDGE).released;
        cluster.network.cuts.clear();
        cluster.run_until(ms(10_000), "an image", |cluster| {
            cluster.status(FIRST_EDGE).released > left_at
        });
        let status = cluster.status(FIRST_EDGE);
        assert_eq!(status.counters.restores, 2);
        assert!(newest.iter().all(|&index| status.released < index));
    }
}

#[test]
fn a_reader_of_the_past_never_goes_back_after_a_download_that_broke_off() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    cluster.settle();
    start_reader(&mut cluster);
    let [primary, standby, stale] = cluster.roles();
    cluster.isolate(stale);
    cluster.run_loaded(ms(500));
    cluster.isolate(FIRST_EDGE);
    cluster.run_loaded(ms(8_000));
    let before = cluster.status(FIRST_EDGE);
    let links = |voter| [(voter, FIRST_EDGE), (FIRST_EDGE, voter)];
    let heal = |cluster: &mut Cluster, voter| {
        (cluster.network.cuts).retain(|cut| !links(voter).contains(cut));
    };
    heal(&mut cluster, primary);
    cluster.network.bytes_per_second = Some(100_000);
    cluster.run_until(ms(10_000), "a download", |cluster| {
        cluster.status(FIRST_EDGE).counters.restores > before.counters.restores
    });
    cluster.isolate(FIRST_EDGE);
    cluster.run(ms(10_000));
    assert_eq!(cluster.status(FIRST_EDGE).released, 0);
    for voter in [primary, standby, stale] {
        heal(&mut cluster, voter);
    }
    cluster.run_until(ms(20_000), "an image", |cluster| {
        cluster.status(FIRST_EDGE).released > 0
    });
    assert!(cluster.status(FIRST_EDGE).released >= before.released);
}

#[test]
fn a_purge_leaves_one_checkpoint_and_none_of_the_earlier_files() {
    let mut cluster = Cluster::new(1, Tuning::default(), 1);
    for voter in cluster.roles() {
        cluster.run_loaded(ms(200));
        let disk = cluster.machine(voter).disk.clone();
        let before = disk.list().unwrap();
        let written = |name: &&String| {
            let mut is_written = false;
            disk.tamper(name, |bytes| {
                is_written = bytes.iter().any(|&byte| byte != 0)
            });
            // Those files hold two numbers and the roster, and nothing of the world's rows.
            is_written && *name != "synced" && !name.starts_with("world-")
        };
        let before: Vec<_> = before.iter().filter(written).collect();
        cluster.command(voter, Command::Purge).unwrap();
        let after = disk.list().unwrap();
        assert!(
            !after.iter().any(|name| before.contains(&name)),
            "{before:?} {after:?}"
        );
        // With nothing left to delete, it must still be answered.
        cluster.command(voter, Command::Purge).unwrap();
        cluster.cut_power(voter);
        cluster.start(voter);
        cluster.settle();
    }
}

#[test]
fn a_voter_that_has_lost_its_seat_does_not_help_to_tell_an_edge_that_it_has_caught_up() {
    let mut cluster = crate::spare::with_spare(1, Tuning::default());
    cluster.start(FIRST_EDGE);
    cluster.settle();
    let [primary, standby, old] = cluster.roles();
    cluster.isolate(old);
    cluster.isolate(FIRST_EDGE);
    cluster.run(ms(34_000));
    cluster.isolate(standby);
    cluster.round_trip(primary);
    let durable = ask_to_catch_up(&mut cluster);
    for voter in [old, standby] {
        (cluster.network.cuts)
            .retain(|it| ![(voter, FIRST_EDGE), (FIRST_EDGE, voter)].contains(it));
    }
    cluster.run(ms(5_000));
    assert!(!cluster.replies.contains_key(&TOKEN));
    (cluster.network.cuts).retain(|it| it.0 != FIRST_EDGE && it.1 != FIRST_EDGE);
    cluster.run_until(ms(20_000), "the reply", |it| {
        it.replies.contains_key(&TOKEN)
    });
    assert!(cluster.status(FIRST_EDGE).released >= durable);
}

/// Kills an edge that holds the log, and after `absence` starts one that has its state. Returns how
/// many images that one needs.
fn images_after_an_absence(absence: impl FnOnce(&mut Cluster)) -> u64 {
    let mut cluster = Cluster::new(1, tiny(), 1);
    cluster.run_loaded(ms(500));
    cluster.settle();
    let world = cluster.status(FIRST_EDGE).world.unwrap();
    let process = cluster.process(FIRST_EDGE);
    let (state, position) = (process.app.committed, process.replica.boundary());
    process.replica.hold_log(7, position.index);
    cluster.run(ms(500));
    cluster.kill(FIRST_EDGE);
    absence(&mut cluster);
    cluster.run_loaded(ms(3_000));
    cluster.start(FIRST_EDGE);
    let process = cluster.process(FIRST_EDGE);
    process.app.committed = state;
    process.replica.resume(world, position);
    process.replica.want_past();
    cluster.run(ms(5_000));
    cluster.settle();
    cluster.status(FIRST_EDGE).counters.restores
}

#[test]
fn voters_keep_the_log_of_an_archive_for_a_quarter_of_an_hour() {
    for (minutes, images) in [(14, 0), (16, 1)] {
        let absence = |cluster: &mut Cluster| {
            cluster.run_loaded(ms(3_000));
            let [primary, ..] = cluster.roles();
            cluster.cut_power(primary);
            cluster.start(primary);
            cluster.run(ms(minutes * 60_000));
        };
        assert_eq!(images_after_an_absence(absence), images);
    }
}

#[test]
fn a_held_log_gives_way_before_a_disk_runs_low() {
    let absence = |cluster: &mut Cluster| {
        for voter in 1..=3 {
            let disk = &cluster.machine(voter).disk;
            disk.set_capacity(Some(
                disk.used_bytes() + 24 * tiny().checkpoint_log_bytes + (64 << 10),
            ));
        }
        for _ in 0..1_000 {
            cluster.run_loaded(ms(20));
            assert!((1..=3).all(|voter| !cluster.status(voter).disk_low));
        }
    };
    assert_eq!(images_after_an_absence(absence), 1);
}
