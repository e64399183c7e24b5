//! When each phase of a run starts and ends.

use crate::workload::Workload;
use std::time::Duration;
use worldkeep_schema::Timestamp;

#[derive(Clone, Debug)]
pub struct Timeline {
    /// The start of each phase, then the end of the last.
    boundaries: Vec<Timestamp>,
}

impl Timeline {
    pub fn new(workload: &Workload, start: Timestamp) -> Self {
        let mut boundaries = vec![start];
        for (index, phase) in workload.phases.iter().enumerate() {
            boundaries.push(boundaries[index] + Duration::from_secs_f64(phase.seconds));
        }
        Self { boundaries }
    }

    pub fn start(&self) -> Timestamp {
        self.boundaries[0]
    }

    pub fn end(&self) -> Timestamp {
        self.boundaries[self.boundaries.len() - 1]
    }

    pub fn span(&self, phase: usize) -> (Timestamp, Timestamp) {
        (self.boundaries[phase], self.boundaries[phase + 1])
    }

    /// The phase that `time` is in, and how many whole seconds of it have passed by then.
    #[inline]
    pub fn second_at(&self, time: Timestamp) -> Option<(usize, usize)> {
        let phase = self.phase_at(time)?;
        Some((
            phase,
            ((time.0 - self.boundaries[phase].0) / 1_000_000) as usize,
        ))
    }

    /// `None` before the first phase and after the last.
    pub fn phase_at(&self, time: Timestamp) -> Option<usize> {
        let next = self
            .boundaries
            .iter()
            .position(|boundary| time < *boundary)?;
        next.checked_sub(1)
    }
}
