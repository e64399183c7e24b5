//! Resolves values, and checks their types before any row is read.

use super::{Author, Resolver, Scope, position_or_push};
use crate::Scalar;
use crate::bind::scalar_of;
use crate::error::{Result, invalid, too_large, unsupported};
use crate::field_path::FieldPath;
use crate::scalar::{Operator, is_float, present_type};
use crate::tree::{Arithmetic, Overflow, Parameter, Term, ValueKind};
use sqlparser::ast::{self, BinaryOperator, Expr, UnaryOperator};
use std::sync::Arc;
use worldkeep_schema::{Type, Value};

pub(crate) const VIEWER: &str = "viewer";
const ARITHMETIC_DEPTH_MAX: usize = 16;

fn operator_of(operator: &BinaryOperator) -> Option<Operator> {
    Some(match operator {
        BinaryOperator::Plus => Operator::Add,
        BinaryOperator::Minus => Operator::Subtract,
        BinaryOperator::Multiply => Operator::Multiply,
        BinaryOperator::Divide => Operator::Divide,
        BinaryOperator::Modulo => Operator::Remainder,
        _ => return None,
    })
}

pub(super) fn unnested(mut expression: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expression {
        expression = inner;
    }
    expression
}

pub(super) fn literal_of(expression: &Expr) -> Option<&ast::Value> {
    match unnested(expression) {
        Expr::Value(literal) => Some(&literal.value),
        _ => None,
    }
}

fn names_after_colons(text: &str) -> impl Iterator<Item = String> {
    let in_name = |c: &char| c.is_alphanumeric() || *c == '_';
    (text.split(':').skip(1)).map(move |rest| rest.chars().take_while(in_name).collect())
}

fn value_of(literal: &ast::Value) -> Result<Value> {
    let value = match literal {
        ast::Value::Null => Some(Value::NONE),
        ast::Value::Boolean(flag) => Some(Value::Bool(*flag)),
        ast::Value::SingleQuotedString(text) => Some(Value::String(text.clone())),
        ast::Value::HexStringLiteral(digits) => hex::decode(digits).ok().map(Value::Bytes),
        _ => None,
    };
    value.ok_or_else(|| invalid(format!("`{literal}` is not a value")))
}

/// A whole number is never rounded.
fn number_of(digits: &str) -> Result<Scalar> {
    let number = match digits.bytes().all(|digit| digit.is_ascii_digit()) {
        true => digits.parse().ok().map(Scalar::Integer),
        false => (digits.parse().ok().filter(|float: &f64| float.is_finite())).map(Scalar::Float),
    };
    number.ok_or_else(|| invalid(format!("the number `{digits}` is out of range")))
}

/// For a value that is compared with one of type `ty`, or stored as one.
pub(super) fn check_is_no_date(expression: &Expr, ty: &Type) -> Result<()> {
    match *present_type(ty) == Type::Timestamp && is_date(unnested(expression)) {
        true => Err(invalid(format!(
            "`{expression}` looks like a date, but would be computed; give a time as a parameter"
        ))),
        false => Ok(()),
    }
}

/// As in `2027-01-31` or `1/31/2027`.
fn is_date(expression: &Expr) -> bool {
    let number = |part: &Expr| match literal_of(part).filter(|_| matches!(part, Expr::Value(_))) {
        Some(ast::Value::Number(digits, _)) => digits.parse().unwrap_or(0),
        _ => 0,
    };
    if let Expr::BinaryOp {
        left,
        op: op @ (BinaryOperator::Minus | BinaryOperator::Divide),
        right: last,
    } = expression
        && let Expr::BinaryOp {
            left: first,
            op: other,
            right: middle,
        } = &**left
    {
        op == other
            && matches!(
                [first, middle, last].map(|it| number(it)),
                [1970..=2199 | 9999, 1..=12, 1..=31] | [1..=31, 1..=31, 1970..=2199]
            )
    } else {
        false
    }
}

impl Scope<'_> {
    pub(super) fn computed(&self, left: Term, operator: Operator, right: Term) -> Term {
        let overflow = match self.author {
            Author::Rule => Overflow::Null,
            Author::Player | Author::Admin => Overflow::Refuse,
        };
        Term::Arithmetic(Arc::new(Arithmetic {
            sources: left.sources() | right.sources(),
            left,
            operator,
            right,
            overflow,
        }))
    }

    /// The kind in which to compare `expressions`. A column decides it; else a literal does.
    pub(super) fn kind<'e>(
        &self,
        expressions: impl IntoIterator<Item = &'e Expr> + Clone,
    ) -> Result<Option<ValueKind>> {
        let mut suggested = None;
        for expression in expressions.clone().into_iter().map(unnested) {
            if let Some((_, path)) = self.named(expression)? {
                // A stored rule must keep its meaning.
                if self.author != Author::Rule {
                    expressions
                        .into_iter()
                        .try_for_each(|it| check_is_no_date(it, path.ty()))?;
                }
                return Ok(Some(ValueKind::at(path)));
            }
            let ty = match literal_of(expression) {
                Some(ast::Value::Placeholder(name)) if name == VIEWER => {
                    return Ok(Some(ValueKind::of(&Type::Identity)));
                }
                Some(ast::Value::Placeholder(_) | ast::Value::Null) => continue,
                Some(ast::Value::Boolean(_)) => Type::Bool,
                Some(ast::Value::SingleQuotedString(_)) => Type::String,
                Some(ast::Value::HexStringLiteral(_)) => Type::Bytes,
                _ => Type::I64,
            };
            suggested.get_or_insert_with(|| ValueKind::of(&ty));
        }
        Ok(suggested)
    }

    /// The kind in which to test them for equality. An older client may ask for a variant that has been
    /// dropped, which has no place in the order any more, but surely equals no row's.
    pub(super) fn kind_to_match<'e>(
        &self,
        expressions: impl IntoIterator<Item = &'e Expr> + Clone,
    ) -> Result<Option<ValueKind>> {
        let mut kind = self.kind(expressions.clone())?;
        if let Some(ValueKind::Typed(ty)) = &mut kind
            && ty.contains(&|it| matches!(it, Type::Enum(_)))
        {
            ty.dropped_variants = self.dropped_variants(expressions.into_iter().map(unnested));
        }
        Ok(kind)
    }
}

