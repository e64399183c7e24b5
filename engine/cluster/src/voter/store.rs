//! What a voter keeps on its disk's log lane, and how much of that is synced.
//!
//! Every change takes effect in memory at once. Whatever must not be seen before it is on disk
//! takes a [`SyncTicket`], and waits until that is synced.

mod damage;
mod promotion;
mod syncs;
mod world_mark;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::{Entry, Job, Position, Recovered};
use worldkeep_schema::{Codec, Moment, WorldId};

use super::metadata::{Ban, CheckpointLabel, FoundingImage, Lineage, Metadata, VOTE_SPENT};
use super::newcomers::Newcomers;
use super::remembered_commits::{RememberedCommits, are_at_odds, committed_in};
use super::siblings::Siblings;
use super::stranded::Stranded;
use super::sync_gap::SyncGap;
use super::unsaved_log::UnsavedLog;
use crate::batch::ROSTER;
use crate::context::Context;
use crate::incarnation::Incarnations;
use crate::log::{ReplicaLog, weight};
use crate::participation::{Participation, Participations};
use crate::roster::{Roster, Seat, Tenure};
use crate::term::{FOUNDED_TERM, FOUNDING};
use crate::wire_position::WirePosition;
use crate::{ConfigError, VoterId};
use world_mark::HiddenWorld;

/// An empty world's fits. A larger one came from a backup, and would be written with every vote.
const FOUNDING_IMAGE_BYTES_MAX: u64 = 1024;

/// Stands for all changes made up to some point.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct SyncTicket(u64);

struct Sync {
    ticket: SyncTicket,
    /// The log up to here is on disk when it ends.
    index: u64,
    started: Moment,
}

pub(super) struct VoterStore {
    pub log: ReplicaLog,
    pub disk_low: bool,
    /// As last measured, less the entries since. The lane that measures it may hang.
    pub free_bytes: u64,
    /// Room is short, and it [takes no entries](super::unsaved_log) for now.
    pub must_save_log_first: bool,
    /// The disk is damaged, and the checkpoint that would have repaired it has failed.
    pub is_beyond_repair: bool,
    /// What it has lost is [known to be committed](super::reported_commit), so no second voter need say so.
    pub is_loss_certain: bool,
    /// Another voter has been shown to hold every commit that this disk may have lost.
    pub is_loss_covered: bool,
    /// This run has passed the restart rule and gone back to it, so its disk was not put back.
    pub was_checked: bool,
    /// An operator has said that this run needs no answer from that voter, and it has not spoken since.
    pub goes_on_without: Option<VoterId>,
    /// The world has just [grown](super::growth) by this machine and that one, and this run has yet to take part.
    pub fellow_newcomer: Option<VoterId>,
    pub newcomers: Newcomers,
    pub unsaved: UnsavedLog,
    metadata: Metadata,
    siblings: Siblings,
    remembered_commits: RememberedCommits,
    /// From when the latest remembered commit goes with a sync, if the disk lacks it.
    remembering_due: Option<Moment>,
    /// The remembered commits that the log did not reach when it was opened.
    lost_commits: Vec<Position>,
    lost_through: Position,
    stranded: Stranded,
    was_opened_with_damage: bool,
    marked_world: Option<WorldId>,
    hidden_world: Option<HiddenWorld>,
    /// Changes that wait until the world is no longer hidden.
    held_changes: Vec<Job>,
    /// Pruning that waits while the disk [is in doubt](Self::is_in_doubt).
    prune_due: Option<u64>,
    latest: SyncTicket,
    requested: SyncTicket,
    synced: SyncTicket,
    vote_ticket: SyncTicket,
    lineage_ticket: SyncTicket,
    mark_ticket: SyncTicket,
    incarnations_ticket: SyncTicket,
    syncs: VecDeque<Sync>,
    synced_index: u64,
    last_sync_took: Duration,
    last_sync_ended: Option<Moment>,
    gap: SyncGap,
    next_sync: Moment,
}

