//! What following a past commit would take. The live code has no limit on trying the rows that it wrote.

use crate::deltas::TopicId;
use crate::topics::Topics;
use std::collections::BTreeMap;
use worldkeep_schema::TableId;
use worldkeep_state::Change;

/// Taking one of a commit's changes out of the history. Trying it is counted by the live code.
pub(super) const PAST_CHANGE_WORK: usize = 2;

pub(super) fn has_too_many_tries(topics: &Topics, changes: &[Change], most: usize) -> bool {
    if changes.len() * (PAST_CHANGE_WORK + topics.group_count() + topics.len()) <= most {
        return false;
    }
    let mut rows_by_table = BTreeMap::<TableId, usize>::new();
    for run in changes.chunk_by(|left, right| left.table == right.table) {
        *rows_by_table.entry(run[0].table).or_default() += run.len();
    }
    let work_in = |(table, rows)| rows * (PAST_CHANGE_WORK + tries_per_row(topics, table));
    rows_by_table.into_iter().map(work_in).sum::<usize>() > most
}

pub(super) fn tries_per_row(topics: &Topics, table: TableId) -> usize {
    let interest = topics.interest(table);
    let reaches_others = !(interest.joining.is_empty() && interest.listing.is_empty());
    let is_tried = |&id: &TopicId| {
        let form = &topics.group_of(id).form;
        (reaches_others || form.table == table) && form.search.as_ref().is_none_or(|it| !it.exact)
    };
    let groups = match reaches_others {
        true => topics.group_count(),
        false => interest.anchors.len() + interest.selecting.len(),
    };
    groups + topics.ids().filter(is_tried).count()
}
