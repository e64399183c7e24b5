//! Memory that all of a node's connection groups lend to their largest readers.
//!
//! On a small node with many threads, one group's part is less than one snapshot may be. A floor for each
//! group would add up to more than the node has. When all is lent, the downloads that are furthest from
//! their ends give way, one trial at a time, to those that may be faster.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use worldkeep_schema::Moment;

/// A download's pace is known after this long.
const TRIAL: Duration = Duration::from_secs(3);
/// The pace is that of about this much of the past.
const REMEMBERED: Duration = Duration::from_secs(30);
/// A download that will end within this keeps its loan, and is worth waiting for.
const SOON: Duration = Duration::from_secs(10);

/// Its copies share the loans.
#[derive(Clone, Debug, Default)]
pub struct Loans(Arc<Mutex<Ledger>>);

#[derive(Debug, Default)]
struct Ledger {
    /// By their numbers. None is empty.
    debts: BTreeMap<u64, Debt>,
    bytes: usize,
    last_number: u64,
}

#[derive(Clone, Copy, Debug)]
struct Debt {
    bytes: usize,
    outlook: Outlook,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outlook {
    /// The loan is for live traffic, which has time limits of its own.
    Live,
    OnTrial,
    EndsIn(Duration),
}

/// Dropping it gives it back.
pub(super) struct Loan {
    loans: Loans,
    number: u64,
    /// Another group may have taken them since.
    bytes: usize,
    wanted_bytes: usize,
    download: Download,
}

/// What a client has asked for, and how fast it reads that.
#[derive(Default)]
struct Download {
    unsent_bytes: usize,
    noted_at: Moment,
    sent_bytes: usize,
    time: Duration,
}

impl Loans {
    pub(super) fn begin(&self) -> Loan {
        let mut ledger = self.ledger();
        ledger.last_number += 1;
        Loan {
            loans: self.clone(),
            number: ledger.last_number,
            bytes: 0,
            wanted_bytes: 0,
            download: Download::default(),
        }
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ledger {
    fn remove(&mut self, number: u64) -> usize {
        let bytes = self.debts.remove(&number).map_or(0, |it| it.bytes);
        self.bytes -= bytes;
        bytes
    }

    /// The loans that must end for the loan `own` to get `lacking` more bytes, if it may have them.
    fn to_recall(&self, (own, outlook): (u64, Outlook), mut lacking: usize) -> Option<Vec<u64>> {
        let kept_max = match outlook {
            Outlook::Live => return None,
            Outlook::OnTrial => SOON,
            Outlook::EndsIn(time) => time.saturating_mul(2),
        };
        let (mut long, mut awaited) = (Vec::new(), 0);
        for (&number, debt) in self.debts.iter().filter(|it| *it.0 != own) {
            match debt.outlook {
                Outlook::Live => {}
                Outlook::EndsIn(time) if time > SOON => long.push((time, number, debt.bytes)),
                Outlook::EndsIn(_) | Outlook::OnTrial => awaited += debt.bytes,
            }
        }
        // One that is on trial may prove the slowest. So a crowd of newcomers takes only from each other.
        if awaited >= lacking.max(1) {
            return None;
        }
        long.sort_unstable();
        let mut recalled = Vec::new();
        while lacking > 0 {
            // The first always goes on, so that some download ends.
            let (_, number, bytes) =
                (long.pop()).filter(|it| it.0 > kept_max && !long.is_empty())?;
            lacking = lacking.saturating_sub(bytes);
            recalled.push(number);
        }
        Some(recalled)
    }
}

impl Download {
    fn outlook(&self) -> Outlook {
        match self.unsent_bytes {
            0 => Outlook::Live,
            _ if self.time < TRIAL => Outlook::OnTrial,
            unsent => {
                let seconds = self.time.as_secs_f64() * unsent as f64 / self.sent_bytes as f64;
                Outlook::EndsIn(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
            }
        }
    }
}

impl Loan {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes how much of what its client asked for has yet to leave.
    pub fn note_download(&mut self, now: Moment, unsent_bytes: usize) {
        let it = &mut self.download;
        if it.unsent_bytes > 0 {
            it.sent_bytes += it.unsent_bytes.saturating_sub(unsent_bytes);
            it.time += now.since(it.noted_at);
        }
        if it.time > REMEMBERED {
            (it.sent_bytes, it.time) = (it.sent_bytes / 2, it.time / 2);
        }
        (it.unsent_bytes, it.noted_at) = (unsent_bytes, now);
    }

    /// It does not grow if that would take all loans together past `total_max`.
    pub fn resize(&mut self, bytes: usize, total_max: usize) {
        self.wanted_bytes = bytes;
        self.settle(total_max, false);
    }

    /// Gets what [`Loan::resize`] could not from slower downloads, if it may. Returns how much it has gained.
    /// Their groups find out at their next count.
    pub fn take_from_slower(&mut self, total_max: usize) -> usize {
        let before = self.bytes;
        self.settle(total_max, true);
        self.bytes.saturating_sub(before)
    }

    fn settle(&mut self, total_max: usize, may_recall: bool) {
        let (mut ledger, outlook) = (self.loans.ledger(), self.download.outlook());
        let had = ledger.remove(self.number);
        let lacking = (ledger.bytes + self.wanted_bytes).saturating_sub(total_max);
        let mut bytes = self.wanted_bytes;
        if lacking > 0 && bytes > had {
            match may_recall.then(|| ledger.to_recall((self.number, outlook), lacking)) {
                Some(Some(recalled)) => recalled.into_iter().for_each(|it| _ = ledger.remove(it)),
                _ => bytes = had,
            }
        }
        ledger.bytes += bytes;
        (ledger.debts).extend((bytes > 0).then_some((self.number, Debt { bytes, outlook })));
        self.bytes = bytes;
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.loans.ledger().remove(self.number);
    }
}
