//! Drives a client's second connection.

use worldkeep_client::{Effect, Status};

use crate::machines::{Connection, Downward, Upward};
use crate::simulation::Simulation;

impl Simulation {
    /// Takes one step, and returns whether there was any to take.
    pub(super) fn tend_move(&mut self, number: usize) -> bool {
        let (now, player) = (self.agenda.now, &mut self.players[number]);
        let Some(client) = &mut player.client else {
            return false;
        };
        let connection = player.next_connection.map(|it| &mut self.connections[it]);
        match (client.poll_move(now), connection) {
            (Some(Effect::Connect { node }), _) => {
                self.players[number].next_connection = Some(self.open_connection(number, node));
            }
            (Some(Effect::Send(message)), Some(Connection { client, link, .. })) => {
                client.send(now, &message, link, &mut self.agenda);
            }
            (Some(_), _) => self.hang_up_next(number),
            (None, Some(connection)) if !player.is_stalled => {
                let Connection {
                    client: end,
                    link,
                    unread,
                    ..
                } = connection;
                match unread.pop_front() {
                    Some(Downward::Opened) => {
                        end.open(now, link);
                        client.move_connected(now);
                    }
                    Some(Downward::Bytes(source, bytes)) => {
                        if source.is_none() {
                            link.mark_read(bytes.len(), &mut self.agenda);
                        }
                        let frames = end.receive(now, source, bytes, &mut self.agenda);
                        if (frames.last()).is_some_and(|frame| client.move_received(now, frame)) {
                            self.finish_move(number);
                        }
                    }
                    Some(Downward::Closed) => {
                        client.move_disconnected();
                        self.hang_up_next(number);
                    }
                    None => return false,
                }
            }
            (None, _) => return false,
        }
        true
    }

    fn finish_move(&mut self, number: usize) {
        self.hang_up(number);
        let player = &mut self.players[number];
        player.connection = player.next_connection.take();
        let is_move = (player.client.as_ref()).is_some_and(|it| it.status() == Status::Live);
        (self.agenda.tally).add(if is_move {
            "moves"
        } else {
            "moves off a lost node"
        });
        self.agenda.trace(format_args!("p{number} moves"));
    }

    pub(super) fn hang_up_next(&mut self, number: usize) {
        if let Some(connection) = self.players[number].next_connection.take() {
            (self.connections[connection].link).send_up(Upward::Closed, &mut self.agenda);
            self.agenda.tally.add("moves given up");
        }
    }
}
