//! Commits stop working for a player whose subscribed queries take too much of them, and for nobody else.

use crate::row;
use crate::stage::{ADMIN, SAME_PLAYER, Stage, connection, identity};
use crate::tables::{numbers, schema, table};
use std::time::Duration;
use worldkeep_protocol::Query;
use worldkeep_schema::Type;
use worldkeep_views::{Eviction, Limits};

const UNITS: u32 = 20_000;
const ABUSER: u32 = 1;
const BYSTANDER: u32 = 2;

/// Units lie in one zone. The bystander watches the one that moves, and many others one that rests.
/// Rankings have no room to keep their own order.
fn stage(limits: Limits) -> Stage {
    let unit = numbers("unit", "id x y zone").ordered("x").hashed("zone");
    let zone = numbers("zone", "id owner").hashed("owner");
    let limits = Limits {
        ordered_rows_max: 0,
        ..limits
    };
    let mut stage = Stage::limited(schema([unit, zone]), limits);
    stage.fill("unit", UNITS, |n| row![n, n, 5, 0]);
    stage
        .set(BYSTANDER, 0, "SELECT * FROM unit WHERE id = 0")
        .unwrap();
    for client in 10..310 {
        stage
            .set(client, 0, "SELECT * FROM unit WHERE id = 10")
            .unwrap();
    }
    stage
}

/// Commits 50,000 times a second, until somebody is evicted. Returns how many commits that took.
fn play(stage: &mut Stage, commits: u32) -> Option<u32> {
    (0..commits).find(|_| {
        let n = stage.world.offset().0 as u32;
        stage.pass(Duration::from_micros(20));
        stage.commit(|writes| {
            writes.put("unit", row![0, 1 - n % 2, 9 - n % 2 * 9, 0]);
            writes.put("zone", row![0, 1 - n % 2]);
        });
        assert!(stage.told(BYSTANDER).contains("unit 0"));
        !stage.evicted.is_empty()
    })
}

fn overlapping_ranges() -> Vec<Query> {
    (2..500)
        .map(|n| format!("SELECT * FROM unit WHERE x < {n}").as_str().into())
        .collect()
}

fn many_forms() -> Vec<Query> {
    const WAYS: [&str; 5] = ["<> 7", "= 5", "> 5", "< 5", "BETWEEN 5 AND 50000"];
    let form = |n: usize| {
        let [x, y, zone] = [1, 5, 25].map(|place| WAYS[n / place % 5]);
        let more = ["", "AND x < y", "AND x < zone"][n / 125];
        format!("SELECT * FROM unit WHERE id = 99999 AND x {x} AND y {y} AND zone {zone} {more}")
    };
    (0..375).map(|n| Query::new(form(n))).collect()
}

const WIDE_VIEW: &str = "SELECT u.* FROM unit u JOIN unit me ON u.x > me.x + 15000 WHERE me.id = 0";
const UNINDEXED_TOP: &str = "SELECT * FROM unit WHERE x < 5000 ORDER BY y LIMIT 3";
const WIDE_JOIN: &str =
    "SELECT u.* FROM unit u JOIN zone z ON z.id = u.zone WHERE z.owner = 1 AND u.y BETWEEN 6 AND 8";

#[test]
fn each_costly_kind_of_standing_query_leaves_only_its_own_player_behind() {
    let single = [WIDE_VIEW, UNINDEXED_TOP, WIDE_JOIN].map(|text| vec![text.into()]);
    for queries in single
        .into_iter()
        .chain([overlapping_ranges(), many_forms()])
    {
        let mut stage = stage(Limits {
            commit_work_max: 1_000_000,
            ..Limits::default()
        });
        for client in [ABUSER, ABUSER + SAME_PLAYER] {
            for (id, query) in (0..).zip(&queries) {
                stage.set(client, id, query.clone()).unwrap();
            }
        }
        assert!(play(&mut stage, 5000).is_some(), "{}", queries[0].text);
        for (client, eviction) in &stage.evicted {
            assert_eq!(
                (client % SAME_PLAYER, eviction),
                (ABUSER, &Eviction::TooLong)
            );
        }
    }
}

