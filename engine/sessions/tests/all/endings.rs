//! Every read and login ends while the load that delays it lasts.

use crate::game::Fill;
use crate::long_reads::slow_machine;
use crate::rig::{Peer, Rig, hello, replacing_game, standing};
use std::time::Duration;
use worldkeep_logic::native_module;
use worldkeep_protocol::*;
use worldkeep_schema::Codec;
use worldkeep_sessions::{Config, ViewsConfig};

const ADMIN: u32 = 0;
const NOTES: u32 = 20_000;
/// Moves over every note when the first one changes.
const FOLLOWER: &str = "SELECT n.* FROM note n JOIN note me ON n.text < me.text WHERE me.id = 0";
const SCAN: &str = "SELECT * FROM note WHERE text = X'07'";

#[derive(Clone, Copy, Debug)]
enum Load {
    Inserts,
    /// Of the note that [`FOLLOWER`] follows.
    Moves,
}

/// A world under a load that never stops.
struct Busy {
    rig: Rig,
    author: Peer,
    load: Load,
    requests: u32,
    /// A client that must not fall silent.
    reader: Option<Peer>,
}

fn rig_with(notes: u32, views: ViewsConfig) -> Rig {
    filled(Rig::with_views(Config::default(), views), notes)
}

fn filled(mut rig: Rig, notes: u32) -> Rig {
    let author = rig.join(hello(ADMIN, &[]));
    let call = rig.world().schema().call_named("fill").unwrap().id;
    for first in (0..notes).step_by(1000) {
        let arguments = Fill { first, count: 1000 }.to_bytes();
        rig.request(author, Action::Call { call, arguments });
        rig.run_ms(1);
    }
    assert_eq!(rig.rows("note"), notes as usize);
    rig
}

fn join(rig: &mut Rig, player: u32, queries: &[&str]) -> Peer {
    let peer = rig.connect();
    let hello = ClientMessage::Hello(standing(player, queries));
    rig.send(peer, &hello);
    peer
}

fn count(rig: &Rig, peer: Peer, is_wanted: impl Fn(&ServerMessage) -> bool) -> usize {
    let heard = rig.heard(peer);
    assert_eq!(heard.close_reason(), None);
    heard.messages.iter().filter(|it| is_wanted(it)).count()
}

fn is_in(rig: &Rig, peer: Peer) -> bool {
    count(rig, peer, |it| matches!(it, ServerMessage::Block(..))) > 0
}

impl Busy {
    fn new(load: Load, views: ViewsConfig) -> Busy {
        let mut rig = rig_with(NOTES, views);
        let author = rig.join(hello(ADMIN, &[]));
        let requests = 0;
        Busy {
            rig,
            author,
            load,
            requests,
            reader: None,
        }
    }

    /// Takes a millisecond.
    fn step(&mut self) {
        let (rig, is_odd) = (&mut self.rig, self.requests % 2 == 1);
        let action = match self.load {
            Load::Inserts => rig.writing(NOTES + self.requests, vec![0]),
            Load::Moves => rig.writing(0, vec![u8::from(!is_odd)]),
        };
        rig.request(self.author, action);
        rig.run_ms(1);
        self.requests += 1;
        if self.requests.is_multiple_of(100) {
            let through = rig.heard(self.author).outcomes.len() as u64;
            rig.send(self.author, &ClientMessage::Acknowledge(through));
            self.reader
                .inspect(|&it| rig.send(it, &ClientMessage::Acknowledge(0)));
        }
    }

    fn until<T>(&mut self, what: &str, ended: impl Fn(&Rig) -> Option<T>) -> T {
        for _ in 0..120 {
            (0..250).for_each(|_| self.step());
            if let Some(result) = ended(&self.rig) {
                return result;
            }
        }
        panic!("{what} does not end under {:?}", self.load);
    }

    /// The number of rows, or the reason for the refusal.
    fn ask(&mut self, peer: Peer, text: &str) -> Result<u64, String> {
        let (ticket, query) = (self.requests, Query::new(text));
        self.rig.send(peer, &ClientMessage::Query { ticket, query });
        self.until(text, |rig| {
            let mut messages = rig.heard(peer).messages.into_iter();
            messages.find_map(|message| match message {
                ServerMessage::Rows { ticket: of, rows } if of == ticket => {
                    Some(rows.map(|rows| rows.count).map_err(|error| error.reason))
                }
                _ => None,
            })
        })
    }

