//! Programs that use the real client, and what drives each client's connection.

mod actions;
mod moving;

use worldkeep_client::{Client, Config, Effect, Event as ClientEvent, Saved};
use worldkeep_logic::native_module;
use worldkeep_protocol::{Action, ClientMessage};
use worldkeep_schema::{Codec, Moment, Reader, RequestId};

use crate::agenda::{Event, millis};
use crate::check::{Ask, OWNER_OF_DEVICES, Verdict, Violation, Witness};
use crate::game::{Edition, IDENTITIES, plain::Play};
use crate::machines::{Connection, Downward, Upward};
use crate::simulation::Simulation;

pub(crate) enum PlayerEvent {
    Act,
    Wake,
    Socket {
        connection: usize,
        event: Downward,
    },
    /// Ends a stall.
    Read,
}

pub(crate) struct Player {
    /// Two players may share one.
    pub identity: u8,
    pub client: Option<Client>,
    pub witness: Witness,
    /// What the program last stored for its next start.
    saved: Option<Saved>,
    pub connection: Option<usize>,
    /// To the node that its client may move to.
    pub next_connection: Option<usize>,
    next_wake: Option<Moment>,
    is_stalled: bool,
    predates_module: bool,
    /// The serial of a call made after the faults had stopped.
    pub last_word: Option<u64>,
}

impl Player {
    pub fn new(number: usize, is_device: bool) -> Self {
        let identity = if number == 0 {
            0
        } else if is_device {
            OWNER_OF_DEVICES
        } else {
            1 + (number as u8 - 1) % (IDENTITIES - 1)
        };
        Player {
            identity,
            client: None,
            witness: Witness::new(identity),
            saved: None,
            connection: None,
            next_connection: None,
            next_wake: None,
            is_stalled: false,
            predates_module: false,
            last_word: None,
        }
    }
}

