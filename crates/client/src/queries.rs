//! The client's subscriptions, and its other questions. Whatever a connection leaves unanswered
//! is asked again on the next one.

use crate::catalog::Catalog;
use crate::{Cause, Error, Reason, Ticket};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use worldkeep_protocol::{
    ClientMessage, Hello, QUERIES_BYTES_MAX, Query, QueryChange, QueryError, QueryErrorKind,
    QueryId, UNANSWERED_BYTES_MAX, UNANSWERED_MAX,
};
use worldkeep_schema::{Codec, Value, limits};

/// More than a value of any column has, and less than a node decodes.
const PARAMETER_DEPTH_MAX: usize = 2 * limits::TYPE_DEPTH_MAX;

/// Whether messages of these sizes may all wait at a node. Changes and questions each get half of
/// its room.
fn may_wait(sizes: impl ExactSizeIterator<Item = usize>) -> bool {
    sizes.len() <= UNANSWERED_MAX / 2 && sizes.sum::<usize>() <= UNANSWERED_BYTES_MAX / 2
}

#[derive(Default)]
pub(crate) struct Queries {
    /// Those that a node has accepted.
    standing: BTreeMap<QueryId, Query>,
    /// Those of them whose rows the cache lacks, and why.
    suspended: BTreeMap<QueryId, QueryError>,
    changes: VecDeque<PendingQuery>,
    /// How many of `changes` this connection has been told of.
    sent: usize,
    /// How many of them went in its Hello, to be answered by its first snapshot.
    in_hello: usize,
    /// A bad query in a Hello closes the connection, so the next Hello leaves changes out and
    /// they get an ordinary refusal.
    hello_refused: bool,
    /// What the node has said of the next block. It takes effect with that block.
    left_out: Vec<QueryError>,
    restored: Option<QueryId>,
    next_id: u32,
}

struct PendingQuery {
    /// Those of the changes that it took the place of, then its own.
    tickets: Vec<Ticket>,
    change: QueryChange,
    /// Of its message.
    bytes: usize,
    /// It asks for events, and a later call may have run on a connection that lost its answer.
    may_be_overtaken: bool,
    /// What it asked for on such a connection. Only the next schema may show that those are events.
    overtaken_texts: BTreeSet<String>,
    /// It went in a Hello that got no snapshot. The connect hook may have run for that one.
    was_in_lost_hello: bool,
}

impl PendingQuery {
    fn names_events_before(&self, call: Ticket, catalog: &Catalog) -> bool {
        self.tickets[0] < call
            && (self.change.set.iter())
                .any(|(_, query)| catalog.has_event_table_named_in(&query.text))
    }
}

fn named_by(change: &QueryChange) -> impl Iterator<Item = QueryId> + Clone {
    (change.drop.iter().copied()).chain(change.set.iter().map(|(id, _)| *id))
}

impl Queries {
    pub fn unused_id(&self) -> QueryId {
        QueryId(self.next_id)
    }

    /// Those whose rows are in the cache.
    pub fn served(&self) -> impl Iterator<Item = (QueryId, &Query)> {
        self.standing()
            .filter(|(id, _)| !self.suspended.contains_key(id))
    }

    pub fn suspended(&self) -> impl Iterator<Item = (QueryId, &QueryError)> {
        self.suspended.iter().map(|(id, error)| (*id, error))
    }

    fn standing(&self) -> impl Iterator<Item = (QueryId, &Query)> {
        self.standing.iter().map(|(id, query)| (*id, query))
    }

    pub fn pending_changes(&self) -> usize {
        self.changes.len()
    }

    /// A change that has to wait for a connection takes the place of one that it makes pointless.
    pub fn push(
        &mut self,
        ticket: Ticket,
        mut change: QueryChange,
        must_wait: bool,
    ) -> Result<(), Error> {
        for (id, query) in &change.set {
            check_depth(Some(*id), query)?;
            check_named(*id, query)?;
        }
        self.number_lists(&mut change.set);
        let own_bytes = change.to_bytes().len();
        Error::check_size("the queries", own_bytes, QUERIES_BYTES_MAX)?;
        let only_drops = change.set.is_empty();
        let ids = change.set.iter().map(|(id, _)| id.0.wrapping_add(1));
        self.next_id = ids.fold(self.next_id, u32::max);
        self.changes.push_back(PendingQuery {
            tickets: vec![ticket],
            change,
            bytes: 1 + own_bytes,
            may_be_overtaken: false,
            overtaken_texts: BTreeSet::new(),
            was_in_lost_hello: false,
        });
        if !only_drops && let Err(error) = self.check_size() {
            self.changes.pop_back();
            return Err(error);
        }
        if must_wait {
            self.collapse_last();
        }
        Ok(())
    }