    fn log_in(&mut self, player: u32, queries: &[&str]) -> Peer {
        let peer = join(&mut self.rig, player, queries);
        self.until("a login", |rig| is_in(rig, peer).then_some(peer))
    }
}

/// A read takes many turns, and no view can be moved over all the notes.
fn tight() -> ViewsConfig {
    ViewsConfig {
        brief_work: 2000,
        commit_work_max: 1000,
        ..ViewsConfig::default()
    }
}

#[test]
fn every_kind_of_read_is_answered_under_every_kind_of_load() {
    for load in [Load::Inserts, Load::Moves] {
        for text in [
            SCAN,
            FOLLOWER,
            &format!("{FOLLOWER} ORDER BY n.text LIMIT 5"),
        ] {
            for player in [ADMIN, 1] {
                let mut busy = Busy::new(load, tight());
                let peer = busy.log_in(player, &[]);
                let answer = busy.ask(peer, text);
                assert!(answer.is_ok(), "{load:?}, {player}, {text}: {answer:?}");

                let set = vec![(QueryId(0), text.into())];
                let drop = Vec::new();
                (busy.rig).send(peer, &ClientMessage::Change(QueryChange { drop, set }));
                let is_added =
                    |it: &ServerMessage| matches!(it, ServerMessage::Block(it, _) if !it.reset);
                busy.until(text, |rig| (count(rig, peer, is_added) > 0).then_some(()));
                busy.rig.hang_up(peer);

                busy.log_in(2 * player, &[text]);
            }
        }
    }
}

#[test]
fn a_client_that_every_commit_leaves_behind_gets_its_answers() {
    // Catching up takes all of its share, in slices or at once.
    for brief_work in [2000, 100_000] {
        let views = ViewsConfig {
            brief_work,
            commit_work_max: 100,
            ..ViewsConfig::default()
        };
        let mut busy = Busy::new(Load::Moves, views);
        let peer = busy.log_in(1, &[FOLLOWER]);
        (0..250).for_each(|_| busy.step());
        assert_eq!(busy.ask(peer, "SELECT * FROM note WHERE id = 5"), Ok(1));
        assert_eq!(busy.ask(peer, SCAN), Ok(0));
        let twice = format!("{SCAN} OR text > X'08' OR id > 99999");
        assert_eq!(busy.ask(peer, &twice), Ok(0));
        assert_eq!(suspensions(&busy.rig, peer), []);
    }
}

#[test]
fn an_administrators_read_is_answered_though_every_commit_moves_it() {
    let mut busy = Busy::new(Load::Moves, tight());
    let peer = busy.log_in(ADMIN, &[]);
    assert_eq!(busy.ask(peer, &FOLLOWER.replace('<', ">")), Ok(0));
}

#[test]
fn an_answer_may_have_more_rows_under_a_key_than_a_subscription() {
    let views = ViewsConfig {
        rows_max: 1000,
        ..tight()
    };
    let mut busy = Busy::new(Load::Inserts, views);
    let peer = busy.log_in(ADMIN, &[]);
    for range in ["id < 10000 OR id > 10000", "id > 10000 OR text = X'00'"] {
        let count = busy.ask(peer, &format!("SELECT id FROM note WHERE {range}"));
        assert!(count.unwrap() >= u64::from(NOTES) - 1);
    }
}

#[test]
fn long_queries_are_served_together() {
    let views = ViewsConfig {
        ordered_rows_max: 0,
        ..ViewsConfig::default()
    };
    let mut rig = rig_with(220_000, views);
    let top = "SELECT * FROM note ORDER BY text DESC LIMIT 10";
    let peer = join(&mut rig, 1, &[SCAN, top]);
    rig.run_ms(1000);
    assert!(is_in(&rig, peer));
}

