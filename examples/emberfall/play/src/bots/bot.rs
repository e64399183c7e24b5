//! One player: what it subscribes to, and what it makes of each event from its client.

use super::scorer::{self, Scorer, Standing};
use super::{Briefing, cache_record};
use crate::access;
use crate::evidence::{Confirmed, Span};
use crate::plan::{Area, Player};
use crate::tally::{Class, Counts};
use anyhow::Result;
use emberfall_module::{Avatar, Item, Place, Stamp, Stride};
use std::collections::VecDeque;
use std::fmt::Display;
use std::time::Duration;
use worldkeep_client::{Cause, Client, ClientId, Conditions, Event, Finished, Reason, Update};
use worldkeep_schema::{Codec, Outcome, Timestamp};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Presence {
    Offline,
    /// Until the cache has the bot's own avatar, and so all that is around it.
    LoggingIn,
    Playing,
    /// Waiting for its last outcomes, then for its goodbye to be heard.
    Leaving,
}

/// Why a bot is scored apart for now.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Trouble {
    Stalled {
        until: Timestamp,
    },
    /// Its node is about to be hit.
    Doomed,
    /// Until it is live, and has seen a call that was due after `since`.
    CatchingUp {
        since: Timestamp,
    },
}

pub struct Bot {
    pub id: u32,
    pub presence: Presence,
    pub trouble: Option<Trouble>,
    /// Whether it was on a node that the current fault hit.
    pub was_hit: bool,
    pub login_began: Timestamp,
    pub link: Conditions,
    pub shaped: bool,
    /// Keeps its usual rate in this phase.
    pub calm: bool,
    /// The phases in which it has seen a stall while healthy.
    stalled_in: Vec<usize>,
    pub client: Option<ClientId>,
    /// The node that it last heard from.
    node: usize,
    /// Has a cache that follows the world.
    following: bool,
    /// The phase in which it logged in or lost its connection, until it follows the world again.
    pub connecting_since: Option<usize>,
    span: Option<Span>,
    pub calls: VecDeque<Pending>,

    pub home: Area,
    /// Where it will be once its calls have run.
    pub place: Place,
    pub heading: Stride,
    /// How many items it had at its first login.
    pub usual_items: Option<usize>,
}

#[derive(Clone, Copy)]
pub struct Pending {
    pub stamp: Stamp,
    pub meant_to_fail: bool,
    pub calm: bool,
}

impl Bot {
    pub fn new(id: u32, player: &Player) -> Self {
        let link = player.link.map(|link| Conditions {
            round_trip: Duration::from_secs_f64(link.rtt_ms / 1e3),
            kbit_per_second: link.kbit_s.map(|kbit| kbit as u64),
            black_hole: false,
        });
        Self {
            id,
            presence: Presence::Offline,
            trouble: None,
            was_hit: false,
            login_began: Timestamp(0),
            link: link.unwrap_or_default(),
            shaped: link.is_some(),
            calm: false,
            stalled_in: Vec::new(),
            client: None,
            node: 0,
            following: false,
            connecting_since: None,
            span: None,
            calls: VecDeque::new(),
            home: player.home,
            place: player.start,
            heading: Stride::heading(id.into()),
            usual_items: None,
        }
    }

    #[inline]
    pub fn is_healthy(&self) -> bool {
        !self.shaped && self.trouble.is_none()
    }

    #[inline]
    fn standing(&self) -> Standing {
        match (self.is_healthy(), self.was_hit) {
            (false, _) => Standing::Unhealthy,
            (true, true) => Standing::Recovered,
            (true, false) => Standing::Spared,
        }
    }

    /// Scores the wait for something of its own, if a fault has just hit others. `None` is never.
    fn note_in_aftermath(&self, due: Timestamp, wait: Option<Duration>, scorer: &mut Scorer) {
        if let Some(others) = scorer.aftermath_at(due)
            && self.standing() == Standing::Spared
        {
            match wait {
                Some(wait) => others.record(Class::Own, true, 0, wait),
                None => others.record_never(Class::Own, true, 0, 1),
            }
        }
    }

    /// Whether it reads its socket, and lacks an outcome or a connection.
    pub fn awaits_cluster(&self) -> bool {
        let reads = self.client.is_some() && !matches!(self.trouble, Some(Trouble::Stalled { .. }));
        reads && !(self.following && self.calls.is_empty())
    }

    /// A client with an empty cache and all of this player's queries.
    pub fn new_client(&self, briefing: &Briefing) -> Result<Client> {
        let token = briefing
            .signer
            .sign(&access::subject(self.id), access::TOKEN_LIFETIME);
        let mut config = briefing.config.clone().token(token);
        config.preferred_node = Some(self.id as usize % briefing.first_nodes);
        let mut client = Client::new(config);
        crate::subscribe(&mut client, &briefing.plan, self.id)?;
        Ok(client)
    }

