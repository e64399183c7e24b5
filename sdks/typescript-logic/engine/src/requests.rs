//! JavaScript functions that each make one kind of request to the host. The npm package says, for each,
//! which types its input and output have, and builds all else on them.

use crate::declarations::{read_subject, read_type};
use crate::quickjs::{HasNative, Native, Thrown, Value, throw_type_error};
use crate::values::Shape;
use crate::{call, host};
use std::cell::{Cell, RefCell};
use worldkeep_module::abi::{Op, Subject};
use worldkeep_schema::Reader;

const BUFFER_BYTES: usize = 256;

struct Request {
    /// Without one, the function returns its encoded input.
    op: Option<Op>,
    subject: Cell<Subject>,
    declared_subject: Option<Value>,
    /// Each with what an error calls it.
    inputs: Vec<(String, &'static Shape)>,
    answer: Answer,
}

enum Answer {
    /// Whether the count is above 0.
    Flag,
    Many(&'static Shape),
    /// For a count of 0, the function gets any output of the second shape, and then the arguments.
    One(&'static Shape, Option<&'static Shape>, Option<Value>),
}

thread_local! {
    static REQUESTS: RefCell<Vec<&'static Request>> = const { RefCell::new(Vec::new()) };
    /// A table's functions are made one after another, and share its shapes.
    static SHAPES: RefCell<Vec<(Value, &'static Shape)>> = const { RefCell::new(Vec::new()) };
    /// It is taken while it is in use, since a getter may make a request of its own.
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

fn shape_of(declared: Value) -> Result<&'static Shape, Thrown> {
    let find = |all: &Vec<(Value, _)>| Some(all.iter().rfind(|it| it.0.is_same(&declared))?.1);
    if let Some(shape) = SHAPES.with_borrow(find) {
        return Ok(shape);
    }
    let shape = &*Box::leak(Box::new(Shape::of(&read_type(&declared)?)));
    SHAPES.with_borrow_mut(|all| all.push((declared, shape)));
    Ok(shape)
}

fn op_named(name: &str) -> Result<Op, Thrown> {
    let found = (0..)
        .map_while(Op::from_code)
        .find(|op| format!("{op:?}") == name);
    found.ok_or_else(|| throw_type_error(&format!("there is no request `{name}`")))
}

/// Returns the function.
pub fn declare(declared: &Value) -> Result<Value, Thrown> {
    if call::phase() != call::Phase::TopLevel {
        return Err(throw_type_error(
            "tables and calls must be declared at a file's top level",
        ));
    }
    let shape = |name| declared.optional(name)?.map(shape_of).transpose();
    let input = |pair: &Value| Ok((pair.at(0)?.to_text()?, shape_of(pair.at(1)?)?));
    let request = Request {
        op: (declared.optional("op")?.map(|it| op_named(&it.to_text()?))).transpose()?,
        subject: Cell::default(),
        declared_subject: declared.optional("subject")?,
        inputs: Result::from_iter(declared.list("inputs")?.iter().map(input))?,
        answer: match (shape("many")?, shape("one")?) {
            (Some(each), _) => Answer::Many(each),
            (_, Some(one)) => Answer::One(one, shape("declined")?, declared.optional("otherwise")?),
            _ => Answer::Flag,
        },
    };
    REQUESTS.with_borrow_mut(|all| {
        all.push(Box::leak(Box::new(request)));
        Ok(Value::function::<Request>(all.len() - 1))
    })
}

/// Comes once the game has listed its tables.
pub fn finish() -> Result<(), Thrown> {
    BUFFER.set(Vec::with_capacity(BUFFER_BYTES));
    SHAPES.take();
    for request in REQUESTS.with_borrow(Vec::clone) {
        if let Some(declared) = &request.declared_subject {
            request.subject.set(read_subject(declared)?);
        }
    }
    Ok(())
}

/// An empty buffer, which usually has room already.
pub fn take_buffer() -> Vec<u8> {
    let mut buffer = BUFFER.take();
    buffer.clear();
    buffer
}

impl HasNative for Request {
    const NATIVE: Native = |position, arguments| {
        let (request, mut input) = (REQUESTS.with_borrow(|all| all[position]), take_buffer());
        let result = request.make(arguments, &mut input);
        BUFFER.set(input);
        result
    };
}

impl Request {
    #[inline(always)]
    fn make(&self, arguments: &[Value], input: &mut Vec<u8>) -> Result<Value, Thrown> {
        for (at, (name, shape)) in self.inputs.iter().enumerate() {
            let argument = arguments.get(at).unwrap_or(const { &Value::UNDEFINED });
            shape.write(argument, input).map_err(|it| it.throw(name))?;
        }
        let Some(op) = self.op else {
            return Ok(Value::bytes(input));
        };
        call::require("the world")?;
        host::request(op, self.subject.get(), input, |count, output| {
            let output = &mut Reader::new(output);
            match &self.answer {
                Answer::Flag => Ok(Value::boolean(count > 0)),
                Answer::Many(each) => Ok(each.read_many(count as usize, output)),
                Answer::One(one, ..) if count > 0 => Ok(one.read(output)),
                Answer::One(_, _, None) => Ok(Value::UNDEFINED),
                Answer::One(_, None, Some(otherwise)) => otherwise.call(arguments),
                Answer::One(_, Some(declined), Some(otherwise)) => {
                    otherwise.call(&[&[declined.read(output)], arguments].concat())
                }
            }
        })
    }
}
