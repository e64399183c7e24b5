//! Single values, in the form in which queries compare them.
//!
//! Scalars have one total order, which is that of ordered indexes: NULL first, integers and floats
//! by their exact value, NaN after every number. SQL's treatment of NULL is left to the callers.
//! Only a type that does not [`Type::sorts_by_position`] has another order in an index.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use worldkeep_schema::{Codec, Reader, Type};

#[derive(Clone, Debug)]
pub enum Scalar {
    Null,
    /// Also a boolean as 0 or 1, and a timestamp or a duration in microseconds.
    Integer(i128),
    Float(f64),
    /// A sort key, then the value's plain encoding.
    Other {
        bytes: Box<[u8]>,
        key_length: u32,
    },
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Operator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

/// The type of an optional column's values.
pub(crate) fn present_type(ty: &Type) -> &Type {
    match ty {
        Type::Option(inner) => inner,
        _ => ty,
    }
}

pub(crate) fn is_float(ty: &Type) -> bool {
    matches!(ty, Type::F32 | Type::F64)
}

/// The least and the greatest value of a type that is read as [`Scalar::Integer`].
pub(crate) fn integer_limits(ty: &Type) -> Option<(i128, i128)> {
    let unsigned = |bits: u32| (0, (1 << bits) - 1);
    let signed = |bits: u32| (-(1 << (bits - 1)), (1 << (bits - 1)) - 1);
    Some(match ty {
        Type::Bool => unsigned(1),
        Type::U8 => unsigned(8),
        Type::U16 => unsigned(16),
        Type::U32 => unsigned(32),
        Type::U64 | Type::Duration => unsigned(64),
        Type::I8 => signed(8),
        Type::I16 => signed(16),
        Type::I32 => signed(32),
        Type::I64 | Type::Timestamp => signed(64),
        _ => return None,
    })
}

impl Scalar {
    /// Reads a valid value of a column of type `ty`.
    #[inline]
    pub fn read(ty: &Type, bytes: &[u8]) -> Scalar {
        match ty {
            Type::Option(_) if bytes[0] == 0 => Scalar::Null,
            Type::Option(inner) => Scalar::read_present(inner, &bytes[1..]),
            _ => Scalar::read_present(ty, bytes),
        }
    }

    pub(crate) fn read_present(ty: &Type, bytes: &[u8]) -> Scalar {
        fn decode<T: Codec>(bytes: &[u8]) -> T {
            T::from_bytes(bytes).expect("a valid value")
        }
        match ty {
            Type::Bool | Type::U8 => Scalar::Integer(bytes[0].into()),
            Type::I8 => Scalar::Integer(decode::<i8>(bytes).into()),
            Type::U16 | Type::U32 | Type::U64 | Type::Duration => {
                Scalar::Integer(decode::<u64>(bytes).into())
            }
            Type::I16 | Type::I32 | Type::I64 | Type::Timestamp => {
                Scalar::Integer(decode::<i64>(bytes).into())
            }
            Type::F32 => Scalar::Float(decode::<f32>(bytes).into()),
            Type::F64 => Scalar::Float(decode(bytes)),
            _ => {
                let mut both = Vec::with_capacity(2 * bytes.len());
                (ty.write_query_key(&mut Reader::new(bytes), &mut both)).expect("a valid value");
                let key_length = both.len() as u32;
                both.extend_from_slice(bytes);
                Scalar::Other {
                    bytes: both.into(),
                    key_length,
                }
            }
        }
    }

    pub(crate) fn text(text: &str) -> Scalar {
        Scalar::read_present(&Type::String, &text.to_owned().to_bytes())
    }

    /// For a value that has a place in its column's order, but that no row can have.
    pub(crate) fn without_encoding(self) -> Scalar {
        match self {
            Scalar::Other { bytes, key_length } => Scalar::Other {
                bytes: bytes[..key_length as usize].into(),
                key_length,
            },
            other => other,
        }
    }

    /// For a value of a string's type. `None` if it is NULL.
    pub(crate) fn as_text(&self) -> Option<&str> {
        let Scalar::Other { bytes, key_length } = self else {
            return None;
        };
        Reader::new(&bytes[*key_length as usize..]).str().ok()
    }

