//! Reads a table whose columns are not those of its row type. `docs/internals/protocol.md` has the rules.

use crate::Reason;
use std::cell::Cell;
use worldkeep_protocol::TableShape;
use worldkeep_schema::{
    Crossing, DecodeError, Field, KeyRecodes, Reader, Recode, RecodeError, RowLayout, Source,
    check_reused_names, counterpart, former_orders, gone_inside,
};

pub(super) struct Mapping {
    table: String,
    layout: RowLayout,
    /// A [`Recode::Struct`].
    row: Recode,
    /// For each of the shape's columns: its field, and the way back if that gives the world's bytes.
    columns: Vec<Option<(usize, Option<Recode>)>>,
    /// A one-off query needs none.
    keys: Option<KeyRecodes>,
    /// Whether there can be rows that the row type's key cannot tell apart.
    checks_keys: bool,
    scratch: Cell<Vec<u8>>,
}

impl Mapping {
    /// `None` if a row type with these fields reads the shape's bytes as they are.
    pub fn new(
        shape: &TableShape,
        fields: &[Field],
        key: Option<&[u16]>,
    ) -> Result<Option<Self>, Reason> {
        let is_key_same = key.is_none_or(|key| shape.key == key);
        if is_key_same && fields == shape.columns {
            return Ok(None);
        }
        let keys = key.map(|key| {
            KeyRecodes::new(
                (&shape.columns, &shape.key),
                (fields, key),
                shape.gone_fields(),
            )
            .map_err(|problem| format!("the key of `{}` {problem}", shape.name))
        });
        let keys = keys.transpose().map_err(Reason::Incompatible)?;
        let mut columns = Vec::from_iter(shape.columns.iter().map(|_| None));
        let (mut sources, mut is_same) = (Vec::new(), is_key_same && fields.len() == columns.len());
        for (at, field) in fields.iter().enumerate() {
            let source = find_source(shape, field, fields).map_err(Reason::Incompatible)?;
            if let Source::Old(column, recode) = &source {
                let back = Crossing::Sending(&[]).recode(&field.ty, &shape.columns[*column].ty);
                columns[*column] = Some((at, back.ok().filter(|_| !recode.is_lossy())));
            }
            is_same &= matches!(source, Source::Old(column, Recode::Copy(_)) if column == at);
            sources.push(source);
        }
        check_reused_names(&shape.columns, fields)
            .map_err(|problem| Reason::Incompatible(format!("`{}`: {problem}", shape.name)))?;
        let row = Recode::Struct {
            old: shape.columns.clone(),
            new: sources,
        };
        Ok((!is_same).then(|| Mapping {
            table: shape.name.clone(),
            layout: shape.layout(),
            checks_keys: keys.as_ref().is_some_and(|it| it.to_client.is_lossy()),
            row,
            columns,
            keys,
            scratch: Cell::default(),
        }))
    }

    /// Whether a row gives back the world's bytes of each column that it has.
    pub fn is_exact(&self) -> bool {
        (self.columns.iter().flatten()).all(|(_, back)| back.is_some())
    }

    pub fn read_row<R>(
        &self,
        reader: &mut Reader<'_>,
        decode: impl FnOnce(&[u8]) -> Result<R, DecodeError>,
    ) -> Result<R, Reason> {
        if let Some(keys) = self.keys.as_ref().filter(|_| self.checks_keys) {
            let mut worlds = Vec::new();
            (self.layout).write_key(self.layout.read_row(&mut reader.clone())?, &mut worlds);
            let own = keys.to_client.convert(&worlds);
            if own.and_then(|own| keys.to_world.convert(&own)) != Ok(worlds) {
                return Err(does_not_fit(
                    &self.table,
                    "the row type cannot hold its whole key",
                ));
            }
        }
        self.read(&self.row, reader, decode)
    }

    /// `None` if it has a variant that `R` lacks.
    pub fn read_event<R>(
        &self,
        reader: &mut Reader<'_>,
        decode: impl FnOnce(&[u8]) -> Result<R, DecodeError>,
    ) -> Result<Option<R>, Reason> {
        self.read_if_known(&self.row, reader, decode)
    }

    pub fn convert_row(&self, row: &[u8]) -> Result<Vec<u8>, Reason> {
        self.row
            .convert(row)
            .map_err(|it| does_not_fit(&self.table, it))
    }

    pub fn read_key<K>(
        &self,
        reader: &mut Reader<'_>,
        decode: impl FnOnce(&[u8]) -> Result<K, DecodeError>,
    ) -> Result<K, Reason> {
        let keys = self.keys.as_ref().expect("a cached table has a key");
        self.read(&keys.to_client, reader, decode)
    }

    /// `set` gets the number and the new value of each field that changes.
    pub fn patch(
        &self,
        reader: &mut Reader<'_>,
        mut set: impl FnMut(usize, &[u8]) -> Result<(), DecodeError>,
    ) -> Result<bool, Reason> {
        let mask = self.layout.read_mask(reader)?;
        let mut touched = false;
        for column in (0..self.columns.len()).filter(|&column| mask.contains(column)) {
            if let (Some((field, _)), Recode::Struct { new, .. }) =
                (&self.columns[column], &self.row)
                && let Source::Old(_, recode) = &new[*field]
            {
                self.read(recode, reader, |own: &[u8]| set(*field, own))?;
                touched = true;
            } else {
                self.layout.column_type(column).skip(reader)?;
            }
        }
        Ok(touched)
    }

