//! Turns values into those of a wider type, and back.
//!
//! A wider type has a value for each of the old ones, so a widening cannot fail and loses nothing.
//! Logs name only the two types. What this file makes of them is therefore a stored format.

use worldkeep_schema::limits::ROW_BYTES_MAX;
use worldkeep_schema::short::append;
use worldkeep_schema::{Codec, Field, Reader, Recode, Source, Type, write_varint};

const VALID: &str = "a valid value";
/// How many more bits the fraction of an `f64` has than that of an `f32`.
const FRACTION_GAP: u32 = f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS;
const F32_FRACTION: u32 = (1 << (f32::MANTISSA_DIGITS - 1)) - 1;

#[derive(Clone, Debug)]
pub struct Widening(Step);

#[derive(Clone, Debug)]
enum Step {
    Keep(Type),
    /// The old type and the new, which holds each of its values.
    Integer(Type, Type),
    Float,
    /// A value becomes `Some`.
    Wrap(Box<Step>),
    Option(Box<Step>),
    List(Box<Step>),
    Array(Box<Step>, usize),
    /// One for each new field.
    Struct(Vec<Step>),
    /// A field that the old struct lacks, with its value.
    Add(Vec<u8>),
    /// One for each old variant.
    Enum(Vec<Step>),
}

impl Widening {
    /// `None` unless `new` is `old` with wider numbers, values made optional, fields that have
    /// defaults, or more variants at the end.
    pub fn between(old: &Type, new: &Type) -> Option<Self> {
        Step::between(old, new).map(Widening)
    }

    /// Whether `recode`, which goes between the same types, gives the same values. It may not,
    /// since it also follows renames.
    pub fn does_as(&self, recode: &Recode) -> bool {
        self.0.does_as(recode)
    }

    /// Appends the wider value. It may stop short once `out` is too long to be a row.
    #[inline]
    pub(crate) fn apply(&self, old: &[u8], out: &mut Vec<u8>) {
        self.0.cross::<true>(&mut Reader::new(old), out);
    }

    /// Takes only what [`Widening::apply`] has made.
    #[inline]
    pub(crate) fn revert(&self, new: &[u8], out: &mut Vec<u8>) {
        self.0.cross::<false>(&mut Reader::new(new), out);
    }
}

impl Step {
    fn between(old: &Type, new: &Type) -> Option<Step> {
        let inner = |old, new| Step::between(old, new).map(Box::new);
        Some(match (old, new) {
            _ if new.reads(old) => Step::Keep(old.clone()),
            (Type::F32, Type::F64) => Step::Float,
            (Type::Option(old), Type::Option(new)) => Step::Option(inner(old, new)?),
            (_, Type::Option(new)) if !old.is_empty() => Step::Wrap(inner(old, new)?),
            (Type::Array(old, length), Type::Array(new, new_length)) if length == new_length => {
                Step::Array(inner(old, new)?, *length)
            }
            (Type::Struct(old), Type::Struct(new)) => {
                let mut old = old.fields.iter().peekable();
                let step = |new: &Field| match old.next_if(|it| it.name == new.name) {
                    Some(old) => Step::between(&old.ty, &new.ty),
                    None => valid_stand_in(new).map(Step::Add),
                };
                let steps = new.fields.iter().map(step).collect::<Option<_>>()?;
                old.next().is_none().then_some(Step::Struct(steps))?
            }
            (Type::Enum(old), Type::Enum(new)) if old.fields.len() <= new.fields.len() => {
                let step = |(old, new): (&Field, &Field)| {
                    Step::between(&old.ty, &new.ty).filter(|_| old.name == new.name)
                };
                let pairs = old.fields.iter().zip(&new.fields);
                Step::Enum(pairs.map(step).collect::<Option<_>>()?)
            }
            _ if let Some((old, new)) = old.element().zip(new.element()) => {
                Step::List(inner(old, new)?)
            }
            _ => holds_all(new, old).then(|| Step::Integer(old.clone(), new.clone()))?,
        })
    }

    fn does_as(&self, recode: &Recode) -> bool {
        match (self, recode) {
            (Step::Keep(_), Recode::Copy(_))
            | (Step::Integer(..) | Step::Float, Recode::Number { .. }) => true,
            (Step::Wrap(step), Recode::Wrap(inner))
            | (Step::Option(step), Recode::Option(inner))
            | (Step::List(step), Recode::List(inner))
            | (Step::Array(step, _), Recode::Array(inner, _)) => step.does_as(inner),
            (Step::Struct(steps), Recode::Struct { new, .. }) => {
                let mut positions = 0..;
                steps.iter().zip(new).all(|pair| match pair {
                    (Step::Add(value), Source::Constant(constant)) => value == constant,
                    (step, Source::Old(from, inner)) => {
                        positions.next() == Some(*from) && step.does_as(inner)
                    }
                    _ => false,
                })
            }
            (Step::Enum(steps), Recode::Enum(variants)) => (steps.iter().zip(variants).zip(0..))
                .all(|((step, (_, new)), position)| {
                    (new.as_ref()).is_some_and(|(to, inner)| *to == position && step.does_as(inner))
                }),
            _ => false,
        }
    }

