//! `COUNT`, `SUM`, `MIN`, `MAX` and `GROUP BY`, as a fold over the answer to a plain query.
//!
//! That query is the asker's own, so its rules, limits and slices hold for the summary too.

mod fold;
mod set_aside;

pub(crate) use fold::Fold;

use crate::Scalar;
use crate::error::{Result, invalid, too_large, unsupported};
use crate::parse::{Clause, find_column, find_named, tokens_of};
use crate::scalar::{Operator, integer_limits, is_float, present_type};
use sqlparser::ast::Ident;
use sqlparser::tokenizer::Token;
use worldkeep_budget::Share;
use worldkeep_protocol::{Rows, TableShape};
use worldkeep_schema::limits::QUERY_BYTES_MAX;
use worldkeep_schema::{Codec, Field, Reader, Schema, Type};

const OUTPUTS_MAX: usize = 32;
const ORDER_FORM: &str = "a summary's ORDER BY takes what it selects, with ASC or DESC";

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Function {
    Count,
    Sum,
    Min,
    Max,
}

const FUNCTIONS: [(&str, Function); 4] = [
    ("count", Function::Count),
    ("sum", Function::Sum),
    ("min", Function::Min),
    ("max", Function::Max),
];

#[derive(Clone, Debug)]
pub struct Summary {
    /// From the table's name to the end of the condition.
    source: String,
    table: Option<Ident>,
    outputs: Vec<Output>,
    groups: Vec<Column>,
    /// Each with whether it descends.
    order: Vec<(SortKey, bool)>,
    limit: usize,
}

#[derive(Clone, Debug)]
enum SortKey {
    /// The position of the output that it names.
    Named(usize),
    /// It must repeat an output. Only the table's columns tell which.
    Repeated(Output),
}

#[derive(Clone, Debug)]
struct Output {
    name: String,
    /// Otherwise it has its column's.
    has_own_name: bool,
    /// `None` for a column that is grouped by.
    function: Option<Function>,
    /// `None` for `COUNT(*)`.
    column: Option<Column>,
}

#[derive(Clone, Debug)]
struct Column {
    text: String,
    name: Ident,
}

/// An output's value so far, and for one that is chosen from the rows, its encoding there.
type Cell = (Scalar, Box<[u8]>);

/// What `COUNT(*)` counts in each row. An event may have no column at all.
const ROW_MARK: (&Type, &[u8]) = (&Type::Bool, &[1]);

fn function_of(clause: Clause<'_>) -> Option<(&'static str, Function, Clause<'_>)> {
    let (mut word, inside) = clause.call()?;
    let (name, function) = FUNCTIONS
        .into_iter()
        .find(|(name, _)| word.take_words(&[name]))?;
    word.is_empty().then_some((name, function, inside))
}

impl Column {
    fn parse(clause: Clause) -> Result<Column> {
        match (clause.tokens(), clause.names().last()) {
            ([_] | [Token::Word(_), Token::Period, Token::Word(_)], Some(name)) => Ok(Column {
                text: clause.text(),
                name,
            }),
            _ => Err(unsupported(format!(
                "`{}` is not a column; a summary takes columns, COUNT(*), and COUNT, SUM, MIN or MAX of a column",
                clause.text()
            ))),
        }
    }

    fn position(&self, shape: &TableShape) -> Result<usize> {
        find_column(&self.name, &shape.columns)
            .ok_or_else(|| invalid(format!("there is no column `{}`", self.text)))
    }
}

impl Output {
    fn parse(mut clause: Clause) -> Result<Output> {
        let alias = clause.take_from(&["AS"]).map(Clause::name).transpose()?;
        let (name, function, column) = match function_of(clause) {
            Some((_, Function::Count, inside)) if inside.tokens() == [Token::Mul] => {
                ("count(*)".into(), Some(Function::Count), None)
            }
            Some((name, function, inside)) => {
                let column = Column::parse(inside)?;
                (
                    format!("{name}({})", column.name.value),
                    Some(function),
                    Some(column),
                )
            }
            None => {
                let column = Column::parse(clause)?;
                (column.name.value.clone(), None, Some(column))
            }
        };
        Ok(Output {
            has_own_name: alias.is_some() || function.is_some(),
            name: alias.map_or(name, |alias| alias.value),
            function,
            column,
        })
    }

    /// The column that it reads.
    fn input(&self, shape: &TableShape) -> Result<Option<usize>> {
        (self.column.as_ref().map(|column| column.position(shape))).transpose()
    }

    fn result_type(&self, column: &Type) -> Result<Type> {
        let present = match (self.function, present_type(column)) {
            (None, _) => return Ok(column.clone()),
            (Some(Function::Count), _) => return Ok(Type::U64),
            (Some(Function::Min | Function::Max), ty) => ty.clone(),
            (_, Type::Duration) => Type::Duration,
            (_, ty) if is_float(ty) => Type::F64,
            (_, ty) => match integer_limits(ty).filter(|_| *ty != Type::Timestamp) {
                Some((0, _)) => Type::U64,
                Some(_) => Type::I64,
                None => {
                    return Err(invalid(format!(
                        "`{}` cannot add values of type {ty}",
                        self.name
                    )));
                }
            },
        };
        Ok(Type::Option(Box::new(present)))
    }