    /// A list keeps its number, so that a replacement brings only the rows that differ. No other gets it
    /// until its drop has been answered.
    fn number_lists(&self, set: &mut [(QueryId, Query)]) {
        if set.iter().all(|(_, query)| query.list.is_none()) {
            return;
        }
        let pending = self.changes.iter().flat_map(|it| &it.change.set);
        let all = self
            .standing()
            .chain(pending.map(|(id, query)| (*id, query)));
        let numbers = BTreeMap::from_iter(all.filter_map(|(id, it)| Some((id, it.list?))));
        let taken = BTreeSet::from_iter(numbers.values());
        let mut free = (0..u16::MAX).filter(|it| !taken.contains(it));
        for (id, query) in set.iter_mut().filter(|it| it.1.list.is_some()) {
            query.list = numbers
                .get(id)
                .copied()
                .or_else(|| free.next())
                .or(Some(u16::MAX));
        }
    }

    /// As if every change is accepted. After a refusal they may be too large after all, and a node
    /// then refuses those that do not fit.
    fn check_size(&self) -> Result<(), Error> {
        let mut all = Vec::new();
        (self.after(self.changes.len()).values()).for_each(|query| query.encode(&mut all));
        Error::check_size("the queries", all.len(), QUERIES_BYTES_MAX)
    }

    /// Removes the unsent change that sets the same queries as the last one, unless a change in
    /// between drops any query, names one of these, or may count on its new columns.
    fn collapse_last(&mut self) {
        let last = self.changes.len() - 1;
        let ids = |at: usize| BTreeSet::from_iter(named_by(&self.changes[at].change));
        let own = ids(last);
        let nearest = (self.sent..=last)
            .rev()
            .take_while(|&at| self.changes[at].change.drop.is_empty())
            .find(|&at| at < last && !ids(at).is_disjoint(&own));
        if let Some(at) =
            nearest.filter(|&at| ids(at) == own && (at + 1 == last || self.keeps_columns(at)))
        {
            let earlier = self.changes.remove(at).expect("just found");
            let later = &mut self.changes[last - 1];
            later.may_be_overtaken |= earlier.may_be_overtaken;
            later.overtaken_texts.extend(earlier.overtaken_texts);
            later.was_in_lost_hello |= earlier.was_in_lost_hello;
            let own_tickets = std::mem::replace(&mut later.tickets, earlier.tickets);
            later.tickets.extend(own_tickets);
        }
    }

    /// Whether each query that this change replaces is the same from `SELECT` to `WHERE`.
    fn keeps_columns(&self, at: usize) -> bool {
        let start = |query: &Query| {
            let words = query.text.split_ascii_whitespace();
            let words = words.skip_while(|word| !word.eq_ignore_ascii_case("select"));
            let words = words.take_while(|word| !word.eq_ignore_ascii_case("where"));
            (query.list, Vec::from_iter(words).join(" "))
        };
        let before = self.after(at);
        (self.changes[at].change.set.iter())
            .all(|(id, query)| before.get(id).is_none_or(|old| start(old) == start(query)))
    }

    /// The queries as they will be once this many changes have taken effect.
    fn after(&self, changes: usize) -> BTreeMap<QueryId, &Query> {
        let mut queries: BTreeMap<_, _> = self.standing().collect();
        for PendingQuery { change, .. } in self.changes.iter().take(changes) {
            change.drop.iter().for_each(|id| _ = queries.remove(id));
            queries.extend(change.set.iter().map(|(id, query)| (*id, query)));
        }
        queries
    }

    /// The connection has ended, and all that it was told or had announced with it.
    pub fn disconnected(&mut self) {
        for pending in self.changes.iter_mut().take(self.in_hello.min(self.sent)) {
            pending.was_in_lost_hello = true;
        }
        (self.sent, self.restored) = (0, None);
        self.left_out.clear();
        for pending in std::mem::take(&mut self.changes) {
            self.changes.push_back(pending);
            self.collapse_last();
        }
    }

