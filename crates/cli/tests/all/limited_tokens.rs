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
