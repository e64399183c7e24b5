//! A filter's tests, which its copies share.
//!
//! Joins copy, hash and compare a filter for each row that they follow. None of that may take as long
//! as the filter's lists are.

use crate::Test;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroU64;
use std::ops::Deref;
use std::sync::Arc;

/// Up to this size, hashing the tests themselves is cheaper than a digest.
const HASHED_BYTES_MAX: usize = 512;

#[derive(Clone, Debug, Default, Eq)]
pub struct SharedTests {
    digest: Option<NonZeroU64>,
    /// `None` if there are none, as in most filters.
    tests: Option<Arc<[Test]>>,
}

impl FromIterator<Test> for SharedTests {
    fn from_iter<I: IntoIterator<Item = Test>>(tests: I) -> Self {
        let mut tests = tests.into_iter().peekable();
        if tests.peek().is_none() {
            return SharedTests::default();
        }
        let tests = Arc::<[Test]>::from_iter(tests);
        let is_long = tests.iter().map(Test::bytes).sum::<usize>() > HASHED_BYTES_MAX;
        SharedTests {
            digest: is_long.then(|| {
                let mut hasher = DefaultHasher::new();
                tests.hash(&mut hasher);
                NonZeroU64::MIN | hasher.finish()
            }),
            tests: Some(tests),
        }
    }
}

impl Deref for SharedTests {
    type Target = [Test];

    #[inline]
    fn deref(&self) -> &[Test] {
        self.tests.as_deref().unwrap_or_default()
    }
}

impl PartialEq for SharedTests {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(&**self, &**other) || self.digest == other.digest && **self == **other
    }
}

impl Hash for SharedTests {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self.digest {
            Some(digest) => digest.hash(state),
            None => (**self).hash(state),
        }
    }
}
