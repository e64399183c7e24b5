//! An archive under a prefix of a bucket. Each file is one request, so no upload is ever left
//! unfinished, and conditional writes of the manifest and its copy keep a second writer out.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use worldkeep_backup::archive::{MANIFEST, MANIFEST_COPY, Store};

use super::{Object, explain};

pub struct S3Folder {
    prefix: Object,
    /// The entity tag of the manifest that it is to replace, if there is one.
    claimed: Mutex<Option<String>>,
    /// That of the manifest's copy, as it was last seen.
    copy_tag: Mutex<Option<String>>,
}

impl S3Folder {
    pub fn new(prefix: Object) -> Self {
        let (claimed, copy_tag) = Default::default();
        S3Folder {
            prefix,
            claimed,
            copy_tag,
        }
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.key.clone().join(name)
    }

    fn wait_for<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        self.prefix.runtime.block_on(request).map_err(|error| {
            let kind = match error {
                Error::NotFound { .. } => ErrorKind::NotFound,
                Error::AlreadyExists { .. } | Error::Precondition { .. } => {
                    ErrorKind::AlreadyExists
                }
                _ => ErrorKind::Other,
            };
            io::Error::new(kind, explain(error))
        })
    }

    /// With its entity tag.
    fn get_whole(&self, name: &str) -> io::Result<Option<(Bytes, String)>> {
        let get = async {
            let found = self.prefix.store.get(&self.path(name)).await?;
            let tag = found.meta.e_tag.clone().unwrap_or_default();
            Ok((found.bytes().await?, tag))
        };
        match self.wait_for(get) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    /// Writes only over the object with that `tag`, or where there is none. The inner error is that refusal.
    fn put_over(
        &self,
        name: &str,
        tag: &mut Option<String>,
        bytes: &Bytes,
    ) -> io::Result<io::Result<()>> {
        let mode = match tag.clone() {
            None => PutMode::Create,
            e_tag => PutMode::Update(UpdateVersion {
                e_tag,
                version: None,
            }),
        };
        let (path, store) = (self.path(name), &self.prefix.store);
        match self.wait_for(store.put_opts(&path, bytes.clone().into(), mode.into())) {
            Ok(stored) => *tag = Some(stored.e_tag.unwrap_or_default()),
            Err(refusal) if refusal.kind() == ErrorKind::AlreadyExists => return Ok(Err(refusal)),
            Err(error) => return Err(error),
        }
        Ok(Ok(()))
    }
}

impl Store for S3Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        let found = self.wait_for(
            self.prefix
                .store
                .list_with_delimiter(Some(&self.prefix.key)),
        )?;
        let paths = (found.objects.into_iter().map(|it| it.location)).chain(found.common_prefixes);
        // A provider's console marks a folder with an object of the folder's own name.
        let paths = paths.filter(|it| *it != self.prefix.key);
        Ok(paths
            .filter_map(|it| it.filename().map(String::from))
            .collect())
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.wait_for(self.prefix.store.get_range(&self.path(name), range))
    }

    fn write(&self, name: &str, bytes: &Bytes) -> io::Result<()> {
        (self.wait_for(
            self.prefix
                .store
                .put(&self.path(name), bytes.clone().into()),
        ))
        .map(drop)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        match self.wait_for(self.prefix.store.delete(&self.path(name))) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            deleted => deleted,
        }
    }

    fn read_manifest(&self) -> io::Result<Option<Bytes>> {
        Ok(self.get_whole(MANIFEST)?.map(|(bytes, _)| bytes))
    }

    fn read_manifest_copy(&self) -> io::Result<Option<Bytes>> {
        Ok(self.get_whole(MANIFEST_COPY)?.map(|(bytes, _)| bytes))
    }

    /// A writer that has been replaced must not put an older copy over its successor's. So it replaces
    /// only a copy that it saw while the manifest was still its own.
    fn replace_manifest_copy(&self, bytes: &Bytes) -> io::Result<()> {
        let mut tag = self.copy_tag.lock().expect("no holder panics");
        while let Err(refusal) = self.put_over(MANIFEST_COPY, &mut tag, bytes)? {
            let seen = self.get_whole(MANIFEST_COPY)?.map(|(_, tag)| tag);
            if self.read_manifest()?.as_ref() != Some(bytes) {
                return Err(refusal);
            }
            if seen == *tag {
                // Another write of it is still at work.
                return Err(io::Error::other(refusal));
            }
            *tag = seen;
        }
        Ok(())
    }

    fn claim_manifest(&self) -> io::Result<Option<Bytes>> {
        let (bytes, tag) = self.get_whole(MANIFEST)?.unzip();
        *self.claimed.lock().expect("no holder panics") = tag;
        Ok(bytes)
    }

    fn replace_manifest(&self, bytes: &Bytes) -> io::Result<()> {
        let mut claimed = self.claimed.lock().expect("no holder panics");
        let Err(refusal) = self.put_over(MANIFEST, &mut claimed, bytes)? else {
            return Ok(());
        };
        // An earlier try, whose answer was lost, may be what has replaced it or is still at work.
        match self.get_whole(MANIFEST)?.unzip() {
            (Some(found), tag) if found == bytes => *claimed = tag,
            (_, tag) if tag == *claimed => return Err(io::Error::other(refusal)),
            _ => return Err(refusal),
        }
        Ok(())
    }
}
