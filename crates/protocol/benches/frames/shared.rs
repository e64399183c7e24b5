//! A coding that is the same for all watchers of a row, and so could be made once.
//!
//! One byte stands for an operation's kind, table and columns. An update has each number as its difference
//! from the old row, which every watcher has. An insert after another has only the columns that differ from it.

use std::collections::HashMap;
use worldkeep_protocol::TableShape;
use worldkeep_protocol::ops::{self, Item};
use worldkeep_schema::{Codec, DecodeError, Reader, RowLayout, TableId, Type, write_varint};

/// Lower first bytes are transactions' lengths of tags.
const PLAIN: u8 = 16;
const INSERT: usize = 0;
const DELETE: usize = 1;
const UPDATE: usize = 2;

struct Table {
    id: TableId,
    layout: RowLayout,
    /// Its operations' first bytes. Empty if they would be too many, or the key is not the first column.
    codes: std::ops::Range<usize>,
    /// Stands in for committed state at one end, and for the cache at the other.
    rows: HashMap<Vec<u8>, Vec<Vec<u8>>>,
    last_inserted: Vec<Vec<u8>>,
}

pub struct SharedCoding {
    tables: Vec<Table>,
    offset: u64,
}

type Done = Result<(), DecodeError>;

/// Codes one value against its old encoding if `sign` is -1, and decodes it if that is 1.
fn differ(ty: &Type, sign: i64, old: &mut Reader, input: &mut Reader, out: &mut Vec<u8>) -> Done {
    let float_bytes = match ty {
        Type::Struct(parts) => {
            return (parts.fields.iter()).try_for_each(|it| differ(&it.ty, sign, old, input, out));
        }
        Type::F32 => 4,
        Type::F64 => 8,
        ty if ty.is_integer() && !matches!(ty, Type::U8 | Type::I8) => 0,
        _ => {
            out.extend(input.span(|it| ty.skip(it))?);
            return ty.skip(old);
        }
    };
    let read = |reader: &mut Reader| match float_bytes {
        0 => reader.varint().map(|it| it as i64),
        4 => reader.array().map(|it| u32::from_le_bytes(it).into()),
        _ => reader.array().map(i64::from_le_bytes),
    };
    if sign < 0 {
        read(input)?.wrapping_sub(read(old)?).encode(out);
        return Ok(());
    }
    match (float_bytes, read(old)?.wrapping_add(i64::decode(input)?)) {
        (0, value) => write_varint(out, value as u64),
        (_, value) => out.extend(&value.to_le_bytes()[..float_bytes]),
    }
    Ok(())
}

impl Table {
    fn values(
        &mut self,
        sign: i64,
        (key, mask): (&[u8], usize),
        input: &mut Reader,
        out: &mut Vec<u8>,
    ) -> Done {
        let row = self.rows.entry(key.to_vec()).or_default();
        row.resize(self.layout.column_count(), Vec::new());
        for (at, old) in row
            .iter_mut()
            .enumerate()
            .filter(|it| mask >> it.0 & 1 == 1)
        {
            let (ty, start, rest) = (self.layout.column_type(at), out.len(), input.rest());
            match old.is_empty() {
                true => out.extend(input.span(|it| ty.skip(it))?),
                false => differ(ty, sign, &mut Reader::new(old), input, out)?,
            }
            if sign < 0 {
                input.read_since(rest)
            } else {
                &out[start..]
            }
            .clone_into(old);
        }
        Ok(())
    }

    fn insert(&mut self, sign: i64, input: &mut Reader, out: &mut Vec<u8>) -> Done {
        let (mask_at, mask) = (out.len(), if sign < 0 { 0xff } else { input.byte()? });
        out.extend((sign < 0).then_some(0));
        self.last_inserted
            .resize(self.layout.column_count(), Vec::new());
        for (at, last) in self.last_inserted.iter_mut().enumerate() {
            if mask >> at & 1 == 1 {
                let value = input.span(|it| self.layout.column_type(at).skip(it))?;
                if sign < 0 && value == last {
                    continue;
                } else if sign < 0 {
                    out[mask_at] |= 1 << at;
                }
                value.clone_into(last);
            }
            out.extend(&*last);
        }
        (self.rows).insert(self.last_inserted[0].clone(), self.last_inserted.clone());
        Ok(())
    }
}

