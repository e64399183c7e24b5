//! Keeps a search in place when the query's guess at what a rule opens is wrong.
//!
//! A query *guesses* if it constrains a column whose values the rule looks up. If a wrong guess left
//! no selection, then the work of searching, and so a refusal for it, would show whether the guess
//! held. So the same selections are made either way, each with a [`Test::Verdict`].

use super::step::Conditions;
use crate::{Scalar, Selection, Test, Verdict};
use std::collections::HashMap;
use worldkeep_schema::ColumnMask;

/// Gives the selections of `own` within each of `permits`, which are those of the rule's `branch`.
/// All are settled. `key` is only lent as a buffer.
pub(super) fn select_with_verdicts<'a>(
    (own, guessed, ruled): (&Conditions<'a>, ColumnMask, ColumnMask),
    (permits, branch): (Vec<Conditions<'a>>, usize),
    key: &mut Vec<u8>,
    give: &mut dyn FnMut(Selection),
) {
    let table = own.domains.table;
    let wrong = Verdict {
        holds: false,
        has_key: false,
        guess: own.domains.hash_of_ranges(guessed) ^ branch as u64,
        ruled,
        guessed,
        comparisons: permits
            .first()
            .map_or(0, |permit| permit.tests.len() as u32),
    };
    // Permits that differ only in a guessed column make the same selection. Each has its place in
    // the order, and whether any of them lets it through.
    let mut found = HashMap::<Selection, (usize, Verdict)>::new();
    for mut both in permits {
        let mut exact = both.domains.clone();
        exact.intersect(&own.domains);
        let may_hold = (both.domains).meet_widely(&own.domains, &exact, guessed);
        both.add_tests_and_joins(own);
        both.multiply(key, |selection| {
            let mut values = table.split_key(&selection.filter.key, selection.filter.equal);
            let has_key = values.all(|(column, value)| {
                !guessed.contains(column)
                    || (exact.of(column)).admits(&Scalar::read(table.column_type(column), value))
            });
            drop(values);
            let place = found.len();
            let (_, verdict) = found.entry(selection).or_insert((place, wrong));
            verdict.has_key |= has_key;
            verdict.holds |= has_key && may_hold;
        });
    }
    let mut found = Vec::from_iter(found);
    found.sort_unstable_by_key(|(_, (place, _))| *place);
    for (mut selection, (_, verdict)) in found {
        let tests = std::mem::take(&mut selection.filter.tests).into_iter();
        selection.filter.tests = tests.chain([Test::Verdict(verdict)]).collect();
        give(selection);
    }
}
