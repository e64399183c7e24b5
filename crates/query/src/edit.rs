//! An administrator's `INSERT`, `UPDATE` or `DELETE`. A plain query finds the rows, and this makes
//! the [`Edit`] from its answer.

use crate::bind::scalar_of;
use crate::error::{Result, invalid, too_large, unsupported};
use crate::parse::{self, Clause, find_named, tokens_of};
use crate::scalar::present_type;
use crate::tree::{Parameter, Term};
use crate::{Catalog, Scalar, Table};
use sqlparser::tokenizer::Token;
use worldkeep_protocol::{Edit, EditError, Query, RowEdit, Rows, TableShape};
use worldkeep_schema::limits::QUERY_BYTES_MAX;
use worldkeep_schema::{Reader, Type, Value};

pub struct EditStatement<'c> {
    table: &'c Table,
    kind: Kind,
    /// The condition's query, unless it inserts.
    rows_query: Option<Query>,
    /// Every column that it names.
    compared: Vec<u16>,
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
        let tokens = tokens_of(&query.text).ok_or_else(|| {
            invalid(format!(
                "the statement has an unclosed quote or comment, or over {QUERY_BYTES_MAX} bytes"
            ))
        })?;
        let mut rest = Clause::new(&tokens);
        if rest.take_words(&["INSERT", "INTO"]) {
            return Self::insertion(catalog, rest, query);
        }
        let whole = rest;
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
        let changes = is_update.then(|| {
            rest.take_from(&["SET"])
                .ok_or_else(|| invalid("UPDATE needs SET"))
        });
        let (changes, table) = (changes.transpose()?, table_named(catalog, rest)?);
        let kind = match changes {
            Some(changes) => Kind::Update(Self::changes(catalog, table, changes, query)?),
            None => Kind::Delete,
        };
        let (name, condition, limit) = (table.name(), condition.text(), Edit::ROWS_MAX + 1);
        let columns = (0..).zip(&table.definition().columns);
        let is_named = |column: &str| {
            whole
                .names()
                .any(|it| it.value.eq_ignore_ascii_case(column))
        };
        Ok(EditStatement {
            table,
            kind,
            rows_query: Some(Query {
                text: format!("SELECT * FROM \"{name}\" WHERE {condition} LIMIT {limit}"),
                parameters: query.parameters.clone(),
            }),
            compared: columns
                .filter(|it| is_named(&it.1.name))
                .map(|it| it.0)
                .collect(),
        })
    }

    fn changes(
        catalog: &Catalog,
        table: &Table,
        clause: Clause,
        query: &Query,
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
        let changes = assignments((catalog, table), pairs.collect::<Result<_>>()?, query)?;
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

    fn insertion(catalog: &'c Catalog, mut head: Clause, query: &Query) -> Result<Self> {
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
                query,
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
            compared: Vec::new(),
        })
    }

    /// The query whose answer [`EditStatement::edit`] takes.
    pub fn rows_query(&self) -> Option<&Query> {
        self.rows_query.as_ref()
    }

    pub fn edit(&self, found: Option<&Rows>) -> Result<Edit> {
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
                    let row = self.row(None, values)?;
                    edit.reserve_id(layout.key(&row, &mut Vec::new()));
                    push(&mut edit, RowEdit::Insert(row))?;
                }
            }
            Kind::Update(changes) => {
                for old in old_rows {
                    let (old, new) = (old.to_vec(), self.row(Some(old), changes)?);
                    push(&mut edit, RowEdit::Update { old, new })?;
                }
            }
            Kind::Delete => {
                for old in old_rows {
                    push(&mut edit, RowEdit::Delete(old.to_vec()))?;
                }
            }
        }
        edit.compared = self.compared.clone();
        Ok(edit)
    }

    fn row(&self, old: Option<&[u8]>, assignments: &[Assignment]) -> Result<Vec<u8>> {
        let mut row = Vec::new();
        for (position, column) in self.table.definition().columns.iter().enumerate() {
            let (name, ty) = (&column.name, &column.ty);
            match (assignments.iter().find(|it| it.column == position), old) {
                (Some(it), _) => {
                    let value = it.evaluate(&it.value, &|column| {
                        self.table.value(old.unwrap_or_default(), column)
                    });
                    if !value
                        .as_ref()
                        .is_some_and(|value| write(value, ty, &mut row))
                    {
                        let value = match value {
                            Some(Scalar::Integer(number)) => number.to_string(),
                            Some(Scalar::Float(number)) => number.to_string(),
                            Some(Scalar::Null) => "NULL".into(),
                            _ => "out of range".into(),
                        };
                        return Err(invalid(format!(
                            "`{name}` is of type {ty}, and would be {value}"
                        )));
                    }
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
    query: &Query,
) -> Result<Vec<Assignment>> {
    let mut assignments: Vec<Assignment> = Vec::new();
    for (name, value) in pairs {
        let (name, columns) = (name.name()?, table.definition().columns.iter().enumerate());
        let (column, field) = find_named(&name, columns, |it| &it.1.name)
            .ok_or_else(|| invalid(format!("there is no column `{name}`")))?;
        if assignments.iter().any(|earlier| earlier.column == column) {
            return Err(invalid(format!("`{name}` is given twice")));
        }
        let (value, parameters) = parse::value(catalog, table, &value.text(), &field.ty)?;
        if value == Term::Viewer {
            return Err(unsupported("`:viewer` cannot be written to a row"));
        }
        let argument = |Parameter { name, kind, .. }: &Parameter| {
            let given = query.parameters.iter().find(|given| given.0 == *name);
            let given = given.ok_or_else(|| invalid(format!("`:{name}` has no value")))?;
            scalar_of(&given.1, kind)
                .ok_or_else(|| invalid(format!("`:{name}` must be of type {kind}")))
        };
        let arguments = parameters.iter().map(argument).collect::<Result<_>>()?;
        assignments.push(Assignment {
            column,
            value,
            arguments,
        });
    }
    Ok(assignments)
}

impl Assignment {
    /// `None` if it overflows.
    fn evaluate(&self, term: &Term, column: &impl Fn(usize) -> Scalar) -> Option<Scalar> {
        match term {
            Term::Constant(constant) => Some(constant.0.clone()),
            Term::Parameter(position) => Some(self.arguments[*position].clone()),
            Term::Column(named) => Some(column(named.position)),
            Term::Arithmetic(parts, _) => {
                (self.evaluate(&parts.0, column)?).apply(parts.1, &self.evaluate(&parts.2, column)?)
            }
            Term::Viewer => unreachable!("it was refused, and is no number"),
        }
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
