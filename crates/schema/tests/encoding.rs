use std::cmp::Ordering;
use std::time::Duration;
use worldkeep_schema::*;

#[derive(Clone, Debug, Codec, Typed, PartialEq, PartialOrd)]
enum Slot {
    Empty,
    Gold(i64),
    Item { kind: u16, name: String },
}

#[derive(Clone, Debug, Codec, Typed, Row, PartialEq, PartialOrd)]
#[row(table = "bag")]
struct Bag {
    weight: f32,
    #[key]
    owner: u32,
    label: Option<String>,
    #[key]
    number: i16,
    slots: Vec<Slot>,
    blob: Vec<u8>,
    opened: Timestamp,
    life: Duration,
    tilt: i8,
}

fn random_bag(rng: &mut fastrand::Rng) -> Bag {
    fn text(rng: &mut fastrand::Rng) -> String {
        let letters = (0..rng.usize(..3)).map(|_| ['\0', '\u{1}', 'é'][rng.usize(..3)]);
        letters.collect()
    }
    let wide = |rng: &mut fastrand::Rng| rng.i64(..) >> rng.u32(..64);
    let slot = |rng: &mut fastrand::Rng| match rng.u8(..3) {
        0 => Slot::Empty,
        1 => Slot::Gold(wide(rng)),
        _ => Slot::Item {
            kind: rng.u16(255..257),
            name: text(rng),
        },
    };
    Bag {
        weight: [-1.5, -0.0, 0.0, 2.0, f32::INFINITY][rng.usize(..5)],
        owner: wide(rng) as u32,
        label: rng.bool().then(|| text(rng)),
        number: wide(rng) as i16,
        slots: (0..rng.usize(..3)).map(|_| slot(rng)).collect(),
        blob: text(rng).into_bytes(),
        opened: Timestamp(wide(rng)),
        life: Duration::from_micros(wide(rng) as u64),
        tilt: rng.i8(..),
    }
}

fn layout() -> RowLayout {
    RowLayout::new(&Bag::columns(), Bag::KEY)
}

fn bag_pairs() -> impl Iterator<Item = (Bag, Bag)> {
    let mut rng = fastrand::Rng::with_seed(1);
    (0..20_000).map(move |_| (random_bag(&mut rng), random_bag(&mut rng)))
}

#[test]
fn the_encoding_is_as_documented() {
    assert_eq!(300u32.to_bytes(), [0xac, 0x02]);
    assert_eq!((-2i32, 2i64, -1i8).to_bytes(), [3, 4, 0xff]);
    assert_eq!(1.0f32.to_bytes(), [0, 0, 0x80, 0x3f]);
    assert_eq!(
        vec![None, Some("é".to_owned())].to_bytes(),
        [2, 0, 1, 2, 0xc3, 0xa9]
    );
    assert_eq!(Slot::Gold(1).to_bytes(), [1, 2]);
}

#[test]
fn only_the_shortest_form_in_range_is_read() {
    assert_eq!(u32::from_bytes(&[0x80, 0x00]), Err(DecodeError::BadInteger));
    assert_eq!(
        u16::from_bytes(&65_536u32.to_bytes()),
        Err(DecodeError::BadInteger)
    );
    assert_eq!(u64::from_bytes(&[0xff; 10]), Err(DecodeError::BadInteger));
    assert_eq!(u64::from_bytes(&u64::MAX.to_bytes()), Ok(u64::MAX));
    assert_eq!(
        Vec::<u64>::from_bytes(&u64::MAX.to_bytes()),
        Err(DecodeError::Truncated)
    );
    assert_eq!(String::from_bytes(&[1, 0xff]), Err(DecodeError::BadString));
}

