//! Bindings for a schema full of clashes and odd shapes. The files are committed: the Rust one is
//! compiled here, and the others with their SDKs' tests.

#[rustfmt::skip]
#[path = "awkward/bindings.rs"]
mod bindings;

use std::path::Path;
use worldkeep_conformance_module::MODULE;
use worldkeep_logic::{Compiler, NativeCompiler, native_module};
use worldkeep_schema::{
    Access, Call, CallDef, CallId, Field, Row, Schema, TableDef, TableId, TableKind, Type, Typed,
    Visibility,
};

fn fields<const N: usize>(fields: [(&str, Type); N]) -> Vec<Field> {
    fields.map(|(name, ty)| Field::new(name, ty)).into()
}

fn table(id: u16, name: &str, columns: Vec<Field>, key: &[u16]) -> TableDef {
    TableDef {
        id: TableId(id),
        name: name.into(),
        kind: if key.is_empty() {
            TableKind::Events
        } else {
            TableKind::Rows
        },
        columns,
        key: key.into(),
        indexes: Vec::new(),
        visibility: Visibility::Public,
        gone: Vec::new(),
    }
}

fn call(id: u32, name: &str, parameters: Vec<Field>, value: Type, access: Access) -> CallDef {
    let (id, name, error) = (CallId(id), name.into(), Type::String);
    CallDef {
        id,
        name,
        parameters,
        value,
        error,
        access,
        gone: Vec::new(),
        former: Vec::new(),
        was: None,
    }
}

fn numbered(name: &str, numbers: [i128; 3]) -> Type {
    let variants = ["First", "Number", "__proto__"].map(|name| (name, Type::unit()));
    Type::numbered_enumeration(name, fields(variants), &numbers)
}

fn schema() -> Schema {
    let point = |ty: Type| Type::structure("Point", fields([("x", ty.clone()), ("y", ty)]));
    let shape = Type::numbered_enumeration(
        "Shape",
        fields([
            ("None", Type::unit()),
            ("Dot", point(Type::F32)),
            ("Pair", <(u8, String)>::ty()),
            ("Single", <(u64,)>::ty()),
            ("Boxed", Type::structure("", fields([("type", Type::Bool)]))),
            ("Number", Type::U8),
        ]),
        &[9, 10, -1, 0, 1, 2],
    );
    let nine = (0..9).map(|at| Field::new(at.to_string(), Type::U8));
    let trade = fields([
        ("at", point(Type::I32)),
        ("match", Type::U64),
        ("shape", shape),
    ]);
    let later = |name, default: &[u8]| Field {
        default: Some(default.into()),
        was: Some("old".into()),
        ..Field::new(name, Type::Bytes)
    };
    let renamed = |ty| Field {
        default: None,
        ty,
        ..later("Unknown", &[])
    };
    let grown = Type::structure("", vec![later("name", b"\x03\"\\\xff")]);
    let odd = fields([
        ("id", Type::Bytes),
        ("maybe", <Option<Option<u8>>>::ty()),
        ("grid", <Vec<Vec<Option<i64>>>>::ty()),
        ("nine", Type::structure("", nine.collect())),
        (
            "loose",
            Type::structure("", fields([("since", Type::Timestamp)])),
        ),
        ("marker", Type::structure("Vec", Vec::new())),
        ("__proto__", Type::Duration),
        (
            "mood",
            Type::enumeration("Mood", vec![renamed(Type::unit())]),
        ),
        ("deed", Type::enumeration("Deed", vec![renamed(grown)])),
        ("flag", numbered("Flag", [u64::MAX.into(), 1, 2])),
        ("debt", numbered("Debt", [0, -(1 << 40), 5])),
    ]);
    // Only a game in TypeScript can declare these.
    let place = || Type::structure("", fields([("x", Type::F32), ("y", Type::F32)]));
    let modes = fields([
        ("1v1", Type::unit()),
        ("_1v1", Type::unit()),
        ("self", place()),
    ]);
    let pair = vec![Field::new("0", Type::U32), later("1", &[0])];
    let lobby = fields([
        ("self", Type::U32),
        ("mode", Type::enumeration("Mode", modes)),
        ("to", place()),
        ("loot", Type::structure("", pair)),
        ("only", Type::structure("Only", fields([("0", Type::U8)]))),
    ]);
    Schema {
        tables: vec![
            table(0, "trade", trade.clone(), &[0, 1]),
            table(1, "option", odd, &[0]),
            table(2, "3d_ping", fields([("who", Type::Identity)]), &[]),
            table(3, "constructor", fields([("constructor", Type::U32)]), &[0]),
            table(4, "lobby", lobby, &[0]),
        ],
        calls: vec![
            call(
                0,
                "trade",
                fields([("in", Type::I8)]),
                Type::structure("Trade", trade),
                Access::Anyone,
            ),
            call(1, "reset", Vec::new(), Type::unit(), Access::Admin),
            call(2, "tick", Vec::new(), Type::unit(), Access::Timer),
        ],
    }
}

