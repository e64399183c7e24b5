//! What must be true again before a run may end. Each check's error says what is still missing.

use worldkeep_parts::CommittedStatus;
use worldkeep_schema::Offset;

use crate::game::IDENTITIES;
use crate::machines::{Machine, member};
use crate::players::Player;
use crate::simulation::{Phase, Simulation};

type Waiting = Result<(), String>;

macro_rules! wait_until {
    ($condition:expr, $($missing:tt)+) => {
        if !$condition {
            return Err(format!($($missing)+));
        }
    };
}

impl Simulation {
    pub fn recovery(&mut self) -> Waiting {
        self.note_absence();
        wait_until!(!self.is_growing(), "the world has not grown");
        self.nodes_reach(Offset(0))?;
        self.replaced_voters_have_stopped()?;
        let old_voter = self.old_voter_at_large();
        wait_until!(
            old_voter.is_none(),
            "machine {old_voter:?} has outlived its world"
        );
        self.absent_voters_are_back()?;
        self.three_copies_are_back()?;
        wait_until!(
            self.phase == Phase::Outage || self.are_voters_spread(),
            "two voters share a zone"
        );
        wait_until!(self.is_upgrade_finished(), "the upgrade is not finished");
        self.players_are_done()?;
        self.timers_and_hooks_have_run()?;
        // One more commit shows that a repeating timer is alive too.
        let ticks = u64::from(self.oracle.model.last_tick.is_some());
        let goal = *self
            .goal
            .get_or_insert(Offset(self.oracle.offset().0 + ticks));
        self.nodes_reach(goal)?;
        for (number, player) in self.present_players() {
            wait_until!(
                player.witness.offset >= goal,
                "player {number} does not reach offset {goal}"
            );
        }
        Ok(())
    }

    fn nodes_reach(&self, goal: Offset) -> Waiting {
        let is_behind = |&node: &usize| {
            let status = self.machines[node]
                .process
                .as_ref()
                .map(|process| process.parts.committed.status());
            let CommittedStatus {
                serving,
                offset,
                checksum,
                ..
            } = status.unwrap_or_default();
            !self.operator.has_given_up_on(node)
                && (!serving || offset < goal || self.oracle.is_erased(checksum))
        };
        let behind: Vec<usize> = (0..self.machines.len()).filter(is_behind).collect();
        let is_stranded = |end: &usize| behind.contains(end) && !self.operator.voters.contains(end);
        let has_stranded_spare =
            (self.cut_that_strands_a_spare()).is_some_and(|ends| ends.iter().any(is_stranded));
        let excused = usize::from(self.phase == Phase::Outage) + usize::from(has_stranded_spare);
        wait_until!(
            behind.len() <= excused,
            "machines {behind:?} do not serve at offset {goal} or later"
        );
        Ok(())
    }

    /// Each must find out, if any voter that it knows of is still one, and it is not cut off for good.
    fn replaced_voters_have_stopped(&self) -> Waiting {
        let current = self.operator.voters.map(member);
        for old in (0..self.machines.len()).filter(|&old| self.operator.has_given_up_on(old)) {
            let known = self.status(old).map_or(Vec::new(), |status| status.voters);
            let can_ask = known.iter().any(|voter| current.contains(&voter.member))
                && self.faults.gone_for_good != Some(old);
            wait_until!(
                !can_ask,
                "machine {old} was replaced, and has not been told"
            );
        }
        Ok(())
    }

    fn three_copies_are_back(&self) -> Waiting {
        let votes =
            |machine| (self.status(machine)).is_some_and(|it| it.serving && it.role.is_voter());
        wait_until!(
            !self.operator.has_spare
                || self.cut_that_strands_a_spare().is_some()
                || self.operator.voters.into_iter().all(votes),
            "the spare has not taken a seat"
        );
        Ok(())
    }

    fn refusals_of(&self, voter: usize) -> usize {
        let statuses = (self.operator.voters.iter()).filter_map(|&other| self.status(other));
        let known = statuses.flat_map(|status| status.voters);
        known
            .filter(|known| known.member == member(voter) && known.is_refused)
            .count()
    }

    fn note_absence(&mut self) {
        let is_away = |&voter: &usize| {
            self.refusals_of(voter) == 2 && self.status(voter).is_none_or(|status| !status.serving)
        };
        let known = self.away.filter(|&voter| self.refusals_of(voter) > 0);
        self.away = self.operator.voters.into_iter().find(is_away).or(known);
    }

    /// With the short silence of these runs, a voter can be put out before it has stopped serving.
    /// One that did stop is not waited for, since it must be able to stand in as soon as it serves.
    fn absent_voters_are_back(&mut self) -> Waiting {
        for voter in self.operator.voters {
            let is_in = self.phase == Phase::Outage
                || self.away == Some(voter)
                || self.refusals_of(voter) == 0;
            self.had_return_to_await |= !is_in;
            wait_until!(
                is_in || !self.awaits_returns,
                "machine {voter} has not been let back in"
            );
        }
        Ok(())
    }

    fn present_players(&self) -> impl Iterator<Item = (usize, &Player)> {
        self.players
            .iter()
            .enumerate()
            .filter(|&(number, _)| !self.has_left(number))
    }

    pub fn players_are_done(&self) -> Waiting {
        for (
            number,
            Player {
                client,
                witness,
                last_word,
                ..
            },
        ) in self.present_players()
        {
            wait_until!(
                client.as_ref().is_some_and(|client| client.is_synced()),
                "player {number} is not live"
            );
            wait_until!(
                *last_word == Some(witness.last_committed),
                "player {number} cannot commit"
            );
            wait_until!(
                witness.questions.is_empty(),
                "player {number} waits for {:?}",
                witness.questions
            );
        }
        Ok(())
    }

    fn timers_and_hooks_have_run(&self) -> Waiting {
        let model = &self.oracle.model;
        wait_until!(
            model.fuses.is_empty(),
            "timers have not fired: {:?}",
            model.fuses
        );
        wait_until!(
            model.sweeps.is_empty(),
            "passes have not ended: {:?}",
            model.sweeps
        );
        let unanswered = model.orders.iter().find(|(_, is_answered)| !**is_answered);
        wait_until!(
            unanswered.is_none(),
            "an order has no answer: {unanswered:?}"
        );
        for identity in 1..IDENTITIES {
            let is_here = self
                .present_players()
                .any(|(_, player)| player.identity == identity);
            let is_online = model.online[usize::from(identity)];
            wait_until!(
                is_online == is_here,
                "identity {identity} is here: {is_here}, but the hooks say {is_online}"
            );
        }
        Ok(())
    }

    pub fn statuses(&self) -> String {
        let describe = |(number, machine): (usize, &Machine)| {
            let status = machine.process.as_ref()?.parts.replica.status();
            Some(format!(
                "\n    m{number}: {:?} in term {}, log to {:?}, durable {}, released {}, fed by {:?}, knows {:?}, waiting for {:?}",
                status.role,
                status.term,
                status.log_end,
                status.durable,
                status.released,
                status.source,
                Vec::from_iter(status.voters.iter().map(|voter| voter.member.id.0)),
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
