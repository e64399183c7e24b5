//! The lead goes to the voter under which commits are quickest, and stays where none is better.
//!
//! Each run makes random voters slow. Its twins have the same faults with each voter in the lead, and
//! show what the best placement gives. `SLOW_VOTER_SEEDS=100..2000` plays more of them.

use std::ops::Range;
use std::time::Duration;

use worldkeep_cluster::{Command, Tuning, VoterId};

use crate::harness::{Cluster, Name, Rhythm, ms};

#[derive(Clone, Copy, Debug, Default)]
struct Sickness {
    starved: Option<Rhythm>,
    sync: Option<Duration>,
    /// How long the disk hangs, and then works.
    stutter: Option<Rhythm>,
}

impl Sickness {
    fn starved(stopped: u64, running: u64) -> Self {
        Self {
            starved: Some(Rhythm::steady(ms(stopped), ms(running))),
            ..Self::default()
        }
    }

    fn stuttering(hung: u64, working: u64) -> Self {
        Self {
            stutter: Some(Rhythm::steady(ms(hung), ms(working))),
            ..Self::default()
        }
    }

    fn with_sync(self, milliseconds: u64) -> Self {
        Self {
            sync: Some(ms(milliseconds)),
            ..self
        }
    }

    fn draw(rng: &mut fastrand::Rng) -> Self {
        let (stopped, running) = (ms(rng.u64(10..70)), ms(rng.u64(10..70)));
        let rhythm = [Rhythm::steady, Rhythm::random][rng.usize(..2)](stopped, running);
        let kind = rng.u8(..4);
        Self {
            starved: (kind < 3).then_some(rhythm),
            sync: (kind > 1).then(|| ms(rng.u64(10..120))),
            stutter: None,
        }
    }
}

struct Run {
    cluster: Cluster,
    /// The first primary, and then the others.
    voters: [Name; 3],
    /// For each of those: its disk's stutter, and in how long it next hangs.
    stutters: [Option<(Rhythm, Duration)>; 3],
    /// Calls reach whoever leads, so that only the voters' own times count.
    caller: Name,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut cluster = Cluster::new(seed, Tuning::default(), 0);
        cluster.run_loaded(ms(1_500));
        let voters = cluster.roles();
        Self {
            cluster,
            voters,
            stutters: [None; 3],
            caller: voters[0],
        }
    }

    /// The voters fall sick out of step.
    fn sick(seed: u64, sicknesses: [Sickness; 3]) -> Self {
        let mut run = Self::new(seed);
        for (place, sickness) in sicknesses.into_iter().enumerate() {
            run.infect(place, sickness);
            let gap = ms(run.cluster.rng.u64(..40));
            run.play(gap);
        }
        run
    }

    fn infect(&mut self, place: usize, sickness: Sickness) {
        let (cluster, voter) = (&mut self.cluster, self.voters[place]);
        cluster.starve(voter, sickness.starved);
        cluster.machine(voter).disk_latency = sickness.sync.unwrap_or(ms(1));
        self.stutters[place] = sickness.stutter.map(|rhythm| {
            let cycle: Duration = rhythm.draw(&mut cluster.rng).iter().sum();
            (rhythm, cycle.mul_f64(cluster.rng.f64()))
        });
    }

    /// Returns the mean and the p99 of the calls that ended.
    fn play(&mut self, duration: Duration) -> [Duration; 2] {
        let (cluster, step) = (&mut self.cluster, ms(4));
        cluster.latencies.clear();
        for _ in 0..duration.as_millis() / step.as_millis() {
            for (voter, stutter) in self.voters.iter().zip(&mut self.stutters) {
                let Some((rhythm, left)) = stutter else {
                    continue;
                };
                *left = left.saturating_sub(step);
                if left.is_zero() {
                    let [hung, working] = rhythm.draw(&mut cluster.rng);
                    cluster.machine(*voter).disk_stalled_until = cluster.now + hung;
                    *left = hung + working;
                }
            }
            self.caller = cluster.leader().unwrap_or(self.caller);
            cluster.submit(self.caller, 50);
            cluster.run(step);
        }
        cluster.latencies.sort();
        let p99 = cluster.latencies.get(cluster.latencies.len() * 99 / 100);
        let total: Duration = cluster.latencies.iter().sum();
        let mean = total.checked_div(cluster.latencies.len() as u32);
        [mean, p99.copied()].map(Option::unwrap_or_default)
    }

    fn moves(&self) -> usize {
        self.cluster.referee.terms_led() - 1
    }

    fn leading_place(&self) -> Option<usize> {
        (self.voters.iter()).position(|it| Some(*it) == self.cluster.leader())
    }
}

