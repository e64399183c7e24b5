//! Queries that are built to find out about a hidden row learn nothing of it.

use crate::resumes::{resume_after, resume_within};
use crate::row;
use crate::stage::{Stage, identity};
use crate::tables::{Table, numbers, schema, table};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Type, Value};
use worldkeep_views::{Eviction, Limits};

const IS_MEMBER: &str =
    "EXISTS (SELECT 1 FROM member m WHERE m.channel = message.channel AND m.who = :viewer)";

/// The rule becomes a semi-join, or an anchor if the viewer's own rows can be found.
fn chats() -> [Stage; 2] {
    let member = || {
        let columns = [
            ("id", Type::U32),
            ("channel", Type::U32),
            ("who", Type::Identity),
        ];
        table("member", &columns).private()
    };
    [member().hashed("channel"), member().hashed("who")].map(|member: Table| {
        let message = numbers("message", "id channel pin").hashed("channel");
        let message = message.ordered("pin").rule(IS_MEMBER);
        let mut stage = Stage::new(schema([member, message, numbers("tree", "id height")]));
        stage.put("member", row![1, 3, identity(1)]);
        stage.put("tree", row![1, 1]);
        stage
    })
}

/// The first table shows its rows with `shown > 0`, by a rule that no index can follow.
pub fn with_remainder(ruled: Table, other: Table) -> Stage {
    let ruled = ruled.rule("EXISTS (SELECT 1 FROM level l WHERE l.id = 0 AND shown > l.least)");
    let mut stage = Stage::new(schema([
        ruled,
        other,
        numbers("level", "id least").private(),
    ]));
    stage.put("level", row![0, 0]);
    stage
}

fn list(count: u32) -> Value {
    Value::List((0..count).map(Value::from).collect())
}

#[test]
fn a_guess_at_a_hidden_value_changes_no_refusal() {
    let probes = [
        "SELECT t.* FROM tree t JOIN message s ON s.id = 1 AND s.pin >= :guess \
         WHERE t.id IN (:some) AND t.height IN (:some)",
        "SELECT t.* FROM tree t JOIN message s ON s.id = 1 AND s.pin >= :guess \
         WHERE t.id < s.pin * 1e308",
        "SELECT * FROM tree WHERE id IN (SELECT pin * 1e308 FROM message WHERE pin >= :guess)",
        "SELECT * FROM message WHERE id = 1 AND pin >= :guess",
        "SELECT * FROM message WHERE pin >= :guess",
        "SELECT * FROM message WHERE pin >= :guess ORDER BY pin LIMIT 1",
    ];
    for mut stage in chats() {
        stage.fill("message", 1000, |n| row![n, 7, 5000 + n]);
        for text in probes {
            let mut seen = |guess: u32| {
                let query = Query::new(text).bind("guess", guess).bind("some", list(70));
                stage.ask(1, query)
            };
            assert_eq!(seen(200), seen(9000), "{text}");
            assert_eq!(seen(5500), seen(9000), "{text}");
        }
    }
}

#[test]
fn a_followed_row_appears_with_its_permission_and_disturbs_nobody_while_hidden() {
    const TREE: &str = "SELECT t.* FROM tree t JOIN message s ON t.id = s.pin WHERE s.id = 1";
    for mut stage in chats() {
        stage.put("message", row![1, 7, 1]);
        stage.set(1, 0, TREE).unwrap();
        let topics = stage.views.statistics().topics;
        stage.put("message", row![1, 8, 1]);
        assert_eq!(
            (stage.told(1), stage.views.statistics().topics),
            ("".into(), topics)
        );
        stage.put("member", row![2, 8, identity(1)]);
        assert_eq!(stage.told(1), "+tree 1 1");
        stage.put("message", row![1, 7, 1]);
        assert_eq!(stage.told(1), "-tree 1 1");
    }
}

#[test]
fn a_rule_that_overflows_hides_the_row_and_refuses_nothing() {
    let note = numbers("note", "id").rule("id IN (SELECT size * 1e308 FROM secret)");
    let mut stage = Stage::new(schema([numbers("secret", "id size").private(), note]));
    stage.put("secret", row![1, 9]);
    stage.put("note", row![1]);
    assert_eq!(stage.ask(1, "SELECT * FROM note"), Ok(Vec::new()));
}

