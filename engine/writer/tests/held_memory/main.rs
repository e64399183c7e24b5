//! Compares a voter's limit with what its two copies of the world take from the allocator.

mod logins;
mod random_schemas;

use fastrand::Rng;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use std::alloc::System;
use std::cell::Cell;
use std::sync::Mutex;
use std::time::Duration;
use worldkeep_logic::{Compiler, Logic, NativeCompiler, native_module};
use worldkeep_protocol::{Action, Publish, Replacement, TableRows};
use worldkeep_schema::{Clock, Codec, Identity, Moment, Reader, StreamId, Timestamp};
use worldkeep_state::{Applied, Attachment, Input, Receipt, Seen, World};
use worldkeep_writer::{Effect, Writer, WriterConfig};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Each test holds it, since the allocator counts for all threads.
static ALONE: Mutex<()> = Mutex::new(());

const LIMIT: usize = 24 << 20;

thread_local! {
    /// How many rows the hook writes, and how long their names are.
    static HOOK: Cell<(u32, u32)> = const { Cell::new((0, 0)) };
}

mod game {
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Rank {
        #[key]
        pub id: u32,
        #[index]
        pub name: String,
        #[index(ordered)]
        pub a: u8,
        #[index(ordered)]
        pub b: u8,
        #[index(ordered)]
        pub c: u8,
        #[index(ordered)]
        pub d: u8,
        #[index(ordered)]
        pub e: u8,
        #[index(ordered)]
        pub f: u8,
    }

    #[call]
    pub fn put(cx: &Context, count: u32, width: u32) {
        let first = cx.count::<Rank>() as u32;
        for id in first..first + count {
            let name = format!("{id:0$}", width as usize);
            cx.insert(&Rank {
                id,
                name,
                a: 0,
                b: 0,
                c: 0,
                d: 0,
                e: 0,
                f: 0,
            });
        }
    }

    #[table(rule = "first = :viewer OR second = :viewer OR third = :viewer OR fourth = :viewer")]
    pub struct Letter {
        #[key]
        pub id: u32,
        #[index(ordered)]
        pub text: String,
        pub first: Identity,
        pub second: Identity,
        pub third: Identity,
        pub fourth: Identity,
    }

    #[table]
    pub struct Region {
        #[key]
        pub id: u32,
        pub weather: u8,
        pub terrain: Vec<u8>,
    }

    #[event(public)]
    pub struct Spark {
        pub is_bright: bool,
    }

    /// Each letter begins short.
    #[call]
    pub fn write(cx: &Context, count: u32, width: u32) {
        let (from, me) = (cx.count::<Letter>() as u32, cx.caller());
        for (id, width) in (from..from + count).flat_map(|id| [(id, 0), (id, width)]) {
            let text = format!("{id:0$}", width as usize);
            cx.upsert(&Letter {
                id,
                text,
                first: me,
                second: me,
                third: me,
                fourth: me,
            });
        }
    }

    #[call(timer, deadline_ms = 1000, writes_mib = 8)]
    fn tick(cx: &Context, ranks: u32, sparks: u32) {
        put(cx, ranks, 0);
        (0..sparks).for_each(|_| cx.emit(&Spark { is_bright: true }));
    }

    #[call]
    pub fn start(cx: &Context, ranks: u32, sparks: u32) {
        cx.at(cx.now(), &Tick { ranks, sparks });
    }

    #[call]
    pub fn reject(_cx: &Context, bytes: u32) -> Result<()> {
        Err("x".repeat(bytes as usize))
    }

    fn fill(cx: &Context) -> Result<()> {
        let (count, width) = crate::HOOK.get();
        put(cx, count, width);
        Ok(())
    }

    module! {
        tables: [Rank, Letter, Region, Spark],
        calls: [Put, Reject, Write, Tick, Start],
        migrate: fill,
    }
}

fn allocated() -> usize {
    let stats = ALLOCATOR.stats();
    stats.bytes_allocated - stats.bytes_deallocated
}

