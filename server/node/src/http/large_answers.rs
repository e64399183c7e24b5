//! Bounds the memory of large answers, from their rows until the socket has taken their text.
//!
//! When there is no room, answers that are read slowly give way to a caller who would hold less, and players' to an administrator.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use worldkeep_budget::{Reservation, Share};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, Principal};

use super::error::HttpError;

/// All answers but the largest may take this part of the share for HTTP.
const USUAL_PART: usize = 3;
/// An administrator's answer that is the only one may take so many times the share. That is still less than an idle
/// node has free, and the share shrinks as the node gets busy.
const ALONE_FACTOR: usize = 2;
/// Players leave this much, however many they are, or half of the answers' part if that is less.
const ADMINISTRATORS_BYTES: usize = 16 << 20;
/// A player's other answers may hold as much as is left for everybody else, and an administrator's
/// this many times as much. So one caller who does not read cannot take all the room.
const ADMINISTRATORS_FACTOR: usize = 7;
/// A text this short needs no room, since a connection has one answer at a time.
const PIECE_BYTES: usize = 32 << 10;
/// An answer is sure of its room for so long after it was written.
const SURE_TIME: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct LargeAnswers(Arc<Mutex<Taken>>);

struct Taken {
    /// Each answer's, with its address.
    sizes: BTreeSet<(usize, usize)>,
    by_all: Reservation,
    by_caller: HashMap<Identity, usize>,
    sending: HashMap<u64, Sending>,
    last_number: u64,
}

struct Sending {
    pieces: VecDeque<Vec<u8>>,
    room: Room,
    written_at: Instant,
    read_at: Instant,
}

impl Taken {
    fn usual_bytes_max(&self) -> usize {
        self.by_all.share().bytes_max() / USUAL_PART
    }

    /// What is missing for so many `more` bytes, if one answer comes to `own`. The largest may take the
    /// rest of the share, so that few are too long for a small node.
    fn lacking(&self, own: usize, more: usize, on_top: usize) -> usize {
        let largest = self.sizes.last().map_or(own, |it| own.max(it.0));
        let past_part =
            (self.by_all.bytes() + more - largest).saturating_sub(self.usual_bytes_max());
        let share = self.by_all.share();
        let bytes_max = share.bytes_max().saturating_add(on_top);
        past_part.max((share.held_bytes() + more).saturating_sub(bytes_max))
    }

    fn resize(&mut self, answer: &LargeAnswer, bytes: usize) {
        let address = std::ptr::from_ref(answer).addr();
        self.sizes
            .remove(&(answer.bytes.swap(bytes, Relaxed), address));
        self.sizes.extend((bytes > 0).then_some((bytes, address)));
    }

    /// Takes out the answers that were read longest ago, if that frees the bytes that are `lacking`.
    fn give_up_slow(
        &mut self,
        lacking: usize,
        (caller, would_hold): (Principal, usize),
    ) -> Vec<Sending> {
        let now = Instant::now();
        let mut slow = Vec::from_iter(self.sending.iter().filter_map(|(&number, it)| {
            let Room(answer, bytes) = &it.room;
            let gives_way = now >= it.written_at + SURE_TIME
                && match (caller.admin, answer.caller.admin) {
                    (true, false) => true,
                    (false, true) => false,
                    _ => self.by_caller[&answer.caller.identity] > would_hold,
                };
            gives_way.then_some((it.read_at, number, *bytes))
        }));
        slow.sort_unstable();
        let mut freed = 0;
        let last = slow.iter().position(|it| {
            freed += it.2;
            freed >= lacking
        });
        let given_up = slow.iter().take(last.map_or(0, |it| it + 1));
        given_up
            .filter_map(|it| self.sending.remove(&it.1))
            .collect()
    }
}

impl LargeAnswers {
    pub fn new(share: &Share) -> Self {
        LargeAnswers(Arc::new(Mutex::new(Taken {
            sizes: BTreeSet::new(),
            by_all: share.reserve(0),
            by_caller: HashMap::new(),
            sending: HashMap::new(),
            last_number: 0,
        })))
    }

