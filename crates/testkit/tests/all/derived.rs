//! Each kind of entry can be the first to need derived data, and then still runs once.

use worldkeep_module::prelude::*;
use worldkeep_testkit::TestWorld;

#[table]
struct Wall {
    #[key]
    id: u64,
}

#[table]
struct Seen {
    #[key]
    id: u64,
    walls: u64,
}

struct Map(u64);

impl Derived for Map {
    fn build(tables: &Tables) -> Self {
        Map(tables.count::<Wall>())
    }
}

#[call(admin)]
fn add_wall(cx: &Context) {
    cx.insert(&Wall {
        id: cx.next_id::<Wall>(),
    });
}

#[call]
fn look(cx: &Context) -> Result<()> {
    let id = cx.next_id::<Seen>();
    cx.insert(&Seen {
        id,
        walls: cx.derived::<Map>().0,
    });
    ensure!(cx.derived::<Map>().0 == cx.count::<Wall>(), "stale");
    Ok(())
}

fn init(cx: &Context) -> Result<()> {
    cx.every(Duration::from_secs(1), &Look {});
    look(cx)
}

fn leave(cx: &Context) -> Result<()> {
    add_wall(cx);
    look(cx)?;
    add_wall(cx);
    Ok(())
}

module! {
    tables: [Wall, Seen],
    calls: [AddWall, Look],
    derived: [Map],
    init: init,
    connect: look,
    disconnect: leave,
}

#[test]
fn calls_timers_and_hooks_find_it_up_to_date_in_each_world() {
    let worlds = [(); 2].map(|()| TestWorld::new(&MODULE));
    for world in &worlds {
        let add_wall = || world.admin().call(AddWall {}).unwrap();
        add_wall();
        let ada = world.connect("ada");
        add_wall();
        ada.call(Look {}).unwrap();
        add_wall();
        world.advance(Duration::from_secs(1));
        add_wall();
        world.connect("ada").disconnect();
        ada.disconnect();
        let seen = world.rows::<Seen>().into_iter().map(|it| (it.id, it.walls));
        assert_eq!(
            Vec::from_iter(seen),
            [(1, 0), (2, 1), (3, 2), (4, 3), (5, 5)]
        );
    }
}
