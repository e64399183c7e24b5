//! The first format must open in every later release. The example `large_archive` wrote these files,
//! with the arguments `50 400 10`.

use worldkeep_schema::{Codec, Identity, TableId};

use super::*;

#[test]
fn an_archive_of_format_1_restores_and_is_found_by_the_same_terms() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/archive-of-format-1");
    let archive = Archive::open(Arc::new(Folder::new(folder.as_ref()))).unwrap();
    assert!(archive.check_files().unwrap().is_empty());
    let restored = restore(Stream::new(archive.clone(), Point::End, false), Point::End).unwrap();
    assert_eq!((restored.offset, restored.rows), (Offset(401), 60));

    let (item, player) = (TableId(0), Identity(1_u128.to_be_bytes()));
    let owner = Term::value(item, 1, &1_u64.to_bytes());
    let terms = vec![
        Term::caller(player),
        Term::call("take"),
        Term::table(item),
        owner,
    ];
    let search = Search {
        epoch: &archive.manifest().epochs[0],
        offsets: Offset(0)..=Offset(401),
        times: Timestamp(0)..=Timestamp(i64::MAX),
        any_of: vec![terms],
    };
    let mut found = 0;
    let is_take = |commit: &crate::Commit<'_>, _: &[crate::RowChange<'_>]| {
        (commit.caller == Some(player) && commit.call == Some("take")).then_some(())
    };
    let count = |()| {
        found += 1;
        Result::<()>::Ok(())
    };
    archive.search(search, is_take, count).unwrap();
    assert!(found > 5, "{found}");
}
