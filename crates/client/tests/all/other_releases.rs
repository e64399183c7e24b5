//! Row types that cannot hold all of a later release's rows.

use crate::frames::{Frame, shape};
use crate::harness::{Harness, config};
use worldkeep_client::Reason;
use worldkeep_client::protocol::ops;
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
fn a_variant_that_the_row_type_cannot_hold_stops_the_client_with_its_cache_whole() {
    let mut harness = Harness::live(config().table::<Monster>());
    let monsters = shape::<NextMonster>(4);
    let [calm, fleeing] = [NextMood::Calm, NextMood::Fleeing(5)].map(|mood| NextMonster {
        health: 9,
        mood,
        id: 1,
    });
    let rows = Frame::default().insert(&monsters, &calm);
    let frame = Frame::from(10).block(10, true, std::slice::from_ref(&monsters), rows);
    harness.receive(frame.transaction(1, &[]).update(&monsters, &calm, &fleeing));
    assert!(matches!(
        harness.seen.endings[..],
        [Reason::Incompatible(_)]
    ));
    assert_eq!(harness.client.cache().table::<Monster>().len(), 1);
}

#[derive(Clone, Codec, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Typed)]
enum Slot {
    Head,
    #[worldkeep(unknown)]
    Unknown,
}

#[derive(Clone, Codec, Eq, Hash, Ord, PartialEq, PartialOrd, Typed)]
enum NextSlot {
    Head,
    Ring,
    Tail,
}

#[derive(Clone, Codec, Row)]
#[row(table = "gear")]
struct Gear {
    #[key]
    slot: Slot,
    covers: Vec<Slot>,
}

#[derive(Clone, Codec, Row)]
#[row(table = "gear")]
struct NextGear {
    #[key]
    slot: NextSlot,
    covers: Vec<NextSlot>,
}

fn gear(slot: NextSlot, rings: usize) -> NextGear {
    let covers = vec![NextSlot::Ring; rings];
    NextGear { slot, covers }
}

fn wearing(rows: &[NextGear]) -> Harness {
    let (mut harness, shape) = (
        Harness::live(config().table::<Gear>()),
        shape::<NextGear>(4),
    );
    let rows = (rows.iter()).fold(Frame::default(), |all, row| all.insert(&shape, row));
    harness.receive(Frame::from(10).block(10, true, &[shape], rows));
    harness
}

#[test]
fn a_column_with_unknown_variants_takes_a_splice() {
    let (mut harness, shape) = (wearing(&[gear(NextSlot::Head, 50)]), shape::<NextGear>(4));
    let [old, new] = [50, 51].map(|rings| gear(NextSlot::Head, rings).to_bytes());
    let mut frame = Frame::from(10).transaction(1, &[]);
    ops::write_splice(&mut frame.0, shape.table, &shape.layout(), &old, &new);
    harness.receive(frame);
    let cached = harness.client.cache().table::<Gear>().get(&Slot::Head);
    assert_eq!(cached.unwrap().covers, vec![Slot::Unknown; 51]);
}

#[test]
fn unknown_variants_in_keys_stop_the_client_and_are_not_taken_for_the_nodes_fault() {
    let harness = wearing(&[gear(NextSlot::Ring, 0), gear(NextSlot::Tail, 0)]);
    assert!(matches!(
        harness.seen.endings[..],
        [Reason::Incompatible(_)]
    ));
}
