//! Rust bindings. The derives of `worldkeep-schema` do the encoding.

use crate::names::{Names, inline_payload, is_tuple};
use crate::{HEADER, numbers_fit, quoted};
use worldkeep_schema::{CallDef, Field, Orders, Schema, TableDef, Type};

const KEYWORDS: &str = "abstract as async await become box break const continue do dyn else enum \
    extern false final fn for gen if impl in let loop macro match mod move mut override priv pub \
    ref return static struct trait true try type typeof unsafe unsized use virtual where while yield";
/// Not even a raw identifier can be one of these.
const FORBIDDEN: [&str; 5] = ["_", "crate", "self", "Self", "super"];

pub fn write(schema: &Schema) -> String {
    let names = Names::new(schema);
    let mut items = vec![format!(
        "// {HEADER}\n\n\
         #![allow(dead_code, non_camel_case_types, non_snake_case, unused_imports, clippy::all)]\n\n\
         use worldkeep_client::schema;\n"
    )];
    let register = |(name, _): &(String, _)| format!("\n        .table::<{name}>()");
    items.push(format!(
        "/// Gives every table its row type.\n\
         #[rustfmt::skip]\n\
         pub fn with_tables(config: worldkeep_client::Config) -> worldkeep_client::Config {{\n    \
         config{}\n}}\n",
        names.tables.iter().map(register).collect::<String>()
    ));
    for (name, table) in &names.tables {
        items.push(row(&names, name, table));
    }
    for (name, definition) in &names.calls {
        items.push(call(&names, schema, name, definition));
    }
    for named in names.types.iter().filter(|named| !named.is_row) {
        items.push(declaration(&names, &named.name, named.ty));
    }
    items.join("\n")
}

fn row(names: &Names, name: &str, table: &TableDef) -> String {
    let attributes = derives(&table.row_type(), ", schema::Row");
    let body = named_fields(names, &table.columns, "    ", "pub ", &table.key);
    let orders = quoted(Orders::Defined(&table.gone).in_columns(&table.name, &table.columns));
    let orders = String::from_iter(orders.map(|it| format!(", orders = [{it}]")));
    let table = &table.name;
    format!("{attributes}#[row(table = \"{table}\"{orders})]\npub struct {name} {body}\n")
}

fn call(names: &Names, schema: &Schema, name: &str, call: &CallDef) -> String {
    let was = (call.was.iter())
        .map(|it| format!("    const WAS: Option<&'static str> = Some({it:?});\n"));
    let reuse = (schema.former_bearer(call))
        .map(|_| "    const REUSES_NAME: Option<bool> = Some(true);\n".into());
    let orders = quoted(call.orders())
        .map(|it| format!("    const ORDERS: &'static [&'static str] = &[{it}];\n"));
    let history = String::from_iter(was.chain(reuse).chain(orders));
    let attributes = derives(&call.arguments_type(), "");
    let body = named_fields(names, &call.parameters, "    ", "pub ", &[]);
    format!(
        "{attributes}pub struct {name} {body}\n\n\
         impl schema::Call for {name} {{\n    \
         const NAME: &'static str = \"{}\";\n{history}    type Value = {};\n    type Error = {};\n}}\n",
        call.name,
        spell(names, &call.value),
        spell(names, &call.error),
    )
}

fn declaration(names: &Names, name: &str, ty: &Type) -> String {
    let item = match ty {
        Type::Struct(inner) if inner.fields.len() > 1 && is_tuple(&inner.fields) => {
            format!(
                "struct {name}({});",
                positional(names, &inner.fields, "pub ")
            )
        }
        Type::Struct(inner) => {
            format!(
                "struct {name} {}",
                named_fields(names, &inner.fields, "    ", "pub ", &[])
            )
        }
        Type::Enum(inner) => {
            let variants = inner
                .fields
                .iter()
                .map(|field| variant(names, field, &inner.fields));
            format!("enum {name} {{\n{}}}", variants.collect::<String>())
        }
        _ => unreachable!("only structs and enums have names"),
    };
    format!("{}{}pub {item}\n", derives(ty, ""), repr(ty))
}

/// Numbered variants need one if they have payloads, or pass a small target's `isize`.
fn repr(ty: &Type) -> &'static str {
    match ty {
        Type::Enum(inner) if !inner.has_own_numbers() => "",
        Type::Enum(inner) if numbers_fit::<i32>(inner) => "#[repr(i32)]\n",
        Type::Enum(inner) if numbers_fit::<i64>(inner) => "#[repr(i64)]\n",
        Type::Enum(inner) if numbers_fit::<u64>(inner) => "#[repr(u64)]\n",
        Type::Enum(_) => "#[repr(i128)]\n",
        _ => "",
    }
}