#[test]
fn a_search_of_very_many_hidden_rows_is_answered_in_short_slices() {
    let card = numbers("card", "id pile shown").ordered("pile");
    let mut stage = with_remainder(card, numbers("tree", "id"));
    stage.fill("card", 20_000, |n| row![n, n, u32::from(n == 19_000)]);
    stage.put("tree", row![19_001]);
    let piles = (0..60).map(|n| format!("pile > {n} AND id <> {n}"));
    let rows = format!("FROM card WHERE {}", Vec::from_iter(piles).join(" OR "));
    for text in [
        format!("SELECT * {rows}"),
        format!("SELECT * {rows} ORDER BY pile LIMIT 5"),
        format!("SELECT * FROM tree WHERE id IN (SELECT id + 1 {rows})"),
    ] {
        let (mut last, mut slices) = (stage.views.work(), 0);
        let mut is_short = |stage: &mut Stage| {
            let work = stage.views.work() - std::mem::replace(&mut last, stage.views.work());
            assert!(work < 3 * Limits::default().brief_work, "{work}: {text}");
            slices += 1;
        };
        let asked = stage.rows_while(1, &Query::new(&text), &mut is_short);
        assert_eq!(asked.unwrap().count, 1);
        stage.set_while(1, 0, &*text, &mut is_short).unwrap();
        assert_eq!(stage.disconnect(1).rows().len(), 1);
        assert!(slices > 100, "{slices}");
    }
}

#[test]
fn a_wide_hidden_row_cannot_be_counted_until_it_shows() {
    let columns = [
        ("id", Type::U32),
        ("shown", Type::U32),
        ("text", Type::Bytes),
    ];
    let letter = table("letter", &columns).rule("shown > 0");
    let mut stage = Stage::new(schema([letter, numbers("tree", "id")]));
    stage.put("letter", row![1, 0, vec![0u8; 60_000]]);
    let text = "SELECT l.* FROM letter l JOIN tree t ON l.shown > t.id WHERE l.id = :guess";
    for trees in [200, 4000] {
        stage.fill("tree", trees, |n| row![n]);
        let [found, missing] = [1, 2].map(|id| stage.ask(1, Query::new(text).bind("guess", id)));
        assert_eq!(found, missing);
    }
}

#[test]
fn a_guess_at_who_is_banned_or_has_blocked_the_connection_changes_no_refusal() {
    let probe = "SELECT * FROM shout WHERE author = :guess AND id IN (:some) AND mood IN (:some)";
    let columns = [("author", Type::U32), ("who", Type::Identity)];
    for condition in ["", "WHERE who = :viewer"] {
        let rule = format!("author NOT IN (SELECT author FROM banned {condition})");
        let shout = numbers("shout", "id author mood").rule(&rule);
        let mut stage = Stage::new(schema([table("banned", &columns).private(), shout]));
        stage.put("banned", row![7, identity(1)]);
        for count in [1, 1, 30, 70] {
            let [banned, other] = [7, 8].map(|guess: u32| {
                let query = Query::new(probe)
                    .bind("guess", guess)
                    .bind("some", list(count));
                stage.ask(1, query)
            });
            assert_eq!(banned, other, "{rule}");
        }
    }
}

#[test]
fn the_order_of_answers_and_snapshots_shows_no_hidden_row() {
    let seen = [0, 1].map(|shown_first| {
        let card = numbers("card", "id shown").rule("shown > 0");
        let mut stage = Stage::new(schema([card]));
        // A hidden row leaves a gap before the first visible one, or after it.
        for id in [[9, 1], [1, 9]][shown_first] {
            stage.put("card", row![id, u32::from(id == 1)]);
        }
        stage.put("card", row![3, 1]);
        stage.commit(|writes| writes.delete("card", 9));
        stage.put("card", row![2, 1]);
        let snapshot = stage.set_while(1, 0, "SELECT * FROM card", |_| {});
        let texts = ["SELECT * FROM card", "SELECT * FROM card LIMIT 1"];
        (
            texts.map(|text| stage.ask(1, text)),
            snapshot.unwrap().ops.bytes().to_vec(),
        )
    });
    assert_eq!(seen[0], seen[1]);
}

#[test]
fn a_hidden_row_that_keeps_changing_does_not_decide_who_is_left_behind() {
    let evicted_at = |ranges: u32, pin: u32| {
        let safe = numbers("safe", "id pin shown")
            .ordered("pin")
            .rule("shown > 0");
        let mut stage = Stage::new(schema([safe]));
        for n in 0..ranges {
            let query = Query::new("SELECT * FROM safe WHERE pin < :n").bind("n", 1000 + n);
            stage.set(1, n, query).unwrap();
        }
        (0..5000).find(|n| {
            stage.pass(Duration::from_micros(20));
            stage.put("safe", row![1, pin + n % 2, 0]);
            !stage.evicted.is_empty()
        })
    };
    assert_eq!([evicted_at(60, 5), evicted_at(60, 9000)], [None, None]);
    assert_eq!(evicted_at(500, 5), evicted_at(500, 9000));
}

/// The guesses must get the same answer.
fn assert_alike(stage: &mut Stage, text: &str, guesses: [u32; 2]) {
    let query = |guess| Query::new(text).bind("guess", guess).bind("some", list(20));
    let [first, second] = guesses.map(|guess| stage.ask(1, query(guess)).unwrap());
    assert_eq!(first, second, "{text}");
}

