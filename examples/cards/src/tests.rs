use crate::*;
use worldkeep_testkit::{CallError, TestPlayer, TestWorld};

/// Every second player to sit down starts a game, which the one before them leads.
fn sit<'w>(world: &'w TestWorld, name: &str) -> TestPlayer<'w> {
    let player = world.connect(name);
    player.subscribe("SELECT * FROM card");
    player.subscribe("SELECT * FROM said");
    player.call(Join { name: name.into() }).unwrap();
    player.call(SitDown {}).unwrap();
    player
}

fn highest(player: &TestPlayer) -> u8 {
    let hand = player.rows::<Card>();
    hand.iter().map(|card| card.rank).max().unwrap()
}

#[test]
fn a_player_sees_and_plays_only_their_own_cards() {
    let world = TestWorld::new(&MODULE);
    let (ada, bo) = (sit(&world, "Ada"), sit(&world, "Bo"));
    let hand = ada.rows::<Card>();
    assert_eq!(hand.len(), HAND);
    assert!(hand.iter().all(|card| card.owner == ada.identity()));

    let rank = highest(&bo);
    let rejected = |why: &str| Err(CallError::Rejected(why.into()));
    assert_eq!(bo.call(Play { rank }), rejected("it is not your turn"));
    assert_eq!(ada.call(Play { rank }), rejected("you have no such card"));
    assert_eq!(world.timers(), 1); // The rejection also undid `cx.cancel`.
}

#[test]
fn the_higher_card_takes_the_trick_and_leads() {
    let world = TestWorld::new(&MODULE);
    let (ada, bo) = (sit(&world, "Ada"), sit(&world, "Bo"));
    let (led, reply) = (highest(&ada), highest(&bo));
    ada.call(Play { rank: led }).unwrap();
    bo.call(Play { rank: reply }).unwrap();

    let taker = if led > reply { ada } else { bo }.identity();
    assert_eq!(world.get::<Seat>(&taker).unwrap().tricks, 1);
    assert_eq!(world.rows::<Game>()[0].turn, taker);
}

#[test]
fn each_turn_has_its_own_time() {
    let world = TestWorld::new(&MODULE);
    let (ada, bo) = (sit(&world, "Ada"), sit(&world, "Bo"));
    let rank = highest(&ada);
    world.advance(TURN / 2);
    ada.call(Play { rank }).unwrap();
    world.advance(TURN / 2);
    assert_eq!(bo.rows::<Card>().len(), HAND);
    world.advance(TURN / 2);
    assert_eq!(bo.rows::<Card>().len(), HAND - 1);
}

#[test]
fn an_abandoned_game_ends_and_its_winner_tops_the_leaderboard() {
    let world = TestWorld::new(&MODULE);
    let fan = world.connect("fan");
    fan.subscribe("SELECT * FROM player ORDER BY wins DESC LIMIT 1");
    let _players = (sit(&world, "Ada"), sit(&world, "Bo"));
    world.advance(TURN * 10);

    let top = fan.rows::<Player>();
    assert_eq!((top.len(), top[0].wins, top[0].losses), (1, 1, 0));
    assert_eq!((world.rows::<Card>(), world.timers()), (vec![], 0));
}

#[test]
fn chat_stays_at_its_table() {
    let world = TestWorld::new(&MODULE);
    let [ada, bo, cy, _di] = ["Ada", "Bo", "Cy", "Di"].map(|name| sit(&world, name));
    ada.call(Say { text: "hi".into() }).unwrap();
    assert_eq!(bo.take_events::<Said>()[0].text, "hi");
    assert_eq!(cy.take_events::<Said>(), []);
}

#[test]
fn nobody_is_dealt_in_after_leaving() {
    let world = TestWorld::new(&MODULE);
    sit(&world, "Ada").disconnect();
    assert_eq!(sit(&world, "Bo").rows::<Card>(), []);
}

#[test]
fn players_of_the_first_release_survive_the_second() {
    let world = TestWorld::new(&first_release::MODULE);
    let (ada, name) = (world.connect("ada"), "Ada".into());
    ada.call(first_release::Join { name }).unwrap();

    let report = world.publish(&MODULE).unwrap();
    assert!(report.contains("rename column `player.score` to `wins`"));
    assert_eq!(world.rows::<Player>()[0].name, "Ada");
    assert_eq!(ada.call(SitDown {}), Ok(None));
}
