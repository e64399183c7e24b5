//! Random faults under load. `WORLDKEEP_CLUSTER_SEEDS=A..B` runs other seeds.

use std::sync::Mutex;
use std::time::Duration;

use worldkeep_cluster::{Command, Event, Fatal, Role, Tuning, VoterId};
use worldkeep_log::{Disk, MemoryDisk};

use crate::absence::has_out;
use crate::harness::{Cluster, FIRST_EDGE, Name, TWIN, member, ms, tiny};
use crate::operations::replace;
use crate::seats::{STEP, go_on_after_failure};

const EDGES: u32 = 6;
const THREADS: usize = 4;

struct Storm {
    cluster: Cluster,
    /// Copies of the voters' disks from earlier in the run.
    old_disks: Vec<(Name, MemoryDisk)>,
    /// The one voter that has lost data and has not caught up since.
    forgetful: Option<Name>,
    /// Whether entries rot on all disks, in place of one disk's losing data.
    rots: bool,
    /// Whether voters stay away until they are out, and the one that no calm brings back yet.
    has_absences: bool,
    absent: Option<Name>,
}

impl Storm {
    fn new(seed: u64) -> Self {
        Self::with_silence_max(seed, tiny().silence_max)
    }

    fn with_absences(seed: u64) -> Self {
        Self {
            has_absences: true,
            ..Self::with_silence_max(seed, ms(1_100))
        }
    }