#[test]
fn a_heavy_player_gets_every_transaction_in_slices_and_is_taken_back_after_a_while() {
    let mut stage = stage(Limits::default());
    for client in [ABUSER, ADMIN] {
        stage
            .set(client, 0, &*WIDE_VIEW.replace("15000", "18000"))
            .unwrap();
    }
    play(&mut stage, 5000).unwrap();
    let trails = Vec::from_iter((2..20).map(|x| {
        let count = stage.catch_up();
        assert_eq!(stage.told(ABUSER), stage.told(ADMIN));
        stage.pass(Duration::from_secs(1));
        stage.put("unit", row![0, x, 5, 0]);
        count
    }));
    assert_eq!(trails, [&[1; 11][..], &[0; 7]].concat());
}

#[test]
fn one_commit_stops_working_for_a_player_who_has_run_out() {
    let mut stage = stage(Limits::default());
    for n in 0..200 {
        let top = format!("SELECT * FROM unit ORDER BY y LIMIT {}", n + 1);
        stage.set(ABUSER, n, top.as_str()).unwrap();
    }
    let work = stage.work(|stage| stage.put("unit", row![0, 0, 9, 0]));
    assert_eq!(stage.evicted, [(ABUSER, Eviction::TooLong)]);
    assert!(work < 400_000, "{work}; all the rankings take 8 million");
}

#[test]
fn nobody_pays_for_seeing_every_commit_or_for_an_occasional_large_move() {
    let mut stage = stage(Limits::default());
    stage.set(3, 0, "SELECT * FROM unit WHERE x < 100").unwrap();
    let far = "SELECT u.* FROM unit u JOIN unit me ON u.x > me.x WHERE me.id = 1";
    stage.put("unit", row![1, UNITS, 5, 0]);
    stage.set(4, 0, far).unwrap();
    // No time passes, as if the commits came infinitely fast.
    for n in 0..20_000 {
        stage.put("unit", row![0, n % 2, n, 0]);
        assert_eq!(stage.evicted, []);
    }
    for n in 0..20 {
        stage.pass(Duration::from_secs(3));
        stage.put("unit", row![1, UNITS - n % 2 * 5000, 5, 0]);
        assert_eq!(stage.evicted, []);
    }
}

#[test]
fn an_administrator_or_a_topic_that_players_share_is_not_left_behind() {
    for clients in [&[ADMIN][..], &[3, 4]] {
        let mut stage = stage(Limits::default());
        (clients.iter()).for_each(|&client| stage.set(client, 0, UNINDEXED_TOP).unwrap());
        assert_eq!(play(&mut stage, 200), None);
    }
}

const TOKENS_TOP: &str =
    "SELECT u.* FROM unit u JOIN token t ON u.x < t.reach WHERE t.id = :me ORDER BY u.y LIMIT 3";

/// Each of the `holders` has a token, which only it can see, and watches the ranking that this leads to.
fn ranked_by_tokens(holders: &[u32], reach: u32) -> Stage {
    let columns = [
        ("id", Type::U32),
        ("owner", Type::Identity),
        ("reach", Type::U32),
    ];
    let tables = [
        numbers("unit", "id x y zone").ordered("x"),
        numbers("zone", "id owner"),
        table("token", &columns).rule("owner = :viewer"),
    ];
    let limits = Limits {
        ordered_rows_max: 0,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema(tables), limits);
    stage.fill("unit", UNITS, |n| row![n, n, 5, 0]);
    let moving = "SELECT * FROM unit WHERE id = 0";
    stage.set(BYSTANDER, 0, moving).unwrap();
    for &client in holders {
        stage.put("token", row![client, identity(client), reach]);
        let query = Query::new(TOKENS_TOP).bind("me", client);
        stage.set(client, 0, query).unwrap();
    }
    stage
}

