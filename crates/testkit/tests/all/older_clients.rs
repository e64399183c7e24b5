//! Clients of one release in a world of another.

use std::time::Duration;
use worldkeep_testkit::{CallError, Refusal, TestWorld};

mod first {
    use worldkeep_module::prelude::*;

    #[data]
    pub enum Mood {
        Calm,
        #[unknown]
        Unknown,
    }

    #[data]
    pub struct Stats {
        pub fire: u8,
        pub frost: u16,
    }

    #[table(public)]
    pub struct Hero {
        #[key]
        pub id: u32,
        pub stats: Stats,
        pub guild: Option<u32>,
    }

    #[call]
    pub fn equip(cx: &Context, stats: Stats) -> Result<Mood> {
        let (id, guild) = (1, Some(4));
        cx.upsert(&Hero { id, stats, guild });
        Ok(Mood::Calm)
    }

    module! { tables: [Hero], calls: [Equip] }
}

mod second {
    use worldkeep_module::prelude::*;

    #[data]
    pub enum Mood {
        Fleeing(u8),
        Calm,
    }

    #[data]
    #[derive(Default)]
    pub struct Stats {
        #[was("frost")]
        pub cold: i64,
        #[default(50)]
        pub speed: u16,
        pub fire: u32,
        pub luck: Option<u8>,
    }

    #[table(public)]
    pub struct Hero {
        #[key]
        pub id: u32,
        pub stats: Stats,
        pub guild: Option<u32>,
    }

    #[call(was = "equip")]
    pub fn wear(cx: &Context, #[default(3)] slot: u8, stats: Stats) -> Result<Mood> {
        let (id, guild) = (1, None);
        cx.upsert(&Hero { id, stats, guild });
        Ok(Mood::Fleeing(slot))
    }

    module! { tables: [Hero], calls: [Wear] }
}

mod breaking {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Hero {
        #[key]
        pub id: u32,
        pub stats: super::first::Stats,
        pub clan: Option<u32>,
    }

    #[call]
    pub fn equip(_: &Context, _slot: u8) {}

    module! { tables: [Hero], calls: [Equip] }
}

mod titled {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Hero {
        #[key]
        pub id: u32,
        pub stats: super::first::Stats,
        pub guild: Option<u32>,
        pub title: Option<String>,
    }

    #[call]
    pub fn equip(
        _: &Context,
        stats: super::first::Stats,
        _note: Option<u8>,
    ) -> Result<super::first::Mood> {
        Err(format!("{stats:?}"))
    }

    module! { tables: [Hero], calls: [Equip] }
}

fn equip(fire: u8) -> first::Equip {
    let stats = first::Stats { fire, frost: 2 };
    first::Equip { stats }
}

fn stats(fire: u32) -> second::Stats {
    second::Stats {
        cold: 2,
        speed: 50,
        fire,
        luck: None,
    }
}

#[test]
fn nested_types_change_under_a_client_whose_call_is_on_its_way() {
    let world = TestWorld::new(&first::MODULE);
    let ann = world.connect("ann");
    ann.subscribe("SELECT * FROM hero");
    ann.call(equip(1)).unwrap();
    assert_eq!(ann.rows::<second::Hero>()[0].stats, stats(1));

    let on_its_way = ann.send(equip(200));
    let report = world.publish(&second::MODULE).unwrap();
    assert!(
        report.contains("older clients can still call `equip`"),
        "{report}"
    );
    assert_eq!(world.rows::<second::Hero>()[0].stats, stats(1));
    assert_eq!(on_its_way.arrive(), Ok(first::Mood::Unknown));
    assert_eq!(world.rows::<second::Hero>()[0].stats, stats(200));
    assert_eq!(ann.rows::<first::Hero>()[0].stats, equip(200).stats);
}

#[test]
fn a_publish_that_stops_clients_needs_consent_though_it_destroys_nothing() {
    let world = TestWorld::new(&first::MODULE);
    let refusal = world.publish(&breaking::MODULE).unwrap_err();
    for part in [
        "! older clients cannot read `hero`: the field `guild` is gone (stops clients)",
        "! older clients cannot call `equip`",
        "--allow-data-loss=clients:equip,clients:hero",
    ] {
        assert!(refusal.contains(part), "{refusal}");
    }
    world.publish_allowing_data_loss(&breaking::MODULE).unwrap();
    let refused = Err(CallError::Refused(Refusal::UnknownCall));
    assert_eq!(world.connect("ann").call(equip(1)), refused);
}