#[test]
fn an_answer_does_not_show_how_many_hidden_rows_lie_in_a_range() {
    let card = numbers("card", "id pin shown").ordered("pin");
    let mut stage = Stage::new(schema([card.rule("shown > 0")]));
    stage.fill("card", 80_000, |n| row![n, n, 0]);
    for guesses in [[6400, 6402], [1, 80_000]] {
        assert_alike(&mut stage, "SELECT * FROM card WHERE pin < :guess", guesses);
    }
}

#[test]
fn a_refusal_reads_alike_however_much_a_rule_multiplies_a_query_out() {
    const PROBE: &str = "SELECT s.* FROM shout s JOIN tree t ON s.id = t.id + 1 \
        WHERE t.id < :trees AND s.author = 1";
    let columns = [
        ("id", Type::U32),
        ("author", Type::U32),
        ("who", Type::Identity),
    ];
    let reasons = [900, 1000].map(|friends| {
        let friend = table("friend", &columns).hashed("who").private();
        let shout = numbers("shout", "id author")
            .rule("author IN (SELECT author FROM friend WHERE who = :viewer)");
        let tree = numbers("tree", "id").ordered("id");
        let mut stage = Stage::new(schema([friend, shout, tree]));
        stage.fill("friend", friends, |n| row![n, n + 10, identity(1)]);
        stage.fill("tree", 2000, |n| row![n]);
        stage.ask(1, Query::new(PROBE).bind("trees", 1700u32))
    });
    assert!(reasons[0].is_err());
    assert_eq!(reasons[0], reasons[1]);
}

#[test]
fn a_guess_at_a_hidden_row_that_keeps_changing_leaves_nobody_behind() {
    // The subquery reads every tree, which makes each binding costly.
    const PROBE: &str = "SELECT t.* FROM tree t JOIN spy s ON t.id = s.y \
        WHERE s.id = 1 AND s.x >= :guess AND 1 NOT IN (SELECT height + 1 FROM tree WHERE height = 9)";
    let seen = [0u32, 9000].map(|guess| {
        let spy = numbers("spy", "id x y").rule("id NOT IN (SELECT id FROM cloak)");
        let cloak = numbers("cloak", "id").private();
        let mut stage = Stage::new(schema([cloak, spy, numbers("tree", "id height")]));
        stage.fill("tree", 50_000, |n| row![n, 0]);
        stage.put("cloak", row![1]);
        stage.put("spy", row![1, 4711, 0]);
        let query = Query::new(PROBE).bind("guess", guess);
        stage.set(1, 0, query).unwrap();
        (1..200).find(|&y| {
            stage.put("spy", row![1, 4711, y]);
            !stage.evicted.is_empty()
        })
    });
    assert_eq!(seen, [None; 2]);
}

#[test]
fn a_hidden_row_meets_its_rule_once_however_many_guesses_it_passes() {
    const PROBE: &str = "SELECT s.* FROM spy s JOIN tree t ON s.y <> t.id \
        WHERE t.wood = :wood AND s.x >= :guess";
    let evicted = [0u32, 9000].map(|guess| {
        let spy = numbers("spy", "id x y").rule("id NOT IN (SELECT id FROM cloak)");
        let cloak = numbers("cloak", "id").private();
        let tree = numbers("tree", "id wood").hashed("wood");
        let mut stage = Stage::new(schema([cloak, spy, tree]));
        stage.fill("tree", 6400, |n| row![n, n / 16]);
        stage.put("cloak", row![1]);
        stage.put("spy", row![1, 4711, 0]);
        // What two players hold comes out of the limit for all shared joins.
        for (client, n) in (0..400).flat_map(|n| [(1, n), (2, n)]) {
            let query = Query::new(PROBE).bind("guess", guess).bind("wood", n);
            stage.set(client, n, query).unwrap();
        }
        stage.put("spy", row![1, 4712, 0]);
        stage.evicted
    });
    assert_eq!(evicted, [[], []]);
}

#[test]
fn a_followed_row_does_not_follow_partners_that_are_hidden() {
    // The last subquery reads every tree, which makes each binding costly.
    const PROBE: &str = "SELECT t.* FROM tree t JOIN hero h ON t.id = h.id WHERE h.id = 7 \
        AND h.id IN (SELECT owner FROM item WHERE pin >= :guess) \
        AND 1 NOT IN (SELECT height + 1 FROM tree WHERE height = 9)";
    let seen = [0u32, 9000].map(|guess| {
        let player = table("player", &[("who", Type::Identity), ("hero", Type::U32)]).private();
        let item = (numbers("item", "id owner pin").hashed("owner"))
            .rule("owner IN (SELECT hero FROM player WHERE who = :viewer)");
        let (hero, tree) = (numbers("hero", "id"), numbers("tree", "id height"));
        let mut stage = Stage::new(schema([player, item, hero, tree]));
        stage.fill("tree", 50_000, |n| row![n, 0]);
        stage.put("player", row![identity(1), 1]);
        stage.put("hero", row![7]);
        let query = Query::new(PROBE).bind("guess", guess);
        stage.set(1, 0, query).unwrap();
        (1..200).find(|&id| {
            stage.put("item", row![id, 7, 4711]);
            !stage.evicted.is_empty()
        })
    });
    assert_eq!(seen, [None, None]);
}

