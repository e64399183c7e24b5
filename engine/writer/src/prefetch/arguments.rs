//! Learns which parts of each call's arguments it uses as keys, and in which tables. A call that
//! uses none costs nothing here.

use crate::inputs::Call;
use worldkeep_schema::{Codec, Reader, TableId, Type};
use worldkeep_state::{Prefetcher, Transaction, World};

/// A call is studied once in this many runs.
const RUNS_PER_LESSON: u8 = 64;
/// Of longer arguments, only this many values are looked at.
const VALUES_MAX: usize = 32;
const KEYS_MAX: usize = 8;

/// By call id.
#[derive(Default)]
pub(super) struct KeyArguments(Vec<KeyUse>);

#[derive(Clone, Default)]
pub(super) struct KeyUse {
    runs_until_lesson: u8,
    keys: Vec<(Path, TableId)>,
}

/// A hash of the fields and variants that lead to a value. All of a list's elements share one.
#[derive(Clone, Copy, Default, PartialEq)]
struct Path(u32);

impl Path {
    #[inline]
    fn to(self, part: u32) -> Path {
        Path((self.0 ^ !part).wrapping_mul(0x9e37_79b1).rotate_left(13))
    }
}

impl KeyArguments {
    #[inline]
    pub(super) fn learn(&mut self, call: &Call<'_>, transaction: &Transaction<'_>) -> &KeyUse {
        let position = call.id.0 as usize;
        if position >= self.0.len() {
            self.0.resize(position + 1, KeyUse::default());
        }
        let key_use = &mut self.0[position];
        if key_use.runs_until_lesson == 0 {
            key_use.study(call, transaction);
        }
        key_use.runs_until_lesson -= 1;
        key_use
    }

    #[inline]
    pub(super) fn want_rows<'w>(
        &self,
        world: &'w World,
        call: &Call<'_>,
        out: &mut Prefetcher<'w>,
    ) {
        let key_use = self.0.get(call.id.0 as usize);
        if let Some(KeyUse { keys, .. }) = key_use.filter(|key_use| !key_use.keys.is_empty()) {
            for_each_value(world, call, |path, value| {
                let tables = keys.iter().filter(|key| key.0 == path);
                for table in tables.filter_map(|key| world.table(key.1)) {
                    out.want_key(table, value);
                }
            });
        }
    }
}

impl KeyUse {
    #[inline]
    pub(super) fn names_rows_of(&self, table: TableId) -> bool {
        self.keys.iter().any(|key| key.1 == table)
    }

    /// What it knows of a variant or an option that this run lacks, it keeps.
    #[cold]
    fn study(&mut self, call: &Call<'_>, transaction: &Transaction<'_>) {
        let world = transaction.world();
        self.runs_until_lesson = RUNS_PER_LESSON;
        for_each_value(world, call, |path, _| self.keys.retain(|key| key.0 != path));
        for_each_value(world, call, |path, value| {
            for &(read, hash) in transaction.found().unhinted_reads() {
                let (key, table) = ((path, read.table), world.table(read.table));
                // By the hash, since the call may have deleted the row.
                let is_named = table.is_some_and(|table| table.hash(value) == hash);
                if is_named && self.keys.len() < KEYS_MAX && !self.keys.contains(&key) {
                    self.keys.push(key);
                }
            }
        });
    }
}

/// Shows each scalar and each struct. It stops at bytes that it cannot read, since the arguments
/// may not have been checked yet.
#[inline]
fn for_each_value(world: &World, call: &Call<'_>, visit: impl FnMut(Path, &[u8])) {
    let mut walk = Walk {
        reader: Reader::new(call.arguments),
        values_left: VALUES_MAX,
        visit,
    };
    let parameters = world.call(call.id).map(|call| &call.parameters[..]);
    let mut parameters = parameters.unwrap_or_default().iter().zip(0..);
    parameters.try_for_each(|(field, part)| walk.value(&field.ty, Path::default().to(part)));
}

struct Walk<'a, Visit> {
    reader: Reader<'a>,
    values_left: usize,
    visit: Visit,
}

impl<Visit: FnMut(Path, &[u8])> Walk<'_, Visit> {
    fn value(&mut self, ty: &Type, path: Path) -> Option<()> {
        self.values_left = self.values_left.checked_sub(1)?;
        let start = self.reader.rest();
        match ty {
            Type::Option(inner) | Type::List(inner) => {
                // An option is encoded as a list of one element or none.
                let length = self.reader.length().ok()?;
                return (0..length).try_for_each(|_| self.value(inner, path));
            }
            Type::Enum(variants) => {
                let variant = u32::decode(&mut self.reader).ok()?;
                return self.value(&variants.fields.get(variant as usize)?.ty, path.to(variant));
            }
            Type::Struct(inner) => match &inner.fields[..] {
                [only] => return self.value(&only.ty, path),
                fields => (fields.iter().zip(0..))
                    .try_for_each(|(field, part)| self.value(&field.ty, path.to(part)))?,
            },
            Type::Array(element, length) => {
                (0..*length as u32).try_for_each(|part| self.value(element, path.to(part)))?;
            }
            // Checking that it is UTF-8 would take as long as the caller likes.
            Type::String => _ = self.reader.bytes().ok()?,
            _ => ty.skip(&mut self.reader).ok()?,
        }
        (self.visit)(path, &start[..start.len() - self.reader.rest().len()]);
        Some(())
    }
}
