//! Turns encoded values into JavaScript's and back, in the forms that the TypeScript client uses.

use crate::quickjs::{Layout, Name, Thrown, Value};
use worldkeep_schema::{Codec, Reader, Type, write_bytes, write_varint};

const DIGITS: &[u8; 16] = b"0123456789abcdef";
/// How much of a text that does not fit is quoted.
const QUOTED_CHARACTERS_MAX: usize = 40;

/// A type, with what makes its values quick to convert.
pub enum Shape {
    Scalar(Type),
    Unit,
    Option(Box<Shape>),
    /// With its length, if it is an array.
    List(Box<Shape>, Option<usize>),
    Struct(Layout, Vec<(String, Shape)>),
    Enum(Box<Variants>),
}

pub struct Variants {
    /// Each one's name, as Rust's and as JavaScript's string.
    all: Vec<(String, Value, Shape)>,
    bare: Layout,
    with_value: Layout,
    tag: Name,
    value: Name,
}

/// Why a value was not written.
pub enum Misfit {
    Thrown,
    /// The path to the part, and what is wrong with it.
    Value(Box<(String, String)>),
}

impl From<Thrown> for Misfit {
    fn from(_: Thrown) -> Misfit {
        Misfit::Thrown
    }
}

impl Misfit {
    #[cold]
    fn inside(mut self, step: &str) -> Misfit {
        if let Misfit::Value(misfit) = &mut self {
            misfit.0.insert_str(0, step);
        }
        self
    }

    /// `whole` names the value that was to be written.
    #[cold]
    pub fn throw(self, whole: &str) -> Thrown {
        match self {
            Misfit::Thrown => Thrown,
            Misfit::Value(misfit) => {
                crate::quickjs::throw_type_error(&format!("{whole}{} {}", misfit.0, misfit.1))
            }
        }
    }
}

#[inline(always)]
fn next<T: Codec>(reader: &mut Reader<'_>) -> T {
    T::decode(reader).unwrap_or_else(|_| mistyped())
}

#[cold]
fn mistyped() -> ! {
    panic!("the host sent a malformed value")
}

pub fn identity(bytes: [u8; 16]) -> Value {
    let mut text = [0; 32];
    for (byte, pair) in bytes.into_iter().zip(text.as_chunks_mut().0) {
        *pair = [byte >> 4, byte & 15].map(|it| DIGITS[usize::from(it)]);
    }
    Value::string(&text)
}

/// It has no branch for a digit, since those are random.
fn write_identity(text: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let (text, mut wrong) = (<&[u8; 32]>::try_from(text).ok()?, 0);
    let mut digit = |at: usize| {
        let value = ((text[at] & 15) + 9 * (text[at] >> 6)) & 15;
        wrong |= DIGITS[usize::from(value)] ^ text[at];
        value
    };
    let bytes: [u8; 16] = std::array::from_fn(|at| digit(2 * at) << 4 | digit(2 * at + 1));
    out.extend_from_slice(&bytes);
    (wrong == 0).then_some(())
}

impl Shape {
    pub fn of(ty: &Type) -> Shape {
        match ty {
            Type::Option(inner) => Shape::Option(Shape::of(inner).into()),
            Type::List(inner) => Shape::List(Shape::of(inner).into(), None),
            Type::Array(inner, length) => Shape::List(Shape::of(inner).into(), Some(*length)),
            Type::Struct(inner) if inner.fields.is_empty() => Shape::Unit,
            Type::Struct(inner) => Shape::Struct(
                Layout::new(inner.fields.iter().map(|it| &*it.name)),
                (inner
                    .fields
                    .iter()
                    .map(|it| (it.name.clone(), Shape::of(&it.ty))))
                .collect(),
            ),
            Type::Enum(inner) => Shape::Enum(Box::new(Variants {
                all: (inner.fields.iter())
                    .map(|it| {
                        (
                            it.name.clone(),
                            Name::new(&it.name).to_value(),
                            Shape::of(&it.ty),
                        )
                    })
                    .collect(),
                bare: Layout::new(["tag"]),
                with_value: Layout::new(["tag", "value"]),
                tag: Name::new("tag"),
                value: Name::new("value"),
            })),
            scalar => Shape::Scalar(scalar.clone()),
        }
    }

    #[inline(always)]
    pub fn read(&self, reader: &mut Reader<'_>) -> Value {
        match self {
            Shape::Scalar(Type::U8) => Value::integer(next::<u8>(reader).into()),
            Shape::Scalar(Type::U16 | Type::U32) => Value::integer(next::<u32>(reader).into()),
            _ => self.read_other(reader),
        }
    }

