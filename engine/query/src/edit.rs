//! An administrator's `INSERT`, `UPDATE` or `DELETE`. A plain query finds the rows, and this makes
//! the [`Edit`] from its answer.

mod number;
mod unit;

use crate::error::{Result, invalid, too_large, unsupported};
use crate::parse::{self, Clause, check_comments, find_named, tokens_of};
use crate::scalar::{is_float, present_type};
use crate::tree::{Parameter, Term};
use crate::{Catalog, Scalar, Table};
use number::{Number, Problem};
use sqlparser::tokenizer::Token;
use unit::Unit;
use worldkeep_protocol::{Edit, EditError, Query, RowEdit, Rows, TableShape};
use worldkeep_schema::limits::QUERY_BYTES_MAX;
use worldkeep_schema::{Reader, Type, Value};

pub struct EditStatement<'c> {
    table: &'c Table,
    kind: Kind,
    /// The condition's query, unless it inserts.
    rows_query: Option<Query>,
}

enum Kind {
    Insert(Vec<Vec<Assignment>>),
    Update(Vec<Assignment>),
    Delete,
}

struct Assignment {
    column: usize,
    value: Term,
    arguments: Vec<Scalar>,
}

/// A statement's parameters.
struct Given<'q> {
    values: &'q [(String, Value)],
    /// The names that it uses outside quotes, in any clause.
    used: Vec<&'q str>,
}

fn table_named<'c>(catalog: &'c Catalog, clause: Clause) -> Result<&'c Table> {
    let name = clause.name()?;
    match find_named(&name, catalog.tables(), |table| table.name()) {
        None => Err(invalid(format!("there is no table `{name}`"))),
        Some(table) if table.holds_events() => {
            Err(invalid(format!("`{name}` holds events, not rows")))
        }
        Some(table) => Ok(table),
    }
}

impl<'c> EditStatement<'c> {
    pub fn parse(catalog: &'c Catalog, query: &Query) -> Result<Self> {
        check_comments(&query.text)?;
        let tokens = tokens_of(&query.text).ok_or_else(|| {
            invalid(format!(
                "the statement has an unclosed quote or comment, or over {QUERY_BYTES_MAX} bytes"
            ))
        })?;
        let mut rest = Clause::new(&tokens);
        let given = &Given {
            values: &query.parameters,
            used: rest.parameter_names().collect(),
        };
        if rest.take_words(&["INSERT", "INTO"]) {
            return Self::insertion(catalog, rest, given);
        }
        let is_update = rest.take_words(&["UPDATE"]);
        if !is_update && !rest.take_words(&["DELETE", "FROM"]) {
            return Err(invalid(
                "an edit starts with INSERT INTO, UPDATE or DELETE FROM",
            ));
        }
        let condition = (rest.take_from(&["WHERE"]))
            .ok_or_else(|| invalid("this needs a WHERE; for every row, write WHERE TRUE"))?;
        if { condition }
            .take_from(&["LIMIT"])
            .or({ condition }.take_from(&["ORDER"]))
            .is_some()
        {
            return Err(unsupported("an edit cannot have ORDER BY or LIMIT"));
        }
        if condition.uses(parse::NEAR) {
            return Err(unsupported(
                "an edit cannot use NEAR, which also finds rows beyond its radius; give an exact box with BETWEEN",
            ));
        }
        let changes = is_update.then(|| {
            rest.take_from(&["SET"])
                .ok_or_else(|| invalid("UPDATE needs SET"))
        });
        let (changes, table) = (changes.transpose()?, table_named(catalog, rest)?);
        let kind = match changes {
            Some(changes) => Kind::Update(Self::changes(catalog, table, changes, given)?),
            None => Kind::Delete,
        };
        let (name, condition, limit) = (table.name(), condition.short_text(), Edit::ROWS_MAX + 1);
        Ok(EditStatement {
            table,
            kind,
            rows_query: Some(Query {
                list: None,
                text: format!("SELECT * FROM \"{name}\" WHERE {condition} LIMIT {limit}"),
                parameters: query.parameters.clone(),
            }),
        })
    }

