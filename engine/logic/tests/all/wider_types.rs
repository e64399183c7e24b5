//! Random types grow at random. A table that is changed in place must get what a rewrite would make.

use crate::random_releases::Built;
use crate::rig::Rig;
use fastrand::Rng;
use worldkeep_logic::migration::Retype;
use worldkeep_logic::{Description, Logic};
use worldkeep_schema::limits::ROW_BYTES_MAX;
use worldkeep_schema::{
    Codec, Field, TableDef, TableId, TableKind, Type, Visibility, statements, write_varint,
};
use worldkeep_state::{ImageLoader, World};

const NUMBERS: [Type; 10] = {
    use Type::*;
    [U8, I8, U16, I16, U32, I32, F32, U64, I64, F64]
};

fn any_type(rng: &mut Rng, depth: u8) -> Type {
    let fields = |rng: &mut Rng| {
        let names = ["a", "b", "c"].into_iter().take(rng.usize(1..4));
        Vec::from_iter(names.map(|name| Field::new(name, any_type(rng, depth - 1))))
    };
    match rng.u8(..if depth == 0 { 5 } else { 12 }) {
        0..4 => NUMBERS[rng.usize(..7)].clone(),
        4 => rng.choice([Type::String, Type::Bytes]).unwrap(),
        5 | 6 => Type::Option(Box::new(any_type(rng, depth - 1))),
        7 => list_of(any_type(rng, depth - 1)),
        8 => Type::Array(Box::new(any_type(rng, depth - 1)), 2),
        9 => Type::enumeration("Choice", fields(rng)),
        _ => Type::structure("Parts", fields(rng)),
    }
}

fn list_of(element: Type) -> Type {
    match element {
        Type::U8 => Type::Bytes,
        other => Type::List(Box::new(other)),
    }
}

/// Numbers are often at the ends of their ranges, and floats have any bits if they may be NaN.
fn push_value(rng: &mut Rng, ty: &Type, has_nans: bool, out: &mut Vec<u8>) {
    let bits = [0, 1, u64::MAX, u64::MAX - 1, rng.u64(..), rng.u64(..)][rng.usize(..6)];
    let mut push_all = |count: u64, ty: &Type| {
        (0..count).for_each(|_| push_value(rng, ty, has_nans, out));
    };
    match ty {
        Type::U8 | Type::I8 => out.push(bits as u8),
        Type::U16 | Type::I16 => (bits as u16).encode(out),
        Type::U32 | Type::I32 => (bits as u32).encode(out),
        Type::F32 if has_nans => f32::from_bits(bits as u32 | 0xff << 23).encode(out),
        Type::F32 => (bits as i16 as f32 / 3.0).encode(out),
        Type::F64 => f64::from(bits as i16).encode(out),
        Type::String | Type::Bytes => "x".repeat(bits as usize % 9).encode(out),
        Type::Array(inner, length) => push_all(*length as u64, inner),
        Type::Struct(inner) => inner.fields.iter().for_each(|it| push_all(1, &it.ty)),
        Type::Option(inner) | Type::List(inner) => {
            let count = bits % if ty.element().is_some() { 4 } else { 2 };
            write_varint(out, count);
            (0..count).for_each(|_| push_value(rng, inner, has_nans, out));
        }
        Type::Enum(inner) => {
            let position = bits % inner.fields.len() as u64;
            write_varint(out, position);
            push_value(rng, &inner.fields[position as usize].ty, has_nans, out);
        }
        _ => bits.encode(out),
    }
}

/// Some of these changes are no widenings, and some only look like one.
fn grow(rng: &mut Rng, ty: &Type) -> Type {
    let grow_fields = |rng: &mut Rng, fields: &[Field], is_struct: bool| {
        let grown = fields
            .iter()
            .map(|it| Field::new(&it.name, grow(rng, &it.ty)));
        let mut fields = Vec::from_iter(grown);
        let (at, mut added) = (rng.usize(..fields.len()), Field::new("d", Type::U8));
        added.default = is_struct.then(|| vec![9]);
        match rng.u8(..12) {
            0 => fields.insert(at, added),
            1 => fields.push(added),
            2 => fields.swap(0, at),
            // The name passes to a new field, and the values to another name.
            3 if is_struct => {
                let mut default = Vec::new();
                push_value(rng, &fields[at].ty, false, &mut default);
                fields[at].default = Some(default);
                fields.push(Field {
                    name: "e".into(),
                    was: Some(fields[at].name.clone()),
                    ..fields[at].clone()
                });
            }
            _ => {}
        }
        fields
    };
    let grown = match ty {
        _ if rng.u8(..3) == 0 => ty.clone(),
        Type::Option(inner) => return Type::Option(Box::new(grow(rng, inner))),
        Type::Array(inner, length) => Type::Array(Box::new(grow(rng, inner)), *length),
        Type::Struct(inner) => Type::structure("Parts", grow_fields(rng, &inner.fields, true)),
        Type::Enum(inner) => Type::enumeration("Choice", grow_fields(rng, &inner.fields, false)),
        _ if let Some(element) = ty.element() => list_of(grow(rng, element)),
        _ if let Some(at) = NUMBERS.iter().position(|it| it == ty) => {
            NUMBERS[rng.usize(at..NUMBERS.len())].clone()
        }
        _ => ty.clone(),
    };
    match rng.u8(..8) {
        0 => Type::Option(Box::new(grown)),
        _ => grown,
    }
}

