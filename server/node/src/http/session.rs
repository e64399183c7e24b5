//! A client of the binary protocol inside the process. It has no subscriptions, and one thing under
//! way at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Buf;
use tokio::sync::mpsc::{self, UnboundedReceiver};
use worldkeep_parts::{CommittedPart, ConnectionGroupPart};
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::{
    Action, CLIENT_HEARTBEAT_PERIOD, ClientMessage, CloseReason, Discard, Found, Gap, Hello,
    Origin, Parts, Query, Request, Resume, Rows, ServerMessage,
};
use worldkeep_schema::limits::{KEPT_OUTCOME_BYTES_MAX, REQUESTS_IN_FLIGHT_MAX, RESULT_BYTES_MAX};
use worldkeep_schema::{
    Codec, DecodeError, Offset, Outcome, Reader, Refusal, RequestId, Schema, StreamId,
};
use worldkeep_state::Stream;

use super::HttpError;
use super::shared_schemas;
use crate::node::Node;
use crate::threads::sessions::{InProcessFrame, ToSessions};
use crate::threads::{Address, Envelope, visit};

const IDLE_FRAME_BYTES_MAX: usize = 64 << 10;
/// How many of a stream's latest outcomes stay open to look-up.
const OUTCOMES_KEPT: usize = 64;
/// Fewer stay if they are large. The writer refuses the calls of a stream that keeps too much, and
/// judges that before it takes in the call's own acknowledgement.
const KEPT_BYTES_MAX: usize = KEPT_OUTCOME_BYTES_MAX - 2 * RESULT_BYTES_MAX;
/// Marks a publish or a command to a timer. With the connection's own mark, its outcome would pass
/// for an SDK's in the stream's next session, which could then never acknowledge it.
const COMMAND_MARK: u64 = 3 << 32;
/// Long enough for a failover.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);

/// A read ends by itself, or its session does. One that was given up would only join the line again.
const READ_PATIENCE: Duration = Duration::from_secs(u32::MAX as u64);

/// A request that takes longer may be waiting for its stream to keep less.
const RATION_CHECK_PERIOD: Duration = Duration::from_millis(250);

pub(super) struct HttpSession {
    thread: Address<ConnectionGroupPart, ToSessions>,
    committed: Address<CommittedPart>,
    /// Whether to look at the world's ration of outcomes before the next request.
    may_be_rationed: bool,
    number: u64,
    frames: UnboundedReceiver<InProcessFrame>,
    heard: VecDeque<Heard>,
    parts: Parts,
    acknowledged: u64,
    /// The outcomes after `acknowledged`, oldest first.
    kept: VecDeque<KeptOutcome>,
    /// The marks of the outcomes from earlier connections that have yet to arrive.
    earlier_marks: VecDeque<u64>,
    /// And the gaps among those.
    gaps: VecDeque<Gap>,
    /// Every outcome up to this one has arrived, or is gone.
    settled: u64,
    /// The one with which it was opened.
    pub token: String,
    pub schema: Arc<Schema>,
    pub stream: StreamId,
    pub next_sequence: u64,
    /// It ended because another connection took its stream.
    pub was_superseded: bool,
    /// The stream takes no more requests.
    pub has_ended: bool,
    pub last_wait: Wait,
    /// Gets the stream when the session ends, if no request has been made on it.
    pub if_unused: Option<Box<dyn FnOnce(StreamId) + Send + Sync>>,
}

/// How far a session got in waiting for an answer.
#[derive(Clone, Copy)]
pub(super) enum Wait {
    Unfinished,
    Ended,
    Failed,
}

struct KeptOutcome {
    sequence: u64,
    /// Its sequence number, or the last of the gap after it.
    through: u64,
    bytes: usize,
    /// An SDK made the request, so only that SDK knows when the game has had the outcome.
    is_an_sdks: bool,
    /// Of a call or an edit that an earlier session made for an HTTP caller.
    is_a_workers: bool,
    committed_at: Option<Offset>,
}

enum Heard {
    /// With no sequence number, it is the outcome of the request under way.
    Outcome(Option<u64>, Outcome),
    Message(Box<ServerMessage>),
}

