//! Decides when a module's derived data is built.
//!
//! A call that finds such data missing or stale is stopped and undone. The data is then built in an
//! entry of its own, which has its own deadline and is kept whatever becomes of the call, and the call
//! starts again. If the data is stale even then, the call has itself changed a source, and builds the
//! data on its own time.

use crate::fault::Fault;
use worldkeep_schema::TableId;
use worldkeep_state::{Table, World};

/// Bounds how often one call starts again.
const KINDS_MAX: u32 = 256;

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
    /// The tables that a build under way has read, with their checksums.
    sources: Option<Vec<(TableId, u64)>>,
    /// A build would fail again on the same tables, and take as long to do so.
    failed: Vec<Failed>,
}

struct Failed {
    position: u32,
    sources: Vec<(TableId, u64)>,
    fault: Fault,
}

impl Derivations {
    #[inline]
    pub fn begin_call(&mut self) {
        if self.wanted.is_none() {
            self.built_for_call.clear();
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
        if let Some(failed) = failed.filter(|failed| failed.sources.iter().all(holds)) {
            return Err(failed.fault.clone());
        }
        if self.builds_freely || self.built_for_call.contains(&kind.position) {
            return Ok(());
        }
        self.wanted = Some(kind);
        Err(Fault::Restart)
    }

    pub fn begin_build(&mut self, kind: &DerivedKind) {
        self.built_for_call.push(kind.position);
        self.failed.retain(|it| it.position != kind.position);
        (self.builds_freely, self.sources) = (true, Some(Vec::new()));
    }

    /// Returns only a fault for which the voters' memory is to blame. The call meets any other when
    /// it asks again.
    pub fn end_build(
        &mut self,
        kind: &DerivedKind,
        built: Result<(), Fault>,
        has_lacked_memory: bool,
    ) -> Result<(), Fault> {
        let sources = self.sources.take().unwrap_or_default();
        let fault = match built {
            Ok(()) | Err(Fault::Host(_)) => return built,
            Err(_) if has_lacked_memory => return built,
            Err(Fault::Other(problem)) => {
                Fault::Other(format!("`{}` could not be built: {problem}", kind.name))
            }
            Err(fault) => fault,
        };
        self.failed.push(Failed {
            position: kind.position,
            sources,
            fault,
        });
        Ok(())
    }
}