/// These and the conformance adapters'. `UPDATE_BINDINGS=1` rewrites them.
#[test]
fn the_committed_bindings_are_current() {
    let compiler = NativeCompiler::new().with(&MODULE);
    let conformance = compiler.compile(&native_module(&MODULE)).unwrap();
    for (schema, rust, typescript) in [
        (
            &schema(),
            "crates/codegen/tests/awkward/bindings.rs",
            "sdks/typescript/test/generated/awkward.ts",
        ),
        (
            &conformance.description().schema,
            "sdks/conformance/runner/src/bin/rust-adapter/bindings.rs",
            "sdks/typescript/test/generated/conformance.ts",
        ),
    ] {
        check_file(rust, &worldkeep_codegen::rust(schema).unwrap());
        check_file(typescript, &worldkeep_codegen::typescript(schema).unwrap());
    }
}

/// Names that C# has a use for, or that become one name in its style.
fn schema_for_csharp() -> Schema {
    let names = "value Value to_string _ 0 item0 class system tables all calls game sdk value__";
    let clashing = |ty: Type| Vec::from_iter(names.split(' ').map(|it| Field::new(it, ty.clone())));
    let plain = Type::enumeration("Codecs", clashing(Type::unit()));
    let mut variants = clashing(Type::U8);
    variants.push(Field::new("Inline", Type::structure("", clashing(plain))));
    let mut columns = clashing(Type::U32);
    let key = Vec::from_iter(0..columns.len() as u16);
    columns.extend(fields([
        ("union", Type::enumeration("Value", variants)),
        ("never", Type::enumeration("Bindings", Vec::new())),
    ]));
    let mut schema = schema();
    let defaulted = |name, ty, default: &[u8]| Field {
        default: Some(default.into()),
        ..Field::new(name, ty)
    };
    let odd = &schema.tables[1];
    let order = vec![
        defaulted("count", Type::U32, &[1]),
        defaulted("guild", <Option<u32>>::ty(), &[1, 7]),
        defaulted("bags", <Vec<u16>>::ty(), &[1, 4]),
        defaulted("note", Type::String, &[0]),
        defaulted("tip", Type::U32, &[0]),
        odd.columns[odd.column_named("deed").unwrap()].clone(),
    ];
    (schema.calls).push(call(9, "order", order, Type::unit(), Access::Anyone));
    schema.tables.push(table(9, "worldkeep", columns, &key));
    for (id, name) in (10..).zip(names.split(' ')) {
        let own = fields([(name, Type::Bool)]);
        schema.tables.push(table(id, name, own.clone(), &[0]));
        (schema.calls).push(call(id.into(), name, own, Type::U8, Access::Anyone));
    }
    schema
}

#[test]
fn the_committed_csharp_and_cpp_bindings_are_current() {
    let compiler = NativeCompiler::new().with(&MODULE);
    let conformance = compiler.compile(&native_module(&MODULE)).unwrap();
    for (schema, name) in [
        (&schema_for_csharp(), "Awkward"),
        (&conformance.description().schema, "Conformance"),
    ] {
        let path = format!("sdks/csharp/tests/Generated/{name}.cs");
        check_file(&path, &worldkeep_codegen::csharp(schema).unwrap());
        let path = format!("sdks/c/tests/generated/{}.h", name.to_lowercase());
        check_file(&path, &worldkeep_codegen::cpp(schema).unwrap());
    }
}

#[test]
fn bindings_from_a_world_have_the_orders_of_those_from_its_module() {
    use worldkeep_codegen::{cpp, csharp, rust, typescript};
    let module = MODULE.describe().schema;
    let (plain, mut worlds) = (module.without_rust_types(), module.without_rust_types());
    worlds.list_orders_of(&module);
    for write in [cpp, csharp, rust, typescript] {
        let [module, worlds, plain] = [&module, &worlds, &plain].map(|it| write(it).unwrap());
        assert!(module == worlds && module != plain);
    }
}

