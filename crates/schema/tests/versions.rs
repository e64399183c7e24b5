//! A client of another release gets the value that was meant, or an error.

use worldkeep_schema::{Codec, Crossing, Field, Type, Typed};

#[derive(Codec, Typed)]
enum OldWeapon {
    Sword,
    #[worldkeep(unknown)]
    Unknown,
}

#[derive(Codec, Typed)]
enum Weapon {
    Sword,
    #[worldkeep(unknown)]
    Unknown,
    Crossbow,
}

#[test]
fn an_unknown_variant_is_sent_only_if_it_can_stand_for_no_other() {
    let send = |weapon: OldWeapon, worlds| {
        let recode = Crossing::Sending(&[]).recode(&OldWeapon::ty(), &worlds);
        recode.unwrap().convert(&weapon.to_bytes()).ok()
    };
    assert_eq!(send(OldWeapon::Unknown, Weapon::ty()), None);
    assert_eq!(send(OldWeapon::Sword, Weapon::ty()), Some(vec![0]));
    assert_eq!(send(OldWeapon::Unknown, OldWeapon::ty()), Some(vec![1]));
}

#[derive(Codec, Typed)]
struct Reward {
    #[worldkeep(default = 0)]
    gold: u32,
}

#[derive(Codec, Typed)]
struct Named {
    #[worldkeep(was = "0")]
    reward: Reward,
}

#[test]
fn named_fields_match_a_tuple_only_through_a_was() {
    let read = |own| Crossing::Reading(&[]).recode(&<(Reward, bool)>::ty(), &own);
    assert!(read(Reward::ty()).is_err());
    assert_eq!(read(Named::ty()).unwrap().convert(&[7, 1]), Ok(vec![7]));
}

#[test]
fn a_name_that_two_fields_have_had_is_read_only_by_a_client_that_knows_one() {
    let purse = |names: &[&str]| {
        let field = |&name: &&str| Field {
            was: (name != "gold").then(|| "gold".into()),
            ..Field::new(name, Type::U32)
        };
        Type::structure("Purse", names.iter().map(field).collect())
    };
    let reads = |own| Crossing::Reading(&[]).recode(&purse(&["gems", "coins"]), &purse(own));
    assert!(reads(&["gold"]).is_err());
    assert_eq!(
        reads(&["coins", "gold"]).unwrap().convert(&[1, 2]),
        Ok(vec![2, 1])
    );
}
