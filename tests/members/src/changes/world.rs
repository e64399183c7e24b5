//! The state of all machines, and what each step does to it. `design` says when a step is allowed.

use std::collections::BTreeSet;
use std::fmt;

use super::{Changes, DiskLoss};
use crate::group::{MACHINES_MAX, letter};
use crate::log::{Lists, Log};
use crate::{Flaw, Group};

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct World {
    pub machines: Vec<Machine>,
    /// Those that have not passed the restart rule since they started.
    pub unchecked: Group,
    /// Those of them whose disks have lost data. No machine can see this.
    pub lost_disks: Group,
    /// Those of them that know it, since their disks are empty or damaged.
    pub known_losses: Group,
    pub committed: Log,
    pub has_lost_commit: bool,
    /// The voters that a forced change has dropped, and that have not caught up since.
    pub dropped: Group,
    last_forced_term: u8,
    /// One bit for each.
    terms_used: u16,
    pub changes: u8,
    pub forced_changes: u8,
    pub disk_losses: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Machine {
    pub term: u8,
    pub log: Log,
    /// The logs that this disk held before they were overwritten.
    pub past_logs: BTreeSet<Log>,
    /// For a primary, those that have acknowledged its whole log.
    pub acknowledged: Group,
    /// For a primary, which of those each machine would report to have restarted since.
    restarts_known_to: [Group; MACHINES_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Pass {
        who: usize,
        heard: Group,
    },
    Elect {
        who: usize,
        by: Group,
        term: u8,
    },
    Force {
        who: usize,
        by: Group,
        term: u8,
        lists: Lists,
    },
    Send {
        from: usize,
        to: usize,
    },
    TakeLog {
        who: usize,
        from: usize,
    },
    Commit(usize),
    Append(usize, Lists),
    LoseDisk {
        who: usize,
        loss: DiskLoss,
        left: Log,
    },
    PowerCut,
}

impl Machine {
    pub fn leads(&self) -> bool {
        !self.acknowledged.is_empty()
    }

    fn forget_promises(&mut self, of: Group) {
        self.acknowledged = self.acknowledged - of;
        self.restarts_known_to = self.restarts_known_to.map(|it| it - of);
    }

    fn step_down(&mut self) {
        self.forget_promises(self.acknowledged);
    }

    fn follow(&mut self, term: u8, log: Log) {
        if !log.extends(&self.log) {
            self.past_logs.insert(self.log);
        }
        self.past_logs.retain(|past| !log.extends(past));
        (self.term, self.log) = (term, log);
        self.step_down();
    }
}

impl World {
    pub fn founded(machines: usize, voters: Group) -> Self {
        let mut machine = Machine {
            term: 1,
            ..Machine::default()
        };
        machine.log.push(1, Lists::single(voters));
        let mut world = Self {
            committed: machine.log,
            machines: vec![machine; machines],
            terms_used: 1 << 1,
            ..Self::default()
        };
        world.machines[0].acknowledged = Group::only(0);
        world
    }

    pub fn has_used(&self, term: u8) -> bool {
        self.terms_used >> term & 1 == 1
    }

    pub fn best_log(&self, among: Group) -> &Log {
        let logs = among.iter().map(|it| &self.machines[it].log);
        logs.max_by_key(|it| it.rank())
            .expect("the asker is among them")
    }

    /// Merges states that differ only in acknowledgements which no rule will read.
    pub fn forget_needless_promises(&mut self) {
        for (who, machine) in self.machines.iter_mut().enumerate() {
            let lists = machine.log.lists();
            let needed = match self.committed.extends(&machine.log) {
                true if lists.grows_past_three() => lists.old,
                true => Group::NONE,
                false => lists.voters(),
            };
            machine.forget_promises(machine.acknowledged - needed - Group::only(who));
        }
    }

    pub fn take(&mut self, step: Step, model: &Changes) {
        match step {
            Step::Pass { who, heard } => self.pass(who, heard, model),
            Step::Elect { who, by, term } => {
                self.elect(who, by, term, self.machines[who].log.lists())
            }
            Step::Force {
                who,
                by,
                term,
                lists,
            } => {
                self.dropped = self.dropped | (self.machines[who].log.lists().voters() - by);
                self.last_forced_term = self.last_forced_term.max(term);
                self.forced_changes += 1;
                self.elect(who, by, term, lists);
            }
            Step::Send { from, to } => self.send(from, to),
            Step::TakeLog { who, from } => {
                let Machine { term, log, .. } = self.machines[from];
                let machine = &mut self.machines[who];
                machine.follow(term.max(machine.term), log);
            }
            Step::Commit(who) => {
                self.has_lost_commit |= !self.machines[who].log.extends(&self.committed);
                self.committed = self.machines[who].log;
            }
            Step::Append(who, lists) => {
                self.changes += u8::from(!self.machines[who].log.lists().is_joint());
                self.append(who, lists);
            }
            Step::LoseDisk { who, loss, left } => {
                self.disk_losses += u8::from(model.disk_losses_max.is_some());
                self.lose_disk(who, loss, left);
            }
            Step::PowerCut => {
                self.unchecked = model.everyone();
                self.machines.iter_mut().for_each(Machine::step_down);
            }
        }
    }

    fn pass(&mut self, who: usize, heard: Group, model: &Changes) {
        let asker = Group::only(who);
        let term = (heard.iter().map(|it| self.machines[it].term)).fold(0, u8::max);
        let best = *self.best_log(heard);
        self.machines[who].follow(term, best);
        self.unchecked = self.unchecked - asker;
        self.lost_disks = self.lost_disks - asker;
        self.known_losses = self.known_losses - asker;
        // Those that answer learn of this restart, and the asker learns of those that they know.
        for (number, primary) in self.machines.iter_mut().enumerate() {
            if heard.has(number) {
                primary.forget_promises(asker);
            }
            if primary.leads() && !model.has(Flaw::OldPromisesCount) {
                let known_to = &mut primary.restarts_known_to;
                for other in heard.iter() {
                    known_to[other] = known_to[other] | (asker & primary.acknowledged);
                    known_to[who] = known_to[who] | known_to[other];
                }
            }
        }
    }

    fn elect(&mut self, who: usize, by: Group, term: u8, lists: Lists) {
        self.has_lost_commit |=
            term > self.committed.term() && !self.machines[who].log.extends(&self.committed);
        self.terms_used |= 1 << term;
        for voter in by.iter() {
            self.machines[voter].term = term;
            self.machines[voter].step_down();
        }
        self.append(who, lists);
    }

    fn append(&mut self, who: usize, lists: Lists) {
        let primary = &mut self.machines[who];
        primary.log.push(primary.term, lists);
        primary.forget_promises(primary.acknowledged);
        primary.acknowledged = Group::only(who);
    }

    fn send(&mut self, from: usize, to: usize) {
        let primary = &mut self.machines[from];
        primary.forget_promises(primary.restarts_known_to[to] | Group::only(to));
        primary.acknowledged = primary.acknowledged | Group::only(to);
        let (term, log) = (primary.term, primary.log);
        self.machines[to].follow(term, log);
        if log.extends(&self.committed) && self.committed.term() >= self.last_forced_term {
            self.dropped = self.dropped - Group::only(to);
        }
    }

    fn lose_disk(&mut self, who: usize, loss: DiskLoss, left: Log) {
        let term = match loss {
            DiskLoss::Damaged => self.machines[who].term,
            DiskLoss::Old | DiskLoss::Empty => left.term(),
        };
        self.machines[who].follow(term, left);
        (self.machines.iter_mut()).for_each(|it| it.restarts_known_to[who] = Group::NONE);
        self.unchecked = self.unchecked | Group::only(who);
        self.lost_disks = self.lost_disks | Group::only(who);
        if loss != DiskLoss::Old {
            self.known_losses = self.known_losses | Group::only(who);
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (who, deed) = match *self {
            Step::Pass { who, heard } => (who, format!("passes the restart rule with {heard:?}")),
            Step::Elect { who, by, term } => (who, format!("is elected by {by:?} in term {term}")),
            Step::Force { who, by, lists, .. } => (who, format!("forces {lists} with {by:?}")),
            Step::Send { from, to } => (from, format!("sends its log to {}", letter(to))),
            Step::TakeLog { who, from } => (who, format!("takes the log of {}", letter(from))),
            Step::Commit(who) => (who, "commits".into()),
            Step::Append(who, lists) => (who, format!("appends {lists}")),
            Step::LoseDisk { who, loss, left } => (
                who,
                format!("has a disk that is {loss:?}, and ends at {:?}", left.rank()),
            ),
            Step::PowerCut => return write!(out, "the power is cut on all"),
        };
        write!(out, "{} {deed}", letter(who))
    }
}
