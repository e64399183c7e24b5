//! Checks that the calls in the log are exactly those that their callers were told had committed.

use super::fact::Commit;
use super::{Findings, Violation};
use crate::access;
use crate::evidence::{Confirmed, Evidence};
use emberfall_module::Stamp;
use hashbrown::{HashMap, HashSet};
use std::cmp::Reverse;
use worldkeep_auth::player_identity;
use worldkeep_schema::{Identity, StreamId};

pub struct Calls {
    /// The lowest offset is last.
    confirmed: Vec<Confirmed>,
    unsettled: HashMap<Stamp, u32>,
    /// Nobody knows what these were told.
    lost_players: HashSet<Identity>,
    last_sequence: HashMap<StreamId, u64>,
}

impl Calls {
    pub fn new(evidence: &Evidence) -> Self {
        let mut confirmed = evidence.confirmed.clone();
        confirmed.sort_by_key(|call| Reverse(call.offset));
        let mut unsettled = HashMap::new();
        for stamp in &evidence.unsettled {
            *unsettled.entry(*stamp).or_default() += 1;
        }
        Self {
            confirmed,
            unsettled,
            lost_players: (evidence.lost_players.iter())
                .map(|&id| player_identity(&access::subject(id)))
                .collect(),
            last_sequence: HashMap::new(),
        }
    }

    pub fn check_commit(&mut self, commit: &Commit, findings: &mut Findings) {
        let offset = commit.offset;
        // An administrator's calls have no stamp, and timers no request.
        let mut unclaimed = commit.request.and(commit.stamp);
        while let Some(call) = self.confirmed.pop_if(|call| call.offset <= offset) {
            if unclaimed
                .take_if(|stamp| call.offset == offset && *stamp == call.stamp)
                .is_none()
            {
                findings.report(Violation::LostCall {
                    offset: call.offset,
                });
            }
        }
        if let Some(stamp) = unclaimed {
            match self.unsettled.get_mut(&stamp).filter(|count| **count > 0) {
                Some(count) => *count -= 1,
                None if commit
                    .caller
                    .is_some_and(|it| self.lost_players.contains(&it)) => {}
                None => findings.report(Violation::UnconfirmedCall { offset }),
            }
        }
        if let Some(request) = commit.request {
            let last = self.last_sequence.entry(request.stream).or_default();
            if request.sequence <= *last {
                findings.report(Violation::RepeatedRequest { request, offset });
            }
            *last = request.sequence.max(*last);
        }
    }

    pub fn finish(self, findings: &mut Findings) {
        for call in self.confirmed {
            findings.report(Violation::LostCall {
                offset: call.offset,
            });
        }
    }
}
