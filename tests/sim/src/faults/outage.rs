//! The last fault of a run, which never ends, and the squall that may lead up to it.

use std::time::Duration;

use super::{Fault, FaultEvent};
use crate::agenda::Event;
use crate::simulation::Simulation;

pub(super) const FOR_GOOD: Duration = Duration::from_secs(3_600);

pub(super) struct Outage {
    fault: Fault,
    awaits_primary: bool,
    awaits_players: bool,
}

impl Simulation {
    /// A voter cannot restart soon after another has gone, so here only edges are killed.
    pub(super) fn gust(&mut self) {
        use Fault::*;
        self.agenda
            .within(self.scenario.fault_gap_max, Event::Fault(FaultEvent::Gust));
        let fault = self.agenda.pick(&[
            Kill,
            Pause,
            Stall,
            Isolate,
            Isolate,
            CutOneWay,
            CutLink,
            BadWeather,
            FullDisk,
            HandOver,
            HandOver,
            Scatter,
            Echo,
            MonotonicJump,
        ]);
        let (machine, length) = (
            self.victim(),
            self.agenda.span(self.scenario.fault_length_max),
        );
        if (fault != Kill || self.machines[machine].voter.is_none())
            && self.inject(fault, machine, length).is_some()
        {
            self.agenda.tally.add("faults in a squall");
        }
    }

    pub fn begin_outage(&mut self) {
        use Fault::*;
        let fault = self.agenda.pick(&[
            Kill, PowerCut, Pause, Isolate, Stall, FullDisk, CutOneWay, CutLink,
        ]);
        let machine = self.victim();
        let is_outright = matches!(fault, Kill | PowerCut | Pause | Isolate);
        let awaits_primary = is_outright && self.primary() == Some(machine);
        // Other faults would count toward its times.
        let is_alone = self.faults.end <= self.agenda.now;
        self.faults.outage = is_alone.then_some(Outage {
            fault,
            awaits_primary,
            awaits_players: true,
        });
        self.inject(fault, machine, FOR_GOOD);
    }

    pub fn note_new_primary(&mut self) {
        if let Some(outage) = &mut self.faults.outage
            && std::mem::take(&mut outage.awaits_primary)
        {
            self.agenda
                .tally
                .add(match self.agenda.now.since(self.phase_start).as_millis() {
                    0..=500 => "outage: new primary within 0.5 s",
                    501..=1_000 => "outage: new primary within 1 s",
                    _ => "outage: new primary later than 1 s",
                });
        }
    }

    pub fn note_players_back(&mut self) {
        if let Some(outage) = &mut self.faults.outage
            && std::mem::take(&mut outage.awaits_players)
        {
            let took = self.agenda.now.since(self.phase_start);
            self.agenda.trace(format_args!(
                "all players are back {took:?} after {:?}",
                outage.fault
            ));
            self.agenda.tally.add(match took.as_millis() {
                0..=1_000 => "outage: all players commit within 1 s",
                1_001..=5_000 => "outage: all players commit within 5 s",
                _ => "outage: all players commit later than 5 s",
            });
        }
    }
}
