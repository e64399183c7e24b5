//! TypeScript bindings: a static type for everything, and the descriptions that the SDK decodes by.

use crate::names::{NamedType, Names, TUPLE_MAX, inline_payload};
use crate::{HEADER, column_orders, quoted};
use worldkeep_schema::{CallDef, Field, Schema, TableDef, Type};

pub fn write(schema: &Schema) -> String {
    let names = Names::new(schema);
    let mut items = vec![format!(
        "// {HEADER}\n\nimport * as worldkeep from \"worldkeep\";\n"
    )];
    for (name, table) in &names.tables {
        items.push(interface(&names, name, &table.columns));
    }
    for (name, call) in names
        .calls
        .iter()
        .filter(|(_, call)| !call.parameters.is_empty())
    {
        items.push(interface(&names, name, &call.parameters));
    }
    for named in &names.types {
        if !named.is_row {
            items.push(declaration(&names, &named.name, named.ty));
        }
        let description = describe_anew(&names, named.ty);
        items.push(format!(
            "const type{}: worldkeep.Type = {description};\n",
            named.name
        ));
    }
    let tables = names
        .tables
        .iter()
        .map(|(name, def)| table(&names, name, def));
    items.push(format!(
        "export const tables = {{\n{}}};\n",
        tables.collect::<String>()
    ));
    let calls = names
        .calls
        .iter()
        .map(|(name, def)| call(&names, schema, name, def));
    items.push(format!(
        "export const calls = {{\n{}}};\n",
        calls.collect::<String>()
    ));
    let numbers = String::from_iter(names.types.iter().filter_map(numbers));
    items.push(format!(
        "/** The number that the game gives each variant. */\nexport const numbers = {{\n{numbers}}} as const;\n"
    ));
    items.join("\n")
}

/// They are all `bigint`s if a `number` cannot hold one of them.
fn numbers(named: &NamedType) -> Option<String> {
    let Type::Enum(inner) = named.ty else {
        return None;
    };
    let are_safe = inner
        .numbers()
        .all(|number| number.unsigned_abs() < 1 << f64::MANTISSA_DIGITS);
    let suffix = if are_safe { "" } else { "n" };
    let entries = (inner.fields.iter().zip(inner.numbers()))
        .map(|(variant, number)| format!("{}: {number}{suffix}", property(&variant.name)));
    Some(format!(
        "  {}: {{ {} }},\n",
        named.name,
        join(entries, ", ")
    ))
}

fn table(names: &Names, row: &str, table: &TableDef) -> String {
    let key = || table.key.iter().map(|&at| &table.columns[usize::from(at)]);
    let key_type = match &key()
        .map(|column| spell(names, &column.ty))
        .collect::<Vec<_>>()[..]
    {
        [] => "never".into(),
        [only] => only.clone(),
        several => format!("readonly [{}]", several.join(", ")),
    };
    let mut arguments = vec![
        format!("{:?}", table.name),
        describe_with_orders(names, &table.columns, |it| column_orders(table, it)),
        format!(
            "[{}]",
            join(key().map(|column| format!("{:?}", column.name)), ", ")
        ),
    ];
    arguments.extend(assign(row, &table.columns));
    definition(
        &table.name,
        &format!("TableDef<{row}, {key_type}>"),
        &arguments,
    )
}

/// JavaScript engines compile this for its one kind of row, and the SDK may not use `eval`.
fn assign(row: &str, columns: &[Field]) -> Option<String> {
    // Assigning to `__proto__` would set the prototype, so the SDK copies such rows its own way.
    let step = |Field { name, .. }: &Field| {
        (property(name) == *name).then(|| format!("this.{name} = row.{name};"))
    };
    let steps: Vec<_> = columns.iter().map(step).collect::<Option<_>>()?;
    // Without a step, a strict compiler would refuse the unused parameter.
    (!steps.is_empty()).then(|| format!("function (row: {row}) {{ {} }}", steps.join(" ")))
}

fn call(names: &Names, schema: &Schema, takes: &str, call: &CallDef) -> String {
    let takes = if call.parameters.is_empty() {
        "Record<string, never>"
    } else {
        takes
    };
    let (value, error) = (spell(names, &call.value), spell(names, &call.error));
    let mut arguments = vec![
        format!("{:?}", call.name),
        describe_fields(names, &call.parameters),
        describe(names, &call.value),
        describe(names, &call.error),
    ];
    let was = call.was.iter().map(|name| format!("was: {name:?}"));
    let reuse = (schema.former_bearer(call)).map(|_| "reusesName: true".into());
    let orders = quoted(call.orders()).map(|it| format!("orders: [{it}]"));
    let history = Vec::from_iter(was.chain(reuse).chain(orders)).join(", ");
    arguments.extend((!history.is_empty()).then(|| format!("{{ {history} }}")));
    definition(
        &call.name,
        &format!("CallDef<{takes}, {value}, {error}>"),
        &arguments,
    )
}

fn definition(name: &str, class: &str, arguments: &[String]) -> String {
    let (name, arguments) = (property(name), arguments.join(",\n    "));
    format!("  {name}: new worldkeep.{class}(\n    {arguments},\n  ),\n")
}

fn interface(names: &Names, name: &str, fields: &[Field]) -> String {
    let members = fields
        .iter()
        .map(|field| format!("  {};\n", member(names, field)));
    format!(
        "export interface {name} {{\n{}}}\n",
        members.collect::<String>()
    )
}

