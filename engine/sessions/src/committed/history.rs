//! Whether what a returning client holds comes from this history.
//!
//! Only a node that has applied the answer to the client's `Open` may judge: any other could be
//! behind the node that the client last used.

use crate::messages::Greeting;
use std::collections::VecDeque;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Offset, StreamId};
use worldkeep_state::World;

/// Returns the offset that the client's cache is proved to stand at. Without one, a snapshot is due.
pub(super) fn proved_offset(
    world: &World,
    greeting: &Greeting,
) -> Result<Option<Offset>, CloseReason> {
    let resume = greeting.hello.resume.as_ref();
    let offset = resume.and_then(|resume| resume.offset);
    let mark = greeting.hello.history;
    let has_passed = mark.and_then(|mark| world.has_passed(mark));
    // An outcome that takes no offset does not show in a mark.
    let stream = resume.and_then(|resume| world.stream(resume.stream));
    let own_stream = stream.filter(|stream| stream.owner() == greeting.principal.identity);
    let has_lost_outcomes =
        own_stream.is_some_and(|stream| greeting.hello.settled >= stream.next_sequence());
    if has_passed == Some(false) || has_lost_outcomes || offset > Some(world.offset()) {
        return Err(CloseReason::OtherWorld);
    }
    let is_proved = (has_passed == Some(true) && offset <= mark.map(|mark| mark.offset))
        || resume.is_some_and(|resume| world.is_from_latest_term(resume.stream));
    Ok(offset.filter(|_| is_proved))
}

/// The offsets at which recent streams were issued. No true cache on a stream is from before that, and
/// a resume from there would show a newcomer rows that had been hidden or deleted before it came.
pub(super) struct StreamStarts {
    /// The first stream of each offset. Both ascend.
    starts: VecDeque<(StreamId, Offset)>,
    next: StreamId,
}

impl StreamStarts {
    pub fn new(world: &World) -> Self {
        StreamStarts {
            starts: VecDeque::new(),
            next: world.next_stream(),
        }
    }

    /// Takes every login, with the offset before it. Nobody can resume from before `history_start` anyway.
    pub fn note(&mut self, stream: StreamId, before: Offset, history_start: Offset) {
        if stream < self.next {
            return;
        }
        self.next = StreamId(stream.0 + 1);
        while self
            .starts
            .pop_front_if(|it| it.1 <= history_start)
            .is_some()
        {}
        if self.starts.back().is_none_or(|it| it.1 < before) {
            self.starts.push_back((stream, before));
        }
    }

    pub fn is_issued_by(&self, stream: StreamId, offset: Offset) -> bool {
        let later = self.starts.partition_point(|it| it.1 <= offset);
        self.starts.get(later).is_none_or(|it| stream < it.0)
    }
}