#[test]
fn numbers_of_every_length_are_read_whatever_follows() {
    let mut rng = fastrand::Rng::with_seed(3);
    for value in (0..64).flat_map(|bit| [1 << bit, u64::MAX >> bit, rng.u64(..) >> bit]) {
        let (mut expected, mut rest) = (Vec::new(), value);
        while rest >= 0x80 {
            expected.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        expected.push(rest as u8);
        assert_eq!(value.to_bytes(), expected);
        let read = |parts: &[&[u8]]| {
            let bytes = parts.concat();
            let mut reader = Reader::new(&bytes);
            reader.varint().map(|value| (value, reader.rest().len()))
        };
        let unfinished = Vec::from_iter(expected.iter().map(|byte| byte | 0x80));
        assert!(read(&[&unfinished]).is_err());
        for after in [&[][..], &[0; 9], &[1; 2], &[0xff; 9]] {
            assert_eq!(read(&[&expected, after]), Ok((value, after.len())));
            assert_eq!(
                read(&[&unfinished, &[0], after]),
                Err(DecodeError::BadInteger)
            );
        }
    }
}

#[test]
fn deep_nesting_is_refused_before_it_can_exhaust_the_stack() {
    let option = Type::Option(Box::new(Type::Bool)).to_bytes()[0];
    assert_eq!(
        Type::from_bytes(&vec![option; 1 << 20]),
        Err(DecodeError::TooDeep)
    );
}

#[test]
fn typed_and_dynamic_readers_agree_on_damaged_rows() {
    let mut rng = fastrand::Rng::with_seed(2);
    for (bag, _) in bag_pairs() {
        let mut bytes = bag.to_bytes();
        assert_eq!(Bag::from_bytes(&bytes), Ok(bag));
        let at = rng.usize(..bytes.len());
        bytes[at] = rng.u8(..);
        let typed = Bag::from_bytes(&bytes);
        assert_eq!(layout().check(&bytes).is_ok(), typed.is_ok());
        if let Ok(bag) = typed {
            assert_eq!(bag.to_bytes(), bytes, "a value has one encoding");
            let value = Value::read(&Bag::ty(), &mut Reader::new(&bytes)).unwrap();
            let mut written = Vec::new();
            value.write(&Bag::ty(), &mut written).unwrap();
            assert!(written == bytes || bag.weight.is_nan());
        }
    }
}

#[test]
fn a_patch_turns_the_old_row_into_the_new() {
    let layout = layout();
    for (old, new) in bag_pairs() {
        assert_eq!(
            layout.key(&old.to_bytes(), &mut Vec::new()),
            old.key().to_bytes()
        );
        let (old, new) = (old.to_bytes(), new.to_bytes());
        let (mut patch, mut patched) = (Vec::new(), Vec::new());
        let mask = layout.write_patch(&old, &new, &mut patch);
        assert_eq!(mask, layout.changed(&old, &new));
        assert_eq!(
            layout.apply_patch(&old, &mut Reader::new(&patch), &mut patched),
            Ok(mask)
        );
        assert_eq!(patched, new);
    }
    let beyond_the_last_column = layout.read_mask(&mut Reader::new(&[0, 2]));
    assert_eq!(beyond_the_last_column, Err(DecodeError::UnknownColumn));
}

#[test]
fn writing_a_patch_refuses_exactly_the_bytes_that_are_no_row() {
    let (layout, mut rng) = (layout(), fastrand::Rng::with_seed(4));
    for (old, _) in bag_pairs() {
        let (old, mut new) = (old.to_bytes(), old.to_bytes());
        let at = rng.usize(..new.len());
        match rng.u8(..5) {
            0 => new.truncate(at),
            1 => new.insert(at + 1, rng.u8(..)),
            _ => new[at] = rng.u8(..),
        }
        let (mut patch, mut patched) = (Vec::new(), Vec::new());
        let written = layout.check_and_write_patch(&old, &new, &mut patch);
        assert_eq!(
            written,
            layout.check(&new).map(|()| layout.changed(&old, &new))
        );
        if written.is_ok() {
            let mut reader = Reader::new(&patch);
            assert_eq!(
                layout.apply_patch(&old, &mut reader.clone(), &mut patched),
                written
            );
            assert_eq!(layout.skip_patch(&mut reader), written);
            assert_eq!((patched, reader.finish()), (new, Ok(())));
        }
    }
}

#[test]
fn sort_keys_order_as_values_do() {
    let layout = layout();
    let order = |left: &Bag, right: &Bag, columns: &[u16]| -> Option<Ordering> {
        let (mut left_key, mut right_key) = (Vec::new(), Vec::new());
        layout.write_ordered(&left.to_bytes(), columns, &mut left_key);
        layout.write_ordered(&right.to_bytes(), columns, &mut right_key);
        Some(left_key.cmp(&right_key))
    };
    for (a, b) in bag_pairs() {
        assert_eq!(
            order(&a, &b, &[0, 1]),
            (a.weight, a.owner).partial_cmp(&(b.weight, b.owner))
        );
        assert_eq!(
            order(&a, &b, &[2, 3]),
            (&a.label, a.number).partial_cmp(&(&b.label, b.number))
        );
        assert_eq!(
            order(&a, &b, &[4, 8]),
            (&a.slots, a.tilt).partial_cmp(&(&b.slots, b.tilt))
        );
        assert_eq!(
            order(&a, &b, &[5, 6]),
            (&a.blob, a.opened).partial_cmp(&(&b.blob, b.opened))
        );
        assert_eq!(order(&a, &b, &[7]), a.life.partial_cmp(&b.life));
    }
}

#[cfg(feature = "json")]
#[test]
fn json_round_trips_and_names_the_bad_field() {
    let ty = Bag::ty();
    for (bag, _) in bag_pairs().take(2_000) {
        let value = Value::read(&ty, &mut Reader::new(&bag.to_bytes())).unwrap();
        assert_eq!(Value::from_json(&value.to_json(&ty), &ty), Ok(value));
    }
    let json = serde_json::json!({"Item": {"kind": 70_000, "name": ""}});
    let error = Value::from_json(&json, &Slot::ty()).unwrap_err();
    assert_eq!(
        error.to_string(),
        "in `Item`: in `kind`: expected u16, found 70000"
    );
}

#[cfg(feature = "json")]
#[test]
fn a_float_passes_through_json_text_unchanged_or_is_refused() {
    let read = |text: &str, ty| match Value::from_json(&text.parse().unwrap(), ty) {
        Ok(Value::Float(value)) => Some(value.to_bits()),
        _ => None,
    };
    let scattered = (0..20_000u64).map(|number| number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    for bits in scattered.chain([1 << 63, 1]) {
        let (wide, narrow) = (f64::from_bits(bits), f32::from_bits((bits >> 32) as u32));
        for (value, ty) in [(wide, &Type::F64), (narrow.into(), &Type::F32)] {
            let text = Value::Float(value).to_json(ty).to_string();
            assert!(
                value.is_nan() || read(&text, ty) == Some(value.to_bits()),
                "{text}"
            );
        }
    }
    // Its nearest f64 lies exactly between two f32s.
    let between = f64::from(7.038531e-26f32).to_bits();
    assert_eq!(read("7.038531e-26", &Type::F32), Some(between));
    assert_eq!(read("1e39", &Type::F32), None);
    assert_eq!(read(r#""1e999""#, &Type::F64), None);
}

#[test]
fn bytes_and_a_list_of_one_byte_values_encode_alike() {
    let list = Type::List(Box::new(Type::U8));
    let recode = |from, to| {
        worldkeep_schema::Crossing::Reading(&[])
            .recode(from, to)
            .unwrap()
    };
    assert!(recode(&list, &Type::Bytes).is_copy() && recode(&Type::Bytes, &list).is_copy());
    let converted = recode(&list, &Type::Bytes).convert(&[2, 200, 7]);
    assert_eq!(converted, Ok(vec![2, 200, 7]));
    assert!(!recode(&Type::Bytes, &Vec::<u16>::ty()).is_copy());
}

#[test]
fn a_bad_schema_is_refused_by_name() {
    let error_of = |spoil: fn(&mut TableDef)| {
        let mut table = TableDef {
            id: TableId(0),
            name: Bag::TABLE.into(),
            kind: TableKind::Rows,
            columns: Bag::columns(),
            key: vec![1, 3],
            indexes: Vec::new(),
            visibility: Visibility::Public,
            gone: Vec::new(),
        };
        spoil(&mut table);
        let schema = Schema {
            tables: vec![table],
            calls: Vec::new(),
        };
        schema
            .validate()
            .err()
            .map(|error| error.0)
            .unwrap_or_default()
    };
    assert_eq!(error_of(|_| {}), "");
    assert!(error_of(|table| table.key = vec![0]).contains("`weight`: only an ordered index"));
    assert!(error_of(|table| table.key = vec![99]).contains("no column number 99"));
    assert!(error_of(|table| table.key.clear()).contains("at least one column"));
    assert!(
        error_of(|table| table.columns[0].name = "owner".into()).contains("`owner` appears twice")
    );
    assert!(error_of(|table| table.name = "a;b".into()).contains("\"a;b\""));
    assert!(error_of(|table| table.columns[4].ty = Vec::<()>::ty()).contains("must hold data"));
    let only_unit = |table: &mut TableDef| {
        table.columns = vec![Field::new("id", Type::unit())];
        table.key = vec![0];
    };
    assert!(error_of(only_unit).contains("rows must hold data"));
}

#[test]
fn a_finite_float_is_not_written_as_an_infinite_one() {
    let write = |float: f64| Value::Float(float).write(&Type::F32, &mut Vec::new());
    assert!(write(1e39).is_err() && write(-1e39).is_err());
    for float in [0.1, f32::MAX.into(), f64::INFINITY, f64::NAN] {
        assert_eq!(write(float), Ok(()));
    }
}

#[test]
fn a_definition_has_attributes_only_if_it_needs_them_and_unknown_ones_are_passed_over() {
    use worldkeep_schema::Field;
    let plain = Field::new("a", Type::U8);
    assert_eq!(plain.to_bytes(), b"\x01a\x01");
    assert_eq!(
        Field::from_bytes(b"\x01#\x01\x63\x02xy\x01a\x01"),
        Ok(plain.clone())
    );

    let numbered = Field {
        number: Some(-1),
        ..plain
    };
    let bytes = [&b"\x01#\x01\x01\x11\x01"[..], &[0xff; 16], b"\x01a\x01"].concat();
    assert_eq!(numbered.to_bytes(), bytes);
    assert_eq!(Field::from_bytes(&bytes), Ok(numbered));
    for at in 0..bytes.len() {
        assert!(Field::from_bytes(&bytes[..at]).is_err());
        for byte in 0..=u8::MAX {
            let changed = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
            if let Ok(field) = Field::from_bytes(&changed) {
                assert_eq!(Field::from_bytes(&field.to_bytes()), Ok(field));
            }
        }
    }
}

/// Short rows of small values have their own ways through patches and keys.
#[test]
fn patches_and_keys_of_random_layouts_agree_with_reading_each_value() {
    use Type::*;
    let types = [
        U8,
        I8,
        U16,
        U32,
        I64,
        Bool,
        F32,
        String,
        Option(Box::new(U8)),
        Type::unit(),
    ];
    let mut rng = fastrand::Rng::with_seed(5);
    let byte =
        |rng: &mut fastrand::Rng| [0, 0, 1, 1, 2, 4, 0x7f, 0x80, 0x81, 0xff][rng.usize(..10)];
    for _ in 0..20_000 {
        let count = [rng.usize(1..9), rng.usize(1..40)][rng.usize(..2)];
        let columns = Vec::from_iter(
            (0..count)
                .map(|_| worldkeep_schema::Field::new("c", rng.choice(&types).unwrap().clone())),
        );
        let (layout, mut old) = (RowLayout::new(&columns, &[0]), Vec::new());
        for column in &columns {
            let mut draws = std::iter::repeat_with(|| [(); 10].map(|()| byte(&mut rng)));
            let value = |bytes: [u8; 10]| {
                Reader::new(&bytes)
                    .span(|it| column.ty.skip(it))
                    .ok()
                    .map(Vec::from)
            };
            old.extend(draws.find_map(value).unwrap());
        }
        let new = Vec::from_iter(old.iter().map(|&it| {
            if rng.usize(..old.len()) < 2 {
                byte(&mut rng)
            } else {
                it
            }
        }));
        let key = &new[..rng.usize(..=new.len().min(5))];
        assert_eq!(layout.has_key(&old, key), key == layout.column(&old, 0));
        assert_eq!(
            layout.read_key(&mut Reader::new(key)),
            Reader::new(key).span(|it| columns[0].ty.skip(it))
        );

        let (mut patch, mut patched) = (vec![9], vec![9]);
        let written = layout.check_and_write_patch(&old, &new, &mut patch);
        let checked = Type::structure("", columns).check(&new);
        assert_eq!(layout.check(&new), checked);
        assert_eq!(written, checked.map(|()| layout.changed(&old, &new)));
        if written.is_ok() {
            let mut reader = Reader::new(&patch[1..]);
            assert_eq!(layout.apply_patch(&old, &mut reader, &mut patched), written);
            assert_eq!((&patched[1..], reader.finish()), (&new[..], Ok(())));
        }
    }
}

#[test]
fn an_array_is_its_elements_and_no_other_number_of_them() {
    let (grid, ty) = ([[1u16, 300], [0, 7]], <[[u16; 2]; 2]>::ty());
    let bytes = grid.to_bytes();
    assert_eq!(bytes, [1, 0xac, 2, 0, 7]);
    assert_eq!(
        (Codec::from_bytes(&bytes), ty.check(&bytes)),
        (Ok(grid), Ok(()))
    );
    assert!(<[[u16; 2]; 2]>::from_bytes(&bytes[..4]).is_err() && ty.check(&bytes[..4]).is_err());
    assert_eq!(ty.to_string(), "[[u16; 2]; 2]");
}

#[test]
fn a_short_update_is_the_key_and_the_patch_or_nothing() {
    use worldkeep_schema::Field;
    use worldkeep_schema::short::Padded;

    let pair = Type::structure(
        "Pair",
        vec![Field::new("a", Type::U32), Field::new("b", Type::U8)],
    );
    let types = [
        Type::Bool,
        Type::U8,
        Type::U16,
        Type::I32,
        Type::U64,
        Type::F32,
        Type::String,
        Type::unit(),
        Type::Option(Box::new(Type::U32)),
        Type::List(Box::new(Type::U16)),
        Type::Array(Box::new(Type::I16), 2),
        Type::enumeration(
            "Either",
            vec![
                Field::new("No", Type::unit()),
                Field::new("Yes", pair.clone()),
            ],
        ),
        pair,
    ];
    let (mut rng, mut taken) = (fastrand::Rng::with_seed(7), 0);
    let byte =
        |rng: &mut fastrand::Rng| rng.choice([0, 0, 1, 1, 1, 2, 4, 0x7f, 0x80, 0xff]).unwrap();
    for _ in 0..2000 {
        let columns = (0..rng.usize(2..12)).map(|_| rng.choice(&types).unwrap().clone());
        let columns = Vec::from_iter(columns.map(|ty| Field::new("c", ty)));
        let mut layout = RowLayout::new(&columns, rng.choice([&[0][..], &[0, 1], &[1]]).unwrap());
        // Each row is a step from the last, so that shapes come again, and others are much like them.
        let mut old = [0; Padded::BYTES_MAX];
        for _ in 0..300 {
            let Ok(length) = layout.read_row(&mut Reader::new(&old)).map(<[u8]>::len) else {
                break;
            };
            let mut new = old;
            (0..rng.u8(1..4)).for_each(|_| new[rng.usize(..=length.min(29))] = byte(&mut rng));
            let padded = |room| Padded::at_start_of(room, length).unwrap();
            let mut written = vec![9];
            if let Some(update) =
                layout.write_short_update(padded(&old), padded(&new), &mut written)
            {
                let (old, new, mut expected) = (&old[..length], &new[..length], vec![9]);
                layout.write_key(old, &mut expected);
                assert!(new[..update.key_bytes] == expected[1..]);
                let changed = layout.check_and_write_patch(old, new, &mut expected);
                assert_eq!(changed.map(|it| it.0), Ok(update.changed.into()));
                assert_eq!(written, expected);
                taken += 1;
            }
            if layout.read_row(&mut Reader::new(&new)).is_ok() && rng.u8(..4) == 0 {
                old = new;
            }
        }
    }
    assert!(taken > 10_000, "{taken}");
}
