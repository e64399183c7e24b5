//! Decides who may open a new stream.
//!
//! A stream cannot be forgotten early, since its owner may still ask for its outcomes. So the room
//! is rationed beforehand, and those who can make identities for nothing run out of it first.

use crate::payer::Payer;
use std::collections::VecDeque;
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
/// Younger guests share a few accounts for their hooks.
const NEWCOMER_AGE: Duration = Duration::from_secs(3600);
/// Guests who find their room taken get one part in this many of all, spread over the time that a stream is kept.
const TRICKLE_PART: usize = 16;
/// They may save up their turns for one part in this many of that time.
const TRICKLE_BURST_PART: u32 = 60;

/// Lets guests in at a steady rate once their room is taken, so that a flood keeps them out only while it lasts.
#[derive(Default)]
pub(crate) struct Trickle {
    /// When the next turn comes.
    next: Option<Timestamp>,
    /// How many came in each recent stretch of time, by its start. Older guests' room is measured without them.
    admitted: VecDeque<(Timestamp, usize)>,
}

impl Trickle {
    fn count(&mut self, now: Timestamp, retention: Duration) -> usize {
        while (self.admitted.pop_front_if(|it| now.since(it.0) > retention)).is_some() {}
        self.admitted.iter().map(|it| it.1).sum()
    }

    fn take_turn(&mut self, now: Timestamp, retention: Duration, streams_max: usize) -> bool {
        let gap = retention.div_f64((streams_max / TRICKLE_PART).max(1) as f64);
        let burst = retention / TRICKLE_BURST_PART;
        // The flood that has filled the room has no turns saved up.
        self.next.take_if(|it| now.since(*it) > retention);
        let next = self.next.get_or_insert(now + gap);
        if now < *next {
            return false;
        }
        *next = (*next).max(now - burst) + gap;
        match self
            .admitted
            .back_mut()
            .filter(|it| now.since(it.0) < burst)
        {
            Some((_, count)) => *count += 1,
            None => self.admitted.push_back((now, 1)),
        }
        true
    }
}

/// For players; administrators are always admitted.
pub(crate) fn admit_stream(
    world: &World,
    identity: Identity,
    (now, retention): (Timestamp, Duration),
    streams_max: usize,
    trickle: &mut Trickle,
) -> Result<(), CloseReason> {
    let (all, held) = (world.stream_count(), world.streams_held(identity) as usize);
    let problem = if all >= streams_max {
        format!("the world has {streams_max} streams")
    } else if held >= FEW_STREAMS
        && (held >= streams_max / HOLDERS_MIN || all >= streams_max / 4 * 3)
    {
        format!("this identity has {held} streams; resume one, or wait for some to expire")
    } else if let Some(age) = guest_age(identity, now)
        && (all >= streams_max / 4 * 3
            || all >= room_for_guest(age, streams_max) + trickle.count(now, retention)
                && !trickle.take_turn(now, retention, streams_max))
    {
        "the world has too many streams to give one to so recent a guest".into()
    } else {
        return Ok(());
    };
    Err(CloseReason::OverLimit(problem))
}

/// Anyone can make any number of new guests, so all of about one age share an account. A flood then holds up only
/// those who are as new as its own.
pub(crate) fn payer_of_login(identity: Identity, now: Timestamp) -> Payer {
    match guest_age(identity, now).filter(|&age| age < NEWCOMER_AGE) {
        Some(age) => Payer::Newcomers((1 + age.as_secs()).ilog2() as u8),
        None => Payer::Login(identity),
    }
}

fn guest_age(identity: Identity, now: Timestamp) -> Option<Duration> {
    identity.guest_since().map(|since| now.since(since))
}

/// It never stops growing with age, so a flood leaves room for guests who are older than its own.
fn room_for_guest(age: Duration, streams_max: usize) -> usize {
    let seniority = age.div_duration_f64(age + GUEST_HALF_AGE);
    streams_max / 2 + (seniority * (streams_max / 4) as f64) as usize
}
