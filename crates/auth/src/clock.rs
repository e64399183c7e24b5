//! The time by which tokens are judged and dated.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use worldkeep_schema::Timestamp;

type Source = Box<dyn Fn() -> RangeInclusive<Timestamp> + Send>;

/// The machine's wall clock, until it is [set](TokenClock::set). Its clones share their time.
#[derive(Clone, Default)]
pub struct TokenClock(Arc<Mutex<Option<Source>>>);

impl TokenClock {
    /// `source` gives the earliest and the latest that the time can be.
    pub fn set(&self, source: impl Fn() -> RangeInclusive<Timestamp> + Send + 'static) {
        *self.0.lock().expect("a panic ends the process") = Some(Box::new(source));
    }

    /// The earliest and the latest that the time can be.
    pub fn bounds(&self) -> RangeInclusive<Timestamp> {
        match &*self.0.lock().expect("a panic ends the process") {
            Some(source) => source(),
            None => {
                let wall = SystemTime::now().into();
                wall..=wall
            }
        }
    }

    /// The same in seconds since 1970, as tokens count.
    pub(crate) fn range(&self) -> [u64; 2] {
        <[_; 2]>::from(self.bounds().into_inner()).map(|time| time.since(Timestamp(0)).as_secs())
    }

    /// A token that is dated from this is good whichever time is right.
    pub(crate) fn latest(&self) -> u64 {
        self.range()[1]
    }
}
