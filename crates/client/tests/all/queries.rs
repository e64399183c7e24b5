//! Standing queries that a node cannot serve, and changes that wait for a connection.

use crate::frames::{Frame, welcome};
use crate::harness::{Harness, Pay, config, hero, heroes};
use worldkeep_client::protocol::{
    ClientMessage, Hello, QueryErrorKind, QueryId, Rows, ServerMessage,
};
use worldkeep_client::{Cause, Client, Error, Event, Query, QueryError};
use worldkeep_schema::{
    Field, Offset, Schema, TableDef, TableId, TableKind, Type, Value, Visibility,
};

fn with_queries<const N: usize>(texts: [&str; N]) -> (Harness, [QueryId; N]) {
    let mut harness = Harness::new(config());
    let ids = texts.map(|text| harness.client.subscribe(text).unwrap().0);
    assert_eq!(harness.greet().queries.len(), N);
    let greeting = Frame::from(0).message(welcome(1, 1, 0));
    harness.receive(greeting.block(1, true, &[], Frame::default()));
    assert!(harness.client.is_synced());
    (harness, ids)
}

fn suspending(id: QueryId) -> Frame {
    Frame::from(1).message(ServerMessage::QueriesSuspended(vec![QueryError {
        query: Some(id),
        kind: QueryErrorKind::Invalid,
        reason: "gone".into(),
    }]))
}

fn resume(harness: &mut Harness) -> Hello {
    harness.dial();
    harness.client.connected(harness.now);
    let Some(ClientMessage::Hello(hello)) = harness.sent().pop() else {
        panic!("no Hello");
    };
    let resumed = ServerMessage::Resumed { shapes: Vec::new() };
    harness.receive(Frame::from(1).message(welcome(1, 1, 0)).message(resumed));
    hello
}

#[test]
fn a_standing_query_that_goes_bad_is_suspended_alone_and_comes_back() {
    let (mut harness, [good, bad]) = with_queries(["good", "bad"]);
    harness.receive(suspending(bad).block(1, true, &[], Frame::default()));
    assert!(harness.client.queries().map(|(id, _)| id).eq([good]));
    assert!(
        harness
            .client
            .suspended_queries()
            .map(|(id, _)| id)
            .eq([bad])
    );
    assert!(!harness.client.is_synced() && harness.seen.endings.is_empty());

    harness.cut();
    assert_eq!(resume(&mut harness).suspended, [bad]);
    let rows = Frame::default().insert(&heroes(), &hero(1, 100));
    let restoring = Frame::from(1).message(ServerMessage::QueryRestored(bad));
    harness.receive(restoring.block(2, false, &[heroes()], rows));
    assert_eq!(harness.seen.updates.last().unwrap().0, Cause::Restored(bad));
    assert!(harness.client.is_synced() && harness.rows() == [hero(1, 100)]);
}

#[test]
fn a_suspension_whose_snapshot_never_arrives_changes_nothing() {
    let (mut harness, [id]) = with_queries(["only"]);
    harness.receive(suspending(id));
    harness.cut();
    assert_eq!(resume(&mut harness).suspended, []);
    harness.receive(Frame::from(1).block(1, true, &[], Frame::default()));
    assert!(harness.client.is_synced());
}

#[test]
fn replacements_that_wait_for_a_connection_collapse_into_the_last() {
    let (mut harness, ids) = with_queries(["left", "right"]);
    let mut tickets = Vec::new();
    for step in 0..100 {
        if step == 10 {
            assert_eq!(harness.sent().len(), 20);
            harness.cut();
        }
        tickets.extend(ids.map(|id| {
            harness
                .client
                .replace_query(id, &*format!("at {step}"))
                .unwrap()
        }));
    }
    resume(&mut harness);
    let sent = harness.sent().into_iter().map(|message| match message {
        ClientMessage::Change(change) => change.set,
        other => panic!("unexpected {other:?}"),
    });
    assert!(sent.eq(ids.map(|id| vec![(id, Query::new("at 99"))])));
    harness.seen.updates.clear();
    for _ in ids {
        harness.receive(Frame::from(1).block(1, false, &[], Frame::default()));
    }
    let answered = Vec::from_iter(harness.seen.updates.iter().map(|update| update.0));
    assert!(
        tickets
            .iter()
            .all(|&ticket| answered.contains(&Cause::Queries(ticket)))
    );
    assert_eq!(answered.len(), tickets.len());
}

