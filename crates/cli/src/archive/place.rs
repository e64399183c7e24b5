//! Where an archive lies.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use worldkeep_backup::archive::{Archive, Folder, MANIFEST_COPY, Store};

use crate::s3::{Object, S3Folder};
use crate::terminal::progress;

/// They compress, and read files side by side. Those in S3 mostly wait, however few the cores are.
const THREADS: usize = 16;
const PAUSE_MAX: Duration = Duration::from_secs(8);

fn s3_prefix(place: &Path) -> Option<&Path> {
    let url = place.to_str().filter(|it| it.starts_with("s3://"))?;
    url.strip_suffix('/').map(Path::new)
}

/// Anything else is a backup.
pub fn is_archive(place: &Path) -> bool {
    place.is_dir() || s3_prefix(place).is_some()
}

pub fn store(place: &Path) -> Result<Arc<dyn Store>> {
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
    let prefix = Object::named(prefix).context(FORM)?.context(FORM)?;
    Ok(Arc::new(S3Folder::new(prefix)))
}

pub fn open(place: &Path) -> Result<Archive> {
    Ok(Archive::open(store(place)?)?)
}

/// Waits out a full disk or an outage. Stopping would only add the time to load the world again.
pub struct Patient(pub Arc<dyn Store>);

fn until_done<T>(
    what: &str,
    name: &str,
    attempt: impl Fn() -> io::Result<T>,
    end: ErrorKind,
) -> io::Result<T> {
    let mut pause = Duration::from_millis(500);
    loop {
        match attempt() {
            Err(error) if error.kind() != end => progress(&format!(
                "warning: cannot {what} `{name}`, so the archive is falling behind: {error}"
            )),
            done => return done,
        }
        std::thread::sleep(pause);
        pause = PAUSE_MAX.min(2 * pause);
    }
}

impl Store for Patient {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        until_done(
            "read",
            name,
            || self.0.read(name, range.clone()),
            ErrorKind::NotFound,
        )
    }

    fn write(&self, name: &str, bytes: &Bytes) -> io::Result<()> {
        until_done(
            "write",
            name,
            || self.0.write(name, bytes),
            ErrorKind::NotFound,
        )
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        until_done("delete", name, || self.0.delete(name), ErrorKind::NotFound)
    }

    fn read_manifest(&self) -> io::Result<Option<Bytes>> {
        self.0.read_manifest()
    }

    fn read_manifest_copy(&self) -> io::Result<Option<Bytes>> {
        self.0.read_manifest_copy()
    }

    fn replace_manifest_copy(&self, bytes: &Bytes) -> io::Result<()> {
        let attempt = || self.0.replace_manifest_copy(bytes);
        until_done("write", MANIFEST_COPY, attempt, ErrorKind::AlreadyExists)
    }

    fn claim_manifest(&self) -> io::Result<Option<Bytes>> {
        self.0.claim_manifest()
    }

    fn replace_manifest(&self, bytes: &Bytes) -> io::Result<()> {
        until_done(
            "write",
            "manifest",
            || self.0.replace_manifest(bytes),
            ErrorKind::AlreadyExists,
        )
    }
}
