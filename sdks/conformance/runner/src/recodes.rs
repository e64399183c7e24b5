//! Prints what Rust makes of random pairs of types, for the other SDKs to compare with.
//!
//! A line has `reading` or `sending`, what is gone with commas between, the two types, and `mismatch`, `copy`,
//! `lossy` or `exact`. Values follow as `FROM>TO`, where `!` is a failure. All bytes are hexadecimal.

use crate::random_types::{any_type, change, name, put_in_arrays, value};
use fastrand::Rng;
use worldkeep_schema::{Codec, Crossing, Field, Recode, Source, Type};

const PAIRS: u64 = 10_000;

pub fn print() {
    for seed in 0..PAIRS {
        println!("{}", line(&mut Rng::with_seed(seed), false).join(" "));
    }
    for seed in 0..PAIRS / 4 {
        println!("{}", line(&mut Rng::with_seed(seed), true).join(" "));
    }
    for seed in 0..PAIRS / 2 {
        println!("{}", line_with_places(&mut Rng::with_seed(seed)).join(" "));
    }
}

fn line(random: &mut Rng, in_arrays: bool) -> Vec<String> {
    let (types, gone) = (pair(random, in_arrays), [name(random).to_owned()]);
    describe(random, &types, &gone)
}

fn line_with_places(random: &mut Rng) -> Vec<String> {
    let (in_arrays, mut gone) = (random.bool(), Vec::new());
    for _ in 0..8 {
        let path = Vec::from_iter((0..random.u8(1..4)).map(|_| name(random)));
        gone.extend([path[path.len() - 1].into(), format!(".{}", path.join("."))]);
    }
    let types = pair(random, in_arrays);
    describe(random, &types, &gone)
}

fn pair(random: &mut Rng, in_arrays: bool) -> Vec<Type> {
    let mut types = vec![any_type(random, 3); 2];
    for _ in 0..random.u32(1..3) {
        let is_harmless = random.bool();
        change(random, &mut types[1], is_harmless);
    }
    if in_arrays {
        put_in_arrays(random, &mut types);
    }
    random.shuffle(&mut types);
    types
}

fn describe(random: &mut Rng, types: &[Type], gone: &[String]) -> Vec<String> {
    let (from, to) = (&types[0], &types[1]);
    let (direction, crossing) = match random.bool() {
        true => ("reading", Crossing::Reading(gone)),
        false => ("sending", Crossing::Sending(gone)),
    };
    let mut words = vec![direction.into(), gone.join(",")];
    words.extend(types.iter().map(|ty| hex::encode(ty.to_bytes())));
    let Ok(mut recode) = crossing.recode(from, to) else {
        return [words, vec!["mismatch".into()]].concat();
    };
    if direction == "reading" {
        name_unknown_variants(&mut recode, from);
    }
    words.push(match (recode.is_copy(), recode.is_lossy()) {
        (true, _) => "copy".into(),
        (_, true) => "lossy".into(),
        _ => "exact".into(),
    });
    for bytes in (0..6).map(|_| value(random, from)) {
        let converted = recode.convert(&bytes).map_or("!".into(), hex::encode);
        words.push(format!("{}>{converted}", hex::encode(bytes)));
    }
    words
}

/// Where Rust finds no variant, the other SDKs write the position 2^32 - 1 and its name.
fn name_unknown_variants(recode: &mut Recode, from: &Type) {
    let parts = from.children();
    match recode {
        Recode::Copy(_) | Recode::Number { .. } | Recode::Unknown(_) => {}
        Recode::Wrap(inner) | Recode::DropsDefaults(inner) => name_unknown_variants(inner, from),
        Recode::Unwrap(inner)
        | Recode::Option(inner)
        | Recode::List(inner)
        | Recode::Array(inner, _) => {
            (parts.into_iter()).for_each(|part| name_unknown_variants(inner, part));
        }
        Recode::Struct { old, new } => {
            for source in new {
                if let Source::Old(at, inner) = source {
                    name_unknown_variants(inner, &old[*at].ty);
                }
            }
        }
        Recode::Enum(variants) => {
            for ((name, successor), payload) in variants.iter_mut().zip(parts) {
                if let Some((_, inner)) = successor {
                    name_unknown_variants(inner, payload);
                }
                let old = vec![Field::new("0", payload.clone())];
                let new = vec![Source::Constant(name.to_bytes())];
                successor.get_or_insert((u32::MAX.into(), Recode::Struct { old, new }));
            }
        }
    }
}

#[test]
fn a_value_means_the_same_after_a_harmless_change_and_comes_back() {
    use worldkeep_schema::Value;
    for seed in 0..PAIRS {
        let random = &mut Rng::with_seed(seed);
        let old = any_type(random, 3);
        let (mut new, bytes) = (old.clone(), value(random, &old));
        change(random, &mut new, true);
        let sent = Crossing::Sending(&[]).recode(&old, &new).unwrap();
        let sent = sent.convert(&bytes).unwrap();

        // JSON goes by names too, and shares no code with the conversion.
        let (by_json, mut expected) = (Value::from_json(&old.json_of(&bytes), &new), Vec::new());
        by_json.unwrap().write(&new, &mut expected).unwrap();
        assert_eq!(sent, expected, "{old:#} to {new:#}");

        let read = Crossing::Reading(&[]).recode(&new, &old).unwrap();
        assert_eq!(read.convert(&sent), Ok(bytes), "{new:#} to {old:#}");
        for at in 0..sent.len() {
            let damaged = [&sent[..at], &[random.u8(..)], &sent[at + 1..]].concat();
            let is_valid = new.check(&damaged).is_ok();
            assert!(
                read.convert(&damaged)
                    .map_or(true, |it| is_valid && old.check(&it).is_ok())
            );
        }
    }
}
