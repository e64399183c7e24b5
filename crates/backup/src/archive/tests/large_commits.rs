use std::sync::atomic::AtomicUsize;

use worldkeep_schema::{CallId, Codec};
use worldkeep_state::{Cause, Undo};

use super::source::ITEM;
use super::*;

/// Each of these commits has about 1 MB of rows.
const ROWS: u64 = 60_000;
const COMMITS: u64 = 60;

#[test]
fn a_search_holds_only_a_few_large_commits_at_once() {
    let (mut source, store) = (Source::new(1), MemoryStore::default());
    let sizes = Sizes::default();
    let mut keeper =
        Keeper::open(Arc::new(store.clone()), sizes, None, 1, Timestamp::default).unwrap();
    let send: Sender = Box::new(move |job| keeper.perform(job));
    let mut writer = Writer {
        collector: Collector::new(send, sizes, Vec::new()),
        given: 0,
        wants_image: Arc::default(),
    };
    writer.take_image(&mut source).unwrap();
    writer.collector.start().unwrap();
    for tick in 0..COMMITS {
        let (mut undo, mut batch) = (Undo::default(), Vec::new());
        let mut transaction = source.world.begin(&mut undo);
        transaction.allow_bytes(8 << 20);
        for key in 0..ROWS {
            let row = (key, 1_u64, (1 << 40) + tick).to_bytes();
            transaction.upsert(ITEM, &row).unwrap();
        }
        transaction.commit(&Cause::Timer(CallId(0)), &mut batch);
        source.batches.push(batch);
    }
    writer.follow(&source).unwrap();
    writer.collector.flush(None).unwrap();

    let archive = Archive::open(Arc::new(store)).unwrap();
    let search = Search {
        epoch: &archive.manifest().epochs[0],
        offsets: Offset(1)..=Offset(COMMITS),
        times: Timestamp(i64::MIN)..=Timestamp(i64::MAX),
        any_of: vec![vec![]],
    };
    // With all files in one step, only the blocks' sizes can end it.
    assert!(archive.manifest().logs.len() <= 16);
    let (judged, mut taken) = (AtomicUsize::new(0), 0);
    let judge = |commit: &crate::Commit<'_>, _: &[crate::RowChange<'_>]| {
        judged.fetch_add(1, Relaxed);
        Some(commit.offset)
    };
    let take = |offset: Offset| {
        taken += 1;
        assert_eq!(offset.0 as usize, taken);
        assert!(judged.load(Relaxed) < taken + 30);
        Result::<()>::Ok(())
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build();
    (pool
        .unwrap()
        .install(|| archive.search(search, judge, take)))
    .unwrap();
    assert_eq!(taken, COMMITS as usize);
}
