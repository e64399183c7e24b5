//! A short value cannot become a huge one through defaults.

use worldkeep_schema::{Codec, Crossing, Field, RecodeError, Type};

fn rooms(has_tiles: bool) -> Type {
    let tiles = Field {
        default: Some(vec![0; 1024]),
        ..Field::new("tiles", Type::array(&Type::U16, 1024))
    };
    let floor = Field::new("floor", Type::Option(Type::U8.into()));
    let fields = [floor].into_iter().chain(has_tiles.then_some(tiles));
    Type::List(Type::structure("Room", fields.collect()).into())
}

#[test]
fn a_conversion_stops_once_a_list_has_outgrown_every_limit() {
    let recode = Crossing::Sending(&[]).recode(&rooms(false), &rooms(true));
    let convert = |count| {
        recode
            .as_ref()
            .unwrap()
            .convert(&vec![0u8; count].to_bytes())
    };
    assert_eq!(convert(63).unwrap().len(), 1 + 63 * 1025);
    assert!(matches!(convert(60_000), Err(RecodeError::DoesNotFit(_))));
}

#[cfg(feature = "json")]
#[test]
fn json_gets_no_more_defaults_than_a_call_can_have() {
    use worldkeep_schema::{JsonError, Value};
    let read = |count| Value::from_json(&vec![serde_json::json!({}); count].into(), &rooms(true));
    assert!(read(63).is_ok());
    assert_eq!(read(400).err(), Some(JsonError::TooLarge(64 * 1025)));
}
