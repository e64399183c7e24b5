//! A conversion runs exactly once, or the publish is refused.

use crate::rig::{Rig, assert_mentions, native};

/// Gold becomes copper, if the conversion is listed.
macro_rules! release {
    ($name:ident, $money:ty, [$($kind:ident),*], $old_money:ty, [$($conversion:ident)?]) => {
        #[allow(dead_code, clippy::useless_conversion)]
        mod $name {
            use worldkeep_module::prelude::*;
            #[data] pub enum Kind { $($kind),* }
            #[table] pub struct Hero { #[key] pub id: u32, pub kind: Kind, pub money: $money }
            #[data] pub struct OldHero { id: u32, kind: Kind, money: $old_money }
            fn to_copper(OldHero { id, kind, money }: OldHero) -> Hero {
                Hero { id, kind, money: <$money>::from(money as u16) * 100 }
            }
            module! { tables: [Hero], conversions: [$($conversion)?] }
        }
    };
}

release!(gold, u32, [Knight, Mage], u32, []);
release!(copper, u64, [Knight, Mage], u32, [to_copper]);
release!(with_bard, u64, [Knight, Mage, Bard], u32, [to_copper]);
release!(reordered, u64, [Mage, Knight], u32, [to_copper]);
release!(same_columns, u32, [Knight, Mage], u32, [to_copper]);
release!(same_name, i64, [Knight, Mage], u64, [to_copper]);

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
fn it_may_stay_in_the_source_while_the_table_changes() {
    let mut rig = world();
    for module in [&copper::MODULE, &with_bard::MODULE, &reordered::MODULE] {
        rig.publish(native(module)).unwrap();
    }
    assert_eq!(rig.rows::<reordered::Hero>()[0].money, 700);
}

#[test]
fn its_name_may_be_used_for_the_next_version() {
    let mut rig = world();
    rig.publish(native(&copper::MODULE)).unwrap();
    rig.publish(native(&same_name::MODULE)).unwrap();
    assert_eq!(rig.rows::<same_name::Hero>()[0].money, 70_000);
}

#[test]
fn on_a_table_of_the_first_release_it_needs_consent_even_after_other_publishes() {
    let mut rig = world();
    let plan = |rig: &mut Rig| rig.plan(&*native(&copper::MODULE)).unwrap();
    assert!(plan(&mut rig).consent_needed().is_empty());
    rig.remove_counter(b"conversions recorded from");
    for _ in 0..2 {
        assert_eq!(plan(&mut rig).consent_needed(), ["convert:hero.to_copper"]);
        rig.publish(native(&gold::MODULE)).unwrap();
    }
}