#[test]
fn a_guess_at_what_a_rule_opens_in_a_joined_table_changes_no_answer() {
    const PROBE: &str = "SELECT t.* FROM tree t JOIN shout s ON t.id = s.tree \
        WHERE t.height < 0 AND s.mood IN (:moods) AND s.author BETWEEN :guess AND :guess + 3";
    let columns = [("author", Type::U32), ("who", Type::Identity)];
    let friend = table("friend", &columns).hashed("who").private();
    let shout = (numbers("shout", "id tree author mood").hashed("tree"))
        .rule("author IN (SELECT author FROM friend WHERE who = :viewer)");
    let mut stage = Stage::new(schema([friend, shout, numbers("tree", "id height")]));
    stage.fill("friend", 4, |n| row![n + 10, identity(1)]);
    let [right, wrong] = [10u32, 100].map(|guess| {
        let query = Query::new(PROBE).bind("guess", guess);
        stage.ask(1, query.bind("moods", list(2000)))
    });
    assert_eq!(right, wrong);
}

#[test]
fn a_hidden_row_with_many_partners_costs_no_more_than_another() {
    let [mut stage, _] = chats();
    stage.fill("member", 5000, |n| row![n, 7, identity(2)]);
    stage.put("message", row![1, 7, 4711]);
    let text = "SELECT * FROM message WHERE pin >= :guess AND id IN (SELECT id FROM tree WHERE height IN (:some))";
    assert_alike(&mut stage, text, [4711, 9000]);
}

#[test]
fn a_hidden_partner_of_many_rows_costs_no_more_than_another() {
    let spy = numbers("spy", "id wood pin shown").ordered("wood pin");
    let tree = numbers("tree", "id wood").hashed("wood");
    let mut stage = Stage::new(schema([spy.rule("shown > 0"), tree]));
    stage.fill("tree", 20_000, |n| row![n, 7]);
    stage.put("spy", row![1, 7, 4711, 0]);
    let text = "SELECT * FROM tree WHERE wood NOT IN (SELECT wood FROM spy WHERE pin = :guess)";
    assert_alike(&mut stage, text, [4711, 9000]);
}

fn wide_letter(rule: &str) -> Stage {
    let columns = [
        ("id", Type::U32),
        ("pin", Type::U32),
        ("shown", Type::U32),
        ("text", Type::Bytes),
    ];
    let letter = table("letter", &columns).ordered("pin").rule(rule);
    let mut stage = Stage::new(schema([letter, numbers("tree", "id height")]));
    stage.put("letter", row![1, 4711, 0, vec![0u8; 60_000]]);
    stage
}

const LETTERS: &str = "SELECT * FROM letter WHERE pin >= :guess AND id IN (SELECT id FROM tree WHERE height IN (:some))";

#[test]
fn a_wide_row_that_is_hidden_by_its_key_costs_no_more_than_another() {
    let mut stage = wide_letter("shown = 1");
    stage.fill("tree", 300, |n| row![n, n]);
    assert_alike(&mut stage, LETTERS, [4711, 9000]);
}

#[test]
fn one_hidden_row_costs_nothing_if_it_is_tried_thousands_of_times() {
    let spy = numbers("spy", "id").rule("id NOT IN (SELECT id FROM cloak)");
    let cloak = numbers("cloak", "id").private();
    let mut stage = Stage::new(schema([cloak, spy, numbers("tree", "id height")]));
    stage.put("spy", row![1]);
    stage.put("cloak", row![1]);
    let text = "SELECT * FROM spy WHERE id = :guess AND id IN (SELECT id FROM tree WHERE height IN (:some))";
    let [found, missing] = [1u32, 2].map(|guess| {
        let query = Query::new(text)
            .bind("guess", guess)
            .bind("some", list(2000));
        stage.ask(1, query).unwrap()
    });
    assert_eq!(found, missing);
}

#[test]
fn links_to_a_table_whose_rule_has_an_or_count_for_all_that_they_multiply_to() {
    let card = numbers("card", "id owner face_up").rule("owner = 1 OR face_up = 1");
    let mut stage = Stage::new(schema([card]));
    let link = " AND id IN (SELECT id FROM card)";
    let text = format!("SELECT * FROM card WHERE id = :id{}", link.repeat(8));
    for id in 0..100 {
        drop(stage.set(1, id, Query::new(&text).bind("id", id)));
    }
    assert!(stage.views.statistics().topics <= Limits::default().topics_max);
}

