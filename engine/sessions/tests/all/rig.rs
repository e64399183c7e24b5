use crate::{armoury, game};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use worldkeep_logic::{Compiler, NativeCompiler, native_module};
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::*;
use worldkeep_schema::*;
use worldkeep_sessions::*;
use worldkeep_state::{ImageLoader, World};
use worldkeep_writer::{Effect, Writer, WriterConfig};

pub const WORLD: WorldId = WorldId([7; 16]);
pub const NOTES: &str = "SELECT * FROM note";

pub struct Rig {
    pub clock: Clock,
    pub group: ConnectionGroup,
    pub committed: CommittedState,
    pub router: worldkeep_sessions::BatchRouter,
    pub writer: Writer,
    wires: Wires,
    /// While false, inputs are lost, as in a failover.
    pub has_primary: bool,
    /// While set, durable records gather here, as for a node that is paused.
    pub unapplied: Option<Vec<u8>>,
    /// The size of each piece of inputs that the connection group has passed on.
    pub pieces: Vec<usize>,
    /// The nodes that the connection group wants the voters asked about.
    pub suspects: std::collections::BTreeSet<NodeId>,
}

/// One connection, as its client sees it. Numbered apart from ids, which are reused.
#[derive(Clone, Copy)]
pub struct Peer(usize);

#[derive(Default)]
pub struct Wire {
    pub frames: Vec<(Moment, Vec<u8>)>,
    pub stalled: bool,
    pub closed: bool,
    pub frame_gap: Duration,
    id: u32,
    sequence: u64,
}

#[derive(Default)]
struct Wires {
    all: Vec<Wire>,
    by_id: BTreeMap<ConnectionSlot, usize>,
    now: Moment,
}

/// All that a connection has received.
#[derive(Debug, Default)]
pub struct Heard {
    pub messages: Vec<ServerMessage>,
    pub transactions: Vec<Offset>,
    /// One for each transaction.
    pub times: Vec<Millis>,
    pub outcomes: Vec<Outcome>,
    /// The transactions that were marked as its own calls.
    pub own_transactions: Vec<Offset>,
    /// The answers to look-ups, each after the offset that had been announced.
    pub found: Vec<(Offset, Found)>,
    pub offset: Offset,
}

impl Heard {
    pub fn close_reason(&self) -> Option<&CloseReason> {
        match self.messages.last()? {
            ServerMessage::Close(reason) => Some(reason),
            _ => None,
        }
    }

    pub fn has_block(&self) -> bool {
        (self.messages.iter()).any(|it| matches!(it, ServerMessage::Block(..)))
    }

    pub fn welcome(&self) -> &Welcome {
        match &self.messages[0] {
            ServerMessage::Welcome(welcome) => welcome,
            other => panic!("{other:?} came first"),
        }
    }
}

impl Sockets for Wires {
    fn send(&mut self, connection: ConnectionSlot, frame: &[u8]) -> Sent {
        let wire = &mut self.all[self.by_id[&connection]];
        wire.frames.push((self.now, frame.to_vec()));
        if wire.stalled {
            Sent::Blocked
        } else {
            Sent::Done
        }
    }

    fn frame_gap(&self, connection: ConnectionSlot, _: Moment) -> Duration {
        self.all[self.by_id[&connection]].frame_gap
    }

    fn close(&mut self, connection: ConnectionSlot) {
        self.all[self.by_id.remove(&connection).unwrap()].closed = true;
    }
}

/// A token is a number, and 0 is the administrator.
struct Numbers;

impl Authenticator for Numbers {
    fn sign_in(&self, token: &str, _: Timestamp) -> Result<SignedIn, CloseReason> {
        let number: u128 = token
            .parse()
            .or(Err(CloseReason::Unauthenticated("no number".into())))?;
        let principal = Principal {
            identity: Identity(number.to_le_bytes()),
            admin: number == 0,
        };
        Ok(SignedIn {
            principal,
            new_token: None,
            grant: None,
            claims: Vec::new(),
        })
    }
}