    #[inline]
    pub fn handle(
        &mut self,
        client: &Client,
        event: &Event,
        scorer: &mut Scorer,
        briefing: &Briefing,
    ) {
        match event {
            Event::Update(update) => {
                match update.cause {
                    Cause::Transaction => self.take_delivery(update, client.node(), scorer),
                    Cause::Snapshot => self.take_snapshot(client, scorer, briefing),
                    Cause::Queries(_) | Cause::Restored(_) => {}
                }
                if self.presence == Presence::LoggingIn {
                    self.finish_login(client, scorer);
                }
            }
            Event::Finished(finished) => self.take_outcome(finished, scorer),
            Event::Connected { node } => self.node = *node,
            Event::Resumed => {
                self.following = true;
                self.span.iter_mut().for_each(cache_record::unseal);
                self.count_connection(scorer, |counts| &mut counts.resumes);
            }
            Event::Disconnected { reason, .. } | Event::Stopped(reason) => {
                self.lose_connection(client, reason, scorer)
            }
            Event::QueryRefused { error, .. } => {
                self.complain(format!("a query was refused: {error}"), scorer)
            }
            _ => {}
        }
    }

    #[inline]
    fn take_delivery(&mut self, update: &Update, node: usize, scorer: &mut Scorer) {
        if std::mem::replace(&mut self.node, node) != node {
            scorer.count(|counts| &mut counts.moves);
        }
        let standing = self.standing();
        if let Some(span) = self.span.as_mut().filter(|_| !update.changes.is_empty()) {
            let stamp = Stamp::from_tag(update.tag);
            cache_record::note_delivery(span, update, stamp);
            let classes = scorer::classify(update.changes, update.call.is_some());
            if let Some(due) = scorer.delivery(update.offset, stamp, classes, standing, node) {
                self.note_stall(due, scorer);
            }
        }
    }

    #[cold]
    fn note_stall(&mut self, at: Timestamp, scorer: &mut Scorer) {
        let phase = scorer
            .timeline
            .as_ref()
            .and_then(|timeline| timeline.phase_at(at));
        if let Some(phase) = phase.filter(|phase| !self.stalled_in.contains(phase)) {
            scorer.results.players_stalled += u64::from(self.stalled_in.is_empty());
            self.stalled_in.push(phase);
            scorer.results.phases[phase].counts.players_stalled += 1;
        }
    }

    fn take_snapshot(&mut self, client: &Client, scorer: &mut Scorer, briefing: &Briefing) {
        if self.following {
            let healthy = self.is_healthy();
            self.span
                .iter_mut()
                .for_each(|span| span.owed_more = healthy);
        }
        let traced = self.id.is_multiple_of(briefing.trace_one_in);
        let ended = self
            .span
            .replace(cache_record::open(self.id, client.cache(), traced));
        scorer.results.evidence.spans.extend(ended);
        self.count_connection(scorer, |counts| &mut counts.snapshots);
        self.following = true;
    }

    /// Like a call, it counts in the phase that led to it, however long it took.
    fn count_connection(&mut self, scorer: &mut Scorer, counter: fn(&mut Counts) -> &mut u64) {
        if let Some(phase) = self.connecting_since.take().or(scorer.playing) {
            *counter(&mut scorer.results.phases[phase].counts) += 1;
        }
    }

    fn finish_login(&mut self, client: &Client, scorer: &mut Scorer) {
        if client.cache().table::<Avatar>().get(&self.id).is_some() {
            self.presence = Presence::Playing;
            let took = scorer.now.since(self.login_began);
            if scorer.timeline.is_none() {
                scorer.results.first_logins.record(took);
            } else if let Some(tally) = scorer.tally_at(self.login_began) {
                tally.logins.record(took);
            }
            self.usual_items
                .get_or_insert(client.cache().table::<Item>().len());
        }
    }

    fn take_outcome(&mut self, finished: &Finished, scorer: &mut Scorer) {
        let Some(call) = self.calls.pop_front() else {
            return self.complain(format!("request {} ended twice", finished.request), scorer);
        };
        if call.meant_to_fail && finished.offset().is_some() {
            self.complain(
                format!("request {} failed, yet committed", finished.request),
                scorer,
            );
        }
        self.settle(call, finished.outcome.as_ref(), scorer);
    }

