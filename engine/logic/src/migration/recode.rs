//! The conversions that follow from two types alone.

use worldkeep_schema::{Codec, DecodeError, Field, Reader, Type, Value, write_varint};

/// What a publish does to a column's values when only its type changes.
pub struct Retype(Recode);

impl Retype {
    /// `None` if that needs code.
    pub fn between(old: &Type, new: &Type) -> Option<Self> {
        Recode::between(old, new, &mut Vec::new()).ok().map(Self)
    }

    /// Appends the new form of a stored value, or says why the new type has none.
    pub fn apply(&self, old: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        self.0.apply(&mut Reader::new(old), out)
    }
}

/// Turns an encoded value of one type into the same value of another.
#[derive(Debug)]
pub(super) enum Recode {
    /// The bytes stay. Holds the old type.
    Copy(Type),
    Number {
        from: Type,
        to: Type,
    },
    /// A value becomes `Some`.
    Wrap(Box<Recode>),
    /// An option becomes its value. `None` fails.
    Unwrap(Box<Recode>),
    Option(Box<Recode>),
    List(Box<Recode>),
    Struct {
        old: Vec<Field>,
        new: Vec<Source>,
    },
    /// By old variant: its name, and its new number and payload unless it is gone.
    Enum(Vec<(String, Option<(u64, Recode)>)>),
}

/// Where a field of a new struct comes from.
#[derive(Debug)]
pub(super) enum Source {
    Old(usize, Recode),
    Constant(Vec<u8>),
}

impl Source {
    /// For a field that is new and has no default.
    pub fn implied_by(ty: &Type) -> Option<Source> {
        matches!(ty, Type::Option(_)).then(|| Source::Constant(None::<()>.to_bytes()))
    }
}

impl Recode {
    /// Fails with the innermost difference that needs code. Nested fields that the new type lacks
    /// are added to `dropped`.
    pub fn between(old: &Type, new: &Type, dropped: &mut Vec<String>) -> Result<Recode, String> {
        let mut inner = |old, new| Recode::between(old, new, dropped).map(Box::new);
        Ok(match (old, new) {
            _ if new.reads(old) => Recode::Copy(old.clone()),
            (Type::String, Type::Bytes) => Recode::Copy(Type::String),
            _ if is_number(old) && is_number(new) => Recode::Number {
                from: old.clone(),
                to: new.clone(),
            },
            (Type::Option(old), Type::Option(new)) => Recode::Option(inner(old, new)?),
            (_, Type::Option(new)) => Recode::Wrap(inner(old, new)?),
            (Type::Option(old), _) => Recode::Unwrap(inner(old, new)?),
            _ if let Some((old, new)) = old.element().zip(new.element()) => {
                Recode::List(inner(old, new)?)
            }
            (Type::Struct(old), Type::Struct(new)) => {
                Recode::fields(&old.fields, &new.fields, dropped)?
            }
            (Type::Enum(old), Type::Enum(new)) => {
                Recode::variants(&old.fields, &new.fields, dropped)?
            }
            _ => return Err(format!("{old} does not become {new} by itself")),
        })
    }

    fn fields(old: &[Field], new: &[Field], dropped: &mut Vec<String>) -> Result<Recode, String> {
        let gone = old.iter().filter(|field| named(new, &field.name).is_none());
        dropped.extend(gone.map(|field| field.name.clone()));
        let sources = new.iter().map(|field| match named(old, &field.name) {
            Some((position, old)) => Ok(Source::Old(
                position,
                Recode::between(old, &field.ty, dropped)?,
            )),
            None => Source::implied_by(&field.ty)
                .ok_or_else(|| format!("the new field `{}` has no value", field.name)),
        });
        Ok(Recode::Struct {
            new: sources.collect::<Result<_, String>>()?,
            old: old.to_vec(),
        })
    }

