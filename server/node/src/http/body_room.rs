//! Bounds the memory of all JSON bodies under way. Parsed, one can take ninety times its length.

use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use worldkeep_protocol::CloseReason;

const ALL_BODIES_BYTES_MAX: usize = 256 << 20;
/// Every request may take this much, so that large ones cannot shut out the rest.
const FREE_BYTES: usize = 32 << 10;
/// A parsed value, and its copy as a query's parameter.
const VALUE_BYTES: usize = 64;
/// The first node of an object's tree.
const OBJECT_BYTES: usize = 640;

#[derive(Clone)]
pub(super) struct NodeRoom(Arc<Semaphore>);

/// What one request has taken. It is given back when the request has been answered.
pub(super) struct BodyRoom {
    node: NodeRoom,
    taken: Mutex<(usize, Vec<OwnedSemaphorePermit>)>,
}

impl NodeRoom {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(ALL_BODIES_BYTES_MAX)))
    }

    pub fn for_request(&self) -> Arc<BodyRoom> {
        Arc::new(BodyRoom {
            node: self.clone(),
            taken: Mutex::default(),
        })
    }
}

impl BodyRoom {
    /// Makes room for what the next part of a body will become, or more if it is inside a string.
    pub fn take_for(&self, json: &[u8]) -> Result<(), CloseReason> {
        let size = |byte: &u8| match byte {
            b'{' => OBJECT_BYTES,
            b'[' => 4 * VALUE_BYTES,
            b',' | b':' => VALUE_BYTES,
            _ => 2,
        };
        let (total, permits) = &mut *self.taken.lock().expect("a panic ends the process");
        let before = FREE_BYTES.max(*total);
        *total += json.iter().map(size).sum::<usize>();
        if let more @ 1.. = total.saturating_sub(before) {
            let permit = Arc::clone(&self.node.0).try_acquire_many_owned(more as u32);
            let full = |_| CloseReason::OverLimit("too many large requests are under way".into());
            permits.push(permit.map_err(full)?);
        }
        Ok(())
    }
}

#[test]
fn large_bodies_share_a_bound_and_small_ones_always_fit() {
    let (node, list) = (NodeRoom::new(), "0,".repeat(250_000));
    let take = |json: &str| {
        let room = node.for_request();
        room.take_for(json.as_bytes()).ok().map(|()| room)
    };
    let under_way: Vec<_> = std::iter::from_fn(|| take(&list)).collect();
    assert_eq!(under_way.len(), 16);
    assert!(take(r#"{"arguments": [1, 2, 3]}"#).is_some());
    drop(under_way);
    assert!(take(&list).is_some());
}
