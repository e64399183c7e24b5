//! The same rows in SQLite, which answers each query from scratch. It shares no code with the views.

use super::generate::{Select, fields_of};
use crate::tables::encode;
use rusqlite::types::Value as Sql;
use rusqlite::{Connection, params_from_iter};
use std::collections::BTreeMap;
use worldkeep_protocol::Query;
use worldkeep_schema::{
    Codec, Field, Principal, Schema, TableDef, TableId, TableKind, Value, Visibility,
};

pub struct Sqlite {
    connection: Connection,
    /// By table and row id. SQLite would lose the sign of a zero, so it returns only the ids.
    rows: BTreeMap<(TableId, i64), Vec<Value>>,
    last_id: i64,
}

pub fn to_sql(value: &Value) -> Sql {
    match value {
        Value::Option(value) => value.as_deref().map_or(Sql::Null, to_sql),
        Value::Bool(flag) => Sql::Integer((*flag).into()),
        Value::Float(float) => Sql::Real(*float),
        Value::String(text) => Sql::Text(text.clone()),
        Value::Identity(identity) => Sql::Blob(identity.0.to_vec()),
        integer => Sql::Integer(integer.as_integer().unwrap() as i64),
    }
}

fn flatten(value: &Value, column: &Field) -> Vec<Sql> {
    match value {
        Value::Option(Some(value)) => flatten(value, column),
        Value::Struct(fields) => fields.iter().map(to_sql).collect(),
        _ => vec![to_sql(value); fields_of(&column.ty).len().max(1)],
    }
}

impl Select {
    pub fn query(&self) -> Query {
        let name = |column: &usize| format!("t.c{column}");
        let columns = (self.columns.as_ref()).map_or("t.*".into(), |columns| {
            columns.iter().map(name).collect::<Vec<_>>().join(", ")
        });
        let body = self.body.replace('{', "t").replace('}', "");
        let columns = if self.is_count { "COUNT(*)" } else { &columns };
        Query {
            text: format!("SELECT {columns} {body}{}", self.ending(&self.order)),
            parameters: self.parameters.clone(),
            list: self.list,
        }
    }

    /// A player reads each table through its rule. Ties go by the key, as the manual says.
    fn sql(&self, schema: &Schema, admin: bool) -> String {
        let mut body = self.body.clone();
        for table in &schema.tables {
            let visible = match &table.visibility {
                Visibility::Rule(rule) if !admin => {
                    let rule = rule.split(" REVEALING ").next().unwrap();
                    format!("(SELECT * FROM {} WHERE {rule})", table.name)
                }
                _ => table.name.clone(),
            };
            body = body.replace(&format!("{{{}}}", table.id), &visible);
        }
        // Each field is a column there.
        let body = body.replace(".f_", "_f_");
        let descending = self.order.last().is_some_and(|sort| sort.1);
        let key = schema.table(self.table).unwrap().key.iter();
        let order = self
            .order
            .iter()
            .copied()
            .chain(key.map(|&c| (c.into(), descending)));
        format!(
            "SELECT DISTINCT t.id {body}{}",
            self.ending(&order.collect::<Vec<_>>())
        )
    }

    fn ending(&self, order: &[(usize, bool)]) -> String {
        let sort = |&(column, descending): &(usize, bool)| {
            format!("t.c{column}{}", if descending { " DESC" } else { "" })
        };
        let order: Vec<_> = order.iter().map(sort).collect();
        let order = (!order.is_empty()).then(|| format!(" ORDER BY {}", order.join(", ")));
        let limit = self.limit.map(|limit| format!(" LIMIT {limit}"));
        order.into_iter().chain(limit).collect()
    }
}

impl Sqlite {
    pub fn new(schema: &Schema) -> Sqlite {
        let connection = Connection::open_in_memory().unwrap();
        connection.set_prepared_statement_cache_capacity(64);
        connection
            .execute_batch("PRAGMA case_sensitive_like = ON")
            .unwrap();
        let names = |column: &Field| match fields_of(&column.ty) {
            [] => vec![column.name.clone()],
            fields => fields
                .iter()
                .map(|it| format!("{}_{}", column.name, it.name))
                .collect(),
        };
        for table in &schema.tables {
            let columns: Vec<_> = table.columns.iter().flat_map(names).collect();
            let create = format!(
                "CREATE TABLE {} (id INTEGER PRIMARY KEY, {})",
                table.name,
                columns.join(", ")
            );
            connection.execute(&create, []).unwrap();
        }
        Sqlite {
            connection,
            rows: BTreeMap::new(),
            last_id: 0,
        }
    }

