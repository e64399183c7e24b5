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
                Scalar::Integer((number / grid.size()).ceil().min(u16::MAX.into()) as i128)
            }
            // The outermost cells have no end.
            GridFunction::Start if number <= i16::MIN.into() => Scalar::Float(f64::NEG_INFINITY),
            GridFunction::Start if number > i16::MAX.into() => Scalar::Float(f64::INFINITY),
            GridFunction::Start => Scalar::Float(number * grid.size()),
        }
    }
}