pub fn hello(player: u32, queries: &[&str]) -> Hello {
    Hello {
        presence: player != 0,
        queries: (0..)
            .map(QueryId)
            .zip(queries.iter().map(|&text| text.into()))
            .collect(),
        has_new_queries: true,
        ..Hello::new(player.to_string())
    }
}

/// With queries that an earlier connection had, which are suspended if they cannot be served.
pub fn standing(player: u32, queries: &[&str]) -> Hello {
    Hello {
        has_new_queries: false,
        ..hello(player, queries)
    }
}

impl Rig {
    pub fn new(config: Config) -> Self {
        Rig::with_views(config, ViewsConfig::default())
    }

    pub fn with_views(config: Config, views: ViewsConfig) -> Self {
        let mut rig = Rig {
            clock: Clock::default(),
            group: ConnectionGroup::new(0, config.clone(), Arc::new(Numbers)),
            router: Default::default(),
            committed: CommittedState::new(config, views, 1),
            writer: Writer::new(WriterConfig {
                stopwatch: None,
                ..WriterConfig::default()
            }),
            wires: Wires::default(),
            has_primary: true,
            unapplied: None,
            pieces: Vec::new(),
            suspects: Default::default(),
        };
        rig.committed.load(WORLD, World::new());
        rig.committed.set_serving(true);
        rig.writer.lead(rig.clock, 1);
        rig.publish(native_module(&game::MODULE).to_vec());
        rig.pieces.clear();
        rig
    }

    pub fn publish(&mut self, module: Vec<u8>) {
        let admin = self.join(hello(0, &[]));
        self.request(admin, Action::Publish(replacing_game(module)));
        self.run_ms(5);
        let outcomes = &self.heard(admin).outcomes;
        assert!(
            matches!(outcomes[..], [Outcome::Committed { .. }]),
            "{outcomes:?}"
        );
        self.hang_up(admin);
    }

    /// Starts the node again from an image of the world. The writer is another node's, and goes on.
    pub fn restart_node(&mut self) {
        let open = Vec::from_iter(self.wires.by_id.values().copied());
        open.into_iter().for_each(|peer| self.hang_up(Peer(peer)));
        self.turn();
        let world = ImageLoader::load(self.committed.world_mut().unwrap().image()).unwrap();
        self.group = ConnectionGroup::new(0, Config::default(), Arc::new(Numbers));
        self.router = Default::default();
        self.committed = CommittedState::new(Config::default(), ViewsConfig::default(), 2);
        self.committed.load(WORLD, world);
        self.committed.set_serving(true);
    }

    pub fn finish_upgrade(&mut self) {
        let raise = worldkeep_state::Input::RaiseFormatLevel(worldkeep_schema::format_level_max());
        self.run_writer([raise.to_bytes().into()]);
        self.run_ms(3);
    }

    pub fn begin_term(&mut self, term: u64) {
        self.writer.lead(self.clock, term);
        self.run_ms(3);
    }

    pub fn connect(&mut self) -> Peer {
        let id = self.group.connected(self.clock.now);
        self.wires.by_id.insert(id, self.wires.all.len());
        self.wires.all.push(Wire {
            id: id.0,
            ..Wire::default()
        });
        Peer(self.wires.all.len() - 1)
    }

    pub fn join(&mut self, hello: Hello) -> Peer {
        let peer = self.connect();
        self.send(peer, &ClientMessage::Hello(hello));
        self.run_ms(3);
        peer
    }

    pub fn hang_up(&mut self, peer: Peer) {
        let id = ConnectionSlot(self.wire(peer).id);
        self.wires.by_id.remove(&id);
        self.group.disconnected(id);
    }

    pub fn wire(&mut self, peer: Peer) -> &mut Wire {
        &mut self.wires.all[peer.0]
    }

    pub fn unstall(&mut self, peer: Peer) {
        self.wire(peer).stalled = false;
        let id = ConnectionSlot(self.wire(peer).id);
        self.group.writable(id);
    }

    /// Its stalled socket writes some of its frame.
    pub fn take_some(&mut self, peer: Peer) {
        let id = ConnectionSlot(self.wire(peer).id);
        self.group.took_some(self.clock.now, id);
    }

