//! All streams, found by id or by attachment, and how many each identity has.

use crate::stream::{IDLE_BYTES, KEPT_ROOM_FACTOR};
use crate::{Attachment, PlaceHints, Session, Stream, Transaction, World};
use std::collections::BTreeSet;
use worldkeep_schema::{Codec, Identity, StreamId};
use worldkeep_store::{CacheLine, Slab, SlotId, SlotIndex};
use xxhash_rust::xxh3::xxh3_64;

/// A stream and its holder, their entries in the four indexes, and the least room of a buffer for outcomes.
pub(crate) const STREAM_BYTES: usize = 288 + IDLE_BYTES;
const LIKELY_SLOTS_MAX: usize = 1 << 20;
/// A holder counts each stream's outcomes in whole units, so that few calls have to look it up.
const KEPT_UNIT_BYTES: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct Streams {
    pub(crate) slab: Slab<Stream>,
    by_id: SlotIndex,
    /// By the low bits of an id. Ids are issued one after another, so few streams in use share those.
    likely_slots: Vec<SlotId>,
    by_attachment: SlotIndex,
    by_owner: BTreeSet<(Identity, StreamId)>,
    holders: Slab<StreamHolder>,
    holder_by_identity: SlotIndex,
    online_count: usize,
    kept_bytes: usize,
    checksum: u64,
}

/// An identity that has streams.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StreamHolder {
    identity: Identity,
    pub(crate) streams: u32,
    /// How many of their sessions keep it online.
    pub(crate) presences: u32,
    kept_units: usize,
}

impl StreamHolder {
    /// Less than one unit short for each of its streams.
    pub(crate) fn kept_bytes(self) -> usize {
        self.kept_units * KEPT_UNIT_BYTES
    }
}

impl Streams {
    pub(crate) fn checksum(&self) -> u64 {
        self.checksum
    }

    #[inline(always)]
    pub(crate) fn find(&self, id: StreamId) -> Option<(SlotId, &Stream)> {
        let slot = self.likely_slot(id);
        match self.slab.get(slot) {
            Some(stream) if stream.session.stream == id => Some((slot, stream)),
            _ => self.search(id),
        }
    }

    #[cold]
    fn search(&self, id: StreamId) -> Option<(SlotId, &Stream)> {
        let is_it = |slot| self.slab[slot].session.stream == id;
        let slot = self.by_id.find(&id.0.to_le_bytes(), is_it)?;
        Some((slot, &self.slab[slot]))
    }

    /// As [`Streams::find`], for a stream that is in use and will soon be looked for again.
    #[inline(always)]
    pub(crate) fn find_and_remember(&mut self, id: StreamId) -> Option<SlotId> {
        let likely = self.likely_slot(id);
        let (slot, _) = self.find(id)?;
        if slot != likely {
            self.remember(id, slot);
        }
        Some(slot)
    }

    #[cold]
    fn remember(&mut self, id: StreamId, slot: SlotId) {
        let wanted = (2 * self.slab.len())
            .next_power_of_two()
            .min(LIKELY_SLOTS_MAX);
        if !(wanted..=2 * wanted).contains(&self.likely_slots.len()) {
            let likely = (0..wanted as u64).map(|id| self.likely_slot(StreamId(id)));
            self.likely_slots = likely.collect();
        }
        let position = self.likely_position(id);
        self.likely_slots[position] = slot;
    }

    #[inline]
    fn likely_position(&self, id: StreamId) -> usize {
        id.0 as usize & self.likely_slots.len().wrapping_sub(1)
    }

    #[inline]
    pub(crate) fn likely_slot_line(&self, id: StreamId) -> CacheLine {
        let slot = self.likely_slots.get(self.likely_position(id));
        slot.map(CacheLine::of).unwrap_or_default()
    }

    #[inline]
    pub(crate) fn likely_slot(&self, id: StreamId) -> SlotId {
        let slot = self.likely_slots.get(self.likely_position(id));
        slot.copied().unwrap_or(SlotId::NONE)
    }

    pub(crate) fn attached_as(&self, attachment: Attachment) -> Option<&Stream> {
        let is_it = |slot| self.slab[slot].session.attachment == attachment;
        let slot = self
            .by_attachment
            .find(&attachment_key(attachment), is_it)?;
        Some(&self.slab[slot])
    }

    pub(crate) fn holder(&self, identity: Identity) -> StreamHolder {
        let slot = self.find_holder(identity);
        slot.map(|slot| self.holders[slot]).unwrap_or_default()
    }

    pub(crate) fn online_count(&self) -> usize {
        self.online_count
    }

    pub(crate) fn kept_bytes(&self) -> usize {
        self.kept_bytes
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.slab.len() * STREAM_BYTES + KEPT_ROOM_FACTOR * self.kept_bytes
    }

    /// `change` must leave the session alone.
    #[inline(always)]
    pub(crate) fn change_requests<T>(
        &mut self,
        slot: SlotId,
        change: impl FnOnce(&mut Stream) -> T,
    ) -> T {
        let stream = &mut self.slab[slot];
        self.checksum = self.checksum.wrapping_sub(stream.requests_checksum());
        self.kept_bytes -= stream.kept_bytes();
        let units_before = kept_units(stream);
        let result = change(stream);
        self.kept_bytes += stream.kept_bytes();
        self.checksum = self.checksum.wrapping_add(stream.requests_checksum());
        let (owner, added_units) = (stream.owner(), kept_units(stream) - units_before);
        if added_units != 0 {
            self.count_kept(owner, added_units);
        }
        result
    }

