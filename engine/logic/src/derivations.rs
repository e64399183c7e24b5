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
use crate::module_log::line_text;
use std::time::Duration;
use worldkeep_schema::{TableId, Timestamp};
use worldkeep_state::{Table, Transaction, World};
use worldkeep_system::thread_cpu_time;
use xxhash_rust::xxh3::xxh3_128;

pub(crate) const KINDS_MAX: u32 = 256;
/// Bounds how often one call starts again. It builds any further values on its own time.
const BUILDS_FOR_CALL_MAX: usize = KINDS_MAX as usize;
/// So do these: the CPU time since its first build, and how much of that went to runs that were stopped. All of it is
/// one turn of the writer, whose node gives up the lead after 10 s. The next primary would have to begin from nothing.
const WAIT_MAX: Duration = Duration::from_secs(4);
const LOST_TIME_MAX: Duration = Duration::from_secs(2);
/// Players may choose the keys.
const FAILURES_MAX: usize = 1024;

/// A build may lack memory for what else the module holds, or time on a slow machine. Each new try
/// can hold all calls for seconds.
const RETRY_PAUSE: Duration = Duration::from_secs(60);

/// One value of derived data.
#[derive(Clone)]
pub(crate) struct Wanted {
    /// That of its kind.
    pub position: u32,
    pub name: String,
    /// Empty for a kind that has one value.
    pub key: Vec<u8>,
}

/// A position, and the hash of a key.
type ValueId = (u32, u128);

impl Wanted {
    /// Reads an [`Op::Build`](worldkeep_module::abi::Op::Build).
    pub fn asked_for(position: u32, input: &[u8]) -> Wanted {
        let mut parts = input.splitn(2, |&byte| byte == 0);
        Wanted {
            position,
            name: line_text(parts.next().unwrap_or_default()),
            key: parts.next().unwrap_or_default().into(),
        }
    }

    fn id(&self) -> ValueId {
        (self.position, xxh3_128(&self.key))
    }
}

/// What the builds of one kind of derived data have cost, but for those on a call's own time.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct DerivedCost {
    pub name: String,
    pub builds: u64,
    pub time: Duration,
}

#[derive(Default)]
pub(crate) struct Derivations {
    /// What the last entry was stopped for.
    pub wanted: Option<Wanted>,
    /// Whether the entry builds all that it needs by itself.
    pub builds_freely: bool,
    /// What has been built since the call first started.
    built_for_call: Vec<ValueId>,
    /// How many of those went with an instance that was given up.
    lost_for_call: usize,
    /// The thread's CPU time when the first of those began, and when the last did, and how long they all took.
    first_build_at: Duration,
    last_build_at: Duration,
    build_time: Duration,
    /// The kinds that the instance has built, or is building.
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
    id: ValueId,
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

    /// The longest that the call may have waited, if one build may take `build_time`.
    pub fn wait_allowed(&self, build_time: Duration) -> Duration {
        (build_time * self.built_for_call.len() as u32).min(WAIT_MAX + build_time)
    }

    fn has_waited_enough(&self) -> bool {
        let waited = thread_cpu_time().saturating_sub(self.first_build_at);
        self.built_for_call.len() - self.lost_for_call >= BUILDS_FOR_CALL_MAX
            || !self.built_for_call.is_empty()
                && waited > WAIT_MAX.min(self.build_time + LOST_TIME_MAX)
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
    pub fn ask_to_build(&mut self, wanted: Wanted, world: &World) -> Result<(), Fault> {
        if wanted.position >= KINDS_MAX {
            let problem = format!("a module has at most {KINDS_MAX} kinds of derived data");
            return Err(Fault::Other(problem));
        }
        let holds = |&(id, sum): &_| world.table(id).map(Table::checksum) == Some(sum);
        let failed = self.failed.iter().find(|it| it.id == wanted.id());
        let failed = failed.filter(|it| it.until.is_none_or(|until| world.time() < until));
        if let Some(failed) = failed.filter(|failed| failed.sources.iter().all(holds)) {
            // The build that needs this data now fails for the same tables.
            if let Some(sources) = &mut self.sources {
                sources.extend(&failed.sources);
                self.inner_failure_ends = failed.until;
            }
            return Err(failed.fault.clone());
        }
        let built = &self.built_for_call[self.lost_for_call..];
        if self.builds_freely || built.contains(&wanted.id()) || self.has_waited_enough() {
            match self.held.iter().position(|&it| it == wanted.position) {
                Some(place) => self.is_rebuild |= place < self.held_before_build,
                None => self.held.push(wanted.position),
            }
            return Ok(());
        }
        self.wanted = Some(wanted);
        Err(Fault::Restart)
    }

    pub fn begin_build(&mut self, wanted: &Wanted) {
        self.last_build_at = thread_cpu_time();
        if self.built_for_call.is_empty() {
            (self.first_build_at, self.build_time) = (self.last_build_at, Duration::ZERO);
        }
        self.built_for_call.push(wanted.id());
        self.failed.retain(|it| it.id != wanted.id());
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
        wanted: &Wanted,
        built: Result<(), Fault>,
        transaction: &Transaction<'_>,
    ) -> Result<(), Fault> {
        self.build_time += thread_cpu_time().saturating_sub(self.last_build_at);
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
                Fault::Other(format!("`{}` could not be built: {problem}", wanted.name))
            }
            Err(fault) => fault,
        };
        if self.failed.len() == FAILURES_MAX {
            self.failed.remove(0);
        }
        self.failed.push(Failed {
            id: wanted.id(),
            sources,
            fault,
            until,
        });
        Ok(())
    }
}
