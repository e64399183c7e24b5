//! Applies durable records one at a time, and writes what each means for clients into the delta batch.

use super::CommittedState;
use super::history::proved_offset;
use super::logins::LoginStage;
use super::players::Task;
use crate::messages::{BatchEntry, Greeting, RequestOutcome, ToConnection};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Offset, Outcome, Reader, RequestId, StreamId};
use worldkeep_state::{Receipt, RecordError, SessionStatus, World};
use worldkeep_views::ConnectionId;

/// A delta batch takes no more records past this, which is a few hundred small commits. So the
/// connection groups send the first of a backlog while the rest are applied.
const DELTA_BATCH_BYTES: usize = 32 << 10;
/// Reads get a turn once records have brought this share of what all delta batches together may hold.
const TURNS_MIN: usize = 16;

/// What the records held that one call took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Taken {
    pub bytes: usize,
    pub has_publish: bool,
    /// Whether a run began, took a step or ended.
    pub has_step: bool,
}

impl CommittedState {
    /// Takes the records of a durable batch. After an error the world is not to be trusted.
    pub fn apply(&mut self, records: &[u8]) -> Result<(), RecordError> {
        self.apply_until(records, |_| false).map(drop)
    }

    /// Like [`CommittedState::apply`], but stops when the connection groups or a scan have enough to read. Poll
    /// before passing it the rest.
    pub fn apply_while_room(&mut self, records: &[u8]) -> Result<Taken, RecordError> {
        self.delta_batches.reclaim();
        if self.is_backlogged() {
            return Ok(Taken::default());
        }
        let turn_bytes = self.config.delta_batch_bytes_max / TURNS_MIN;
        let taken = match self.delta_batches.open.size() > DELTA_BATCH_BYTES {
            true => Taken::default(),
            false => self.apply_until(records, |it| {
                it.delta_batches.open.size() > turn_bytes || it.awaits_table_scan()
            })?,
        };
        let bytes = self.bytes_since_turn + self.delta_batches.open.size();
        self.is_amid_backlog =
            taken.bytes < records.len() && bytes <= turn_bytes && !self.awaits_table_scan();
        Ok(taken)
    }

    fn apply_until(
        &mut self,
        records: &[u8],
        must_stop: impl Fn(&mut Self) -> bool,
    ) -> Result<Taken, RecordError> {
        let (mut reader, mut taken) = (Reader::new(records), Taken::default());
        while !reader.is_empty() && !must_stop(self) {
            let loaded = self
                .loaded
                .as_mut()
                .expect("a world is loaded before its log");
            loaded.world.apply_next(&mut reader, &mut self.applied)?;
            taken.has_publish |= self.applied.published.is_some();
            taken.has_step |= self.applied.changes_runs;
            if self.applied.is_purge {
                loaded.views.purge(&loaded.world);
            }
            if let Some(offset) = self.applied.offset {
                self.publish_transaction(offset);
            }
            if let Some(term) = self.applied.term.take() {
                self.delta_batches.open.entries.push(BatchEntry::Term(term));
            }
            if let Some(receipt) = self.applied.receipt.take() {
                self.act_on(receipt);
            }
        }
        taken.bytes = records.len() - reader.rest().len();
        Ok(taken)
    }

    fn publish_transaction(&mut self, offset: Offset) {
        let loaded = self.loaded.as_mut().expect("a record was applied");
        let delta_batch = &mut self.delta_batches.open;
        if let Some(Receipt::Outcome { request, .. }) = &self.applied.receipt {
            self.logins.foresee(request.stream);
        }
        let steps = loaded
            .views
            .commit(&loaded.world, &self.applied, &mut delta_batch.deltas);
        let evicted = loaded.views.take_evicted();
        let mut attached = None;
        if let Some(Receipt::Outcome { request, .. }) = &self.applied.receipt {
            attached = self.logins.attached_to(request.stream);
            self.applied.receipt.take_if(|_| attached.is_none());
        }
        // An evicted caller gets its changes later, so its outcome must wait for them.
        let caller = match &self.applied.receipt {
            Some(Receipt::Outcome {
                request,
                outcome: Outcome::Committed { value, .. },
            }) => attached
                .filter(|caller| evicted.iter().all(|(connection, _)| connection != caller))
                .filter(|caller| !self.behind.contains_key(caller))
                .map(|caller| (caller, request.sequence, value)),
            _ => None,
        };
        if !steps.is_empty() || caller.is_some() {
            let tag = delta_batch.keep(self.applied.tag());
            delta_batch.entries.push(BatchEntry::Transaction {
                offset,
                time: loaded.world.time().into(),
                tag,
                steps,
            });
        }
        if let Some((connection, sequence, value)) = caller {
            let value = delta_batch.keep(value);
            delta_batch.entries.push(BatchEntry::Committed {
                connection,
                sequence,
                call: self.applied.call,
                value,
            });
            self.applied.receipt = None;
        }
        if self.applied.published.is_some() {
            self.retries.hurry_all(self.now);
            let schemas = &mut loaded.schemas;
            if schemas.change_to(loaded.world.schema()) {
                delta_batch.entries.push(schemas.entry());
            }
        }
        for (connection, _) in evicted {
            self.fall_behind(connection, offset);
        }
        self.shed_subscriptions();
    }

