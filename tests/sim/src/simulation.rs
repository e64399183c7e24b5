//! One run: a world is founded, a storm of faults passes over it, and it must recover. Then one
//! machine or link fails for good, often in the middle of a squall, and the rest must carry on.

use std::time::Duration;

use worldkeep_parts::MailOut;
use worldkeep_schema::{Moment, Offset};

use crate::agenda::{Agenda, Event, millis};
use crate::check::{Devices, FIRST_ONE_DEVICE_SEED, Oracle, Verdict, broken, check};
use crate::cramped::FIRST_CRAMPED_SEED;
use crate::faults::{
    Copies, FIRST_ONE_VOTER_SEED, FIRST_READ_ERROR_SEED, FIRST_SPARE, FIRST_SPARE_SEED,
    FIRST_STAND_IN_SEED, FIRST_SWAP_SEED, FaultEvent, Faults, Growth, NOTICE_TIME, Operator,
    SEEDS_WITH_COPIES, SEEDS_WITH_GROWTH, SEEDS_WITH_LOST_TIME, SEEDS_WITH_SHORT_READS,
    SEEDS_WITH_STARVATION, SEEDS_WITH_TRUST, SEEDS_WITH_UPGRADE, SEEDS_WITH_ZONES, Trust, Upgrade,
};
use crate::machines::{Connection, Machine, MachineEvent, Network, VOTER_MACHINES};
use crate::players::{Player, PlayerEvent};
use crate::scenario::Scenario;
use crate::surge::{FIRST_STEEP_SURGE_SEED, FIRST_SURGE_SEED, Surge};

/// For founding a world without faults, and for recovering once the last fault has ended.
const PATIENCE: Duration = Duration::from_secs(20);
/// Ordinary runs take less than a tenth of this.
const EVENTS_MAX: u64 = 5_000_000;
/// No transaction of the game is larger.
const TRANSACTION_BYTES_MAX: usize = 512;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Phase {
    Founding,
    Storm,
    Calm,
    /// Faults that restart no voter, so that the outage finds nodes behind and elections under way.
    /// In a run with absences the outage comes first, and the faults restart the other two voters.
    Squall,
    Outage,
    /// From the loss of the voters' region until the copies' new world has had a primary for a while.
    Promotion,
}

impl Phase {
    /// Whether all that is asked of the players is one more commit.
    pub fn awaits_recovery(self) -> bool {
        matches!(self, Phase::Calm | Phase::Outage)
    }
}

pub(crate) struct Simulation {
    pub agenda: Agenda,
    pub scenario: Scenario,
    pub surge: Option<Surge>,
    /// Set if the game lets only one of them play.
    pub devices: Option<Devices>,
    pub phase: Phase,
    pub phase_start: Moment,
    phase_end: Moment,
    pub oracle: Oracle,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub connections: Vec<Connection>,
    pub players: Vec<Player>,
    pub calls_made: u64,
    pub faults: Faults,
    pub operator: Operator,
    pub copies: Copies,
    pub upgrade: Option<Upgrade>,
    pub growth: Growth,
    pub trust: Option<Trust>,
    /// Lent to each turn.
    pub mail_out: MailOut,
    /// The offset that all nodes and caches must reach, once the players are done.
    pub goal: Option<Offset>,
    /// A voter that both others were seen to refuse while it did not serve, until neither does.
    pub away: Option<usize>,
    /// Whether the calm lasts until a voter that was put out while it served is back in. The wait
    /// hides states from the outage, so a seed is run both ways if it has such a voter.
    pub awaits_returns: bool,
    pub had_return_to_await: bool,
}

