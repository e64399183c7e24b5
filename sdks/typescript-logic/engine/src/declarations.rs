//! Reads the objects with which the npm package declares types, tables and calls. `src/native.ts` has their forms.

use crate::quickjs::{Thrown, Value, throw_type_error};
use crate::values::Shape;
use worldkeep_module::abi::{CallHints, CallLimits, Conversion, Description, Hint, Subject};
use worldkeep_schema::{
    Access, CallDef, CallId, Field, Grid, IndexDef, IndexKind, TableDef, TableId, TableKind, Type,
    Visibility,
};

impl Value {
    pub fn text(&self, name: &str) -> Result<String, Thrown> {
        self.field(name)?.to_text()
    }

    pub fn optional(&self, name: &str) -> Result<Option<Value>, Thrown> {
        Ok(Some(self.field(name)?).filter(|it| !it.is_undefined()))
    }

    pub fn list(&self, name: &str) -> Result<Vec<Value>, Thrown> {
        self.field(name)?.elements()
    }

    pub fn number(&self, name: &str) -> Result<u32, Thrown> {
        let wrong = || throw_type_error(&format!("`{name}` must be a whole number"));
        self.field(name)?.as_integer().ok_or_else(wrong)
    }

    fn optional_number(&self, name: &str) -> Result<Option<u32>, Thrown> {
        self.optional(name)?.map(|_| self.number(name)).transpose()
    }

    fn optional_text(&self, name: &str) -> Result<Option<String>, Thrown> {
        self.optional(name)?.map(|it| it.to_text()).transpose()
    }

    fn flag(&self, name: &str) -> Result<bool, Thrown> {
        Ok(self.field(name)?.as_boolean() == Some(true))
    }

    fn positions(&self, name: &str) -> Result<Vec<u16>, Thrown> {
        Ok(self
            .list(name)?
            .iter()
            .filter_map(Value::as_integer)
            .collect())
    }
}

pub fn read_type(declared: &Value) -> Result<Type, Thrown> {
    let inner = || read_type(&declared.field("inner")?).map(Box::new);
    Ok(match &*declared.text("kind")? {
        "bool" => Type::Bool,
        "u8" => Type::U8,
        "u16" => Type::U16,
        "u32" => Type::U32,
        "u64" => Type::U64,
        "i8" => Type::I8,
        "i16" => Type::I16,
        "i32" => Type::I32,
        "i64" => Type::I64,
        "f32" => Type::F32,
        "f64" => Type::F64,
        "string" => Type::String,
        "bytes" => Type::Bytes,
        "timestamp" => Type::Timestamp,
        "duration" => Type::Duration,
        "identity" => Type::Identity,
        "option" => Type::Option(inner()?),
        "list" => Type::List(inner()?),
        "array" => Type::Array(inner()?, declared.number("length")? as usize),
        "struct" => Type::structure(declared.text("name")?, read_fields(declared)?),
        "enum" => Type::enumeration(declared.text("name")?, read_fields(declared)?),
        other => return Err(throw_type_error(&format!("`{other}` is no kind of type"))),
    })
}

/// Those of a struct or an enum.
fn read_fields(declared: &Value) -> Result<Vec<Field>, Thrown> {
    let read_field = |pair: &Value| {
        let (name, declared) = (pair.at(0)?.to_text()?, pair.at(1)?);
        let mut field = Field::new(name, read_type(&declared)?);
        field.was = declared.optional_text("formerName")?;
        if let Some(default) = declared.optional("defaultValue")? {
            (Shape::of(&field.ty).write(&default, field.default.insert(Vec::new())))
                .map_err(|it| it.throw(&format!("the default of {}", field.name)))?;
        }
        Ok(field)
    };
    declared.list("fields")?.iter().map(read_field).collect()
}

/// All of it but the hooks. Its hints are in the order of a Rust module's.
pub fn describe(game: &Value) -> Result<Description, Thrown> {
    let (mut description, mut limits) = (Description::default(), Vec::new());
    let Description {
        schema,
        hints,
        conversions,
        ..
    } = &mut description;
    for (position, table) in (0..).zip(game.list("tables")?) {
        schema
            .tables
            .push(read_table(&table, TableId(position), hints)?);
    }
    for (position, call) in (0..).zip(game.list("calls")?) {
        let definition = read_call(&call, CallId(position))?;
        hints.extend(read_call_hints(&call, &definition)?);
        limits.extend(read_limits(&call, &definition)?);
        schema.calls.push(definition);
    }
    hints.extend(limits);
    hints.extend(game.optional_number("memoryMib")?.map(Hint::MemoryMib));
    for conversion in game.list("conversions")? {
        conversions.push(Conversion {
            function: conversion.text("name")?,
            table: conversion.field("table")?.text("name")?,
            from: read_fields(&conversion.field("from")?)?,
        });
    }
    Ok(description)
}