#[test]
fn a_guess_at_what_a_rule_opens_decides_no_refusal_on_a_large_table() {
    let hole = numbers("hole", "id cell").rule("cell IN (SELECT cell FROM treasure WHERE id = 1)");
    let mut stage = Stage::new(schema([numbers("treasure", "id cell").private(), hole]));
    stage.put("treasure", row![1, 4711]);
    stage.fill("hole", 100_000, |n| row![n, 0]);
    let scans = Vec::from_iter((0..30).map(|n| format!("cell >= :guess AND id <> {n}")));
    let text = format!("SELECT * FROM hole WHERE {}", scans.join(" OR "));
    let [right, wrong] =
        [1u32, 9000].map(|guess| stage.ask(1, Query::new(&text).bind("guess", guess)));
    assert_eq!(right, wrong);
}

#[test]
fn a_wide_row_that_is_hidden_by_a_range_costs_no_more_than_another() {
    let mut stage = wide_letter("shown > 0");
    stage.fill("tree", 300, |n| row![n, n]);
    assert_alike(&mut stage, LETTERS, [4711, 9000]);
}

#[test]
fn the_limit_on_rows_does_not_show_in_how_many_ways_a_row_is_visible() {
    let is_refused = [7, 8].map(|treasure| {
        let hole = numbers("hole", "id digger cell")
            .rule("digger = 1 OR cell IN (SELECT cell FROM treasure)");
        let tables = [numbers("treasure", "cell").private(), hole];
        let limits = Limits {
            player_rows_max: 1,
            ..Limits::default()
        };
        let mut stage = Stage::limited(schema(tables), limits);
        stage.put("treasure", row![treasure]);
        stage.put("hole", row![1, 1, 7]);
        stage.set(1, 0, "SELECT * FROM hole").is_err()
    });
    assert_eq!(is_refused[0], is_refused[1], "counted twice");
}

#[test]
fn a_key_that_the_rule_does_not_open_costs_none_of_its_rows() {
    const MINE: &str = "channel IN (SELECT channel FROM member WHERE who = :viewer)";
    let rules = [
        MINE.to_owned(),
        format!("{MINE} AND deleted = 0"),
        format!("{MINE} AND id NOT IN (SELECT id FROM muted)"),
        "EXISTS (SELECT 1 FROM member m WHERE m.who = :viewer \
         AND m.channel = message.channel AND message.at > m.since)"
            .to_owned(),
    ];
    let columns = [
        ("channel", Type::U32),
        ("who", Type::Identity),
        ("since", Type::U32),
    ];
    for rule in rules {
        let member = table("member", &columns).hashed("who").private();
        let message = numbers("message", "id channel at deleted").ordered("channel at");
        let muted = numbers("muted", "id").private();
        let mut stage = Stage::new(schema([member, muted, message.rule(&rule)]));
        stage.fill("message", 20_000, |n| row![n, 1, n, u32::from(n < 9)]);
        stage.put("member", row![2, identity(1), 5]);
        stage.put("message", row![20_000, 2, 7, 0]);
        for rest in ["", "AND deleted = 0", "ORDER BY at DESC LIMIT 50"] {
            let text = format!("SELECT * FROM message WHERE channel IN (1, 2) AND at > 0 {rest}");
            let work = stage.real_work(1, Query::new(&text)).unwrap();
            assert!(work < 2000, "{work}: {text} under {rule}");
            assert_eq!(stage.ask(1, &*text).unwrap().len(), 1);
        }
    }
}

/// Relics at site 4711, all of which are buried, for a player whose quest is at `site`.
fn hunt(site: u32) -> Stage {
    let relic = numbers("relic", "id site kind").ordered("site kind").rule(
        "site IN (SELECT site FROM quest WHERE id = 1) AND id NOT IN (SELECT id FROM buried)",
    );
    let (quest, buried) = (numbers("quest", "id site"), numbers("buried", "id"));
    let mut stage = Stage::new(schema([quest.private(), buried.private(), relic]));
    stage.put("quest", row![1, site]);
    stage.fill("buried", 3000, |n| row![n]);
    stage.fill("relic", 3000, |n| row![n, 4711, n]);
    stage
}

#[test]
fn a_guess_at_a_key_whose_rows_a_rules_join_hides_shows_nothing() {
    let ors = Vec::from_iter((0..24).map(|n| format!("kind <> {n}"))).join(" OR ");
    for rest in ["", "ORDER BY kind LIMIT 5"] {
        let text = |guess| format!("SELECT * FROM relic WHERE site {guess} AND ({ors}) {rest}");
        assert_alike(&mut hunt(4711), &text(">= :guess"), [4000, 5000]);
        assert_alike(&mut hunt(4711), &text("= :guess"), [4711, 5]);
    }
}

#[test]
fn a_guess_at_one_row_under_a_closed_key_shows_nothing() {
    let offer = (numbers("offer", "id market price kind").ordered("market price"))
        .rule("market IN (SELECT market FROM member WHERE id = 1) AND price > 0");
    let mut stage = Stage::new(schema([numbers("member", "id market").private(), offer]));
    stage.put("member", row![1, 1]);
    stage.fill("offer", 100_000, |n| {
        row![n, 7, if n == 0 { 4711 } else { 9999 }, 0]
    });
    let ors = Vec::from_iter((1..25).map(|n| format!("kind <> {n}"))).join(" OR ");
    let text = format!(
        "SELECT * FROM offer WHERE market = 7 AND price >= :guess AND price <> 9999 AND ({ors})"
    );
    assert_alike(&mut stage, &text, [4000, 5000]);
}

