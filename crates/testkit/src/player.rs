//! One session, with the cache that a real client would have.

use crate::stage::Seat;
use crate::tokens::identity_of;
use crate::{Predicted, Query, QueryError, QueryId, Refusal, TestWorld};
use std::cell::RefMut;
use std::marker::PhantomData;
use std::time::Duration;
use worldkeep_client::{self as client, Client, DynamicRow, Finished, QueryRows, Status, Ticket};
use worldkeep_schema::{Call, Identity, Row};

/// Why a call returned no value. In each case nothing changed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CallError<E> {
    /// The call returned this error.
    #[error("rejected: {0:?}")]
    Rejected(E),
    /// It panicked or passed a limit.
    #[error("failed: {0}")]
    Failed(String),
    /// It never ran.
    #[error("refused: {0}")]
    Refused(Refusal),
}

/// A session in a [`TestWorld`]. Methods that ask the world something panic while it is offline.
#[derive(Clone, Copy)]
pub struct TestPlayer<'w> {
    pub(crate) world: &'w TestWorld,
    pub(crate) seat: usize,
}

impl<'w> TestPlayer<'w> {
    pub(crate) fn new(world: &'w TestWorld, seat: usize) -> Self {
        TestPlayer { world, seat }
    }

    pub fn identity(&self) -> Identity {
        identity_of(self.seat().client.token())
    }

    /// The reason with which the game has ended this session, if it has.
    pub fn denial(&self) -> Option<String> {
        match self.seat().client.stop_reason()? {
            client::Reason::Node(client::CloseReason::Denied(reason)) => Some(reason.clone()),
            _ => None,
        }
    }

    #[track_caller]
    pub fn call<C: Call + 'static>(&self, call: C) -> Result<C::Value, CallError<C::Error>> {
        result_of::<C>(&self.request(|client| client.call(&call)))
    }

    /// Makes a call that stays on its way until [`SentCall::arrive`], as in a stall of the network.
    /// Whatever else this player asks brings it in too, since it keeps its place.
    #[track_caller]
    pub fn send<C: Call + 'static>(&self, call: C) -> SentCall<'w, C> {
        self.hold(|client| client.call(&call))
    }

    /// As [`TestPlayer::send`], for a call that expires once the world's clock has moved on by `patience`.
    #[track_caller]
    pub fn send_within<C: Call + 'static>(&self, call: C, patience: Duration) -> SentCall<'w, C> {
        let expires = self.world.now() + patience;
        self.hold(|client| client.call_until(&call, expires))
    }

    /// As [`TestPlayer::rows`], with the predictions of the calls that are on their way.
    pub fn predicted<R: Row>(&self) -> Vec<R> {
        let mut rows = self.seat().client.predicted().rows();
        rows.sort_by_key(R::key);
        rows
    }

    #[track_caller]
    fn hold<C>(
        &self,
        make: impl FnOnce(&mut Client) -> Result<Ticket, client::Error>,
    ) -> SentCall<'w, C> {
        let ticket = self.ask(make);
        self.seat().is_stalled = true;
        SentCall {
            player: *self,
            ticket,
            call: PhantomData,
        }
    }

    /// Adds a query's rows to the cache, and keeps them up to date. Panics if it is refused.
    #[track_caller]
    pub fn subscribe(&self, query: impl Into<Query>) -> QueryId {
        match self.try_subscribe(query) {
            Ok(id) => id,
            Err(error) => panic!("the query was refused: {error}"),
        }
    }

    #[track_caller]
    pub fn try_subscribe(&self, query: impl Into<Query>) -> Result<QueryId, QueryError> {
        self.seat().inbox.refused_query = None;
        let (id, _) = self.exchange(|client| client.subscribe(query));
        self.seat().inbox.refused_query.take().map_or(Ok(id), Err)
    }

    /// As for another page of a list. Panics if it is refused.
    #[track_caller]
    pub fn replace_query(&self, id: QueryId, query: impl Into<Query>) {
        self.seat().inbox.refused_query = None;
        self.exchange(|client| client.replace_query(id, query));
        if let Some(error) = self.seat().inbox.refused_query.take() {
            panic!("the query was refused: {error}");
        }
    }

    /// The rows of a subscription to a [`Query::list`], in its order.
    #[track_caller]
    pub fn list<R: Row>(&self, query: QueryId) -> Vec<R> {
        let seat = self.seat();
        let list = seat
            .client
            .cache()
            .list(query)
            .expect("the query is no list, or is not being served");
        typed(list.dynamic_rows().into_iter().cloned().collect())
    }

    /// The value of a list that is a `COUNT(*)`.
    #[track_caller]
    pub fn count(&self, query: QueryId) -> u64 {
        let count = self
            .seat()
            .client
            .cache()
            .list(query)
            .and_then(|it| it.count());
        count.expect("the query is no count, or is not being served")
    }

    #[track_caller]
    pub fn unsubscribe(&self, query: QueryId) {
        self.exchange(|client| client.unsubscribe(query));
    }

    /// Runs a query once, as this player. The rows are in the query's order.
    #[track_caller]
    pub fn query<R: Row>(&self, query: impl Into<Query>) -> Result<Vec<R>, QueryError> {
        Ok(typed(self.dynamic_query(query.into())?))
    }

    #[track_caller]
    pub(crate) fn dynamic_query(&self, query: Query) -> Result<Vec<DynamicRow>, QueryError> {
        self.exchange(|client| client.query(query));
        let answer = self.seat().inbox.rows.take();
        Ok(answer.expect("a query is answered")?.rows)
    }

    /// The cache's rows of a table, in the order of their keys.
    #[track_caller]
    pub fn rows<R: Row>(&self) -> Vec<R> {
        let mut rows = typed(
            self.seat()
                .client
                .cache()
                .dynamic(R::TABLE)
                .cloned()
                .collect(),
        );
        rows.sort_by_key(R::key);
        rows
    }

    /// A row from the cache.
    #[track_caller]
    pub fn get<R: Row>(&self, key: &R::Key) -> Option<R> {
        self.rows().into_iter().find(|row: &R| row.key() == *key)
    }

    /// The events of one type that have arrived since the last time, in order.
    #[track_caller]
    pub fn take_events<E: Row>(&self) -> Vec<E> {
        typed(self.take_dynamic_events(E::TABLE))
    }

    pub(crate) fn take_dynamic_events(&self, table: &str) -> Vec<DynamicRow> {
        let events = &mut self.seat().inbox.events;
        (events.extract_if(.., |event| event.table() == table)).collect()
    }

    /// Ends the session at once, as logging out does.
    pub fn disconnect(&self) {
        self.seat().client.close();
        self.settle();
    }

    /// Loses the connection without a word. The session lasts through its grace period, and the
    /// cache stays as it is.
    pub fn drop_connection(&self) {
        self.world.stage.borrow_mut().cut_off(self.seat);
        self.settle();
    }

    /// Comes back with the same queries.
    pub fn reconnect(&self) {
        self.seat().is_cut_off = false;
        self.seat().client.reconnect();
        self.settle();
    }

    #[track_caller]
    pub(crate) fn request(
        &self,
        make: impl FnOnce(&mut Client) -> Result<Ticket, client::Error>,
    ) -> Finished {
        let ticket = self.ask(make);
        self.outcome_of(ticket)
    }

    #[track_caller]
    fn outcome_of(&self, ticket: Ticket) -> Finished {
        self.settle();
        let finished = self.seat().inbox.finished.remove(&ticket);
        finished.expect("a connected player's request has an outcome")
    }

    #[track_caller]
    fn exchange<T>(&self, ask: impl FnOnce(&mut Client) -> Result<T, client::Error>) -> T {
        let asked = self.ask(ask);
        self.settle();
        asked
    }

    #[track_caller]
    fn ask<T>(&self, ask: impl FnOnce(&mut Client) -> Result<T, client::Error>) -> T {
        assert!(
            self.seat().client.status() == Status::Live,
            "this player is not connected"
        );
        let asked = ask(&mut self.seat().client);
        match asked {
            Ok(value) => value,
            Err(error) => panic!("{error}"),
        }
    }

    fn settle(&self) {
        self.seat().is_stalled = false;
        self.world.stage.borrow_mut().settle();
    }

    pub(crate) fn seat(&self) -> RefMut<'w, Seat> {
        RefMut::map(self.world.stage.borrow_mut(), |stage| {
            &mut stage.seats[self.seat]
        })
    }
}

