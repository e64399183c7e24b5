//! The errors and request IDs of the HTTP API.

use crate::client::http::{Http, number};
use crate::target::{STUCK, Target};
use anyhow::{Result, ensure};
use serde_json::{Value, json};

const BODY_BYTES_MAX: usize = 512 << 10;

fn expect(
    (status, answer): (u16, Value),
    expected: u16,
    field: &str,
    value: &str,
) -> Result<Value> {
    ensure!(
        status == expected && answer[field] == value,
        "expected {expected} {value}, got {status} {answer}"
    );
    Ok(answer)
}

pub fn errors(target: &Target) -> Result<()> {
    let (node, player) = (&target.nodes[0], Http::new(&target.token("prober"), STUCK));
    let query = r#"{"query": "SELECT * FROM account"}"#;
    let padded = |bytes: usize| query.to_owned() + &" ".repeat(bytes - query.len());
    ensure!(
        player.post(node, "/v1/query", padded(BODY_BYTES_MAX))?.0 == 200,
        "a body of the largest size was refused"
    );
    let (too_large, too_deep) = (padded(BODY_BYTES_MAX + 1), "[".repeat(100_000));
    let requests = [
        ("/v1/query", too_large.as_str(), 413, "too_large"),
        ("/v1/query", too_deep.as_str(), 400, "bad_request"),
        (
            "/v1/query",
            r#"{"query": "SELECT * FROM entry"}"#,
            400,
            "invalid_query",
        ),
        (
            "/v1/call/swap",
            r#"{"arguments": [1, -1]}"#,
            400,
            "bad_arguments",
        ),
        (
            "/v1/call/swap",
            r#"{"arguments": [1, 1], "request_id": "x"}"#,
            400,
            "bad_request",
        ),
        (
            "/v1/call/swap",
            r#"{"arguments": [1, 1], "request_id": "999999999-1"}"#,
            410,
            "stream_gone",
        ),
        ("/v1/call/nothing", "{}", 404, "unknown_call"),
        ("/v1/nothing", "", 404, "not_found"),
        ("/v1/schema", "", 405, "wrong_method"),
    ];
    for (path, body, status, code) in requests {
        expect(player.post(node, path, body)?, status, "code", code)?;
    }
    for action in [
        "publish",
        "found",
        "drain",
        "restart",
        "hand-over",
        "replace-voter",
        "remove-voter",
    ] {
        expect(
            player.post(node, &format!("/v1/admin/{action}"), "{}")?,
            403,
            "code",
            "forbidden",
        )?;
    }
    for path in ["/v1/admin/status", "/v1/admin/logs", "/metrics"] {
        expect(player.get(node, path)?, 403, "code", "forbidden")?;
    }
    expect(
        Http::new("garbage", STUCK).post(node, "/v1/query", query)?,
        401,
        "code",
        "unauthenticated",
    )?;
    expect(
        target
            .admin()
            .post(node, "/v1/admin/found?held=false", "")?,
        409,
        "code",
        "already_founded",
    )
    .map(drop)
}

pub fn request_ids(target: &Target) -> Result<()> {
    // An administrator is never refused for load.
    let (nodes, admin) = (&target.nodes, target.admin());
    let stream = number(&admin.post(&nodes[0], "/v1/streams", "")?.1["stream"])?;
    let call = |sequence: usize, bytes: u64| {
        let body = json!({"request_id": format!("{stream}-{sequence}"), "arguments": ["result", bytes, ""]});
        admin.post(&nodes[sequence % nodes.len()], "/v1/call/probe", body)
    };
    expect(call(2, 0)?, 409, "code", "out_of_order")?;
    let first = expect(call(1, 1)?, 200, "outcome", "committed")?;
    expect(call(1, 2)?, 409, "outcome", "id_taken")?;
    ensure!(call(1, 1)?.1 == first, "a repeat got another outcome");
    expect(
        admin.post(&nodes[0], &format!("/v1/requests/{stream}-2/cancel"), "")?,
        200,
        "code",
        "cancelled",
    )?;
    expect(call(2, 0)?, 409, "code", "cancelled")?;
    for sequence in 3..=64 {
        expect(call(sequence, 0)?, 200, "outcome", "committed")?;
    }
    ensure!(call(1, 1)?.1 == first, "the last 64 outcomes were not kept");
    for sequence in 65..=70 {
        expect(call(sequence, 0)?, 200, "outcome", "committed")?;
    }
    expect(call(1, 1)?, 410, "outcome", "gone").map(drop)
}
