//! Bindings for C and C++. C gets the encoded schema, by which the library matches the program's
//! types to the world's. C++ also gets structs, which `worldkeep_values.hpp` encodes field by field.

use crate::names::{Names, inline_payload, take_name};
use crate::{HEADER, numbers_fit};
use std::collections::BTreeSet;
use worldkeep_schema::{CallDef, Codec, Composite, Field, Schema, SchemaError, TableDef, Type};

/// Keywords, and the macros in lower case of common compilers and platforms.
const TAKEN: &str = "alignas alignof and and_eq asm auto bitand bitor bool break case catch char char8_t char16_t \
    char32_t class co_await co_return co_yield compl concept const const_cast consteval constexpr constinit \
    continue decltype default delete do double dynamic_cast else enum explicit export extern false float for \
    friend goto if inline int long mutable namespace new noexcept not not_eq nullptr operator or or_eq private \
    protected public register reinterpret_cast requires return short signed sizeof static static_assert \
    static_cast struct switch template this thread_local throw true try typedef typeid typename typeof union \
    unsigned using virtual void volatile wchar_t while xor xor_eq \
    errno far interface linux near small stderr stdin stdout unix";

type Written = Result<String, SchemaError>;

pub fn write(schema: &Schema) -> Written {
    let names = Names::new(schema);
    let mut items = Vec::new();
    for named in &names.types {
        let table = names
            .tables
            .iter()
            .find(|(name, _)| named.is_row && *name == named.name);
        items.push(match (table, named.ty) {
            (Some((name, table)), _) => row(&names, name, table),
            (_, Type::Struct(inner)) => structure(&names, &named.name, &inner.fields, ""),
            (_, Type::Enum(inner)) if inner.fields.iter().all(|it| it.ty == Type::unit()) => {
                plain_enum(&named.name, inner)?
            }
            (_, Type::Enum(inner)) => union(&names, &named.name, inner),
            _ => unreachable!("only structs and enums have names"),
        });
    }
    for (name, table) in &names.tables {
        if names.types.iter().all(|named| named.name != *name) {
            items.push(row(&names, name, table));
        }
    }
    items.extend(names.calls.iter().map(|(name, it)| call(&names, name, it)));
    let line = |bytes: &[u8]| {
        format!(
            "    {},\n",
            Vec::from_iter(bytes.iter().map(u8::to_string)).join(",")
        )
    };
    Ok(format!(
        "// {HEADER}\n\n#pragma once\n\n#include \"worldkeep.h\"\n\n\
         // For `bindings` in the client's options.\nstatic const uint8_t game_bindings[] = {{\n{}}};\n\n\
         #ifdef __cplusplus\n#include \"worldkeep.hpp\"\n\nnamespace game {{\n\n\
         static constexpr wk_bytes bindings = {{game_bindings, sizeof game_bindings}};\n\n{}\n}} // namespace game\n#endif\n",
        String::from_iter(schema.to_bytes().chunks(32).map(line)),
        items.join("\n"),
    ))
}

fn row(names: &Names, name: &str, table: &TableDef) -> String {
    let mut extras = format!(
        "    static constexpr const char *wk_row_type = \"{}\";\n",
        table.name
    );
    match &Vec::from_iter(
        table
            .key
            .iter()
            .map(|&at| spell(names, &table.columns[usize::from(at)].ty)),
    )[..]
    {
        [] => {}
        [only] => extras += &format!("    using wk_key = {only};\n"),
        several => extras += &format!("    using wk_key = std::tuple<{}>;\n", several.join(", ")),
    }
    structure(names, name, &table.columns, &extras)
}

fn call(names: &Names, name: &str, call: &CallDef) -> String {
    let [value, error] = [&call.value, &call.error].map(|ty| spell(names, ty));
    let extras = format!(
        "{}    using wk_value = {value};\n    using wk_error = {error};\n",
        world_name(&call.name)
    );
    structure(names, name, &call.parameters, &extras)
}

fn world_name(name: &str) -> String {
    format!("    static constexpr const char *wk_name = \"{name}\";\n")
}

