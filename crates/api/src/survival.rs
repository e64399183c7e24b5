//! Which losses a world would survive now, by what one voter knows of the others.

use serde::{Deserialize, Serialize};

use crate::VoterStatus;

/// Whether the world would go on by itself, with every confirmed call, if any one of these were lost.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Survives {
    pub machine: bool,
    /// These are missing if no voter names its own.
    pub zone: Option<bool>,
    pub region: Option<bool>,
}

/// A voter that names no place may be anywhere.
fn differ(one: &Option<String>, other: &Option<String>) -> bool {
    one.is_some() && other.is_some() && one != other
}

impl Survives {
    /// `machine`: any two of the voters could commit together. For a place, no two may be lost together either.
    pub fn of(voters: &[VoterStatus], machine: bool) -> Self {
        let all_pairs = |are_apart: fn(&VoterStatus, &VoterStatus) -> bool| {
            let later = |at: usize| voters[at + 1..].iter().map(move |it| (&voters[at], it));
            machine && ((0..voters.len()).flat_map(later)).all(|(one, other)| are_apart(one, other))
        };
        Self {
            machine,
            zone: (voters.iter().any(|it| it.zone.is_some())).then(|| {
                all_pairs(|one, other| {
                    differ(&one.zone, &other.zone) || differ(&one.region, &other.region)
                })
            }),
            region: (voters.iter().any(|it| it.region.is_some()))
                .then(|| all_pairs(|one, other| differ(&one.region, &other.region))),
        }
    }

    /// Each loss that can be judged, by name.
    pub fn each(&self) -> impl Iterator<Item = (&'static str, bool)> {
        let all = [
            ("machine", Some(self.machine)),
            ("zone", self.zone),
            ("region", self.region),
        ];
        (all.into_iter()).filter_map(|(loss, is_survived)| Some((loss, is_survived?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each voter is `region/zone`, with a `!` in front if it does not work.
    fn survived(voters: &[&str]) -> Vec<(&'static str, bool)> {
        let name = |it: &str| Some(it.to_owned()).filter(|it| !it.is_empty());
        let voter = |it: &&str| {
            let (region, zone) = it.trim_start_matches('!').split_once('/').unwrap();
            VoterStatus {
                is_working: !it.starts_with('!'),
                region: name(region),
                zone: name(zone),
                ..VoterStatus::default()
            }
        };
        let voters = Vec::from_iter(voters.iter().map(voter));
        let machine = voters.iter().filter(|it| it.is_working).count() == 3;
        Vec::from_iter(Survives::of(&voters, machine).each())
    }

    #[test]
    fn a_loss_is_survived_only_if_two_working_voters_are_surely_left() {
        let all =
            |machine, zone, region| [("machine", machine), ("zone", zone), ("region", region)];
        assert_eq!(survived(&["/", "/", "/"]), [("machine", true)]);
        assert_eq!(survived(&["eu/a"]), all(false, false, false));
        assert_eq!(survived(&["eu/a", "eu/b", "eu/c"]), all(true, true, false));
        assert_eq!(survived(&["eu/a", "eu/b", "eu/a"]), all(true, false, false));
        assert_eq!(survived(&["eu/a", "eu/b", "eu/"]), all(true, false, false));
        assert_eq!(survived(&["eu/a", "eu/b", "us/a"]), all(true, true, false));
        assert_eq!(survived(&["eu/a", "us/a", "ap/a"]), all(true, true, true));
        assert_eq!(survived(&["eu/a", "us/a", "/b"]), all(true, true, false));
        assert_eq!(
            survived(&["eu/a", "us/a", "!ap/a"]),
            all(false, false, false)
        );
    }
}
