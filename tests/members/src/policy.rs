//! The repair policy: which list of voters the primary should move to.

use std::cmp::Reverse;

use crate::Group;

#[derive(Clone, Debug)]
pub struct Policy {
    /// Three or five.
    pub wanted: usize,
    /// The zone of each machine that may vote.
    pub zones: Vec<u8>,
}

impl Policy {
    /// The primary must be among the `fit`. Returns `None` if the list is to stay.
    pub fn next_voters(&self, voters: Group, primary: usize, fit: Group) -> Option<Group> {
        fit.has_majority_of(voters).then_some(())?;
        // Growth past three needs every voter, so one that is unfit is replaced first.
        let most = match fit.includes(voters) {
            true => self.wanted,
            false => self.wanted.min(voters.len().max(3)),
        };
        // As many disks as may be lost must never have been a whole list.
        let least = self.wanted / 2 + 1;
        let lists =
            (fit.subsets()).filter(|it| it.has(primary) && (least..=most).contains(&it.len()));
        lists
            .min_by_key(|&it| {
                (
                    Reverse(it.len()),
                    self.most_in_a_zone(it),
                    (it - voters).len(),
                )
            })
            .filter(|best| *best != voters)
    }

    fn most_in_a_zone(&self, voters: Group) -> usize {
        let beside = |one: usize| {
            voters
                .iter()
                .filter(|&it| self.zones[it] == self.zones[one])
                .count()
        };
        voters.iter().map(beside).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows the policy until it rests, and checks that the fit machines can commit each change.
    fn settle(policy: &Policy, mut voters: Group, fit: Group) -> Group {
        for _ in 0..=2 {
            let Some(next) = policy.next_voters(voters, 0, fit) else {
                return voters;
            };
            assert!(next.has(0) && fit.includes(next) && fit.has_majority_of(voters));
            assert!(next.len() > policy.wanted / 2);
            assert!(next.len() <= 3 || voters.len() > 3 || fit.includes(voters));
            voters = next;
        }
        panic!("{policy:?} needs over two changes with {fit:?} fit");
    }

    #[test]
    fn six_machines_in_any_three_zones_are_repaired_within_two_changes() {
        let groups = || Group::first(6).subsets().filter(|it| it.has(0));
        for (wanted, layout) in (0..3_u32.pow(5)).flat_map(|it| [(3, it), (5, it)]) {
            let zones = Vec::from_iter((0..6).map(|it| (layout / 3_u32.pow(it) % 3) as u8));
            let outside =
                [0, 1, 2].map(|zone| Group::from_iter((0..6).filter(|&it| zones[it] != zone)));
            let survives_a_zone = |list| outside.iter().all(|it| it.has_majority_of(list));
            let policy = Policy { wanted, zones };
            for voters in groups().filter(|it| it.len() <= 5) {
                for fit in groups() {
                    let end = settle(&policy, voters, fit);
                    if !fit.has_majority_of(voters) || fit.len() <= wanted / 2 {
                        assert_eq!(end, voters);
                        continue;
                    }
                    assert!(fit.includes(end) && end.len() == wanted.min(fit.len()));
                    let mut others = fit.subsets().filter(|it| it.len() == end.len());
                    assert!(survives_a_zone(end) || !others.any(survives_a_zone));
                }
            }
        }
    }
}
