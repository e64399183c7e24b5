//! The order in which to work on rows that a rule has picked, which decides where a budget runs out.

const SORTED_IN_PLACE_MAX: usize = 1024;

/// Puts rows in an order that shows nothing of where they are stored, which hidden rows affect.
pub fn conceal_order(rows: &mut [&[u8]]) {
    if rows.len() < 2 {
        return;
    }
    let leading = |row: &[u8]| {
        row.first_chunk()
            .map_or(0, |bytes| u64::from_be_bytes(*bytes))
    };
    match rows.len() <= SORTED_IN_PLACE_MAX {
        true => rows.sort_unstable(),
        // Most comparisons then need not wait for a row.
        false => rows.sort_by_cached_key(|row| (row.len() >= 8, leading(row), *row)),
    }
}
