//! Copies that are promoted apart, and promotions under random faults.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_cluster::{Command, Event, Role, VoterId};
use worldkeep_log::{Disk, MemoryDisk};
use worldkeep_schema::{FIRST_FORMAT_LEVEL, WorldId};

use crate::absence::restart_from;
use crate::copies::{COPIES, with_copies};
use crate::harness::{Cluster, Name, WORLD, ms, tiny};
use crate::promotion::{lose_region, order};
use crate::world_marks::{files_of, put};

const FIRST: WorldId = WorldId([2; 16]);
const SECOND: WorldId = WorldId([3; 16]);

/// Three voters and three copies, whose disks can record a sibling.
fn upgraded(seed: u64) -> Cluster {
    let mut cluster = with_copies(seed, tiny(), &[1, 2, 3]);
    for name in cluster.up() {
        cluster.machine(name).releases_ahead = 1;
        restart(&mut cluster, name);
    }
    cluster.settle();
    (cluster.up().into_iter()).for_each(|name| raise_level(&mut cluster, name));
    cluster.run_loaded(ms(300));
    cluster.run(ms(300));
    cluster
}

fn raise_level(cluster: &mut Cluster, name: Name) {
    cluster.inject(name, Event::FormatLevel(FIRST_FORMAT_LEVEL + 1));
}

fn restart(cluster: &mut Cluster, name: Name) {
    cluster.cut_power(name);
    cluster.start(name);
}

/// The new world gets a referee of its own. Returns whether the first of `voters` took the command.
fn promote(cluster: &mut Cluster, world: WorldId, voters: &[Name]) -> bool {
    let Some(state) = cluster.process(voters[0]).app.committed else {
        return false;
    };
    let referee = cluster.referee_of(voters[0]);
    let referee = referee.promoted(state.records, voters.len() == 1);
    cluster.referees.insert(world, referee);
    (cluster.command(voters[0], order(cluster, world, voters))).is_ok()
}

/// Copies 5 and 6 each lead a world with calls of its own, 7 follows the second, and nothing links the two.
fn promoted_apart(mut cluster: Cluster) -> Cluster {
    lose_region(&mut cluster);
    cluster.cut(&[5], &[6, 7]);
    cluster.run(ms(2_100));
    assert!(promote(&mut cluster, FIRST, &[5]) && promote(&mut cluster, SECOND, &[6]));
    cluster.run(ms(4_000));
    COPIES.into_iter().for_each(|it| _ = cluster.round_trip(it));
    cluster
}

#[track_caller]
fn assert_only_these_serve(cluster: &mut Cluster, serving: &[Name]) {
    cluster.run(ms(6_000));
    for name in cluster.up() {
        let words = cluster.status(name).waiting_for.unwrap_or_default();
        if serving.contains(&name) {
            cluster.round_trip(name);
        } else {
            assert!(!cluster.is_serving(name), "{name} serves");
            assert!(words.contains("was promoted too"), "{name}: {words}");
        }
    }
}

#[test]
fn both_worlds_halt_when_they_meet_and_either_can_be_chosen_with_all_its_calls() {
    for (told, chosen, given_up) in [(5, &[5][..], &[6, 7][..]), (7, &[6, 7], &[5])] {
        let mut cluster = promoted_apart(upgraded(1));
        let unaware = cluster.machine(given_up[0]).disk.copy();
        // It has yet to note that its last call is committed.
        restart(&mut cluster, 5);
        // Only the second world's copy has a link to the first.
        (cluster.network.cuts).retain(|it| ![(5, 7), (7, 5)].contains(it));
        cluster.run_until(ms(1_500), "both halt", |it| it.leader().is_none());
        cluster.run(ms(100));
        cluster.cut(&[5], &[6, 7]);
        COPIES.into_iter().for_each(|it| restart(&mut cluster, it));
        assert_only_these_serve(&mut cluster, &[]);
        for voter in [5, 6] {
            let shown = cluster.process(voter).app.committed.unwrap().records;
            assert_eq!(shown, cluster.referee_of(voter).records());
        }

        cluster.command(told, Command::AcceptLoss).unwrap();
        assert_only_these_serve(&mut cluster, chosen);
        cluster.network.cuts.clear();
        COPIES.into_iter().for_each(|it| restart(&mut cluster, it));
        assert_only_these_serve(&mut cluster, chosen);

        let terms = cluster.referee_of(told).terms_led();
        restart_from(&mut cluster, given_up[0], unaware);
        assert_only_these_serve(&mut cluster, chosen);
        assert_eq!(cluster.referee_of(told).terms_led(), terms);
    }
}

