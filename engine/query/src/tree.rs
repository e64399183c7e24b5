//! A query after its names and types are resolved and its `NOT`s pushed down.

use crate::field_path::{FieldPath, TypeAt};
use crate::grid::GridFunction;
use crate::plan::PlanBytes;
use crate::scalar::{Operator, is_float, present_type};
use crate::{ColumnsRead, Comparison, Scalar, SortColumn};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use worldkeep_schema::{ColumnMask, Grid, TableId, Type};

pub(crate) struct Statement {
    pub body: Body,
    /// The source whose rows are returned.
    pub target: usize,
    pub columns: ColumnMask,
    pub order: Vec<SortColumn>,
    pub limit: Option<Term>,
    /// Set if it selects `COUNT(*)`: the name of that column.
    pub count: Option<String>,
    /// Each may use only those before it.
    pub subqueries: Vec<Subquery>,
    pub parameters: Vec<Parameter>,
    /// The names that follow a colon inside a string, and are not parameters elsewhere.
    pub quoted_names: BTreeSet<String>,
    pub read: ColumnsRead,
    pub bytes: PlanBytes,
}

/// `FROM`, with every `ON` and `WHERE` in one predicate.
#[derive(PartialEq)]
pub(crate) struct Body {
    pub sources: Vec<TableId>,
    pub predicate: Predicate,
}

#[derive(PartialEq)]
pub(crate) struct Subquery {
    pub body: Body,
    pub output: Term,
}

/// One use of a parameter. A name has an entry for each kind that it is used as.
#[derive(Debug)]
pub(crate) struct Parameter {
    pub name: String,
    pub kind: ValueKind,
    /// Whether it stands in an `IN` list, where a list of values may take its place.
    pub spreads: bool,
}

impl PartialEq for Parameter {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, &self.kind, self.spreads) == (&other.name, &other.kind, other.spreads)
            && self.kind.dropped_variants() == other.kind.dropped_variants()
    }
}

/// Values can be compared if they are of one kind.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum ValueKind {
    Number,
    Typed(TypeAt),
    /// Only tested for NULL.
    Any,
}

#[derive(PartialEq)]
pub(crate) enum Predicate {
    Atom(Atom),
    /// This source has a row. Only an `EXISTS` under an `OR` makes one optional.
    Joined(usize),
    All(Vec<Predicate>),
    Any(Vec<Predicate>),
}

/// Without `NOT` above it, an atom that SQL calls unknown counts as false.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Atom {
    pub subject: Term,
    pub condition: Condition,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Condition {
    Compare(Comparison, Term),
    Null {
        negated: bool,
    },
    In {
        set: Set,
        negated: bool,
    },
    /// The pattern is its parts joined. They mention no column.
    Like {
        parts: Arc<[Term]>,
        escape: Option<char>,
        negated: bool,
    },
    /// One on this field of the subject.
    Inside(Arc<FieldPath>, Box<Condition>),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Set {
    /// These mention no column.
    List(Arc<[Term]>),
    Subquery(usize),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Term {
    Constant(Constant),
    Parameter(usize),
    Viewer,
    Column(Column),
    Field(Column, Arc<FieldPath>),
    Arithmetic(Arc<Arithmetic>),
    InGrid(Arc<InGrid>),
}

#[derive(Debug, PartialEq)]
pub(crate) struct Arithmetic {
    pub left: Term,
    pub operator: Operator,
    pub right: Term,
    pub overflow: Overflow,
    /// See [`Term::sources`], which the planner asks for again and again.
    pub sources: u32,
}

#[derive(Debug, PartialEq)]
pub(crate) struct InGrid {
    pub function: GridFunction,
    pub grid: Grid,
    pub of: Term,
}

/// What arithmetic does with a result that no number can hold.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Overflow {
    Refuse,
    /// For rules. They read hidden rows, of which a refusal would tell.
    Null,
}

/// Unlike scalars, the constants `2` and `2.0` differ: they divide differently.
#[derive(Clone, Debug)]
pub(crate) struct Constant(pub Scalar);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Column {
    pub source: usize,
    pub position: usize,
}

impl ValueKind {
    pub fn of(ty: &Type) -> ValueKind {
        ValueKind::at(FieldPath::new(Arc::new(ty.clone())))
    }

    pub fn at(path: FieldPath) -> ValueKind {
        match present_type(path.ty()) {
            Type::Timestamp | Type::Duration => ValueKind::Number,
            number if number.is_integer() || is_float(number) => ValueKind::Number,
            _ => ValueKind::Typed(TypeAt {
                path,
                dropped_variants: Vec::new(),
            }),
        }
    }

    pub fn dropped_variants(&self) -> &[String] {
        match self {
            ValueKind::Typed(ty) => &ty.dropped_variants,
            _ => &[],
        }
    }
}

impl fmt::Display for ValueKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            ValueKind::Number => f.write_str("number"),
            ValueKind::Typed(ty) => ty.fmt(f),
            ValueKind::Any => f.write_str("value"),
        }
    }
}

