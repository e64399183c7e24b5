//! Reads of the log that bring only a few entries, so that readers cross many borders between reads.
//!
//! A voter asks for at least a page, which in these small worlds is often its whole log.

use worldkeep_log::Job;

use crate::simulation::Simulation;

/// Added to the first seed of any kind of run but a surge, it cuts that run's reads of the log short.
pub const SEEDS_WITH_SHORT_READS: u64 = 400_000_000;

impl Simulation {
    /// Not while recovery is timed, since no real disk is that slow.
    pub fn shorten_read(&mut self, job: &mut Job) {
        if let Job::Read { bytes_max, .. } = job
            && self.scenario.has_short_reads
            && !self.phase.awaits_recovery()
        {
            *bytes_max = self.agenda.pick(&[1, 128, 1024]);
            self.agenda.tally.add("short reads of the log");
        }
    }
}