    /// A client that needs a snapshot anyway asks for all its queries in one.
    pub fn for_hello(&mut self, resuming: bool) -> Vec<(QueryId, Query)> {
        let as_they_stand = resuming || self.hello_refused || self.check_size().is_err();
        self.in_hello = if as_they_stand { 0 } else { self.changes.len() };
        self.sent = self.in_hello;
        let queries = self.after(self.in_hello).into_iter();
        queries.map(|(id, query)| (id, query.clone())).collect()
    }

    /// Follows [`Queries::for_hello`].
    pub fn describe_hello(&self, hello: &mut Hello) {
        let changed = (self.changes.iter().take(self.in_hello)).flat_map(|p| named_by(&p.change));
        let changed = BTreeSet::from_iter(changed);
        let suspended = self.suspended.keys().filter(|id| !changed.contains(id));
        hello.suspended = suspended.copied().collect();
        hello.has_new_queries = self.in_hello > 0;
    }

    /// Whether an unsent change from before this call may ask for events, which the call would miss.
    /// A query on rows loses nothing by being late.
    pub fn holds_up(&self, call: Ticket, catalog: &Catalog) -> bool {
        (self.changes.range(self.sent..)).any(|pending| pending.names_events_before(call, catalog))
    }

    /// Whether a change that may ask for events is on its way.
    pub fn awaits_events(&self, catalog: &Catalog) -> bool {
        (self.changes.range(..self.sent))
            .any(|it| it.names_events_before(Ticket(u64::MAX), catalog))
    }

    /// Comes before [`Queries::disconnected`] if calls are pending. The last may have run, and the
    /// changes from before it will take effect only on the next connection.
    pub fn note_calls_in_doubt(&mut self, last: Ticket, catalog: &Catalog) {
        for pending in self.changes.iter_mut().take(self.sent).skip(self.in_hello) {
            pending.may_be_overtaken |= pending.names_events_before(last, catalog);
            if pending.tickets[0] < last {
                let texts = pending.change.set.iter().map(|(_, it)| it.text.clone());
                pending.overtaken_texts.extend(texts);
            }
        }
    }

    /// Whether the block that has come answers a change that may have missed the events of a call or a login.
    pub fn block_may_be_overtaken(&self, reset: bool, catalog: &Catalog) -> bool {
        let answered = match reset {
            true => self.in_hello,
            false => self.restored.is_none().into(),
        };
        (self.changes.iter().take(answered)).any(|it| {
            it.may_be_overtaken
                || (it.overtaken_texts.iter()).any(|text| catalog.has_event_table_named_in(text))
                || it.was_in_lost_hello && it.names_events_before(Ticket(u64::MAX), catalog)
        })
    }

    pub fn next_change(&mut self) -> Option<QueryChange> {
        let pending = (self.changes.get(self.sent))
            .filter(|_| may_wait(self.changes.range(..=self.sent).map(|it| it.bytes)))?;
        self.sent += 1;
        Some(pending.change.clone())
    }

    pub fn expect_snapshot_without(&mut self, left_out: Vec<QueryError>) -> Result<(), Reason> {
        let is_standing = |error: &QueryError| {
            error
                .query
                .is_some_and(|id| self.standing.contains_key(&id))
        };
        if !left_out.iter().all(is_standing) {
            return Err(Reason::Protocol("an unknown query is suspended".into()));
        }
        self.left_out = left_out;
        Ok(())
    }

    pub fn expect_rows_of(&mut self, id: QueryId) -> Result<(), Reason> {
        if !self.suspended.contains_key(&id) {
            return Err(Reason::Protocol(
                "a query is restored that was not suspended".into(),
            ));
        }
        self.restored = Some(id);
        Ok(())
    }

    /// Checks that a block that is no snapshot has a cause.
    pub fn expect_block(&self) -> Result<(), Reason> {
        self.restored
            .map_or_else(|| self.expect_answer(), |_| Ok(()))
    }

