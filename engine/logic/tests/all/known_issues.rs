//! Each test is expected to fail, as docs/known-issues.md says.

use crate::backtraces::with_section;
use crate::older_clients::release;
use crate::rig::{PROBE, Rig, native};
use worldkeep_logic::WasmCompiler;
use worldkeep_module::abi::names::NO_STATICS;
use worldkeep_schema::{Crossing, check_arrays};

/// On one thread, a publish's time goes by the code that it must compile.
#[test]
#[should_panic(expected = "statics multiply the code")]
fn statics_add_little_to_the_code_that_a_publish_compiles() {
    let compiler = WasmCompiler::new().unwrap();
    let [with, without] = [&PROBE, &with_section(&PROBE, NO_STATICS, &[])]
        .map(|module| compiler.machine_code(module).unwrap().len());
    assert!(
        with < without + without / 4,
        "statics multiply the code: {with} bytes against {without}"
    );
}

release! { with_axe, [Hero], [],
    #[data] pub enum Weapon { Sword, Axe }
    #[data] pub struct Pet { pub level: u8, pub name: String }
    #[table(public)] pub struct Hero { #[key] pub id: u32, pub weapon: Weapon, pub pet: Pet }
}

release! { hero_with_name, [Hero], [],
    use super::simplified::{Pet, Weapon};
    #[table(public)] pub struct Hero { #[key] pub id: u32, pub weapon: Weapon, pub pet: Pet, #[default] pub name: String }
}

release! { simplified, [Hero], [],
    #[data] pub enum Weapon { Sword }
    #[data] pub struct Pet { pub level: u8 }
    #[table(public)] pub struct Hero { #[key] pub id: u32, pub weapon: Weapon, pub pet: Pet }
}

/// An earlier version listed a dropped field without its place, and no dropped variant.
fn heroes_that_an_earlier_version_simplified() -> worldkeep_schema::TableDef {
    let mut rig = Rig::new(native(&with_axe::MODULE));
    let mut earlier = rig.plan(&*native(&simplified::MODULE)).unwrap();
    earlier.schema.tables[0].gone = vec!["name".into()];
    rig.carry_out(earlier, native(&simplified::MODULE)).unwrap();
    let mut plan = rig.publish(native(&simplified::MODULE)).unwrap();
    plan.schema.tables.remove(0)
}

#[test]
#[should_panic(expected = "a query that names `Axe` is refused")]
fn a_query_may_name_a_variant_that_an_earlier_version_dropped() {
    let worlds = heroes_that_an_earlier_version_simplified();
    let is_listed = (worlds.dropped_variants()).any(|it| it == (".weapon", "Axe"));
    assert!(is_listed, "a query that names `Axe` is refused");
}

#[test]
#[should_panic(expected = "the field `name` is gone")]
fn a_field_that_an_earlier_version_dropped_stops_no_client_that_has_its_name_elsewhere() {
    let worlds = heroes_that_an_earlier_version_simplified();
    let own = hero_with_name::MODULE.describe().schema.tables[0].row_type();
    (Crossing::Reading(&worlds.gone).recode(&worlds.row_type(), &own)).unwrap();
}

macro_rules! members {
    ($name:ident, $($columns:tt)*) => {
        release! { $name, [Guild, Member], [],
            #[table(public)] pub struct Guild { #[key] pub id: u32 }
            #[table(public)] pub struct Member { #[key] pub who: u32, $($columns)* }
        }
    };
}

members!(without_id,);
members!(with_id, #[default] pub id: u32);

/// Only an `EXISTS` that has no other link to the outer query is refused.
#[test]
#[should_panic(expected = "a subquery's `id` is now the member's")]
fn a_column_that_an_earlier_version_added_has_rivals() {
    let mut rig = Rig::new(native(&without_id::MODULE));
    let mut earlier = rig.plan(&*native(&with_id::MODULE)).unwrap();
    earlier.schema.set_rivalries(&Default::default());
    rig.carry_out(earlier, native(&with_id::MODULE)).unwrap();
    let tables = rig.publish(native(&with_id::MODULE)).unwrap().schema.tables;
    assert!(
        tables[1].has_rival("id", &tables[0]),
        "a subquery's `id` is now the member's"
    );
}

release! { item_first, [], [Offer], #[call] pub fn offer(cx: &Context, item: u32, price: u32) {} }
release! { price_first, [], [Offer], #[call] pub fn offer(cx: &Context, price: u32, item: u32) {} }

#[test]
#[should_panic(expected = "the first caller's item is taken for a price")]
fn an_array_is_refused_if_an_earlier_version_reordered_its_fields() {
    let mut rig = Rig::new(native(&item_first::MODULE));
    rig.publish_without_ledger(native(&price_first::MODULE));
    let calls = rig
        .publish(native(&price_first::MODULE))
        .unwrap()
        .schema
        .calls;
    let (arguments, call) = (serde_json::json!([8, 600]), &calls[0]);
    let checked = check_arrays(&arguments, &call.arguments_type(), "", &call.gone);
    assert!(
        checked.is_err(),
        "the first caller's item is taken for a price"
    );
}
