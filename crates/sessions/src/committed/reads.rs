//! Work that a client asks for: its Welcome, with a snapshot or a replay, and its later reads.
//!
//! Only a bounded amount is done in a turn, so that 40,000 logins do not hold up live traffic.

use super::members::Stage;
use super::players::WATCHING_MAX;
use super::{Committed, Loaded};
use crate::messages::{Greeting, News, Notice, Read, Release};
use bytes::Bytes;
use std::iter::Peekable;
use std::time::Duration;
use worldkeep_protocol::{
    Block, CloseReason, Found, QueryChange, QueryError, QueryErrorKind, ServerMessage, Welcome, ops,
};
use worldkeep_schema::{Identity, Offset, Outcome, Principal, RequestId};
use worldkeep_state::World;
use worldkeep_views::{Eviction, Resumed, Subscribed, TIME_PER_ROW, Viewer, Views};

/// On top of the rows that it reads.
const COST_PER_REQUEST: Duration = Duration::from_micros(3);
/// Forced snapshots may make one release this many times the limit on all that are unread.
const REFRESH_OVERDRAFT: usize = 8;

pub(super) enum Work {
    Welcome(Box<Greeting>),
    Read(Read),
}

impl Committed {
    pub(super) fn work_one_turn(&mut self) {
        let mut spent = Duration::ZERO;
        while spent < self.config.read_turn
            && let Some((viewer, work)) = self.players.next(self.now)
        {
            spent += self.on_account_of(viewer, |this, principal| match work {
                Work::Welcome(greeting) => {
                    if let Err(reason) = this.welcome(viewer, *greeting) {
                        this.close(viewer, reason);
                    }
                }
                Work::Read(read) => match this.answer(viewer, principal, &read) {
                    Some(()) => this.releases.open.tell(viewer, News::Answered),
                    None => this.players.put_aside(principal, viewer, Work::Read(read)),
                },
            });
        }
    }

    /// Keeps `work` brief if its player has no reserve. Returns what it cost.
    fn on_account_of(
        &mut self,
        viewer: Viewer,
        work: impl FnOnce(&mut Self, Principal),
    ) -> Duration {
        let member = self.members.get(viewer).expect("work ends with its member");
        let principal = member.principal;
        let is_brief = self.players.must_be_brief(self.now, principal);
        let rows_before = self.views().work();
        self.views().set_brief(is_brief);
        work(self, principal);
        self.views().set_brief(false);
        let cost = COST_PER_REQUEST + TIME_PER_ROW * (self.views().work() - rows_before) as u32;
        self.players.charge(self.now, principal, cost);
        cost
    }

    fn views(&mut self) -> &mut Views {
        &mut self.loaded.as_mut().expect("members need a world").views
    }

    /// Gives a fresh snapshot to a viewer whose cache the last transaction could not update.
    ///
    /// This cannot wait for a later turn. So if one transaction forces more snapshots than a node
    /// can hold, the remaining clients reconnect, which is paced.
    pub(super) fn refresh(&mut self, viewer: Viewer, eviction: &Eviction) {
        if self.releases.open.size() > REFRESH_OVERDRAFT * self.config.release_bytes_max {
            let reason = "too many clients need a snapshot at once";
            return self.close(viewer, CloseReason::Unavailable(reason.into()));
        }
        match eviction {
            Eviction::SchemaChanged => self.resnapshot(viewer),
            Eviction::TooLarge(_) => match self.check_may_watch(viewer) {
                Ok(()) => _ = self.on_account_of(viewer, |this, _| this.resnapshot(viewer)),
                Err(limit) => self.close(viewer, CloseReason::OverLimit(limit)),
            },
            Eviction::Overdrawn => self.close(viewer, CloseReason::OverLimit(eviction.to_string())),
        }
    }

    fn resnapshot(&mut self, viewer: Viewer) {
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("members need a world");
        let release = &mut self.releases.open;
        match views.resnapshot(world, viewer, &mut release.deltas) {
            Ok(snapshot) => {
                self.snapshots += 1;
                send_block(release, viewer, world.offset(), true, snapshot);
            }
            Err(error) => {
                let reason = close_reason(views, error);
                self.close(viewer, reason);
            }
        }
    }

