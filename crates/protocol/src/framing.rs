//! The lengths that let a reader pass over the fields and messages of a later version.

use worldkeep_schema::{DecodeError, Reader, write_varint};

/// Writes `body` after a varint that `header` makes of its length.
#[inline]
pub(crate) fn write_sized(
    out: &mut Vec<u8>,
    header: impl FnOnce(u64) -> u64,
    body: impl FnOnce(&mut Vec<u8>),
) {
    let start = out.len();
    out.push(0);
    body(out);
    match header((out.len() - start - 1) as u64) {
        short @ ..0x80 => out[start] = short as u8,
        long => {
            let mut bytes = Vec::new();
            write_varint(&mut bytes, long);
            out.splice(start..=start, bytes);
        }
    }
}

/// Takes exactly `length` bytes, of which `read` may leave some.
#[inline]
pub(crate) fn read_sized<'a, T>(
    reader: &mut Reader<'a>,
    length: usize,
    read: impl FnOnce(&mut Reader<'a>) -> Result<T, DecodeError>,
) -> Result<T, DecodeError> {
    let start = reader.rest();
    let value = read(reader)?;
    let unread = length.checked_sub(reader.read_since(start).len());
    reader.take(unread.ok_or(DecodeError::Truncated)?)?;
    Ok(value)
}
