//! Whether an edge can go on from a voter's log or needs its checkpoint, and the loading of that.

use std::time::Duration;

use worldkeep_schema::WorldId;

use super::Edge;
use super::history::{Match, compare};
use super::past::{PastSearch, PastWait};
use crate::context::Context;
use crate::download::Download;
use crate::roster::Roster;
use crate::wire::{Manifest, Message, Offer};
use crate::{Fatal, VoterId};

pub(super) struct Bootstrap {
    pub download: Download,
    /// State is kept until the first chunk shows that the voter will send its checkpoint.
    begun: bool,
}

impl Edge {
    pub(super) fn offered(
        &mut self,
        cx: &mut Context,
        voter: VoterId,
        world: Option<WorldId>,
        offer: Offer,
    ) {
        let roster = Roster::merged(self.roster.as_ref(), offer.roster.clone());
        if world.is_none() || roster.seat(voter).is_none() {
            return;
        }
        cx.world = world;
        self.learn_roster(cx, roster);
        if self.follows_nothing {
            return;
        }
        self.gate.accompanied(cx, offer.source_status.alone_millis);
        let has_state = self.gate.released().is_some();
        let end = self.log.end().index;
        (self.upstream).note_commit(cx, voter, offer.committed.0, &self.remembered_commits);
        if self.bootstrap.is_some() || self.waits_for_room(cx) || (self.wants_past && !has_state) {
            return;
        }
        if let Some(search) = &mut self.past_search
            && !matches!(compare(&self.log, offer.durable.0), Match::Differs)
            && search.offered(cx, voter, &offer)
        {
            if !(self.upstream.source(voter.into())).is_some_and(|source| source.is_alive(cx)) {
                self.upstream.follow(cx, voter.into(), end);
            }
            return;
        }
        if !self.upstream.would_take(cx, voter, &offer) {
            return;
        }
        // Loading an image interrupts the clients, so first see if another voter has the log.
        let search = match compare(&self.log, offer.durable.0) {
            _ if !has_state => Duration::ZERO,
            Match::Differs => return cx.stop(Fatal::HistoryChanged),
            // A voter that only lags stops being current within this time.
            Match::TooOldToTell => cx.tuning.contact_timeout,
            _ if offer.base > end && self.wants_past => return self.search_past(cx),
            _ if offer.base > end => cx.tuning.election_timeout,
            Match::Same | Match::TooNewToTell => {
                return self.upstream.follow(cx, voter.into(), end);
            }
        };
        if let Some(manifest) = offer.checkpoint
            && !cx.source_failures.holds_back(cx, voter)
            && (!has_state || self.upstream.has_searched(cx, search))
        {
            self.begin_download(cx, voter, manifest);
        }
    }

    fn begin_download(&mut self, cx: &mut Context, voter: VoterId, manifest: Manifest) {
        self.upstream.leave(cx);
        // The answer comes ahead of the chunks.
        self.earlier = None;
        cx.send(voter, Message::AskRememberedCommits);
        // If the download fails, the checkpoint may be gone, so the search begins again.
        self.past_search = None;
        self.bootstrap = Some(Bootstrap {
            download: Download::new(cx, voter, manifest),
            begun: false,
        });
    }

    /// Where its log ends, once it has had an image.
    fn followed_to(&self) -> Option<u64> {
        self.gate.released().map(|_| self.log.end().index)
    }

    fn search_past(&mut self, cx: &mut Context) {
        if self.past_search.is_none() && self.bootstrap.is_none() {
            let search = PastSearch::new(cx, self.gate.boundary(), self.followed_to());
            self.past_search = Some(search);
        }
    }

    pub(super) fn advance_past_search(&mut self, cx: &mut Context) {
        let end = self.followed_to();
        if self.wants_past && end.is_none() {
            self.search_past(cx);
        }
        let is_fed = (self.upstream.sources().next()).is_some_and(|main| main.works(cx));
        (self.past_search).take_if(|search| is_fed || !search.is_for(end));
        if let (Some(search), Some(roster)) = (&mut self.past_search, &self.roster)
            && let Some((voter, manifest)) = search.advance(cx, roster)
        {
            // A new search asks each voter again, and learns which checkpoints they have by now.
            let wait = self.past_wait.as_mut();
            match wait.is_some_and(|it| it.goes_on(cx, search, roster, &manifest)) {
                true => *search = PastSearch::new(cx, self.gate.boundary(), end),
                false => self.begin_download(cx, voter, manifest),
            }
        }
    }

    /// Whether it could go on from an image, and waits for a voter that may spare it the gap.
    pub fn waits_for_past(&self) -> bool {
        let is_waiting = |wait: &PastWait| wait.is_for(self.followed_to());
        self.past_search.is_some() && self.past_wait.as_ref().is_some_and(is_waiting)
    }

    pub(super) fn load_image(&mut self, cx: &mut Context) {
        let Some(Bootstrap { download, begun }) = &mut self.bootstrap else {
            return;
        };
        while self.gate.has_room(cx) {
            let chunk = download.next_chunk(cx);
            if (chunk.is_some() || download.is_complete()) && !std::mem::replace(begun, true) {
                self.gate.begin_image(cx);
            }
            let Some(chunk) = chunk else { break };
            self.gate.image_chunk(cx, chunk);
        }
        if *begun && download.is_complete() {
            let position = download.position();
            self.gate.end_image(cx, position);
            // The voter that had room to send its checkpoint may be the primary.
            cx.send(download.source(), Message::Leave);
            self.start_log_after(position);
            self.upstream.search_afresh();
            let majority = self.majority();
            // The image may be of another history than the poll, and the caller judges that.
            if let Some((_, extent_poll)) = &mut self.catching_up {
                extent_poll.repeat(cx, position, majority);
            }
            self.bootstrap = None;
        } else if !download.request(cx) {
            self.bootstrap = None;
        }
    }
}