#[test]
fn being_left_behind_does_not_show_which_ranking_a_hidden_row_leads_to() {
    let [right, wrong] = [5000, 4].map(|reach| {
        let mut stage = ranked_by_tokens(&[3, 4], reach);
        stage.set(ABUSER, 0, UNINDEXED_TOP).unwrap();
        (play(&mut stage, 200), stage.evicted)
    });
    assert_eq!(wrong.1, [(ABUSER, Eviction::TooLong)]);
    assert_eq!(right, wrong);
}

/// An open bug: see journal/bugs/a-charge-shows-what-hidden-rows-lead-to.md.
#[test]
#[should_panic(expected = "a right guess is left behind at another commit")]
fn a_crowds_charges_do_not_show_where_hidden_rows_lead_once_the_common_time_is_spent() {
    let [right, wrong] = [5000, 4].map(|reach| {
        let mut stage = ranked_by_tokens(&[3, 4], reach);
        stage.put("token", row![ABUSER, identity(ABUSER), 5000]);
        let guess = Query::new(TOKENS_TOP).bind("me", ABUSER);
        stage.set(ABUSER, 0, guess).unwrap();
        play(&mut stage, 10_000).unwrap()
    });
    assert_eq!(
        right, wrong,
        "a right guess is left behind at another commit"
    );
}

#[test]
fn players_whom_hidden_rows_lead_to_one_ranking_are_not_left_behind() {
    assert_eq!(play(&mut ranked_by_tokens(&[3, 4], 5000), 200), None);
}

#[test]
fn a_commit_moves_only_so_many_followers_and_the_others_get_it_afterwards() {
    const AROUND: &str =
        "SELECT u.* FROM unit u JOIN unit me ON u.x BETWEEN me.x AND me.x + 300 WHERE me.id = 0";
    let mut stage = stage(Limits::default());
    let followers = 1000..2000;
    (followers.clone()).for_each(|client| stage.set(client, 0, AROUND).unwrap());
    let before = stage.commit_work();
    stage.put("unit", row![0, 2, 5, 0]);
    let work = stage.commit_work() - before;
    assert!(work < 120_000, "{work}; all the moves take a million");
    assert!(stage.told(BYSTANDER).contains("unit 0"));
    assert!(stage.catch_up() > 800 && stage.evicted.is_empty());
    assert!(
        followers
            .into_iter()
            .all(|client| stage.told(client) == stage.told(1000))
    );
    assert_eq!(stage.caches[&1999].rows().len(), 302);
}

#[test]
fn one_players_join_that_is_too_wide_does_not_break_the_others() {
    let mut stage = stage(Limits {
        commit_work_max: 1000,
        ..Limits::default()
    });
    stage.put("unit", row![1, 1, 6, 1]);
    stage.set(ABUSER, 0, WIDE_JOIN).unwrap();
    for client in [3, 4] {
        let narrow = WIDE_JOIN.replace("owner = 1", "owner = 2");
        stage.set(client, 0, narrow.as_str()).unwrap();
    }
    stage.commit(|writes| {
        writes.put("zone", row![0, 1]);
        writes.put("zone", row![1, 2]);
    });
    assert_eq!(stage.evicted, [(ABUSER, Eviction::TooLong)]);
    assert_eq!(stage.told(3), "+unit 1 1 6 1");
}

#[test]
fn large_commits_are_paid_for_by_their_own_rows() {
    let mut stage = stage(Limits::default());
    stage.set(3, 0, "SELECT * FROM unit WHERE x > 5").unwrap();
    for round in 1..100 {
        stage.pass(Duration::from_millis(10));
        stage.commit(|writes| (0..6000).for_each(|n| writes.put("unit", row![n, n + round, 5, 0])));
        assert_eq!(stage.evicted, []);
    }
}

const CHAT: &str =
    "SELECT l.* FROM line l JOIN member m ON m.channel = l.channel WHERE m.player = :me";
const CROWD: std::ops::Range<u32> = 100..400;

