//! Looks at a few clients' links at a time, so that no packet pays for it.

use std::time::Duration;

use worldkeep_metrics::Metrics;
use worldkeep_net::Wire;

use super::datagrams::ClientPath;

/// For each thread. One on its WebSocket takes a system call.
const CLIENTS_AT_ONCE: usize = 64;
/// The same for the middle queue, which is asked for this often.
const QUEUES_AT_ONCE: usize = 32;
pub(super) const QUEUE_PERIOD: Duration = Duration::from_millis(100);

type Link<'a> = (&'a Wire, Option<&'a ClientPath>);

/// Goes round the sockets. Its methods take a function that looks up the keys below `keys`.
#[derive(Default)]
pub(super) struct LinkSurvey {
    next_key: usize,
}

impl LinkSurvey {
    pub fn record<'a>(
        &mut self,
        metrics: &Metrics,
        keys: usize,
        client: impl Fn(usize) -> Option<Link<'a>>,
    ) {
        for (wire, client) in self.next_links(keys, client).take(CLIENTS_AT_ONCE) {
            let path = client.map(|it| &it.path).filter(|it| it.uses_datagrams());
            let by_datagram = path.and_then(|path| path.round_trip_and_loss());
            if let Some((round_trip, loss)) = by_datagram.or_else(|| wire.round_trip_and_loss()) {
                (metrics.client_round_trip_seconds).observe(round_trip.as_secs_f64());
                metrics.client_loss_ratio.observe(loss.into());
            }
        }
    }

    /// The queue that the middle client's packets meet. One that never had datagrams counts as having
    /// none, since TCP's late acknowledgements can look like a queue for good.
    pub fn middle_queue<'a>(
        &mut self,
        keys: usize,
        client: impl Fn(usize) -> Option<Link<'a>>,
    ) -> Duration {
        let mut queues = [Duration::ZERO; QUEUES_AT_ONCE];
        for (queue, (wire, client)) in queues.iter_mut().zip(self.next_links(keys, client)) {
            *queue = match client.map(|it| &it.path) {
                Some(path) if path.uses_datagrams() => path.queue(),
                Some(path) if path.has_given_datagrams_up() => {
                    wire.queue_time().unwrap_or_default()
                }
                _ => Duration::ZERO,
            };
        }
        *queues.select_nth_unstable(QUEUES_AT_ONCE / 2).1
    }

    fn next_links<'a>(
        &mut self,
        keys: usize,
        client: impl Fn(usize) -> Option<Link<'a>>,
    ) -> impl Iterator<Item = Link<'a>> {
        let keys = (self.next_key..keys).chain(0..self.next_key);
        keys.filter_map(move |key| client(key).inspect(|_| self.next_key = key + 1))
    }
}