impl Simulation {
    pub fn new(seed: u64, tracing: bool) -> Self {
        let mut agenda = Agenda::new(seed, tracing);
        let mut scenario = Scenario::draw(&mut agenda);
        let is_steep = seed >= FIRST_STEEP_SURGE_SEED;
        let surge =
            (seed >= FIRST_SURGE_SEED).then(|| Surge::draw(&mut scenario, &mut agenda, is_steep));
        let has_read_errors = (FIRST_READ_ERROR_SEED..FIRST_SWAP_SEED).contains(&seed);
        if has_read_errors {
            scenario.add_read_errors();
        }
        scenario.is_cramped = (FIRST_CRAMPED_SEED..FIRST_ONE_DEVICE_SEED).contains(&seed);
        scenario.has_swap = (FIRST_SWAP_SEED..FIRST_ONE_VOTER_SEED).contains(&seed);
        let has_spare = scenario.has_swap || (FIRST_SPARE_SEED..FIRST_SURGE_SEED).contains(&seed);
        if has_spare {
            scenario.add_spare();
        }
        if (FIRST_STAND_IN_SEED..FIRST_SPARE_SEED).contains(&seed) {
            scenario.add_stand_in();
        }
        agenda.trace(format_args!("{scenario:?}, {surge:?}"));
        let has_devices = seed / 1_000_000_000 == FIRST_ONE_DEVICE_SEED / 1_000_000_000;
        if has_devices {
            scenario.keep_streams_for_an_hour();
        }
        let mut simulation = Simulation {
            devices: has_devices.then(Devices::default),
            surge,
            phase: Phase::Founding,
            phase_start: agenda.now,
            phase_end: agenda.now + PATIENCE,
            oracle: Oracle::new(),
            machines: (0..VOTER_MACHINES + scenario.edges)
                .map(|number| Machine::new(number, &mut agenda))
                .collect(),
            network: Network::default(),
            connections: Vec::new(),
            players: (0..scenario.players)
                .map(|number| Player::new(number, has_devices))
                .collect(),
            calls_made: 0,
            faults: Faults::default(),
            operator: Operator::new(has_spare),
            copies: Copies::default(),
            upgrade: None,
            growth: Growth::default(),
            trust: None,
            mail_out: MailOut::new(),
            goal: None,
            away: None,
            awaits_returns: seed % 2 == 1,
            had_return_to_await: false,
            agenda,
            scenario,
        };
        if (FIRST_ONE_VOTER_SEED..FIRST_STAND_IN_SEED).contains(&seed)
            || has_read_errors && seed % 2 == 1
        {
            simulation.keep_one_voter();
            if !has_read_errors && seed % (2 * SEEDS_WITH_GROWTH) >= SEEDS_WITH_GROWTH {
                simulation.growth = Growth::Planned;
            }
        }
        simulation.operator.has_zones = (FIRST_SPARE_SEED..FIRST_SURGE_SEED).contains(&seed)
            && seed % (2 * SEEDS_WITH_ZONES) >= SEEDS_WITH_ZONES;
        let within_kind = if seed < FIRST_SURGE_SEED {
            seed % 1_000_000_000
        } else {
            0
        };
        simulation.scenario.has_short_reads =
            (SEEDS_WITH_SHORT_READS..SEEDS_WITH_LOST_TIME).contains(&within_kind);
        if (SEEDS_WITH_LOST_TIME..SEEDS_WITH_STARVATION).contains(&within_kind) {
            simulation.add_lost_time();
        }
        if (SEEDS_WITH_STARVATION..SEEDS_WITH_TRUST).contains(&within_kind) {
            simulation.add_starvation();
        }
        if (SEEDS_WITH_TRUST..SEEDS_WITH_UPGRADE).contains(&within_kind) {
            simulation.add_trust();
        }
        let has_copies = within_kind >= SEEDS_WITH_COPIES;
        if has_copies {
            simulation.add_copies();
        }
        if within_kind >= SEEDS_WITH_UPGRADE && (!has_copies || seed % 2 == 1) {
            simulation.add_upgrade();
        }
        simulation
    }

    pub fn begin(&mut self) {
        self.machines[FIRST_SPARE].in_service = self.operator.has_spare;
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
    }

    /// Handles the next event. Returns whether the run is over.
    pub fn step(&mut self) -> Verdict<bool> {
        match self.agenda.next().expect("an inspection is always due") {
            Event::Machine(machine, event) => self.machine_event(machine, event)?,
            Event::Player(player, event) => self.player_event(player, event)?,
            Event::Fault(event) => self.fault_event(event),
            Event::Inspect if self.inspect()? => return Ok(true),
            Event::Inspect => self.agenda.after(millis(100), Event::Inspect),
        }
        Ok(false)
    }

