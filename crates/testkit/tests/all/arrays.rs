//! Arrays as keys, in indexes and in queries.

use worldkeep_module::prelude::*;
use worldkeep_module::schema::Value;
use worldkeep_testkit::{Query, TableRows, TestWorld};

#[table(public)]
struct Chunk {
    #[key]
    #[unique(ordered)]
    at: [i16; 2],
    light: [f32; 3],
}

#[call]
fn after(cx: &Context, at: [i16; 2]) -> Result<Vec<[i16; 2]>> {
    Ok(cx
        .scan(Chunk::AT)
        .range(at..)
        .rows()
        .map(|it| it.at)
        .collect())
}

module! { tables: [Chunk], calls: [After] }

#[test]
fn an_array_sorts_as_in_rust_and_a_list_stands_for_it_in_a_query() {
    let world = TestWorld::new(&MODULE);
    let chunk = |at| Chunk {
        at,
        light: [0.5; 3],
    };
    let chunks = [[1, -300], [-1, 5], [1, 2], [0, 0]].map(chunk);
    world.replace([TableRows::of(chunks)]).unwrap();
    let ada = world.connect("ada");
    assert_eq!(
        ada.call(After { at: [0, -1] }),
        Ok(vec![[0, 0], [1, -300], [1, 2]])
    );
    let find = |condition, at: &[i16]| {
        let at = Value::List(at.iter().map(|&it| it.into()).collect());
        ada.query::<Chunk>(
            Query::new(format!("SELECT * FROM chunk WHERE {condition}")).bind("at", at),
        )
    };
    for condition in ["at = :at", "at IN (:at)"] {
        assert_eq!(find(condition, &[1, 2]), Ok(vec![chunk([1, 2])]));
        assert!(find(condition, &[1, 2, 3]).is_err() && find(condition, &[1]).is_err());
    }
}
