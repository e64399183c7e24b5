//! The audit: replays what committed, and holds what the clients recorded against it.

mod caches;
mod calls;
mod fact;
mod history;
mod model;
mod trades;

pub use fact::{Change, Commit, Fact, Subject, Wealth};
pub use history::{Entry, Position, read_history};

use crate::evidence::{Evidence, Table};
use crate::plan::Plan;
use crate::tally::{Class, Classes, Tally};
use crate::timeline::Timeline;
use emberfall_module::Stamp;
use worldkeep_schema::{Offset, RequestId};

/// One fault tends to cause thousands of violations, and the first ones say most.
const VIOLATIONS_KEPT: usize = 100;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Violation {
    #[error("player {player}'s {table:?} rows are not their query's result at offset {offset}")]
    WrongCache {
        player: u32,
        table: Table,
        offset: Offset,
    },
    #[error("player {player}'s snapshot is not their queries' result at offset {offset}")]
    WrongSnapshot { player: u32, offset: Offset },
    #[error("player {player} got the wrong rows or tag at offset {offset}")]
    WrongDelivery { player: u32, offset: Offset },
    #[error("player {player} never got offset {offset}")]
    MissingDelivery { player: u32, offset: Offset },
    #[error(
        "player {player} got offset {offset} twice, or though it changes nothing that they see"
    )]
    UnexpectedDelivery { player: u32, offset: Offset },
    #[error(
        "player {player} got {got} transactions that are not the {expected} due to them, in order"
    )]
    WrongDeliveries {
        player: u32,
        got: u64,
        expected: u64,
    },
    #[error("player {player}'s offset went back from {from}")]
    OffsetWentBack { player: u32, from: Offset },
    #[error("player {player} saw offset {offset}, which is past the log's end")]
    AheadOfLog { player: u32, offset: Offset },
    #[error("a call was confirmed at offset {offset}, but is not there")]
    LostCall { offset: Offset },
    #[error("the call at offset {offset} is a second copy, or was reported as not committed")]
    UnconfirmedCall { offset: Offset },
    #[error("request {request} ran again, or out of turn, at offset {offset}")]
    RepeatedRequest { request: RequestId, offset: Offset },
    #[error("offset {offset} holds only part of a trade")]
    SplitTrade { offset: Offset },
    #[error("offset {offset} changes the total gold by {} and goods by {}", gain.gold, gain.goods)]
    NotConserved { offset: Offset, gain: Wealth },
    #[error("the world started with {found:?}, but was seeded with {seeded:?}")]
    WrongTotals { seeded: Wealth, found: Wealth },
    #[error("the log goes from offset {after} to {next}")]
    Gap { after: Offset, next: Offset },
    #[error("the replicas disagree: {0}")]
    ReplicasDisagree(String),
    #[error("{calls} calls never got an outcome")]
    NoOutcome { calls: usize },
    #[error(
        "{clients} clients, player {first}'s among them, had not caught up after the last phase"
    )]
    LeftBehind { clients: usize, first: u32 },
    #[error(
        "the audit's own record ends at offset {recorded}, so the commits up to {committed} could not be checked"
    )]
    ShortRecord { recorded: Offset, committed: Offset },
    #[error("{0}")]
    Complaint(String),
}

pub struct Findings {
    pub violations: u64,
    pub first_violations: Vec<Violation>,
    pub clients_checked: u64,
    pub clients_traced: u64,
    pub transactions_checked: u64,
    /// Deliveries whose rows were checked one by one. Of all others, the offsets were.
    pub deliveries_checked: u64,
    pub trades_checked: u64,
    /// For each phase, the commits made in it and the deliveries that never came.
    pub phases: Vec<Tally>,
    timeline: Timeline,
    /// The due time of the latest call replayed, which is needed to read the next one's.
    replayed_until: worldkeep_schema::Timestamp,
}

impl Findings {
    pub fn report(&mut self, violation: Violation) {
        self.violations += 1;
        if self.first_violations.len() < VIOLATIONS_KEPT {
            self.first_violations.push(violation);
        }
    }

    fn missing(&mut self, stamp: Option<Stamp>, classes: Classes, count: u64) {
        let Some(stamp) = stamp else { return };
        if let Some((phase, second)) = self.timeline.second_at(stamp.due(self.replayed_until)) {
            for class in classes.iter() {
                self.phases[phase].record_never(class, stamp.healthy(), second, count);
            }
        }
    }

