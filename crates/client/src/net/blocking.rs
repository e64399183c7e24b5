//! One client whose requests wait for their answers.
//!
//! It has no thread of its own: the cache moves only inside its methods. A connection that is left
//! alone is dropped by its node in time, and comes back by itself when it is next used.
//!
//! What happens while a request waits is kept for the next poll, so its handler sees every step.

use super::{ClientId, Pool, SocketOptions, Waker};
use crate::held_events::{FINISHED_MAX, HeldEvents};
use crate::{
    Cache, CallError, Cause, Client, Config, Error, Event, Finished, Handler, LookedUp, Publish,
    QueryRows, Status, Ticket,
};
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::{Duration, Instant};
use worldkeep_protocol::{Query, QueryChange, QueryId};
use worldkeep_schema::{Call, Offset, RequestId, Schema, StreamId, Timestamp, Value};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// After so long without a poll, a call first takes in what has come.
const PAUSE: Duration = Duration::from_millis(20);
/// So many waiting bytes may have filled the socket.
const BACKLOG_BYTES: u64 = 16 << 10;

type Listener = Box<dyn FnMut(&mut Client, &Event<'_>) + Send>;

trait PoolHandler: FnMut(ClientId, &mut Client, Event<'_>) {}

impl<F: FnMut(ClientId, &mut Client, Event<'_>)> PoolHandler for F {}

pub struct Connection {
    pool: Pool,
    id: ClientId,
    timeout: Duration,
    polled_at: Instant,
    listener: Option<Listener>,
    /// Why the client is offline, if it is.
    last_failure: Option<String>,
    held: HeldEvents,
    /// A handler's panic cut the last delivery of `held` short, and the poll with it.
    was_cut_short: bool,
    /// The latest calls to have finished, unless [`Connection::wait`] has returned them.
    finished: BTreeMap<Ticket, Finished>,
}

impl Connection {
    /// Tries the nodes for up to 10 s.
    pub fn connect(config: Config) -> Result<Self, Error> {
        Self::connect_with(config, SocketOptions::default(), DEFAULT_TIMEOUT)
    }

    /// `timeout` also holds for each later request.
    pub fn connect_with(
        config: Config,
        options: SocketOptions,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let mut connection = Self::start(Client::new(config), options, timeout)?;
        connection.wait_until(|client| client.status() == Status::Live)?;
        Ok(connection)
    }

    /// Does not wait, so that a listener can be set before the first event.
    pub fn start(client: Client, options: SocketOptions, timeout: Duration) -> Result<Self, Error> {
        let mut pool = Pool::new()?;
        Ok(Connection {
            id: pool.add(client, options)?,
            pool,
            timeout,
            polled_at: Instant::now(),
            listener: None,
            last_failure: None,
            held: HeldEvents::default(),
            was_cut_short: false,
            finished: BTreeMap::new(),
        })
    }

    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Sees every event as it happens, even while a request waits.
    pub fn on_event(&mut self, listener: impl FnMut(&mut Client, &Event<'_>) + Send + 'static) {
        self.listener = Some(Box::new(listener));
    }

    /// Says that the program polls, as its first poll does too. An outcome that the listener hears
    /// while a request waits then stays in saves until a poll's handler has had it.
    pub fn expect_polls(&mut self) {
        self.client_mut().unseen().await_poll(true);
    }

    pub fn client(&self) -> &Client {
        self.pool.client(self.id)
    }

    /// For requests that should not wait.
    pub fn client_mut(&mut self) -> &mut Client {
        self.pool.client_mut(self.id)
    }

    /// What the nodes' clock shows now, once one has welcomed the client.
    pub fn server_time(&self) -> Option<Timestamp> {
        self.pool.server_time(self.id)
    }

    pub fn cache(&self) -> &Cache {
        self.client().cache()
    }

    pub fn schema(&self) -> Option<&Schema> {
        self.client().schema()
    }

    /// Makes [`Connection::poll`] return, from another thread.
    pub fn waker(&self) -> Waker {
        self.pool.waker()
    }

    /// Returns once the query's rows are in the cache. After an error there is no subscription.
    pub fn subscribe(&mut self, query: impl Into<Query>) -> Result<QueryId, Error> {
        let (id, ticket) = self.client_mut().subscribe(query)?;
        let answer = self.wait_for_queries(ticket);
        // It would otherwise take effect later, under an ID that the program was never given.
        if !matches!(answer, Ok(_) | Err(Error::Query(_))) {
            self.client_mut().unsubscribe(id)?;
        }
        answer.map(|_| id)
    }

    pub fn unsubscribe(&mut self, id: QueryId) -> Result<Offset, Error> {
        let ticket = self.client_mut().unsubscribe(id)?;
        self.wait_for_queries(ticket)
    }

    /// Returns the offset at which the change took effect.
    pub fn change_queries(&mut self, change: QueryChange) -> Result<Offset, Error> {
        let ticket = self.client_mut().change_queries(change)?;
        self.wait_for_queries(ticket)
    }

    fn wait_for_queries(&mut self, ours: Ticket) -> Result<Offset, Error> {
        self.wait_for(|event| match event {
            Event::Update(update) if update.cause == Cause::Queries(ours) => {
                Some(Ok(update.offset))
            }
            Event::QueryRefused { ticket, error } if *ticket == Some(ours) => {
                Some(Err(Error::Query((*error).clone())))
            }
            _ => None,
        })?
    }

    pub fn query(&mut self, query: impl Into<Query>) -> Result<QueryRows, Error> {
        let ours = self.client_mut().query(query)?;
        Ok(self.wait_for(|event| match event {
            Event::Rows { ticket, rows } if *ticket == ours => Some((*rows).clone()),
            _ => None,
        })??)
    }

    /// [`LookedUp::result`] reads what it finds.
    pub fn lookup(&mut self, request: RequestId) -> Result<LookedUp, Error> {
        let ours = self.client_mut().lookup(request);
        self.wait_for(|event| match event {
            Event::Found { ticket, found } if *ticket == ours => Some((*found).clone()),
            _ => None,
        })
    }

    /// When it returns a value, the cache shows the call's changes.
    pub fn call<C: Call + 'static>(&mut self, call: &C) -> Result<C::Value, CallError<C::Error>> {
        self.catch_up()?;
        let ticket = self.client_mut().call(call)?;
        self.wait_or_cancel(ticket)?.result::<C>()
    }

    pub fn call_dynamic(&mut self, name: &str, arguments: Vec<Value>) -> Result<Finished, Error> {
        self.catch_up()?;
        let ticket = self.client_mut().call_dynamic(name, arguments)?;
        self.wait_or_cancel(ticket)
    }

    /// A new schema may have come during a pause, and a call by the old one could be refused as unknown.
    fn catch_up(&mut self) -> Result<(), Error> {
        if self.polled_at.elapsed() < PAUSE {
            return Ok(());
        }
        let before = self.client().bytes_received();
        self.holding(|_| false, |this, hold| this.poll_pool(Duration::ZERO, hold))?;
        if self.client().bytes_received() > before + BACKLOG_BYTES {
            // Its answer comes behind all that the node still holds.
            self.lookup(RequestId {
                stream: StreamId(0),
                sequence: 0,
            })
            .map_err(|error| match error {
                Error::TimedOut(last_failure) => Error::NotMade(last_failure),
                error => error,
            })?;
        }
        Ok(())
    }

    /// Returns the publish's report.
    pub fn publish(&mut self, publish: Publish) -> Result<String, CallError<String>> {
        self.publish_with_consent(publish, Vec::new())
    }

    /// As [`Client::publish_with_consent`].
    pub fn publish_with_consent(
        &mut self,
        publish: Publish,
        consent: Vec<String>,
    ) -> Result<String, CallError<String>> {
        let ticket = self.client_mut().publish_with_consent(publish, consent)?;
        self.wait_or_cancel(ticket)?.decode()
    }

    /// A call that is reported as stopped must not run once the program has reconnected.
    fn wait_or_cancel(&mut self, ticket: Ticket) -> Result<Finished, Error> {
        self.wait(ticket).inspect_err(|error| {
            if matches!(error, Error::Stopped(_)) {
                self.client_mut().cancel(ticket);
            }
        })
    }

    /// Returns a call's outcome, whether it has come already or not. After a timeout the call
    /// stays pending, and can be waited for again or cancelled.
    pub fn wait(&mut self, ticket: Ticket) -> Result<Finished, Error> {
        if let Some(finished) = self.finished.remove(&ticket) {
            self.held.withdraw(ticket);
            self.client_mut().unseen().hand_over(ticket);
            return Ok(finished);
        }
        if !self.client().is_pending(ticket) && !self.client().holds_outcome(ticket) {
            return Err(Error::UnknownTicket);
        }
        let finished = self.wait_for(|event| match event {
            Event::Finished(finished) if finished.ticket == ticket => Some((*finished).clone()),
            _ => None,
        })?;
        self.finished.remove(&ticket);
        self.client_mut().unseen().hand_over(ticket);
        Ok(finished)
    }

    /// Follows the world until `done` holds, or the timeout passes.
    pub fn wait_until(&mut self, mut done: impl FnMut(&Client) -> bool) -> Result<(), Error> {
        let started = Instant::now();
        while !done(self.client()) {
            self.poll_and_hold(started, |_| false)?;
        }
        Ok(())
    }

    fn wait_for<T>(&mut self, mut pick: impl FnMut(&Event<'_>) -> Option<T>) -> Result<T, Error> {
        let started = Instant::now();
        let mut picked = None;
        loop {
            self.poll_and_hold(started, |event| {
                let answer = pick(event).map(|answer| picked = Some(answer));
                // An update is more than the answer, so the next poll gets it too.
                answer.is_some() && !matches!(event, Event::Update(_))
            })?;
            if let Some(picked) = picked {
                return Ok(picked);
            }
        }
    }

    /// One round of waiting. The events that `take` does not take are kept for the next poll.
    fn poll_and_hold(
        &mut self,
        started: Instant,
        take: impl FnMut(&Event<'_>) -> bool,
    ) -> Result<(), Error> {
        let left = self.time_left(started)?;
        self.holding(take, |this, hold| this.poll_pool(left, hold))
    }

    /// Gives `run` a handler that keeps the events which `take` does not take.
    fn holding(
        &mut self,
        mut take: impl FnMut(&Event<'_>) -> bool,
        run: impl FnOnce(&mut Self, &mut dyn FnMut(&mut Client, Event<'_>)) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut held = std::mem::take(&mut self.held);
        self.client_mut().unseen().withhold_outcomes(true);
        let mut hold = |client: &mut Client, event: Event<'_>| {
            if !take(&event) {
                held.push(client, event);
            }
        };
        let polled = catch_unwind(AssertUnwindSafe(|| run(self, &mut hold)));
        self.client_mut().unseen().withhold_outcomes(false);
        self.held = held;
        polled.unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn time_left(&mut self, started: Instant) -> Result<Duration, Error> {
        self.timeout.checked_sub(started.elapsed()).ok_or_else(|| {
            let is_full = self.client_mut().unseen().fills_the_stream();
            let advice = is_full.then(|| {
                "calls wait until earlier outcomes are taken; poll, or have the listener call `take_outcome`".into()
            });
            Error::TimedOut(self.last_failure.clone().or(advice))
        })
    }

    /// Waits up to `timeout` for anything to happen, and handles one round of it. Events that came
    /// while a request waited go first. Fails if there are none, and the client had stopped.
    pub fn poll(
        &mut self,
        mut timeout: Duration,
        mut handler: impl FnMut(&mut Client, Event<'_>),
    ) -> Result<(), Error> {
        self.expect_polls();
        if !self.held.is_empty() {
            self.deliver_held(Duration::MAX, &mut handler);
            if self.client().status() == Status::Stopped {
                return Ok(());
            }
            timeout = Duration::ZERO;
        }
        self.poll_pool(timeout, handler)
    }

    /// For a game loop: see [`Pool::poll_within`].
    pub fn poll_within(
        &mut self,
        mut budget: Duration,
        mut handler: impl FnMut(&mut Client, Event<'_>),
    ) -> Result<bool, Error> {
        self.expect_polls();
        if !self.held.is_empty() {
            budget = self.deliver_held(budget, &mut handler);
            if !self.held.is_empty() || self.client().status() == Status::Stopped {
                return Ok(!self.held.is_empty());
            }
        }
        let (pool, handler) = self.prepare(handler)?;
        Ok(pool.poll_within(budget, handler)?)
    }

    /// Sends what has been asked of the client, and does not wait. A game loop calls it at the end
    /// of a frame, so that its calls need not wait for the next. It applies no updates, but
    /// `handler` may hear of a lost connection or a refused call.
    pub fn flush(&mut self, handler: impl FnMut(&mut Client, Event<'_>)) -> Result<(), Error> {
        if !self.held.is_empty() {
            // New events must come after those. It fails only if the client has stopped, which they say.
            _ = self.holding(|_| false, |this, hold| this.flush_pool(hold));
            return Ok(());
        }
        self.flush_pool(handler)
    }

    fn flush_pool(&mut self, handler: impl FnMut(&mut Client, Event<'_>)) -> Result<(), Error> {
        let (pool, handler) = self.prepare(handler)?;
        pool.flush(handler);
        Ok(())
    }

    /// Delivers at least one event, and returns what is left of `budget`.
    fn deliver_held(&mut self, budget: Duration, handler: &mut impl Handler) -> Duration {
        let started = Instant::now();
        if std::mem::take(&mut self.was_cut_short) {
            // This one may be cut short too, so send first. It fails only if the client has
            // stopped, which the events will say.
            _ = self.holding(|_| false, |this, hold| this.flush_pool(hold));
        }
        loop {
            self.was_cut_short = true;
            self.held.deliver(self.pool.client_mut(self.id), handler);
            self.was_cut_short = false;
            let left = budget.saturating_sub(started.elapsed());
            if self.held.is_empty() || left.is_zero() {
                return left;
            }
        }
    }

    fn poll_pool(
        &mut self,
        timeout: Duration,
        handler: impl FnMut(&mut Client, Event<'_>),
    ) -> Result<(), Error> {
        let (pool, handler) = self.prepare(handler)?;
        Ok(pool.poll(timeout, handler)?)
    }

    /// Puts the listener ahead of `handler`.
    fn prepare(
        &mut self,
        mut handler: impl FnMut(&mut Client, Event<'_>),
    ) -> Result<(&mut Pool, impl PoolHandler), Error> {
        if let Some(reason) = self.client().stop_reason()
            && !self.client().is_interrupted()
        {
            return Err(Error::Stopped(reason.clone()));
        }
        self.polled_at = Instant::now();
        let (last_failure, listener) = (&mut self.last_failure, &mut self.listener);
        let finished = &mut self.finished;
        Ok((
            &mut self.pool,
            move |_, client: &mut Client, event: Event<'_>| {
                match &event {
                    Event::Connected { .. } => *last_failure = None,
                    Event::Disconnected { node, reason } => {
                        *last_failure = Some(format!("{}: {reason}", client.nodes()[*node]));
                    }
                    Event::Finished(call) => {
                        finished.insert(call.ticket, Finished::clone(call));
                        if finished.len() > FINISHED_MAX {
                            finished.pop_first();
                        }
                    }
                    _ => {}
                }
                let listened = listener
                    .as_mut()
                    .map_or(Ok(()), |it| tell(it, client, &event));
                handler(client, event);
                listened.unwrap_or_else(|panic| resume_unwind(panic));
            },
        ))
    }

    /// Logs out, and waits for the node to have heard it. Dropping the connection only sends it.
    pub fn close(mut self) -> Result<(), Error> {
        self.client_mut().close();
        self.wait_until(|client| client.status() == Status::Stopped)
    }
}

/// A listener that saves or acknowledges on hearing an outcome is the one that records outcomes.
fn tell(
    listener: &mut Listener,
    client: &mut Client,
    event: &Event<'_>,
) -> std::thread::Result<()> {
    let mut listen =
        |client: &mut Client| catch_unwind(AssertUnwindSafe(|| listener(client, event)));
    let Event::Finished(call) = event else {
        return listen(client);
    };
    client.unseen().hearing(call.ticket);
    let awaits_poll = client.unseen().await_poll(false);
    let listened = listen(client);
    client.unseen().await_poll(awaits_poll);
    listened
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.client_mut().close();
        // Nobody will be here to repeat a lost datagram.
        self.pool.flush_reliably(self.id);
    }
}
