//! Shares of a node's memory, and the reservations that hold parts of them.
//!
//! Whatever grows with load keeps a [`Reservation`] beside its bytes, on whichever thread those are.
//! So a share counts them in mailboxes too, and no path can forget to give them back.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Its copies are the same share. By default it has no limit.
#[derive(Clone, Debug)]
pub struct Share(Arc<Counts>);

#[derive(Debug)]
struct Counts {
    held: AtomicUsize,
    max: AtomicUsize,
}

/// Gives its bytes back when it is dropped.
#[derive(Debug)]
#[must_use]
pub struct Reservation {
    share: Share,
    bytes: usize,
}

impl Default for Share {
    fn default() -> Self {
        Share::new(usize::MAX)
    }
}

impl Share {
    pub fn new(bytes_max: usize) -> Self {
        let (held, max) = (0.into(), bytes_max.into());
        Share(Arc::new(Counts { held, max }))
    }

    pub fn bytes_max(&self) -> usize {
        self.0.max.load(Relaxed)
    }

    /// What is reserved stays so.
    pub fn set_bytes_max(&self, bytes: usize) {
        self.0.max.store(bytes, Relaxed);
    }

    pub fn held_bytes(&self) -> usize {
        self.0.held.load(Relaxed)
    }

    pub fn free_bytes(&self) -> usize {
        self.bytes_max().saturating_sub(self.held_bytes())
    }

    /// Even past the limit. It is for bytes that were admitted before their number was known.
    pub fn reserve(&self, bytes: usize) -> Reservation {
        self.0.held.fetch_add(bytes, Relaxed);
        let share = self.clone();
        Reservation { share, bytes }
    }
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn share(&self) -> &Share {
        &self.share
    }

    /// As [`Share::reserve`].
    pub fn resize(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.share.0.held.fetch_add(change, Relaxed);
    }

    /// Returns whether that fits the share, as shrinking always does. If not, nothing changes.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        self.try_resize_leaving(bytes, 0)
    }

    /// The same for a use that must leave some of the share to others.
    #[must_use]
    pub fn try_resize_leaving(&mut self, bytes: usize, left_bytes: usize) -> bool {
        let Some(more @ 1..) = bytes.checked_sub(self.bytes) else {
            self.resize(bytes);
            return true;
        };
        let max = self.share.bytes_max().saturating_sub(left_bytes);
        let add = |held: usize| held.checked_add(more).filter(|&it| it <= max);
        let fits = (self.share.0.held.fetch_update(Relaxed, Relaxed, add)).is_ok();
        if fits {
            self.bytes = bytes;
        }
        fits
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[test]
fn a_share_holds_what_its_reservations_do_and_refuses_only_growth() {
    let share = Share::new(100);
    let (mut first, mut second) = (share.reserve(60), share.reserve(0));
    assert!(!second.try_resize(41) && !second.try_resize_leaving(40, 1));
    assert!(second.try_resize(40) && share.free_bytes() == 0);
    share.set_bytes_max(10);
    assert!(first.try_resize(50) && !first.try_resize(51));
    second.resize(70);
    assert_eq!(share.held_bytes(), 120);
    drop((first, second));
    assert_eq!(share.free_bytes(), 10);
}
