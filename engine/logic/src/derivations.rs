//! Decides when a module's derived data is built.
//!
//! A call that finds such data missing or stale is stopped and undone. The data is then built in an
//! entry of its own, which has its own deadline and is kept whatever becomes of the call, and the call
//! starts again. If the data is stale even then, the call has itself changed a source, and builds the
//! data on its own time.
//!
//! A rebuild that lacks memory runs again in a new instance, where it takes no more than a first build.

use crate::fault::Fault;
use crate::limits::{PAST_DEADLINE, PAST_MEMORY};
use std::time::Duration;
use worldkeep_schema::{TableId, Timestamp};
use worldkeep_state::{Table, Transaction, World};

/// Bounds how often one call starts again.
pub(crate) const KINDS_MAX: u32 = 256;

/// A build may lack memory for what else the module holds, or time on a slow machine. Each new try
/// can hold all calls for seconds.
const RETRY_PAUSE: Duration = Duration::from_secs(60);

/// One kind of derived data.
#[derive(Clone)]
pub(crate) struct DerivedKind {
    pub position: u32,
    pub name: String,
}

#[derive(Default)]
pub(crate) struct Derivations {
    /// What the last entry was stopped for.
    pub wanted: Option<DerivedKind>,
    /// Whether the entry builds all that it needs by itself.
    pub builds_freely: bool,
    /// What has been built since the call first started.
    built_for_call: Vec<u32>,
    /// How many of those went with an instance that was given up.
    lost_for_call: usize,
    /// What the instance has built, or is building.
    held: Vec<u32>,
    /// How many of those it had before the build under way.
    held_before_build: usize,
    /// Whether the last build replaced any of those.
    is_rebuild: bool,
    /// The tables that a build under way has read, with their checksums.
    sources: Option<Vec<(TableId, u64)>>,
    /// A build would fail again on the same tables, and take as long to do so.
    failed: Vec<Failed>,
    /// The `until` of the failure that the build under way has met.
    inner_failure_ends: Option<Timestamp>,
}

struct Failed {
    position: u32,
    sources: Vec<(TableId, u64)>,
    fault: Fault,
    /// Set if the tables alone are not to blame.
    until: Option<Timestamp>,
}

impl Derivations {
    #[inline]
    pub fn begin_call(&mut self) {
        if self.wanted.is_none() {
            self.built_for_call.clear();
            self.lost_for_call = 0;
        }
    }

    pub fn builds_for_call(&self) -> u32 {
        self.built_for_call.len() as u32
    }

    /// Returns the table's checksum.
    pub fn note_source(&mut self, table: &Table) -> u64 {
        let source = (table.def().id, table.checksum());
        if let Some(sources) = self.sources.as_mut().filter(|it| !it.contains(&source)) {
            sources.push(source);
        }
        source.1
    }

    /// Returns if the entry is to build the data by itself.
    pub fn ask_to_build(&mut self, kind: DerivedKind, world: &World) -> Result<(), Fault> {
        if kind.position >= KINDS_MAX {
            let problem = format!("a module has at most {KINDS_MAX} kinds of derived data");
            return Err(Fault::Other(problem));
        }
        let holds = |&(id, sum): &_| world.table(id).map(Table::checksum) == Some(sum);
        let failed = self.failed.iter().find(|it| it.position == kind.position);
        let failed = failed.filter(|it| it.until.is_none_or(|until| world.time() < until));
        if let Some(failed) = failed.filter(|failed| failed.sources.iter().all(holds)) {
            // The build that needs this data now fails for the same tables.
            if let Some(sources) = &mut self.sources {
                sources.extend(&failed.sources);
                self.inner_failure_ends = failed.until;
            }
            return Err(failed.fault.clone());
        }
        if self.builds_freely || self.built_for_call[self.lost_for_call..].contains(&kind.position)
        {
            match self.held.iter().position(|&it| it == kind.position) {
                Some(place) => self.is_rebuild |= place < self.held_before_build,
                None => self.held.push(kind.position),
            }
            return Ok(());
        }
        self.wanted = Some(kind);
        Err(Fault::Restart)
    }

    pub fn begin_build(&mut self, kind: &DerivedKind) {
        self.built_for_call.push(kind.position);
        self.failed.retain(|it| it.position != kind.position);
        (self.builds_freely, self.sources) = (true, Some(Vec::new()));
        (self.held_before_build, self.is_rebuild) = (self.held.len(), false);
    }

    /// Whether a build that lacked memory is to run again in a new instance. A first build is not,
    /// or two kinds that do not fit together would displace each other at every call.
    pub fn start_anew(&mut self) -> bool {
        if !self.is_rebuild || self.lost_for_call > 0 {
            return false;
        }
        self.lost_for_call = self.built_for_call.len();
        self.held.clear();
        true
    }

    /// For an instance that is given up between two builds.
    pub fn forget_instance(&mut self) {
        self.held.clear();
    }

    /// Returns only a fault for which the voters' memory is to blame. The call meets any other when
    /// it asks again.
    pub fn end_build(
        &mut self,
        kind: &DerivedKind,
        built: Result<(), Fault>,
        transaction: &Transaction<'_>,
    ) -> Result<(), Fault> {
        let sources = self.sources.take().unwrap_or_default();
        let mut until = self.inner_failure_ends.take();
        if built.is_err() {
            self.held.truncate(self.held_before_build);
        }
        let fault = match built {
            Ok(()) | Err(Fault::Host(_)) => return built,
            Err(_) if transaction.has_lacked_memory() => return built,
            Err(Fault::Other(problem)) => {
                if problem.starts_with(PAST_MEMORY) || problem.starts_with(PAST_DEADLINE) {
                    until = Some(transaction.world().time() + RETRY_PAUSE);
                }
                Fault::Other(format!("`{}` could not be built: {problem}", kind.name))
            }
            Err(fault) => fault,
        };
        self.failed.push(Failed {
            position: kind.position,
            sources,
            fault,
            until,
        });
        Ok(())
    }
}
