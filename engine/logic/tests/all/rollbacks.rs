//! A rollback keeps every value that its publish kept, and no other. `random_names` tries many more histories.

use crate::older_clients::release;
use crate::rig::{Rig, assert_mentions, native};
use serde_json::json;
use worldkeep_logic::Module;
use worldkeep_logic::migration::Plan;
use worldkeep_schema::check_arrays;
use worldkeep_schema::statements::PREVIOUS_MODULE;

fn stating(rig: &mut Rig, stated: &[&str], module: &'static Module) -> Result<Plan, String> {
    rig.stated = stated.iter().map(|&it| it.into()).collect();
    rig.publish(native(module))
}

fn losses(plan: &Plan) -> Vec<&str> {
    let steps = plan.steps.iter().filter(|it| it.destroys_data);
    steps.filter_map(|it| it.consent.as_deref()).collect()
}

macro_rules! heroes {
    ($($name:ident { $(#[$mark:meta])? $stat:ident, $($weapon:ident),* })*) => {$(
        release! { $name, [Hero], [],
            #[data] pub struct Stats { #[default] $(#[$mark])? pub $stat: u8 }
            #[data] pub struct Weapon { $(#[default(1)] pub $weapon: u8),* }
            #[table] pub struct Hero { #[key] pub id: u8, pub stats: Stats, pub weapon: Weapon }
        }
    )*};
}

heroes! {
    power { power, power }
    attack { #[was("power")] attack, attack }
    attack_unsaid { attack, attack }
    attack_and_power { attack, attack, power }
}

/// Under 0.3.0, `stats.power` was renamed, and `weapon.power` gave way to an unrelated `attack`.
fn upgraded_heroes(later: &[&'static Module]) -> Rig {
    let mut rig = Rig::new(native(&power::MODULE));
    (later.iter()).for_each(|it| rig.publish_without_ledger(native(it)));
    rig.replace_facts("renamed ", &["inside 0 power attack"]);
    rig.put_row("hero", &[1, 5, 90]);
    rig
}

fn powers(rig: &Rig) -> [u8; 2] {
    let hero = &rig.rows::<power::Hero>()[0];
    [hero.stats.power, hero.weapon.power]
}

#[test]
fn a_rename_from_before_the_ledger_moves_no_values_in_another_struct() {
    let rig = &mut upgraded_heroes(&[&attack::MODULE]);
    let plan = stating(rig, &[PREVIOUS_MODULE], &power::MODULE).unwrap();
    assert_eq!(losses(&plan), ["hero.weapon.attack"]);
    assert_eq!(powers(rig), [5, 1]);
}

#[test]
fn the_publisher_says_which_struct_had_a_rename_whose_was_is_gone() {
    let rig = &mut upgraded_heroes(&[&attack::MODULE, &attack_unsaid::MODULE]);
    let stated = ["renamed:hero.stats.power:attack", "same:hero.weapon.power"];
    let refusal = stating(rig, &[], &power::MODULE).unwrap_err();
    stated.iter().for_each(|it| assert_mentions(&refusal, it));
    let plan = stating(rig, &stated, &power::MODULE).unwrap();
    assert_eq!(losses(&plan), ["hero.weapon.attack"]);
    assert_eq!(powers(rig), [5, 1]);
}

#[test]
fn such_a_rename_bars_no_name_in_another_struct() {
    let rig = &mut upgraded_heroes(&[&attack::MODULE, &attack_unsaid::MODULE]);
    stating(rig, &["same:hero.weapon.power"], &attack_and_power::MODULE).unwrap();
    let weapon = &rig.rows::<attack_and_power::Hero>()[0].weapon;
    assert_eq!((weapon.attack, weapon.power), (90, 1));
}

#[test]
fn a_field_with_a_default_that_was_dropped_before_the_ledger_is_asked_about() {
    for (kind, fact) in [
        ("former field ", "table 0 power u8 Some([1])"),
        ("added ", "table 0.weapon.power"),
        ("forgotten name ", "table 0 1 power"),
    ] {
        let rig = &mut Rig::new(native(&attack_unsaid::MODULE));
        rig.forget_ledger();
        rig.replace_facts("renames from the start ", &[""]);
        rig.replace_facts(kind, &[fact]);
        let refusal = stating(rig, &[], &attack_and_power::MODULE).unwrap_err();
        assert!(refusal.ends_with("=same:hero.weapon.power"), "{refusal}");
    }
}

macro_rules! purses {
    ($($name:ident { $(#[$mark:meta])? $money:ident: $ty:ty, $(#[$inner_mark:meta])? $inner:ident })*) => {$(
        release! { $name, [Purse], [],
            #[data] pub struct Pouch { #[default] $(#[$inner_mark])? pub $inner: u8 }
            #[table] pub struct Purse { #[key] pub id: u8, #[default] $(#[$mark])? pub $money: $ty, pub pouch: Pouch }
        }
    )*};
}

purses! {
    gold { gold: u8, gold }
    balance { #[was("copper")] balance: u32, #[was("gold")] dust }
    funds { #[was("balance")] funds: u32, dust }
}

mod to_copper {
    use super::gold::Pouch;
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Purse {
        #[key]
        pub id: u8,
        #[default]
        #[was("gold")]
        pub copper: u32,
        pub pouch: Pouch,
    }
    fn convert(old: super::gold::Purse) -> Purse {
        let (id, copper) = (old.id, u32::from(old.gold) * 100);
        let pouch = old.pouch;
        Purse { id, copper, pouch }
    }
    module! { tables: [Purse], conversions: [convert] }
}

/// The first `older` releases are published at format level 5.
fn purse_after(older: usize, releases: &[&'static Module]) -> Rig {
    let mut rig = Rig::new(native(&gold::MODULE));
    rig.put_row("purse", &[1, 5, 7]);
    for (at, module) in releases.iter().enumerate() {
        if at == older {
            rig.finish_upgrade();
        }
        rig.publish(native(module)).unwrap();
    }
    rig.finish_upgrade();
    rig
}

#[test]
fn a_plain_rename_is_rolled_back_whatever_conversion_came_before_it() {
    for older in 0..3 {
        let rig = &mut purse_after(older, &[&to_copper::MODULE, &balance::MODULE]);
        let plan = stating(rig, &[PREVIOUS_MODULE], &to_copper::MODULE).unwrap();
        let purse = &rig.rows::<to_copper::Purse>()[0];
        assert_eq!((purse.copper, purse.pouch.gold), (500, 7), "{plan}");
    }
}

#[test]
fn values_go_back_across_several_renames_but_not_across_a_conversion() {
    let releases = [&to_copper::MODULE, &balance::MODULE, &funds::MODULE];
    for older in 0..4 {
        let plan = purse_after(older, &releases).publish(native(&gold::MODULE));
        assert!(losses(&plan.unwrap()).contains(&"purse.funds"));
    }
    for older in 0..2 {
        let rig = &mut purse_after(older, &releases);
        let plan = rig.publish(native(&to_copper::MODULE)).unwrap();
        assert_eq!(losses(&plan), [""; 0]);
        assert_eq!(rig.rows::<to_copper::Purse>()[0].copper, 500);
    }
}

/// Its conversion has the name of the one in `to_copper`, but is of another table.
mod with_bags {
    use super::gold::Pouch;
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Purse {
        #[key]
        pub id: u8,
        #[default]
        pub gold: u8,
        pub pouch: Pouch,
    }
    #[data]
    pub struct OldBag {
        pub id: u8,
    }
    #[table]
    pub struct Bag {
        #[key]
        pub id: u32,
    }
    fn convert(old: OldBag) -> Bag {
        Bag { id: old.id.into() }
    }
    module! { tables: [Purse, Bag], conversions: [convert] }
}

#[test]
fn a_namesake_of_a_conversion_does_not_make_its_rename_a_plain_one() {
    for older in 0..3 {
        let rig = &mut purse_after(older, &[&with_bags::MODULE, &to_copper::MODULE]);
        let plan = stating(rig, &[PREVIOUS_MODULE], &with_bags::MODULE).unwrap();
        assert_eq!(losses(&plan), ["purse.copper"]);
    }
}

macro_rules! outfits {
    ($($name:ident { $worn:ty; $($types:tt)* })*) => {$(
        release! { $name, [Outfit], [Wear],
            $($types)*
            #[table(public)] pub struct Outfit { #[key] pub id: u32, pub worn: $worn }
            #[call] pub fn wear(cx: &Context, worn: $worn) {}
        }
    )*};
}

outfits! {
    numbered { [u8; 3]; }
    named { Worn; #[data] pub struct Worn { #[was("2")] pub feet: u8, #[was("0")] pub head: u8, #[was("1")] pub body: u8 } }
    named_unsaid { Worn; #[data] pub struct Worn { pub head: u8, pub body: u8, pub feet: u8 } }
    pairs { [[u8; 2]; 2]; }
    named_pairs { Worn; #[data] pub struct Worn { #[was("0")] pub hands: Hands, #[was("1")] pub feet: Feet }
        #[data] pub struct Hands { #[was("0")] pub left: u8, #[was("1")] pub right: u8 }
        #[data] pub struct Feet { #[was("0")] pub right: u8, #[was("1")] pub left: u8 } }
    one_named_pair { Worn; #[data] pub struct Worn { #[was("0")] pub hands: [u8; 2], #[was("1")] pub feet: Feet }
        #[data] pub struct Feet { #[was("0")] pub right: u8, #[was("1")] pub left: u8 } }
    texts { [String; 2]; }
    text_and_bytes { Worn; #[data] pub struct Worn { #[was("0")] pub head: String, #[was("1")] pub body: Vec<u8> } }
    stacks { [Stack; 2]; #[data] pub struct Stack { pub item: u8, pub count: u8 } }
    reordered_stacks { [Stack; 2]; #[data] pub struct Stack { pub count: u8, pub item: u8 } }
    pair_of_stacks { (Stack, Stack); #[data] pub struct Stack { pub count: u8, pub item: u8 } }
    named_stacks { Worn; #[data] pub struct Stack { pub count: u8, pub item: u8 }
        #[data] pub struct Worn { #[was("0")] pub left: Stack, #[was("1")] pub right: Stack } }
}

#[test]
fn named_elements_go_back_into_their_array_and_out_again() {
    // A large table may be changed in place.
    for count in [1, 1000] {
        let rig = &mut Rig::new(native(&numbered::MODULE));
        let outfits = || {
            (0..count).map(|id| numbered::Outfit {
                id,
                worn: [11, 22, 33],
            })
        };
        rig.insert(outfits());
        let (array, unsaid) = (&numbered::MODULE, &named_unsaid::MODULE);
        for module in [
            &named::MODULE,
            array,
            &named::MODULE,
            unsaid,
            array,
            unsaid,
            array,
        ] {
            let plan = rig.publish(native(module)).unwrap();
            assert_eq!(losses(&plan), [""; 0]);
        }
        assert_eq!(rig.rows::<numbered::Outfit>(), Vec::from_iter(outfits()));
    }
}

#[test]
fn each_inner_array_gets_its_elements_back_by_their_own_names() {
    let outfit = || pairs::Outfit {
        id: 1,
        worn: [[1, 2], [3, 4]],
    };
    for named in [&named_pairs::MODULE, &one_named_pair::MODULE] {
        let rig = &mut Rig::new(native(&pairs::MODULE));
        rig.insert([outfit()]);
        for _ in 0..2 {
            rig.publish(native(named)).unwrap();
            rig.publish(native(&pairs::MODULE)).unwrap();
            assert_eq!(rig.rows::<pairs::Outfit>(), [outfit()]);
        }
    }
}

#[test]
fn every_element_of_an_array_keeps_its_past_as_a_field() {
    let rig = &mut Rig::new(native(&texts::MODULE));
    let refusal = stating(rig, &[], &text_and_bytes::MODULE).unwrap_err();
    assert_mentions(&refusal, "`wear.worn.body` has held text");

    let rig = &mut Rig::new(native(&stacks::MODULE));
    for module in [&reordered_stacks::MODULE, &pair_of_stacks::MODULE] {
        let schema = rig.publish(native(module)).unwrap().schema;
        let (call, table) = (&schema.calls[0], &schema.tables[0]);
        let request = json!({ "worn": [{ "item": 1, "count": 1 }, [7, 50]] });
        assert!(check_arrays(&request, &call.arguments_type(), "", &call.gone).is_err());
        assert!(check_arrays(&request, &table.row_type(), "", &table.gone).is_err());
    }
}

#[test]
fn fields_with_pasts_of_their_own_do_not_become_an_array_of_structs() {
    let rig = &mut Rig::new(native(&pair_of_stacks::MODULE));
    rig.publish(native(&named_stacks::MODULE)).unwrap();
    let refusal = stating(rig, &[], &reordered_stacks::MODULE).unwrap_err();
    assert_mentions(&refusal, "may have changed apart");
}
