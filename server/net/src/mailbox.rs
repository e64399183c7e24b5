//! A queue from any thread to one thread.
//!
//! Mail from one sender stays in order. Sending makes a system call only if the receiver sleeps, and
//! only for the first message. The queue itself has no bound: each kind of mail has its own window.

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};
use rustix::event::{PollFd, PollFlags};

/// The token of the event that announces mail to a thread that waits on sockets.
pub const WAKE_TOKEN: Token = Token(usize::MAX);

/// One thread's incoming mail.
pub struct Mailbox<M> {
    state: Mutex<State<M>>,
    arrival: Condvar,
    /// Set if the receiver may also wait on sockets.
    waker: Option<Waker>,
}

struct State<M> {
    queue: Vec<M>,
    asleep: Option<Sleep>,
}

#[derive(Clone, Copy)]
enum Sleep {
    OnMail,
    OnSockets,
}

impl<M> Mailbox<M> {
    /// For a receiver that uses [`Mailbox::wait`].
    pub fn new() -> Arc<Self> {
        Self::with_waker(None)
    }

    /// For a receiver that uses [`Mailbox::wait_with_sockets`] on `poll`.
    pub fn for_poll(poll: &Poll) -> io::Result<Arc<Self>> {
        Ok(Self::with_waker(Some(Waker::new(
            poll.registry(),
            WAKE_TOKEN,
        )?)))
    }

    fn with_waker(waker: Option<Waker>) -> Arc<Self> {
        let state = Mutex::new(State {
            queue: Vec::new(),
            asleep: None,
        });
        Arc::new(Self {
            state,
            arrival: Condvar::new(),
            waker,
        })
    }

    /// Never blocks.
    pub fn send(&self, message: M) {
        self.send_all([message]);
    }

    /// The receiver gets all of `messages` in one turn.
    pub fn send_all(&self, messages: impl IntoIterator<Item = M>) {
        let mut state = self.lock();
        state.queue.extend(messages);
        let sleep = state.asleep.take();
        drop(state);
        match (sleep, &self.waker) {
            (Some(Sleep::OnSockets), Some(waker)) => waker.wake().expect("cannot wake a thread"),
            (Some(_), _) => self.arrival.notify_one(),
            (None, _) => {}
        }
    }

    /// Waits up to `timeout` for mail, and moves all of it into the empty `mail`.
    pub fn wait(&self, timeout: Option<Duration>, mail: &mut Vec<M>) {
        let mut state = self.lock();
        if state.queue.is_empty() && timeout != Some(Duration::ZERO) {
            state.asleep = Some(Sleep::OnMail);
            state = match timeout {
                Some(timeout) => self.arrival.wait_timeout(state, timeout).expect(POISONED).0,
                None => self.arrival.wait(state).expect(POISONED),
            };
        }
        state.take(mail);
    }

    /// Like [`Mailbox::wait`], but also ends when a socket is ready. `timeout` is rounded up to milliseconds.
    pub fn wait_with_sockets(
        &self,
        poll: &mut Poll,
        events: &mut Events,
        timeout: Option<Duration>,
        mail: &mut Vec<M>,
    ) {
        self.wait_in(timeout, mail, |timeout| poll.poll(events, timeout));
    }

    /// The same without the rounding, for one more system call.
    pub fn wait_exactly_with_sockets(
        &self,
        poll: &mut Poll,
        events: &mut Events,
        timeout: Duration,
        mail: &mut Vec<M>,
    ) {
        events.clear();
        self.wait_in(Some(timeout), mail, |timeout| {
            if let Some(timeout) = timeout.filter(|timeout| !timeout.is_zero()) {
                let sockets = PollFd::new(poll.registry(), PollFlags::IN);
                rustix::event::poll(&mut [sockets], timeout.try_into().ok().as_ref())?;
            }
            poll.poll(events, Some(Duration::ZERO))
        });
    }

    fn wait_in(
        &self,
        timeout: Option<Duration>,
        mail: &mut Vec<M>,
        sleep: impl FnOnce(Option<Duration>) -> io::Result<()>,
    ) {
        let mut state = self.lock();
        let timeout = if state.queue.is_empty() {
            timeout
        } else {
            Some(Duration::ZERO)
        };
        state.asleep = (timeout != Some(Duration::ZERO)).then_some(Sleep::OnSockets);
        drop(state);
        if let Err(error) = sleep(timeout) {
            assert!(
                error.kind() == io::ErrorKind::Interrupted,
                "cannot wait for sockets: {error}"
            );
        }
        self.lock().take(mail);
    }

    fn lock(&self) -> MutexGuard<'_, State<M>> {
        self.state.lock().expect(POISONED)
    }
}

const POISONED: &str = "a thread panicked while it held a mailbox";

impl<M> State<M> {
    fn take(&mut self, mail: &mut Vec<M>) {
        assert!(mail.is_empty(), "earlier mail was not handled");
        self.asleep = None;
        std::mem::swap(&mut self.queue, mail);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each side sleeps with no timeout between turns, so one lost wake-up hangs the test.
    #[test]
    fn no_wake_up_is_lost() {
        const ROUNDS: u32 = 5_000;
        let mut poll = Poll::new().unwrap();
        let (there, back) = (Mailbox::for_poll(&poll).unwrap(), Mailbox::new());
        let (mut mail, mut answers, mut events) =
            (Vec::new(), Vec::new(), Events::with_capacity(4));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while mail.pop().inspect(|&round| back.send(round)) != Some(ROUNDS) {
                    there.wait_with_sockets(&mut poll, &mut events, None, &mut mail);
                }
            });
            for round in 0..=ROUNDS {
                there.send(round);
                while answers.is_empty() {
                    back.wait(None, &mut answers);
                }
                assert_eq!(std::mem::take(&mut answers), [round]);
            }
        });
    }
}