#[test]
fn a_subquery_on_small_tables_with_a_rule_is_answered() {
    let rule =
        "c IN (SELECT c FROM member WHERE who = :viewer) AND id NOT IN (SELECT id FROM buried)";
    let member = table("member", &[("c", Type::U32), ("who", Type::Identity)]).hashed("who");
    let [ta, tb] = ["ta", "tb"].map(|name| numbers(name, "id c a k").hashed("c").rule(rule));
    let buried = numbers("buried", "id").private();
    let mut stage = Stage::new(schema([member.private(), buried, ta, tb]));
    stage.fill("member", 3, |n| row![n, identity(1)]);
    stage.fill("buried", 20, |n| row![n * 7]);
    for name in ["ta", "tb"] {
        stage.fill(name, 200, |n| row![n, n % 5, n % 11, n % 3]);
    }
    for far in ["ta", "tb"] {
        let subquery = format!("IN (SELECT c FROM {far} WHERE c = 1 OR a > k)");
        for near in [
            format!("k {subquery}"),
            format!("c {subquery} AND id {subquery}"),
        ] {
            let text = format!("SELECT * FROM ta WHERE {near}");
            assert!(!stage.ask(1, &*text).unwrap().is_empty());
            stage.set(1, 0, &*text).unwrap();
        }
    }
}

#[test]
fn hidden_work_in_commits_only_leaves_a_view_behind() {
    let spy = numbers("spy", "id wood pin shown").hashed("wood");
    let tree = numbers("tree", "id wood age").hashed("wood");
    for text in [
        "SELECT * FROM tree WHERE wood IN (SELECT wood FROM spy WHERE pin > 0)",
        "SELECT s.* FROM spy s JOIN tree t ON s.pin > t.age WHERE t.id = 1",
    ] {
        let [few, many] = [8, 7].map(|wood| {
            let mut stage = with_remainder(Table(spy.0.clone()), Table(tree.0.clone()));
            stage.fill("spy", 30_000, |n| row![n, wood, 0, 0]);
            stage.put("tree", row![1, 7, 0]);
            stage.set(1, 0, text).unwrap();
            for age in 1..200 {
                stage.put("tree", row![1, 7, age]);
                if !stage.evicted.is_empty() {
                    break;
                }
            }
            stage.evicted
        });
        assert!(
            few.iter().all(|(_, why)| *why == Eviction::TooLong),
            "{few:?}"
        );
        assert_eq!(many, [(1, Eviction::TooLong)], "{text}");
    }
}

#[test]
fn a_query_that_one_row_could_hold_up_for_long_is_refused_by_its_text() {
    let spy = numbers("spy", "id wood shown").hashed("wood");
    let mut stage = Stage::new(schema([
        spy.rule("shown > 0"),
        numbers("tree", "id wood").hashed("wood"),
    ]));
    stage.fill("spy", 70_000, |n| row![n, n, 0]);
    let link =
        " AND wood NOT IN (SELECT wood FROM spy WHERE id <> 1 OR id <> 2 OR id <> 3 OR id <> 4)";
    let mut ask = |times| {
        stage.ask(
            1,
            &*format!("SELECT * FROM tree WHERE id = 1{}", link.repeat(times)),
        )
    };
    assert!(ask(8).is_ok());
    assert!(ask(9).unwrap_err().reason.contains("very large tables"));
}

#[test]
fn a_join_of_two_small_tables_with_rules_is_answered() {
    let mine = |column| format!("{column} IN (SELECT hero FROM player WHERE who = :viewer)");
    let player = table("player", &[("hero", Type::U32), ("who", Type::Identity)]);
    let item = numbers("item", "id owner listed kind price").hashed("owner");
    let offer = numbers("offer", "id item buyer seller").hashed("item");
    let mut stage = Stage::new(schema([
        player.hashed("who").private(),
        (item.hashed("kind")).rule(&format!("{} OR listed = 1", mine("owner"))),
        (offer.hashed("buyer").hashed("seller")).rule(&format!(
            "{} OR {}",
            mine("buyer"),
            mine("seller")
        )),
    ]));
    stage.put("player", row![1, identity(1)]);
    stage.fill("item", 30, |n| row![n, n % 5, n % 2, 1, 5]);
    stage.fill("offer", 30, |n| row![n, n, n % 3, n % 5]);
    for text in [
        "SELECT i.* FROM item i JOIN offer o ON o.item = i.id WHERE o.seller IN (1, 2, 3, 4, 5, 6, 7, 8)",
        "SELECT o.* FROM offer o JOIN item i ON o.item = i.id WHERE i.kind IN (1, 2, 3, 4) AND i.price < 10",
    ] {
        assert!(!stage.ask(1, text).unwrap().is_empty());
    }
}

