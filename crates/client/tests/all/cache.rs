//! The cache is whole at some offset, whatever a node sends.

use crate::frames::{Frame, shape};
use crate::harness::{Harness, Hero, config, hero, heroes};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use worldkeep_client::protocol::{Parts, ops};
use worldkeep_client::schema::{Codec, DecodeError, Field, Offset, Reader, Row, Type, Typed};
use worldkeep_client::{Cause, Change, Changes, Client, Config, Event, Reason, Status};

fn pay(frame: Frame, gold: u32) -> Frame {
    (frame.transaction(2, b"tag"))
        .update(&heroes(), &hero(1, 100), &hero(1, 100 - gold))
        .update(&heroes(), &hero(2, 100), &hero(2, 100 + gold))
}

#[test]
fn a_frame_that_overtakes_another_is_not_applied() {
    let mut harness = Harness::live(config());
    harness.receive(pay(Frame::from(12), 5));
    assert!(matches!(&harness.seen.endings[..], [Reason::Protocol(_)]));
    assert_eq!(harness.rows(), [hero(1, 100), hero(2, 100)]);
    assert_eq!(
        harness.greet().resume.unwrap().offset,
        None,
        "it asks for a snapshot"
    );
}

#[test]
fn half_a_transaction_is_undone() {
    let mut harness = Harness::live(config());
    let frame = pay(Frame::from(10), 5)
        .transaction(1, &[])
        .delete(&heroes(), &hero(1, 95))
        .insert(&heroes(), &hero(3, 0))
        .update(&heroes(), &hero(2, 105), &hero(2, 0))
        .delete(&heroes(), &hero(9, 0));
    harness.receive(frame);
    assert_eq!(harness.seen.updates.len(), 1);
    assert_eq!(harness.rows(), [hero(1, 95), hero(2, 105)]);
    assert_eq!(harness.client.offset(), Offset(12));
}

#[test]
fn a_snapshot_appears_at_once_as_its_difference() {
    let mut harness = Harness::live(config());
    let rows = Frame::default()
        .insert(&heroes(), &hero(1, 100))
        .insert(&heroes(), &hero(3, 7));
    let frame = Frame::from(10).block(20, true, &[heroes()], rows).0;
    let (first, last) = frame.split_at(frame.len() - 1);
    harness.receive(Frame([&Parts::prefix(false), first].concat()));
    assert_eq!(harness.rows(), [hero(1, 100), hero(2, 100)]);
    harness.receive(Frame([&Parts::prefix(true), last].concat()));
    let difference = vec![Change::Delete(hero(2, 100)), Change::Insert(hero(3, 7))];
    assert_eq!(harness.seen.updates, [(Cause::Snapshot, 20, difference)]);
}

#[test]
fn a_snapshot_from_the_past_is_refused() {
    let mut harness = Harness::live(config());
    harness.receive(Frame::from(10).block(9, true, &[], Frame::default()));
    assert_eq!(
        (harness.rows().len(), harness.client.offset()),
        (2, Offset(10))
    );
}

#[derive(Clone, Codec, Row)]
#[row(table = "hero")]
struct NextHero {
    name: String,
    gold: u64,
    #[key]
    id: u32,
}

fn next_hero(name: &str, gold: u64) -> NextHero {
    NextHero {
        name: name.into(),
        gold,
        id: 1,
    }
}

#[test]
fn an_older_row_type_reads_a_newer_table_while_its_values_fit() {
    let mut harness = Harness::live(config());
    let next = shape::<NextHero>(3);
    let rows = Frame::default().insert(&next, &next_hero("a", 100));
    let frame = Frame::from(10)
        .block(11, true, std::slice::from_ref(&next), rows)
        .transaction(1, &[])
        .update(&next, &next_hero("a", 100), &next_hero("b", 100))
        .transaction(1, &[])
        .update(&next, &next_hero("b", 100), &next_hero("c", 5))
        .transaction(1, &[])
        .update(&next, &next_hero("c", 5), &next_hero("c", u64::MAX));
    harness.receive(frame);
    let changes: Vec<_> = harness
        .seen
        .updates
        .drain(..)
        .map(|update| update.2)
        .collect();
    let paid = Change::Update {
        old: hero(1, 100),
        new: hero(1, 5),
    };
    assert_eq!(
        changes,
        [vec![Change::Delete(hero(2, 100))], vec![], vec![paid]]
    );
    assert!(matches!(
        harness.client.stop_reason(),
        Some(Reason::Incompatible(_))
    ));
    assert_eq!(harness.rows(), [hero(1, 5)]);
}

