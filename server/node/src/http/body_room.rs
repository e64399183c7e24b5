//! Bounds the memory of all JSON bodies under way. Parsed, one can take ninety times its length.

use std::sync::{Arc, Mutex};

use worldkeep_budget::{Reservation, Share};
use worldkeep_protocol::CloseReason;

/// Bodies leave this part of their share to answers.
const ANSWERS_PART: usize = 3;
/// Every request may take this much, so that large ones cannot shut out the rest.
const FREE_BYTES: usize = 32 << 10;
/// A parsed value, and its copy as a query's parameter.
const VALUE_BYTES: usize = 64;
/// The first node of an object's tree.
const OBJECT_BYTES: usize = 640;

/// What one request takes, and what it has reserved. That is given back when the request has been answered.
pub(super) struct BodyRoom(Mutex<(usize, Reservation)>);

impl BodyRoom {
    pub fn new(share: &Share) -> Arc<Self> {
        Arc::new(BodyRoom(Mutex::new((0, share.reserve(0)))))
    }

    /// Makes room for what the next part of a body will become, or more if it is inside a string.
    pub fn take_for(&self, json: &[u8]) -> Result<(), CloseReason> {
        let size = |byte: &u8| match byte {
            b'{' => OBJECT_BYTES,
            b'[' => 4 * VALUE_BYTES,
            b',' | b':' => VALUE_BYTES,
            _ => 2,
        };
        let (total, room) = &mut *self.0.lock().expect("a panic ends the process");
        *total += json.iter().map(size).sum::<usize>();
        let for_answers = room.share().bytes_max() / ANSWERS_PART;
        match room.try_resize_leaving(total.saturating_sub(FREE_BYTES), for_answers) {
            true => Ok(()),
            false => Err(CloseReason::OverLimit(
                "too many large requests are under way".into(),
            )),
        }
    }
}

#[test]
fn large_bodies_share_a_bound_and_small_ones_always_fit() {
    let (share, list) = (Share::new(384 << 20), "0,".repeat(250_000));
    let take = |json: &str| {
        let room = BodyRoom::new(&share);
        room.take_for(json.as_bytes()).ok().map(|()| room)
    };
    let under_way: Vec<_> = std::iter::from_fn(|| take(&list)).collect();
    assert_eq!(under_way.len(), 16);
    assert!(take(r#"{"arguments": [1, 2, 3]}"#).is_some());
    drop(under_way);
    assert!(take(&list).is_some());
}