#[test]
fn worlds_that_are_both_chosen_halt_again() {
    let mut cluster = promoted_apart(upgraded(2));
    cluster.network.cuts.clear();
    assert_only_these_serve(&mut cluster, &[]);
    cluster.cut(&[5], &[6, 7]);
    for told in [5, 6] {
        cluster.command(told, Command::AcceptLoss).unwrap();
    }
    assert_only_these_serve(&mut cluster, &COPIES);
    cluster.network.cuts.clear();
    assert_only_these_serve(&mut cluster, &[]);
    cluster.command(5, Command::AcceptLoss).unwrap();
    assert_only_these_serve(&mut cluster, &[5]);
    for loser in [6, 7] {
        restart_from(&mut cluster, loser, MemoryDisk::default());
    }
    assert_only_these_serve(&mut cluster, &COPIES);
}

#[test]
fn worlds_of_the_first_level_halt_too_and_leave_disks_that_its_program_reads() {
    let mut cluster = promoted_apart(with_copies(3, tiny(), &[1, 2, 3]));
    cluster.network.cuts.clear();
    assert_only_these_serve(&mut cluster, &[]);
    cluster.command(6, Command::AcceptLoss).unwrap();
    assert_only_these_serve(&mut cluster, &[6, 7]);
    for name in COPIES {
        let disk = cluster.machine(name).disk.copy();
        let storage = worldkeep_log::Storage::open(disk, Default::default()).unwrap();
        assert_eq!(storage.recovered.metadata.unwrap()[0], 3);
    }
}

/// An operator promotes whichever copies will have it, beside voters that run, while machines and links fail.
/// Each world's referee requires that it begins as agreed, and keeps its calls.
struct Storm {
    cluster: Cluster,
    /// The world that each was promoted from.
    parents: BTreeMap<WorldId, WorldId>,
    /// Copies' disks. A voter's would be a loss that the promises may not cover.
    old_disks: Vec<(Name, MemoryDisk)>,
    seated: BTreeSet<Name>,
    has_blind_starts: bool,
}

const MACHINES: [Name; 6] = [1, 2, 3, 5, 6, 7];

impl Storm {
    fn pick(&mut self, names: &[Name]) -> Name {
        names[self.cluster.rng.usize(..names.len())]
    }

    /// The machine runs for a while without some of its files, and then has them all again.
    fn start_blind(&mut self) {
        let (name, cluster) = (self.pick(&MACHINES), &mut self.cluster);
        // A power cut may have spoiled the note of the synced end, without which it would need consent.
        if !cluster.is_up(name) {
            cluster.start(name);
        }
        cluster.kill(name);
        let disk = cluster.machine(name).disk.clone();
        let mut missing = files_of(&disk);
        // Without that note, a log whose last segment is missing may look like a shorter one.
        missing.retain(|file, _| file != "synced" && cluster.rng.u8(..4) == 0);
        missing.keys().for_each(|file| disk.remove(file).unwrap());
        for file in disk.list().unwrap() {
            if cluster.rng.u8(..3) == 0 {
                disk.make_unreadable(&file, 0);
            }
        }
        cluster.start(name);
        disk.heal_reads();
        // It would be held to the first world's count of records.
        if cluster.status(name).world.is_none() {
            cluster.process(name).records_at_start = 0;
        }
        let length = ms(cluster.rng.u64(..4_000));
        cluster.run(length);
        if cluster.is_up(name) {
            cluster.kill(name);
        }
        let taken = disk.list().unwrap();
        for (file, content) in missing.iter().filter(|(file, _)| !taken.contains(file)) {
            put(&disk, file, content);
        }
        cluster.start(name);
    }

    fn strike(&mut self) {
        if self.has_blind_starts && self.cluster.rng.u8(..4) == 0 {
            return self.start_blind();
        }
        let (anyone, copy, other) = (self.pick(&MACHINES), self.pick(&COPIES), self.pick(&COPIES));
        let is_unseated = !self.seated.contains(&copy);
        let cluster = &mut self.cluster;
        match cluster.rng.u8(..12) {
            0 => cluster.cut_power(anyone),
            1 => cluster.cut(&[copy], &[other]),
            2 => cluster.cut(&[copy], &[1, 2, 3]),
            3 => cluster.cut(&COPIES, &[1, 2, 3]),
            4 => cluster.isolate(copy),
            5 if cluster.rng.bool() => cluster.network.cuts.clear(),
            6 => self
                .old_disks
                .push((copy, cluster.machine(copy).disk.copy())),
            7 if is_unseated => {
                if let Some((_, disk)) = self.old_disks.iter().find(|(name, _)| *name == copy) {
                    restart_from(cluster, copy, disk.copy());
                }
            }
            8 if is_unseated => {
                cluster.cut_power(copy);
                let (seed, behind) = (cluster.rng.u64(..), cluster.rng.u64(..4));
                (cluster.machine(copy).disk).flip_bit_in_entry(seed, |it| it % 4 == behind);
                cluster.start(copy);
            }
            9 if !cluster.is_up(anyone) => cluster.start(anyone),
            _ => self.try_promotion(copy),
        }
    }