/// A call's mean and p99 if the voter in `place` leads. The others apply nothing, so it keeps the lead.
fn time_under(place: usize, seed: u64, mut sicknesses: [Sickness; 3]) -> [Duration; 2] {
    sicknesses.swap(0, place);
    let mut run = Run::new(seed);
    for standby in &run.voters[1..] {
        run.cluster.machine(*standby).app_stalled_until = run.cluster.now + ms(60_000);
    }
    run.play(ms(1_500));
    for (place, sickness) in sicknesses.into_iter().enumerate() {
        run.infect(place, sickness);
        run.play(ms(16));
    }
    let time = run.play(ms(5_000));
    assert_eq!(run.moves(), 0, "seed {seed}");
    time
}

fn seeds(usual: Range<u64>) -> Range<u64> {
    std::env::var("SLOW_VOTER_SEEDS").map_or(usual, |text| {
        let (first, end) = text.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    })
}

#[test]
fn the_lead_settles_where_commits_are_about_as_quick_as_they_can_be() {
    let mut misses = Vec::new();
    for seed in seeds(0..30) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let sicknesses = [0; 3].map(|_| match rng.u8(..5) {
            0..3 => Sickness::draw(rng),
            _ => Sickness::default(),
        });
        let times = [0, 1, 2].map(|place| time_under(place, seed, sicknesses));
        let mut run = Run::sick(seed, sicknesses);
        run.play(ms(3_000));
        let early_place = run.leading_place();
        run.play(ms(17_000));
        let (late_place, moves) = (run.leading_place().unwrap(), run.moves());
        for times in [0, 1].map(|measure| times.map(|it| it[measure])) {
            let best = *times.iter().min().unwrap();
            let early = early_place.map_or(Duration::MAX, |it| times[it]);
            let late = times[late_place];
            let is_much_to_gain = times[0] > 3 * best + ms(100);
            if moves > 2
                || late > 2 * best + ms(20)
                || late > times[0].mul_f64(1.2) + ms(1)
                || (is_much_to_gain && early >= times[0])
            {
                misses.push(format!(
                "seed {seed}: {moves} moves, {early:?} and then {late:?} of {times:?} with {sicknesses:?}"
            ));
            }
        }
    }
    assert!(misses.is_empty(), "{}", misses.join("\n"));
}

#[test]
fn the_one_healthy_voter_leads_within_three_seconds() {
    let (well, starved) = (Sickness::default(), Sickness::starved(30, 20));
    let uneven = Sickness {
        starved: Some(Rhythm::random(ms(65), ms(27))),
        ..well.with_sync(15)
    };
    let cases = [
        [starved, starved],
        [starved.with_sync(70), starved],
        [uneven, uneven],
        [well.with_sync(300), uneven],
        [well.with_sync(70), starved],
        [Sickness::starved(20, 20), Sickness::starved(15, 15)],
        [Sickness::starved(120, 200), starved],
    ];
    for seed in seeds(0..4 * cases.len() as u64) {
        let ([primary, standby], healthy) = (cases[seed as usize / 2 % cases.len()], 1 + seed % 2);
        let mut sicknesses = [primary, standby, standby];
        sicknesses[healthy as usize] = well;
        let mut run = Run::sick(seed, sicknesses);
        run.play(ms(3_000));
        assert_eq!(run.leading_place(), Some(healthy as usize), "seed {seed}");
        run.play(ms(10_000));
        assert_eq!(run.moves(), 1, "seed {seed}");
    }
}

