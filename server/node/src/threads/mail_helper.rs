//! Spares a busy thread the waking of others.
//!
//! In a VM, waking a thread on an idle CPU takes its waker up to 60 µs, which is the time of thirty
//! calls. So a part that is mostly busy leaves its mail to a helper, which a timer wakes.
//! See journal/wake-ups.md.

use std::io;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::process::{self, Priority};

const HELPER_PERIOD: Duration = Duration::from_micros(200);
/// The helper goes to sleep once it has found no mail so many times in a row.
const EMPTY_PERIODS_MAX: u32 = 20;
const HELPER_STACK_BYTES: usize = 256 << 10;
/// A part is busy if it has worked for two thirds of the last of these. Its queue then delays mail for
/// longer than the helper does.
const USAGE_PERIOD: Duration = Duration::from_millis(10);

/// One thread's mail, which is delivered in order.
pub(super) struct MailHelper<M, Deliver> {
    shared: Arc<SharedMail<M, Deliver>>,
    call_helper: SyncSender<()>,
}

struct SharedMail<M, Deliver> {
    tray: Mutex<Tray<M>>,
    /// With the mail that it is given. Whoever delivers holds this throughout, so none overtakes.
    deliver: Mutex<(Deliver, Vec<M>)>,
}

struct Tray<M> {
    mail: Vec<M>,
    /// Whether the helper will look at it again without being called.
    is_watched: bool,
}

impl<M: Send + 'static, Deliver: FnMut(&mut Vec<M>) + Send + 'static> MailHelper<M, Deliver> {
    /// `deliver` must take all that it is given.
    pub fn new(name: String, priority: Priority, deliver: Deliver) -> io::Result<Self> {
        let shared = Arc::new(SharedMail {
            tray: Mutex::new(Tray {
                mail: Vec::new(),
                is_watched: false,
            }),
            deliver: Mutex::new((deliver, Vec::new())),
        });
        let (helpers, (call_helper, calls)) = (Arc::clone(&shared), mpsc::sync_channel(1));
        process::spawn_with_stack(name, priority, HELPER_STACK_BYTES, move || {
            calls.iter().for_each(|()| helpers.watch())
        })?;
        Ok(MailHelper {
            shared,
            call_helper,
        })
    }

    pub fn send(&self, mail: &mut Vec<M>, is_busy: bool) {
        // If the helper stands still, an idle thread may be waiting for the answer to what it left.
        if mail.is_empty() && (is_busy || lock(&self.shared.tray).mail.is_empty()) {
            return;
        }
        let mut tray = lock(&self.shared.tray);
        tray.mail.append(mail);
        let was_watched = tray.is_watched;
        tray.is_watched |= is_busy;
        drop(tray);
        match (is_busy, was_watched) {
            (true, true) => {}
            // A full channel means that a call is on its way.
            (true, false) => _ = self.call_helper.try_send(()),
            (false, _) => _ = self.shared.deliver(),
        }
    }
}

impl<M, Deliver: FnMut(&mut Vec<M>)> SharedMail<M, Deliver> {
    /// Returns whether there was any mail.
    fn deliver(&self) -> bool {
        let (deliver, mail) = &mut *lock(&self.deliver);
        std::mem::swap(mail, &mut lock(&self.tray).mail);
        (!mail.is_empty()).then(|| deliver(mail)).is_some()
    }

    fn watch(&self) {
        let mut empty_periods = 0;
        while empty_periods < EMPTY_PERIODS_MAX {
            empty_periods = if self.deliver() { 0 } else { empty_periods + 1 };
            std::thread::sleep(HELPER_PERIOD);
        }
        lock(&self.tray).is_watched = false;
        self.deliver();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// Whether a thread has lately been busy.
#[derive(Default)]
pub(super) struct Usage {
    since: Moment,
    rested: Duration,
    pub is_busy: bool,
}

impl Usage {
    pub fn note_rest(&mut self, start: Moment, end: Moment) {
        self.rested += end.since(start);
        let passed = end.since(self.since);
        if passed >= USAGE_PERIOD {
            self.is_busy = std::mem::take(&mut self.rested) < passed / 3;
            self.since = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Mail that was left in the tray for good would hang the test.
    #[test]
    fn all_mail_arrives_in_order_and_a_busy_thread_delivers_none() {
        let (sender, received) = mpsc::channel();
        let deliver = move |mail: &mut Vec<u32>| {
            let by = std::thread::current().id();
            mail.drain(..).for_each(|it| sender.send((it, by)).unwrap());
        };
        let helper = MailHelper::new("helper".into(), Priority::Normal, deliver).unwrap();
        for number in 0..20_000 {
            helper.send(&mut vec![number], number % 7 != 0);
        }
        assert!(received.iter().map(|it| it.0).take(20_000).eq(0..20_000));

        for periods in 0..2 * EMPTY_PERIODS_MAX {
            std::thread::sleep(HELPER_PERIOD * periods);
            helper.send(&mut vec![periods], true);
            let (number, by) = received.recv().unwrap();
            assert!(number == periods && by != std::thread::current().id());
        }
    }

    #[test]
    fn an_idle_thread_delivers_what_a_stuck_helper_has_left() {
        let (sender, received) = mpsc::channel();
        let deliver = move |mail: &mut Vec<u32>| sender.send(std::mem::take(mail)).unwrap();
        let helper = MailHelper::new("helper".into(), Priority::Normal, deliver).unwrap();
        // So the helper is never called.
        lock(&helper.shared.tray).is_watched = true;
        helper.send(&mut vec![7], true);
        helper.send(&mut Vec::new(), false);
        assert_eq!(received.try_recv(), Ok(vec![7]));
    }

    #[test]
    fn one_long_rest_ends_busyness() {
        let (mut usage, at) = (Usage::default(), |millis: u64| Moment(1000 * millis));
        let busy = [(4, 5), (9, 10), (11, 12), (13, 500)].map(|(start, end)| {
            usage.note_rest(at(start), at(end));
            usage.is_busy
        });
        assert_eq!(busy, [false, true, true, false]);
    }
}
