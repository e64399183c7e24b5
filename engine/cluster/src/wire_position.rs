//! A position in the log, in the form in which it is sent and stored.

use worldkeep_log::Position;
use worldkeep_schema::{Codec, DecodeError, Reader};

/// Terms and indexes are refused from here on, so arithmetic on them cannot overflow.
const NUMBER_LIMIT: u64 = 1 << 62;

/// A [`Position`] on the wire.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct WirePosition(pub Position);

impl Codec for WirePosition {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.0.term, self.0.index).encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (term, index) = (bounded(reader.varint()?)?, bounded(reader.varint()?)?);
        // Raft takes term 0 to match any index that it does not hold.
        if (term == 0) != (index == 0) {
            return Err(DecodeError::BadInteger);
        }
        Ok(WirePosition(Position { term, index }))
    }
}

pub(crate) fn bounded(number: u64) -> Result<u64, DecodeError> {
    if number < NUMBER_LIMIT {
        Ok(number)
    } else {
        Err(DecodeError::BadInteger)
    }
}
