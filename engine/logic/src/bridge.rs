//! Serves a module's requests from a transaction. Every part of a request is checked.

mod areas;
mod digests;
mod scans;

use crate::chained_step::{ShortenedStep, with_whole_place};
use crate::derivations::{Derivations, Wanted};
use crate::fault::Fault;
use crate::former_calls::FormerCall;
use crate::job_walk::{Doubts, JobWalk, ScanAnswer};
use crate::limits::Limits;
use crate::module_log::{ModuleLog, line_text};
use crate::{Level, TimerId, outgoing};
use scans::{index_of, next_row, rank, rows_between, scan, write_rows};
use std::collections::BTreeMap;
use std::sync::Arc;
use worldkeep_module::abi::{Conflict, Edge, Op, Range, Schedule, StepEnd, Subject};
use worldkeep_schema::short::{Padded, append};
use worldkeep_schema::{CallId, Codec, Identity, Reader, Schema, TableId, write_bytes};
use worldkeep_state::{JobCursor, Transaction, TransactionError};

/// Between the module's positions and the world's ids.
#[derive(Default)]
pub(crate) struct Binding {
    tables: Vec<TableId>,
    calls: Vec<CallId>,
    /// Sorted.
    call_positions: Vec<(CallId, u32)>,
    /// Sorted.
    pub jobs: Vec<CallId>,
    pub former_calls: BTreeMap<CallId, Arc<FormerCall>>,
}

impl Binding {
    /// A plan keeps the module's order, so a position means the same in both schemas.
    pub fn new(module: &Schema, world: &Schema) -> Self {
        let names = |schema: &Schema| {
            let tables = schema.tables.iter().map(|table| table.name.clone());
            Vec::from_iter(tables.chain(schema.calls.iter().map(|call| call.name.clone())))
        };
        assert!(
            names(module) == names(world),
            "the schema is another module's"
        );
        let calls = Vec::from_iter(world.calls.iter().map(|call| call.id));
        let mut call_positions = Vec::from_iter(calls.iter().copied().zip(0..));
        call_positions.sort_unstable();
        Binding {
            tables: world.tables.iter().map(|table| table.id).collect(),
            calls,
            call_positions,
            jobs: Vec::new(),
            former_calls: FormerCall::all_in(world),
        }
    }

    #[inline]
    pub fn is_job(&self, call: CallId) -> bool {
        self.jobs.binary_search(&call).is_ok()
    }

    #[inline]
    pub fn call_position(&self, id: CallId) -> Option<u32> {
        // Ids are dense until a publish retires a call.
        match self.call_positions.get(id.0 as usize) {
            Some(&(found, position)) if found == id => Some(position),
            _ => {
                let found = self.call_positions.binary_search_by_key(&id, |&(id, _)| id);
                Some(self.call_positions[found.ok()?].1)
            }
        }
    }
}

/// What one entry may reach.
pub(crate) struct Bridge<'a, 'w> {
    /// Descriptions and conversions have none.
    transaction: Option<&'a mut Transaction<'w>>,
    binding: &'a Binding,
    pub log: &'a mut ModuleLog,
    derivations: &'a mut Derivations,
    pub limits: &'a Limits,
    pub first_scan: Option<Subject>,
    pub is_hook: bool,
    /// Whether the entry is a [chained step](crate::chained_step).
    pub is_chained_step: bool,
    /// Whether no filter is in [doubt](Doubts), as in a native module or one with derived data.
    pub has_own_find: bool,
    /// Whether the module has asked to build derived data outside a call.
    pub has_asked_to_build: bool,
    /// Whether the entry only builds derived data.
    pub is_build: bool,
    /// Made by the first request that needs it.
    pub scans: Option<Box<Scans>>,
}

/// What the host remembers of an entry's scans and filters.
#[derive(Default)]
pub(crate) struct Scans {
    pub doubts: Doubts,
    pub shortened_step: Option<ShortenedStep>,
    walk: JobWalk,
    /// Where a chained step stands. It scans only once, so any later scan is the game's own.
    chained_walk: JobWalk,
    /// The timer whose pass has ended. All that a job does after that is to set its `then`.
    stepped: Option<u64>,
}

impl<'a, 'w> Bridge<'a, 'w> {
    #[inline]
    pub fn new(
        transaction: Option<&'a mut Transaction<'w>>,
        binding: &'a Binding,
        log: &'a mut ModuleLog,
        derivations: &'a mut Derivations,
        limits: &'a Limits,
    ) -> Self {
        Bridge {
            transaction,
            binding,
            log,
            derivations,
            limits,
            first_scan: None,
            is_hook: false,
            is_chained_step: false,
            has_own_find: false,
            has_asked_to_build: false,
            is_build: false,
            scans: None,
        }
    }

