//! Keeps a commit that opens or closes a permission from trying a player's conditions on the values that
//! it writes under it: the old ones if it opens it, and the new ones if it closes it.
//!
//! The topics that come or go with such a permission are set *apart*. The commit's rows cannot find
//! them. Instead each is read at the one offset at which its connections hold it.

use super::routing::Hit;
use super::subscription::distinct;
use super::view_move::ViewMove;
use super::{TopicIds, for_each_row};
use crate::deltas::{Sides, TopicId};
use crate::topics::{Role, Subject, Topics};
use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;
use worldkeep_query::{Filter, Selection};
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::{WorldAt, work};
use worldkeep_state::Change;

type Row<'a> = (TableId, &'a [u8]);

/// Of one commit.
pub(super) struct Apart<'a> {
    /// Sorted.
    topics: TopicIds,
    /// The positions of the affected rows, by their old values and by their new ones.
    positions: [HashMap<Row<'a>, u32>; 2],
}

/// The rows of one connection's topics that are apart, but for those that the commit has affected.
#[derive(Default)]
pub(super) struct RowsApart<'a> {
    /// With how many it has in all.
    pub by_topic: HashMap<TopicId, (Vec<&'a [u8]>, u32)>,
    pub topics_of: HashMap<Row<'a>, SmallVec<[TopicId; 1]>>,
}

/// The topic, or a ranking's inputs.
fn selections<'t>(topics: &'t Topics, id: &'t TopicId) -> &'t [TopicId] {
    (topics[*id].ranking()).map_or(std::slice::from_ref(id), |it| &it.spec.inputs)
}

/// Those of a selection that a commit can open or close.
fn permits(world_at: WorldAt, topics: &Topics, id: TopicId) -> Vec<Filter> {
    let filters = topics[id]
        .selection()
        .filters()
        .filter(|it| it.gate().can_close());
    filters
        .map(|it| it.permit(world_at.catalog.table(it.table)))
        .collect()
}

