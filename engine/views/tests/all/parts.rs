//! How a query names, gives or leaves out the parts of a column.

use crate::row;
use crate::stage::Stage;
use crate::tables::{schema, table};
use worldkeep_protocol::Query;
use worldkeep_schema::{Field, TableId, Type, Value};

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

#[test]
fn a_name_that_a_publish_has_given_to_another_table_needs_its_table() {
    let guilds_found = |columns: &[(&str, Type)], member, rivals: &[TableId], id| {
        let guild = table("guild", &[("id", Type::U32)]);
        let mut schema = schema(vec![guild, table("member", columns)]);
        schema.tables[1].set_rivals_for("id", rivals);
        let mut stage = Stage::new(schema);
        stage.put("guild", row![1u32]);
        stage.put("member", member);
        [
            format!("SELECT * FROM guild WHERE EXISTS (SELECT 1 FROM member WHERE home = {id})"),
            format!("SELECT guild.* FROM guild JOIN member ON home = {id}"),
        ]
        .map(|query| stage.ask(1, Query::new(query)).map(|rows| rows.len()).ok())
    };
    let (columns, guild) = (
        ["who", "home", "id"].map(|name| (name, Type::U32)),
        [TableId(0)],
    );
    assert_eq!(
        guilds_found(&columns[..2], row![7u32, 1u32], &[], "id"),
        [Some(1); 2]
    );
    for (id, found) in [("id", None), ("ID", None), ("guild.id", Some(1))] {
        assert_eq!(
            guilds_found(&columns, row![7u32, 1u32, 0u32], &guild, id),
            [found; 2]
        );
        assert_eq!(
            guilds_found(&columns[..2], row![7u32, 1u32], &guild, id),
            [found, Some(1)]
        );
    }
}

#[test]
fn a_whole_struct_with_a_dropped_variant_equals_no_rows() {
    let kind = Type::enumeration("Kind", vec![Field::new("Sword", Type::unit())]);
    let fields = [("level", Type::U32), ("kinds", Type::List(kind.into()))];
    let gear = Type::structure("Gear", fields.map(|(name, ty)| Field::new(name, ty)).into());
    let offer = || table("offer", &[("id", Type::U32), ("item", gear.clone())]);
    for offer in [offer(), offer().hashed("item"), offer().ordered("item id")] {
        let mut schema = schema([offer]);
        schema.tables[0].set_dropped_variants(&[(".item.kinds", "Axe")]);
        let mut stage = Stage::new(schema);
        for (id, swords) in [(1u32, 1), (2, 2)] {
            let sword = Value::Enum(0, Value::Struct(Vec::new()).into());
            let item = Value::Struct(vec![u32::MAX.into(), Value::List(vec![sword; swords])]);
            stage.put("offer", vec![id.into(), item]);
        }
        for (last, counts) in [
            ("Sword", [Some(1); 2]),
            ("Axe", [Some(0), Some(2)]),
            ("Ax", [None; 2]),
        ] {
            let kinds = Value::List(vec!["Sword".into(), last.into()]);
            let wanted = Value::Named(vec![
                ("level".into(), u32::MAX.into()),
                ("kinds".into(), kinds),
            ]);
            let found = ["item = :wanted", "item <> :wanted", "item > :wanted"].map(|it| {
                stage
                    .ask(1, offers(it, &wanted))
                    .map(|rows| rows.len())
                    .ok()
            });
            assert_eq!(found[..2], counts, "{last}");
            assert_eq!(found[2].is_some(), last == "Sword");
        }
    }
}

#[test]
fn a_dropped_variant_equals_no_rows_and_has_no_order() {
    let variants = ["Sword", "Bow"].map(|name| Field::new(name, Type::unit()));
    let kind = Type::Option(Type::enumeration("Kind", variants.into()).into());
    let gear = Type::structure("Gear", vec![Field::new("kinds", Type::array(&kind, 2))]);
    let offer = || {
        table(
            "offer",
            &[
                ("id", Type::U32),
                ("item", kind.clone()),
                ("gear", gear.clone()),
            ],
        )
    };
    for offer in [offer(), offer().hashed("item"), offer().ordered("item id")] {
        let mut schema = schema([offer]);
        schema.tables[0].set_dropped_variants(&[(".item", "Axe"), (".gear.kinds.0", "Axe")]);
        let mut stage = Stage::new(schema);
        for (id, variant) in [(1u32, Some(0)), (2, Some(1)), (3, None)] {
            let item =
                Value::from(variant.map(|at| Value::Enum(at, Value::Struct(Vec::new()).into())));
            let gear = Value::Struct(vec![Value::Struct(vec![item.clone(); 2])]);
            stage.put("offer", vec![id.into(), item, gear]);
        }
        let axe = Value::Named(vec![("Axe".into(), 3u32.into())]);
        for (condition, count) in [
            ("item IN ('Sword', 'Axe')", Some(1)),
            ("item = :wanted", Some(0)),
            ("item IN (:wanted) OR id = 3", Some(1)),
            ("'Axe' <> item", Some(2)),
            ("item NOT IN ('Bow', :wanted)", Some(1)),
            ("item = 'Axe' AND id > 0", Some(0)),
            ("item = 'Ax'", None),
            ("item >= 'Axe'", None),
            ("item = :wanted OR item > :wanted", None),
        ] {
            for condition in [
                condition.into(),
                condition.replace("item", "gear.kinds.\"1\""),
            ] {
                let rows = stage.ask(1, offers(&condition, &axe));
                assert_eq!(rows.map(|it| it.len()).ok(), count, "{condition}");
            }
        }
    }
}
