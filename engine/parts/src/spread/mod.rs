//! Spreads the players over the nodes.
//!
//! Once a second each node reports to the primary, whose [`Directory`] answers with the node's share
//! of the players. A node sends players away only while it has more than that, and takes them only
//! while it has fewer. It judges that by its own count, so late advice cannot make it overshoot.

mod directory;
mod lateness;
mod shares;
mod survivors;
#[cfg(test)]
mod tests;
mod verdict;

use crate::{Config, Mail, MailOut, ToConnectionGroup};
use directory::Directory;
use std::time::Duration;
use verdict::{Verdicts, Word};
use worldkeep_cluster::{Peer, Replica, Role, VoterId};
use worldkeep_schema::{Codec, DecodeError, Moment, Reader};
use worldkeep_sessions::{
    DIRECTIONS_PERIOD as PERIOD, Destination, Directions, Occupancy, Survivors,
};

/// Only fresh reports tell one late node from a stall of all.
const LATE_REPORT_PERIOD: Duration = Duration::from_millis(200);

/// A later version may add fields at the end, and variants, which are passed over.
#[derive(Codec)]
enum Note {
    Report(Report),
    Advice(Advice),
    Word(Word),
}

/// Fields that 0.3.0 lacks. They come last, and are the default if they are missing.
#[derive(Clone, Debug, Default)]
struct Later<T>(T);

impl<T: Codec + Default> Codec for Later<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.is_empty() {
            true => Ok(Later::default()),
            false => T::decode(reader).map(Later),
        }
    }
}

#[derive(Clone, Debug, Default, Codec)]
struct Report {
    names: Vec<String>,
    /// Whether it serves, and is not draining.
    is_open: bool,
    threads: u32,
    players: u32,
    /// Of players from other nodes, since its start.
    arrivals: u64,
    load: NodeLoad,
    slack: Duration,
    round_trips: Vec<(VoterId, Duration)>,
    /// Whether it has lately refused calls for lack of room.
    is_refusing: Later<bool>,
}

/// Over the last second.
#[derive(Clone, Copy, Debug, Default, Codec)]
pub struct NodeLoad {
    /// How much of the node's room for clients is in use, from 0 to 1.
    pub fullness: f32,
    /// The mean time from hearing of a commit until its frames have left.
    pub delay: Duration,
    /// The shortest such time, or zero if the node is catching up.
    pub lasting_delay: Duration,
}

#[derive(Clone, Debug, Default, Codec)]
struct Advice {
    share: u32,
    /// How many players it may ask to move in this period.
    send: u32,
    is_late: bool,
    destinations: Vec<Destination>,
    /// Where its players should go if it is lost.
    survivors: Later<Option<Vec<Destination>>>,
}

pub(crate) struct Spread {
    pub load: NodeLoad,
    pub slack: Duration,
    pub players_slack: Duration,
    names: Vec<String>,
    /// One for each connection group.
    occupancy: Vec<Occupancy>,
    report_due: Moment,
    reported_at: Moment,
    /// Since it last began to serve.
    has_had_arrivals: bool,
    /// Empty, but on the primary.
    directory: Directory,
    verdicts: Verdicts,
}

impl Spread {
    pub fn new(config: &Config) -> Self {
        Spread {
            load: NodeLoad::default(),
            slack: Duration::ZERO,
            players_slack: Duration::ZERO,
            names: config.client_names.clone(),
            occupancy: vec![Occupancy::default(); config.connection_groups.into()],
            report_due: Moment(0),
            reported_at: Moment(0),
            has_had_arrivals: false,
            directory: Directory::new(config.imbalance_ignored),
            verdicts: Verdicts::default(),
        }
    }

    pub fn set_occupancy(&mut self, group: u16, occupancy: Occupancy) {
        let (was_draining, arrivals) = (self.is_draining(), self.arrivals());
        self.occupancy[usize::from(group)] = occupancy;
        if self.is_draining() != was_draining {
            self.report_due = Moment(0);
        }
        // The primary sends few players here until it hears that they arrive.
        if self.arrivals() > arrivals && !std::mem::replace(&mut self.has_had_arrivals, true) {
            self.report_soon();
        }
    }

    /// For news that the primary should have by its next period. Its own reports set those periods.
    fn report_soon(&mut self) {
        if !self.directory.is_leading() {
            self.report_due = Moment(0);
        }
    }

    fn arrivals(&self) -> u64 {
        self.occupancy.iter().map(|it| it.arrivals).sum()
    }

    pub fn serves_again(&mut self) {
        self.has_had_arrivals = false;
        self.report_soon();
    }

    fn is_draining(&self) -> bool {
        self.occupancy.iter().any(|it| it.is_draining)
    }

    fn players(&self) -> u32 {
        self.occupancy.iter().map(|it| it.players).sum()
    }

