//! Tells apart requests of a stored module that have the same bytes, now that rows may share a `None`.
//!
//! `find` and `filter` are one request in it, and a job's own scan may look like that of its loop.
//! What the module does with an answer shows which it was. So the host gives the likelier answer,
//! and if that was wrong the call is undone and starts again. A `find` is then known by the place
//! in the module's code that it comes from, however often that runs.

use crate::fault::Fault;

/// How such a module's `find` panics if it gets several rows.
const MISTYPED: &str = "the host sent a value of another type";
/// Each takes up to the call's deadline.
const RESTARTS_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Doubts {
    /// The sites whose filters have proved to be finds.
    finds: Vec<u64>,
    /// Set for a filter that has met [`Fault::NeedsSite`]: a hash of the module's stack of calls.
    pub site: Option<u64>,
    /// Once a job has been seen to scan as its loop does: how many of those scans have proved its own.
    own_scans: Option<u32>,
    /// Of the first try, so that the next makes the same requests.
    pub seed: Option<[u8; 8]>,
    this_try: Try,
}

#[derive(Default)]
struct Try {
    /// The site of the last filter that got several rows.
    last_filter: Option<u64>,
    /// Set once a filter has got only two of too many rows, to see whether it is a find.
    overflow: Option<Fault>,
    scans: u32,
    /// How many rows have been given as if to the loop.
    rows: u32,
    /// A scan has been told that no row is left. Only the loop then ends the step.
    is_probing: bool,
    has_ended_step: bool,
    has_erred: bool,
}

pub(crate) enum ScanAnswer {
    NextOfPass,
    AsAsked,
    Nothing,
}

impl Doubts {
    /// For a filter by a unique value that several rows have. Returns whether it gets only one.
    pub fn is_find(&mut self) -> Result<bool, Fault> {
        if let Some(fault) = &self.this_try.overflow {
            return Err(fault.clone());
        }
        let site = self.site.take().ok_or(Fault::NeedsSite)?;
        self.this_try.last_filter = (!self.finds.contains(&site)).then_some(site);
        Ok(self.this_try.last_filter.is_none())
    }

    /// Unless the last filter proves to be a find, the entry ends with this fault.
    pub fn note_overflow(&mut self, fault: Fault) {
        self.this_try.overflow = Some(fault);
    }

    pub fn note_panic(&mut self, text: &str) {
        if let Some(last) = self.this_try.last_filter
            && text.ends_with(MISTYPED)
            && !self.this_try.is_probing
        {
            self.finds.push(last);
            self.this_try.has_erred = true;
        }
    }

    /// For a scan that asks for the row after the step's last, which other rows may be tied with.
    pub fn answer_scan(&mut self) -> ScanAnswer {
        self.this_try.scans += 1;
        match self.own_scans {
            None => ScanAnswer::NextOfPass,
            Some(own) if self.this_try.scans <= own => ScanAnswer::AsAsked,
            Some(_) => {
                self.this_try.is_probing = true;
                ScanAnswer::Nothing
            }
        }
    }

    /// Comes before each scan. The loop makes none after one that found nothing.
    pub fn check_scan(&self) -> Result<(), Fault> {
        match self.this_try.is_probing {
            true => Err(Fault::Restart),
            false => Ok(()),
        }
    }

    pub fn note_row(&mut self) {
        self.this_try.rows += 1;
    }

    /// Returns whether the step has ended only because the loop was told that no row is left.
    pub fn end_step(&mut self, visited: u32, is_last: bool) -> Result<bool, Fault> {
        let Try {
            scans,
            rows,
            is_probing,
            ..
        } = self.this_try;
        if scans > 0 && (visited != rows || (is_probing && !is_last)) {
            return Err(Fault::Restart);
        }
        self.this_try.has_ended_step = true;
        Ok(is_probing)
    }

    /// Returns why the entry must not stand, if so. `restarts` is whether it does so anyway.
    #[inline]
    pub fn end_try(&mut self, seed: [u8; 8], restarts: bool) -> Result<(), Fault> {
        let this_try = std::mem::take(&mut self.this_try);
        let doubts_scans = this_try.scans > 0
            && !this_try.has_ended_step
            && (self.own_scans.is_none() || this_try.is_probing);
        if doubts_scans {
            self.own_scans = Some(self.own_scans.map_or(0, |own| own + 1));
        }
        if !doubts_scans && !this_try.has_erred {
            return this_try.overflow.filter(|_| !restarts).map_or(Ok(()), Err);
        }
        if self.finds.len() + self.own_scans.unwrap_or(0) as usize > RESTARTS_MAX {
            *self = Doubts::default();
            let problem =
                "the call looks up `None` in too many places for a module this old; rebuild it";
            return Err(Fault::Other(problem.into()));
        }
        self.seed.get_or_insert(seed);
        Err(Fault::Restart)
    }
}