    pub fn send_part_of_a_message(&mut self, peer: Peer) {
        let id = ConnectionSlot(self.wire(peer).id);
        self.group.heard(self.clock.now, id);
    }

    pub fn send(&mut self, peer: Peer, message: &ClientMessage) {
        self.send_bytes(peer, &message.to_bytes());
    }

    pub fn send_bytes(&mut self, peer: Peer, bytes: &[u8]) {
        assert!(
            !self.wire(peer).closed,
            "{:?}",
            self.heard(peer).close_reason()
        );
        let id = ConnectionSlot(self.wire(peer).id);
        self.group.received(self.clock, id, bytes);
    }

    /// Sends the connection's next request, acknowledging nothing.
    pub fn request(&mut self, peer: Peer, action: Action) {
        self.send_next(peer, Request::new(0, 0, action));
    }

    /// Gives the request the connection's next number.
    pub fn send_next(&mut self, peer: Peer, mut request: Request) {
        self.wire(peer).sequence += 1;
        request.sequence = self.wire(peer).sequence;
        self.send(peer, &ClientMessage::Request(request));
    }

    pub fn writing(&self, id: u32, text: Vec<u8>) -> Action {
        let call = self.world().schema().call_named("write").unwrap().id;
        Action::Call {
            call,
            arguments: game::Write { id, text }.to_bytes(),
        }
    }

    /// Commits one note, and takes a millisecond.
    pub fn write(&mut self, peer: Peer, id: u32, bytes: usize) {
        let text = vec![self.world().offset().0 as u8; bytes];
        self.request(peer, self.writing(id, text));
        self.run_ms(1);
        let sequence = self.wire(peer).sequence;
        self.send(peer, &ClientMessage::Acknowledge(sequence));
    }

    pub fn world(&self) -> &World {
        self.committed.world().unwrap()
    }

    pub fn rows(&self, table: &str) -> usize {
        let id = self.world().schema().table_named(table).unwrap().id;
        self.world().table(id).unwrap().len()
    }