    /// Reads one value, and appends it in the wider type or in the old one.
    fn cross<const WIDENS: bool>(&self, value: &mut Reader<'_>, out: &mut Vec<u8>) {
        match self {
            Step::Keep(ty) => append(out, value.span(|it| ty.skip(it)).expect(VALID)),
            Step::Integer(old, new) if WIDENS => write_whole(new, read_whole(old, value), out),
            Step::Integer(old, new) => write_whole(old, read_whole(new, value), out),
            Step::Float if WIDENS => to_double(f32::decode(value).expect(VALID)).encode(out),
            Step::Float => to_single(f64::decode(value).expect(VALID)).encode(out),
            Step::Wrap(inner) => {
                match WIDENS {
                    true => true.encode(out),
                    false => _ = value.byte(),
                }
                inner.cross::<WIDENS>(value, out);
            }
            Step::Option(inner) | Step::List(inner) => {
                let count = value.varint().expect(VALID);
                write_varint(out, count);
                inner.cross_each::<WIDENS>(count as usize, value, out);
            }
            Step::Array(inner, length) => inner.cross_each::<WIDENS>(*length, value, out),
            Step::Struct(steps) => (steps.iter()).for_each(|it| it.cross::<WIDENS>(value, out)),
            Step::Add(default) if WIDENS => append(out, default),
            Step::Add(default) => _ = value.take(default.len()),
            Step::Enum(steps) => {
                let position = value.varint().expect(VALID);
                write_varint(out, position);
                steps[position as usize].cross::<WIDENS>(value, out);
            }
        }
    }

    fn cross_each<const WIDENS: bool>(
        &self,
        count: usize,
        values: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) {
        for _ in 0..count {
            self.cross::<WIDENS>(values, out);
            // Each element may gain a default of any size.
            out.truncate(ROW_BYTES_MAX + 1);
        }
    }
}

/// Defaults come from the module, so their bytes may be anything.
fn valid_stand_in(field: &Field) -> Option<Vec<u8>> {
    field.stand_in().filter(|bytes| {
        let mut value = Reader::new(bytes);
        field.ty.skip(&mut value).is_ok() && value.is_empty()
    })
}

/// Whether `old` is an integer, each of whose values `new` has exactly.
fn holds_all(new: &Type, old: &Type) -> bool {
    use Type::*;
    matches!(
        (old, new),
        (U8, U16 | U32 | U64)
            | (U8 | I8, I16)
            | (U8 | I8 | U16, I32)
            | (U8 | I8 | U16 | U32, I64)
            | (U8 | I8 | U16 | I16, F32)
            | (U8 | I8 | U16 | I16 | U32 | I32, F64)
    )
}

#[inline]
fn read_whole(ty: &Type, value: &mut Reader<'_>) -> i64 {
    let whole = match ty {
        Type::U8 => u8::decode(value).map(i64::from),
        Type::I8 => i8::decode(value).map(i64::from),
        Type::U16 | Type::U32 | Type::U64 => u32::decode(value).map(i64::from),
        Type::F32 => f32::decode(value).map(|it| it as i64),
        Type::F64 => f64::decode(value).map(|it| it as i64),
        _ => i64::decode(value),
    };
    whole.expect(VALID)
}

#[inline]
fn write_whole(ty: &Type, whole: i64, out: &mut Vec<u8>) {
    match ty {
        Type::U8 | Type::I8 => out.push(whole as u8),
        Type::U16 | Type::U32 | Type::U64 => write_varint(out, whole as u64),
        Type::F32 => (whole as f32).encode(out),
        Type::F64 => (whole as f64).encode(out),
        _ => whole.encode(out),
    }
}

/// A cast may change the bits of a NaN, and differently on each processor.
fn to_double(single: f32) -> f64 {
    let fraction = u64::from(single.to_bits() & F32_FRACTION) << FRACTION_GAP;
    let sign = u64::from(single.is_sign_negative()) << 63;
    match single.is_nan() {
        true => f64::from_bits(sign | f64::INFINITY.to_bits() | fraction),
        false => single.into(),
    }
}

fn to_single(double: f64) -> f32 {
    let fraction = (double.to_bits() >> FRACTION_GAP) as u32 & F32_FRACTION;
    let sign = u32::from(double.is_sign_negative()) << 31;
    match double.is_nan() {
        true => f32::from_bits(sign | f32::INFINITY.to_bits() | fraction),
        false => double as f32,
    }
}
