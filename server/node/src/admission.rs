//! Counts connections: in all, by address, and by their memory.
//!
//! A few connections past a limit are still let in, to be told the reason and so that an
//! administrator can reach a full node. Only its request tells who a caller is, so they may wait
//! unread for the memory to be heard. Any more are dropped.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use worldkeep_budget::{Reservation, Share};
use worldkeep_net::FileUse;

use crate::connection_sizes::{CONNECTION_BYTES_MAX, WAITING_BYTES};

/// How far past the node's limit connections are let in to be refused. They count in the total, so
/// each can keep a player from a place that has come free.
const SPARE_CONNECTIONS: usize = 256;
const SPARE_BYTES: usize = 8 << 20;
/// For the first byte of a connection past a limit, and again for its headers.
pub(crate) const OVER_LIMIT_TIME_MAX: Duration = Duration::from_secs(2);
const WAIT_MAX: Duration = Duration::from_secs(10);
/// Those who wait form no line, since one address could hold that up for all.
const WAIT_PERIOD: Duration = Duration::from_millis(50);
const SPARE_PER_ADDRESS: usize = 16;
/// Fewer may be a studio's proxies, or its generators of load.
const MANY_ADDRESSES: usize = 16;

pub(crate) struct Admission {
    total_max: usize,
    per_address_max: usize,
    memory: Share,
    /// For those past a limit. It is apart, so that an administrator gets in however far the other has shrunk.
    spare_memory: Share,
    /// For those who wait for some of that.
    waiting_memory: Share,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    total: usize,
    by_address: HashMap<IpAddr, usize>,
    refused: u64,
}

/// One connection's place, which is free again when this is dropped.
pub(crate) struct AdmissionTicket {
    admission: Arc<Admission>,
    address: IpAddr,
    /// From the limits for one address.
    is_exempt: bool,
    /// The connection of the proxy by which this client came, which counts for it in the total.
    pub proxy: Option<Arc<AdmissionTicket>>,
    /// The limit that this connection is over, if it was only let in to hear that.
    pub over_limit: Option<Box<str>>,
}

impl Admission {
    pub fn new(total_max: usize, per_address_max: usize, memory: Share) -> Arc<Self> {
        Arc::new(Self {
            total_max,
            per_address_max,
            memory,
            spare_memory: Share::new(SPARE_BYTES),
            waiting_memory: Share::new(SPARE_BYTES / 2),
            counts: Mutex::default(),
        })
    }

    /// Those past a limit come on top of the clients' memory, so a small node keeps less room for them.
    pub fn fit_to(&self, node_bytes: usize) {
        (self.spare_memory).set_bytes_max((node_bytes / 32).clamp(SPARE_BYTES / 4, SPARE_BYTES));
        (self.waiting_memory).set_bytes_max(self.spare_memory.bytes_max() / 2);
    }

    /// As [`Admission::admit`], for a connection that takes one of the process's open files.
    pub fn admit_socket(
        self: &Arc<Self>,
        socket: &TcpStream,
        from: IpAddr,
    ) -> Option<AdmissionTicket> {
        let mut ticket = self.admit(from)?;
        if ticket.over_limit.is_none() && !FileUse::Client.may_keep(socket) {
            self.counts().refused += 1;
            ticket.over_limit =
                Some("this node takes no more connections, for want of open files".into());
        }
        FileUse::SpareClient.may_keep(socket).then_some(ticket)
    }

    pub fn admit(self: &Arc<Self>, from: IpAddr) -> Option<AdmissionTicket> {
        self.admit_behind(None, from)
    }