fn declaration(names: &Names, name: &str, ty: &Type) -> String {
    match ty {
        Type::Struct(inner) if !inner.fields.is_empty() => interface(names, name, &inner.fields),
        Type::Enum(inner) if !inner.fields.is_empty() => {
            let variants = inner.fields.iter().map(|field| variant(names, field));
            format!("export type {name} ={};\n", variants.collect::<String>())
        }
        _ => format!("export type {name} = undefined;\n"),
    }
}

fn variant(names: &Names, Field { name, ty, .. }: &Field) -> String {
    let value = match ty {
        Type::Struct(inner) if inner.fields.is_empty() => String::new(),
        _ => format!("; readonly value: {}", spell(names, ty)),
    };
    format!("\n  | {{ readonly tag: {name:?}{value} }}")
}

fn member(names: &Names, field: &Field) -> String {
    format!(
        "readonly {}: {}",
        property(&field.name),
        spell(names, &field.ty)
    )
}

fn property(name: &str) -> String {
    match name {
        // Written plainly in an object literal, it would set the prototype.
        "__proto__" => format!("[{name:?}]"),
        _ if name.starts_with(|first: char| first.is_ascii_digit()) => format!("{name:?}"),
        _ => name.into(),
    }
}

/// The static type.
fn spell(names: &Names, ty: &Type) -> String {
    if let Some(name) = names.of(ty) {
        return name.into();
    }
    match ty {
        Type::Bool => "boolean".into(),
        Type::U64 | Type::I64 => "bigint".into(),
        Type::String => "string".into(),
        Type::Bytes => "Uint8Array".into(),
        Type::Timestamp => "worldkeep.Timestamp".into(),
        Type::Duration => "worldkeep.Duration".into(),
        Type::Identity => "worldkeep.Identity".into(),
        Type::Option(inner) => match **inner {
            Type::Option(_) => format!("readonly [{}] | null", spell(names, inner)),
            _ => format!("{} | null", spell(names, inner)),
        },
        Type::List(inner) => match **inner {
            Type::Option(_) | Type::List(_) => format!("readonly ({})[]", spell(names, inner)),
            _ if inner.as_array().is_some() => format!("readonly ({})[]", spell(names, inner)),
            _ => format!("readonly {}[]", spell(names, inner)),
        },
        _ if let Some((element, length)) = ty.as_array() => match length {
            ..=TUPLE_MAX => format!(
                "readonly [{}]",
                vec![spell(names, element); length].join(", ")
            ),
            _ => format!("readonly ({})[]", spell(names, element)),
        },
        Type::Struct(inner) if inner.fields.is_empty() => "undefined".into(),
        Type::Struct(inner) => {
            format!(
                "{{ {} }}",
                join(inner.fields.iter().map(|field| member(names, field)), "; ")
            )
        }
        _ => "number".into(),
    }
}

/// The `worldkeep.Type` value.
fn describe(names: &Names, ty: &Type) -> String {
    (names.of(ty)).map_or_else(|| describe_anew(names, ty), |name| format!("type{name}"))
}

fn describe_anew(names: &Names, ty: &Type) -> String {
    match ty {
        Type::Option(inner) => format!("{{ option: {} }}", describe(names, inner)),
        Type::List(inner) => format!("{{ list: {} }}", describe(names, inner)),
        _ if let Some((element, length)) = ty.as_array() => {
            format!("worldkeep.array({}, {length})", describe(names, element))
        }
        Type::Struct(inner) => format!("{{ struct: {} }}", describe_fields(names, &inner.fields)),
        Type::Enum(inner) => {
            // A struct that equals a variant's own fields may be declared only after the enum.
            let variants = inner.fields.iter().map(|it| match inline_payload(&it.ty) {
                Some(_) => describe_field(it, describe_anew(names, &it.ty), None),
                None => describe_field(it, describe(names, &it.ty), None),
            });
            format!("{{ enum: [{}] }}", join(variants, ", "))
        }
        scalar => format!("\"{scalar}\""),
    }
}

fn describe_fields(names: &Names, fields: &[Field]) -> String {
    describe_with_orders(names, fields, |_| None)
}

fn describe_with_orders(
    names: &Names,
    fields: &[Field],
    orders: impl Fn(&Field) -> Option<String>,
) -> String {
    let each = |it: &Field| describe_field(it, describe(names, &it.ty), orders(it));
    format!("[{}]", join(fields.iter().map(each), ", "))
}

fn describe_field(field: &Field, ty: String, orders: Option<String>) -> String {
    let pair = format!("{:?}, {ty}", field.name);
    let default = (field.default.as_ref()).map(|bytes| format!("default: {bytes:?}"));
    let was = field.was.as_ref().map(|name| format!("was: {name:?}"));
    let orders = orders.map(|it| format!("orders: [{it}]"));
    match join(default.into_iter().chain(was).chain(orders), ", ") {
        attributes if attributes.is_empty() => format!("[{pair}]"),
        attributes => format!("worldkeep.field({pair}, {{ {attributes} }})"),
    }
}

fn join(parts: impl Iterator<Item = String>, separator: &str) -> String {
    parts.collect::<Vec<_>>().join(separator)
}