    /// As [`Host::request`](worldkeep_module::abi::Host::request).
    #[inline(always)]
    pub fn serve(
        &mut self,
        op: Op,
        subject: Subject,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<u32, Fault> {
        output.clear();
        let id = || listed(&self.binding.tables, subject.table, "table");
        match (op, &mut self.transaction) {
            (Op::Get, _) => {
                let row = self.get(subject, input)?;
                append(output, row.unwrap_or_default());
                Ok(row.is_some().into())
            }
            (Op::Update | Op::Upsert, Some(tx)) => {
                written(tx.put(id()?, input, op == Op::Update), output)
            }
            _ => self.serve_other(op, subject, input, output),
        }
    }

    /// Counts an instance that is about to hold this much. One of the usual size is never refused.
    #[cfg(feature = "wasm")]
    pub fn hold_for_module(&mut self, bytes: usize, is_usual: bool) -> Result<(), Fault> {
        let Some(tx) = &mut self.transaction else {
            return Ok(());
        };
        tx.set_module_bytes(bytes);
        match is_usual || tx.has_room_for_module() {
            true => Ok(()),
            false => Err(Fault::Other(crate::limits::NO_ROOM.into())),
        }
    }

    /// Whether the entry is a build, for which the world keeps room for a module of this size.
    #[cfg(feature = "wasm")]
    pub fn is_secured_build(&self, module_bytes: usize) -> bool {
        let secured = (self.transaction.as_ref()).map(|it| it.world().reservation().secured);
        self.is_build && secured >= Some(module_bytes)
    }

    /// Serves [`Op::Get`] without a copy.
    #[inline(always)]
    pub fn get(&mut self, subject: Subject, key: &[u8]) -> Result<Option<&[u8]>, Fault> {
        let tx = self.transaction.as_mut().ok_or_else(outside_a_call)?;
        Ok(tx.get(listed(&self.binding.tables, subject.table, "table")?, key)?)
    }

    /// Serves most of [`Op::Update`] and [`Op::Upsert`], and returns whether it did. A host tries it first.
    #[inline(always)]
    pub fn update_last_found(&mut self, table: u32, row: Padded<'_>) -> Result<bool, Fault> {
        let tx = self.transaction.as_mut().ok_or_else(outside_a_call)?;
        Ok(tx.update_last_found(listed(&self.binding.tables, table, "table")?, row)?)
    }

    /// Apart, so that the commonest requests need no large frame.
    #[inline(never)]
    fn serve_other(
        &mut self,
        op: Op,
        subject: Subject,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<u32, Fault> {
        let (binding, scan_bytes) = (self.binding, self.limits.scan_bytes);
        let id = || listed(&binding.tables, subject.table, "table");
        let index = subject.index as usize;
        let tx = match (op, &mut self.transaction) {
            (Op::Panic, _) => {
                let text = line_text(input);
                if let Some(scans) = &mut self.scans {
                    scans.doubts.note_panic(&text);
                }
                return Err(Fault::Panic(text));
            }
            (Op::Build, None) => {
                self.has_asked_to_build = true;
                return Err(outside_a_call());
            }
            (_, None) => return Err(outside_a_call()),
            (_, Some(transaction)) => &mut **transaction,
        };
        match op {
            Op::Insert => written(tx.insert(id()?, input), output),
            Op::Delete => Ok(tx.delete(id()?, input)?.into()),
            Op::Count => answer(tx.table(id()?)?.len() as u64, output),
            Op::NextId => answer(tx.next_value(&id()?.0.to_le_bytes())?, output),
            Op::SkipIds => answer(
                tx.raise_counter(&id()?.0.to_le_bytes(), u64::from_bytes(input)?)?,
                output,
            ),
            Op::All => write_rows(tx.table(id()?)?.rows(), scan_bytes, output),
            Op::Filter => {
                let table = tx.table_to_look_up(id()?, index)?;
                let (is_unique, rows) =
                    (index_of(table, index)?.unique, table.lookup(index, input));
                if !is_unique || self.has_own_find || rows.clone().nth(1).is_none() {
                    return write_rows(rows, scan_bytes, output);
                }
                let scans = self.scans.get_or_insert_default();
                if scans.doubts.is_find()? {
                    return write_rows(rows.take(1), scan_bytes, output);
                }
                write_rows(rows.clone(), scan_bytes, output).or_else(|fault| {
                    scans.doubts.note_overflow(fault);
                    output.clear();
                    write_rows(rows.take(2), usize::MAX, output)
                })
            }
            Op::Find => {
                let table = tx.table_to_look_up(id()?, index)?;
                let def = index_of(table, index)?;
                let is_named =
                    |row: &&[u8]| !(def.unique && table.layout().has_none(row, &def.columns));
                write_rows(
                    table.lookup(index, input).take_while(is_named),
                    scan_bytes,
                    output,
                )
            }
            Op::Within => {
                let table = tx.table_to_look_up(id()?, index)?;
                areas::within(table, index, input, scan_bytes, output)
            }
            Op::NextRow => {
                let scans = self.scans.get_or_insert_default();
                let exclusive =
                    std::mem::take(&mut scans.walk) != JobWalk::Begun { is_ahead: true };
                let place = Option::from_bytes(input)?.map(|values| Edge { values, exclusive });
                next_row(tx.table(id()?)?, index, &place.unwrap_or_default(), output)
            }
            Op::Scan => {
                let scans = self.scans.get_or_insert_default();
                let (table, mut range) = (tx.table(id()?)?, Range::from_bytes(input)?);
                if self.is_chained_step && self.first_scan.is_none() && range.limit > 0 {
                    scans.walk = JobWalk::Begun { is_ahead: false };
                }
                self.first_scan.get_or_insert(subject);
                scans.doubts.check_scan()?;
                let Some(lower) = scans.walk.start_of_scan(subject, &range) else {
                    return scan(table, index, (&range, 0), scan_bytes, output);
                };
                if let JobWalk::At { may_tie: true, .. } = scans.walk {
                    match scans.doubts.answer_scan() {
                        ScanAnswer::NextOfPass => {}
                        ScanAnswer::AsAsked => {
                            return scan(table, index, (&range, 0), scan_bytes, output);
                        }
                        ScanAnswer::Nothing => return Ok(0),
                    }
                }
                let rows_wanted = std::mem::replace(&mut range.limit, 1);
                let count = scan(
                    table,
                    index,
                    (&Range { lower, ..range }, 0),
                    scan_bytes,
                    output,
                )?;
                if count > 0 {
                    scans.doubts.note_row();
                    scans.walk = JobWalk::at(subject, table, output);
                    if rows_wanted > 1 {
                        let step = ShortenedStep::new(rows_wanted, table, index, output);
                        scans.shortened_step = Some(step);
                    }
                    if self.is_chained_step {
                        scans.chained_walk = std::mem::take(&mut scans.walk);
                    }
                }
                Ok(count)
            }
            Op::ScanFrom => {
                let (range, skipped) = Codec::from_bytes(input)?;
                scan(
                    tx.table(id()?)?,
                    index,
                    (&range, skipped),
                    scan_bytes,
                    output,
                )
            }
            Op::CountRange => {
                let Range { lower, upper, .. } = Range::from_bytes(input)?;
                let rows = rows_between(tx.table(id()?)?, index, &lower, &upper)?;
                answer(rows.count() as u64, output)
            }
            Op::Rank => {
                let mut input = Reader::new(input);
                let range = Range::decode(&mut input)?;
                answer(rank(tx.table(id()?)?, index, &range, input.rest())?, output)
            }
            Op::Emit => answer(tx.emit(id()?, input)?, output),
            Op::Schedule => {
                let walk = self
                    .scans
                    .as_ref()
                    .map_or(&JobWalk::Idle, |it| &it.chained_walk);
                let id = schedule(tx, binding, walk, input)?;
                if let Some(timer) = self.scans.as_mut().and_then(|it| it.stepped.take())
                    && let Some(then) = tx.world().timer(id.0).filter(|it| it.repeat.is_none())
                {
                    tx.set_then(timer, then.id, binding.is_job(then.call))?;
                }
                answer(id, output)
            }
            Op::Fetch => {
                let mut input = Reader::new(input);
                let (call, request) = Codec::decode(&mut input)?;
                let then = (listed(&binding.calls, call, "call")?, input.rest());
                match outgoing::ask(tx, &request, then)? {
                    Ok(id) => answer(id, output),
                    Err(problem) => decline(&problem, output),
                }
            }
            Op::Response => match tx.answer() {
                Ok(response) => {
                    output.extend_from_slice(response);
                    Ok(1)
                }
                Err(problem) => decline(problem, output),
            },
            Op::Cancel => Ok(tx.cancel(TimerId::from_bytes(input)?.0)?.into()),
            Op::StartStep => {
                let scans = self.scans.get_or_insert_default();
                let run = tx.world().run(TimerId::from_bytes(input)?.0);
                let run = run.ok_or_else(|| Fault::Other("a job has no pass under way".into()))?;
                let is_ahead = run.place.as_ref().is_some_and(JobCursor::is_ahead);
                scans.walk = JobWalk::Begun { is_ahead };
                answer(run.place.map(|place| place.values), output)
            }
            Op::EndStep => {
                let scans = self.scans.get_or_insert_default();
                let mut end = StepEnd::from_bytes(input)?;
                if scans.doubts.end_step(end.rows, end.place.is_none())?
                    && let JobWalk::At { values, .. } = &scans.walk
                {
                    end.place = Some(values.clone());
                    // It takes this for a cancelled pass, and so sets no `then`.
                    return end_step(tx, (id()?, index), &scans.walk, end).map(|_| 0);
                }
                scans.stepped = (end.place.is_none()).then(|| tx.world().timer_of_pass(end.pass.0));
                end_step(tx, (id()?, index), &scans.walk, end)
            }
            Op::SetTag => answer(tx.set_tag(input)?, output),
            Op::IsOnline => Ok(tx.is_online(Identity::from_bytes(input)?).into()),
            Op::EndSessions => {
                let mut input = Reader::new(input);
                answer(
                    tx.end_sessions(Identity::decode(&mut input)?, input.str()?)?,
                    output,
                )
            }
            Op::Session => answer(tx.session.map(|it| tx.world().session_id(it)), output),
            // A session may end long after its node has, and its token with it.
            Op::Claim if self.is_hook && tx.session.is_some() => Err(Fault::Other(
                "the `disconnect` hook has no claims; keep what it needs in a table".into(),
            )),
            Op::Claim => {
                let claim = tx.claim(input).ok_or(Fault::Restart)?;
                output.extend_from_slice(claim.unwrap_or_default());
                Ok(claim.is_some().into())
            }
            Op::OtherSessions => answer(tx.other_sessions(Identity::from_bytes(input)?), output),
            Op::EndSession => {
                let mut input = Reader::new(input);
                answer(
                    tx.end_session(Codec::decode(&mut input)?, input.str()?)?,
                    output,
                )
            }
            Op::Log => {
                let mut line = Reader::new(input);
                self.log.write(Level::decode(&mut line)?, line.rest());
                Ok(0)
            }
            Op::Checksum => answer(
                self.derivations.note_source(tx.table(id()?)?).to_le_bytes(),
                output,
            ),
            Op::Build => {
                let wanted = Wanted::asked_for(subject.table, input);
                self.derivations.ask_to_build(wanted, tx.world())?;
                answer(self.limits.memory_bytes as u64, output)
            }
            Op::Digest => self.digest(subject, input, output),
            Op::Get | Op::Update | Op::Upsert | Op::Panic => unreachable!("it was answered above"),
        }
    }
}

#[cold]
fn outside_a_call() -> Fault {
    Fault::Other("the module used the world outside a call".into())
}

#[inline]
fn listed<Id: Copy>(ids: &[Id], position: u32, what: &str) -> Result<Id, Fault> {
    let id = ids.get(position as usize).copied();
    id.ok_or_else(|| Fault::Other(format!("the module declares no {what} number {position}")))
}

#[inline]
fn answer(value: impl Codec, output: &mut Vec<u8>) -> Result<u32, Fault> {
    value.encode(output);
    Ok(1)
}

fn decline(problem: &str, output: &mut Vec<u8>) -> Result<u32, Fault> {
    write_bytes(output, problem.as_bytes());
    Ok(0)
}

/// A conflict is the module's to handle. Any other error fails the call.
#[inline]
fn written(result: Result<(), TransactionError>, output: &mut Vec<u8>) -> Result<u32, Fault> {
    let conflict = match result {
        Ok(()) => return Ok(1),
        Err(TransactionError::DuplicateKey { .. }) => Conflict::KeyTaken,
        Err(TransactionError::NoSuchRow { .. }) => Conflict::Missing,
        Err(TransactionError::NotUnique { index, .. }) => Conflict::NotUnique(index),
        Err(error) => return Err(error.into()),
    };
    conflict.encode(output);
    Ok(0)
}

fn schedule(
    tx: &mut Transaction<'_>,
    binding: &Binding,
    chained_walk: &JobWalk,
    input: &[u8],
) -> Result<TimerId, Fault> {
    let mut input = Reader::new(input);
    let Schedule {
        call,
        first,
        repeat,
    } = Schedule::decode(&mut input)?;
    let call = listed(&binding.calls, call, "call")?;
    let amended = with_whole_place(tx.world(), call, input.rest(), chained_walk);
    let arguments = amended.as_deref().unwrap_or(input.rest());
    Ok(TimerId(tx.schedule(call, arguments, first, repeat)?))
}

fn end_step(
    tx: &mut Transaction<'_>,
    (id, index): (TableId, usize),
    walk: &JobWalk,
    StepEnd { pass, rows, place }: StepEnd,
) -> Result<u32, Fault> {
    let table = tx.table(id)?;
    let columns = &index_of(table, index)?.columns;
    let place = place.map(|values| JobCursor {
        table: id,
        columns: columns.clone(),
        values: walk.whole_place(&values).unwrap_or(values),
    });
    Ok(tx.end_step(pass.0, rows, place)?.into())
}
