//! A schema that voters could not hold, or clients not be sent, is refused.

use crate::random_releases::Built;
use crate::rig::{Rig, assert_mentions};
use worldkeep_logic::{Description, Logic};
use worldkeep_schema::{CallDef, CallId, Field, Type};
use worldkeep_state::Undo;

/// Each layer takes about a megabyte of the encoded schema.
fn with_layers(count: usize) -> Box<dyn Logic> {
    with_result(count, Type::U8)
}

fn with_result(count: usize, value: Type) -> Box<dyn Logic> {
    let kinds = (0..100).map(|it| Field::new(format!("Kind{it}"), Type::unit()));
    let layer = Type::array(&Type::enumeration("Block", kinds.collect()), 1024);
    let parameters = vec![Field::new("chunk", Type::array(&layer, count))];
    let mut description = Description::default();
    let call = CallDef::new(CallId(0), "dig", parameters, value, Type::unit());
    description.schema.calls.push(call);
    Box::new(Built {
        description,
        convert: |_, row: &[u8]| row.to_vec(),
    })
}

#[test]
fn a_schema_must_fit_in_a_frame_with_its_former_signatures() {
    let mut rig = Rig::new(with_layers(10));
    for module in [with_layers(17), with_result(10, Type::U32)] {
        let refusal = rig.plan(&*module).unwrap_err();
        assert_mentions(&refusal, "a client can be sent");
    }
}

#[test]
fn a_schema_may_grow_only_as_far_as_the_voters_can_hold() {
    let mut rig = Rig::new(with_layers(10));
    let mut undo = Undo::default();
    (rig.world.begin(&mut undo)).set_voter_limits(&[(1, 1 << 20)].into(), &mut Vec::new());
    assert_mentions(&rig.plan(&*with_layers(11)).unwrap_err(), "a schema of");
    assert!(rig.plan(&*with_layers(10)).is_ok());
}
