//! Memory that all of a node's connection groups lend to their largest readers.
//!
//! On a small node with many threads, one group's part is less than one snapshot may be. A floor for each
//! group would add up to more than the node has.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The bytes that are lent. Its copies share that count.
#[derive(Clone, Debug, Default)]
pub struct Loans(Arc<AtomicUsize>);

/// Dropping it gives it back.
pub(super) struct Loan {
    loans: Loans,
    bytes: usize,
}

impl Loans {
    pub(super) fn begin(&self) -> Loan {
        Loan {
            loans: self.clone(),
            bytes: 0,
        }
    }
}

impl Loan {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// It stays as it is if growing would take all loans together past `total_max`.
    pub fn resize(&mut self, bytes: usize, total_max: usize) {
        let resized = |total: usize| {
            Some(total - self.bytes + bytes).filter(|&it| it <= total_max.max(total))
        };
        if self.loans.0.fetch_update(Relaxed, Relaxed, resized).is_ok() {
            self.bytes = bytes;
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.resize(0, 0);
    }
}