impl HttpSession {
    fn new(
        thread: Address<ConnectionGroupPart, ToSessions>,
        committed: Address<CommittedPart>,
        number: u64,
        frames: UnboundedReceiver<InProcessFrame>,
    ) -> Self {
        let (heard, schema) = Default::default();
        Self {
            thread,
            committed,
            may_be_rationed: true,
            number,
            frames,
            heard,
            parts: Parts::default(),
            acknowledged: 0,
            kept: VecDeque::new(),
            earlier_marks: VecDeque::new(),
            gaps: VecDeque::new(),
            settled: 0,
            token: String::new(),
            schema,
            stream: StreamId(0),
            next_sequence: 0,
            was_superseded: false,
            has_ended: false,
            last_wait: Wait::Ended,
            if_unused: None,
        }
    }

    /// Opens a new stream, or takes `stream` over from whichever connection has it.
    pub async fn open(
        node: &Node,
        token: &str,
        stream: Option<StreamId>,
    ) -> Result<Self, HttpError> {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        let replica = node.replica_status().await;
        let Some(world) = replica.world.filter(|_| replica.serving) else {
            return Err(CloseReason::Unavailable(
                (replica.waiting_for)
                    .map_or("it is starting".into(), |it| format!("it waits for {it}")),
            )
            .into());
        };
        let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
        let thread = Arc::clone(
            &node.router.connection_groups[number as usize % node.router.connection_groups.len()],
        );
        let (sender, frames) = mpsc::unbounded_channel();
        thread.send(Envelope::Local(ToSessions::Attach {
            number,
            frames: sender,
        }));
        let mut session = Self::new(thread, Arc::clone(&node.router.committed), number, frames);
        session.token = token.into();
        let resume = stream.map(|stream| Resume {
            world,
            stream,
            acknowledged: 0,
            offset: None,
        });
        let schema_hash;
        (schema_hash, session.schema) = shared_schemas::latest().unwrap_or_default();
        session.send(ClientMessage::Hello(Hello {
            resume,
            schema_hash,
            ..Hello::new(token)
        }));
        session
            .wait_for_message(PATIENCE, |message| {
                matches!(message, ServerMessage::Block(..)).then_some(())
            })
            .await?;
        // The kept outcomes follow, perhaps in later frames. A request must know of them all, to
        // acknowledge enough of them.
        session.await_outcomes().await?;
        Ok(session)
    }

    pub async fn await_outcomes(&mut self) -> Result<(), HttpError> {
        while self.awaits_outcome() {
            self.wait_for(PATIENCE, Some).await?;
        }
        Ok(())
    }

    /// The ID that the next request will have.
    pub fn next_request(&self) -> RequestId {
        RequestId {
            stream: self.stream,
            sequence: self.next_sequence,
        }
    }

    /// Whether another request would have to acknowledge an outcome that is an SDK's.
    pub fn is_full(&self) -> bool {
        self.kept.len() as u64 >= REQUESTS_IN_FLIGHT_MAX && self.kept[0].is_an_sdks
    }

    /// Whether a game has yet to take one of the stream's outcomes.
    pub fn keeps_an_sdks_outcome(&self) -> bool {
        self.kept.iter().any(|kept| kept.is_an_sdks)
    }

    /// Whether the stream had served a call or an edit over HTTP when the session opened.
    pub fn keeps_a_workers_outcome(&self) -> bool {
        self.kept.iter().any(|kept| kept.is_a_workers)
    }

    pub fn has_committed_after(&self, offset: Offset) -> bool {
        (self.kept.iter()).any(|kept| kept.committed_at > Some(offset))
    }

    /// Uses the next ID to make sure that neither it nor a later one ever runs.
    pub async fn end_stream(&mut self) -> Result<(), HttpError> {
        let cancel = Action::Refuse(Refusal::Cancelled);
        (self.marked_request(cancel, Some(Stream::END_MARK), PATIENCE)).await?;
        self.has_ended = true;
        Ok(())
    }

    /// Takes the latest outcome out of the world, and leaves the earlier ones open to look-up.
    pub async fn discard_last_outcome(&mut self) -> Result<(), HttpError> {
        let through = self.settled;
        self.kept.pop_back();
        if let Some(earlier) = self.kept.back_mut() {
            earlier.through = through;
            let except = self.kept.iter().map(|kept| kept.sequence).collect();
            self.send(ClientMessage::Discard(Discard { through, except }));
        } else {
            self.acknowledged = through;
        }
        // Only a request tells when that has been committed.
        let cancel = Action::Refuse(Refusal::Cancelled);
        self.request(cancel, PATIENCE).await.map(drop)
    }

