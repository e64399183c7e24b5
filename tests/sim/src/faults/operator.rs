//! A patient operator, who founds the world and replaces voters, repeating each command until the
//! status shows that it has worked.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_cluster::{Command, CommandError, Event as ReplicaEvent, Status};
use worldkeep_schema::WorldId;

use super::{FIRST_SPARE, FaultEvent};
use crate::agenda::{Event, millis};
use crate::machines::{Death, MachineEvent, VOTER_MACHINES, member};
use crate::simulation::{Phase, Simulation};

const LOOK_PERIOD: Duration = Duration::from_millis(150);

pub(crate) struct Operator {
    /// The machines that should be the voters, a replacement that has not started yet included.
    pub voters: [usize; 3],
    pub has_spare: bool,
    pub has_zones: bool,
    /// With a spare: the term of the primary that named the voters.
    pub(super) seats_term: u64,
    /// Whether all three voters have been seen serving.
    has_founded: bool,
    replacement: Option<Replacement>,
    /// The voter that a second machine runs as.
    pub(super) twin_of: Option<usize>,
    pub(super) next_newcomer: usize,
    /// With a spare: the machine that was removed for good.
    removed: Option<usize>,
    /// The tokens of such commands that have no answer yet, and whom they name.
    pub(super) removals: BTreeMap<u64, usize>,
    commands_given: u64,
}

#[derive(Clone, Copy)]
struct Replacement {
    old: usize,
    new: usize,
}

impl Operator {
    pub fn new(has_spare: bool) -> Self {
        Operator {
            has_spare,
            has_zones: false,
            seats_term: 0,
            voters: [0, 1, 2],
            has_founded: false,
            replacement: None,
            twin_of: None,
            next_newcomer: 3,
            removed: None,
            removals: BTreeMap::new(),
            commands_given: 0,
        }
    }

    pub fn is_free(&self) -> bool {
        self.has_founded && self.replacement.is_none() && self.twin_of.is_none()
    }

    pub fn has_given_up_on(&self, machine: usize) -> bool {
        machine < VOTER_MACHINES && !self.keeps_log_on(machine)
    }

    pub fn keeps_log_on(&self, machine: usize) -> bool {
        (self.voters.contains(&machine) || self.has_spare && machine <= FIRST_SPARE)
            && self.removed != Some(machine)
    }
}

impl Simulation {
    /// Returns the token of its reply.
    pub(super) fn command(&mut self, machine: usize, command: Command) -> u64 {
        self.operator.commands_given += 1;
        let token = self.operator.commands_given;
        match &command {
            Command::Found { world, .. } => self
                .agenda
                .trace(format_args!("command {token} to m{machine}: found {world}")),
            other => self
                .agenda
                .trace(format_args!("command {token} to m{machine}: {other:?}")),
        }
        self.post_to(machine, ReplicaEvent::Command { token, command });
        token
    }

    pub fn replied(&mut self, token: u64, result: Result<(), CommandError>) {
        self.end_clean_stop(token);
        self.note_reply_to_growth(token, result.is_ok());
        if let (Some(machine), Ok(()) | Err(CommandError::TimedOut)) =
            (self.operator.removals.remove(&token), &result)
        {
            self.operator.removed = Some(machine);
        }
        self.agenda.tally.add(if result.is_ok() {
            "commands carried out"
        } else {
            "commands refused"
        });
        if let (Err(CommandError::StillAlive(_)), Some(Replacement { old, .. })) =
            (result, self.operator.replacement)
        {
            self.retire(old);
        }
    }

    pub(super) fn remove_for_good(&mut self, told: usize, gone: usize) {
        let token = self.command(told, Command::Remove(member(gone).id));
        self.operator.removals.insert(token, gone);
    }

    pub(super) fn found(&mut self, machine: usize) {
        let world = WorldId(self.agenda.random.u128(..).to_le_bytes());
        self.command(
            machine,
            Command::Found {
                world,
                image: worldkeep_parts::empty_image(),
            },
        );
    }

    pub fn status(&self, machine: usize) -> Option<Status> {
        Some(
            self.machines[machine]
                .process
                .as_ref()?
                .parts
                .replica
                .status(),
        )
    }