    pub fn rows_of(&self, table: TableId) -> Vec<(i64, Vec<Value>)> {
        let rows = self.rows.range((table, 0)..(table, i64::MAX));
        rows.map(|((_, id), row)| (*id, row.clone())).collect()
    }

    /// Replaces any row with the same key.
    pub fn put(&mut self, table: &TableDef, row: Vec<Value>) {
        let key = |row: &[Value]| {
            table
                .key
                .iter()
                .map(|&c| to_sql(&row[usize::from(c)]))
                .collect::<Vec<_>>()
        };
        for (id, other) in self.rows_of(table.id) {
            if table.kind == TableKind::Rows && key(&other) == key(&row) {
                self.delete(table, id);
            }
        }
        self.insert(table, row);
    }

    /// For a row with a new key.
    pub fn insert(&mut self, table: &TableDef, row: Vec<Value>) {
        self.last_id += 1;
        let flat = Vec::from_iter(
            row.iter()
                .zip(&table.columns)
                .flat_map(|(it, column)| flatten(it, column)),
        );
        let insert = format!(
            "INSERT INTO {} VALUES (?{})",
            table.name,
            ", ?".repeat(flat.len())
        );
        let values = std::iter::once(Sql::Integer(self.last_id)).chain(flat);
        (self.connection.prepare_cached(&insert).unwrap())
            .execute(params_from_iter(values))
            .unwrap();
        self.rows.insert((table.id, self.last_id), row);
    }

    pub fn delete(&mut self, table: &TableDef, id: i64) {
        let delete = format!("DELETE FROM {} WHERE id = ?", table.name);
        (self.connection.prepare_cached(&delete).unwrap())
            .execute([id])
            .unwrap();
        self.rows.remove(&(table.id, id));
    }

    pub fn forget_events(&mut self, schema: &Schema) {
        for table in schema.tables.iter().filter(|t| t.kind == TableKind::Events) {
            (self.rows_of(table.id).iter()).for_each(|(id, _)| self.delete(table, *id));
        }
    }

    /// Each row's id, which grows with each write, and its chosen columns.
    pub fn answer(
        &self,
        schema: &Schema,
        select: &Select,
        principal: Principal,
    ) -> Vec<(i64, Vec<u8>)> {
        let mut statement = (self
            .connection
            .prepare_cached(&select.sql(schema, principal.admin)))
        .unwrap();
        let connection = [("viewer".to_owned(), Value::Identity(principal.identity))];
        for (name, value) in select.parameters.iter().chain(&connection) {
            if let Some(index) = statement.parameter_index(&format!(":{name}")).unwrap() {
                statement.raw_bind_parameter(index, to_sql(value)).unwrap();
            }
        }
        let table = schema.table(select.table).unwrap();
        let is_chosen = |n: &usize| {
            table.key.contains(&(*n as u16))
                || select.list.is_some() && select.order.iter().any(|it| it.0 == *n)
                || select.columns.as_ref().is_none_or(|c| c.contains(n))
        };
        let chosen: Vec<usize> = (0..table.columns.len()).filter(is_chosen).collect();
        let narrow = TableDef {
            columns: chosen.iter().map(|&n| table.columns[n].clone()).collect(),
            ..table.clone()
        };
        let with_row = |id: i64| {
            let row = &self.rows[&(table.id, id)];
            (
                id,
                encode(
                    &narrow,
                    &chosen.iter().map(|&n| row[n].clone()).collect::<Vec<_>>(),
                ),
            )
        };
        let ids = statement.raw_query().mapped(|row| row.get(0));
        match select.is_count {
            true => vec![(0, (ids.count() as u64).to_bytes())],
            false => ids.map(|id| with_row(id.unwrap())).collect(),
        }
    }
}