    /// A cancellation may be of an SDK's saved call, so it lets go of no more than it must.
    fn make_room_for(&mut self, action: &Action) {
        let (count_max, bytes_max) = match action {
            Action::Refuse(_) => (REQUESTS_IN_FLIGHT_MAX as usize, usize::MAX),
            _ => (OUTCOMES_KEPT, KEPT_BYTES_MAX),
        };
        let mut bytes: usize = self.kept.iter().map(|kept| kept.bytes).sum();
        while (self.kept.len() >= count_max || bytes > bytes_max)
            && let Some(oldest) = self.kept.pop_front_if(|kept| !kept.is_an_sdks)
        {
            bytes -= oldest.bytes;
            self.acknowledged = oldest.through;
        }
    }

    /// The writer leaves a request unread while its stream keeps more than its ration, and an HTTP
    /// caller has no way to acknowledge. Says whether it let go of anything.
    async fn keep_to_ration(&mut self) -> bool {
        let stream = self.stream;
        let least = visit(&self.committed, move |committed| {
            let world = committed.world()?;
            Some(
                world
                    .ration()?
                    .least_acknowledged(world, world.stream(stream)?),
            )
        });
        // A busy thread must not hold up the request, which looks again if it has to wait.
        let least = tokio::time::timeout(RATION_CHECK_PERIOD, least).await;
        let (least, before) = (least.ok().flatten(), self.acknowledged);
        self.may_be_rationed = least.is_some();
        while Some(self.acknowledged) < least
            && let Some(oldest) = self.kept.pop_front_if(|kept| !kept.is_an_sdks)
        {
            self.acknowledged = oldest.through;
        }
        self.acknowledged > before
    }

    pub fn awaits_outcome(&self) -> bool {
        self.settled + 1 < self.next_sequence
    }

    /// After an error the request may or may not have run.
    pub async fn request(
        &mut self,
        action: Action,
        patience: Duration,
    ) -> Result<Outcome, HttpError> {
        let mark = (!matches!(action, Action::Refuse(_))).then_some(COMMAND_MARK);
        self.marked_request(action, mark, patience).await
    }

    pub async fn marked_request(
        &mut self,
        action: Action,
        mark: Option<u64>,
        patience: Duration,
    ) -> Result<Outcome, HttpError> {
        if self.may_be_rationed && !self.kept.is_empty() {
            self.keep_to_ration().await;
        }
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.make_room_for(&action);
        let acknowledged = self.acknowledged;
        self.send(ClientMessage::Request(Request {
            sequence,
            acknowledged,
            mark,
            action,
            counted_ms: 0,
            floats: false,
            fingerprint: worldkeep_protocol::FLOATS_FROM_TEXT,
        }));
        let ours = |heard| match heard {
            Heard::Outcome(of, outcome) if of.is_none_or(|of| of == sequence) => Some(outcome),
            _ => None,
        };
        self.wait_for(patience, ours).await
    }

    pub async fn look_up(&mut self, request: RequestId) -> Result<(Found, Origin), HttpError> {
        self.send(ClientMessage::Lookup(request));
        self.wait_for_message(PATIENCE, |message| match message {
            ServerMessage::Found { found, origin, .. } => Some((found, origin)),
            _ => None,
        })
        .await
    }

    /// Another thread may serve this session. Any answer from it comes after a new schema.
    pub async fn refresh_schema(&mut self) -> Result<(), HttpError> {
        self.look_up(self.next_request()).await.map(drop)
    }

    /// The outer error is the session's, and the inner one the query's.
    pub async fn query(&mut self, query: Query) -> Result<Result<Rows, HttpError>, HttpError> {
        self.send(ClientMessage::Query { ticket: 0, query });
        self.wait_for_message(READ_PATIENCE, |message| match message {
            ServerMessage::Rows { rows, .. } => Some(rows.map_err(HttpError::from)),
            _ => None,
        })
        .await
    }

