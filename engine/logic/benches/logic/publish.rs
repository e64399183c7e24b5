//! Publishes a module the size of a shipped MMO's through a writer, then new code for it.

use crate::report;
use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};
use worldkeep_logic::{Compiler, WasmCompiler};
use worldkeep_module::abi::names::NO_STATICS;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Clock, Codec, Identity, Offset};
use worldkeep_state::{Attachment, Input};
use worldkeep_writer::{Effect, Writer, WriterConfig};

const TABLES: usize = 350;
const CALLS: usize = 680;
const COLUMN_TYPES: [&str; 7] = [
    "i32",
    "u64",
    "Vec<Slot>",
    "String",
    "f32",
    "bool",
    "Option<Timestamp>",
];

fn source() -> Result<String, std::fmt::Error> {
    let mut source = String::from(
        "use worldkeep_module::prelude::*;
         #[data] pub struct Slot { item: Option<(u32, u16)>, locked: bool }",
    );
    for table in 0..TABLES {
        let audience = match table % 10 {
            0 => format!(
                "rule = \"owner IN (SELECT id FROM t{} WHERE account = :viewer)\"",
                table + 1
            ),
            1 | 2 => String::new(),
            _ => "public".into(),
        };
        let account = if table % 10 == 1 {
            "#[index] account: Identity,"
        } else {
            ""
        };
        write!(
            source,
            "#[table({audience})] pub struct T{table} {{ #[key] id: u64, #[index(ordered)] owner: u64, {account}"
        )?;
        for column in 0..2 + table % 6 {
            write!(
                source,
                "c{column}: {},",
                COLUMN_TYPES[(table + column) % COLUMN_TYPES.len()]
            )?;
        }
        writeln!(source, "}}")?;
    }
    for call in 0..CALLS {
        let [a, b, c] = [call, call * 7 + 1, call * 13 + 2].map(|table| table % TABLES);
        writeln!(
            source,
            "#[call] pub fn call{call}(cx: &Context, id: u64, row: T{c}) -> Result<u64> {{
                let mut first = cx.require::<T{a}>(&id)?;
                ensure!(first.owner != {call}, \"{{id}} belongs to {{}}\", first.owner);
                for mut other in cx.filter(T{b}::OWNER, &first.owner) {{
                    other.owner = id + 1;
                    cx.update(&other);
                }}
                first.owner += cx.random_below(9);
                cx.update(&first);
                cx.insert(&T{c} {{ id: cx.next_id::<T{c}>(), ..row }});
                Ok(first.owner)
            }}"
        )?;
    }
    let tables = String::from_iter((0..TABLES).map(|table| format!("T{table},")));
    let calls = String::from_iter((0..CALLS).map(|call| format!("Call{call},")));
    writeln!(source, "module! {{ tables: [{tables}], calls: [{calls}] }}")?;
    Ok(source)
}

fn build() -> Vec<u8> {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("large-module");
    let manifest = format!(
        "package = {{ name = 'large', edition = '2024' }}
         lib.path = 'lib.rs'
         dependencies.worldkeep-module.path = '{}/../../crates/module'
         [workspace]",
        env!("CARGO_MANIFEST_DIR")
    );
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("Cargo.toml"), manifest).unwrap();
    fs::write(directory.join("lib.rs"), source().unwrap()).unwrap();
    worldkeep_devtools::build_module(directory).unwrap()
}

/// Runs the writer until it rests. Returns its longest turn, which is how long a call could wait.
fn drive(writer: &mut Writer, compiler: &WasmCompiler, input: Input) -> Duration {
    let mut input = Some(input.to_bytes());
    let (mut effects, mut longest) = (Vec::new(), Duration::ZERO);
    let (mut compiled, mut has_work) = (None, true);
    while has_work || !effects.is_empty() {
        let started = Instant::now();
        if let Some(input) = input.take() {
            writer.inputs(Clock::default(), input.into());
        }
        for effect in effects.drain(..) {
            match effect {
                Effect::Propose { term, batch } => writer.durable(&batch, term).unwrap(),
                Effect::Compile(module) => {
                    writer.compiled(module.digest(), Ok(compiled.take().unwrap()))
                }
                Effect::Log(_) => {}
            }
        }
        has_work = writer.poll(Clock::default()) == Some(Clock::default().now);
        effects.extend(std::iter::from_fn(|| writer.next_effect()));
        longest = longest.max(started.elapsed());
        // A node does this on another thread.
        compiled = effects.iter().find_map(|effect| match effect {
            Effect::Compile(module) => Some(compiler.compile(module.bytes()).unwrap()),
            _ => None,
        });
    }
    longest
}

pub fn run() {
    let (mut writer, compiler) = (
        Writer::new(WriterConfig::default()),
        WasmCompiler::new().unwrap(),
    );
    writer.lead(Clock::default(), 1);
    let attachment = Attachment {
        node_boot: 1,
        connection: 1,
    };
    let open = Input::Open {
        attachment,
        identity: Identity::default(),
        admin: true,
        presence: false,
        stream: None,
        seen: worldkeep_state::Seen::of(writer.world(), None),
        claims: Vec::new(),
    };
    drive(&mut writer, &compiler, open);
    let stream = writer
        .world()
        .stream_attached_as(attachment)
        .unwrap()
        .session()
        .stream;

    let started = Instant::now();
    let first = build();
    report("large/build", started.elapsed().as_secs_f64(), "s");
    report("large/size", first.len() as f64 / 1e6, "MB");
    // A custom section makes it another module, which is staged and compiled like any other.
    let second = [&first[..], b"\0\x02\x01v"].concat();
    // Without its last section it is rewritten as a game with statics is.
    assert!(first.ends_with(NO_STATICS.as_bytes()));
    let third = first[..first.len() - NO_STATICS.len() - 3].to_vec();
    let modules = [
        ("first", first),
        ("code_only", second),
        ("with_statics", third),
    ];
    for (sequence, (name, module)) in (1..).zip(modules) {
        let action = Action::Publish(Publish::new(module));
        let request = Input::Request {
            stream,
            epoch: 1,
            sequence,
            acknowledged: 0,
            mark: 1,
            weight: 1,
            action,
        };
        let started = Instant::now();
        let held = drive(&mut writer, &compiler, request);
        assert_eq!(
            writer.world().offset(),
            Offset(sequence),
            "the publish was refused"
        );
        report(
            &format!("large/{name}/publish"),
            started.elapsed().as_secs_f64(),
            "s",
        );
        report(
            &format!("large/{name}/held"),
            held.as_secs_f64() * 1e3,
            "ms",
        );
    }
}
