//! The plan asks before a shipped client would misunderstand the world.

use crate::rig::{Rig, assert_mentions, native};
use worldkeep_logic::Module;
use worldkeep_logic::migration::Plan;
use worldkeep_schema::{Call, Crossing};

macro_rules! release {
    ($name:ident, [$($table:ident),*], [$($call:ident),*], $($source:tt)*) => {
        #[allow(unused_variables, dead_code)]
        mod $name {
            use worldkeep_module::prelude::*;
            $($source)*
            module! { tables: [$($table),*], calls: [$($call),*] }
        }
    };
}

pub(crate) use release;

/// Publishes each in turn, and returns the last plan.
fn plan_of(releases: &[&'static Module]) -> Plan {
    let mut rig = Rig::new(native(releases[0]));
    let plans = releases[1..]
        .iter()
        .map(|it| rig.publish(native(it)).unwrap());
    Vec::from_iter(plans).pop().unwrap()
}

release! { buy, [], [Buy], #[call] pub fn buy(cx: &Context) {} }
release! { renamed, [], [Pay], #[call(was = "buy")] pub fn pay(cx: &Context) {} }
release! { tidied, [], [Pay], #[call] pub fn pay(cx: &Context) {} }
#[test]
fn the_plan_mentions_a_calls_was_that_is_removed() {
    let plan = plan_of(&[&buy::MODULE, &renamed::MODULE, &tidied::MODULE]);
    assert_mentions(&plan.to_string(), "clients from before `pay` was renamed");
    assert!(plan.consent_needed().is_empty());
}

macro_rules! chests {
    ($name:ident, $($loot:tt)*) => {
        release! { $name, [Opened], [Open],
            #[data] pub struct Reward { #[default] pub gold: u32 }
            #[data] pub enum Chest { Empty(Reward), Loot $($loot)* }
            #[event(public)] pub struct Opened { pub chest: Chest }
            #[call] pub fn open(cx: &Context) -> Result<Chest> { Ok(Chest::Empty(Reward { gold: 0 })) }
        }
    };
}

chests!(reward, (Reward));
chests!(
    pair,
    (
        Reward,
        #[default]
        bool
    )
);
chests!(named, { reward: Reward, #[default] is_rare: bool });
chests!(optional, (Option<u64>));
chests!(nothing,);

#[test]
fn a_payload_that_would_be_read_as_another_value_needs_consent() {
    for releases in [
        [&reward::MODULE, &pair::MODULE],
        [&reward::MODULE, &named::MODULE],
        [&optional::MODULE, &nothing::MODULE],
    ] {
        assert_eq!(
            plan_of(&releases).consent_needed(),
            ["clients:open", "clients:opened"]
        );
    }
}

#[test]
fn no_default_stands_for_a_field_that_has_moved_inward() {
    let schema = plan_of(&[&reward::MODULE, &named::MODULE]).schema;
    assert_eq!(schema.calls[0].gone, ["gold"]);
    assert_eq!(schema.tables[0].gone, ["gold", "reordered:.chest.Loot:"]);
}

macro_rules! guilds {
    ($name:ident, $($columns:tt)*) => {
        release! { $name, [Guild, Member, Secret], [],
            #[table(public)] pub struct Guild { #[key] pub id: u32 }
            #[table(public)] pub struct Member { #[key] pub who: u32, pub guild: u32, $($columns)* }
            #[table] pub struct Secret { #[key] pub rank: u32 }
        }
    };
}

guilds!(members,);
guilds!(with_id, #[default] pub id: u32);
guilds!(with_rank, #[default] pub rank: u32);

#[test]
fn a_column_that_hides_or_uncovers_another_tables_needs_consent() {
    for releases in [
        [&members::MODULE, &with_id::MODULE],
        [&with_id::MODULE, &members::MODULE],
    ] {
        assert_eq!(plan_of(&releases).consent_needed(), ["clients:member"]);
    }
    assert!(
        plan_of(&[&members::MODULE, &with_rank::MODULE])
            .consent_needed()
            .is_empty()
    );
}

release! { reused, [], [Pay, Buy],
    #[call(was = "buy")] pub fn pay(cx: &Context) {}
    #[call] pub fn buy(cx: &Context) {}
}

#[test]
fn a_modules_own_type_knows_whether_its_release_reuses_its_name() {
    assert_eq!(
        [
            buy::Buy::REUSES_NAME,
            reused::Pay::REUSES_NAME,
            reused::Buy::REUSES_NAME
        ],
        [false, false, true].map(Some)
    );
}

release! { in_gold, [Hero], [], #[table] pub struct Hero { #[key] pub id: u32, pub gold: u32 } }
release! { in_coins, [Hero], [], #[table] pub struct Hero { #[key] pub id: u32, #[was("gold")] pub coins: u64 } }

mod in_copper {
    use super::in_gold;
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Hero {
        #[key]
        pub id: u32,
        #[was("gold")]
        pub coins: u64,
    }
    fn to_copper(old: in_gold::Hero) -> Hero {
        let coins = u64::from(old.gold) * 100;
        Hero { id: old.id, coins }
    }
    module! { tables: [Hero], conversions: [to_copper] }
}

#[test]
fn the_schema_keeps_which_renames_came_with_a_conversion() {
    let is_marked = |second| {
        let plan = plan_of(&[&in_gold::MODULE, second, &in_coins::MODULE]);
        plan.schema.tables[0].was_converted("gold")
    };
    assert!(is_marked(&in_copper::MODULE) && !is_marked(&in_coins::MODULE));
}

release! { in_optional_gold, [Hero], [], #[table] pub struct Hero { #[key] pub id: u32, #[default] pub gold: u32 } }

#[test]
fn a_rollback_does_not_put_converted_values_under_their_former_name() {
    let mut rig = Rig::new(native(&in_optional_gold::MODULE));
    rig.insert_bytes("hero", [vec![1, 7]]);
    rig.publish(native(&in_copper::MODULE)).unwrap();
    let plan = rig.publish(native(&in_optional_gold::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["hero.coins"]);
}

release! { four_slots, [Bag], [], #[table(public)] pub struct Bag { #[key] pub id: u32, pub slots: [Option<u8>; 4] } }
release! { two_slots, [Bag], [], #[table(public)] pub struct Bag { #[key] pub id: u32, pub slots: [Option<u8>; 2] } }

#[test]
fn a_shorter_array_stops_clients_unless_a_publish_had_added_the_elements() {
    let releases = [&two_slots::MODULE, &four_slots::MODULE, &two_slots::MODULE];
    assert_eq!(plan_of(&releases[1..]).consent_needed(), ["clients:bag"]);
    assert!(plan_of(&releases).consent_needed().is_empty());
}

macro_rules! pets {
    ($name:ident, { $($pet:tt)* }, { $($hero:tt)* }) => {
        release! { $name, [Hero], [],
            #[data] pub struct Pet { pub level: u8, $($pet)* }
            #[table(public)] pub struct Hero { #[key] pub id: u32, pub pet: Pet, $($hero)* }
        }
    };
}

pets!(named_hero, {}, { pub name: String });
pets!(nameless, {}, {});
pets!(named_pet, { #[default] pub name: String }, {});

pets!(pet_with_name, { pub name: String }, {});
pets!(hero_with_default, {}, { #[default] pub name: String });

#[test]
fn a_dropped_name_stops_only_the_clients_that_have_it_in_its_place() {
    let readers = |first| {
        let worlds = &plan_of(&[first, &nameless::MODULE, &nameless::MODULE])
            .schema
            .tables[0];
        [&hero_with_default::MODULE, &named_pet::MODULE].map(|client| {
            let own = client.describe().schema.tables[0].row_type();
            (Crossing::Reading(&worlds.gone).recode(&worlds.row_type(), &own)).is_ok()
        })
    };
    assert_eq!(readers(&named_hero::MODULE), [false, true]);
    assert_eq!(readers(&pet_with_name::MODULE), [true, false]);
}

#[test]
fn a_columns_rivals_are_listed_until_its_change_is_undone() {
    let rivals =
        |releases: &[&'static Module]| plan_of(releases).schema.tables[1].rivals_for("id").len();
    for [first, second] in [
        [&members::MODULE, &with_id::MODULE],
        [&with_id::MODULE, &members::MODULE],
    ] {
        assert_eq!(rivals(&[first, first]), 0);
        assert_eq!(rivals(&[first, second, second]), 1);
        assert_eq!(rivals(&[first, second, first]), 0);
    }
}

macro_rules! kinds {
    ($name:ident, $($variants:tt)*) => {
        release! { $name, [Offer], [],
            #[data] pub enum Kind { $($variants)* }
            #[table(public)] pub struct Offer { #[key] pub id: u32, pub kind: Kind }
        }
    };
}

kinds!(with_axe, Sword, Axe);
kinds!(without_axe, Sword);
kinds!(
    axe_renamed,
    Sword,
    #[was("Axe")]
    Hatchet
);
kinds!(with_hatchet, Sword, Hatchet);

#[test]
fn a_variant_is_listed_as_dropped_only_while_no_row_can_have_it() {
    let dropped = |releases: &[&'static Module]| {
        let table = &plan_of(releases).schema.tables[0];
        Vec::from_iter(
            table
                .dropped_variants()
                .map(|(path, name)| format!("{path} {name}")),
        )
    };
    let releases = [
        &with_axe::MODULE,
        &without_axe::MODULE,
        &without_axe::MODULE,
        &with_axe::MODULE,
        &axe_renamed::MODULE,
        &with_hatchet::MODULE,
    ];
    assert_eq!(dropped(&releases[..3]), [".kind Axe"]);
    assert!(dropped(&releases).is_empty());
}

#[test]
fn a_variant_whose_rename_is_rolled_back_is_not_dropped() {
    let plan = plan_of(&[&with_axe::MODULE, &axe_renamed::MODULE, &with_axe::MODULE]);
    assert_eq!(plan.schema.tables[0].dropped_variants().count(), 0);
}

#[test]
fn nor_is_one_that_comes_back_under_its_former_name() {
    let (first, dropped) = (&with_axe::MODULE, &without_axe::MODULE);
    let plan = plan_of(&[
        first,
        &axe_renamed::MODULE,
        &with_hatchet::MODULE,
        dropped,
        first,
    ]);
    assert_eq!(plan.schema.tables[0].dropped_variants().count(), 0);
}

release! { only_guilds, [Guild], [], #[table(public)] pub struct Guild { #[key] pub id: u32 } }

#[test]
fn a_dropped_table_comes_back_with_its_rivals_and_no_others() {
    let (changed, dropped) = (&with_id::MODULE, &only_guilds::MODULE);
    let releases = [&members::MODULE, changed, dropped, changed];
    let tables = plan_of(&releases).schema.tables;
    assert!(tables[1].has_rival("id", &tables[0]));
    assert!(plan_of(&releases[1..]).schema.rivalries().is_empty());
}

#[test]
fn a_column_that_0_2_0_added_is_marked_without_consent_and_no_later_one_is() {
    for is_from_0_2_0 in [true, false] {
        let mut rig = Rig::new(native(&members::MODULE));
        rig.publish_without_ledger(native(&with_id::MODULE));
        rig.replace_facts("renames from the start ", &[""][..is_from_0_2_0.into()]);
        let plan = rig.publish(native(&with_id::MODULE)).unwrap();
        assert_eq!(plan.steps, []);
        assert_eq!(
            plan.schema.tables[1].has_unlisted_rivals("id"),
            is_from_0_2_0
        );
        for _ in 0..2 {
            let tables = rig
                .publish(native(&with_rank::MODULE))
                .unwrap()
                .schema
                .tables;
            assert!(!tables[1].has_unlisted_rivals("rank"));
        }
    }
}

release! { secret_with_id, [Guild, Secret], [],
    #[table(public)] pub struct Guild { #[key] pub id: u32 }
    #[table] pub struct Secret { #[key] pub rank: u32, #[default] pub id: u32 }
}

#[test]
fn a_private_tables_new_column_has_rivals_too() {
    let tables = plan_of(&[&members::MODULE, &secret_with_id::MODULE])
        .schema
        .tables;
    assert_eq!(tables[1].rivals_for("id"), [tables[0].id]);
}

#[test]
fn a_readable_tables_new_column_does_not_hide_a_private_tables_from_a_service() {
    let releases = [
        &members::MODULE,
        &with_rank::MODULE,
        &with_rank::MODULE,
        &members::MODULE,
    ];
    let schema = plan_of(&releases[..3]).schema;
    assert!(schema.tables[1].has_rival("rank", &schema.tables[2]));
    assert!(schema.for_players().rivalries().is_empty());
    assert!(plan_of(&releases).schema.rivalries().is_empty());
}

release! { closed_guilds, [Guild, Member], [],
    #[table] pub struct Guild { #[key] pub id: u32 }
    #[table(public)] pub struct Member { #[key] pub who: u32, pub guild: u32, #[default] pub id: u32 }
}

#[test]
fn a_rival_that_becomes_private_stays_one_only_for_services() {
    let schema = plan_of(&[&members::MODULE, &with_id::MODULE, &closed_guilds::MODULE]).schema;
    assert!(schema.tables[1].has_rival("id", &schema.tables[0]));
    assert!(schema.for_players().rivalries().is_empty());
}

macro_rules! cheaters {
    ($name:ident, $table:meta, $($columns:tt)*) => {
        release! { $name, [Cheater, Guild, Hero], [],
            #[table] pub struct Cheater { #[key] pub score: u32 }
            #[table(public)] pub struct Guild { #[key] pub score: u32 }
            #[$table] pub struct Hero { #[key] pub id: u32, $($columns)* }
        }
    };
}

cheaters!(unscored, table,);
cheaters!(scored, table, #[default] pub score: u32);
cheaters!(scored_in_public, table(public), #[default] pub score: u32);

#[test]
fn a_table_that_becomes_readable_lists_no_private_rival() {
    let releases = [
        &unscored::MODULE,
        &scored::MODULE,
        &scored_in_public::MODULE,
    ];
    let tables = plan_of(&releases).schema.tables;
    assert_eq!(tables[2].rivals_for("score"), [tables[1].id]);
    assert!(tables[2].has_rival("score", &tables[0]));
}

macro_rules! purses {
    ($name:ident, $($columns:tt)*) => {
        release! { $name, [Purse], [], #[table(public)] pub struct Purse { #[key] pub id: u32, $($columns)* } }
    };
}

purses!(with_coins, #[was("gold")] #[default] pub coins: u32);
purses!(without_coins,);
purses!(with_gems, #[default] pub gems: u32);

#[test]
fn a_client_whose_renamed_field_was_dropped_is_not_taken_for_one_that_is_ahead() {
    let releases = [
        &with_coins::MODULE,
        &without_coins::MODULE,
        &with_gems::MODULE,
    ];
    let own = with_coins::MODULE.describe().schema.tables[0].row_type();
    let can_read = [&releases[..], &releases[1..]].map(|history| {
        let worlds = &plan_of(history).schema.tables[0];
        (Crossing::Reading(&worlds.gone).recode(&worlds.row_type(), &own)).is_ok()
    });
    assert_eq!(can_read, [true, false]);
}

release! { gems_first, [Purse], [], #[table(public)] pub struct Purse { #[default] pub gems: u32, #[key] pub id: u32 } }

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "known issue")]
fn a_client_whose_renamed_field_release_0_4_0_dropped_keeps_playing() {
    let releases = [
        &with_coins::MODULE,
        &without_coins::MODULE,
        &with_gems::MODULE,
    ];
    let [mut dropped, never_had_it] = [&releases[..], &[&gems_first::MODULE, &with_gems::MODULE]]
        .map(|history| plan_of(history).schema.tables.remove(0));
    // That release wrote no such marks.
    dropped.gone.retain(|mark| !mark.ends_with('?'));
    assert_eq!(dropped, never_had_it);
    let own = with_coins::MODULE.describe().schema.tables[0].row_type();
    let read = Crossing::Reading(&dropped.gone).recode(&dropped.row_type(), &own);
    assert!(read.is_ok(), "known issue: it may be two renames ahead");
}

purses!(with_gold, #[default] pub gold: u32);
purses!(with_plain_coins, #[default] pub coins: u32);

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "known issue")]
fn a_client_uses_its_default_for_a_column_that_was_renamed_and_then_dropped() {
    let plan = plan_of(&[
        &with_gold::MODULE,
        &with_coins::MODULE,
        &with_plain_coins::MODULE,
        &without_coins::MODULE,
    ]);
    let worlds = &plan.schema.tables[0];
    let own = with_coins::MODULE.describe().schema.tables[0].row_type();
    let read = Crossing::Reading(&worlds.gone).recode(&worlds.row_type(), &own);
    assert!(read.is_ok(), "known issue: its former name counts as gone");
}
