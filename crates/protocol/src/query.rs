//! Queries and their answers.

use worldkeep_schema::{
    Codec, Field, Offset, Reader, RowLayout, TableDef, TableId, TableKind, Typed, Value,
};

/// Chosen by the client.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct QueryId(pub u32);

impl QueryId {
    /// The name of its shape, if it is a [list](Query::list).
    pub fn list_name(self) -> String {
        format!("list {}", self.0)
    }
}

/// A list's shape has this id, plus its number.
pub const FIRST_LIST_SHAPE: u16 = 1 << 15;

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Query {
    pub text: String,
    /// Named without the colon.
    pub parameters: Vec<(String, Value)>,
    /// Set for a [list](Query::list). The client numbers its lists, as low as it can, since equal
    /// lists with equal numbers share their work at a node.
    pub list: Option<u16>,
}

impl Query {
    pub fn new(text: impl Into<String>) -> Self {
        Query {
            text: text.into(),
            parameters: Vec::new(),
            list: None,
        }
    }

    /// A subscription that keeps its own rows, with its own columns and order, apart from the tables.
    pub fn list(text: impl Into<String>) -> Self {
        Query {
            list: Some(0),
            ..Query::new(text)
        }
    }

    /// Gives a value to `:name`.
    #[must_use]
    pub fn bind(mut self, name: impl Into<String>, value: impl Into<Value>) -> Self {
        self.parameters.push((name.into(), value.into()));
        self
    }

    /// Gives `:name` an enum, a struct, or a list of them. Their variants and fields go by name.
    #[must_use]
    pub fn bind_typed<T: Codec + Typed>(self, name: impl Into<String>, value: &T) -> Self {
        let (ty, bytes) = (T::ty(), value.to_bytes());
        let value = Value::read(&ty, &mut Reader::new(&bytes)).expect("a value of its own type");
        self.bind(name, value.with_names(&ty))
    }
}

impl From<&str> for Query {
    fn from(text: &str) -> Self {
        Query::new(text)
    }
}

/// Takes effect whole or not at all.
#[derive(Clone, Debug, Default, Codec, PartialEq)]
pub struct QueryChange {
    /// Applied first. An id that is not in use is ignored.
    pub drop: Vec<QueryId>,
    /// An id that is in use is replaced.
    pub set: Vec<(QueryId, Query)>,
}

#[derive(Clone, Debug, Codec, Eq, PartialEq, thiserror::Error)]
#[error("{reason}")]
pub struct QueryError {
    /// The subscription at fault, if it is one of them.
    pub query: Option<QueryId>,
    pub kind: QueryErrorKind,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum QueryErrorKind {
    /// Bad syntax, or an unknown name, or a wrong or missing parameter.
    Invalid,
    /// Valid SQL outside the supported subset.
    Unsupported,
    /// It would scan, hold or return too much.
    TooLarge,
}

/// How a table's rows, keys and patches are encoded for this client: the columns that its queries
/// chose, in the table's order.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct TableShape {
    pub table: TableId,
    #[codec(attributes_first)]
    pub name: String,
    pub kind: TableKind,
    pub columns: Vec<Field>,
    /// Positions in `columns`, ascending.
    pub key: Vec<u16>,
    /// Those of [`TableDef::gone`], and the names of the columns that were not chosen.
    #[codec(attribute = 1)]
    pub gone: Vec<String>,
    /// A list's: positions in `columns`, and whether each descends.
    #[codec(attribute = 2)]
    pub order: Vec<(u16, bool)>,
    /// The name of a list's table, so that a list which moves to another starts afresh.
    #[codec(attribute = 3)]
    pub source: String,
    /// How many of the first names in `gone` are of columns that were not chosen.
    #[codec(attribute = 4)]
    pub unselected: u16,
}

impl TableShape {
    /// With all of the table's columns.
    pub fn whole(table: &TableDef) -> Self {
        TableShape {
            table: table.id,
            name: table.name.clone(),
            kind: table.kind,
            columns: table.columns.clone(),
            key: table.key.clone(),
            gone: table.gone.clone(),
            order: Vec::new(),
            source: String::new(),
            unselected: 0,
        }
    }

    /// Whether a cache keeps its rows on going from one to the other. A publish that adds or drops a
    /// column which was not chosen changes `gone`, and no row.
    pub fn is_same_as(&self, other: &TableShape) -> bool {
        let gone = other.gone.clone();
        TableShape {
            gone,
            unselected: other.unselected,
            ..self.clone()
        } == *other
    }

    /// The names in `gone` that count inside a column too.
    pub fn gone_fields(&self) -> &[String] {
        (self.gone.get(self.unselected.into()..)).unwrap_or_default()
    }

    pub fn layout(&self) -> RowLayout {
        RowLayout::new(&self.columns, &self.key)
    }
}

/// A one-off query's result.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Rows {
    pub offset: Offset,
    pub shape: TableShape,
    pub count: u64,
    /// The rows back to back, in the query's order if it has one.
    pub rows: Vec<u8>,
}