impl<'a> Apart<'a> {
    /// Unlists them, once all views are bound again. `None` if there are none.
    #[inline]
    pub fn set<'s>(
        after: WorldAt,
        topics: &mut Topics,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        view_moves: impl Iterator<Item = &'s ViewMove>,
    ) -> Option<Apart<'a>> {
        let is_gone = |topics: &Topics, id: TopicId| topics[id].holders == 0;
        let can_close = |&id: &TopicId| {
            let group = topics.group_of(id);
            // An event has no old values.
            group.can_close
                && topics[id].listed
                && !matches!(group.form.role, Role::Anchor { .. })
                && (is_gone(topics, id) || !group.table().holds_events())
        };
        let mut apart = distinct(TopicIds::from_iter(
            topics.turnover(after.offset).filter(can_close),
        ));
        if apart.is_empty() {
            return None;
        }
        // In the past, later commits may have written under them too.
        let is_past = after.offset < after.world.offset();
        // Its connection was left behind while it was being bound, so it has neither side of the commit.
        let is_abandoned = |id: TopicId| topics[id].born == after.offset && is_gone(topics, id);
        let mut written = SmallVec::<[TableId; 8]>::new();
        for Change { table, .. } in changes.clone() {
            written.extend((!written.contains(&table)).then_some(table));
        }
        // Most commits that change a permission write nothing that it could be about.
        apart.retain(|&mut id| {
            let selection = topics[id].selection();
            let hinted = selection.filter.gate().hints().iter().map(|it| it.far);
            let mut tables = selection.filters().map(|it| it.table).chain(hinted);
            is_past || is_abandoned(id) || tables.any(|it| written.contains(&it))
        });
        if apart.is_empty() {
            return None;
        }
        let mut permitted = HashSet::new();
        for view_move in view_moves {
            for (own, other) in [
                (&view_move.old, &view_move.new),
                (&view_move.new, &view_move.old),
            ] {
                let other = other.iter().flat_map(|id| selections(topics, id));
                let kept =
                    HashSet::<_>::from_iter(other.flat_map(|&id| permits(after, topics, id)));
                let is_kept = |id: &&TopicId| {
                    apart.binary_search(id).is_ok()
                        && permits(after, topics, **id)
                            .iter()
                            .all(|it| kept.contains(it))
                };
                permitted.extend(
                    own.iter()
                        .flat_map(|id| selections(topics, id))
                        .filter(is_kept)
                        .copied(),
                );
            }
        }
        let mut known = HashMap::new();
        let mut is_written_under = |permit: Filter, is_gone: bool| {
            *known
                .entry((permit, is_gone))
                .or_insert_with_key(|(permit, _)| {
                    let changes = changes.clone().filter(|it| it.table == permit.table);
                    let mut hidden = changes.filter_map(|it| if is_gone { it.new } else { it.old });
                    hidden.any(|row| after.permits(permit, row))
                })
        };
        // Rows that it shows under a key while it closes that were never seen either.
        let shows_others = |id: TopicId| {
            let Selection { filter, semi_joins } = topics[id].selection();
            let joined = semi_joins
                .iter()
                .filter(|it| it.kind.of_rule)
                .map(|it| it.filter.table);
            let mut deciding = joined.chain(filter.gate().hints().iter().map(|it| it.far));
            deciding.any(|table| written.contains(&table))
        };
        apart.retain(|&mut id| {
            let mut permits = permits(after, topics, id).into_iter();
            !permitted.contains(&id)
                && permits.any(|it| {
                    is_past
                        || is_abandoned(id)
                        || shows_others(id)
                        || is_written_under(it, is_gone(topics, id))
                })
        });
        let has_feed_apart = |id: &TopicId| {
            matches!(topics[*id].subject, Subject::Ranking(_))
                && selections(topics, id)
                    .iter()
                    .any(|it| apart.binary_search(it).is_ok())
        };
        let rankings = Vec::from_iter(topics.turnover(after.offset).filter(has_feed_apart));
        apart.extend(rankings);
        apart.iter().for_each(|&id| topics.unlist(id));
        (!apart.is_empty()).then(|| Apart {
            topics: distinct(apart),
            positions: Default::default(),
        })
    }

    /// Takes the affected rows, which must include all that were written. Lists the topics that stay.
    pub fn end_matching(&mut self, after: WorldAt, topics: &mut Topics, rows: &[Change<'a>]) {
        for (position, row) in (0..).zip(rows) {
            for (positions, image) in self.positions.iter_mut().zip([row.old, row.new]) {
                positions.extend(image.map(|it| ((row.table, it), position)));
            }
        }
        for &id in &self.topics {
            if topics[id].holders > 0 {
                topics.list(after, id);
            }
        }
    }

    /// Appends to `hits` the affected rows that the connection had in those topics, or has now.
    pub fn read<'r>(
        &self,
        (after, topics): (WorldAt<'r, '_>, &Topics),
        view_move: &ViewMove,
        (hits, is_touched): (&mut Vec<Hit>, impl Fn(&Hit) -> bool),
    ) -> RowsApart<'r>
    where
        'a: 'r,
    {
        let mut found = RowsApart::default();
        let before = (
            &view_move.old,
            Sides::BEFORE,
            after.at(Offset(after.offset.0 - 1)),
        );
        let both = [before, (&view_move.new, Sides::AFTER, after)];
        let positions: &[HashMap<Row<'r>, u32>; 2] = &self.positions;
        for ((held, sides, world_at), positions) in both.into_iter().zip(positions) {
            for &topic in held
                .iter()
                .filter(|&it| self.topics.binary_search(it).is_ok() && !topics.role(*it).is_count())
            {
                let (group, (rows, count)) = (
                    topics[topic].group,
                    found.by_topic.entry(topic).or_default(),
                );
                let table = topics[group].form.table;
                for_each_row(world_at, topics, topic, |value| {
                    *count += 1;
                    let hit = |&row: &u32| Hit {
                        row,
                        topic,
                        group,
                        sides,
                    };
                    match positions.get(&(table, value)).map(hit).filter(&is_touched) {
                        Some(hit) => hits.push(hit),
                        None => {
                            rows.push(value);
                            found
                                .topics_of
                                .entry((table, value))
                                .or_default()
                                .push(topic);
                        }
                    }
                    world_at.budget.spend(work::REMEMBERED_ROW)
                });
            }
        }
        found
    }
}