    /// For deliveries of which only the number is known.
    fn missing_somewhere(&mut self, count: u64) {
        let at = self.timeline.second_at(self.replayed_until);
        let (phase, second) = at.unwrap_or((self.phases.len() - 1, 0));
        self.phases[phase].record_never(Class::Nearby, true, second, count);
    }
}

pub struct Audit<'a> {
    model: model::Model<'a>,
    caches: caches::Caches<'a>,
    calls: calls::Calls,
    findings: Findings,
    seeded: Wealth,
    found: Wealth,
    offset: Offset,
}

impl<'a> Audit<'a> {
    pub fn new(plan: &'a Plan, timeline: &Timeline, evidence: &'a Evidence) -> Self {
        let mut findings = Findings {
            violations: 0,
            first_violations: Vec::new(),
            clients_checked: 0,
            clients_traced: 0,
            transactions_checked: 0,
            deliveries_checked: 0,
            trades_checked: 0,
            phases: vec![Tally::default(); plan.workload.phases.len()],
            timeline: timeline.clone(),
            replayed_until: timeline.start(),
        };
        for complaint in &evidence.complaints {
            findings.report(Violation::Complaint(complaint.clone()));
        }
        if let calls @ 1.. = evidence.unsettled.len() {
            findings.report(Violation::NoOutcome { calls });
        }
        if let Some(&first) = evidence.left_behind.first() {
            let clients = evidence.left_behind.len();
            findings.report(Violation::LeftBehind { clients, first });
        }
        Self {
            model: model::Model::new(plan),
            caches: caches::Caches::new(plan.players.len(), &evidence.spans, &mut findings),
            calls: calls::Calls::new(evidence),
            findings,
            seeded: seeded_wealth(plan),
            found: Wealth::default(),
            offset: Offset(0),
        }
    }

    pub fn replay(&mut self, entry: &Entry) {
        match entry {
            Entry::StartingRow(fact) => {
                self.found += fact.wealth;
                self.model.apply(&Change {
                    old: None,
                    new: Some(*fact),
                });
                return;
            }
            Entry::Start(offset) => {
                self.offset = *offset;
                let (seeded, found) = (self.seeded, self.found);
                if found != seeded {
                    self.findings
                        .report(Violation::WrongTotals { seeded, found });
                }
            }
            Entry::Commit(commit) => self.check_commit(commit),
        }
        self.caches
            .turn_spans(self.offset, &self.model, &mut self.findings);
    }

    fn check_commit(&mut self, commit: &Commit) {
        let findings = &mut self.findings;
        if commit.offset != self.offset.next() {
            findings.report(Violation::Gap {
                after: self.offset,
                next: commit.offset,
            });
        }
        self.offset = commit.offset;
        findings.transactions_checked += 1;
        if let Some(phase) = findings.timeline.phase_at(commit.made_at) {
            findings.phases[phase].counts.commits_made += 1;
        }
        if let Some(stamp) = commit.stamp {
            findings.replayed_until = stamp.due(findings.replayed_until);
        }
        commit
            .changes
            .iter()
            .for_each(|change| self.model.apply(change));
        trades::check_commit(commit, findings);
        self.calls.check_commit(commit, findings);
        self.caches.check_commit(commit, &self.model, findings);
    }

    /// `committed` is as far as the world got. What the record lacks of that is not lost.
    pub fn finish(mut self, committed: Offset) -> Findings {
        if self.offset < committed {
            let recorded = self.offset;
            self.findings.report(Violation::ShortRecord {
                recorded,
                committed,
            });
            return self.findings;
        }
        self.calls.finish(&mut self.findings);
        self.caches.finish(&mut self.findings);
        self.findings
    }
}

fn seeded_wealth(plan: &Plan) -> Wealth {
    let gold = (plan.characters().map(|row| row.gold))
        .chain(plan.guilds().map(|row| row.bank))
        .chain(plan.markets().map(|row| row.till));
    let goods = (plan.items().map(|row| row.quantity))
        .chain(plan.nodes().map(|row| row.amount))
        .chain(plan.markets().map(|row| row.stock));
    Wealth {
        gold: gold.sum::<u64>() as i64,
        goods: goods.map(i64::from).sum(),
    }
}