#[test]
fn a_standing_query_takes_variants_and_fields_only_by_name() {
    let mut harness = Harness::new(config());
    let by_position = Value::Enum(0, Box::new(Value::Struct(Vec::new())));
    let refused = harness
        .client
        .subscribe(Query::new("q").bind("kind", by_position));
    assert!(matches!(refused, Err(Error::Query(error)) if error.reason.contains("bind_typed")));
    harness
        .client
        .subscribe(Query::new("q").bind_typed("pay", &Pay { amount: 2 }))
        .unwrap();
    let named = Value::Named(vec![("amount".into(), 2u32.into())]);
    assert_eq!(harness.greet().queries[0].1.parameters[0].1, named);
}

fn of_size(bytes: usize) -> Query {
    Query::new("a".repeat(bytes))
}

fn refusal() -> ServerMessage {
    ServerMessage::ChangeRefused(QueryError {
        query: None,
        kind: QueryErrorKind::Invalid,
        reason: "bad".into(),
    })
}

#[test]
fn no_more_bytes_are_unanswered_than_a_node_lets_wait() {
    let (mut harness, [id]) = with_queries(["a"]);
    for _ in 0..8 {
        harness.client.replace_query(id, of_size(100_000)).unwrap();
        harness.client.query(of_size(100_000)).unwrap();
    }
    assert_eq!(harness.sent().len(), 10);
    harness.receive(Frame::from(1).message(refusal()));
    assert!(matches!(harness.sent()[..], [ClientMessage::Change(_)]));
}

/// The world has the event table `Hit`.
fn with_event_table() -> (Harness, QueryId) {
    let (mut harness, [id]) = with_queries(["a"]);
    harness.receive(Frame::from(1).message(schema_with_events()));
    (harness, id)
}

fn schema_with_events() -> ServerMessage {
    let hits = TableDef {
        id: TableId(0),
        name: "Hit".into(),
        kind: TableKind::Events,
        columns: Vec::new(),
        key: Vec::new(),
        indexes: Vec::new(),
        visibility: Visibility::Public,
        gone: Vec::new(),
    };
    let schema = Schema {
        tables: vec![hits],
        calls: Vec::new(),
    };
    ServerMessage::Schema { hash: 1, schema }
}

fn with_no_room_for_changes() -> (Harness, QueryId) {
    let (mut harness, id) = with_event_table();
    for _ in 0..512 {
        harness.client.replace_query(id, "b").unwrap();
    }
    assert_eq!(harness.sent().len(), 512);
    (harness, id)
}

#[test]
fn a_call_waits_behind_a_change_on_events_that_the_node_has_no_room_for() {
    let (mut harness, id) = with_no_room_for_changes();
    harness.client.subscribe("SELECT * FROM hiT").unwrap();
    harness.client.call(&Pay { amount: 1 }).unwrap();
    harness.client.replace_query(id, "b").unwrap();
    assert_eq!(harness.sent(), []);
    harness.receive(Frame::from(1).message(refusal()));
    assert!(matches!(
        harness.sent()[..],
        [ClientMessage::Change(_), ClientMessage::Request(_)]
    ));
}

#[test]
fn a_call_waits_for_no_change_on_rows_and_for_no_later_one() {
    let (mut harness, _) = with_no_room_for_changes();
    harness.client.subscribe("SELECT * FROM hit_box").unwrap();
    harness.client.call(&Pay { amount: 1 }).unwrap();
    harness.client.subscribe("SELECT * FROM hit").unwrap();
    assert!(matches!(harness.sent()[..], [ClientMessage::Request(_)]));
}

#[test]
fn a_change_on_events_that_a_call_may_have_overtaken_across_a_cut_lacks_events() {
    for (table, has_call, is_marked) in [
        ("hit", true, true),
        ("hit", false, false),
        ("hero", true, false),
    ] {
        let (mut harness, id) = with_event_table();
        let text = format!("SELECT * FROM {table}");
        harness.client.replace_query(id, text.as_str()).unwrap();
        if has_call {
            harness.client.call(&Pay { amount: 1 }).unwrap();
        }
        assert_eq!(marks_after_a_cut(harness, id), [is_marked, false]);
    }
}

#[test]
fn a_change_on_events_in_a_hello_that_got_no_snapshot_lacks_events() {
    for (table, cuts, is_marked) in [("hit", 1, true), ("hit", 0, false), ("hero", 1, false)] {
        let mut harness = Harness::new(config());
        let text = format!("SELECT * FROM {table}");
        harness.client.subscribe(text.as_str()).unwrap();
        for _ in 0..cuts {
            harness.greet();
            harness.cut();
        }
        harness.greet();
        let greeting = Frame::from(0)
            .message(welcome(1, 1, 0))
            .message(schema_with_events());
        assert_eq!(
            marks_of(harness, greeting.block(1, true, &[], Frame::default())),
            [is_marked, false]
        );
    }
}

