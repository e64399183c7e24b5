//! Finding rows by position.

use crate::abi::{Area, Op, Subject};
use crate::{Context, Rows, Table};
use std::marker::PhantomData;
use worldkeep_schema::Codec;

/// The grid of table `T`, which has `AXES` coordinates. If it is declared `per` some columns, `Per` is
/// their type until [`Grid::per`] has given them a value.
pub struct Grid<T, Per, const AXES: usize> {
    position: u32,
    values: Vec<u8>,
    types: PhantomData<fn(&T) -> Per>,
}

/// The input of [`Op::Within`].
pub(crate) struct Search {
    pub subject: Subject,
    area: Area,
    values: Vec<u8>,
}

impl<T: Table, Per: Codec, const AXES: usize> Grid<T, Per, AXES> {
    #[doc(hidden)]
    pub const fn new(position: u32) -> Self {
        Grid {
            position,
            values: Vec::new(),
            types: PhantomData,
        }
    }

    /// The part of the grid that has the rows with this value, such as one zone.
    pub fn per(mut self, value: &Per) -> Grid<T, (), AXES> {
        value.encode(&mut self.values);
        Grid {
            position: self.position,
            values: self.values,
            types: PhantomData,
        }
    }
}

impl<T: Table, const AXES: usize> Grid<T, (), AXES> {
    pub(crate) fn search(self, corners: [[impl Into<f64> + Copy; AXES]; 2], radius: f64) -> Search {
        let [low, high] = corners.map(|corner| {
            std::array::from_fn(|axis| corner.get(axis).map_or(0.0, |&it| it.into()))
        });
        let (table, index) = (T::POSITION, self.position);
        Search {
            subject: Subject { table, index },
            area: Area { low, high, radius },
            values: self.values,
        }
    }
}

impl Search {
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.area.encode(out);
        out.extend_from_slice(&self.values);
    }
}

impl Context<'_> {
    /// The rows whose distance from `centre` is at most `radius`, in no particular order.
    pub fn within<T: Table, const AXES: usize>(
        &self,
        grid: Grid<T, (), AXES>,
        centre: [impl Into<f64> + Copy; AXES],
        radius: impl Into<f64>,
    ) -> Rows<T> {
        Rows::of(self.search(&grid.search([centre; 2], radius.into())))
    }

    /// The rows from `low` to `high` along each axis, both included, in no particular order.
    pub fn in_box<T: Table, C: Into<f64> + Copy, const AXES: usize>(
        &self,
        grid: Grid<T, (), AXES>,
        low: [C; AXES],
        high: [C; AXES],
    ) -> Rows<T> {
        Rows::of(self.search(&grid.search([low, high], 0.0)))
    }

    pub(crate) fn search(&self, search: &Search) -> (u32, Vec<u8>) {
        let (write, read) = (
            |out: &mut _| search.encode(out),
            |count, rows: &[u8]| (count, rows.into()),
        );
        self.request(Op::Within, search.subject, write, read)
    }
}
