//! Bounds the memory of the modules that are on their way through this node. Together they may be
//! as long as one alone.

use std::sync::Mutex;
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use tokio::time::timeout;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::Refusal;
use worldkeep_schema::limits::MODULE_BYTES_MAX;
use worldkeep_state::MemoryLimit;

use super::HttpError;
use super::calls::refusal_error;
use super::extract::next_part;

/// An upload whose sender is gone must not keep the room from the next.
const SILENCE_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Uploads {
    bytes: Mutex<usize>,
}

/// What one module has taken. Keep it until the publish has been answered.
pub(super) struct UploadRoom<'a> {
    uploads: &'a Uploads,
    bytes: usize,
}

impl Uploads {
    /// A module that has no room is read to its end but not kept, since only its length tells
    /// whether trying again can help.
    pub async fn read(
        &self,
        mut body: Body,
        limit: Option<MemoryLimit>,
    ) -> Result<(Vec<u8>, UploadRoom<'_>), HttpError> {
        let check = |bytes| limit.map_or(Ok(()), |limit| limit.check_module(bytes, 0));
        let room = UploadRoom {
            uploads: self,
            bytes: 0,
        };
        let (mut kept, mut length) = (Some((Vec::new(), room)), 0);
        while let Some(part) =
            (timeout(SILENCE_MAX, next_part(&mut body)).await).map_err(stalled)??
        {
            length += part.len();
            if length > MODULE_BYTES_MAX {
                let limit = MODULE_BYTES_MAX as u64;
                return Err(CloseReason::TooLarge { limit }.into());
            }
            if let Some((module, room)) = &mut kept
                && room.grow(part.len(), |all| check(all).is_ok())
            {
                module.extend_from_slice(&part);
            } else {
                kept = None;
            }
        }
        check(length).map_err(|problem| refusal_error(&Refusal::BadModule(problem)))?;
        kept.ok_or_else(|| refusal_error(&Refusal::PublishUnderWay))
    }
}

fn stalled<E>(_: E) -> HttpError {
    let message = "the module stopped coming";
    HttpError::new(StatusCode::REQUEST_TIMEOUT, "bad_request", message)
}

impl UploadRoom<'_> {
    /// If there is no room it gives back all that it had, in the same step, so that of several
    /// uploads one always gets through.
    fn grow(&mut self, more: usize, fits: impl Fn(usize) -> bool) -> bool {
        let mut all = self.uploads.bytes.lock().expect("a panic ends the process");
        let has_room = fits(*all + more);
        *all -= self.bytes;
        self.bytes = if has_room { self.bytes + more } else { 0 };
        *all += self.bytes;
        has_room
    }
}

impl Drop for UploadRoom<'_> {
    fn drop(&mut self) {
        self.grow(0, |_| false);
    }
}