    fn variants(old: &[Field], new: &[Field], dropped: &mut Vec<String>) -> Result<Recode, String> {
        let mut variants = Vec::new();
        for variant in old {
            let successor = match named(new, &variant.name) {
                Some((number, ty)) => {
                    Some((number as u64, Recode::between(&variant.ty, ty, dropped)?))
                }
                None => None,
            };
            variants.push((variant.name.clone(), successor));
        }
        Ok(Recode::Enum(variants))
    }

    /// Reads one value of the old type, which is stored and so valid.
    pub fn apply(&self, old: &mut Reader<'_>, out: &mut Vec<u8>) -> Result<(), String> {
        match self {
            Recode::Copy(ty) => out.extend_from_slice(stored(old.span(|value| ty.skip(value)))),
            Recode::Number { from, to } => recode_number(&stored(Value::read(from, old)), to, out)?,
            Recode::Wrap(inner) => {
                true.encode(out);
                inner.apply(old, out)?;
            }
            Recode::Unwrap(inner) => match stored(bool::decode(old)) {
                true => inner.apply(old, out)?,
                false => return Err("a value that is now required is missing".into()),
            },
            // An option is a list of none or one.
            Recode::Option(inner) | Recode::List(inner) => {
                let length = stored(old.varint());
                write_varint(out, length);
                (0..length).try_for_each(|_| inner.apply(old, out))?;
            }
            Recode::Struct { old: fields, new } => recode_struct(fields, new, old, out)?,
            Recode::Enum(variants) => match &variants[stored(old.varint()) as usize] {
                (_, Some((number, payload))) => {
                    write_varint(out, *number);
                    payload.apply(old, out)?;
                }
                (name, None) => return Err(format!("the variant `{name}` is gone")),
            },
        }
        Ok(())
    }
}

fn recode_struct(
    fields: &[Field],
    sources: &[Source],
    old: &mut Reader<'_>,
    out: &mut Vec<u8>,
) -> Result<(), String> {
    let values = fields
        .iter()
        .map(|field| stored(old.span(|value| field.ty.skip(value))));
    let values: Vec<&[u8]> = values.collect();
    for source in sources {
        match source {
            Source::Constant(bytes) => out.extend_from_slice(bytes),
            Source::Old(position, recode) => recode
                .apply(&mut Reader::new(values[*position]), out)
                .map_err(|problem| format!("`{}`: {problem}", fields[*position].name))?,
        }
    }
    Ok(())
}

/// Writes a number as `ty` if that holds it exactly.
fn recode_number(value: &Value, ty: &Type, out: &mut Vec<u8>) -> Result<(), String> {
    let (whole, float) = match *value {
        Value::Unsigned(number) => (Some(i128::from(number)), number as f64),
        Value::Signed(number) => (Some(i128::from(number)), number as f64),
        Value::Float(number) => ((number.fract() == 0.0).then_some(number as i128), number),
        _ => unreachable!("{value:?} is not a number"),
    };
    let exact = match ty {
        Type::F32 | Type::F64 => {
            let fits = *ty == Type::F64 || float.is_nan() || f64::from(float as f32) == float;
            let unrounded = whole.is_none_or(|whole| float as i128 == whole);
            (fits && unrounded).then_some(Value::Float(float))
        }
        _ => whole.and_then(|whole| {
            let unsigned = u64::try_from(whole).map(Value::Unsigned);
            unsigned.or(i64::try_from(whole).map(Value::Signed)).ok()
        }),
    };
    exact
        .and_then(|exact| exact.write(ty, out).ok())
        .ok_or_else(|| {
            let number = whole.map_or(float.to_string(), |whole| whole.to_string());
            format!("{number} does not fit {ty} exactly")
        })
}

fn is_number(ty: &Type) -> bool {
    ty.is_integer() || matches!(ty, Type::F32 | Type::F64)
}

fn named<'a>(fields: &'a [Field], name: &str) -> Option<(usize, &'a Type)> {
    let position = fields.iter().position(|field| field.name == name)?;
    Some((position, &fields[position].ty))
}

fn stored<T>(decoded: Result<T, DecodeError>) -> T {
    decoded.expect("a stored row has its table's type")
}
