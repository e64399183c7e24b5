//! Checks every client's cache and deliveries against the model.
//!
//! For every client: the cache at the end of each span, and the offsets delivered during it, in
//! order. For a client with a trace, also the cache after every single transaction.

use super::fact::Commit;
use super::model::Model;
use super::{Findings, Violation};
use crate::evidence::{Deliveries, Digest, Span, Table};
use crate::tally::{Class, Classes};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::num::Wrapping;
use worldkeep_schema::Offset;

pub struct Caches<'a> {
    /// Visited for every delivery, so kept small and apart from the rest.
    watches: Vec<Watch>,
    clients: Vec<Client<'a>>,
    /// When each player's current span next starts or ends.
    turns: BinaryHeap<Reverse<(Offset, u32)>>,
    /// The players that the current commit touches and that need more than counting.
    touched: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct Watch {
    last_touched: Offset,
    expected: Deliveries,
    state: State,
    classes: Classes,
}

#[derive(Clone, Copy, Default, Eq, PartialEq)]
enum State {
    #[default]
    Away,
    /// Between spans, but entitled to deliveries.
    Owed,
    Counted,
    Traced,
}

#[derive(Clone, Default)]
struct Client<'a> {
    /// The current span is last.
    spans: Vec<&'a Span>,
    steps_checked: usize,
    traced_digest: Digest,
}

impl<'a> Caches<'a> {
    pub fn new(players: usize, spans: &'a [Span], findings: &mut Findings) -> Self {
        let mut clients = vec![Client::default(); players];
        for span in spans.iter().rev() {
            let Span {
                player, from, to, ..
            } = *span;
            let later = &mut clients[player as usize].spans;
            if to < from || later.last().is_some_and(|next| next.from < to) {
                findings.report(Violation::OffsetWentBack {
                    player,
                    from: to.max(from),
                });
            }
            later.push(span);
        }
        let first =
            |(player, client): (u32, &Client)| Some(Reverse((client.spans.last()?.from, player)));
        let turns: BinaryHeap<_> = (0..).zip(&clients).filter_map(first).collect();
        findings.clients_checked = turns.len() as u64;
        let traced = |client: &&Client| client.spans.iter().any(|span| span.trace.is_some());
        findings.clients_traced = clients.iter().filter(traced).count() as u64;
        Self {
            watches: vec![Watch::default(); players],
            clients,
            turns,
            touched: Vec::new(),
        }
    }

    /// `model` must hold the commit already.
    pub fn check_commit(&mut self, commit: &Commit, model: &Model, findings: &mut Findings) {
        for change in commit
            .changes
            .iter()
            .filter(|change| change.old != change.new)
        {
            let mut visited = None;
            for fact in change.sides() {
                if visited.replace(fact.subject) != Some(fact.subject) {
                    let class = fact.table.class();
                    model.visit_watchers(fact.subject, |player| {
                        self.touch(player, commit.offset, class)
                    });
                }
            }
        }
        while let Some(player) = self.touched.pop() {
            let watch = self.watches[player as usize];
            match watch.state {
                State::Traced => self.check_step(player, commit, model, findings),
                _ => findings.missing(commit.stamp, watch.classes, 1),
            }
        }
    }

    #[inline]
    fn touch(&mut self, player: u32, offset: Offset, class: Class) {
        let watch = &mut self.watches[player as usize];
        if watch.last_touched != offset {
            watch.last_touched = offset;
            watch.expected.add(offset);
            watch.classes = Classes::default();
            if matches!(watch.state, State::Traced | State::Owed) {
                self.touched.push(player);
            }
        }
        watch.classes.insert(class);
    }

    fn check_step(&mut self, player: u32, commit: &Commit, model: &Model, findings: &mut Findings) {
        let (client, offset) = (&mut self.clients[player as usize], commit.offset);
        let trace = client.spans.last().and_then(|span| span.trace.as_ref());
        let step = trace.and_then(|trace| trace.steps.get(client.steps_checked));
        client.steps_checked += 1;
        findings.deliveries_checked += 1;
        let violation = match step {
            Some(step) if step.offset < offset => Violation::UnexpectedDelivery {
                player,
                offset: step.offset,
            },
            Some(step) if step.offset == offset => {
                client.traced_digest += step.difference;
                let expected: Digest = model.evaluate(player).iter().sum();
                if client.traced_digest == expected && step.tag == commit.stamp {
                    return;
                }
                Violation::WrongDelivery { player, offset }
            }
            _ => Violation::MissingDelivery { player, offset },
        };
        findings.report(violation);
        // All that follows would be wrong for the same reason.
        self.watches[player as usize].state = State::Counted;
    }

    /// Starts and ends the spans that do so at `offset`, where `model` must stand.
    pub fn turn_spans(&mut self, offset: Offset, model: &Model, findings: &mut Findings) {
        while let Some(&Reverse((_, player))) = self.turns.peek().filter(|turn| turn.0.0 <= offset)
        {
            self.turns.pop();
            let next_turn = match self.watches[player as usize].state {
                State::Away | State::Owed => self.start_span(player, model, findings),
                State::Counted | State::Traced => self.end_span(player, model, findings),
            };
            self.turns.extend(next_turn.map(|at| Reverse((at, player))));
        }
    }

    fn start_span(
        &mut self,
        player: u32,
        model: &Model,
        findings: &mut Findings,
    ) -> Option<Offset> {
        let (client, watch) = (
            &mut self.clients[player as usize],
            &mut self.watches[player as usize],
        );
        let span = *client.spans.last()?;
        *watch = Watch {
            state: State::Counted,
            ..Watch::default()
        };
        if let Some(trace) = &span.trace {
            (client.steps_checked, client.traced_digest) = (0, Wrapping(trace.snapshot));
            if client.traced_digest == model.evaluate(player).iter().sum() {
                watch.state = State::Traced;
            } else {
                findings.report(Violation::WrongSnapshot {
                    player,
                    offset: span.from,
                });
            }
        }
        Some(span.to)
    }

    fn end_span(&mut self, player: u32, model: &Model, findings: &mut Findings) -> Option<Offset> {
        let (client, watch) = (
            &mut self.clients[player as usize],
            &mut self.watches[player as usize],
        );
        let span = client.spans.pop()?;
        let tables = Table::ALL
            .into_iter()
            .zip(model.evaluate(player))
            .zip(&span.tables);
        for ((table, _), _) in tables.filter(|((_, expected), held)| expected.0 != **held) {
            findings.report(Violation::WrongCache {
                player,
                table,
                offset: span.to,
            });
        }
        if span.deliveries != watch.expected {
            let (got, expected) = (span.deliveries.count, watch.expected.count);
            findings.report(Violation::WrongDeliveries {
                player,
                got,
                expected,
            });
            findings.missing_somewhere(expected.saturating_sub(got));
        }
        watch.state = if span.owed_more {
            State::Owed
        } else {
            State::Away
        };
        Some(client.spans.last()?.from)
    }

    /// Call this when the log has ended.
    pub fn finish(self, findings: &mut Findings) {
        for Reverse((offset, player)) in self.turns {
            findings.report(Violation::AheadOfLog { player, offset });
        }
    }
}
