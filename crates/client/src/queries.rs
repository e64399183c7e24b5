//! The client's subscriptions, and its other questions. Whatever a connection leaves unanswered
//! is asked again on the next one.

use crate::{Error, Reason, Ticket};
use std::collections::{BTreeMap, VecDeque};
use worldkeep_protocol::{ClientMessage, MESSAGE_BYTES_MAX, Query, QueryChange, QueryId};
use worldkeep_schema::Codec;

/// All queries must fit in one Hello, beside a token.
pub(crate) const QUERY_BYTES_MAX: usize = MESSAGE_BYTES_MAX - (32 << 10);

/// A node lets 1,024 changes and questions wait for their answers. Each kind gets half.
const UNANSWERED_MAX: usize = 512;

#[derive(Default)]
pub(crate) struct Queries {
    /// Those whose rows are in the cache.
    standing: BTreeMap<QueryId, Query>,
    changes: VecDeque<(Ticket, QueryChange)>,
    /// How many of `changes` this connection has been told of.
    sent: usize,
    /// How many of them went in its Hello, to be answered by its first snapshot.
    in_hello: usize,
    /// A bad query in a Hello closes the connection, so the next Hello leaves changes out and
    /// they get an ordinary refusal.
    hello_refused: bool,
    next_id: u32,
}

impl Queries {
    pub fn unused_id(&self) -> QueryId {
        QueryId(self.next_id)
    }

    pub fn standing(&self) -> impl Iterator<Item = (QueryId, &Query)> {
        self.standing.iter().map(|(id, query)| (*id, query))
    }

    pub fn is_settled(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn push(&mut self, ticket: Ticket, change: QueryChange) -> Result<(), Error> {
        let own_bytes = change.to_bytes().len();
        let ids = change.set.iter().map(|(id, _)| id.0.wrapping_add(1));
        self.next_id = ids.fold(self.next_id, u32::max);
        self.changes.push_back((ticket, change));
        let mut all = Vec::new();
        (self.after(self.changes.len()).values()).for_each(|query| query.encode(&mut all));
        Error::check_size("the queries", all.len().max(own_bytes), QUERY_BYTES_MAX).inspect_err(
            |_| {
                self.changes.pop_back();
            },
        )
    }

    /// The queries as they will be once this many changes have taken effect.
    fn after(&self, changes: usize) -> BTreeMap<QueryId, &Query> {
        let mut queries: BTreeMap<_, _> = self.standing().collect();
        for (_, change) in self.changes.iter().take(changes) {
            change.drop.iter().for_each(|id| _ = queries.remove(id));
            queries.extend(change.set.iter().map(|(id, query)| (*id, query)));
        }
        queries
    }

    /// A client that needs a snapshot anyway asks for all its queries in one.
    pub fn for_hello(&mut self, resuming: bool) -> Vec<(QueryId, Query)> {
        let as_they_stand = resuming || self.hello_refused;
        self.in_hello = if as_they_stand { 0 } else { self.changes.len() };
        self.sent = self.in_hello;
        let queries = self.after(self.in_hello).into_iter();
        queries.map(|(id, query)| (id, query.clone())).collect()
    }

    pub fn next_change(&mut self) -> Option<QueryChange> {
        let (_, change) = self
            .changes
            .get(self.sent)
            .filter(|_| self.sent < UNANSWERED_MAX)?;
        self.sent += 1;
        Some(change.clone())
    }

    /// Returns the tickets of the changes that came into effect with a snapshot.
    pub fn snapshot_applied(&mut self) -> Vec<Ticket> {
        self.hello_refused = false;
        let in_hello = std::mem::take(&mut self.in_hello);
        (0..in_hello)
            .filter_map(|_| self.answer(true).ok())
            .collect()
    }

    pub fn expect_answer(&self) -> Result<(), Reason> {
        match self.sent > self.in_hello {
            true => Ok(()),
            false => Err(Reason::Protocol("an answer to no change of queries".into())),
        }
    }

    /// Settles the oldest change.
    pub fn answer(&mut self, applied: bool) -> Result<Ticket, Reason> {
        self.expect_answer()?;
        self.sent -= 1;
        let (ticket, change) = self.changes.pop_front().expect("a change was sent");
        if applied {
            change
                .drop
                .iter()
                .for_each(|id| _ = self.standing.remove(id));
            self.standing.extend(change.set);
        }
        Ok(ticket)
    }

    /// After a bad query has closed the connection: whether leaving changes out of the Hello may
    /// be the cure.
    pub fn blame_hello(&mut self) -> bool {
        self.hello_refused |= self.in_hello > 0;
        self.in_hello > 0
    }

    pub fn drop_standing(&mut self, id: QueryId) -> bool {
        self.standing.remove(&id).is_some()
    }
}

/// One-off queries and look-ups that have no answer yet.
#[derive(Default)]
pub(crate) struct Questions {
    open: VecDeque<(Ticket, ClientMessage)>,
    sent: usize,
}

impl Questions {
    pub fn push(&mut self, ticket: Ticket, question: ClientMessage) {
        self.open.push_back((ticket, question));
    }

    pub fn ask_again(&mut self) {
        self.sent = 0;
    }

    pub fn next(&mut self) -> Option<ClientMessage> {
        let (_, question) = self
            .open
            .get(self.sent)
            .filter(|_| self.sent < UNANSWERED_MAX)?;
        self.sent += 1;
        Some(question.clone())
    }

    pub fn answer(&mut self, is_it: impl Fn(&ClientMessage) -> bool) -> Result<Ticket, Reason> {
        let mut sent = self.open.iter().take(self.sent);
        let position = sent.position(|(_, question)| is_it(question));
        let (ticket, _) = (position.and_then(|at| self.open.remove(at)))
            .ok_or_else(|| Reason::Protocol("an answer to no question".into()))?;
        self.sent -= 1;
        Ok(ticket)
    }
}
