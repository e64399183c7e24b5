//! Says a small change to a long value in a few bytes.
//!
//! A splice is like a patch: a mask of columns, and something for each marked one. That is a count
//! of edits to the old value's encoding. Each edit keeps some bytes, drops some, and adds some. What
//! is left after the last one is kept.

use std::ops::Range;
use worldkeep_schema::short::common_length;
use worldkeep_schema::{Codec, DecodeError, Reader, RowLayout, Type, write_bytes, write_varint};

/// Fewer equal bytes between two changes are sent again.
const MATCH_BYTES: usize = 16;

pub(crate) fn write(layout: &RowLayout, old: &[u8], new: &[u8], out: &mut Vec<u8>) {
    let mask_at = out.len();
    out.resize(mask_at + layout.column_count().div_ceil(8), 0);
    let columns = layout.split(old).zip(layout.split(new)).enumerate();
    for (column, (old, new)) in columns.filter(|(_, (old, new))| old != new) {
        out[mask_at + column / 8] |= 1 << (column % 8);
        // JavaScript may lose a NaN's bits, and so could not make the old encoding again.
        let edits = match holds_nan(layout.column_type(column), &mut Reader::new(old)) {
            Ok(false) => differences(old, new),
            _ => vec![(0..old.len(), 0..new.len())],
        };
        write_varint(out, edits.len() as u64);
        let mut done = 0;
        for (dropped, added) in edits {
            ((dropped.start - done) as u64, dropped.len() as u64).encode(out);
            write_bytes(out, &new[added]);
            done = dropped.end;
        }
    }
}

/// Reads a splice, and returns the patch that does the same. It leaves out any column for which
/// `old_value` has no encoding.
pub fn to_patch(
    splice: &mut Reader<'_>,
    column_count: usize,
    old_value: impl Fn(usize) -> Option<Vec<u8>>,
) -> Result<Vec<u8>, DecodeError> {
    let mask = splice.take(column_count.div_ceil(8))?;
    let mut patch = vec![0; mask.len()];
    for column in (0..8 * mask.len()).filter(|column| mask[column / 8] >> (column % 8) & 1 == 1) {
        if column >= column_count {
            return Err(DecodeError::UnknownColumn);
        }
        let old = old_value(column);
        let mut old = old.as_deref().map(Reader::new);
        for _ in 0..splice.length()? {
            let ((kept, dropped), added) = (<(u32, u32)>::decode(splice)?, splice.bytes()?);
            if let Some(old) = &mut old {
                patch.extend_from_slice(old.take(kept as usize)?);
                old.take(dropped as usize)?;
                patch.extend_from_slice(added);
            }
        }
        if let Some(old) = old {
            patch.extend_from_slice(old.rest());
            patch[column / 8] |= 1 << (column % 8);
        }
    }
    Ok(patch)
}

/// The parts of `old` that give way, in order, each with the part of `new` that takes its place.
fn differences(old: &[u8], new: &[u8]) -> Vec<(Range<usize>, Range<usize>)> {
    let tail = common_tail(old, new);
    let (old, new) = (&old[..old.len() - tail], &new[..new.len() - tail]);
    let (mut differences, mut from, mut to) = (Vec::new(), 0, 0);
    loop {
        let same = common_length(&old[from..], &new[to..]);
        (from, to) = (from + same, to + same);
        if (from, to) == (old.len(), new.len()) {
            return differences;
        }
        let (old, new) = (&old[from..], &new[to..]);
        let (dropped, added) = next_match(old, new).unwrap_or((old.len(), new.len()));
        let early = common_tail(&old[..dropped], &new[..added]);
        let (dropped, added) = (from..from + dropped - early, to..to + added - early);
        (from, to) = (dropped.end, added.end);
        differences.push((dropped, added));
    }
}

/// A place in each at which the two agree again. It looks twice as far each time, so the work is in
/// proportion to the bytes that it passes over.
fn next_match(old: &[u8], new: &[u8]) -> Option<(usize, usize)> {
    let mut reach = MATCH_BYTES / 2;
    while reach < 2 * old.len().max(new.len()) {
        let last = new.len().checked_sub(MATCH_BYTES)?;
        let wanted = |at: usize| &new[at..at + MATCH_BYTES];
        // Where bytes repeat, the nearest match would seldom be the lasting one.
        if reach <= last && old.get(reach..reach + MATCH_BYTES) == Some(wanted(reach)) {
            return Some((reach, reach));
        }
        let near = &old[..old.len().min(2 * reach + MATCH_BYTES)];
        let at = reach.min(last);
        if let Some(found) = memchr::memmem::find(near, wanted(at)) {
            return Some((found, at));
        }
        reach *= 2;
    }
    None
}

