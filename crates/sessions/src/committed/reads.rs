//! Runs the work that clients ask for, on their players' accounts, and answers their reads.
//!
//! Only a bounded amount is done in a turn, so that 40,000 logins do not hold up live traffic.

use super::players::WATCHING_MAX;
use super::{Committed, Loaded};
use crate::messages::{Greeting, News, Notice, Read, Release};
use bytes::Bytes;
use std::time::Duration;
use worldkeep_protocol::{
    Block, Found, Origin, QueryChange, QueryError, QueryErrorKind, QueryId, ServerMessage, ops,
};
use worldkeep_schema::{CallId, Identity, Offset, Principal, RequestId};
use worldkeep_state::World;
use worldkeep_views::{Eviction, Subscribed, TIME_PER_ROW, Viewer, Views};

/// On top of the rows that it reads.
const COST_PER_REQUEST: Duration = Duration::from_micros(3);

pub(super) enum Work {
    Welcome(Box<Greeting>),
    Read(Read),
    Restore(QueryId),
}

impl Committed {
    pub(super) fn work_one_turn(&mut self) {
        let mut spent = Duration::ZERO;
        while spent < self.config.read_turn
            && let Some((viewer, work)) = self.next_work()
        {
            spent += self.on_account_of(viewer, |this, principal| match work {
                Work::Welcome(greeting) => {
                    if let Err(reason) = this.welcome(viewer, *greeting) {
                        this.close(viewer, reason);
                    }
                }
                Work::Restore(id) => this.restore(viewer, principal, id),
                Work::Read(read) => match this.answer(viewer, principal, &read) {
                    Some(()) => this.releases.open.tell(viewer, News::Answered),
                    None => this.players.put_aside(principal, viewer, Work::Read(read)),
                },
            });
        }
    }

    fn next_work(&mut self) -> Option<(Viewer, Work)> {
        self.queue_retry();
        self.players.next(self.now)
    }

    /// Keeps `work` brief if its player has no reserve. Returns what it cost, charged or not.
    pub(super) fn on_account_of(
        &mut self,
        viewer: Viewer,
        work: impl FnOnce(&mut Self, Principal),
    ) -> Duration {
        let member = self.members.get(viewer).expect("work ends with its member");
        let principal = member.principal;
        let is_brief = self.players.must_be_brief(self.now, principal);
        let (rows_before, charged_before) = (self.views().work(), self.views().charged());
        self.views().set_brief(is_brief);
        work(self, principal);
        self.views().set_brief(false);
        let time = |rows: usize| COST_PER_REQUEST + TIME_PER_ROW * rows as u32;
        let charge = time(self.views().charged() - charged_before);
        self.players.charge(self.now, principal, charge);
        time(self.views().work() - rows_before)
    }

    pub(super) fn views(&mut self) -> &mut Views {
        &mut self.loaded.as_mut().expect("members need a world").views
    }

    /// Checks that a connection may add queries. The error is a limit on its player.
    pub(super) fn check_may_watch(&mut self, viewer: Viewer) -> Result<(), String> {
        let Loaded { world, views, .. } = self.loaded.as_ref().expect("members need a world");
        let still_for = self.idle_for(world);
        let member = self.members.get(viewer).expect("work ends with its member");
        let barred_for = views.barred_for(world, member.principal);
        if let Some(wait) = barred_for.and_then(|wait| wait.checked_sub(still_for)) {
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

    /// `None` if the read had to be brief and was not. Nothing has changed then.
    fn answer(&mut self, viewer: Viewer, principal: Principal, read: &Read) -> Option<()> {
        let news = match *read {
            Read::Change(ref change) => match self.change(viewer, principal, change) {
                Ok(()) => return Some(()),
                Err(error) => News::Items(item(&ServerMessage::ChangeRefused(error))),
            },
            Read::Query { ticket, ref query } => {
                let Loaded { world, views, .. } =
                    self.loaded.as_mut().expect("members need a world");
                let rows = views.query_once(world, principal, query);
                News::Bulk(item(&ServerMessage::Rows { ticket, rows }))
            }
            Read::Lookup(request) | Read::ExtendedLookup(request) => {
                let world = self.world().expect("members need a world");
                let (found, origin) = look_up(world, principal.identity, request);
                News::Items(item(&match read {
                    Read::Lookup(_) => ServerMessage::Found {
                        request,
                        found: match found {
                            Found::Outcome(it) => {
                                Found::Outcome(it.for_plain_hello().unwrap_or(it))
                            }
                            other => other,
                        },
                    },
                    _ => ServerMessage::ExtendedFound {
                        request,
                        found,
                        origin,
                    },
                }))
            }
        };
        (!self.views().was_cut_short()).then(|| self.releases.open.tell(viewer, news))
    }

    fn change(
        &mut self,
        viewer: Viewer,
        principal: Principal,
        change: &QueryChange,
    ) -> Result<(), QueryError> {
        let member = self.members.get(viewer).expect("work ends with its member");
        let may_not_fail = member.may_suspend && change.set.is_empty();
        let mut changed = self.subscribe(viewer, principal, change);
        // A query may have grown until its rows cannot even be read to delete them.
        if changed.is_err() && may_not_fail && !self.views().was_cut_short() {
            self.resnapshot_what_fits(viewer, &change.drop);
            changed = self.subscribe(viewer, principal, change);
        }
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
        News::Block(
            Block {
                offset,
                reset,
                shapes: rows.shapes,
            },
            rows.ops,
        ),
    );
}

fn look_up(world: &World, asker: Identity, request: RequestId) -> (Found, Origin) {
    let found = match world.stream(request.stream) {
        // Another node may have seen this stream issued before this one has.
        None if request.stream >= world.next_stream() => Found::Pending,
        Some(stream) if stream.owner() == asker => {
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
