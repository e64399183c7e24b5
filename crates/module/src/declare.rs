//! What the macros expand to. Declarations are constants rather than code, which keeps a module
//! with hundreds of tables quick to compile.

use crate::abi::{self, CallHints, CallLimits, Description, Hint, Hook, REPLY_ERROR, REPLY_OK};
pub use crate::derived::Buildable;
use crate::{Context, Result};
use worldkeep_schema::{
    Access, Call, CallDef, CallId, Codec, Field, Grid, IndexDef, IndexKind, Row, TableDef, TableId,
    TableKind, Type, Typed, Visibility,
};

/// A whole module, as [`module!`](crate::module) defines it.
pub struct Module {
    /// The path of the Rust module that holds it.
    pub name: &'static str,
    pub tables: &'static [TableDeclaration],
    pub calls: &'static [CallDeclaration],
    pub hooks: &'static [(Hook, HookFunction)],
    pub conversions: &'static [ConversionDeclaration],
    /// Each brings the value for a key up to date, of one kind of derived data.
    pub derived: &'static [fn(&Context, &[u8])],
    pub memory_mib: Option<u32>,
}

/// Fails the build of a module whose cap is out of range.
pub const fn memory_mib(mib: u32) -> Option<u32> {
    match abi::check_memory_mib(mib) {
        Ok(()) => Some(mib),
        Err(problem) => panic!("{}", problem),
    }
}

pub type HookFunction = fn(&Context) -> Result<()>;

/// A table, a call or derived data that `module!` lists.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not part of the module",
    label = "not listed",
    note = "add it to `tables`, `calls` or `derived` in `module! {{ ... }}`"
)]
pub trait Listed {
    const POSITION: u32;
}

/// `module!` gives each call that it lists a constant of its own, which hides this one.
pub trait Unlisted {
    const WORLDKEEP_REUSES_NAME: Option<bool> = None;
}

impl<C: Call> Unlisted for C {}

/// `calls` has the name and the `was` of each of a module's calls.
pub const fn reuses_name(name: &str, mut calls: &[(&str, Option<&str>)]) -> bool {
    while let [(other, was), rest @ ..] = calls {
        if let Some(was) = was
            && is_same(was, name)
            && !is_same(other, name)
        {
            return true;
        }
        calls = rest;
    }
    false
}

/// A constant cannot use `==` on strings.
const fn is_same(left: &str, right: &str) -> bool {
    let (mut left, mut right) = (left.as_bytes(), right.as_bytes());
    while let ([one, left_rest @ ..], [other, right_rest @ ..]) = (left, right)
        && *one == *other
    {
        (left, right) = (left_rest, right_rest);
    }
    left.is_empty() && right.is_empty()
}

#[diagnostic::on_unimplemented(message = "`{Self}` is not marked #[table] or #[event]")]
pub trait Declared: Row + Listed {
    const DECLARATION: TableDeclaration;
}

/// A struct marked `#[table]`.
#[diagnostic::on_unimplemented(message = "`{Self}` is not marked #[table]")]
pub trait Table: Declared {}

/// A struct marked `#[event]`.
#[diagnostic::on_unimplemented(message = "`{Self}` is not marked #[event]")]
pub trait Event: Declared {}

/// The arguments of a function marked `#[call]` or `#[job]`.
#[diagnostic::on_unimplemented(message = "`{Self}` does not come from a #[call] or a #[job]")]
pub trait Handler: Call + Listed {
    const ACCESS: Access;
    const HINTS: Option<fn() -> CallHints> = None;
    const DEADLINE_MS: Option<u32> = None;
    const WRITES_MIB: Option<u32> = None;

    /// Backtraces leave it out by this name.
    #[doc(hidden)]
    fn worldkeep_run(self, cx: &Context) -> Result<Self::Value, Self::Error>;
}

#[diagnostic::on_unimplemented(
    message = "a call cannot return `{Self}`",
    note = "return nothing, or a `Result` of types that can be sent"
)]
pub trait Returned {
    type Value: Codec + Typed;
    type Error: Codec + Typed;

    fn into_result(self) -> Result<Self::Value, Self::Error>;
}

impl Returned for () {
    type Value = ();
    type Error = String;

    fn into_result(self) -> Result<()> {
        Ok(())
    }
}

impl<T: Codec + Typed, E: Codec + Typed> Returned for Result<T, E> {
    type Value = T;
    type Error = E;

    fn into_result(self) -> Self {
        self
    }
}

pub struct TableDeclaration {
    pub name: &'static str,
    pub was: Option<&'static str>,
    pub kind: TableKind,
    pub audience: Audience,
    pub columns: fn() -> Vec<Field>,
    pub key: &'static [u16],
    pub indexes: &'static [IndexDeclaration],
    pub renamed_columns: &'static [(&'static str, &'static str)],
    pub defaults: &'static [(&'static str, EncodedDefault)],
}

pub type EncodedDefault = fn() -> Vec<u8>;

pub enum Audience {
    Private,
    Public,
    Rule(&'static str),
}

pub struct IndexDeclaration {
    pub name: &'static str,
    /// By name, since `#[cfg]` may have removed columns after `#[table]` saw them.
    pub columns: &'static [&'static str],
    pub kind: IndexKind,
    pub unique: bool,
    pub grid: Option<Grid>,
}

pub struct CallDeclaration {
    name: &'static str,
    access: Access,
    hints: Option<fn() -> CallHints>,
    deadline_ms: Option<u32>,
    writes_mib: Option<u32>,
    arguments: fn() -> Type,
    value: fn() -> Type,
    error: fn() -> Type,
    pub(crate) run: fn(&Context, &[u8], &mut Vec<u8>),
}

