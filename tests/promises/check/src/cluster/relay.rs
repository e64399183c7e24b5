//! Carries the links between nodes, so that any direction of any of them can be cut.
//!
//! A cut holds bytes back and closes nothing, as a dead cable does. What was held arrives late.
//! Datagrams pass only where the links are long, and a cut loses them.

use super::long_link::{self, LongLinks};
use super::ports;
use anyhow::Result;
use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, Weak};
use std::thread::{sleep, spawn};
use std::time::Duration;

const POLL: Duration = Duration::from_millis(10);

pub type Direction = (usize, usize);
pub type Cuts = Mutex<HashSet<Direction>>;

/// Its threads end when it is dropped.
pub struct Network {
    cuts: Arc<Cuts>,
    pub long_links: Option<Arc<LongLinks>>,
}

impl Network {
    pub fn new(has_long_links: bool) -> Self {
        Self {
            cuts: Arc::default(),
            long_links: has_long_links.then(Arc::default),
        }
    }

    pub fn cut(&self, from: usize, to: usize) {
        self.cuts.lock().unwrap().insert((from, to));
    }

    pub fn heal(&self) {
        self.cuts.lock().unwrap().clear();
        self.long_links.iter().for_each(|links| links.heal());
    }

    /// Gives the address at which node `from` should dial node `to`, which listens at `target`.
    pub fn relay(
        &self,
        host: Ipv4Addr,
        (from, to): Direction,
        target: SocketAddr,
    ) -> Result<SocketAddr> {
        let listener = ports::listen(host)?;
        listener.set_nonblocking(true)?;
        let (address, cuts) = (listener.local_addr()?, Arc::downgrade(&self.cuts));
        if let Some(links) = &self.long_links {
            long_link::carry(address, target, (from, to), links, &cuts)?;
        }
        spawn(move || {
            while cuts.strong_count() > 0 {
                match listener.accept() {
                    Ok((caller, _)) => drop(join(caller, target, (from, to), &cuts)),
                    Err(_) => sleep(POLL),
                }
            }
        });
        Ok(address)
    }
}

fn join(
    caller: TcpStream,
    target: SocketAddr,
    (from, to): Direction,
    cuts: &Weak<Cuts>,
) -> Result<()> {
    let callee = TcpStream::connect(target)?;
    for (source, sink, direction) in [
        (&caller, &callee, (from, to)),
        (&callee, &caller, (to, from)),
    ] {
        sink.set_nodelay(true)?;
        let (source, sink, cuts) = (source.try_clone()?, sink.try_clone()?, cuts.clone());
        spawn(move || pump(source, sink, direction, &cuts));
    }
    Ok(())
}

fn pump(mut source: TcpStream, mut sink: TcpStream, direction: Direction, cuts: &Weak<Cuts>) {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = source.read(&mut buffer).unwrap_or(0);
        while cuts
            .upgrade()
            .is_some_and(|cuts| cuts.lock().unwrap().contains(&direction))
        {
            sleep(POLL);
        }
        if length == 0 || sink.write_all(&buffer[..length]).is_err() {
            let _ = sink.shutdown(Shutdown::Both);
            return;
        }
    }
}
