//! Modules that the SDK did not make.

use crate::rig::{Rig, WASM, assert_mentions};
use probe::CountCalls;
use worldkeep_logic::{CompileError, Compiler, Description, Logic};
use worldkeep_module::abi::{CallLimits, Hint, Op, REPLY_TAGGED};
use worldkeep_schema::Codec;

const INPUT: u32 = 1 << 15;
const MEMORY_BYTES: u32 = 1 << 16;

/// A module that claims `description`, and runs `body` for every call.
fn forge(
    description: &Description,
    body: &str,
    more: &str,
) -> Result<Box<dyn Logic>, CompileError> {
    forge_encoded(&description.to_bytes(), body, more)
}

fn forge_encoded(
    description: &[u8],
    body: &str,
    more: &str,
) -> Result<Box<dyn Logic>, CompileError> {
    let reply = [&[0], description].concat();
    let data: String = reply.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let length = reply.len();
    let text = format!(
        r#"(module
            (import "worldkeep_v1" "request" (func $request (param i32 i32 i32 i32 i32 i32 i32) (result i64)))
            {more}
            (memory (export "memory") 1)
            (data (i32.const 0) "{data}")
            (func (export "worldkeep_v1_reserve") (param i32) (result i32) (i32.const {INPUT}))
            (func (export "worldkeep_v1_enter") (param i32) (result i64)
                (if (i32.eqz (i32.load8_u (i32.const {INPUT}))) (then (return (i64.const {length}))))
                (if (i32.eq (i32.const 2) (i32.load8_u (i32.const {INPUT}))) (then (return (i64.const 1))))
                {body}))"#
    );
    WASM.compile(&wat::parse_str(text).unwrap())
}

fn request(arguments: [u32; 7]) -> String {
    let arguments = arguments
        .map(|value| format!("(i32.const {value})"))
        .join(" ");
    format!("(call $request {arguments})")
}

fn refusal(compiled: Result<Box<dyn Logic>, CompileError>) -> String {
    match compiled.err() {
        Some(CompileError::Module(problem)) => problem,
        other => panic!("the module is not refused: {other:?}"),
    }
}

#[test]
fn a_module_with_an_unknown_attribute_is_refused() {
    let mut description = probe::MODULE.describe().to_bytes();
    let name = b"\x07account";
    let at = (description.windows(name.len()).position(|it| it == name)).unwrap();
    description.splice(at..at, *b"\x01#\x01\x63\x01x");
    let problem = refusal(forge_encoded(&description, "unreachable", ""));
    assert_mentions(&problem, "upgrade the nodes first");
}