    pub fn run_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            for _ in 0..3 {
                self.turn();
            }
            self.clock.now = self.clock.now + Duration::from_millis(1);
            self.clock.wall = self.clock.wall + Duration::from_millis(1);
        }
    }

    pub fn turn(&mut self) {
        let now = self.clock.now;
        let (mut from_group, mut from_committed) =
            (GroupOutput::default(), CommittedOutput::default());
        self.group.poll(now, &mut from_group);
        for suspicion in from_group.suspicions {
            match suspicion.is_held {
                true => self.suspects.insert(suspicion.node),
                false => self.suspects.remove(&suspicion.node),
            };
        }
        for message in from_group.to_committed {
            self.committed.handle(now, message);
        }
        (self.pieces).extend(from_group.inputs.iter().map(|piece| piece.len()));
        self.run_writer(from_group.inputs);
        self.committed.poll(now, &mut from_committed);
        self.run_writer(from_committed.inputs);
        if let Some(delta_batch) = from_committed.delta_batch {
            self.group
                .add_delta_batch(now, &self.router.finish(delta_batch));
        }
        self.wires.now = now;
        self.group.flush(now, &mut self.wires);
    }

    fn run_writer(&mut self, inputs: impl IntoIterator<Item = bytes::Bytes>) {
        for inputs in inputs.into_iter().filter(|_| self.has_primary) {
            self.writer.inputs(self.clock, inputs);
        }
        self.writer.poll(self.clock);
        while let Some(effect) = self.writer.next_effect() {
            match effect {
                Effect::Propose { term, batch } => {
                    match &mut self.unapplied {
                        Some(records) => records.extend_from_slice(&batch),
                        None => self.committed.apply(&batch).unwrap(),
                    }
                    self.writer.durable(&batch, term).unwrap();
                }
                Effect::Compile(module) => {
                    let logic = NativeCompiler::new()
                        .with(&game::MODULE)
                        .with(&crate::floating::first::MODULE)
                        .with(&crate::floating::second::MODULE)
                        .with(&crate::floating::priced::MODULE)
                        .with(&crate::floating::sharper::MODULE)
                        .with(&crate::long_reads::casino::MODULE)
                        .with(&crate::stalls::forum::MODULE)
                        .with(&crate::endings::hidden_cards::MODULE)
                        .with(&armoury::earlier::MODULE)
                        .with(&armoury::first::MODULE)
                        .with(&armoury::shouting::MODULE)
                        .compile(module.bytes());
                    self.writer.compiled(module.digest(), logic);
                }
                Effect::Log(_) => {}
            }
        }
    }

    /// Decodes a connection's frames, and checks that each continues from the last.
    pub fn heard(&self, peer: Peer) -> Heard {
        let (mut heard, mut parts) = (Heard::default(), Parts::default());
        let messages = self.wires.all[peer.0].frames.iter();
        let frames = messages.filter_map(|(_, message)| parts.join(message).unwrap());
        let (mut unpacker, mut room) = <(packed::Unpacker, packed::Room)>::default();
        for (number, frame) in frames.enumerate() {
            let mut reader = Reader::new(unpacker.unpack(&frame, &mut room).unwrap());
            let from = Offset::decode(&mut reader).unwrap();
            let is_first = number == 0 || heard.messages == [ServerMessage::MoveAccepted];
            assert!(
                is_first || from == heard.offset,
                "frame {number} leaves a gap"
            );
            heard.offset = from;
            while !reader.is_empty() {
                let before = heard.offset;
                self.read_item(&mut reader, &mut heard);
                assert!(before <= heard.offset, "frame {number} goes back");
            }
        }
        heard
    }

    fn read_item(&self, reader: &mut Reader<'_>, heard: &mut Heard) {
        let layout = |table| self.world().table(table).unwrap().layout();
        match ops::read_item(reader).unwrap() {
            Item::Transaction {
                advance,
                elapsed_ms,
                ..
            } => {
                let last = heard.times.last().map_or(0, |time| time.0);
                heard.times.push(Millis(last + elapsed_ms));
                heard.offset.0 += advance;
                heard.transactions.push(heard.offset);
            }
            Item::Insert(table) | Item::Event(table) => {
                layout(table).read_row(reader).unwrap();
            }
            Item::Delete(table) => {
                layout(table).read_key(reader).unwrap();
            }
            Item::Update(table) => {
                let old = game::Note {
                    id: 0,
                    text: Vec::new(),
                }
                .to_bytes();
                layout(table).read_key(reader).unwrap();
                layout(table)
                    .apply_patch(&old, reader, &mut Vec::new())
                    .unwrap();
            }
            Item::Splice(table) => {
                layout(table).read_key(reader).unwrap();
                worldkeep_protocol::splice::to_patch(reader, 2, |_| None).unwrap();
            }
            Item::Committed { value } => {
                heard.own_transactions.push(heard.offset);
                heard.outcomes.push(Outcome::Committed {
                    offset: heard.offset,
                    value: value.to_vec(),
                });
            }
            Item::Outcome { outcome, .. } => {
                if let Outcome::Committed { offset, .. } = outcome {
                    assert!(offset <= heard.offset, "an outcome came before its changes");
                }
                heard.outcomes.push(outcome);
            }
            Item::Unknown => panic!("the node sent a message that has no name"),
            Item::Message(message) => {
                match &*message {
                    ServerMessage::Block(block, _) => heard.offset = block.offset,
                    ServerMessage::Progress(offset) => heard.offset = *offset,
                    ServerMessage::Found { found, .. } => {
                        heard.found.push((heard.offset, found.clone()))
                    }
                    _ => {}
                }
                heard.messages.push(*message);
            }
        }
    }
}

/// A publish with consent to stop the clients of the rig's own game.
pub fn replacing_game(module: Vec<u8>) -> Publish {
    let names = ["note", "online", "write", "fill", "shout"];
    let consent = names.map(|name| format!("clients:{name}"));
    Publish {
        consent: consent.into_iter().chain(["same:online".into()]).collect(),
        ..Publish::new(module)
    }
}
