//! The arithmetic of cells, in which `NEAR` is planned.

use crate::Scalar;
use worldkeep_schema::Grid;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum GridFunction {
    /// Of a coordinate: its cell.
    Cell,
    /// Of a distance: the most cells that it can lead across.
    Reach,
    /// Of a cell: its least coordinate.
    Start,
}

impl GridFunction {
    pub fn apply(self, grid: Grid, value: &Scalar) -> Scalar {
        if value.is_null() {
            return Scalar::Null;
        }
        let number = value.as_float();
        match self {
            GridFunction::Cell => Scalar::Integer(grid.cell_at(number).into()),
            GridFunction::Reach if number < 0.0 => Scalar::Null,
            GridFunction::Reach => {
                let cells = number / grid.size() + rounding_of(grid);
                Scalar::Integer(cells.ceil().min(u16::MAX.into()) as i128)
            }
            // The outermost cells have no end.
            GridFunction::Start if number <= i16::MIN.into() => Scalar::Float(f64::NEG_INFINITY),
            GridFunction::Start if number > i16::MAX.into() => Scalar::Float(f64::INFINITY),
            GridFunction::Start => Scalar::Float(number * grid.size()),
        }
    }
}

/// In cells, more than the most by which rounding can move two coordinates apart. That is nothing if a float holds
/// each cell's start exactly, for which the size must leave room for the 16 bits of a cell's number.
fn rounding_of(grid: Grid) -> f64 {
    match grid.size().to_bits().trailing_zeros() >= i16::BITS {
        true => 0.0,
        false => 1e-9,
    }
}

#[cfg(test)]
mod tests {
    use super::GridFunction::{Cell, Reach, Start};
    use super::*;

    #[test]
    fn the_cells_in_reach_have_every_coordinate_within_the_radius() {
        for tenths in 1..200 {
            let grid = Grid::new(2, f64::from(tenths) / 10.0);
            let apply = |it: GridFunction, to: f64| it.apply(grid, &Scalar::Float(to)).as_float();
            for (centre, radius) in (-300..300).flat_map(|x| (1..24).map(move |r| (x, r))) {
                let [centre, radius] = [centre, radius].map(f64::from);
                let (cell, reach) = (apply(Cell, centre), apply(Reach, radius));
                let span = apply(Start, cell - reach)..apply(Start, cell + reach + 1.0);
                for edge in [centre - radius, centre + radius] {
                    let is_found = (apply(Cell, edge) - cell).abs() <= reach;
                    assert!(
                        is_found && span.contains(&edge),
                        "{grid:?}: {edge} from {centre}"
                    );
                }
            }
        }
    }
}