#[test]
fn a_bad_module_is_refused_with_the_cause() {
    assert_mentions(&refusal(WASM.compile(b"")), "not a WebAssembly file");
    assert_mentions(
        &refusal(WASM.compile(b"\0asm\x01\0\0\0\x07")),
        "not valid WebAssembly",
    );
    assert_mentions(&refusal(WASM.compile(b"\0asm\x01\0\0\0")), "no `module!`");

    let mut description = probe::MODULE.describe();
    let with = |more: &str| refusal(forge(&description, "unreachable", more));
    assert_mentions(&with(r#"(import "wasi" "fd_write" (func))"#), "fd_write");
    assert_mentions(
        &with("(func $start (loop (br 0))) (start $start)"),
        "deadline",
    );
    let early = format!("(func $start (drop {})) (start $start)", request([0; 7]));
    assert_mentions(&with(&early), "while it was starting");

    description.schema.tables[1].name = "account".into();
    assert_mentions(
        &refusal(forge(&description, "unreachable", "")),
        "table `account` appears twice",
    );
}

#[test]
fn a_bad_request_or_reply_fails_the_call() {
    let description = probe::MODULE.describe();
    let reply = |address: u32, length: u32| {
        format!(
            "(i64.const {})",
            u64::from(address) << 32 | u64::from(length)
        )
    };
    let tagged = |tag_length: u8| {
        let store = |at, byte| format!("(i32.store8 (i32.const {at}) (i32.const {byte}))");
        store(9000, REPLY_TAGGED) + &store(9019, tag_length) + &reply(9000, 20)
    };
    for (body, expected) in [
        (request([99, 0, 0, 0, 0, 0, 0]), "no request 99"),
        (
            request([Op::Get as u32, 3, 0, 0, 0, 0, 0]),
            "no table number 3",
        ),
        (
            request([Op::Filter as u32, 0, 9, 0, 0, 0, 0]),
            "no index number 9",
        ),
        (
            request([Op::Get as u32, 0, 0, MEMORY_BYTES, 1, 0, 0]),
            "outside its memory",
        ),
        (
            request([Op::Get as u32, 0, 0, u32::MAX, u32::MAX, 0, 0]),
            "outside its memory",
        ),
        (
            request([Op::Count as u32, 0, 0, 0, 0, MEMORY_BYTES, 9]),
            "outside its memory",
        ),
        (
            request([Op::Insert as u32, 0, 0, 0, 1, 0, 0]),
            "not a row of `account`",
        ),
        (
            request([Op::Scan as u32, 0, 1, INPUT - 6, 6, 0, 0]),
            "only an ordered index",
        ),
        (
            request([Op::Schedule as u32, 0, 0, INPUT - 3, 3, 0, 0]),
            "the timer cannot make its call",
        ),
        (reply(MEMORY_BYTES, 1), "outside its memory"),
        (reply(0, 0), "reply is malformed"),
        (reply(0, 1), "the result is not a u32"),
        (tagged(19), "reply is malformed"),
        (tagged(16), "a tag has at most 15 bytes"),
        (tagged(15), "the result is not a u32"),
    ] {
        let mut rig = Rig::new(forge(&description, &body, "").unwrap());
        assert_mentions(&rig.attempt(CountCalls {}).unwrap_err(), expected);
    }
}

#[test]
fn a_request_and_a_reply_may_use_memory_that_the_call_has_just_added() {
    let count = |output: &str| {
        let start = [Op::Count as u32, 0, 0, 0, 0].map(|it| format!("(i32.const {it})"));
        format!(
            "(drop (call $request {} {output} (i32.const 9)))",
            start.join(" ")
        )
    };
    let body = format!(
        "{} (local.set 0 (i32.shl (memory.grow (i32.const 1)) (i32.const 16))) {}
         (i64.or (i64.shl (i64.extend_i32_u (local.get 0)) (i64.const 32)) (i64.const 2))",
        count("(i32.const 9000)"),
        count("(i32.add (local.get 0) (i32.const 1))"),
    );
    let mut rig = Rig::new(forge(&probe::MODULE.describe(), &body, "").unwrap());
    for id in 1..4u32 {
        rig.insert([probe::Account {
            id: id as _,
            name: id.to_string(),
            guild: None,
            gold: 0,
        }]);
        assert_eq!(rig.call(CountCalls {}).ok(), Some(id));
    }
}

/// Each request is followed by a trap, so the rig checks that whatever it did was undone.
#[test]
fn random_requests_never_panic_the_host() {
    let description = probe::MODULE.describe();
    let word = |number: u32| format!("(i32.load8_u (i32.const {}))", INPUT + 29 + number);
    let body = format!(
        "(drop (call $request {} {} {} (i32.const {}) {} (i32.const 9000) (i32.const 9000))) unreachable",
        word(0),
        word(1),
        word(2),
        INPUT + 33,
        word(3),
    );
    let mut rig = Rig::new(forge(&description, &body, "").unwrap());
    rig.insert((0..4).map(|id| probe::Account {
        id,
        name: id.to_string(),
        guild: None,
        gold: 0,
    }));
    assert_eq!(
        2 + rig.context.to_bytes().len(),
        29,
        "where the arguments start"
    );
    let call = worldkeep_logic::Entry::Call(rig.call_id("count_calls"));
    let mut random = fastrand::Rng::with_seed(1);
    let mut served = 0;
    for _ in 0..5000 {
        let mut request = vec![
            random.u8(..20),
            random.u8(..4),
            random.u8(..4),
            random.u8(..8),
        ];
        request.extend((0..8).map(|_| random.choice([0, 0, 1, 2, 0x80, 0xff]).unwrap()));
        let failure = rig.invoke(call, &request).0.unwrap_err();
        served += u32::from(format!("{failure:?}").contains("aborted"));
    }
    assert!(served > 500, "only {served} requests were well formed");
}

#[test]
fn limits_beyond_the_ceiling_or_for_a_players_call_are_refused() {
    for (call, deadline_ms, writes_mib, expected) in [
        ("disband", Some(1001), None, "from 1 to 1000"),
        ("disband", None, Some(9), "from 1 to 8"),
        ("disband", Some(0), Some(1), "from 1 to 1000"),
        ("pay", Some(30), None, "only a `timer` or an `admin`"),
        ("nothing", Some(30), None, "no call `nothing`"),
    ] {
        let (mut description, call) = (probe::MODULE.describe(), call.into());
        description.hints.push(Hint::Limits(CallLimits {
            call,
            deadline_ms,
            writes_mib,
        }));
        assert_mentions(&refusal(forge(&description, "unreachable", "")), expected);
    }
}