type Handler<'a> = &'a mut dyn FnMut(&mut Client, ClientEvent<'_>);

impl Simulation {
    pub fn player_event(&mut self, number: usize, event: PlayerEvent) -> Verdict {
        let player = &mut self.players[number];
        match event {
            PlayerEvent::Act => self.act(number),
            PlayerEvent::Wake => {
                if player
                    .next_wake
                    .take_if(|wake| *wake == self.agenda.now)
                    .is_none()
                {
                    return Ok(());
                }
            }
            PlayerEvent::Socket { connection, event } => {
                self.connections[connection].unread.push_back(event)
            }
            PlayerEvent::Read => self.set_stalled(number, false),
        }
        let named = |violation: Violation| Violation {
            problem: format!("player {number}: {}", violation.problem),
            ..violation
        };
        self.run_client(number).map_err(named)
    }

    fn start_client(&mut self, number: usize) {
        let mut config = Config::new(0..self.machines.len());
        let player = &mut self.players[number];
        config.token = player.identity.to_string();
        config.presence = player.identity != 0;
        config.saved = player.saved.clone();
        config.manual_acknowledge = self.surge.is_none() && self.agenda.one_in(4);
        config.seed = Some(self.agenda.random.u64(..));
        config.retry_delay_max = millis(300);
        player.client.insert(Client::new(config)).allow_moves();
        player.predates_module = self.oracle.model.edition.is_none();
        player.witness.restart();
        self.oracle.expiries.note_saved_calls(number);
        if let Some(devices) = self.devices.as_mut().filter(|_| number != 0) {
            devices.sign_in(self.agenda.now, number);
        }
        self.agenda.trace(format_args!(
            "p{number} starts, on stream {:?}",
            player.saved.as_ref().map(|saved| saved.stream)
        ));
    }

    /// The player's process dies. Its next action starts a new one.
    pub fn kill_client(&mut self, number: usize, keeps_save: bool) {
        self.hang_up(number);
        self.hang_up_next(number);
        let player = &mut self.players[number];
        (player.client, player.is_stalled) = (None, false);
        player.saved.take_if(|_| !keeps_save);
    }

    pub fn set_stalled(&mut self, number: usize, is_stalled: bool) {
        let player = &mut self.players[number];
        if std::mem::replace(&mut player.is_stalled, is_stalled) != is_stalled
            && let Some(client) = &mut player.client
        {
            client.set_listening(self.agenda.now, !is_stalled);
        }
    }

    fn hang_up(&mut self, number: usize) {
        if let Some(connection) = self.players[number].connection.take() {
            self.connections[connection]
                .link
                .send_up(Upward::Closed, &mut self.agenda);
        }
    }

    /// Feeds the client what has arrived, and does what it asks, until it is idle.
    fn run_client(&mut self, number: usize) -> Verdict {
        let mut path_wake = None;
        loop {
            while let Some(effect) = self
                .witnessed(number, |client, now, mut handler| {
                    client.poll(now, &mut handler)
                })?
                .flatten()
            {
                self.perform(number, effect);
            }
            if self.tend_move(number) {
                continue;
            }
            let player = &self.players[number];
            let Some(connection) = player.connection.filter(|_| !player.is_stalled) else {
                break;
            };
            let Connection {
                client: end,
                link,
                unread,
                ..
            } = &mut self.connections[connection];
            let now = self.agenda.now;
            match unread.pop_front() {
                Some(Downward::Opened) => {
                    end.open(now, link);
                    self.witnessed(number, |client, now, _| client.connected(now))?;
                }
                Some(Downward::Bytes(source, bytes)) => {
                    if source.is_none() {
                        link.mark_read(bytes.len(), &mut self.agenda);
                    }
                    for frame in end.receive(now, source, bytes, &mut self.agenda) {
                        self.witnessed(number, |client, now, mut handler| {
                            client.received(now, &frame, &mut handler)
                        })?;
                    }
                }
                None if !end.has_websocket_died() => {
                    path_wake = end.poll(now, link, &mut self.agenda);
                    break;
                }
                Some(Downward::Closed) | None => {
                    self.hang_up(number);
                    self.witnessed(number, |client, now, mut handler| {
                        client.disconnected(now, "closed", &mut handler)
                    })?;
                }
            }
        }
        let player = &mut self.players[number];
        let client_wake = player.client.as_ref().and_then(Client::next_wake);
        if let Some(wake) = client_wake.into_iter().chain(path_wake).min() {
            let wake = wake.max(self.agenda.now + millis(1));
            if player.next_wake.is_none_or(|planned| wake < planned) {
                player.next_wake = Some(wake);
                self.agenda
                    .at(wake, Event::Player(number, PlayerEvent::Wake));
            }
        }
        Ok(())
    }

    /// Uses the client, if it is running, while the witness checks all that it reports.
    fn witnessed<T>(
        &mut self,
        number: usize,
        action: impl FnOnce(&mut Client, Moment, Handler<'_>) -> T,
    ) -> Verdict<Option<T>> {
        let Player {
            client: Some(client),
            witness,
            ..
        } = &mut self.players[number]
        else {
            return Ok(None);
        };
        let (now, mut verdict) = (self.agenda.now, Ok(()));
        let result = action(client, now, &mut |client, event| {
            match &event {
                ClientEvent::Update(update) => self.agenda.trace(format_args!(
                    "p{number} {:?} at {}",
                    update.cause, update.offset
                )),
                other => self.agenda.trace(format_args!("p{number} {other:?}")),
            }
            if let Some(surge) = &mut self.surge {
                surge.observe(now, &event);
            }
            if verdict.is_ok() {
                let (oracle, tally) = (&self.oracle, &mut self.agenda.tally);
                let devices = self.devices.as_mut().filter(|_| number != 0);
                verdict = match devices
                    .map(|it| it.observe(now, number, &event, &oracle.replica, tally))
                {
                    None | Some(Ok(false)) => witness.observe(client, &event, oracle, tally),
                    Some(denial) => denial.map(drop),
                };
            }
        });
        verdict.map(|()| Some(result))
    }

    fn perform(&mut self, number: usize, effect: Effect) {
        match effect {
            Effect::Connect { node } => {
                self.players[number].connection = Some(self.open_connection(number, node))
            }
            Effect::Disconnect => {
                if let Some(connection) = self.players[number].connection {
                    let Connection { client, link, .. } = &mut self.connections[connection];
                    client.finish(self.agenda.now, link, &mut self.agenda);
                }
                self.hang_up(number)
            }
            Effect::Send(message) => {
                self.note_requests(number, &message);
                let connection = self.players[number]
                    .connection
                    .expect("a client sends only when connected");
                self.agenda.absorb(&message);
                let Connection { client, link, .. } = &mut self.connections[connection];
                client.send(self.agenda.now, &message, link, &mut self.agenda);
            }
        }
    }

    /// Tells the oracle what goes out on the wire under each request ID.
    fn note_requests(&mut self, number: usize, message: &[u8]) {
        let player = &self.players[number];
        let Some(stream) = player.client.as_ref().and_then(Client::stream) else {
            return;
        };
        let mut reader = Reader::new(message);
        while !reader.is_empty() {
            let ClientMessage::Request(request) =
                Codec::decode(&mut reader).expect("a client's message")
            else {
                continue;
            };
            let expires = matches!(request.action, Action::ExpiringCall { .. });
            let ask = match request.action {
                Action::Refuse(_)
                | Action::Timer(_)
                | Action::Purge
                | Action::Edit(_)
                | Action::Replace(_)
                | Action::Statement { .. } => continue,
                Action::Call { arguments, .. } | Action::ExpiringCall { arguments, .. } => {
                    let Play { serial, step } =
                        Codec::from_bytes(&arguments).expect("the only call");
                    Ask::Play {
                        player: player.identity,
                        serial,
                        step,
                    }
                }
                Action::Publish(publish) => {
                    let is_it = |edition: &Edition| {
                        native_module(edition.module(self.devices.is_some())) == publish.module
                    };
                    Ask::Publish(Edition::ALL.into_iter().find(is_it).expect("an edition"))
                }
            };
            let request = RequestId {
                stream,
                sequence: request.sequence,
            };
            self.agenda
                .trace(format_args!("p{number} sends {request}: {ask:?}"));
            if let Ask::Play { serial, .. } = ask
                && expires
            {
                self.oracle.expiries.sent(request, serial);
            }
            self.oracle.sent(request, ask);
        }
    }
}