    /// Appends the bytes of a column that equals this value. Returns false if no value of `ty`
    /// does; discard `out` then. Floats have no single encoding, so `ty` must not be one.
    pub(crate) fn write(&self, ty: &Type, out: &mut Vec<u8>) -> bool {
        let optional = matches!(ty, Type::Option(_));
        if optional {
            out.push(u8::from(!self.is_null()));
        }
        match self {
            Scalar::Null => optional,
            Scalar::Other { bytes, key_length } => {
                out.extend_from_slice(&bytes[*key_length as usize..]);
                // A value with a dropped variant has a key without an encoding.
                bytes.is_empty() || bytes.len() > *key_length as usize
            }
            number => (number.as_integer())
                .is_some_and(|integer| write_integer(present_type(ty), integer, out)),
        }
    }

    /// Appends a prefix of an index key over `ty` that, taken as an inclusive bound, leaves out no
    /// value that this one admits as a bound. NULL stands for the least value that is present.
    pub fn write_bound(&self, ty: &Type, out: &mut Vec<u8>) {
        if matches!(ty, Type::Option(_)) {
            out.push(1);
        }
        let (mut ty, mut plain) = (present_type(ty), Vec::new());
        match self {
            Scalar::Null => return,
            Scalar::Other { .. } => return out.extend_from_slice(self.sort_key()),
            number if is_float(ty) => {
                ty = &Type::F64;
                number.as_float().encode(&mut plain);
            }
            number => assert!(number.write(ty, &mut plain), "bounds fit their column"),
        }
        (ty.write_ordered(&mut Reader::new(&plain), out)).expect("a valid value");
    }

    /// Whether [`Scalar::write_bound`] writes this very value.
    pub fn is_exact_bound(&self, ty: &Type) -> bool {
        !self.is_null() && (!is_float(present_type(ty)) || Scalar::Float(self.as_float()) == *self)
    }

    /// A place on a line, which never decreases as the value grows. Unequal values may share one.
    pub fn coordinate(&self) -> f64 {
        match self {
            Scalar::Null => f64::NEG_INFINITY,
            Scalar::Float(float) if float.is_nan() => f64::INFINITY,
            Scalar::Integer(_) | Scalar::Float(_) => self.as_float(),
            Scalar::Other { .. } => {
                let leading = self.sort_key().iter().chain(&[0; 8]).take(8);
                leading.fold(0, |number, &byte| number << 8 | u64::from(byte)) as f64
            }
        }
    }

    /// The memory that it takes.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Scalar::Other { bytes, .. } => size_of::<Scalar>() + bytes.len(),
            _ => size_of::<Scalar>(),
        }
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Scalar::Null)
    }

    /// The integer that equals this value, if there is one.
    pub(crate) fn as_integer(&self) -> Option<i128> {
        match *self {
            Scalar::Integer(integer) => Some(integer),
            Scalar::Float(float) => {
                Some(float as i128).filter(|&integer| compare_mixed(integer, float).is_eq())
            }
            _ => None,
        }
    }

    pub(crate) fn as_float(&self) -> f64 {
        match *self {
            // The narrower conversion is a single instruction.
            Scalar::Integer(integer) => {
                i64::try_from(integer).map_or_else(|_| integer as f64, |n| n as f64)
            }
            Scalar::Float(float) => float,
            _ => unreachable!("only numbers are used as numbers"),
        }
    }

    /// NULL if either side is, or on dividing by zero. `None` if an integer leaves 128 bits, or
    /// finite numbers make an infinite one.
    pub(crate) fn apply(&self, operator: Operator, right: &Scalar) -> Option<Scalar> {
        let divides = matches!(operator, Operator::Divide | Operator::Remainder);
        if self.is_null() || right.is_null() || divides && right.as_float() == 0.0 {
            return Some(Scalar::Null);
        }
        if let (&Scalar::Integer(left), &Scalar::Integer(right)) = (self, right) {
            let result = match operator {
                Operator::Add => left.checked_add(right),
                Operator::Subtract => left.checked_sub(right),
                Operator::Multiply => left.checked_mul(right),
                Operator::Divide => left.checked_div(right),
                Operator::Remainder => left.checked_rem(right),
            };
            return result.map(Scalar::Integer);
        }
        let (left, right) = (self.as_float(), right.as_float());
        let result = match operator {
            Operator::Add => left + right,
            Operator::Subtract => left - right,
            Operator::Multiply => left * right,
            Operator::Divide => left / right,
            Operator::Remainder => left % right,
        };
        let overflowed = result.is_infinite() && left.is_finite() && right.is_finite();
        (!overflowed).then_some(Scalar::Float(result))
    }

    fn sort_key(&self) -> &[u8] {
        match self {
            Scalar::Other { bytes, key_length } => &bytes[..*key_length as usize],
            _ => &[],
        }
    }

    fn rank(&self) -> u8 {
        match self {
            Scalar::Null => 0,
            Scalar::Integer(_) | Scalar::Float(_) => 1,
            Scalar::Other { .. } => 2,
        }
    }
}

