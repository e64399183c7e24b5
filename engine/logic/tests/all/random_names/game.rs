//! A game's source as its author understands it. Every table, call, field and variant has an identity
//! that the world cannot see, and each value spells its field's.

use crate::random_releases::Built;
use fastrand::Rng;
use std::fmt;
use worldkeep_logic::{Description, Logic};
use worldkeep_module::abi::{CallHints, Conversion, Hint};
use worldkeep_schema::{
    CallDef, CallId, Field, TableDef, TableId, TableKind, Type, Value, Visibility,
};

/// The root's parts are each both a table and a call, with the same fields.
#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    pub identity: u32,
    /// In a tuple, its position.
    pub name: String,
    pub was: Option<String>,
    /// It changes when a conversion comes with a rename, as from gold to copper.
    pub unit: u32,
    /// Counts only in a tuple.
    pub wrapper: u32,
    pub shape: Shape,
    pub parts: Vec<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    Number,
    Text,
    Bytes,
    /// An optional number.
    Slot,
    Struct,
    Tuple,
    /// Of two structs.
    Array,
    /// A tuple of those two structs.
    Pair,
    /// An array, whose elements are its parts.
    Slots,
    /// With the identity of the variant that is stored, and so is never dropped.
    Enum(u32),
}

/// Which of a part's values is wanted.
pub enum Sample<'a> {
    Default,
    Stored,
    AnyVariant(&'a mut Rng),
}

/// Every struct and enum takes its names from the same few, so they often meet by chance.
pub fn name(number: usize) -> String {
    format!("n{number}")
}

pub fn encoded(value: &Value, ty: &Type) -> Vec<u8> {
    let mut bytes = Vec::new();
    value.write(ty, &mut bytes).unwrap();
    bytes
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let was = self
            .was
            .as_ref()
            .map_or(String::new(), |it| format!("<{it}"));
        write!(
            f,
            "{}{was}#{}/{}",
            self.name,
            self.identity % 1000,
            self.unit
        )?;
        let parts = Vec::from_iter(self.parts.iter().map(Part::to_string));
        match self.shape {
            _ if parts.is_empty() => Ok(()),
            Shape::Enum(_) => write!(f, ":Enum({})", parts.join(" ")),
            shape => write!(f, ":{shape:?}({})", parts.join(" ")),
        }
    }
}

impl Part {
    pub fn random(rng: &mut Rng, depth: u32) -> Part {
        use Shape::*;
        let shapes = [Number, Number, Text, Struct, Tuple, Array, Slots, Enum(0)];
        let shape = shapes[rng.usize(..if depth == 0 { 3 } else { shapes.len() })];
        Part::with_shape(shape, rng, depth)
    }

    pub fn with_shape(mut shape: Shape, rng: &mut Rng, depth: u32) -> Part {
        let count = match shape {
            Shape::Number | Shape::Text | Shape::Slot => 0,
            _ => rng.usize(2..4),
        };
        let wrapper = rng.u32(..);
        let parts = Vec::from_iter((0..count).map(|at| Part {
            name: name(at),
            ..match shape {
                Shape::Slots => Part {
                    wrapper,
                    ..Part::with_shape(Shape::Slot, rng, 0)
                },
                _ => Part::random(rng, depth - 1),
            }
        }));
        if let Shape::Enum(stored) = &mut shape {
            *stored = parts[0].identity;
        }
        let mut part = Part {
            identity: rng.u32(..u32::MAX / 2),
            name: String::new(),
            was: None,
            unit: 0,
            wrapper,
            shape,
            parts,
        };
        part.number_a_tuple();
        part
    }

    pub fn number_a_tuple(&mut self) {
        if matches!(self.shape, Shape::Tuple | Shape::Slots) {
            for (at, part) in self.parts.iter_mut().enumerate() {
                part.name = at.to_string();
            }
        }
    }

    pub fn part(&self, identity: u32) -> Option<(usize, &Part)> {
        (self.parts.iter().enumerate()).find(|(_, it)| it.identity == identity)
    }

    fn fields(&self) -> Vec<Field> {
        let field = |part: &Part| Field {
            was: part.was.clone(),
            default: (!matches!(self.shape, Shape::Enum(_)))
                .then(|| encoded(&part.value(&mut Sample::Default), &part.ty())),
            rust_type: (self.shape == Shape::Tuple).then(|| format!("game::W{}", part.wrapper)),
            ..Field::new(&part.name, part.ty())
        };
        self.parts.iter().map(field).collect()
    }

