//! An array's type has its element's once, and is otherwise a struct of numbered fields.

use worldkeep_schema::{Codec, Crossing, Field, Reader, Type, Typed};

fn spelled_out(name: &str, elements: impl IntoIterator<Item = Type>) -> Type {
    let fields = (0..)
        .zip(elements)
        .map(|(at, ty): (u32, _)| Field::new(at.to_string(), ty));
    Type::structure(name, fields.collect())
}

fn count_types(ty: &Type) -> usize {
    1 + ty.children().into_iter().map(count_types).sum::<usize>()
}

#[test]
fn a_decoded_type_does_not_grow_with_its_arrays() {
    let ty = <[[Option<u16>; 1024]; 64]>::ty();
    let decoded = Type::from_bytes(&ty.to_bytes()).unwrap();
    assert_eq!((count_types(&ty), count_types(&decoded)), (4, 4));
    assert_eq!(decoded, ty);
}

#[test]
fn an_array_is_encoded_as_earlier_releases_have_it() {
    let row = spelled_out("[]", vec![Type::U16; 12]);
    assert_eq!(
        <[[u16; 12]; 2]>::ty().to_bytes(),
        spelled_out("[]", vec![row; 2]).to_bytes()
    );
}

#[test]
fn a_stored_array_whose_elements_differ_keeps_its_bytes() {
    for elements in [vec![], vec![Type::U32, Type::U32, Type::U16, Type::U32]] {
        let ty = spelled_out("[]", elements);
        let bytes = ty.to_bytes();
        assert_eq!(Type::from_bytes(&bytes), Ok(ty));
        assert!((0..bytes.len()).all(|end| Type::from_bytes(&bytes[..end]).is_err()));
    }
}

#[test]
fn an_array_is_converted_and_sorted_as_a_tuple_is() {
    let elements = [
        u16::ty(),
        u32::ty(),
        i64::ty(),
        <Option<u16>>::ty(),
        <Option<i8>>::ty(),
    ];
    let types = Vec::from_iter(elements.iter().flat_map(|it| {
        (1..5).map(|length| {
            [
                Type::array(it, length),
                spelled_out("", vec![it.clone(); length]),
            ]
        })
    }));
    let values = Vec::from_iter((1..7).flat_map(|length| {
        (0..1 << length).map(move |bits| Vec::from_iter((0..length).map(|at| bits >> at & 1)))
    }));
    for [from, from_tuple] in &types {
        let values = Vec::from_iter(values.iter().filter(|it| from_tuple.check(it).is_ok()));
        for value in &values {
            let [key, tuples_key] = [from, from_tuple].map(|ty| {
                let mut key = Vec::new();
                ty.write_ordered(&mut Reader::new(value), &mut key)
                    .map(|()| key)
            });
            assert_eq!(key, tuples_key);
        }
        let outcomes = |from: &Type, to: &Type| {
            let converted = [Crossing::Reading(&[]), Crossing::Sending(&[])].map(|crossing| {
                let recode = crossing.recode(from, to).ok()?;
                let values = Vec::from_iter(values.iter().map(|it| recode.convert(it).ok()));
                Some((recode.is_copy(), recode.is_lossy(), values))
            });
            (to.reads(from), converted)
        };
        for [to, to_tuple] in &types {
            for (from, to) in [(from, to), (from_tuple, to), (from, to_tuple)] {
                assert_eq!(
                    outcomes(from, to),
                    outcomes(from_tuple, to_tuple),
                    "{from} to {to}"
                );
            }
        }
    }
}
