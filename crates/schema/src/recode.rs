//! Converts values between two versions of a type. [`Crossing`](crate::Crossing) works out how.

use crate::limits::ROW_BYTES_MAX;
use crate::{Codec, DecodeError, Field, Reader, Type, Value, short, write_varint};

/// Each element may gain a default of any size. No row, argument or result comes near this.
const ELEMENTS_BYTES_MAX: usize = 16 * ROW_BYTES_MAX;

/// Turns an encoded value of one type into the same value of another.
#[derive(Debug)]
pub enum Recode {
    /// The bytes stay. Holds the old type.
    Copy(Type),
    Number {
        from: Type,
        to: Type,
        /// Otherwise a number fails unless it fits exactly.
        rounds: bool,
    },
    /// A value becomes `Some`.
    Wrap(Box<Recode>),
    /// An option becomes its value. `None` fails.
    Unwrap(Box<Recode>),
    Option(Box<Recode>),
    List(Box<Recode>),
    /// For arrays of this length.
    Array(Box<Recode>, usize),
    Struct {
        old: Vec<Field>,
        new: Vec<Source>,
    },
    /// By old variant: its name, and its new number and payload unless it is gone.
    Enum(Vec<(String, Option<(u64, Recode)>)>),
    /// Passes over the payload of a variant that becomes the `#[unknown]` one.
    Unknown(Type),
    /// A [`Recode::Struct`] that fails unless each field that it drops has its default.
    DropsDefaults(Box<Recode>),
}

/// Where a field of a new struct comes from.
#[derive(Debug)]
pub enum Source {
    Old(usize, Recode),
    Constant(Vec<u8>),
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum RecodeError {
    /// The bytes are no value of the old type.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("{0}")]
    UnknownVariant(String),
    #[error("{0}")]
    DoesNotFit(String),
}

impl RecodeError {
    fn within(mut self, field: &Field) -> Self {
        if let Self::UnknownVariant(text) | Self::DoesNotFit(text) = &mut self {
            *text = format!("`{}`: {text}", field.name);
        }
        self
    }
}

impl From<RecodeError> for String {
    fn from(error: RecodeError) -> String {
        error.to_string()
    }
}

impl Recode {
    pub fn is_copy(&self) -> bool {
        matches!(self, Recode::Copy(_))
    }

    /// The conversions directly inside this one.
    pub fn children(&self) -> Vec<&Recode> {
        use Recode::*;
        match self {
            Copy(_) | Number { .. } | Unknown(_) => Vec::new(),
            Wrap(inner)
            | Unwrap(inner)
            | Option(inner)
            | List(inner)
            | Array(inner, _)
            | DropsDefaults(inner) => {
                vec![inner]
            }
            Struct { new, .. } => Vec::from_iter(new.iter().filter_map(|source| match source {
                Source::Old(_, inner) => Some(inner),
                Source::Constant(_) => None,
            })),
            Enum(variants) => Vec::from_iter(variants.iter().flat_map(|it| &it.1).map(|it| &it.1)),
        }
    }

    /// Those of this very struct that the new one lacks.
    pub fn dropped_fields(&self) -> Vec<&Field> {
        let Recode::Struct { old, new } = self else {
            return Vec::new();
        };
        let is_kept = |at| (new.iter()).any(|it| matches!(it, Source::Old(from, _) if *from == at));
        let dropped = old.iter().enumerate().filter(|&(at, _)| !is_kept(at));
        dropped.map(|(_, field)| field).collect()
    }

    /// Whether this conversion, or any inside it, passes `test`.
    pub fn contains(&self, test: &impl Fn(&Recode) -> bool) -> bool {
        test(self) || self.children().iter().any(|child| child.contains(test))
    }

    /// Whether two values can become one.
    pub fn is_lossy(&self) -> bool {
        self.contains(&|it| match it {
            Recode::Number { from, to, rounds } => *rounds || !from.is_integer() && to.is_integer(),
            Recode::Unknown(_) => true,
            _ => it.dropped_fields().iter().any(|field| !field.ty.is_empty()),
        })
    }

    /// Whether this very conversion gives a field its default, or an `f32` more digits.
    pub fn makes_up_here(&self) -> bool {
        match self {
            Recode::Struct { new, .. } => new.iter().any(|it| matches!(it, Source::Constant(_))),
            Recode::Number { from, .. } => *from == Type::F32,
            _ => false,
        }
    }

    /// Whether it [makes up](Recode::makes_up_here) any part of this value, which may therefore have
    /// been another before it was put in the old type.
    pub fn makes_up_part_of(&self, bytes: &[u8]) -> bool {
        self.find_made_up(&mut Reader::new(bytes)).unwrap_or(false)
    }

