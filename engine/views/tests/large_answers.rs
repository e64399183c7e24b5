//! A slice's work leaves out the memory that it gives back. This has its own program, since it counts for a whole process.

#[path = "all"]
#[expect(dead_code, reason = "the other tests use the rest")]
mod all {
    pub mod cache;
    pub mod stage;
    pub mod tables;
}

use all::stage::Stage;
use all::{cache, tables};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use std::alloc::System;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Type, Value};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "one slice frees many megabytes")]
fn every_slice_of_an_answer_that_grows_too_large_is_short() {
    let blob = tables::table("blob", &[("id", Type::U32), ("data", Type::Bytes)]);
    let mut stage = Stage::new(tables::schema([blob]));
    for id in 0..SNAPSHOT_BYTES_MAX as u32 / 8000 {
        stage.put("blob", row![id, Value::Bytes(vec![7; 8192])]);
    }
    let (query, mut answer, mut most) = ("SELECT * FROM blob".into(), None, 0);
    while answer.is_none() {
        let region = Region::new(ALLOCATOR);
        answer = stage.answer_slice(1, &query);
        most = most.max(region.change().bytes_deallocated);
    }
    assert!(most < 4 << 20, "one slice frees many megabytes: {most}");
}
