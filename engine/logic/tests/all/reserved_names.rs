//! A name keeps one meaning for the life of a world. `random_names` tries many more histories.

use crate::older_clients::release;
use crate::rig::{Rig, assert_mentions, native};
use serde_json::json;
use worldkeep_logic::Module;
use worldkeep_logic::migration::Plan;
use worldkeep_schema::check_arrays;
use worldkeep_schema::statements::{DEVELOPMENT, PREVIOUS_MODULE};

const REUSE: &str = "names of one thing";
const CONTESTED: &str = "has meant two things";

fn after(releases: &[&'static Module]) -> Rig {
    let mut rig = Rig::new(native(releases[0]));
    for module in &releases[1..] {
        rig.publish(native(module)).unwrap();
    }
    rig
}

/// `renames` are in the words by which 0.2.0 and 0.3.0 remembered them.
fn upgraded_after(releases: &[&'static Module], renames: &[&str]) -> Rig {
    let mut rig = Rig::new(native(releases[0]));
    (releases[1..].iter()).for_each(|it| rig.publish_without_ledger(native(it)));
    rig.replace_facts("renamed ", renames);
    rig
}

fn stating(rig: &mut Rig, stated: &[&str], module: &'static Module) -> Result<Plan, String> {
    rig.stated = stated.iter().map(|&it| it.into()).collect();
    rig.publish(native(module))
}

macro_rules! purses {
    ($($name:ident { $($(#[$mark:meta])? $field:ident: $ty:ty),* })*) => {$(
        release! { $name, [Purse], [Pay],
            #[table] pub struct Purse { #[key] pub id: u32, $($(#[$mark])? pub $field: Option<$ty>),* }
            #[call] pub fn pay(cx: &Context, $($(#[$mark])? $field: Option<$ty>),*) {}
        }
    )*};
}

purses! {
    no_gold {}
    gold { gold: u32 }
    gold_and_gems { gold: u32, gems: u32 }
    gems_and_gold { gems: u32, gold: u32 }
    gold_and_keys { gold: u32, keys: u32 }
    gold_coins { gold_coins: u32 }
    goldcoins { goldcoins: u32 }
    both_spellings { gold_coins: u32, goldcoins: u32 }
    respelled { #[was("gold_coins")] goldcoins: u32 }
    gold_as_text { gold: String }
    gold_as_bytes { gold: Vec<u8> }
    gold_as_duration { gold: Duration }
    coins { #[was("gold")] coins: u32 }
    coins_and_gems { #[was("gold")] coins: u32, gems: u32 }
    only_coins { coins: u32 }
    gold_again { #[was("coins")] gold: u32 }
    reused { #[was("gold")] coins: u32, gold: u32 }
    reused_with_gems { #[was("gold")] coins: u32, gold: u32, gems: u32 }
    reused_unsaid { coins: u32, gold: u32 }
    both_renamed { #[was("gold")] coins: u32, #[was("gold")] premium: u32 }
    both_tidied { coins: u32, premium: u32 }
    halfway { #[was("gems")] spare: u32, gold: u32 }
    swapped { #[was("spare")] gold: u32, #[was("gold")] gems: u32 }
}

release! { closed, [], [], }
release! { wallet, [Wallet], [Spend],
    #[table(was = "purse")] pub struct Wallet { #[key] pub id: u32, pub coins: Option<u32> }
    #[call(was = "pay")] pub fn spend(cx: &Context, coins: Option<u32>) {}
}
release! { wallet_with_gold, [Wallet], [Spend],
    #[table] pub struct Wallet { #[key] pub id: u32, pub coins: Option<u32>, pub gold: Option<u32> }
    #[call] pub fn spend(cx: &Context, coins: Option<u32>, gold: Option<u32>) {}
}

macro_rules! wallet_and_purse {
    ($name:ident, $table:meta, $call:meta) => {
        release! { $name, [Wallet, Purse], [Spend, Pay],
            #[$table] pub struct Wallet { #[key] pub id: u32, pub coins: Option<u32> }
            #[table] pub struct Purse { #[key] pub id: u32, pub coins: Option<u32> }
            #[$call] pub fn spend(cx: &Context, coins: Option<u32>) {}
            #[call] pub fn pay(cx: &Context, coins: Option<u32>) {}
        }
    };
}

wallet_and_purse!(rotated, table(was = "purse"), call(was = "pay"));
wallet_and_purse!(rotated_unsaid, table, call);
wallet_and_purse!(rotated_for_admins, table, call(admin, was = "pay"));

const SAME_GOLD: [&str; 2] = ["same:pay.gold", "same:purse.gold"];
const EVERYTHING: [&str; 7] = [
    "same:pay",
    "same:pay.gold",
    "same:purse",
    "same:purse.gold",
    "same:wallet.gold",
    PREVIOUS_MODULE,
    DEVELOPMENT,
];

#[test]
fn no_statement_lets_a_name_pass_to_something_else() {
    let history = [
        &gold::MODULE,
        &coins::MODULE,
        &only_coins::MODULE,
        &wallet::MODULE,
    ];
    for (count, reuse) in [
        (1, &reused::MODULE),
        (2, &reused::MODULE),
        (3, &reused_unsaid::MODULE),
        (3, &rotated::MODULE),
        (4, &rotated_unsaid::MODULE),
        (4, &wallet_with_gold::MODULE),
    ] {
        let refusal = stating(&mut after(&history[..count]), &EVERYTHING, reuse).unwrap_err();
        assert_eq!(refusal.matches(REUSE).count(), 2, "{refusal}");
        assert_mentions(&refusal, "a name that has never been used");
    }
}

#[test]
fn what_was_dropped_comes_back_in_a_new_module_only_by_statement_and_with_its_type() {
    for (dropped, same) in [
        (&no_gold::MODULE, SAME_GOLD),
        (&closed::MODULE, ["same:pay", "same:purse"]),
    ] {
        let rig = &mut after(&[&gold::MODULE, dropped]);
        let refusal = stating(rig, &EVERYTHING, &gold_as_text::MODULE).unwrap_err();
        assert_mentions(&refusal, "only with a type that it had");
        let refusal = stating(rig, &[], &gold_and_gems::MODULE).unwrap_err();
        assert!(
            refusal.ends_with(&format!("={}", same.join(","))),
            "{refusal}"
        );
        assert_eq!(worldkeep_protocol::consent::requested_in(&refusal), None);
        stating(rig, &same, &gold_and_gems::MODULE).unwrap();
    }
}

#[test]
fn undoing_a_drop_asks_nothing_after_a_rename_that_was_undone() {
    let first = &gold::MODULE;
    let mut rig = after(&[
        first,
        &coins::MODULE,
        &gold_again::MODULE,
        first,
        &no_gold::MODULE,
    ]);
    assert!(
        rig.publish(native(first))
            .unwrap()
            .consent_needed()
            .is_empty()
    );
}

#[test]
fn values_that_json_spells_alike_never_share_a_name() {
    for history in [
        &[&gold_as_text::MODULE, &gold_as_bytes::MODULE][..],
        &[&gold_as_bytes::MODULE, &gold_as_text::MODULE],
        &[&gold_as_text::MODULE, &gold::MODULE, &gold_as_bytes::MODULE],
        &[&gold::MODULE, &gold_as_duration::MODULE],
    ] {
        let (last, earlier) = history.split_last().unwrap();
        let refusal = stating(&mut after(earlier), &EVERYTHING, last).unwrap_err();
        assert_eq!(refusal.matches("JSON spells both alike").count(), 2);
    }
}

#[test]
fn json_may_give_an_array_until_a_position_changes_its_meaning() {
    let takes_arrays = |releases: &[&'static Module]| {
        let rig = after(releases);
        let (call, table) = (&rig.world.schema().calls[0], &rig.world.schema().tables[0]);
        let check = |json| check_arrays(&json, &call.arguments_type(), "", &call.gone).is_ok();
        assert!(check(json!({ "gold": 8 })));
        let in_rows = check_arrays(&json!([1, 8]), &table.row_type(), "", &table.gone).is_ok();
        assert_eq!(check(json!([8])), in_rows);
        in_rows
    };
    let [one, two] = [&gold::MODULE, &gold_and_gems::MODULE];
    assert!(takes_arrays(&[one, two, &coins_and_gems::MODULE, one, two]));
    assert!(!takes_arrays(&[two, &gems_and_gold::MODULE]));
    assert!(!takes_arrays(&[
        two,
        &gems_and_gold::MODULE,
        &closed::MODULE,
        two
    ]));
    assert!(!takes_arrays(&[two, one, &gold_and_keys::MODULE]));
}

#[test]
fn a_developers_own_world_forgets_names() {
    let rig = &mut after(&[&closed::MODULE]);
    rig.forget_ledger();
    for module in [&gold::MODULE, &no_gold::MODULE, &gold_as_text::MODULE] {
        let plan = stating(rig, &[DEVELOPMENT], module).unwrap();
        assert!(!plan.to_string().contains("worldkeep dev"), "{plan}");
    }
    let plan = stating(rig, &[DEVELOPMENT], &gold_as_bytes::MODULE).unwrap();
    assert_mentions(&plan.to_string(), "only `worldkeep dev` allows this");
}

#[test]
fn a_game_that_only_adds_stores_only_its_modules_digests() {
    let rig = after(&[&closed::MODULE, &gold::MODULE, &gold::MODULE]);
    let entries = rig
        .world
        .counter_names()
        .filter(|it| it.starts_with(b"names "));
    assert!(entries.count() <= 4);
}

#[test]
fn an_addition_a_rename_and_a_drop_from_before_the_upgrade_can_be_rolled_back() {
    for (second, kept) in [
        (&gold_and_gems::MODULE, Some(7)),
        (&coins::MODULE, Some(7)),
        (&no_gold::MODULE, None),
    ] {
        let rig = &mut after(&[&gold::MODULE]);
        rig.insert_bytes("purse", [vec![1, 1, 7]]);
        rig.publish_without_ledger(native(second));
        stating(rig, &[PREVIOUS_MODULE], &gold::MODULE).unwrap();
        assert_eq!(rig.rows::<gold::Purse>()[0].gold, kept);
    }
}

#[test]
fn a_name_that_was_given_up_before_the_upgrade_is_reserved_too() {
    let rig = &mut upgraded_after(&[&gold::MODULE, &no_gold::MODULE], &[]);
    for _ in 0..2 {
        let refusal = stating(rig, &[], &gold_and_gems::MODULE).unwrap_err();
        assert_mentions(&refusal, &SAME_GOLD.join(","));
        rig.publish(native(&no_gold::MODULE)).unwrap();
    }
    let renames = ["columns of 0 gold coins", "parameters of pay gold coins"];
    let rig = &mut upgraded_after(
        &[&gold::MODULE, &coins::MODULE, &only_coins::MODULE],
        &renames,
    );
    let refusal = stating(rig, &SAME_GOLD, &reused_unsaid::MODULE).unwrap_err();
    assert_eq!(refusal.matches(REUSE).count(), 2, "{refusal}");
}

#[test]
fn a_swap_or_a_reuse_from_before_the_upgrade_cannot_be_rolled_back() {
    let renames = ["columns of 0 gold coins", "tables purse wallet"];
    for history in [
        &[&gold::MODULE, &reused::MODULE][..],
        &[&gold::MODULE, &coins::MODULE, &reused_unsaid::MODULE],
        &[&gold_and_gems::MODULE, &halfway::MODULE, &swapped::MODULE],
        &[&only_coins::MODULE, &wallet::MODULE, &rotated::MODULE],
        &[
            &only_coins::MODULE,
            &wallet::MODULE,
            &rotated_unsaid::MODULE,
        ],
    ] {
        let (rig, (running, earlier)) = (
            &mut upgraded_after(history, &renames),
            history.split_last().unwrap(),
        );
        for _ in 0..2 {
            for module in earlier {
                stating(rig, &[PREVIOUS_MODULE], module).expect_err(module.name);
            }
            assert_eq!(stating(rig, &[], running).unwrap().steps, []);
        }
    }
}

#[test]
fn the_was_that_stops_the_clients_from_before_such_a_reuse_stays_until_the_name_is_unused() {
    let upgraded = upgraded_after(&[&gold::MODULE, &reused::MODULE], &[]);
    for rig in &mut [upgraded, after(&[&reused::MODULE])] {
        rig.insert_bytes("purse", [vec![1, 1, 7, 1, 50]]);
        rig.publish(native(&reused_with_gems::MODULE)).unwrap();
        for module in [&reused_unsaid::MODULE, &gold::MODULE, &coins::MODULE] {
            assert_mentions(&stating(rig, &EVERYTHING, module).unwrap_err(), CONTESTED);
        }
        for module in [&both_renamed::MODULE, &both_tidied::MODULE, &reused::MODULE] {
            stating(rig, &[], module).unwrap();
        }
        let purse = &rig.rows::<reused::Purse>()[0];
        assert_eq!((purse.coins, purse.gold), (Some(7), Some(50)));
    }
    let rig = &mut upgraded_after(&[&only_coins::MODULE, &rotated::MODULE], &[]);
    for module in [&rotated_unsaid::MODULE, &rotated_for_admins::MODULE] {
        assert_mentions(&stating(rig, &[], module).unwrap_err(), CONTESTED);
    }
}

#[test]
fn a_name_does_not_pass_to_something_else_in_another_spelling() {
    let (first, second) = (&gold_coins::MODULE, &goldcoins::MODULE);
    for (history, module) in [
        (&[first][..], second),
        (&[first, &no_gold::MODULE], second),
        (&[first], &both_spellings::MODULE),
    ] {
        let refusal = stating(&mut after(history), &EVERYTHING, module);
        assert_mentions(
            &refusal.map(drop).unwrap_err(),
            "`purse.goldcoins` differs only in capitals",
        );
    }
    after(&[first, &respelled::MODULE, second]);
    after(&[&both_spellings::MODULE, second]);
}

release! { buying, [], [Buy], #[call] pub fn buy(cx: &Context, item: u32) {} }
release! { purchasing, [], [Purchase],
    #[call(was = "buy")] pub fn purchase(cx: &Context, #[was("item")] ware: u32) {}
}
release! { purchasing_tidied, [], [Purchase], #[call] pub fn purchase(cx: &Context, ware: u32) {} }

#[test]
fn the_schema_says_which_call_an_older_module_has_renamed_back() {
    let [first, second, third] = [
        &buying::MODULE,
        &purchasing::MODULE,
        &purchasing_tidied::MODULE,
    ];
    let mut rig = after(&[first, second, third]);
    assert!(!rig.world.schema().calls[0].was_renamed_from("buy"));
    rig.publish(native(first)).unwrap();
    assert!(rig.world.schema().calls[0].was_renamed_from("purchase"));
}
