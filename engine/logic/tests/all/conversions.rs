//! A conversion runs exactly once, or the publish is refused.

use crate::rig::{Rig, assert_mentions, native};
use worldkeep_logic::migration::Stamp;
use worldkeep_schema::statements::PREVIOUS_MODULE;
use xxhash_rust::xxh3::xxh3_128;

/// Gold becomes copper, if the conversion is listed.
macro_rules! release {
    ($name:ident, $money:ty, [$($kinds:tt)*], $old_money:ty, [$($conversion:ident)?]) => {
        #[allow(dead_code, clippy::useless_conversion)]
        mod $name {
            use worldkeep_module::prelude::*;
            #[data] pub enum Kind { $($kinds)* }
            #[table] pub struct Hero { #[key] pub id: u32, pub kind: Kind, pub money: $money }
            #[data] pub struct OldHero { id: u32, kind: Kind, money: $old_money }
            fn to_copper(OldHero { id, kind, money }: OldHero) -> Hero {
                Hero { id, kind, money: <$money>::from(money as u16) * 100 }
            }
            fn to_mites(old: OldHero) -> Hero {
                to_copper(old)
            }
            module! { tables: [Hero], conversions: [$($conversion)?] }
        }
    };
}

release!(gold, u32, [Knight, Mage], u32, []);
release!(copper, u64, [Knight, Mage], u32, [to_copper]);
release!(with_bard, u64, [Knight, Mage, Bard], u32, [to_copper]);
release!(reordered, u64, [Mage, Knight], u32, [to_copper]);
release!(numbered, u64, [Knight = 5, Mage], u32, [to_copper]);
release!(same_columns, u32, [Knight, Mage], u32, [to_copper]);
release!(same_name, i64, [Knight, Mage], u64, [to_copper]);
release!(same_name_mistaken, i64, [Knight, Mage], u16, [to_copper]);
release!(next_name, i64, [Knight, Mage], u64, [to_mites]);
release!(signed, i64, [Knight, Mage], u64, []);

fn world() -> Rig {
    let mut rig = Rig::new(native(&gold::MODULE));
    rig.insert([gold::Hero {
        id: 1,
        kind: gold::Kind::Mage,
        money: 7,
    }]);
    rig
}

#[test]
fn it_runs_although_an_enum_grows_in_the_same_release() {
    let mut rig = world();
    rig.publish(native(&with_bard::MODULE)).unwrap();
    assert_eq!(rig.rows::<with_bard::Hero>()[0].money, 700);
}

#[test]
fn a_new_one_that_cannot_run_is_refused() {
    for module in [&reordered::MODULE, &same_columns::MODULE] {
        assert_mentions(&world().publish(native(module)).unwrap_err(), "`to_copper`");
    }
}

#[test]
fn it_does_not_run_again_after_a_rollback() {
    let mut rig = world();
    rig.publish(native(&copper::MODULE)).unwrap();
    rig.publish(native(&gold::MODULE)).unwrap();
    for module in [&copper::MODULE, &with_bard::MODULE] {
        let refusal = rig.publish(native(module)).unwrap_err();
        assert_mentions(&refusal, "`to_copper` was in an earlier publish");
    }
}

