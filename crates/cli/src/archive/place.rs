//! Where an archive lies.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use worldkeep_backup::archive::{Archive, Bucket, Folder, Store};

use crate::s3::{Object, S3Folder};

/// They compress, and read files side by side. Those in S3 mostly wait, however few the cores are.
const THREADS: usize = 16;

fn s3_prefix(place: &Path) -> Option<&Path> {
    let url = place.to_str().filter(|it| it.starts_with("s3://"))?;
    url.strip_suffix('/').map(Path::new)
}

/// Anything else is a backup.
pub fn is_archive(place: &Path) -> bool {
    place.is_dir() || s3_prefix(place).is_some()
}

/// It tries each step once.
pub fn store_for_writer(place: &Path) -> Result<Arc<dyn Store>> {
    store(place, Object::without_retries)
}

fn store(place: &Path, object: fn(&Path) -> Result<Option<Object>>) -> Result<Arc<dyn Store>> {
    // It has been made already if this is the second look at an archive.
    _ = rayon::ThreadPoolBuilder::new()
        .num_threads(THREADS)
        .build_global();
    const FORM: &str = "an archive in S3 is named as s3://BUCKET/PREFIX/, with that last slash";
    let Some(prefix) = s3_prefix(place) else {
        ensure!(!place.to_string_lossy().starts_with("s3://"), FORM);
        ensure!(!place.is_file(), "it is a file, and an archive is a folder");
        return Ok(Arc::new(Folder::new(place)));
    };
    let prefix = object(prefix).context(FORM)?.context(FORM)?;
    let random = u64::from_le_bytes(worldkeep_auth::random_bytes());
    Ok(Arc::new(Bucket::new(S3Folder(prefix), random)))
}

pub fn open(place: &Path) -> Result<Archive> {
    Ok(Archive::open(store(place, Object::named)?)?)
}
