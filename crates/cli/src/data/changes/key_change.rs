//! What a publish did to a table's key.

use anyhow::{Context, Result};
use worldkeep_logic::migration::{Retype, former_columns};
use worldkeep_logic::{Compiler, Description, WasmCompiler};
use worldkeep_schema::{Field, RowLayout, TableDef};
use worldkeep_state::{Module, Published};

/// One publish of the log.
pub struct Publish<'a> {
    published: &'a Published,
    /// The module that it replaced, and the new one.
    modules: [&'a Module; 2],
    descriptions: Option<[Description; 2]>,
}

impl<'a> Publish<'a> {
    pub fn new(published: &'a Published, modules: [&'a Module; 2]) -> Self {
        Self {
            published,
            modules,
            descriptions: None,
        }
    }

    /// `None` if the key is of other columns now, or of types that only the module's code can give.
    pub fn key_change(&mut self, old: &TableDef, new: &TableDef) -> Result<Option<KeyChange>> {
        if old.key.len() != new.key.len() {
            return Ok(None);
        }
        let (old_key, new_key) = (key_columns(old), key_columns(new));
        let mut kept = self.published.kept_columns.iter();
        let kept = kept.find_map(|(id, names)| (*id == new.id).then_some(names));
        let is_kept = |column: &Field| kept.is_some_and(|names| names.contains(&column.name));
        let places: Option<Vec<usize>> = if !self.published.rewritten.contains(&new.id) {
            Some((0..new_key.len()).collect())
        } else if new_key.iter().all(is_kept) {
            let place = |column: &Field| old_key.iter().position(|it| it.name == column.name);
            new_key.iter().map(place).collect()
        } else {
            // Only the modules say which columns were renamed.
            let [running, module] = self.descriptions()?;
            let former = former_columns((running, old), (module, new));
            let place = |&column: &u16| {
                let former = former.as_ref()?[usize::from(column)]?;
                old.key.iter().position(|&it| usize::from(it) == former)
            };
            new.key.iter().map(place).collect()
        };
        let retype = |(column, place): (&Field, usize)| {
            Some((Retype::between(&old_key[place].ty, &column.ty)?, place))
        };
        let new = places.and_then(|places| new_key.iter().zip(places).map(retype).collect());
        let old = RowLayout::new(&old_key, &[]);
        Ok(new.map(|new| KeyChange { old, new }))
    }

    /// This can take seconds, since the modules must be compiled.
    fn descriptions(&mut self) -> Result<&[Description; 2]> {
        if self.descriptions.is_none() {
            let [running, module] = self.modules.map(describe);
            self.descriptions = Some([running?, module?]);
        }
        Ok(self.descriptions.as_ref().expect("they were just read"))
    }
}

fn describe(module: &Module) -> Result<Description> {
    let read = || -> Result<Description> {
        let logic = WasmCompiler::new()?.compile_in_force(module.bytes())?;
        Ok(logic.description().clone())
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(WasmCompiler::THREAD_STACK_BYTES);
        let reading = thread.spawn_scoped(scope, read)?;
        reading.join().expect("compiling does not panic")
    })
    .context("cannot read a published module's renames")
}

/// How a table's key is written after a publish.
pub struct KeyChange {
    old: RowLayout,
    /// For each column of the new key, what became of its values, and its place in the old key.
    new: Vec<(Retype, usize)>,
}

impl KeyChange {
    /// `None` if the new types have no such value.
    pub fn apply(&self, old_key: &[u8]) -> Option<Vec<u8>> {
        let mut key = Vec::new();
        for (retype, place) in &self.new {
            let value = self.old.column(old_key, *place);
            retype.apply(value, &mut key).ok()?;
        }
        Some(key)
    }
}

pub fn key_columns(table: &TableDef) -> Vec<Field> {
    let columns = table.key.iter();
    (columns.map(|&column| table.columns[usize::from(column)].clone())).collect()
}