    fn with_silence_max(seed: u64, silence_max: Duration) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let tuning = Tuning {
            tail_bytes: 1 << rng.u32(8..16),
            window_bytes: 1 << rng.u32(11..16),
            checkpoint_log_bytes: 1 << rng.u32(13..18),
            silence_max,
            ..tiny()
        };
        Self {
            cluster: Cluster::new(seed, tuning, EDGES),
            old_disks: Vec::new(),
            forgetful: None,
            rots: false,
            has_absences: false,
            absent: None,
        }
    }

    fn voter(&mut self) -> Name {
        let any = self.cluster.voters[self.cluster.rng.usize(..3)];
        let primary = self
            .cluster
            .leader()
            .filter(|primary| self.cluster.voters.contains(primary));
        primary
            .filter(|_| self.cluster.rng.u8(..3) == 0)
            .unwrap_or(any)
    }

    fn node(&mut self) -> Name {
        if self.cluster.rng.u8(..4) == 0 {
            FIRST_EDGE + self.cluster.rng.u32(..EDGES)
        } else {
            self.voter()
        }
    }

    fn strike(&mut self) {
        let (voter, node, other) = (self.voter(), self.node(), self.node());
        let cluster = &mut self.cluster;
        let until = cluster.now + ms(cluster.rng.u64(..3_000));
        match cluster.rng.u8(..24) {
            0 if cluster.is_up(node) => cluster.kill(node),
            1 => cluster.cut_power(node),
            2 => cluster
                .voters
                .clone()
                .into_iter()
                .for_each(|voter| cluster.cut_power(voter)),
            3 if cluster.is_up(voter) => {
                let writes = cluster.rng.u64(..40);
                cluster.machine(voter).disk.fail_after(writes);
            }
            4 => cluster.isolate(node),
            5 | 6 => drop(cluster.network.cuts.insert((node, other))),
            7 => cluster.pause(node, until),
            8 => cluster.machine(voter).disk_stalled_until = until,
            9 => cluster.machine(node).app_stalled_until = until,
            10 => cluster.machine(voter).disk_latency = ms(1 << cluster.rng.u32(..7)),
            11 => {
                cluster.network.loss = cluster.rng.f64() * 0.2;
                cluster.network.duplicates = cluster.rng.f64() * 0.1;
                cluster.network.stragglers = cluster.rng.f64() * 0.3;
                cluster.network.straggle_max = ms(1 << cluster.rng.u32(..13));
            }
            12 => {
                let disk = &cluster.machine(voter).disk;
                disk.set_capacity(Some(disk.used_bytes() + 2_000));
            }
            13 if cluster.is_up(voter) => {
                cluster.inject(
                    voter,
                    Event::Command {
                        token: 0,
                        command: Command::HandOver { to: None },
                    },
                );
            }
            14 | 15 => self
                .old_disks
                .push((voter, cluster.machine(voter).disk.copy())),
            16..=18 if self.rots => self.rot(),
            16..=18 => self.lose_data(voter),
            _ => self.calm(),
        }
    }

    /// Each voter loses other entries than the rest, whether it is running or not.
    fn rot(&mut self) {
        for voter in 1..=3 {
            let seed = self.cluster.rng.u64(..);
            let machine = self.cluster.machine(voter);
            // One that has yet to apply the entry must start again.
            machine.may_stop = true;
            (machine.disk).flip_bit_in_entry(seed, |index| index % 3 == u64::from(voter % 3));
        }
    }

    /// Nothing may commit until one of the two disks is back.
    fn lose_two_disks(&mut self) {
        let cluster = &mut self.cluster;
        let mut voters = cluster.voters.clone();
        cluster.rng.shuffle(&mut voters);
        cluster.isolate(voters[2]);
        cluster.run_loaded(ms(500));
        let kept = cluster.machine(voters[0]).disk.clone();
        for &voter in &voters[..2] {
            cluster.cut_power(voter);
            cluster.machine(voter).disk = MemoryDisk::default();
        }
        for _ in 0..4 {
            self.calm();
            let pause = self.cluster.rng.u64(..1_500);
            self.cluster.run_loaded(ms(pause));
            let is_recovering = |voter| self.cluster.status(voter).role == Role::Recovering;
            assert!(is_recovering(voters[0]) && is_recovering(voters[1]));
            let voter = self.voter();
            self.cluster.cut_power(voter);
        }
        self.cluster.cut_power(voters[0]);
        self.cluster.machine(voters[0]).disk = kept;
    }

    fn lose_data(&mut self, voter: Name) {
        let cluster = &mut self.cluster;
        if self.forgetful.is_some_and(|other| other != voter) {
            return;
        }
        self.forgetful = Some(voter);
        cluster.cut_power(voter);
        let old = self
            .old_disks
            .iter()
            .filter(|(owner, _)| *owner == voter)
            .collect::<Vec<_>>();
        let files = cluster.machine(voter).disk.list().unwrap();
        match (
            cluster.rng.u8(..4),
            cluster.rng.choice(old),
            cluster.rng.choice(files),
        ) {
            (0 | 1, Some((_, old)), _) => cluster.machine(voter).disk = old.copy(),
            (2, _, Some(file)) => {
                let place = cluster.rng.f64().powi(2);
                cluster.machine(voter).disk.tamper(&file, |bytes| {
                    let place = (place * bytes.len() as f64) as usize;
                    bytes
                        .iter_mut()
                        .skip(place)
                        .take(3)
                        .for_each(|byte| *byte ^= 0x55);
                });
            }
            _ => cluster.machine(voter).disk = MemoryDisk::default(),
        }
        if cluster.rng.bool() {
            self.start(voter);
        }
    }

    fn start(&mut self, name: Name) {
        if !self.cluster.is_up(name) {
            self.cluster.machine(name).disk.stop_failing();
            self.cluster.machine(name).disk.set_capacity(None);
            self.cluster.start(name);
        }
    }

    fn calm(&mut self) {
        self.cluster.network = Default::default();
        for name in self
            .cluster
            .voters
            .clone()
            .into_iter()
            .chain(FIRST_EDGE..FIRST_EDGE + EDGES)
        {
            let machine = self.cluster.machine(name);
            machine.disk_latency = ms(1);
            machine.disk.set_capacity(None);
            self.start(name);
        }
        self.absent.inspect(|voter| self.cluster.isolate(*voter));
    }

    /// Sends a voter away, or lets it back. The next strikes often meet the change half done.
    fn come_or_go(&mut self) {
        let voter = self.voter();
        if self.absent.take().is_some() {
            return self.calm();
        }
        self.calm();
        self.cluster.run_loaded(ms(300));
        self.absent = Some(voter);
        self.cluster.isolate(voter);
        let is_refused_early = self.cluster.rng.bool();
        for _ in 0..self.cluster.rng.u32(60..200) {
            let cluster = &mut self.cluster;
            cluster.run_loaded(ms(10));
            let mut voters = cluster.voters.iter();
            if is_refused_early && voters.any(|other| has_out(cluster, *other, voter)) {
                break;
            }
        }
        for other in self.cluster.voters.clone() {
            (self.old_disks).push((other, self.cluster.machine(other).disk.copy()));
        }
    }

    /// With one voter gone for good, the others restart, lose their disks in turn, and go on.
    fn go_on_without_a_voter(&mut self) {
        let gone = self.voter();
        self.absent = Some(gone);
        self.cluster.isolate(gone);
        let pair = Vec::from_iter(self.cluster.voters.iter().copied().filter(|it| *it != gone));
        for _ in 0..8 {
            self.cluster
                .run_until(ms(20_000), "the pair serves", |cluster| {
                    (pair.iter()).all(|it| cluster.is_serving(*it) && has_out(cluster, *it, gone))
                });
            self.forgetful = None;
            self.cluster.round_trip(pair[0]);
            self.cluster.run_loaded(ms(200));
            let voter = pair[self.cluster.rng.usize(..2)];
            match self.cluster.rng.u8(..4) {
                0 => self.cluster.kill(voter),
                1 => pair.iter().for_each(|it| self.cluster.cut_power(*it)),
                _ => self.lose_data(voter),
            }
            self.calm();
        }
    }

    /// Only the faults that bear on a voter's absence, so that they often meet in the worst order.
    fn shuffle_pairs(&mut self, steps: usize) {
        (self.cluster.edges().into_iter()).for_each(|edge| self.cluster.kill(edge));
        for _ in 0..steps {
            let mut voters = self.cluster.voters.clone();
            self.cluster.rng.shuffle(&mut voters);
            let cluster = &mut self.cluster;
            let (one, other) = (voters[0], voters[1]);
            cluster.network = Default::default();
            match cluster.rng.u8(..6) {
                0 => {}
                1 => cluster.network.cuts.extend([(one, other), (other, one)]),
                _ => cluster.isolate(one),
            }
            if cluster.rng.u8(..4) == 0 {
                cluster.network.narrow_nodes.insert(other, 2_000);
            }
            if cluster.rng.u8(..3) == 0 {
                // The latest copies are the ones that disagree with the present by one absence.
                let stale = self.old_disks.len().saturating_sub(6);
                self.old_disks.drain(..stale);
                self.lose_data(other);
            }
            if self.cluster.rng.u8(..4) == 0 {
                self.cluster.cut_power(voters[2]);
            }
            voters.iter().for_each(|voter| self.start(*voter));
            let cluster = &mut self.cluster;
            let length = [30, 300, 800, 1_800, 2_500][cluster.rng.usize(..5)];
            for _ in 0..length / 30 {
                cluster.run_loaded(ms(2));
                cluster.run(ms(28));
            }
            self.forgetful
                .take_if(|voter| cluster.status(*voter).role != Role::Recovering);
            for voter in voters {
                if (1..=3).any(|gone| has_out(cluster, voter, gone)) {
                    self.old_disks
                        .push((voter, cluster.machine(voter).disk.copy()));
                }
            }
        }
    }

    fn blow(&mut self, strikes: usize) {
        for _ in 0..strikes {
            if self.has_absences && self.cluster.rng.u8(..6) == 0 {
                self.come_or_go();
            }
            self.strike();
            let cluster = &mut self.cluster;
            let pause = 1 << cluster.rng.u32(1..11);
            cluster.run_loaded(ms(pause));
            self.forgetful.take_if(|voter| {
                cluster.is_up(*voter) && cluster.status(*voter).role != Role::Recovering
            });
        }
    }

    fn end(&mut self) {
        self.absent = None;
        self.calm();
        self.cluster
            .voters
            .clone()
            .into_iter()
            .for_each(|voter| self.cluster.machine(voter).disk.stop_failing());
        // Pauses, stalls and stragglers run out.
        self.cluster.run(ms(4_100));
        self.calm();
        self.cluster.settle();
        self.forgetful = None;
    }

    /// Gives a voter that stops at a damaged entry the time to do so, and to start again.
    fn end_despite_restarts(&mut self) {
        self.absent = None;
        self.calm();
        self.cluster.run(ms(4_100));
        self.end();
        for voter in 1..=3 {
            let fatal = self.cluster.machine(voter).fatal.take();
            assert!(matches!(fatal, None | Some(Fatal::Unreadable(_))));
        }
    }

    /// Replaces a standby that is still running, and leaves it running.
    fn replace_a_voter(&mut self) {
        self.cluster.run(ms(5_000));
        let [_, old, _] = self.cluster.roles();
        self.cluster.isolate(old);
        replace(&mut self.cluster, old, 4);
        self.forgetful = Some(4);
        self.blow(30);
        self.cluster.cut_power(old);
    }

    /// Asks for a replacement just as the primary loses touch, so that it may take effect late or
    /// never. The voter that was to leave goes on running, and any one disk may be lost meanwhile.
    /// Without a `head_start`, it loses touch between appending the roster and sending it.
    fn replace_a_voter_in_doubt(&mut self, head_start: Option<Duration>) {
        let cluster = &mut self.cluster;
        cluster.run_loaded(ms(1_000));
        let [primary, old, witness] = cluster.roles();
        let end = cluster.status(primary).log_end.index;
        begin_replacing(cluster, primary, old);
        match head_start {
            Some(time) => cluster.run(time),
            None => run_until_roster(cluster, primary, witness, end),
        }
        for other in [old, witness] {
            for cut in [(primary, other), (other, primary)] {
                if cluster.rng.u8(..4) > 0 {
                    cluster.network.cuts.insert(cut);
                }
            }
        }
        let voters = std::mem::replace(&mut cluster.voters, vec![primary, witness, 4]);
        cluster.isolate(4);
        cluster.start(4);
        cluster.voters = voters;
        cluster.run_loaded(ms(1_000));
        let forgetful = self.voter();
        self.lose_data(forgetful);
        self.blow(20);
        self.calm_for_long();
        // With the newcomer's, two disks may be empty. The referee shows that nothing is lost.
        for voter in [primary, witness, 4] {
            _ = self.cluster.command(voter, Command::AcceptLoss);
        }

        let cluster = &mut self.cluster;
        let listed = cluster.status(primary).voters;
        if listed.iter().any(|voter| voter.member == member(4)) {
            cluster.voters = vec![primary, witness, 4];
            cluster.cut_power(old);
        } else {
            cluster.cut_power(4);
        }
    }

    /// Runs a second machine as one of the voters, from an empty disk or a copy.
    fn run_twins(&mut self) {
        let voter = self.voter();
        let twins = [voter, voter + TWIN];
        if self.cluster.rng.bool() {
            self.cluster.machine(voter + TWIN).disk = self.cluster.machine(voter).disk.copy();
        }
        twins
            .iter()
            .for_each(|twin| self.cluster.machine(*twin).may_stop = true);
        for _ in 0..30 {
            // Each time that the seat changes hands, it is as if its disk were put back.
            self.forgetful = Some(voter);
            let cluster = &mut self.cluster;
            let (twin, other) = (twins[cluster.rng.usize(..2)], cluster.rng.u32(1..=3));
            let until = cluster.now + ms(cluster.rng.u64(..3_000));
            match cluster.rng.u8(..8) {
                0 => cluster.pause(twin, until),
                1 | 2 => cluster.isolate(twin),
                3 => cluster.network.cuts.extend([(twin, other), (other, twin)]),
                4 => cluster.cut_power(twin),
                _ => {}
            }
            // An operator who keeps emptying the loser's directory.
            if !cluster.is_up(twin) && cluster.machine(twin).fatal.take().is_some() {
                cluster.machine(twin).disk = MemoryDisk::default();
            }
            self.start(voter + TWIN);
            self.blow(1);
        }
        self.start(voter + TWIN);
        self.calm_for_long();

        let cluster = &mut self.cluster;
        let (kept, lost): (Vec<_>, Vec<_>) = twins.iter().partition(|twin| cluster.is_up(**twin));
        assert_eq!(kept.len(), 1, "{kept:?} are running");
        assert_eq!(
            cluster.machine(lost[0]).fatal,
            Some(Fatal::Twin(VoterId(voter)))
        );
        cluster.settle();
    }

    /// Spoils one node's state, and restarts or wipes it as its last words say.
    fn diverge(&mut self) {
        let node = self.node();
        let cluster = &mut self.cluster;
        cluster.machine(node).may_stop = true;
        cluster.process(node).app.flipped_bits = 1;
        cluster.network.loss = cluster.rng.f64() * 0.05;
        for _ in 0..300 {
            cluster.run_loaded(ms(100));
            if !cluster.is_up(node) || cluster.process(node).app.flipped_bits == 0 {
                break;
            }
        }
        match cluster.machine(node).fatal.take() {
            Some(Fatal::DivergedOnDisk) => cluster.machine(node).disk = MemoryDisk::default(),
            Some(fatal) => assert!(matches!(fatal, Fatal::Diverged(_)), "{fatal}"),
            // It fell so far behind that it loaded an image.
            None => assert_eq!(cluster.process(node).app.flipped_bits, 0),
        }
        cluster.machine(node).may_stop = false;
    }

    /// Long enough for whatever is in doubt to be decided.
    fn calm_for_long(&mut self) {
        self.absent = None;
        for _ in 0..3 {
            self.calm();
            for voter in self.cluster.voters.clone() {
                self.cluster.machine(voter).disk.stop_failing();
            }
            self.cluster.run(ms(4_100));
        }
    }
}