pub struct ConversionDeclaration {
    pub describe: fn() -> abi::Conversion,
    pub run: fn(&[u8], &mut Vec<u8>),
}

impl Module {
    pub fn describe(&self) -> Description {
        let mut description = Description::default();
        for (position, table) in (0..).zip(self.tables) {
            let definition = table.define(TableId(position));
            description.schema.tables.push(definition);
            table.add_hints(&mut description.hints);
        }
        let calls = (0..).zip(self.calls);
        description.schema.calls = calls.map(|(id, call)| call.define(CallId(id))).collect();
        let hints = self.calls.iter().filter_map(|call| call.hints);
        (description.hints).extend(hints.map(|hints| Hint::Call(hints())));
        let limits = self.calls.iter().filter_map(CallDeclaration::limits);
        description.hints.extend(limits.map(Hint::Limits));
        (description.hints).extend(self.memory_mib.map(Hint::MemoryMib));
        description.hooks = self.hooks.iter().map(|&(hook, _)| hook).collect();
        description.conversions = self.conversions.iter().map(|c| (c.describe)()).collect();
        description
    }
}

impl TableDeclaration {
    fn define(&self, id: TableId) -> TableDef {
        let columns = (self.columns)();
        let position = |name: &&str| {
            let position = columns.iter().position(|column| column.name == *name);
            position.expect("the index's constant uses the column") as u16
        };
        let indexes = self.indexes.iter().map(|index| IndexDef {
            name: index.name.into(),
            columns: index.columns.iter().map(position).collect(),
            kind: index.kind,
            unique: index.unique,
            grid: index.grid,
        });
        TableDef {
            id,
            name: self.name.into(),
            kind: self.kind,
            key: self.key.into(),
            indexes: indexes.collect(),
            gone: Vec::new(),
            columns,
            visibility: match self.audience {
                Audience::Private => Visibility::Private,
                Audience::Public => Visibility::Public,
                Audience::Rule(predicate) => Visibility::Rule(predicate.into()),
            },
        }
    }

    fn add_hints(&self, hints: &mut Vec<Hint>) {
        hints.extend(self.was.map(|name| Hint::TableWas {
            table: self.name.into(),
            name: name.into(),
        }));
        let renamed = self.renamed_columns.iter();
        hints.extend(renamed.map(|&(column, name)| Hint::ColumnWas {
            table: self.name.into(),
            column: column.into(),
            name: name.into(),
        }));
        hints.extend(self.defaults.iter().map(|&(column, value)| Hint::Default {
            table: self.name.into(),
            column: column.into(),
            value: value(),
        }));
    }
}

impl CallDeclaration {
    pub const fn of<C: Handler>() -> Self {
        if let Err(problem) = CallLimits::check(C::ACCESS, C::DEADLINE_MS, C::WRITES_MIB) {
            panic!("{}", problem);
        }
        CallDeclaration {
            name: C::NAME,
            access: C::ACCESS,
            hints: C::HINTS,
            deadline_ms: C::DEADLINE_MS,
            writes_mib: C::WRITES_MIB,
            arguments: C::ty,
            value: C::Value::ty,
            error: C::Error::ty,
            run: run_call::<C>,
        }
    }

    fn limits(&self) -> Option<CallLimits> {
        self.deadline_ms.or(self.writes_mib).map(|_| CallLimits {
            call: self.name.into(),
            deadline_ms: self.deadline_ms,
            writes_mib: self.writes_mib,
        })
    }

    fn define(&self, id: CallId) -> CallDef {
        let parameters = fields_of((self.arguments)());
        CallDef {
            access: self.access,
            ..CallDef::new(id, self.name, parameters, (self.value)(), (self.error)())
        }
    }
}

fn fields_of(ty: Type) -> Vec<Field> {
    match ty {
        Type::Struct(inner) => inner.fields,
        other => panic!("expected a struct with named fields, found {other}"),
    }
}

fn run_call<C: Handler>(cx: &Context, arguments: &[u8], reply: &mut Vec<u8>) {
    match decode::<C>(arguments).worldkeep_run(cx) {
        // Most calls return nothing, and in WebAssembly a function's entry is costly.
        Ok(value) if size_of::<C::Value>() == 0 => (REPLY_OK, value).encode(reply),
        result => write_reply(result, reply),
    }
}

#[inline(never)]
pub(crate) fn write_reply(result: Result<impl Codec, impl Codec>, reply: &mut Vec<u8>) {
    reply.push(if result.is_ok() {
        REPLY_OK
    } else {
        REPLY_ERROR
    });
    match result {
        Ok(value) => value.encode(reply),
        Err(error) => error.encode(reply),
    }
}

/// The host sends only what it has checked against the module's own description.
#[inline]
pub(crate) fn decode<T: Codec>(bytes: &[u8]) -> T {
    T::from_bytes(bytes).unwrap_or_else(|_| mistyped())
}

#[cold]
pub(crate) fn mistyped() -> ! {
    panic!("the host sent a value of another type")
}

pub fn describe_conversion<Old: Typed, New: Table>(
    function: &str,
    _: fn(Old) -> New,
) -> abi::Conversion {
    abi::Conversion {
        function: function.into(),
        table: New::TABLE.into(),
        from: fields_of(Old::ty()),
    }
}

pub fn run_conversion<Old: Codec, New: Table>(
    convert: fn(Old) -> New,
    row: &[u8],
    reply: &mut Vec<u8>,
) {
    reply.push(REPLY_OK);
    convert(decode(row)).encode(reply);
}
