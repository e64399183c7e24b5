//! The frames that are complete and wait for their socket, and how a long one is cut into parts.

use super::shared_bytes::Portion;
use crate::messages::DownloadTicket;
use std::collections::VecDeque;
use worldkeep_protocol::Parts;
use worldkeep_schema::Moment;

/// A frame's place in a list that doubles, and its allocations' headers. Of a frame that shares its rows, this is most.
pub(super) const FRAME_OVERHEAD_BYTES: usize = 2 * size_of::<SealedFrame>() + 32;

pub(super) struct SealedFrame {
    pub bytes: Vec<u8>,
    /// Each with its place among `bytes`. Those that have left in parts are gone.
    pub portions: Vec<(usize, Portion)>,
    /// What has yet to leave, with the portions.
    pub len: usize,
    /// When it was sealed, unless it is something that the client asked for.
    pub live_since: Option<Moment>,
    /// No more than this leaves at once, whatever its client could take.
    pub part_bytes: usize,
    /// Set if it is a download.
    pub ticket: Option<DownloadTicket>,
    /// How much has left in parts: of `bytes`, and of the first portion.
    cut: (usize, usize),
}

#[derive(Default)]
pub(super) struct SealedFrames {
    frames: VecDeque<SealedFrame>,
    bytes: usize,
    own_bytes: usize,
    live_bytes: usize,
    download_bytes: usize,
    /// How much must leave before the latest answer has. That may include the open frame.
    pub until_answer_bytes: usize,
}

impl SealedFrames {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub fn download_bytes(&self) -> usize {
        self.download_bytes
    }

    pub fn live_sizes(&self) -> impl Iterator<Item = usize> + Clone {
        self.frames.iter().map(SealedFrame::live_bytes)
    }

    /// Their memory, without what is shared.
    pub fn own_bytes(&self) -> usize {
        self.own_bytes
    }

    pub fn portions(&self) -> impl Iterator<Item = &(usize, Portion)> {
        self.frames.iter().flat_map(|frame| &frame.portions)
    }

    pub fn oldest(&self) -> Option<&SealedFrame> {
        self.frames.front()
    }

    /// Whether a snapshot or an answer is next, which is of no use to its client until all of it has left.
    pub fn is_at_long_answer(&self) -> bool {
        self.oldest().is_some_and(|it| it.part_bytes < usize::MAX)
    }

    pub fn next_live_since(&self) -> Option<Moment> {
        self.oldest()?.live_since
    }

    pub fn push(&mut self, frame: SealedFrame) {
        self.count(&frame);
        self.frames.push_back(frame);
    }

    /// The next message to write: the oldest frame, or at most `part_bytes` of it.
    pub fn pop(&mut self, part_bytes: usize) -> Option<SealedFrame> {
        let mut frame = self.frames.pop_front()?;
        if self.frames.capacity() > 4 * (self.frames.len() + 2) {
            self.frames.shrink_to(2 * (self.frames.len() + 2));
        }
        self.bytes -= frame.len;
        self.own_bytes -= frame.own_bytes();
        self.live_bytes -= frame.live_bytes();
        self.download_bytes -= frame.download_bytes();
        let bytes_max = part_bytes.min(frame.part_bytes);
        self.until_answer_bytes =
            (self.until_answer_bytes).saturating_sub(bytes_max.min(frame.len));
        if frame.len <= bytes_max && frame.cut == (0, 0) {
            return Some(frame);
        }
        let part = frame.cut_part(bytes_max.min(frame.len));
        if frame.len > 0 {
            self.count(&frame);
            self.frames.push_front(frame);
        }
        Some(part)
    }

    fn count(&mut self, frame: &SealedFrame) {
        self.bytes += frame.len;
        self.own_bytes += frame.own_bytes();
        self.live_bytes += frame.live_bytes();
        self.download_bytes += frame.download_bytes();
    }
}

impl SealedFrame {
    pub fn new(
        bytes: Vec<u8>,
        portions: Vec<(usize, Portion)>,
        live_since: Option<Moment>,
    ) -> Self {
        SealedFrame {
            len: bytes.len() + portions.iter().map(|it| it.1.len()).sum::<usize>(),
            bytes,
            portions,
            live_since,
            part_bytes: usize::MAX,
            ticket: None,
            cut: (0, 0),
        }
    }

    pub fn own_bytes(&self) -> usize {
        FRAME_OVERHEAD_BYTES + self.bytes.len() + size_of_val(&self.portions[..])
    }

    pub fn live_bytes(&self) -> usize {
        self.live_since.map_or(0, |_| self.len)
    }

    fn download_bytes(&self) -> usize {
        self.ticket.as_ref().map_or(0, |_| self.len)
    }

    fn cut_part(&mut self, count: usize) -> SealedFrame {
        self.len -= count;
        let prefix = Parts::prefix(self.len == 0);
        let part_bytes = prefix.len() + count;
        let mut part = Vec::with_capacity(part_bytes);
        part.extend(prefix);
        let ((own, shared), mut passed) = (&mut self.cut, 0);
        while let wanted @ 1.. = part_bytes - part.len() {
            match self.portions.get(passed) {
                Some((place, portion)) if place == own => {
                    let end = portion.len().min(*shared + wanted);
                    portion.copy(*shared..end, &mut part);
                    *shared = end;
                    if end == portion.len() {
                        (*shared, passed) = (0, passed + 1);
                    }
                }
                next => {
                    let end = next.map_or(self.bytes.len(), |it| it.0).min(*own + wanted);
                    part.extend_from_slice(&self.bytes[*own..end]);
                    *own = end;
                }
            }
        }
        self.portions.drain(..passed);
        SealedFrame::new(part, Vec::new(), self.live_since)
    }
}