#[test]
fn a_cpp_field_has_no_macros_name() {
    let columns = fields([("EOF", Type::Bool), ("errno", Type::Bool)]);
    let (tables, calls) = (vec![table(0, "t", columns, &[0])], Vec::new());
    let header = worldkeep_codegen::cpp(&Schema { tables, calls }).unwrap();
    assert!(header.contains("bool EOF_;\n    bool errno_;"), "{header}");
}

fn check_file(path: &str, text: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path);
    if std::env::var_os("UPDATE_BINDINGS").is_some() {
        std::fs::write(&path, text).unwrap();
    }
    let committed = std::fs::read_to_string(&path).unwrap().replace('\r', "");
    assert_eq!(committed, text, "{}", path.display());
    assert!(!text.contains("tick"), "only timers can make this call");
}

#[test]
fn rust_bindings_describe_the_schema_that_they_came_from() {
    fn check_table<R: Row>() {
        let schema = schema();
        let table = schema.table_named(R::TABLE).unwrap();
        assert!(
            Type::structure("", R::columns()).reads(&table.row_type()),
            "{}",
            R::TABLE
        );
        assert_eq!(R::KEY, table.key);
    }
    fn check_call<C: Call>() {
        let schema = schema();
        let call = schema.call_named(C::NAME).unwrap();
        assert!(C::ty().reads(&call.arguments_type()) && C::Value::ty().reads(&call.value));
    }
    check_table::<bindings::Trade>();
    check_table::<bindings::OptionRow>();
    check_table::<bindings::Row3dPing>();
    check_table::<bindings::Lobby>();
    check_call::<bindings::TradeCall>();
    check_call::<bindings::Reset>();
}

#[test]
fn rust_bindings_keep_the_numbers_of_variants() {
    assert_eq!(bindings::Flag::First as u64, u64::MAX);
    assert_eq!(bindings::Debt::Number as i64, -(1 << 40));
    assert_eq!(
        bindings::Flag::ty(),
        numbered("Flag", [u64::MAX.into(), 1, 2])
    );
    let Type::Enum(shape) = bindings::Shape::ty() else {
        panic!("it is an enum");
    };
    assert_eq!(Vec::from_iter(shape.numbers()), [9, 10, -1, 0, 1, 2]);
}

#[test]
fn numbers_that_cannot_be_written_are_an_error() {
    let error = |numbers| {
        let columns = fields([("tier", numbered("Tier", numbers))]);
        let (tables, calls) = (vec![table(0, "t", columns, &[0])], Vec::new());
        worldkeep_codegen::csharp(&Schema { tables, calls })
            .unwrap_err()
            .0
    };
    assert!(error([1, 0, 1]).contains("the variant number `1` appears twice"));
    assert!(error([-1, 0, 1 << 63]).contains("the numbers of `Tier` need more than"));
}

#[test]
fn a_name_that_cannot_be_written_is_an_error() {
    let with_column = |name| Schema {
        tables: vec![table(0, "t", fields([(name, Type::U8)]), &[0])],
        calls: Vec::new(),
    };
    assert!(worldkeep_codegen::rust(&with_column("a\"; evil()")).is_err());
    assert!(worldkeep_codegen::typescript(&with_column("a\"; evil()")).is_err());
}

#[test]
fn bindings_have_a_calls_former_name_and_say_that_it_is_reused() {
    let [mut pay, buy] = [(0, "pay"), (1, "buy")]
        .map(|(id, name)| call(id, name, Vec::new(), Type::unit(), Access::Anyone));
    pay.was = Some("buy".into());
    let (tables, calls) = (Vec::new(), vec![pay, buy]);
    let schema = &Schema { tables, calls };
    for (source, expected) in [
        (
            worldkeep_codegen::rust(schema),
            ["= Some(\"buy\")", "REUSES_NAME"],
        ),
        (
            worldkeep_codegen::typescript(schema),
            ["was: \"buy\"", "reusesName"],
        ),
        (
            worldkeep_codegen::csharp(schema),
            ["was: \"buy\"", "reusesName"],
        ),
    ] {
        let source = source.unwrap();
        assert_eq!(expected.map(|it| source.matches(it).count()), [1, 1]);
    }
}

#[test]
fn csharp_reads_later_variants_as_the_games_own_unknown_one() {
    let mut variants = fields([("Hunting", Type::U32), ("Unknown", Type::unit())]);
    variants[1].is_unknown = true;
    let mood = Type::enumeration("Mood", variants);
    let (tables, calls) = (
        Vec::new(),
        vec![call(0, "look", Vec::new(), mood, Access::Anyone)],
    );
    let source = worldkeep_codegen::csharp(&Schema { tables, calls }).unwrap();
    assert!(source.contains("name => new Game::Mood.Unknown { Name = name }"));
}
