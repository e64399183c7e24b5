//! The guide's queries for the next page, as they are written there.

use crate::row;
use crate::stage::Stage;
use crate::tables::{schema, table};
use worldkeep_protocol::Query;
use worldkeep_schema::{Type, Value};

const GUIDE: &str = include_str!("../../../../docs/guide/queries.md");
const LOTS: u32 = 3000;

/// The guide has two for a price that every lot has, and then two for an optional one. The first of each pair ascends.
fn recipes() -> [String; 4] {
    let section = GUIDE.split("\n#").find(|it| it.starts_with("## Pages"));
    let queries = section.unwrap().split("\nSELECT").skip(1);
    let queries = queries.map(|it| format!("SELECT{}", it.split(';').next().unwrap()));
    Vec::from_iter(queries).try_into().unwrap()
}

fn assert_pages_have_every_lot(recipes: &[String], ty: &Type, price_of: impl Fn(u32) -> Value) {
    let lot = table("lot", &[("id", Type::U32), ("price", ty.clone())]);
    let mut stage = Stage::new(schema([lot.ordered("price")]));
    stage.fill("lot", LOTS, |id| row![id, price_of(id)]);
    for (recipe, direction) in recipes.iter().zip(["ASC", "DESC"]) {
        let whole = format!("SELECT * FROM lot ORDER BY price {direction}");
        let all = stage.ask(1, &*whole).unwrap();
        for (position, last) in all.iter().enumerate() {
            let id: u32 = last.split(' ').nth(1).unwrap().parse().unwrap();
            let query = Query::new(recipe)
                .bind("price", price_of(id))
                .bind("id", id);
            let expected = &all[position + 1..all.len().min(position + 21)];
            let work = stage.work(|it| {
                assert_eq!(
                    it.ask(1, query).unwrap(),
                    expected,
                    "after {last}: {recipe}"
                )
            });
            assert!(work < 1000, "{work} after {last}: {recipe}");
        }
    }
}

#[test]
fn the_page_after_any_row_is_found_by_the_index() {
    assert_pages_have_every_lot(&recipes()[..2], &Type::U32, |id| (id % 3).into());
}

#[test]
fn the_page_after_any_row_is_found_by_the_index_of_an_optional_column() {
    for nones_in_three in [0, 2, 3] {
        assert_pages_have_every_lot(&recipes()[2..], &Type::Option(Box::new(Type::U32)), |id| {
            (id % 3 >= nones_in_three).then_some(id % 2).into()
        });
    }
}
