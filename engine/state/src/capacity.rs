//! How large a world a node can hold, and the measure by which it gives one up before it runs out.
//!
//! The writer accepts only what fits the limits that the world records. A node with less memory than
//! that has had no say in the log, so it also counts what a record takes while it is applied. The
//! others must not: a commit that they all gave up on would stop the world.

use crate::{MemoryLimit, World};

/// Machines of one kind differ a little, as do two starts of one. A node's reserve covers a limit
/// that is one part in this many above its own.
const TOLERANCE_SHARE: usize = 16;

/// A voter that has had no say lends the world one part in this many of its reserve. It needs the rest
/// for the log that it is fetching, and for the allocator's waste.
const LENT_SHARE: usize = 8;
/// With one record's buffers it may be this part, since up to half of those is never touched.
const LENT_FOR_WORK_SHARE: usize = 2;

#[derive(Clone, Copy, Debug)]
pub enum Capacity {
    /// Both bound [`World::least_voter_bytes`].
    Voter {
        /// What it asks the world to keep to.
        limit: usize,
        /// What it can bear of a world that does.
        bytes_max: usize,
    },
    /// A limit on [`World::edge_bytes`].
    Edge(usize),
    /// A limit on [`World::memory_bytes`].
    Counted(usize),
}

/// A world needs more than a node has. Unlike other errors, this is no fault of an image or a record.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error(
    "the world takes over {} MiB on this node, which has no room for more",
    bytes_max >> 20
)]
pub struct NoRoom {
    pub bytes_max: usize,
    /// The memory of a voter for which the world was sized, if this node has less.
    pub enough_bytes: Option<usize>,
}

impl Capacity {
    /// How many copies of the world apply each record side by side.
    fn copies(self) -> usize {
        match self {
            Capacity::Voter { .. } => 2,
            Capacity::Edge(_) | Capacity::Counted(_) => 1,
        }
    }

    pub(crate) fn size_of(self, world: &World) -> usize {
        match self {
            Capacity::Voter { .. } => world.least_voter_bytes(),
            Capacity::Edge(_) => world.edge_bytes(),
            Capacity::Counted(_) => world.memory_bytes(),
        }
    }

    /// Whether the writer has been keeping to a limit that is too high for this node.
    fn has_no_say(self, world: &World) -> bool {
        let (own, of_edges) = match self {
            Capacity::Voter { limit, .. } => (limit, None),
            Capacity::Edge(limit) => (limit, world.edge_limit()),
            Capacity::Counted(_) => return false,
        };
        let limits = world.memory_limit().into_iter().chain(of_edges);
        limits.map(|it| it.full).min() > Some(own.saturating_add(own / TOLERANCE_SHARE))
            && world.are_limits_binding()
    }

    pub(crate) fn bytes_max(self, world: &World) -> usize {
        match self {
            Capacity::Voter { .. } if self.has_no_say(world) => self.bytes_max_without_say(),
            Capacity::Voter { bytes_max, .. }
            | Capacity::Edge(bytes_max)
            | Capacity::Counted(bytes_max) => bytes_max,
        }
    }

    /// What it bears of a world that was sized for a larger node.
    pub fn bytes_max_without_say(self) -> usize {
        self.with_part_of_reserve(LENT_SHARE)
    }

    fn with_part_of_reserve(self, share: usize) -> usize {
        match self {
            Capacity::Voter { limit, bytes_max } => {
                let kept_back = MemoryLimit::of(limit as u64).map_or(0, MemoryLimit::kept_back);
                bytes_max.min(limit.saturating_add(kept_back / share))
            }
            Capacity::Edge(bytes_max) | Capacity::Counted(bytes_max) => bytes_max,
        }
    }

    #[cold]
    pub(crate) fn no_room(self, world: &World) -> NoRoom {
        let limit = world.memory_limit().filter(|_| self.has_no_say(world));
        NoRoom {
            bytes_max: self.bytes_max(world),
            enough_bytes: limit.map(MemoryLimit::voter_bytes),
        }
    }

    /// What each copy of the world may add.
    pub(crate) fn room(self, world: &World) -> Result<usize, NoRoom> {
        let left = self.bytes_max(world).checked_sub(self.size_of(world));
        Ok(left.ok_or_else(|| self.no_room(world))? / self.copies())
    }
}

impl World {
    /// Fails if it has outgrown the node that loaded it.
    pub fn check_room(&self) -> Result<(), NoRoom> {
        self.check_room_for(0)
    }

    /// What this copy may add.
    pub(crate) fn room(&self) -> Result<usize, NoRoom> {
        self.capacity.map_or(Ok(usize::MAX), |it| it.room(self))
    }

    pub(crate) fn check_room_for(&self, bytes: usize) -> Result<(), NoRoom> {
        match self.capacity {
            Some(capacity) if bytes > capacity.room(self)? => Err(capacity.no_room(self)),
            _ => Ok(()),
        }
    }

    pub(crate) fn has_no_say(&self) -> bool {
        self.capacity.is_some_and(|it| it.has_no_say(self))
    }

    /// For what this copy holds only while it applies a record.
    #[cold]
    pub(crate) fn check_room_for_work(&self, bytes: usize) -> Result<(), NoRoom> {
        let Some(capacity) = self.capacity.filter(|it| it.has_no_say(self)) else {
            return Ok(());
        };
        let needed = capacity.size_of(self) + capacity.copies() * bytes;
        match needed <= capacity.with_part_of_reserve(LENT_FOR_WORK_SHARE) {
            true => self.check_room(),
            false => Err(capacity.no_room(self)),
        }
    }
}

#[test]
fn a_limit_that_an_earlier_release_recorded_makes_no_voter_strict() {
    let (limit, bytes_max) = (256 << 20, 384 << 20);
    let (mut world, mut undo) = (World::new(), crate::Undo::default());
    world.capacity = Some(Capacity::Voter { limit, bytes_max });
    let mut earlier = world.begin(&mut undo);
    (earlier.change_counter(true, b"memory", |_| Some(4 << 30))).unwrap();
    earlier.record_drafts(&mut Vec::new());
    assert!(world.memory_limit().is_some());
    assert_eq!(world.check_room_for_work(limit), Ok(()));
    assert_eq!(world.check_room_for(160 << 20), Ok(()));

    (world.begin(&mut undo)).set_voter_limits(&[(1, 4 << 30)].into(), &mut Vec::new());
    assert!(world.check_room_for_work(limit).is_err() && world.check_room_for(160 << 20).is_err());
}