    pub fn admit_behind(
        self: &Arc<Self>,
        proxy: Option<Arc<AdmissionTicket>>,
        from: IpAddr,
    ) -> Option<AdmissionTicket> {
        let total_max = proxy.as_ref().map_or(self.total_max, |_| usize::MAX);
        let address = subscriber_of(from);
        let is_exempt = from.to_canonical().is_loopback();
        let address_max = if is_exempt {
            usize::MAX
        } else {
            self.per_address_max
        };
        let mut counts = self.counts();
        let from_address = counts.by_address.get(&address).copied().unwrap_or(0);
        let over_limit = if from_address >= address_max {
            Some(format!("this node takes {address_max} connections from one address").into())
        } else {
            (counts.total >= total_max)
                .then(|| format!("this node takes {total_max} connections").into())
        };
        counts.refused += u64::from(over_limit.is_some());
        if counts.total >= total_max.saturating_add(SPARE_CONNECTIONS)
            || from_address >= address_max.saturating_add(SPARE_PER_ADDRESS)
        {
            return None;
        }
        counts.total += usize::from(proxy.is_none());
        counts.by_address.insert(address, from_address + 1);
        Some(AdmissionTicket {
            admission: Arc::clone(self),
            address,
            is_exempt,
            over_limit: over_limit.or_else(|| proxy.as_ref()?.over_limit.clone()),
            proxy,
        })
    }

    /// The part of the node's connections that is taken.
    pub fn fullness(&self) -> f32 {
        let most = (self.total_max as u64).min(FileUse::Client.files_max());
        let of_memory = self.memory.held_bytes() as f32 / self.memory.bytes_max() as f32;
        (self.counts().total as f32 / most.max(1) as f32).max(of_memory)
    }

    pub fn refused(&self) -> u64 {
        self.counts().refused
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().expect("a panic ends the process")
    }
}

impl AdmissionTicket {
    /// Without room for so many bytes, the connection is over a limit.
    pub fn reserve(&mut self, bytes: usize) -> Option<Reservation> {
        if self.over_limit.is_some() {
            return None;
        }
        let memory = self.reserve_in(&self.admission.memory, bytes);
        if memory.is_none() {
            self.admission.counts().refused += 1;
            self.over_limit =
                Some("this node takes no more connections, for want of memory".into());
        }
        memory
    }

    /// For a connection that is over a limit. It takes no room until it `has_spoken`. `None` if it must be dropped unread.
    pub async fn wait_for_spare(
        &self,
        bytes: usize,
        has_spoken: impl Future,
    ) -> Option<Reservation> {
        let _waiting = self.reserve_in(&self.admission.waiting_memory, WAITING_BYTES)?;
        timeout(OVER_LIMIT_TIME_MAX, has_spoken).await.ok()?;
        let end = Instant::now() + WAIT_MAX;
        loop {
            match self.reserve_in(&self.admission.spare_memory, bytes) {
                None if Instant::now() < end => sleep(WAIT_PERIOD).await,
                memory => return memory,
            }
        }
    }

    fn reserve_in(&self, share: &Share, bytes: usize) -> Option<Reservation> {
        let mut memory = share.reserve(0);
        self.try_resize(&mut memory, bytes).then_some(memory)
    }

    /// An address leaves as much to others as its own connections could take, up to half of the share.
    #[must_use]
    pub fn try_resize(&self, memory: &mut Reservation, bytes: usize) -> bool {
        let others = match self.is_exempt {
            true => 0,
            false => self.admission.counts().by_address[&self.address] - 1,
        };
        let left_bytes = (others * CONNECTION_BYTES_MAX).min(memory.share().bytes_max() / 2);
        memory.try_resize_leaving(bytes, left_bytes)
    }

    pub fn address_hash(&self) -> u32 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(self.address) as u32
    }

    /// Whether the node's clients come from many addresses.
    pub fn is_among_many_addresses(&self) -> bool {
        self.admission.counts().by_address.len() >= MANY_ADDRESSES
    }
}

impl Drop for AdmissionTicket {
    fn drop(&mut self) {
        let mut counts = self.admission.counts();
        counts.total -= usize::from(self.proxy.is_none());
        match counts.by_address.get_mut(&self.address) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = counts.by_address.remove(&self.address),
        }
    }
}