    /// Returns what came into effect with a block, and the queries that it left out.
    pub fn block_applied(&mut self, reset: bool) -> Result<(Vec<Cause>, Vec<QueryError>), Reason> {
        if let Some(id) = self.restored.take() {
            self.suspended.remove(&id);
            return Ok((vec![Cause::Restored(id)], Vec::new()));
        }
        let mut causes = Vec::from_iter(reset.then_some(Cause::Snapshot));
        self.hello_refused &= !reset;
        for _ in 0..if reset {
            std::mem::take(&mut self.in_hello)
        } else {
            1
        } {
            causes.extend(self.answer(true)?.into_iter().map(Cause::Queries));
        }
        let left_out = std::mem::take(&mut self.left_out);
        (self.suspended).extend(
            left_out
                .iter()
                .filter_map(|error| Some((error.query?, error.clone()))),
        );
        Ok((causes, left_out))
    }

    fn expect_answer(&self) -> Result<(), Reason> {
        match self.sent > self.in_hello {
            true => Ok(()),
            false => Err(Reason::Protocol("an answer to no change of queries".into())),
        }
    }

    /// Settles the oldest change.
    pub fn answer(&mut self, applied: bool) -> Result<Vec<Ticket>, Reason> {
        self.expect_answer()?;
        self.sent -= 1;
        let PendingQuery {
            tickets, change, ..
        } = self.changes.pop_front().expect("a change was sent");
        if applied {
            for id in named_by(&change) {
                self.standing.remove(&id);
                self.suspended.remove(&id);
            }
            self.standing.extend(change.set);
        }
        Ok(tickets)
    }

    /// After a bad query has closed the connection: whether leaving changes out of the Hello may
    /// be the cure.
    pub fn blame_hello(&mut self) -> bool {
        self.hello_refused |= self.in_hello > 0;
        self.in_hello > 0
    }
}

/// A node would take a deeper value for a malformed message, and end the connection.
pub(crate) fn check_depth(id: Option<QueryId>, query: &Query) -> Result<(), QueryError> {
    fn fits(value: &Value, room: usize) -> bool {
        let inside = |value| room > 0 && fits(value, room - 1);
        match value {
            Value::Option(Some(value)) | Value::Enum(_, value) => inside(value),
            Value::List(values) | Value::Struct(values) => values.iter().all(inside),
            Value::Named(parts) => parts.iter().all(|(_, value)| inside(value)),
            _ => true,
        }
    }
    let mut parameters = query.parameters.iter();
    match parameters.find(|(_, value)| !fits(value, PARAMETER_DEPTH_MAX)) {
        None => Ok(()),
        Some((name, _)) => Err(QueryError {
            query: id,
            kind: QueryErrorKind::TooLarge,
            reason: format!("`:{name}` is nested more than {PARAMETER_DEPTH_MAX} deep"),
        }),
    }
}

/// A standing query outlives publishes, which may reorder a type's fields or variants.
fn check_named(id: QueryId, query: &Query) -> Result<(), QueryError> {
    let Some((name, _)) = query
        .parameters
        .iter()
        .find(|(_, value)| value.is_positional())
    else {
        return Ok(());
    };
    Err(QueryError {
        query: Some(id),
        kind: QueryErrorKind::Invalid,
        reason: format!(
            "`:{name}` gives fields or a variant by position; use `Query::bind_typed` or `Value::with_names`"
        ),
    })
}

/// One-off queries and look-ups that have no answer yet.
#[derive(Default)]
pub(crate) struct Questions {
    /// Each with the size of its message.
    open: VecDeque<(Ticket, ClientMessage, usize)>,
    sent: usize,
}

impl Questions {
    pub fn push(&mut self, ticket: Ticket, question: ClientMessage) {
        let bytes = question.to_bytes().len();
        self.open.push_back((ticket, question, bytes));
    }

    pub fn ask_again(&mut self) {
        self.sent = 0;
    }

    pub fn next(&mut self) -> Option<ClientMessage> {
        let (_, question, _) = (self.open.get(self.sent))
            .filter(|_| may_wait(self.open.range(..=self.sent).map(|&(.., bytes)| bytes)))?;
        self.sent += 1;
        Some(question.clone())
    }

    pub fn answer(&mut self, is_it: impl Fn(&ClientMessage) -> bool) -> Result<Ticket, Reason> {
        let mut sent = self.open.iter().take(self.sent);
        let position = sent.position(|(_, question, _)| is_it(question));
        let (ticket, ..) = (position.and_then(|at| self.open.remove(at)))
            .ok_or_else(|| Reason::Protocol("an answer to no question".into()))?;
        self.sent -= 1;
        Ok(ticket)
    }
}