#[test]
fn a_second_rollback_runs_it_again_with_consent() {
    let mut rig = world();
    rig.publish(native(&copper::MODULE)).unwrap();
    rig.stated = vec![PREVIOUS_MODULE.into()];
    rig.publish(native(&gold::MODULE)).unwrap();
    let table = rig.world.schema().tables[0].id;
    let of_exports_in_gold = Stamp::of(&rig.world, table);
    let plan = rig.publish(native(&copper::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["convert:hero.to_copper"]);
    assert_mentions(&plan.to_string(), "converted twice");
    assert_eq!(rig.rows::<copper::Hero>()[0].money, 70_000);
    assert_ne!(Stamp::of(&rig.world, table), of_exports_in_gold);
}

#[test]
fn numbering_an_enum_changes_neither_its_parameter_nor_a_row() {
    let mut rig = world();
    for module in [
        &copper::MODULE,
        &numbered::MODULE,
        &copper::MODULE,
        &numbered::MODULE,
    ] {
        rig.publish(native(module)).unwrap();
    }
    let hero = rig.rows::<numbered::Hero>().remove(0);
    assert_eq!((hero.kind as u8, hero.money), (6, 700));
}

#[test]
fn it_may_stay_in_the_source_while_the_table_changes() {
    let mut rig = world();
    for module in [&copper::MODULE, &with_bard::MODULE, &reordered::MODULE] {
        rig.publish(native(module)).unwrap();
    }
    assert_eq!(rig.rows::<reordered::Hero>()[0].money, 700);
}

#[test]
fn its_name_is_refused_for_the_next_version_whether_or_not_it_takes_the_stored_columns() {
    let mut rig = world();
    rig.publish(native(&copper::MODULE)).unwrap();
    for module in [&same_name::MODULE, &same_name_mistaken::MODULE] {
        let refusal = rig.publish(native(module)).unwrap_err();
        assert_mentions(&refusal, "`to_copper` was in an earlier publish");
    }
    rig.publish(native(&next_name::MODULE)).unwrap();
    assert_eq!(rig.rows::<next_name::Hero>()[0].money, 70_000);
}

#[test]
fn a_rollback_passes_over_the_conversions_of_the_older_module() {
    let mut rig = world();
    for module in [&copper::MODULE, &signed::MODULE, &copper::MODULE] {
        rig.publish(native(module)).unwrap();
    }
    assert_eq!(rig.rows::<copper::Hero>()[0].money, 700);
}

/// As 0.1.0's successor recorded `to_copper`, whose parameter it read as this text.
fn hashed(rig: &Rig, parameter: &str) -> Vec<u8> {
    let table = rig.world.schema().table_named("hero").unwrap().id;
    let hash = xxh3_128(format!("{table} to_copper {parameter}").as_bytes());
    [b"conversion ", &hash.to_le_bytes()[..]].concat()
}

fn replace_record_by_hash(rig: &mut Rig, parameter: &str) {
    rig.replace_record(&[b"conversions recorded from", &hashed(rig, parameter)]);
}

#[test]
fn a_primary_that_is_not_yet_upgraded_finds_it_recorded_too() {
    let mut rig = world();
    rig.publish(native(&copper::MODULE)).unwrap();
    let counter = hashed(&rig, "(id: u32, kind: Kind, money: u32)");
    assert_eq!(rig.world.counter(&counter), 1);
}

#[test]
fn one_that_was_recorded_by_hash_counts_as_run() {
    let mut rig = world();
    replace_record_by_hash(&mut rig, "(id: u32, kind: Kind, money: u32)");
    let refusal = rig.publish(native(&copper::MODULE)).unwrap_err();
    assert_mentions(&refusal, "`to_copper` was in an earlier publish");

    replace_record_by_hash(&mut rig, "(id: u32, kind: Class, money: u32)");
    let plan = rig.plan(&*native(&copper::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["convert:hero.to_copper"]);
}

#[test]
fn hashes_that_the_running_module_accounts_for_raise_no_question() {
    let mut rig = world();
    rig.publish(native(&copper::MODULE)).unwrap();
    replace_record_by_hash(&mut rig, "(id: u32, kind: Kind, money: u32)");
    let plan = rig.publish(native(&next_name::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty());
}

#[test]
fn on_a_table_of_the_first_release_it_needs_consent_even_after_other_publishes() {
    let mut rig = world();
    let plan = |rig: &mut Rig| rig.plan(&*native(&copper::MODULE)).unwrap();
    assert!(plan(&mut rig).consent_needed().is_empty());
    rig.replace_record(&[]);
    for _ in 0..2 {
        assert_eq!(plan(&mut rig).consent_needed(), ["convert:hero.to_copper"]);
        rig.publish(native(&gold::MODULE)).unwrap();
    }
}

mod two_coins {
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Trade {
        #[key]
        pub id: u32,
        pub gold: u32,
        #[default]
        pub silver: u32,
    }
    module! { tables: [Trade] }
}

mod one_coin {
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Trade {
        #[key]
        pub id: u32,
        pub gold: u32,
    }
    #[data]
    pub struct OldTrade {
        id: u32,
        gold: u32,
        silver: u32,
    }
    fn melt(OldTrade { id, gold, silver }: OldTrade) -> Trade {
        Trade {
            id,
            gold: gold + silver / 100,
        }
    }
    module! { tables: [Trade], conversions: [melt] }
}

/// A publish is planned again once it is prepared, and players may have emptied the table by then.
#[test]
fn the_new_schema_is_the_same_with_and_without_rows() {
    let mut rig = Rig::new(native(&two_coins::MODULE));
    let empty = rig.plan(&*native(&one_coin::MODULE)).unwrap();
    rig.insert([two_coins::Trade {
        id: 1,
        gold: 1,
        silver: 2,
    }]);
    let filled = rig.plan(&*native(&one_coin::MODULE)).unwrap();
    assert_eq!(filled.schema.tables[0].gone, [".silver", "silver"]);
    assert_eq!(empty.schema, filled.schema);
}
