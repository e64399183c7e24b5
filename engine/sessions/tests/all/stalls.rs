//! Outcomes must not wait for far longer than their own client's views should take.

use crate::game::Fill;
use crate::long_reads::{blocks, slow_machine};
use crate::rig::{Rig, hello};
use worldkeep_logic::native_module;
use worldkeep_protocol::*;
use worldkeep_schema::Codec;
use worldkeep_sessions::{Config, ViewsConfig};

pub mod forum {
    use worldkeep_module::prelude::*;

    pub const AUTHORS: u32 = 20;

    #[table(rule = "author NOT IN (SELECT who FROM banned)")]
    pub struct Post {
        #[key]
        pub id: u32,
        pub author: u32,
        #[index]
        pub zone: u32,
        #[index(ordered)]
        pub score: u32,
    }

    #[table(public)]
    pub struct Zone {
        #[key]
        pub id: u32,
    }

    #[table]
    pub struct Banned {
        #[key]
        pub who: u32,
    }

    #[call]
    pub fn found(cx: &Context) {
        (0..2000).for_each(|id| cx.insert(&Zone { id }));
        for id in 0..10_000 {
            let (author, zone, score) = (id % AUTHORS, id % 2000, id);
            cx.insert(&Post {
                id,
                author,
                zone,
                score,
            });
        }
    }

    #[call]
    pub fn ban(cx: &Context, first: u32) {
        (first..first + AUTHORS).for_each(|who| cx.insert(&Banned { who }));
    }

    #[call]
    pub fn spam(cx: &Context, first: u32) {
        for id in first..first + 10_000 {
            cx.insert(&Post {
                id,
                author: AUTHORS,
                zone: id % 2000,
                score: id % 20_000,
            });
        }
    }

    #[call]
    pub fn toggle_ban(cx: &Context, who: u32) {
        if !cx.delete::<Banned>(&who) {
            cx.insert(&Banned { who });
        }
    }

    #[call]
    pub fn add_zone(cx: &Context, id: u32) {
        cx.insert(&Zone { id });
    }

    module! { tables: [Post, Zone, Banned], calls: [Found, Ban, Spam, ToggleBan, AddZone] }
}

pub fn calling(rig: &Rig, name: &str, arguments: Vec<u8>) -> Action {
    let call = rig.world().schema().call_named(name).unwrap().id;
    Action::Call { call, arguments }
}

/// A player bans the authors from `first` on, while its change of queries is being read. Its outcome waits as long.
fn milliseconds_to_read_past_ban(first: u32) -> u32 {
    let mut rig = Rig::new(Config::default());
    rig.publish(native_module(&forum::MODULE).to_vec());
    let player = rig.join(hello(1, &[]));
    rig.request(player, calling(&rig, "found", Vec::new()));
    rig.run_ms(1000);
    let query =
        Query::new("SELECT * FROM zone WHERE id IN (SELECT zone FROM post WHERE score < 2000)");
    let (drop, set) = (Vec::new(), vec![(QueryId(0), query)]);
    rig.send(player, &ClientMessage::Change(QueryChange { drop, set }));
    rig.run_ms(1);
    rig.request(
        player,
        calling(&rig, "ban", forum::Ban { first }.to_bytes()),
    );
    let waited = (1..60_000).find(|_| {
        rig.run_ms(1);
        blocks(&rig, player).len() == 2
    });
    assert!(blocks(&rig, player)[1].offset < rig.world().offset());
    waited.unwrap()
}

#[test]
fn a_read_that_a_ban_overtakes_ends_in_good_time() {
    let of_no_rows = milliseconds_to_read_past_ban(forum::AUTHORS);
    assert!(of_no_rows < 100, "{of_no_rows}");
    let of_all_rows = milliseconds_to_read_past_ban(0);
    assert!(
        of_all_rows < 200,
        "a ban slows the read from {of_no_rows} to {of_all_rows} ms"
    );
}

