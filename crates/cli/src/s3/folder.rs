//! The objects under a prefix of a bucket, for an archive. It tells what each of S3's answers proves.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, RetryError, UpdateVersion};
use worldkeep_backup::archive::{Objects, Over, StoreError, StoreResult};

use super::retries::{has_code, may_pass};
use super::{Object, explain};

/// New commits wait meanwhile.
const DELETION_WAIT: Duration = Duration::from_secs(5);

pub struct S3Folder(pub Object);

impl S3Folder {
    fn path(&self, name: &str) -> Path {
        self.0.key.clone().join(name)
    }

    fn wait_for<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        self.0.runtime.block_on(request)
    }
}

/// The error itself, or the first of its causes that has this type.
fn cause<T: std::error::Error + 'static>(error: &Error) -> Option<&T> {
    let first: &dyn std::error::Error = error;
    std::iter::successors(Some(first), |it| it.source()).find_map(|it| it.downcast_ref())
}

/// The status and the body of the answer, if one came.
fn answer(error: &Error) -> Option<(u16, &str)> {
    let failure = cause::<RetryError>(error)?;
    Some((
        failure.status()?.as_u16(),
        failure.body().unwrap_or_default(),
    ))
}

/// A gateway in front of S3 may answer 404 for any reason.
fn is_absent(error: &Error) -> bool {
    matches!(answer(error), Some((404, body)) if has_code(body, "NoSuchKey"))
}

/// For an error that proves nothing about any object.
fn failed(error: Error) -> StoreError {
    let is_lasting = match answer(&error) {
        Some((404, body)) => has_code(body, "NoSuchBucket"),
        Some((status, body)) => !may_pass(status, body),
        None => {
            cause::<HttpError>(&error).is_some_and(|it| it.kind() == HttpErrorKind::InvalidRequest)
        }
    };
    let text = explain(error).to_string();
    match is_lasting {
        true => StoreError::Refused(text),
        false => StoreError::Passing(text),
    }
}

fn read_failed(error: Error) -> StoreError {
    match is_absent(&error) {
        true => StoreError::Absent,
        false => failed(error),
    }
}

impl Objects for S3Folder {
    fn list(&self) -> StoreResult<Vec<String>> {
        let found = self.wait_for(self.0.store.list_with_delimiter(Some(&self.0.key)));
        let found = found.map_err(failed)?;
        let paths = (found.objects.into_iter().map(|it| it.location)).chain(found.common_prefixes);
        // A provider's console marks a folder with an object of the folder's own name.
        let paths = paths.filter(|it| *it != self.0.key);
        Ok(paths
            .filter_map(|it| it.filename().map(String::from))
            .collect())
    }

    fn get_range(&self, name: &str, range: Range<u64>) -> StoreResult<Bytes> {
        match self.wait_for(self.0.store.get_range(&self.path(name), range)) {
            Err(error) if matches!(answer(&error), Some((416, _))) => Ok(Bytes::new()),
            read => read.map_err(read_failed),
        }
    }

    fn get(&self, name: &str) -> StoreResult<(Bytes, String)> {
        let get = async {
            let found = self.0.store.get(&self.path(name)).await?;
            let tag = found.meta.e_tag.clone().unwrap_or_default();
            Ok((found.bytes().await?, tag))
        };
        self.wait_for(get).map_err(read_failed)
    }

    fn put(&self, name: &str, bytes: &Bytes, over: Over<'_>) -> StoreResult<String> {
        let mode = match over {
            Over::Anything => PutMode::Overwrite,
            Over::Nothing => PutMode::Create,
            Over::Tag(tag) => PutMode::Update(UpdateVersion {
                e_tag: Some(tag.into()),
                version: None,
            }),
        };
        let (path, store) = (self.path(name), &self.0.store);
        match self.wait_for(store.put_opts(&path, bytes.clone().into(), mode.into())) {
            Ok(stored) => Ok(stored.e_tag.unwrap_or_default()),
            Err(error) if matches!(over, Over::Anything) => Err(failed(error)),
            Err(error) if is_absent(&error) || matches!(answer(&error), Some((304 | 412, _))) => {
                Err(StoreError::Conflict)
            }
            Err(error) => Err(failed(error)),
        }
    }

    fn delete(&self, name: &str) -> StoreResult<()> {
        let path = self.path(name);
        let deletion =
            async { tokio::time::timeout(DELETION_WAIT, self.0.store.delete(&path)).await };
        match self.0.runtime.block_on(deletion) {
            // So the writer goes on at once, and comes back to this file later.
            Err(_) => Err(StoreError::Refused(format!(
                "no answer within {DELETION_WAIT:?}"
            ))),
            Ok(Err(error)) if !is_absent(&error) => Err(failed(error)),
            _ => Ok(()),
        }
    }
}