impl VoterStore {
    pub fn open(
        cx: &mut Context,
        id: VoterId,
        is_listed_as_copy: bool,
        disk: &Recovered,
    ) -> Result<Self, ConfigError> {
        let (mut metadata, siblings) = match &disk.metadata {
            Some(stored) => Metadata::read_with_siblings(stored)?,
            None => (Metadata::new(id), Siblings::default()),
        };
        metadata.check_owner(id)?;
        if metadata.lineage.is_none() {
            metadata.is_of_copy = is_listed_as_copy;
        }
        let mut remembered_commits = std::mem::take(&mut metadata.remembered_commits);
        if let Some(committed) = disk.committed {
            remembered_commits.push(committed);
        }
        cx.world = metadata.lineage.as_ref().map(|lineage| lineage.world);
        cx.incarnations = Some(metadata.incarnations);
        cx.format_level = metadata.format_level;
        let mut store = Self {
            log: ReplicaLog::on_disk(disk.base, disk.entries.iter()),
            remembered_commits,
            remembering_due: None,
            lost_commits: Vec::new(),
            lost_through: disk.lost_through,
            stranded: Stranded::new(&disk.stranded),
            disk_low: false,
            free_bytes: u64::MAX,
            is_beyond_repair: false,
            is_loss_certain: false,
            is_loss_covered: false,
            was_opened_with_damage: !disk.damage.is_empty() || disk.is_end_still_unread,
            marked_world: None,
            held_changes: Vec::new(),
            // Nothing is written until all files have had their say.
            hidden_world: Some(HiddenWorld::Unknown),
            prune_due: None,
            newcomers: Newcomers::default(),
            unsaved: UnsavedLog::default(),
            must_save_log_first: false,
            was_checked: false,
            goes_on_without: None,
            fellow_newcomer: None,
            metadata,
            siblings,
            latest: SyncTicket::default(),
            requested: SyncTicket::default(),
            synced: SyncTicket::default(),
            vote_ticket: SyncTicket::default(),
            lineage_ticket: SyncTicket::default(),
            mark_ticket: SyncTicket::default(),
            incarnations_ticket: SyncTicket::default(),
            syncs: VecDeque::new(),
            synced_index: disk.last().index,
            last_sync_took: Duration::ZERO,
            last_sync_ended: None,
            gap: SyncGap::default(),
            next_sync: cx.now,
        };
        for &(index, bytes) in &disk.unsaved_bytes {
            store.unsaved.append(cx, index, bytes);
        }
        store.lost_commits = store.remembered_commits.forget_lost(&store.log);
        // After damage, or a crash just behind a checkpoint, the metadata can be the older.
        if let Some(checkpoint) = &disk.checkpoint {
            let label = CheckpointLabel::read(&checkpoint.metadata)?;
            store.check_kinship(&label.lineage)?;
            store.adopt_remembered_commits(checkpoint.position, label.remembered_commits.clone());
            let mut earlier = label.remembered_commits;
            earlier.extend(&store.log, store.committed().index);
            store.remembered_commits = store.remembered_commits.preceded_by(&earlier);
            store.learn(cx, label.lineage);
        }
        if let Some(reread) = &disk.reread {
            store.take_back(cx, reread)?;
        }
        store.compare_mark(cx, disk, is_listed_as_copy);
        store.adopt_term(cx, disk.last().term);
        // Format 1 recorded no runs, so the voters' next ones would pass for those of newcomers.
        if store.incarnations() == Incarnations::default()
            && store.log.end() > FOUNDING
            && let Some(unrecorded) = store.roster().map(Incarnations::unrecorded)
        {
            store.learn_incarnations(cx, unrecorded);
        }
        Ok(store)
    }

    pub fn id(&self) -> VoterId {
        self.metadata.id
    }

    pub fn term(&self) -> u64 {
        self.metadata.term
    }

    pub fn vote(&self) -> u64 {
        self.metadata.vote
    }

    pub fn lineage(&self) -> Option<&Lineage> {
        self.metadata.lineage.as_ref()
    }

    pub fn roster(&self) -> Option<&Roster> {
        self.lineage().map(|lineage| &lineage.roster)
    }

    pub fn seat(&self) -> Option<Seat> {
        self.roster()?.seat(self.id())
    }

    /// Whether the world has never had another voter. Neither the configuration nor the loss
    /// of other voters can make it so.
    pub fn is_sole_voter(&self) -> bool {
        self.roster().and_then(Roster::sole_voter) == Some(self.id())
    }