    /// Takes in what came while it was idle, and says whether it is still open.
    pub fn catch_up(&mut self) -> bool {
        while let Ok(frame) = self.frames.try_recv() {
            // Opening again costs less than thousands of sessions that each decode a long schema.
            if matches!(&frame, InProcessFrame::Shared(it) if it.remaining() > IDLE_FRAME_BYTES_MAX)
            {
                return false;
            }
            self.read(frame);
        }
        // The thread drops its end of the channel only some time after it has sent the Close.
        let was_closed = self.heard.drain(..).any(
            |heard| matches!(heard, Heard::Message(it) if matches!(*it, ServerMessage::Close(_))),
        );
        !was_closed && !self.frames.is_closed()
    }

    fn send(&self, message: ClientMessage) {
        self.thread.send(Envelope::Local(ToSessions::Message {
            number: self.number,
            message: message.to_bytes(),
        }));
    }

    async fn wait_for_message<T>(
        &mut self,
        patience: Duration,
        pick: impl Fn(ServerMessage) -> Option<T>,
    ) -> Result<T, HttpError> {
        self.wait_for(patience, |heard| match heard {
            Heard::Message(message) => pick(*message),
            Heard::Outcome(..) => None,
        })
        .await
    }

    async fn wait_for<T>(
        &mut self,
        patience: Duration,
        pick: impl Fn(Heard) -> Option<T>,
    ) -> Result<T, HttpError> {
        self.last_wait = Wait::Unfinished;
        let picked = self.listen_for(patience, pick).await;
        self.last_wait = picked.as_ref().map_or(Wait::Failed, |_| Wait::Ended);
        picked
    }

    async fn listen_for<T>(
        &mut self,
        patience: Duration,
        pick: impl Fn(Heard) -> Option<T>,
    ) -> Result<T, HttpError> {
        let start = tokio::time::Instant::now();
        let (mut deadline, mut heartbeat) = (start + patience, start + CLIENT_HEARTBEAT_PERIOD);
        let mut check = start + RATION_CHECK_PERIOD;
        loop {
            while let Some(heard) = self.heard.pop_front() {
                if let Heard::Message(message) = &heard
                    && let ServerMessage::Close(reason) = &**message
                {
                    self.was_superseded = *reason == CloseReason::Superseded;
                    return Err(reason.clone().into());
                }
                if let Some(picked) = pick(heard) {
                    return Ok(picked);
                }
            }
            let wake = deadline.min(heartbeat).min(check);
            match tokio::time::timeout_at(wake, self.frames.recv()).await {
                Ok(Some(frame)) => {
                    // Frames before the Welcome say that the login has committed, and waits behind
                    // its player's reads. Giving up would leave a stream that nobody knows.
                    if self.stream == StreamId(0) {
                        let now = tokio::time::Instant::now();
                        (deadline, heartbeat) = (now + patience, now + CLIENT_HEARTBEAT_PERIOD);
                    }
                    self.read(frame);
                }
                Ok(None) => return Err(HttpError::unavailable("the session ended")),
                Err(_) if check < deadline.min(heartbeat) => {
                    if self.awaits_outcome() && self.keep_to_ration().await {
                        self.send(ClientMessage::Acknowledge(self.acknowledged));
                    }
                    check = tokio::time::Instant::now() + RATION_CHECK_PERIOD;
                }
                Err(_) if heartbeat < deadline => {
                    heartbeat += CLIENT_HEARTBEAT_PERIOD;
                    self.send(ClientMessage::Acknowledge(self.acknowledged));
                }
                Err(_) => return Err(HttpError::unavailable("the primary did not answer in time")),
            }
        }
    }

    fn read(&mut self, frame: InProcessFrame) {
        let message = match frame {
            InProcessFrame::Own(bytes) => bytes.into(),
            InProcessFrame::Shared(frame) => frame.into_bytes(),
        };
        self.read_items(&message)
            .expect("this node wrote the frame");
    }

    fn read_items(&mut self, message: &[u8]) -> Result<(), DecodeError> {
        let Some(frame) = self.parts.join(message)? else {
            return Ok(());
        };
        let reader = &mut Reader::new(&frame);
        let mut offset = Offset(reader.varint()?);
        while !reader.is_empty() {
            match ops::read_item(reader)? {
                Item::Transaction { advance, .. } => offset.0 += advance,
                Item::Committed { value } => {
                    let value = value.to_vec();
                    self.hear_outcome(None, Outcome::Committed { offset, value });
                }
                Item::Outcome { sequence, outcome } => self.hear_outcome(Some(sequence), outcome),
                Item::Message(message) => self.hear(message, &mut offset),
                row => unreachable!("{row:?} without a subscription"),
            }
        }
        Ok(())
    }

