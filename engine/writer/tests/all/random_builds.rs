//! No build of derived data that stays within its module's cap lacks room, whatever came before.

use crate::memory::{is_committed, set_limit};
use crate::rig::{ADMIN, Rig};
use std::sync::LazyLock;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Codec, Outcome, Refusal};
use worldkeep_writer::WriterConfig;

pub static ZONES: LazyLock<Vec<u8>> = LazyLock::new(|| {
    worldkeep_devtools::test_game(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/zones"))
});

/// For each of the two kinds, with its scratch memory. The module's cap is 160 MiB.
const KIND_MIB_MAX: u32 = 72;

fn play(seed: u64) {
    let random = &mut fastrand::Rng::with_seed(seed);
    let rig = &mut Rig::without_module(WriterConfig::default());
    let admin = &mut rig.open(ADMIN, false);
    set_limit(rig, 1, random.usize(120..160) << 20, &[]);
    let publish = || Action::Publish(Publish::new(ZONES.clone()));
    assert!(is_committed(&rig.ask(admin, publish())));
    let mut kept_mib = [0; 2];
    for step in 0..60 {
        let (place, is_map) = (format!("seed {seed}, step {step}"), random.bool());
        let kept = &mut kept_mib[usize::from(is_map)];
        match random.u8(..12) {
            0..3 => {
                *kept = [0, random.u32(..KIND_MIB_MAX), KIND_MIB_MAX][random.usize(..3)];
                let scratch = (KIND_MIB_MAX - *kept) * random.u32(..2);
                let outcome = rig.ask(admin, rig.call("resize", (is_map, *kept, scratch)));
                assert!(is_committed(&outcome), "{place}: {outcome:?}");
            }
            3..5 => match rig.ask(admin, rig.call("walk", is_map)) {
                Outcome::Committed { value, .. } => assert_eq!(value, kept.to_bytes(), "{place}"),
                outcome => panic!("{place}: {outcome:?}"),
            },
            5..7 => {
                let login = rig.open_input(step + 1, true, None);
                assert_eq!(rig.try_open(&login).err(), None, "{place}");
            }
            7..9 => loop {
                match rig.ask(admin, rig.call("fill", ())) {
                    Outcome::Committed { .. } => {}
                    Outcome::Refused(Refusal::MemoryFull(_)) => break,
                    outcome => panic!("{place}: {outcome:?}"),
                }
            },
            9 => (0..random.u32(..300)).for_each(|_| _ = rig.ask(admin, rig.call("trim", ()))),
            10 => rig.fail_over(0),
            _ => {
                let outcome = rig.ask(admin, publish());
                assert!(is_committed(&outcome), "{place}: {outcome:?}");
            }
        }
        rig.run_seconds(random.u64(..3));
    }
}

#[test]
fn no_build_within_the_cap_lacks_room() {
    (0..8).for_each(play);
}

#[test]
fn the_worlds_room_is_the_same_whatever_has_been_built() {
    let rig = &mut Rig::without_module(WriterConfig::default());
    let admin = &mut rig.open(ADMIN, false);
    set_limit(rig, 1, 120 << 20, &[]);
    rig.ask(admin, Action::Publish(Publish::new(ZONES.clone())));
    let mut added = Vec::new();
    for (kept_mib, hands_over) in [(150u32, false), (0, false), (0, true), (150, false)] {
        if hands_over {
            rig.fail_over(0);
        }
        rig.ask(admin, rig.call("resize", (true, kept_mib, 0u32)));
        assert!(is_committed(&rig.ask(admin, rig.call("walk", true))));
        let fills = std::iter::repeat_with(|| rig.ask(admin, rig.call("fill", ())));
        added.push(fills.take_while(is_committed).count());
    }
    // Large tables stop at 105 MiB, of which the cap takes 96.
    assert_eq!(
        (rig.committed.memory_bytes() >> 20, &added[1..]),
        (9, &[0; 3][..])
    );
}
