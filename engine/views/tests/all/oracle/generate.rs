//! Random schemas, rows, queries and rules. Values come from small sets, so that they often meet.

use crate::stage::identity;
use fastrand::Rng;
use worldkeep_protocol::FIRST_LIST_SHAPE;
use worldkeep_schema::{
    Field, IndexDef, IndexKind, Schema, TableDef, TableId, TableKind, Type, Value, Visibility,
};

const STRINGS: [&str; 6] = ["", "a", "ab", "b", "long prefix one", "long prefix two"];
const PATTERNS: [&str; 14] = [
    "",
    "%",
    "a",
    "a%",
    "a%%",
    "ab%",
    "long prefix%",
    "%b",
    "_",
    "a_",
    "%o_e",
    "l%i%t_o",
    "_%_",
    "!a%",
];
const FLOATS: [f64; 8] = [-1.5, -0.0, 0.0, 0.5, 1.0, 2.0, 2.5, 4.0];

/// Each table is written `{id}`, for the reader to replace.
#[derive(Clone, Debug, Default)]
pub struct Select {
    pub table: TableId,
    pub columns: Option<Vec<usize>>,
    /// From `FROM` to the end of `WHERE`. The selected table is `t`.
    pub body: String,
    /// Columns, and whether each is descending.
    pub order: Vec<(usize, bool)>,
    pub limit: Option<usize>,
    pub parameters: Vec<(String, Value)>,
    pub list: Option<u16>,
    pub is_count: bool,
}

/// Seeds from here on also draw structs, patterns, comparisons of rows, lists and counts. Lower ones
/// that once found a bug must go on drawing the same.
pub const FIRST_RICH_SEED: u64 = 1_000_000_000;
/// These seeds, plain or rich, give most tables a rule with `c2 <> :viewer`.
pub const EXCLUDING_SEEDS: std::ops::Range<u64> = 250_000_000..500_000_000;
const BESIDE_EXCLUSION: [&str; 6] = [
    "",
    "",
    " AND c1 > 0",
    " AND c1 IN (1, 2, 3)",
    " OR c1 = 1",
    " REVEALING c0",
];

pub fn is_excluding(seed: u64) -> bool {
    EXCLUDING_SEEDS.contains(&(seed % FIRST_RICH_SEED))
}

pub fn is_rich(schema: &Schema) -> bool {
    schema.tables[0]
        .columns
        .iter()
        .any(|it| !fields_of(&it.ty).is_empty())
}

pub fn fields_of(ty: &Type) -> &[Field] {
    match ty {
        Type::Option(inner) => fields_of(inner),
        Type::Struct(inner) => &inner.fields,
        _ => &[],
    }
}

impl Select {
    pub fn shape(&self) -> TableId {
        self.list
            .map_or(self.table, |it| TableId(FIRST_LIST_SHAPE + it))
    }

    /// May make it the list with this number, and that a count.
    pub fn vary(&mut self, rng: &mut Rng, schema: &Schema, number: u16) {
        let table = schema.table(self.table).unwrap();
        if is_rich(schema) && table.kind == TableKind::Rows {
            self.list = (self.list.is_some() || rng.u8(..3) > 0).then_some(number);
            self.is_count |= self.list.is_some()
                && self.order.is_empty()
                && !self.body.contains(" t JOIN")
                && rng.bool();
            if self.list.is_some() && rng.bool() {
                self.columns = Some(vec![rng.usize(..table.columns.len())]);
            }
        }
    }

    pub fn whole(table: &TableDef) -> Select {
        Select {
            table: table.id,
            body: format!("FROM {{{}}} t", table.id),
            ..Select::default()
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Class {
    Number,
    Text,
    Flag,
    Identity,
}

struct Generator<'a> {
    rng: Rng,
    schema: &'a Schema,
    /// `None` in a rule, which has none.
    parameters: Option<Vec<(String, Value)>>,
    subqueries_left: usize,
    /// Whether an odd number of `NOT`s stands above.
    negated: bool,
}

/// An alias with its table.
type Source<'a> = (String, &'a TableDef);

fn pick<'t, T>(rng: &mut Rng, items: &'t [T]) -> &'t T {
    &items[rng.usize(..items.len())]
}