#[test]
fn a_login_that_waits_in_line_hears_from_its_node_and_keeps_its_place() {
    let views = ViewsConfig {
        brief_work: 80,
        ..ViewsConfig::default()
    };
    let mut rig = filled(Rig::with_views(slow_machine(), views), NOTES);
    let began = rig.clock.now;
    let peers = Vec::from_iter(
        (1..=160).map(|player| join(&mut rig, player, &[&format!("{SCAN} AND id <> {player}")])),
    );
    let last = peers[peers.len() - 1];
    while !is_in(&rig, last) {
        rig.run_ms(1000);
        for &peer in &peers {
            if is_in(&rig, peer) {
                rig.send(peer, &ClientMessage::Acknowledge(0));
            }
        }
    }
    assert!(rig.clock.now.since(began) > CLIENT_SILENCE_MAX + Duration::from_secs(1));
    let times = Vec::from_iter(
        [began]
            .into_iter()
            .chain(rig.wire(last).frames.iter().map(|it| it.0)),
    );
    assert!((times.windows(2)).all(|pair| pair[1].since(pair[0]) <= HEARTBEAT_PERIOD));
    assert_eq!(rig.heard(last).welcome().next_sequence, 1);
    assert!(peers.iter().all(|&peer| is_in(&rig, peer)));
}

#[test]
fn a_drain_sends_away_the_logins_that_wait_though_they_could_move() {
    let views = ViewsConfig {
        brief_work: 4,
        ..ViewsConfig::default()
    };
    let mut rig = rig_with(NOTES, views);
    let peer = rig.join(Hello {
        features: Features::MOVES,
        ..crate::rig::standing(1, &[SCAN])
    });
    rig.run_ms(100);
    rig.group.set_draining(true);
    rig.run_ms(200);
    assert!(matches!(
        rig.heard(peer).messages[..],
        [ServerMessage::Close(CloseReason::Unavailable(_))]
    ));
}

#[test]
fn a_drain_sends_away_the_logins_that_wait() {
    let views = ViewsConfig {
        brief_work: 4,
        ..ViewsConfig::default()
    };
    let mut rig = rig_with(NOTES, views);
    let peer = join(&mut rig, 1, &[SCAN]);
    rig.run_ms(100);
    rig.group.set_draining(true);
    rig.run_ms(200);
    let heard = rig.heard(peer).messages;
    assert!(matches!(
        heard[..],
        [ServerMessage::Close(CloseReason::Unavailable(_))]
    ));
}

/// The game's notes, and cards that players cannot see.
pub mod hidden_cards {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Note {
        #[key]
        pub id: u32,
        pub text: Vec<u8>,
    }

    #[table(rule = "shown > 0")]
    pub struct Card {
        #[key]
        pub id: u32,
        pub text: Vec<u8>,
        pub shown: u32,
    }

    #[call]
    pub fn write(cx: &Context, id: u32, text: Vec<u8>) {
        cx.upsert(&Note { id, text });
    }

    #[call]
    pub fn deal(cx: &Context) {
        for id in 0..super::NOTES {
            let (text, shown) = (vec![0], 0);
            cx.insert(&Card { id, text, shown });
        }
    }

    /// Three cards for each text that the first note may have.
    #[call]
    pub fn show(cx: &Context) {
        for n in 0..6 {
            let (id, text, shown) = (super::NOTES + 100 + n, vec![n as u8 % 2], 1);
            cx.insert(&Card { id, text, shown });
        }
    }

    module! { tables: [Note, Card], calls: [Write, Deal, Show] }
}

fn among_hidden_cards(load: Load) -> Busy {
    let mut rig = rig_with(0, tight());
    let author = rig.join(hello(ADMIN, &[]));
    let publish = replacing_game(native_module(&hidden_cards::MODULE).to_vec());
    rig.request(author, Action::Publish(publish));
    rig.run_ms(10);
    let call = rig.world().schema().call_named("deal").unwrap().id;
    let arguments = Vec::new();
    rig.request(author, Action::Call { call, arguments });
    rig.request(author, rig.writing(0, vec![1]));
    rig.run_ms(10);
    assert_eq!(rig.rows("card"), NOTES as usize);
    let requests = 0;
    Busy {
        rig,
        author,
        load,
        requests,
        reader: None,
    }
}

/// Passes over every card or none, by the note that [`Load::Moves`] changes.
const MATCHING_CARDS: &str =
    "SELECT c.* FROM card c JOIN note me ON c.text = me.text WHERE me.id = 0";

