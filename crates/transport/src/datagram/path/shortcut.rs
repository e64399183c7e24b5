//! Finds out whether a node's cheaper way of sending, such as AF_XDP, reaches this client.
//!
//! Nothing but a challenge takes the shortcut until the client has echoed one, so a shortcut that
//! leads nowhere delays no frame. It is tried anew whenever the route has failed or moved.

use super::{Carriers, End, Path};
use crate::datagram::packet::Packet;
use std::time::Duration;
use worldkeep_schema::Moment;

/// A challenge that is lost counts as loss on the link, so they grow rare.
const TRIAL_GAP_FIRST: Duration = Duration::from_secs(2);
const TRIAL_GAP_GROWTHS_MAX: u8 = 4;

#[derive(Default)]
pub(super) struct Shortcut {
    is_proved: bool,
    trials: u8,
    challenge: Option<[u8; 8]>,
    next_trial: Moment,
}

impl Shortcut {
    /// Returns whether the response was to its challenge.
    pub fn take_response(&mut self, response: [u8; 8]) -> bool {
        let is_ours = self.challenge.take_if(|it| *it == response).is_some();
        self.is_proved |= is_ours;
        is_ours
    }

    pub fn doubt(&mut self) {
        (self.is_proved, self.challenge) = (false, None);
    }
}

impl<A: Copy + Eq> Path<A> {
    /// The address that the shortcut is known to reach.
    #[inline]
    pub fn shortcut(&self) -> Option<A> {
        self.route.filter(|_| self.shortcut.is_proved)
    }

    /// The address to try the shortcut to, if it is time for that.
    #[inline]
    pub fn shortcut_to_try(&self, now: Moment) -> Option<A> {
        (self.route).filter(|_| !self.shortcut.is_proved && now >= self.shortcut.next_trial)
    }

    /// Sends one datagram, which `carriers` must give to the shortcut. Only a node's end has one.
    pub fn try_shortcut(&mut self, now: Moment, carriers: &mut impl Carriers<A>) {
        let (End::Node(challenger), Some(to)) = (&mut self.end, self.route) else {
            return;
        };
        let shortcut = &mut self.shortcut;
        shortcut.challenge = Some(challenger.draw());
        shortcut.next_trial = now + TRIAL_GAP_FIRST * 4u32.pow(shortcut.trials.into());
        shortcut.trials = TRIAL_GAP_GROWTHS_MAX.min(shortcut.trials + 1);
        let packet = Packet {
            challenge: shortcut.challenge,
            is_probe: true,
            ..Packet::default()
        };
        self.build(&packet, None, carriers.buffer());
        carriers.send_datagram(to);
    }
}
