//! The world's format level. It is one of the engine's counters, so it is imaged, replayed and undone
//! like any row. A record of its own raises it, at which a program that is too old stops.

use worldkeep_schema::{FIRST_FORMAT_LEVEL, NewerFormat};

use crate::{Cause, Transaction, Undo, World};

const LEVEL: &[u8] = b"format";
/// The counter's key, encoded ahead since it is asked for in every turn.
const LEVEL_KEY: &[u8] = b"\x01\x06format";

impl World {
    /// Records and images of this world may use nothing that a later level has brought.
    pub fn format_level(&self) -> u32 {
        let stored = u32::try_from(self.counter_with_key(LEVEL_KEY));
        stored.unwrap_or(u32::MAX).max(FIRST_FORMAT_LEVEL)
    }

    /// Lets this copy go up to that level and no further. The default is this program's highest.
    pub fn limit_format_level(&mut self, level_max: u32) -> Result<(), NewerFormat> {
        self.format_level_max = level_max;
        NewerFormat::check(self.format_level(), level_max)
    }

    /// Only for a world that is about to be founded.
    pub fn start_at_format_level(&mut self, level: u32) {
        (self.begin(&mut Undo::default())).raise_format_level(level, &mut Vec::new());
    }

    /// Whether this copy is below that level, and could go there.
    pub fn can_rise_to(&self, level: u32) -> bool {
        self.format_level() < level && level <= self.format_level_max
    }
}

impl Transaction<'_> {
    /// Writes a record that takes no offset, if the world [can rise](World::can_rise_to) so far.
    pub fn raise_format_level(mut self, level: u32, out: &mut Vec<u8>) {
        if self.world().can_rise_to(level) {
            let changed = self.change_counter(true, LEVEL, |_| Some(level.into()));
            changed.expect("one counter fits in a transaction");
            self.record(&Cause::FormatLevel(level), out);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Applied, ImageLoader, RecordError};

    const NEXT: u32 = FIRST_FORMAT_LEVEL + 1;

    fn world_up_to(level_max: u32) -> World {
        let mut world = World::new();
        world.limit_format_level(level_max).unwrap();
        world
    }

    fn raise(world: &mut World, level: u32) -> Vec<u8> {
        let mut records = Vec::new();
        (world.begin(&mut Undo::default())).raise_format_level(level, &mut records);
        records
    }

    #[test]
    fn a_level_only_rises_and_an_older_program_refuses_its_record_and_its_image() {
        let mut world = world_up_to(NEXT);
        assert!(raise(&mut world, NEXT + 1).is_empty());
        let records = raise(&mut world, NEXT);
        assert!(raise(&mut world, NEXT).is_empty() && raise(&mut world, NEXT - 1).is_empty());

        let mut follower = world_up_to(NEXT);
        follower
            .apply_batch(&records, &mut Applied::default())
            .unwrap();
        assert_eq!(
            (follower.format_level(), follower.checksum()),
            (NEXT, world.checksum())
        );

        let refusal = NewerFormat::check(NEXT, NEXT - 1).unwrap_err();
        let replayed = world_up_to(NEXT - 1).apply_batch(&records, &mut Applied::default());
        assert_eq!(replayed, Err(RecordError::NewerFormat(refusal)));
        let mut loaded = ImageLoader::load(world.image()).unwrap();
        assert_eq!(loaded.limit_format_level(NEXT - 1), Err(refusal));
    }
}
