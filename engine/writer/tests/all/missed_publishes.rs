//! A node gives up a world before a publish that was not sized for it takes its memory, and only then.

use crate::edge_memory::{load, publish_fully};
use crate::memory::{is_committed, set_limit};
use crate::migrations::{MODULES, filled};
use crate::rig::{ADMIN, Client, Rig};
use worldkeep_module::Module;
use worldkeep_state::{Applied, Capacity, RecordError, World};

/// A node's measure of its world, and its capacity for a limit on that.
type Kind = (fn(&World) -> usize, fn(usize) -> Capacity);

const EDGE: Kind = (World::edge_bytes, Capacity::Edge);
const VOTER: Kind = (World::least_voter_bytes, voter);

/// With the least reserve that a voter has.
fn voter(limit: usize) -> Capacity {
    let bytes_max = limit + limit / 14;
    Capacity::Voter { limit, bytes_max }
}

pub mod before_seeding {
    use worldkeep_module::prelude::*;

    module! { tables: [], calls: [] }
}

pub mod seeding {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Tile {
        #[key]
        pub id: u32,
        #[index(ordered)]
        pub height: u8,
    }

    fn seed(cx: &Context) -> Result<()> {
        (0..50_000).for_each(|id| cx.insert(&Tile { id, height: 0 }));
        Ok(())
    }

    module! { tables: [Tile], calls: [], migrate: seed }
}

pub mod indexing {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Tile {
        #[key]
        pub id: u32,
        #[index(ordered)]
        pub height: u8,
        #[index]
        #[default]
        pub owner: u64,
    }

    module! { tables: [Tile], calls: [] }
}

pub mod more_indexing {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Tile {
        #[key]
        #[index(ordered)]
        pub id: u32,
        #[index(ordered)]
        pub height: u8,
        #[index]
        pub owner: u64,
    }

    module! { tables: [Tile], calls: [] }
}

/// Replays a publish on nodes of many sizes that the writer did not know, some of which must give up.
/// A node cannot choose where batches end, so all of it comes in one.
fn replay_on_small_nodes(rig: &mut Rig, admin: &mut Client, module: &Module) {
    let (mut before, logged) = (rig.committed.clone(), rig.log.len());
    let outcome = publish_fully(rig, admin, module);
    assert!(is_committed(&outcome), "{outcome:?}");
    for (size_of, capacity) in [EDGE, VOTER] {
        let (least, most) = (size_of(&before), 2 * size_of(&rig.committed));
        let gives_up = |step: &usize| {
            let limit = least + (most.max(2 * least) - least) * step / 16;
            let mut node = load(&mut before, capacity(limit)).unwrap();
            let result = node.apply_batch(&rig.log[logged..], &mut Applied::default());
            // One piece may always arrive, which the least memory that a node may have allows for.
            let (bytes, bytes_max) = (size_of(&node), limit + limit / 14);
            assert!(bytes <= bytes_max + (1 << 20), "{bytes} of {limit}");
            if let Err(RecordError::TooLarge(lack)) = result {
                let bound = match capacity(limit) {
                    Capacity::Voter { bytes_max, .. } => bytes_max,
                    _ => limit,
                };
                assert_eq!(lack.bytes_max, bound);
                return true;
            }
            result.unwrap();
            assert_eq!(node.checksum(), rig.committed.checksum());
            false
        };
        assert!((1..16).contains(&(1..=16).filter(gives_up).count()));
    }
}

#[test]
fn a_node_that_missed_a_publish_sees_its_size_coming() {
    for has_limit in [true, false] {
        let rig = &mut Rig::without_module(Default::default());
        let admin = &mut rig.open(ADMIN, false);
        let empty = publish_fully(rig, admin, &before_seeding::MODULE);
        assert!(is_committed(&empty));
        if has_limit {
            set_limit(rig, 1, 1 << 30, &[]);
        }
        for module in [&seeding::MODULE, &indexing::MODULE, &more_indexing::MODULE] {
            replay_on_small_nodes(rig, admin, module);
        }
    }
}

#[test]
fn a_voter_whose_limit_the_world_keeps_to_gives_up_nothing_that_was_accepted() {
    let mut published = 0;
    for seed in 0..40 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (rig, admin) = &mut filled();
        let limit = rig.committed.memory_bytes() * random.usize(100..600) / 100;
        set_limit(rig, 1, limit, &[]);
        // Its own may be a little lower, as on another machine of the same kind.
        let capacity = voter(limit - random.usize(..limit / 17));
        let (mut node, logged) = (load(&mut rig.committed, capacity).unwrap(), rig.log.len());
        for step in 1..12 {
            if random.bool() && rig.committed.schema().call_named("put").is_some() {
                for batch in 0..random.u32(..10) {
                    let first = step * 50_000 + batch * 5000;
                    rig.ask(admin, rig.call("put", (first, 5000u32, 0u32)));
                }
            }
            // The slow conversions come first, and take minutes of the world's time.
            let outcome = publish_fully(rig, admin, MODULES[random.usize(3..MODULES.len())]);
            published += u32::from(is_committed(&outcome));
        }
        let result = node.apply_batch(&rig.log[logged..], &mut Applied::default());
        assert_eq!(result, Ok(()), "seed {seed}");
        load(&mut node, capacity).unwrap();
    }
    assert!(published > 40, "{published}");
}
