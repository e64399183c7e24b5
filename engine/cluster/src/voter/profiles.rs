//! What the machines that keep the log tell each other: where each runs, whether it works and with
//! whom, how far it lags, and what its program can run. No commit rests on any of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::Profile;
use crate::{Place, ProgramLevels, VoterId};

/// A lag is known to within this, or else to within a few hundredths of its length.
const MARK_GAP_MIN: Duration = Duration::from_millis(10);
const MARK_GAPS_IN_AGE: u32 = 32;

#[derive(Default)]
pub(super) struct Profiles {
    heard: BTreeMap<VoterId, Heard>,
    /// When each voter last answered a ping on the connection that entries take.
    answered_at: BTreeMap<VoterId, Moment>,
    /// When this machine first knew of a commit after each of these indexes, oldest first.
    marks: VecDeque<(u64, Moment)>,
    durable: u64,
}

struct Heard {
    profile: Profile,
    /// `None` once its link has broken.
    at: Option<Moment>,
    lag: Duration,
}

impl Profiles {
    pub fn hear(&mut self, cx: &Context, from: VoterId, profile: Profile) {
        let (at, lag) = (Some(cx.clock().now), self.age_after(cx, profile.synced));
        self.heard.insert(from, Heard { profile, at, lag });
    }

    pub fn link_down(&mut self, voter: VoterId) {
        self.heard.entry(voter).and_modify(|it| it.at = None);
        self.answered_at.remove(&voter);
    }

    /// Returns whether that is news.
    pub fn note_answer(&mut self, cx: &Context, voter: VoterId) -> bool {
        let is_news = !self.has_just_answered(cx, voter);
        self.answered_at.insert(voter, cx.clock().now);
        is_news
    }

    pub fn has_just_answered(&self, cx: &Context, voter: VoterId) -> bool {
        (self.answered_at.get(&voter))
            .is_some_and(|at| cx.clock().now.since(*at) < cx.tuning.profile_lasts())
    }

    pub fn note_durable(&mut self, cx: &Context, durable: u64) {
        let (now, before) = (cx.clock().now, self.durable);
        self.durable = durable.max(before);
        let is_spaced = |(_, at): &(u64, Moment)| now.since(*at) >= MARK_GAP_MIN;
        if durable > before && self.marks.back().is_none_or(is_spaced) {
            self.marks.push_back((before, now));
        }
    }

    /// Older marks are kept further apart.
    pub fn thin_out(&mut self, cx: &Context) {
        let (now, mut last) = (cx.clock().now, None);
        self.marks.retain(|(_, at)| {
            let is_kept = last.is_none_or(|it| at.since(it) >= now.since(*at) / MARK_GAPS_IN_AGE);
            last = if is_kept { Some(*at) } else { last };
            is_kept
        });
    }

    /// How long this machine has known of a commit after `index`.
    fn age_after(&self, cx: &Context, index: u64) -> Duration {
        let later = self.marks.partition_point(|(before, _)| *before <= index);
        let mark = (self.marks.get(later.saturating_sub(1))).filter(|_| index < self.durable);
        mark.map_or(Duration::ZERO, |(_, at)| cx.clock().now.since(*at))
    }

    fn recent(&self, cx: &Context, voter: VoterId) -> Option<&Heard> {
        let is_recent = |it: &&Heard| {
            it.at
                .is_some_and(|at| cx.clock().now.since(at) < cx.tuning.profile_lasts())
        };
        self.heard.get(&voter).filter(is_recent)
    }

    pub fn place(&self, voter: VoterId) -> Place {
        (self.heard.get(&voter)).map_or_else(Place::default, |it| it.profile.place.clone())
    }

    /// As it last said.
    pub fn world_bytes_max(&self, voter: VoterId) -> Option<u64> {
        self.heard.get(&voter)?.profile.world_bytes_max.0
    }

    /// What it has just said, unless it said so under another roster.
    pub fn under(&self, cx: &Context, voter: VoterId, roster_version: u64) -> Option<&Profile> {
        let profile = &self.recent(cx, voter)?.profile;
        let outlook = profile.outlook.0.as_ref();
        (outlook.is_none_or(|it| it.roster_version == roster_version)).then_some(profile)
    }

    /// What it said last, and how long ago.
    pub fn last(&self, cx: &Context, voter: VoterId) -> Option<(&Profile, Duration)> {
        let heard = self.heard.get(&voter)?;
        Some((&heard.profile, cx.clock().now.since(heard.at?)))
    }

    pub fn levels(&self, cx: &Context, voter: VoterId) -> Option<ProgramLevels> {
        Some(self.recent(cx, voter)?.profile.levels)
    }

    /// A machine that this run has never heard is taken to have nothing.
    pub fn lag(&self, cx: &Context, voter: VoterId) -> Duration {
        let synced = self.heard.get(&voter).map_or(0, |it| it.profile.synced);
        (self.recent(cx, voter)).map_or_else(|| self.age_after(cx, synced), |it| it.lag)
    }
}