    #[cold]
    fn count_kept(&mut self, owner: Identity, added_units: isize) {
        let slot = self.find_holder(owner).expect("a stream has a holder");
        let holder = &mut self.holders[slot];
        holder.kept_units = holder.kept_units.strict_add_signed(added_units);
    }

    pub(crate) fn insert(&mut self, stream: Stream) {
        let (session, units) = (stream.session, kept_units(&stream));
        self.checksum = self.checksum.wrapping_add(whole_checksum(&stream));
        self.kept_bytes += stream.kept_bytes();
        let slot = self.slab.insert(stream);
        self.remember(session.stream, slot);
        self.by_id.insert(&session.stream.0.to_le_bytes(), slot);
        self.by_attachment
            .insert(&attachment_key(session.attachment), slot);
        self.by_owner.insert((session.owner, session.stream));
        self.count(&session, 1);
        self.count_kept(session.owner, units);
    }

    pub(crate) fn remove(&mut self, id: StreamId) -> Option<Stream> {
        let (slot, _) = self.find(id)?;
        let stream = self.slab.remove(slot);
        self.checksum = self.checksum.wrapping_sub(whole_checksum(&stream));
        self.kept_bytes -= stream.kept_bytes();
        self.by_id.remove(&id.0.to_le_bytes(), slot);
        self.by_attachment
            .remove(&attachment_key(stream.session.attachment), slot);
        self.by_owner.remove(&(stream.owner(), id));
        self.count_kept(stream.owner(), -kept_units(&stream));
        self.count(&stream.session, -1);
        self.give_back_slots();
        Some(stream)
    }

    fn give_back_slots(&mut self) {
        while self.slab.is_sparse() {
            if let Some((from, to)) = self.slab.last_occupied().zip(self.slab.shorten()) {
                let session = self.slab[to].session;
                (self.by_id).refile(&session.stream.0.to_le_bytes(), from, to);
                (self.by_attachment).refile(&attachment_key(session.attachment), from, to);
            }
        }
        while self.holders.is_sparse() {
            if let Some((from, to)) = self.holders.last_occupied().zip(self.holders.shorten()) {
                (self.holder_by_identity).refile(&self.holders[to].identity.0, from, to);
            }
        }
    }

    /// Issues the stream if it is new. Otherwise returns the session that it had.
    pub(crate) fn set_session(&mut self, session: Session) -> Option<Session> {
        let old = self.remove(session.stream);
        let before = old.as_ref().map(|stream| stream.session);
        let mut stream = old.unwrap_or_else(|| Stream::new(session));
        stream.session = session;
        self.insert(stream);
        before
    }

    fn find_holder(&self, identity: Identity) -> Option<SlotId> {
        self.holder_by_identity
            .find(&identity.0, |slot| self.holders[slot].identity == identity)
    }

    fn count(&mut self, session: &Session, change: i32) {
        let identity = session.owner;
        let slot = self.find_holder(identity).unwrap_or_else(|| {
            let slot = self.holders.insert(StreamHolder {
                identity,
                ..StreamHolder::default()
            });
            self.holder_by_identity.insert(&identity.0, slot);
            slot
        });
        let holder = &mut self.holders[slot];
        holder.streams = holder.streams.strict_add_signed(change);
        if session.keeps_online() {
            self.online_count -= usize::from(holder.presences > 0);
            holder.presences = holder.presences.strict_add_signed(change);
            self.online_count += usize::from(holder.presences > 0);
        }
        if holder.streams == 0 {
            self.holders.remove(slot);
            self.holder_by_identity.remove(&identity.0, slot);
        }
    }
}

impl World {
    /// An identity's streams, in use or retained, from the id `first` on.
    pub fn streams_of(&self, owner: Identity, first: StreamId) -> impl Iterator<Item = &Stream> {
        let ids = (self.streams.by_owner).range((owner, first)..=(owner, StreamId(u64::MAX)));
        ids.map(|&(_, id)| self.stream(id).expect("an indexed stream"))
    }
}

impl Transaction<'_> {
    /// Sets a stream's [places](Stream::places), which nothing undoes.
    pub fn set_places(&mut self, id: StreamId, places: PlaceHints) {
        let streams = &mut self.world.streams;
        if let Some((slot, _)) = streams.find(id) {
            streams.slab[slot].places = places;
        }
    }
}

#[inline]
fn kept_units(stream: &Stream) -> isize {
    (stream.kept_bytes() / KEPT_UNIT_BYTES) as isize
}

pub(crate) fn whole_checksum(stream: &Stream) -> u64 {
    xxh3_64(&stream.session.to_bytes()).wrapping_add(stream.requests_checksum())
}

fn attachment_key(attachment: Attachment) -> [u8; 16] {
    (u128::from(attachment.node_boot) << 64 | u128::from(attachment.connection)).to_le_bytes()
}
