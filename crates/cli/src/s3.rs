//! Backups in S3-compatible storage. To the commands an object is a pipe, with a thread at its far end.

mod folder;
mod retries;

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, anyhow, bail, ensure};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{
    Attribute, Attributes, GetOptions, MultipartId, ObjectStore, ObjectStoreExt, RetryConfig,
};
use tokio::runtime::Runtime;
use worldkeep_system::OwnedHandle;

use crate::outcome::in_doubt;
use crate::terminal::{error_line, progress};
pub use folder::S3Folder;
use retries::Connector;

/// An object has at most 10,000 parts, which some servers want to be of one size.
const PART_BYTES: u64 = 32 << 20;
/// A random value, by which an upload knows its own object.
const MARK: Attribute = Attribute::Metadata(Cow::Borrowed("worldkeep-upload"));
const EXISTS: &str = "it exists, and a backup is never overwritten";
const RIGHTS: &str = "the key must be valid and have the rights s3:GetObject and s3:ListBucket, without which S3 \
                      does not say that an object is missing; a backup also needs s3:PutObject and s3:AbortMultipartUpload, \
                      and an archive s3:PutObject and s3:DeleteObject";

pub struct Object {
    store: AmazonS3,
    /// Its requests fail if the object exists. The library has no other way to complete an upload so.
    creating_store: AmazonS3,
    key: object_store::path::Path,
    runtime: Runtime,
    has_access_key: bool,
}

/// Stores nothing unless it is finished. Its pipe must be closed before it is finished or dropped.
pub struct Upload {
    keep: mpsc::Sender<bool>,
    thread: Option<JoinHandle<Result<()>>>,
}

impl Object {
    /// `None` unless the name is a URL such as `s3://BUCKET/KEY`.
    pub fn named(name: &Path) -> Result<Option<Self>> {
        Object::reached_by(name, Connector::default())
    }

    /// The same, for a caller that repeats failed requests itself.
    pub fn without_retries(name: &Path) -> Result<Option<Self>> {
        Object::reached_by(name, Connector::without_retries())
    }

    fn reached_by(name: &Path, connector: Connector) -> Result<Option<Self>> {
        let Some(name) = name.to_str().and_then(|it| it.strip_prefix("s3://")) else {
            return Ok(None);
        };
        let is_whole = |&(bucket, key): &(&str, &str)| {
            !bucket.is_empty() && !key.is_empty() && !key.starts_with('/') && !key.ends_with('/')
        };
        let (bucket, key) = (name.split_once('/').filter(is_whole))
            .context("an object is named as s3://BUCKET/KEY")?;
        let store = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_config(AmazonS3ConfigKey::DisableBulkDelete, "true")
            .with_retry(RetryConfig {
                max_retries: 0,
                ..RetryConfig::default()
            });
        Ok(Some(Object {
            has_access_key: store
                .get_config_value(&AmazonS3ConfigKey::AccessKeyId)
                .is_some(),
            creating_store: (store
                .clone()
                .with_http_connector(connector.only_if_absent()))
            .build()?,
            store: store.with_http_connector(connector).build()?,
            key: object_store::path::Path::parse(key)?,
            runtime: (tokio::runtime::Builder::new_current_thread().enable_all()).build()?,
        }))
    }

    /// If the transfer breaks off, it sets `failure` before the pipe ends.
    pub fn download(self, failure: Arc<OnceLock<String>>) -> Result<File> {
        let size = self.size()?.context(
            "the object or its bucket was not found; an archive's name ends with a slash",
        )?;
        let (reader, mut writer) = io::pipe()?;
        thread::spawn(move || {
            for start in (0..size).step_by(PART_BYTES as usize) {
                let range = start..size.min(start + PART_BYTES);
                match self.wait_for(self.store.get_range(&self.key, range)) {
                    Ok(part) if writer.write_all(&part).is_ok() => {}
                    Ok(_) => return,
                    Err(error) => {
                        _ = failure.set(format!("the download failed: {error}"));
                        return;
                    }
                }
            }
        });
        Ok(OwnedHandle::from(reader).into())
    }