    pub(super) fn begin(&self, caller: Principal) -> Arc<LargeAnswer> {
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
    pub fn reserve(self: &Arc<Self>, bytes: usize) -> Result<Room, HttpError> {
        let Principal { identity, admin } = self.caller;
        let mut taken = self.answers.taken();
        let held = taken.by_caller.get(&identity).copied().unwrap_or(0);
        let of_others = held - self.bytes.load(Relaxed);
        let share_bytes = taken.by_all.share().bytes_max();
        let for_administrators = ADMINISTRATORS_BYTES.min(taken.usual_bytes_max() / 2);
        let (to_leave, alone_max) = match admin {
            true => (
                of_others / ADMINISTRATORS_FACTOR,
                share_bytes.saturating_mul(ALONE_FACTOR),
            ),
            false => (
                of_others + for_administrators,
                share_bytes - for_administrators,
            ),
        };
        let own = self.bytes.load(Relaxed) + bytes;
        if own > alone_max {
            let message = format!(
                "the answer needs more than the {alone_max} bytes that this node's memory has for one; ask for less"
            );
            return Err(HttpError::new(
                StatusCode::BAD_REQUEST,
                "query_too_large",
                message,
            ));
        }
        let is_alone = taken.by_all.bytes() + bytes == own;
        let on_top = alone_max.saturating_sub(share_bytes) * usize::from(is_alone);
        let lacking = taken.lacking(own, bytes + to_leave, on_top);
        if lacking > 0 {
            let given_up = taken.give_up_slow(lacking, (self.caller, held + bytes));
            // Giving their rooms back takes the lock.
            drop(taken);
            if !given_up.is_empty() {
                drop(given_up);
                return self.reserve(bytes);
            }
            let problem = "too many large answers are under way";
            return Err(CloseReason::OverLimit(problem.into()).into());
        }
        let all = taken.by_all.bytes() + bytes;
        taken.by_all.resize(all);
        *taken.by_caller.entry(identity).or_default() += bytes;
        taken.resize(self, own);
        Ok(Room(Arc::clone(self), bytes))
    }

    pub fn text(self: &Arc<Self>) -> Text {
        Text {
            pieces: [Vec::new()].into(),
            bytes: 0,
            room: Room(Arc::clone(self), 0),
        }
    }
}

/// Gives its bytes back when it is dropped.
pub(super) struct Room(Arc<LargeAnswer>, usize);

impl Drop for Room {
    fn drop(&mut self) {
        let Room(answer, bytes) = &*self;
        let (mut taken, identity) = (answer.answers.taken(), answer.caller.identity);
        taken.resize(answer, answer.bytes.load(Relaxed) - bytes);
        let all = taken.by_all.bytes() - bytes;
        taken.by_all.resize(all);
        if let Some(held) = taken
            .by_caller
            .remove(&identity)
            .filter(|held| held > bytes)
        {
            taken.by_caller.insert(identity, held - bytes);
        }
    }
}

/// An answer that has room for each piece before that is begun. One buffer would need room for two while it grows.
pub(super) struct Text {
    pieces: VecDeque<Vec<u8>>,
    bytes: usize,
    room: Room,
}

impl Text {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, part: &str) -> Result<(), HttpError> {
        let needed = (self.bytes + part.len()).next_multiple_of(PIECE_BYTES);
        if needed > self.room.1.max(PIECE_BYTES) {
            let mut more = (self.room.0).reserve(needed - self.room.1)?;
            self.room.1 += std::mem::take(&mut more.1);
        }
        let mut rest = part.as_bytes();
        loop {
            let last = self.pieces.back_mut().expect("it begins with one");
            let (head, tail) = rest.split_at(rest.len().min(PIECE_BYTES - last.len()));
            last.extend_from_slice(head);
            (self.bytes, rest) = (self.bytes + head.len(), tail);
            if rest.is_empty() {
                return Ok(());
            }
            self.pieces.push_back(Vec::with_capacity(PIECE_BYTES));
        }
    }

    pub fn into_body(mut self, now: Instant) -> axum::body::Body {
        if let [only] = self.pieces.make_contiguous() {
            return std::mem::take(only).into();
        }
        let answers = self.room.0.answers.clone();
        let mut taken = answers.taken();
        taken.last_number += 1;
        let number = taken.last_number;
        taken.sending.insert(
            number,
            Sending {
                pieces: self.pieces,
                room: self.room,
                written_at: now,
                read_at: now,
            },
        );
        drop(taken);
        axum::body::Body::new(LargeBody {
            answers,
            number,
            unsent_bytes: self.bytes,
        })
    }
}