    /// The client itself has refused a call.
    pub fn refuse(&self, call: Pending, why: &impl Display, scorer: &mut Scorer) {
        (scorer.results).count_reason(format!("refused by the client: {why}"), 1);
        let due = call.stamp.due(scorer.now);
        self.note_in_aftermath(due, None, scorer);
        let healthy = self.is_healthy() && scorer.is_fair(call.stamp, due);
        if let Some((tally, second)) = scorer.second_at(due) {
            tally.counts.count_refusal(call.calm);
            tally.record_never(Class::Own, healthy, second, 1);
        }
    }

    /// With no `outcome`, the call may or may not have run.
    fn settle(&mut self, call: Pending, outcome: Option<&Outcome>, scorer: &mut Scorer) {
        let Pending {
            stamp,
            meant_to_fail,
            calm,
        } = call;
        let results = &mut scorer.results;
        match outcome {
            Some(Outcome::Committed { offset, .. }) => results.evidence.confirmed.push(Confirmed {
                offset: *offset,
                stamp,
            }),
            Some(Outcome::Rejected(_)) if meant_to_fail => {}
            Some(Outcome::Rejected(why)) => {
                let why = String::from_bytes(why).unwrap_or_default();
                results.count_reason(
                    format!("rejected: {}", why.trim_end_matches(char::is_numeric)),
                    1,
                );
            }
            Some(Outcome::Failed(why)) => results.count_reason(format!("failed: {why}"), 1),
            Some(Outcome::Refused(why)) => results.count_reason(format!("refused: {why}"), 1),
            None => {
                results.evidence.unsettled.push(stamp);
                results.count_reason("no outcome came".into(), 1);
            }
        }
        let (now, due) = (scorer.now, stamp.due(scorer.now));
        let has_run = matches!(
            outcome,
            Some(Outcome::Committed { .. } | Outcome::Rejected(_))
        );
        if stamp.healthy() {
            self.note_in_aftermath(due, has_run.then(|| now.since(due)), scorer);
        }
        let healthy = self.is_healthy() && scorer.is_fair(stamp, due);
        let Some((tally, second)) = scorer.second_at(due) else {
            return;
        };
        match outcome {
            Some(Outcome::Committed { .. }) => tally.counts.calls_committed += 1,
            Some(Outcome::Rejected(_) | Outcome::Failed(_)) => {
                tally.counts.calls_rejected += 1;
                tally.counts.calls_failing += u64::from(meant_to_fail);
            }
            Some(Outcome::Refused(_)) => tally.counts.count_refusal(calm),
            None => {}
        }
        let wait = now.since(due);
        match outcome {
            _ if !healthy => {}
            Some(_) => tally.outcomes.record(wait),
            None => tally.outcomes.record_never(1),
        }
        if has_run {
            tally.record(Class::Own, healthy, second, wait);
            if healthy && wait > scorer::STALL {
                self.note_stall(due, scorer);
            }
        } else {
            tally.record_never(Class::Own, healthy, second, 1);
        }
    }

    fn lose_connection(&mut self, client: &Client, reason: &Reason, scorer: &mut Scorer) {
        if matches!(reason, Reason::Protocol(_)) {
            self.complain(reason.to_string(), scorer);
        }
        let unasked = self.is_healthy() && self.presence != Presence::Leaving;
        if !self.following {
            return;
        }
        self.seal(client);
        self.connecting_since = scorer.playing;
        if !matches!(reason, Reason::Dropped | Reason::Closed) {
            let who = if unasked { "a healthy" } else { "an unhealthy" };
            scorer
                .results
                .count_reason(format!("{who} client was disconnected: {reason}"), 1);
        }
        if let Some((tally, second)) = scorer.second_at(scorer.now).filter(|_| unasked) {
            tally.counts.healthy_disconnects += 1;
            tally.record_never(Class::Own, true, second, 1);
            self.note_stall(scorer.now, scorer);
            self.note_in_aftermath(scorer.now, None, scorer);
        }
    }

    fn seal(&mut self, client: &Client) {
        let owed_more = self.is_healthy() && self.presence != Presence::Leaving;
        if let Some(span) = self.span.as_mut().filter(|_| self.following) {
            cache_record::seal(span, client.cache());
            span.owed_more = owed_more;
        }
        self.following = false;
    }

    /// Hands in the last of what the bot knows, at a logout or at the end of the run.
    pub fn retire(&mut self, client: &Client, scorer: &mut Scorer) {
        self.seal(client);
        scorer.results.evidence.spans.extend(self.span.take());
        while let Some(call) = self.calls.pop_front() {
            self.settle(call, None, scorer);
        }
        (self.presence, self.trouble, self.client) = (Presence::Offline, None, None);
    }

    pub fn complain(&self, problem: String, scorer: &mut Scorer) {
        scorer
            .results
            .evidence
            .complaints
            .push(format!("player {}: {problem}", self.id));
    }
}
