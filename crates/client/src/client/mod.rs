//! One client, with no I/O. This file is what a program asks of it, `drive` is what its driver
//! does, and `frame` and `message` read what a node says.
//!
//! Everything can be asked at any time. While the client is offline it waits.

mod call_limit;
mod drive;
mod frame;
mod link_patience;
mod message;
mod moving;
mod panics;
#[cfg(feature = "net")]
mod prefetch;
mod sending;
mod server_clock;
mod suspicion;
mod uploads;

pub use drive::Effect;
pub(crate) use server_clock::ServerClock;

use crate::cache::{RowTypes, Staging};
use crate::calls::{Calls, Unseen, Work};
use crate::catalog::{Catalog, SharedCatalog, Target};
use crate::dialer::Dialer;
use crate::expiry::Expiry;
use crate::queries::{Queries, Questions, check_depth};
use crate::token::{Renewal, is_same_player};
use crate::{
    Cache, Changes, Config, Error, Event, Finished, Predicted, Publish, QueuedOutcome, Reason,
    Saved, Ticket,
};
use drive::{Phase, Session};
use std::sync::Arc;
use std::time::{Duration, Instant};
use worldkeep_protocol::packed::Unpacker;
use worldkeep_protocol::{
    Action, Block, ClientMessage, HistoryMark, Parts, QUERIES_BYTES_MAX, Query, QueryChange,
    QueryError, QueryId,
};
use worldkeep_schema::limits::{ARGUMENT_BYTES_MAX, MODULE_BYTES_MAX};
use worldkeep_schema::{
    Call, CallDef, Codec, Identity, Moment, Offset, RequestId, Schema, StreamId, Timestamp, Value,
    WorldId,
};