#[test]
fn a_change_on_events_that_only_the_next_schema_has_lacks_events_after_a_cut() {
    let mut harness = Harness::live(config());
    let (id, _) = harness.client.subscribe("SELECT * FROM hit").unwrap();
    harness.client.call(&Pay { amount: 1 }).unwrap();
    harness.sent();
    harness.cut();
    (harness.client.replace_query(id, "SELECT id FROM hit")).unwrap();
    harness.greet();
    let greeting = Frame::from(10)
        .message(welcome(1, 1, 0))
        .message(schema_with_events());
    harness.receive(greeting.block(10, true, &[], Frame::default()));
    harness.sent();
    let answer = Frame::from(10).block(10, false, &[], Frame::default());
    assert_eq!(marks_of(harness, answer), [true, false]);
}

fn marks_after_a_cut(mut harness: Harness, id: QueryId) -> Vec<bool> {
    harness.sent();
    harness.cut();
    harness
        .client
        .replace_query(id, "SELECT id FROM hit")
        .unwrap();
    harness.greet();
    let resumed = ServerMessage::Resumed { shapes: Vec::new() };
    harness.receive(Frame::from(1).message(welcome(1, 1, 0)).message(resumed));
    harness.sent();
    marks_of(
        harness,
        Frame::from(1).block(1, false, &[], Frame::default()),
    )
}

fn marks_of(mut harness: Harness, answer: Frame) -> Vec<bool> {
    let mut marks = Vec::new();
    let mut handler = |_: &mut Client, event: Event<'_>| {
        if let Event::Update(update) = event {
            marks.push(update.lacks_events);
        }
    };
    (harness.client).received(harness.now, &answer.0, &mut handler);
    marks
}

#[test]
fn a_call_from_before_a_change_on_events_does_not_mark_it() {
    let (mut harness, id) = with_event_table();
    harness.client.call(&Pay { amount: 1 }).unwrap();
    (harness.client.replace_query(id, "SELECT * FROM hit")).unwrap();
    assert_eq!(marks_after_a_cut(harness, id), [false, false]);
}

#[test]
fn changes_that_counted_on_a_refused_drop_stay_out_of_the_hello() {
    let (mut harness, [id]) = with_queries([&of_size(150_000).text]);
    harness.client.unsubscribe(id).unwrap();
    harness.client.subscribe(of_size(150_000)).unwrap();
    harness.sent();
    harness.receive(Frame::from(1).message(refusal()));
    harness.client.unsubscribe(QueryId(9)).unwrap();
    // A gap in the offsets costs a snapshot.
    harness.receive(Frame::from(7));
    let ids = Vec::from_iter(harness.greet().queries.iter().map(|(id, _)| *id));
    assert_eq!(ids, [id]);
}

#[test]
fn a_parameter_that_a_node_could_not_decode_is_refused() {
    let (mut harness, []) = with_queries([]);
    let nested = |depth| {
        let value = (0..depth).fold(Value::Bool(true), |value, _| Value::List(vec![value]));
        Query::new("a").bind("list", value)
    };
    harness.client.subscribe(nested(32)).unwrap();
    harness.client.subscribe(nested(33)).unwrap_err();
}

#[test]
fn a_result_may_be_one_row_of_no_bytes() {
    let (mut harness, []) = with_queries([]);
    harness.client.query("SELECT id FROM settings").unwrap();
    let [ClientMessage::Query { ticket, .. }] = harness.sent()[..] else {
        panic!("no question");
    };
    let mut shape = heroes();
    shape.columns = vec![Field::new("id", Type::unit())];
    let rows = Ok(Rows {
        offset: Offset(1),
        shape,
        count: 1,
        rows: Vec::new(),
    });
    let frame = Frame::from(1).message(ServerMessage::Rows { ticket, rows });
    let mut counts = Vec::new();
    let mut handler = |_: &mut Client, event: Event<'_>| match event {
        Event::Rows { rows: Ok(rows), .. } => counts.push(rows.rows.len()),
        other => panic!("unexpected {other:?}"),
    };
    harness.client.received(harness.now, &frame.0, &mut handler);
    assert_eq!(counts, [1]);
}
