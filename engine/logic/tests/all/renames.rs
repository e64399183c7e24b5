//! A rename is made once, or the publisher is asked.

use crate::rig::{Rig, assert_mentions, native};

/// Each table is listed with the name that it was, if any.
macro_rules! release {
    ($name:ident, $($table:ident $(< $was:literal)?),*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            $(#[table$((was = $was))?] pub struct $table { #[key] pub season: u32 })*
            module! { tables: [$($table),*] }
        }
    };
}

release!(first, Standings);
release!(second, Standings, Last < "standings");
release!(tidy, Standings, Last);
release!(third, Standings, Last < "standings", Archive < "last");

fn in_the_second_season() -> Rig {
    let mut rig = Rig::new(native(&first::MODULE));
    rig.insert([first::Standings { season: 1 }]);
    rig.publish(native(&second::MODULE)).unwrap();
    rig.insert([second::Standings { season: 2 }]);
    rig
}

#[test]
fn a_second_rotation_is_refused_until_the_first_ones_was_has_gone() {
    let mut rig = in_the_second_season();
    let refusal = rig.publish(native(&third::MODULE)).unwrap_err();
    assert_mentions(&refusal, "another rename takes the present `last`");

    rig.publish(native(&tidy::MODULE)).unwrap();
    let plan = rig.publish(native(&third::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty());
    assert_eq!(rig.rows::<third::Archive>()[0].season, 1);
    assert_eq!(rig.rows::<third::Last>()[0].season, 2);
}

#[test]
fn a_rollback_asks_before_it_renames_again() {
    let mut rig = in_the_second_season();
    rig.publish(native(&first::MODULE)).unwrap();
    let plan = rig.plan(&*native(&second::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["rename:last"]);
}

macro_rules! columns {
    ($name:ident, $($columns:tt)*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[table] pub struct Hero { #[key] pub id: u32, $($columns)* }
            module! { tables: [Hero] }
        }
    };
}

columns!(gold, pub gold: u32);
columns!(old_gold, #[default] pub gold: u32, #[was("gold")] pub old_gold: u32);
columns!(coins, #[was("gold")] pub coins: u32);
columns!(gold_again, #[was("coins")] pub gold: u32);

#[test]
fn the_same_holds_in_a_world_that_began_with_the_was() {
    let mut rig = Rig::new(native(&old_gold::MODULE));
    rig.publish(native(&gold::MODULE)).unwrap();
    let plan = rig.plan(&*native(&old_gold::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["rename:hero.old_gold"]);
}

#[test]
fn a_world_of_an_earlier_version_may_have_made_any_rename() {
    let mut rig = Rig::new(native(&gold::MODULE));
    let plan = |rig: &mut Rig, module| rig.plan(&*native(module)).unwrap();
    assert!(
        plan(&mut rig, &old_gold::MODULE)
            .consent_needed()
            .is_empty()
    );
    rig.replace_record(&[]);
    rig.publish(native(&gold::MODULE)).unwrap();
    assert_eq!(
        plan(&mut rig, &old_gold::MODULE).consent_needed(),
        ["rename:hero.old_gold"]
    );
    assert!(plan(&mut rig, &coins::MODULE).consent_needed().is_empty());
}

#[test]
fn a_name_may_go_back_and_forth_unasked() {
    let mut rig = Rig::new(native(&gold::MODULE));
    rig.insert([gold::Hero { id: 1, gold: 7 }]);
    for module in [&coins::MODULE, &gold_again::MODULE, &coins::MODULE] {
        let plan = rig.publish(native(module)).unwrap();
        assert!(plan.consent_needed().is_empty());
    }
    assert_eq!(rig.rows::<coins::Hero>()[0].coins, 7);
}

mod offers {
    use worldkeep_module::prelude::*;
    #[table]
    pub struct Offer {
        #[key]
        pub id: u64,
    }
    #[call]
    pub fn draw(cx: &Context) {
        cx.next_id::<Offer>();
    }
    module! { tables: [Offer], calls: [Draw] }
}

#[test]
fn an_empty_table_is_dropped_unasked_only_if_it_has_given_out_no_id() {
    let mut rig = Rig::new(native(&offers::MODULE));
    let plan = |rig: &mut Rig| {
        let mut plan = rig.plan(&*native(&first::MODULE)).unwrap();
        plan.steps.retain(|step| !step.stops_clients);
        plan
    };
    assert!(plan(&mut rig).consent_needed().is_empty());
    rig.call(offers::Draw {}).unwrap();
    assert_eq!(plan(&mut rig).consent_needed(), ["offer"]);
}
