//! A rename is made once, or the publisher is asked.

use crate::rig::{Rig, assert_mentions, native};

/// Each table is listed with the name that it was, if any.
macro_rules! release {
    ($name:ident, $($table:ident $(< $was:literal)?),*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            $(#[table$((was = $was))?] pub struct $table { #[key] pub season: u32 })*
            module! { tables: [$($table),*] }
        }
    };
}

release!(first, Standings);
release!(second, Standings, Last < "standings");
release!(tidy, Standings, Last);
release!(third, Standings, Last < "standings", Archive < "last");

fn in_the_second_season() -> Rig {
    let mut rig = Rig::new(native(&first::MODULE));
    rig.insert([first::Standings { season: 1 }]);
    rig.publish(native(&second::MODULE)).unwrap();
    rig.insert([second::Standings { season: 2 }]);
    rig
}

#[test]
fn a_second_rotation_is_refused_until_the_first_ones_was_has_gone() {
    let mut rig = in_the_second_season();
    let refusal = rig.publish(native(&third::MODULE)).unwrap_err();
    assert_mentions(&refusal, "another rename takes the present `last`");

    rig.publish(native(&tidy::MODULE)).unwrap();
    let plan = rig.publish(native(&third::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty());
    assert_eq!(rig.rows::<third::Archive>()[0].season, 1);
    assert_eq!(rig.rows::<third::Last>()[0].season, 2);
}

#[test]
fn a_rollback_asks_before_it_renames_again() {
    let mut rig = in_the_second_season();
    rig.publish(native(&first::MODULE)).unwrap();
    let plan = rig.plan(&*native(&second::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["rename:last"]);
}

macro_rules! columns {
    ($name:ident, $($columns:tt)*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[table] pub struct Hero { #[key] pub id: u32, $($columns)* }
            module! { tables: [Hero] }
        }
    };
}

columns!(gold, pub gold: u32);
columns!(old_gold, #[default] pub gold: u32, #[was("gold")] pub old_gold: u32);
columns!(coins, #[was("gold")] pub coins: u32);
columns!(gold_again, #[was("coins")] pub gold: u32);

#[test]
fn the_same_holds_in_a_world_that_began_with_the_was() {
    let mut rig = Rig::new(native(&old_gold::MODULE));
    rig.publish(native(&gold::MODULE)).unwrap();
    let plan = rig.plan(&*native(&old_gold::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["rename:hero.old_gold"]);
}

#[test]
fn a_world_of_an_earlier_version_may_have_made_any_rename() {
    let mut rig = Rig::new(native(&gold::MODULE));
    let plan = |rig: &mut Rig, module| rig.plan(&*native(module)).unwrap();
    assert!(
        plan(&mut rig, &old_gold::MODULE)
            .consent_needed()
            .is_empty()
    );
    rig.replace_record(&[]);
    rig.publish(native(&gold::MODULE)).unwrap();
    assert_eq!(
        plan(&mut rig, &old_gold::MODULE).consent_needed(),
        ["rename:hero.old_gold"]
    );
    assert!(plan(&mut rig, &coins::MODULE).consent_needed().is_empty());
}

#[test]
fn a_name_may_go_back_and_forth_unasked() {
    let mut rig = Rig::new(native(&gold::MODULE));
    rig.insert([gold::Hero { id: 1, gold: 7 }]);
    for module in [&coins::MODULE, &gold_again::MODULE, &coins::MODULE] {
        let plan = rig.publish(native(module)).unwrap();
        assert!(plan.consent_needed().is_empty());
    }
    assert_eq!(rig.rows::<coins::Hero>()[0].coins, 7);
}

macro_rules! purse {
    ($name:ident, $(#[$was:meta])? $column:ident, $($fields:tt)*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[data] pub struct Purse { $($fields)* }
            #[table] pub struct Bank { #[key] pub id: u32, $(#[$was])? pub $column: Purse }
            module! { tables: [Bank] }
        }
    };
}

purse!(purse, purse, pub gold: u32);
purse!(archived, purse, #[was("gold")] pub old_gold: u32, #[default] pub gold: u32);
purse!(wallet, #[was("purse")] wallet, #[was("gold")] pub old_gold: u32, #[default] pub gold: u32);

#[test]
fn a_fields_rename_is_remembered_although_its_column_is_renamed() {
    let mut rig = Rig::new(native(&purse::MODULE));
    let first = rig.publish(native(&archived::MODULE)).unwrap();
    assert!(first.consent_needed().is_empty());
    rig.publish(native(&purse::MODULE)).unwrap();
    let plan = rig.plan(&*native(&wallet::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["rename:bank.wallet.old_gold"]);
}

#[test]
fn a_world_that_remembered_only_columns_may_have_renamed_any_field() {
    let mut rig = Rig::new(native(&purse::MODULE));
    let marker = rig
        .world
        .counter_names()
        .find(|it| it.starts_with(b"renames from the start"));
    rig.replace_record(&[&marker.unwrap()]);
    let plan = rig.plan(&*native(&archived::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["rename:bank.purse.old_gold"]);
}

macro_rules! stalls {
    ($name:ident, $($offer:tt)*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[data] pub enum Stall { Offer $($offer)* }
            #[table] pub struct Shop { #[key] pub id: u32, pub stall: Stall }
            module! { tables: [Shop] }
        }
    };
}

stalls!(item_first, (u32, u64));
stalls!(price_first, (u64, u32));
stalls!(wider_item, (u64, u64));
stalls!(named, { #[was("1")] price: u64, #[was("0")] item: u32 });

#[test]
fn unnamed_fields_whose_types_change_places_need_consent_or_names() {
    let mut rig = Rig::new(native(&item_first::MODULE));
    let stall = item_first::Stall::Offer(7, 900);
    rig.insert([item_first::Shop { id: 1, stall }]);
    let plan = rig.plan(&*native(&price_first::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["positions:shop.stall.Offer"]);
    let plan = rig.plan(&*native(&wider_item::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty());

    let plan = rig.publish(native(&named::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty());
    let named::Stall::Offer { price, item } = rig.rows::<named::Shop>()[0].stall;
    assert_eq!((item, price), (7, 900));
}

macro_rules! secrets {
    ($name:ident, $($variants:tt)*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[data] pub enum State { $($variants)* }
            #[table(rule = "state <> 'Hidden'")] pub struct Chest { #[key] pub id: u32, pub state: State }
            module! { tables: [Chest] }
        }
    };
}

secrets!(hidden, Shown, Hidden);
secrets!(
    buried,
    Shown,
    Hidden,
    #[was("Hidden")]
    Buried
);

#[test]
fn a_rule_changes_when_its_variants_name_passes_to_another() {
    let mut rig = Rig::new(native(&hidden::MODULE));
    let plan = rig.plan(&*native(&buried::MODULE)).unwrap();
    assert!(plan.consent_needed().contains(&"rule:chest"));
}

secrets!(spread, Shown = 5, Hidden = 9);
secrets!(reversed, Shown = 9, Hidden = 5);

#[test]
fn a_rule_changes_when_its_variants_numbers_change_their_order() {
    let mut rig = Rig::new(native(&hidden::MODULE));
    let plan = rig.plan(&*native(&spread::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty());
    let plan = rig.plan(&*native(&reversed::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["rule:chest"]);
}

columns!(blocks, pub blocks: [[u8; 32]; 32]);
columns!(voxels, #[was("blocks")] pub voxels: [[u8; 32]; 32]);

#[test]
fn an_arrays_elements_are_planned_as_one() {
    let mut rig = Rig::new(native(&blocks::MODULE));
    let counters = rig.world.counter_names().count();
    let plan = rig.publish(native(&voxels::MODULE)).unwrap();
    assert_eq!(plan.schema.tables[0].gone, [".blocks", "blocks"]);
    assert_eq!(rig.world.counter_names().count(), counters + 1);
}

columns!(lit, pub tiles: [(u8, bool); 32]);
columns!(unlit, pub tiles: [(u8,); 32]);

#[test]
fn dropping_a_field_of_an_arrays_elements_is_one_loss() {
    let mut rig = Rig::new(native(&lit::MODULE));
    rig.insert([lit::Hero {
        id: 1,
        tiles: [(1, true); 32],
    }]);
    let plan = rig.publish(native(&unlit::MODULE)).unwrap();
    assert_eq!(plan.steps.iter().filter(|it| it.destroys_data).count(), 1);
}

mod offers {
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Offer {
        #[key]
        pub id: u64,
    }
    #[call]
    pub fn draw(cx: &Context) {
        cx.next_id::<Offer>();
    }
    module! { tables: [Offer], calls: [Draw] }
}

#[test]
fn an_empty_table_is_dropped_unasked_only_if_it_has_given_out_no_id() {
    let mut rig = Rig::new(native(&offers::MODULE));
    let plan = |rig: &mut Rig| {
        let mut plan = rig.plan(&*native(&first::MODULE)).unwrap();
        plan.steps.retain(|step| !step.stops_clients);
        plan
    };
    assert!(plan(&mut rig).consent_needed().is_empty());
    rig.call(offers::Draw {}).unwrap();
    assert_eq!(plan(&mut rig).consent_needed(), ["offer"]);
}

secrets!(
    veiled,
    Shown,
    #[was("Hidden")]
    Veiled
);
secrets!(
    hidden_again,
    Shown,
    #[was("Hidden")]
    Veiled,
    Hidden
);
secrets!(
    locked,
    Shown,
    #[was("Hidden")]
    Veiled,
    Locked
);

#[test]
fn a_rule_changes_when_the_former_name_that_it_uses_goes_to_a_new_variant() {
    let mut rig = Rig::new(native(&veiled::MODULE));
    let plan = rig.plan(&*native(&hidden_again::MODULE)).unwrap();
    assert!(plan.consent_needed().contains(&"rule:chest"));
    let plan = rig.plan(&*native(&locked::MODULE)).unwrap();
    assert!(!plan.consent_needed().contains(&"rule:chest"));
}

purse!(unswapped, purse, pub gems: u32, pub gold: u32);
purse!(halfway, purse, #[was("gems")] pub spare: u32, pub gold: u32);
purse!(swapped, purse, #[was("spare")] pub gold: u32, #[was("gold")] pub gems: u32);

#[test]
fn going_back_to_the_middle_of_a_swap_needs_consent() {
    let mut rig = Rig::new(native(&unswapped::MODULE));
    rig.publish(native(&halfway::MODULE)).unwrap();
    for module in [&swapped::MODULE, &unswapped::MODULE] {
        assert!(
            rig.publish(native(module))
                .unwrap()
                .consent_needed()
                .is_empty()
        );
        let back = rig.plan(&*native(&halfway::MODULE)).unwrap();
        assert_eq!(back.consent_needed(), ["rename:bank.purse.spare"]);
    }
}

#[test]
fn the_plan_says_that_queries_of_a_dropped_variant_are_refused() {
    let mut rig = Rig::new(native(&locked::MODULE));
    let plan = rig.plan(&*native(&veiled::MODULE)).unwrap();
    assert_mentions(
        &plan.to_string(),
        "queries that name `Locked` in `chest.state`",
    );
}