impl PartialEq for Constant {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0 && std::mem::discriminant(&self.0) == std::mem::discriminant(&other.0)
    }
}

impl Term {
    pub fn constant(value: Scalar) -> Term {
        Term::Constant(Constant(value))
    }

    pub fn for_each_column(&self, each: &mut impl FnMut(Column)) {
        match self {
            Term::Column(column) | Term::Field(column, _) => each(*column),
            Term::Arithmetic(it) if it.sources != 0 => {
                it.left.for_each_column(each);
                it.right.for_each_column(each);
            }
            Term::InGrid(it) => it.of.for_each_column(each),
            _ => {}
        }
    }

    /// The column of `source` that it is, or is a field of.
    pub fn column_in(&self, source: usize) -> Option<usize> {
        match self {
            Term::Column(it) | Term::Field(it, _) if it.source == source => Some(it.position),
            _ => None,
        }
    }

    /// Whether it is the same for every viewer and row.
    pub fn is_constant(&self) -> bool {
        match self {
            Term::Constant(_) => true,
            Term::Arithmetic(it) => it.left.is_constant() && it.right.is_constant(),
            Term::InGrid(it) => it.of.is_constant(),
            _ => false,
        }
    }

    /// The sources that it mentions, one bit each.
    pub fn sources(&self) -> u32 {
        match self {
            Term::Column(column) | Term::Field(column, _) => 1 << column.source,
            Term::Arithmetic(it) => it.sources,
            Term::InGrid(it) => it.of.sources(),
            _ => 0,
        }
    }

    /// The memory that a copy takes, which shares any arithmetic.
    pub fn bytes(&self) -> usize {
        match self {
            Term::Constant(it) => size_of::<Term>() - size_of::<Scalar>() + it.0.bytes(),
            _ => size_of::<Term>(),
        }
    }
}

impl Condition {
    /// Whether it leaves a column only listed values.
    pub fn is_fixing(&self) -> bool {
        matches!(
            self,
            Condition::Compare(Comparison::Equal, _)
                | Condition::Null { negated: false }
                | Condition::In { negated: false, .. }
        )
    }

    pub fn is_constant(&self) -> bool {
        match self {
            Condition::Compare(_, term) => term.is_constant(),
            Condition::Null { .. } => true,
            Condition::Like { parts, .. } => parts.iter().all(Term::is_constant),
            Condition::Inside(_, inner) => inner.is_constant(),
            Condition::In { set, .. } => {
                matches!(set, Set::List(terms) if terms.iter().all(Term::is_constant))
            }
        }
    }

    /// What it asks of its subject, or of a field of that.
    pub fn inner(&self) -> &Condition {
        match self {
            Condition::Inside(_, inner) => inner,
            _ => self,
        }
    }

    pub fn has_subquery(&self) -> bool {
        matches!(
            self.inner(),
            Condition::In {
                set: Set::Subquery(_),
                ..
            }
        )
    }

    pub fn operand(&self) -> Option<&Term> {
        match self.inner() {
            Condition::Compare(_, term) => Some(term),
            _ => None,
        }
    }
}

impl Atom {
    pub fn terms(&self) -> impl Iterator<Item = &Term> {
        std::iter::once(&self.subject).chain(self.condition.operand())
    }

    pub fn sources(&self) -> u32 {
        self.terms().fold(0, |all, term| all | term.sources())
    }

    /// The memory that a copy takes, which shares any list.
    pub fn bytes(&self) -> usize {
        size_of::<Atom>() + self.terms().map(Term::bytes).sum::<usize>()
    }

    /// This atom as a condition on a column of `source`, if one stands alone on either side.
    pub fn about(&self, source: usize) -> Option<(usize, Condition)> {
        let (subject, condition) = match &self.condition {
            Condition::Compare(comparison, other) if self.subject.column_in(source).is_none() => (
                other,
                Condition::Compare(comparison.mirrored(), self.subject.clone()),
            ),
            condition => (&self.subject, condition.clone()),
        };
        let condition = match subject {
            Term::Field(_, path) => Condition::Inside(path.clone(), Box::new(condition)),
            _ => condition,
        };
        Some((subject.column_in(source)?, condition))
    }
}