    fn hear_outcome(&mut self, sequence: Option<u64>, outcome: Outcome) {
        // The upper half of an SDK's mark is 0. So is that of a cancellation over HTTP.
        let mark = self.earlier_marks.pop_front().unwrap_or(0);
        let has_sdks_mark = (1..1 << 32).contains(&mark);
        let gap = self.gaps.pop_front_if(|gap| gap.first == self.settled + 2);
        let next = self.settled + 1;
        self.settled = gap.map_or(next, |gap| gap.last);
        self.kept.push_back(KeptOutcome {
            sequence: next,
            through: self.settled,
            bytes: outcome.to_bytes().len(),
            is_an_sdks: has_sdks_mark && outcome != Outcome::Refused(Refusal::Cancelled),
            is_a_workers: mark >> 63 == 1,
            committed_at: match outcome {
                Outcome::Committed { offset, .. } => Some(offset),
                _ => None,
            },
        });
        self.heard.push_back(Heard::Outcome(sequence, outcome));
    }

    fn hear(&mut self, message: Box<ServerMessage>, offset: &mut Offset) {
        match *message {
            ServerMessage::Welcome(welcome) => {
                self.earlier_marks = welcome.marks.into();
                (self.stream, self.next_sequence) = (welcome.stream, welcome.next_sequence);
                (self.acknowledged, self.settled) = (welcome.acknowledged, welcome.acknowledged);
                self.gaps = welcome.gaps.into();
            }
            ServerMessage::Schema { hash, schema } => {
                self.schema = shared_schemas::share(hash, schema)
            }
            ServerMessage::Progress(progress) => *offset = progress,
            ServerMessage::Block(ref block, _) => {
                *offset = block.offset;
                self.heard.push_back(Heard::Message(message));
            }
            _ => self.heard.push_back(Heard::Message(message)),
        }
    }
}

impl Drop for HttpSession {
    fn drop(&mut self) {
        self.send(ClientMessage::Goodbye);
        self.thread.send(Envelope::Local(ToSessions::Detach {
            number: self.number,
        }));
        if let Some(keep) = self.if_unused.take().filter(|_| self.next_sequence == 1) {
            keep(self.stream);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_net::Mailbox;

    #[test]
    fn an_idle_session_is_over_at_its_close_although_its_channel_is_still_open() {
        let (thread, frames) = mpsc::unbounded_channel();
        let mut session = HttpSession::new(Mailbox::new(), Mailbox::new(), 0, frames);
        assert!(session.catch_up());
        let mut frame = Offset(0).to_bytes();
        ops::write_message(&mut frame, &ServerMessage::Close(CloseReason::Superseded));
        thread.send(InProcessFrame::Own(frame)).unwrap();
        assert!(!session.catch_up());
    }

    #[test]
    fn an_idle_session_ends_instead_of_decoding_a_long_schema() {
        let (thread, frames) = mpsc::unbounded_channel();
        let mut session = HttpSession::new(Mailbox::new(), Mailbox::new(), 0, frames);
        let frame = bytes::Bytes::from(vec![0; 1 << 20]);
        thread.send(InProcessFrame::Shared(frame.into())).unwrap();
        assert!(!session.catch_up());
    }

    #[tokio::test(start_paused = true)]
    async fn a_login_that_has_committed_waits_for_its_turn_but_not_for_a_silent_thread() {
        let (thread, frames) = mpsc::unbounded_channel();
        let mut session = HttpSession::new(Mailbox::new(), Mailbox::new(), 0, frames);
        let began = tokio::time::Instant::now();
        let heartbeats = async {
            for _ in 0..60 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                thread
                    .send(InProcessFrame::Own(Offset(0).to_bytes()))
                    .unwrap();
            }
        };
        let (heard, ()) = tokio::join!(session.wait_for(PATIENCE, Some), heartbeats);
        assert!(heard.is_err());
        assert_eq!(began.elapsed(), Duration::from_secs(60) + PATIENCE);
    }
}