    pub(super) fn operate(&mut self) {
        self.agenda
            .after(LOOK_PERIOD, Event::Fault(FaultEvent::Operate));
        if self.is_promotion_under_way() {
            return;
        }
        if !self.operator.has_founded {
            self.operator.has_founded = (self.operator.voters.into_iter())
                .all(|voter| self.status(voter).is_some_and(|status| status.serving));
            if self.status(0).is_some_and(|status| status.world.is_none()) {
                self.found(0);
            }
        }
        if self.operator.has_founded {
            self.advance_growth();
        }
        if let Some(replacement) = self.operator.replacement {
            self.replace(replacement);
        }
        if self.operator.has_spare {
            self.follow_seats();
        }
        if self.operator.has_spare && self.faults.swap.is_none() {
            self.follow_advice();
        }
        if self.oracle.has_erased_entries() || self.faults.read_errors.have_passed() {
            self.consent_to_loss();
        }
    }

    /// After a rollback, only a wait for an edge's word of an entry that was erased gets consent, and
    /// only until the new history has begun.
    fn consent_to_loss(&mut self) {
        for voter in self.operator.voters {
            let Some(status) = self.status(voter) else {
                continue;
            };
            let words = status.waiting_for.unwrap_or_default();
            let mut told = words.split("entries up to ").skip(1).filter_map(|rest| {
                rest.split(|it: char| !it.is_ascii_digit())
                    .next()?
                    .parse()
                    .ok()
            });
            let has_cause = self.faults.read_errors.have_passed()
                || self.scenario.edges > 0 && told.any(|index| self.oracle.may_wait_for(index));
            if words.contains("accept-loss") && has_cause {
                self.command(voter, Command::AcceptLoss);
            }
        }
    }

    pub(super) fn begin_replacement(&mut self, old: usize) -> Option<()> {
        let new = self.operator.next_newcomer;
        if new == VOTER_MACHINES || !self.may_lose_data(old) {
            return None;
        }
        self.operator.next_newcomer += 1;
        self.operator.replacement = Some(Replacement { old, new });
        self.operator.voters = self
            .operator
            .voters
            .map(|voter| if voter == old { new } else { voter });
        self.faults.untrusted = Some(new);
        if self.agenda.one_in(2) {
            self.retire(old);
        } else {
            // It only seems to be gone, and is back when the cut ends.
            let until = self.agenda.soon(millis(5_000));
            self.isolate(old, until);
        }
        Some(())
    }

    fn retire(&mut self, machine: usize) {
        self.machines[machine].in_service = false;
        self.stop(machine, Death::PowerCut, Duration::ZERO);
    }

    fn replace(&mut self, Replacement { old, new }: Replacement) {
        if self.status(new).is_some_and(|status| status.serving) {
            self.agenda.tally.add("replacements finished");
            self.operator.replacement = None;
            // The old machine may turn up again, believing that it is a voter.
            if self.phase == Phase::Storm && self.agenda.one_in(2) {
                self.machines[old].in_service = true;
                self.agenda
                    .within(millis(1_000), Event::Machine(old, MachineEvent::Start));
            }
            return;
        }
        let survivors: Vec<usize> = self
            .operator
            .voters
            .into_iter()
            .filter(|&voter| voter != new)
            .collect();
        let asks_for_new = format!("an answer from {}", member(new).id);
        let lists_new = |status: Status| {
            status
                .waiting_for
                .is_some_and(|it| it.starts_with(&asks_for_new))
                || status
                    .voters
                    .iter()
                    .any(|voter| voter.member == member(new))
        };
        if !self.machines[new].in_service
            && survivors
                .iter()
                .filter_map(|&voter| self.status(voter))
                .any(lists_new)
        {
            self.seat(new);
        }
        match self.primary().filter(|_| !self.agenda.one_in(6)) {
            Some(primary) => {
                _ = self.command(
                    primary,
                    Command::Replace {
                        old: member(old).id,
                        new: member(new),
                    },
                )
            }
            None => {
                let survivor = self.agenda.pick(&survivors);
                self.command(survivor, Command::Remove(member(old).id));
            }
        }
    }

    /// Starts the new voter, and gives everyone but the old one the new list for their next start.
    fn seat(&mut self, new: usize) {
        for number in
            (0..self.machines.len()).filter(|&number| !self.operator.has_given_up_on(number))
        {
            self.machines[number].members = self.operator.voters.map(member).into();
        }
        self.machines[new].in_service = true;
        self.agenda
            .within(millis(500), Event::Machine(new, MachineEvent::Start));
    }
}
