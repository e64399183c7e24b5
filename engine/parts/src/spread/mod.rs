//! Spreads the players over the nodes.
//!
//! Once a second each node reports to the primary, whose [`Directory`] answers with the node's share
//! of the players. A node sends players away only while it has more than that, and takes them only
//! while it has fewer. It judges that by its own count, so late advice cannot make it overshoot.

mod directory;
mod lateness;
mod room;
mod shares;
#[cfg(test)]
mod slow_node_tests;
mod standstill;
mod survivors;
mod symptoms;
#[cfg(test)]
mod tests;
mod verdict;

use crate::{Config, Mail, MailOut, ToConnectionGroup};
use directory::Directory;
use lateness::Finding;
use standstill::Standstill;
use std::collections::BTreeMap;
use std::time::Duration;
use symptoms::{Pings, SAMPLE_PERIOD, Samples, Symptom, Symptoms};
use verdict::{Verdict, Verdicts, Word};
use worldkeep_cluster::{Peer, Replica, Role, Status, VoterId, Watermark};
use worldkeep_schema::{Codec, DecodeError, Moment, Reader};
use worldkeep_sessions::{
    DIRECTIONS_PERIOD as PERIOD, Destination, Directions, Occupancy, Survivors, Suspicion,
};
use xxhash_rust::xxh3::xxh3_64;

/// A link that grows slow leaves its node in its region for at least this long, so that its players may leave.
const DISTANCE_MEMORY: Duration = Duration::from_secs(600);

/// Past this, the little that a machine has run says nothing of how full it is.
const TIME_LOST_MAX: f32 = 0.75;

/// A later version may add fields at the end, and variants, which are passed over.
#[derive(Codec)]
enum Note {
    Report(Report),
    Advice(Advice),
    Word(Word),
    /// To the primary, which answers at once with the same time.
    Ping(u64),
    Pong(u64),
}

/// Fields that older releases lack. They come last, and are the default if they are missing.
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
    load: Load,
    slack: Duration,
    round_trips: Vec<(VoterId, Duration)>,
    /// Whether it has lately refused calls for lack of room.
    is_refusing: Later<bool>,
    players_max: Later<Option<u32>>,
    symptoms: Later<Symptoms>,
}

/// The part of a [`NodeLoad`] that every release reports.
#[derive(Clone, Copy, Debug, Default, Codec)]
struct Load {
    fullness: f32,
    delay: Duration,
    lasting_delay: Duration,
}

/// Over the last second.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeLoad {
    /// How much of the node's room for clients is in use, from 0 to 1.
    pub fullness: f32,
    /// The mean time from hearing of a commit until its frames have left.
    pub delay: Duration,
    /// The shortest such time but one, or zero if the node is catching up.
    pub lasting_delay: Duration,
    /// How many players it could serve in time.
    pub players_max: Option<u32>,
    /// Whether its own work is enough to make its timers late.
    pub fills_its_cores: bool,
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
    /// So many more than its share may come.
    spare_places: Later<u32>,
    /// Why it should have fewer players than others.
    finding: Later<Option<Finding>>,
}

