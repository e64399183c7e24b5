//! Founding a world, and opening one that was founded held.

use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;
use worldkeep_cluster::{Command, CommandError};
use worldkeep_schema::{Reader, WorldId};
use worldkeep_state::{ImageError, ImageLoader, Input};

use super::error::{Answer, Json};
use super::extract::{Admin, Empty, JsonBody, Options, next_part, required};
use super::{HttpError, Shared};
use crate::memory::BUDGET;

/// Enough for the upload to go on while the rows that were gathered are loaded.
const PARTS_AHEAD: usize = 64;
/// The most that replication takes in one chunk.
const CHUNK_BYTES_MAX: usize = 4 << 20;
const FOUNDING_CHECK_PERIOD: Duration = Duration::from_millis(10);
const OPENING_CHECK_PERIOD: Duration = Duration::from_millis(50);
/// Long enough for a failover.
const OPENING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct FoundOptions {
    held: Option<bool>,
}

/// It has a path of its own, since a proxy may drop a URL's options.
pub(super) async fn found_held(gateway: Shared, admin: Admin, body: Body) -> Answer {
    found(
        gateway,
        admin,
        Options(FoundOptions { held: Some(true) }),
        body,
    )
    .await
}

/// The body is empty for an empty world, or an image's chunks, each behind its length.
pub(super) async fn found(
    State(gateway): Shared,
    _: Admin,
    Options(FoundOptions { held }): Options<FoundOptions>,
    body: Body,
) -> Answer {
    let held = required(held, "`?held=false` or `?held=true`")?;
    let status = gateway.node.replica_status().await;
    // A node that holds a world has no room for another. It refuses below.
    let can_found = status.world.is_none() && status.role.is_voter();
    let image = read_image(body, can_found.then_some(held)).await?;
    let world = WorldId(worldkeep_auth::random_bytes());
    // The replica would wait too, but would still found the world after the caller had given up.
    loop {
        let status = gateway.node.replica_status().await;
        if status.world.is_some() {
            return Err(CommandError::AlreadyFounded.into());
        }
        if status.awaits_founding() || status.may_hide_a_world() || !status.role.is_voter() {
            let image = image.clone();
            match gateway
                .node
                .router
                .command(Command::Found { world, image })
                .await
            {
                // Another founding is under way, and how that ends decides the answer. Two voters
                // can refuse each other, so they must not try again in step.
                Err(CommandError::Busy) => {
                    let [pause] = worldkeep_auth::random_bytes();
                    tokio::time::sleep(Duration::from_millis(pause.into())).await;
                }
                Err(error) => return Err(error.into()),
                Ok(_) => break,
            }
        }
        tokio::time::sleep(FOUNDING_CHECK_PERIOD).await;
    }
    tracing::info!(%world, "founded a world");
    Json::ok(json!({ "world": world.to_string() }))
}

/// Loads the image as it arrives, so that the voter holds one world and one image at most.
/// Without `held` it only takes the body, so that the caller gets to read its refusal.
async fn read_image(mut body: Body, held: Option<bool>) -> Result<Vec<Bytes>, HttpError> {
    let (sender, mut parts) = mpsc::channel(PARTS_AHEAD);
    // The allocator keeps a thread's memory for that thread, so one that idles in a pool would keep
    // the image's from the two copies of the world that are loaded next.
    let loader = std::thread::spawn(move || match held {
        Some(held) => checked_image(std::iter::from_fn(|| parts.blocking_recv()), held),
        None => Ok(Vec::new()),
    });
    while let Some(part) = next_part(&mut body).await? {
        // A loader that has ended says why below.
        _ = sender.send(part).await;
    }
    drop(sender);
    let joined = tokio::task::spawn_blocking(|| loader.join().ok()).await;
    joined.ok().flatten().expect("a panic ends the process")
}

impl From<ImageError> for HttpError {
    fn from(error: ImageError) -> Self {
        if let ImageError::TooLarge(_) = error {
            let message = format!("{error}; give the voters more memory");
            return HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message);
        }
        let message = format!("the image does not load: {error}");
        HttpError::new(StatusCode::BAD_REQUEST, "bad_image", message)
    }
}

/// An image that does not load would stop all three voters at every start.
fn checked_image(parts: impl Iterator<Item = Bytes>, held: bool) -> Result<Vec<Bytes>, HttpError> {
    let room = BUDGET.get().map_or(u64::MAX, |it| it.restore_bytes_max());
    let mut loader = ImageLoader::within(room as usize).for_images_only();
    let (mut unread, mut is_empty) = (Vec::new(), true);
    // Making the image again takes as long as loading it, so it is kept unless it must change.
    let mut kept = (!held).then(Vec::new);
    for part in parts {
        is_empty &= part.is_empty();
        unread.extend_from_slice(&part);
        let (mut reader, mut loaded) = (Reader::new(&unread), 0);
        while let Ok(chunk) = reader.bytes() {
            loader.push(chunk)?;
            kept.take_if(|_| chunk.len() > CHUNK_BYTES_MAX);
            if let Some(kept) = &mut kept {
                kept.push(Bytes::copy_from_slice(chunk));
            }
            loaded = unread.len() - reader.rest().len();
        }
        unread.drain(..loaded);
    }
    let mut world = match (is_empty, unread.is_empty()) {
        (true, _) => ImageLoader::load(worldkeep_parts::empty_image())?,
        (false, true) => loader.finish()?,
        (false, false) => return Err(ImageError::Incomplete.into()),
    };
    // A new world has no upgrade to finish, and a restored one has the level of its backup.
    let level_max = worldkeep_schema::format_level_max();
    (world.limit_format_level(level_max))
        .map_err(|refusal| HttpError::new(StatusCode::BAD_REQUEST, "bad_image", refusal))?;
    if is_empty {
        world.start_at_format_level(level_max);
    }
    if held {
        world.hold();
    }
    // A chunk that has grown row by row has up to twice the room that it needs.
    let made = || Vec::from_iter(world.image().map(|chunk| Bytes::copy_from_slice(&chunk)));
    Ok(kept.filter(|_| !is_empty).unwrap_or_else(made))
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