/// A call that has not reached the world yet.
#[must_use]
pub struct SentCall<'w, C> {
    player: TestPlayer<'w>,
    ticket: Ticket,
    call: PhantomData<C>,
}

impl<C: Call> SentCall<'_, C> {
    /// Says what the call is expected to do, for [`TestPlayer::predicted`].
    pub fn predict(self, prediction: impl Fn(&mut Predicted<'_>) + Send + 'static) -> Self {
        self.player.seat().client.predict(self.ticket, prediction);
        self
    }

    #[track_caller]
    pub fn arrive(self) -> Result<C::Value, CallError<C::Error>> {
        result_of::<C>(&self.player.outcome_of(self.ticket))
    }
}

#[track_caller]
fn result_of<C: Call>(finished: &Finished) -> Result<C::Value, CallError<C::Error>> {
    Err(match finished.result::<C>() {
        Ok(value) => return Ok(value),
        Err(client::CallError::Rejected(error)) => CallError::Rejected(error),
        Err(client::CallError::Failed(text)) => CallError::Failed(text),
        Err(client::CallError::Refused(refusal)) => CallError::Refused(refusal),
        Err(_) => panic!(
            "the result of `{}` is not of the type that this version has",
            C::NAME
        ),
    })
}

/// Matches columns by name, as a client that was built on these types would.
#[track_caller]
fn typed<R: Row>(rows: Vec<DynamicRow>) -> Vec<R> {
    let mut typed = Vec::new();
    // Events from either side of a publish may differ in shape.
    for alike in rows.chunk_by(|left, right| left.shape() == right.shape()) {
        let (shape, rows) = (alike[0].shape().clone(), alike.into());
        match (QueryRows {
            offset: Default::default(),
            shape,
            rows,
        })
        .decode()
        {
            Ok(rows) => typed.extend::<Vec<R>>(rows),
            Err(reason) => panic!("{reason}"),
        }
    }
    typed
}