impl<'c> Resolver<'c> {
    pub(super) fn term(
        &mut self,
        expression: &Expr,
        kind: &ValueKind,
        scope: &Scope<'c>,
    ) -> Result<Term> {
        let term = self.uncounted_term(unnested(expression), kind, scope)?;
        let shared = match &term {
            Term::Field(_, path) => {
                size_of::<FieldPath>() + path.steps.capacity() * size_of::<usize>()
            }
            Term::Arithmetic(_) => size_of::<Term>(),
            _ => 0,
        };
        self.bytes.add(term.bytes() + shared)?;
        Ok(term)
    }

    fn uncounted_term(
        &mut self,
        expression: &Expr,
        kind: &ValueKind,
        scope: &Scope<'c>,
    ) -> Result<Term> {
        if let Some((named, path)) = scope.named(expression)? {
            let found = ValueKind::at(path);
            if matches!(&found, ValueKind::Typed(ty) if ty.contains(&is_float)) {
                return Err(unsupported(format!(
                    "`{expression}` has floats inside it, so it cannot be tested; test its fields"
                )));
            }
            expect(kind, &found, expression)?;
            return Ok(named);
        }
        if let Some(ast::Value::SingleQuotedString(text)) = literal_of(expression) {
            self.quoted_names.extend(names_after_colons(text));
        }
        match expression {
            Expr::Value(literal) => match &literal.value {
                ast::Value::Placeholder(name) => self.parameter(name, kind, false, scope),
                ast::Value::Number(digits, _) => match kind {
                    ValueKind::Number => number_of(digits).map(Term::constant),
                    _ => Err(invalid(format!("`{digits}` is not of type {kind}"))),
                },
                literal => (scalar_of(&value_of(literal)?, kind).map(Term::constant))
                    .ok_or_else(|| invalid(format!("`{literal}` is not of type {kind}"))),
            },
            Expr::BinaryOp { left, op, right } if let Some(operator) = operator_of(op) => {
                self.arithmetic((Some(left), operator, right), kind, scope)
            }
            Expr::UnaryOp {
                op: UnaryOperator::Minus,
                expr,
            } => self.arithmetic((None, Operator::Subtract, expr), kind, scope),
            Expr::Function(_) => Err(unsupported("NEAR is a condition, and has no value")),
            Expr::Subquery(_) => Err(unsupported("a subquery must follow IN or EXISTS")),
            _ => Err(unsupported(
                "expected a column, a literal, a parameter or arithmetic on them",
            )),
        }
    }

    pub(super) fn list_item(
        &mut self,
        item: &Expr,
        kind: &ValueKind,
        is_alone: bool,
        scope: &Scope<'c>,
    ) -> Result<Term> {
        // An empty list could be one value of a column of lists, or none. Beside others it is one.
        let spreads =
            is_alone || !matches!(kind, ValueKind::Typed(ty) if matches!(**ty, Type::List(_)));
        match literal_of(item) {
            Some(ast::Value::Placeholder(name)) => {
                self.bytes.add(size_of::<Term>())?;
                self.parameter(name, kind, spreads, scope)
            }
            _ => self.term(item, kind, scope),
        }
    }

    /// A missing left side is zero.
    fn arithmetic(
        &mut self,
        (left, operator, right): (Option<&Expr>, Operator, &Expr),
        kind: &ValueKind,
        scope: &Scope<'c>,
    ) -> Result<Term> {
        expect(kind, &ValueKind::Number, &"arithmetic")?;
        self.depth += 1;
        if self.depth > ARITHMETIC_DEPTH_MAX {
            return Err(too_large("the arithmetic is nested too deeply"));
        }
        let left = match left {
            Some(left) => self.term(left, &ValueKind::Number, scope)?,
            None => Term::constant(Scalar::Integer(0)),
        };
        let right = self.term(right, &ValueKind::Number, scope)?;
        self.depth -= 1;
        Ok(scope.computed(left, operator, right))
    }

    fn parameter(
        &mut self,
        name: &str,
        kind: &ValueKind,
        spreads: bool,
        scope: &Scope,
    ) -> Result<Term> {
        if name == VIEWER {
            expect(kind, &ValueKind::of(&Type::Identity), &":viewer")?;
            return Ok(Term::Viewer);
        }
        if scope.author == Author::Rule {
            return Err(invalid(format!(
                "a rule's only parameter is `:viewer`, not `:{name}`"
            )));
        }
        let dropped = kind.dropped_variants().iter();
        self.bytes
            .add(dropped.map(|it| size_of::<String>() + it.len()).sum())?;
        let parameter = Parameter {
            name: name.to_owned(),
            kind: kind.clone(),
            spreads,
        };
        Ok(Term::Parameter(position_or_push(
            &mut self.parameters,
            parameter,
        )))
    }
}

fn expect(wanted: &ValueKind, found: &ValueKind, what: &dyn std::fmt::Display) -> Result<()> {
    match wanted == found {
        true => Ok(()),
        false => Err(invalid(format!(
            "`{what}` is of type {found}, where {wanted} is needed"
        ))),
    }
}
