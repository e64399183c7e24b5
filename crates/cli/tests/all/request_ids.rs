//! What an answer says of a request ID is true on every path that the ID may take.

use serde_json::{Value, json};
use worldkeep_admin::{Api, ApiError};
use worldkeep_client::{Config, Connection};
use worldkeep_protocol::{Edit, RowEdit, TableShape};
use worldkeep_schema::{Codec, Schema};

use crate::http::open_stream;
use crate::world::{PATIENCE, World, eventually, options, refusal};

fn cancel(api: &Api, id: &str) -> Result<Value, ApiError> {
    api.post(&format!("/v1/requests/{id}/cancel"), &json!({}))
}

/// A batch that opens a till.
pub fn batch(admin: &Api, dry_run: bool) -> Vec<u8> {
    let schema = Schema::from_bytes(&admin.get_bytes("/v1/schema?binary=true").unwrap()).unwrap();
    let edit = Edit {
        rows: vec![RowEdit::Insert(("stall".to_owned(), 7u64).to_bytes())],
        dry_run,
        ..Edit::of(TableShape::whole(schema.table_named("till").unwrap()))
    };
    edit.to_bytes()
}

fn import(admin: &Api, id: &str, batch: &[u8]) -> Result<Value, ApiError> {
    admin.post_bytes(&format!("/v1/admin/import?request_id={id}"), batch)
}

fn error_body(answer: Result<Value, ApiError>) -> Value {
    match answer {
        Err(ApiError::Refused { body, .. }) => *body,
        other => panic!("expected an error, got {other:?}"),
    }
}

#[test]
fn cancelling_a_skipped_id_says_nothing_final_and_cancels_no_other() {
    let world = World::start(options());
    let id = open_stream(&world.cluster.admin(0));
    world.run(&["hand-over"]);
    let admin = world.cluster.admin(1);
    let answer = error_body(cancel(&admin, &id(2)));
    assert_eq!(answer["code"], "out_of_order");
    assert!(answer.get("outcome").is_none());
    // A hand-over erases nothing.
    assert_eq!(answer["next_request_id"], id(1));
    let bought = admin.call_as(Some(&id(1)), "buy", json!(["inn"])).unwrap();
    assert_eq!(bought["outcome"], "committed");

    assert_eq!(cancel(&admin, &id(2)).unwrap()["code"], "cancelled");
    let edit = json!({ "statement": "DELETE FROM till WHERE TRUE", "request_id": id(2) });
    for answer in [
        import(&admin, &id(2), &batch(&admin, false)),
        admin.post("/v1/admin/edit", &edit),
    ] {
        assert_eq!(refusal(answer), (409, "cancelled".into()));
    }
}

/// As far as a node can tell, that may have erased commits.
fn restart_voters(world: &mut World) {
    crate::rollbacks::restart_all(world, |_| {});
}

#[test]
fn any_request_ends_a_stream_that_may_have_gone_back_and_none_runs_on_it() {
    let mut world = World::start(options());
    let admin = world.cluster.admin(0);
    let (stall, buy) = (batch(&admin, false), |api: &Api, id: &str| {
        api.call_as(Some(id), "buy", json!(["inn"])).unwrap()
    });
    let streams = [(); 4].map(|()| open_stream(&admin));
    let kept = streams.each_ref().map(|id| buy(&admin, &id(1)));
    restart_voters(&mut world);

    let edit = |id: &str| json!({ "statement": "DELETE FROM till WHERE TRUE", "request_id": id });
    type Kind<'a> = &'a dyn Fn(&Api, &str) -> Value;
    let kinds: [Kind<'_>; 4] = [
        &buy,
        &|api, id| cancel(api, id).unwrap(),
        &|api, id| error_body(import(api, id, &stall)),
        &|api, id| error_body(api.post("/v1/admin/edit", &edit(id))),
    ];
    let nodes = [0, 1, 2].map(|node| world.cluster.admin(node));
    let is_ended = |answer: Value| {
        assert_eq!(answer["outcome"], "gone", "{answer}");
        assert_eq!(answer["code"], "stream_gone", "{answer}");
    };
    for ((id, kept), first) in streams.iter().zip(kept).zip(kinds) {
        is_ended(first(&nodes[0], &id(4)));
        for node in &nodes {
            for sequence in 2..=5 {
                kinds
                    .iter()
                    .for_each(|it| is_ended(it(node, &id(sequence))));
                is_ended(node.get(&format!("/v1/requests/{}", id(sequence))).unwrap());
            }
            assert_eq!(buy(node, &id(1)), kept);
        }
    }
    assert_eq!(nodes[0].call("buy", json!(["inn"])).unwrap()["value"], 5);
    assert_eq!(nodes[0].call("buy", json!(["stall"])).unwrap()["value"], 1);
}

#[test]
fn a_skipped_id_ends_no_games_stream_and_names_no_id_that_may_be_erased() {
    let mut world = World::start(options());
    let token = world.cluster.player_token("ann");
    let mut config = Config::new([&world.cluster.urls()[0]]).token(token);
    config.manual_acknowledge = true;
    let mut game = Connection::connect_with(config, world.socket_options(), PATIENCE).unwrap();
    let bought = game.call_dynamic("buy", vec!["stall".into()]).unwrap();
    game.close().unwrap();
    let played = |sequence| format!("{}-{sequence}", bought.request.stream);
    let unused = open_stream(&world.player(0, "ann"));
    restart_voters(&mut world);

    let ann = world.player(1, "ann");
    let buy = |id: String| ann.call_as(Some(&id), "buy", json!(["stall"]));
    let answers = [
        eventually("the stream", || {
            Some(error_body(cancel(&ann, &played(3)))).filter(|it| it["retry"] == false)
        }),
        error_body(buy(played(3))),
        error_body(cancel(&ann, &unused(2))),
    ];
    for (answer, next) in answers.iter().zip([played(2), played(2), unused(1)]) {
        assert_eq!(answer["code"], "out_of_order");
        assert!(answer.get("outcome").is_none() && answer.get("next_request_id").is_none());
        assert!(!answer.to_string().contains(&next), "{answer}");
    }
    assert_eq!(buy(played(2)).unwrap()["value"], 2);
    assert_eq!(buy(unused(1)).unwrap()["value"], 3);
    let after_a_commit = error_body(buy(unused(3)));
    assert_eq!(after_a_commit["code"], "out_of_order");
    assert!(!after_a_commit.to_string().contains(&unused(2)));
}

