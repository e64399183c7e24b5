//! An outcome as a record holds it and a stream keeps it: followed by the request that it is of.

use worldkeep_protocol::Origin;
use worldkeep_schema::{
    CallId, Codec, DecodeError, Offset, Outcome, Reader, write_bytes, write_varint,
};

/// The variant of nearly every outcome, which is coded in line here.
const COMMITTED: u8 = 0;

#[inline(always)]
pub fn write_kept(outcome: &Outcome, origin: Origin, out: &mut Vec<u8>) {
    match outcome {
        Outcome::Committed { offset, value } => write_committed(*offset, value, origin, out),
        _ => {
            outcome.encode(out);
            write_origin(origin, out);
        }
    }
}

#[inline(always)]
pub(crate) fn write_committed(offset: Offset, value: &[u8], origin: Origin, out: &mut Vec<u8>) {
    out.push(COMMITTED);
    write_varint(out, offset.0);
    match value {
        [] => out.push(0),
        _ => write_bytes(out, value),
    }
    write_origin(origin, out);
}

#[inline(always)]
fn write_origin(origin: Origin, out: &mut Vec<u8>) {
    write_varint(out, origin.call.map_or(0, |call| u64::from(call.0) + 1));
    write_varint(out, origin.mark);
}

#[inline(always)]
pub(crate) fn read_kept(bytes: &[u8]) -> Result<(Outcome, Origin), DecodeError> {
    let mut reader = Reader::new(bytes);
    let outcome = match reader.byte()? {
        COMMITTED => Outcome::Committed {
            offset: Offset(reader.varint()?),
            value: match reader.bytes()? {
                [] => Vec::new(),
                value => value.into(),
            },
        },
        _ => {
            let mut whole = Reader::new(bytes);
            let outcome = Outcome::decode(&mut whole)?;
            reader = whole;
            outcome
        }
    };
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
