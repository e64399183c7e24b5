//! Queries that are built to find out about a hidden row learn nothing of it.

use crate::row;
use crate::stage::{Stage, identity};
use crate::tables::{Table, numbers, schema, table};
use worldkeep_protocol::Query;
use worldkeep_schema::{Type, Value};

const IS_MEMBER: &str =
    "EXISTS (SELECT 1 FROM member m WHERE m.channel = message.channel AND m.who = :viewer)";

/// The rule becomes a link, or an anchor if the viewer's own rows can be found.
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

fn list(count: u32) -> Value {
    Value::List((0..count).map(Value::from).collect())
}

#[test]
fn a_guess_at_a_hidden_value_changes_no_refusal_and_no_charge() {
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
                let mut answer = None;
                let work = stage.work(|stage| answer = Some(stage.ask(1, query)));
                (answer, work)
            };
            seen(200); // The first also pays for the plan.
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
fn on_a_large_table_work_is_bounded_by_a_limit_that_cannot_be_aimed_at() {
    let card = numbers("card", "id pile shown").ordered("pile");
    let mut stage = Stage::new(schema([card.rule("shown > 0")]));
    stage.fill("card", 20_000, |n| row![n, n, 0]);
    let mut refusals = |repeats: u32| {
        let piles = (0..repeats).map(|n| format!("pile > {n} AND id <> {n}"));
        let text = format!(
            "SELECT * FROM card WHERE {}",
            Vec::from_iter(piles).join(" OR ")
        );
        (0..20).filter(|_| stage.ask(1, &*text).is_err()).count()
    };
    assert_eq!(refusals(5), 0);
    assert!((1..20).contains(&refusals(16)));
    assert_eq!(refusals(30), 20);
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
