//! Looks at a few clients' links at a time, so that no packet pays for it.

use worldkeep_metrics::Metrics;
use worldkeep_net::Wire;

use super::datagrams::ClientPath;

/// For each thread. One on its WebSocket takes a system call.
const CLIENTS_AT_ONCE: usize = 64;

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

    fn next_links<T>(
        &mut self,
        keys: usize,
        client: impl Fn(usize) -> Option<T>,
    ) -> impl Iterator<Item = T> {
        let keys = (self.next_key..keys).chain(0..self.next_key);
        keys.filter_map(move |key| client(key).inspect(|_| self.next_key = key + 1))
    }
}
