//! Unnamed fields are matched by position, so the plan asks when their wrappers change places.

use crate::older_clients::release;
use crate::random_releases::Built;
use crate::rig::{Rig, assert_mentions, native};
use worldkeep_logic::{Logic, Module};
use worldkeep_schema::{Codec, Crossing, Schema};

/// Each has its two types in a row, a timer, an argument and a result.
macro_rules! offers {
    ($($name:ident: $first:ty, $second:ty;)*) => {$(
        release! { $name, [Shop], [Restock, Buy, Quote],
            #[data] pub struct ItemId(pub u32);
            #[data] pub struct Gold(pub u32);
            #[data] pub struct Ware(pub u32);
            #[data] pub struct Coins(pub u32);
            #[data] pub struct Amount<T>(pub T);
            pub mod item { #[worldkeep_module::prelude::data] pub struct Id(pub u32); }
            pub mod hero { #[worldkeep_module::prelude::data] pub struct Id(pub u32); }
            #[data] pub enum Stall { Offer($first, $second) }
            #[data] pub struct Deal(pub $first, pub $second);
            #[table] pub struct Shop { #[key] pub id: u32, pub stall: Stall }
            #[call(timer)] pub fn restock(cx: &Context, deal: Deal) {}
            #[call] pub fn buy(cx: &Context, deals: Vec<($first, $second)>) {}
            #[call] pub fn quote(cx: &Context) -> Result<Option<[Deal; 2]>> { Ok(None) }
        }
    )*};
}

offers! {
    id_first: ItemId, Gold;
    gold_first: Gold, ItemId;
    both_renamed: Ware, Coins;
    swapped_and_renamed: Coins, ItemId;
    swapped_and_optional: Option<Gold>, Option<ItemId>;
    optional_first: Option<Gold>, Gold;
    optional_last: Gold, Option<Gold>;
    plain: u32, u32;
    plain_first: u32, Gold;
    plain_last: Coins, u32;
    amount_of_id: Amount<ItemId>, Amount<Gold>;
    amount_of_gold: Amount<Gold>, Amount<ItemId>;
    item_first: item::Id, hero::Id;
    hero_first: hero::Id, item::Id;
}

const ALL: [&str; 4] = [
    "clients:buy",
    "clients:quote",
    "positions:restock.deal",
    "positions:shop.stall.Offer",
];

/// With item 7 for 50 gold, in a row and in a timer.
fn stocked(logic: Box<dyn Logic>) -> Rig {
    let mut rig = Rig::new(logic);
    rig.insert_bytes("shop", [vec![1, 0, 7, 50]]);
    rig.put_timer("restock", vec![7, 50]);
    rig
}

fn consent(from: Box<dyn Logic>, to: Box<dyn Logic>) -> Vec<String> {
    let plan = stocked(from).publish(to).unwrap();
    plan.consent_needed()
        .into_iter()
        .map(String::from)
        .collect()
}

#[test]
fn wrappers_of_one_type_change_places_only_with_consent() {
    for (from, to) in [
        (&id_first::MODULE, &gold_first::MODULE),
        (&id_first::MODULE, &swapped_and_renamed::MODULE),
        (&id_first::MODULE, &swapped_and_optional::MODULE),
        (&plain_first::MODULE, &plain_last::MODULE),
        (&amount_of_id::MODULE, &amount_of_gold::MODULE),
        (&item_first::MODULE, &hero_first::MODULE),
    ] {
        assert_eq!(consent(native(from), native(to)), ALL, "{}", to.name);
    }
}

#[test]
fn fields_that_share_a_wrapper_change_places_only_with_consent() {
    let mut rig = Rig::new(native(&optional_last::MODULE));
    rig.insert_bytes("shop", [vec![1, 0, 7, 1, 50]]);
    rig.put_timer("restock", vec![7, 1, 50]);
    let plan = rig.publish(native(&optional_first::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ALL);
}

#[test]
fn a_request_from_before_a_swap_reaches_no_call() {
    let mut rig = stocked(native(&id_first::MODULE));
    let ids = ["buy", "quote"].map(|name| rig.call_id(name));
    let schema = rig.publish(native(&gold_first::MODULE)).unwrap().schema;
    let mut versions = schema.calls.iter().flat_map(|it| it.versions());
    assert!(versions.all(|it| !ids.contains(&it.id)));
}

#[test]
fn a_wrapper_that_is_renamed_added_or_removed_changes_nothing() {
    let mut rig = stocked(native(&id_first::MODULE));
    let schema = rig.world.schema().to_bytes();
    for module in [
        &both_renamed::MODULE,
        &plain::MODULE,
        &plain_first::MODULE,
        &amount_of_id::MODULE,
        &item_first::MODULE,
        &id_first::MODULE,
    ] {
        let plan = rig.publish(native(module)).unwrap();
        assert!(plan.steps.is_empty(), "{}: {plan}", module.name);
        assert_eq!(plan.schema.to_bytes(), schema);
    }
}

/// As an earlier version of Worldkeep described it.
fn earlier(module: &Module) -> Box<dyn Logic> {
    let mut description = module.describe();
    description.schema = description.schema.without_rust_types();
    Box::new(Built {
        description,
        convert: |_, row: &[u8]| row.to_vec(),
    })
}

#[test]
fn a_module_that_names_no_wrappers_raises_the_question_only_where_they_alone_differ() {
    let [old, new] = [&id_first::MODULE, &gold_first::MODULE];
    assert_eq!(consent(earlier(old), native(new)), ALL);
    assert_eq!(consent(native(new), earlier(old)), ALL);
    assert!(consent(earlier(old), earlier(old)).is_empty());
    assert!(consent(earlier(&plain::MODULE), native(&plain::MODULE)).is_empty());
}

mod converted {
    use super::gold_first::{Gold, ItemId, Stall};
    use super::id_first;
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Shop {
        #[key]
        pub id: u32,
        pub stall: Stall,
    }
    fn swap(old: id_first::Shop) -> Shop {
        let id_first::Stall::Offer(item, price) = old.stall;
        let stall = Stall::Offer(Gold(price.0), ItemId(item.0));
        Shop { id: old.id, stall }
    }
    module! { tables: [Shop], conversions: [swap] }
}

#[test]
fn a_conversion_can_move_the_values() {
    let mut rig = stocked(native(&id_first::MODULE));
    let plan = rig.publish(native(&converted::MODULE)).unwrap();
    let dropped_calls = ["clients:buy", "clients:quote", "timers:restock"];
    assert_eq!(plan.consent_needed(), dropped_calls);
    assert_eq!(rig.rows::<converted::Shop>()[0].to_bytes(), [1, 0, 50, 7]);
}

mod passed_through {
    use super::gold_first;
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Shop {
        #[key]
        pub id: String,
        pub stall: gold_first::Stall,
    }
    fn spell_ids(old: gold_first::Shop) -> Shop {
        let (id, stall) = (old.id.to_string(), old.stall);
        Shop { id, stall }
    }
    module! { tables: [Shop], conversions: [spell_ids] }
}

#[test]
fn a_conversion_whose_parameter_has_the_new_order_needs_consent() {
    let plan = stocked(native(&id_first::MODULE)).publish(native(&passed_through::MODULE));
    assert_mentions(
        &plan.unwrap().consent_needed().join(" "),
        "positions:shop.stall.Offer",
    );
}

release! { narrow, [Shop], [],
    #[data] pub struct ItemId(pub u16);
    #[data] pub struct Gold(pub u32);
    #[table] pub struct Shop { #[key] pub id: u32, pub offer: (ItemId, Gold) }
}
release! { wide, [Shop], [],
    #[data] pub struct ItemId(pub u32);
    #[data] pub struct Gold(pub u64);
    #[table] pub struct Shop { #[key] pub id: u32, pub offer: (ItemId, Gold) }
}

#[test]
fn a_wrapper_may_widen_to_the_type_that_its_neighbour_had() {
    let mut rig = Rig::new(native(&narrow::MODULE));
    rig.insert_bytes("shop", [vec![1, 7, 50]]);
    let plan = rig.publish(native(&wide::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty(), "{plan}");
}

/// Whether a client with these types can read `shop`, call `buy` and call `quote`.
fn usable(own: &Schema, rig: &Rig) -> [bool; 3] {
    let worlds = rig.world.schema();
    let (shop, own_row) = (&worlds.tables[0], own.tables[0].row_type());
    let rows = Crossing::Reading(&shop.gone).recode(&shop.row_type(), &own_row);
    let call = |at: usize| worlds.calls[at].recodes_for(&own.calls[at].signature());
    [rows.is_ok(), call(1).is_ok(), call(2).is_ok()]
}

#[test]
fn an_older_client_is_stopped_after_consent_to_a_swap() {
    for (first, second) in [
        (&id_first::MODULE, &gold_first::MODULE),
        (&plain_first::MODULE, &plain_last::MODULE),
        (&amount_of_id::MODULE, &amount_of_gold::MODULE),
        (&item_first::MODULE, &hero_first::MODULE),
    ] {
        let mut rig = stocked(native(first));
        // The swap, a later publish, and a rollback.
        for (running, other) in [(second, first), (second, first), (first, second)] {
            rig.publish(native(running)).unwrap();
            let own = running.describe().schema;
            assert_eq!(usable(&other.describe().schema, &rig), [false; 3]);
            assert_eq!(usable(&own, &rig), [true; 3]);
            assert_eq!(usable(&own.without_rust_types(), &rig), [true; 3]);
        }
    }
}

#[test]
fn the_plan_does_not_say_that_a_swap_stops_clients() {
    let plan = stocked(native(&id_first::MODULE)).publish(native(&gold_first::MODULE));
    let text = plan.unwrap().to_string();
    assert_mentions(&text, "may go on using `buy` by position, with no error");
    assert_mentions(&text, "#[was(\"1\")] (may mislead clients)");
    assert!(
        !text.contains("cannot call") && !text.contains("stops clients"),
        "{text}"
    );
}

/// Bindings have no wrappers, so those of the two releases are the same.
#[test]
#[should_panic(expected = "known issue")]
fn older_generated_bindings_are_stopped_after_consent_to_a_swap() {
    let mut rig = stocked(native(&id_first::MODULE));
    rig.publish(native(&gold_first::MODULE)).unwrap();
    let own = id_first::MODULE.describe().schema.without_rust_types();
    assert_eq!(
        usable(&own, &rig),
        [false; 3],
        "known issue: it sends its item as the price"
    );
}
