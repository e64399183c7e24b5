//! Whatever many clients make the views hold together is bounded, and its count shows no hidden row.

use crate::row;
use crate::stage::{Stage, identity};
use crate::tables::{numbers, schema, table};
use worldkeep_protocol::{Query, QueryChange, QueryId};
use worldkeep_schema::Type;
use worldkeep_views::Limits;

const CALM: u32 = 1;

#[test]
fn a_tick_does_not_take_its_rows_times_the_queries_that_try_them() {
    for text in [
        "SELECT * FROM item WHERE kind IN (SELECT kind FROM price WHERE gold < :n)",
        "SELECT * FROM price WHERE gold <> :n AND id > kind",
    ] {
        let columns = [
            ("id", Type::U32),
            ("owner", Type::Identity),
            ("kind", Type::U32),
        ];
        let item = table("item", &columns)
            .hashed("kind")
            .rule("owner = :viewer");
        let limits = Limits {
            hits_max: 10_000,
            commit_work_max: 10_000,
            ..Limits::default()
        };
        let mut stage = Stage::limited(
            schema([numbers("price", "id kind gold").hashed("kind"), item]),
            limits,
        );
        stage.fill("price", 1000, |n| row![n, n, 100_000]);
        stage.put("item", row![0, identity(1099), 999]);
        stage
            .set(CALM, 0, "SELECT * FROM price WHERE id = 999")
            .unwrap();
        for client in 100..2100u32 {
            stage
                .set(client, 0, Query::new(text).bind("n", client))
                .unwrap();
        }
        let before = stage.commit_work();
        stage.fill("price", 1000, |n| row![n, n, 1]);
        let work = stage.commit_work() - before;
        assert!(work < 1_000_000, "{work} for {text}");
        assert!(stage.told(CALM).ends_with("price 999 999 1"));
        stage.catch_up();
        assert_eq!(
            stage.caches[&1099].rows().len(),
            usize::from(text.contains("item"))
        );
    }
}

#[test]
fn the_count_of_memory_does_not_show_where_a_hidden_avatar_is() {
    const FOLLOWING: &str = "SELECT t.* FROM tree t JOIN avatar me ON t.x BETWEEN me.x - 5 AND me.x + 5 WHERE me.who = :viewer";
    for guess in [FOLLOWING, "SELECT * FROM tree WHERE x BETWEEN 15 AND 25"] {
        let [right, wrong] = [20, 20_000].map(|x| {
            let avatar = table("avatar", &[("who", Type::Identity), ("x", Type::U32)]);
            let mut stage = Stage::new(schema([
                avatar.rule("who = :viewer"),
                numbers("tree", "id x").hashed("x"),
            ]));
            stage.put("avatar", row![identity(1), x]);
            stage.put("avatar", row![identity(2), 20]);
            stage.set(1, 0, FOLLOWING).unwrap();
            stage.set(2, 0, guess).unwrap();
            let at_first = stage.views.subscription_bytes();
            stage.put("avatar", row![identity(1), x + 3]);
            [at_first, stage.views.subscription_bytes()]
        });
        assert_eq!(right, wrong, "{guess}");
    }
}

#[test]
fn a_query_is_counted_anew_when_one_with_the_same_outline_and_topics_replaces_it() {
    let guild = table("guild", &[("id", Type::U32), ("name", Type::String)]);
    let mut stage = Stage::new(schema([guild.rule("id < 5"), numbers("hall", "id")]));
    for name in ["Reviewer", "Smith", "Reviewer", "Smith"] {
        let text = format!(
            "SELECT h.* FROM hall h JOIN guild g ON h.id = g.id + 1 WHERE g.id = 1 AND '{name}' <> ''"
        );
        stage.set(1, 0, &*text).unwrap();
    }
    stage.disconnect(1);
    assert_eq!(stage.views.subscription_bytes(), 0);
}

