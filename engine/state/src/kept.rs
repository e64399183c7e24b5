//! An outcome as a record holds it and a stream keeps it: followed by the request that it is of.

use worldkeep_protocol::Origin;
use worldkeep_schema::{CallId, Codec, DecodeError, Outcome, Reader, write_varint};

#[inline(always)]
pub fn write_kept(outcome: &Outcome, origin: Origin, out: &mut Vec<u8>) {
    outcome.encode(out);
    write_varint(out, origin.call.map_or(0, |call| u64::from(call.0) + 1));
    write_varint(out, origin.mark);
}

#[inline(always)]
pub(crate) fn read_kept(bytes: &[u8]) -> Result<(Outcome, Origin), DecodeError> {
    let mut reader = Reader::new(bytes);
    let outcome = Outcome::decode(&mut reader)?;
    // Format 1 has no origins.
    if reader.is_empty() {
        return Ok((outcome, Origin::default()));
    }
    let call = reader.varint()?.checked_sub(1).map(u32::try_from);
    let origin = Origin {
        call: (call.transpose().or(Err(DecodeError::BadInteger))?).map(CallId),
        mark: reader.varint()?,
    };
    reader.finish()?;
    Ok((outcome, origin))
}