struct Voter {
    writer: Writer,
    committed: World,
    clock: Clock,
    connections: u64,
    opened: Option<StreamId>,
    allocated_most: usize,
    /// In place of the fixed game.
    logic: Option<Box<dyn Logic>>,
}

impl Voter {
    fn new() -> Self {
        let config = WriterConfig {
            stopwatch: Some(|| Duration::ZERO),
            cpu_clock: Some(|| Duration::ZERO),
            ..WriterConfig::default()
        };
        let mut voter = Voter {
            writer: Writer::new(config),
            committed: World::new(),
            clock: Clock {
                now: Moment(0),
                wall: Timestamp(0),
            },
            connections: 0,
            opened: None,
            allocated_most: 0,
            logic: None,
        };
        voter.committed.keep_added_indexes();
        voter.writer.lead(voter.clock, 1);
        voter.send([Input::MemoryLimit {
            voter: 1,
            size_bytes_max: LIMIT as u64,
            voters: Vec::new(),
        }]);
        voter
    }

    fn send(&mut self, inputs: impl IntoIterator<Item = Input>) {
        let bytes = Vec::from_iter(inputs.into_iter().flat_map(|input| input.to_bytes()));
        self.writer.inputs(self.clock, bytes.into());
        let mut has_more = true;
        while has_more {
            has_more = (self.writer.poll(self.clock)).is_some_and(|wake| wake <= self.clock.now);
            while let Some(effect) = self.writer.next_effect() {
                has_more = true;
                match effect {
                    Effect::Propose { batch, .. } => self.commit(&batch),
                    Effect::Compile(module) => {
                        let logic =
                            (NativeCompiler::new().with(&game::MODULE)).compile(module.bytes());
                        (self.writer)
                            .compiled(module.digest(), self.logic.take().map_or(logic, Ok));
                    }
                    Effect::Log(_) => {}
                }
            }
        }
    }

    fn commit(&mut self, batch: &[u8]) {
        let (mut reader, mut applied) = (Reader::new(batch), Applied::default());
        while !reader.is_empty() {
            (self.committed.apply_next(&mut reader, &mut applied)).unwrap();
            if let Some(Receipt::Opened { stream, .. }) = applied.receipt {
                self.opened = Some(stream);
            }
        }
        self.allocated_most = self.allocated_most.max(allocated());
        self.writer.durable(batch, 1).unwrap();
    }

    /// Player 0 is an administrator.
    fn open(&mut self, player: u32) -> Option<StreamId> {
        self.connections += 1;
        self.send([Input::Open {
            attachment: Attachment {
                node_boot: 1,
                connection: self.connections,
            },
            identity: Identity(u128::from(player).to_le_bytes()),
            admin: player == 0,
            presence: false,
            stream: None,
            seen: Seen::of(&self.committed, None),
            claims: Vec::new(),
        }]);
        self.opened.take()
    }

    fn ask(&mut self, stream: StreamId, action: &Action, times: u64, acknowledges: bool) {
        let first = self.committed.stream(stream).unwrap().next_sequence();
        self.send((first..first + times).map(|sequence| Input::Request {
            stream,
            epoch: 1,
            sequence,
            acknowledged: if acknowledges { sequence - 1 } else { 0 },
            mark: u64::MAX,
            weight: 1,
            action: action.clone(),
        }));
    }

    fn call(&self, name: &str, arguments: impl Codec) -> Action {
        let call = self.committed.schema().call_named(name).unwrap().id;
        Action::Call {
            call,
            arguments: arguments.to_bytes(),
        }
    }

    fn replacement(&self, ids: std::ops::Range<u32>, dry_run: bool) -> Action {
        let table = self.committed.schema().table_named("region").unwrap();
        let rows = ids.flat_map(|id| (id, 0u8, Vec::<u8>::new()).to_bytes());
        let tables = vec![TableRows {
            table: table.name.clone(),
            columns: table.columns.clone(),
            rows: rows.collect(),
        }];
        Action::Replace(
            Replacement {
                tables,
                by: String::new(),
                dry_run,
            }
            .into(),
        )
    }