/// 2,000 members are in one channel, and a crowd of them is here with the game's own query.
fn crowded(text: &str) -> Stage {
    let mut stage = Stage::new(schema([
        numbers("line", "id channel").hashed("channel"),
        numbers("member", "id channel player")
            .hashed("channel")
            .hashed("player"),
        numbers("channel", "id open"),
    ]));
    stage.fill("member", 2000, |n| row![n, 0, n]);
    for client in CROWD {
        let query = Query::new(text).bind("me", client);
        stage.set(client, 0, query).unwrap();
    }
    stage.pass(Duration::from_secs(1));
    stage
}

#[test]
fn a_crowd_stays_in_a_busy_chat() {
    let mut stage = crowded(CHAT);
    for n in 0..2000 {
        stage.pass(Duration::from_millis(1));
        stage.put("line", row![n, 0]);
        assert_eq!(stage.evicted.len(), 0, "at line {n}");
    }
}

#[test]
fn a_few_stay_in_a_busy_chat_however_they_give_their_numbers() {
    for is_inlined in [false, true] {
        let mut stage = crowded(CHAT);
        CROWD.for_each(|client| drop(stage.disconnect(client)));
        stage.put("channel", row![0, 0]);
        for _ in 0..2 {
            stage.pass(Duration::from_secs(61));
            stage.put("channel", row![0, 1]);
        }
        for client in [3, 4] {
            let query = match is_inlined {
                true => Query::new(CHAT.replace(":me", &client.to_string())),
                false => Query::new(CHAT).bind("me", client),
            };
            stage.set(client, 0, query).unwrap();
        }
        for n in 0..4000 {
            stage.pass(Duration::from_millis(1));
            stage.put("line", row![n, 0]);
            assert_eq!(stage.evicted.len(), 0, "at line {n}");
        }
    }
}

/// The queries that the abuser loses if it turns heavy, and then fails twice to catch up.
fn blamed(stage: &mut Stage) -> Vec<u32> {
    play(stage, 5000).unwrap();
    stage.catch_up();
    for _ in 0..20 {
        play(stage, 1);
        stage.catch_up();
    }
    assert!(stage.views.give_up(connection(ABUSER), true));
    stage.resnapshot_what_fits(ABUSER)
}

#[test]
fn only_the_query_that_cannot_keep_up_is_blamed() {
    for costly in [WIDE_VIEW, UNINDEXED_TOP, WIDE_JOIN] {
        let mut stage = stage(Limits {
            commit_work_max: 1_000_000,
            ..Limits::default()
        });
        let cheap = "SELECT * FROM unit WHERE x < 3";
        for (id, text) in (0..).zip(["SELECT * FROM zone", costly, cheap]) {
            stage.set(ABUSER, id, text).unwrap();
        }
        assert_eq!(blamed(&mut stage), [1], "{costly}");
    }
}

#[test]
fn a_cheap_query_that_follows_a_row_is_not_blamed_for_anothers_moves() {
    // One follows a row that rests, and one the very row that the costly view follows.
    for cheap in [
        "SELECT u.* FROM unit u JOIN unit me ON u.id = me.y WHERE me.id = 10",
        "SELECT u.* FROM unit u JOIN unit me ON u.id = me.y WHERE me.id = 0",
    ] {
        let mut stage = stage(Limits::default());
        for (id, text) in (0..).zip([cheap, WIDE_VIEW]) {
            stage.set(ABUSER, id, text).unwrap();
        }
        assert_eq!(blamed(&mut stage), [1], "{cheap}");
    }
}

#[test]
fn a_view_is_blamed_for_the_rows_that_it_reads_and_not_for_those_that_it_returns() {
    const AROUND: &str = "SELECT t.* FROM unit t JOIN zone me ON t.zone = me.owner WHERE me.id = 0";
    // The cheap one is on the same table or on another, and has some rows or none.
    for cheap in [
        "SELECT t.* FROM unit t JOIN zone me ON t.x < 30 * me.owner WHERE me.id = 0",
        "SELECT t.* FROM zone t JOIN zone me ON t.id = me.owner + 5 WHERE me.id = 0",
    ] {
        for returned in [0, 2] {
            let mut stage = stage(Limits::default());
            let costly = format!("{AROUND} AND t.y = 5 AND t.id >= {}", UNITS - returned);
            for (id, text) in (0..).zip([cheap, &costly]) {
                stage.set(ABUSER, id, text).unwrap();
            }
            assert_eq!(blamed(&mut stage), [1], "{cheap}, {returned}");
        }
    }
}

