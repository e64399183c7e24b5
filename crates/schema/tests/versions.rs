//! A client of another release gets the value that was meant, or an error.

use worldkeep_schema::{Codec, Crossing, Typed};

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
