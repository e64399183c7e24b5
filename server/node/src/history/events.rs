//! Tells restarts, elections and publishes from one look at a node to the next.

use std::collections::BTreeMap;
use std::mem::replace;

use worldkeep_api::{Event, EventKind, Status, VoterStatus};
use worldkeep_config::NodeConfig;
use worldkeep_schema::Moment;

/// When the node last applied a publish, if it has, and the digest of the world's module.
type Published = Option<(Option<Moment>, [u8; 16])>;

/// Looks are a second apart.
const STANDSTILL_SECONDS: f64 = 3.0;
/// How often a node must have served after a standstill, before what it finds counts as new again.
const LOOKS_TO_CATCH_UP: u32 = 3;
const WENT_DOWN: &str = "went down";

#[derive(Default)]
pub(super) struct Witness {
    name: String,
    last_look: f64,
    looks_to_catch_up: u32,
    term: Option<u64>,
    published: Published,
    has_served: bool,
    serving: bool,
    draining: bool,
    voters: BTreeMap<u32, Voter>,
    spare: Option<u32>,
}

#[derive(Default)]
struct Voter {
    boot: Option<u32>,
    /// In a row. The first may only show that this node has stood still.
    silent_looks: u32,
    /// When it was last heard in the run that `boot` names.
    heard_at: f64,
}

impl Voter {
    fn see(&mut self, now: f64, voter: &VoterStatus) -> Vec<Event> {
        let looks = if voter.is_silent() {
            self.silent_looks + 1
        } else {
            0
        };
        let old_boot = voter.boot.and_then(|boot| self.boot.replace(boot));
        let heard_at = voter.silent_seconds.map_or(self.heard_at, |it| now - it);
        let last_heard_at = replace(&mut self.heard_at, heard_at);
        let has_restarted = old_boot.is_some() && voter.boot.is_some() && old_boot != voter.boot;
        let started = (now, EventKind::Start, "started");
        let told = match (replace(&mut self.silent_looks, looks), looks) {
            // It was back before its silence could be told.
            (..2, _) if has_restarted => {
                vec![(last_heard_at, EventKind::Trouble, WENT_DOWN), started]
            }
            _ if has_restarted => vec![started],
            (_, 2) => vec![(heard_at, EventKind::Trouble, "fell silent")],
            (2.., 0) => vec![(now, EventKind::Recovery, "answers again")],
            _ => Vec::new(),
        };
        Vec::from_iter(told.into_iter().map(|(at, kind, what)| Event {
            at,
            kind,
            text: format!("voter {} {what}", voter.id),
        }))
    }
}

impl Witness {
    pub fn new(config: &NodeConfig) -> Self {
        let host = config.clients.names.first().cloned();
        let host = host.unwrap_or(config.clients.listen.to_string());
        Witness {
            name: (config.id).map_or(format!("edge {host}"), |id| format!("voter {id}")),
            ..Witness::default()
        }
    }

    pub fn start(&self) -> Event {
        Event {
            at: 0.0,
            kind: EventKind::Start,
            text: format!("{} started", self.name),
        }
    }

    /// The end of its last run, still without a time.
    pub fn fall(&self) -> Event {
        Event {
            at: 0.0,
            kind: EventKind::Trouble,
            text: format!("{} {WENT_DOWN}", self.name),
        }
    }