#[test]
fn a_batch_and_an_edit_are_answered_as_a_call_is() {
    let mut world = World::start(options());
    let primary = world.cluster.primary().unwrap();
    let admin = world.cluster.admin(primary);
    let (id, [dry, real]) = (
        open_stream(&admin),
        [true, false].map(|dry| batch(&admin, dry)),
    );
    import(&admin, &id(1), &dry).unwrap();
    assert_eq!(
        refusal(import(&admin, &id(1), &real)),
        (409, "id_taken".into())
    );
    assert_eq!(
        error_body(import(&admin, "999999-1", &real))["outcome"],
        "gone"
    );

    let standbys = [1, 2].map(|step| (primary + step) % 3);
    standbys.iter().for_each(|node| world.cluster.pause(*node));
    let in_doubt = error_body(import(&admin, &id(2), &real));
    standbys.iter().for_each(|node| world.cluster.resume(*node));
    assert_eq!(in_doubt["retry"], true, "{in_doubt}");
    eventually("the batch", || import(&admin, &id(2), &real).ok());

    let sell = |node, statement: &str| {
        let body = json!({ "statement": statement, "request_id": id(3) });
        world
            .cluster
            .admin(node)
            .post::<Value>("/v1/admin/edit", &body)
    };
    let [first, repeat] = standbys.map(|node| {
        eventually("the edit", || {
            sell(node, "UPDATE till SET sales = sales + 1 WHERE TRUE").ok()
        })
    });
    assert_eq!(first["offset"], repeat["offset"]);
    assert_eq!(
        refusal(sell(primary, "DELETE FROM till WHERE TRUE")),
        (409, "id_taken".into())
    );
    assert_eq!(admin.call("buy", json!(["stall"])).unwrap()["value"], 9);
}

#[test]
fn no_request_over_http_acknowledges_a_games_outcomes() {
    let world = World::start(options());
    let mut config =
        Config::new([&world.cluster.urls()[0]]).token(world.cluster.player_token("ann"));
    config.manual_acknowledge = true;
    let mut game = Connection::connect_with(config, world.socket_options(), PATIENCE).unwrap();
    let mut buy = || {
        game.call_dynamic("buy", vec!["stall".into()])
            .unwrap()
            .request
    };
    let stream = (0..254).map(|_| buy()).last().unwrap().stream;
    game.close().unwrap();

    let (ann, id) = (world.player(1, "ann"), |sequence| {
        format!("{stream}-{sequence}")
    });
    eventually("the stream", || cancel(&ann, &id(255)).ok());
    ann.call_as(Some(&id(256)), "buy", json!(["stall"]))
        .unwrap();
    assert_eq!(refusal(cancel(&ann, &id(257))), (429, "over_limit".into()));
    let first: Value = ann.get(&format!("/v1/requests/{}", id(1))).unwrap();
    assert_eq!(first["outcome"], "committed");

    let own = open_stream(&ann);
    for sequence in 1..=300 {
        assert_eq!(cancel(&ann, &own(sequence)).unwrap()["code"], "cancelled");
    }
}

#[test]
fn two_worlds_give_calls_without_an_id_different_ones() {
    let [first, second] = [(); 2].map(|()| {
        let world = World::start(options());
        let worker = world.player(0, "worker");
        // This leaves the worker a stream from before any skip.
        worker.query("SELECT * FROM till", json!({})).unwrap();
        let answer = worker.call("buy", json!(["stall"])).unwrap();
        let id = answer["request_id"].as_str().unwrap();
        id.split_once('-').unwrap().0.parse::<u64>().unwrap()
    });
    assert!(first.abs_diff(second) > 100, "{first} and {second}");
}

#[test]
fn a_stream_with_discarded_outcomes_can_be_used_over_http() {
    let world = World::start(options());
    let mut config =
        Config::new([&world.cluster.urls()[0]]).token(world.cluster.player_token("ann"));
    config.manual_acknowledge = true;
    let mut game = Connection::connect_with(config, world.socket_options(), PATIENCE).unwrap();
    let stall = || vec!["stall".into()];
    game.client_mut().call_dynamic("buy", stall()).unwrap();
    game.client_mut().save().unwrap();
    let later = (0..400).map(|_| game.call_dynamic("buy", stall()).unwrap());
    let stream = later.last().unwrap().request.stream;
    game.close().unwrap();

    let ann = world.player(0, "ann");
    let id = format!("{stream}-402");
    eventually("the stream", || {
        ann.call_as(Some(&id), "buy", json!(["stall"])).ok()
    });
    for (sequence, outcome) in [
        (1, "committed"),
        (2, "gone"),
        (401, "committed"),
        (402, "committed"),
    ] {
        let found: Value = ann
            .get(&format!("/v1/requests/{stream}-{sequence}"))
            .unwrap();
        assert_eq!(found["outcome"], outcome);
    }
}
