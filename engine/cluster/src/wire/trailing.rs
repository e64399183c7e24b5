//! A field that a later release has added at the very end of a message.

use worldkeep_schema::{Codec, DecodeError, Reader};

/// `None` from a program that does not know the field. Nothing may follow it but others of its kind.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Trailing<T>(pub Option<T>);

impl<T> From<T> for Trailing<T> {
    fn from(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T: Codec> Codec for Trailing<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.iter().for_each(|value| value.encode(out));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let value = (!reader.is_empty()).then(|| T::decode(reader));
        value.transpose().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::wire::{Outlook, Profile};
    use crate::wire_position::WirePosition;
    use crate::{Place, ProgramLevels, VoterId};

    #[test]
    fn an_earlier_releases_profile_has_no_outlook_and_no_spoiled_one_panics() {
        let (own, of_edges) = (5, None);
        let earlier = (
            Place::default(),
            true,
            7_u64,
            ProgramLevels { own, of_edges },
        )
            .to_bytes();
        assert!(Profile::from_bytes(&earlier).unwrap().outlook.0.is_none());
        let outlook = Outlook {
            roster_version: 12,
            partners: vec![VoterId(2), VoterId(3)],
            last_heard: Some((VoterId(2), Duration::from_millis(30))),
            has_run_for: Duration::from_secs(9),
            unread_through: WirePosition(Default::default()),
            is_compiling: false,
        };
        let later = [earlier, outlook.to_bytes(), (1_u64 << 30).to_bytes()].concat();
        let read = Profile::from_bytes(&later).unwrap().outlook.0.unwrap();
        assert_eq!(read.partners, outlook.partners);
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut spoiled = later[..random.usize(1..=later.len())].to_vec();
            let place = random.usize(..spoiled.len());
            spoiled[place] = random.u8(..);
            _ = Profile::from_bytes(&spoiled);
        }
    }
}