fn begin_replacing(cluster: &mut Cluster, primary: Name, old: Name) {
    let command = Command::Replace {
        old: VoterId(old),
        new: member(4),
    };
    cluster.inject(primary, Event::Command { token: 0, command });
    cluster.machine(old).may_stop = true;
}

/// The log went up to `end` before the command. It gets an empty entry, and then nothing until the
/// witness has all of it. The next entry is the roster.
fn run_until_roster(cluster: &mut Cluster, primary: Name, witness: Name, end: u64) {
    let deadline = cluster.now + ms(1_000);
    loop {
        let status = cluster.status(primary);
        let voters = status.voters.iter();
        let mut synced = voters.filter(|it| it.member == member(witness));
        let synced = synced.next().and_then(|it| it.synced).unwrap();
        if synced > end && status.log_end.index == synced + 1 {
            return;
        }
        assert!(cluster.now < deadline, "no roster was appended");
        cluster.run(STEP);
    }
}

/// Returns a summary that differs if the run does.
fn run(seed: u64) -> (u64, usize, u64) {
    weather(&mut Storm::new(seed), seed)
}

fn weather(storm: &mut Storm, seed: u64) -> (u64, usize, u64) {
    storm.blow(80);
    storm.end();
    match seed % 4 {
        0 => storm.replace_a_voter(),
        1 => storm.run_twins(),
        2 => storm.replace_a_voter_in_doubt(None),
        _ => storm.diverge(),
    }
    storm.end();
    (
        storm.cluster.referee.records(),
        storm.cluster.referee.terms_led(),
        storm.cluster.rng.u64(..),
    )
}