    pub fn tenure(&self) -> Option<(Seat, Tenure)> {
        let seat = self.seat()?;
        Some((seat, self.roster()?.tenure(seat)))
    }

    pub fn incarnations(&self) -> Incarnations {
        self.metadata.incarnations
    }

    pub fn ban(&self) -> Option<&Ban> {
        self.metadata.ban.as_ref()
    }

    /// Whether the disk began as a copy's, and has had no seat.
    pub fn is_of_copy(&self) -> bool {
        self.metadata.is_of_copy
    }

    fn change(&mut self, cx: &mut Context, job: Job) -> SyncTicket {
        match self.hidden_world {
            Some(_) => self.held_changes.push(job),
            None => cx.disk(job),
        }
        self.latest.0 += 1;
        self.latest
    }

    fn write_metadata(&mut self, cx: &mut Context) -> SyncTicket {
        self.remembering_due = None;
        self.metadata.remembered_commits = self.remembered_commits.recent();
        self.change(cx, Job::Metadata(self.metadata.to_stored(&self.siblings)))
    }

    /// Another voter has a world. If this disk has none, it may have lost that
    /// one, even if it gave up its claim in order to found another. A log whose end
    /// was read shows how much, though its metadata was not.
    pub fn hear_of_world(&mut self, cx: &mut Context) {
        if self.lineage().is_none() && self.lost_through <= FOUNDING {
            self.set_lost_through(cx, Position::UNKNOWN);
        }
    }

    /// Adds what `lineage` says to what is known.
    pub fn learn(&mut self, cx: &mut Context, lineage: Lineage) {
        if (self.roster()).is_some_and(|own| own.succeeds(&lineage.roster)) {
            return;
        }
        let merged = Lineage {
            roster: Roster::merged(self.roster(), lineage.roster),
            ..lineage
        };
        if self.lineage() != Some(&merged) {
            if (self.roster()).is_some_and(|own| merged.roster.succeeds(own)) {
                // Unlike newcomers, its first voters come with disks that hold commits.
                self.metadata.incarnations = Incarnations::unrecorded(&merged.roster);
                self.metadata.participations = Participations::default();
            }
            self.metadata.is_of_copy &= merged.roster.seat(self.id()).is_none();
            cx.world = Some(merged.world);
            (self.metadata.logged_roster).take_if(|(_, logged)| merged.roster.includes(logged));
            let tenure = self.tenure();
            self.metadata.lineage = Some(merged);
            self.metadata.incarnations = self.incarnations().under(self.roster());
            cx.incarnations = Some(self.incarnations());
            // They were agreed on for its last seat.
            if tenure.is_some() && tenure != self.tenure() {
                self.metadata.participations = Participations::default();
            }
            self.lineage_ticket = self.write_metadata(cx);
            self.mark_world(cx);
        }
    }

    /// Returns whether any of them was news.
    pub fn learn_incarnations(&mut self, cx: &mut Context, theirs: Incarnations) -> bool {
        let merged = self.incarnations().merged(theirs).under(self.roster());
        let is_news = merged != self.incarnations();
        if is_news {
            cx.incarnations = Some(merged);
            self.metadata.incarnations = merged;
            self.incarnations_ticket = self.write_metadata(cx);
        }
        is_news
    }

    pub fn remembered_commits(&self) -> &RememberedCommits {
        &self.remembered_commits
    }

    /// Takes a checkpoint's, if it is from a term that this voter's own do not reach.
    pub fn adopt_remembered_commits(
        &mut self,
        checkpoint: Position,
        remembered_commits: RememberedCommits,
    ) {
        if self.remembered_commits().last().term < checkpoint.term {
            self.remembered_commits = remembered_commits;
        }
    }

    /// The log's outline, for a voter that would compare these commits with it.
    pub fn outline_for(&self, commits: &[Position]) -> RememberedCommits {
        self.remembered_commits
            .recent_and_around(commits)
            .outline(&self.log)
    }

    /// The last entry that is known to be committed.
    pub fn committed(&self) -> Position {
        self.remembered_commits().last()
    }

    /// Whether a log that holds `theirs` lacks an entry that this voter knows to be committed.
    pub fn is_contradicted_by(&self, theirs: Position) -> bool {
        let committed = self.committed();
        let is_replaced = || (self.log.position(theirs.index)).is_some_and(|own| own != theirs);
        are_at_odds(committed, theirs) || theirs.index <= committed.index && is_replaced()
    }