/// Hands out a piece at a time, so that the connection holds little of a text that is given up.
struct LargeBody {
    answers: LargeAnswers,
    number: u64,
    unsent_bytes: usize,
}

impl Body for LargeBody {
    type Data = Bytes;
    type Error = &'static str;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let piece = (self.answers.taken().sending.get_mut(&self.number)).and_then(|sending| {
            sending.read_at = Instant::now();
            sending.pieces.pop_front()
        });
        Poll::Ready(match piece {
            Some(piece) => {
                self.unsent_bytes -= piece.len();
                Some(Ok(Frame::data(piece.into())))
            }
            None => (self.unsent_bytes > 0).then_some(Err("the answer was read too slowly")),
        })
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.unsent_bytes as u64)
    }
}

impl Drop for LargeBody {
    fn drop(&mut self) {
        // It outlives the lock, which giving its room back takes.
        let _sending = self.answers.taken().sending.remove(&self.number);
    }
}

#[test]
fn answers_keep_to_their_part_but_one_alone_may_take_the_rest_of_the_share() {
    let answers = LargeAnswers::new(&Share::new(144 << 20));
    let answer = |number: u8, mib: usize| {
        let (identity, admin) = (Identity([number; 16]), false);
        let mut text = answers.begin(Principal { identity, admin }).text();
        text.push(&"x".repeat(mib << 20)).ok().map(|()| text)
    };
    assert_eq!(
        Vec::from_iter((1..100).map_while(|it| answer(it, 4))).len(),
        8 + 1
    );
    let _unread = answer(3, 15).unwrap();
    let longest = answer(1, 64);
    assert!(longest.is_some() && answer(2, 1).is_some());
    drop(longest);
    assert!(answer(1, 130).is_none());
}

#[test]
fn an_answer_is_told_to_retry_only_if_it_would_fit_alone() {
    let answers = LargeAnswers::new(&Share::new(48 << 20));
    let take = |admin: bool, mib: usize| {
        let identity = Identity([u8::from(admin); 16]);
        let answer = answers.begin(Principal { identity, admin });
        (answer.reserve(mib << 20))
            .map_err(|it| format!("{} {}", it.body["code"], it.body["retry"]))
    };
    for (admin, mib_max) in [(true, 96), (false, 40)] {
        assert!(take(admin, mib_max).is_ok());
        let for_good = Some(r#""query_too_large" false"#.into());
        assert_eq!(take(admin, mib_max + 1).err(), for_good);
        let _other = take(!admin, 1).unwrap();
        let for_now = Some(r#""over_limit" true"#.into());
        assert_eq!(take(admin, mib_max).err(), for_now);
    }
}

#[test]
fn no_caller_takes_all_the_room_and_no_crowd_takes_the_administrators() {
    let answers = LargeAnswers::new(&Share::new(768 << 20));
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
    assert!(take(1, (768 << 20) - ADMINISTRATORS_BYTES).is_some());
    assert!(answers.taken().by_caller.is_empty());
}

#[cfg(test)]
#[tokio::test]
async fn a_crowds_unread_answers_give_way_to_a_smaller_one() {
    use http_body_util::BodyExt;
    let now = Instant::now();
    for (written_at, gives_way) in [
        (now + Duration::from_secs(3600), false),
        (now - SURE_TIME, true),
    ] {
        let answers = LargeAnswers::new(&Share::new(768 << 20));
        let answer = |number: u16, bytes: usize| {
            let (identity, admin) = (Identity(u128::from(number).to_le_bytes()), false);
            let mut text = answers.begin(Principal { identity, admin }).text();
            text.push(&"x".repeat(bytes)).ok()?;
            Some(text.into_body(written_at))
        };
        let mut unread = Vec::from_iter((1..).map_while(|number| answer(number, 1 << 20)));
        let smaller = answer(0, 200_000);
        assert_eq!(smaller.is_some(), gives_way);
        assert_eq!(unread.remove(0).collect().await.is_err(), gives_way);
        for (body, bytes) in [(unread.pop(), 1 << 20), (smaller, 200_000)] {
            if let Some(body) = body {
                assert_eq!(body.collect().await.unwrap().to_bytes().len(), bytes);
            }
        }
        drop(unread);
        assert_eq!(answers.taken().by_all.bytes(), 0);
    }
}
