//! The object `__worldkeep`, through which the npm package reaches the engine. `src/native.ts` has its type.

use crate::call::{self, Phase};
use crate::quickjs::{self, HasNative, Name, Native, Thrown, Value, throw_type_error};
use crate::values::identity;
use crate::{failures, game, host, promises, requests};
use worldkeep_module::abi::{Op, Subject};

type Function = fn(&Value, &Value) -> Result<Value, Thrown>;

const FUNCTIONS: [(&str, Function); 19] = [
    ("request", |declared, _| requests::declare(declared)),
    ("finish", |game, _| {
        game::finish(game).map(|()| Value::UNDEFINED)
    }),
    ("throwWithoutStack", |it, _| {
        Err(quickjs::throw_without_stack(it.clone()))
    }),
    ("caller", |_, _| Ok(identity(call::header()?.caller.0))),
    ("isAdmin", |_, _| Ok(Value::boolean(call::header()?.admin))),
    ("now", |_, _| {
        Ok(Value::signed_bigint(call::header()?.now.0))
    }),
    ("timer", timer),
    ("random", |_, _| {
        call::draw(|it| it.u64(..)).map(Value::unsigned_bigint)
    }),
    ("randomFraction", |_, _| {
        call::draw(|it| it.f64()).map(Value::float)
    }),
    ("randomBelow", random_below),
    ("setTag", set_tag),
    ("claim", claim),
    ("log", log),
    ("scratch", |value, _| {
        quickjs::add_scratch(value);
        Ok(value.clone())
    }),
    ("enterFile", |is_of_game, _| {
        let was_of_game = quickjs::enter_file(is_of_game.as_integer() == Some(1_u8));
        Ok(Value::integer(was_of_game.into()))
    }),
    ("endTopLevel", |variables, _| {
        if call::phase() == Phase::TopLevel {
            promises::end_top_level();
            quickjs::make_constants(variables);
        }
        Ok(Value::UNDEFINED)
    }),
    // The build puts it in the place of a module's direct `eval`. A library could catch an error, and go on wrongly.
    ("refuseEval", |_, _| {
        failures::fail_here(
            "EvalError",
            "a library that is an ES module cannot use a direct eval, which would read other files' variables",
        )
    }),
    ("encodeText", |text, _| text.with_text(Value::bytes)),
    ("decodeText", |bytes, _| {
        Ok(Value::string(
            String::from_utf8_lossy(&bytes_of(bytes)?).as_bytes(),
        ))
    }),
];

struct Listed;

impl HasNative for Listed {
    const NATIVE: Native = |position, arguments| {
        let argument = |at| arguments.get(at).unwrap_or(const { &Value::UNDEFINED });
        FUNCTIONS[position].1(argument(0), argument(1))
    };
}

pub fn install() {
    let natives = Value::object();
    for (position, (name, _)) in FUNCTIONS.into_iter().enumerate() {
        natives.define(Name::new(name), Value::function::<Listed>(position));
    }
    Value::global_object().define(Name::new("__worldkeep"), natives);
}

fn bytes_of(value: &Value) -> Result<Vec<u8>, Thrown> {
    let mut bytes = Vec::new();
    let copied = value.copy_bytes(Vec::extend_from_slice, &mut bytes);
    (copied.map(|()| bytes)).ok_or_else(|| throw_type_error("the bytes must be a Uint8Array"))
}

fn timer(_: &Value, _: &Value) -> Result<Value, Thrown> {
    Ok(call::header()?.timer.map_or(Value::UNDEFINED, |firing| {
        let timer = Value::object();
        timer.define(Name::new("id"), Value::unsigned_bigint(firing.id.0));
        timer.define(Name::new("due"), Value::signed_bigint(firing.due.0));
        timer
    }))
}

fn random_below(bound: &Value, _: &Value) -> Result<Value, Thrown> {
    match bound.as_integer::<u64>() {
        Some(bound @ 1..=0x20_0000_0000_0000) => {
            call::draw(|it| Value::integer(it.u64(..bound) as i64))
        }
        _ => Err(throw_type_error(
            "the bound must be a whole number from 1 to 2^53",
        )),
    }
}

fn set_tag(tag: &Value, _: &Value) -> Result<Value, Thrown> {
    call::require("`cx`")?;
    match tag.as_integer::<u32>() {
        Some(number) => call::set_tag(&number.to_le_bytes()),
        None if tag.is_object() => call::set_tag(&bytes_of(tag)?),
        None => Err(throw_type_error(
            "a tag is a Uint8Array, or a whole number from 0 to 2^32 - 1",
        )),
    }?;
    Ok(Value::UNDEFINED)
}

fn claim(name: &Value, _: &Value) -> Result<Value, Thrown> {
    call::require("`cx`")?;
    let name = name.to_text()?;
    let claim = call::CLAIMS.with_borrow(|claims| match claims {
        Some(claims) => (claims.iter().find(|it| it.0 == name)).map(|it| it.1.clone()),
        None => host::request(
            Op::Claim,
            Subject::default(),
            name.as_bytes(),
            |count, text| (count > 0).then(|| String::from_utf8_lossy(text).into()),
        ),
    });
    Ok(claim.map_or(Value::UNDEFINED, |it| Value::string(it.as_bytes())))
}

/// The host takes no lines from a conversion.
fn log(level: &Value, text: &Value) -> Result<Value, Thrown> {
    let line = [
        &[level.as_integer().unwrap_or(0)],
        text.to_text()?.as_bytes(),
    ]
    .concat();
    if call::phase() != Phase::Conversion {
        host::request(Op::Log, Subject::default(), &line, |_, _| ());
    }
    Ok(Value::UNDEFINED)
}
