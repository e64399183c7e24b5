//! What the world can tell an import of its table's conversions.

use crate::older_clients::release;
use crate::rig::{Rig, native};
use worldkeep_logic::Module;
use worldkeep_logic::migration::{Stamp, TableConversions};

release! { in_gold, [Hero, Pet], [],
    #[table] pub struct Hero { #[key] pub id: u32, pub gold: u32 }
    #[table] pub struct Pet { #[key] pub id: u32 }
}

macro_rules! in_copper {
    ($name:ident, [$($conversion:ident)?]) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[table] pub struct Hero { #[key] pub id: u32, pub gold: u64, pub gems: Option<u32> }
            #[table] pub struct Pet { #[key] pub id: u32 }
            $(fn $conversion(old: super::in_gold::Hero) -> Hero {
                Hero { id: old.id, gold: u64::from(old.gold) * 100, gems: None }
            })?
            module! { tables: [Hero, Pet], conversions: [$($conversion)?] }
        }
    };
}

in_copper!(converting, [to_copper]);
in_copper!(tidied, []);

fn after(releases: &[&'static Module]) -> Rig {
    let mut rig = Rig::new(native(&in_gold::MODULE));
    rig.stated = vec!["same:hero.gems".into()];
    for module in releases {
        rig.publish(native(module)).unwrap();
    }
    rig
}

fn told(rig: &Rig, table: &str) -> TableConversions {
    let table = rig.world.schema().table_named(table).unwrap();
    let text = TableConversions::of(&rig.world, rig.logic.description(), table).to_string();
    TableConversions::parse(&text).unwrap()
}

fn gems() -> Option<Vec<(String, String)>> {
    Some(vec![("gems".into(), String::new())])
}

#[test]
fn a_conversion_changes_its_tables_stamp_once_and_for_good() {
    let stamp = told(&after(&[&converting::MODULE]), "hero").stamp;
    assert_ne!(stamp.names(), 0);
    let later = after(&[&converting::MODULE, &converting::MODULE, &tidied::MODULE]);
    let [hero, pet] = ["hero", "pet"].map(|table| told(&later, table));
    assert_eq!((hero.stamp, hero.newer_signs), (stamp, gems()));
    assert_eq!((pet.stamp, pet.newer_signs), (Stamp(0), None));
    assert!(!hero.may_have_others && !pet.may_have_others);
}

/// As if an earlier version of Worldkeep had made the publishes.
fn upgraded(releases: &[&'static Module]) -> Rig {
    let mut rig = after(releases);
    let hashes = rig
        .world
        .counter_names()
        .filter(|it| it.starts_with(b"conversion "));
    let hashes = Vec::from_iter(hashes);
    rig.replace_record(&Vec::from_iter(hashes.iter().map(Vec::as_slice)));
    rig
}

#[test]
fn an_earlier_versions_conversion_is_known_before_and_after_the_next_publish() {
    let releases = [&converting::MODULE, &tidied::MODULE];
    for (count, signs, is_untraced) in [(1, gems(), false), (2, None, true)] {
        let mut rig = upgraded(&releases[..count]);
        let stamp = told(&rig, "hero").stamp;
        assert_ne!(stamp, Stamp(0));
        for _ in 0..3 {
            let hero = told(&rig, "hero");
            assert_eq!(
                (hero.stamp, &hero.newer_signs, hero.may_have_others),
                (stamp, &signs, is_untraced)
            );
            rig.publish(native(&tidied::MODULE)).unwrap();
        }
    }
}

release! { with_gems, [Hero, Pet], [],
    #[table] pub struct Hero { #[key] pub id: u32, pub gold: u32, pub gems: Option<u32> }
    #[table] pub struct Pet { #[key] pub id: u32 }
}

#[test]
fn a_column_that_comes_back_with_a_conversion_is_no_sign_of_a_newer_file() {
    let rig = after(&[&with_gems::MODULE, &in_gold::MODULE, &converting::MODULE]);
    assert_eq!(told(&rig, "hero").newer_signs, Some(Vec::new()));
}