    /// The replica's heartbeat calls this often enough, unless it returns a time.
    #[inline]
    pub fn advance(
        &mut self,
        now: Moment,
        replica: &mut Replica,
        mail_out: &mut MailOut,
    ) -> Option<Moment> {
        if now >= self.report_due {
            self.report_due = now + PERIOD;
            self.report(now, replica, mail_out);
        } else if self.load.delay > lateness::LATE
            && now.since(self.reported_at) >= LATE_REPORT_PERIOD
            && !self.directory.is_leading()
        {
            self.report(now, replica, mail_out);
        }
        let suspect = self.occupancy.iter().find_map(|it| it.suspect);
        let ask_at = self.verdicts.ask(now, suspect);
        self.send_words(now, replica, mail_out);
        ask_at
    }

    #[inline]
    fn send_words(&mut self, now: Moment, replica: &mut Replica, mail_out: &mut MailOut) {
        while let Some((to, word)) = self.verdicts.outbox.pop() {
            match to == replica.id() {
                true => self.hear(now, to, word, mail_out),
                false => replica.send_note(to, Note::Word(word).to_bytes().into()),
            }
        }
    }

    fn hear(&mut self, now: Moment, from: Peer, word: Word, mail_out: &mut MailOut) {
        if let Some(node) = self.verdicts.hear(now, from, word) {
            let tell = |group| Mail::ConnectionGroup(group, ToConnectionGroup::NodeLost(node));
            mail_out.extend((0..self.occupancy.len() as u16).map(tell));
        }
    }

    fn report(&mut self, now: Moment, replica: &mut Replica, mail_out: &mut MailOut) {
        self.reported_at = now;
        let status = replica.status();
        let voters = status.voters.iter().map(|it| {
            let voter = Peer::from(it.member.id);
            let measured = status.round_trips.iter().find(|it| it.0 == voter);
            (voter, measured.map_or(Duration::ZERO, |it| it.1))
        });
        (self.verdicts).greet(now, voters.collect());
        let to_voter = |(peer, round_trip)| match peer {
            Peer::Voter(voter) => Some((voter, round_trip)),
            Peer::Edge(_) => None,
        };
        let round_trips = (status.round_trips.into_iter()).chain([(status.id, Duration::ZERO)]);
        let report = Report {
            names: self.names.clone(),
            is_open: status.serving && !self.is_draining(),
            threads: self.occupancy.len() as u32,
            players: self.players(),
            arrivals: self.arrivals(),
            load: self.load,
            slack: self.slack,
            round_trips: round_trips.filter_map(to_voter).collect(),
            is_refusing: Later(self.occupancy.iter().any(|it| it.is_refusing)),
        };
        if status.role == Role::Primary {
            self.directory.lead(now, status.id);
            self.directory.note(now, status.id, report);
            let advice = self.directory.advise_for_period(now);
            self.players_slack = self.directory.players_slack();
            return self.hand_out(advice, replica, mail_out);
        }
        self.directory.clear();
        self.players_slack = Duration::ZERO;
        if let Some(primary) = status.primary.map(Peer::from).filter(|it| *it != status.id) {
            replica.send_note(primary, Note::Report(report).to_bytes().into());
        }
    }

    pub fn receive(
        &mut self,
        now: Moment,
        from: Peer,
        note: &[u8],
        replica: &mut Replica,
        mail_out: &mut MailOut,
    ) {
        match Note::decode(&mut Reader::new(note)) {
            Ok(Note::Report(report)) => {
                if self.directory.note(now, from, report) {
                    let advice = self.directory.advise_for_drain(now);
                    self.hand_out(advice, replica, mail_out);
                }
            }
            Ok(Note::Advice(advice)) => self.follow(advice, replica.id(), mail_out),
            Ok(Note::Word(word)) => {
                self.hear(now, from, word, mail_out);
                self.send_words(now, replica, mail_out);
            }
            Err(_) => {}
        }
    }

    fn hand_out(&self, all: Vec<(Peer, Advice)>, replica: &mut Replica, mail_out: &mut MailOut) {
        for (node, advice) in all {
            match node == replica.id() {
                true => self.follow(advice, node, mail_out),
                false => replica.send_note(node, Note::Advice(advice).to_bytes().into()),
            }
        }
    }

    fn follow(&self, advice: Advice, own: Peer, mail_out: &mut MailOut) {
        let survivors = advice.survivors.0.map(|nodes| Survivors {
            own: verdict::id_of(own),
            nodes: nodes.into(),
        });
        let mut players = self.players();
        let mut unsent = advice.send.min(players.saturating_sub(advice.share));
        // A new socket goes to the connection group that has the fewest.
        let even_share = advice.share.div_ceil(self.occupancy.len() as u32);
        let room = advice.share.saturating_sub(players);
        let destinations = Some(advice.destinations.into());
        for (group, occupancy) in (0..).zip(&self.occupancy) {
            let part = u64::from(unsent) * u64::from(occupancy.players);
            let send = part.div_ceil(players.max(1).into()) as u32;
            (unsent, players) = (unsent - send, players - occupancy.players);
            let directions = Directions {
                send,
                is_late: advice.is_late,
                take: room.min(even_share.saturating_sub(occupancy.players)),
                destinations: Option::clone(&destinations),
                survivors: survivors.clone(),
            };
            mail_out.push(Mail::ConnectionGroup(
                group,
                ToConnectionGroup::Directions(directions),
            ));
        }
    }
}
