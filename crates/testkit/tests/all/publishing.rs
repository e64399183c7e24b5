use worldkeep_testkit::{CallError, Refusal, TestWorld};

mod old {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Hero {
        #[key]
        pub id: u32,
        pub gold: u32,
    }

    #[call]
    pub fn earn(cx: &Context, id: u32, gold: u32) {
        cx.upsert(&Hero { id, gold });
    }

    module! { tables: [Hero], calls: [Earn] }
}

mod grown {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Hero {
        #[key]
        pub id: u32,
        #[default(1)]
        #[index(ordered)]
        pub level: u8,
        pub gold: u32,
    }

    #[table(public)]
    pub struct Pet {
        #[key]
        pub id: u32,
    }

    #[call]
    pub fn adopt(cx: &Context, id: u32) {
        cx.insert(&Pet { id });
    }

    #[call]
    pub fn earn(cx: &Context, id: u32, gold: u32) {
        cx.upsert(&Hero { id, level: 2, gold });
    }

    module! { tables: [Pet, Hero], calls: [Adopt, Earn] }
}

mod misruled {
    use worldkeep_module::prelude::*;

    #[table(rule = "ownr = :viewer")]
    pub struct Diary {
        #[key]
        pub owner: Identity,
    }

    module! { tables: [Diary] }
}

#[test]
fn a_client_of_the_old_schema_plays_on_after_additions() {
    let world = TestWorld::new(&old::MODULE);
    let ann = world.connect("ann");
    ann.subscribe("SELECT * FROM hero");
    ann.call(old::Earn { id: 1, gold: 5 }).unwrap();
    assert_eq!(
        ann.call(grown::Adopt { id: 1 }),
        Err(CallError::Refused(Refusal::UnknownCall))
    );

    assert!(
        world
            .plan(&grown::MODULE)
            .unwrap()
            .contains("add column `hero.level`")
    );
    assert_eq!(world.rows::<old::Hero>().len(), 1);
    world.publish(&grown::MODULE).unwrap();

    ann.call(old::Earn { id: 2, gold: 6 }).unwrap();
    assert_eq!(
        ann.rows::<old::Hero>(),
        [old::Hero { id: 1, gold: 5 }, old::Hero { id: 2, gold: 6 }]
    );
    assert_eq!(
        Vec::from_iter(ann.rows::<grown::Hero>().iter().map(|hero| hero.level)),
        [1, 2]
    );
    assert_eq!(ann.call(grown::Adopt { id: 1 }), Ok(()));
}

#[test]
fn destroying_data_needs_consent() {
    let world = TestWorld::new(&grown::MODULE);
    let ann = world.connect("ann");
    ann.subscribe("SELECT * FROM pet");
    ann.call(grown::Adopt { id: 1 }).unwrap();
    let refusal = world.publish(&old::MODULE).unwrap_err();
    assert!(
        refusal.contains("! drop table `pet` with its 1 rows"),
        "{refusal}"
    );
    assert_eq!(ann.rows::<grown::Pet>().len(), 1);

    world.publish_allowing_data_loss(&old::MODULE).unwrap();
    assert_eq!(ann.rows::<grown::Pet>(), []);
    assert_eq!(ann.call(old::Earn { id: 1, gold: 1 }), Ok(()));
}

#[test]
fn a_mistake_in_a_rule_is_named_at_publish() {
    let refusal = TestWorld::new(&old::MODULE)
        .publish(&misruled::MODULE)
        .unwrap_err();
    assert!(
        refusal.contains("diary") && refusal.contains("ownr"),
        "{refusal}"
    );
}

#[test]
fn two_versions_of_one_crate_are_two_modules() {
    let namesake = Box::leak(Box::new(worldkeep_module::Module {
        name: old::MODULE.name,
        ..grown::MODULE
    }));
    let world = TestWorld::new(&old::MODULE);
    let report = world.publish(namesake).unwrap();
    assert!(report.contains("add table `pet`"), "{report}");
    let report = world.publish_allowing_data_loss(&old::MODULE).unwrap();
    assert!(report.contains("drop table `pet`"), "{report}");
}
