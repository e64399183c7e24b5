//! Founding a world, and opening one that was founded held.

use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::json;
use worldkeep_cluster::{Command, CommandError, Role};
use worldkeep_schema::{Reader, WorldId};
use worldkeep_state::{ImageLoader, Input};

use super::error::{Answer, Json};
use super::extract::{Admin, Empty, JsonBody, Options, read_body};
use super::{HttpError, Shared};

const FOUNDING_CHECK_PERIOD: Duration = Duration::from_millis(10);
const OPENING_CHECK_PERIOD: Duration = Duration::from_millis(50);
/// Long enough for a failover.
const OPENING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct FoundOptions {
    held: bool,
}

/// It has a path of its own, since a proxy may drop a URL's options.
pub(super) async fn found_held(gateway: Shared, admin: Admin, body: Body) -> Answer {
    found(gateway, admin, Options(FoundOptions { held: true }), body).await
}

/// The body is empty for an empty world, or an image's chunks, each behind its length.
pub(super) async fn found(
    State(gateway): Shared,
    _: Admin,
    Options(FoundOptions { held }): Options<FoundOptions>,
    body: Body,
) -> Answer {
    let body = read_body(body, usize::MAX).await?;
    // The replica would wait too, but would still found the world after the caller had given up.
    loop {
        let status = gateway.node.replica_status().await;
        if status.world.is_some() {
            return Err(CommandError::AlreadyFounded.into());
        }
        if status.awaits_founding() || status.role == Role::Edge {
            break;
        }
        tokio::time::sleep(FOUNDING_CHECK_PERIOD).await;
    }
    let image = tokio::task::spawn_blocking(move || checked_image(&body, held))
        .await
        .expect("a panic ends the process")?;
    let world = WorldId(worldkeep_auth::random_bytes());
    gateway
        .node
        .router
        .command(Command::Found { world, image })
        .await?;
    tracing::info!(%world, "founded a world");
    Json::ok(json!({ "world": world.to_string() }))
}

/// An image that does not load would stop all three voters at every start.
fn checked_image(body: &Bytes, held: bool) -> Result<Vec<Bytes>, HttpError> {
    let load = || -> Result<_, Box<dyn std::error::Error>> {
        let (mut reader, mut chunks) = (Reader::new(body), Vec::new());
        while !reader.is_empty() {
            chunks.push(body.slice_ref(reader.bytes()?));
        }
        if chunks.is_empty() {
            chunks = worldkeep_engine::empty_image();
        }
        let mut world = ImageLoader::load(&chunks)?;
        if held {
            world.hold();
            chunks = world.image().collect();
        }
        Ok(chunks)
    };
    load().map_err(|error| {
        HttpError::new(
            StatusCode::BAD_REQUEST,
            "bad_image",
            format!("the image does not load: {error}"),
        )
    })
}

/// Answers once the opening has committed. A world that is open stays so.
pub(super) async fn open(
    State(gateway): Shared,
    Admin(caller): Admin,
    _: JsonBody<Empty>,
) -> Answer {
    let start = Instant::now();
    while start.elapsed() < OPENING_PATIENCE {
        let status = gateway.node.status().await;
        if status.serving && !status.held {
            tracing::info!(by = %caller.principal.identity, "told to open the world");
            return Json::ok(json!({ "held": false }));
        }
        gateway.node.router.send_to_writer(&Input::OpenWorld);
        tokio::time::sleep(OPENING_CHECK_PERIOD).await;
    }
    let message = "the opening has not committed, though it still may; repeat it";
    Err(HttpError::in_doubt(message).with("retry", true))
}
