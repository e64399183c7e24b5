//! A peer's addresses, looked up apart from dialling. A name server may be slower than a handshake
//! is allowed to be, or down, so a link is dialled at the last addresses that it gave.

use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::{Notify, watch};

/// The least time between two questions about one name.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Lookup {
    latest: watch::Sender<Option<Result<Vec<SocketAddr>, String>>>,
    doubted: Notify,
    /// The address at which the peer last answered.
    last_good: Mutex<Option<SocketAddr>>,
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

    /// Gives each address an attempt of its own, since one may be silent, or lead to another node.
    /// The error is the last address's.
    pub async fn try_each<T, F>(&self, attempt: impl Fn(SocketAddr) -> F) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let last_good = || self.last_good.lock().expect("a panic ends the process");
        let (mut addresses, first) = (self.addresses().await?, *last_good());
        addresses.sort_by_key(|&address| Some(address) != first);
        let mut result = Err(io::Error::other("the name has no address"));
        for address in addresses {
            result = attempt(address).await;
            if result.is_ok() {
                *last_good() = Some(address);
                break;
            }
        }
        result
    }

    /// Waits only for the first answer.
    async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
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
    async fn a_silent_address_delays_only_the_first_dial() {
        let [silent, good] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let lookup = Lookup::default();
        lookup.latest.send_replace(Some(Ok(vec![silent, good])));
        for seconds in [2, 0] {
            let began = Instant::now();
            let reached = lookup.try_each(|address| async move {
                if address == silent {
                    sleep(Duration::from_secs(2)).await;
                    return Err(io::ErrorKind::TimedOut.into());
                }
                Ok(address)
            });
            assert_eq!(reached.await.unwrap(), good);
            assert_eq!(began.elapsed().as_secs(), seconds);
        }
    }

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
