//! Fills in the fields that a caller has left out. Two bytes of input, `{}`, can stand for a default of
//! any size, so each is charged before it is made.

use crate::{Field, Reader, Type, Value};

pub struct StandIns {
    bytes: usize,
    bytes_max: usize,
}

impl StandIns {
    /// The limit is on all that it gives, encoded.
    pub fn new(bytes_max: usize) -> Self {
        StandIns {
            bytes: 0,
            bytes_max,
        }
    }

    /// `None` if it has no [`Field::stand_in`], or the limit is passed.
    pub fn for_field(&mut self, field: &Field) -> Option<Value> {
        let bytes = field.stand_in()?;
        self.charge(bytes.len().max(1))?;
        Value::read(&field.ty, &mut Reader::new(&bytes)).ok()
    }

    /// The same for an array's element.
    pub fn for_element(&mut self, element: &Type) -> Option<Value> {
        matches!(element, Type::Option(_)).then_some(())?;
        self.charge(1).map(|()| Value::NONE)
    }

    /// The bytes that were asked for, if they have passed the limit.
    pub fn excess(&self) -> Option<usize> {
        (self.bytes > self.bytes_max).then_some(self.bytes)
    }

    fn charge(&mut self, bytes: usize) -> Option<()> {
        self.bytes += bytes;
        self.excess().is_none().then_some(())
    }
}
