//! Looks at a few clients' links at a time, so that no packet pays for it.

use std::time::Duration;

use worldkeep_metrics::Metrics;
use worldkeep_net::Wire;
use worldkeep_sessions::{LinkOwner, Votes};

use super::datagrams::ClientPath;

/// For each thread. One on its WebSocket takes a system call.
const CLIENTS_AT_ONCE: usize = 64;
/// The same for the middle queue, which is asked for this often.
const QUEUES_AT_ONCE: usize = 32;
/// So many links are looked at, to find those among few owners' many.
const LINKS_TRIED_MAX: usize = 8 * QUEUES_AT_ONCE;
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
        client: impl Fn(usize) -> Option<(Link<'a>, LinkOwner)>,
    ) -> Duration {
        let queue_of = |(wire, client): Link<'a>| match client.map(|it| &it.path) {
            Some(path) if path.uses_datagrams() => path.queue(),
            Some(path) if path.has_given_datagrams_up() => wire.queue_time().unwrap_or_default(),
            _ => Duration::ZERO,
        };
        middle(self.next_links(keys, client), queue_of)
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

/// Votes that are missing count as no queue.
fn middle<T>(
    links: impl Iterator<Item = (T, LinkOwner)>,
    queue_of: impl Fn(T) -> Duration,
) -> Duration {
    let (mut queues, mut votes) = ([Duration::ZERO; QUEUES_AT_ONCE], Votes::default());
    let links = (links.take(LINKS_TRIED_MAX)).filter(|it| votes.add(it.1, QUEUES_AT_ONCE));
    for (queue, (link, _)) in queues.iter_mut().zip(links) {
        *queue = queue_of(link);
    }
    *queues.select_nth_unstable(QUEUES_AT_ONCE / 2).1
}

#[test]
fn one_players_links_are_not_the_middle_one() {
    let links = std::iter::repeat_n((Duration::from_millis(300), LinkOwner::default()), 450);
    assert_eq!(middle(links, |queue| queue), Duration::ZERO);
}
