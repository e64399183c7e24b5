//! An archive in a store of objects, such as S3. Each file is one request, so no upload is ever left
//! unfinished, and conditional writes of the manifest and its copy keep a second writer out.

use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;

use super::store::if_present;
use super::{MANIFEST, MANIFEST_COPY, Store, StoreError, StoreResult};

/// Begins the name of the object with which a writer tests the store.
const PROBE: &str = "probe-";
/// A late request of its own, or another writer's deletion, may spoil one.
const TRIES_OF_A_TEST: u32 = 3;
const NO_TAG: &str = "\"00000000000000000000000000000000\"";
const UNFIT: &str = "this store does not honour conditional writes, which an archive needs to keep a second writer out";

#[derive(Clone, Copy)]
enum Test {
    OwnTag,
    OtherTag,
    Absence,
}

/// Each with what it means to fail it.
const TESTS: &[(Test, &str)] = &[
    (
        Test::OwnTag,
        "it refused an If-Match that had the object's entity tag",
    ),
    (
        Test::OtherTag,
        "it took an If-Match that had another entity tag",
    ),
    (
        Test::Absence,
        "it took an If-None-Match although the object exists",
    ),
];

/// What must be there for a write to take effect.
#[derive(Clone, Copy, Debug)]
pub enum Over<'a> {
    Anything,
    Nothing,
    /// The object with this entity tag.
    Tag(&'a str),
}

/// Each method is one request.
pub trait Objects: Send + Sync {
    fn list(&self) -> StoreResult<Vec<String>>;

    /// Gives fewer bytes, or none, if the object is shorter.
    fn get_range(&self, name: &str, range: Range<u64>) -> StoreResult<Bytes>;

    /// With its entity tag.
    fn get(&self, name: &str) -> StoreResult<(Bytes, String)>;

    /// Returns the new entity tag. It is a conflict if something else is there than `over` says.
    fn put(&self, name: &str, bytes: &Bytes, over: Over<'_>) -> StoreResult<String>;

    /// A missing object is no error.
    fn delete(&self, name: &str) -> StoreResult<()>;
}

pub struct Bucket<O> {
    objects: O,
    probe: String,
    untried: Mutex<&'static [(Test, &'static str)]>,
    /// The entity tag of the manifest that it is to replace, if there is one.
    claimed: Mutex<Option<String>>,
    /// That of the manifest's copy, as it was last seen.
    copy_tag: Mutex<Option<String>>,
    /// The manifest that it has stored last.
    stored: Mutex<Bytes>,
}

impl<O: Objects> Bucket<O> {
    /// `random` tells its test of the store from another writer's.
    pub fn new(objects: O, random: u64) -> Self {
        Bucket {
            objects,
            probe: format!("{PROBE}{random:016x}"),
            untried: Mutex::new(TESTS),
            claimed: Mutex::default(),
            copy_tag: Mutex::default(),
            stored: Mutex::default(),
        }
    }

    /// Writes only over the object with that `tag`, or where there is none. Returns whether it did.
    fn put_over(&self, name: &str, tag: &mut Option<String>, bytes: &Bytes) -> StoreResult<bool> {
        let over = tag.as_deref().map_or(Over::Nothing, Over::Tag);
        match self.objects.put(name, bytes, over) {
            Err(StoreError::Conflict) => return Ok(false),
            stored => *tag = Some(stored?),
        }
        Ok(true)
    }

    fn get(&self, name: &str) -> StoreResult<(Option<Bytes>, Option<String>)> {
        Ok(if_present(self.objects.get(name))?.unzip())
    }