fn variant(names: &Names, variant: &Field, all: &[Field]) -> String {
    let payload = match inline_payload(&variant.ty) {
        Some([]) => String::new(),
        Some(fields) if is_tuple(fields) => format!("({})", positional(names, fields, "")),
        Some(fields) => format!(" {}", named_fields(names, fields, "        ", "", &[])),
        None => format!("({})", spell(names, &variant.ty)),
    };
    let number = (variant.number).map_or(String::new(), |number| format!(" = {number}"));
    let (attribute, name) = spell_name(variant, all, "\n    ");
    format!("    {attribute}{name}{payload}{number},\n")
}

/// What lets the field meet other versions of its type, followed by `space`.
fn attribute(field: &Field, is_respelt: bool, space: &str) -> String {
    let options = [
        is_respelt.then(|| format!("name = {:?}", field.name)),
        (field.default.as_ref()).map(|it| format!("encoded_default = b\"{}\"", it.escape_ascii())),
        field.was.as_ref().map(|name| format!("was = {name:?}")),
        field.is_unknown.then(|| "unknown".into()),
    ];
    match Vec::from_iter(options.into_iter().flatten()).join(", ") {
        options if options.is_empty() => options,
        options => format!("#[worldkeep({options})]{space}"),
    }
}

/// A type without floats can be part of a key, which must be ordered and hashed.
fn derives(ty: &Type, more: &str) -> String {
    let has_float = ty.contains(&|ty| matches!(ty, Type::F32 | Type::F64));
    let comparisons = if has_float {
        "PartialEq"
    } else {
        "Eq, Hash, Ord, PartialEq, PartialOrd"
    };
    format!("#[derive(Clone, Debug, {comparisons}, schema::Codec, schema::Typed{more})]\n")
}

fn named_fields(
    names: &Names,
    fields: &[Field],
    indent: &str,
    access: &str,
    key: &[u16],
) -> String {
    if fields.is_empty() {
        return "{}".into();
    }
    let mut body = String::from("{\n");
    for (position, field) in (0..).zip(fields) {
        if key.contains(&position) {
            body += &format!("{indent}#[key]\n");
        }
        let (attribute, name) = spell_name(field, fields, &format!("\n{indent}"));
        let ty = spell(names, &field.ty);
        body += &format!("{indent}{attribute}{access}{name}: {ty},\n");
    }
    format!("{body}{}}}", &indent[4..])
}

fn positional(names: &Names, fields: &[Field], access: &str) -> String {
    let types = fields.iter().map(|field| {
        format!(
            "{}{access}{}",
            attribute(field, false, " "),
            spell(names, &field.ty)
        )
    });
    types.collect::<Vec<_>>().join(", ")
}

fn spell(names: &Names, ty: &Type) -> String {
    if let Some(name) = names.of(ty) {
        return name.into();
    }
    match ty {
        Type::String => "String".into(),
        Type::Bytes => "Vec<u8>".into(),
        Type::Timestamp => "schema::Timestamp".into(),
        Type::Duration => "std::time::Duration".into(),
        Type::Identity => "schema::Identity".into(),
        Type::Option(inner) => format!("Option<{}>", spell(names, inner)),
        _ if let Some((element, length)) = ty.as_array() => {
            format!("[{}; {length}]", spell(names, element))
        }
        Type::List(inner) => format!("Vec<{}>", spell(names, inner)),
        Type::Struct(inner) => {
            let comma = if inner.fields.len() == 1 { "," } else { "" };
            format!("({}{comma})", positional(names, &inner.fields, ""))
        }
        number_or_bool => number_or_bool.to_string(),
    }
}

/// A field's attribute and its identifier. A name that Rust cannot spell, such as `1v1`, gets as many
/// underscores before it as make it differ from `all`.
fn spell_name(field: &Field, all: &[Field], space: &str) -> (String, String) {
    let mut name = field.name.clone();
    let is_respelt =
        FORBIDDEN.contains(&&*name) || name.starts_with(|it: char| it.is_ascii_digit());
    while is_respelt && all.iter().any(|it| it.name == name) {
        name.insert(0, '_');
    }
    if KEYWORDS.split_whitespace().any(|keyword| keyword == name) {
        name.insert_str(0, "r#");
    }
    (attribute(field, is_respelt, space), name)
}