#[test]
fn no_durable_batch_is_lost_and_progress_resumes() {
    run_seeds(|seed| _ = run(seed));
}

#[test]
fn no_durable_batch_is_lost_to_damage_on_all_disks_or_in_silence_with_two_disks() {
    run_seeds(|seed| {
        let mut storm = Storm::new(seed);
        storm.rots = seed % 4 != 0;
        storm.blow(if storm.rots { 60 } else { 10 });
        storm.end_despite_restarts();
        if !storm.rots {
            storm.lose_two_disks();
            storm.end();
        }
    });
}

#[test]
fn no_durable_batch_is_lost_while_voters_are_out_and_return() {
    run_seeds(|seed| {
        let mut storm = Storm::with_absences(seed);
        if seed % 5 == 0 {
            storm.rots = true;
            storm.blow(60);
            return storm.end_despite_restarts();
        }
        storm.blow(10);
        storm.end();
        storm.go_on_without_a_voter();
        weather(&mut storm, seed);
    });
}

#[test]
fn no_durable_batch_is_lost_to_disks_from_an_earlier_absence() {
    run_seeds(|seed| {
        let mut storm = Storm::with_absences(seed);
        storm.shuffle_pairs(100);
        // What a narrow link has queued trickles in at its rate, so that fault lasts until then.
        storm.cluster.run(storm.cluster.backlog());
        storm.end();
    });
}

