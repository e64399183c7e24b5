//! Checks a voter's two copies of the world against each other. Only committed state is compared
//! with other nodes, but calls run on the writer's copy.

use std::collections::BTreeMap;

use worldkeep_log::Position;

/// A writer that leads gives no checksum between the pieces of a migration, so some wait in vain.
const WAITING_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Copies {
    /// The checksum of whichever copy got there first.
    waiting: BTreeMap<Position, u64>,
}

impl Copies {
    /// Takes either copy's checksum. The error says that the other's was different.
    pub fn compare(&mut self, position: Position, checksum: u64) -> Result<(), String> {
        match self.waiting.remove(&position) {
            Some(other) if other != checksum => {
                return Err(format!(
                    "at log entry {}, this voter's two copies of the world differ; restart it to load the world again",
                    position.index
                ));
            }
            Some(_) => {}
            None => drop(self.waiting.insert(position, checksum)),
        }
        if self.waiting.len() > WAITING_MAX {
            self.waiting.pop_first();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_checksums_of_one_place_are_compared() {
        let (mut copies, at) = (Copies::default(), |index| Position { term: 1, index });
        for index in 0..1_000 {
            assert_eq!(copies.compare(at(index), index), Ok(()));
        }
        assert_eq!(copies.compare(at(998), 998), Ok(()));
        assert!(copies.compare(at(999), 998).is_err());
    }
}
