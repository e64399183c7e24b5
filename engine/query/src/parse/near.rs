//! Resolves `NEAR((m.x, m.y), (me.x, me.y), radius)`.
//!
//! It holds for at least the rows within the radius along each axis. Its edges lie between the cells of a
//! grid if either side has one, so that a view changes only when its centre comes to another cell.

use super::predicate::{atom, combine, values_of};
use super::{Author, Resolver, Scope};
use crate::error::{Result, invalid};
use crate::grid::GridFunction::{self, Cell, Reach, Start};
use crate::scalar::Operator::{Add, Subtract};
use crate::tree::{Column, Condition, InGrid, Predicate, Term, ValueKind};
use crate::{Comparison, Scalar};
use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};
use std::sync::Arc;
use worldkeep_schema::Grid;
use worldkeep_schema::limits::FIRST_CELL_COLUMN;

pub(crate) const NEAR: &str = "NEAR";

/// The terms that one axis adds at most, besides its own.
const TERMS_PER_AXIS: usize = 16;

/// The rows' coordinates, the centre's and the radius.
fn arguments_of(call: &ast::Function) -> Option<(&[Expr], &[Expr], &Expr)> {
    let FunctionArguments::List(list) = &call.args else {
        return None;
    };
    let is_plain = matches!(call.parameters, FunctionArguments::None)
        && list.clauses.is_empty()
        && list.duplicate_treatment.is_none()
        && call.name.0.len() == 1;
    let arguments = list.args.iter().map(|it| match it {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => Some(it),
        _ => None,
    });
    let [own, centre, radius] = Option::<Vec<_>>::from_iter(arguments)?[..] else {
        return None;
    };
    let (own, centre) = (values_of(own)?, values_of(centre)?);
    (is_plain && own.len() == centre.len() && own.len() <= Grid::AXES_MAX)
        .then_some((own, centre, radius))
}

fn in_grid(function: GridFunction, grid: Grid, of: Term) -> Term {
    Term::InGrid(Arc::new(InGrid { function, grid, of }))
}

/// The grid whose axes these are, in any order, and the column of each one's cell.
fn cells_of(terms: &[Term], scope: &Scope) -> Option<(Grid, Vec<Term>)> {
    // Who may see a row must not depend on an index.
    let (Some(&Term::Column(first)), false) = (terms.first(), scope.author == Author::Rule) else {
        return None;
    };
    let (grid, axes) = scope.table_of(first).layout().grid()?;
    let cell = |term: &Term| match *term {
        Term::Column(Column { source, position }) if source == first.source => {
            let axis = axes.iter().position(|&it| usize::from(it) == position)?;
            let position = FIRST_CELL_COLUMN + axis;
            Some(Term::Column(Column { source, position }))
        }
        _ => None,
    };
    let cells = Option::<Vec<_>>::from_iter(terms.iter().map(cell))?;
    (cells.len() == axes.len()).then_some((grid, cells))
}

impl<'c> Resolver<'c> {
    pub(super) fn near(
        &mut self,
        call: &ast::Function,
        negate: bool,
        scope: &Scope<'c>,
    ) -> Result<Predicate> {
        let (own, centre, radius) = arguments_of(call).ok_or_else(|| {
            invalid(
                "NEAR takes the rows' two or three coordinates, as many of a centre, and a radius, \
                 as in `NEAR((m.x, m.y), (me.x, me.y), 100)`",
            )
        })?;
        scope.read.borrow_mut().uses_near = true;
        let mut numbers = |all: &[Expr]| {
            Result::<Vec<_>>::from_iter(
                all.iter()
                    .map(|it| self.term(it, &ValueKind::Number, scope)),
            )
        };
        let (own, centre) = (numbers(own)?, numbers(centre)?);
        let radius = self.term(radius, &ValueKind::Number, scope)?;
        (self.bytes).add(own.len() * TERMS_PER_AXIS * size_of::<Term>())?;
        let (own_cells, centre_cells) = (cells_of(&own, scope), cells_of(&centre, scope));
        let grid = own_cells.as_ref().or(centre_cells.as_ref()).map(|it| it.0);
        let (centre, reach) = match (grid, centre_cells) {
            (None, _) => (centre, radius),
            (Some(grid), Some((other, cells))) if other.size() == grid.size() => {
                (cells, in_grid(Reach, grid, radius))
            }
            (Some(grid), _) => {
                let cells = centre.into_iter().map(|it| in_grid(Cell, grid, it));
                (cells.collect(), in_grid(Reach, grid, radius))
            }
        };
        // The rows' own columns are then compared with where the centre's cells begin and end.
        let edges = grid.filter(|_| own_cells.is_none());
        let mut parts = Vec::new();
        for (own, centre) in own_cells.map_or(own, |it| it.1).into_iter().zip(centre) {
            let low = scope.computed(centre.clone(), Subtract, reach.clone());
            let high = scope.computed(centre, Add, reach.clone());
            let ends = match edges {
                None => [
                    (Comparison::GreaterOrEqual, low),
                    (Comparison::LessOrEqual, high),
                ],
                Some(grid) => {
                    let next = scope.computed(high, Add, Term::constant(Scalar::Integer(1)));
                    [
                        (Comparison::GreaterOrEqual, in_grid(Start, grid, low)),
                        (Comparison::Less, in_grid(Start, grid, next)),
                    ]
                }
            };
            parts.extend(ends.map(|(comparison, end)| {
                let comparison = if negate {
                    comparison.negated()
                } else {
                    comparison
                };
                atom(own.clone(), Condition::Compare(comparison, end))
            }));
        }
        Ok(combine(!negate, parts))
    }
}