#[test]
fn taking_an_addition_back_stops_no_client() {
    let world = TestWorld::new(&first::MODULE);
    world.publish(&titled::MODULE).unwrap();
    let report = world.publish(&first::MODULE).unwrap();
    assert!(report.contains("note` has its default"), "{report}");
    let ann = world.connect("ann");
    let outcomes = [Some(1), None].map(|_note| {
        let stats = equip(1).stats;
        ann.call(titled::Equip { stats, _note })
    });
    let refused = Err(CallError::Refused(Refusal::UnknownCall));
    assert_eq!(outcomes, [refused, Ok(first::Mood::Calm)]);
    let heroes = ann.query::<titled::Hero>("SELECT * FROM hero").unwrap();
    assert_eq!((heroes[0].guild, &heroes[0].title), (Some(4), &None));
}

macro_rules! stable {
    ($name:ident, [$($breeds:tt)*], { $($columns:tt)* }, ($($parameters:tt)*)) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[data] pub enum Breed { $($breeds)* }
            #[table(public)] pub struct Horse { #[key] pub id: u8, pub breed: Breed, $($columns)* }
            #[call] pub fn feed(cx: &Context, breed: Breed, $($parameters)*) { info!(cx, "{breed:?}"); }
            module! { tables: [Horse], calls: [Feed] }
        }
    };
}

#[test]
fn rows_that_older_clients_could_not_hold_need_consent() {
    stable!(ponies, [Pony], {}, ());
    stable!(mules, [Pony, Mule], {}, ());
    stable!(realms, [Pony], { #[key] #[default] pub realm: u8 }, ());
    stable!(
        marked,
        [
            Pony,
            #[unknown]
            Other
        ],
        {},
        ()
    );
    stable!(
        marked_mules,
        [
            Pony,
            Mule,
            #[unknown]
            Other
        ],
        {},
        ()
    );
    let world = TestWorld::new(&ponies::MODULE);
    for (module, cause) in [(&mules::MODULE, "`Mule`"), (&realms::MODULE, "keys")] {
        let refusal = world.publish(module).unwrap_err();
        assert!(
            refusal.contains(cause) && refusal.contains("=clients:horse"),
            "{refusal}"
        );
    }
    world.publish(&marked::MODULE).unwrap();
    world.publish(&marked_mules::MODULE).unwrap();
}

#[test]
fn the_plan_says_what_stops_the_clients_of_the_release_before_last() {
    stable!(one, [Pony], { pub age: u8 }, ());
    stable!(two, [Pony], { #[was("age")] pub years: u8 }, (#[default] _oats: u8));
    stable!(three, [Pony], { pub years: u8 }, (_oats: u8));
    let world = TestWorld::new(&one::MODULE);
    let notes = [&two::MODULE, &three::MODULE].map(|module| {
        let report = world.publish(module).unwrap();
        report.matches("clients from before").count()
    });
    assert_eq!(notes, [0, 2]);
}

#[test]
#[should_panic(expected = "no column `guild`")]
fn no_default_stands_for_a_column_that_was_not_selected() {
    let world = TestWorld::new(&first::MODULE);
    let ann = world.connect("ann");
    ann.call(equip(1)).unwrap();
    _ = ann.query::<first::Hero>("SELECT id, stats FROM hero");
}

#[test]
fn a_stalled_call_expires_and_its_prediction_goes() {
    let (world, second) = (TestWorld::new(&first::MODULE), Duration::from_secs(1));
    let ann = world.connect("ann");
    ann.subscribe("SELECT * FROM hero");
    ann.call(equip(1)).unwrap();
    let fire = || ann.predicted::<first::Hero>()[0].stats.fire;
    let stale = (ann.send_within(equip(2), second))
        .predict(|rows| rows.update(&1, |hero: &mut first::Hero| hero.stats.fire = 2));
    world.advance(2 * second);
    assert_eq!(fire(), 2);
    assert_eq!(stale.arrive(), Err(CallError::Refused(Refusal::expired())));
    assert_eq!(fire(), 1);

    let timely = ann.send_within(equip(3), second);
    world.advance(second);
    assert_eq!((timely.arrive(), fire()), (Ok(first::Mood::Calm), 3));
}

#[test]
fn a_shipped_query_follows_the_was_of_any_column() {
    stable!(one, [Pony], { pub age: u8, #[index] pub barn: u8 }, ());
    stable!(two, [Pony], { #[was("age")] pub years: u8, #[index] #[was("barn")] pub home: u8 }, ());
    let world = TestWorld::new(&one::MODULE);
    let horses = [3, 9].map(|age| one::Horse {
        id: age,
        breed: one::Breed::Pony,
        age,
        barn: 7,
    });
    world
        .replace([worldkeep_testkit::TableRows::of(horses)])
        .unwrap();
    let texts = [
        "SELECT * FROM horse WHERE age > 5",
        "SELECT id, breed, age, h.barn FROM horse h WHERE h.barn = 7 AND age = 9",
    ];
    let ann = world.connect("ann");
    ann.subscribe(texts[0]);
    world.publish(&two::MODULE).unwrap();
    assert_eq!(ann.rows::<one::Horse>().len(), 1);
    for text in texts {
        let found = ann.query::<one::Horse>(text).unwrap();
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.age)), [9]);
    }
}