#[test]
fn a_row_type_that_does_not_fit_is_named() {
    let (mut renamed, mut retyped, mut rekeyed) = (heroes(), heroes(), heroes());
    renamed.columns[1].name = "silver".into();
    retyped.columns[1].ty = NextHero::columns().remove(0).ty;
    rekeyed.key = vec![1];
    for (shape, problem) in [
        (renamed, "no column `gold`"),
        (retyped, "`hero.gold` is string, not u32"),
        (rekeyed, "the key of `hero` is (gold), not (id)"),
    ] {
        let mut harness = Harness::live(config());
        harness.receive(Frame::from(10).block(11, true, &[shape], Frame::default()));
        let reason = harness.client.stop_reason().unwrap().to_string();
        assert!(reason.contains(problem), "{reason}");
        assert_eq!(harness.rows().len(), 2);
    }
}

#[derive(Clone, Codec, Row)]
#[row(table = "plot")]
struct Plot {
    #[key]
    id: u32,
    owner: Option<String>,
}

#[test]
fn an_option_whose_column_is_missing_is_not_read_as_none() {
    let mut renamed = shape::<Plot>(4);
    renamed.columns[1].name = "holder".into();
    renamed.gone = vec!["owner".into()];
    let mut harness = Harness::live(config().table::<Plot>());
    harness.receive(Frame::from(10).block(11, true, &[renamed], Frame::default()));
    let reason = harness.client.stop_reason().unwrap().to_string();
    assert!(reason.contains("no column `owner`"), "{reason}");
}

/// Whatever the damage, the changes that were reported add up to the cache.
#[test]
fn damaged_frames_never_panic_or_tear_the_cache() {
    let rows = Frame::default()
        .insert(&heroes(), &hero(1, 1))
        .insert(&heroes(), &hero(5, 5));
    let frame = pay(Frame::from(10), 5)
        .insert(&heroes(), &hero(4, 4))
        .block(13, true, &[heroes()], rows)
        .transaction(1, &[])
        .delete(&heroes(), &hero(5, 5));
    let mut random = fastrand::Rng::with_seed(1);
    let mut survivors = 0;
    for _ in 0..20_000 {
        let mut damaged = frame.clone();
        for _ in 0..random.usize(1..3) {
            damaged.0[random.usize(..frame.0.len())] = random.u8(..) >> random.u8(..8);
        }
        Harness::live(Config::new(["untyped"])).receive(damaged.clone());
        let mut harness = Harness::live(config());
        let mut told: Vec<Hero> = harness.rows();
        harness.receive(damaged);
        for change in harness.seen.updates.iter().flat_map(|update| &update.2) {
            told.retain(|row| Some(row) != change.before());
            told.extend(change.after().cloned());
        }
        told.sort();
        assert_eq!(told, harness.rows());
        survivors += usize::from(harness.client.status() == Status::Live);
    }
    assert!(
        (1..20_000).contains(&survivors),
        "both kinds of damage were tried"
    );
}

/// The bytes of `2_u32` are those of `1_i32`, and of a hero with 2 gold.
#[test]
fn untyped_rows_are_paired_across_shapes_only_by_a_key_that_means_the_same() {
    let (mut widened, mut signed, mut rekeyed) = (heroes(), heroes(), heroes());
    widened.columns[0].ty = Type::U64;
    signed.columns[0].ty = Type::I32;
    rekeyed.key = vec![1];
    for (shape, updates_expected) in [(widened, 1), (signed, 0), (rekeyed, 0)] {
        let mut harness = Harness::live(Config::new(["untyped"]));
        let rows = Frame::default().insert(&heroes(), &hero(2, 2));
        let frame = Frame::from(10).block(11, true, &[shape], rows);
        let mut changes = Vec::new();
        let mut note = |_: &mut Client, event: Event<'_>| {
            if let Event::Update(update) = event {
                changes.extend_from_slice(update.changes.dynamic());
            }
        };
        harness.client.received(harness.now, &frame.0, &mut note);
        let is_update = |change: &&Change<_>| matches!(change, Change::Update { .. });
        assert_eq!(changes.iter().filter(is_update).count(), updates_expected);
        assert_eq!(changes.len(), 3 - updates_expected);
    }
}

