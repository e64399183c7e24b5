//! Random types, values of them, and later versions of them.

use fastrand::Rng;
use worldkeep_schema::{Codec, Field, Type, Value};

const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const NUMBERS: [Type; 10] = {
    use Type::*;
    [U8, U16, U32, U64, I8, I16, I32, I64, F32, F64]
};

pub fn name(random: &mut Rng) -> &'static str {
    NAMES[random.usize(..NAMES.len())]
}

fn number(random: &mut Rng) -> Type {
    NUMBERS[random.usize(..NUMBERS.len())].clone()
}

pub fn any_type(random: &mut Rng, depth: u32) -> Type {
    use Type::*;
    match random.u32(..if depth == 0 { 3 } else { 10 }) {
        0 | 1 => number(random),
        2 => [Bool, String, Bytes, Timestamp, Duration, Identity][random.usize(..6)].clone(),
        3 => Option(any_type(random, depth - 1).into()),
        4 => List(any_type(random, depth - 1).into()),
        kind => {
            let field = |at: usize| match kind {
                5 => Field::new(at.to_string(), any_type(random, depth - 1)),
                6 | 7 if random.bool() => Field::new(NAMES[at], Type::unit()),
                _ => Field::new(NAMES[at], any_type(random, depth - 1)),
            };
            let fields = (0..1 + (kind + depth) as usize % 4).map(field).collect();
            match kind {
                6 | 7 => Type::enumeration("", fields),
                _ => Type::structure("", fields),
            }
        }
    }
}

/// Adds, moves, widens and renames parts. Unless it `is_harmless`, it also drops and replaces them.
pub fn change(random: &mut Rng, ty: &mut Type, is_harmless: bool) {
    let is_struct = matches!(ty, Type::Struct(_));
    match (&mut *ty, random.u32(u32::from(is_harmless) * 3..16)) {
        (_, 0) => *ty = any_type(random, 1),
        (_, 1) => *ty = Type::Option(ty.clone().into()),
        (Type::Option(inner) | Type::List(inner), _) => change(random, inner, is_harmless),
        (Type::Struct(inner) | Type::Enum(inner), draw) => {
            let fields = &mut inner.fields;
            (fields.iter_mut()).for_each(|field| change(random, &mut field.ty, is_harmless));
            let is_tuple = fields.first().is_some_and(|it| it.name == "0");
            let free = NAMES
                .iter()
                .find(|&name| !fields.iter().any(|it| it.answers_to(name)));
            let at = random.usize(..fields.len().max(1));
            match (draw, free) {
                (2, _) if fields.len() > 1 => _ = fields.pop(),
                (3..7, _) if is_tuple => fields.push(addition(random, &fields.len().to_string())),
                (3..7, Some(name)) if is_struct => fields.insert(at, addition(random, name)),
                (3..5, Some(name)) => fields.insert(at, Field::new(*name, Type::unit())),
                (5..7, Some(name)) => fields.insert(at, Field::new(*name, any_type(random, 1))),
                (7..10, _) if !is_tuple => random.shuffle(fields),
                (10..12, Some(&name)) if !is_tuple && !fields.is_empty() => {
                    let was = std::mem::replace(&mut fields[at].name, name.into());
                    fields.extend((!is_harmless && draw == 10).then(|| addition(random, &was)));
                    fields[at].was = Some(was);
                }
                _ => {}
            }
        }
        (Type::U8 | Type::U16 | Type::U32, 3..8) if is_harmless => *ty = Type::I64,
        (scalar, 3..10) if scalar.is_number() && !is_harmless => *ty = number(random),
        _ => {}
    }
}

/// Makes each the element of an array, mostly of one length, or else of a tuple that is like one.
pub fn put_in_arrays(random: &mut Rng, types: &mut [Type]) {
    let (usual, are_options) = (random.usize(1..5), random.bool());
    for ty in types {
        let length = [usual, usual, random.usize(1..5)][random.usize(..3)];
        if are_options {
            *ty = Type::Option(ty.clone().into());
        }
        let fields = (0..length).map(|at| Field::new(at.to_string(), ty.clone()));
        *ty = match random.u8(..4) {
            0 => Type::structure("", fields.collect()),
            _ => Type::array(ty, length),
        };
    }
}

fn addition(random: &mut Rng, name: &str) -> Field {
    let mut field = Field::new(name, any_type(random, 1));
    if field.stand_in().is_none() {
        field.default = Some(value(random, &field.ty));
    }
    field
}

/// Encoded. Numbers are mostly small, and otherwise near a power of two, where types part.
pub fn value(random: &mut Rng, ty: &Type) -> Vec<u8> {
    let mut out = Vec::new();
    match ty {
        Type::Bool => random.bool().encode(&mut out),
        Type::String | Type::Bytes => "é!".repeat(random.usize(..3)).encode(&mut out),
        Type::Timestamp | Type::Duration => random.u64(..1 << 40).encode(&mut out),
        Type::Identity => random.u128(..).to_le_bytes().encode(&mut out),
        Type::Option(inner) | Type::List(inner) => {
            let count = random.u8(..if matches!(ty, Type::List(_)) { 4 } else { 2 });
            out.push(count);
            (0..count).for_each(|_| out.extend(value(random, inner)));
        }
        Type::Array(element, length) => {
            (0..*length).for_each(|_| out.extend(value(random, element)));
        }
        Type::Struct(inner) => {
            (inner.fields.iter()).for_each(|it| out.extend(value(random, &it.ty)))
        }
        Type::Enum(inner) => {
            let at = random.usize(..inner.fields.len());
            out.push(at as u8);
            out.extend(value(random, &inner.fields[at].ty));
        }
        _ => while any_number(random).write(ty, &mut out).is_err() {},
    }
    out
}

fn any_number(random: &mut Rng) -> Value {
    let bits = [7, 8, 15, 16, 24, 31, 32, 53, 63, 64].get(random.usize(..30));
    let whole = ((1 << bits.unwrap_or(&1)) + random.i128(-2..2)) * [1, 1, -1][random.usize(..3)];
    match random.u32(..8) {
        0..3 => Value::Unsigned(whole as u64),
        3..5 => Value::Signed(whole as i64),
        5 | 6 => Value::Float(whole as f64),
        _ => Value::Float([0.1, -0.0, 1e300, f64::INFINITY][random.usize(..4)]),
    }
}
