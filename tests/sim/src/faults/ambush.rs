//! Faults that wait for a delicate moment, which faults at random times would seldom hit.

use worldkeep_cluster::{Effect, Event as ReplicaEvent, Restore};
use worldkeep_log::{Done, Job};
use worldkeep_parts::{Mail, ToCommitted, ToReplica, ToWriter};

use super::{Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Cue {
    /// A vote, a term or a change of voters is on its way to the disk.
    Metadata,
    Lead,
    Release,
    CheckpointSaved,
    Restore,
}

impl Cue {
    fn of(mail: &Mail) -> Option<Cue> {
        Some(match mail {
            Mail::Disk(Job::Metadata(_)) => Cue::Metadata,
            Mail::Writer(ToWriter::Effect(Effect::Lead { .. })) => Cue::Lead,
            Mail::Committed(ToCommitted::Effect(Effect::Durable(_))) => Cue::Release,
            Mail::Replica(ToReplica::Event(ReplicaEvent::Disk(Done::CheckpointSaved(_)))) => {
                Cue::CheckpointSaved
            }
            Mail::Committed(ToCommitted::Effect(Effect::Restore(Restore::Begin { .. }))) => {
                Cue::Restore
            }
            _ => return None,
        })
    }
}

impl Simulation {
    pub(super) fn lay_ambush(&mut self) {
        use Cue::*;
        self.faults.ambush =
            Some(
                self.agenda
                    .pick(&[Metadata, Metadata, Lead, Release, CheckpointSaved, Restore]),
            );
    }

    pub fn spring_ambush(&mut self, number: usize, mail: &Mail) {
        self.interrupt_swap(mail);
        if self.faults.ambush.is_none()
            || self.faults.ambush != Cue::of(mail)
            || self.agenda.one_in(2)
        {
            return;
        }
        self.faults.ambush = None;
        // An old disk will then have forgotten exactly what happens next.
        self.keep_copy(number);
        use Fault::*;
        let fault = self.agenda.pick(&[
            Kill, PowerCut, Blackout, OldDisk, OldDisk, EmptyDisk, Isolate, Pause,
        ]);
        let delay_max = self.machines[number].sync_delay_max * 2 + millis(1);
        self.agenda.within(
            delay_max,
            Event::Fault(FaultEvent::Strike {
                fault,
                machine: number,
            }),
        );
    }
}