/// Takes a client's events. It may read the cache and make requests.
///
/// If it panics, the panic comes out once the client is consistent, and the next poll brings the
/// events that followed.
pub trait Handler: FnMut(&mut Client, Event<'_>) {}

impl<F: FnMut(&mut Client, Event<'_>)> Handler for F {}

pub struct Client {
    // A frame of other players' transactions touches only these two, and the rest is boxed to
    // keep it out of their cache lines.
    session: Session,
    cache: Cache,
    rest: Box<Rest>,
}

struct Rest {
    calls: Calls,
    queries: Queries,
    questions: Questions,
    dialer: Dialer,
    allows_moves: bool,
    suspicion: suspicion::Suspicion,
    /// As of the last block.
    watches_events: bool,
    parts: Parts,
    unpacker: Unpacker,
    /// How many frames its thread had received before its last one.
    turn: u32,
    /// A block that is being applied over several polls.
    unfinished_block: Option<Box<(Block, Staging)>>,
    clock: ServerClock,
    /// Whether the cache holds exactly the results of the standing queries.
    resumable: bool,
    /// That of the last Welcome.
    node_build: u64,
    /// The latest term that a node has named, and a save's offset. See [`Client::history_mark`].
    history: Option<HistoryMark>,
    identity: Option<Identity>,
    catalog: Option<Arc<Catalog>>,
    /// Why the client last stopped.
    reason: Reason,
    last_ticket: u64,
    used_at: Moment,
    /// One time on both clocks, if the driver goes by the system's.
    system_clock: Option<(Moment, Instant)>,
    changes: Changes,
    nodes: Arc<[String]>,
    token: String,
    /// Whether the program has set it since the latest Hello.
    token_is_new: bool,
    renewal: Renewal,
    presence: bool,
    pending_calls_max: usize,
    silence_max: Duration,
    /// What the link of this connection adds to that.
    link_patience: link_patience::LinkPatience,
    uploads: uploads::Uploads,
    row_types: RowTypes,
    shared_catalog: SharedCatalog,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Status {
    /// Between connections. The cache is still exact for its offset.
    Offline,
    /// Waiting for a node's welcome or its snapshot.
    Connecting,
    /// The cache is following the world.
    Live,
    Closing,
    Stopped,
}

impl Client {
    pub fn new(config: Config) -> Self {
        let dialer = Dialer::new(&config);
        let history = config.saved.as_ref().and_then(|saved| saved.history);
        let mut calls = Calls::new(config.saved, config.manual_acknowledge);
        calls.stream.sign_in_id = (config
            .seed
            .map_or_else(fastrand::Rng::new, fastrand::Rng::with_seed))
        .u32(1..);
        let rest = Rest {
            last_ticket: calls.pending.len() as u64,
            used_at: Moment(0),
            system_clock: None,
            calls,
            queries: Queries::default(),
            questions: Questions::default(),
            dialer,
            allows_moves: false,
            suspicion: Default::default(),
            watches_events: false,
            parts: Parts::default(),
            unpacker: Unpacker::default(),
            turn: 0,
            unfinished_block: None,
            clock: Default::default(),
            resumable: false,
            node_build: 0,
            history,
            identity: None,
            catalog: None,
            reason: Reason::Closed,
            changes: Changes::default(),
            nodes: config.nodes,
            token: config.token,
            token_is_new: false,
            renewal: Renewal::new(config.token_source),
            presence: config.presence,
            pending_calls_max: config.pending_calls_max,
            silence_max: config.silence_max,
            link_patience: Default::default(),
            uploads: Default::default(),
            row_types: config.row_types,
            shared_catalog: config.catalog,
        };
        Client {
            session: Session::new(),
            cache: Cache::default(),
            rest: Box::new(rest),
        }
    }

    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    /// The cache's offset.
    pub fn offset(&self) -> Offset {
        self.cache.offset
    }

    pub fn status(&self) -> Status {
        match self.session.phase {
            Phase::Offline => Status::Offline,
            // The cache is still the last player's.
            Phase::Opened | Phase::Greeting | Phase::Syncing | Phase::Live
                if self.rest.calls.stream.is_switching() =>
            {
                Status::Connecting
            }
            Phase::Opened | Phase::Greeting | Phase::Syncing if self.session.is_arriving => {
                Status::Live
            }
            Phase::Opening | Phase::Opened | Phase::Greeting | Phase::Syncing => Status::Connecting,
            Phase::Live => Status::Live,
            Phase::Closing => Status::Closing,
            Phase::Stopped => Status::Stopped,
        }
    }

    /// Why the client has stopped, if it has.
    pub fn stop_reason(&self) -> Option<&Reason> {
        (self.session.phase == Phase::Stopped).then_some(&self.rest.reason)
    }

    /// Whether the client is live, every change of queries has been answered, and no query is
    /// suspended.
    pub fn is_synced(&self) -> bool {
        self.status() == Status::Live
            && self.pending_query_changes() == 0
            && self.suspended_queries().next().is_none()
    }

    /// Changes of queries that have no answer yet.
    pub fn pending_query_changes(&self) -> usize {
        self.rest.queries.pending_changes()
    }

    pub fn nodes(&self) -> &[String] {
        &self.rest.nodes
    }

    /// The position in [`Client::nodes`] of the node that it is on, or will try next.
    pub fn node(&self) -> usize {
        self.rest.dialer.node
    }

    /// Whether the last connection ended by its node's fault before it was live.
    #[cfg(feature = "net")]
    pub(crate) fn was_turned_away(&self) -> bool {
        self.rest.dialer.was_turned_away
    }

    /// Known from the first welcome on.
    pub fn identity(&self) -> Option<Identity> {
        self.rest.identity
    }

    pub fn world(&self) -> Option<WorldId> {
        Some(self.rest.calls.stream.id()?.0)
    }

    pub fn stream(&self) -> Option<StreamId> {
        Some(self.rest.calls.stream.id()?.1)
    }

    /// The world's time at `now`, once one has welcomed the client.
    pub fn server_time(&self, now: Moment) -> Option<Timestamp> {
        self.rest.clock.time(now)
    }

    /// The latest that was measured to this node.
    pub fn round_trip(&self) -> Option<Duration> {
        self.rest.clock.round_trip()
    }

    /// The tables and calls that this identity may know of. Read it once the client is live.
    pub fn schema(&self) -> Option<&Schema> {
        Some(&self.rest.catalog.as_ref()?.schema)
    }

    /// The token to come back with. A guest gets a fresh one with each [`Event::Connected`].
    pub fn token(&self) -> &str {
        &self.rest.token
    }

    /// Sets the token for later connections. A call runs only as the player whose token the client
    /// had when it was made. So if this one is another player's, the client asks nothing more as
    /// the last one, and connects again once the sent calls have finished. Unsent ones are cancelled.
    pub fn set_token(&mut self, token: impl Into<String>) {
        let token = token.into();
        if !is_same_player(&token, &self.rest.token) {
            self.rest.calls.switch_player();
            (self.session.has_work, self.session.is_cache_stale) = (true, true);
        }
        if token != self.rest.token {
            self.rest.token_is_new = true;
            self.rest.renewal.stop_waiting();
        }
        self.rest.token = token;
    }

    /// Payload bytes from all connections.
    pub fn bytes_received(&self) -> u64 {
        self.session.bytes_received
    }

    /// Adds a query. Its rows arrive in an update whose cause has the ticket.
    pub fn subscribe(&mut self, query: impl Into<Query>) -> Result<(QueryId, Ticket), Error> {
        let id = self.unused_query_id();
        Ok((id, self.replace_query(id, query)?))
    }

    /// Only the rows that enter or leave are sent. While the client is not live, the last
    /// replacement of a query takes the place of earlier ones, and its answer is theirs too.
    pub fn replace_query(&mut self, id: QueryId, query: impl Into<Query>) -> Result<Ticket, Error> {
        let set = vec![(id, query.into())];
        self.change_queries(QueryChange {
            drop: Vec::new(),
            set,
        })
    }

    pub fn unsubscribe(&mut self, id: QueryId) -> Result<Ticket, Error> {
        self.change_queries(QueryChange {
            drop: vec![id],
            set: Vec::new(),
        })
    }

    /// Adds, replaces and drops queries in one step, whole or not at all.
    pub fn change_queries(&mut self, change: QueryChange) -> Result<Ticket, Error> {
        let ticket = self.next_ticket();
        let must_wait = self.session.phase != Phase::Live;
        self.rest.queries.push(ticket, change, must_wait)?;
        Ok(ticket)
    }

    /// This id, and all above it, have not been used.
    pub fn unused_query_id(&self) -> QueryId {
        self.rest.queries.unused_id()
    }

    /// The queries whose rows the cache holds now.
    pub fn queries(&self) -> impl Iterator<Item = (QueryId, &Query)> {
        self.rest.queries.served()
    }

    /// The queries that cannot be served for now, and why. Each is tried again until it can be, or
    /// until it is dropped or replaced.
    pub fn suspended_queries(&self) -> impl Iterator<Item = (QueryId, &QueryError)> {
        self.rest.queries.suspended()
    }

    /// Runs a query once, and leaves the cache alone. [`Event::Rows`] answers.
    pub fn query(&mut self, query: impl Into<Query>) -> Result<Ticket, Error> {
        let query = query.into();
        check_depth(None, &query)?;
        Error::check_size("the query", query.to_bytes().len(), QUERIES_BYTES_MAX)?;
        let ticket = self.next_ticket();
        let question = ClientMessage::Query {
            ticket: ticket.0 as u32,
            query,
        };
        self.rest.questions.push(ticket, question);
        Ok(ticket)
    }

    /// Asks about any request of this identity. [`Event::Found`] answers.
    pub fn lookup(&mut self, request: RequestId) -> Ticket {
        let ticket = self.next_ticket();
        self.rest
            .questions
            .push(ticket, ClientMessage::Lookup(request));
        ticket
    }

    /// Calls run in the order that they are made, each at most once. [`Event::Finished`] answers.
    pub fn call<C: Call + 'static>(&mut self, call: &C) -> Result<Ticket, Error> {
        self.call_labelled(call, 0)
    }

    /// `label` comes back with the outcome, also after a save and a restart.
    pub fn call_labelled<C: Call + 'static>(
        &mut self,
        call: &C,
        label: u64,
    ) -> Result<Ticket, Error> {
        self.push_call(Target::of::<C>(), call.to_bytes(), label)
    }

    /// As [`Client::call`], but the world refuses the call if it cannot run it within `patience`.
    /// [`Refusal::is_expired`](worldkeep_schema::Refusal::is_expired) tells that.
    pub fn call_within<C: Call + 'static>(
        &mut self,
        call: &C,
        patience: Duration,
    ) -> Result<Ticket, Error> {
        let ticket = self.call(call)?;
        self.expire_within(ticket, patience);
        Ok(ticket)
    }

    /// A call that is described at run time, as in the bindings of another language, with its encoded
    /// arguments. `patience` is as in [`Client::call_within`].
    pub fn call_described(
        &mut self,
        call: &Arc<CallDef>,
        arguments: Vec<u8>,
        label: u64,
        patience: Option<Duration>,
    ) -> Result<Ticket, Error> {
        (call.arguments_type().check(&arguments)).map_err(|error| Error::BadArguments {
            call: call.name.clone(),
            problem: error.to_string(),
        })?;
        let ticket = self.push_call(Target::described(call.clone()), arguments, label)?;
        patience.inspect(|&patience| self.expire_within(ticket, patience));
        Ok(ticket)
    }

    /// For the simulator, whose calls have labels too.
    #[doc(hidden)]
    pub fn expire_within(&mut self, ticket: Ticket, patience: Duration) {
        let now = self.exact_time(self.now());
        self.rest.clock.expect_deadline();
        let expiry = Expiry {
            at_latest: self.rest.clock.latest(now, now + patience),
            deadline: Some(now + patience),
        };
        self.rest.calls.pending.expire(ticket, expiry);
    }

    /// As [`Client::call_within`], with a time on the nodes' clock.
    pub fn call_until<C: Call + 'static>(
        &mut self,
        call: &C,
        expires: Timestamp,
    ) -> Result<Ticket, Error> {
        let ticket = self.call(call)?;
        self.rest
            .calls
            .pending
            .expire(ticket, Expiry::at(expires, 0));
        Ok(ticket)
    }

    /// Says what a call is expected to do, for [`Client::predicted`] to show until its outcome comes.
    /// Returns false if it has finished already.
    pub fn predict(
        &mut self,
        call: Ticket,
        prediction: impl Fn(&mut Predicted<'_>) + Send + 'static,
    ) -> bool {
        self.rest.calls.pending.predict(call, Box::new(prediction))
    }

    /// The cache as it will be if the pending calls do what is predicted. This runs their predictions,
    /// in order, so ask once a frame.
    pub fn predicted(&self) -> Predicted<'_> {
        let mut rows = Predicted::new(&self.cache);
        (self.rest.calls.pending.predictions()).for_each(|prediction| prediction(&mut rows));
        rows
    }

    /// A call by name, with a value for each parameter. It needs [`Client::schema`].
    pub fn call_dynamic(&mut self, name: &str, arguments: Vec<Value>) -> Result<Ticket, Error> {
        let call = self.schema().and_then(|schema| schema.call_named(name));
        let call = call.ok_or_else(|| Error::UnknownCall(name.into()))?;
        let mut encoded = Vec::new();
        let written = Value::Struct(arguments).write(&call.arguments_type(), &mut encoded);
        written.map_err(|mismatch| Error::BadArguments {
            call: name.into(),
            problem: mismatch.to_string(),
        })?;
        let version = (call.id, call.value.clone(), call.error.clone());
        let target = Target::named(name.into(), call.signature(), Some(version));
        self.push_call(target, encoded, 0)
    }

    /// For administrators. It ends as a call does, with the report as its value.
    pub fn publish(&mut self, publish: Publish) -> Result<Ticket, Error> {
        self.publish_with_consent(publish, Vec::new())
    }

    /// `consent` has the names of the losses that are agreed to, which a plan gives in its last line.
    pub fn publish_with_consent(
        &mut self,
        publish: Publish,
        consent: Vec<String>,
    ) -> Result<Ticket, Error> {
        Error::check_size("the module", publish.module.len(), MODULE_BYTES_MAX)?;
        let action = Action::Publish(worldkeep_protocol::Publish {
            module: publish.module,
            dry_run: publish.dry_run,
            consent,
            only_after: None,
        });
        self.push_request(Work::Publish(Some(Box::new(action))), 0)
    }

    /// For administrators: gives whole tables new contents, in one transaction.
    pub fn replace_tables(
        &mut self,
        tables: worldkeep_protocol::Replacement,
    ) -> Result<Ticket, Error> {
        let bytes = tables.tables.iter().map(|table| table.rows.len()).sum();
        Error::check_size(
            "the rows",
            bytes,
            worldkeep_protocol::Replacement::BYTES_MAX,
        )?;
        let action = Action::Replace(Box::new(tables));
        self.push_request(Work::Publish(Some(Box::new(action))), 0)
    }

    fn push_call(
        &mut self,
        target: Target,
        arguments: Vec<u8>,
        label: u64,
    ) -> Result<Ticket, Error> {
        Error::check_size("the arguments", arguments.len(), ARGUMENT_BYTES_MAX)?;
        self.push_request(Work::Call { target, arguments }, label)
    }

    fn push_request(&mut self, work: Work, label: u64) -> Result<Ticket, Error> {
        if let Some(reason) = self.stop_reason() {
            return Err(Error::Stopped(reason.clone()));
        }
        if self.pending_calls() >= self.rest.pending_calls_max {
            return Err(Error::Backlog(self.pending_calls()));
        }
        let ticket = self.next_ticket();
        self.rest
            .calls
            .push(ticket, label, work, self.rest.catalog.as_deref());
        Ok(ticket)
    }

    /// Calls that have no outcome yet.
    pub fn pending_calls(&self) -> usize {
        self.rest.calls.pending.len()
    }

    /// Whether this is a call that has no outcome yet.
    pub fn is_pending(&self, ticket: Ticket) -> bool {
        self.rest.calls.pending.is_pending(ticket)
    }

    /// A pending call's ID. Calls get theirs at once, or when the client is welcomed on a stream
    /// or its node's limit on calls is lifted.
    pub fn request_id(&self, ticket: Ticket) -> Option<RequestId> {
        self.rest
            .calls
            .pending
            .request_id(ticket, &self.rest.calls.stream)
    }

    /// Stops a pending call from being sent, or sent again. It still finishes: as
    /// `Refusal::Cancelled`, or with its real outcome if a copy got through. Returns false if it
    /// has finished already.
    pub fn cancel(&mut self, ticket: Ticket) -> bool {
        self.rest.calls.pending.cancel(ticket)
    }

    /// What [`Config::saved`] needs to settle the pending calls in another process. It is never
    /// `None`. A call that has no [`Client::request_id`] yet finishes there as unknown.
    pub fn save(&self) -> Option<Saved> {
        Some(
            self.rest
                .calls
                .save(self.now(), &self.rest.clock, self.history_mark()),
        )
    }

    /// The latest time that the driver has told.
    fn now(&self) -> Moment {
        self.rest.used_at.max(self.session.heard_at)
    }

    /// The time that a driver tells is as old as its poll, which handlers may have made long.
    fn exact_time(&self, told: Moment) -> Moment {
        (self.rest.system_clock).map_or(told, |(moment, at)| told.max(moment + at.elapsed()))
    }

    #[cfg(feature = "net")]
    pub(crate) fn use_system_clock(&mut self, now: Moment, instant: Instant) {
        self.rest.system_clock = Some((now, instant));
    }

    #[cfg(feature = "net")]
    pub(crate) fn may_have_slept(&mut self, time: Duration) {
        self.rest.clock.may_have_slept(time);
        self.session.has_work = true;
    }

    pub(crate) fn unseen(&mut self) -> &mut Unseen {
        &mut self.rest.calls.kept.unseen
    }

    #[cfg(any(test, feature = "net"))]
    pub(crate) fn calls_mut(&mut self) -> &mut Calls {
        &mut self.rest.calls
    }

    fn history_mark(&self) -> Option<HistoryMark> {
        self.rest.history.map(|mark| HistoryMark {
            offset: mark.offset.max(self.cache.offset),
            ..mark
        })
    }

    fn enter_term(&mut self, term: u64) {
        let offset = self.rest.history.map_or(Offset(0), |mark| mark.offset);
        self.rest.history = Some(HistoryMark { term, offset });
    }

    /// With [`Config::manual_acknowledge`], lets the world forget the outcomes reported so far.
    /// A stream stalls at 256 requests that are not acknowledged.
    pub fn acknowledge(&mut self) {
        let now = self.now();
        self.rest
            .calls
            .kept
            .acknowledge(now, &self.rest.calls.stream);
        self.session.has_work = true;
    }

    /// For a handler that only passes the outcome at hand on, as an engine's plugin does. The outcome
    /// then stays in saves until the game [takes](QueuedOutcome::take) it.
    pub fn queue_outcome(&mut self, call: &Finished) -> QueuedOutcome {
        self.rest.calls.kept.unseen.queue_outcome(call)
    }

    /// For a listener that records outcomes. Later saves lack this finished call, and the next
    /// acknowledgement covers it, although no poll's handler has had it.
    pub fn take_outcome(&mut self, call: Ticket) {
        self.unseen().hand_over(call);
    }

    fn next_ticket(&mut self) -> Ticket {
        self.session.has_work = true;
        self.rest.last_ticket += 1;
        Ticket(self.rest.last_ticket)
    }
}
