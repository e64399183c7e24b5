//! Reading a stream's details allocates, so the allocator counts how many a login reads.

use crate::{ALLOCATOR, ALONE, Voter};
use worldkeep_schema::{Identity, StreamId};
use worldkeep_state::{Attachment, Input, Purpose, Seen};

fn sign_in(voter: &mut Voter) -> StreamId {
    voter.connections += 1;
    let mut seen = Seen::of(&voter.committed, None);
    (seen.purpose, seen.sign_in_id) = (Purpose::SignIn, voter.connections as u32);
    voter.send([Input::Open {
        attachment: Attachment {
            node_boot: 1,
            connection: voter.connections,
        },
        identity: Identity([7; 16]),
        // So small a world would allow a player fewer streams.
        admin: true,
        presence: true,
        stream: None,
        seen,
        claims: Vec::new(),
    }]);
    voter.opened.take().expect("it is let in")
}

/// Each client then loses its connection, so its session lingers.
fn allocations_of_logins(voter: &mut Voter, count: usize) -> usize {
    let before = ALLOCATOR.stats().allocations;
    for _ in 0..count {
        let (stream, epoch, clean) = (sign_in(voter), 1, false);
        voter.send([Input::Detach {
            stream,
            epoch,
            clean,
        }]);
    }
    ALLOCATOR.stats().allocations - before
}

#[test]
fn a_login_costs_no_more_for_a_player_with_thousands_of_streams() {
    let _alone = ALONE.lock();
    let mut voter = Voter::new();
    let [_, early, _, late] = [100, 100, 1800, 100].map(|it| allocations_of_logins(&mut voter, it));
    assert!(late < 2 * early, "{late} allocations against {early}");
}
