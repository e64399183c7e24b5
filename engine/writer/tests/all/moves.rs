//! Rows that move between the groups of a hash index, which the primary files only once it must.

use crate::memory::{is_committed, set_limit};
use crate::rig::{ADMIN, Rig, publish};
use worldkeep_protocol::Action;
use worldkeep_schema::Codec;
use worldkeep_state::World;
use worldkeep_writer::WriterConfig;

pub mod game {
    use worldkeep_module::prelude::*;

    #[table]
    #[index(spot = (zone, x))]
    pub struct Body {
        #[key]
        pub id: u32,
        #[index]
        pub zone: u16,
        pub x: i32,
        #[index(ordered)]
        pub rank: u8,
        pub name: String,
    }

    /// Does one thing to each of these bodies, and then perhaps fails.
    #[call]
    pub fn change(cx: &Context, how: u8, first: u32, count: u32, fails: bool) -> Result<()> {
        for id in first..first + count {
            let (zone, x) = (
                cx.random_below(200) as u16,
                cx.random_below(200) as i32 - 100,
            );
            match (how, cx.get::<Body>(&id)) {
                (0, _) => cx.upsert(&Body {
                    id,
                    zone,
                    x,
                    rank: 0,
                    name: String::new(),
                }),
                (1, _) => _ = cx.delete::<Body>(&id),
                (2, Some(body)) => cx.update(&Body {
                    zone,
                    rank: x as u8,
                    ..body
                }),
                (3, Some(body)) => cx.update(&Body {
                    name: "x".repeat(usize::from(zone) % 40),
                    zone,
                    ..body
                }),
                (4, Some(body)) => cx.update(&Body { x, ..body }),
                (_, Some(body)) => cx.update(&Body { zone, ..body }),
                (_, None) => {}
            }
        }
        ensure!(!fails, "as asked");
        Ok(())
    }

    #[call]
    pub fn look(cx: &Context) {
        let mut count = 0;
        for zone in 0..200 {
            for body in cx.filter(Body::ZONE, &zone) {
                assert_eq!(body.zone, zone);
                count += 1;
            }
        }
        assert_eq!(count, cx.count::<Body>());
    }

    module! { tables: [Body], calls: [Change, Look] }
}

/// What both hash indexes hold.
fn groups(world: &World) -> Vec<Vec<&[u8]>> {
    let def = world.schema().table_named("body").unwrap();
    let (table, mut groups) = (world.table(def.id).unwrap(), Vec::new());
    let position = |name| def.indexes.iter().position(|it| it.name == name).unwrap();
    for zone in 0..200_u16 {
        groups.push(Vec::from_iter(
            table.lookup(position("zone"), &zone.to_bytes()),
        ));
        groups.push(Vec::from_iter(
            table.lookup(position("spot"), &(zone, 7_i32).to_bytes()),
        ));
    }
    groups.iter_mut().for_each(|group| group.sort());
    groups
}

#[test]
fn whoever_reads_an_index_finds_every_row_where_it_is_now() {
    let mut unfiled_seeds = 0;
    for seed in 0..60 {
        let (random, rig) = (
            &mut fastrand::Rng::with_seed(seed),
            &mut Rig::without_module(WriterConfig::default()),
        );
        let admin = &mut rig.open(ADMIN, false);
        rig.ask(admin, Action::Publish(publish(&game::MODULE)));
        let limit = random.choice([4 << 20, 16 << 20, 1 << 30]).unwrap();
        set_limit(rig, 1, limit, &[]);
        rig.ask(admin, rig.call("change", (0u8, 0u32, 3000u32, false)));
        let mut has_left_unfiled = false;
        for step in 0..40 {
            let change = (
                random.u8(..8),
                random.u32(..1500),
                random.u32(..3000),
                random.u8(..5) == 0,
            );
            match random.u8(..40) {
                0 => assert!(
                    is_committed(&rig.ask(admin, rig.call("look", ()))),
                    "seed {seed}"
                ),
                1 => {
                    rig.ask(admin, Action::Publish(publish(&game::MODULE)));
                    assert!(
                        groups(rig.primary.world()) == groups(&rig.committed),
                        "seed {seed}"
                    );
                }
                2 => {
                    // The call is undone, and its node sends it again.
                    let (_, input) = admin.request(rig.call("change", change));
                    rig.log_runs = false;
                    rig.send_and_settle(&input);
                    rig.fail_over(0);
                    assert!(
                        groups(rig.standby.world()) == groups(&rig.committed),
                        "seed {seed}"
                    );
                    rig.log_runs = true;
                    rig.send_and_settle(&input);
                }
                3 => assert!(groups(&rig.primary.world().clone()) == groups(&rig.committed)),
                _ => _ = rig.ask(admin, rig.call("change", change)),
            }
            let (world, place) = (rig.primary.world(), format!("seed {seed}, step {step}"));
            let hidden = world.unfiled_memory_bytes();
            assert!(
                world.memory_bytes() + hidden >= rig.committed.memory_bytes(),
                "{place}"
            );
            assert!(hidden <= limit / 32, "{place}");
            has_left_unfiled |= hidden > 0;
        }
        unfiled_seeds += u32::from(has_left_unfiled);
        match seed % 2 {
            0 => assert!(
                is_committed(&rig.ask(admin, rig.call("look", ()))),
                "seed {seed}"
            ),
            _ => _ = rig.primary.indexed_world(),
        }
        assert!(
            groups(rig.primary.world()) == groups(&rig.committed),
            "seed {seed}"
        );
        assert_eq!(
            rig.primary.world().memory_bytes(),
            rig.committed.memory_bytes()
        );
    }
    assert!(unfiled_seeds > 30, "{unfiled_seeds}");
}
