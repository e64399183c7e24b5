//! Row types that cannot hold all of a later release's rows.

use crate::frames::{Frame, shape};
use crate::harness::{Harness, config};
use worldkeep_client::schema::{Codec, Row, Typed};

#[derive(Clone, Codec, Debug, PartialEq, Typed)]
enum Mood {
    Calm,
}

#[derive(Clone, Codec, Debug, PartialEq, Row)]
#[row(table = "monster")]
struct Monster {
    #[key]
    id: u32,
    mood: Mood,
    health: u8,
}

#[derive(Clone, Codec, Typed)]
enum NextMood {
    Fleeing(u32),
    Calm,
}

#[derive(Clone, Codec, Row)]
#[row(table = "monster")]
struct NextMonster {
    health: u8,
    mood: NextMood,
    #[key]
    id: u32,
}

#[test]
fn a_row_is_left_out_while_it_has_a_variant_that_its_type_cannot_hold() {
    let mut harness = Harness::live(config().table::<Monster>());
    let monsters = shape::<NextMonster>(4);
    let versions = [(9, None), (9, Some(5)), (4, Some(5)), (4, None)].map(|(health, from)| {
        let mood = from.map_or(NextMood::Calm, NextMood::Fleeing);
        NextMonster {
            health,
            mood,
            id: 1,
        }
    });
    let rows = Frame::default().insert(&monsters, &versions[0]);
    harness.receive(Frame::from(10).block(10, true, std::slice::from_ref(&monsters), rows));
    let seen = (10..).zip(versions.windows(2)).map(|(offset, pair)| {
        let frame = Frame::from(offset).transaction(1, &[]);
        harness.receive(frame.update(&monsters, &pair[0], &pair[1]));
        let table = harness.client.cache().table::<Monster>();
        (table.get(&1).map(|it| it.health), table.left_out())
    });
    assert_eq!(Vec::from_iter(seen), [(None, 1), (None, 1), (Some(4), 0)]);
}
