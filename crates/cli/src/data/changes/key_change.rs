//! What a publish did to a table's key.

use std::collections::HashSet;

use anyhow::{Context, Result};
use worldkeep_logic::migration::{Retype, as_matched, former_columns};
use worldkeep_logic::{Compiler, Logic, WasmCompiler};
use worldkeep_schema::{Field, RowLayout, TableDef, Type};
use worldkeep_state::{Module, Published, World};

/// Says what a publish did to the key of a table, given as it was and as it is.
pub type KeyChanges<'a> = dyn FnMut(&TableDef, &TableDef) -> Result<Option<KeyChange>> + 'a;

/// One publish of the log.
pub struct LoggedPublish<'a> {
    /// As the publish left it.
    world: &'a World,
    published: &'a Published,
    /// The module that it replaced, and the new one.
    modules: [&'a Module; 2],
    compiled: Option<[Box<dyn Logic>; 2]>,
}

impl<'a> LoggedPublish<'a> {
    pub fn new(world: &'a World, published: &'a Published, modules: [&'a Module; 2]) -> Self {
        Self {
            world,
            published,
            modules,
            compiled: None,
        }
    }

    /// `None` if the key is of other columns now, or of types that only the module's code can give.
    pub fn key_change(
        &mut self,
        old: &TableDef,
        new: &TableDef,
        old_rows: &[&[u8]],
    ) -> Result<Option<KeyChange>> {
        if old.key.len() != new.key.len() {
            return Ok(None);
        }
        let (old_key, mut new_key) = (key_columns(old), key_columns(new));
        let mut kept = self.published.kept_columns.iter();
        let kept = kept.find_map(|(id, names)| (*id == new.id).then_some(names));
        let is_kept = |column: &Field| kept.is_some_and(|names| names.contains(&column.name));
        let is_rewritten = self.published.rewritten.contains(&new.id);
        let is_copied = !is_rewritten || new_key.iter().all(is_kept);
        let places: Option<Vec<usize>> = if !is_rewritten {
            Some((0..new_key.len()).collect())
        } else if is_copied {
            let place = |column: &Field| old_key.iter().position(|it| it.name == column.name);
            new_key.iter().map(place).collect()
        } else {
            // Only the modules and the ledger of names say which columns and fields were renamed.
            let world = self.world;
            let [running, module] = self.compiled()?.each_ref().map(|it| it.description());
            let module = &as_matched(world, running, module);
            new_key = key_columns(module.schema.table_named(&new.name).unwrap_or(new));
            let former = former_columns((running, old), (module, new));
            let place = |&column: &u16| {
                let former = former.as_ref()?[usize::from(column)]?;
                old.key.iter().position(|&it| usize::from(it) == former)
            };
            new.key.iter().map(place).collect()
        };
        let Some(mut change) = places.and_then(|it| KeyChange::new(&old_key, &new_key, it)) else {
            return Ok(None);
        };
        if !is_copied {
            let [_, module] = self.compiled()?;
            let find = || change.find_moved(&mut **module, old, new, old_rows);
            change.moved = with_stack_for_modules(find)?;
        }
        Ok(Some(change))
    }

    /// This can take seconds.
    fn compiled(&mut self) -> Result<&mut [Box<dyn Logic>; 2]> {
        if self.compiled.is_none() {
            let [running, module] = self.modules.map(compile);
            self.compiled = Some([running?, module?]);
        }
        Ok(self.compiled.as_mut().expect("they were just compiled"))
    }
}

fn compile(module: &Module) -> Result<Box<dyn Logic>> {
    with_stack_for_modules(|| Ok(WasmCompiler::new()?.compile_in_force(module.bytes())?))
        .context("cannot read a published module's renames")
}

fn with_stack_for_modules<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(WasmCompiler::THREAD_STACK_BYTES);
        let working = thread.spawn_scoped(scope, work)?;
        working.join().expect("a module's faults are errors")
    })
}

/// How a table's key is written after a publish.
pub struct KeyChange {
    old: RowLayout,
    /// For each column of the new key, what became of its values, and its place in the old key.
    new: Vec<(Retype, usize)>,
    /// The old keys of the rows to which a conversion gave other values there.
    moved: HashSet<Vec<u8>>,
}

impl KeyChange {
    /// `places` has that of each new column in the old key.
    fn new(old_key: &[Field], new_key: &[Field], places: Vec<usize>) -> Option<Self> {
        let retype = |(column, place): (&Field, usize)| {
            Some((Retype::between(&old_key[place].ty, &column.ty)?, place))
        };
        Some(KeyChange {
            old: RowLayout::new(old_key, &[]),
            new: new_key
                .iter()
                .zip(places)
                .map(retype)
                .collect::<Option<_>>()?,
            moved: HashSet::new(),
        })
    }

    /// As far as the two definitions show it, which is not what a conversion did to the values.
    pub fn by_names(old: &TableDef, new: &TableDef) -> Option<Self> {
        let place = |column: &Field| {
            let same = old.column_named(&column.name);
            // A `was` stays in the source, and renames only once.
            let is_fresh = same.is_none_or(|it| old.columns[it].was != column.was);
            let was = column.was.as_ref().filter(|_| is_fresh);
            let undone =
                || (old.columns.iter()).position(|it| it.was.as_ref() == Some(&column.name));
            let former = (was.and_then(|it| old.column_named(it)).or(same)).or_else(undone)?;
            old.key.iter().position(|&it| usize::from(it) == former)
        };
        let (old_key, new_key) = (key_columns(old), key_columns(new));
        let places = new_key.iter().map(place).collect::<Option<_>>()?;
        (old_key.len() == new_key.len()).then(|| KeyChange::new(&old_key, &new_key, places))?
    }

    /// `None` if the row has another key now, or the new types have no such value.
    pub fn apply(&self, old_key: &[u8]) -> Option<Vec<u8>> {
        if self.moved.contains(old_key) {
            return None;
        }
        let mut key = Vec::new();
        for (retype, place) in &self.new {
            let value = self.old.column(old_key, *place);
            retype.apply(value, &mut key).ok()?;
        }
        Some(key)
    }

    /// The log does not say which conversion ran, so a row stays only if each that could have run keeps its key.
    fn find_moved(
        &self,
        module: &mut dyn Logic,
        old: &TableDef,
        new: &TableDef,
        old_rows: &[&[u8]],
    ) -> Result<HashSet<Vec<u8>>> {
        let conversions = (0..).zip(&module.description().conversions);
        let able = conversions.filter(|(_, it)| {
            it.table == new.name && Type::structure("", it.from.clone()).reads(&old.row_type())
        });
        let (old_layout, new_layout) = (old.layout(), new.layout());
        let mut moved = HashSet::new();
        for conversion in Vec::from_iter(able.map(|(position, _)| position)) {
            for old_row in old_rows {
                let (mut old_key, mut row) = (Vec::new(), Vec::new());
                old_layout.write_key(old_row, &mut old_key);
                let stays = module.convert(conversion, old_row, &mut row).is_ok()
                    && new_layout.check(&row).is_ok()
                    && (self.apply(&old_key)).is_some_and(|key| new_layout.has_key(&row, &key));
                if !stays {
                    moved.insert(old_key);
                }
            }
        }
        Ok(moved)
    }
}

pub fn key_columns(table: &TableDef) -> Vec<Field> {
    let columns = table.key.iter();
    (columns.map(|&column| table.columns[usize::from(column)].clone())).collect()
}
