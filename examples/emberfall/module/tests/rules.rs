//! The rules of the game that honest bots never run into.

use emberfall_module::*;
use worldkeep_testkit::{CallError, Refusal, TestPlayer, TestWorld};

const CORNER: Place = Place {
    cell_x: 9,
    cell_y: 9,
    x: 120,
    y: 120,
};

/// Three players in the far corner, each with one item. The first two share a guild.
fn seed(world: &TestWorld) -> [TestPlayer<'_>; 3] {
    let admin = world.admin();
    let realm = Realm {
        skew_micros: 0,
        id: 0,
        map_cells: 10,
        view_radius: 1,
        monsters: 1,
        seeded_items: 3,
    };
    admin.call(SeedRealm { realm }).unwrap();
    admin
        .call(SeedGuilds {
            rows: vec![Guild {
                id: 0,
                name: "Order".into(),
                bank: 5,
            }],
        })
        .unwrap();
    admin
        .call(SeedMonsters {
            rows: vec![Monster::new(
                0,
                Place {
                    cell_x: 7,
                    ..CORNER
                },
            )],
        })
        .unwrap();
    [0, 1, 2].map(|id| {
        let player = world.connect(&format!("player {id}"));
        player.disconnect();
        let account = Player {
            identity: player.identity(),
            character: id,
            left_at: CORNER,
        };
        let character = Character {
            id,
            name: id.to_string(),
            gold: 100,
            guild: (id < 2).then_some(0),
        };
        admin
            .call(SeedPlayers {
                rows: vec![account],
            })
            .unwrap();
        admin
            .call(SeedCharacters {
                rows: vec![character],
            })
            .unwrap();
        admin
            .call(SeedItems {
                rows: vec![Item {
                    id,
                    owner: id,
                    kind: 0,
                    quantity: 10,
                }],
            })
            .unwrap();
        player.reconnect();
        player
    })
}

fn stamp(world: &TestWorld) -> Stamp {
    Stamp::new(world.now(), true)
}

#[track_caller]
fn assert_rejected(result: Result<(), CallError<String>>, why: &str) {
    assert_eq!(result, Err(CallError::Rejected(why.into())));
}

#[test]
fn the_server_checks_distances() {
    let world = TestWorld::new(&MODULE);
    let ([ann, ..], stamp) = (seed(&world), stamp(&world));
    let walk = |east, south| {
        ann.call(Walk {
            stamp,
            stride: Stride { east, south },
        })
    };
    assert_rejected(walk(-15, -15), "that is too far for one move");
    assert_rejected(walk(8, 0), "the map ends there");
    assert_rejected(
        ann.call(Attack {
            stamp,
            targets: vec![Target::Monster { id: 0 }],
        }),
        "no target is in view",
    );
    (0..7).for_each(|_| walk(-20, 0).unwrap());
    ann.call(Attack {
        stamp,
        targets: vec![Target::Monster { id: 0 }],
    })
    .unwrap();

    ann.disconnect();
    assert_eq!(world.get::<Avatar>(&0), None);
    ann.reconnect();
    assert_eq!(
        world.get::<Avatar>(&0).unwrap().place(),
        Place {
            cell_x: 8,
            x: 108,
            ..CORNER
        }
    );
}

#[test]
fn merging_keeps_the_goods_and_takes_each_of_ones_own_items_once() {
    let world = TestWorld::new(&MODULE);
    let ([ann, ..], stamp) = (seed(&world), stamp(&world));
    ann.call(Split { stamp, item: 0 }).unwrap();
    let pack = || ann.query::<Item>("SELECT * FROM item").unwrap();
    let (into, other) = (pack()[0].id, pack()[1].id);
    let merge = |items, into| ann.call(Merge { stamp, items, into });
    assert_rejected(merge(vec![into], into), "that takes two items");
    assert_rejected(merge(vec![other, other], into), "you have no such item");
    assert_rejected(merge(vec![1], into), "you have no such item");
    assert_rejected(merge(vec![other], 1), "you have no such item");
    merge(vec![other], into).unwrap();
    let stacks: Vec<_> = pack().iter().map(|item| (item.id, item.quantity)).collect();
    assert_eq!(stacks, [(into, 10)]);
}

