//! How long a call's earlier signatures still run.

use crate::random_releases::Built;
use crate::rig::Rig;
use worldkeep_logic::{Description, Logic};
use worldkeep_schema::{CallDef, CallId, Codec, Field, Timestamp, Type};

const MINUTE: i64 = 60_000_000;

/// Each release gives the result of each call one more field.
fn release(number: usize, calls: usize) -> Box<dyn Logic> {
    let field = |at| Field::new(format!("bonus_{at}"), Type::Option(Type::U32.into()));
    let value = Type::structure("Receipt", (0..=number).map(field).collect());
    let call = |at| {
        CallDef::new(
            CallId(at as u32),
            &format!("buy_{at}"),
            Vec::new(),
            value.clone(),
            Type::String,
        )
    };
    let mut description = Description::default();
    description.schema.calls.extend((0..calls).map(call));
    Box::new(Built {
        description,
        convert: |_, row: &[u8]| row.to_vec(),
    })
}

#[test]
fn a_signature_outlasts_any_save_that_has_it_and_then_goes() {
    let mut rig = Rig::new(release(0, 1));
    let first = rig.call_id("buy_0");
    // The world may have been idle for long, so that its time is stale at the first of these.
    for number in 1..=20 {
        rig.publish(release(number, 1)).unwrap();
        rig.set_time(Timestamp((1000 + 3 * number as i64) * MINUTE));
        assert!(rig.world.call(first).is_some(), "release {number}");
    }
    rig.set_time(Timestamp(1200 * MINUTE));
    let plan = rig.publish(release(20, 1)).unwrap();
    assert_eq!(plan.schema.calls[0].former.len(), 4);
}

#[test]
fn the_older_signatures_of_all_calls_have_a_size_at_most() {
    let mut rig = Rig::new(release(0, 40));
    for number in 1..=30 {
        rig.publish(release(number, 40)).unwrap();
    }
    let calls = &rig.world.schema().calls;
    let older = calls.iter().flat_map(|it| &it.former[4..]);
    let bytes: usize = older.map(|it| it.to_bytes().len()).sum();
    assert!((60 << 10..=64 << 10).contains(&bytes), "{bytes}");
    assert!(calls.iter().all(|it| it.former.len() > 5));
}