    fn start(&self) -> Cell {
        match self.function {
            Some(Function::Count) => (Scalar::Integer(0), Box::default()),
            _ => (Scalar::Null, Box::default()),
        }
    }

    fn add(&self, cell: &mut Cell, (ty, bytes): (&Type, &[u8])) -> Result<()> {
        let value = Scalar::read(ty, bytes);
        match (self.function, &mut cell.0, value) {
            (_, _, Scalar::Null) => {}
            (Some(Function::Count), Scalar::Integer(count), _) => *count += 1,
            (Some(Function::Sum), Scalar::Integer(sum), Scalar::Integer(next)) => *sum += next,
            (Some(Function::Sum), sum @ Scalar::Float(_), next) => {
                let overflow = || too_large(format!("`{}` grows to infinity", self.name));
                *sum = sum.apply(Operator::Add, &next).ok_or_else(overflow)?;
            }
            (Some(Function::Min), least, value) if !least.is_null() && value >= *least => {}
            (Some(Function::Max), most, value) if value <= *most => {}
            (_, _, value) => {
                *cell = (
                    value,
                    bytes[usize::from(matches!(ty, Type::Option(_)))..].into(),
                )
            }
        }
        Ok(())
    }

    fn write(&self, (value, present): &Cell, ty: &Type, out: &mut Vec<u8>) -> Result<()> {
        match (self.function, value) {
            (Some(Function::Sum), Scalar::Float(sum)) => Some(*sum).encode(out),
            (Some(Function::Sum | Function::Count), _) | (_, Scalar::Null) => {
                if !value.write(ty, out) {
                    return Err(too_large(format!(
                        "`{}` does not fit in 64 bits",
                        self.name
                    )));
                }
            }
            _ => {
                out.extend(matches!(ty, Type::Option(_)).then_some(1));
                out.extend_from_slice(present);
            }
        }
        Ok(())
    }
}

impl Summary {
    /// `None` if the text asks for no summary.
    pub fn parse(text: &str) -> Option<Result<Summary>> {
        let tokens = tokens_of(text)?;
        let mut select = Clause::new(&tokens);
        select.take_words(&["SELECT"]).then_some(())?;
        let from = select.take_from(&["FROM"])?;
        let is_function = |mut item: Clause| {
            item.take_from(&["AS"]);
            function_of(item).is_some()
        };
        let is_grouped = { from }.take_from(&["GROUP", "BY"]).is_some();
        (is_grouped || select.items().into_iter().any(is_function))
            .then(|| Summary::of_clauses(select, from))
    }

    fn of_clauses(select: Clause, mut from: Clause) -> Result<Summary> {
        let limit = from.take_from(&["LIMIT"]).map(|limit| limit.text().parse());
        let limit = limit
            .transpose()
            .or(Err(unsupported("a summary's LIMIT takes a whole number")))?;
        let order = from.take_from(&["ORDER", "BY"]);
        if from.take_from(&["HAVING"]).is_some() {
            return Err(unsupported("HAVING is not supported"));
        }
        let groups = from
            .take_from(&["GROUP", "BY"])
            .map_or(Vec::new(), Clause::items);
        let mut tables = from;
        tables.take_from(&["WHERE"]);
        // A query has each row once, where SQL would count it once for each partner.
        if tables.items().len() > 1 || { tables }.take_from(&["JOIN"]).is_some() {
            return Err(unsupported(
                "a summary reads one table; use IN or EXISTS for the others",
            ));
        }
        let mut summary = Summary {
            source: from.short_text(),
            table: tables.names().next(),
            outputs: select
                .items()
                .into_iter()
                .map(Output::parse)
                .collect::<Result<_>>()?,
            groups: groups
                .into_iter()
                .map(Column::parse)
                .collect::<Result<_>>()?,
            order: Vec::new(),
            limit: limit.unwrap_or(usize::MAX),
        };
        let order = order.map_or(Vec::new(), Clause::items);
        if summary
            .outputs
            .len()
            .max(summary.groups.len())
            .max(order.len())
            > OUTPUTS_MAX
        {
            return Err(too_large(format!(
                "a summary's lists have {OUTPUTS_MAX} items at most"
            )));
        }
        summary.order = order
            .into_iter()
            .map(|item| summary.sort_by(item))
            .collect::<Result<_>>()?;
        Ok(summary)
    }

