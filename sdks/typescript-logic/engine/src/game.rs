//! The game's functions, and the entries that run them.

use crate::declarations::describe;
use crate::failures::{fail_at, fail_with};
use crate::quickjs::{self, Name, Thrown, Value};
use crate::values::Shape;
use crate::{call, host, promises, requests};
use std::cell::Cell;
use worldkeep_module::abi::{Entry, Header, Hook, Login, REPLY_ERROR, REPLY_OK};
use worldkeep_schema::{Codec, Reader, Type};

const HOOKS: [(&str, Hook); 5] = [
    ("init", Hook::Init),
    ("migrate", Hook::Migrate),
    ("connect", Hook::Connect),
    ("startSession", Hook::StartSession),
    ("disconnect", Hook::Disconnect),
];

struct Game {
    description: Vec<u8>,
    calls: Vec<Function>,
    hooks: Vec<(Hook, Function)>,
    conversions: Vec<Function>,
}

struct Function {
    run: Value,
    /// An error that was made where the function was declared.
    place: Value,
    argument: Shape,
    value: Shape,
    /// A conversion cannot reject.
    error: Option<Shape>,
    rejected_with: Name,
}

thread_local! {
    static GAME: Cell<Option<&'static Game>> = const { Cell::new(None) };
}

/// Ends the game's top level.
pub fn finish(declared: &Value) -> Result<(), Thrown> {
    let mut description = describe(declared)?;
    let (mut calls, mut hooks, mut conversions) = (Vec::new(), Vec::new(), Vec::new());
    for (call, definition) in declared
        .list("calls")?
        .iter()
        .zip(&description.schema.calls)
    {
        let [arguments, value, error] = definition.signature();
        calls.push(Function::new(call, &arguments, &value, Some(&error))?);
    }
    for (name, hook) in HOOKS {
        if let Some(function) = declared.field("hooks")?.optional(name)? {
            let unit = Type::unit();
            hooks.push((
                hook,
                Function::new(&function, &unit, &unit, Some(&Type::String))?,
            ));
            description.hooks.push(hook);
        }
    }
    for (function, conversion) in declared
        .list("conversions")?
        .iter()
        .zip(&description.conversions)
    {
        let table =
            &description.schema.tables[function.field("table")?.number("position")? as usize];
        let old = Type::structure("", conversion.from.clone());
        conversions.push(Function::new(function, &old, &table.row_type(), None)?);
    }
    let game = Game {
        description: description.to_bytes(),
        calls,
        hooks,
        conversions,
    };
    GAME.set(Some(Box::leak(Box::new(game))));
    requests::finish()
}

/// Returns the reply.
pub fn enter(input: &[u8]) -> Vec<u8> {
    let Some(game) = GAME.get() else {
        host::fail("this node is too old to run logic in TypeScript; upgrade the nodes first");
    };
    let input = &mut Reader::new(input);
    let begin_call = |input: &mut Reader<'_>| {
        call::begin(Header::decode(input).expect("the host sends a header"));
    };
    match Entry::decode(input).expect("the host names an entry") {
        Entry::Describe => [&[REPLY_OK], &game.description[..]].concat(),
        Entry::Call(position) => {
            begin_call(input);
            game.calls[position as usize].run(input)
        }
        Entry::Hook(wanted) => {
            begin_call(input);
            let login = Login::from_bytes(input.rest()).ok();
            let first = (login.as_ref()).and_then(|it| it.also_connects.then_some(Hook::Connect));
            call::CLAIMS.set(login.map(|it| it.claims));
            let mut reply = vec![REPLY_OK];
            for wanted in first.into_iter().chain([wanted]) {
                let found = game.hooks.iter().find(|it| it.0 == wanted);
                if let Some((_, function)) = found.filter(|_| reply[0] != REPLY_ERROR) {
                    reply = function.run(input);
                }
            }
            reply
        }
        Entry::Convert(position) => {
            call::begin_conversion();
            game.conversions[position as usize].run(input)
        }
        Entry::Derive(_) => host::fail("logic in TypeScript has no derived data"),
    }
}

impl Function {
    fn new(
        declared: &Value,
        argument: &Type,
        value: &Type,
        error: Option<&Type>,
    ) -> Result<Self, Thrown> {
        Ok(Function {
            run: declared.field("run")?,
            place: declared.field("place")?,
            argument: Shape::of(argument),
            value: Shape::of(value),
            error: error.map(Shape::of),
            rejected_with: Name::new("rejectedWith"),
        })
    }

    fn run(&self, input: &mut Reader<'_>) -> Vec<u8> {
        let argument = match self.argument {
            Shape::Unit => Value::object(),
            _ => self.argument.read(input),
        };
        let (ending, shape, result) = match self.run.call(&[argument]) {
            Ok(value) => (REPLY_OK, &self.value, value),
            Err(Thrown) => {
                let thrown = quickjs::take_thrown();
                match (
                    &self.error,
                    thrown.is_object().then(|| thrown.get(self.rejected_with)),
                ) {
                    (Some(shape), Some(Ok(error))) if !error.is_undefined() => {
                        (REPLY_ERROR, shape, error)
                    }
                    _ => fail_with(thrown),
                }
            }
        };
        if result.is_promise() {
            fail_at(&self.place, promises::NOT_ASYNCHRONOUS);
        }
        if let Some(complaint) = promises::complaint() {
            fail_at(&self.place, &complaint);
        }
        let mut reply = requests::take_buffer();
        reply.push(ending);
        if let Err(misfit) = shape.write(&result, &mut reply) {
            misfit.throw(if ending == REPLY_OK {
                "the result"
            } else {
                "the rejection"
            });
            fail_at(
                &self.place,
                &quickjs::take_thrown().text("message").unwrap_or_default(),
            );
        }
        if ending == REPLY_OK {
            call::add_tag(&mut reply);
        }
        reply
    }
}
