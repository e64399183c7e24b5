//! Answers changes of queries, one-off queries and look-ups.

use super::players::WATCHING_MAX;
use super::{CommittedState, Loaded};
use crate::messages::ToConnection;
use bytes::Bytes;
use worldkeep_protocol::{
    Found, Origin, Query, QueryChange, QueryError, QueryErrorKind, ServerMessage, ops,
};
use worldkeep_schema::{CallId, Identity, RequestId};
use worldkeep_state::{Stream, World};
use worldkeep_views::{ConnectionId, Views};

impl CommittedState {
    pub(super) fn views(&mut self) -> &mut Views {
        &mut self.loaded.as_mut().expect("logins need a world").views
    }

    /// Counts a connection as one with queries. The error is a limit on its player.
    pub(super) fn begin_watching(&mut self, connection: ConnectionId) -> Result<(), String> {
        let login = self
            .logins
            .get(connection)
            .expect("work ends with its login");
        if !login.has_queries && !self.players.may_watch_on_another(login.principal) {
            return Err(format!(
                "a player may have subscriptions on {WATCHING_MAX} connections to a node"
            ));
        }
        self.players.set_has_queries(login, true);
        Ok(())
    }

    /// Returns whether the views have taken it. Otherwise it is refused.
    pub(super) fn ask_for_change(
        &mut self,
        connection: ConnectionId,
        change: &QueryChange,
    ) -> bool {
        if !change.set.is_empty()
            && let Err(reason) = self.begin_watching(connection)
        {
            let (query, kind) = (None, QueryErrorKind::TooLarge);
            self.end_change(
                connection,
                Err(QueryError {
                    query,
                    kind,
                    reason,
                }),
            );
            return false;
        }
        self.views().change(connection, change);
        true
    }

    /// Unless it was refused, its rows have been sent.
    pub(super) fn end_change(&mut self, connection: ConnectionId, result: Result<(), QueryError>) {
        let has_queries = self.views().has_queries(connection);
        let login = self
            .logins
            .get(connection)
            .expect("work ends with its login");
        self.players.set_has_queries(login, has_queries);
        let refusal = result.err().map(ServerMessage::ChangeRefused);
        self.end_read(connection, refusal.map(|it| ToConnection::Items(item(&it))));
    }

    /// Does a slice of a one-off query, and returns whether that was the last.
    pub(super) fn answer(&mut self, connection: ConnectionId, ticket: u32, query: &Query) -> bool {
        let principal = self.principal_of(connection);
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("logins need a world");
        let Some(mut rows) = views.answer(world, (connection, principal), query) else {
            return false;
        };
        let body = rows.as_mut().ok().map(|it| std::mem::take(&mut it.rows));
        let (message, mut start) = (ServerMessage::Rows { ticket, rows }, Vec::new());
        // Copying megabytes would hold up the thread.
        match &body {
            Some(body) => ops::write_message_start(&mut start, &message, body.len()),
            None => ops::write_message(&mut start, &message),
        }
        // Answers put off the heartbeat, and a client's history and resume go by its offset.
        if !self.behind.contains_key(&connection) {
            let progress = ToConnection::Progress(self.offset());
            self.delta_batches.open.tell(connection, progress);
        }
        let body = body.unwrap_or_default();
        let room = self.room_for(connection, body.capacity());
        self.end_read(
            connection,
            Some(ToConnection::Bulk(start, body.into(), room)),
        );
        true
    }

    pub(super) fn look_up(&mut self, connection: ConnectionId, request: RequestId) {
        let asker = self.principal_of(connection).identity;
        let world = &self.loaded.as_ref().expect("logins need a world").world;
        // Another node may have seen this stream issued before this one has.
        let may_be_new = request.stream >= world.next_stream()
            && !self.logins.is_unissued(self.now, asker, request.stream);
        let (found, origin) = match may_be_new {
            true => (Found::Pending, Origin::default()),
            false => look_up(world, asker, request),
        };
        let found = ServerMessage::Found {
            request,
            found,
            origin,
        };
        self.tell_found(connection, item(&found));
    }

    fn end_read(&mut self, connection: ConnectionId, answer: Option<ToConnection>) {
        for message in answer.into_iter().chain([ToConnection::Answered]) {
            self.delta_batches.open.tell(connection, message);
        }
    }
}

fn look_up(world: &World, asker: Identity, request: RequestId) -> (Found, Origin) {
    let found = match world.stream(request.stream) {
        Some(stream) if stream.owner() == asker => {
            if request.sequence >= stream.next_sequence() - 1 && stream.has_ended() {
                let (call, mark) = (None, Stream::END_MARK);
                return (Found::Gone, Origin { call, mark });
            }
            match stream.outcome_with_origin(request.sequence) {
                Some((outcome, Origin { mark: 0, .. })) => {
                    let call = (0..).map(CallId).find(|&id| world.call(id).is_none());
                    return (Found::Outcome(outcome), Origin { call, mark: 0 });
                }
                Some((outcome, origin)) => return (Found::Outcome(outcome), origin),
                None if request.sequence >= stream.next_sequence() => Found::Pending,
                None => Found::Gone,
            }
        }
        _ => Found::Gone,
    };
    (found, Origin::default())
}

pub(super) fn item(message: &ServerMessage) -> Bytes {
    let mut item = Vec::new();
    ops::write_message(&mut item, message);
    item.into()
}