    /// Whether these remembered commits show that their log has all that this voter knows to be committed.
    pub fn is_continued_by(&self, theirs: &RememberedCommits) -> bool {
        theirs.prove(self.committed(), &self.outline_for(&[]))
            && !theirs.positions().any(|it| self.is_contradicted_by(it))
    }

    /// A term's first commit goes with the next sync, and later ones a few times a second.
    pub fn note_committed(&mut self, cx: &mut Context, index: u64) {
        let term = self.committed().term;
        if self.remembered_commits.extend(&self.log, index) {
            self.remembered_commits.keep_terms(cx.tuning.terms_kept_max);
            let later = (self.remembering_due).unwrap_or(cx.now + cx.tuning.election_timeout);
            let is_first = self.committed().term > term;
            self.remembering_due = Some(if is_first { cx.now } else { later });
        }
    }

    /// Takes note of what these commits, and those that damage took from this log, show of it.
    pub fn note_commits(&mut self, cx: &mut Context, commits: &[Position]) {
        let commits = [commits, &self.lost_commits].concat();
        self.note_committed(cx, committed_in(&self.log, &commits));
    }

    /// Has the latest commit synced, without waiting for another change.
    pub fn record_committed(&mut self, cx: &mut Context) {
        if self.remembering_due.take().is_none() {
            return;
        }
        if (self.remembered_commits.recent()).follow_from(&self.metadata.remembered_commits) {
            self.change(cx, Job::Committed(self.committed()));
        } else {
            self.write_metadata(cx);
        }
    }

    /// Whether a sync that nothing waits for is unlikely to get in the way of a call's.
    fn is_idle(&self, cx: &Context) -> bool {
        let rest = cx.tuning.election_timeout + 4 * self.last_sync_took;
        self.is_all_synced() && !cx.is_recent(self.last_sync_ended, rest)
    }

    /// The roster as it will be, if the log holds a change that is not in force yet.
    pub fn coming_roster(&self) -> Option<Roster> {
        let (WirePosition(position), logged) = self.metadata.logged_roster.as_ref()?;
        (self.log.holds(*position)).then(|| Roster::merged(self.roster(), logged.clone()))
    }

    pub fn participations(&self) -> Participations {
        self.metadata.participations
    }

    /// Whether no Raft message may pass between this voter and the one in `seat`.
    pub fn refuses(&self, seat: Seat) -> bool {
        self.participations().of(seat) != Participation::In
    }

    /// Like a roster, it is told to nobody until [`Self::is_lineage_synced`].
    pub fn set_participation(
        &mut self,
        cx: &mut Context,
        seat: Seat,
        participation: Participation,
    ) {
        if self.participations().of(seat) != participation {
            self.metadata.participations = self.participations().with(seat, participation);
            self.lineage_ticket = self.write_metadata(cx);
        }
    }

    /// From now on, a program that is too old leaves this disk alone.
    pub fn raise_format_level(&mut self, cx: &mut Context, level: u32) {
        if level > self.metadata.format_level {
            (self.metadata.format_level, cx.format_level) = (level, level);
            self.write_metadata(cx);
        }
    }

    pub fn set_ban(&mut self, cx: &mut Context, ban: Option<Ban>) {
        self.metadata.ban = ban;
        self.write_metadata(cx);
    }

    pub fn set_vote(&mut self, cx: &mut Context, term: u64, vote: u64) {
        assert!(term >= self.term(), "a term never falls");
        if (term, vote) != (self.term(), self.vote()) {
            (self.metadata.term, self.metadata.vote) = (term, vote);
            self.vote_ticket = self.write_metadata(cx);
        }
    }

    /// Moves up to a term that was heard of outside Raft, in which this voter may have voted.
    pub fn adopt_term(&mut self, cx: &mut Context, term: u64) {
        if term > self.term() {
            self.set_vote(cx, term, VOTE_SPENT);
        }
    }

