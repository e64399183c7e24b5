//! Brings a client's whole cache up to date: at its Welcome, or when a commit could not.

use super::history::proved_offset;
use super::members::Stage;
use super::reads::{item, send_block};
use super::start::{Asked, Start, close_reason, too_many_reads};
use super::{Committed, Loaded};
use crate::messages::{Greeting, News, Notice, Release};
use std::iter::Peekable;
use worldkeep_protocol::{CloseReason, ServerMessage, Welcome, WelcomeExtension, ops};
use worldkeep_schema::{Offset, Outcome};
use worldkeep_views::{Eviction, Resumed, Viewer};

/// Forced snapshots may make one release this many times the limit on all that are unread.
const REFRESH_OVERDRAFT: usize = 8;

impl Committed {
    pub(super) fn welcome(
        &mut self,
        viewer: Viewer,
        greeting: Greeting,
    ) -> Result<(), CloseReason> {
        let from = proved_offset(self.world().expect("members need a world"), &greeting)?;
        let has_queries = !greeting.hello.queries.is_empty();
        if has_queries {
            (self.check_may_watch(viewer)).map_err(CloseReason::OverLimit)?;
        }
        let Greeting {
            hello,
            extension,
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

        let release = &mut self.releases.open;
        let schema = if principal.admin {
            &schemas.admins
        } else {
            &schemas.players
        };
        // Only a client of release 0.1.0 gives values by position.
        if extension.is_none() {
            (schemas.check_positions(&hello)).map_err(CloseReason::BadQuery)?;
        }
        let asked = Asked::new(hello.queries, extension.as_ref())?;
        let start = asked.start(
            views,
            (world, from),
            (viewer, principal),
            &mut release.deltas,
        )?;
        member.is_watching = true;
        // Waiting for its reserve costs a client time, where suspending its queries costs it rows.
        if let Start::Snapshot(snapshot, _) = &start
            && views.was_cut_short()
        {
            release.notices.push(Notice::Watching(snapshot.steps));
            return Err(too_many_reads());
        }
        views.suspend(viewer, &asked.suspended);
        for (id, _) in &asked.suspended {
            self.retries.schedule(self.now, viewer, *id);
        }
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
                extension: extension.map(|_| WelcomeExtension {
                    epoch,
                    marks: stream.marks_after(acknowledged),
                    term: world.history_mark().term,
                }),
                epoch,
                window,
            },
        );
        if schema.hash != hello.schema_hash {
            release.tell(viewer, News::Items(schema.item.clone()));
        }
        let mut outcomes = stream
            .outcomes()
            .skip_while(|(sequence, _)| *sequence <= acknowledged)
            .peekable();
        match start {
            Start::Resumed(resumed) => {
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
            Start::Snapshot(snapshot, left_out) => {
                self.retries.announce(self.now, release, viewer, left_out);
                self.snapshots += 1;
                send_block(release, viewer, world.offset(), true, snapshot);
            }
        }
        for (sequence, outcome) in outcomes {
            release.tell(viewer, News::Outcome { sequence, outcome });
        }
        Ok(())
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
        if self
            .members
            .get(viewer)
            .is_some_and(|member| member.may_suspend)
        {
            return self.send_what_fits(viewer, &[], true);
        }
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
