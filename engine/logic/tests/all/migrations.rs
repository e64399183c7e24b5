//! One game's tables, changed in each way that a publish allows.

use crate::rig::{Rig, assert_mentions, native};

/// Declares a module of its own.
macro_rules! version {
    ($name:ident { $($item:item)* }) => {
        mod $name {
            use worldkeep_module::prelude::*;
            $($item)*
        }
    };
}

version!(first {
    #[data] pub enum Class { Mage, Rogue { stealth: u8 } }
    #[table(public)]
    pub struct Hero { #[key] pub id: u32, #[index] pub name: String, pub gold: u32, pub class: Class }
    #[call(timer)] pub fn tick(_: &Context, _step: u16) {}
    #[call] pub fn start(cx: &Context) { cx.every(Duration::from_secs(1), &Tick { _step: 1 }); }
    #[call] pub fn draw(cx: &Context) -> Result<u64> { Ok(cx.next_id::<Hero>()) }
    module! { tables: [Hero], calls: [Tick, Start, Draw] }
});

fn world() -> Rig {
    use first::{Class, Hero};
    let mut rig = Rig::new(native(&first::MODULE));
    rig.insert([
        Hero {
            id: 1,
            name: "Ann Lee".into(),
            gold: 7,
            class: Class::Mage,
        },
        Hero {
            id: 2,
            name: "Bo Lee".into(),
            gold: 300,
            class: Class::Rogue { stealth: 4 },
        },
    ]);
    rig
}

#[test]
fn the_same_module_again_changes_nothing() {
    let mut rig = world();
    let schema = rig.world.schema().clone();
    assert_eq!(rig.publish(native(&first::MODULE)).unwrap().steps, []);
    assert_eq!(*rig.world.schema(), schema);
}

version!(renamed {
    #[data] pub enum Class { Mage, Rogue { stealth: u8 }, Bard }
    #[table] pub struct Statue { #[key] pub statue: String }
    #[table(was = "hero")]
    pub struct Character {
        #[key] pub id: u32,
        #[unique(ordered)] pub name: String,
        #[was("gold")] pub coins: u64,
        pub class: Class,
    }
    #[call] pub fn draw(cx: &Context) -> Result<u64> { Ok(cx.next_id::<Character>()) }
    #[call] pub fn richest(cx: &Context) -> Result<u64> {
        Ok(cx.scan(Character::NAME).descending().first().ok_or("nobody")?.coins)
    }
    #[call(timer)] pub fn tick(_: &Context, _step: u64) {}
    module! { tables: [Statue, Character], calls: [Richest, Draw, Tick] }
});

#[test]
fn renaming_and_widening_keep_rows_counters_timers_and_ids() {
    let mut rig = world();
    rig.call(first::Start {}).unwrap();
    assert_eq!(rig.call(first::Draw {}), Ok(1));
    let draw = rig.call_id("draw");
    let plan = rig.publish(native(&renamed::MODULE)).unwrap();
    let expected = "\
- add table `statue`
- rename table `hero` to `character`
- rename column `character.gold` to `coins`
- retype column `character.coins` from u32 to u64
- change the definition of Class in `character.class`
- drop index `name` of `character`
- build index `name` of `character` over 2 rows
- make `character` private
! older clients cannot read `hero`: it is gone or has another name (stops clients)
- add call `richest`
- drop call `start`
! older clients cannot call `start`: it is gone (stops clients)";
    assert_eq!(plan.to_string(), expected);
    assert_eq!(rig.applied.published.as_ref().unwrap().rewritten, []);
    assert_eq!(rig.rows::<renamed::Statue>(), []);
    assert_eq!(rig.call(renamed::Richest {}), Ok(300));
    assert_eq!(
        (rig.call_id("draw"), rig.call(renamed::Draw {})),
        (draw, Ok(2))
    );
    assert_eq!(rig.world.timer_count(), 1);
    assert_eq!(rig.publish(native(&renamed::MODULE)).unwrap().steps, []);
}

version!(reshaped {
    #[data] pub enum Class { Bard, Rogue { blade: Option<u32>, stealth: i64 }, Mage }
    #[table(public)]
    #[index(standing = (level, gold), ordered)]
    pub struct Hero {
        #[default(1)] pub level: u8,
        pub class: Class,
        pub gold: Option<f64>,
        #[key] pub id: i16,
        pub guild: Option<u32>,
    }
    module! { tables: [Hero] }
});

