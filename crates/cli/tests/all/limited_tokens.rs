//! Tokens that are limited to reading, or to metrics.

use serde_json::{Value, json};

use crate::world::{World, options, refusal};

const READS: [&str; 3] = ["/v1/schema", "/v1/admin/status", "/v1/admin/logs"];

/// Taken from the router, so that a new path is covered as soon as it exists.
fn posted_paths() -> Vec<String> {
    let routes = include_str!("../../../../server/node/src/http/mod.rs").lines();
    let paths = routes.filter_map(|line| line.split_once("\", post(")?.0.split('"').nth(1));
    paths
        .map(|path| path.replace("{name}", "buy").replace("{id}", "1-1"))
        .collect()
}

#[test]
fn a_limited_token_reads_what_it_may_and_changes_nothing() {
    let world = World::start(options());
    let admin = world.cluster.admin(0);
    let offset = admin.call("hide", json!([1, 1, "plans"])).unwrap()["offset"].clone();
    let forbidden = (403, "forbidden".to_owned());
    for (scope, may_read) in [("--read", true), ("--metrics", false)] {
        let token = world.run(&["token", scope]);
        let limited = admin.with_token(token.trim());
        assert!(limited.get_bytes("/metrics").is_ok());
        let secrets = limited.query("SELECT * FROM secret", json!({}));
        let others = READS.map(|path| limited.get::<Value>(path));
        if may_read {
            assert_eq!(secrets.unwrap()["rows"][0]["text"], "plans");
            assert!(others.iter().all(Result::is_ok));
        } else {
            assert_eq!(refusal(secrets), forbidden);
            assert_eq!(others.map(refusal).to_vec(), vec![forbidden.clone(); 3]);
        }
        let mut paths = posted_paths();
        paths.retain(|path| path != "/v1/query" && path != "/v1/guest");
        assert!(paths.len() >= 16, "{paths:?}");
        for path in paths {
            assert_eq!(
                refusal(limited.post(&path, &json!({}))),
                forbidden,
                "{path}"
            );
        }
        let error = world.connect(0, token.trim()).err().unwrap();
        assert!(error.to_string().contains("limited"), "{error}");
    }
    assert_eq!(
        admin.query("SELECT * FROM till", json!({})).unwrap()["offset"],
        offset
    );
}

#[test]
fn a_service_makes_its_calls_and_reads_its_tables_and_does_nothing_else() {
    let world = World::start(options());
    let token = |grants: &[&str]| world.run(&[&["token", "billing", "--service"], grants].concat());
    let (wide, narrow) = (token(&["--calls=hide", "--tables=secret"]), token(&[]));
    let service = world.cluster.admin(0).with_token(wide.trim());
    service.call("hide", json!([1, 1, "plans"])).unwrap();
    let secrets = service.query("SELECT * FROM secret", json!({}));
    assert_eq!(secrets.unwrap()["rows"][0]["text"], "plans");

    assert_eq!(
        service.call("buy", json!(["a"])).unwrap()["code"],
        "forbidden"
    );
    for query in [
        "SELECT * FROM till",
        "SELECT COUNT(*) FROM till",
        "SELECT * FROM secret WHERE text IN (SELECT name FROM till)",
        "SELECT * FROM $timers",
    ] {
        assert!(
            world.cluster.admin(0).query(query, json!({})).is_ok(),
            "{query}"
        );
        assert_eq!(refusal(service.query(query, json!({}))).0, 403, "{query}");
    }
    for path in posted_paths().iter().filter(|it| it.contains("/admin/")) {
        assert_eq!(
            refusal(service.change(path, &json!({}), "offset")).0,
            403,
            "{path}"
        );
    }
    // The node has an idle session of the same identity by now.
    let namesake = world.cluster.admin(0).with_token(narrow.trim());
    assert_eq!(
        namesake.call("hide", json!([2, 1, "more"])).unwrap()["code"],
        "forbidden"
    );

    let mut socket = world.connect(1, wide.trim()).unwrap();
    socket.subscribe("SELECT * FROM secret").unwrap();
    let publish = worldkeep_client::Publish {
        module: Vec::new(),
        allow_data_loss: false,
        dry_run: true,
    };
    let refused = socket.publish(publish).unwrap_err().to_string();
    assert!(refused.contains("not allowed"), "{refused}");
    let denied = socket
        .subscribe("SELECT * FROM till")
        .unwrap_err()
        .to_string();
    assert!(denied.contains("this token's tables (secret)"), "{denied}");
}
