//! Resolves conditions, pushing every `NOT` down to the comparisons.

use super::term::{literal_of, unnested};
use super::{Resolver, Scope};
use crate::error::{Result, invalid, too_large, unsupported};
use crate::pattern::Pattern;
use crate::tree::{Atom, Condition, Predicate, Set, Term, ValueKind};
use crate::{Comparison, Scalar};
use sqlparser::ast::{self, BinaryOperator, Expr, InTarget, SelectItem, UnaryOperator};
use worldkeep_schema::Type;

/// Comparing two rows makes about half the square of this in conditions.
const ROW_VALUES_MAX: usize = 16;
/// One row is tried against all of them without a pause.
const PATTERNS_MAX: usize = 16;

pub(super) fn values_of(row: &Expr) -> Option<&[Expr]> {
    match unnested(row) {
        Expr::Tuple(values) => Some(values),
        _ => None,
    }
}

pub(super) fn atom(subject: Term, condition: Condition) -> Predicate {
    Predicate::Atom(Atom { subject, condition })
}

fn one() -> Term {
    Term::constant(Scalar::Integer(1))
}

pub(super) fn combine(all: bool, parts: Vec<Predicate>) -> Predicate {
    match all {
        true => Predicate::All(parts),
        false => Predicate::Any(parts),
    }
}

fn comparison_of(operator: &BinaryOperator) -> Option<Comparison> {
    Some(match operator {
        BinaryOperator::Eq => Comparison::Equal,
        BinaryOperator::NotEq => Comparison::NotEqual,
        BinaryOperator::Lt => Comparison::Less,
        BinaryOperator::LtEq => Comparison::LessOrEqual,
        BinaryOperator::Gt => Comparison::Greater,
        BinaryOperator::GtEq => Comparison::GreaterOrEqual,
        _ => return None,
    })
}

/// The operands of `a OP b OP c`, without recursing: the parser nests them as deep as they are many.
fn chain<'e>(mut expression: &'e Expr, operator: &BinaryOperator) -> Vec<&'e Expr> {
    let mut operands = Vec::new();
    while let Expr::BinaryOp { left, op, right } = expression
        && op == operator
    {
        operands.push(&**right);
        expression = left;
    }
    operands.push(expression);
    operands.reverse();
    operands
}

impl<'c> Resolver<'c> {
    /// What holds when `expression` is true, or when it is false if `negate` is set.
    pub(super) fn predicate(
        &mut self,
        expression: &Expr,
        negate: bool,
        scope: &Scope<'c>,
    ) -> Result<Predicate> {
        match expression {
            Expr::Nested(inner) => self.predicate(inner, negate, scope),
            Expr::UnaryOp {
                op: UnaryOperator::Not,
                expr,
            } => self.predicate(expr, !negate, scope),
            Expr::BinaryOp {
                op: op @ (BinaryOperator::And | BinaryOperator::Or),
                ..
            } => {
                let operands = chain(expression, op).into_iter();
                let parts = operands.map(|operand| self.predicate(operand, negate, scope));
                let all = (*op == BinaryOperator::And) != negate;
                Ok(combine(all, parts.collect::<Result<_>>()?))
            }
            Expr::BinaryOp { left, op, right } if let Some(comparison) = comparison_of(op) => {
                self.compare(left, (comparison, negate), right, scope)
            }
            Expr::Between {
                expr,
                negated,
                low,
                high,
            } => {
                let negate = negate != *negated;
                let above = self.compare(expr, (Comparison::GreaterOrEqual, negate), low, scope)?;
                let below = self.compare(expr, (Comparison::LessOrEqual, negate), high, scope)?;
                Ok(combine(!negate, vec![above, below]))
            }
            Expr::Like {
                negated,
                expr,
                pattern,
                escape_char,
                ..
            } => self.like(
                expr,
                (pattern, escape_char.as_deref()),
                negate != *negated,
                scope,
            ),
            Expr::IsNull(subject) | Expr::IsNotNull(subject) => {
                let negated = negate != matches!(expression, Expr::IsNotNull(_));
                let kind = scope.kind([&**subject])?.unwrap_or(ValueKind::Any);
                let subject = self.term(subject, &kind, scope)?;
                Ok(atom(subject, Condition::Null { negated }))
            }
            Expr::In {
                expr,
                target: InTarget::List(items),
                negated,
                ..
            } => self.in_list(expr, items, negate != *negated, scope),
            Expr::In {
                expr,
                target: InTarget::Subquery(query),
                negated,
                ..
            } => self.in_subquery(expr, query, negate != *negated, scope),
            Expr::Exists { subquery, negated } if negate == *negated => {
                self.exists(subquery, scope)
            }
            Expr::Exists { subquery, .. } => {
                let set = Set::Subquery(self.subquery(subquery, scope, |_, _, _| Ok(one()))?);
                Ok(atom(one(), Condition::In { set, negated: true }))
            }
            Expr::Function(call) => self.near(call, negate, scope),
            flag => {
                let flag = self.term(flag, &ValueKind::of(&Type::Bool), scope)?;
                let wanted = Term::constant(Scalar::Integer((!negate).into()));
                Ok(atom(flag, Condition::Compare(Comparison::Equal, wanted)))
            }
        }
    }