    fn read_other(&self, reader: &mut Reader<'_>) -> Value {
        match self {
            Shape::Scalar(ty) => read_scalar(ty, reader),
            Shape::Unit => Value::UNDEFINED,
            Shape::Option(inner) => match (next(reader), &**inner) {
                (false, _) => Value::NULL,
                (true, Shape::Option(_)) => inner.read_many(1, reader),
                // `undefined` would be written back as none, and is what `row?.marker` gives for no row.
                (true, Shape::Unit) => Value::object(),
                (true, _) => inner.read_other(reader),
            },
            Shape::List(inner, length) => inner.read_many(
                length.unwrap_or_else(|| next::<u32>(reader) as usize),
                reader,
            ),
            Shape::Struct(layout, fields) => layout.object(|at| fields[at].1.read(reader)),
            Shape::Enum(variants) => match &variants.all[next::<u32>(reader) as usize] {
                (_, tag, Shape::Unit) => variants.bare.object(|_| tag.clone()),
                (_, tag, shape) => (variants.with_value).object(|at| match at {
                    0 => tag.clone(),
                    _ => shape.read_other(reader),
                }),
            },
        }
    }

    pub fn read_many(&self, count: usize, reader: &mut Reader<'_>) -> Value {
        Value::array((0..count).map(|_| self.read_other(reader)))
    }

    /// Nothing is wrapped, truncated or coerced. Only a 32-bit float is rounded.
    #[inline(always)]
    pub fn write(&self, value: &Value, out: &mut Vec<u8>) -> Result<(), Misfit> {
        let written = match self {
            Shape::Scalar(Type::U8) => value.as_integer::<u8>().map(|it| it.encode(out)),
            Shape::Scalar(Type::U16) => value.as_integer::<u16>().map(|it| it.encode(out)),
            Shape::Scalar(Type::U32) => value.as_integer::<u32>().map(|it| it.encode(out)),
            _ => return self.write_other(value, out),
        };
        written.ok_or_else(|| self.misfit(value))
    }

    fn write_other(&self, value: &Value, out: &mut Vec<u8>) -> Result<(), Misfit> {
        match self {
            Shape::Scalar(ty) => write_scalar(ty, value, out)?.ok_or_else(|| self.misfit(value)),
            Shape::Unit => Ok(()),
            Shape::Option(inner) if matches!(**inner, Shape::Unit) => {
                let fits = value.is_null() || value.is_object();
                (fits.then(|| value.is_object().encode(out)))
                    .ok_or_else(|| misfit(value, "`{}` or null"))
            }
            Shape::Option(inner) => {
                (!value.is_null_or_undefined()).encode(out);
                match **inner {
                    _ if value.is_null_or_undefined() => Ok(()),
                    Shape::Option(_) => inner.write_many(value, Some(1), out),
                    _ => inner.write_other(value, out),
                }
            }
            Shape::List(inner, length) => inner.write_many(value, *length, out),
            _ if !value.is_object() => Err(self.misfit(value)),
            Shape::Struct(layout, fields) => layout.visit(value, |at, field| {
                let (name, shape) = &fields[at];
                (shape.write(&field?, out)).map_err(|it| it.inside(&format!(".{name}")))
            }),
            Shape::Enum(variants) => {
                let tag = value.get(variants.tag)?;
                let found = variants.all.iter().position(|it| it.1.is_same(&tag));
                let position = found.ok_or_else(|| self.misfit(&tag).inside(".tag"))?;
                write_varint(out, position as u64);
                let payload = value.get(variants.value)?;
                (variants.all[position].2.write_other(&payload, out))
                    .map_err(|it| it.inside(".value"))
            }
        }
    }

    fn write_many(
        &self,
        array: &Value,
        length: Option<usize>,
        out: &mut Vec<u8>,
    ) -> Result<(), Misfit> {
        let found = array.is_array().then(|| array.length()).transpose()?;
        let Some(found) = found.filter(|&it| length.is_none_or(|length| it as usize == length))
        else {
            let length = length.map_or(String::new(), |it| format!(" of length {it}"));
            return Err(misfit(array, &format!("an array{length}")));
        };
        if length.is_none() {
            write_varint(out, found.into());
        }
        (0..found).try_for_each(|at| {
            (self.write_other(&array.at(at)?, out)).map_err(|it| it.inside(&format!("[{at}]")))
        })
    }

    #[cold]
    fn misfit(&self, value: &Value) -> Misfit {
        let wanted = match self {
            Shape::Scalar(ty) => describe_scalar(ty),
            Shape::Enum(variants) => {
                let names = Vec::from_iter(variants.all.iter().map(|it| &*it.0));
                format!("a variant with one of the tags {}", names.join(", "))
            }
            _ => "an object".into(),
        };
        misfit(value, &wanted)
    }
}