    fn publish(&mut self, admin: StreamId) {
        let publish = Publish::new(native_module(&game::MODULE));
        self.ask(admin, &Action::Publish(publish), 1, true);
    }
}

#[derive(Clone, Copy, Debug)]
enum Load {
    Rows,
    Hooks,
    LongRejections,
    ShortRejections,
    /// They leave nothing behind but the room that they took.
    AcknowledgedRejections,
    /// Their rule has a copy of a long index for each branch.
    Letters,
    LargeTicks,
    ManyEvents,
    Replacements,
}

fn held_under(loads: &[Load], players: u32, random: &mut Rng) -> usize {
    let (before, mut voter) = (allocated(), Voter::new());
    let admin = voter.open(0).unwrap();
    voter.publish(admin);
    let streams = Vec::from_iter((0..4000).filter_map(|number| voter.open(1 + number % players)));
    for stream in streams {
        let width = random.u32(0..8).pow(2);
        match random.choice(loads).unwrap() {
            Load::Rows => voter.ask(
                stream,
                &voter.call("put", (random.u32(..30), width)),
                1,
                true,
            ),
            Load::Hooks if random.u8(..) == 0 => {
                HOOK.set((random.u32(..60_000), width));
                voter.publish(admin);
            }
            Load::Letters => {
                let write = voter.call("write", (random.u32(..10), 20 * width));
                voter.ask(stream, &write, 1, true);
            }
            Load::LargeTicks if random.u8(..) == 0 => {
                voter.ask(
                    stream,
                    &voter.call("start", (random.u32(..60_000), 0u32)),
                    1,
                    true,
                );
            }
            Load::ManyEvents if random.u8(..) == 0 => {
                voter.ask(
                    stream,
                    &voter.call("start", (0u32, random.u32(..2_000_000))),
                    1,
                    true,
                );
            }
            Load::Replacements if random.u8(..) == 0 => {
                let first = random.u32(..1_000_000);
                let ids = first..first + random.u32(..250_000);
                voter.ask(admin, &voter.replacement(ids, random.u8(..4) == 0), 1, true);
            }
            Load::Hooks | Load::LargeTicks | Load::ManyEvents | Load::Replacements => {}
            Load::LongRejections => voter.ask(
                stream,
                &voter.call("reject", random.u32(..16_000)),
                2,
                false,
            ),
            Load::ShortRejections => voter.ask(
                stream,
                &voter.call("reject", random.u32(40..60)),
                100,
                false,
            ),
            Load::AcknowledgedRejections => {
                voter.ask(stream, &voter.call("reject", 16_000u32), 1, true);
                voter.ask(stream, &voter.call("reject", 0u32), 1, true);
            }
        }
    }
    most_held(voter, before)
}

fn most_held(voter: Voter, before: usize) -> usize {
    let held = voter.allocated_most - before;
    drop(voter);
    // Large tables are freed on another thread.
    let is_freed = |_| {
        std::thread::sleep(Duration::from_millis(10));
        allocated() < before + LIMIT / 256
    };
    assert!((0..6000).any(is_freed), "it was never freed");
    held
}

#[test]
fn no_mix_of_writes_hooks_and_rejections_holds_more_than_the_limit() {
    use Load::*;
    let _alone = ALONE.lock();
    let all = [
        Rows,
        Hooks,
        LongRejections,
        ShortRejections,
        AcknowledgedRejections,
    ];
    let large = [Letters, LargeTicks, ManyEvents, Replacements];
    let mixes = all.chunks(1).chain([&all[..2], &all[..]]);
    let mixes = mixes.chain(large.chunks(1)).chain([&large[..]]);
    let mut too_large = Vec::new();
    for (loads, seed) in mixes.zip(0..) {
        for players in [10, 4000] {
            let held = held_under(loads, players, &mut Rng::with_seed(seed));
            println!("{loads:?} of {players} players held {} KiB", held >> 10);
            assert!(held > LIMIT / 32, "{loads:?} did not run");
            too_large.extend((held > LIMIT * 9 / 8).then_some((loads, players, held)));
        }
    }
    assert!(too_large.is_empty(), "{too_large:?}");
}