#[test]
fn a_move_that_cannot_end_in_its_commit_is_not_begun() {
    const ESTATE: &str =
        "SELECT p.* FROM plot p JOIN player me ON p.zone = me.guild WHERE me.id = 0";
    let tables = [numbers("plot", "id zone"), numbers("player", "id guild")];
    let mut stage = Stage::new(schema(tables));
    stage.fill("plot", 50_000, |n| row![n, n % 500]);
    stage.put("player", row![0, 0]);
    stage.set(1, 0, ESTATE).unwrap();
    for guild in 1..8 {
        stage.pass(Duration::from_millis(200));
        let before = stage.commit_work();
        stage.put("player", row![0, guild]);
        assert_eq!(stage.evicted, [(1, Eviction::TooLong)], "at {guild}");
        assert!(stage.commit_work() - before < 1000);
        assert_eq!(stage.catch_up(), 1);
        stage.set(ADMIN, 0, ESTATE).unwrap();
        assert_eq!(stage.caches[&1].rows().len(), 100);
        assert_eq!(stage.disconnect(ADMIN).rows(), stage.caches[&1].rows());
    }
}

#[test]
fn a_crowd_stays_with_a_busy_queue() {
    let mut stage = crowded("SELECT * FROM line ORDER BY id LIMIT 5");
    stage.fill("line", 4000, |n| row![n, 0]);
    for n in 0..3000 {
        stage.pass(Duration::from_micros(100));
        stage.commit(|writes| writes.delete("line", n));
        assert_eq!(stage.evicted.len(), 0, "at departure {n}");
    }
}

#[test]
fn a_crowd_stays_when_one_row_lets_in_very_many() {
    let mut stage =
        crowded("SELECT l.* FROM line l JOIN channel c ON c.id = l.channel WHERE c.open = 1");
    CROWD
        .skip(40)
        .for_each(|client| drop(stage.disconnect(client)));
    stage.fill("line", 20_000, |n| row![n, 0]);
    stage.pass(Duration::from_secs(1));
    stage.put("channel", row![0, 1]);
    assert_eq!(stage.evicted.len(), 0);
    assert_eq!(stage.caches[&CROWD.start].rows().len(), 20_000);
}

#[test]
fn a_crowds_text_does_not_pay_for_one_players_many_topics() {
    let mut stage = stage(Limits::default());
    let below = |end: u32| Query::new("SELECT * FROM unit WHERE x < :end").bind("end", end);
    CROWD.for_each(|client| stage.set(client, 1, below(2)).unwrap());
    (0..40).for_each(|n| stage.set(ABUSER, n, below(n + 2)).unwrap());
    assert!(play(&mut stage, 20_000).is_some());
    assert_eq!(stage.evicted, [(ABUSER, Eviction::TooLong)]);
}

#[test]
fn a_crowd_that_would_take_the_whole_thread_is_left_behind() {
    let mut stage = crowded(CHAT);
    let is_ended = (0..5000).any(|n| {
        stage.put("line", row![n, 0]);
        !stage.evicted.is_empty()
    });
    assert!(is_ended);
}

#[test]
fn a_crowd_divides_all_the_topics_of_one_query() {
    let mut stage = crowded(&CHAT.replace("= :me", "BETWEEN 1 AND 50"));
    stage.put("line", row![0, 0]);
    for n in 0..1500 {
        stage.pass(Duration::from_micros(300));
        stage.put("line", row![0, n % 2]);
        assert_eq!(stage.evicted.len(), 0, "at change {n}");
    }
}