/// A field without a name is the one value that a variant wraps.
fn structure(names: &Names, name: &str, fields: &[Field], extras: &str) -> String {
    let mut taken = BTreeSet::from_iter(TAKEN.split_whitespace().chain([name]).map(String::from));
    let (mut members, mut visits) = (String::new(), String::new());
    for field in fields {
        let (mut member, known_as) = match &*field.name {
            "" => ("value".to_owned(), "nullptr".into()),
            own if own.starts_with(|it: char| it.is_ascii_alphabetic())
                && !own.starts_with("wk_") =>
            {
                (own.into(), format!("\"{own}\""))
            }
            own => (format!("item{own}"), format!("\"{own}\"")),
        };
        // A name in capitals may be any header's macro.
        if !member.contains(char::is_lowercase) {
            member.push('_');
        }
        while !taken.insert(String::clone(&member)) {
            member.push('_');
        }
        let ty = spell(names, &field.ty);
        let initializer = String::from_iter(field.default.iter().map(|bytes| {
            let bytes = Vec::from_iter(bytes.iter().map(u8::to_string)).join(",");
            format!(" = wk::detail::from_encoding<{ty}>({{{bytes}}})")
        }));
        members += &format!("    {ty} {member}{initializer};\n");
        visits += &format!("        wk_visit({known_as}, wk_self.{member});\n");
    }
    let visitor = match fields {
        [] => "wk_Self &, wk_Visit &) {}".into(),
        _ => format!("wk_Self &wk_self, wk_Visit &wk_visit) {{\n{visits}    }}"),
    };
    let gap = if fields.is_empty() { "" } else { "\n" };
    format!(
        "struct {name} {{\n{members}{gap}{extras}    template <class wk_Self, class wk_Visit> static void wk_fields({visitor}\n}};\n"
    )
}

fn plain_enum(name: &str, variants: &Composite) -> Written {
    let integer = match variants {
        _ if numbers_fit::<i32>(variants) => "int32_t",
        _ if numbers_fit::<i64>(variants) => "int64_t",
        _ if numbers_fit::<u64>(variants) => "uint64_t",
        _ => {
            return Err(SchemaError(format!(
                "the numbers of `{name}` need more than 64 bits"
            )));
        }
    };
    let (mut taken, mut members, mut list) = (BTreeSet::new(), String::new(), String::new());
    for (variant, number) in variants.fields.iter().zip(variants.numbers()) {
        let member = take_name(&mut taken, &variant.name, "Variant");
        let number = match i64::try_from(number) {
            Ok(i64::MIN) => "INT64_MIN".into(),
            Ok(_) => number.to_string(),
            Err(_) => format!("{number}u"),
        };
        members += &format!("    {member} = {number},\n");
        list += &format!("        {{{name}::{member}, \"{}\"}},\n", variant.name);
    }
    let count = variants.fields.len();
    Ok(format!(
        "enum class {name} : {integer} {{\n{members}}};\n\n\
         constexpr std::array<wk::Variant<{name}>, {count}> wk_variants({name}) {{\n    return {{{{\n{list}    }}}};\n}}\n"
    ))
}

fn union(names: &Names, name: &str, variants: &Composite) -> String {
    let (mut taken, mut payloads, mut list) =
        (BTreeSet::from([name.into()]), String::new(), Vec::new());
    for variant in &variants.fields {
        let member = list.push_mut(take_name(&mut taken, &variant.name, "Variant"));
        let wrapped = [Field::new("", variant.ty.clone())];
        let fields = inline_payload(&variant.ty).unwrap_or(&wrapped);
        for line in structure(names, member, fields, &world_name(&variant.name)).lines() {
            payloads += format!("    {line}").trim_end();
            payloads.push('\n');
        }
    }
    // A nested struct's initializers count only once the outer one is complete. Until then
    // `std::variant` would find that it has no default constructor.
    let mut holder = String::new();
    let mut fields = (variants.fields.iter())
        .filter_map(|it| inline_payload(&it.ty))
        .flatten();
    if fields.any(|it| it.default.is_some()) {
        holder = format!("struct wk_{name} {{\n{payloads}}};\n\n");
        let alias = |member| format!("    using {member} = wk_{name}::{member};\n");
        payloads = list.iter().map(alias).collect();
    }
    format!(
        "{holder}struct {name} {{\n{payloads}\n    using wk_union = std::variant<{}>;\n    wk_union value;\n}};\n",
        list.join(", ")
    )
}

/// Names are qualified, since a member or a variant may have the same.
fn spell(names: &Names, ty: &Type) -> String {
    if let Some(name) = names.of(ty) {
        return format!("game::{name}");
    }
    match ty {
        Type::Bool => "bool".into(),
        Type::F32 => "float".into(),
        Type::F64 => "double".into(),
        Type::String => "std::string".into(),
        Type::Bytes | Type::Timestamp | Type::Duration | Type::Identity => format!("wk::{ty:?}"),
        Type::Option(inner) => format!("std::optional<{}>", spell(names, inner)),
        _ if let Some((element, length)) = ty.as_array() => {
            format!("std::array<{}, {length}>", spell(names, element))
        }
        Type::List(inner) => format!("std::vector<{}>", spell(names, inner)),
        Type::Struct(inner) => {
            let fields = Vec::from_iter(inner.fields.iter().map(|it| spell(names, &it.ty)));
            format!("std::tuple<{}>", fields.join(", "))
        }
        integer => match integer.to_string().split_at(1) {
            ("u", bits) => format!("std::uint{bits}_t"),
            (_, bits) => format!("std::int{bits}_t"),
        },
    }
}
