//! The arithmetic of an edit. What it writes replaces a stored value, so it refuses where a query
//! would round or give NULL.

use crate::Scalar;
use crate::scalar::Operator;

/// From here on an `f64` may not have all the digits that were written.
const DECIMAL_MAX: f64 = 1e15;

/// The end of a sentence that starts with a column's name.
pub(super) type Problem = &'static str;
const DIVIDES_BY_ZERO: Problem = "is divided by zero";
const OUT_OF_RANGE: Problem = "would be out of range";
const INEXACT: Problem = "would be rounded; use whole numbers, as in `* 3 / 2`";

pub(super) enum Number {
    Plain(Scalar),
    /// A float on its way to a column of whole numbers. It is in lowest terms, over a positive number.
    Fraction(i128, i128),
}

impl Number {
    /// If it `is_exact`, a float stands for its shortest decimal, so that `100 * 1.1` is 110.
    pub fn new(value: Scalar, is_exact: bool) -> Result<Number, Problem> {
        match value {
            Scalar::Float(float) if is_exact => Number::of_decimal(float).ok_or(INEXACT),
            value => Ok(Number::Plain(value)),
        }
    }

    fn of_decimal(float: f64) -> Option<Number> {
        let text = (float.abs() < DECIMAL_MAX).then(|| float.to_string())?;
        let (whole, places) = text.split_once('.').unwrap_or((&text, ""));
        let digits = format!("{whole}{places}").parse().ok()?;
        Number::fraction(digits, 10_i128.checked_pow(places.len() as u32)?)
    }

    fn fraction(top: i128, bottom: i128) -> Option<Number> {
        let (mut common, mut rest) = (top.checked_abs()?, bottom.checked_abs()?);
        while rest > 0 {
            (common, rest) = (rest, common % rest);
        }
        let common = common * bottom.signum();
        Some(Number::Fraction(top / common, bottom / common))
    }

    pub fn apply(self, operator: Operator, right: Number) -> Result<Number, Problem> {
        use Number::{Fraction, Plain};
        let divides = matches!(operator, Operator::Divide | Operator::Remainder);
        match (&self, &right) {
            (Plain(Scalar::Null), _) | (_, Plain(Scalar::Null)) => Ok(Plain(Scalar::Null)),
            (_, Fraction(0, _)) if divides => Err(DIVIDES_BY_ZERO),
            (_, Plain(right)) if divides && right.as_float() == 0.0 => Err(DIVIDES_BY_ZERO),
            (Plain(left), Plain(right)) => {
                left.apply(operator, right).map(Plain).ok_or(OUT_OF_RANGE)
            }
            _ => self.apply_exactly(operator, right).ok_or(INEXACT),
        }
    }

    fn apply_exactly(self, operator: Operator, right: Number) -> Option<Number> {
        let ((left, left_bottom), (right, right_bottom)) = (self.parts()?, right.parts()?);
        let bottom = left_bottom.checked_mul(right_bottom)?;
        let scaled = || (left.checked_mul(right_bottom)).zip(right.checked_mul(left_bottom));
        let top = match operator {
            Operator::Multiply => left.checked_mul(right),
            Operator::Add => scaled().and_then(|(left, right)| left.checked_add(right)),
            Operator::Subtract => scaled().and_then(|(left, right)| left.checked_sub(right)),
            Operator::Remainder => scaled().and_then(|(left, right)| left.checked_rem(right)),
            Operator::Divide => {
                return scaled().and_then(|(left, right)| Number::fraction(left, right));
            }
        };
        Number::fraction(top?, bottom)
    }

    fn parts(self) -> Option<(i128, i128)> {
        match self {
            Number::Plain(whole) => Some((whole.as_integer()?, 1)),
            Number::Fraction(top, bottom) => Some((top, bottom)),
        }
    }

    /// The error is a number that is not whole, in words.
    pub fn into_scalar(self) -> Result<Scalar, String> {
        match self {
            Number::Plain(value) => Ok(value),
            Number::Fraction(whole, 1) => Ok(Scalar::Integer(whole)),
            Number::Fraction(top, bottom) => Err(match top as f64 / bottom as f64 {
                near if near.fract() == 0.0 => format!("{top} / {bottom}"),
                near => near.to_string(),
            }),
        }
    }
}