#[test]
fn subscribers_keep_up_with_four_changes_a_second_to_a_ban_of_200_000_rows() {
    let mut rig = Rig::new(Config::default());
    rig.publish(native_module(&forum::MODULE).to_vec());
    let moderator = rig.join(hello(0, &[]));
    rig.request(moderator, calling(&rig, "found", Vec::new()));
    for first in (10_000u32..=200_000).step_by(10_000) {
        rig.request(moderator, calling(&rig, "spam", first.to_bytes()));
        rig.run_ms(1000);
    }
    assert_eq!(rig.rows("post"), 210_000);
    let subscribers = Vec::from_iter((1..=18).map(|n| {
        let query = match n % 6 {
            0 => format!("post WHERE zone = {n}"),
            1 => format!("post WHERE score BETWEEN {n} AND 100"),
            2 => format!("post ORDER BY score DESC LIMIT {n}"),
            3 => format!("post WHERE zone = {n} ORDER BY score LIMIT 10"),
            4 => format!("zone WHERE id IN (SELECT zone FROM post WHERE score < {n}00)"),
            _ => format!("zone WHERE id NOT IN (SELECT zone FROM post WHERE score < {n}00)"),
        };
        rig.join(hello(n, &[&format!("SELECT * FROM {query}")]))
    }));
    rig.run_ms(3000);
    for round in 1..=12 {
        rig.request(
            moderator,
            calling(&rig, "toggle_ban", forum::AUTHORS.to_bytes()),
        );
        for (id, &subscriber) in (round * 2000u32..).zip(&subscribers) {
            rig.request(subscriber, calling(&rig, "add_zone", id.to_bytes()));
        }
        rig.run_ms(250);
        let answered = subscribers.iter().map(|&it| rig.heard(it).outcomes.len());
        assert_eq!(Vec::from_iter(answered), [round as usize; 18]);
    }
}

/// A player moves its slow view once, beside so many whose views move too often to keep up.
pub fn milliseconds_to_outcome_beside(crowd: u32) -> u32 {
    let views = ViewsConfig {
        commit_work_max: 10,
        brief_work: 400,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(slow_machine(), views);
    let author = rig.join(hello(0, &[]));
    (0..2).for_each(|id| rig.write(author, id, 1));
    // No two can share a search.
    let following = |player: u32, me: u32| {
        let join = "SELECT n.* FROM note n JOIN note me ON n.text > me.text";
        hello(
            player,
            &[&format!("{join} WHERE me.id = {me} AND n.id > {player}")],
        )
    };
    let walker = rig.join(following(1, 1));
    (2..2 + crowd).for_each(|player| _ = rig.join(following(player, 0)));
    let (first, count) = (100, 20_000);
    rig.request(
        author,
        calling(&rig, "fill", Fill { first, count }.to_bytes()),
    );
    rig.run_ms(10_000);
    let move_crowd = |rig: &mut Rig| {
        rig.write(author, 0, 1);
        rig.run_ms(49);
    };
    (0..20).for_each(|_| move_crowd(&mut rig));
    rig.request(walker, rig.writing(1, vec![1, 1]));
    let moves = (1..400).find(|_| {
        move_crowd(&mut rig);
        !rig.heard(walker).outcomes.is_empty()
    });
    50 * moves.unwrap()
}

#[test]
fn a_slow_view_gets_its_part_beside_a_crowd_that_never_catches_up() {
    // Each bound is an equal part of the time.
    let [alone, beside_3, beside_12] = [0, 3, 12].map(milliseconds_to_outcome_beside);
    assert!(beside_3 <= 4 * alone, "{alone} {beside_3}");
    assert!(
        beside_12 <= 13 * alone,
        "the walker waits for the crowd: {beside_12} ms, and {alone} alone"
    );
}

#[test]
fn a_turn_ends_after_a_long_step_and_the_other_work_has_the_next() {
    let views = ViewsConfig {
        brief_work: 40_000,
        ..ViewsConfig::default()
    };
    let mut rig = Rig::with_views(Config::default(), views);
    let author = rig.join(hello(0, &[]));
    for first in (0..60_000).step_by(20_000) {
        let count = 20_000;
        rig.request(
            author,
            calling(&rig, "fill", Fill { first, count }.to_bytes()),
        );
        rig.run_ms(100);
    }
    let asker = rig.join(hello(1, &[]));
    let reader = rig.join(hello(2, &["SELECT * FROM note"]));
    for ticket in 0..20 {
        let query = "SELECT id FROM note LIMIT 25000".into();
        rig.send(asker, &ClientMessage::Query { ticket, query });
    }
    (0..20).for_each(|_| rig.turn());
    let messages = rig.heard(asker).messages.into_iter();
    let answers = messages.filter(|it| matches!(it, ServerMessage::Rows { .. }));
    assert_eq!((answers.count(), blocks(&rig, reader).len()), (10, 0));
    rig.run_ms(1000);
    assert_eq!(blocks(&rig, reader).len(), 1);
}