fn class(ty: &Type) -> Class {
    match ty {
        Type::Option(inner) => class(inner),
        Type::String => Class::Text,
        Type::Bool => Class::Flag,
        Type::Identity => Class::Identity,
        _ => Class::Number,
    }
}

fn is_float(ty: &Type) -> bool {
    ty.contains(&|ty| matches!(ty, Type::F32 | Type::F64))
}

pub fn value(rng: &mut Rng, ty: &Type) -> Value {
    match ty {
        Type::Option(inner) => {
            Value::Option((rng.u8(..4) > 0).then(|| Box::new(value(rng, inner))))
        }
        Type::String => (*pick(rng, &STRINGS)).into(),
        Type::Bool => rng.bool().into(),
        Type::Struct(inner) => {
            Value::Struct(inner.fields.iter().map(|it| value(rng, &it.ty)).collect())
        }
        Type::Identity => identity(rng.u32(..4)).into(),
        Type::F32 | Type::F64 => (*pick(rng, &FLOATS)).into(),
        Type::I8 | Type::I32 | Type::I64 => rng.i8(-2..5).into(),
        _ if rng.u8(..20) == 0 => 255u8.into(),
        _ => rng.u8(..7).into(),
    }
}

fn some_columns(rng: &mut Rng, table: &TableDef, count_max: usize) -> Vec<u16> {
    let mut columns: Vec<u16> = (0..table.columns.len() as u16).collect();
    columns.retain(|&it| fields_of(&table.columns[usize::from(it)].ty).is_empty());
    rng.shuffle(&mut columns);
    columns.truncate(rng.usize(1..=count_max));
    columns
}

pub fn schema(rng: &mut Rng) -> Schema {
    schema_for(rng, 0)
}

pub fn schema_for(rng: &mut Rng, seed: u64) -> Schema {
    let mut schema = Schema::default();
    for id in 0..rng.u16(2..=4) {
        let is_events = id > 1 && rng.bool();
        let table = schema.tables.push_mut(table(rng, id, is_events));
        if seed >= FIRST_RICH_SEED {
            enrich(rng, table);
        }
        if is_excluding(seed) {
            table.columns[2].ty = match rng.u8(..4) {
                0 => Type::Option(Box::new(Type::Identity)),
                _ => Type::Identity,
            };
        }
    }
    (0..schema.tables.len()).for_each(|table| redefine(rng, &mut schema, table, true));
    for table in schema.tables.iter_mut().filter(|_| is_excluding(seed)) {
        if let Some(more) = BESIDE_EXCLUSION.get(rng.usize(..8)) {
            table.visibility = Visibility::Rule(format!("c2 <> :viewer{more}"));
        }
    }
    schema
}

fn table(rng: &mut Rng, id: u16, is_events: bool) -> TableDef {
    use Type::*;
    let column = |n| {
        let types = [
            U8, U16, U32, U64, I8, I32, I64, F32, F64, String, Bool, Identity,
        ];
        let ty = pick(rng, &types[..if n < 2 { 7 } else { 12 }]).clone();
        let optional = n > 0 && rng.u8(..4) == 0;
        Field::new(
            format!("c{n}"),
            if optional { Option(Box::new(ty)) } else { ty },
        )
    };
    let mut columns: Vec<_> = (0..5).map(column).collect();
    columns.truncate(rng.usize(3..=5));
    TableDef {
        id: TableId(id),
        name: format!("t{id}"),
        kind: if is_events {
            TableKind::Events
        } else {
            TableKind::Rows
        },
        key: match is_events {
            true => Vec::new(),
            false => pick(rng, &[&[0][..], &[1], &[0, 1], &[0, 1]]).to_vec(),
        },
        columns,
        indexes: Vec::new(),
        visibility: Visibility::Public,
        gone: Vec::new(),
    }
}

fn enrich(rng: &mut Rng, table: &mut TableDef) {
    let mut maybe = |ty| {
        if rng.u8(..3) == 0 {
            Type::Option(Box::new(ty))
        } else {
            ty
        }
    };
    let fields = [Type::String, Type::F32, Type::I32, Type::Identity]
        .into_iter()
        .enumerate();
    let fields = Vec::from_iter(fields.map(|(n, ty)| Field::new(format!("f_{n}"), maybe(ty))));
    for ty in [Type::String, Type::structure("Parts", fields)] {
        table
            .columns
            .push(Field::new(format!("c{}", table.columns.len()), maybe(ty)));
    }
}