    pub fn see(&mut self, status: &Status, published: Published) -> Vec<Event> {
        let (mut events, at, name) = (Vec::new(), status.uptime_seconds, &self.name);
        for voter in status.voters.iter().filter(|it| Some(it.id) != status.id) {
            events.extend(self.voters.entry(voter.id).or_default().see(at, voter));
        }
        let last_look = replace(&mut self.last_look, at);
        if at - last_look > STANDSTILL_SECONDS {
            self.looks_to_catch_up = LOOKS_TO_CATCH_UP;
            events.extend(replace(&mut self.serving, false).then(|| Event {
                at: last_look,
                kind: EventKind::Trouble,
                text: format!("{name} stopped serving"),
            }));
        }
        let is_current = self.has_served && self.looks_to_catch_up == 0;
        self.looks_to_catch_up = self.looks_to_catch_up.saturating_sub(status.serving.into());
        let mut tell = |kind, text| events.push(Event { at, kind, text });
        // What a node finds as it starts or wakes has happened at some earlier time, unless it took part.
        if let Some(primary) = status.primary
            && self.term.replace(status.term) != Some(status.term)
            && (is_current || status.id == Some(primary))
        {
            let text = format!("voter {primary} became the primary in term {}", status.term);
            tell(EventKind::Election, text);
        }
        let spare = status.spares.first().map(|spare| spare.id);
        if let (Some(old), Some(new)) = (replace(&mut self.spare, spare), spare)
            && old != new
            && is_current
        {
            let text = format!("voter {old} took the seat of voter {new}");
            tell(EventKind::Recovery, text);
        }
        if let Some((applied_at, digest)) = published {
            let (known_at, known) = self.published.replace((applied_at, digest)).unzip();
            if is_current && (known != Some(digest) || known_at.flatten() < applied_at) {
                let text = format!("module {} was published", hex::encode(&digest[..4]));
                tell(EventKind::Publish, text);
            }
        }
        match (replace(&mut self.serving, status.serving), status.serving) {
            (true, false) => tell(EventKind::Trouble, format!("{name} stopped serving")),
            (false, true) if self.has_served => {
                tell(EventKind::Recovery, format!("{name} serves again"));
            }
            _ => {}
        }
        match (
            replace(&mut self.draining, status.draining),
            status.draining,
        ) {
            (false, true) => tell(EventKind::Drain, format!("{name} began to drain")),
            (true, false) => tell(EventKind::Drain, format!("{name} takes clients again")),
            _ => {}
        }
        self.has_served |= status.serving;
        events
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_wakes_tells_when_it_stopped_and_nothing_that_it_missed() {
        let mut witness = Witness::new(&NodeConfig::voter(1, "", ""));
        let looks = [
            (1.0, 4),
            (2.0, 4),
            (20.0, 4),
            (21.0, 5),
            (22.0, 5),
            (23.0, 5),
        ];
        let told = looks.into_iter().flat_map(|(uptime_seconds, term)| {
            let status = Status {
                serving: true,
                uptime_seconds,
                term,
                primary: Some(2),
                ..Status::default()
            };
            witness.see(&status, Some((None, [term as u8; 16])))
        });
        assert_eq!(
            Vec::from_iter(told.map(|it| format!("{}: {}", it.at, it.text))),
            ["2: voter 1 stopped serving", "20: voter 1 serves again"]
        );
    }

    #[test]
    fn a_standby_tells_each_change_once_and_nothing_that_it_only_found() {
        let mut witness = Witness::new(&NodeConfig::voter(1, "", ""));
        let mut see = |(term, primary), (boot, silent), published_at| {
            let status = Status {
                id: Some(1),
                serving: true,
                term,
                primary: Some(primary),
                voters: vec![VoterStatus {
                    id: 2,
                    boot,
                    silent_seconds: Some(silent),
                    ..VoterStatus::default()
                }],
                ..Status::default()
            };
            let events = witness.see(&status, Some((Some(Moment(published_at)), [0xab; 16])));
            Vec::from_iter(events.into_iter().map(|it| it.text)).join("; ")
        };
        assert_eq!(see((4, 2), (Some(7), 0.0), 1), "");
        assert_eq!(
            see((5, 3), (Some(7), 3.0), 1),
            "voter 3 became the primary in term 5"
        );
        assert_eq!(see((5, 3), (None, 4.0), 1), "voter 2 fell silent");
        assert_eq!(see((5, 3), (Some(8), 0.0), 1), "voter 2 started");
        assert_eq!(
            see((5, 3), (Some(8), 0.0), 2),
            "module abababab was published"
        );
        assert_eq!(see((5, 3), (Some(8), 0.0), 2), "");
        assert_eq!(
            see((5, 3), (Some(9), 0.0), 2),
            "voter 2 went down; voter 2 started"
        );
    }
}