fn common_tail(left: &[u8], right: &[u8]) -> usize {
    let blocks = left.rchunks_exact(64).zip(right.rchunks_exact(64));
    let whole = 64 * blocks.take_while(|(left, right)| left == right).count();
    let bytes = (left.iter().rev().skip(whole)).zip(right.iter().rev().skip(whole));
    whole + bytes.take_while(|(left, right)| left == right).count()
}

fn holds_nan(ty: &Type, value: &mut Reader<'_>) -> Result<bool, DecodeError> {
    let mut found = false;
    match ty {
        Type::F32 => found = f32::decode(value)?.is_nan(),
        Type::F64 => found = f64::decode(value)?.is_nan(),
        Type::Option(inner) => found = bool::decode(value)? && holds_nan(inner, value)?,
        Type::List(element) => {
            for _ in 0..value.length()? {
                found |= holds_nan(element, value)?;
            }
        }
        Type::Array(element, length) => {
            for _ in 0..*length {
                found |= holds_nan(element, value)?;
            }
        }
        Type::Struct(fields) => {
            for field in &fields.fields {
                found |= holds_nan(&field.ty, value)?;
            }
        }
        Type::Enum(variants) => {
            found = holds_nan(&variants.fields[u32::decode(value)? as usize].ty, value)?;
        }
        _ => ty.skip(value)?,
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_schema::{Field, Typed};

    /// Checks the splice between two rows of one column, and returns it.
    fn splice_between<T: Codec + Typed>(old: &T, new: &T) -> Vec<u8> {
        let layout = RowLayout::new(&[Field::new("value", T::ty())], &[]);
        let (old, new) = (old.to_bytes(), new.to_bytes());
        let (mut splice, mut row) = (Vec::new(), Vec::new());
        write(&layout, &old, &new, &mut splice);
        let patch = to_patch(&mut Reader::new(&splice), 1, |_| Some(old.clone())).unwrap();
        (layout.apply_patch(&old, &mut Reader::new(&patch), &mut row)).unwrap();
        assert!(row == new, "the splice gives another value");
        splice
    }

    #[test]
    fn a_few_changes_anywhere_take_a_few_bytes() {
        for seed in 0..300 {
            let mut random = fastrand::Rng::with_seed(seed);
            let old = Vec::from_iter((0..20_000).map(|_| random.u8(..)));
            let (mut new, mut added) = (old.clone(), 0);
            for _ in 0..4 {
                let mut size = || [0, 1, 30, 900][random.usize(..4)];
                let (dropped, count) = (size(), size());
                let at = random.usize(..=new.len() - dropped);
                new.splice(at..at + dropped, (0..count).map(|_| random.u8(..)));
                added += count + dropped;
            }
            // Changes that lie within each other's reach may be sent as one.
            let bytes = splice_between(&old, &new).len();
            assert!(bytes <= 3 * added + 80, "seed {seed}: {bytes} for {added}");
        }
    }

    #[test]
    fn changes_in_place_stay_small_where_bytes_repeat() {
        let (mut random, mut old) = (fastrand::Rng::with_seed(1), vec![0u8; 60_000]);
        for _ in 0..2000 {
            let mut new = old.clone();
            (0..3).for_each(|_| new[random.usize(..60_000)] ^= 1);
            let bytes = splice_between(&old, &new).len();
            assert!(bytes < 60, "{bytes}");
            old = new;
        }
    }

    #[test]
    fn any_two_values_have_a_splice() {
        let mut random = fastrand::Rng::with_seed(2);
        for _ in 0..20_000 {
            let (rarity, mut values) = (random.u8(1..40), [Vec::new(), Vec::new()]);
            for value in &mut values {
                value.resize_with(random.usize(..150), || u8::from(random.u8(..=rarity) == 0));
            }
            splice_between(&values[0], &values[1]);
        }
    }

    #[test]
    fn nothing_is_kept_of_a_value_that_holds_a_nan() {
        for (first, is_small) in [(1.5, true), (-f32::NAN, false)] {
            let old = vec![Some((first, 7u8)); 500];
            let new = [&old[..], &[None]].concat();
            assert_eq!(splice_between(&old, &new).len() < 20, is_small);
        }
    }

    #[test]
    fn a_splice_that_does_not_fit_is_refused() {
        let read = |splice: &[u8]| to_patch(&mut Reader::new(splice), 1, |_| Some(vec![2, 7, 8]));
        assert_eq!(read(&[1, 1, 2, 1, 1, 9]), Ok(vec![1, 2, 7, 9]));
        assert_eq!(read(&[1, 1, 2, 2, 1, 9]), Err(DecodeError::Truncated));
        assert_eq!(read(&[2, 0]), Err(DecodeError::UnknownColumn));
    }
}
