//! Carries the datagrams of a link between nodes, late enough that the nodes take the link for a long
//! one and send the log by them. It loses some, and repeats and reorders others.

use super::relay::{Cuts, Direction};
use anyhow::Result;
use std::collections::{HashMap, HashSet};
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

const DELAY: Duration = Duration::from_millis(8);
/// So many in a hundred are lost. As many come after the next one, and as many come then again.
const PERCENT: u8 = 2;
const PATH_ID_BYTES: usize = 4;
const POLL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct LongLinks {
    blocked: Mutex<HashSet<Direction>>,
}

impl LongLinks {
    /// Loses all datagrams in this direction, while TCP still passes.
    pub fn block(&self, from: usize, to: usize) {
        self.blocked.lock().unwrap().insert((from, to));
    }

    pub fn heal(&self) {
        self.blocked.lock().unwrap().clear();
    }
}

/// Passes datagrams between `target` and whoever else sends to `address`, until `cuts` is gone.
pub fn carry(
    address: SocketAddr,
    target: SocketAddr,
    (from, to): Direction,
    links: &Arc<LongLinks>,
    cuts: &Weak<Cuts>,
) -> Result<()> {
    let socket = UdpSocket::bind(address)?;
    socket.set_read_timeout(Some(POLL))?;
    let (sender, links, cuts) = (socket.try_clone()?, links.clone(), cuts.clone());
    let (hold, held) = mpsc::channel();
    spawn(move || {
        // A backup dials the same address as the node whose file it has.
        let (mut buffer, mut callers) = ([0; 2048], HashMap::new());
        while let Some(cuts) = cuts.upgrade() {
            let Ok((length, source)) = socket.recv_from(&mut buffer) else {
                continue;
            };
            let caller = *(callers.entry(buffer[..PATH_ID_BYTES].to_vec())).or_insert(source);
            let (direction, destination) = if source == target {
                ((to, from), caller)
            } else {
                ((from, to), target)
            };
            let sets = [&*cuts, &links.blocked];
            if !(sets.iter()).any(|set| set.lock().unwrap().contains(&direction)) {
                _ = hold.send((
                    Instant::now() + DELAY,
                    buffer[..length].to_vec(),
                    destination,
                ));
            }
        }
    });
    spawn(move || {
        let mut straggler = None::<(Vec<u8>, SocketAddr)>;
        for (due, datagram, destination) in held {
            sleep(due.saturating_duration_since(Instant::now()));
            let (is_sent, is_late) = match fastrand::u8(..100) / PERCENT {
                0 => (false, false),
                1 => (false, true),
                2 => (true, true),
                _ => (true, false),
            };
            if is_sent {
                _ = sender.send_to(&datagram, destination);
            }
            let next = is_late.then_some((datagram, destination));
            if let Some((datagram, destination)) = std::mem::replace(&mut straggler, next) {
                _ = sender.send_to(&datagram, destination);
            }
        }
    });
    Ok(())
}