    /// Checks that a connection may add queries. The error is a limit on its player.
    fn check_may_watch(&mut self, viewer: Viewer) -> Result<(), String> {
        let Loaded { world, views, .. } = self.loaded.as_ref().expect("members need a world");
        let member = self.members.get(viewer).expect("work ends with its member");
        if let Some(wait) = views.barred_for(world, member.principal) {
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

    fn welcome(&mut self, viewer: Viewer, greeting: Greeting) -> Result<(), CloseReason> {
        let has_queries = !greeting.hello.queries.is_empty();
        if has_queries {
            (self.check_may_watch(viewer)).map_err(CloseReason::OverLimit)?;
        }
        let Greeting {
            hello,
            principal,
            new_token,
        } = greeting;
        let Loaded {
            id,
            world,
            views,
            schemas,
        } = self.loaded.as_mut().expect("members need a world");
        let member = self.members.get(viewer).expect("work ends with its member");
        let Stage::Attached {
            stream: stream_id,
            epoch,
        } = member.stage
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
        let from = hello.resume.and_then(|resume| resume.offset);
        if from > Some(world.offset()) {
            return Err(CloseReason::Malformed(
                "the offset to resume from has not been reached".into(),
            ));
        }

        let release = &mut self.releases.open;
        let resumed = from.map(|from| {
            views.resume(
                world,
                viewer,
                principal,
                &hello.queries,
                from,
                &mut release.deltas,
            )
        });
        let start = match resumed
            .transpose()
            .map_err(|error| close_reason(views, error))?
            .flatten()
        {
            Some(resumed) => Ok(resumed),
            None => {
                let change = QueryChange {
                    drop: Vec::new(),
                    set: hello.queries,
                };
                let snapshot =
                    views.subscribe(world, viewer, principal, &change, &mut release.deltas);
                Err(snapshot.map_err(|error| close_reason(views, error))?)
            }
        };
        member.is_watching = true;
        self.players.set_has_queries(member, has_queries);

        let acknowledged = acknowledged.max(stream.acknowledged());
        let welcome = Welcome {
            world: *id,
            identity: principal.identity,
            stream: stream_id,
            next_sequence: stream.next_sequence(),
            acknowledged,
            token: new_token,
        };
        let window = self.players.window(principal);
        release.tell(
            viewer,
            News::Welcome {
                welcome,
                epoch,
                window,
            },
        );
        let schema = if principal.admin {
            &schemas.admins
        } else {
            &schemas.players
        };
        if schema.hash != hello.schema_hash {
            release.tell(viewer, News::Items(schema.item.clone()));
        }
        let mut outcomes = stream
            .outcomes()
            .skip_while(|(sequence, _)| *sequence <= acknowledged)
            .peekable();
        match start {
            Ok(resumed) => {
                self.resumes += 1;
                replay(
                    release,
                    viewer,
                    from.unwrap_or_default(),
                    resumed,
                    &mut outcomes,
                );
                release.tell(viewer, News::Progress(world.offset()));
            }
            Err(snapshot) => {
                self.snapshots += 1;
                send_block(release, viewer, world.offset(), true, snapshot);
            }
        }
        for (sequence, outcome) in outcomes {
            release.tell(viewer, News::Outcome { sequence, outcome });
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
            Read::Lookup(request) => {
                let world = self.world().expect("members need a world");
                let found = look_up(world, principal.identity, request);
                News::Items(item(&ServerMessage::Found { request, found }))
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
        send_block(release, viewer, world.offset(), false, changed);
        Ok(())
    }
}

/// A snapshot cannot wait for its player's reserve: the client would give the node up first.
fn close_reason(views: &Views, error: QueryError) -> CloseReason {
    match views.was_cut_short() {
        true => CloseReason::OverLimit("this player has had too many large reads of late".into()),
        false => CloseReason::BadQuery(error),
    }
}

fn send_block(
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

/// Sends the missed transactions, with the outcomes that belong among them.
fn replay(
    release: &mut Release,
    viewer: Viewer,
    mut announced: Offset,
    resumed: Resumed,
    outcomes: &mut Peekable<impl Iterator<Item = (u64, Outcome)>>,
) {
    release.notices.push(Notice::Watching(resumed.steps));
    release.tell(
        viewer,
        News::Items(item(&ServerMessage::Resumed {
            shapes: resumed.shapes,
        })),
    );
    for (offset, tag, mut ops) in resumed.transactions {
        let is_later = |outcome: &Outcome| matches!(outcome, Outcome::Committed { offset: at, .. } if *at > offset);
        while let Some((sequence, outcome)) = outcomes.next_if(|(_, outcome)| !is_later(outcome)) {
            match &outcome {
                Outcome::Committed { offset: at, value } if *at == offset => {
                    ops::write_committed(&mut ops, value);
                    break;
                }
                // It touched none of the queries, but the cache must not lag behind its outcome.
                Outcome::Committed { offset: at, .. } if *at > announced => {
                    announced = *at;
                    release.tell(viewer, News::Progress(*at));
                }
                _ => {}
            }
            release.tell(viewer, News::Outcome { sequence, outcome });
        }
        announced = offset;
        release.tell(viewer, News::Replay { offset, tag, ops });
    }
}

fn look_up(world: &World, asker: Identity, request: RequestId) -> Found {
    match world.stream(request.stream) {
        // Another node may have seen this stream issued before this one has.
        None if request.stream >= world.next_stream() => Found::Pending,
        Some(stream) if stream.owner() == asker => match stream.outcome(request.sequence) {
            Some(outcome) => Found::Outcome(outcome),
            None if request.sequence >= stream.next_sequence() => Found::Pending,
            None => Found::Gone,
        },
        _ => Found::Gone,
    }
}

fn item(message: &ServerMessage) -> Bytes {
    let mut item = Vec::new();
    ops::write_message(&mut item, message);
    item.into()
}