#[derive(Clone, Codec, Debug, PartialEq, Row)]
#[row(table = "map")]
struct NarrowMap {
    #[key]
    id: u8,
    height: i8,
    tiles: Option<Vec<u8>>,
}

#[derive(Clone, Codec, Row)]
#[row(table = "map")]
struct WideMap {
    #[key]
    id: u16,
    height: i32,
    tiles: Option<Vec<u64>>,
}

#[test]
fn a_row_type_with_8_bit_integers_reads_wider_ones_while_they_fit() {
    let maps = shape::<WideMap>(4);
    let map = |height, tile| WideMap {
        id: 200,
        height,
        tiles: Some(vec![tile]),
    };
    let mut harness = Harness::live(config().table::<NarrowMap>());
    let rows = Frame::default().insert(&maps, &map(-1, 1));
    let frame = (Frame::from(10).block(11, true, std::slice::from_ref(&maps), rows))
        .transaction(1, &[])
        .update(&maps, &map(-1, 1), &map(-100, 255))
        .transaction(1, &[])
        .update(&maps, &map(-100, 255), &map(-100, 256));
    harness.receive(frame);
    let expected = NarrowMap {
        id: 200,
        height: -100,
        tiles: Some(vec![255]),
    };
    let cached = harness.client.cache().table::<NarrowMap>().get(&200);
    assert_eq!(cached, Some(&expected));
    assert!(matches!(
        harness.seen.endings[..],
        [Reason::Incompatible(_)]
    ));
}

#[test]
fn a_splice_edits_the_worlds_encoding_and_passes_over_columns_that_the_row_lacks() {
    #[derive(Clone, Codec, Row)]
    #[row(table = "hero")]
    struct Narrow {
        name: String,
        gold: u8,
        #[key]
        id: u32,
    }
    let narrow = |name: &str, gold| Narrow {
        name: name.into(),
        gold,
        id: 1,
    };
    let (old, new, shape) = (narrow("a", 200), narrow("b", 201), shape::<Narrow>(3));
    let rows = Frame::default().insert(&shape, &old);
    let mut frame = Frame::from(10)
        .block(11, true, std::slice::from_ref(&shape), rows)
        .transaction(1, &[]);
    ops::write_splice(
        &mut frame.0,
        shape.table,
        &shape.layout(),
        &old.to_bytes(),
        &new.to_bytes(),
    );
    let mut harness = Harness::live(config());
    harness.receive(frame);
    assert_eq!(harness.rows(), [hero(1, 201)]);
}

#[derive(Clone)]
struct Sorted(BTreeSet<u32>);

impl Typed for Sorted {
    fn ty() -> Type {
        Vec::<u32>::ty()
    }
}

impl Codec for Sorted {
    fn encode(&self, out: &mut Vec<u8>) {
        Vec::from_iter(self.0.iter().copied()).encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Sorted(Vec::decode(reader)?.into_iter().collect()))
    }
}

#[test]
fn a_splice_edits_the_worlds_encoding_though_a_codec_writes_another() {
    #[derive(Clone, Codec, Row)]
    #[row(table = "bag")]
    struct Bag {
        #[key]
        id: u32,
        items: Option<Vec<u32>>,
    }
    #[derive(Clone, Codec, Row)]
    #[row(table = "bag")]
    struct SortedBag {
        #[key]
        id: u32,
        items: Option<Sorted>,
    }
    let bag = |first, count| Bag {
        id: 1,
        items: Some(Vec::from_iter([first].into_iter().chain((10..count).rev()))),
    };
    let shape = shape::<Bag>(4);
    let rows = Frame::default().insert(&shape, &bag(1, 90));
    let mut frame = (Frame::from(10).block(11, true, std::slice::from_ref(&shape), rows))
        .transaction(1, &[])
        .update(&shape, &bag(1, 90), &bag(101, 80));
    for first in [101, 102] {
        frame = frame.transaction(1, &[]);
        let (old, new) = (bag(first, 80).to_bytes(), bag(first + 1, 80).to_bytes());
        ops::write_splice(&mut frame.0, shape.table, &shape.layout(), &old, &new);
    }
    let mut harness = Harness::live(config().table::<SortedBag>());
    harness.receive(frame);
    let cached = harness.client.cache().table::<SortedBag>().get(&1);
    let Sorted(items) = cached.unwrap().items.clone().unwrap();
    assert_eq!(items, (10..80).chain([103]).collect());
}