    /// Whether the store treats a write with this condition as it should.
    fn passes(&self, test: Test) -> StoreResult<bool> {
        let bytes = Bytes::from_static(b"A test of conditional writes. It may be deleted.\n");
        for _ in 0..TRIES_OF_A_TEST {
            let own = self.objects.put(&self.probe, &bytes, Over::Anything)?;
            let mut tag = match test {
                Test::OwnTag => Some(own),
                Test::OtherTag => Some(NO_TAG.into()),
                Test::Absence => None,
            };
            if self.put_over(&self.probe, &mut tag, &bytes)? == matches!(test, Test::OwnTag) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// A killed writer may have left one behind.
pub(super) fn is_probe(name: &str) -> bool {
    let random = name.strip_prefix(PROBE);
    random.is_some_and(|it| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit()))
}

fn still_at_work() -> StoreError {
    StoreError::Passing(
        "the store has refused a conditional write, though nothing has changed".into(),
    )
}

impl<O: Objects> Store for Bucket<O> {
    fn prepare(&self) -> StoreResult<()> {
        let mut untried = self.untried.lock().expect("no holder panics");
        let mut result = Ok(());
        while let [(test, fault), rest @ ..] = *untried {
            if !self.passes(*test)? {
                result = Err(StoreError::Refused(format!("{UNFIT}: {fault}")));
                break;
            }
            *untried = rest;
        }
        match self.objects.delete(&self.probe) {
            // Until something is to be deleted, a key may do without that right.
            Ok(()) | Err(StoreError::Refused(_)) => result,
            Err(error) => Err(error),
        }
    }

    fn list(&self) -> StoreResult<Vec<String>> {
        let mut names = self.objects.list()?;
        names.retain(|name| *name != self.probe);
        Ok(names)
    }

    fn read(&self, name: &str, range: Range<u64>) -> StoreResult<Bytes> {
        self.objects.get_range(name, range)
    }

    fn read_whole(&self, name: &str) -> StoreResult<Bytes> {
        Ok(self.objects.get(name)?.0)
    }

    fn write(&self, name: &str, bytes: &Bytes) -> StoreResult<()> {
        self.objects.put(name, bytes, Over::Anything).map(drop)
    }

    fn delete(&self, name: &str) -> StoreResult<()> {
        self.objects.delete(name)
    }

    fn claim_manifest(&self) -> StoreResult<Bytes> {
        let (bytes, tag) = self.get(MANIFEST)?;
        *self.claimed.lock().expect("no holder panics") = tag;
        bytes.ok_or(StoreError::Absent)
    }

    fn replace_manifest(&self, bytes: &Bytes) -> StoreResult<()> {
        let mut claimed = self.claimed.lock().expect("no holder panics");
        let mut stored = self.stored.lock().expect("no holder panics");
        while !self.put_over(MANIFEST, &mut claimed, bytes)? {
            // An earlier try, whose answer was lost, may be what has replaced it or is still at work.
            match self.get(MANIFEST)? {
                (_, tag) if tag == *claimed => return Err(still_at_work()),
                (Some(found), tag) if found == bytes => {
                    *claimed = tag;
                    break;
                }
                // Somebody has deleted it, and the copy shows that no other writer has been here.
                (None, _) if self.get(MANIFEST_COPY)?.0.as_ref() == Some(&stored) => {
                    *claimed = None
                }
                _ => return Err(StoreError::Conflict),
            }
        }
        *stored = bytes.clone();
        Ok(())
    }

    /// A writer that has been replaced must not put an older copy over its successor's. So it replaces
    /// only a copy that it saw while the manifest was still its own.
    fn replace_manifest_copy(&self, bytes: &Bytes) -> StoreResult<()> {
        let mut tag = self.copy_tag.lock().expect("no holder panics");
        while !self.put_over(MANIFEST_COPY, &mut tag, bytes)? {
            let (copy, seen) = self.get(MANIFEST_COPY)?;
            if copy.as_ref() == Some(bytes) {
                *tag = seen;
                break;
            }
            if self.get(MANIFEST)?.0.as_ref() != Some(bytes) {
                return Err(StoreError::Conflict);
            }
            if seen == *tag {
                return Err(still_at_work());
            }
            *tag = seen;
        }
        Ok(())
    }
}
