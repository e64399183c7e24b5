//! An option is obeyed or refused, wherever it is put and whatever a proxy drops.

use serde_json::{Value, json};
use worldkeep_admin::{Api, Fleet, Founding, PublishOptions};
use worldkeep_protocol::Replacement;
use worldkeep_schema::Codec;

use crate::meddler;
use crate::world::{SHOP, World, eventually, options, refusal};

/// Drops the URL's query, and the headers whose names begin with `header`.
fn behind_proxy(world: &World, header: &'static str) -> Api {
    let node = world.cluster.admin(0);
    let address = meddler::start(&node, move |mut request, forward| {
        if let Some((start, _)) = request.head[0].split_once('?') {
            request.head[0] = format!("{start} HTTP/1.1");
        }
        request.head.retain(|line| !line.starts_with(header));
        forward(&request)
    });
    Api::admin(&address, &world.cluster.keys()).unwrap()
}

#[test]
fn a_dry_run_and_a_hold_need_neither_the_query_nor_a_header() {
    let world = World::without_module(options().unfounded());
    let proxy = behind_proxy(&world, "worldkeep-");
    eventually("the voter", || proxy.status().ok());
    let held = Founding {
        held: true,
        ..Default::default()
    };
    let nodes = vec![proxy.clone()];
    assert!(Fleet { nodes }.found(held, &mut |_| {}).unwrap().held);

    let dry_run = PublishOptions {
        dry_run: true,
        ..Default::default()
    };
    proxy.publish(&SHOP, dry_run).unwrap();
    let schema: Value = proxy.get("/v1/schema").unwrap();
    assert_eq!(schema["calls"], json!([]));
}

/// The other paths that change something take no query at all, as the last test shows.
#[test]
fn a_change_that_has_lost_its_query_is_refused() {
    let mut world = World::without_module(options().unfounded());
    let (admin, proxy) = (world.cluster.admin(0), behind_proxy(&world, "worldkeep-"));
    eventually("the voter", || proxy.status().ok());
    let is_refused = |path: &str, body: &[u8]| {
        let answer = proxy.post_bytes(&format!("/v1/admin/{path}"), body);
        assert_eq!(refusal(answer), (400, "bad_request".into()), "{path}");
    };
    is_refused("found?held=true", &[]);
    assert!(world.run(&["found"]).starts_with("founded world"));
    world.cluster.wait_until_serving().unwrap();

    is_refused("publish?dry_run=true", &SHOP);
    is_refused("publish/after/0?dry_run=true", &SHOP);
    // Some proxies pass on only the options that they were told of.
    let answer = admin.post_bytes("/v1/admin/publish?allow_data_loss=till", &SHOP);
    assert_eq!(refusal(answer).0, 400);
    let schema: Value = proxy.get("/v1/schema").unwrap();
    assert_eq!(schema["calls"], json!([]));

    let with_header = behind_proxy(&world, "cookie");
    with_header.publish(&SHOP, Default::default()).unwrap();
    let id = crate::http::open_stream(&admin)(1);
    let batch = crate::request_ids::batch(&admin, false);
    is_refused(&format!("import?request_id={id}"), &batch);
    let replacement = Replacement {
        tables: Vec::new(),
        by: String::new(),
        dry_run: false,
    };
    is_refused(&format!("replace?request_id={id}"), &replacement.to_bytes());
    assert_eq!(world.sales(0, "stall"), 0);
}

#[test]
fn other_options_pass_a_proxy_that_drops_the_query() {
    let world = World::start(options());
    let path = "/v1/schema?binary=true";
    assert_eq!(
        behind_proxy(&world, "cookie").get_bytes(path).unwrap(),
        world.cluster.admin(0).get_bytes(path).unwrap()
    );
}

#[test]
fn an_option_in_the_wrong_place_and_a_path_that_is_no_text_are_refused() {
    let world = World::start(options());
    let admin = world.cluster.admin(0);
    let insertion = json!({ "statement": "INSERT INTO till (name, sales) VALUES ('stall', 1)" });
    let (purchase, dry_run) = (
        json!({ "arguments": ["stall"] }),
        json!({ "dry_run": true }),
    );
    for (path, body) in [
        ("admin/edit?dry_run=true", &insertion),
        ("call/buy?request_id=1-1", &purchase),
        (
            "query?min_offset=9",
            &json!({ "query": "SELECT * FROM till" }),
        ),
        ("admin/drain?undo=true", &json!({})),
        ("admin/purge", &dry_run),
        ("admin/open", &dry_run),
        ("admin/accept-loss", &dry_run),
        ("admin/restart", &dry_run),
        ("requests/1-1/cancel", &json!({ "call": "buy" })),
        ("call/caf%E9", &purchase),
        ("requests/%E9/cancel", &json!({})),
    ] {
        let answer = admin.post(&format!("/v1/{path}"), body);
        assert_eq!(refusal(answer), (400, "bad_request".into()), "{path}");
    }
    let paths = "edit found/held open purge retry-timer cancel-timer drain restart restart/claim \
                 go-on-without accept-loss hand-over replace-voter remove-voter";
    for path in paths.split(' ') {
        let answer = admin.post::<Value>(&format!("/v1/admin/{path}?dry_run=true"), &json!({}));
        let error = answer.unwrap_err().to_string();
        assert!(
            error.contains("takes no `?dry_run=true`"),
            "{path}: {error}"
        );
    }
    assert_eq!(world.sales(0, "stall"), 0);
}
