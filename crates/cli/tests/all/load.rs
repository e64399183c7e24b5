//! Players who keep buying from one till while a test does things to the cluster.
//!
//! Each purchase returns the till's count, so the counts must be 1, 2, 3 and so on, each once. That
//! fails if a call is lost, doubled, refused or left unknown.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use worldkeep_client::{Client, Config, Event, Pool, Reason, Status};
use worldkeep_schema::{Codec, Outcome, Value};

use crate::world::{PATIENCE, World, eventually};

pub const TILL: &str = "busy";
const PLAYERS: usize = 24;
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    confirmed: AtomicU64,
}

pub struct Load {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<Vec<u64>>>,
}

impl Load {
    /// Spreads the players over all nodes, and returns once they are buying.
    pub fn start(world: &World) -> Self {
        let count = world.cluster.node_count();
        Self::start_on(world, (0..PLAYERS).map(|player| player % count))
    }

    /// Takes each player's first node.
    pub fn start_on(world: &World, nodes: impl IntoIterator<Item = usize>) -> Self {
        let mut pool = Pool::new().unwrap();
        for (player, node) in nodes.into_iter().enumerate() {
            let mut config = Config::new(world.cluster.urls())
                .token(world.cluster.player_token(&format!("buyer {player}")));
            config.preferred_node = Some(node);
            let mut client = Client::new(config);
            client.subscribe("SELECT * FROM till").unwrap();
            pool.add(client, world.socket_options()).unwrap();
        }
        let shared = Arc::<Shared>::default();
        let for_thread = Arc::clone(&shared);
        let load = Self {
            shared,
            thread: Some(std::thread::spawn(move || play(pool, &for_thread))),
        };
        load.goes_on();
        load
    }

    pub fn confirmed(&self) -> u64 {
        self.shared.confirmed.load(Ordering::Relaxed)
    }

    /// Waits for a few more purchases from every player's worth.
    pub fn goes_on(&self) {
        let goal = self.confirmed() + 5 * PLAYERS as u64;
        eventually("more purchases", || {
            assert!(
                !self.thread.as_ref().unwrap().is_finished(),
                "the players have given up"
            );
            (self.confirmed() >= goal).then_some(())
        });
    }

    /// Checks every outcome and every cache, and the till on `node`.
    pub fn finish(mut self, world: &mut World, node: usize) {
        self.goes_on();
        self.shared.stop.store(true, Ordering::Relaxed);
        let mut counts = self.thread.take().unwrap().join().unwrap();
        counts.sort_unstable();
        assert!(
            counts.iter().copied().eq(1..=counts.len() as u64),
            "a purchase was lost or doubled"
        );
        world.cluster.wait_until_agreed().unwrap();
        assert_eq!(world.sales(node, TILL), counts.len() as u64);
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stop.store(true, Ordering::Relaxed);
    }
}

fn play(mut pool: Pool, shared: &Shared) -> Vec<u64> {
    let players: Vec<_> = pool.ids().collect();
    let (mut counts, mut called_at) = (Vec::new(), Instant::now());
    loop {
        let stopping = shared.stop.load(Ordering::Relaxed);
        if stopping
            && players
                .iter()
                .all(|&id| has_settled(pool.client(id), counts.len() as u64))
        {
            return counts;
        }
        assert!(
            called_at.elapsed() < PATIENCE,
            "a call or a cache never settled"
        );
        if !stopping && called_at.elapsed() >= PAUSE {
            called_at = Instant::now();
            for &id in &players {
                let client = pool.client_mut(id);
                if client.schema().is_some() && client.pending_calls() < 3 {
                    client.call_dynamic("buy", vec![TILL.into()]).unwrap();
                }
            }
        }
        pool.poll(PAUSE, |_, _, event| counts.extend(count_in(&event)))
            .unwrap();
        shared
            .confirmed
            .store(counts.len() as u64, Ordering::Relaxed);
    }
}

fn has_settled(client: &Client, sales: u64) -> bool {
    let cached = client
        .cache()
        .dynamic("till")
        .next()
        .and_then(|till| till.get("sales"));
    client.status() == Status::Live
        && client.pending_calls() == 0
        && cached == Some(Value::Unsigned(sales))
}

fn count_in(event: &Event<'_>) -> Option<u64> {
    match event {
        Event::Finished(finished) => match &finished.outcome {
            Some(Outcome::Committed { value, .. }) => Some(u64::from_bytes(value).unwrap()),
            other => panic!("a purchase ended as {other:?}"),
        },
        Event::Stopped(reason)
        | Event::Disconnected {
            reason: reason @ Reason::Protocol(_),
            ..
        } => panic!("a player was cut off: {reason}"),
        _ => None,
    }
}
