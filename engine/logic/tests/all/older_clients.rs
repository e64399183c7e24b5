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
release! { reused, [], [Pay, Buy],
    #[call(was = "buy")] pub fn pay(cx: &Context) {}
    #[call] pub fn buy(cx: &Context) {}
}

#[test]
fn a_calls_former_name_is_reused_only_with_consent() {
    let releases = [
        &buy::MODULE,
        &renamed::MODULE,
        &reused::MODULE,
        &reused::MODULE,
    ];
    assert_eq!(plan_of(&releases[..3]).consent_needed(), ["clients:pay"]);
    assert!(plan_of(&releases).steps.is_empty());
}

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
chests!(item_first, (u32, u64));
chests!(price_first, (u64, u32));

#[test]
fn a_payload_that_would_be_read_as_another_value_needs_consent() {
    for releases in [
        [&reward::MODULE, &pair::MODULE],
        [&reward::MODULE, &named::MODULE],
        [&optional::MODULE, &nothing::MODULE],
        [&item_first::MODULE, &price_first::MODULE],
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
    assert_eq!(schema.tables[0].gone, ["gold"]);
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

release! { reused_later, [], [Pay, Buy],
    #[call] pub fn pay(cx: &Context) {}
    #[call] pub fn buy(cx: &Context) {}
}

release! { renamed_again, [], [Spend, Buy],
    #[call(was = "pay")] pub fn spend(cx: &Context) {}
    #[call] pub fn buy(cx: &Context) {}
}

#[test]
fn a_call_says_that_it_had_a_name_for_as_long_as_another_has_it() {
    for between in [&tidied::MODULE, &reused::MODULE] {
        let mut rig = Rig::new(native(&buy::MODULE));
        rig.publish(native(&renamed::MODULE)).unwrap();
        rig.publish(native(between)).unwrap();
        let plan = rig.plan(&*native(&reused_later::MODULE)).unwrap();
        assert!(plan.consent_needed().contains(&"clients:buy"), "{plan}");
        assert_mentions(&plan.to_string(), "`pay` needs #[call(was = \"buy\")]");
        rig.publish(native(&reused::MODULE)).unwrap();
        rig.publish(native(&buy::MODULE)).unwrap();
    }
}

release! { on_trial, [], [Buy, BuyNew],
    #[call] pub fn buy(cx: &Context) {}
    #[call] pub fn buy_new(cx: &Context) {}
}
release! { promoted, [], [BuyOld, Buy],
    #[call(was = "buy")] pub fn buy_old(cx: &Context) {}
    #[call(was = "buy_new")] pub fn buy(cx: &Context) {}
}

#[test]
fn a_reused_name_refuses_no_rollback_and_no_release_after_one() {
    for releases in [
        &[&on_trial::MODULE, &promoted::MODULE, &on_trial::MODULE][..],
        &[
            &buy::MODULE,
            &renamed::MODULE,
            &buy::MODULE,
            &reused_later::MODULE,
        ],
    ] {
        let calls = plan_of(releases).schema.calls;
        assert!(calls.len() == 2 && calls.iter().all(|it| it.was.is_none()));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn an_older_client_is_told_apart_after_consent_to_reuse_a_name_without_a_was() {
    let schema = plan_of(&[&buy::MODULE, &renamed::MODULE, &reused_later::MODULE]).schema;
    let former = schema.former_bearer(schema.call_named("buy").unwrap());
    assert!(former.is_some(), "known issue: it reaches the new `buy`");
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

#[test]
fn the_schema_says_that_a_calls_name_is_reused_after_the_was_is_gone() {
    let plan = plan_of(&[
        &buy::MODULE,
        &renamed::MODULE,
        &tidied::MODULE,
        &renamed_again::MODULE,
    ]);
    let marks = plan.schema.calls.iter().map(|it| it.has_reused_name());
    assert_eq!(Vec::from_iter(marks), [false, true]);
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

macro_rules! pins {
    ($name:ident, $pin:ty) => {
        release! { $name, [Door, Safe], [Enter, Reset, Recall, Expire],
            #[data] pub struct Lock { pub pins: Vec<$pin> }
            #[table(public)] pub struct Door { #[key] pub id: u32, pub lock: Lock }
            #[table] pub struct Safe { #[key] pub id: u32, pub pin: $pin }
            #[call] pub fn enter(cx: &Context, pin: $pin) {}
            #[call(admin)] pub fn reset(cx: &Context, lock: Option<Lock>) {}
            #[call] pub fn recall(cx: &Context) -> Result<Option<$pin>> { Ok(None) }
            #[call(timer)] pub fn expire(cx: &Context, pin: $pin) {}
        }
    };
}

pins!(as_text, String);
pins!(as_bytes, Vec<u8>);

#[test]
fn a_text_that_http_callers_would_take_for_bytes_needs_consent() {
    let releases = [&as_text::MODULE, &as_bytes::MODULE, &as_text::MODULE];
    for pair in releases.windows(2) {
        let asked = ["door", "enter", "recall", "reset"].map(|it| format!("clients:{it}"));
        assert_eq!(plan_of(pair).consent_needed(), asked);
    }
}

macro_rules! purses {
    ($name:ident, $($(#[$mark:meta])? $field:ident),*) => {
        release! { $name, [Purse], [Pay],
            #[table(public)] pub struct Purse { #[key] pub id: u32, $($(#[$mark])? pub $field: Option<u32>),* }
            #[call] pub fn pay(cx: &Context, $($(#[$mark])? $field: Option<u32>),*) {}
        }
    };
}

purses!(gold, gold);
purses!(
    coins,
    #[was("gold")]
    coins
);
purses!(only_coins, coins);
purses!(
    copper,
    #[was("coins")]
    copper
);
purses!(
    premium_gold,
    #[was("coins")]
    copper,
    gold
);
purses!(
    gold_again,
    #[was("coins")]
    gold
);

#[test]
fn a_former_name_is_reused_only_with_consent_after_its_was_is_gone() {
    for third in [&copper::MODULE, &only_coins::MODULE] {
        let reuse = &premium_gold::MODULE;
        let releases = [&gold::MODULE, &coins::MODULE, third, reuse, reuse];
        assert_eq!(
            plan_of(&releases[..4]).consent_needed(),
            ["clients:pay", "clients:purse"]
        );
        assert!(plan_of(&releases).steps.is_empty());
    }
    let back = [
        &gold::MODULE,
        &coins::MODULE,
        &only_coins::MODULE,
        &gold_again::MODULE,
    ];
    assert!(plan_of(&back).steps.iter().all(|it| !it.misleads_clients));
}

#[test]
fn a_calls_former_name_is_reused_only_with_consent_after_its_was_is_gone() {
    for last in [&renamed_again::MODULE, &reused::MODULE, &buy::MODULE] {
        let releases = [&buy::MODULE, &renamed::MODULE, &tidied::MODULE, last, last];
        assert_eq!(plan_of(&releases[..4]).consent_needed(), ["clients:pay"]);
        assert!(plan_of(&releases).steps.is_empty());
    }
}

#[test]
#[should_panic(expected = "known issue: it reads the new `gold`")]
fn an_older_client_is_stopped_after_consent_to_reuse_a_columns_name_without_a_was() {
    let releases = [
        &gold::MODULE,
        &coins::MODULE,
        &copper::MODULE,
        &premium_gold::MODULE,
    ];
    let worlds = &plan_of(&releases).schema.tables[0];
    let own = gold::MODULE.describe().schema.tables[0].row_type();
    let rows = Crossing::Reading(&worlds.gone).recode(&worlds.row_type(), &own);
    assert!(rows.is_err(), "known issue: it reads the new `gold`");
}

release! { wallet, [Wallet], [], #[table(public, was = "purse")] pub struct Wallet { #[key] pub id: u32 } }
release! { purse, [Purse], [], #[table(public)] pub struct Purse { #[key] pub id: u32 } }
release! { wallet_and_purse, [Wallet, Purse], [],
    #[table(public)] pub struct Wallet { #[key] pub id: u32 }
    #[table(public)] pub struct Purse { #[key] pub id: u32 }
}

#[test]
fn a_tables_former_name_is_reused_only_with_consent_after_its_was_is_gone() {
    let reuse = &wallet_and_purse::MODULE;
    let releases = [&purse::MODULE, &wallet::MODULE, reuse, reuse];
    assert_eq!(plan_of(&releases[..3]).consent_needed(), ["clients:purse"]);
    assert!(plan_of(&releases).steps.is_empty());
    let rollback = plan_of(&[&purse::MODULE, &wallet::MODULE, &purse::MODULE]);
    assert_eq!(rollback.consent_needed(), ["clients:wallet"]);
}

#[test]
fn a_dropped_columns_name_is_reused_only_with_consent() {
    for [first, reuse] in [
        [&named_hero::MODULE, &hero_with_default::MODULE],
        [&pet_with_name::MODULE, &named_pet::MODULE],
    ] {
        let releases = [first, &nameless::MODULE, reuse, reuse];
        assert_eq!(plan_of(&releases[..3]).consent_needed(), ["clients:hero"]);
        assert!(plan_of(&releases).steps.is_empty());
    }
}

release! { pay_little, [], [Pay], #[call] pub fn pay(cx: &Context, gold: u16) {} }
release! { pay_much, [], [Pay], #[call] pub fn pay(cx: &Context, gold: u32) {} }

#[test]
fn a_dropped_parameters_name_is_reused_only_with_consent() {
    let plan = plan_of(&[&pay_little::MODULE, &tidied::MODULE, &pay_much::MODULE]);
    assert_eq!(plan.consent_needed(), ["clients:pay"]);
    assert_mentions(&plan.to_string(), "`gold` of `pay`, which was dropped");
}

release! { pay_gems, [], [Pay], #[call] pub fn pay(cx: &Context, gems: u32) {} }
release! { pay_renamed, [], [Pay], #[call] pub fn pay(cx: &Context, #[was("gems")] gold: u32) {} }

#[test]
fn a_rename_takes_a_dropped_name_only_with_consent() {
    let releases = [&pay_little::MODULE, &pay_gems::MODULE, &pay_renamed::MODULE];
    assert_eq!(plan_of(&releases).consent_needed(), ["clients:pay"]);
    assert!(plan_of(&releases[1..]).consent_needed().is_empty());
}

macro_rules! fees {
    ($name:ident, $(#[$mark:meta])? $parameter:ident, $($gold:ty)?) => {
        release! { $name, [], [Pay],
            #[data] pub struct Fee { pub id: u32, $(pub gold: $gold)? }
            #[call] pub fn pay(cx: &Context, $(#[$mark])? $parameter: Fee) {}
        }
    };
}

fees!(fee_in_gold, fee, u16);
fees!(fee_without_gold, fee,);
fees!(
    cost_without_gold,
    #[was("fee")]
    cost,
);
fees!(
    cost_in_gold,
    #[was("fee")]
    cost,
    u32
);

#[test]
#[should_panic(expected = "known issue: the plan does not ask")]
fn a_dropped_name_is_remembered_through_a_rename_of_what_held_it() {
    let [first, second, last] = [
        &fee_in_gold::MODULE,
        &fee_without_gold::MODULE,
        &cost_in_gold::MODULE,
    ];
    let asks = |plan: Plan| plan.to_string().contains("which was dropped");
    assert!(asks(plan_of(&[first, second, last])));
    assert!(
        asks(plan_of(&[first, second, &cost_without_gold::MODULE, last])),
        "known issue: the plan does not ask"
    );
}

#[test]
fn neither_a_rollback_of_a_drop_nor_the_name_in_another_place_counts_as_reuse() {
    let [little, much] = [&pay_little::MODULE, &pay_much::MODULE];
    for releases in [
        &[&named_hero::MODULE, &nameless::MODULE, &named_hero::MODULE][..],
        &[
            &pet_with_name::MODULE,
            &nameless::MODULE,
            &pet_with_name::MODULE,
        ],
        &[little, much, &tidied::MODULE, little],
        &[&named_hero::MODULE, &nameless::MODULE, &named_pet::MODULE],
    ] {
        let plan = plan_of(releases);
        assert!(plan.steps.iter().all(|it| !it.misleads_clients), "{plan}");
    }
}

purses!(no_gold,);

/// It looks the same as a rollback of the drop.
#[test]
#[should_panic(expected = "known issue: stopped clients read the new `gold`")]
fn a_dropped_columns_name_is_reused_with_its_type_and_default_only_with_consent() {
    let plan = plan_of(&[&gold::MODULE, &no_gold::MODULE, &gold::MODULE]);
    assert!(
        !plan.consent_needed().is_empty(),
        "known issue: stopped clients read the new `gold`"
    );
}

#[test]
#[should_panic(expected = "known issue: it asks")]
fn undoing_a_drop_asks_nothing_after_a_rename_that_was_undone() {
    let (first, dropped) = (&gold::MODULE, &no_gold::MODULE);
    let plan = plan_of(&[
        first,
        &coins::MODULE,
        &gold_again::MODULE,
        first,
        dropped,
        first,
    ]);
    assert!(plan.consent_needed().is_empty(), "known issue: it asks");
}

fn assert_asks(plan: &Plan, consent: &str) {
    assert!(
        plan.consent_needed().contains(&consent),
        "known issue: the plan does not ask for {consent}"
    );
}

#[test]
#[should_panic(expected = "the plan does not ask for clients:pay")]
fn a_dropped_calls_name_is_reused_only_with_consent() {
    let releases = [&pay_little::MODULE, &purse::MODULE, &pay_much::MODULE];
    assert_asks(&plan_of(&releases), "clients:pay");
}

/// An earlier version remembered no `was` that it removed, so its world is like one that began without it.
#[test]
#[should_panic(expected = "the plan does not ask for clients:purse")]
fn a_name_whose_was_an_earlier_version_removed_is_reused_only_with_consent() {
    let releases = [&only_coins::MODULE, &premium_gold::MODULE];
    assert_asks(&plan_of(&releases), "clients:purse");
}

release! { spend, [], [Spend], #[call(was = "pay")] pub fn spend(cx: &Context, coins: Option<u32>) {} }
release! { spend_gold, [], [Spend],
    #[call(was = "pay")] pub fn spend(cx: &Context, coins: Option<u32>, gold: Option<u32>) {}
}

#[test]
#[should_panic(expected = "the plan does not ask for clients:spend")]
fn a_parameters_former_name_is_reused_only_with_consent_after_its_call_is_renamed() {
    let releases = [
        &gold::MODULE,
        &coins::MODULE,
        &only_coins::MODULE,
        &spend::MODULE,
        &spend_gold::MODULE,
    ];
    assert_asks(&plan_of(&releases), "clients:spend");
}

/// A service reads it over HTTP.
#[test]
#[should_panic(expected = "the plan does not ask for clients:safe")]
fn a_private_tables_text_becomes_bytes_only_with_consent() {
    let releases = [&as_text::MODULE, &as_bytes::MODULE];
    assert_asks(&plan_of(&releases), "clients:safe");
}