#[test]
fn players_see_and_spend_only_what_is_theirs() {
    let world = TestWorld::new(&MODULE);
    let ([ann, _bob, cat], stamp) = (seed(&world), stamp(&world));
    for (player, characters, guilds) in [(&ann, 2, 1), (&cat, 1, 0)] {
        assert_eq!(
            player
                .query::<Character>("SELECT * FROM character")
                .unwrap()
                .len(),
            characters
        );
        assert_eq!(
            player.query::<Guild>("SELECT * FROM guild").unwrap().len(),
            guilds
        );
        assert_eq!(player.query::<Item>("SELECT * FROM item").unwrap().len(), 1);
    }
    assert_rejected(ann.call(Split { stamp, item: 1 }), "you have no such item");
    assert_rejected(
        ann.call(Combine {
            stamp,
            first: 0,
            second: 0,
        }),
        "that takes two items",
    );
    assert_rejected(
        ann.call(Bank { stamp, amount: -6 }),
        "they have not enough gold",
    );
    assert_rejected(cat.call(Bank { stamp, amount: -1 }), "you are in no guild");
    let forged = ann.call(SeedItems {
        rows: vec![Item {
            id: 9,
            owner: 0,
            kind: 0,
            quantity: 99,
        }],
    });
    assert!(matches!(
        forged,
        Err(CallError::Refused(
            Refusal::Forbidden | Refusal::UnknownCall
        ))
    ));
}

#[test]
fn an_offer_holds_its_goods_until_its_buyer_accepts_or_it_expires() {
    let world = TestWorld::new(&MODULE);
    let ([ann, bob, cat], stamp) = (seed(&world), stamp(&world));
    let goods = |owner| {
        world
            .rows::<Item>()
            .iter()
            .filter(|item| item.owner == owner)
            .map(|item| item.quantity)
            .sum::<u32>()
    };
    for quantity in [4, 6] {
        ann.call(Propose {
            stamp,
            buyer: 1,
            item: 0,
            quantity,
            price: 30,
        })
        .unwrap();
    }
    assert_eq!(goods(0), 0);
    assert_eq!(cat.query::<Offer>("SELECT * FROM offer").unwrap(), []);
    assert_rejected(
        cat.call(Accept {
            stamp,
            offer: 1,
            into: None,
        }),
        "there is no such offer",
    );

    bob.call(Accept {
        stamp,
        offer: 1,
        into: Some(1),
    })
    .unwrap();
    world.advance(OFFER_LIFETIME);
    assert_eq!([goods(0), goods(1)], [6, 14]);
    assert_eq!(
        [0, 1].map(|id| world.get::<Character>(&id).unwrap().gold),
        [130, 70]
    );
    assert_eq!((world.rows::<Offer>().len(), world.timers()), (0, 0));
}

#[test]
fn goods_keep_their_kind_through_a_trade_and_an_expiry() {
    let world = TestWorld::new(&MODULE);
    let ([ann, bob, _], stamp) = (seed(&world), stamp(&world));
    let (id, owner, kind) = (900, 0, 3);
    let rows = vec![Item {
        id,
        owner,
        kind,
        quantity: 10,
    }];
    world.admin().call(SeedItems { rows }).unwrap();
    for quantity in [4, 6] {
        ann.call(Propose {
            stamp,
            buyer: 1,
            item: id,
            quantity,
            price: 1,
        })
        .unwrap();
    }
    bob.call(Accept {
        stamp,
        offer: 1,
        into: None,
    })
    .unwrap();
    world.advance(OFFER_LIFETIME);
    let items = world
        .rows::<Item>()
        .into_iter()
        .filter(|item| item.kind == kind);
    let mut held = Vec::from_iter(items.map(|item| (item.owner, item.quantity)));
    held.sort_unstable();
    assert_eq!(held, [(0, 6), (1, 4)]);
}