    pub fn run(&mut self) -> Verdict {
        self.begin();
        for events in 0..EVENTS_MAX {
            if self.step()? {
                self.agenda.tally.add_many("events", events);
                self.agenda
                    .tally
                    .add_many("simulated seconds", self.agenda.now.0 / 1_000_000);
                return Ok(());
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
        self.check_outboxes()?;
        self.move_memory_limit();
        self.advance_upgrade()?;
        self.raise_level_for_expiries();
        if self.phase == Phase::Outage && self.players_are_done().is_ok() {
            self.note_players_back();
        }
        match self.phase {
            Phase::Founding
                if self.scenario.faults_from_start || self.oracle.model.edition.is_some() =>
            {
                self.begin_storm(self.scenario.storm);
                if let Some(surge) = &mut self.surge {
                    surge.start = self.agenda.now;
                }
            }
            Phase::Founding => check!(
                Progress,
                !is_late,
                "no module was published{}",
                self.statuses()
            ),
            Phase::Storm if is_late => self.begin_calm(),
            Phase::Promotion => check!(
                Progress,
                !is_late,
                "the promoted world has no primary{}",
                self.statuses()
            ),
            Phase::Calm if self.trust == Some(Trust::AtOnce) && self.is_survival_promised() => {
                self.believe_status()
            }
            Phase::Squall if is_late && self.trust.is_some() => match self.is_survival_promised() {
                true => self.believe_status(),
                false => return Ok(true),
            },
            Phase::Squall if is_late => {
                check!(
                    Progress,
                    self.faults.swap.is_none(),
                    "no advice helped after the swap{}",
                    self.statuses()
                );
                self.enter(Phase::Outage, self.scenario.fault_length_max + PATIENCE);
                if !self.scenario.has_absences {
                    self.begin_outage();
                }
            }
            Phase::Storm | Phase::Squall => {}
            Phase::Calm | Phase::Outage => match self.recovery() {
                Err(missing) => check!(
                    Progress,
                    !is_late,
                    "in {:?}, {missing}{}",
                    self.phase,
                    self.statuses()
                ),
                Ok(()) if self.phase == Phase::Outage => return Ok(true),
                Ok(()) if self.agenda.now < self.faults.end => {}
                Ok(()) if let Some(surge) = &mut self.surge => {
                    if self.scenario.faults.is_empty() {
                        surge.judge(&mut self.agenda)?;
                    }
                    return Ok(true);
                }
                Ok(()) if self.is_region_to_be_lost() => {
                    self.enter(Phase::Promotion, PATIENCE);
                    self.begin_loss_of_region();
                }
                Ok(()) if self.oracle.syncs.has_one_voter => return Ok(true),
                Ok(()) if self.trust == Some(Trust::AtOnce) => {
                    check!(
                        Progress,
                        !is_late,
                        "no survival is promised{}",
                        self.statuses()
                    )
                }
                Ok(()) if self.trust == Some(Trust::AfterCut) => {
                    self.enter(Phase::Squall, NOTICE_TIME);
                    self.cut_between_voters();
                }
                Ok(()) if self.scenario.has_swap => {
                    self.enter(Phase::Squall, PATIENCE);
                    self.begin_swap();
                }
                Ok(()) if self.scenario.has_stand_in => {
                    self.enter(Phase::Squall, PATIENCE);
                    self.begin_stand_in();
                }
                Ok(()) if self.scenario.has_absences => {
                    self.enter(Phase::Squall, millis(6_000));
                    self.lose_voter_for_good();
                }
                Ok(()) if !self.scenario.faults.is_empty() && self.agenda.one_in(2) => {
                    let length = self.agenda.span(millis(5_000));
                    self.enter(Phase::Squall, length);
                    self.agenda
                        .after(Duration::ZERO, Event::Fault(FaultEvent::Gust));
                }
                Ok(()) => {
                    self.enter(Phase::Outage, PATIENCE);
                    self.begin_outage();
                }
            },
        }
        Ok(false)
    }

    fn believe_status(&mut self) {
        self.enter(Phase::Outage, self.scenario.fault_length_max + PATIENCE);
        self.lose_promised_machine();
    }

    /// An outbox may pass its bound by the one transaction that gets its client dropped.
    fn check_outboxes(&self) -> Verdict {
        let bound = self.scenario.node.sessions.burst_bytes_max + TRANSACTION_BYTES_MAX;
        let processes = self
            .machines
            .iter()
            .filter_map(|machine| machine.process.as_ref());
        for group in processes.flat_map(|process| &process.parts.connection_groups) {
            let held = group.sessions.status(Moment(0)).outbox_bytes_max;
            check!(
                OnlyTimeIsLost,
                held <= bound,
                "{held} bytes waited for one client, over {bound}"
            );
        }
        Ok(())
    }

    /// One that is under way only gets a new end.
    pub fn begin_storm(&mut self, length: Duration) {
        if self.phase != Phase::Storm {
            self.agenda
                .within(self.scenario.fault_gap_max, Event::Fault(FaultEvent::Next));
            self.agenda
                .after(Duration::ZERO, Event::Fault(FaultEvent::CopyDisk));
        }
        self.enter(Phase::Storm, length);
    }

    pub fn begin_calm(&mut self) {
        self.enter(Phase::Calm, self.scenario.fault_length_max + PATIENCE);
        self.calm();
    }

    pub fn end_phase(&mut self) {
        self.phase_end = self.agenda.now;
    }

    fn enter(&mut self, phase: Phase, length: Duration) {
        self.agenda.trace(format_args!("PHASE {phase:?}"));
        (self.phase, self.goal) = (phase, None);
        (self.phase_start, self.phase_end) = (self.agenda.now, self.agenda.now + length);
        self.players
            .iter_mut()
            .for_each(|player| player.last_word = None);
    }
}