#[test]
fn the_long_rows_at_which_rankings_end_are_counted_and_no_commit_makes_too_many() {
    const SHARE: usize = 4 << 20;
    let level = table(
        "level",
        &[
            ("id", Type::U32),
            ("votes", Type::U32),
            ("tiles", Type::String),
        ],
    );
    let limits = Limits {
        subscription_bytes_max: SHARE,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema([level.ordered("votes")]), limits);
    stage.put("level", row![0, 0, ""]);
    for client in 100..400u32 {
        let best = Query::new("SELECT id FROM level WHERE votes < :n ORDER BY votes DESC LIMIT 1");
        stage.set(client, 0, best.bind("n", client)).unwrap();
    }
    assert_eq!(stage.views.connection_to_shed(), None);
    stage.put("level", row![1, 1, "x".repeat(60_000)]);
    assert!((300 - stage.evicted.len()) * 60_000 < SHARE);
    stage.catch_up();
    assert!(stage.views.subscription_bytes() > 300 * 59_000);
    (100..400).for_each(|client| _ = stage.disconnect(client));
    assert_eq!(stage.views.subscription_bytes(), 0);
}

#[test]
fn the_shapes_of_a_clients_lists_must_fit_in_a_snapshot() {
    let square = |of: Type| Type::Array(Box::new(Type::Array(Box::new(of), 128)), 128);
    let mut stage = Stage::new(schema([table(
        "chunk",
        &[("id", Type::U32), ("tiles", square(Type::U8))],
    )]));
    let mut lists = |count: u16, text: &str| {
        let list = |n| {
            (
                QueryId(u32::from(n)),
                Query {
                    list: Some(n),
                    ..Query::new(text)
                },
            )
        };
        let (drop, set) = (Vec::new(), (0..count).map(list).collect());
        stage.change(1, &QueryChange { drop, set })
    };
    lists(20, "SELECT * FROM chunk").unwrap();
    let refusal = lists(512, "SELECT * FROM chunk").unwrap_err();
    assert!(refusal.reason.contains("lists' types"), "{refusal}");
    lists(512, "SELECT id FROM chunk").unwrap();
}

/// An open bug: see journal/bugs/over-limit-locates-a-cloaked-player.md.
#[test]
#[should_panic(expected = "a larger hand counts for more")]
fn the_count_of_memory_does_not_show_how_many_keys_hidden_rows_lead_to() {
    let [small, large] = [1, 2].map(|cards| {
        let card = table("card", &[("id", Type::U32), ("owner", Type::Identity)]);
        let mut stage = Stage::new(schema([
            card.rule("owner = :viewer"),
            numbers("face", "id"),
        ]));
        stage.fill("card", cards, |n| row![n, identity(1)]);
        let text = "SELECT f.* FROM face f JOIN card c ON f.id = c.id + 1";
        stage.set(1, 0, text).unwrap();
        stage.views.subscription_bytes()
    });
    assert_eq!(small, large, "a larger hand counts for more");
}

/// The stage compares what each commit was counted as with what the router made of it.
#[test]
fn a_keyed_commit_is_counted_once_for_each_list_that_may_get_it() {
    for (rows, length) in [(10, 1000), (10, 12_000), (5000, 0)] {
        let columns = [
            ("id", Type::U32),
            ("zone", Type::U32),
            ("tiles", Type::String),
        ];
        let limits = Limits {
            deltas_bytes_max: 4 << 20,
            hits_max: 1 << 17,
            ..Limits::default()
        };
        let chunk = table("chunk", &columns).hashed("zone");
        let mut stage = Stage::limited(schema([chunk]), limits);
        let lists = (0..60).map(|number| Query {
            list: Some(number),
            ..Query::new("SELECT * FROM chunk WHERE zone = 1")
        });
        stage.connect(1, &Vec::from_iter((0..).map(QueryId).zip(lists)));
        for (zone, letter) in [(1, "a"), (1, "b"), (0, "b")] {
            let chunk = |id| row![id, zone, letter.repeat(length)];
            stage.commit(|it| (0..rows).for_each(|id| it.put("chunk", chunk(id))));
            assert!(stage.most_delta_bytes <= 2 * limits.deltas_bytes_max);
            stage.settle(1, |_| {});
        }
    }
}