#[test]
fn columns_are_added_dropped_moved_and_retyped_at_once() {
    use reshaped::{Class, Hero};
    let mut rig = world();
    let plan = rig.publish(native(&reshaped::MODULE)).unwrap();
    let losses = Vec::from_iter(
        plan.steps
            .iter()
            .filter(|step| step.destroys_data)
            .map(|step| &step.text),
    );
    assert_eq!(losses, ["drop column `hero.name`"]);
    let hero = |id, gold, class| Hero {
        level: 1,
        class,
        gold: Some(gold),
        id,
        guild: None,
    };
    let rogue = Class::Rogue {
        blade: None,
        stealth: 4,
    };
    assert_eq!(
        rig.rows::<Hero>(),
        [hero(1, 7.0, Class::Mage), hero(2, 300.0, rogue)]
    );
}

version!(converted {
    use super::first::{self, Class};
    #[table(public)]
    pub struct Hero { #[key] pub id: u32, pub name: Vec<String>, pub gold: u32, pub class: Class }
    #[table] pub struct Census { #[key] pub number: u64, pub heroes: u64 }
    fn split_names(old: first::Hero) -> Hero {
        assert!(old.gold < 1000, "too rich");
        let name = old.name.split(' ').map(String::from).collect();
        Hero { id: old.id, name, gold: old.gold * 10, class: old.class }
    }
    fn migrate(cx: &Context) -> Result<()> {
        cx.insert(&Census { number: cx.next_id::<Census>(), heroes: cx.count::<Hero>() });
        ensure!(cx.count::<Hero>() < 3, "too many heroes");
        Ok(())
    }
    module! { tables: [Hero, Census], conversions: [split_names], migrate: migrate }
});

#[test]
fn a_conversion_runs_once_and_the_hook_at_each_publish() {
    let mut rig = world();
    for publishes in 1..=2 {
        assert!(
            !rig.publish(native(&converted::MODULE))
                .unwrap()
                .destroys_data()
        );
        let hero = &rig.rows::<converted::Hero>()[1];
        assert_eq!((hero.name.join("+"), hero.gold), ("Bo+Lee".into(), 3000));
        assert_eq!(rig.rows::<converted::Census>().len(), publishes);
    }
}

#[test]
fn code_that_fails_leaves_the_old_world_running() {
    for (gold, expected) in [
        (1000, "table `hero`, row 3: panicked at"),
        (0, "the migrate hook said no: too many heroes"),
    ] {
        let mut rig = world();
        rig.insert([first::Hero {
            id: 3,
            name: "Cy".into(),
            gold,
            class: first::Class::Mage,
        }]);
        assert_mentions(
            &rig.publish(native(&converted::MODULE)).unwrap_err(),
            expected,
        );
        assert_eq!(rig.rows::<first::Hero>().len(), 3);
        assert_eq!(rig.call(first::Draw {}), Ok(1));
    }
}

#[worldkeep_module::data]
pub enum OnlyMages {
    Mage,
}

/// Why a world refuses a module whose only table is `Hero` with these columns.
macro_rules! refusal {
    ($rig:expr, $($columns:tt)*) => {{
        version!(next {
            #[table] pub struct Hero { $($columns)* }
            module! { tables: [Hero] }
        });
        $rig.publish(native(&next::MODULE)).err().unwrap_or_default()
    }};
}

#[test]
fn a_change_that_cannot_be_exact_is_refused_by_name() {
    let mut rig = world();
    assert_mentions(
        &refusal!(rig, #[key] id: u32, level: u8),
        "the new column `level` has no value",
    );
    assert_mentions(
        &refusal!(rig, #[key] id: u32, name: u64),
        "column `name`: string does not become u64",
    );
    assert_mentions(
        &refusal!(rig, #[key] id: u32, gold: u8),
        "row 2: `gold`: 300 does not fit u8",
    );
    assert_mentions(
        &refusal!(rig, #[key] id: u32, class: crate::migrations::OnlyMages),
        "the variant `Rogue` is gone",
    );
    assert_mentions(
        &refusal!(rig, #[key] #[default] realm: u8),
        "already has a row with this key",
    );
    assert_mentions(
        &refusal!(rig, #[key] id: u32, #[unique] #[default] seat: u8),
        "unique index `seat`",
    );
    rig.insert([first::Hero {
        id: 3,
        name: "Cy".into(),
        gold: (1 << 24) + 1,
        class: first::Class::Mage,
    }]);
    assert_mentions(
        &refusal!(rig, #[key] id: u32, gold: f32),
        "16777217 does not fit f32",
    );
}

#[test]
fn an_empty_table_may_change_in_any_way_without_consent() {
    let mut rig = Rig::new(native(&first::MODULE));
    assert!(
        !rig.plan(&*native(&reshaped::MODULE))
            .unwrap()
            .destroys_data()
    );
    assert_eq!(refusal!(rig, #[key] name: u64, level: u8), "");
}

version!(emptied {
    #[call(timer)] pub fn tick(_: &Context, _step: String) {}
    module! { calls: [Tick] }
});

#[test]
fn dropping_rows_or_timers_needs_consent_and_no_id_comes_back() {
    let mut rig = world();
    rig.call(first::Start {}).unwrap();
    rig.call(first::Draw {}).unwrap();
    let old = rig.world.schema().clone();
    let plan = rig.publish(native(&emptied::MODULE)).unwrap().to_string();
    assert_mentions(&plan, "! drop table `hero` with its 2 rows (destroys data)");
    assert_mentions(
        &plan,
        "! change the signature of call `tick`, and cancel its 1 timers",
    );
    assert_eq!(rig.world.timer_count(), 0);

    rig.publish(native(&first::MODULE)).unwrap();
    assert!(
        rig.world
            .schema()
            .calls
            .iter()
            .all(|call| old.call(call.id).is_none())
    );
    assert_eq!(rig.call(first::Draw {}), Ok(1));
}

version!(narrow_tiles {
    #[table] pub struct Map { #[key] pub id: u8, pub tiles: Vec<u8>, pub layers: Vec<Option<Vec<u8>>> }
    module! { tables: [Map] }
});

version!(wide_tiles {
    #[table] pub struct Map { #[key] pub id: u16, pub tiles: Vec<u16>, pub layers: Vec<Option<Vec<i64>>> }
    module! { tables: [Map] }
});

#[test]
fn bytes_are_a_list_of_numbers_at_any_depth() {
    let mut rig = Rig::new(native(&narrow_tiles::MODULE));
    let narrow = narrow_tiles::Map {
        id: 200,
        tiles: vec![1, 255],
        layers: vec![None, Some(vec![128])],
    };
    rig.insert([narrow.clone()]);
    rig.publish(native(&wide_tiles::MODULE)).unwrap();
    let wide = &rig.rows::<wide_tiles::Map>()[0];
    assert_eq!((wide.id, &wide.tiles), (200, &vec![1, 255]));
    assert_eq!(wide.layers, [None, Some(vec![128])]);
    rig.publish(native(&narrow_tiles::MODULE)).unwrap();
    assert_eq!(rig.rows::<narrow_tiles::Map>(), [narrow]);
}

version!(with_cfg {
    #[table]
    pub struct Item {
        #[cfg(any())] pub note: String,
        #[key] pub id: u32,
        #[index] pub owner: u32,
        pub count: u32,
    }
    module! { tables: [Item] }
});

#[test]
fn a_column_that_is_compiled_out_moves_no_key_or_index() {
    let table = &with_cfg::MODULE.describe().schema.tables[0];
    assert_eq!(
        (&table.key, &table.indexes[0].columns),
        (&vec![0], &vec![1])
    );
}

#[test]
fn a_table_that_gets_a_dropped_tables_id_does_not_get_its_counter() {
    let mut rig = world();
    let id = rig.world.schema().tables[0].id;
    loop {
        assert_eq!(rig.call(first::Draw {}), Ok(1));
        rig.publish(native(&emptied::MODULE)).unwrap();
        rig.publish(native(&first::MODULE)).unwrap();
        if rig.world.schema().tables[0].id == id {
            return assert_eq!(rig.call(first::Draw {}), Ok(1));
        }
    }
}

#[test]
fn a_was_that_would_be_ignored_is_refused() {
    let refusal = refusal!(world(), #[key] #[was("gold")] id: u32);
    assert_mentions(
        &refusal,
        "`hero.id` says that it was `gold`, but this world knows those names as two",
    );
}

#[test]
fn showing_a_table_to_more_players_needs_consent() {
    version!(ruled {
        #[table(rule = "id = 1")] pub struct Map { #[key] pub id: u8 }
        module! { tables: [Map] }
    });
    version!(public {
        #[table(public)] pub struct Map { #[key] pub id: u8 }
        module! { tables: [Map] }
    });
    let mut rig = Rig::new(native(&narrow_tiles::MODULE));
    for (module, expected) in [
        (&ruled::MODULE, "rule:map"),
        (&public::MODULE, "public:map"),
        (&ruled::MODULE, ""),
        (&narrow_tiles::MODULE, "clients:map"),
        (&public::MODULE, "public:map"),
    ] {
        let plan = rig.publish(native(module)).unwrap();
        assert_eq!(plan.consent_needed().concat(), expected);
    }
}

#[test]
fn a_rule_that_may_show_other_rows_needs_consent() {
    macro_rules! mail {
        ($name:ident, $rule:tt, { $($letter:tt)* }, $($other:item)*) => {{
            version!($name {
                #[table(rule = $rule)] pub struct Letter { #[key] pub id: u8, $($letter)* }
                $($other)*
                module! { tables: [Letter, Staff, Guest] }
            });
            native(&$name::MODULE)
        }};
        ({ $($letter:tt)* }, [$($rank:tt)*], { $($staff:tt)* }) => {
            mail!({ $($letter)* },
                #[data] pub enum Rank { $($rank)* }
                #[table] pub struct Staff { #[key] pub id: u8, pub rank: Rank, $($staff)* }
                #[table] pub struct Guest { #[key] pub id: u8 })
        };
        ({ $($letter:tt)* }, $($other:item)*) => {
            mail!(mail, "reader IN (SELECT id FROM staff WHERE rank > 'Page')", { $($letter)* }, $($other)*)
        };
    }
    let mut rig = Rig::new(mail!({ reader: u8, writer: u8 }, [Cook, Page, Lord], {}));
    let harmless = [
        mail!({ reader: u8, writer: u8 }, [Cook, Page, Lord], {}),
        mail!({ writer: i8, reader: u32, text: String }, [Cook, Page, Lord, King], { age: u8 }),
    ];
    for module in harmless {
        assert_eq!(rig.plan(&*module).unwrap().consent_needed(), [""; 0]);
    }
    let revealing = [
        mail!(open, "true", { reader: u8, writer: u8 },
            #[table] pub struct Staff { #[key] pub id: u8 }
            #[table] pub struct Guest { #[key] pub id: u8 }),
        mail!({ reader: u8, writer: u8 }, [Page, Cook, Lord], {}),
    ];
    let reusing = [
        mail!({ #[was("reader")] to: u8, #[was("writer")] reader: u8 }, [Cook, Page, Lord], {}),
        mail!({ reader: u8, writer: u8 },
            #[data] pub enum Rank { Cook, Page, Lord }
            #[table] pub struct Staff { #[key] pub id: u8, pub rank: Rank }
            #[table(was = "staff")] pub struct Retired { #[key] pub id: u8, pub rank: Rank }
            pub use Retired as Guest;),
    ];
    for module in reusing {
        assert_mentions(&rig.plan(&*module).unwrap_err(), "names of one thing");
    }
    for module in revealing {
        let mut plan = rig.plan(&*module).unwrap();
        plan.steps.retain(|step| !step.stops_clients);
        assert_eq!(plan.consent_needed(), ["rule:letter"]);
    }
}

#[test]
fn a_plan_that_is_shortened_keeps_every_loss() {
    let plan = world().plan(&*native(&reshaped::MODULE)).unwrap();
    let needed = plan.steps.iter().filter(|step| step.stops_clients);
    let for_clients: usize = needed.map(|step| step.to_string().len() + 1).sum();
    let report = plan.report(100 + for_clients).unwrap();
    assert_mentions(&report, "! drop column `hero.name`");
    assert_mentions(&report, "more steps that need no consent");
    assert_eq!(plan.report(20), None);
}
