//! A slot's second socket, to the node that its client may move to.

use super::slot::{Shared, Slot};
use super::socket::Socket;
use super::websocket::Incoming;
use crate::Effect;
use mio::Token;
use std::io;

/// Set in the tokens of a second socket.
pub(super) const NEXT_TOKEN: usize = 1 << (usize::BITS - 3);

impl Slot {
    /// Returns whether the second socket has taken the place of the first.
    #[inline]
    pub(super) fn tend_move(&mut self, token: Token, shared: &mut Shared) -> bool {
        let has_turn = std::mem::take(&mut self.has_turn_to_connect);
        let has_step = match self.client.is_trying_to_move() {
            true => has_turn || !self.client.is_asking_about_node(),
            false => has_turn && self.client.is_suspicious(shared.now),
        };
        has_step && self.drive_move(token, shared)
    }

    /// The node to move to, as soon as its name has been looked up.
    #[inline]
    pub(super) fn unresolved_next_node(&self) -> Option<usize> {
        (self.client.node_being_dialled()).filter(|_| self.next_socket.is_none())
    }

    #[cold]
    fn drive_move(&mut self, token: Token, shared: &mut Shared) -> bool {
        self.try_to_move(token, shared).unwrap_or_else(|_| {
            self.drop_next_socket(shared);
            self.client.move_disconnected();
            false
        })
    }

    fn try_to_move(&mut self, token: Token, shared: &mut Shared) -> io::Result<bool> {
        if let Some(socket) = self.next_socket.as_mut().filter(|_| self.reading) {
            let (mut answer, now) = (None, shared.now);
            // Its event may be waiting behind other sockets', while the attempt's time runs out.
            socket.assume_readable_once_open();
            let read = socket.read(shared.instant, now, &mut shared.input, &mut |it| match it {
                Incoming::Opened => self.client.move_connected(now),
                Incoming::Message(frame) => answer = Some(frame.to_vec()),
                Incoming::Ping(_) => {}
            });
            if let Some(answer) = answer {
                // First, since the client cannot go back once it has left.
                socket.reregister(&shared.registry, token)?;
                if self.client.move_received(now, &answer) {
                    self.hang_up(shared);
                    (self.socket, self.setup.opened) =
                        (self.next_socket.take().map(|it| *it), None);
                    return Ok(true);
                }
            }
            read?;
        }
        while let Some(effect) = self.client.poll_move(shared.now) {
            match (effect, &mut self.next_socket) {
                (Effect::Send(message), Some(socket)) => socket.send(&message, shared.turn()),
                _ => self.drop_next_socket(shared),
            }
        }
        if let Some(node) = self.unresolved_next_node() {
            self.open_next_socket(node, token, shared)?;
        }
        let socket = self.next_socket.as_mut();
        socket.map_or(Ok(()), |it| it.write(shared.turn()))?;
        Ok(false)
    }

    fn open_next_socket(
        &mut self,
        node: usize,
        token: Token,
        shared: &mut Shared,
    ) -> io::Result<()> {
        let resolver = &mut shared.resolvers[self.setup.resolvers[node]];
        let Some(address) = resolver.any_address(shared.instant)? else {
            return Ok(());
        };
        let (endpoint, options) = (&resolver.endpoint, &self.setup.options_for(node));
        let socket = Socket::connect(endpoint, address, options, shared.instant)?;
        (self.next_socket.insert(socket.into()))
            .register(&shared.registry, Token(token.0 | NEXT_TOKEN))
    }

    fn drop_next_socket(&mut self, shared: &mut Shared) {
        shared.output.clear();
        if let Some(socket) = self.next_socket.take() {
            shared.past_traffic += socket.traffic();
            socket.abort();
        }
    }
}