#[test]
fn a_players_read_over_hidden_rows_ends_under_any_load() {
    for load in [Load::Inserts, Load::Moves] {
        let mut busy = among_hidden_cards(load);
        let peer = busy.log_in(1, &[]);
        assert_eq!(busy.ask(peer, MATCHING_CARDS), Ok(0));
    }
}

#[test]
fn such_a_read_ends_whatever_it_searches_for_and_though_its_client_is_left_behind() {
    let follows_cards = "SELECT * FROM note WHERE id IN \
        (SELECT c.id FROM card c JOIN note me ON c.text = me.text WHERE me.id = 0)";
    let top = format!("{MATCHING_CARDS} ORDER BY c.text LIMIT 5");
    for standing in [&[][..], &[FOLLOWER]] {
        for text in [MATCHING_CARDS, follows_cards, &top] {
            let mut busy = among_hidden_cards(Load::Inserts);
            let peer = busy.log_in(1, standing);
            // Too many notes for a move.
            (0..1500).for_each(|_| busy.step());
            busy.load = Load::Moves;
            assert_eq!(busy.ask(peer, text), Ok(0), "{standing:?}, {text}");

            // Once more, where an empty answer is wrong.
            let call = busy.rig.world().schema().call_named("show").unwrap().id;
            let arguments = Vec::new();
            (busy.rig).request(busy.author, Action::Call { call, arguments });
            (0..10).for_each(|_| busy.step());
            assert_eq!(busy.ask(peer, text), Ok(3), "{standing:?}, {text}");
            assert_eq!(suspensions(&busy.rig, peer), []);
        }
    }
}

/// The reasons for which queries have been suspended.
fn suspensions(rig: &Rig, peer: Peer) -> Vec<(Option<QueryId>, String)> {
    let errors = rig
        .heard(peer)
        .messages
        .into_iter()
        .flat_map(|it| match it {
            ServerMessage::QueriesSuspended(errors) => errors,
            _ => Vec::new(),
        });
    errors.map(|it| (it.query, it.reason)).collect()
}

#[test]
fn a_query_that_cannot_keep_up_is_suspended_alone_and_comes_back_after_the_load() {
    let mut busy = Busy::new(Load::Moves, tight());
    let peer = busy.log_in(1, &[FOLLOWER, "SELECT * FROM note WHERE id = 0"]);
    busy.reader = Some(peer);
    let suspended = busy.until("its lag", |rig| suspensions(rig, peer).pop());
    assert!(matches!(&suspended, (Some(QueryId(0)), why) if why.contains("change faster")));
    (0..10).for_each(|_| busy.step());
    assert_eq!(busy.rig.heard(peer).offset, busy.rig.world().offset());
    busy.load = Load::Inserts;
    busy.until("its suspension", |rig| {
        let is_restored = |it: &ServerMessage| *it == ServerMessage::QueryRestored(QueryId(0));
        (count(rig, peer, is_restored) > 0).then_some(())
    });
    assert_eq!(suspensions(&busy.rig, peer), [suspended]);
}

#[test]
fn such_a_subscription_is_served_while_the_load_lasts() {
    for load in [Load::Inserts, Load::Moves] {
        let mut busy = among_hidden_cards(load);
        let peer = busy.log_in(1, &[MATCHING_CARDS]);
        let suspended = suspensions(&busy.rig, peer);
        assert_eq!(suspended, [], "not served under {load:?}");
    }
}

#[test]
fn a_change_to_such_a_subscription_is_made() {
    let mut busy = among_hidden_cards(Load::Moves);
    let peer = busy.log_in(1, &[]);
    let (drop, set) = (Vec::new(), vec![(QueryId(0), MATCHING_CARDS.into())]);
    (busy.rig).send(peer, &ClientMessage::Change(QueryChange { drop, set }));
    let is_made = |it: &ServerMessage| matches!(it, ServerMessage::Block(it, _) if !it.reset);
    busy.until("a change", |rig| {
        (count(rig, peer, is_made) > 0).then_some(())
    });
}

#[test]
fn a_client_with_such_a_subscription_gets_its_answers() {
    let mut busy = among_hidden_cards(Load::Inserts);
    let peer = busy.log_in(1, &[MATCHING_CARDS]);
    busy.load = Load::Moves;
    (0..250).for_each(|_| busy.step());
    assert_eq!(busy.ask(peer, "SELECT * FROM note WHERE id = 5"), Ok(0));
}
