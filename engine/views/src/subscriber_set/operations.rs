//! Writes one transaction's operations: shared ones, and its own for each connection whose view moved.

use super::commit::{ReboundQueries, ViewMoves};
use super::counts::write_counts;
use super::matching::Matched;
use super::op_order::{OpOrder, OwnOps, sort_rows};
use super::permission_changes::Apart;
use super::routing::{Hit, merge};
use super::subscription::distinct;
use super::view_move::{Touched, ViewMove};
use super::{Subscriber, SubscriberId, SubscriberSet, row_counts};
use crate::deltas::{DeltaStep, Sides, Span, TopicId};
use crate::encoder::Encoder;
use crate::{Deltas, Eviction};
use smallvec::SmallVec;
use worldkeep_query::{Catalog, Table};
use worldkeep_schema::TableId;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{Lapses, WorldAt, work};
use worldkeep_state::Change;
use worldkeep_store::SlotId;

/// The unwritten rows that enter or leave any of a connection's topics, each with that topic's shape. Sorted.
type Crossing = SmallVec<[(TableId, u32); 4]>;

/// The rows that the old topics had and that the new ones have. It shows `note` every hit on either.
fn own_hits(
    view_move: &ViewMove,
    subscriber: &Subscriber,
    by_topic: &[Hit],
    mut note: impl FnMut(&&Hit),
) -> Vec<Hit> {
    let hits_on = |topic: TopicId| {
        let from = &by_topic[by_topic.partition_point(|hit| hit.topic < topic)..];
        from.iter().take_while(move |hit| hit.topic == topic)
    };
    let mut own = Vec::new();
    for (topics, side) in [
        (&view_move.old, Sides::BEFORE),
        (&view_move.new, Sides::AFTER),
    ] {
        for &topic in topics {
            let on_side = hits_on(topic)
                .inspect(&mut note)
                .filter(|hit| hit.sides | side == hit.sides);
            own.extend(on_side.map(|hit| Hit {
                sides: side,
                ..*hit
            }));
        }
    }
    for subscription in subscriber
        .subscriptions
        .iter()
        .filter(|_| !view_move.has_all)
    {
        for &topic in &subscription.topics {
            own.extend(
                hits_on(topic)
                    .filter(|_| !view_move.new.contains(&topic))
                    .inspect(&mut note),
            );
        }
    }
    own
}

impl SubscriberSet {
    /// A connection whose topics change gets its own operations, since the shared ones would be wrong.
    pub(super) fn write_view_moves(
        &mut self,
        (after, matching, apart): (WorldAt, &Matched, Option<&Apart>),
        (view_moves, until): (&ViewMoves, usize),
        deltas: &mut Deltas,
    ) {
        let mut by_topic = SmallVec::<[Hit; 8]>::from_slice(&matching.hits);
        by_topic.sort_unstable_by_key(|hit| hit.topic);
        let written = &matching.rows[..matching.written];
        let written = written.iter().filter_map(|row| Some((row.table, row.new?)));
        let written: SmallVec<[(TableId, &[u8]); 4]> = distinct(written.collect());
        for &(id, ref view_move, ref movers) in view_moves {
            let subscriber = &self.subscribers[SlotId(id)];
            let (connection, principal) = (subscriber.connection, subscriber.principal);
            if !self.has_time_for(id, until, deltas) {
                continue;
            }
            let budget = self.move_budget();
            if deltas.op_bytes() > self.limits.deltas_bytes_max {
                self.evict(id, Eviction::TooLong, deltas);
                continue;
            }
            let start = deltas.ops.len();
            let lapses = Lapses::new(principal.identity);
            let own = after
                .spending(&budget)
                .minding(after.lapses.unwrap_or(&lapses));
            // Any other unwritten row may have been tried only for another connection's sake.
            let is_written = |hit: &Hit| (hit.row as usize) < matching.written;
            let place = |hit: &Hit| (self.topics[hit.group].encoder().output().shape, hit.row);
            let mut crossing = Crossing::new();
            let mut hits = own_hits(view_move, &self.subscribers[SlotId(id)], &by_topic, |hit| {
                crossing.extend((!is_written(hit) && hit.sides != Sides::BOTH).then(|| place(hit)));
            });
            let crossing = distinct(crossing);
            let is_touched =
                |hit: &Hit| is_written(hit) || crossing.binary_search(&place(hit)).is_ok();
            hits.retain(is_touched);
            let rows =
                apart.map(|it| it.read((own, &self.topics), view_move, (&mut hits, is_touched)));
            let unwritten = (crossing.iter())
                .filter_map(|&(shape, row)| Some((shape, matching.rows[row as usize].new?)));
            let unwritten: SmallVec<[_; 4]> = distinct(unwritten.collect());
            let touched = Touched {
                written: &written,
                unwritten: &unwritten,
                hits: &by_topic,
            };
            merge(&mut hits, 0);
            // A slide writes all but its counts in order.
            let mut queries = self.subscribers[SlotId(id)].subscriptions.iter();
            let has_counts = !matching.counts.is_empty() && queries.any(|it| it.role().is_count());
            let order = match view_move.has_all || has_counts {
                true => OpOrder::OfCommit,
                false => OpOrder::AsWritten,
            };
            let mut ops = OwnOps::new(&mut deltas.ops, order);
            self.write_touched(after.catalog, &matching.rows, &mut hits, &mut ops);
            let mut counts = |held| write_counts(&self.topics, held, &matching.counts, &mut ops);
            if view_move.has_all {
                counts([&view_move.old, &view_move.new]);
            } else if has_counts {
                (self.subscribers[SlotId(id)].subscriptions.iter())
                    .for_each(|it| counts([&it.topics; 2]));
            }
            let is_begun = view_move.write_moved_rows(
                own,
                &mut self.topics,
                (touched, rows.as_ref().filter(|it| !it.by_topic.is_empty())),
                (&mut ops, SNAPSHOT_BYTES_MAX),
            );
            let (bytes, (copies, copied_bytes)) = (ops.len(), ops.finish());
            if self.end_move(own, (id, movers), (is_begun, bytes), deltas) {
                self.topics.pass_instructions(deltas);
                deltas.add_own(connection, start, (&copies, copied_bytes));
            } else {
                deltas.ops.truncate(start);
            }
        }
    }

