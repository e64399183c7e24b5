//! What a call costs with its transaction, and without the writer around it.

use crate::{install, native, report};
use std::time::{Duration, Instant};
use worldkeep_logic::{Compiler, Context, Entry, Logic, WasmCompiler};
use worldkeep_module::abi::names::NO_STATICS;
use worldkeep_schema::{Call, Timestamp};
use worldkeep_state::{Cause, Undo, World};

const ACCOUNTS: u32 = 100_000;
/// The probe's init hook skips this many ids.
const FIRST_ACCOUNT: u32 = 11;
const ROUNDS: usize = 15;

pub struct Host {
    name: &'static str,
    pub world: World,
    logic: Box<dyn Logic>,
}

impl Host {
    pub fn empty(name: &'static str, mut logic: Box<dyn Logic>) -> Host {
        let mut world = World::new();
        install(&mut world, &mut *logic);
        Host { name, world, logic }
    }

    /// Of the probe, with its accounts.
    pub fn new(name: &'static str, logic: Box<dyn Logic>) -> Host {
        let mut host = Host::empty(name, logic);
        let accounts = (0..ACCOUNTS).map(|number| probe::Open {
            name: format!("p{number}"),
            guild: None,
        });
        host.time(&Vec::from_iter(accounts));
        host
    }

    pub fn time<C: Call>(&mut self, calls: &[C]) -> Duration {
        let id = self.world.schema().call_named(C::NAME).unwrap().id;
        let context = Context {
            now: Timestamp(1 << 50),
            ..Context::default()
        };
        let (mut arguments, mut reply) = (Vec::new(), Vec::new());
        let started = Instant::now();
        for calls in calls.chunks(256) {
            let (mut undo, mut batch) = (Undo::default(), Vec::new());
            for call in calls {
                arguments.clear();
                call.encode(&mut arguments);
                let mut transaction = self.world.begin(&mut undo);
                let result = self.logic.invoke(
                    Entry::Call(id),
                    &context,
                    &arguments,
                    &mut transaction,
                    &mut reply,
                );
                if result.is_ok() {
                    transaction.commit(&Cause::Timer(id), &mut batch);
                }
            }
            self.logic.take_log();
        }
        started.elapsed()
    }
}

/// The hosts take turns, so that a busy machine slows both. Reports each one's median.
fn compare<C: Call>(hosts: &mut [Host; 3], name: &str, calls: &[C]) {
    let rounds = [(); ROUNDS].map(|()| hosts.each_mut().map(|host| host.time(calls)));
    for (position, host) in hosts.iter().enumerate() {
        let mut times = rounds.map(|round| round[position]);
        times.sort();
        let nanoseconds = times[ROUNDS / 2].as_secs_f64() * 1e9 / calls.len() as f64;
        report(&format!("{name}/{}", host.name), nanoseconds, "ns");
    }
}

/// The probe has statics. The second of these runs as a game that has none.
pub fn probe_modules() -> (Vec<u8>, Vec<u8>) {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/probe");
    let module = worldkeep_devtools::build_module(directory).unwrap();
    let length = NO_STATICS.len() as u8;
    let plain = [&module, &[0, length + 1, length][..], NO_STATICS.as_bytes()].concat();
    (module, plain)
}

pub fn run() {
    let ((module, plain), compiler) = (probe_modules(), WasmCompiler::new().unwrap());
    let compile = |name, module: &[u8]| {
        let started = Instant::now();
        let logic = compiler.compile(module).unwrap();
        report(
            &format!("compile/{name}"),
            started.elapsed().as_secs_f64() * 1e3,
            "ms",
        );
        Host::new(name, logic)
    };
    let hosts = &mut [
        Host::new("native", native(&probe::MODULE)),
        compile("wasm", &plain),
        compile("wasm_with_statics", &module),
    ];

    compare(hosts, "empty", &vec![probe::CountCalls {}; 200_000]);
    let mut random = fastrand::Rng::with_seed(1);
    let mut account = || FIRST_ACCOUNT + random.u32(..ACCOUNTS);
    let payments = (0..200_000).map(|_| probe::Pay {
        from: account(),
        to: account(),
        amount: 1,
    });
    let mut payments = Vec::from_iter(payments);
    compare(hosts, "pay", &payments);
    (payments.iter_mut()).for_each(|payment| payment.amount = u64::MAX);
    compare(hosts, "rejected", &payments);
    let read = probe::ReadDerived {
        which: 0,
        scores: Vec::new(),
        ending: probe::Ending::Commit,
    };
    compare(hosts, "derived_data_and_a_log_line", &vec![read; 50_000]);
    compare(
        hosts,
        "panic",
        &vec![
            probe::Misbehave {
                misdeed: probe::Misdeed::Panic
            };
            200
        ],
    );
    let stopped = hosts[1].time(&vec![
        probe::Misbehave {
            misdeed: probe::Misdeed::Loop
        };
        20
    ]);
    report(
        "endless_loop/wasm",
        stopped.as_secs_f64() * 1e3 / 20.0,
        "ms",
    );
}