    fn changes(
        catalog: &Catalog,
        table: &Table,
        clause: Clause,
        given: &Given,
    ) -> Result<Vec<Assignment>> {
        let pairs = clause
            .items()
            .into_iter()
            .map(|item| match item.split(&Token::Eq)[..] {
                [column, value] => Ok((column, value)),
                _ => Err(invalid(format!(
                    "expected `column = value`, found `{}`",
                    item.text()
                ))),
            });
        let changes = assignments((catalog, table), pairs.collect::<Result<_>>()?, given)?;
        match changes
            .iter()
            .any(|it| table.definition().key.contains(&(it.column as u16)))
        {
            true => Err(unsupported(
                "UPDATE cannot change a key; insert the new row and delete the old",
            )),
            false => Ok(changes),
        }
    }

    fn insertion(catalog: &'c Catalog, mut head: Clause, given: &Given) -> Result<Self> {
        let form = || invalid("expected INSERT INTO table (column, ...) VALUES (value, ...), ...");
        let rows = head.take_from(&["VALUES"]).ok_or_else(form)?;
        let (name, columns) = head.call().ok_or_else(form)?;
        let (table, columns) = (table_named(catalog, name)?, columns.items());
        let rows = rows.items().into_iter().map(|row| {
            let values = row
                .call()
                .filter(|it| it.0.is_empty())
                .ok_or_else(form)?
                .1
                .items();
            if values.len() != columns.len() {
                return Err(invalid(format!(
                    "`{}` does not have {} values",
                    row.text(),
                    columns.len()
                )));
            }
            let row = assignments(
                (catalog, table),
                columns.iter().copied().zip(values).collect(),
                given,
            )?;
            match row.iter().all(|it| it.value.sources() == 0) {
                true => Ok(row),
                false => Err(invalid("a new row's values cannot name a column")),
            }
        });
        Ok(EditStatement {
            table,
            kind: Kind::Insert(rows.collect::<Result<_>>()?),
            rows_query: None,
        })
    }

    /// The query whose answer [`EditStatement::edit`] takes.
    pub fn rows_query(&self) -> Option<&Query> {
        self.rows_query.as_ref()
    }

    pub fn edit(&self, found: Option<&Rows>) -> Result<Edit> {
        self.edit_with(found, &|problem| problem)
    }

    /// The same, with an error that may be kept, since it has no value that came from a row.
    pub fn edit_without_quoting(&self, found: Option<&Rows>) -> Result<Edit> {
        self.edit_with(found, &|_| "a row's new value would not fit".into())
    }

    fn edit_with(&self, found: Option<&Rows>, reword: &dyn Fn(String) -> String) -> Result<Edit> {
        let mut edit = Edit::of(TableShape::whole(self.table.definition()));
        let (layout, mut old_rows) = (self.table.layout(), Vec::new());
        if let Some(found) = found {
            if found.shape != edit.shape {
                return Err(invalid(EditError::OtherShape.to_string()));
            }
            if found.count > Edit::ROWS_MAX as u64 {
                let limit = Edit::ROWS_MAX;
                return Err(too_large(format!(
                    "the condition finds over the limit of {limit} rows"
                )));
            }
            let mut reader = Reader::new(&found.rows);
            old_rows.extend(
                (0..found.count).map(|_| layout.read_row(&mut reader).expect("a query's own rows")),
            );
        }
        let mut bytes = 0;
        let mut push = |edit: &mut Edit, row: RowEdit| {
            bytes += row
                .sides()
                .into_iter()
                .flatten()
                .map(<[u8]>::len)
                .sum::<usize>();
            edit.rows.push(row);
            (bytes <= Edit::BYTES_MAX)
                .then_some(())
                .ok_or_else(|| too_large("the edit writes more than one transaction may"))
        };
        match &self.kind {
            Kind::Insert(rows) => {
                for values in rows {
                    let row = self.row(None, values, reword)?;
                    push(&mut edit, RowEdit::Insert(row))?;
                }
            }
            Kind::Update(changes) => {
                for old in old_rows {
                    let (old, new) = (old.to_vec(), self.row(Some(old), changes, reword)?);
                    push(&mut edit, RowEdit::Update { old, new })?;
                }
            }
            Kind::Delete => {
                for old in old_rows {
                    push(&mut edit, RowEdit::Delete(old.to_vec()))?;
                }
            }
        }
        edit.compared = (0..layout.column_count() as u16).collect();
        Ok(edit)
    }