#[test]
fn a_hidden_row_that_was_written_very_often_does_not_decide_whether_a_client_resumes() {
    let spy = numbers("spy", "id pin step").rule("id NOT IN (SELECT id FROM cloak)");
    let mut stage = Stage::new(schema([numbers("cloak", "id").private(), spy]));
    stage.put("cloak", row![1]);
    let from = stage.world.offset();
    (0..10_000).for_each(|step| stage.put("spy", row![1, 4711, step]));
    let [right, wrong] = [(1, 4000u32), (2, 5000)].map(|(client, guess)| {
        let query = Query::new("SELECT * FROM spy WHERE pin >= :guess").bind("guess", guess);
        let resumed = stage.resume(client, &[(QueryId(0), query)], from);
        resumed.unwrap().is_some()
    });
    assert_eq!(right, wrong, "a snapshot for one guess");
}

/// Many bids that all may see, and a sealed one at 104,711.
fn auction(bids: u32) -> Stage {
    let bid = numbers("bid", "id gold round").ordered("gold");
    let mut stage = Stage::new(schema([bid.rule("round < 5"), numbers("lot", "id steps")]));
    stage.fill("bid", bids, |n| row![n, n, 1]);
    stage.put("bid", row![999_999, 104_711, 5]);
    stage.put("lot", row![0, 0]);
    stage
}

/// Passes the bids below `:pad` 16 times and one at `:guess` 100 times, and finds none.
fn padded_search() -> String {
    let ors =
        |count| Vec::from_iter((0..count).map(|n| format!("round <> {}", 10 + n))).join(" OR ");
    let (pad, guess) = (ors(16), ors(100));
    format!(
        "FROM bid WHERE id > 1000000 AND (gold < :pad AND ({pad}) OR gold = :guess AND ({guess}))"
    )
}

/// For a right guess and a wrong one, the least padding with which `passes` fails.
fn edges(bids: u32, text: &str, mut passes: impl FnMut(Query) -> bool) -> [usize; 2] {
    [104_711u32, 104_712].map(|guess| {
        let query = |pad| Query::new(text).bind("pad", pad).bind("guess", guess);
        Vec::from_iter(0..bids).partition_point(|&pad| passes(query(pad)))
    })
}

#[test]
fn a_query_that_is_padded_to_the_limit_of_a_resume_learns_nothing() {
    let rows = padded_search();
    let followed = format!("SELECT * FROM lot WHERE id = 1 AND id IN (SELECT id + 1 {rows})");
    let ranked = format!("SELECT * {rows} ORDER BY round LIMIT 1");
    for text in [followed, ranked] {
        for (bids, gap) in [(100, 1), (30_000, 0), (30_000, 1)] {
            let mut stage = auction(bids);
            let [right, wrong] = edges(bids, &text, |query| {
                let step = |stage: &mut Stage| (0..gap).for_each(|_| stage.put("lot", row![0, 2]));
                resume_after(&mut stage, &[query], step).unwrap().is_some()
            });
            let all = bids as usize;
            assert_eq!(
                [right, wrong],
                [all; 2],
                "{bids} bids, {gap} commits: {text}"
            );
        }
    }
}

/// The same search, which begins again whenever lot 0 takes a step.
fn padded_move() -> String {
    let rows =
        padded_search().replacen("FROM bid", "FROM bid b JOIN lot l ON b.round <> l.steps", 1);
    format!("SELECT b.* {rows} AND l.id = 0").replace("WHERE id", "WHERE b.id")
}

/// The [`edges`] of a padded move. It passes unless its connection is still evicted `after_move`.
fn edges_of_a_move(mut after_move: impl FnMut(&mut Stage)) -> [usize; 2] {
    let (mut stage, text) = (auction(30_000), padded_move());
    edges(30_000, &text, |query| {
        stage.pass(Duration::from_secs(60));
        stage.put("lot", row![0, 7]);
        stage.set(1, 0, query).unwrap();
        stage.put("lot", row![0, 8]);
        after_move(&mut stage);
        let has_moved = stage.evicted.is_empty();
        stage.disconnect(1);
        has_moved
    })
}

#[test]
fn a_hidden_row_does_not_decide_whether_a_padded_move_comes_late() {
    let [right, wrong] = edges_of_a_move(|_| {});
    assert_eq!(right, wrong, "late for one guess");
    assert!(
        (1..30_000).contains(&right),
        "the padding must reach the limit"
    );
}