#[test]
fn a_struct_that_lacks_a_field_is_read_and_spliced_in_the_worlds_bytes() {
    #[derive(Clone, Codec, Typed)]
    struct Item {
        luck: Option<u8>,
        count: u32,
    }
    #[derive(Clone, Codec, Typed)]
    struct OldItem {
        count: u32,
    }
    #[derive(Clone, Codec, Row)]
    #[row(table = "bag")]
    struct Bag {
        #[key]
        id: u32,
        items: Vec<Item>,
    }
    #[derive(Clone, Codec, Row)]
    #[row(table = "bag")]
    struct OldBag {
        #[key]
        id: u32,
        items: Vec<OldItem>,
    }
    let bag = |last| {
        let luck = Some(7);
        let items = (0..80)
            .chain([last])
            .map(|count| Item { luck, count })
            .collect();
        Bag { id: 1, items }
    };
    let shape = shape::<Bag>(4);
    let rows = Frame::default().insert(&shape, &bag(100));
    let mut frame = Frame::from(10).block(11, true, std::slice::from_ref(&shape), rows);
    for last in [100, 101] {
        frame = frame.transaction(1, &[]);
        let (old, new) = (bag(last).to_bytes(), bag(last + 1).to_bytes());
        ops::write_splice(&mut frame.0, shape.table, &shape.layout(), &old, &new);
    }
    let mut harness = Harness::live(config().table::<OldBag>());
    harness.receive(frame);
    let cached = harness.client.cache().table::<OldBag>().get(&1).unwrap();
    assert!((cached.items.iter().map(|item| item.count)).eq((0..80).chain([102])));
}

#[test]
fn a_tuple_that_has_grown_is_not_read_by_position() {
    #[derive(Clone, Codec, Row)]
    #[row(table = "spot")]
    struct Spot {
        #[key]
        id: u32,
        place: (u32, u32, u32),
    }
    #[derive(Clone, Codec, Row)]
    #[row(table = "spot")]
    struct OldSpot {
        #[key]
        id: u32,
        place: (u32, u32),
    }
    let mut harness = Harness::live(config().table::<OldSpot>());
    harness.receive(Frame::from(10).block(11, true, &[shape::<Spot>(4)], Frame::default()));
    assert!(matches!(
        harness.seen.endings[..],
        [Reason::Incompatible(_)]
    ));
}

#[test]
fn types_of_one_name_that_do_not_fit_are_spelled_out() {
    #[derive(Clone, Codec, Typed)]
    struct Place(u32, u32);
    #[derive(Clone, Codec, Row)]
    #[row(table = "route")]
    struct Route {
        #[key]
        id: u32,
        places: Vec<Place>,
    }
    let mut grown = shape::<Route>(4);
    let fields = ["0", "1", "2"].map(|name| Field::new(name, Type::U32));
    grown.columns[1].ty = Type::List(Type::structure("Place", fields.into()).into());
    let mut harness = Harness::live(config().table::<Route>());
    harness.receive(Frame::from(10).block(11, true, &[grown], Frame::default()));
    let reason = harness.client.stop_reason().unwrap().to_string();
    let problem = "is list<Place(0: u32, 1: u32, 2: u32)>, not list<Place(0: u32, 1: u32)>";
    assert!(reason.contains(problem), "{reason}");
}

