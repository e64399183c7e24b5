//! The value encoding of `docs/internals/protocol.md`. Reading refuses anything but the one allowed form.

use crate::record::digest;
use anyhow::{Context, Result, bail, ensure};

#[derive(Clone, Default)]
pub struct Writer(pub Vec<u8>);

impl Writer {
    pub fn number(mut self, mut value: u64) -> Self {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
        self
    }

    pub fn numbers(self, values: &[u64]) -> Self {
        values.iter().copied().fold(self, Self::number)
    }

    pub fn raw(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn bytes(self, bytes: impl AsRef<[u8]>) -> Self {
        self.number(bytes.as_ref().len() as u64).raw(bytes.as_ref())
    }
}

pub struct Reader<'a>(pub &'a [u8]);

/// How to read a column. The module uses no other kinds in tables that clients cache.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Column {
    Number,
    Bytes,
    Identity,
    Other,
}

impl<'a> Reader<'a> {
    pub fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.0
            .split_off(..count)
            .context("the frame ends inside an item")
    }

    pub fn number(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.take(1)?[0];
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                ensure!(
                    byte != 0 || shift == 0,
                    "a varint is not in its shortest form"
                );
                return Ok(value);
            }
        }
        bail!("a varint is too long")
    }

    pub fn flag(&mut self) -> Result<bool> {
        let value = self.number()?;
        ensure!(value < 2, "{value} is neither 0 nor 1");
        Ok(value == 1)
    }

    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.number()?;
        self.take(length as usize)
    }

    pub fn text(&mut self) -> Result<String> {
        Ok(std::str::from_utf8(self.bytes()?)?.into())
    }

    /// The name of anything in a schema, which attributes may precede.
    pub fn name(&mut self) -> Result<String> {
        let first = self.text()?;
        if first != "#" {
            return Ok(first);
        }
        let tags = self.list(|it| Ok((it.number()?, it.bytes()?).0))?;
        ensure!(tags.is_sorted(), "attributes are out of order");
        self.text()
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.number()?).map(|_| item(self)).collect()
    }

    pub fn option<T>(&mut self, item: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        self.flag()?.then(|| item(self)).transpose()
    }

    pub fn column(&mut self, column: Column) -> Result<u64> {
        match column {
            Column::Number => self.number(),
            Column::Bytes => self.bytes().map(digest),
            Column::Identity => self.take(16).map(digest),
            Column::Other => bail!("a column has a type that the module does not use"),
        }
    }

    /// Reads a `Type`.
    pub fn ty(&mut self) -> Result<Column> {
        Ok(match self.number()? {
            2..=4 => Column::Number,
            11 | 12 => Column::Bytes,
            15 => Column::Identity,
            0..=14 => Column::Other,
            16 | 17 => self.ty().map(|_| Column::Other)?,
            18 | 19 => self
                .name()
                .and_then(|_| self.fields())
                .map(|_| Column::Other)?,
            other => bail!("unknown type {other}"),
        })
    }

    pub fn fields(&mut self) -> Result<Vec<Column>> {
        self.list(|field| field.name().and_then(|_| field.ty()))
    }
}