    /// Reads the whole value unless it finds such a part.
    fn find_made_up(&self, old: &mut Reader<'_>) -> Result<bool, RecodeError> {
        let (inner, count) = match self {
            _ if self.makes_up_here() => return Ok(true),
            Recode::Wrap(inner) | Recode::DropsDefaults(inner) => (&**inner, 1),
            Recode::Unwrap(inner) | Recode::Option(inner) => (&**inner, bool::decode(old)?.into()),
            Recode::List(inner) => (&**inner, old.length()?),
            Recode::Array(inner, length) => (&**inner, *length),
            Recode::Enum(variants) => match variants.get(u32::decode(old)? as usize) {
                Some((_, Some((_, payload)))) => (payload, 1),
                _ => return Err(RecodeError::UnknownVariant("a variant is gone".into())),
            },
            Recode::Struct { old: fields, new } => {
                let values = fields.iter().map(|it| old.span(|value| it.ty.skip(value)));
                let values = values.collect::<Result<Vec<_>, _>>()?;
                return Ok(new.iter().any(
                    |it| matches!(it, Source::Old(at, inner) if inner.makes_up_part_of(values[*at])),
                ));
            }
            Recode::Copy(ty) | Recode::Number { from: ty, .. } | Recode::Unknown(ty) => {
                return Ok(ty.skip(old).map(|()| false)?);
            }
        };
        for _ in 0..count {
            if inner.find_made_up(old)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For one value that fills `bytes`.
    pub fn convert(&self, bytes: &[u8]) -> Result<Vec<u8>, RecodeError> {
        let (mut old, mut out) = (Reader::new(bytes), Vec::new());
        self.apply(&mut old, &mut out)?;
        old.finish()?;
        Ok(out)
    }

    /// Reads one value of the old type, and appends it in the new.
    pub fn apply(&self, old: &mut Reader<'_>, out: &mut Vec<u8>) -> Result<(), RecodeError> {
        match self {
            Recode::Copy(ty) => short::append(out, old.span(|value| ty.skip(value))?),
            Recode::Number { from, to, rounds } => {
                let value = Value::read(from, old)?;
                let written = match rounds {
                    true => value.write(to, out).map_err(|error| error.to_string()),
                    false => recode_number(&value, to, out),
                };
                written.map_err(RecodeError::DoesNotFit)?;
            }
            Recode::Wrap(inner) => {
                true.encode(out);
                inner.apply(old, out)?;
            }
            Recode::Unwrap(inner) => {
                if !bool::decode(old)? {
                    let problem = "a value that is now required is missing";
                    return Err(RecodeError::DoesNotFit(problem.into()));
                }
                inner.apply(old, out)?;
            }
            Recode::Option(inner) => {
                let is_some = bool::decode(old)?;
                is_some.encode(out);
                if is_some {
                    inner.apply(old, out)?;
                }
            }
            Recode::List(inner) => {
                let length = old.length()?;
                write_varint(out, length as u64);
                inner.apply_to_each(length, old, out)?;
            }
            Recode::Array(inner, length) => inner.apply_to_each(*length, old, out)?,
            Recode::Struct { old: fields, new } => recode_struct(fields, new, old, out)?,
            Recode::Enum(variants) => {
                let position = u32::decode(old)?;
                let (name, successor) = (variants.get(position as usize))
                    .ok_or(DecodeError::UnknownVariant(position.into()))?;
                let gone = || RecodeError::UnknownVariant(format!("the variant `{name}` is gone"));
                let (number, payload) = successor.as_ref().ok_or_else(gone)?;
                write_varint(out, *number);
                payload.apply(old, out)?;
            }
            Recode::Unknown(payload) => payload.skip(old)?,
            Recode::DropsDefaults(inner) => {
                inner.check_dropped(old.clone())?;
                inner.apply(old, out)?;
            }
        }
        Ok(())
    }

    fn apply_to_each(
        &self,
        count: usize,
        old: &mut Reader<'_>,
        out: &mut Vec<u8>,
    ) -> Result<(), RecodeError> {
        let end = out.len() + ELEMENTS_BYTES_MAX;
        for _ in 0..count {
            self.apply(old, out)?;
            if out.len() > end {
                return Err(RecodeError::DoesNotFit(format!(
                    "its {count} elements grow to over {ELEMENTS_BYTES_MAX} bytes"
                )));
            }
        }
        Ok(())
    }

    fn check_dropped(&self, mut value: Reader<'_>) -> Result<(), RecodeError> {
        let Recode::Struct { old, .. } = self else {
            return Ok(());
        };
        let dropped = self.dropped_fields();
        for field in old {
            let bytes = value.span(|value| field.ty.skip(value))?;
            if dropped.contains(&field) && bytes != field.stand_in().unwrap_or_default() {
                let problem = "the world lacks it, and it does not have its default";
                return Err(RecodeError::DoesNotFit(problem.into()).within(field));
            }
        }
        Ok(())
    }
}

/// A struct with up to so many fields is converted without an allocation.
const FIELDS_ON_STACK: usize = 16;

fn recode_struct(
    fields: &[Field],
    sources: &[Source],
    old: &mut Reader<'_>,
    out: &mut Vec<u8>,
) -> Result<(), RecodeError> {
    let (mut few, mut many) = ([&[][..]; FIELDS_ON_STACK], Vec::new());
    let values = few.get_mut(..fields.len()).unwrap_or_else(|| {
        many.resize(fields.len(), &[][..]);
        &mut many
    });
    for (value, field) in values.iter_mut().zip(fields) {
        *value = old.span(|value| field.ty.skip(value))?;
    }
    for source in sources {
        match source {
            Source::Constant(bytes) => short::append(out, bytes),
            Source::Old(position, Recode::Copy(_)) => short::append(out, values[*position]),
            Source::Old(position, recode) => recode
                .apply(&mut Reader::new(values[*position]), out)
                .map_err(|problem| problem.within(&fields[*position]))?,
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
