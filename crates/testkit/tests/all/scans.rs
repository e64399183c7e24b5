//! A scan's limit holds however its rows are taken.

use worldkeep_module::prelude::*;
use worldkeep_testkit::TestWorld;

#[table]
pub struct Tree {
    #[key]
    #[index(ordered)]
    pub id: u8,
}

#[call]
pub fn first_tree(cx: &Context, limit: u32) -> Result<Option<u8>> {
    cx.upsert(&Tree { id: 1 });
    Ok(cx.scan(Tree::ID).limit(limit).first().map(|tree| tree.id))
}

module! { tables: [Tree], calls: [FirstTree] }

#[test]
fn a_scan_with_a_limit_of_zero_has_no_first_row() {
    let world = TestWorld::new(&MODULE);
    let first = |limit| world.admin().call(FirstTree { limit }).unwrap();
    assert_eq!([0, 1, 5].map(first), [None, Some(1), Some(1)]);
}
