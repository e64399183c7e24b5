//! What a poll hands to its handler.

use std::ffi::{c_char, c_void};

use worldkeep_client::{Cause, CloseReason, DynamicRow, Event, QueryError, Reason, Update};

use crate::client::wk_client;
use crate::ffi::{Text, wk_bytes};
use crate::outcome::wk_outcome;
use crate::rows::wk_row;
use wk_event_kind::*;

/// The first four are the steps of the cache, which already shows all of the step.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub enum wk_event_kind {
    /// It has an `outcome` if it is this client's call, unless it was replayed after a reconnect.
    #[default]
    WK_TRANSACTION,
    /// A fresh copy, given as its difference from what the cache held.
    WK_SNAPSHOT,
    /// The change of queries with this `ticket` has taken effect.
    WK_QUERIES,
    /// This suspended `query` is served again.
    WK_RESTORED,
    /// A call's `outcome`. It comes once for each call, in their order, and after the call's changes.
    WK_FINISHED,
    WK_QUERIES_REFUSED,
    /// This `query` cannot be served for now, and the cache has lost its rows.
    WK_SUSPENDED,
    /// A one-off query's `rows`, unless it has a `reason`.
    WK_ROWS,
    /// A look-up's `outcome`.
    WK_FOUND,
    /// This `node` has welcomed the client. `WK_RESUMED` or a snapshot follows.
    WK_CONNECTED,
    WK_RESUMED,
    /// The client tries again by itself.
    WK_DISCONNECTED,
    /// Trying again would not help.
    WK_STOPPED,
    /// The client waits for `wk_answer_token`.
    WK_TOKEN_NEEDED,
}

/// A row that came into view has no `before`, and one that left it no `after`.
#[repr(C)]
pub struct wk_change {
    pub before: *const wk_row,
    pub after: *const wk_row,
}

/// Fields that its kind has no use for are zero or NULL.
#[repr(C)]
#[derive(Default)]
pub struct wk_event {
    pub kind: wk_event_kind,
    pub ticket: u64,
    pub offset: u64,
    /// When the transaction ran, in microseconds since 1970.
    pub time: i64,
    /// What the game's logic attached to it.
    pub tag: wk_bytes,
    pub changes: *const wk_change,
    pub change_count: usize,
    /// The events that the logic emitted, or a one-off query's rows.
    pub rows: *const *const wk_row,
    pub row_count: usize,
    /// Some events since the last step may be missing.
    pub lacks_events: bool,
    pub has_query: bool,
    pub query: u32,
    pub outcome: *const wk_outcome,
    pub node: usize,
    /// Why a query or a connection failed, as a name such as `Invalid`, `Network` or `Denied`.
    pub reason: *const c_char,
    /// The same in words. For `Denied` they are the game's own.
    pub message: *const c_char,
}

pub struct Listener<'a> {
    handler: wk_handler,
    context: *mut c_void,
    client: &'a wk_client,
}

pub type wk_handler = Option<unsafe extern "C" fn(context: *mut c_void, event: *const wk_event)>;

fn event(kind: wk_event_kind, ticket: u64) -> wk_event {
    wk_event {
        kind,
        ticket,
        ..Default::default()
    }
}

impl<'a> Listener<'a> {
    pub fn new(handler: wk_handler, context: *mut c_void, client: &'a wk_client) -> Self {
        Self {
            handler,
            context,
            client,
        }
    }

    pub unsafe fn ask_for_token(&self) {
        self.hand_over(event(WK_TOKEN_NEEDED, 0));
    }

