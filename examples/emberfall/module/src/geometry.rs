//! Places on the map.
//!
//! A place is a cell and a position inside it, in steps of a quarter metre. Most moves therefore
//! change two columns of one byte each.

use crate::Realm;
use worldkeep_module::prelude::*;

/// A cell is 32 m wide.
pub const STEPS_PER_CELL: u8 = 128;
/// A move is 5 m long.
pub const STRIDE_STEPS: i8 = 20;

pub type Cell = (u16, u16);

#[data]
#[derive(Copy)]
pub struct Place {
    pub cell_x: u16,
    pub cell_y: u16,
    pub x: u8,
    pub y: u8,
}

/// One move, in steps.
#[data]
#[derive(Copy)]
pub struct Stride {
    pub east: i8,
    pub south: i8,
}

impl Stride {
    /// A full stride in one of 24 directions, chosen by any number.
    pub fn heading(choice: u64) -> Self {
        const QUADRANT: [(i8, i8); 6] = [(20, 0), (19, 5), (17, 10), (14, 14), (10, 17), (5, 19)];
        let (along, across) = QUADRANT[(choice % 6) as usize];
        let (east, south) = match choice / 6 % 4 {
            0 => (along, across),
            1 => (-across, along),
            2 => (-along, -across),
            _ => (across, -along),
        };
        Self { east, south }
    }

    pub fn is_allowed(self) -> bool {
        let square = |steps: i8| i32::from(steps).pow(2);
        square(self.east) + square(self.south) <= square(STRIDE_STEPS)
    }
}

impl Place {
    pub fn cell(self) -> Cell {
        (self.cell_x, self.cell_y)
    }

    /// `None` past the map's north or west edge. Only the realm knows where the others are.
    pub fn after(self, stride: Stride) -> Option<Self> {
        let width = i32::from(STEPS_PER_CELL);
        let along = |cell: u16, inside: u8, steps: i8| {
            let total = i32::from(cell) * width + i32::from(inside) + i32::from(steps);
            let cell = u16::try_from(total.div_euclid(width)).ok()?;
            Some((cell, total.rem_euclid(width) as u8))
        };
        let (cell_x, x) = along(self.cell_x, self.x, stride.east)?;
        let (cell_y, y) = along(self.cell_y, self.y, stride.south)?;
        Some(Self {
            cell_x,
            cell_y,
            x,
            y,
        })
    }
}

impl Realm {
    pub fn contains(&self, place: Place) -> bool {
        place.cell_x.max(place.cell_y) < self.map_cells && place.x.max(place.y) < STEPS_PER_CELL
    }

    pub fn in_view(&self, from: Cell, to: Cell) -> bool {
        from.0.abs_diff(to.0).max(from.1.abs_diff(to.1)) <= self.view_radius
    }

    pub fn cells_in_view(&self, from: Cell) -> impl Iterator<Item = Cell> + use<> {
        let (radius, last) = (self.view_radius, self.map_cells.saturating_sub(1));
        let around = move |at: u16| at.saturating_sub(radius)..=at.saturating_add(radius).min(last);
        around(from.0).flat_map(move |x| around(from.1).map(move |y| (x, y)))
    }
}
