//! Runs committed state, and the router part that follows it.
//!
//! The router is run by whoever delivers committed state's mail. At light load that is the committed
//! thread itself, so no other thread has to wake. Otherwise it is a helper. See journal/cell-tables.md.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use worldkeep_parts::{CommittedPart, Mail, MailOut, Part, RouterPart};
use worldkeep_schema::Moment;

use super::mail_helper::MailHelper;
use super::{MailSender, Router, spawn_resting};
use crate::clock;
use crate::process::{self, Priority};

/// Routing and waking the session threads get a thread once they take this share of the time, and
/// until they take half of that.
const OWN_THREAD_SHARE: u32 = 8;
const SHARE_PERIOD: Duration = Duration::from_millis(100);
/// With fewer, the thread would only take its time from another.
const OWN_THREAD_CORES_MIN: usize = 8;

pub(crate) fn spawn_committed(
    committed: CommittedPart,
    mut router_part: RouterPart,
    router: &Arc<Router>,
) -> io::Result<()> {
    let (mut mail_sender, mut routed) = (MailSender::new(router), MailOut::new());
    let (mut share, is_large) = (Share::default(), Arc::new(AtomicBool::new(false)));
    let (has_cores, was_large) = (
        process::cpu_count() >= OWN_THREAD_CORES_MIN,
        is_large.clone(),
    );
    let deliver = move |mail_out: &mut MailOut| {
        let start = clock::read();
        for mail in mail_out.drain(..) {
            match mail {
                Mail::Router(batch) => router_part.handle(start, batch, &mut routed),
                mail => routed.push(mail),
            }
        }
        mail_sender.deliver(&mut routed, None);
        is_large.store(share.is_large_with(start.now, clock::now()), Relaxed);
    };
    let helper = MailHelper::new("router".into(), Priority::High, deliver)?;
    let send = move |mail_out: &mut MailOut, is_busy: bool| {
        helper.send(mail_out, is_busy || has_cores && was_large.load(Relaxed))
    };
    let address = &router.committed;
    spawn_resting(
        "committed",
        Priority::High,
        committed,
        address,
        send,
        Duration::default,
    )
}

/// The part of the time that some work has lately taken.
#[derive(Default)]
struct Share {
    since: Moment,
    worked: Duration,
    is_large: bool,
}

impl Share {
    fn is_large_with(&mut self, start: Moment, end: Moment) -> bool {
        self.worked += end.since(start);
        let passed = end.since(self.since);
        if passed >= SHARE_PERIOD {
            let share = OWN_THREAD_SHARE << u32::from(self.is_large);
            self.is_large = std::mem::take(&mut self.worked) * share > passed;
            self.since = end;
        }
        self.is_large
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_that_has_become_large_must_fall_well_to_be_small_again() {
        let (mut share, mut end) = (Share::default(), 0);
        let large = [10, 15, 10, 5, 10].map(|percent| {
            end += 100_000;
            share.is_large_with(Moment(end - 1000 * percent), Moment(end))
        });
        assert_eq!(large, [false, true, true, false, false]);
    }
}
