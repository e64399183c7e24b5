//! Replacing whole tables.

use worldkeep_module::prelude::*;
use worldkeep_testkit::{TableRows, TestWorld};

#[table(public)]
struct Price {
    #[key]
    item: u32,
    gold: u32,
}

struct Total(u32);

impl Derived for Total {
    fn build(tables: &Tables) -> Self {
        Total(tables.all::<Price>().map(|price| price.gold).sum())
    }
}

#[call]
fn appraise(cx: &Context) -> Result<u32> {
    Ok(cx.derived::<Total>().0)
}

module! { tables: [Price], calls: [Appraise], derived: [Total] }

fn prices(items: impl IntoIterator<Item = u32>) -> Vec<Price> {
    Vec::from_iter(items.into_iter().map(|item| Price { item, gold: 2 }))
}

#[test]
fn watchers_and_derived_data_follow_a_replacement_and_a_bad_one_changes_nothing() {
    let world = TestWorld::new(&MODULE);
    let ada = world.connect("ada");
    ada.subscribe("SELECT * FROM price");
    for (items, report) in [
        (0..90_000, "90000 added, 0 changed, 0"),
        (5..8, "0 added, 0 changed, 89997"),
    ] {
        let replaced = world.replace([TableRows::of(prices(items.clone()))]);
        assert_eq!(replaced, Ok(format!("price: {report} deleted\n")));
        assert_eq!(ada.call(Appraise {}), Ok(2 * items.len() as u32));
        assert!(ada.rows::<Price>() == prices(items));
    }
    for (rows, expected) in [
        (prices([1, 2, 1]), "one key"),
        (prices(0..250_001), "250000 rows"),
    ] {
        let problem = world.replace([TableRows::of(rows)]).unwrap_err();
        assert!(problem.contains(expected), "{problem}");
    }
    assert_eq!(ada.rows::<Price>(), prices(5..8));
}