    pub fn upload(self) -> Result<(Upload, File)> {
        self.check_absent()?;
        let mark = format!("{:x}", u128::from_le_bytes(worldkeep_auth::random_bytes()));
        let options = Attributes::from_iter([(MARK, mark.clone())]).into();
        let id = self.wait_for(self.store.create_multipart_opts(&self.key, options))?;
        let ((reader, writer), (keep, is_kept)) = (io::pipe()?, mpsc::channel());
        let thread = Some(thread::spawn(move || match self.send_parts(reader, &id) {
            Ok(parts) if is_kept.recv() == Ok(true) => self.complete(&id, parts, &mark),
            result => {
                _ = self.wait_for(self.store.abort_multipart(&self.key, &id));
                result.map(drop)
            }
        }));
        Ok((Upload { keep, thread }, OwnedHandle::from(writer).into()))
    }

    /// `None` if there is no such object.
    fn size(&self) -> Result<Option<u64>> {
        match self.runtime.block_on(self.store.head(&self.key)) {
            Ok(found) => Ok(Some(found.size)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) if self.has_access_key => Err(explain(error)),
            Err(error) => {
                let error = explain(error);
                bail!("AWS_ACCESS_KEY_ID is not set, so this machine's role was tried: {error}")
            }
        }
    }

    fn check_absent(&self) -> Result<()> {
        ensure!(self.size()?.is_none(), EXISTS);
        Ok(())
    }

    fn send_parts(&self, mut pipe: impl Read, id: &MultipartId) -> Result<Vec<PartId>> {
        let mut parts = Vec::new();
        loop {
            let mut part = Vec::new();
            if pipe.by_ref().take(PART_BYTES).read_to_end(&mut part)? == 0 {
                return Ok(parts);
            }
            parts.push(self.wait_for(self.store.put_part(
                &self.key,
                id,
                parts.len(),
                part.into(),
            ))?);
        }
    }

    /// After an error, only the object itself tells whether it was stored.
    fn complete(&self, id: &MultipartId, parts: Vec<PartId>, mark: &str) -> Result<()> {
        let complete = |store: &AmazonS3| {
            self.check_absent()?;
            self.wait_for(store.complete_multipart(&self.key, id, parts.clone()))
        };
        // Some servers ignore the condition, and some refuse it. The library gives their status only as text.
        let completed = complete(&self.creating_store).or_else(|error| {
            match error.to_string().contains("501 Not Implemented") {
                true => complete(&self.store),
                false => Err(error),
            }
        });
        let Err(error) = completed else {
            return Ok(());
        };
        let aborted = self.wait_for(self.store.abort_multipart(&self.key, id));
        let head = self
            .store
            .get_opts(&self.key, GetOptions::new().with_head(true));
        match self.runtime.block_on(head) {
            Ok(found)
                if found
                    .attributes
                    .get(&MARK)
                    .is_some_and(|it| it.as_ref() == mark) =>
            {
                Ok(())
            }
            Ok(_) => bail!(EXISTS),
            Err(object_store::Error::NotFound { .. }) if aborted.is_ok() => Err(error),
            Err(_) => Err(in_doubt(format!(
                "{error}; `restore --check` shows whether it was stored"
            ))),
        }
    }

    fn wait_for<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        self.runtime.block_on(request).map_err(explain)
    }
}

/// The library's errors already tell their causes, which would otherwise be printed twice.
fn explain(error: object_store::Error) -> anyhow::Error {
    // For some requests the library gives the status only as text.
    match error.to_string().contains("403 Forbidden") {
        true => anyhow!("{error}; {RIGHTS}"),
        false => anyhow!("{error}"),
    }
}

impl Upload {
    pub fn finish(mut self) -> Result<()> {
        self.end(true)
    }

    fn end(&mut self, keep: bool) -> Result<()> {
        _ = self.keep.send(keep);
        (self.thread.take()).map_or(Ok(()), |it| it.join().expect("the upload does not panic"))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        // Its writer only saw the pipe break.
        if let Err(error) = self.end(false) {
            progress(&error_line(&error));
        }
    }
}