    /// Appends consecutive entries, in place of any from the first one's index on.
    pub fn append(&mut self, cx: &mut Context, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        self.unsync_after(first.position.index - 1);
        if let Some(entry) = entries.iter().rfind(|entry| entry.kind == ROSTER)
            && let Ok(roster) = Roster::from_bytes(&entry.data)
            && self.roster().is_some_and(|known| !known.includes(&roster))
        {
            self.metadata.logged_roster = Some((WirePosition(entry.position), roster));
            self.write_metadata(cx);
        }
        for entry in &entries {
            self.log.append(entry.clone());
            let bytes = weight(entry) as u64;
            self.unsaved.append(cx, entry.position.index, bytes);
            self.free_bytes = self.free_bytes.saturating_sub(bytes);
        }
        (self.gap).appended(entries.iter().map(|entry| entry.data.len()).sum());
        self.change(cx, Job::Append(entries));
    }

    /// How far the log once went, if it may have lost entries that this voter acknowledged.
    pub fn lost_through(&self) -> Position {
        self.lost_through
    }

    /// Gives up the claim to entries past `end`.
    pub fn miss_nothing_after(&mut self, cx: &mut Context, end: Position) {
        if end < self.lost_through {
            self.set_lost_through(cx, end);
        }
    }

    /// Like a roster, it is told to nobody until [`Self::is_lineage_synced`].
    pub fn set_lost_through(&mut self, cx: &mut Context, end: Position) {
        self.is_loss_covered &= end <= self.lost_through;
        self.lost_through = end;
        self.lineage_ticket = self.change(cx, Job::LostThrough(end));
    }

    pub fn can_keep_founding_image(bytes: u64) -> bool {
        bytes <= FOUNDING_IMAGE_BYTES_MAX
    }

    pub fn keep_founding_image(&mut self, cx: &mut Context, image: &[Bytes]) {
        let is_small = Self::can_keep_founding_image(image.iter().map(|it| it.len() as u64).sum());
        let kept = FoundingImage(if is_small { image.into() } else { Vec::new() });
        if self.metadata.founding_image != kept {
            self.metadata.founding_image = kept;
            self.write_metadata(cx);
        }
    }

    /// The image of the first checkpoint, if that is missing and the log follows it or never went further.
    pub fn missing_founding_image(&self) -> Option<&[Bytes]> {
        let image = &self.metadata.founding_image.0;
        let is_of_use = self.stranded.follows(FOUNDING) || self.lost_through <= FOUNDING;
        (self.log.end().index == 0 && !image.is_empty() && is_of_use).then_some(image)
    }

    /// Puts on record that the world may have had a primary. Nobody is told until that is synced.
    pub fn end_founding(&mut self, cx: &mut Context) {
        self.adopt_term(cx, FOUNDED_TERM);
        self.lineage_ticket = self.latest;
    }

    /// Takes back entries that damage had cut off. Returns whether it is at work on that.
    pub fn mend(&mut self, cx: &mut Context, committed: u64) -> bool {
        self.stranded.advance(cx, &self.log, committed)
    }

    pub fn fetched(&mut self, cx: &mut Context, token: u64, entries: Vec<Entry>) {
        let Some(mended) = self.stranded.fetched(&self.log, token, &entries) else {
            return self.log.fetched(token, entries);
        };
        if let Some(last) = mended.last() {
            self.adopt_term(cx, last.position.term);
            self.append(cx, mended);
        }
    }

    /// Drops the whole log in favour of a saved checkpoint.
    pub fn restart_at(&mut self, cx: &mut Context, checkpoint: Position) {
        self.adopt_term(cx, checkpoint.term);
        self.log = ReplicaLog::starting_after(checkpoint);
        self.unsaved = UnsavedLog::default();
        self.unsync_after(checkpoint.index);
        self.synced_index = checkpoint.index;
        self.change(cx, Job::EndAt(checkpoint));
        self.prune(cx, checkpoint.index);
    }

    fn unsync_after(&mut self, index: u64) {
        self.synced_index = self.synced_index.min(index);
        self.syncs
            .iter_mut()
            .for_each(|sync| sync.index = sync.index.min(index));
    }

    pub fn prune(&mut self, cx: &mut Context, through: u64) {
        self.log.prune(through);
        self.prune_due = self.prune_due.max(Some(through));
        self.delete_pruned(cx);
    }

    fn delete_pruned(&mut self, cx: &mut Context) {
        if !self.is_in_doubt()
            && let Some(through) = self.prune_due.take()
        {
            cx.disk(Job::Prune { through });
        }
    }
}
