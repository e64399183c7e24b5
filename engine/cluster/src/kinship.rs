//! How two worlds are related, by the promotions that led to each.

use worldkeep_schema::WorldId;

use crate::roster::{Predecessor, Roster};

/// What another world is to this one.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Kinship {
    Same,
    /// This one has taken its place.
    Earlier,
    /// It has taken this one's place, and names this one so.
    Later(Predecessor),
    /// Both go back to one world, and neither to the other. Nothing puts the two in order.
    Sibling,
    Stranger,
}

impl Kinship {
    /// A roster that is not known counts as one without predecessors.
    pub fn of(
        (own, own_roster): (WorldId, Option<&Roster>),
        (other, other_roster): (WorldId, Option<&Roster>),
    ) -> Self {
        let [ours, theirs] =
            [own_roster, other_roster].map(|it| it.map_or(&[][..], Roster::predecessors));
        let find = |all: &[Predecessor], world| all.iter().copied().find(|it| it.world == world);
        if own == other {
            Kinship::Same
        } else if find(ours, other).is_some() {
            Kinship::Earlier
        } else if let Some(predecessor) = find(theirs, own) {
            Kinship::Later(predecessor)
        } else if ours.iter().any(|it| find(theirs, it.world).is_some()) {
            Kinship::Sibling
        } else {
            Kinship::Stranger
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire_position::WirePosition;

    /// The last letter is the world, and those before it are its predecessors.
    fn world(line: &str) -> (WorldId, Roster) {
        let (own, earlier) = line.as_bytes().split_last().unwrap();
        let end = WirePosition(Default::default());
        let roster = earlier.iter().fold(Roster::founding(&[]), |roster, it| {
            let world = WorldId([*it; 16]);
            roster.succeeded_by(&[], Predecessor { world, end })
        });
        (WorldId([*own; 16]), roster)
    }

    fn kinship(own: &str, other: &str) -> Kinship {
        let (own, other) = (world(own), world(other));
        Kinship::of((own.0, Some(&own.1)), (other.0, Some(&other.1)))
    }

    #[test]
    fn the_number_of_promotions_puts_no_siblings_in_order() {
        assert_eq!(kinship("ab", "ab"), Kinship::Same);
        for (earlier, later) in [("a", "ab"), ("a", "abc"), ("ab", "abc")] {
            assert_eq!(kinship(later, earlier), Kinship::Earlier);
            assert!(matches!(kinship(earlier, later), Kinship::Later(_)));
        }
        for (one, other, expected) in [
            ("ab", "ac", Kinship::Sibling),
            ("ab", "acd", Kinship::Sibling),
            ("abc", "abd", Kinship::Sibling),
            ("a", "b", Kinship::Stranger),
            ("ab", "cd", Kinship::Stranger),
        ] {
            assert_eq!([kinship(one, other), kinship(other, one)], [expected; 2]);
        }
    }
}
