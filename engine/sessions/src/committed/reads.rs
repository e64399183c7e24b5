//! Answers changes of queries, one-off queries and look-ups.

use super::players::WATCHING_MAX;
use super::turns::Work;
use super::{Committed, Loaded};
use crate::messages::{News, Notice, Read, Release};
use bytes::Bytes;
use std::time::Duration;
use worldkeep_protocol::{
    Block, Found, Origin, QueryChange, QueryError, QueryErrorKind, ServerMessage, ops,
};
use worldkeep_schema::{CallId, Identity, Offset, Principal, RequestId};
use worldkeep_state::{Stream, World};
use worldkeep_views::{Eviction, Subscribed, Viewer, Views};

impl Committed {
    pub(super) fn views(&mut self) -> &mut Views {
        &mut self.loaded.as_mut().expect("members need a world").views
    }

    /// Until the reserve of a player who ran out is full again.
    pub(super) fn barred_for(&self, principal: Principal) -> Option<Duration> {
        let Loaded { world, views, .. } = self.loaded.as_ref().expect("members need a world");
        (views.barred_for(world, principal))?.checked_sub(self.idle_for(world))
    }

    /// Checks that a connection may add queries. The error is a limit on its player.
    pub(super) fn check_may_watch(&mut self, viewer: Viewer) -> Result<(), String> {
        let barred_for = self.barred_for(self.principal_of(viewer));
        let Loaded { views, .. } = self.loaded.as_mut().expect("members need a world");
        let member = self.members.get(viewer).expect("work ends with its member");
        if let Some(wait) = barred_for
            && !(member.may_suspend && views.give_second_chance(member.principal))
        {
            let (cause, seconds) = (Eviction::Overdrawn, wait.as_secs() + 1);
            return Err(format!("{cause}, or try again in {seconds} s"));
        }
        if !member.has_queries && !self.players.may_watch_on_another(member.principal) {
            return Err(format!(
                "a player may have subscriptions on {WATCHING_MAX} connections to a node"
            ));
        }
        Ok(())
    }

    /// `None` if it was cut short.
    pub(super) fn answer(
        &mut self,
        viewer: Viewer,
        principal: Principal,
        work: &mut Work,
    ) -> Option<()> {
        let news = match work {
            Work::Read(Read::Change(change)) => {
                let member = self.members.get(viewer).expect("work ends with its member");
                let may_not_fail = member.may_suspend && change.set.is_empty();
                match self.change(viewer, principal, change) {
                    Err(_) if self.views().was_cut_short() => return None,
                    // A query may have grown until its rows cannot even be read to delete them.
                    Err(_) if may_not_fail => {
                        *work = Work::DropBySnapshot(std::mem::take(change));
                        return self.answer(viewer, principal, work);
                    }
                    changed => changed.err().map(refusal),
                }
            }
            Work::DropBySnapshot(change) => {
                let reason = "the query has grown too large to be dropped row by row";
                self.send_what_fits(viewer, (&change.drop, reason), None)?;
                // Those queries are suspended now, so no row is left to read.
                self.views().set_turn(None);
                self.change(viewer, principal, change).err().map(refusal)
            }
            Work::Read(read) => Some(self.look(principal, read)?),
            _ => unreachable!("nobody waits for an answer"),
        };
        for news in news.into_iter().chain([News::Answered]) {
            self.releases.open.tell(viewer, news);
        }
        Some(())
    }

    /// `None` if it was cut short.
    fn look(&mut self, principal: Principal, read: &Read) -> Option<News> {
        let news = match *read {
            Read::Change(_) => unreachable!("it does more than look"),
            Read::Query { ticket, ref query } => {
                let Loaded { world, views, .. } =
                    self.loaded.as_mut().expect("members need a world");
                let rows = views.query_once(world, principal, query);
                News::Bulk(item(&ServerMessage::Rows { ticket, rows }))
            }
            Read::Lookup(request) => {
                let world = self.world().expect("members need a world");
                let (found, origin) = look_up(world, principal.identity, request);
                News::Items(item(&ServerMessage::Found {
                    request,
                    found,
                    origin,
                }))
            }
        };
        (!self.views().was_cut_short()).then_some(news)
    }

    fn change(
        &mut self,
        viewer: Viewer,
        principal: Principal,
        change: &QueryChange,
    ) -> Result<(), QueryError> {
        let changed = self.subscribe(viewer, principal, change);
        let offset = self.world().expect("members need a world").offset();
        send_block(&mut self.releases.open, viewer, offset, false, changed?);
        Ok(())
    }

    /// The caller must send the rows.
    pub(super) fn subscribe(
        &mut self,
        viewer: Viewer,
        principal: Principal,
        change: &QueryChange,
    ) -> Result<Subscribed, QueryError> {
        if !change.set.is_empty() {
            self.check_may_watch(viewer).map_err(|reason| QueryError {
                query: None,
                kind: QueryErrorKind::TooLarge,
                reason,
            })?;
        }
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("members need a world");
        let release = &mut self.releases.open;
        let changed = views.subscribe(world, viewer, principal, change, &mut release.deltas)?;
        let member = self.members.get(viewer).expect("work ends with its member");
        (self.players).set_has_queries(member, !changed.shapes.is_empty());
        Ok(changed)
    }
}

fn refusal(error: QueryError) -> News {
    News::Items(item(&ServerMessage::ChangeRefused(error)))
}

pub(super) fn send_block(
    release: &mut Release,
    viewer: Viewer,
    offset: Offset,
    reset: bool,
    rows: Subscribed,
) {
    release.notices.push(Notice::Watching(rows.steps));
    release.tell(
        viewer,
        News::Block {
            block: Block {
                offset,
                reset,
                has_all_events: rows.has_all_events,
                shapes: rows.shapes,
            },
            ops: rows.ops,
        },
    );
}

fn look_up(world: &World, asker: Identity, request: RequestId) -> (Found, Origin) {
    let found = match world.stream(request.stream) {
        // Another node may have seen this stream issued before this one has.
        None if request.stream >= world.next_stream() => Found::Pending,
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
