//! One run of a node: its parts, each with a mailbox and a schedule as if it had a thread.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_cluster::Peer;
use worldkeep_log::{Lane, MemoryDisk};
use worldkeep_parts::{ConnectionSlot, Mail, Parts, VoterParts};
use worldkeep_schema::{Moment, Offset, WorldId};

use super::{MachineEvent, Upward};
use crate::agenda::{Agenda, Event};
use crate::check::{TimeCheck, Unsynced};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Thread {
    Log,
    Background,
    Intake,
    Writer,
    Compiler,
    Replica,
    Committed,
    Router,
    ConnectionGroup(u16),
}

impl Thread {
    /// `None` for mail to the process itself.
    pub fn of(mail: &Mail) -> Option<Thread> {
        Some(match mail {
            Mail::Replica(_) => Thread::Replica,
            Mail::Disk(job) if job.lane() == Lane::Log => Thread::Log,
            Mail::Disk(_) => Thread::Background,
            Mail::Intake(_) => Thread::Intake,
            Mail::Writer(_) => Thread::Writer,
            Mail::Compiler(_) => Thread::Compiler,
            Mail::Committed(_) => Thread::Committed,
            Mail::Router(_) => Thread::Router,
            Mail::ConnectionGroup(group, _) => Thread::ConnectionGroup(*group),
            _ => return None,
        })
    }

    fn number(self) -> usize {
        match self {
            Thread::Log => 0,
            Thread::Background => 1,
            Thread::Writer => 2,
            Thread::Compiler => 3,
            Thread::Replica => 4,
            Thread::Committed => 5,
            Thread::Router => 6,
            Thread::Intake => 7,
            Thread::ConnectionGroup(group) => 8 + usize::from(group),
        }
    }
}

#[derive(Default)]
pub(crate) struct Mailbox {
    pub mail: Vec<Mail>,
    /// For a connection group: what its sockets did, by the simulator's number for each connection.
    pub socket_events: Vec<(usize, Upward)>,
    pub next_turn: Option<Moment>,
    pub paused_until: Moment,
    /// How much of the mail a thread of limited speed has spent its time on.
    pub worked_on: Option<usize>,
}

pub(crate) struct Process {
    machine: usize,
    pub boot: u64,
    pub id: Peer,
    pub parts: Parts,
    pub voter: Option<VoterParts<MemoryDisk>>,
    mailboxes: Vec<Mailbox>,
    /// Added to true time to give this process's monotonic clock.
    pub clock_lead_micros: u64,
    /// The machine of each peer that it keeps a link to.
    pub dials: BTreeMap<Peer, usize>,
    pub is_dial_planned: bool,
    pub sockets: BTreeMap<(u16, ConnectionSlot), usize>,
    pub unsynced: Unsynced,
    /// The term of the last entry that it appended.
    pub term_appended: u64,
    pub world_id: Option<WorldId>,
    /// What was durable when it started. A voter must have all that before it serves.
    pub offset_at_start: Offset,
    pub predates_rollback: bool,
    pub format_level_max: u32,
    pub time_check: TimeCheck,
}

impl Process {
    pub fn new(
        machine: usize,
        boot: u64,
        parts: Parts,
        voter: Option<VoterParts<MemoryDisk>>,
        offset_at_start: Offset,
        agenda: &mut Agenda,
    ) -> Self {
        let threads = Thread::ConnectionGroup(parts.connection_groups.len() as u16).number();
        let mut process = Process {
            machine,
            boot,
            id: parts.replica.id(),
            parts,
            voter,
            mailboxes: (0..threads).map(|_| Mailbox::default()).collect(),
            // A real clock starts near zero, which the wrapping sum also allows for.
            clock_lead_micros: agenda
                .pick(&[0, 3_600_000_000_u64])
                .wrapping_sub(agenda.now.0),
            dials: BTreeMap::new(),
            is_dial_planned: false,
            sockets: BTreeMap::new(),
            unsynced: Unsynced::default(),
            term_appended: 0,
            world_id: None,
            offset_at_start,
            predates_rollback: false,
            format_level_max: worldkeep_schema::FIRST_FORMAT_LEVEL,
            time_check: TimeCheck::default(),
        };
        for thread in process.threads() {
            process.wake(thread, agenda.now, agenda);
        }
        process
    }

    pub fn threads(&self) -> Vec<Thread> {
        let mut threads = vec![Thread::Replica, Thread::Committed, Thread::Router];
        threads.extend((0..self.parts.connection_groups.len() as u16).map(Thread::ConnectionGroup));
        if self.voter.is_some() {
            threads.extend([
                Thread::Log,
                Thread::Background,
                Thread::Intake,
                Thread::Writer,
                Thread::Compiler,
            ]);
        }
        threads
    }

    pub fn mailbox(&mut self, thread: Thread) -> &mut Mailbox {
        &mut self.mailboxes[thread.number()]
    }

    /// Gives the thread a turn at `at`, unless it has one sooner or is paused until later.
    pub fn wake(&mut self, thread: Thread, at: Moment, agenda: &mut Agenda) {
        let mailbox = &mut self.mailboxes[thread.number()];
        let at = at.max(mailbox.paused_until);
        if mailbox.next_turn.is_none_or(|planned| at < planned) {
            mailbox.next_turn = Some(at);
            agenda.at(at, Event::Machine(self.machine, MachineEvent::Turn(thread)));
        }
    }

    /// Wakes the thread for new work. Work that is already waiting keeps its time, as a slow sync
    /// is not sped up by the jobs that queue behind it.
    pub fn nudge(&mut self, thread: Thread, delay_max: Duration, agenda: &mut Agenda) {
        let mailbox = self.mailbox(thread);
        if mailbox.mail.len() + mailbox.socket_events.len() == 1 {
            let at = agenda.soon(delay_max);
            self.wake(thread, at, agenda);
        }
    }

    pub fn pause(&mut self, thread: Thread, until: Moment, agenda: &mut Agenda) {
        let mailbox = self.mailbox(thread);
        mailbox.paused_until = until;
        mailbox.next_turn = None;
        self.wake(thread, until, agenda);
    }
}
