//! What an edge tells operators of itself.

use super::Edge;
use crate::context::Context;
use crate::{Role, Status, VoterStatus};

impl Edge {
    pub fn status(&self, cx: &Context) -> Status {
        let source_status = self.upstream.source_status_for_children(cx);
        let voters = self.contacts.members().iter().cloned();
        Status {
            id: self.id.into(),
            role: Role::Edge,
            world: cx.world,
            term: source_status.term,
            primary: source_status.route.and(source_status.primary),
            serving: self.gate.is_serving(),
            waiting_for: match (&self.bootstrap, self.gate.released()) {
                _ if self.no_room.is_some() && !self.gate.is_serving() => {
                    self.no_room.as_ref().map(|it| it.reason.clone())
                }
                (Some(bootstrap), _) => Some(bootstrap.download.describe()),
                _ if self.waits_for_past() => Some(
                    "a silent voter that may still have its next commit, for up to 15 minutes"
                        .into(),
                ),
                (None, None) => Some("a voter that is serving".into()),
                (None, Some(_)) => self.gate.waiting_for(cx),
            },
            erased: None,
            log_end: self.log.end(),
            durable: source_status.tip.max(self.log.end().index),
            released: self.gate.released().unwrap_or(0),
            applied: self.gate.applied(),
            lag: self.gate.lag(cx),
            checkpoint: None,
            disk_low: false,
            disks_full: source_status.disks_full,
            has_one_voter: self.majority() == 1,
            sync_gap: std::time::Duration::ZERO,
            commit_time: None,
            clock_error_micros: 0,
            voters: voters
                .map(|member| VoterStatus {
                    world_bytes_max_when_back: None,
                    member,
                    synced: None,
                    is_out: false,
                    is_refused: false,
                    heard: None,
                    place: Default::default(),
                    is_working: false,
                    lag: None,
                    levels: None,
                })
                .collect(),
            spares: Vec::new(),
            has_ready_spare: false,
            survives_any_machine: None,
            copies: Vec::new(),
            is_file_outdated: self.contacts.is_file_outdated(),
            source: self.upstream.main(),
            second_source: self.upstream.second(),
            second_copies: 0,
            children: self.feed.children(),
            descendants: self.feed.descendants().into(),
            round_trips: cx.peers.round_trips(cx.now),
            counters: cx.counters,
        }
    }
}
