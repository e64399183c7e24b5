//! Finds the rows in an area through a table's grid.

use super::scans::{index_of, write_rows};
use crate::fault::Fault;
use worldkeep_module::abi::Area;
use worldkeep_schema::{Codec, Grid, Reader};
use worldkeep_state::Table;

const PREFETCHED_ROWS_MAX: usize = 32;

/// Serves [`Op::Within`](worldkeep_module::abi::Op::Within).
pub(super) fn within(
    table: &Table,
    index: usize,
    input: &[u8],
    bytes_max: usize,
    output: &mut Vec<u8>,
) -> Result<u32, Fault> {
    let (def, layout, mut input) = (index_of(table, index)?, table.layout(), Reader::new(input));
    let grid = (def.grid).ok_or_else(|| Fault::Other("only a grid can search an area".into()))?;
    let (Area { low, high, radius }, values) = (Area::decode(&mut input)?, input.rest());
    let (equal, axes) = grid.split(&def.columns);
    let (least, most) = (low.map(|it| it - radius), high.map(|it| it + radius));
    if !(radius >= 0.0 && (0..axes.len()).all(|axis| least[axis] <= most[axis])) {
        return Ok(0);
    }
    let is_inside = |row: &&[u8]| {
        let mut squares = 0.0;
        let is_in_box = axes.iter().enumerate().all(|(axis, &column)| {
            let at = layout.coordinate(row, column);
            squares += (low[axis] - at).max(at - high[axis]).max(0.0).powi(2);
            (least[axis]..=most[axis]).contains(&at)
        });
        is_in_box && squares <= radius * radius
    };
    let [xs, ys, zs]: [_; Grid::AXES_MAX] = std::array::from_fn(|axis| match axis < axes.len() {
        true => grid.cell_at(least[axis])..=grid.cell_at(most[axis]),
        false => 0..=0,
    });
    if [&xs, &ys, &zs]
        .map(|it| it.len() as u64)
        .iter()
        .product::<u64>()
        > table.len() as u64
    {
        let rows = (table.rows()).filter(|row| layout.has_values(row, equal, values));
        return write_rows(rows.filter(is_inside), bytes_max, output);
    }
    let (mut key, mut count) = (values.to_vec(), 0);
    for (x, y) in xs.flat_map(|x| ys.clone().map(move |y| (x, y))) {
        for z in zs.clone() {
            key.truncate(values.len());
            [x, y, z][..axes.len()]
                .iter()
                .for_each(|it| it.encode(&mut key));
            let rows = table.lookup(index, &key);
            rows.prefetch(PREFETCHED_ROWS_MAX);
            count += write_rows(rows.filter(is_inside), bytes_max, output)?;
        }
    }
    Ok(count)
}
