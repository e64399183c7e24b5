//! Under the guide's hook for one device, the last deliberate sign-in plays.

use std::collections::BTreeMap;

use worldkeep_client::{CloseReason, Event, Reason};
use worldkeep_schema::Moment;
use worldkeep_state::World;

use super::{Verdict, check};
use crate::Tally;
use crate::game::identity;

/// From here on, the game has that hook, and all players but the administrator are one identity's devices.
pub const FIRST_ONE_DEVICE_SEED: u64 = 3_000_000_000;
pub(crate) const OWNER_OF_DEVICES: u8 = 1;

/// It takes effect at some moment between its client's start and its first Welcome.
struct SignIn {
    began: Moment,
    welcomed: Option<Moment>,
}

#[derive(Default)]
pub(crate) struct Devices {
    sign_ins: Vec<SignIn>,
    /// Each player's latest among those.
    latest: BTreeMap<usize, usize>,
}

impl Devices {
    pub fn sign_in(&mut self, now: Moment, player: usize) {
        self.latest.insert(player, self.sign_ins.len());
        self.sign_ins.push(SignIn {
            began: now,
            welcomed: None,
        });
    }

    /// Returns whether the event is a rightful denial, which no other check expects.
    pub fn observe(
        &mut self,
        now: Moment,
        player: usize,
        event: &Event<'_>,
        world: &World,
        tally: &mut Tally,
    ) -> Verdict<bool> {
        let playing = world.presences(identity(OWNER_OF_DEVICES));
        check!(Atomic, playing <= 1, "{playing} devices play at once");
        let own = self.latest[&player];
        match event {
            Event::Connected { .. } => _ = self.sign_ins[own].welcomed.get_or_insert(now),
            Event::Stopped(Reason::Node(CloseReason::Denied(_))) => {
                let began = self.sign_ins[own].began;
                let may_be_later = |(at, other): (usize, &SignIn)| {
                    at != own && other.welcomed.is_none_or(|welcomed| welcomed >= began)
                };
                check!(
                    Ordered,
                    self.sign_ins.iter().enumerate().any(may_be_later),
                    "the device that signed in last was thrown out"
                );
                tally.add("devices thrown out");
                return Ok(true);
            }
            _ => {}
        }
        Ok(false)
    }
}
