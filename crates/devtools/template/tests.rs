use super::*;
use worldkeep_testkit::{CallError, TestWorld};

#[test]
fn everyone_sees_the_gold_but_not_the_energy() {
    let world = TestWorld::new(&MODULE);
    let (ada, bo) = (world.connect("ada"), world.connect("bo"));
    bo.subscribe("SELECT * FROM miner");
    bo.subscribe("SELECT * FROM energy");

    ada.call(Join { name: "Ada".into() }).unwrap();
    let found = ada.call(Dig {}).unwrap();

    assert_eq!(bo.get::<Miner>(&ada.identity()).unwrap().gold, found);
    assert_eq!(bo.rows::<Energy>(), []);
}

#[test]
fn a_tired_miner_can_dig_again_after_a_rest() {
    let world = TestWorld::new(&MODULE);
    let ada = world.connect("ada");
    ada.call(Join { name: "Ada".into() }).unwrap();
    for _ in 0..ENERGY_MAX {
        ada.call(Dig {}).unwrap();
    }
    let tired = CallError::Rejected("too tired to dig".into());
    assert_eq!(ada.call(Dig {}), Err(tired));

    world.advance(REST);
    assert!(ada.call(Dig {}).is_ok());
}
