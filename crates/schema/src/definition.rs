//! What a module declares: its tables and its calls.

use crate::{CallId, Codec, Crossing, Field, Grid, Offset, Recode, RowLayout, TableId, Type};

#[derive(Clone, Debug, Default, Codec, Eq, PartialEq)]
pub struct Schema {
    pub tables: Vec<TableDef>,
    pub calls: Vec<CallDef>,
}

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct TableDef {
    pub id: TableId,
    #[codec(attributes_first)]
    pub name: String,
    pub kind: TableKind,
    pub columns: Vec<Field>,
    /// Positions in `columns`, ascending. Empty exactly for events.
    pub key: Vec<u16>,
    pub indexes: Vec<IndexDef>,
    pub visibility: Visibility,
    /// The names of columns and fields, at any depth, that publishes have taken away. A client that
    /// still has one must not fill it in with its default. It also holds the
    /// marks of [`TableDef::was_converted`].
    #[codec(attribute = 1)]
    pub gone: Vec<String>,
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum TableKind {
    Rows,
    /// Delivered with their transaction, and never stored.
    Events,
}

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct IndexDef {
    #[codec(attributes_first)]
    pub name: String,
    /// Positions in the table's columns.
    pub columns: Vec<u16>,
    pub kind: IndexKind,
    pub unique: bool,
    /// If set, its last columns count only by their cells.
    #[codec(attribute = 1)]
    pub grid: Option<Grid>,
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum IndexKind {
    /// Finds rows by all of its columns.
    Hash,
    /// Also finds them by a prefix or a range, in order.
    Ordered,
}

/// Who may read a table's rows. Administrators always may.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub enum Visibility {
    Private,
    Public,
    /// Those for whom this SQL predicate on the row is true, as `:viewer`.
    Rule(String),
}

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct CallDef {
    pub id: CallId,
    #[codec(attributes_first)]
    pub name: String,
    pub parameters: Vec<Field>,
    pub value: Type,
    pub error: Type,
    pub access: Access,
    /// As [`TableDef::gone`], for parameters and the fields of results.
    #[codec(attribute = 1)]
    pub gone: Vec<String>,
    /// Its earlier signatures, newest first. A request under one of their ids still runs, and has its
    /// result in those types.
    #[codec(attribute = 2)]
    pub former: Vec<CallDef>,
    /// Its name in an earlier release.
    #[codec(attribute = 3)]
    pub was: Option<String>,
}

/// Who may make a call. Timers may make any.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum Access {
    Anyone,
    Admin,
    Timer,
}

impl Schema {
    pub fn table(&self, id: TableId) -> Option<&TableDef> {
        self.tables.iter().find(|table| table.id == id)
    }

    pub fn table_named(&self, name: &str) -> Option<&TableDef> {
        self.tables.iter().find(|table| table.name == name)
    }

    pub fn call(&self, id: CallId) -> Option<&CallDef> {
        self.calls.iter().find(|call| call.id == id)
    }

    pub fn call_named(&self, name: &str) -> Option<&CallDef> {
        self.calls.iter().find(|call| call.name == name)
    }

    /// The call that a client of this or an earlier release means by the name.
    pub fn call_known_as(&self, name: &str) -> Option<&CallDef> {
        let renamed = || (self.calls.iter()).find(|call| call.was.as_deref() == Some(name));
        self.call_named(name).or_else(renamed)
    }

    /// A call and its former version with this id. `None` if the id is no former version's.
    pub fn current_and_former(&self, id: CallId) -> Option<(&CallDef, &CallDef)> {
        (self.calls.iter())
            .find_map(|call| Some((call, call.former.iter().find(|it| it.id == id)?)))
    }

    /// A module's schema as a world or a client has it: see [`Field::rust_type`].
    pub fn without_rust_types(&self) -> Schema {
        let clear = |field: &mut Field| field.rust_type = None;
        let mut schema = self.clone();
        let mut fields = Vec::from_iter(schema.tables.iter_mut().flat_map(|it| &mut it.columns));
        for call in &mut schema.calls {
            call.value.change_fields(clear);
            call.error.change_fields(clear);
            fields.extend(&mut call.parameters);
        }
        for field in fields {
            clear(field);
            field.ty.change_fields(clear);
        }
        schema
    }

    /// The part that a player may know: no private tables, rules, indexes or reserved calls.
    pub fn for_players(&self) -> Schema {
        let tables = self
            .tables
            .iter()
            .filter(|t| t.visibility != Visibility::Private);
        let calls = self
            .calls
            .iter()
            .filter(|call| call.access == Access::Anyone);
        Schema {
            tables: tables.map(TableDef::for_players).collect(),
            calls: calls.cloned().collect(),
        }
    }
}

impl TableDef {
    pub fn column_named(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    pub fn layout(&self) -> RowLayout {
        RowLayout::new(&self.columns, &self.key).with_cells_of(&self.indexes)
    }

    /// The index that is its grid. It has one at most.
    pub fn grid_index(&self) -> Option<&IndexDef> {
        self.indexes.iter().find(|index| index.grid.is_some())
    }

    pub fn row_type(&self) -> Type {
        Type::structure("", self.columns.clone())
    }

    fn for_players(&self) -> TableDef {
        let mut table = self.clone();
        table.indexes.clear();
        if let Visibility::Rule(predicate) = &mut table.visibility {
            predicate.clear();
        }
        table
    }
}

impl CallDef {
    /// One that anyone may make.
    pub fn new(id: CallId, name: &str, parameters: Vec<Field>, value: Type, error: Type) -> Self {
        CallDef {
            id,
            name: name.into(),
            parameters,
            value,
            error,
            access: Access::Anyone,
            gone: Vec::new(),
            former: Vec::new(),
            was: None,
        }
    }

    /// This signature, and then the former ones.
    pub fn versions(&self) -> impl Iterator<Item = &CallDef> + Clone {
        std::iter::once(self).chain(&self.former)
    }

    /// For a former signature: an offset up to which it was the current one. Release 0.4.0 noted none.
    pub fn current_until(&self) -> Option<Offset> {
        let offset = self.gone.iter().find_map(|it| it.strip_prefix("until:"))?;
        offset.parse().ok().map(Offset)
    }

    #[must_use]
    pub fn with_current_until(mut self, offset: Option<Offset>) -> Self {
        self.gone.extend(offset.map(|it| format!("until:{}", it.0)));
        self
    }

    /// How a caller with other types sends its arguments, and reads the value and the error.
    pub fn recodes_for(
        &self,
        [arguments, value, error]: &[Type; 3],
    ) -> Result<[Recode; 3], String> {
        Ok([
            Crossing::Sending(&self.gone).recode(arguments, &self.arguments_type())?,
            Crossing::Reading(&self.gone).recode(&self.value, value)?,
            Crossing::Reading(&self.gone).recode(&self.error, error)?,
        ])
    }

    /// How its arguments become those of another version of the call.
    pub fn sending_to(&self, other: &CallDef) -> Option<Recode> {
        (Crossing::Sending(&other.gone).recode(&self.arguments_type(), &other.arguments_type()))
            .ok()
    }

    /// The types of the arguments, the value and the error.
    pub fn signature(&self) -> [Type; 3] {
        [
            self.arguments_type(),
            self.value.clone(),
            self.error.clone(),
        ]
    }

    pub fn arguments_type(&self) -> Type {
        Type::structure("", self.parameters.clone())
    }
}