    fn row(
        &self,
        old: Option<&[u8]>,
        assignments: &[Assignment],
        reword: &dyn Fn(String) -> String,
    ) -> Result<Vec<u8>> {
        let mut row = Vec::new();
        for (position, column) in self.table.definition().columns.iter().enumerate() {
            let (name, ty) = (&column.name, &column.ty);
            match (assignments.iter().find(|it| it.column == position), old) {
                (Some(it), _) => {
                    let column = |column| self.table.value(old.unwrap_or_default(), column);
                    it.write(ty, &column, &mut row).map_err(|problem| {
                        invalid(format!("`{name}` is of type {ty}, and {}", reword(problem)))
                    })?
                }
                (None, Some(old)) => {
                    row.extend_from_slice(self.table.layout().column(old, position))
                }
                (None, None) if write(&Scalar::Null, ty, &mut row) => {}
                (None, None) => return Err(invalid(format!("`{name}` needs a value"))),
            }
        }
        Ok(row)
    }
}

fn assignments(
    (catalog, table): (&Catalog, &Table),
    pairs: Vec<(Clause, Clause)>,
    given: &Given,
) -> Result<Vec<Assignment>> {
    let mut assignments: Vec<Assignment> = Vec::new();
    for (name, value) in pairs {
        let (name, columns) = (name.name()?, table.definition().columns.iter().enumerate());
        let (column, field) = find_named(&name, columns, |it| &it.1.name)
            .ok_or_else(|| invalid(format!("there is no column `{name}`")))?;
        if assignments.iter().any(|earlier| earlier.column == column) {
            return Err(invalid(format!("`{name}` is given twice")));
        }
        let text = value.short_text();
        let (value, parameters, mut quoted) = parse::value(catalog, table, &text, &field.ty)?;
        if value == Term::Viewer {
            return Err(unsupported("`:viewer` cannot be written to a row"));
        }
        // A value that is nothing but a quoted name is a mistake even if the name is used elsewhere.
        quoted.retain(|name| !given.used.contains(&&**name) || text == format!("':{name}'"));
        let arguments = Parameter::values((&parameters, &quoted), given.values)?;
        let unit_of = |position: usize| {
            let value = given
                .values
                .iter()
                .find(|it| it.0 == parameters[position].name);
            Unit::of_value(&value.expect("it was just read").1)
        };
        Unit::of(&value, table, &unit_of).check_fits(field, &text)?;
        assignments.push(Assignment {
            column,
            value,
            arguments,
        });
    }
    Ok(assignments)
}

impl Assignment {
    /// The error ends a sentence that starts with the column's name.
    fn write(
        &self,
        ty: &Type,
        column: &impl Fn(usize) -> Scalar,
        out: &mut Vec<u8>,
    ) -> std::result::Result<(), String> {
        let number = self.evaluate(&self.value, !is_float(present_type(ty)), column)?;
        let misfit = match number.into_scalar() {
            Ok(value) if write(&value, ty, out) => return Ok(()),
            Ok(Scalar::Integer(number)) => number.to_string(),
            Ok(Scalar::Null) => "NULL".into(),
            Ok(_) => "out of range".into(),
            Err(fraction) => fraction,
        };
        Err(format!("would be {misfit}"))
    }

    fn evaluate(
        &self,
        term: &Term,
        is_exact: bool,
        column: &impl Fn(usize) -> Scalar,
    ) -> std::result::Result<Number, Problem> {
        let value = match term {
            Term::Constant(constant) => constant.0.clone(),
            Term::Parameter(position) => self.arguments[*position].clone(),
            Term::Column(named) => column(named.position),
            Term::Field(named, path) => path.of(&column(named.position)),
            Term::Arithmetic(it) => {
                let side = |term| self.evaluate(term, is_exact, column);
                return side(&it.left)?.apply(it.operator, side(&it.right)?);
            }
            Term::Viewer => unreachable!("it was refused, and is no number"),
            Term::InGrid(_) => unreachable!("only a condition has one"),
        };
        Number::new(value, is_exact)
    }
}

/// Returns whether the value fits.
fn write(value: &Scalar, ty: &Type, out: &mut Vec<u8>) -> bool {
    match (present_type(ty), value) {
        (Type::F32 | Type::F64, Scalar::Integer(_) | Scalar::Float(_)) => {
            Value::Float(value.as_float()).write(ty, out).is_ok()
        }
        _ => value.write(ty, out),
    }
}