fn read_table(declared: &Value, id: TableId, hints: &mut Vec<Hint>) -> Result<TableDef, Thrown> {
    let (name, columns) = (
        declared.text("name")?,
        read_fields(&declared.field("row")?)?,
    );
    hints.extend(declared.optional_text("was")?.map(|was| Hint::TableWas {
        table: name.clone(),
        name: was,
    }));
    hints.extend(columns.iter().filter_map(|column| {
        Some(Hint::ColumnWas {
            table: name.clone(),
            column: column.name.clone(),
            name: column.was.clone()?,
        })
    }));
    hints.extend(columns.iter().filter_map(|column| {
        Some(Hint::Default {
            table: name.clone(),
            column: column.name.clone(),
            value: column.default.clone()?,
        })
    }));
    let read_grid = |grid: Value| {
        let size = grid.field("size")?.as_float().unwrap_or(f64::NAN);
        Ok(Grid::new(
            grid.number("axes")?.try_into().unwrap_or(0),
            size,
        ))
    };
    let read_index = |index: &Value| {
        Ok(IndexDef {
            name: index.text("name")?,
            columns: index.positions("columns")?,
            kind: if index.flag("ordered")? {
                IndexKind::Ordered
            } else {
                IndexKind::Hash
            },
            unique: index.flag("unique")?,
            grid: index.optional("grid")?.map(read_grid).transpose()?,
        })
    };
    Ok(TableDef {
        id,
        name,
        kind: if declared.flag("isEvent")? {
            TableKind::Events
        } else {
            TableKind::Rows
        },
        columns,
        key: declared.positions("key")?,
        indexes: Result::from_iter(declared.list("indexes")?.iter().map(read_index))?,
        visibility: match declared.optional_text("rule")? {
            Some(rule) => Visibility::Rule(rule),
            None if declared.flag("public")? => Visibility::Public,
            None => Visibility::Private,
        },
        gone: Vec::new(),
    })
}

fn read_call(declared: &Value, id: CallId) -> Result<CallDef, Thrown> {
    let (name, parameters) = (
        declared.text("name")?,
        read_fields(&declared.field("takes")?)?,
    );
    let (value, error) = (declared.field("returns")?, declared.field("error")?);
    Ok(CallDef {
        access: match &*declared.text("access")? {
            "anyone" => Access::Anyone,
            "admin" => Access::Admin,
            "timer" => Access::Timer,
            other => return Err(throw_type_error(&format!("`{other}` is no kind of access"))),
        },
        ..CallDef::new(
            id,
            &name,
            parameters,
            read_type(&value)?,
            read_type(&error)?,
        )
    })
}

fn read_call_hints(declared: &Value, call: &CallDef) -> Result<Option<Hint>, Thrown> {
    let parameters = || call.parameters.iter();
    let hints = CallHints {
        call: String::new(),
        was: declared.optional_text("was")?,
        renamed: Vec::from_iter(
            parameters().filter_map(|it| Some((it.name.clone(), it.was.clone()?))),
        ),
        defaults: Vec::from_iter(
            parameters().filter_map(|it| Some((it.name.clone(), it.default.clone()?))),
        ),
        job: declared
            .optional("job")?
            .map(|it| read_subject(&it))
            .transpose()?,
    };
    let call = call.name.clone();
    Ok((hints != CallHints::default()).then_some(Hint::Call(CallHints { call, ..hints })))
}

fn read_limits(declared: &Value, call: &CallDef) -> Result<Option<Hint>, Thrown> {
    let limits = CallLimits {
        call: call.name.clone(),
        deadline_ms: declared.optional_number("deadlineMs")?,
        writes_mib: declared.optional_number("writesMib")?,
    };
    Ok((limits.deadline_ms.or(limits.writes_mib)).map(|_| Hint::Limits(limits)))
}

/// A table knows its position only once the game has listed it.
pub fn read_subject(declared: &Value) -> Result<Subject, Thrown> {
    Ok(Subject {
        table: declared.field("table")?.number("position")?,
        index: declared.number("index")?,
    })
}