#[test]
fn a_snapshot_reports_what_changed_in_a_column_whose_codec_has_no_way_back() {
    #[derive(Clone)]
    struct ReadOnly(u32);
    impl Typed for ReadOnly {
        fn ty() -> Type {
            Type::U32
        }
    }
    impl Codec for ReadOnly {
        fn encode(&self, _: &mut Vec<u8>) {}

        fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
            u32::decode(reader).map(ReadOnly)
        }
    }
    #[derive(Clone, Codec, Row)]
    #[row(table = "hero")]
    struct Shown {
        #[key]
        id: u32,
        gold: ReadOnly,
    }
    #[derive(Clone, Codec, Row)]
    #[row(table = "hero")]
    struct Grown {
        #[key]
        id: u32,
        luck: u32,
        gold: u8,
    }
    let changed = |harness: &mut Harness, frame: Frame| {
        let mut changed = Vec::new();
        let mut handler = |_: &mut Client, event: Event<'_>| {
            if let Event::Update(update) = event {
                let rows = update.changes.of::<Shown>().iter().map(Change::row);
                changed.extend(rows.map(|row| (row.id, row.gold.0)));
            }
        };
        (harness.client).received(harness.now, &frame.0, &mut handler);
        changed
    };
    let config = || Config::new(["a"]).table::<Shown>();
    let (grown, luck) = (shape::<Grown>(3), 7);
    let snapshot = |frame: Frame, gold| {
        let rows = [(1, gold), (2, 100)].map(|(id, gold)| Grown { id, luck, gold });
        let rows = (rows.iter()).fold(Frame::default(), |all, row| all.insert(&grown, row));
        frame.block(11, true, std::slice::from_ref(&grown), rows)
    };
    let mut harness = Harness::live(config());
    assert_eq!(
        changed(&mut harness, snapshot(Frame::from(10), 200)),
        [(1, 200)]
    );

    // The same change first comes in a transaction that is taken back.
    let mut harness = Harness::live(config());
    let broken = (Frame::from(10).transaction(1, &[]))
        .update(&heroes(), &hero(1, 100), &hero(1, 200))
        .update(&heroes(), &hero(9, 100), &hero(9, 200));
    harness.receive(broken);
    harness.greet();
    let greeting = Frame::from(0).message(crate::frames::welcome(1, 1, 0));
    assert_eq!(changed(&mut harness, snapshot(greeting, 200)), [(1, 200)]);
}

#[test]
fn a_row_type_that_another_has_replaced_is_not_read_as_empty() {
    #[derive(Clone, Codec, Row)]
    #[row(table = "hero")]
    struct HeroId {
        #[key]
        id: u32,
    }
    let mut harness = Harness::live(config().table::<HeroId>().table::<Hero>());
    let mut changes = Changes::default();
    let mut note = |_: &mut Client, event: Event<'_>| {
        if let Event::Update(update) = event {
            changes = update.changes.clone();
        }
    };
    (harness.client).received(harness.now, &pay(Frame::from(10), 5).0, &mut note);
    let cache = harness.client.cache();
    assert_eq!((harness.rows().len(), changes.of::<Hero>().len()), (2, 2));
    assert!(cache.table::<NextHero>().is_empty(), "it was never given");
    let reads: [&dyn Fn() -> usize; 2] = [&|| cache.table::<HeroId>().len(), &|| {
        changes.of::<HeroId>().len()
    }];
    for read in reads {
        let panic = catch_unwind(AssertUnwindSafe(read)).unwrap_err();
        let text = panic.downcast_ref::<String>().unwrap();
        assert!(text.starts_with("`hero` is cached as"), "{text}");
    }
}

#[derive(Clone, Codec, Row)]
#[row(table = "shop", orders = ["(1)"])]
struct Shop {
    #[key]
    id: u32,
    offer: (u32, u32),
}

#[test]
fn a_former_order_of_unnamed_fields_stops_even_a_client_that_holds_the_table() {
    let mut shop = shape::<Shop>(4);
    let mut harness = Harness::live(config().table::<Shop>());
    shop.gone = vec!["(0)".into()];
    harness.receive(Frame::from(10).block(11, true, &[shop.clone()], Frame::default()));
    assert!(harness.client.stop_reason().is_none());
    shop.gone.push("(1)".into());
    harness.receive(Frame::from(11).block(12, true, &[shop], Frame::default()));
    let reason = harness.client.stop_reason().unwrap().to_string();
    assert!(reason.contains("have changed places"), "{reason}");
}

#[test]
fn a_former_order_stops_a_row_type_that_has_the_games_wrappers() {
    use worldkeep_schema::{Orders, Typed};
    #[derive(Clone, Codec, Typed)]
    struct Gold(u32);
    #[derive(Clone, Codec, Row)]
    #[row(table = "shop")]
    struct OwnShop {
        #[key]
        id: u32,
        offer: (u32, Gold),
    }
    let mut harness = Harness::live(config().table::<OwnShop>());
    for (offset, former) in [(11, <(Gold, u32)>::ty()), (12, <(u32, Gold)>::ty())] {
        assert!(harness.client.stop_reason().is_none());
        let (mut shop, mut columns) = (shape::<Shop>(4), OwnShop::columns());
        columns[1].ty = former;
        shop.gone = Orders::Defined(&[]).in_columns("shop", &columns);
        harness.receive(Frame::from(offset - 1).block(offset, true, &[shop], Frame::default()));
    }
    let reason = harness.client.stop_reason().unwrap().to_string();
    assert!(reason.contains("have changed places"), "{reason}");
}
