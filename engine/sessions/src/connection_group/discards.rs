//! A connection's latest `Discard`, on its way to the writer.
//!
//! It has no receipt. If it is lost, the next one covers it, or else a request soon finds no room and
//! is sent again. So it goes with every repeat.

use super::requests::Worth;
use worldkeep_protocol::{CloseReason, Discard, Welcome};
use worldkeep_schema::limits::REQUESTS_IN_FLIGHT_MAX;

pub(super) struct Discards {
    /// No later outcome has been discarded, on any connection.
    pub through: u64,
    latest: Option<Box<Discard>>,
    /// It waits for a request, so that a client cannot add more records than it makes calls.
    pub is_unsent: bool,
}

impl Discards {
    pub fn new(welcome: &Welcome) -> Self {
        Discards {
            through: welcome.gaps.last().map_or(0, |gap| gap.last),
            latest: None,
            is_unsent: false,
        }
    }

    pub fn accept(&mut self, discard: Discard, settled: u64) -> Result<Worth, CloseReason> {
        let Discard { through, except } = &discard;
        if *through > settled {
            let problem = format!("request {through} was discarded before it had an outcome");
            return Err(CloseReason::Malformed(problem));
        }
        if except.len() as u64 > REQUESTS_IN_FLIGHT_MAX || !except.is_sorted() {
            return Err(CloseReason::Malformed(format!(
                "a Discard may spare {REQUESTS_IN_FLIGHT_MAX} outcomes at most, in ascending order"
            )));
        }
        self.through = self.through.max(*through);
        self.latest = Some(Box::new(discard));
        Ok(match std::mem::replace(&mut self.is_unsent, true) {
            true => Worth::Nothing,
            false => Worth::Something,
        })
    }

    pub fn take_for_sending(&mut self, acknowledged: u64) -> Option<Discard> {
        self.is_unsent = false;
        self.latest.take_if(|it| it.through <= acknowledged);
        self.latest.as_deref().cloned()
    }
}