/// The second view reads no table with a rule.
#[test]
fn a_hidden_row_does_not_decide_whether_the_move_after_a_padded_one_comes_late() {
    const NEXT: &str = "SELECT n.* FROM lot n JOIN lot l ON n.id = l.steps WHERE l.id = 0";
    let mut stage = auction(30_000);
    let [right, wrong] = edges(30_000, &padded_move(), |query| {
        stage.pass(Duration::from_secs(60));
        stage.put("lot", row![0, 7]);
        stage.set(1, 0, query).unwrap();
        stage.set(2, 0, NEXT).unwrap();
        stage.put("lot", row![0, 8]);
        let has_moved = stage.evicted.iter().all(|(client, _)| *client != 2);
        // In this order they get the same places again, which decide who moves first.
        stage.disconnect(2);
        stage.disconnect(1);
        has_moved
    });
    assert_eq!(right, wrong, "late for one guess");
}

#[test]
fn a_query_that_is_padded_to_the_limit_of_a_move_learns_nothing() {
    let mut left_behind = 0;
    let [right, wrong] = edges_of_a_move(|stage| left_behind += stage.catch_up());
    assert_eq!(right, wrong, "a snapshot for one guess");
    assert!(right == 30_000 && left_behind > 0);
}

#[test]
fn a_replay_goes_in_short_slices_however_many_hidden_rows_fit() {
    for (cards, writes) in [(100, 100), (3000, 3000), (100, 100_000), (100_000, 10)] {
        let card = numbers("card", "id pin shown").rule("shown > 0");
        let mut stage = Stage::new(schema([card, numbers("tree", "id height")]));
        stage.fill("card", cards, |n| row![n, 5, 0]);
        stage.put("tree", row![0, 0]);
        let mut replays = 0;
        for ors in [1, 8, 200] {
            let ors = Vec::from_iter((0..ors).map(|n| format!("pin <> {}", n + 10))).join(" OR ");
            for text in [
                format!("SELECT * FROM card WHERE {ors}"),
                format!("SELECT * FROM card WHERE {ors} ORDER BY pin LIMIT 3"),
                format!("SELECT * FROM tree WHERE id IN (SELECT id + 1 FROM card WHERE {ors})"),
                format!(
                    "SELECT c.* FROM card c JOIN tree t ON c.pin > t.height WHERE t.id = 0 AND ({ors})"
                ),
            ] {
                let resumed =
                    resume_within(&mut stage, (&[Query::new(&text)], 2_500_000), |stage| {
                        for step in 0..writes / cards.min(writes) {
                            stage.fill("card", cards.min(writes), |n| row![n, 5 + step % 2, 0]);
                            stage.put("tree", row![0, (step + 1) % 2]);
                        }
                    });
                replays += usize::from(resumed.unwrap().is_some());
                let work = stage.longest_slice;
                assert!(work < 8 * Limits::default().brief_work, "{work}: {text}");
            }
        }
        assert!(replays > 0, "{cards} cards, {writes} writes");
    }
}

#[test]
fn queries_on_a_players_own_keys_resume_in_a_large_and_busy_world() {
    const MINE: &str = "IN (SELECT character FROM player WHERE who = :viewer)";
    const MY_GUILD: &str = "IN (SELECT c.guild FROM character c \
        JOIN player p ON c.id = p.character WHERE p.who = :viewer)";
    let optional = Type::Option(Box::new(Type::U32));
    let columns = [("id", Type::U32), ("gold", Type::U32), ("guild", optional)];
    let character = table("character", &columns).hashed("guild");
    let offer = numbers("offer", "id seller buyer").hashed("seller");
    let mut stage = Stage::new(schema([
        table(
            "player",
            &[("who", Type::Identity), ("character", Type::U32)],
        )
        .private(),
        character.rule(&format!("id {MINE} OR guild {MY_GUILD}")),
        numbers("guild", "id bank").rule(&format!("id {MY_GUILD}")),
        (numbers("item", "id owner count").hashed("owner")).rule(&format!("owner {MINE}")),
        (offer.hashed("buyer")).rule(&format!("seller {MINE} OR buyer {MINE}")),
    ]));
    let play = |stage: &mut Stage, round: u32| {
        stage.fill("character", 40_000, |n| {
            row![n, round, Some((n + round * 50) / 50)]
        });
        stage.fill("guild", 1000, |n| row![n, round]);
        stage.fill("item", 100_000, |n| row![n, n % 40_000, round]);
        stage.fill("offer", 40_000, |n| row![n, n, n + round]);
    };
    stage.put("player", row![identity(1), 7]);
    play(&mut stage, 0);
    let queries = [
        "SELECT * FROM character WHERE id = :me",
        "SELECT c.* FROM character c JOIN character me ON c.guild = me.guild WHERE me.id = :me",
        "SELECT g.* FROM guild g JOIN character me ON g.id = me.guild WHERE me.id = :me",
        "SELECT * FROM item WHERE owner = :me",
        "SELECT * FROM offer WHERE seller = :me OR buyer = :me",
    ]
    .map(|text| Query::new(text).bind("me", 7u32));
    // Its guild changes too.
    let resumed = resume_after(&mut stage, &queries, |stage| play(stage, 1));
    assert!(resumed.unwrap().is_some_and(|count| count > 0));
}