    fn act_on(&mut self, receipt: Receipt) {
        match receipt {
            Receipt::Outcome {
                request: RequestId { stream, sequence },
                outcome,
            } => {
                if let Some(connection) = self.logins.attached_to(stream) {
                    let call = self.applied.call;
                    self.tell_outcome(
                        connection,
                        RequestOutcome {
                            sequence,
                            call,
                            outcome,
                        },
                    );
                }
            }
            Receipt::Opened {
                attachment,
                stream,
                epoch,
                ..
            } => {
                let before = Offset(self.offset().0 - u64::from(self.applied.offset.is_some()));
                let loaded = self.loaded.as_mut().expect("a record was applied");
                (loaded.stream_starts).note(stream, before, loaded.views.history_start());
                if let Some(opened) = loaded.world.stream(stream) {
                    let logged_at = (!self.serving).then(|| loaded.world.time());
                    self.recent_logins.note(opened.session(), logged_at);
                }
                match self.holder(stream) {
                    Some((_, held)) if held == epoch => return,
                    Some((connection, _)) => self.close(connection, CloseReason::Superseded),
                    None => {}
                }
                if let Some((connection, greeting)) = self.logins.opened(attachment, stream, epoch)
                {
                    let principal = greeting.principal;

                    self.delta_batches
                        .open
                        .tell(connection, ToConnection::Admitted);
                    (self.players).push(
                        self.now,
                        principal,
                        connection,
                        Task::Welcome(greeting, before),
                    );
                }
            }
            Receipt::OpenRefused { attachment, reason } => {
                self.logins.note_refusal(attachment);
                let world = &self.loaded.as_ref().expect("a record was applied").world;
                if let Some((connection, greeting)) = self.logins.opener(attachment) {
                    let reason = match reason {
                        CloseReason::Superseded => {
                            match self.recent_logins.judge(self.now, greeting, world) {
                                Ok(()) => return self.logins.open_again(attachment, world),
                                Err(reason) => reason,
                            }
                        }
                        CloseReason::Unavailable(_) if is_shut_out(world, greeting) => {
                            CloseReason::Superseded
                        }
                        reason => reason,
                    };
                    // A stream of another history is gone too, but that is the lesser news.
                    let reason = proved_offset(world, greeting).err().unwrap_or(reason);
                    self.close(connection, reason);
                } else if let CloseReason::Denied(_) = reason
                    && let Some(stream) = world.stream_attached_as(attachment)
                    && let Some(connection) = self.logins.attached_to(stream.session().stream)
                {
                    self.close(connection, reason);
                } else if let CloseReason::Unauthenticated(_) = reason
                    && let Some(connection) = self.logins.send_claims(attachment, world)
                {
                    self.delta_batches
                        .open
                        .tell(connection, ToConnection::Resend);
                }
            }
            Receipt::Detached { stream, epoch } => {
                if let Some((connection, _)) =
                    self.holder(stream).filter(|(_, held)| *held <= epoch)
                {
                    self.close(
                        connection,
                        CloseReason::Unavailable("its lease ran out".into()),
                    );
                }
            }
        }
    }

    /// The connection here that is attached to a stream, and its epoch.
    fn holder(&mut self, stream: StreamId) -> Option<(ConnectionId, u64)> {
        let connection = self.logins.attached_to(stream)?;
        match self.logins.get(connection)?.stage {
            LoginStage::Attached { epoch, .. } => Some((connection, epoch)),
            LoginStage::Opening { .. } => None,
        }
    }
}

/// Whether a client without presence wants a stream on which another client keeps the player online.
/// Waiting would not help, so it is told what makes twins part.
fn is_shut_out(world: &World, greeting: &Greeting) -> bool {
    let stream = (greeting.hello.resume.as_ref()).and_then(|resume| world.stream(resume.stream));
    let is_in_use = stream
        .map(|stream| stream.session())
        .is_some_and(|session| session.presence && session.status == SessionStatus::Attached);
    is_in_use && !greeting.hello.presence && !world.is_held()
}