    pub fn ty(&self) -> Type {
        match self.shape {
            Shape::Number => Type::U32,
            Shape::Text => Type::String,
            Shape::Bytes => Type::Bytes,
            Shape::Struct | Shape::Tuple => Type::structure("", self.fields()),
            Shape::Array => Type::array(&Type::structure("", self.fields()), 2),
            Shape::Pair => {
                let field = |at: usize| Field {
                    rust_type: Some(format!("game::W{}", self.wrapper)),
                    ..Field::new(at.to_string(), Type::structure("", self.fields()))
                };
                Type::structure("", vec![field(0), field(1)])
            }
            Shape::Slot => Type::Option(Type::U32.into()),
            Shape::Slots => Type::array(&self.parts[0].ty(), self.parts.len()),
            Shape::Enum(_) => Type::enumeration("", self.fields()),
        }
    }

    pub fn value(&self, sample: &mut Sample<'_>) -> Value {
        let is_set = !matches!(sample, Sample::Default);
        let number = self.identity * 2 + u32::from(is_set);
        let mut all = || Value::Struct(self.parts.iter().map(|it| it.value(sample)).collect());
        match self.shape {
            Shape::Number => Value::Unsigned(number.into()),
            // It is valid hexadecimal too.
            Shape::Text => Value::String(format!("{number:010}")),
            Shape::Bytes => Value::Bytes(format!("{number:010}").into()),
            Shape::Slot => Value::Option(is_set.then(|| Value::Unsigned(number.into()).into())),
            Shape::Struct | Shape::Tuple | Shape::Slots => all(),
            Shape::Array | Shape::Pair => Value::Struct(vec![all(), all()]),
            Shape::Enum(stored) => {
                let at = match sample {
                    Sample::AnyVariant(rng) => rng.usize(..self.parts.len()),
                    _ => self.part(stored).unwrap().0,
                };
                Value::Enum(at as u32, self.parts[at].value(sample).into())
            }
        }
    }

    /// The key comes last, so that a row begins as the call's arguments do.
    pub fn columns(&self, key: &Type) -> Vec<Field> {
        [self.fields(), vec![Field::new("id", key.clone())]].concat()
    }

    pub fn stored_row(&self) -> Vec<u8> {
        [
            encoded(&self.value(&mut Sample::Stored), &self.ty()),
            vec![0],
        ]
        .concat()
    }

    /// A conversion has its name, and the game and the key that it takes. It makes each stored row anew.
    pub fn build(&self, key: &Type, conversion: Option<(String, &Part, &Type)>) -> Box<dyn Logic> {
        let (mut module, mut converted_rows) = (Description::default(), Vec::new());
        for (id, part) in (0..).zip(&self.parts) {
            let (table, renames) = (&part.name, part.parts.iter());
            let renamed = renames.filter_map(|it| Some((it.name.clone(), it.was.clone()?)));
            module.schema.tables.push(TableDef {
                id: TableId(id),
                name: table.clone(),
                kind: TableKind::Rows,
                columns: part.columns(key),
                key: vec![part.parts.len() as u16],
                indexes: Vec::new(),
                visibility: [Visibility::Public, Visibility::Private][part.wrapper as usize % 2]
                    .clone(),
                gone: Vec::new(),
            });
            let (id, error) = (CallId(id.into()), Type::unit());
            (module.schema.calls).push(CallDef::new(id, table, part.fields(), part.ty(), error));
            (module.hints).extend(part.was.clone().map(|name| Hint::TableWas {
                table: table.clone(),
                name,
            }));
            (module.hints).extend(renamed.clone().map(|(column, name)| Hint::ColumnWas {
                table: table.clone(),
                column,
                name,
            }));
            module.hints.push(Hint::Call(CallHints {
                call: table.clone(),
                was: part.was.clone(),
                renamed: renamed.collect(),
                ..CallHints::default()
            }));
            if let Some((function, old_game, old_key)) = conversion.clone()
                && let Some((_, old)) = old_game.part(part.identity)
            {
                converted_rows.push(part.stored_row());
                module.conversions.push(Conversion {
                    function,
                    table: table.clone(),
                    from: old.columns(old_key),
                });
            }
        }
        Box::new(Built {
            description: module,
            convert: move |at: usize, _: &[u8]| converted_rows[at].clone(),
        })
    }
}
