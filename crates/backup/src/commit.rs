//! A commit as the history tells it: when it was made, by what and by whom.

use worldkeep_schema::{Codec, Identity, Offset, Outcome, Reader, TableId, Timestamp};
use worldkeep_state::{Applied, Receipt, World};

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Commit<'a> {
    pub offset: Offset,
    pub term: u64,
    pub time: Timestamp,
    pub cause: CommitCause,
    pub call: Option<&'a str>,
    pub caller: Option<Identity>,
    pub is_admin: bool,
    /// The name that an edit's sender gave, which nothing has checked.
    pub claimed_by: Option<&'a str>,
    /// The tables whose rows a publish replaced, or gave more columns.
    pub rewritten: Vec<TableId>,
}

/// Archives store these by their positions.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum CommitCause {
    Call,
    Edit,
    Publish,
    Timer,
    Connect,
    Disconnect,
}

/// A row before and after a commit. An event has only `new`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct RowChange<'a> {
    pub table: TableId,
    pub old: Option<&'a [u8]>,
    pub new: Option<&'a [u8]>,
}

impl<'a> Commit<'a> {
    /// The commit that `world` has just applied.
    pub fn of(world: &'a World, applied: &'a Applied) -> Self {
        let (cause, stream) = match &applied.receipt {
            Some(Receipt::Outcome { request, .. }) => {
                let cause = match (&applied.published, applied.call) {
                    (Some(_), _) => CommitCause::Publish,
                    (None, None) => CommitCause::Edit,
                    (None, Some(_)) => CommitCause::Call,
                };
                (cause, world.stream(request.stream))
            }
            // A stream that is attached again without presence also takes its player offline.
            Some(Receipt::Opened { stream, .. } | Receipt::Detached { stream, .. }) => {
                let stream = world.stream(*stream);
                match stream.is_some_and(|it| it.session().keeps_online()) {
                    true => (CommitCause::Connect, stream),
                    false => (CommitCause::Disconnect, stream),
                }
            }
            Some(Receipt::OpenRefused { .. }) | None => (CommitCause::Timer, None),
        };
        let claimed_by = match &applied.receipt {
            Some(Receipt::Outcome {
                outcome: Outcome::Committed { value, .. },
                ..
            }) if cause == CommitCause::Edit => Reader::new(value).str().ok(),
            _ => None,
        };
        // A request that was on its way during a rename runs as a former version, which has the former name.
        let present_name = |id| {
            let mut calls = world.schema().calls.iter();
            let call = calls.find(|call| call.versions().any(|it| it.id == id))?;
            Some(call.name.as_str())
        };
        let session = stream.map(|it| it.session());
        Commit {
            offset: world.offset(),
            term: world.history_mark().term,
            time: world.time(),
            cause,
            call: applied.call.and_then(present_name),
            caller: session.map(|it| it.owner),
            is_admin: session.is_some_and(|it| it.admin),
            claimed_by,
            rewritten: (applied.published.as_ref()).map_or(Vec::new(), |it| it.rewritten.clone()),
        }
    }
}

impl<'a> RowChange<'a> {
    /// A commit's changes, and then its events.
    pub fn all_of(applied: &'a Applied) -> impl Iterator<Item = Self> + Clone {
        applied.changes_and_events().map(|it| RowChange {
            table: it.table,
            old: it.old,
            new: it.new,
        })
    }
}

impl CommitCause {
    pub fn name(self) -> &'static str {
        match self {
            CommitCause::Call => "call",
            CommitCause::Edit => "edit",
            CommitCause::Publish => "publish",
            CommitCause::Timer => "timer",
            CommitCause::Connect => "connect",
            CommitCause::Disconnect => "disconnect",
        }
    }
}