/// One IPv6 subscriber owns a whole /64.
fn subscriber_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit_all(
        admission: &Arc<Admission>,
        address: impl Fn(usize) -> String,
    ) -> Vec<AdmissionTicket> {
        (0..)
            .map_while(|number| admission.admit(address(number).parse().unwrap()))
            .collect()
    }

    fn served(tickets: &[AdmissionTicket]) -> usize {
        tickets
            .iter()
            .filter(|ticket| ticket.over_limit.is_none())
            .count()
    }

    /// As a connection does that has spoken, if it need not wait.
    fn reserve_at_once(ticket: &mut AdmissionTicket, bytes: usize) -> Option<Reservation> {
        let memory = ticket.reserve(bytes);
        memory.or_else(|| ticket.reserve_in(&ticket.admission.spare_memory, bytes))
    }

    #[test]
    fn a_connection_past_a_limit_waits_for_room_and_takes_none_while_it_is_silent() {
        let admission = Admission::new(0, 3, Share::default());
        let ticket = admission.admit([127, 0, 0, 1].into()).unwrap();
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().build().unwrap().block_on(async {
            let silent = ticket.wait_for_spare(1, std::future::pending::<()>());
            assert!(silent.await.is_none());
            let others = admission.spare_memory.reserve(SPARE_BYTES);
            let leave = async {
                sleep(3 * WAIT_PERIOD).await;
                drop(others);
            };
            let (memory, ()) = tokio::join!(ticket.wait_for_spare(1, async {}), leave);
            assert!(memory.is_some() && admission.waiting_memory.held_bytes() == 0);
        });
    }

    #[test]
    fn connections_past_the_memory_hear_why_however_far_it_has_shrunk() {
        let memory = Share::new(3 << 20);
        let admission = Admission::new(usize::MAX, 3, memory.clone());
        let connect = || {
            let mut ticket = admission.admit([127, 0, 0, 1].into())?;
            Some((
                reserve_at_once(&mut ticket, 1 << 20)?,
                ticket.over_limit.clone(),
            ))
        };
        let mut all = Vec::from_iter(std::iter::from_fn(connect));
        assert_eq!(all.iter().position(|it| it.1.is_some()), Some(3));
        assert_eq!(all.len(), 3 + (SPARE_BYTES >> 20));
        all.truncate(3);
        memory.set_bytes_max(1 << 20);
        assert!(connect().unwrap().1.unwrap().contains("memory"));
        all.clear();
        assert_eq!(connect().unwrap().1, None);
    }

    #[test]
    fn one_address_leaves_half_of_the_memory_and_of_the_spare() {
        let memory = Share::new(32 << 20);
        let admission = Admission::new(usize::MAX, 1000, memory.clone());
        let connect = |host: u8| {
            let mut ticket = admission.admit([192, 0, 2, host].into())?;
            Some((reserve_at_once(&mut ticket, 24 << 10)?, ticket))
        };
        let mut greedy = Vec::from_iter((0..500).filter_map(|_| connect(1)));
        for (memory, ticket) in &mut greedy {
            _ = ticket.try_resize(memory, CONNECTION_BYTES_MAX);
        }
        greedy.extend((0..500).filter_map(|_| connect(1)));
        assert!(memory.free_bytes() >= 16 << 20);
        assert!(admission.spare_memory.free_bytes() >= SPARE_BYTES / 2);
        // A few players behind one router can still have nearly the last of it.
        let _others = memory.reserve(memory.free_bytes() - (1 << 20));
        let household = [(); 5].map(|()| connect(2).unwrap());
        assert!(household.iter().all(|it| it.1.over_limit.is_none()));
    }

    #[test]
    fn one_subscriber_cannot_fill_the_node() {
        let admission = Admission::new(100, 3, Share::default());
        let greedy = admit_all(&admission, |number| format!("2001:db8::{number:x}"));
        assert_eq!((served(&greedy), greedy.len()), (3, 3 + SPARE_PER_ADDRESS));
        assert_eq!(served(&admit_all(&admission, |_| "192.0.2.1".into())), 3);
    }

    #[test]
    fn a_crowd_that_is_being_refused_leaves_most_places_to_players() {
        let admission = Admission::new(2000, 3, Share::default());
        let mut crowd = admit_all(&admission, |_| "127.0.0.1".into());
        crowd.retain(|it| it.over_limit.is_some());
        assert!(served(&admit_all(&admission, |_| "127.0.0.1".into())) > 1700);
    }

    #[test]
    fn loopback_meets_only_the_total_and_places_come_back() {
        let admission = Admission::new(100, 3, Share::default());
        for _ in 0..2 {
            let tickets = admit_all(&admission, |_| "127.0.0.1".into());
            assert_eq!(
                (served(&tickets), tickets.len()),
                (100, 100 + SPARE_CONNECTIONS)
            );
        }
        assert!(admission.counts().by_address.is_empty());
    }
}