pub(crate) struct Spread {
    load: NodeLoad,
    pub writer: Standstill<Option<Watermark>>,
    pub slack: Duration,
    pub players_slack: Duration,
    names: Vec<String>,
    /// One for each connection group.
    occupancy: Vec<Occupancy>,
    report_due: Moment,
    reported_at: Moment,
    sampled_at: Moment,
    sample_due: Moment,
    slowness: Samples,
    /// The part of the last period in which the machine stood still. Its threads are not idle for that.
    time_lost: f32,
    pings: Pings,
    /// The shortest round trip to each voter, and when it was last seen.
    distances: BTreeMap<VoterId, (Duration, Moment)>,
    players_ignored: u32,
    /// What the log last said of this node: its cause of lateness.
    logged: Option<lateness::Cause>,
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
            writer: Standstill::default(),
            slack: Duration::ZERO,
            players_slack: Duration::ZERO,
            names: config.client_names.clone(),
            occupancy: vec![Occupancy::default(); config.connection_groups.into()],
            report_due: Moment(0),
            reported_at: Moment(0),
            sampled_at: Moment(0),
            sample_due: Moment(0),
            slowness: Samples::default(),
            time_lost: 0.0,
            pings: Pings::default(),
            distances: BTreeMap::new(),
            players_ignored: config.imbalance_ignored,
            logged: None,
            has_had_arrivals: false,
            directory: Directory::new(config.imbalance_ignored),
            verdicts: Verdicts::default(),
        }
    }

    pub fn set_load(&mut self, load: NodeLoad) {
        self.load = self.writer.discount(load, self.load);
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

    pub fn suspect(&mut self, group: u16, suspicion: Suspicion) {
        self.verdicts.suspect(group, suspicion);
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
        if now >= self.sample_due {
            let window = now.since(std::mem::replace(&mut self.sampled_at, now));
            // Uneven steps keep the pings from always meeting, or always missing, a rhythm of stalls.
            let chance = f32::from(xxh3_64(&now.0.to_le_bytes()) as u8) / 255.0;
            self.sample_due = now + SAMPLE_PERIOD.mul_f32(0.8 + 0.2 * chance);
            self.sample(now, window.min(2 * SAMPLE_PERIOD), replica);
        }
        if now >= self.report_due {
            self.report_due = now + PERIOD;
            self.report(now, replica, mail_out);
        }
        let ask_at = self.verdicts.ask(now);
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
        if let Some(verdict) = self.verdicts.hear(now, from, word) {
            let message = || match verdict {
                Verdict::Lost(node) => ToConnectionGroup::NodeLost(node),
                Verdict::Unknown(node) => ToConnectionGroup::NodeUnknown(node),
            };
            let tell = |group| Mail::ConnectionGroup(group, message());
            mail_out.extend((0..self.occupancy.len() as u16).map(tell));
        }
    }

    fn symptoms(&self) -> Symptoms {
        Symptoms {
            slowness: (self.slowness.symptom()).filter(|_| !self.load.fills_its_cores),
            round_trip: self.pings.round_trips.symptom(),
        }
    }

    fn sample(&mut self, now: Moment, window: Duration, replica: &mut Replica) {
        let status = replica.status();
        self.writer.sample();
        let is_machines_fault = status.serving && !self.load.fills_its_cores;
        self.time_lost = replica.stalls().stood(PERIOD).div_duration_f32(PERIOD);
        let slowness = replica.stalls().mean_wait(window);
        (self.slowness).add(slowness * u32::from(is_machines_fault));
        let primary = status.primary.map(Peer::from).filter(|it| *it != status.id);
        let is_watched = self.players() > self.players_ignored || self.logged.is_some();
        match primary.filter(|_| is_watched) {
            Some(primary) if self.pings.begin(now, primary) => {
                replica.send_note(primary, Note::Ping(now.0).to_bytes().into())
            }
            Some(_) => {}
            None => self.pings = Pings::default(),
        }
        let distance = status.primary.and_then(|it| self.distances.get(&it));
        let trip = self.pings.round_trips.symptom().zip(distance);
        let queue = trip.map_or(Duration::ZERO, |(it, least)| {
            it.lasting.saturating_sub(least.0)
        });
        (self.verdicts).note_lateness(replica.slowness(), queue, self.load.delay);
        // Only fresh reports tell one late node from a stall of all.
        if now < self.report_due && lateness::is_notable(self.load.delay, &self.symptoms()) {
            let report = self.describe(now, &status);
            match primary {
                Some(primary) => replica.send_note(primary, Note::Report(report).to_bytes().into()),
                None => _ = self.note(now, status.id, report),
            }
        }
    }

    /// As [`Directory::note`]. A node that has grown slow ends the period early.
    fn note(&mut self, now: Moment, from: Peer, report: Report) -> bool {
        let needs_room = self.directory.note(now, from, report);
        if self.directory.has_grown_slow(from) {
            self.report_due = self.report_due.min(self.reported_at + SAMPLE_PERIOD);
        }
        needs_room
    }

    fn describe(&mut self, now: Moment, status: &Status) -> Report {
        let own = (status.id, Duration::ZERO);
        let mut round_trips = Vec::new();
        for &(peer, round_trip) in status.round_trips.iter().chain([&own]) {
            let Peer::Voter(voter) = peer else { continue };
            let shortest = self.distances.entry(voter).or_insert((round_trip, now));
            if round_trip <= shortest.0 + directory::FAR / 2 {
                *shortest = (round_trip.min(shortest.0), now);
            } else if now.since(shortest.1) > DISTANCE_MEMORY {
                *shortest = (round_trip, now);
            }
            round_trips.push((voter, shortest.0));
        }
        Report {
            names: self.names.clone(),
            is_open: status.serving && !self.is_draining(),
            threads: self.occupancy.len() as u32,
            players: self.players(),
            arrivals: self.arrivals(),
            load: Load {
                fullness: (self.load.fullness / (1.0 - self.time_lost.min(TIME_LOST_MAX))).min(1.0),
                delay: self.load.delay,
                lasting_delay: self.load.lasting_delay,
            },
            slack: self.slack,
            round_trips,
            is_refusing: Later(self.occupancy.iter().any(|it| it.is_refusing)),
            players_max: Later(self.load.players_max),
            symptoms: Later(self.symptoms()),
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
        let report = self.describe(now, &status);
        tracing::debug!("load: {}", self.figures());
        if status.role == Role::Primary {
            self.directory.lead(now, status.id);
            self.directory.note(now, status.id, report);
            let mut advice = self.directory.advise_for_period(now);
            (advice.iter_mut()).for_each(|(_, it)| it.send = self.writer.allow_moves(it.send));
            self.players_slack = self.directory.players_slack();
            return self.hand_out(advice, replica, mail_out);
        }
        self.directory.clear();
        self.players_slack = Duration::ZERO;
        if let Some(primary) = status.primary.map(Peer::from).filter(|it| *it != status.id) {
            replica.send_note(primary, Note::Report(report).to_bytes().into());
        }
    }

    /// What the node is judged by, for its log.
    fn figures(&self) -> String {
        let (symptoms, load) = (self.symptoms(), self.load);
        let lasting = |it: Option<Symptom>| it.map(|it| format!("{:.1?}", it.lasting));
        let known = |it: Option<String>| it.unwrap_or_else(|| "unknown".into());
        format!(
            "players={} players_max={} timers={} link={} delay={:.1?}",
            self.players(),
            known(load.players_max.map(|it| it.to_string())),
            known(lasting(symptoms.slowness)),
            known(lasting(symptoms.round_trip)),
            load.delay,
        )
    }

    fn log_change(&mut self, advice: &Advice) {
        let cause = advice.finding.0.map(|it| it.cause);
        if std::mem::replace(&mut self.logged, cause) == cause {
            return;
        }
        let (share, figures) = (advice.share, self.figures());
        match advice.finding.0 {
            Some(Finding {
                cause,
                figure,
                bound,
            }) => tracing::info!(
                "this node is late, and keeps {share} players: cause={cause:?} figure={figure:.1?} bound={bound:.1?} {figures}"
            ),
            None => tracing::info!("this node takes players again: {figures}"),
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
                if self.note(now, from, report) {
                    let advice = self.directory.advise_for_drain(now);
                    self.hand_out(advice, replica, mail_out);
                }
            }
            Ok(Note::Advice(advice)) => self.follow(advice, replica.id(), mail_out),
            Ok(Note::Word(word)) => {
                self.hear(now, from, word, mail_out);
                self.send_words(now, replica, mail_out);
            }
            Ok(Note::Ping(sent_at)) => {
                replica.send_note(from, Note::Pong(sent_at).to_bytes().into())
            }
            Ok(Note::Pong(sent_at)) => self.pings.end(now, from, Moment(sent_at)),
            Err(_) => {}
        }
    }

    fn hand_out(
        &mut self,
        all: Vec<(Peer, Advice)>,
        replica: &mut Replica,
        mail_out: &mut MailOut,
    ) {
        for (node, advice) in all {
            match node == replica.id() {
                true => self.follow(advice, node, mail_out),
                false => replica.send_note(node, Note::Advice(advice).to_bytes().into()),
            }
        }
    }

    fn follow(&mut self, advice: Advice, own: Peer, mail_out: &mut MailOut) {
        self.log_change(&advice);
        let survivors = advice.survivors.0.map(|nodes| Survivors {
            own: verdict::id_of(own),
            nodes: nodes.into(),
        });
        let groups = self.occupancy.len() as u32;
        // A node that is to be empty also asks those who come meanwhile, and again those who stay.
        let newcomers = u32::from(advice.is_late && advice.share == 0);
        let (players, places) = (self.players(), advice.share + advice.spare_places.0);
        let mut unsent = match newcomers {
            0 => advice.send.min(players.saturating_sub(advice.share)),
            _ => advice.send,
        };
        // A new socket goes to the connection group that has the fewest.
        let (even_places, room) = (places.div_ceil(groups), places.saturating_sub(players));
        let mut unasked = players + newcomers * groups;
        let destinations = Some(advice.destinations.into());
        for (group, occupancy) in (0..).zip(&self.occupancy) {
            let own = occupancy.players + newcomers;
            let send = (u64::from(unsent) * u64::from(own)).div_ceil(unasked.max(1).into()) as u32;
            (unsent, unasked) = (unsent - send, unasked - own);
            let directions = Directions {
                send,
                is_late: advice.is_late,
                take: room.min(even_places.saturating_sub(occupancy.players)),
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