    fn sort_by(&self, mut item: Clause) -> Result<(SortKey, bool)> {
        let mut take = |word| item.take_from(&[word]).map(Clause::is_empty);
        let (descends, ascends) = (take("DESC"), take("ASC"));
        let (repeated, outputs) = (Output::parse(item)?, self.outputs.iter().enumerate());
        let named = (item.name().ok()).and_then(|name| find_named(&name, outputs, |it| &it.1.name));
        let key = named
            .filter(|it| it.1.has_own_name)
            .map_or(SortKey::Repeated(repeated), |it| SortKey::Named(it.0));
        match (descends, ascends) {
            (Some(true), None) => Ok((key, true)),
            (None, None | Some(true)) => Ok((key, false)),
            _ => Err(unsupported(ORDER_FORM)),
        }
    }

    /// All that it names, in any clause. The plain query selects them, and so decides what each name means.
    fn columns(&self) -> impl Iterator<Item = &Column> {
        let repeated = self.order.iter().filter_map(|(key, _)| match key {
            SortKey::Repeated(output) => Some(output),
            SortKey::Named(_) => None,
        });
        let outputs = self.outputs.iter().chain(repeated);
        outputs.flat_map(|it| &it.column).chain(&self.groups)
    }

    /// Set if it is only a count of stored rows: a query that gives it without them.
    pub fn count_query(&self, schema: &Schema) -> Option<String> {
        let table = find_named(self.table.as_ref()?, schema.tables.iter(), |it| &it.name)?;
        let ([Output { name, .. }], None) = (&self.outputs[..], self.columns().next()) else {
            return None;
        };
        (self.limit > 0 && !table.key.is_empty())
            .then(|| format!("SELECT COUNT(*) AS \"{name}\" FROM {}", self.source))
            .filter(|it| it.len() <= QUERY_BYTES_MAX)
    }

    /// The plain query whose answer [`Summary::fold`] takes. `schema` only helps to ask for less.
    pub fn rows_query(&self, schema: &Schema) -> String {
        let mut columns = Vec::from_iter(self.columns().map(|it| it.text.clone()));
        if columns.is_empty() {
            let table = (self.table.as_ref())
                .and_then(|name| find_named(name, schema.tables.iter(), |table| &table.name));
            let key = table.and_then(|table| table.columns.get(usize::from(*table.key.first()?)));
            columns.push(key.map_or("*".into(), |key| format!("\"{}\"", key.name)));
        }
        format!("SELECT {} FROM {}", columns.join(", "), self.source)
    }

    pub fn fold(&self, rows: &Rows) -> Result<Rows> {
        self.fold_within(rows, &Share::default(), false)
    }

    /// Reserves its memory as it goes, and fails if there is none. With a `LIMIT`, an administrator's may have
    /// any number of groups, as it would in a [`TableScan`](crate::TableScan).
    pub fn fold_within(&self, rows: &Rows, share: &Share, is_admin: bool) -> Result<Rows> {
        let (mut fold, layout) = (self.begin_fold(&rows.shape)?, rows.shape.layout());
        fold.reserve_from(share);
        if is_admin {
            fold.allow_any_number_of_groups();
        }
        let mut reader = Reader::new(&rows.rows);
        for _ in 0..rows.count {
            fold.add(layout.read_row(&mut reader).expect("a query's own rows"))?;
        }
        fold.finish(rows.offset)
    }

    pub(crate) fn begin_fold(&self, shape: &TableShape) -> Result<Fold> {
        let layout = shape.layout();
        let mut grouped = Vec::new();
        for column in &self.groups {
            let position = column.position(shape)?;
            grouped.extend((!grouped.contains(&position)).then_some(position));
        }
        let (mut inputs, mut columns) = (Vec::new(), Vec::<Field>::new());
        let position_among = |inputs: &[Option<usize>], wanted| {
            let functions = self.outputs.iter().map(|it| it.function);
            functions
                .zip(inputs.iter().copied())
                .position(|it| it == wanted)
        };
        for output in &self.outputs {
            let input = output.input(shape)?;
            if columns.iter().any(|it| it.name == output.name)
                || position_among(&inputs, (output.function, input)).is_some()
            {
                return Err(invalid(format!("`{}` is selected twice", output.name)));
            }
            if let (None, Some(input)) = (output.function, input)
                && !grouped.contains(&input)
            {
                let name = &shape.columns[input].name;
                return Err(invalid(format!(
                    "`{name}` must be in GROUP BY, or inside a function"
                )));
            }
            columns.push(Field::new(
                &output.name,
                output.result_type(input.map_or(ROW_MARK.0, |input| layout.column_type(input)))?,
            ));
            inputs.push(input);
        }
        let mut order = Vec::new();
        for (key, descends) in &self.order {
            let position = match key {
                SortKey::Named(position) => *position,
                SortKey::Repeated(it) => position_among(&inputs, (it.function, it.input(shape)?))
                    .ok_or_else(|| unsupported(ORDER_FORM))?,
            };
            order.push((position, *descends));
        }

        let shape = TableShape {
            columns,
            key: Vec::new(),
            ..shape.clone()
        };
        Ok(Fold::new(
            self.clone(),
            layout,
            grouped,
            inputs,
            order,
            shape,
        ))
    }
}