fn release(ty: &Type) -> Box<dyn Logic> {
    let mut description = Description::default();
    let columns = [("id", Type::U32), ("value", ty.clone()), ("end", Type::U8)];
    description.schema.tables.push(TableDef {
        id: TableId(0),
        name: "thing".into(),
        kind: TableKind::Rows,
        columns: columns.map(|(name, ty)| Field::new(name, ty)).into(),
        key: vec![0],
        indexes: Vec::new(),
        visibility: Visibility::Private,
        gone: Vec::new(),
    });
    let convert = |_: usize, _: &[u8]| unreachable!("it has no conversion");
    Box::new(Built {
        description,
        convert,
    })
}

fn rows_of(values: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let row = |(id, value): (u32, &Vec<u8>)| [&id.to_bytes()[..], value, &[77]].concat();
    (0..).zip(values).map(row).collect()
}

fn stored(world: &World) -> Vec<Vec<u8>> {
    let table = world.table(world.schema().tables[0].id).unwrap();
    let row = |id: u32| table.get(&id.to_bytes()).unwrap().to_vec();
    (0..table.len() as u32).map(row).collect()
}

#[test]
fn values_become_what_a_rewrite_makes_and_an_open_image_keeps_what_they_were() {
    let (mut in_place, mut rewritten) = (0, 0);
    for seed in 0..10_000 {
        let mut rng = Rng::with_seed(seed);
        let (old, has_nans) = (any_type(&mut rng, 3), seed % 8 == 0);
        let (new, mut values) = (grow(&mut rng, &old), vec![Vec::new(); 20]);
        (values.iter_mut()).for_each(|it| push_value(&mut rng, &old, has_nans, it));
        let mut rig = Rig::new(release(&old));
        rig.insert_bytes("thing", rows_of(&values));
        rig.stated = vec![statements::DEVELOPMENT.into()];
        let image = rig.world.begin_image();

        let expected = Retype::between(&old, &new).and_then(|retype| {
            let converted = values.iter().map(|value| {
                let mut out = Vec::new();
                retype.apply(value, &mut out).ok().map(|()| out)
            });
            converted.collect::<Option<Vec<_>>>()
        });
        let published = rig.publish(release(&new));
        if (published.as_ref()).is_err_and(|it| it.contains("have been names of one thing")) {
            continue;
        }
        assert_eq!(
            published.is_ok(),
            expected.is_some(),
            "seed {seed}: {published:?}"
        );
        let (Ok(plan), Some(expected)) = (published, expected) else {
            continue;
        };
        // A cast promises nothing of a NaN's bits.
        assert!(
            has_nans || stored(&rig.world) == rows_of(&expected),
            "seed {seed}"
        );
        let chunks = std::iter::from_fn(|| rig.world.image_slice(image, 100));
        assert!(stored(&ImageLoader::load(chunks).unwrap()) == rows_of(&values));
        let loaded = ImageLoader::load(rig.world.image()).unwrap();
        assert_eq!(loaded.memory_bytes(), rig.world.memory_bytes());

        let is_rewritten = plan.to_string().contains("rewrite");
        rewritten += u32::from(is_rewritten);
        in_place += u32::from(!is_rewritten && expected != values);
    }
    assert!(in_place > 700 && rewritten > 100, "{in_place}, {rewritten}");
}

#[test]
fn a_row_that_would_grow_too_long_is_named_and_nothing_changes() {
    let mut rig = Rig::new(release(&Type::Bytes));
    let values = [vec![1u8; 9], vec![1; ROW_BYTES_MAX / 4]].map(|it| it.to_bytes());
    rig.insert_bytes("thing", rows_of(&values));
    let problem = rig.publish(release(&list_of(Type::F32))).unwrap_err();
    assert!(
        problem.starts_with("table `thing`, row 1: it grows to"),
        "{problem}"
    );
    rig.publish(release(&list_of(Type::I16))).unwrap();
}