    fn try_promotion(&mut self, copy: Name) {
        let cluster = &mut self.cluster;
        let status = cluster.is_up(copy).then(|| cluster.status(copy));
        let Some(parent) = status
            .filter(|it| it.role == Role::Copy)
            .and_then(|it| it.world)
        else {
            return;
        };
        let mut voters = vec![copy];
        if cluster.rng.bool() {
            voters.extend(COPIES.into_iter().filter(|it| *it != copy));
        }
        let world = WorldId([self.parents.len() as u8 + 2; 16]);
        if promote(cluster, world, &voters) {
            self.parents.insert(world, parent);
            self.seated.extend(voters);
        }
    }

    fn descends_from(&self, world: WorldId, ancestor: WorldId) -> bool {
        std::iter::successors(Some(world), |it| self.parents.get(it).copied())
            .any(|it| it == ancestor)
    }

    fn worlds_of(&self, is_wanted: impl Fn(&Cluster, Name) -> bool) -> BTreeSet<WorldId> {
        let wanted = (self.cluster.up().into_iter()).filter(|it| is_wanted(&self.cluster, *it));
        wanted
            .filter_map(|it| self.cluster.status(it).world)
            .collect()
    }
}

/// Returns how many promotions there were, and whether an operator had to choose.
fn storm(seed: u64, has_blind_starts: bool) -> (usize, bool) {
    let mut storm = Storm {
        cluster: upgraded(seed),
        parents: BTreeMap::new(),
        old_disks: Vec::new(),
        seated: BTreeSet::new(),
        has_blind_starts,
    };
    (MACHINES.into_iter()).for_each(|it| storm.cluster.machine(it).may_stop = true);
    for _ in 0..30 {
        storm.strike();
        let (loaded, idle) = (storm.cluster.rng.u64(..100), storm.cluster.rng.u64(..2_500));
        storm.cluster.run_loaded(ms(loaded));
        storm.cluster.run(ms(idle));
    }
    storm.cluster.network.cuts.clear();
    for name in MACHINES {
        if !storm.cluster.is_up(name) {
            storm.cluster.start(name);
        }
    }
    storm.cluster.run(ms(10_000));
    let (running, serving) = (
        storm.worlds_of(|_, _| true),
        storm.worlds_of(Cluster::is_serving),
    );
    for (served, other) in serving
        .iter()
        .flat_map(|it| running.iter().map(move |other| (it, other)))
    {
        assert!(
            storm.descends_from(*served, *other),
            "{served} serves beside {other}"
        );
    }
    let cluster = &mut storm.cluster;
    let is_halted = |cluster: &Cluster, name| {
        (cluster.status(name).waiting_for).is_some_and(|it| it.contains("was promoted too"))
    };
    let halted = cluster.up().into_iter().find(|it| is_halted(cluster, *it));
    if let Some(told) = halted {
        let chosen = cluster.status(told).world;
        cluster.command(told, Command::AcceptLoss).unwrap();
        cluster.run(ms(6_000));
        for name in cluster.up() {
            assert_eq!(
                is_halted(cluster, name),
                cluster.status(name).world != chosen
            );
        }
    }
    // A world whose voters all run must work, and its referee then sees all of its calls again.
    for name in cluster.up() {
        let status = cluster.status(name);
        let is_there = |VoterId(id)| cluster.is_up(id) && cluster.status(id).world == status.world;
        if status.role.is_voter()
            && (status.world != Some(WORLD) || storm.parents.is_empty())
            && status.voters.iter().all(|it| is_there(it.member.id))
            && !is_halted(cluster, name)
        {
            cluster.round_trip(name);
        }
    }
    (storm.parents.len(), halted.is_some())
}

#[test]
fn random_promotions_leave_at_most_one_world_that_serves() {
    play_storms(false);
}

#[test]
fn random_promotions_lose_nothing_to_starts_with_missing_or_unreadable_files() {
    play_storms(true);
}

/// `PROMOTION_SEEDS=100..5000` plays others.
fn play_storms(has_blind_starts: bool) {
    let chosen = std::env::var("PROMOTION_SEEDS").unwrap_or("0..60".into());
    let (first, end) = chosen.split_once("..").unwrap();
    let (mut repeated, mut choices) = (0, 0);
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let (promotions, has_chosen) = storm(seed, has_blind_starts);
        repeated += usize::from(promotions > 1);
        choices += usize::from(has_chosen);
    }
    println!("{repeated} runs promoted more than once, and {choices} needed a choice");
    // Blind starts take the place of other strikes, so those runs promote less often.
    assert!(repeated > if has_blind_starts { 0 } else { choices } && choices > 0);
}