/// Gives a table new indexes, and perhaps a new rule. Only an empty table can get unique ones.
pub fn redefine(rng: &mut Rng, schema: &mut Schema, position: usize, is_empty: bool) {
    let table = &schema.tables[position];
    let count = if table.key.is_empty() {
        0
    } else {
        rng.usize(..=5)
    };
    let index = |n| {
        let columns = some_columns(rng, table, if n < 2 { 1 } else { 3 });
        let has_float = columns
            .iter()
            .any(|&c| is_float(&table.columns[usize::from(c)].ty));
        IndexDef {
            name: format!("i{n}"),
            kind: if has_float || rng.bool() {
                IndexKind::Ordered
            } else {
                IndexKind::Hash
            },
            unique: is_empty && rng.u8(..12) == 0,
            columns,
            grid: None,
        }
    };
    let indexes = (0..count).map(index).collect();
    let visibility = match rng.u8(..8) {
        0 if position > 0 && is_empty => Visibility::Private,
        0..3 if table.visibility != Visibility::Private => {
            let mut generator = Generator::new(rng, schema, None);
            let rule = generator.predicate(&[(table.name.clone(), table)], 1);
            Visibility::Rule(rule.replace('{', "t").replace('}', ""))
        }
        _ => table.visibility.clone(),
    };
    let table = &mut schema.tables[position];
    (table.indexes, table.visibility) = (indexes, visibility);
}

/// `columns` gives the choice of columns for a table.
pub fn select(
    rng: &mut Rng,
    schema: &Schema,
    columns: impl Fn(&TableDef) -> Option<Vec<usize>>,
) -> Select {
    let mut generator = Generator::new(rng, schema, Some(Vec::new()));
    let table = generator.table(true);
    let (body, _) = generator.body("t", table);
    let mut select = Select {
        table: table.id,
        columns: columns(table),
        body,
        parameters: generator.parameters.unwrap(),
        ..Select::default()
    };
    if table.kind == TableKind::Rows && rng.u8(..3) == 0 {
        let ordered = table
            .indexes
            .iter()
            .filter(|i| i.kind == IndexKind::Ordered);
        let columns = match rng.choice(ordered.collect::<Vec<_>>()) {
            Some(index) if rng.u8(..4) > 0 => {
                index.columns[rng.usize(..2).min(index.columns.len() - 1)..].to_vec()
            }
            _ => some_columns(rng, table, 2),
        };
        let descending = rng.bool();
        let sort = |column: u16| (column.into(), descending != (rng.u8(..6) == 0));
        select.order = columns.into_iter().map(sort).collect();
        select.limit = (rng.u8(..8) > 0).then(|| rng.usize(..7));
    }
    select
}

impl<'a> Generator<'a> {
    fn new(rng: &mut Rng, schema: &'a Schema, parameters: Option<Vec<(String, Value)>>) -> Self {
        Generator {
            rng: rng.fork(),
            schema,
            parameters,
            subqueries_left: 2,
            negated: false,
        }
    }

