//! A cursor over bytes that may come from anyone. It never panics and never allocates.

/// Bounds the stack that a recursive message can use. Each level of a type takes one.
const NESTING_MAX: u8 = 64;

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum DecodeError {
    #[error("the data ends in the middle of a value")]
    Truncated,
    #[error("bytes are left over after the last value")]
    TrailingBytes,
    #[error("an integer is out of range or not in its shortest form")]
    BadInteger,
    #[error("a string is not UTF-8")]
    BadString,
    #[error("there is no variant number {0}")]
    UnknownVariant(u64),
    #[error("a patch names a column that does not exist")]
    UnknownColumn,
    #[error("values are nested too deeply")]
    TooDeep,
}

#[derive(Clone, Debug)]
pub struct Reader<'a> {
    rest: &'a [u8],
    nesting: u8,
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Reader {
            rest: bytes,
            nesting: 0,
        }
    }

    /// The bytes not read yet.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// Fails unless everything was read.
    #[inline]
    pub fn finish(&self) -> Result<(), DecodeError> {
        self.is_empty()
            .then_some(())
            .ok_or(DecodeError::TrailingBytes)
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8, DecodeError> {
        let (&first, rest) = self.rest.split_first().ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(first)
    }

    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], DecodeError> {
        let (taken, rest) = (self.rest.split_at_checked(count)).ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(taken)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (&taken, rest) = self
            .rest
            .split_first_chunk()
            .ok_or(DecodeError::Truncated)?;
        self.rest = rest;
        Ok(taken)
    }

    /// An unsigned LEB128 number in its shortest form.
    #[inline]
    pub fn varint(&mut self) -> Result<u64, DecodeError> {
        let first = self.byte()?;
        if first < 0x80 {
            return Ok(first.into());
        }
        let mut value = u64::from(first & 0x7f);
        let mut shift = 7;
        loop {
            let byte = self.byte()?;
            if byte == 0 || (shift == 63 && byte > 1) {
                return Err(DecodeError::BadInteger);
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
            shift += 7;
        }
    }

    /// A list's length. Every element takes a byte or more, so a longer list cannot follow.
    #[inline]
    pub fn length(&mut self) -> Result<usize, DecodeError> {
        let length = usize::try_from(self.varint()?).ok();
        (length.filter(|&length| length <= self.rest.len())).ok_or(DecodeError::Truncated)
    }

    /// A length, then that many bytes.
    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.length()?;
        self.take(length)
    }

    #[inline]
    pub fn str(&mut self) -> Result<&'a str, DecodeError> {
        str::from_utf8(self.bytes()?).or(Err(DecodeError::BadString))
    }

    /// The bytes that `read` consumes.
    #[inline]
    pub fn span(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<(), DecodeError>,
    ) -> Result<&'a [u8], DecodeError> {
        let start = self.rest;
        read(self)?;
        Ok(&start[..start.len() - self.rest.len()])
    }

    /// Runs `read` one level deeper.
    #[inline]
    pub fn nested<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<T, DecodeError> {
        if self.nesting == NESTING_MAX {
            return Err(DecodeError::TooDeep);
        }
        self.nesting += 1;
        let value = read(self);
        self.nesting -= 1;
        value
    }
}