/// So a busy host treats a virtual machine.
#[test]
fn the_lead_leaves_many_short_stalls_but_not_for_as_many() {
    let short = |stopped, running| Sickness {
        starved: Some(Rhythm::random(ms(stopped), ms(running))),
        ..Sickness::default()
    };
    for seed in seeds(0..3) {
        let mut run = Run::sick(seed, [short(5, 5), short(5, 5), short(2, 20)]);
        run.play(ms(10_000));
        assert_eq!((run.leading_place(), run.moves()), (Some(2), 1));
        for sickness in [short(5, 5), short(20, 250)] {
            let mut run = Run::sick(seed, [sickness; 3]);
            run.play(ms(30_000));
            assert_eq!(run.moves(), 0, "seed {seed}");
        }
    }
}

#[test]
fn the_lead_goes_to_the_best_disk_though_a_commit_needs_the_second_best() {
    for seed in seeds(0..4) {
        let disks = [70, 45, 1].map(|sync| Sickness::default().with_sync(sync));
        let mut run = Run::sick(seed, disks);
        run.play(ms(20_000));
        assert_eq!((run.leading_place(), run.moves()), (Some(2), 1));
    }
}

#[test]
fn a_primary_that_stalls_again_and_again_gives_up_the_lead() {
    let well = Sickness::default();
    let cases = [
        (Sickness::stuttering(1_400, 1_000), 7),
        (Sickness::stuttering(1_000, 1_000), 12),
        (Sickness::stuttering(300, 1_200), 30),
        (Sickness::stuttering(800, 6_000), 45),
        (Sickness::starved(150, 1_500), 30),
    ];
    for seed in seeds(0..2 * cases.len() as u64) {
        let (sickness, seconds) = cases[seed as usize % cases.len()];
        let mut run = Run::sick(seed, [sickness, well, well]);
        run.play(Duration::from_secs(seconds));
        assert_eq!(run.moves(), 1, "seed {seed}");
    }
}

#[test]
fn nothing_moves_where_all_are_equally_slow() {
    let mut moved = Vec::new();
    for seed in seeds(0..24) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut sickness = Sickness::draw(rng);
        if seed % 4 == 0 {
            let (hung, working) = (ms(rng.u64(50..900)), ms(rng.u64(500..3_000)));
            let rhythm = [Rhythm::steady, Rhythm::random][rng.usize(..2)](hung, working);
            (sickness.starved, sickness.stutter) = (None, Some(rhythm));
        }
        let mut run = Run::sick(seed, [sickness; 3]);
        run.play(ms(45_000));
        if run.moves() > 0 {
            moved.push(format!("seed {seed}: {} with {sickness:?}", run.moves()));
        }
    }
    assert!(moved.is_empty(), "{}", moved.join("\n"));
}

#[test]
fn nothing_moves_for_a_short_spell_or_for_slow_standbys() {
    let (well, starved) = (Sickness::default(), Sickness::starved(30, 20));
    let mut run = Run::new(0);
    run.cluster.pause(run.voters[0], run.cluster.now + ms(140));
    run.play(ms(5_000));
    run.infect(0, starved);
    run.play(ms(1_000));
    run.infect(0, well);
    run.play(ms(5_000));
    let usual = run.play(ms(5_000));
    run.infect(1, starved.with_sync(70));
    let beside_one = run.play(ms(20_000));
    for (beside_one, usual) in beside_one.into_iter().zip(usual) {
        assert!(beside_one < usual.mul_f64(1.2), "{beside_one:?}, {usual:?}");
    }
    run.infect(2, starved);
    run.play(ms(40_000));
    assert_eq!(run.moves(), 0);
}

#[test]
fn the_lead_keeps_leaving_starvation_that_wanders() {
    let (well, starved) = (Sickness::default(), Sickness::starved(30, 20));
    let mut run = Run::new(1);
    for turn in 0..16 {
        let sick = run.leading_place().unwrap();
        run.infect(sick, starved);
        run.play(ms(3_000));
        assert_ne!(run.leading_place(), Some(sick), "turn {turn}");
        run.play(ms(7_000));
        run.infect(sick, well);
    }
    assert_eq!(run.moves(), 16);
}

