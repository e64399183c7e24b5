//! How a query names, gives or leaves out the parts of a column.

use crate::row;
use crate::stage::Stage;
use crate::tables::{schema, table};
use worldkeep_protocol::Query;
use worldkeep_schema::{Field, Type, Value};

fn with_one_row(ty: &Type, value: &Value) -> Stage {
    let columns = [("id", Type::U32), ("item", ty.clone())];
    let mut stage = Stage::new(schema(vec![table("offer", &columns)]));
    stage.put("offer", vec![1u32.into(), value.clone()]);
    stage
}

fn offers(condition: &str, value: &Value) -> Query {
    Query::new(format!("SELECT id FROM offer WHERE {condition}")).bind("wanted", value.clone())
}

fn renamed(was: &str, name: &str, ty: Type) -> Field {
    Field {
        was: Some(was.into()),
        ..Field::new(name, ty)
    }
}

#[test]
fn a_variant_and_a_field_are_found_by_their_former_names() {
    let kind = Type::enumeration("Kind", vec![renamed("Sword", "Blade", Type::unit())]);
    let mut stage = with_one_row(&kind, &Value::Enum(0, Value::Struct(Vec::new()).into()));
    let sword = Value::Named(vec![("Sword".into(), Value::Struct(Vec::new()))]);
    for condition in ["item = :wanted", "item = 'Sword'"] {
        assert_eq!(stage.ask(1, offers(condition, &sword)).unwrap().len(), 1);
    }

    let stats = Type::structure("Stats", vec![renamed("frost", "cold", Type::U32)]);
    let mut stage = with_one_row(&stats, &Value::Struct(row![6u32]));
    let query = offers("item.frost > :wanted", &5u32.into());
    assert_eq!(stage.ask(1, query).unwrap().len(), 1);
}

#[test]
fn an_array_is_given_as_a_list_or_a_tuple_and_its_elements_have_numbers() {
    let (ty, value) = (
        Type::array(&Type::U32, 2),
        Value::Struct(row![300u32, 7u32]),
    );
    let mut stage = with_one_row(&ty, &value);
    for given in [
        value.with_names(&ty),
        Value::List(row![300u32, 7u32]),
        value,
    ] {
        let query = offers("item = :wanted AND item.\"1\" = 7", &given);
        assert_eq!(stage.ask(1, query).unwrap().len(), 1);
    }
    assert!(
        stage
            .ask(1, offers("item.\"2\" = 7", &Value::NONE))
            .is_err()
    );
}

#[test]
fn the_defaults_of_a_querys_parameters_are_bounded() {
    let tiles = Field {
        default: Some(vec![0; 1024]),
        ..Field::new("tiles", Type::array(&Type::U16, 1024))
    };
    let rooms = Type::List(Type::structure("Room", vec![tiles]).into());
    let mut stage = with_one_row(&rooms, &Value::List(Vec::new()));
    let mut ask = |count| {
        let empty_rooms = Value::List(vec![Value::Named(Vec::new()); count]);
        stage.ask(1, offers("item = :wanted", &empty_rooms))
    };
    assert!(ask(2).is_ok());
    assert!(ask(1000).unwrap_err().reason.contains("defaults"));
}

/// A query does not say which release it was written for, so the publish can only ask for consent.
#[test]
#[should_panic(expected = "known issue")]
fn a_new_column_does_not_hide_the_outer_one_that_an_older_query_means() {
    let guilds_found = |columns: &[(&str, Type)], member| {
        let guild = table("guild", &[("id", Type::U32)]);
        let mut stage = Stage::new(schema(vec![guild, table("member", columns)]));
        stage.put("guild", row![1u32]);
        stage.put("member", member);
        let query = "SELECT * FROM guild WHERE EXISTS (SELECT 1 FROM member WHERE home = id)";
        stage.ask(1, query).map(|rows| rows.len()).ok()
    };
    let columns = ["who", "home", "id"].map(|name| (name, Type::U32));
    assert_eq!(guilds_found(&columns[..2], row![7u32, 1u32]), Some(1));
    let later = guilds_found(&columns, row![7u32, 1u32, 0u32]);
    assert_eq!(later, Some(1), "known issue: `id` is now the member's");
}