    pub unsafe fn tell(&self, happened: Event<'_>) {
        match happened {
            Event::Update(update) => self.update(&update),
            Event::Finished(call) => wk_outcome::of_call(call, &self.client.bindings, |outcome| {
                self.hand_over(wk_event {
                    outcome,
                    ..event(WK_FINISHED, call.ticket.0)
                })
            }),
            Event::Found { ticket, found } => {
                wk_outcome::of_lookup(ticket.0, found, &self.client.bindings, |outcome| {
                    self.hand_over(wk_event {
                        outcome,
                        ..event(WK_FOUND, ticket.0)
                    })
                })
            }
            Event::QueryRefused {
                ticket: Some(ticket),
                error,
            } => self.query_error(event(WK_QUERIES_REFUSED, ticket.0), error),
            Event::QueryRefused { error, .. } => self.query_error(event(WK_SUSPENDED, 0), error),
            Event::Rows { ticket, rows } => match rows {
                Ok(found) => self.with_rows(
                    wk_event {
                        offset: found.offset.0,
                        ..event(WK_ROWS, ticket.0)
                    },
                    &found.rows,
                ),
                Err(error) => self.query_error(event(WK_ROWS, ticket.0), error),
            },
            Event::Connected { node } => self.hand_over(wk_event {
                node,
                ..event(WK_CONNECTED, 0)
            }),
            Event::Resumed => self.hand_over(event(WK_RESUMED, 0)),
            Event::Disconnected { node, reason } => self.ending(
                wk_event {
                    node,
                    ..event(WK_DISCONNECTED, 0)
                },
                reason,
            ),
            Event::Stopped(reason) => self.ending(event(WK_STOPPED, 0), reason),
            Event::Progress(_) | Event::Schema | Event::Missed(_) => {}
        }
    }

    unsafe fn update(&self, update: &Update<'_>) {
        let changes = Vec::from_iter(update.changes.dynamic().iter().map(|it| wk_change {
            before: wk_row::of(it.before()),
            after: wk_row::of(it.after()),
        }));
        let cause = match update.cause {
            Cause::Transaction => event(WK_TRANSACTION, 0),
            Cause::Snapshot => event(WK_SNAPSHOT, 0),
            Cause::Queries(ticket) => event(WK_QUERIES, ticket.0),
            Cause::Restored(query) => wk_event {
                has_query: true,
                query: query.0,
                ..event(WK_RESTORED, 0)
            },
        };
        let step = wk_event {
            offset: update.offset.0,
            time: update.time.0,
            tag: wk_bytes::of(update.tag),
            changes: changes.as_ptr(),
            change_count: changes.len(),
            lacks_events: update.lacks_events,
            ..cause
        };
        let emitted = update.changes.dynamic_events();
        match update.call {
            Some(call) => wk_outcome::of_call(call, &self.client.bindings, |outcome| {
                self.with_rows(wk_event { outcome, ..step }, emitted)
            }),
            None => self.with_rows(step, emitted),
        }
    }

    unsafe fn with_rows(&self, mut event: wk_event, rows: &[DynamicRow]) {
        let rows = Vec::from_iter(rows.iter().map(Some).map(wk_row::of));
        (event.rows, event.row_count) = (rows.as_ptr(), rows.len());
        self.hand_over(event);
    }

    unsafe fn query_error(&self, mut event: wk_event, error: &QueryError) {
        (event.has_query, event.query) = (error.query.is_some(), error.query.map_or(0, |it| it.0));
        self.with_reason(event, Text::of_variant(&error.kind), &error.reason);
    }

    unsafe fn ending(&self, event: wk_event, reason: &Reason) {
        let name = match reason {
            Reason::Node(CloseReason::Other(other)) => Text::new(&*other.name),
            Reason::Node(close) => Text::of_variant(close),
            // A node's `Silent` says that the client was.
            Reason::Silent => Text::new("NodeSilent"),
            _ => Text::of_variant(reason),
        };
        match reason {
            Reason::Node(CloseReason::Denied(words)) => self.with_reason(event, name, words),
            _ => self.with_reason(event, name, &reason.to_string()),
        }
    }

    unsafe fn with_reason(&self, mut event: wk_event, name: Text, message: &str) {
        let message = Text::new(message);
        (event.reason, event.message) = (name.as_ptr(), message.as_ptr());
        self.hand_over(event);
    }

    unsafe fn hand_over(&self, event: wk_event) {
        if let Some(handler) = self.handler.filter(|_| !self.client.is_freed.get()) {
            handler(self.context, &event);
        }
    }
}
