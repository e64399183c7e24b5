//! What a rename does to stored values and to rules.

use crate::rig::{Rig, assert_mentions, native};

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
columns!(coins, #[was("gold")] pub coins: u32);
columns!(gold_again, #[was("coins")] pub gold: u32);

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

macro_rules! secrets {
    ($name:ident, $($variants:tt)*) => {
        mod $name {
            use worldkeep_module::prelude::*;
            #[data] pub enum State { $($variants)* }
            #[table(rule = "state <> 'Hidden'")] pub struct Chest { #[key] pub id: u32, pub state: State }
            module! { tables: [Chest] }
        }
    };
}

secrets!(hidden, Shown, Hidden);
secrets!(
    buried,
    Shown,
    Hidden,
    #[was("Hidden")]
    Buried
);

#[test]
fn the_name_of_a_rules_variant_cannot_pass_to_another() {
    let refusal = Rig::new(native(&hidden::MODULE)).plan(&*native(&buried::MODULE));
    assert_mentions(&refusal.unwrap_err(), "names of one thing");
}

secrets!(spread, Shown = 5, Hidden = 9);
secrets!(reversed, Shown = 9, Hidden = 5);

#[test]
fn a_rule_changes_when_its_variants_numbers_change_their_order() {
    let mut rig = Rig::new(native(&hidden::MODULE));
    let plan = rig.plan(&*native(&spread::MODULE)).unwrap();
    assert!(plan.consent_needed().is_empty());
    let plan = rig.plan(&*native(&reversed::MODULE)).unwrap();
    assert_eq!(plan.consent_needed(), ["rule:chest"]);
}

columns!(block_count, pub blocks: u8);
columns!(voxel_count, #[was("blocks")] pub voxels: u8);
columns!(blocks, pub blocks: [[u8; 32]; 32]);
columns!(voxels, #[was("blocks")] pub voxels: [[u8; 32]; 32]);

#[test]
fn an_arrays_elements_are_planned_as_one() {
    let mut rig = Rig::new(native(&blocks::MODULE));
    let plan = rig.publish(native(&voxels::MODULE)).unwrap();
    assert_eq!(plan.schema.tables[0].gone, [".blocks", "blocks"]);
    let mut single = Rig::new(native(&block_count::MODULE));
    single.publish(native(&voxel_count::MODULE)).unwrap();
    let [own, singles] = [rig, single].map(|it| it.world.counter_names().count());
    assert_eq!(own, singles);
}

#[worldkeep_module::prelude::data]
pub struct LitTile {
    kind: u8,
    is_lit: bool,
}

#[worldkeep_module::prelude::data]
pub struct Tile {
    kind: u8,
}

columns!(lit, pub tiles: [super::LitTile; 32]);
columns!(unlit, pub tiles: [super::Tile; 32]);

#[test]
fn dropping_a_field_of_an_arrays_elements_is_one_loss() {
    let mut rig = Rig::new(native(&lit::MODULE));
    rig.insert_bytes("hero", [vec![1; 1 + 2 * 32]]);
    let plan = rig.publish(native(&unlit::MODULE)).unwrap();
    assert_eq!(plan.steps.iter().filter(|it| it.destroys_data).count(), 1);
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
        let mut plan = rig.plan(&*native(&gold::MODULE)).unwrap();
        plan.steps.retain(|step| !step.stops_clients);
        plan
    };
    assert!(plan(&mut rig).consent_needed().is_empty());
    rig.call(offers::Draw {}).unwrap();
    assert_eq!(plan(&mut rig).consent_needed(), ["offer"]);
}

secrets!(
    veiled,
    Shown,
    #[was("Hidden")]
    Veiled
);
secrets!(
    hidden_again,
    Shown,
    #[was("Hidden")]
    Veiled,
    Hidden
);
secrets!(
    locked,
    Shown,
    #[was("Hidden")]
    Veiled,
    Locked
);

#[test]
fn the_former_name_that_a_rule_uses_cannot_go_to_a_new_variant() {
    let mut rig = Rig::new(native(&veiled::MODULE));
    let refusal = rig.plan(&*native(&hidden_again::MODULE)).unwrap_err();
    assert_mentions(&refusal, "names of one thing");
    let plan = rig.plan(&*native(&locked::MODULE)).unwrap();
    assert!(!plan.consent_needed().contains(&"rule:chest"));
}

#[test]
fn the_plan_says_that_queries_of_a_dropped_variant_are_refused() {
    let mut rig = Rig::new(native(&locked::MODULE));
    let plan = rig.plan(&*native(&veiled::MODULE)).unwrap();
    assert_mentions(
        &plan.to_string(),
        "queries that name `Locked` in `chest.state`",
    );
}