fn write_integer(ty: &Type, integer: i128, out: &mut Vec<u8>) -> bool {
    let (least, greatest) = integer_limits(ty).expect("an integer column");
    match ty {
        _ if !(least..=greatest).contains(&integer) => return false,
        Type::Bool | Type::U8 | Type::I8 => out.push(integer as u8),
        _ if least == 0 => (integer as u64).encode(out),
        _ => (integer as i64).encode(out),
    }
    true
}

fn compare_floats(left: f64, right: f64) -> Ordering {
    (left.partial_cmp(&right)).unwrap_or_else(|| left.is_nan().cmp(&right.is_nan()))
}

/// Exact, where converting either side would round.
fn compare_mixed(integer: i128, float: f64) -> Ordering {
    match compare_floats(integer as f64, float) {
        Ordering::Equal if float >= i128::MAX as f64 => Ordering::Less,
        Ordering::Equal => integer.cmp(&(float as i128)),
        unequal => unequal,
    }
}

impl Ord for Scalar {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Scalar::Integer(left), Scalar::Integer(right)) => left.cmp(right),
            (&Scalar::Float(left), &Scalar::Float(right)) => compare_floats(left, right),
            (&Scalar::Integer(left), &Scalar::Float(right)) => compare_mixed(left, right),
            (&Scalar::Float(left), &Scalar::Integer(right)) => compare_mixed(right, left).reverse(),
            _ => (self.rank(), self.sort_key()).cmp(&(other.rank(), other.sort_key())),
        }
    }
}

impl PartialOrd for Scalar {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scalar {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Scalar {}

impl Hash for Scalar {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match (self.as_integer(), self) {
            (Some(integer), _) => integer.hash(state),
            (_, Scalar::Float(float)) if !float.is_nan() => float.to_bits().hash(state),
            _ => self.sort_key().hash(state),
        }
    }
}

impl Comparison {
    /// As in SQL, nothing holds of NULL.
    pub(crate) fn holds(self, left: &Scalar, right: &Scalar) -> bool {
        let ordering = left.cmp(right);
        let holds = match self {
            Comparison::Equal => ordering.is_eq(),
            Comparison::NotEqual => ordering.is_ne(),
            Comparison::Less => ordering.is_lt(),
            Comparison::LessOrEqual => ordering.is_le(),
            Comparison::Greater => ordering.is_gt(),
            Comparison::GreaterOrEqual => ordering.is_ge(),
        };
        holds && !left.is_null() && !right.is_null()
    }

    /// The same comparison with its sides swapped.
    pub(crate) fn mirrored(self) -> Comparison {
        match self {
            Comparison::Less => Comparison::Greater,
            Comparison::LessOrEqual => Comparison::GreaterOrEqual,
            Comparison::Greater => Comparison::Less,
            Comparison::GreaterOrEqual => Comparison::LessOrEqual,
            symmetric => symmetric,
        }
    }

    pub(crate) fn negated(self) -> Comparison {
        match self {
            Comparison::Equal => Comparison::NotEqual,
            Comparison::NotEqual => Comparison::Equal,
            Comparison::Less => Comparison::GreaterOrEqual,
            Comparison::LessOrEqual => Comparison::Greater,
            Comparison::Greater => Comparison::LessOrEqual,
            Comparison::GreaterOrEqual => Comparison::Less,
        }
    }
}
