//! Keeps Hellos for a moment while this node does not serve.
//!
//! Their clients would otherwise sleep as long before their next attempts, and could miss a short
//! spell of service. This way they make no more attempts, and get in as soon as it begins.

use super::CommittedState;
use crate::messages::Greeting;
use std::collections::{BTreeMap, VecDeque};
use worldkeep_protocol::HELLO_HOLD;
use worldkeep_schema::Moment;
use worldkeep_views::ConnectionId;

const RELEASED_PER_TURN: usize = 256;

#[derive(Default)]
pub(super) struct HeldHellos {
    /// Each with the end of its hold.
    greetings: BTreeMap<ConnectionId, (Moment, Box<Greeting>)>,
    /// It may still name connections that have gone, and whose ids are in use again.
    in_order: VecDeque<(Moment, ConnectionId)>,
}

impl HeldHellos {
    pub fn add(&mut self, now: Moment, connection: ConnectionId, greeting: Box<Greeting>) {
        let until = now + HELLO_HOLD;
        self.greetings.insert(connection, (until, greeting));
        self.in_order.push_back((until, connection));
    }

    pub fn remove(&mut self, connection: ConnectionId) {
        self.greetings.remove(&connection);
    }
}

impl CommittedState {
    /// Returns when there will be more to release.
    pub(super) fn release_held_hellos(&mut self) -> Option<Moment> {
        for _ in 0..RELEASED_PER_TURN {
            let held = &mut self.held_hellos;
            let &(until, connection) = held.in_order.front()?;
            if !self.serving && until > self.now {
                return Some(until);
            }
            held.in_order.pop_front();
            if held
                .greetings
                .get(&connection)
                .is_some_and(|it| it.0 == until)
                && let Some((_, greeting)) = held.greetings.remove(&connection)
            {
                self.begin_login(connection, greeting);
            }
        }
        Some(self.now)
    }
}
