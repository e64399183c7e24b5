//! Runs that end with the worst case of a stand-in: its partner loses its disk, and the voter that
//! it stood in for is back while it is away.

use worldkeep_schema::Offset;

use super::{Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::simulation::Simulation;

/// The seeds from here up to the spare's end with a stand-in.
pub const FIRST_STAND_IN_SEED: u64 = 7_000_000_000;

#[derive(Clone, Copy)]
pub(crate) struct StandIn {
    /// The voter that stays, its partner that goes, and the one that is out and stands in.
    voters: [usize; 3],
    /// Otherwise the partner is cut off.
    is_partner_paused: bool,
    awaited: Awaited,
}

#[derive(Clone, Copy)]
enum Awaited {
    Out,
    /// A commit that the copy of the disk lacks. Without one, no node could tell that it is old.
    CommitOfPair {
        after_entry: u64,
    },
    /// The partner's record of that commit.
    Record {
        looks_left: u32,
    },
    CommitWithStandIn {
        after: Offset,
    },
}

impl Simulation {
    pub fn begin_stand_in(&mut self) {
        let mut voters = self.operator.voters;
        self.agenda.random.shuffle(&mut voters);
        let is_partner_paused = self.agenda.one_in(3);
        self.advance_stand_in(StandIn {
            voters,
            is_partner_paused,
            awaited: Awaited::Out,
        });
    }

    pub(super) fn advance_stand_in(&mut self, mut stand_in: StandIn) {
        let [stays, gone, third] = stand_in.voters;
        let until = self.agenda.now + millis(120);
        match stand_in.awaited {
            Awaited::CommitWithStandIn { .. } if stand_in.is_partner_paused => {
                self.pause(gone, true, until);
            }
            Awaited::CommitWithStandIn { .. } => self.drop_all_messages(gone, until),
            _ => self.drop_all_messages(third, until),
        }
        let status = self.status(stays).expect("no fault stops it yet");
        let has_stand_in = self.pair_without(gone).len() == 2;
        stand_in.awaited = match stand_in.awaited {
            Awaited::Out if self.pair_without(third).len() == 2 => {
                self.keep_copy(stays);
                let after_entry = status.log_end.index;
                Awaited::CommitOfPair { after_entry }
            }
            Awaited::CommitOfPair { after_entry } if status.durable > after_entry => {
                Awaited::Record { looks_left: 10 }
            }
            Awaited::Record { looks_left: 0 } => Awaited::CommitWithStandIn {
                after: self.oracle.offset(),
            },
            Awaited::Record { looks_left } => Awaited::Record {
                looks_left: looks_left - 1,
            },
            Awaited::CommitWithStandIn { after } if has_stand_in => {
                if self.oracle.offset() > after {
                    return self.end_stand_in(stand_in.voters);
                }
                stand_in.awaited
            }
            Awaited::CommitWithStandIn { .. } => {
                self.follow_advice();
                let after = self.oracle.offset();
                Awaited::CommitWithStandIn { after }
            }
            awaited => awaited,
        };
        (self.agenda).after(millis(100), Event::Fault(FaultEvent::StandIn(stand_in)));
    }

    fn end_stand_in(&mut self, [stays, gone, third]: [usize; 3]) {
        use Fault::*;
        let absence = self.agenda.pick(&[Isolate, PowerCut, Pause]);
        self.inject(absence, third, millis(5_000));
        let loss = self.agenda.pick(&[OldDisk, EmptyDisk, DamagedDisk]);
        if self.inject(loss, stays, millis(10)).is_some() {
            self.agenda.tally.add("disks lost after a stand-in");
        }
        if self.agenda.one_in(2) {
            self.inject(PowerCut, gone, millis(10));
        }
        self.end_phase();
    }
}
