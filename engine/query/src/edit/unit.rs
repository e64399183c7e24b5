//! Keeps an edit from storing a duration as a time, or either as an amount. Queries take all as numbers.

use crate::Table;
use crate::error::{Result, invalid};
use crate::scalar::{Operator, present_type};
use crate::tree::Term;
use worldkeep_schema::{Field, Type, Value};

#[derive(Clone, Copy)]
pub(super) enum Unit {
    /// A plain number, which may stand for the microseconds of either.
    None,
    /// The same, but too small for a time that a duration is added to.
    Small,
    Time,
    /// A time that was divided.
    Divided,
    Duration,
    /// Such as a duration that was divided, into a shorter one or into seconds.
    NoTime,
}

impl Unit {
    fn of_integer(number: Option<i128>) -> Unit {
        const MICROSECONDS_UNTIL_1973: i128 = 100_000_000_000_000;
        match number {
            Some(..MICROSECONDS_UNTIL_1973) => Unit::Small,
            _ => Unit::None,
        }
    }

    fn of_type(ty: &Type) -> Unit {
        match present_type(ty) {
            Type::Timestamp => Unit::Time,
            Type::Duration => Unit::Duration,
            _ => Unit::None,
        }
    }

    pub fn of_value(value: &Value) -> Unit {
        match value {
            Value::Option(Some(value)) => Unit::of_value(value),
            Value::Timestamp(_) => Unit::Time,
            Value::Duration(_) => Unit::Duration,
            _ => Unit::of_integer(value.as_integer()),
        }
    }

    pub fn of(term: &Term, table: &Table, parameter: &impl Fn(usize) -> Unit) -> Unit {
        use Operator::{Add, Divide, Multiply, Subtract};
        use Unit::{Divided, Duration, NoTime, None, Small, Time};
        let arithmetic = match term {
            Term::Constant(it) => return Unit::of_integer(it.0.as_integer()),
            Term::Viewer => return None,
            Term::Parameter(position) => return parameter(*position),
            Term::Column(it) => return Unit::of_type(table.column_type(it.position)),
            Term::Field(_, path) => return Unit::of_type(path.ty()),
            Term::Arithmetic(it) => it,
            Term::InGrid(_) => unreachable!("only a condition has one"),
        };
        let side = |term| Unit::of(term, table, parameter);
        match (
            side(&arithmetic.left),
            arithmetic.operator,
            side(&arithmetic.right),
        ) {
            // As in `:now / :day * :day`, which rounds a time.
            (Time, Divide, _) => Divided,
            (Divided, _, _) | (_, _, Divided) => None,
            (Time, Subtract, Time)
            | (Duration, Add | Subtract, Duration)
            | (Duration, Multiply, None | Small)
            | (None | Small, Multiply, Duration) => Duration,
            (Time, Add, Time) | (Small | Duration | NoTime, Subtract, Time) => NoTime,
            (Time, Add | Subtract, _) | (_, Add, Time) => Time,
            (Small, _, Small) => Small,
            (None, Add | Subtract, _) | (_, Add, None) => None,
            (Duration | NoTime, _, _) | (Small | None, _, Duration | NoTime) => NoTime,
            _ => None,
        }
    }

    pub fn check_fits(self, column: &Field, text: &str) -> Result<()> {
        let problem = match (Unit::of_type(&column.ty), self) {
            // Over HTTP, a struct whose only field is `duration` reads as a duration.
            _ if matches!(present_type(&column.ty), Type::Struct(_)) => return Ok(()),
            (Unit::Time, Unit::Duration | Unit::NoTime) => "is no time; add a duration to a time",
            (Unit::Duration, Unit::Time) => "is a time; subtract another from it",
            (Unit::None, Unit::Time | Unit::Duration) => {
                "is a time or a duration; divide it by 1 for its microseconds"
            }
            _ => return Ok(()),
        };
        Err(invalid(format!(
            "`{}` is of type {}, but `{text}` {problem}",
            column.name, column.ty
        )))
    }
}
