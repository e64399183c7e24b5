//! Unnamed fields are matched by position, so a published tuple cannot change until they have names.

use crate::older_clients::release;
use crate::random_releases::Built;
use crate::rig::{Rig, assert_mentions, native};
use worldkeep_logic::{Logic, Module};
use worldkeep_schema::Orders;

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
    moved_code: ItemId, Gold;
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

/// With item 7 for 50 gold, in a row and in a timer.
fn stocked(logic: Box<dyn Logic>) -> Rig {
    let mut rig = Rig::new(logic);
    rig.insert_bytes("shop", [vec![1, 0, 7, 50]]);
    rig.put_timer("restock", vec![7, 50]);
    rig
}

release! { closed, [], [], }

#[test]
fn a_published_tuple_cannot_change_with_any_statement_even_after_a_drop() {
    let places = ["shop.stall.Offer", "restock.deal", "buy.deals", "quote.0"];
    for (from, to) in [
        (&id_first::MODULE, &gold_first::MODULE),
        (&id_first::MODULE, &both_renamed::MODULE),
        (&id_first::MODULE, &both_renamed_and_swapped::MODULE),
        (&id_first::MODULE, &swapped_and_renamed::MODULE),
        (&id_first::MODULE, &swapped_and_optional::MODULE),
        (&id_first::MODULE, &plain::MODULE),
        (&optional_last::MODULE, &optional_first::MODULE),
        (&short_first::MODULE, &short_last::MODULE),
        (&short_first::MODULE, &widened::MODULE),
        (&plain_first::MODULE, &plain_last::MODULE),
        (&amount_of_id::MODULE, &amount_of_gold::MODULE),
        (&item_first::MODULE, &hero_first::MODULE),
    ] {
        let mut rig = Rig::new(native(from));
        let paths = places.iter().chain(&["shop", "restock", "buy", "quote"]);
        rig.stated = Vec::from_iter(paths.map(|it| format!("same:{it}")));
        for between in [from, &closed::MODULE] {
            rig.publish(native(between)).unwrap();
            let refusal = rig.plan(&*native(to)).expect_err(to.name);
            assert_mentions(&refusal, "fields of `shop.stall.Offer` have changed");
            assert_mentions(&refusal, "#[was(\"0\")]");
        }
        rig.publish(native(from)).unwrap();
    }
}

#[test]
fn its_wrappers_may_move_to_another_rust_module() {
    let plan = stocked(native(&id_first::MODULE)).publish(native(&moved_code::MODULE));
    assert_eq!(plan.unwrap().steps, []);
}

release! { named, [Shop], [Restock],
    use super::both_renamed::{Coins, Ware};
    #[data] pub enum Stall { Offer { #[was("1")] price: Coins, #[was("0")] item: Ware } }
    #[data] pub struct Deal { #[was("1")] price: Coins, #[was("0")] item: Ware }
    #[table] pub struct Shop { #[key] pub id: u32, pub stall: Stall }
    #[call(timer)] pub fn restock(cx: &Context, deal: Deal) {}
}

#[test]
fn names_move_its_values_and_a_rollback_moves_them_back() {
    let mut rig = stocked(native(&id_first::MODULE));
    for (module, values) in [(&named::MODULE, [50, 7]), (&id_first::MODULE, [7, 50])] {
        assert!(!rig.publish(native(module)).unwrap().destroys_data());
        let shops = rig.world.table(rig.world.schema().tables[0].id).unwrap();
        assert_eq!(shops.rows().next().unwrap()[2..], values);
        assert_eq!(
            rig.world.timers_of(|_| true).next().unwrap().arguments,
            values
        );
    }
}

/// As an earlier version of Worldkeep described it.
fn earlier(module: &'static Module) -> Box<dyn Logic> {
    let mut description = module.describe();
    description.schema = description.schema.without_rust_types();
    Box::new(Built {
        description,
        convert: |_, row: &[u8]| row.to_vec(),
    })
}

