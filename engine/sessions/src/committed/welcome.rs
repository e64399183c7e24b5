//! Hands a new connection's queries to the views, and welcomes it once they have its first rows.

use super::behind::Behind;
use super::history::proved_offset;
use super::logins::LoginStage;
use super::{CommittedState, Loaded};
use crate::connection_marks::mark_of;
use crate::messages::{Greeting, RequestOutcome, ToConnection};
use std::collections::{BTreeSet, VecDeque};
use worldkeep_protocol::{CloseReason, Features, Origin, Welcome};
use worldkeep_schema::{Offset, Outcome};
use worldkeep_views::{Arrival, ConnectionId, Has};

impl CommittedState {
    /// Returns whether the connection was added. Otherwise it is closed.
    pub(super) fn greet(
        &mut self,
        connection: ConnectionId,
        greeting: Box<Greeting>,
        before_login: Offset,
    ) -> bool {
        let added = self.add_connection(connection, greeting, before_login);
        added
            .map_err(|reason| self.close(connection, reason))
            .is_ok()
    }

    fn add_connection(
        &mut self,
        connection: ConnectionId,
        greeting: Box<Greeting>,
        before_login: Offset,
    ) -> Result<(), CloseReason> {
        let from = proved_offset(self.world().expect("logins need a world"), &greeting)?;
        let hello = &greeting.hello;
        let starts = &self.loaded.as_ref().expect("just read").stream_starts;
        let from = from.filter(|&from| {
            hello
                .resume
                .iter()
                .all(|it| starts.is_issued_by(it.stream, from))
        });
        let arrival = Arrival {
            principal: greeting.principal,
            queries: &hello.queries,
            suspended: &hello.suspended,
            waiting: self.players.waiting(),
            may_suspend: !hello.has_new_queries,
            // Its queries came before its login, so they get the connect hook's events.
            has: match from {
                Some(from) if hello.build == self.config.build => Has::Cache(from),
                // Another build may have given the same queries other rows.
                Some(from) => Has::UnfitCache(from),
                None => Has::NoCache {
                    since: before_login,
                },
            },
        };
        let may_watch = match hello.queries.is_empty() {
            true => Ok(()),
            false => self
                .begin_watching(connection)
                .map_err(CloseReason::OverLimit),
        };
        let add = |()| {
            let added = match self.movers.purge_before(connection) {
                Some(purged_at) => self.views().add_as_of(connection, &arrival, purged_at),
                None => self.views().add(connection, &arrival),
            };
            added.map_err(CloseReason::BadQuery)
        };
        if let Err(reason) = may_watch.and_then(add) {
            return self.welcome(connection, &greeting).and(Err(reason));
        }
        let mut behind = Behind::new(connection, from.unwrap_or_default(), self.now);
        behind.greeting = Some(greeting);
        self.behind.insert(connection, behind);
        Ok(())
    }

    /// Returns the outcomes that the client is yet to get, as [`Behind::outcomes`].
    ///
    /// The login has committed even if its queries are refused. A client that did not hear of its
    /// stream and token would log in a second time, and could never log the first one out.
    pub(super) fn welcome(
        &mut self,
        connection: ConnectionId,
        greeting: &Greeting,
    ) -> Result<VecDeque<(Offset, RequestOutcome)>, CloseReason> {
        let Greeting {
            hello, principal, ..
        } = greeting;
        let Loaded {
            id, world, schemas, ..
        } = self.loaded.as_ref().expect("logins need a world");
        let login = self
            .logins
            .get(connection)
            .expect("work ends with its login");
        let LoginStage::Attached {
            stream: stream_id,
            epoch,
        } = login.stage
        else {
            unreachable!("a Welcome follows its receipt");
        };
        let stream = world.stream(stream_id).ok_or(CloseReason::StreamGone)?;
        let acknowledged = hello
            .resume
            .as_ref()
            .map_or(0, |resume| resume.acknowledged);
        if acknowledged >= stream.next_sequence() {
            return Err(CloseReason::StreamGone);
        }
        // A gap counts as acknowledged with the outcome before it.
        let (passed, gaps): (Vec<_>, _) =
            stream.gaps().partition(|it| it.first <= acknowledged + 1);
        let acknowledged =
            acknowledged.max(passed.last().map_or(stream.acknowledged(), |it| it.last));
        let (marks, term) = (stream.marks_after(acknowledged), world.history_mark().term);
        // These add a field and a message, which are only for a client that has asked.
        let unasked = (Features::SIGN_INS.0 | Features::RESULT_VERSIONS.0) & !hello.features.0;
        let welcome = Welcome {
            features: Features(Features::OFFERED.0 & !unasked),
            world: *id,
            identity: principal.identity,
            stream: stream_id,
            next_sequence: stream.next_sequence(),
            acknowledged,
            token: greeting.new_token.clone(),
            mark: mark_of(epoch, term, &marks),
            marks,
            term,
            // The connection group, which has the clock, puts that here.
            time: world.time(),
            build: self.config.build,
            gaps,
            signed_in_at: world.session_details(stream_id).signed_in_at,
        };
        let schema = match principal.admin {
            true => &schemas.admins,
            false => &schemas.players,
        };
        let (delta_batch, window) = (
            &mut self.delta_batches.open,
            self.players.window(*principal),
        );
        let event_tables = schema.event_tables.clone();
        delta_batch.tell(
            connection,
            ToConnection::Welcome {
                welcome,
                epoch,
                window,
                event_tables,
            },
        );
        if schema.hash != hello.schema_hash {
            delta_batch.tell(connection, ToConnection::Schema(schema.item.clone()));
        }
        let suspended = BTreeSet::from_iter(&hello.suspended);
        for (id, _) in hello.queries.iter().filter(|it| suspended.contains(&it.0)) {
            self.retries.schedule(self.now, connection, *id);
        }
        let unheard = stream
            .outcomes_with_origins()
            .skip_while(|(sequence, _)| *sequence <= acknowledged);
        let after_offset = |(sequence, (outcome, Origin { call, .. }))| {
            let offset = match outcome {
                Outcome::Committed { offset, .. } => offset,
                _ => Offset(0),
            };
            (
                offset,
                RequestOutcome {
                    sequence,
                    call,
                    outcome,
                },
            )
        };
        Ok(unheard.map(after_offset).collect())
    }
}
