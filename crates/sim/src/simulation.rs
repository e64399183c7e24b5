//! One run: a world is founded, a storm of faults passes over it, and then it must recover.

use std::time::Duration;

use worldkeep_engine::Post;
use worldkeep_schema::{Moment, Offset};

use crate::agenda::{Agenda, Event, millis};
use crate::check::{Oracle, Verdict, broken, check};
use crate::faults::{FaultEvent, Faults, Operator};
use crate::game::IDENTITIES;
use crate::machines::{Connection, Machine, MachineEvent, Network, VOTER_MACHINES};
use crate::players::{Player, PlayerEvent};
use crate::scenario::Scenario;

/// For founding a world without faults, and for recovering once the last fault has ended.
const PATIENCE: Duration = Duration::from_secs(20);
/// Ordinary runs take less than a tenth of this.
const EVENTS_MAX: u64 = 5_000_000;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Phase {
    Founding,
    Storm,
    Calm,
}

pub(crate) struct Simulation {
    pub agenda: Agenda,
    pub scenario: Scenario,
    pub phase: Phase,
    phase_end: Moment,
    pub oracle: Oracle,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub connections: Vec<Connection>,
    pub players: Vec<Player>,
    pub calls_made: u64,
    pub faults: Faults,
    pub operator: Operator,
    /// Lent to each turn.
    pub post: Post,
    /// The offset that all nodes and caches must reach, once the players are done.
    goal: Option<Offset>,
}

impl Simulation {
    pub fn new(seed: u64, tracing: bool) -> Self {
        let mut agenda = Agenda::new(seed, tracing);
        let scenario = Scenario::draw(&mut agenda);
        agenda.trace(format_args!("{scenario:?}"));
        Simulation {
            phase: Phase::Founding,
            phase_end: agenda.now + PATIENCE,
            oracle: Oracle::new(),
            machines: (0..VOTER_MACHINES + scenario.edges)
                .map(|number| Machine::new(number, &mut agenda))
                .collect(),
            network: Network::default(),
            connections: Vec::new(),
            players: (0..scenario.players).map(Player::new).collect(),
            calls_made: 0,
            faults: Faults::default(),
            operator: Operator::new(),
            post: Post::new(),
            goal: None,
            agenda,
            scenario,
        }
    }

    pub fn run(&mut self) -> Verdict {
        for machine in 0..self.machines.len() {
            self.agenda
                .within(millis(50), Event::Machine(machine, MachineEvent::Start));
        }
        for player in 0..self.players.len() {
            self.agenda
                .within(millis(50), Event::Player(player, PlayerEvent::Act));
        }
        self.agenda
            .after(millis(50), Event::Fault(FaultEvent::Operate));
        self.agenda.after(Duration::ZERO, Event::Inspect);
        for events in 0..EVENTS_MAX {
            match self.agenda.next().expect("an inspection is always due") {
                Event::Machine(machine, event) => self.machine_event(machine, event)?,
                Event::Player(player, event) => self.player_event(player, event)?,
                Event::Fault(event) => self.fault_event(event),
                Event::Inspect if self.inspect()? => {
                    self.agenda.tally.add_many("events", events);
                    self.agenda
                        .tally
                        .add_many("simulated seconds", self.agenda.now.0 / 1_000_000);
                    return Ok(());
                }
                Event::Inspect => self.agenda.after(millis(100), Event::Inspect),
            }
        }
        broken!(
            NoCrash,
            "something is spinning: {EVENTS_MAX} events have passed"
        )
    }