#[test]
fn the_order_must_be_stated_where_only_wrappers_show_it_and_one_module_names_none() {
    let [first, plain] = [&id_first::MODULE, &plain::MODULE];
    let all = "same:buy.deals,same:quote.0,same:restock.deal,same:shop.stall.Offer";
    for [from, to] in [[earlier, native], [native, earlier]] {
        let mut rig = stocked(from(first));
        assert_mentions(&rig.plan(&*to(first)).unwrap_err(), all);
        rig.stated = all.split(',').map(String::from).collect();
        assert_eq!(rig.publish(to(first)).unwrap().steps, []);
        assert!(rig.plan(&*native(&gold_first::MODULE)).is_err());
        rig.stated.clear();
        for module in [from(first), native(&moved_code::MODULE)] {
            assert_eq!(rig.publish(module).unwrap().steps, []);
        }
        assert_eq!(stocked(from(plain)).publish(to(plain)).unwrap().steps, []);
        assert!(
            stocked(from(&short_first::MODULE))
                .plan(&*to(&short_last::MODULE))
                .is_err()
        );
    }
}

macro_rules! converting {
    ($name:ident, $from:ident) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[table]
            pub struct Shop {
                #[key]
                pub id: u32,
                pub first: u32,
            }
            fn flatten(old: super::$from::Shop) -> Shop {
                let super::$from::Stall::Offer(first, _) = old.stall;
                Shop {
                    id: old.id,
                    first: first.0,
                }
            }
            module! { tables: [Shop], conversions: [flatten] }
        }
    };
}

converting!(from_stored_order, id_first);
converting!(from_other_order, gold_first);

#[test]
fn a_conversions_parameter_must_have_the_stored_order() {
    let mut rig = stocked(native(&id_first::MODULE));
    let refusal = rig.plan(&*native(&from_other_order::MODULE)).unwrap_err();
    assert_mentions(&refusal, "`stall.Offer` in another order");
    rig.publish(native(&from_stored_order::MODULE)).unwrap();
    assert_eq!(rig.rows::<from_stored_order::Shop>()[0].first, 7);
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

macro_rules! pairs {
    ($($name:ident: $pair:ty;)*) => {$(
        release! { $name, [Shop], [],
            #[data] pub struct Gold(pub u32);
            #[data] pub struct Slot { pub item: u32 }
            #[data] pub struct Sides<T> { #[was("0")] pub left: T, #[was("1")] pub right: T }
            #[table] pub struct Shop { #[key] pub id: u32, pub pair: $pair }
        }
    )*};
}

pairs! {
    numbers: [u32; 2];
    numbers_as_tuple: (u32, u32);
    numbers_as_struct: Sides<u32>;
    mixed: (Gold, u32);
    slots: [Slot; 2];
    slots_as_struct: Sides<Slot>;
}

#[test]
fn an_array_is_no_way_around_that() {
    let is_taken = |from, to| Rig::new(native(from)).publish(native(to)).is_ok();
    let array = &numbers::MODULE;
    assert!(!is_taken(&mixed::MODULE, array) && !is_taken(array, &mixed::MODULE));
    assert!(!is_taken(&slots::MODULE, &slots_as_struct::MODULE));
    assert!(
        is_taken(&numbers_as_tuple::MODULE, array) && is_taken(array, &numbers_as_tuple::MODULE)
    );
    assert!(is_taken(array, &numbers_as_struct::MODULE));
}

#[test]
fn the_marks_of_a_swap_that_an_earlier_release_allowed_outlast_a_drop() {
    let (first, swapped) = (id_first::MODULE.describe().schema, &gold_first::MODULE);
    let in_rows = Orders::Defined(&[]).in_columns("shop", &first.tables[0].columns);
    let in_buy = first.calls[1].orders();
    let mut rig = Rig::new(native(swapped));
    let mut swap = rig.plan(&*native(swapped)).unwrap();
    swap.schema.tables[0].gone.splice(..0, in_rows.clone());
    swap.schema.calls[1].gone.splice(..0, in_buy.clone());
    rig.carry_out(swap, native(swapped)).unwrap();
    rig.forget_ledger();
    for between in [swapped, &closed::MODULE] {
        rig.publish(native(between)).unwrap();
        let schema = rig.publish(native(swapped)).unwrap().schema;
        assert!(schema.tables[0].gone.contains(&in_rows[0]));
        assert!(schema.calls[1].gone.contains(&in_buy[0]));
    }
    assert!(rig.plan(&*native(&id_first::MODULE)).is_err());
}
