//! Cases that random runs meet too seldom, so their faults are dealt in a fixed order.

use std::time::Duration;

use worldkeep_client::{Client, Status};

use super::{Fault, FaultEvent};
use crate::FIRST_ONE_DEVICE_SEED;
use crate::agenda::{Event, millis};
use crate::players::{Player, PlayerEvent};
use crate::simulation::{Phase, Simulation};

impl Simulation {
    /// A storm that draws no faults, in which only the administrator has started.
    fn without_faults(seed: u64) -> Self {
        let mut simulation = Simulation::new(seed, false);
        let scenario = &mut simulation.scenario;
        (scenario.faults, scenario.storm) = (Vec::new(), millis(600_000));
        (scenario.faults_from_start, scenario.has_absences) = (false, false);
        simulation.players.truncate(1);
        simulation.begin();
        simulation.run_until("the storm", |it| it.phase == Phase::Storm);
        (simulation.agenda).cancel(|it| matches!(it, Event::Fault(FaultEvent::Next)));
        // The checks allow for the faults that a scenario lists.
        simulation.scenario.faults.push(Fault::Rollback);
        simulation
    }

    fn run_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.agenda.now + millis(60_000);
        while !is_done(self) {
            assert!(self.agenda.now < deadline, "it waits in vain for {what}");
            self.step().unwrap_or_else(|it| panic!("{it}"));
        }
    }

    fn run_for(&mut self, length: Duration) {
        let end = self.agenda.now + length;
        self.run_until("the time", |it| it.agenda.now >= end);
    }

    fn set_clocks_ahead(&mut self, lead: Duration) {
        self.faults.has_upset_time |= !lead.is_zero();
        for machine in &mut self.machines {
            machine.wall_skew_micros = lead.as_micros() as i64;
        }
    }

    /// Returns its number, once it plays.
    fn sign_in_new_device(&mut self) -> usize {
        let number = self.players.len();
        self.players.push(Player::new(number, true));
        (self.agenda).after(Duration::ZERO, Event::Player(number, PlayerEvent::Act));
        self.run_until("a sign-in", |it| {
            it.players[number].client.as_ref().map(Client::status) == Some(Status::Live)
        });
        number
    }
}

#[test]
fn a_device_whose_sign_in_was_erased_spares_a_newer_one_while_clocks_are_right() {
    for seed in FIRST_ONE_DEVICE_SEED..FIRST_ONE_DEVICE_SEED + 5 {
        erase_a_sign_in(seed, Duration::ZERO);
    }
}

#[test]
fn a_device_whose_sign_in_was_erased_spares_a_newer_one() {
    for seed in FIRST_ONE_DEVICE_SEED..FIRST_ONE_DEVICE_SEED + 5 {
        // The smaller lead has run out when the older device comes back.
        erase_a_sign_in(seed, millis(600_000));
        erase_a_sign_in(seed, millis(24_000));
    }
}

/// The clocks are so far ahead from the snapshot until the rollback.
fn erase_a_sign_in(seed: u64, lead: Duration) {
    let mut simulation = Simulation::without_faults(seed);
    simulation.run_for(millis(1_000));
    simulation.take_snapshot(millis(20_000)).unwrap();
    simulation.set_clocks_ahead(lead);
    simulation.run_for(millis(10_000));
    let older = simulation.sign_in_new_device();
    simulation.set_stalled(older, true);
    simulation.run_until("the rollback", |it| it.oracle.has_rolled_back());
    simulation.set_clocks_ahead(Duration::ZERO);
    simulation.run_for(millis(10_000));
    simulation.sign_in_new_device();
    simulation.run_for(millis(10_000));
    simulation.set_stalled(older, false);
    simulation.run_for(millis(10_000));
}
