//! A query for the cells around one row. When that row moves, they follow from it without another binding.

use super::Binder;
use crate::grid::GridFunction;
use crate::scalar::{Operator, integer_limits};
use crate::tree::{Condition, Term};
use crate::{Comparison, Filter, Key, Scalar, Table};
use smallvec::SmallVec;
use std::ops::RangeInclusive;
use worldkeep_schema::{ColumnMask, TableId};

/// It lies wholly within its columns' types, so it has as many cells wherever it is.
#[derive(Clone, Debug)]
pub struct Window {
    /// By column.
    axes: SmallVec<[Axis; 2]>,
}

#[derive(Clone, Copy, Debug)]
struct Axis {
    column: u8,
    /// A column of the followed row, and its value.
    followed: u8,
    /// Whether that column is a coordinate, whose cell in the selected table's grid is meant.
    is_coordinate: bool,
    centre: i64,
    /// Of the first cell and of the last, from the centre.
    distances: [i16; 2],
}

impl Axis {
    #[inline]
    fn cells(&self) -> RangeInclusive<i128> {
        let [low, high] = self
            .distances
            .map(|it| i128::from(self.centre) + i128::from(it));
        low..=high
    }
}

impl Window {
    pub fn columns(&self) -> ColumnMask {
        self.axes
            .iter()
            .map(|it| ColumnMask(1 << it.column))
            .collect()
    }

    /// The one on `table` around `row`. `None` if that would reach past the end of a type.
    #[inline]
    pub fn around(&self, table: &Table, (followed, row): (&Table, &[u8])) -> Option<Window> {
        let mut axes = SmallVec::<[Axis; 2]>::from_slice(&self.axes);
        for axis in &mut axes {
            let mut centre = followed.value(row, axis.followed.into());
            if axis.is_coordinate {
                centre = GridFunction::Cell.apply(table.layout().grid()?.0, &centre);
            }
            axis.centre = centre.as_integer()?.try_into().ok()?;
            let (least, greatest) = integer_limits(table.column_type(axis.column.into()))?;
            (least <= *axis.cells().start() && *axis.cells().end() <= greatest).then_some(())?;
        }
        Some(Window { axes })
    }

    /// Gives the key of each cell that `other` lacks. `key` is only lent as a buffer.
    #[inline]
    pub fn cells_outside(
        &self,
        other: &Window,
        table: &Table,
        key: &mut Vec<u8>,
        mut give: impl FnMut(&[u8]),
    ) {
        key.clear();
        complete((&self.axes, Some(&other.axes)), table, key, &mut give);
    }

    /// Whether both have the same keys in the same order, each on its own table.
    #[inline]
    pub fn has_keys_of(&self, table: &Table, (other, others_table): (&Window, &Table)) -> bool {
        let is_same = |(own, other): (&Axis, &Axis)| {
            (own.centre, own.distances) == (other.centre, other.distances)
                && table.column_type(own.column.into())
                    == others_table.column_type(other.column.into())
        };
        self.axes.len() == other.axes.len() && self.axes.iter().zip(&other.axes).all(is_same)
    }

    /// The filter of the cell with that key.
    pub fn cell(&self, table: TableId, key: &[u8]) -> Filter {
        Filter {
            equal: self.columns(),
            key: Key::from_slice(key),
            ..Filter::all(table)
        }
    }
}

/// `others` is `None` once the start of `key` lies outside the other window.
fn complete(
    (axes, others): (&[Axis], Option<&[Axis]>),
    table: &Table,
    key: &mut Vec<u8>,
    give: &mut impl FnMut(&[u8]),
) {
    let ([axis, rest @ ..], length) = (axes, key.len()) else {
        return give(key);
    };
    let (ty, cells) = (table.column_type(axis.column.into()), axis.cells());
    let shared = others.map(|it| (it[0].cells(), &it[1..]));
    for cell in *cells.start()..*cells.end() + 1 {
        let others =
            (shared.as_ref()).and_then(|(cells, rest)| cells.contains(&cell).then_some(*rest));
        if others.is_none_or(|it| !it.is_empty()) {
            Scalar::Integer(cell).write(ty, key);
            match rest.is_empty() {
                true => give(key),
                false => complete((rest, others), table, key, give),
            }
            key.truncate(length);
        }
    }
}

impl Binder<'_, '_, '_> {
    /// Around the row that it is following, if the whole query is one.
    pub(super) fn window(&mut self) -> Option<Window> {
        let ([branch], &[(_, followed, row)]) = (&self.plan.branches[..], &self.rows[..]) else {
            return None;
        };
        let (step, plan) = (branch.target.as_ref()?, self.plan);
        let others = branch.semi_joins.len() + branch.anchors[0].checks.len() + step.tests.len();
        if others + plan.subqueries.len() > 0 || plan.has_rules() || plan.limit.is_some() {
            return None;
        }
        let mut axes = SmallVec::new();
        for conditions in step.conditions.chunk_by(|left, right| left.0 == right.0) {
            let (mut source, mut low, mut high) = (None, i128::MIN, i128::MAX);
            for (_, condition) in conditions {
                let Condition::Compare(comparison, term) = condition else {
                    return None;
                };
                let (column, distance) = self.as_distance(term)?;
                (*source.get_or_insert(column) == column).then_some(())?;
                match comparison {
                    Comparison::Equal => (low, high) = (low.max(distance), high.min(distance)),
                    Comparison::Greater => low = low.max(distance + 1),
                    Comparison::GreaterOrEqual => low = low.max(distance),
                    Comparison::Less => high = high.min(distance - 1),
                    Comparison::LessOrEqual => high = high.min(distance),
                    Comparison::NotEqual => return None,
                }
            }
            let (source, is_coordinate) = source?;
            (is_coordinate || integer_limits(followed.column_type(source)).is_some())
                .then_some(())?;
            axes.push(Axis {
                column: conditions[0].0.try_into().ok()?,
                followed: source.try_into().ok()?,
                is_coordinate,
                centre: 0,
                distances: [low.try_into().ok()?, high.try_into().ok()?],
            });
        }
        let window = Some(Window { axes }).filter(|it| !it.axes.is_empty())?;
        window.around(self.catalog.table(step.table), (followed, row))
    }

    /// A term that is a followed column and a whole number. The column comes with [`Axis::is_coordinate`].
    fn as_distance(&mut self, term: &Term) -> Option<((usize, bool), i128)> {
        let (centre, operator, amount) = match term {
            Term::Column(column) => return Some(((column.position, false), 0)),
            Term::Arithmetic(it) if it.right.sources() == 0 => (&it.left, it.operator, &it.right),
            _ => return None,
        };
        let column = match centre {
            Term::Column(column) => (column.position, false),
            Term::InGrid(it)
                if let (GridFunction::Cell, Term::Column(column)) = (it.function, &it.of) =>
            {
                (column.position, true)
            }
            _ => return None,
        };
        let Ok(Scalar::Integer(amount)) = self.value(amount) else {
            return None;
        };
        let amount = i128::from(i16::try_from(amount).ok()?);
        match operator {
            Operator::Add => Some((column, amount)),
            Operator::Subtract => Some((column, -amount)),
            _ => None,
        }
    }
}