fn read_scalar(ty: &Type, reader: &mut Reader<'_>) -> Value {
    match ty {
        Type::Bool => Value::boolean(next(reader)),
        Type::U8 => Value::integer(next::<u8>(reader).into()),
        Type::U16 | Type::U32 => Value::integer(next::<u32>(reader).into()),
        Type::I8 => Value::integer(next::<i8>(reader).into()),
        Type::I16 | Type::I32 => Value::integer(next::<i32>(reader).into()),
        Type::U64 | Type::Duration => Value::unsigned_bigint(next(reader)),
        Type::I64 | Type::Timestamp => Value::signed_bigint(next(reader)),
        Type::F32 => Value::float(next::<f32>(reader).into()),
        Type::F64 => Value::float(next(reader)),
        Type::String => Value::string(reader.bytes().unwrap_or_else(|_| mistyped())),
        Type::Bytes => Value::bytes(reader.bytes().unwrap_or_else(|_| mistyped())),
        Type::Identity => identity(reader.array().unwrap_or_else(|_| mistyped())),
        _ => unreachable!("it is no scalar"),
    }
}

/// `None` if the value does not fit.
fn write_scalar(ty: &Type, value: &Value, out: &mut Vec<u8>) -> Result<Option<()>, Thrown> {
    Ok(match ty {
        Type::Bool => value.as_boolean().map(|it| it.encode(out)),
        Type::U8 => value.as_integer::<u8>().map(|it| it.encode(out)),
        Type::U16 => value.as_integer::<u16>().map(|it| it.encode(out)),
        Type::U32 => value.as_integer::<u32>().map(|it| it.encode(out)),
        Type::I8 => value.as_integer::<i8>().map(|it| it.encode(out)),
        Type::I16 => value.as_integer::<i16>().map(|it| it.encode(out)),
        Type::I32 => value.as_integer::<i32>().map(|it| it.encode(out)),
        Type::U64 | Type::Duration => value.as_bigint(false).map(|it| (it as u64).encode(out)),
        Type::I64 | Type::Timestamp => value.as_bigint(true).map(|it| it.encode(out)),
        Type::F32 => (value.as_float())
            .filter(|&it| (it as f32).is_finite() == it.is_finite())
            .map(|it| (it as f32).encode(out)),
        Type::F64 => value.as_float().map(|it| it.encode(out)),
        Type::Bytes => value.copy_bytes(write_bytes, out),
        _ if !value.is_string() => None,
        Type::String => {
            value.with_text(|text| str::from_utf8(text).is_ok().then(|| write_bytes(out, text)))?
        }
        Type::Identity => value.with_text(|text| write_identity(text, out))?,
        _ => unreachable!("it is no scalar"),
    })
}

fn describe_scalar(ty: &Type) -> String {
    let between = |least: i64, most: i64| format!("a whole number from {least} to {most}");
    match ty {
        Type::Bool => "a boolean".into(),
        Type::U8 => between(0, u8::MAX.into()),
        Type::U16 => between(0, u16::MAX.into()),
        Type::U32 => between(0, u32::MAX.into()),
        Type::I8 => between(i8::MIN.into(), i8::MAX.into()),
        Type::I16 => between(i16::MIN.into(), i16::MAX.into()),
        Type::I32 => between(i32::MIN.into(), i32::MAX.into()),
        Type::U64 | Type::Duration => "a bigint from 0 to 2^64 - 1".into(),
        Type::I64 | Type::Timestamp => "a bigint from -2^63 to 2^63 - 1".into(),
        Type::F32 => "a number within the range of an f32".into(),
        Type::F64 => "a number".into(),
        Type::String => "a string without half of a surrogate pair".into(),
        Type::Bytes => "a Uint8Array".into(),
        _ => "an identity of 32 lower-case hexadecimal digits".into(),
    }
}

#[cold]
fn misfit(value: &Value, wanted: &str) -> Misfit {
    let text = || match value.to_text() {
        Ok(text) if text.chars().count() <= QUOTED_CHARACTERS_MAX => text,
        Ok(text) => String::from_iter(text.chars().take(QUOTED_CHARACTERS_MAX)) + "...",
        Err(Thrown) => "a symbol".into(),
    };
    let found = match value {
        _ if value.is_array() => format!("an array of length {}", value.length().unwrap_or(0)),
        _ if value.is_promise() => "a promise".into(),
        _ if value.is_object() => "an object".into(),
        _ if value.is_string() => format!("\"{}\"", text()),
        _ if value.is_bigint() => text() + "n",
        _ => text(),
    };
    Misfit::Value(Box::new((
        String::new(),
        format!("is {found}, but must be {wanted}"),
    )))
}
