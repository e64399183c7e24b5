//! Runs committed state, and the router part that follows it.
//!
//! The router is run by whoever delivers committed state's mail. At light load that is the committed
//! thread itself, so no other thread has to wake. Otherwise it is a helper. See journal/cell-tables.md.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use worldkeep_parts::{CommittedPart, Mail, MailOut, Part, RouterPart};
use worldkeep_schema::Moment;

use super::mail_helper::MailHelper;
use super::{MailSender, Router, spawn_resting};
use crate::clock;
use crate::process::{self, Priority};

/// Routing gets a thread once it takes this share of the time, and until it takes half of that. Waking the
/// session threads does not count: it is dearest at light load, when another thread would only add delay.
const OWN_THREAD_SHARE: u32 = 16;
const SHARE_PERIOD: Duration = Duration::from_millis(100);
/// It is far longer than a delivery takes.
const HELPER_PATIENCE: Duration = Duration::from_millis(500);
/// With fewer, the thread would only take its time from another.
const OWN_THREAD_CORES_MIN: usize = 8;

pub(crate) fn spawn_committed(
    committed: CommittedPart,
    mut router_part: RouterPart,
    router: &Arc<Router>,
) -> io::Result<()> {
    let (mut mail_sender, mut routed) = (MailSender::new(router), MailOut::new());
    let deliver = move |mail_out: &mut MailOut| {
        let start = clock::read();
        for mail in mail_out.drain(..) {
            match mail {
                Mail::Router(batch) => router_part.handle(start, batch, &mut routed),
                mail => routed.push(mail),
            }
        }
        let routing = clock::now().since(start.now);
        mail_sender.deliver(&mut routed, None);
        routing
    };
    let send = helped_while_costly(process::cpu_count() >= OWN_THREAD_CORES_MIN, deliver)?;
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

/// Returns what sends the mail of a thread that is busy or not. `deliver` returns the time that routing took.
///
/// Only deliveries keep the helper in use. If it stands still, the sender delivers again. That either
/// works, or stops the sender too, which the health check and the watchdog notice.
fn helped_while_costly<M: Send + 'static>(
    has_cores: bool,
    mut deliver: impl FnMut(&mut Vec<M>) -> Duration + Send + 'static,
) -> io::Result<impl FnMut(&mut Vec<M>, bool)> {
    let (mut share, helped_until) = (Share::default(), Arc::new(AtomicU64::new(0)));
    let renewed = Arc::clone(&helped_until);
    let deliver = move |mail: &mut Vec<M>| {
        let (routing, end) = (deliver(mail), clock::now());
        let is_costly = share.is_large_with(routing, end) && has_cores;
        renewed.store(u64::from(is_costly) * (end + HELPER_PATIENCE).0, Relaxed);
    };
    let helper = MailHelper::new("router".into(), Priority::High, deliver)?;
    Ok(move |mail: &mut Vec<M>, is_busy: bool| {
        helper.send(mail, is_busy || clock::now().0 < helped_until.load(Relaxed))
    })
}

/// The part of the time that some work has lately taken.
#[derive(Default)]
struct Share {
    since: Moment,
    worked: Duration,
    is_large: bool,
}

impl Share {
    fn is_large_with(&mut self, worked: Duration, end: Moment) -> bool {
        self.worked += worked;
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
    use std::sync::mpsc::{self, RecvTimeoutError};

    use super::*;

    #[test]
    fn a_sender_whose_helper_stands_still_stops_taking_turns() {
        let (thaw, frozen) = mpsc::channel::<()>();
        let deliver = move |mail: &mut Vec<()>| {
            mail.clear();
            match std::thread::current().name() {
                Some("router") => _ = frozen.recv(),
                _ => std::thread::sleep(SHARE_PERIOD),
            }
            SHARE_PERIOD
        };
        let mut send = helped_while_costly(true, deliver).unwrap();
        let (sign_of_life, signs) = mpsc::sync_channel(0);
        std::thread::spawn(move || {
            while sign_of_life.send(()).is_ok() {
                send(&mut vec![()], false);
                std::thread::sleep(SHARE_PERIOD);
            }
        });
        let has_stopped =
            |_| signs.recv_timeout(4 * HELPER_PATIENCE) == Err(RecvTimeoutError::Timeout);
        assert!((0..100).any(has_stopped), "it would pass for healthy");
        drop(thaw);
        signs.recv().unwrap();
    }

    #[test]
    fn a_share_that_has_become_large_must_fall_well_to_be_small_again() {
        let (mut share, mut end) = (Share::default(), 0);
        let large = [5, 8, 5, 2, 5].map(|percent| {
            end += 100_000;
            share.is_large_with(Duration::from_millis(percent), Moment(end))
        });
        assert_eq!(large, [false, true, true, false, false]);
    }
}