    /// Moves on to the next phase when it is time. Returns whether the run is over.
    fn inspect(&mut self) -> Verdict<bool> {
        let is_late = self.agenda.now >= self.phase_end;
        match self.phase {
            Phase::Founding
                if self.scenario.faults_from_start || self.oracle.model.edition.is_some() =>
            {
                self.enter(Phase::Storm, self.scenario.storm);
                self.agenda
                    .within(self.scenario.fault_gap_max, Event::Fault(FaultEvent::Next));
                self.agenda
                    .after(Duration::ZERO, Event::Fault(FaultEvent::CopyDisk));
            }
            Phase::Founding => check!(
                Progress,
                !is_late,
                "no module was published{}",
                self.statuses()
            ),
            Phase::Storm if is_late => {
                self.enter(Phase::Calm, self.scenario.fault_length_max + PATIENCE);
                self.calm();
            }
            Phase::Storm => {}
            Phase::Calm => match self.recovery() {
                Ok(()) => return Ok(true),
                Err(missing) => check!(Progress, !is_late, "{missing}{}", self.statuses()),
            },
        }
        Ok(false)
    }

    fn enter(&mut self, phase: Phase, length: Duration) {
        self.agenda.trace(format_args!("PHASE {phase:?}"));
        (self.phase, self.phase_end) = (phase, self.agenda.now + length);
    }

    /// The error says what has not recovered yet.
    fn recovery(&mut self) -> Result<(), String> {
        let wait = |is_done: bool, missing: &dyn Fn() -> String| {
            if is_done { Ok(()) } else { Err(missing()) }
        };
        let nodes: Vec<usize> = (0..self.machines.len())
            .filter(|&node| !self.operator.has_given_up_on(node))
            .collect();
        let status = |node: usize| {
            self.machines[node]
                .process
                .as_ref()
                .map(|it| it.parts.committed.status())
                .unwrap_or_default()
        };
        for &node in &nodes {
            wait(status(node).serving, &|| {
                format!("machine {node} does not serve")
            })?;
        }
        let present: Vec<_> = self
            .players
            .iter()
            .enumerate()
            .filter(|&(number, _)| !self.has_left(number))
            .collect();
        for &(
            number,
            Player {
                client,
                witness,
                last_word,
                ..
            },
        ) in &present
        {
            wait(
                client.as_ref().is_some_and(|client| client.is_synced()),
                &|| format!("player {number} is not live"),
            )?;
            wait(*last_word == Some(witness.last_committed), &|| {
                format!("player {number} cannot commit")
            })?;
            wait(witness.questions.is_empty(), &|| {
                format!("player {number} waits for {:?}", witness.questions)
            })?;
        }
        let model = &self.oracle.model;
        wait(model.fuses.is_empty(), &|| {
            format!("timers have not fired: {:?}", model.fuses)
        })?;
        for identity in 1..IDENTITIES {
            let is_here = present
                .iter()
                .any(|(_, player)| player.identity == identity);
            let is_right = model.online[usize::from(identity)] == is_here;
            wait(is_right, &|| {
                format!("identity {identity} is here: {is_here}, but the hooks say otherwise")
            })?;
        }
        // A repeating timer has to be alive too.
        let goal = self.goal.unwrap_or(Offset(
            self.oracle.offset().0 + u64::from(model.last_tick.is_some()),
        ));
        let behind = nodes
            .iter()
            .find(|&&node| status(node).offset < goal)
            .map(|node| format!("machine {node}"));
        let behind = behind.or(present
            .iter()
            .find(|(_, player)| player.witness.offset < goal)
            .map(|(number, _)| format!("player {number}")));
        self.goal = Some(goal);
        behind.map_or(Ok(()), |who| {
            Err(format!("{who} does not reach offset {goal}"))
        })
    }

    fn statuses(&self) -> String {
        let describe = |(number, machine): (usize, &Machine)| {
            let status = machine.process.as_ref()?.parts.replica.status();
            Some(format!(
                "\n    m{number}: {:?} in term {}, log to {:?}, durable {}, released {}, waiting for {:?}",
                status.role,
                status.term,
                status.log_end,
                status.durable,
                status.released,
                status.waiting_for,
            ))
        };
        self.machines
            .iter()
            .enumerate()
            .filter_map(describe)
            .collect()
    }
}
