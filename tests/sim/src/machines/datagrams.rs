//! The real datagram paths at both ends of a client's connection, and the link between them. It
//! loses, repeats and reorders, and the client's address may change.

use worldkeep_schema::Moment;
use worldkeep_transport::datagram::{Carriers, Keys, Path, PathId};

use super::sockets::{Downward, Link, Upward};
use crate::agenda::{Agenda, millis};

pub(crate) type Address = u32;

#[derive(Default)]
pub(crate) struct DatagramLink {
    /// Each of loss, repetition and delay hits one datagram in this many. Zero for none.
    pub odds: u32,
    /// Until when nothing passes to the node, and to the client.
    pub blocked_until: [Moment; 2],
    pub client_address: Address,
}

/// One end of a connection. Without a path it is a bare WebSocket.
pub(crate) struct End {
    is_client: bool,
    path: Option<Box<Path<Address>>>,
}

impl End {
    pub fn new(is_client: bool) -> Self {
        End {
            is_client,
            path: None,
        }
    }

    /// The WebSocket has opened. `now` is by this end's clock, here and below.
    pub fn open(&mut self, now: Moment, link: &Link) {
        let key = |byte| {
            let mut key = [byte; 32];
            key[..8].copy_from_slice(&(link.number as u64).to_le_bytes());
            key
        };
        let keys = Keys {
            path: PathId([0; 4]),
            to_node: key(1),
            to_client: key(2),
        };
        self.path = link.datagrams.as_ref().map(|_| match self.is_client {
            true => Box::new(Path::to_node(now, &keys, 0)),
            false => Box::new(Path::to_client(now, &keys, key(3))),
        });
    }

    pub fn send(&mut self, now: Moment, message: &[u8], link: &mut Link, agenda: &mut Agenda) {
        let mut output = Output::new(self.is_client, link, agenda);
        match &mut self.path {
            Some(path) => path.send(now, message, &mut output),
            None => output.send_reliably(&[], message),
        }
    }

    /// Returns the messages that these bytes complete. Only a datagram has a source.
    pub fn receive(
        &mut self,
        now: Moment,
        source: Option<Address>,
        mut bytes: Vec<u8>,
        agenda: &mut Agenda,
    ) -> Vec<Vec<u8>> {
        let Some(path) = &mut self.path else {
            // A datagram may overtake the news that its connection is open.
            return source.map_or(vec![bytes], |_| Vec::new());
        };
        let mut messages = Vec::new();
        let mut deliver = |message: &[u8]| messages.push(message.to_vec());
        let taken = match source {
            Some(from) => (path.receive_datagram(now, from, &mut bytes, &mut deliver)).map(drop),
            None => path.receive_reliable(now, &bytes, &mut deliver),
        };
        taken.expect("both ends are honest");
        let what = match source {
            Some(0) => "messages by datagram",
            Some(_) => "messages by datagram from a new address",
            None if path.uses_datagrams() => return messages,
            None => "messages by the WebSocket in place of datagrams",
        };
        agenda.tally.add_many(what, messages.len() as u64);
        messages
    }

    /// Does what is due, and returns when there is more.
    pub fn poll(&mut self, now: Moment, link: &mut Link, agenda: &mut Agenda) -> Option<Moment> {
        let path = self.path.as_mut()?;
        if path.next_wake(true)? <= now {
            path.poll(now, true, &mut Output::new(self.is_client, link, agenda));
        }
        path.next_wake(true)
    }

    /// Call it before this end closes its WebSocket.
    pub fn finish(&mut self, now: Moment, link: &mut Link, agenda: &mut Agenda) {
        if let Some(mut path) = self.path.take() {
            path.finish(now, &mut Output::new(self.is_client, link, agenda));
        }
    }

    pub fn has_websocket_died(&self) -> bool {
        self.path.as_deref().is_some_and(Path::has_websocket_died)
    }
}

struct Output<'a> {
    is_client: bool,
    link: &'a mut Link,
    agenda: &'a mut Agenda,
    buffer: Vec<u8>,
}

impl<'a> Output<'a> {
    fn new(is_client: bool, link: &'a mut Link, agenda: &'a mut Agenda) -> Self {
        Output {
            is_client,
            link,
            agenda,
            buffer: Vec::new(),
        }
    }
}

impl Carriers<Address> for Output<'_> {
    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    fn send_datagram(&mut self, to: Address) {
        let (link, agenda) = (&*self.link, &mut *self.agenda);
        let datagrams = link.datagrams.as_ref().expect("a path has a link");
        let (odds, from) = (datagrams.odds, datagrams.client_address);
        let is_blocked = agenda.now < datagrams.blocked_until[usize::from(!self.is_client)];
        if link.is_silent || is_blocked || !self.is_client && to != from {
            return;
        }
        let (soon, late) = (link.delay_max, link.delay_max + millis(400));
        let delays = match (odds > 0).then(|| agenda.random.u32(..odds)) {
            Some(0) => &[][..],
            Some(1) => &[soon, late],
            Some(2) => &[late],
            _ => &[soon],
        };
        for &delay in delays {
            let event = match self.is_client {
                true => link.up(Upward::Bytes(Some(from), self.buffer.clone())),
                false => link.down(Downward::Bytes(Some(0), self.buffer.clone())),
            };
            agenda.within(delay, event);
        }
    }

    fn send_reliably(&mut self, header: &[u8], body: &[u8]) {
        let bytes = [header, body].concat();
        match self.is_client {
            true => self.link.send_up(Upward::Bytes(None, bytes), self.agenda),
            false => self.link.write_down(bytes, self.agenda),
        }
    }
}