    fn table(&mut self, events_too: bool) -> &'a TableDef {
        let usable = self.schema.tables.iter().filter(|table| {
            (events_too || table.kind == TableKind::Rows)
                && (self.parameters.is_none() || table.visibility != Visibility::Private)
        });
        self.rng.choice(usable.collect::<Vec<_>>()).unwrap()
    }

    fn body(&mut self, alias: &str, table: &'a TableDef) -> (String, Vec<Source<'a>>) {
        let mut sources = vec![(alias.to_owned(), table)];
        let mut text = format!("FROM {{{}}} {alias}", table.id);
        let mut conditions = Vec::new();
        for n in 0..*pick(&mut self.rng, &[0, 0, 0, 1, 1, 2]) {
            let joined = (format!("{alias}{n}"), self.table(false));
            let other = pick(&mut self.rng, &sources).clone();
            let on = self.join(&joined, &other);
            text += &format!(" JOIN {{{}}} {} ON {on}", joined.1.id, joined.0);
            if self.rng.u8(..3) == 0 {
                let pin = |key| format!("{}.c{key} = {}", joined.0, self.rng.u8(..5));
                conditions.extend(joined.1.key.iter().map(pin));
            }
            sources.push(joined);
        }
        for _ in 0..*pick(&mut self.rng, &[0, 1, 1, 1, 2]) {
            let depth = self.rng.usize(..3);
            conditions.push(self.predicate(&sources, depth));
        }
        if !conditions.is_empty() {
            text += &format!(" WHERE {}", conditions.join(" AND "));
        }
        (text, sources)
    }

    fn join(&mut self, joined: &Source, other: &Source) -> String {
        let mut pair = || {
            let left = self.column(other, Some(Class::Number)).unwrap().0;
            (left, self.column(joined, Some(Class::Number)).unwrap().0)
        };
        let ((left, right), (left_too, right_too)) = (pair(), pair());
        let window = |near, far| format!("{near} BETWEEN {far} - 1 AND {far} + 1");
        match self.rng.u8(..8) {
            0 => format!(
                "{} AND {}",
                window(left, right),
                window(left_too, right_too)
            ),
            1 => format!("{left} = {right} AND {left_too} = {right_too}"),
            2 => format!("{left} {} {right}", self.comparison()),
            _ => format!("{left} = {right}"),
        }
    }

    /// Favours the columns that lead an index.
    fn column(
        &mut self,
        (alias, table): &Source,
        wanted: Option<Class>,
    ) -> Option<(String, Class)> {
        let leading = table
            .indexes
            .iter()
            .map(|index| &index.columns[0])
            .chain(&table.key);
        let positions = leading
            .map(|&n| usize::from(n))
            .chain(0..table.columns.len());
        let columns = positions.flat_map(|n| match fields_of(&table.columns[n].ty) {
            [] => vec![(format!("{alias}.c{n}"), class(&table.columns[n].ty))],
            fields => (fields
                .iter()
                .map(|it| (format!("{alias}.c{n}.{}", it.name), class(&it.ty))))
            .collect(),
        });
        let fitting: Vec<_> = columns
            .filter(|(_, c)| wanted.is_none_or(|w| w == *c))
            .collect();
        self.rng.choice(fitting)
    }

    fn comparison(&mut self) -> &'static str {
        pick::<&str>(&mut self.rng, &["=", "=", "=", "<>", "<", "<=", ">", ">="])
    }

    fn predicate(&mut self, sources: &[Source], depth: usize) -> String {
        let Some(deeper) = depth.checked_sub(1) else {
            return self.atom(sources);
        };
        let choice = self.rng.u8(..6);
        self.negated ^= choice == 0;
        let left = self.predicate(sources, deeper);
        self.negated ^= choice == 0;
        match choice {
            0 => format!("NOT ({left})"),
            1 => format!("({left} AND {})", self.predicate(sources, deeper)),
            2 | 3 => format!("({left} OR {})", self.predicate(sources, deeper)),
            _ => left,
        }
    }

    fn atom(&mut self, sources: &[Source]) -> String {
        let source = pick(&mut self.rng, sources);
        let (column, class) = self.column(source, None).unwrap();
        let not = *pick(&mut self.rng, &["", "", "", "NOT "]);
        match self.rng.u8(..if is_rich(self.schema) { 20 } else { 14 }) {
            14..17 if let Some((text, _)) = self.column(source, Some(Class::Text)) => {
                let mut part = |all: &[&str]| {
                    let part = *pick(&mut self.rng, all);
                    self.literal_or_parameter(format!("'{part}'"), part.into())
                };
                let (whole, start) = (part(&PATTERNS), part(&STRINGS));
                let pattern = self.rng.choice([whole, format!("{start} || '%'")]).unwrap();
                format!(
                    "{text} {not}LIKE {pattern}{}",
                    pick(&mut self.rng, &["", " ESCAPE '!'"])
                )
            }
            17.. => self.comparison_of_rows(source, sources),
            0 => format!("{column} IS {not}NULL"),
            1 | 2 => format!(
                "{column} {not}BETWEEN {} AND {}",
                self.constant(class),
                self.constant(class)
            ),
            3 | 4 => {
                let items: Vec<_> = (0..self.rng.u8(..5))
                    .map(|_| self.operand(sources, class))
                    .collect();
                format!("{column} {not}IN ({})", items.join(", "))
            }
            5..8 if self.subqueries_left > 0 => self.subquery(source, (column, class), not),
            8 if class == Class::Flag => format!("{not}{column}"),
            9 => format!(
                "{} {} {column}",
                self.operand(sources, class),
                self.comparison()
            ),
            _ => format!(
                "{column} {} {}",
                self.comparison(),
                self.operand(sources, class)
            ),
        }
    }

    /// Mostly as for the next page, with the key last.
    fn comparison_of_rows(&mut self, source: &Source, sources: &[Source]) -> String {
        let mut columns =
            Vec::from_iter((0..self.rng.u8(1..3)).filter_map(|_| self.column(source, None)));
        columns.push((
            format!("{}.c{}", source.0, source.1.key.first().unwrap_or(&0)),
            Class::Number,
        ));
        let [one, other] = [(); 2].map(|()| {
            Vec::from_iter(columns.iter().map(|it| self.operand(sources, it.1))).join(", ")
        });
        let row = Vec::from_iter(columns.into_iter().map(|it| it.0)).join(", ");
        match self.rng.u8(..8) {
            0 => format!("({row}) BETWEEN ({one}) AND ({other})"),
            1 => format!("({row}) IN (({one}), ({other}))"),
            _ => format!("({row}) {} ({one})", self.comparison()),
        }
    }

    fn subquery(&mut self, outer: &Source, (column, class): (String, Class), not: &str) -> String {
        self.subqueries_left -= 1;
        let (alias, table) = (format!("s{}_", self.subqueries_left), self.table(false));
        let (negated_above, exists) = (self.negated, self.rng.u8(..3) == 0);
        let may_correlate = exists && negated_above != not.is_empty();
        self.negated = false;
        let (mut body, inner) = self.body(&alias, table);
        self.negated = negated_above;
        if may_correlate && self.rng.u8(..4) > 0 {
            let word = if body.contains(" WHERE ") {
                "AND"
            } else {
                "WHERE"
            };
            body += &format!(" {word} {}", self.join(&inner[0], outer));
        }
        match self.column(&inner[0], Some(class)) {
            Some((output, _)) if !exists => format!("{column} {not}IN (SELECT {output} {body})"),
            _ => format!("{not}EXISTS (SELECT 1 {body})"),
        }
    }

    fn operand(&mut self, sources: &[Source], class: Class) -> String {
        let source = pick(&mut self.rng, sources);
        match self.column(source, Some(class)) {
            Some((column, _)) if self.rng.u8(..6) == 0 => column,
            _ => self.constant(class),
        }
    }

    fn constant(&mut self, class: Class) -> String {
        let (literal, value): (String, Value) = match (class, self.rng.u8(..20)) {
            (_, 0) => ("NULL".into(), Value::NONE),
            (Class::Identity, 1..14) => return ":viewer".into(),
            (Class::Identity, n) => {
                let identity = identity(u32::from(n) % 4);
                (format!("X'{identity}'"), identity.into())
            }
            (Class::Flag, n) => ((n % 2 == 0).to_string(), (n % 2 == 0).into()),
            (Class::Text, _) => {
                let text = *pick(&mut self.rng, &STRINGS);
                (format!("'{text}'"), text.into())
            }
            (Class::Number, 1 | 2) => {
                let operator = pick(&mut self.rng, &["+", "-", "*", "/"]);
                return format!(
                    "({} {operator} {})",
                    self.constant(class),
                    self.constant(class)
                );
            }
            (Class::Number, 3..6) => {
                let float = *pick(&mut self.rng, &FLOATS);
                (format!("{float:?}"), float.into())
            }
            (Class::Number, n) => {
                let integer = if n == 6 {
                    *pick(&mut self.rng, &[-300, 255, 256, 70_000])
                } else {
                    self.rng.i32(-2..8)
                };
                (integer.to_string(), integer.into())
            }
        };
        self.literal_or_parameter(literal, value)
    }

    fn literal_or_parameter(&mut self, literal: String, value: Value) -> String {
        match &mut self.parameters {
            Some(parameters) if self.rng.bool() => {
                parameters.push((format!("p{}", parameters.len()), value));
                format!(":p{}", parameters.len() - 1)
            }
            _ => literal,
        }
    }
}
