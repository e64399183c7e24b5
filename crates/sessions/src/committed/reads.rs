//! Work that a client asks for: its Welcome, with a snapshot or a replay, and its later reads.
//!
//! Only a bounded amount is done in a turn, so that 40,000 logins do not hold up live traffic.

use super::members::Stage;
use super::{Committed, Loaded};
use crate::messages::{Greeting, News, Notice, Read, Release};
use bytes::Bytes;
use std::iter::Peekable;
use std::time::Duration;
use worldkeep_protocol::{Block, CloseReason, Found, QueryChange, ServerMessage, Welcome, ops};
use worldkeep_schema::{Identity, Offset, Outcome, Principal, RequestId};
use worldkeep_state::World;
use worldkeep_views::{Resumed, Subscribed, Viewer};

/// Costs are estimated from rows read, so that the simulator and a node pace work alike.
const COST_PER_ROW: Duration = Duration::from_nanos(100);
const COST_PER_REQUEST: Duration = Duration::from_micros(10);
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
            && let Some((viewer, work)) = self.work.pop_front()
        {
            let rows_before = self.rows_read();
            let is_read = matches!(work, Work::Read(_));
            match work {
                Work::Welcome(greeting) => {
                    if let Err(reason) = self.welcome(viewer, *greeting) {
                        self.close(viewer, reason);
                    }
                }
                Work::Read(read) => self.answer(viewer, read),
            }
            let cost = COST_PER_REQUEST + COST_PER_ROW * (self.rows_read() - rows_before) as u32;
            if is_read {
                self.releases.open.tell(viewer, News::Answered { cost });
            }
            spent += cost;
        }
    }

    fn rows_read(&self) -> usize {
        self.loaded.as_ref().map_or(0, |loaded| loaded.views.work())
    }

    /// Gives a fresh snapshot to a viewer whose cache the last transaction could not update.
    ///
    /// This cannot wait for a later turn. So if one transaction forces more snapshots than a node
    /// can hold, the remaining clients reconnect, which is paced.
    pub(super) fn refresh(&mut self, viewer: Viewer) {
        if self.releases.open.size() > REFRESH_OVERDRAFT * self.config.release_bytes_max {
            let reason = "too many clients need a snapshot at once";
            return self.close(viewer, CloseReason::Unavailable(reason.into()));
        }
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("members need a world");
        match views.resnapshot(world, viewer, &mut self.releases.open.deltas) {
            Ok(snapshot) => {
                self.snapshots += 1;
                send_block(
                    &mut self.releases.open,
                    viewer,
                    world.offset(),
                    true,
                    snapshot,
                );
            }
            Err(error) => self.close(viewer, CloseReason::BadQuery(error)),
        }
    }

    fn welcome(&mut self, viewer: Viewer, greeting: Greeting) -> Result<(), CloseReason> {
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
            .map_err(CloseReason::BadQuery)?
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
                Err(snapshot.map_err(CloseReason::BadQuery)?)
            }
        };
        member.is_watching = true;

        let acknowledged = acknowledged.max(stream.acknowledged());
        let welcome = Welcome {
            world: *id,
            identity: principal.identity,
            stream: stream_id,
            next_sequence: stream.next_sequence(),
            acknowledged,
            token: new_token,
        };
        release.tell(viewer, News::Welcome { welcome, epoch });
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

    fn answer(&mut self, viewer: Viewer, read: Read) {
        let Loaded { world, views, .. } = self.loaded.as_mut().expect("members need a world");
        let principal: Principal = self
            .members
            .get(viewer)
            .expect("work ends with its member")
            .principal;
        let release = &mut self.releases.open;
        match read {
            Read::Change(change) => {
                match views.subscribe(world, viewer, principal, &change, &mut release.deltas) {
                    Ok(changed) => send_block(release, viewer, world.offset(), false, changed),
                    Err(error) => release.tell(
                        viewer,
                        News::Items(item(&ServerMessage::ChangeRefused(error))),
                    ),
                }
            }
            Read::Query { ticket, query } => {
                let rows = views.query_once(world, principal, &query);
                release.tell(
                    viewer,
                    News::Bulk(item(&ServerMessage::Rows { ticket, rows })),
                );
            }
            Read::Lookup(request) => {
                let found = look_up(world, principal.identity, request);
                release.tell(
                    viewer,
                    News::Items(item(&ServerMessage::Found { request, found })),
                );
            }
        }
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