    /// Counts the work of a move that has come to so many bytes. Returns false if it evicts the subscriber.
    #[inline]
    pub(super) fn end_move(
        &mut self,
        own: WorldAt,
        (id, movers): (SubscriberId, &ReboundQueries),
        (is_begun, bytes): (bool, usize),
        deltas: &mut Deltas,
    ) -> bool {
        let (subscriber, budget) = (&mut self.subscribers[SlotId(id)], own.budget);
        row_counts::complete(own, &mut self.topics, subscriber, &self.limits);
        self.work += budget.spent();
        self.tried += bytes / work::BYTES_PER_ROW;
        self.count_move(id, movers, budget.spent() + bytes / work::BYTES_PER_ROW);
        let subscriber = &self.subscribers[SlotId(id)];
        if !is_begun {
            self.evict(id, Eviction::TooLong, deltas);
        } else if budget.is_exhausted() || self.check_size(subscriber, bytes).is_err() {
            self.evict(id, Eviction::after(budget), deltas);
        }
        !self.subscribers[SlotId(id)].evicted
    }

    fn write_touched(
        &self,
        catalog: &Catalog,
        rows: &[Change],
        hits: &mut [Hit],
        out: &mut OwnOps,
    ) {
        let place = |hit: &Hit| (hit.row, self.topics[hit.group].form.role.shape());
        hits.sort_unstable_by_key(place);
        let row_of = |hit: &Hit| rows[hit.row as usize];
        sort_rows(|it| (catalog.table(row_of(it).table), row_of(it)), hits);
        for hits in hits.chunk_by(|left, right| place(left) == place(right)) {
            let change = &rows[hits[0].row as usize];
            let sides = hits
                .iter()
                .fold(Sides::NEITHER, |sides, hit| sides | hit.sides);
            let (group, table) = (&self.topics[hits[0].group], catalog.table(change.table));
            group
                .encoder()
                .write_change(table, change, sides, out.bytes);
            out.note(
                group,
                (!change.columns.is_empty()).then_some(hits[0].row as usize),
            );
        }
    }
}

/// Encodes one row once for each shape and choice of columns. A connection has only one choice for a shape.
#[inline]
pub(crate) fn write_shared<'e>(
    (table, change): (&Table, Change),
    hits: &mut [Hit],
    encoder: impl Fn(&Hit) -> &'e Encoder,
    deltas: &mut Deltas,
) {
    if hits.len() > 1 {
        hits.sort_unstable_by_key(|hit| {
            let output = encoder(hit).output();
            (output.shape, output.columns.0, hit.topic)
        });
    }
    for hits in hits.chunk_by(|left, right| encoder(left).output() == encoder(right).output()) {
        let mut encode = |sides| {
            let (encoder, ops) = (encoder(&hits[0]), &mut deltas.ops);
            Span::extending(ops, |out| encoder.write_change(table, &change, sides, out))
        };
        if let [Hit { topic, sides, .. }] = *hits {
            let op = encode(sides);
            deltas
                .steps
                .extend((!op.is_empty()).then_some(DeltaStep::Row { topic, op }));
            continue;
        }
        let all = hits
            .iter()
            .fold(Sides::NEITHER, |sides, hit| sides | hit.sides);
        let occurs = |sides| sides == all || hits.iter().any(|hit| hit.sides == sides);
        let ops = Sides::SOME.map(|sides| {
            if occurs(sides) {
                encode(sides)
            } else {
                Span::default()
            }
        });
        if ops.iter().any(|op| !op.is_empty()) {
            let sides = hits.iter().map(|hit| (hit.topic, hit.sides));
            let topics = Span::extending(&mut deltas.sides, |out| out.extend(sides));
            deltas.steps.push(DeltaStep::Netted { topics, ops });
        }
    }
}