#[test]
fn ordered_hand_overs_do_not_make_the_voters_decline_the_lead_for_longer() {
    let mut run = Run::new(2);
    for place in (0..3).cycle().skip(1).take(18) {
        let (from, to) = (run.cluster.roles()[0], Some(VoterId(run.voters[place])));
        (run.cluster.command(from, Command::HandOver { to })).unwrap();
        run.play(ms(1_000));
    }
    run.play(ms(4_000));
    run.infect(0, Sickness::starved(30, 20));
    run.play(ms(3_000));
    assert_eq!(run.moves(), 19);
}

#[test]
fn a_hand_over_that_names_no_successor_passes_over_a_starved_standby() {
    for seed in seeds(0..12) {
        let (mut sicknesses, healthy) = ([Sickness::default(); 3], 1 + seed as usize % 2);
        sicknesses[3 - healthy] = Sickness::starved(30, 20);
        let mut run = Run::sick(seed, sicknesses);
        run.play(ms(1_500));
        run.cluster.run(ms(100));
        (run.cluster
            .command(run.voters[0], Command::HandOver { to: None }))
        .unwrap();
        run.play(ms(200));
        assert_eq!(run.leading_place(), Some(healthy), "seed {seed}");
    }
}

#[test]
fn the_lead_does_not_return_to_a_voter_that_was_told_to_give_it_up_if_another_is_as_good() {
    for seed in seeds(0..8) {
        let (mut run, chosen) = (Run::new(seed), 1 + seed as usize % 2);
        let to = Some(VoterId(run.voters[chosen]));
        (run.cluster.command(run.voters[0], Command::HandOver { to })).unwrap();
        run.play(ms(7_000));
        run.infect(chosen, Sickness::starved(30, 20));
        run.play(ms(3_000));
        assert_eq!(run.leading_place(), Some(3 - chosen), "seed {seed}");
    }
}

#[test]
fn the_lead_does_not_go_far_away_for_a_small_gain() {
    let starved = Sickness::starved(30, 20);
    let mut run = Run::new(0);
    let [near @ .., far] = run.voters;
    run.cluster.network.separate(&[far], &near, ms(16));
    run.play(ms(11_000));
    for place in 0..2 {
        run.infect(place, starved);
        run.play(ms(16));
    }
    run.play(ms(20_000));
    assert_eq!(run.moves(), 0);
}

#[test]
fn stalls_move_nothing_in_an_idle_world() {
    let (starved, slow) = (
        Sickness::starved(15, 15),
        Sickness::default().with_sync(150),
    );
    let mut run = Run::sick(0, [starved, starved, slow]);
    run.cluster.run(ms(60_000));
    assert_eq!(run.moves(), 0);
}

#[test]
fn a_standby_with_a_slow_disk_has_commits_as_soon_as_the_other() {
    let well = Sickness::default();
    let mut run = Run::sick(0, [well, well.with_sync(70), well]);
    for _ in 0..2 {
        run.cluster.latencies.clear();
        for _ in 0..2_000 {
            run.cluster.submit(run.voters[1], 50);
            run.cluster.run(ms(1));
        }
    }
    let longest = *run.cluster.latencies.iter().max().unwrap();
    assert!(longest < ms(6), "{longest:?}");
}

#[test]
fn a_move_holds_calls_up_only_briefly() {
    for seed in seeds(0..8) {
        let well = Sickness::default();
        let (sickness, limit) = match seed % 2 {
            0 => (Sickness::starved(30, 20), ms(100)),
            _ => (well.with_sync(70), ms(300)),
        };
        let mut run = Run::sick(seed, [sickness, well, well]);
        run.play(ms(4_000));
        let longest = *run.cluster.latencies.iter().max().unwrap();
        assert!(
            run.moves() == 1 && longest < limit,
            "seed {seed}: {longest:?}"
        );
    }
}
