//! One-off queries. They have nothing to do with a connection's cache, and go on while that is behind.

use super::Views;
use super::read_room::Reader;
use crate::limits::UNSLICED_WORK_MAX;
use crate::sliced_answer::SlicedAnswer;
use crate::{ConnectionId, brief_answer, explain, timer_tables};
use worldkeep_protocol::{Query, QueryError, Rows};
use worldkeep_schema::Principal;
use worldkeep_search::{Budget, UNLIMITED};
use worldkeep_state::World;

impl Views {
    /// Does a slice of the work. Until it has the result, call it with no other query for this connection.
    pub fn answer(
        &mut self,
        world: &World,
        (connection, principal): (ConnectionId, Principal),
        query: &Query,
    ) -> Option<Result<Rows, QueryError>> {
        if !self.may_go_on(Reader::Answer(connection)) {
            return None;
        }
        let budget = Budget::new(UNLIMITED);
        let result = self
            .answer_within(world, (connection, principal), query, &budget)
            .transpose();
        self.work += budget.spent();
        (self.plans).count_work((&query.text, principal.admin), budget.spent());
        let bytes = self
            .answers
            .get(&connection)
            .map_or(0, |it| it.held_bytes() + it.noted_bytes());
        self.read_room.set(Reader::Answer(connection), bytes);
        (self.read_room).count_work(Reader::Answer(connection), budget.spent(), result.is_some());
        result.inspect(|_| self.rest_answer(connection))
    }

    /// Lets go of the rows that it has found. It begins again, at a later offset.
    pub fn rest_answer(&mut self, connection: ConnectionId) {
        self.answers.remove(&connection);
        self.read_room.set(Reader::Answer(connection), 0);
    }

    fn answer_within(
        &mut self,
        world: &World,
        (connection, principal): (ConnectionId, Principal),
        query: &Query,
        budget: &Budget,
    ) -> Result<Option<Rows>, QueryError> {
        let latest = self.past.latest(world, budget);
        if let Some(answer) = self.answers.get_mut(&connection) {
            return answer.advance(latest, query, (&self.limits, self.limits.slice_work()));
        }
        let subject = explain::subject_of(&query.text);
        if subject.is_some() || timer_tables::may_be_named(query, principal) {
            let whole = Budget::new(UNSLICED_WORK_MAX);
            let latest = latest.spending(&whole);
            let rows = match subject {
                Some(text) => {
                    explain::answer(latest, &self.limits, principal, (text, &query.parameters))
                }
                None => timer_tables::answer(latest, query, principal),
            };
            budget.spend(whole.spent());
            return rows.map(Some);
        }
        let prepared = self
            .plans
            .get(latest.catalog, (&query.text, principal.admin), budget)?;
        if !prepared.plan.has_rules() {
            let brief = Budget::new(self.limits.work_at_once());
            let rows = brief_answer::answer(
                latest.spending(&brief),
                (&prepared.plan, query),
                principal.identity,
            );
            budget.spend(brief.spent());
            if !brief.is_exhausted() {
                return rows.map(Some);
            }
        }
        self.answers.insert(
            connection,
            SlicedAnswer::new(prepared, principal, latest.offset),
        );
        self.answer_within(world, (connection, principal), query, budget)
    }
}
