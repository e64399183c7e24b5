//! What a conversion takes away stops only the clients that would misread its absence.

use crate::older_clients::release;
use crate::rig::{Rig, native};
use worldkeep_logic::Module;
use worldkeep_schema::{Crossing, TableDef};

release! { with_axe, [Hero], [],
    #[data] pub enum Weapon { Sword, Axe }
    #[data] pub struct Pet { pub level: u8, #[default] pub name: String }
    #[table(public)] pub struct Hero { #[key] pub id: u32, pub weapon: Weapon, pub pet: Pet }
}

/// Drops the variant `Axe` and the pet's name.
macro_rules! converted {
    ($name:ident, $($variants:ident),*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[data] pub enum Weapon { $($variants),* }
            #[data] pub struct Pet { pub level: u8 }
            #[table(public)] pub struct Hero { #[key] pub id: u32, pub weapon: Weapon, pub pet: Pet }
            fn simplify(old: super::with_axe::Hero) -> Hero {
                Hero { id: old.id, weapon: Weapon::Sword, pet: Pet { level: old.pet.level } }
            }
            module! { tables: [Hero], conversions: [simplify] }
        }
    };
}

converted!(simplified, Sword);
converted!(with_hatchet, Sword, Hatchet);

release! { hero_with_name, [Hero], [],
    use super::simplified::{Pet, Weapon};
    #[table(public)] pub struct Hero { #[key] pub id: u32, pub weapon: Weapon, pub pet: Pet, #[default] pub name: String }
}

fn converted_to(module: &'static Module) -> TableDef {
    let mut rig = Rig::new(native(&with_axe::MODULE));
    rig.insert_bytes("hero", [vec![1, 0, 3, 0]]);
    let mut plan = rig.publish(native(module)).unwrap();
    plan.schema.tables.remove(0)
}

/// A query may name only the variants that the table has or lists as dropped.
#[test]
fn a_query_may_name_a_dropped_variant_unless_its_rows_may_have_a_new_one() {
    for (module, may_name) in [(&simplified::MODULE, true), (&with_hatchet::MODULE, false)] {
        let is_listed =
            (converted_to(module).dropped_variants()).any(|it| it == (".weapon", "Axe"));
        assert_eq!(is_listed, may_name);
    }
}

#[test]
fn a_dropped_field_stops_only_the_clients_that_have_it_in_that_place() {
    let worlds = converted_to(&simplified::MODULE);
    let can_read = [&hero_with_name::MODULE, &with_axe::MODULE].map(|client| {
        let own = client.describe().schema.tables[0].row_type();
        (Crossing::Reading(&worlds.gone).recode(&worlds.row_type(), &own)).is_ok()
    });
    assert_eq!(can_read, [true, false]);
}
