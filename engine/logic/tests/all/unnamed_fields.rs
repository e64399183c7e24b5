//! Unnamed fields are matched by position, so the plan asks when their wrappers change places.

use crate::older_clients::release;
use crate::random_releases::Built;
use crate::rig::{Rig, assert_mentions, native};
use worldkeep_logic::{Logic, Module};
use worldkeep_schema::{Codec, Crossing, Orders, Schema};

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
    both_renamed_and_swapped: Coins, Ware;
    plain: u32, u32;
    short_first: u16, u32;
    short_last: u32, u16;
    widened: u32, u64;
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
fn a_wrapper_that_is_renamed_added_or_removed_changes_only_the_marks_for_bindings() {
    let mut rig = stocked(native(&id_first::MODULE));
    let schema = rig.world.schema().clone();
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
        let mut expected = Schema::clone(&schema);
        expected.list_orders_of(&module.describe().schema);
        assert_eq!(plan.schema.to_bytes(), expected.to_bytes());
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

/// Whether a client with these bindings can read `shop`, call `buy` and call `quote`.
fn usable(own: &Schema, rig: &Rig) -> [bool; 3] {
    let (worlds, own_shop) = (rig.world.schema(), &own.tables[0]);
    let holds = |marks: Vec<String>, gone: &[String]| marks.iter().all(|it| !gone.contains(it));
    let shop = &worlds.tables[0];
    let marks = Orders::Defined(&own_shop.gone).in_columns(&own_shop.name, &own_shop.columns);
    let rows = Crossing::Reading(&shop.gone).recode(&shop.row_type(), &own_shop.row_type());
    let call = |at: usize| {
        let (own, worlds) = (&own.calls[at], &worlds.calls[at]);
        worlds.recodes_for(&own.signature()).is_ok() && holds(own.orders(), &worlds.gone)
    };
    [rows.is_ok() && holds(marks, &shop.gone), call(1), call(2)]
}

/// Each release comes with a number for its order. Bindings are made from its module, and from the world.
fn assert_only_the_running_order_is_usable(releases: &[(&'static Module, u8)]) {
    let (mut rig, mut clients) = (Rig::new(native(releases[0].0)), Vec::new());
    for (step, &(module, order)) in releases.iter().enumerate() {
        let worlds = rig.publish(native(module)).unwrap().schema;
        clients.extend([(module.describe().schema, order), (worlds, order)]);
        for (at, (own, own_order)) in clients.iter().enumerate() {
            assert_eq!(
                usable(own, &rig),
                [*own_order == order; 3],
                "client {at}, step {step}"
            );
        }
    }
}

#[test]
fn an_older_client_is_stopped_after_consent_to_a_swap() {
    for (first, second) in [
        (&id_first::MODULE, &gold_first::MODULE),
        (&plain_first::MODULE, &plain_last::MODULE),
        (&amount_of_id::MODULE, &amount_of_gold::MODULE),
        (&item_first::MODULE, &hero_first::MODULE),
        (&short_first::MODULE, &short_last::MODULE),
    ] {
        let [first, second] = [(first, 0), (second, 1)];
        assert_only_the_running_order_is_usable(&[first, second, second, first, second]);
    }
}

#[test]
fn a_client_with_the_games_own_types_has_the_marks_of_its_bindings() {
    let schema = id_first::MODULE.describe().schema;
    let marks = |orders: Orders<'_>| {
        let rows = orders.in_columns("shop", &schema.tables[0].columns);
        [rows, orders.in_call("quote", &schema.calls[2].signature())].concat()
    };
    assert_eq!(marks(Orders::Compiled).len(), 2);
    assert_eq!(marks(Orders::Compiled), marks(Orders::Defined(&[])));
}

release! { former_order_beside, [Shop], [Restock, Buy, Quote],
    use super::id_first::{Deal, Gold, ItemId};
    #[data] pub enum Stall { Offer(Gold, ItemId), Bid(ItemId, Gold) }
    #[table] pub struct Shop { #[key] pub id: u32, pub stall: Stall }
    #[call(timer)] pub fn restock(cx: &Context) {}
    #[call] pub fn buy(cx: &Context, deals: Vec<(Gold, ItemId)>, bid: Option<Deal>) {}
    #[call] pub fn quote(cx: &Context, bid: Option<Deal>) -> Result<Option<[(Gold, ItemId); 2]>> { Ok(None) }
}

#[test]
fn a_former_order_in_another_place_lets_no_older_client_in() {
    assert_only_the_running_order_is_usable(&[
        (&id_first::MODULE, 0),
        (&gold_first::MODULE, 1),
        (&former_order_beside::MODULE, 1),
    ]);
}

macro_rules! moved_offers {
    ($($name:ident: $first:ty, $second:ty;)*) => {$(
        release! { $name, [Shop], [Restock, Pay, Ask],
            use super::both_renamed::{Coins, Ware};
            #[data] pub enum Stall { #[was("Offer")] Sale($first, $second) }
            #[table] pub struct Shop { #[key] pub id: u32, #[was("stall")] pub booth: Stall }
            #[call(timer)] pub fn restock(cx: &Context) {}
            #[call(was = "buy")] pub fn pay(cx: &Context, deals: Vec<($first, $second)>) {}
            #[call(was = "quote")] pub fn ask(cx: &Context) -> Result<Option<[($first, $second); 2]>> { Ok(None) }
        }
    )*};
}

moved_offers! {
    moved: Ware, Coins;
    moved_and_swapped: Coins, Ware;
}

#[test]
fn a_swap_stops_the_clients_from_before_earlier_renames() {
    assert_only_the_running_order_is_usable(&[
        (&plain::MODULE, 0),
        (&id_first::MODULE, 0),
        (&both_renamed::MODULE, 0),
        (&moved::MODULE, 0),
        (&moved_and_swapped::MODULE, 1),
        (&moved::MODULE, 0),
    ]);
}

#[test]
fn plain_numbers_that_widen_stop_no_client() {
    assert_only_the_running_order_is_usable(&[(&short_first::MODULE, 0), (&widened::MODULE, 0)]);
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

/// Those of an earlier version of Worldkeep are the same for both releases, as an HTTP caller's JSON is.
#[test]
#[should_panic(expected = "it sends its item as the price")]
fn bindings_without_marks_are_stopped_after_consent_to_a_swap() {
    let mut rig = stocked(native(&id_first::MODULE));
    rig.publish(native(&gold_first::MODULE)).unwrap();
    let own = id_first::MODULE.describe().schema.without_rust_types();
    assert_eq!(
        usable(&own, &rig),
        [false; 3],
        "known issue: it sends its item as the price"
    );
}

fn assert_swap_is_noticed(first: &'static Module, swapped: &'static Module) {
    let asked = consent(native(first), native(swapped));
    assert!(
        !asked.is_empty(),
        "known issue: the item becomes the price unasked"
    );
}

/// A swap leaves `Offer(u32, u32)` as it is.
#[test]
#[should_panic(expected = "the item becomes the price unasked")]
fn fields_of_the_very_same_type_change_places_only_with_consent() {
    assert_swap_is_noticed(&plain::MODULE, &plain::MODULE);
}

#[test]
#[should_panic(expected = "the item becomes the price unasked")]
fn wrappers_that_are_both_renamed_change_places_only_with_consent() {
    assert_swap_is_noticed(&id_first::MODULE, &both_renamed_and_swapped::MODULE);
}

#[test]
fn a_rollback_to_a_module_that_names_no_wrappers_takes_its_order_back() {
    let [first, second] = [&id_first::MODULE, &gold_first::MODULE];
    let mut rig = stocked(earlier(first));
    rig.publish(native(first)).unwrap();
    for (logic, is_first) in [
        (native(second), false),
        (earlier(first), true),
        (native(second), false),
        (earlier(first), true),
        (native(first), true),
    ] {
        rig.publish(logic).unwrap();
        assert_eq!(usable(&first.describe().schema, &rig), [is_first; 3]);
        assert_eq!(usable(&second.describe().schema, &rig), [!is_first; 3]);
    }
}

#[test]
#[should_panic(expected = "it sends its price as the item")]
fn a_client_that_has_shipped_ahead_of_a_swap_is_stopped() {
    let (rig, own) = (
        stocked(native(&id_first::MODULE)),
        gold_first::MODULE.describe().schema,
    );
    assert_eq!(
        usable(&own, &rig),
        [false; 3],
        "known issue: it sends its price as the item"
    );
}

#[test]
fn an_older_client_stays_stopped_when_a_dropped_call_comes_back() {
    let mut rig = stocked(native(&id_first::MODULE));
    for module in [&gold_first::MODULE, &closed::MODULE, &gold_first::MODULE] {
        rig.publish(native(module)).unwrap();
    }
    let [_, can_buy, _] = usable(&id_first::MODULE.describe().schema, &rig);
    assert!(!can_buy, "it sends its item as the price");
}

release! { closed, [], [], }
// Unlike `gold_first`, it leaves the wrappers in their Rust module.
release! { only_swapped, [Shop], [Restock, Buy, Quote],
    use super::id_first::{Gold, ItemId};
    #[data] pub enum Stall { Offer(Gold, ItemId) }
    #[table] pub struct Shop { #[key] pub id: u32, pub stall: Stall }
    #[call(timer)] pub fn restock(cx: &Context, deal: (Gold, ItemId)) {}
    #[call] pub fn buy(cx: &Context, deals: Vec<(Gold, ItemId)>) {}
    #[call] pub fn quote(cx: &Context) -> Result<Option<[(Gold, ItemId); 2]>> { Ok(None) }
}

#[test]
fn what_comes_back_after_a_drop_serves_its_own_order_and_asks_only_if_that_has_changed() {
    let releases = [&id_first::MODULE, &only_swapped::MODULE, &closed::MODULE];
    let clients = [0, 1].map(|at| releases[at].describe().schema);
    for history in 0..3_usize.pow(5) {
        let (mut rig, mut steps) = (Rig::new(native(releases[0])), vec![0]);
        for next in (0..5).map(|step| history / 3_usize.pow(step) % 3) {
            let last_order = *steps.iter().rfind(|&&it| it < 2).unwrap();
            let plan = rig.publish(native(releases[next])).unwrap();
            steps.push(next);
            if next == 2 {
                continue;
            }
            let asked = match next == last_order {
                true => &[][..],
                false => &["clients:buy", "clients:quote"],
            };
            assert_eq!(plan.consent_needed(), asked, "{steps:?}");
            for at in (0..2).filter(|it| steps.contains(it)) {
                assert_eq!(usable(&clients[at], &rig), [at == next; 3], "{steps:?}");
            }
        }
    }
}

#[test]
fn a_wrapper_that_is_renamed_while_its_call_is_dropped_stops_no_client() {
    let mut rig = Rig::new(native(&id_first::MODULE));
    rig.publish(native(&closed::MODULE)).unwrap();
    let plan = rig.publish(native(&both_renamed::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty(), "{plan}");
    assert_eq!(usable(&id_first::MODULE.describe().schema, &rig), [true; 3]);
}

release! { board, [Board], [], #[table(public)] pub struct Board { #[key] pub id: u32, pub offer: (u16, u32) } }
release! { swapped_board, [Board], [], #[table(public)] pub struct Board { #[key] pub id: u32, pub offer: (u32, u16) } }

#[test]
fn a_readable_table_comes_back_in_another_order_only_with_consent() {
    let mut rig = Rig::new(native(&board::MODULE));
    rig.publish(native(&closed::MODULE)).unwrap();
    let rollback = rig.plan(&*native(&board::MODULE)).unwrap();
    assert!(rollback.consent_needed().is_empty(), "{rollback}");
    let swap = rig.plan(&*native(&swapped_board::MODULE)).unwrap();
    assert_eq!(swap.consent_needed(), ["clients:board"]);
}

fn usable_after(own: &Module, releases: impl IntoIterator<Item = Box<dyn Logic>>) -> [bool; 3] {
    let mut releases = releases.into_iter();
    let mut rig = Rig::new(releases.next().unwrap());
    for release in releases {
        rig.publish(release).unwrap();
    }
    usable(&own.describe().schema, &rig)
}

fn assert_is_stopped(own: &Module, releases: impl IntoIterator<Item = Box<dyn Logic>>) {
    let usable = usable_after(own, releases);
    assert_eq!(
        usable, [false; 3],
        "known issue: it mixes up item and price"
    );
}

/// With the price first, `widened` is the very module that must stop no client.
#[test]
#[should_panic(expected = "it mixes up item and price")]
fn a_swap_of_plain_numbers_that_all_widen_stops_older_clients() {
    let releases = [&short_first::MODULE, &widened::MODULE];
    assert_is_stopped(releases[0], releases.map(native));
}

#[test]
#[should_panic(expected = "it mixes up item and price")]
fn a_swap_stops_a_client_whose_wrappers_were_never_published() {
    let releases = [&id_first::MODULE, &gold_first::MODULE];
    assert_is_stopped(&both_renamed::MODULE, releases.map(native));
}

#[test]
#[should_panic(expected = "it mixes up item and price")]
fn a_swap_with_a_rename_while_the_call_is_dropped_stops_older_clients() {
    let releases = [
        &id_first::MODULE,
        &closed::MODULE,
        &swapped_and_renamed::MODULE,
    ];
    assert_is_stopped(releases[0], releases.map(native));
}

#[test]
#[should_panic(expected = "it mixes up item and price")]
fn a_swap_in_the_first_module_that_names_wrappers_stops_older_clients() {
    let [first, second] = [&id_first::MODULE, &gold_first::MODULE];
    assert_is_stopped(first, [earlier(first), native(second)]);
}

#[test]
#[should_panic(expected = "it mixes up item and price")]
fn a_rollback_of_a_swap_in_the_first_module_that_names_wrappers_stops_newer_clients() {
    let [first, second] = [&id_first::MODULE, &gold_first::MODULE];
    assert_is_stopped(second, [earlier(first), native(second), earlier(first)]);
}

#[test]
#[should_panic(expected = "a client of the running order is stopped")]
fn a_module_that_names_no_wrappers_keeps_its_order_if_the_next_one_swaps() {
    let [first, second] = [&id_first::MODULE, &gold_first::MODULE];
    let releases = [
        earlier(first),
        native(second),
        native(first),
        earlier(first),
    ];
    assert_eq!(
        usable_after(first, releases),
        [true; 3],
        "known issue: a client of the running order is stopped"
    );
}

/// A save has a result's type and no marks, and a client converts from that type alone.
#[test]
#[should_panic(expected = "it reads the saved item as the price")]
fn a_result_in_an_older_save_is_not_read_by_position_after_a_swap() {
    let mut rig = Rig::new(native(&id_first::MODULE));
    let saved = rig.world.schema().calls[2].value.clone();
    rig.publish(native(&gold_first::MODULE)).unwrap();
    let own = &gold_first::MODULE.describe().schema.calls[2].value;
    let result = vec![1, 7, 50, 7, 50];
    let read =
        (Crossing::Reading(&[]).recode(&saved, own).ok()).map(|it| it.convert(&result).unwrap());
    assert_ne!(
        read,
        Some(result),
        "known issue: it reads the saved item as the price"
    );
}

#[test]
#[should_panic(expected = "its plain numbers have no mark")]
fn a_swap_stops_a_client_whose_own_types_leave_out_the_wrappers() {
    let mut rig = Rig::new(native(&id_first::MODULE));
    let worlds = rig.publish(native(&gold_first::MODULE)).unwrap().schema;
    let own = plain::MODULE.describe().schema.calls[1].signature();
    let marks = Orders::Compiled.in_call("buy", &own);
    assert!(
        marks.iter().any(|it| worlds.calls[1].gone.contains(it)),
        "known issue: its plain numbers have no mark"
    );
}