    fn compare(
        &mut self,
        left: &Expr,
        (comparison, negate): (Comparison, bool),
        right: &Expr,
        scope: &Scope<'c>,
    ) -> Result<Predicate> {
        let comparison = if negate {
            comparison.negated()
        } else {
            comparison
        };
        match [left, right].map(values_of) {
            [None, None] => {}
            [Some(left), Some(right)] if left.len() == right.len() => {
                return self.compare_rows(left, comparison, right, scope);
            }
            _ => {
                return Err(invalid(format!(
                    "`{left}` and `{right}` must have as many values, to be compared"
                )));
            }
        }
        let kind = match comparison {
            Comparison::Equal | Comparison::NotEqual => scope.kind_to_match([left, right])?,
            _ => scope.kind([left, right])?,
        };
        let kind = kind.unwrap_or(ValueKind::Number);
        let (left, right) = (
            self.term(left, &kind, scope)?,
            self.term(right, &kind, scope)?,
        );
        Ok(atom(left, Condition::Compare(comparison, right)))
    }

    /// The first values that differ decide.
    fn compare_rows(
        &mut self,
        left: &[Expr],
        comparison: Comparison,
        right: &[Expr],
        scope: &Scope<'c>,
    ) -> Result<Predicate> {
        use Comparison::*;
        if left.len() > ROW_VALUES_MAX || left.iter().any(|it| values_of(it).is_some()) {
            return Err(too_large(format!(
                "a row in a comparison may have {ROW_VALUES_MAX} values, and no row among them"
            )));
        }
        if let ([left], [right]) = (left, right) {
            return self.compare(left, (comparison, false), right, scope);
        }
        let rest = self.compare_rows(&left[1..], comparison, &right[1..], scope)?;
        let mut first = |comparison| self.compare(&left[0], (comparison, false), &right[0], scope);
        let strict = match comparison {
            Equal => return Ok(Predicate::All(vec![first(Equal)?, rest])),
            NotEqual => return Ok(Predicate::Any(vec![first(NotEqual)?, rest])),
            Less | LessOrEqual => Less,
            Greater | GreaterOrEqual => Greater,
        };
        Ok(Predicate::Any(vec![
            first(strict)?,
            Predicate::All(vec![first(Equal)?, rest]),
        ]))
    }

    fn like(
        &mut self,
        subject: &Expr,
        (pattern, escape): (&Expr, Option<&Expr>),
        negated: bool,
        scope: &Scope<'c>,
    ) -> Result<Predicate> {
        self.patterns += 1;
        if self.patterns > PATTERNS_MAX {
            return Err(too_large(format!(
                "the query has over {PATTERNS_MAX} LIKEs"
            )));
        }
        let escape = match escape.map(literal_of) {
            None => None,
            Some(Some(ast::Value::SingleQuotedString(it))) if let Ok(letter) = it.parse() => {
                Some(letter)
            }
            _ => return Err(invalid("ESCAPE takes one character in quotes")),
        };
        let text = ValueKind::of(&Type::String);
        let parts = chain(unnested(pattern), &BinaryOperator::StringConcat).into_iter();
        let parts: Vec<Term> = parts
            .map(|it| self.term(it, &text, scope))
            .collect::<Result<_>>()?;
        if parts.iter().any(|it| it.sources() != 0) {
            return Err(unsupported("a LIKE pattern cannot depend on a column"));
        }
        // A rule must fail when it is published, and not when it is bound.
        let literals = parts.iter().map(|part| match part {
            Term::Constant(it) => it.0.as_text(),
            _ => None,
        });
        if let Some(literal) = literals.collect::<Option<String>>() {
            Pattern::new(&literal, escape)?;
        }
        let condition = Condition::Like {
            parts: parts.into(),
            escape,
            negated,
        };
        Ok(atom(self.term(subject, &text, scope)?, condition))
    }

    /// Items that mention a column become comparisons of their own.
    fn in_list(
        &mut self,
        subject: &Expr,
        items: &[Expr],
        negated: bool,
        scope: &Scope<'c>,
    ) -> Result<Predicate> {
        if values_of(subject).is_some() {
            let equals = |item| self.compare(subject, (Comparison::Equal, negated), item, scope);
            return Ok(combine(
                negated,
                items.iter().map(equals).collect::<Result<_>>()?,
            ));
        }
        let kind = (scope.kind_to_match(std::iter::once(subject).chain(items))?)
            .unwrap_or(ValueKind::Number);
        let subject = self.term(subject, &kind, scope)?;
        let comparison = if negated {
            Comparison::NotEqual
        } else {
            Comparison::Equal
        };
        let (mut parts, mut constants) = (Vec::new(), Vec::new());
        for item in items {
            match self.list_item(item, &kind, items.len() == 1, scope)? {
                item if item.sources() == 0 => constants.push(item),
                item => {
                    self.bytes.add(subject.bytes())?;
                    parts.push(atom(subject.clone(), Condition::Compare(comparison, item)));
                }
            }
        }
        if !constants.is_empty() {
            let set = Set::List(constants.into());
            parts.push(atom(subject, Condition::In { set, negated }));
        }
        Ok(combine(negated, parts))
    }

    fn in_subquery(
        &mut self,
        subject: &Expr,
        query: &ast::Query,
        negated: bool,
        scope: &Scope<'c>,
    ) -> Result<Predicate> {
        let mut kind = ValueKind::Number;
        let subquery = self.subquery(query, scope, |resolver, items, inner| {
            let [item] = items else {
                return Err(invalid("a subquery after IN must return one column"));
            };
            let SelectItem::UnnamedExpr(output) = item else {
                return Err(unsupported("a subquery after IN must name its column"));
            };
            kind = inner.kind([output])?.unwrap_or(ValueKind::Number);
            resolver.term(output, &kind, inner)
        })?;
        let set = Set::Subquery(subquery);
        let subject = self.term(subject, &kind, scope)?;
        Ok(atom(subject, Condition::In { set, negated }))
    }
}
