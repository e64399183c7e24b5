//! A timer that declares its size moves a whole herd in one transaction.

use worldkeep_module::prelude::*;
use worldkeep_testkit::{CallError, TestWorld};

#[table(public)]
struct Monster {
    #[key]
    id: u32,
    lore: String,
    x: f32,
    y: f32,
}

#[call(admin, writes_mib = 8)]
fn spawn(cx: &Context, count: u32, lore_bytes: u32) {
    for _ in 0..count {
        let (id, lore) = (
            cx.next_id::<Monster>() as u32,
            "a".repeat(lore_bytes as usize),
        );
        cx.insert(&Monster {
            id,
            lore,
            x: 0.0,
            y: 0.0,
        });
    }
}

/// Writes each row twice.
#[call]
fn shove(cx: &Context) {
    for mut monster in (1..).map_while(|id| cx.get::<Monster>(&id)) {
        monster.x += 1.0;
        cx.update(&monster);
        monster.y += 1.0;
        cx.update(&monster);
    }
}

#[call(timer, deadline_ms = 500, writes_mib = 2)]
fn tick(cx: &Context, throws_out: Identity) {
    assert_eq!(cx.all::<Monster>().len() as u64, cx.count::<Monster>());
    shove(cx);
    cx.end_sessions(throws_out, "trampled");
}

#[call]
fn start(cx: &Context) {
    cx.after(
        Duration::from_secs(1),
        &Tick {
            throws_out: cx.caller(),
        },
    );
}

module! { tables: [Monster], calls: [Spawn, Shove, Tick, Start] }

fn failure(world: &TestWorld) -> String {
    match world.admin().call(Shove {}) {
        Err(CallError::Failed(problem)) => problem,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_declared_size_allows_100_000_rows_to_that_call_alone() {
    let world = TestWorld::new(&MODULE);
    let (watcher, victim) = (world.connect("ada"), world.connect("bo"));
    watcher.subscribe("SELECT * FROM monster");
    world
        .admin()
        .call(Spawn {
            count: 100_000,
            lore_bytes: 50,
        })
        .unwrap();
    victim.call(Start {}).unwrap();
    world.advance(Duration::from_secs(1));
    let moved = watcher
        .rows::<Monster>()
        .into_iter()
        .filter(|it| (it.x, it.y) == (1.0, 1.0));
    assert_eq!(moved.count(), 100_000);
    let problem = failure(&world);
    assert!(problem.contains("262144 bytes; a timer"), "{problem}");
}

#[test]
fn a_row_counts_for_what_changed_in_it_up_to_a_wider_limit_on_whole_rows() {
    let world = TestWorld::new(&MODULE);
    let spawn = Spawn {
        count: 3000,
        lore_bytes: 1000,
    };
    world.admin().call(spawn.clone()).unwrap();
    world.admin().call(Shove {}).unwrap();
    world.admin().call(spawn).unwrap();
    let problem = failure(&world);
    assert!(
        problem.contains("counted whole, pass the limit of 4194304"),
        "{problem}"
    );
}
