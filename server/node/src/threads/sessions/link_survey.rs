//! Records some clients' round trips and loss each second, so that no packet pays for it.

use worldkeep_metrics::Metrics;
use worldkeep_net::Wire;

use super::datagrams::ClientPath;

/// For each thread. One on its WebSocket takes a system call.
const CLIENTS_AT_ONCE: usize = 64;

/// Goes round the sockets.
#[derive(Default)]
pub(super) struct LinkSurvey {
    next_key: usize,
}

impl LinkSurvey {
    /// `client` looks up the keys below `keys`.
    pub fn record<'a>(
        &mut self,
        metrics: &Metrics,
        keys: usize,
        client: impl Fn(usize) -> Option<(&'a Wire, Option<&'a ClientPath>)>,
    ) {
        let keys = (self.next_key..keys).chain(0..self.next_key);
        let clients = keys.filter_map(|key| Some((key, client(key)?)));
        for (key, (wire, client)) in clients.take(CLIENTS_AT_ONCE) {
            self.next_key = key + 1;
            let path = client.map(|it| &it.path).filter(|it| it.uses_datagrams());
            let by_datagram = path.and_then(|path| path.round_trip_and_loss());
            if let Some((round_trip, loss)) = by_datagram.or_else(|| wire.round_trip_and_loss()) {
                (metrics.client_round_trip_seconds).observe(round_trip.as_secs_f64());
                metrics.client_loss_ratio.observe(loss.into());
            }
        }
    }
}