#[test]
fn no_durable_batch_is_lost_to_faults_in_the_middle_of_a_replacement() {
    run_seeds(|seed| {
        let mut storm = Storm::new(seed);
        let head_start = Duration::from_micros(storm.cluster.rng.u64(..8_000));
        storm.replace_a_voter_in_doubt(Some(head_start));
        storm.end();
    });
}

#[test]
fn no_durable_batch_is_lost_and_the_world_goes_on_if_a_voter_fails_in_a_replacement() {
    run_seeds(|seed| {
        let mut cluster = Cluster::new(seed, tiny(), 2);
        for voter in 1..=3 {
            cluster.machine(voter).disk_latency = ms(cluster.rng.u64(1..4));
        }
        cluster.run_loaded(ms(300));
        let mut roles = cluster.roles();
        cluster.rng.shuffle(&mut roles[1..]);
        cluster.network.loss = cluster.rng.f64().powi(3) * 0.3;
        begin_replacing(&mut cluster, roles[0], roles[2]);
        let (loaded, idle) = (cluster.rng.u64(..24), cluster.rng.u64(..2_000));
        cluster.run_loaded(ms(loaded));
        cluster.run(Duration::from_micros(idle));
        let (failed, returns) = (roles[cluster.rng.usize(..3)], cluster.rng.bool());
        cluster.cut_power(failed);
        cluster.network.loss = 0.0;
        go_on_after_failure(&mut cluster, roles, failed, returns);
    });
}

pub fn run_seeds(run: fn(u64)) {
    let seeds = std::env::var("WORLDKEEP_CLUSTER_SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").expect("seeds are given as A..B");
    let seeds = Mutex::new(first.parse().unwrap()..end.parse().unwrap());
    let failed = Mutex::new(Vec::new());
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().unwrap().next()) {
            if std::panic::catch_unwind(|| run(seed)).is_err() {
                eprintln!("seed {seed}");
                failed.lock().unwrap().push(seed);
            }
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(work))));
    let failed = failed.into_inner().unwrap();
    assert_eq!(failed, [0; 0], "these seeds failed");
}

/// Here a standby fetched checkpoint after checkpoint, though it had all that was pruned.
#[test]
fn a_standby_gets_past_checkpoints_that_follow_each_other_closely() {
    run(14_304);
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(4), run(4));
}
