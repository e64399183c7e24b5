//! Decides who may open a new stream.
//!
//! A stream cannot be forgotten early, since its owner may still ask for its outcomes. So the room
//! is rationed beforehand, and those who can make identities for nothing run out of it first.

use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, Timestamp};
use worldkeep_state::World;

/// One identity may hold one part in this many of all streams, or [`FEW_STREAMS`].
const HOLDERS_MIN: usize = 64;
/// The last quarter of the room is for identities that hold fewer than this.
pub(crate) const FEW_STREAMS: usize = 16;
/// At this age a guest may use half of the third quarter.
const GUEST_HALF_AGE: Duration = Duration::from_secs(24 * 3600);
/// Younger guests share one account for their hooks.
const NEWCOMER_AGE: Duration = Duration::from_secs(3600);

/// For players; administrators are always admitted.
pub(crate) fn admit_stream(
    world: &World,
    identity: Identity,
    now: Timestamp,
    streams_max: usize,
) -> Result<(), CloseReason> {
    let (all, held) = (world.stream_count(), world.streams_held(identity) as usize);
    let problem = if all >= streams_max {
        format!("the world has {streams_max} streams")
    } else if held >= FEW_STREAMS
        && (held >= streams_max / HOLDERS_MIN || all >= streams_max / 4 * 3)
    {
        format!("this identity has {held} streams; resume one, or wait for some to expire")
    } else if guest_age(identity, now).is_some_and(|age| all >= room_for_guest(age, streams_max)) {
        "the world has too many streams to give one to so recent a guest".into()
    } else {
        return Ok(());
    };
    Err(CloseReason::OverLimit(problem))
}

pub(crate) fn is_newcomer(identity: Identity, now: Timestamp) -> bool {
    guest_age(identity, now).is_some_and(|age| age < NEWCOMER_AGE)
}

fn guest_age(identity: Identity, now: Timestamp) -> Option<Duration> {
    identity.guest_since().map(|since| now.since(since))
}

/// It never stops growing with age, so a flood leaves room for guests who are older than its own.
fn room_for_guest(age: Duration, streams_max: usize) -> usize {
    let seniority = age.div_duration_f64(age + GUEST_HALF_AGE);
    streams_max / 2 + (seniority * (streams_max / 4) as f64) as usize
}
