//! Bounds the memory of large answers, from their rows until the socket has taken their text.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, Principal};

const LARGE_ANSWERS_BYTES_MAX: usize = 256 << 20;
/// Players leave this much, however many they are.
const ADMINISTRATORS_BYTES: usize = 16 << 20;
/// A player's other answers may hold as much as is left for everybody else, and an administrator's
/// this many times as much. So one caller who does not read cannot take all the room.
const ADMINISTRATORS_FACTOR: usize = 7;
/// A text this short needs no room, since a connection has one answer at a time.
const SMALL_BYTES_MAX: usize = 32 << 10;

#[derive(Clone, Default)]
pub(super) struct LargeAnswers(Arc<Mutex<Taken>>);

#[derive(Default)]
struct Taken {
    by_all: usize,
    by_caller: HashMap<Identity, usize>,
}

impl LargeAnswers {
    pub fn begin(&self, caller: Principal) -> Arc<LargeAnswer> {
        Arc::new(LargeAnswer {
            answers: self.clone(),
            caller,
            bytes: AtomicUsize::new(0),
        })
    }

    fn taken(&self) -> MutexGuard<'_, Taken> {
        self.0.lock().expect("a panic ends the process")
    }
}

pub(super) struct LargeAnswer {
    answers: LargeAnswers,
    caller: Principal,
    bytes: AtomicUsize,
}

impl LargeAnswer {
    pub fn reserve(self: &Arc<Self>, bytes: usize) -> Result<Room, CloseReason> {
        let Principal { identity, admin } = self.caller;
        let mut taken = self.answers.taken();
        let of_others = taken.by_caller.get(&identity).unwrap_or(&0) - self.bytes.load(Relaxed);
        let to_leave = match admin {
            true => of_others / ADMINISTRATORS_FACTOR,
            false => of_others + ADMINISTRATORS_BYTES,
        };
        if taken.by_all + bytes + to_leave > LARGE_ANSWERS_BYTES_MAX {
            let problem = "too many large answers are under way";
            return Err(CloseReason::OverLimit(problem.into()));
        }
        taken.by_all += bytes;
        *taken.by_caller.entry(identity).or_default() += bytes;
        self.bytes.fetch_add(bytes, Relaxed);
        Ok(Room(Arc::clone(self), bytes))
    }

    pub fn text(self: &Arc<Self>) -> Text {
        Text {
            bytes: Vec::new(),
            room: None,
            answer: Arc::clone(self),
        }
    }
}

/// Gives its bytes back when it is dropped.
pub(super) struct Room(Arc<LargeAnswer>, usize);

impl Drop for Room {
    fn drop(&mut self) {
        let Room(answer, bytes) = &*self;
        let (mut taken, identity) = (answer.answers.taken(), answer.caller.identity);
        answer.bytes.fetch_sub(*bytes, Relaxed);
        taken.by_all -= bytes;
        if let Some(held) = taken
            .by_caller
            .remove(&identity)
            .filter(|held| held > bytes)
        {
            taken.by_caller.insert(identity, held - bytes);
        }
    }
}

/// An answer that has room for its buffer before the buffer grows.
pub(super) struct Text {
    bytes: Vec<u8>,
    room: Option<Room>,
    answer: Arc<LargeAnswer>,
}

impl Text {
    pub fn push(&mut self, part: &str) -> Result<(), CloseReason> {
        let needed = self.bytes.len() + part.len();
        if needed > self.bytes.capacity() {
            let capacity = needed + needed / 2;
            let room = (capacity > SMALL_BYTES_MAX).then(|| self.answer.reserve(capacity));
            // The old room lasts until its bytes have been moved.
            let _old_room = std::mem::replace(&mut self.room, room.transpose()?);
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(part.as_bytes());
        Ok(())
    }

    /// The room is given back when the last of these bytes is dropped.
    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[test]
fn no_caller_takes_all_the_room_and_no_crowd_takes_the_administrators() {
    let answers = LargeAnswers::default();
    let take = |number: u8, bytes: usize| {
        let (identity, admin) = (Identity([number; 16]), number == 0);
        (answers.begin(Principal { identity, admin }).reserve(bytes)).ok()
    };
    let hoard = |number| {
        let take_all = |power: u32| std::iter::from_fn(move || take(number, 1 << power));
        Vec::from_iter((12..24).rev().flat_map(take_all))
    };
    for (hoarder, left) in [(1, 100 << 20), (0, 15 << 20)] {
        let _unread = hoard(hoarder);
        assert!(take(2, left).is_some());
    }
    let unread = Vec::from_iter((1..100).map(hoard));
    assert!(take(100, 1 << 20).is_none() && take(0, ADMINISTRATORS_BYTES).is_some());
    drop(unread);
    assert!(take(1, LARGE_ANSWERS_BYTES_MAX - ADMINISTRATORS_BYTES).is_some());
    assert!(answers.taken().by_caller.is_empty());
}
