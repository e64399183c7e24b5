//! Values in the forms that TypeScript has for them. JSON lacks some, and those are objects of one
//! field: `$bigint`, `$bytes`, `$float` or `$undefined`, each with text.

use serde_json::{Value as Json, json};
use worldkeep_client::DynamicRow;
use worldkeep_schema::{Field, Reader, Type, Value};

pub(super) fn to_json(encoded: &[u8], ty: &Type) -> Json {
    let value = Value::read(ty, &mut Reader::new(encoded));
    value_json(&value.expect("its type was checked"), ty)
}

pub(super) fn rows_json<'a>(rows: impl IntoIterator<Item = &'a DynamicRow>) -> Json {
    let row_json = |row: &DynamicRow| fields_json(&row.values(), &row.shape().columns);
    rows.into_iter().map(row_json).collect()
}

pub(super) fn by_key<'a>(rows: impl IntoIterator<Item = &'a DynamicRow>) -> Vec<&'a DynamicRow> {
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_cached_key(|row| {
        let (reader, mut key) = (&mut Reader::new(row.bytes()), Vec::new());
        for (at, Field { ty, .. }) in (0..).zip(&row.shape().columns) {
            let read = match row.shape().key.contains(&at) {
                true => ty.write_query_key(reader, &mut key),
                false => ty.skip(reader),
            };
            read.expect("its type was checked");
        }
        key
    });
    rows
}

fn fields_json(values: &[Value], fields: &[Field]) -> Json {
    let field = |(value, field): (_, &Field)| (field.name.clone(), value_json(value, &field.ty));
    values.iter().zip(fields).map(field).collect()
}

fn value_json(value: &Value, ty: &Type) -> Json {
    let text = || {
        let plain = value.to_json(ty);
        plain.as_str().map_or_else(|| plain.to_string(), Into::into)
    };
    match (value, ty) {
        (_, Type::U64 | Type::I64 | Type::Timestamp | Type::Duration) => {
            json!({ "$bigint": text() })
        }
        (_, Type::Bytes) => json!({ "$bytes": text() }),
        (Value::Float(float), _) if !float.is_finite() => json!({ "$float": text() }),
        (Value::Option(Some(value)), Type::Option(inner)) => match **inner {
            Type::Option(_) => json!([value_json(value, inner)]),
            Type::Struct(ref marker) if marker.fields.is_empty() => json!({}),
            _ => value_json(value, inner),
        },
        (Value::List(all) | Value::Struct(all), Type::List(each) | Type::Array(each, _)) => {
            all.iter().map(|it| value_json(it, each)).collect()
        }
        (_, Type::Struct(inner)) if inner.fields.is_empty() => json!({ "$undefined": "" }),
        (Value::Struct(values), Type::Struct(inner)) => fields_json(values, &inner.fields),
        (Value::Enum(position, payload), Type::Enum(inner)) => {
            let Field { name, ty, .. } = &inner.fields[*position as usize];
            json!({ "tag": name, "value": value_json(payload, ty) })
        }
        _ => value.to_json(ty),
    }
}

pub(super) fn from_json(json: &Json, ty: &Type) -> Result<Value, String> {
    Value::from_json(&plain(json, ty), ty).map_err(|error| error.to_string())
}

/// As [`Value::from_json`] reads it. What does not fit is left for that to find.
fn plain(json: &Json, ty: &Type) -> Json {
    let named = |fields: &[Field], name: &str, json: &Json| {
        let field = fields.iter().find(|it| it.name == name);
        (
            name.to_owned(),
            field.map_or(json.clone(), |it| plain(json, &it.ty)),
        )
    };
    let mut marks = ["$bigint", "$bytes", "$float"].into_iter();
    match (json, ty) {
        (_, Type::Option(inner)) if json["$float"] == "-0" => plain(json, inner),
        _ if json["$float"] == "-0" && !matches!(ty, Type::F32 | Type::F64) => json!(0),
        _ if let Some(text) = marks.find_map(|it| json.get(it)) => text.clone(),
        (Json::Array(all), Type::Option(each)) if matches!(**each, Type::Option(_)) => {
            all.iter().map(|it| plain(it, each)).collect()
        }
        (_, Type::Option(inner)) => plain(json, inner),
        (Json::Array(all), Type::List(each) | Type::Array(each, _)) => {
            all.iter().map(|it| plain(it, each)).collect()
        }
        (Json::Object(all), Type::Struct(inner)) => all
            .iter()
            .map(|(name, it)| named(&inner.fields, name, it))
            .collect(),
        (_, Type::Enum(inner)) if let Some(tag) = json["tag"].as_str() => match json.get("value") {
            Some(value) => Json::from_iter([named(&inner.fields, tag, value)]),
            None => json!(tag),
        },
        _ => json.clone(),
    }
}