    /// A column as the world encodes it, given the row's field with each number.
    pub fn worlds_value<'a>(
        &self,
        column: usize,
        own_value: impl Fn(usize) -> &'a [u8],
    ) -> Option<Vec<u8>> {
        let (field, back) = self.columns[column].as_ref()?;
        let value = back.as_ref().map(|back| back.convert(own_value(*field)));
        Some(value?.expect("it was converted from that type"))
    }

    #[inline]
    fn read<T>(
        &self,
        recode: &Recode,
        reader: &mut Reader<'_>,
        decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<T, Reason> {
        let unknown = || {
            does_not_fit(
                &self.table,
                "its variant is new, and the enum has no #[unknown] one",
            )
        };
        (self.read_if_known(recode, reader, decode)?).ok_or_else(unknown)
    }

    #[inline]
    fn read_if_known<T>(
        &self,
        recode: &Recode,
        reader: &mut Reader<'_>,
        decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, Reason> {
        let mut own = self.scratch.take();
        own.clear();
        let value = match recode.apply(reader, &mut own) {
            Ok(()) => decode(&own)
                .map(Some)
                .map_err(|it| does_not_fit(&self.table, it)),
            Err(RecodeError::Malformed(error)) => Err(error.into()),
            Err(RecodeError::UnknownVariant(_)) => Ok(None),
            Err(error) => Err(does_not_fit(&self.table, error)),
        };
        self.scratch.set(own);
        value
    }
}

/// `own` gives the row type's [marks](worldkeep_schema::Orders).
pub(super) fn check_orders(
    shape: &TableShape,
    own: impl FnOnce() -> Vec<String>,
) -> Result<(), Reason> {
    let former = former_orders(&shape.gone);
    if former.is_empty() || own().iter().all(|it| !former.contains(&it)) {
        return Ok(());
    }
    let problem = format!("unnamed fields in `{}` have changed places", shape.name);
    Err(Reason::Incompatible(problem))
}

fn find_source(shape: &TableShape, field: &Field, fields: &[Field]) -> Result<Source, String> {
    let (table, Field { name, ty, .. }) = (&shape.name, field);
    // Another column may have the former name of one that was left out.
    let unselected = &shape.gone[..shape.gone.len() - shape.gone_fields().len()];
    let is_unselected = unselected.contains(name);
    let Some(at) = counterpart(field, fields, &shape.columns).filter(|_| !is_unselected) else {
        let is_needed = field.is_among(unselected) || field.is_gone(shape.gone_fields());
        let default = field.stand_in().filter(|_| !is_needed);
        let missing =
            || format!("`{table}` has no column `{name}`, or the queries do not select it");
        return default.map(Source::Constant).ok_or_else(missing);
    };
    let worlds = &shape.columns[at].ty;
    let gone = gone_inside(shape.gone_fields(), &shape.columns[at].name);
    match Crossing::Reading(&gone).recode(worlds, ty) {
        Ok(recode) => Ok(Source::Old(at, recode)),
        Err(problem) => Err(format!(
            "`{table}.{name}` is {worlds:#}, not {ty:#}: {problem}"
        )),
    }
}

/// For bytes that are valid in the world's types but not in the program's.
pub(super) fn does_not_fit(table: &str, error: impl std::fmt::Display) -> Reason {
    Reason::Incompatible(format!("a value in `{table}` does not fit: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_schema::{TableId, TableKind, Type};

    #[test]
    fn a_column_whose_name_has_passed_to_another_is_not_read() {
        let gold = Field::new("gold", Type::U64);
        let coins = Field {
            was: Some("gold".into()),
            ..Field::new("coins", Type::U64)
        };
        let shape = TableShape {
            table: TableId(0),
            name: "hero".into(),
            kind: TableKind::Events,
            columns: vec![coins, gold.clone()],
            key: Vec::new(),
            gone: Vec::new(),
            order: Vec::new(),
            source: String::new(),
            unselected: 0,
        };
        assert!(matches!(
            Mapping::new(&shape, &[gold], None),
            Err(Reason::Incompatible(_))
        ));
        assert!(Mapping::new(&shape, &shape.columns, None).is_ok());
    }

    #[test]
    fn an_unselected_column_is_not_read_from_one_that_has_its_former_name() {
        let coins = Field {
            was: Some("gold".into()),
            ..Field::new("coins", Type::U64)
        };
        let shape = TableShape {
            table: TableId(0),
            name: "hero".into(),
            kind: TableKind::Events,
            columns: vec![Field::new("gold", Type::U64)],
            key: Vec::new(),
            gone: vec!["coins".into()],
            order: Vec::new(),
            source: String::new(),
            unselected: 1,
        };
        assert!(Mapping::new(&shape, &[coins], None).is_err());
    }

    #[test]
    fn an_unselected_column_is_not_taken_for_a_field_of_its_name() {
        let (level, name) = (
            Field::new("level", Type::U8),
            Field::new("name", Type::Option(Type::String.into())),
        );
        let pet = |fields| Field::new("pet", Type::structure("Pet", fields));
        let shape = TableShape {
            table: TableId(0),
            name: "hero".into(),
            kind: TableKind::Events,
            columns: vec![pet(vec![level.clone()])],
            key: Vec::new(),
            gone: vec!["name".into()],
            order: Vec::new(),
            source: String::new(),
            unselected: 1,
        };
        let columns = [pet(vec![level, name.clone()]), name];
        assert!(Mapping::new(&shape, &columns[..1], None).is_ok());
        assert!(Mapping::new(&shape, &columns, None).is_err());
    }
}
