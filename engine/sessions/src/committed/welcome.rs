//! Brings a client's whole cache up to date at its Welcome.

use super::history::proved_offset;
use super::members::Stage;
use super::reads::{item, send_block};
use super::start::{Asked, Start};
use super::{Committed, Loaded};
use crate::marks::mark_of;
use crate::messages::{Greeting, News, Notice, Release};
use std::cell::OnceCell;
use std::iter::Peekable;
use worldkeep_protocol::{CloseReason, Features, ServerMessage, Welcome, ops};
use worldkeep_schema::{Offset, Outcome};
use worldkeep_views::{Transaction, Viewer};

/// The proved offset of a client's cache, as the first attempt at its Welcome found it. A new term can
/// hide the proof from a later attempt, which must go on with the same work.
pub(super) type ResumeFrom = OnceCell<Option<Offset>>;

impl Committed {
    /// `None` if it was cut short.
    pub(super) fn greet(
        &mut self,
        viewer: Viewer,
        greeting: &Greeting,
        from: &ResumeFrom,
    ) -> Option<()> {
        self.welcome(viewer, greeting, from)
            .unwrap_or_else(|reason| {
                self.close(viewer, reason);
                Some(())
            })
    }

    fn welcome(
        &mut self,
        viewer: Viewer,
        greeting: &Greeting,
        from: &ResumeFrom,
    ) -> Result<Option<()>, CloseReason> {
        let proved = proved_offset(self.world().expect("members need a world"), greeting)?;
        let from = *from.get_or_init(|| proved);
        let has_queries = !greeting.hello.queries.is_empty();
        let may_watch = match has_queries {
            true => self.check_may_watch(viewer).map_err(CloseReason::OverLimit),
            false => Ok(()),
        };
        let hello = &greeting.hello;
        let principal = greeting.principal;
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

        let release = &mut self.releases.open;
        let schema = if principal.admin {
            &schemas.admins
        } else {
            &schemas.players
        };
        let asked = may_watch.and_then(|()| Asked::new(hello));
        let started = asked.and_then(|asked| {
            let start = asked.start(
                views,
                (world, from),
                (viewer, principal),
                &mut release.deltas,
            )?;
            Ok(start.map(|start| (asked, start)))
        });
        let Some(started) = started.transpose() else {
            return Ok(None);
        };

        let acknowledged = acknowledged.max(stream.acknowledged());
        let (marks, term) = (stream.marks_after(acknowledged), world.history_mark().term);
        let welcome = Welcome {
            features: Features::OFFERED,
            world: *id,
            identity: principal.identity,
            stream: stream_id,
            next_sequence: stream.next_sequence(),
            acknowledged,
            token: greeting.new_token.clone(),
            mark: mark_of(epoch, term, &marks),
            marks,
            term,
        };
        let window = self.players.window(principal);
        release.tell(
            viewer,
            News::Welcome {
                welcome,
                epoch,
                window,
                event_tables: schema.event_tables.clone(),
            },
        );
        if schema.hash != hello.schema_hash {
            release.tell(viewer, News::Schema(schema.item.clone()));
        }
        // The login has committed even if its queries are refused. A client that did not hear of
        // its stream and token would log in a second time, and could never log the first one out.
        let (asked, start) = started?;
        views.suspend(viewer, &asked.suspended);
        for (id, _) in &asked.suspended {
            self.retries.schedule(self.now, viewer, *id);
        }
        self.players.set_has_queries(member, has_queries);
        let mut outcomes = stream
            .outcomes()
            .skip_while(|(sequence, _)| *sequence <= acknowledged)
            .peekable();
        match start {
            Start::Resumed(resumed) => {
                self.resumes += 1;
                release.notices.push(Notice::Watching(resumed.steps));
                let shapes = resumed.shapes;
                release.tell(
                    viewer,
                    News::Items(item(&ServerMessage::Resumed { shapes })),
                );
                let from = from.unwrap_or_default();
                replay(release, viewer, from, resumed.transactions, &mut outcomes);
                release.tell(viewer, News::Progress(world.offset()));
            }
            Start::Snapshot(snapshot, left_out) => {
                self.retries.announce(self.now, release, viewer, left_out);
                self.snapshots += 1;
                send_block(release, viewer, world.offset(), true, snapshot);
            }
        }
        for (sequence, outcome) in outcomes {
            release.tell(viewer, News::Outcome { sequence, outcome });
        }
        Ok(Some(()))
    }
}

/// Sends the missed transactions, with the outcomes that belong among them.
pub(super) fn replay(
    release: &mut Release,
    viewer: Viewer,
    mut announced: Offset,
    transactions: Vec<Transaction>,
    outcomes: &mut Peekable<impl Iterator<Item = (u64, Outcome)>>,
) {
    for (offset, tag, mut ops) in transactions {
        let mut own = None;
        let is_later = |outcome: &Outcome| matches!(outcome, Outcome::Committed { offset: at, .. } if *at > offset);
        while let Some((sequence, outcome)) = outcomes.next_if(|(_, outcome)| !is_later(outcome)) {
            match &outcome {
                Outcome::Committed { offset: at, value } if *at == offset => {
                    ops::write_committed(&mut ops, value);
                    own = Some(sequence);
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
        release.tell(
            viewer,
            News::Replay {
                offset,
                tag,
                ops,
                own,
            },
        );
    }
}