impl SharedCoding {
    pub fn new(shapes: &[TableShape], offset: u64) -> Self {
        let mut end = usize::from(PLAIN) + 1;
        let table = |shape: &TableShape| {
            let (start, columns) = (end, shape.columns.len());
            if shape.key == [0] && columns < 8 && end + UPDATE + (1 << columns) / 2 <= 256 {
                end += UPDATE + (1 << columns) / 2;
            }
            Table {
                id: shape.table,
                layout: shape.layout(),
                codes: start..end,
                rows: HashMap::new(),
                last_inserted: Vec::new(),
            }
        };
        let tables = shapes.iter().map(table).collect();
        SharedCoding { tables, offset }
    }

    fn table(&mut self, id: TableId) -> &mut Table {
        (self.tables.iter_mut().find(|it| it.id == id)).expect("a shape")
    }

    fn begin(&mut self, advance: u64) {
        self.offset += advance;
        (self.tables.iter_mut()).for_each(|it| it.last_inserted.clear());
    }

    fn skip_plain(&mut self, input: &mut Reader) -> Done {
        match ops::read_item(input)? {
            Item::Insert(id) | Item::Event(id) => self.table(id).layout.read_row(input).map(drop),
            Item::Delete(id) => self.table(id).layout.read_key(input).map(drop),
            Item::Update(id) => {
                self.table(id).layout.read_key(input)?;
                self.table(id).layout.skip_patch(input).map(drop)
            }
            _ => Ok(()),
        }
    }

    pub fn encode(&mut self, frame: &[u8], out: &mut Vec<u8>) -> Done {
        let input = &mut Reader::new(frame);
        out.push(input.varint()? as u8);
        while !input.is_empty() {
            let start = input.clone();
            match ops::read_item(input)? {
                Item::Transaction { advance, tag, .. } => {
                    self.begin(advance);
                    out.push(tag.len() as u8);
                    out.extend(&input.read_since(start.rest())[1..]);
                }
                item @ (Item::Insert(id) | Item::Delete(id) | Item::Update(id))
                    if !self.table(id).codes.is_empty() =>
                {
                    let table = self.table(id);
                    if item == Item::Insert(id) {
                        out.push((table.codes.start + INSERT) as u8);
                        table.insert(-1, input, out)?;
                        continue;
                    }
                    let key = table.layout.read_key(input)?;
                    let mask = (item == Item::Update(id)).then(|| input.byte());
                    let mask = mask.transpose()?.map(usize::from);
                    out.push((table.codes.start + mask.map_or(DELETE, |it| UPDATE + it / 2)) as u8);
                    out.extend(key);
                    table.values(-1, (key, mask.unwrap_or(0)), input, out)?;
                }
                _ => {
                    *input = start;
                    out.push(PLAIN);
                    out.extend(input.span(|it| self.skip_plain(it))?);
                }
            }
        }
        Ok(())
    }

    pub fn decode(&mut self, message: &[u8], out: &mut Vec<u8>) -> Done {
        let input = &mut Reader::new(message);
        assert_eq!(input.byte()?, self.offset as u8);
        write_varint(out, self.offset);
        while let Ok(code) = input.byte() {
            if code < PLAIN {
                let (advance, elapsed_ms) = Codec::decode(input)?;
                self.begin(advance);
                ops::write_transaction(out, advance, elapsed_ms, input.take(code.into())?);
                continue;
            }
            let mut tables = self.tables.iter_mut();
            let Some(table) = tables.find(|it| it.codes.contains(&code.into())) else {
                out.extend(input.span(|it| self.skip_plain(it))?);
                continue;
            };
            let (code, header) = (
                usize::from(code) - table.codes.start,
                u64::from(table.id.0) << 3,
            );
            if code == INSERT {
                write_varint(out, header + 1);
                table.insert(1, input, out)?;
                continue;
            }
            let (key, mask) = (table.layout.read_key(input)?, code.checked_sub(UPDATE));
            write_varint(out, header + mask.map_or(3, |_| 2));
            out.extend(key);
            out.extend(mask.map(|it| 2 * it as u8));
            table.values(1, (key, 2 * mask.unwrap_or(0)), input, out)?;
        }
        Ok(())
    }
}
