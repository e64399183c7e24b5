//! A short way to write tables and rows.

use worldkeep_schema::{
    Field, Grid, IndexDef, IndexKind, Schema, TableDef, TableId, TableKind, Type, Value, Visibility,
};

/// A row's values, each converted from its Rust type.
#[macro_export]
macro_rules! row {
    ($($value:expr),*) => { vec![$(worldkeep_schema::Value::from($value)),*] };
}

pub struct Table(pub TableDef);

/// Public, and keyed by its first column.
pub fn table(name: &str, columns: &[(&str, Type)]) -> Table {
    let field = |(name, ty): &(&str, Type)| Field::new(*name, ty.clone());
    Table(TableDef {
        id: TableId(0),
        name: name.to_owned(),
        kind: TableKind::Rows,
        columns: columns.iter().map(field).collect(),
        key: vec![0],
        indexes: Vec::new(),
        visibility: Visibility::Public,
        gone: Vec::new(),
    })
}

/// Every column is a `u32`.
pub fn numbers(name: &str, columns: &str) -> Table {
    let columns: Vec<_> = columns.split(' ').map(|name| (name, Type::U32)).collect();
    table(name, &columns)
}

impl Table {
    pub fn hashed(self, columns: &str) -> Table {
        self.indexed(columns, IndexKind::Hash)
    }

    pub fn ordered(self, columns: &str) -> Table {
        self.indexed(columns, IndexKind::Ordered)
    }

    /// The last of the columns are the axes.
    pub fn grid(self, columns: &str, axes: u8, size: f64) -> Table {
        let mut table = self.hashed(columns);
        table.0.indexes.last_mut().unwrap().grid = Some(Grid::new(axes, size));
        table
    }

    pub fn rule(mut self, predicate: &str) -> Table {
        self.0.visibility = Visibility::Rule(predicate.to_owned());
        self
    }

    pub fn private(mut self) -> Table {
        self.0.visibility = Visibility::Private;
        self
    }

    pub fn events(mut self) -> Table {
        (self.0.kind, self.0.key) = (TableKind::Events, Vec::new());
        self
    }

    fn indexed(mut self, columns: &str, kind: IndexKind) -> Table {
        let position = |name| self.0.column_named(name).unwrap() as u16;
        self.0.indexes.push(IndexDef {
            name: format!("by_{}", self.0.indexes.len()),
            columns: columns.split(' ').map(position).collect(),
            kind,
            unique: false,
            grid: None,
        });
        self
    }
}

/// Numbers the tables in order.
pub fn schema(tables: impl IntoIterator<Item = Table>) -> Schema {
    let numbered = (0..).map(TableId).zip(tables);
    let schema = Schema {
        tables: numbered.map(|(id, t)| TableDef { id, ..t.0 }).collect(),
        calls: Vec::new(),
    };
    schema.validate().unwrap();
    schema
}

pub fn encode(table: &TableDef, values: &[Value]) -> Vec<u8> {
    assert_eq!(values.len(), table.columns.len());
    let mut row = Vec::new();
    for (column, value) in table.columns.iter().zip(values) {
        value.write(&column.ty, &mut row).unwrap();
    }
    row
}

/// A small game with every kind of view.
pub fn game() -> Schema {
    const MINE: &str = "(SELECT character FROM player WHERE identity = :viewer)";
    const MY_GUILD: &str = "(SELECT c.guild FROM character c JOIN player p \
        ON c.id = p.character WHERE p.identity = :viewer)";
    let guild = ("guild", Type::Option(Box::new(Type::U32)));
    schema([
        table(
            "player",
            &[("identity", Type::Identity), ("character", Type::U32)],
        )
        .private(),
        table(
            "character",
            &[("id", Type::U32), guild, ("gold", Type::U32)],
        )
        .hashed("guild")
        .rule(&format!("id IN {MINE} OR guild IN {MY_GUILD}")),
        (numbers("item", "id owner kind")
            .hashed("owner")
            .hashed("kind"))
        .rule(&format!("owner IN {MINE}")),
        numbers("avatar", "id cell_x cell_y hp").hashed("cell_x cell_y"),
        numbers("monster", "id cell_x cell_y hp").hashed("cell_x cell_y"),
        numbers("score", "id points").ordered("points"),
        numbers("resource", "id kind"),
        numbers("location", "entity chunk").ordered("chunk"),
        (numbers("chat", "guild line").events()).rule(&format!("guild IN {MY_GUILD}")),
    ])
}
