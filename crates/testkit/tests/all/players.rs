use crate::game::*;
use std::time::Duration;
use worldkeep_testkit::{CallError, Options, Query, Refusal, TestWorld};

#[test]
fn each_cache_holds_only_what_its_player_may_see() {
    let world = TestWorld::new(&MODULE);
    let (ann, bob) = (world.connect("ann"), world.connect("bob"));
    ann.subscribe("SELECT * FROM card");
    let watching = bob.subscribe("SELECT * FROM card");
    ann.call(Draw { cards: 2 }).unwrap();
    assert_eq!(
        (ann.rows::<Card>(), bob.rows::<Card>()),
        (world.rows(), vec![])
    );

    let give = Give {
        card: 1,
        owner: bob.identity(),
    };
    assert_eq!(
        bob.call(give.clone()),
        Err(CallError::Rejected("not your card".into()))
    );
    ann.call(give).unwrap();
    assert_eq!(ann.get::<Card>(&1), None);
    assert_eq!(bob.rows::<Card>(), [world.get(&1).unwrap()]);

    let second = || Query::new("SELECT * FROM card WHERE id = :id").bind("id", 2u64);
    assert_eq!(bob.query::<Card>(second()), Ok(vec![]));
    assert_eq!(world.admin().query::<Card>(second()), Ok(ann.rows()));
    assert!(bob.try_subscribe("SELECT * FROM banned").is_err());
    bob.unsubscribe(watching);
    assert_eq!(bob.rows::<Card>(), []);
}

#[test]
fn events_arrive_in_order_and_only_from_calls_that_commit() {
    let world = TestWorld::new(&MODULE);
    let (ann, bob) = (world.connect("ann"), world.connect("bob"));
    bob.subscribe("SELECT * FROM said");
    let results = ["one", "", "two"].map(|text| ann.call(Say { text: text.into() }));
    assert!(matches!(&results[1], Err(CallError::Failed(text)) if text.contains("game.rs:")));
    assert!(world.take_log()[0].text.ends_with("silence"));
    assert_eq!(
        bob.take_events::<Said>(),
        ["one", "two"].map(|text| Said { text: text.into() })
    );
    assert_eq!(
        (bob.take_events::<Said>(), bob.rows::<Said>()),
        (vec![], vec![])
    );
}

#[test]
fn reserved_calls_are_refused_and_the_connect_hook_can_turn_a_player_away() {
    let world = TestWorld::new(&MODULE);
    let ann = world.connect("ann");
    let ban = Ban {
        player: ann.identity(),
    };
    assert!(matches!(
        ann.call(ban.clone()),
        Err(CallError::Refused(
            Refusal::UnknownCall | Refusal::Forbidden
        ))
    ));
    assert_eq!(
        world.admin().call(Ring {}),
        Err(CallError::Refused(Refusal::Forbidden))
    );
    world.admin().call(ban).unwrap();
    ann.disconnect();
    assert_eq!(world.try_connect("ann").err(), Some("banned".into()));
}

#[test]
fn hooks_follow_the_identity_and_not_the_session() {
    let world = TestWorld::new(&MODULE);
    let (phone, desktop) = (world.connect("ann"), world.connect("ann"));
    let seat = || {
        world
            .get::<Seat>(&phone.identity())
            .map(|seat| (seat.logins, seat.left_at))
    };
    phone.disconnect();
    assert_eq!(seat(), Some((1, None)));
    desktop.disconnect();
    assert_eq!(seat(), Some((1, Some(world.now()))));
    phone.reconnect();
    assert_eq!(seat(), Some((2, None)));
}

#[test]
fn a_dropped_player_stays_online_through_the_grace_period_and_catches_up() {
    let world = TestWorld::new(&MODULE);
    let (ann, bob) = (world.connect("ann"), world.connect("bob"));
    let give = |card| {
        ann.call(Give {
            card,
            owner: bob.identity(),
        })
    };
    ann.call(Draw { cards: 2 }).unwrap();
    bob.subscribe("SELECT * FROM card");
    bob.drop_connection();
    let dropped_at = world.now();
    world.advance(Duration::from_secs(9));
    assert_eq!((give(1), bob.rows::<Card>()), (Ok(()), vec![]));

    world.advance(Duration::from_secs(60));
    assert_eq!(give(2), Err(CallError::Rejected("they are away".into())));
    let left_at = world.get::<Seat>(&bob.identity()).unwrap().left_at.unwrap();
    assert_eq!(left_at.since(dropped_at).as_secs(), 10);
    bob.reconnect();
    assert_eq!(bob.rows::<Card>(), [world.get(&1).unwrap()]);
}

#[test]
fn a_crowd_all_sees_each_other() {
    let world = TestWorld::new(&MODULE);
    let crowd = Vec::from_iter((0..600).map(|number| world.connect(&number.to_string())));
    crowd
        .iter()
        .for_each(|player| _ = player.subscribe("SELECT * FROM seat"));
    world.connect("late");
    assert!(
        crowd
            .iter()
            .all(|player| player.rows::<Seat>().len() == 601)
    );
}

#[test]
fn chance_follows_the_seed() {
    let hand = |seed| {
        let world = TestWorld::with_options(
            &MODULE,
            Options {
                seed,
                ..Options::default()
            },
        );
        world.connect("ann").call(Draw { cards: 20 }).unwrap();
        world.rows::<Card>()
    };
    assert_eq!(hand(1), hand(1));
    assert_ne!(hand(1), hand(2));
}

#[test]
fn lists_and_counts_have_their_own_rows_under_the_rules() {
    let world = TestWorld::new(&MODULE);
    let (ann, bob) = (world.connect("ann"), world.connect("bob"));
    let before = |id: u64| {
        Query::list("SELECT * FROM card WHERE id < :id ORDER BY id DESC LIMIT 2").bind("id", id)
    };
    let page = ann.subscribe(before(100));
    let hand = ann.subscribe(Query::list("SELECT COUNT(*) FROM card"));
    let ids = || Vec::from_iter(ann.list::<Card>(page).iter().map(|card| card.id));
    ann.call(Draw { cards: 3 }).unwrap();
    bob.call(Draw { cards: 5 }).unwrap();
    assert_eq!((ids(), ann.count(hand)), (vec![3, 2], 3));
    ann.replace_query(page, before(2));
    assert_eq!((ids(), ann.rows::<Card>()), (vec![1], vec![]));
}
