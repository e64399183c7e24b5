//! A peer's addresses, looked up apart from dialling. A name server may be slower than a handshake
//! is allowed to be, or down, so a link is dialled at the last addresses that it gave.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::sync::{Notify, watch};

/// The least time between two questions about one name.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Lookup {
    latest: watch::Sender<Option<Result<Vec<SocketAddr>, String>>>,
    doubted: Notify,
}

impl Lookup {
    /// Asks once, and again whenever the answer is doubted.
    pub async fn keep_asking<F>(&self, ask: impl Fn() -> F)
    where
        F: Future<Output = io::Result<Vec<SocketAddr>>>,
    {
        loop {
            let answer = ask().await.map_err(|error| error.to_string());
            if answer.is_ok() || !matches!(*self.latest.borrow(), Some(Ok(_))) {
                self.latest.send_replace(Some(answer));
            }
            tokio::time::sleep(PAUSE).await;
            self.doubted.notified().await;
        }
    }

    /// Waits only for the first answer.
    pub async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let mut latest = self.latest.subscribe();
        let answer = latest.wait_for(Option::is_some).await;
        let answer = answer.expect("this holds the sender").clone();
        answer.expect("it was waited for").map_err(io::Error::other)
    }

    /// The peer was not reached, so it may have moved.
    pub fn doubt(&self) {
        self.doubted.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_or_failing_name_server_delays_only_the_first_dial() {
        let at = |port| vec![SocketAddr::from(([127, 0, 0, 1], port))];
        let answers =
            RefCell::new([Ok(at(1)), Err(io::Error::other("down")), Ok(at(2))].into_iter());
        let ask = || async {
            sleep(Duration::from_secs(5)).await;
            answers.borrow_mut().next().unwrap()
        };
        let lookup = Lookup::default();
        let dial = async {
            assert_eq!(lookup.addresses().await.unwrap(), at(1));
            for expected in [1, 2] {
                lookup.doubt();
                sleep(Duration::from_secs(1)).await;
                let asked_at = Instant::now();
                assert_eq!(lookup.addresses().await.unwrap(), at(1));
                assert_eq!(asked_at, Instant::now());
                sleep(Duration::from_secs(5)).await;
                assert_eq!(lookup.addresses().await.unwrap(), at(expected));
            }
        };
        tokio::select! {
            () = lookup.keep_asking(ask) => unreachable!(),
            () = dial => {}
        }
    }
}
