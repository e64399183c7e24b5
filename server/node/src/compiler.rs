//! Compiles each module in a process of its own, since a small one can take any time and memory.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, ExitCode, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use worldkeep_logic::{CompileError, Compiler, Logic, WasmCompiler};

use crate::process::{self, Priority};
use crate::{Program, memory};

/// The program must answer this, and the three arguments after it, with [`compile_for_node`].
pub const COMPILE_COMMAND: &str = "compile-for-node";
/// The exit status with which the output is why the module is refused.
const REFUSED: u8 = 3;
/// The program's exit status when an allocation has failed.
const OUT_OF_MEMORY: i32 = 1;

const NEW_TIME_MAX: Duration = Duration::from_secs(300);
/// Earlier releases accepted modules without any limit.
const IN_FORCE_TIME_MAX: Duration = Duration::from_secs(3600);
/// No call runs without the module, and the machine's trouble may pass.
const IN_FORCE_TRIES: u32 = 3;
const TRY_PAUSE: Duration = Duration::from_secs(1);
/// The kernel's limit on data backs up the checks. It also counts room that is never written.
const DATA_PER_HELD_BYTE: u64 = 3;
/// A second thread needs room for three, so that a small voter can still compile a large function.
const HELD_BYTES_PER_THREAD: u64 = 96 << 20;
const CHECK_PERIOD: Duration = Duration::from_millis(10);
/// Checks are counted, and not seconds, so that a pause of the whole machine fails nothing.
const IDLE_CHECKS_MAX: u32 = 3000;

pub(crate) struct ConfinedCompiler {
    program: Program,
    wasm: WasmCompiler,
    new_bytes_max: u64,
    has_run: AtomicBool,
}

impl ConfinedCompiler {
    pub fn new(new_bytes_max: u64) -> Result<Self, CompileError> {
        let wasm = WasmCompiler::new()?;
        let program = Program::this()
            .map_err(|error| CompileError::Host(format!("cannot open this program: {error}")))?;
        Ok(Self {
            program,
            wasm,
            new_bytes_max,
            has_run: AtomicBool::new(false),
        })
    }

    fn compile_within(
        &self,
        module: &[u8],
        bytes_max: u64,
        time_max: Duration,
        priority: Priority,
    ) -> Result<Box<dyn Logic>, CompileError> {
        // The module that a starting voter finds staged in its log is most likely in force by now.
        let priority = match self.has_run.swap(true, Ordering::Relaxed) {
            true => priority,
            false => Priority::High,
        };
        let machine_code = |module: &[u8]| {
            run_compiler(
                &self.program,
                self.wasm.spares_addresses(),
                module,
                bytes_max,
                time_max,
                priority,
            )
            .map_err(|error| {
                CompileError::Host(format!("this voter could not run its compiler: {error}"))
            })?
        };
        // SAFETY: this very program writes it, and then ends with success.
        unsafe { self.wasm.compile_with(module, machine_code) }
    }
}

impl Compiler for ConfinedCompiler {
    fn compile(&self, module: &[u8]) -> Result<Box<dyn Logic>, CompileError> {
        let compiled = self.compile_within(module, self.new_bytes_max, NEW_TIME_MAX, Priority::Low);
        if let Err(CompileError::Host(error)) = &compiled {
            tracing::error!("cannot compile a new module: {error}");
        }
        compiled
    }

    fn compile_in_force(&self, module: &[u8]) -> Result<Box<dyn Logic>, CompileError> {
        let mut tries = 1;
        loop {
            let bytes_max = memory::unused_bytes().max(self.new_bytes_max);
            // This voter is not ready until then, and after a cold start all calls wait.
            let compiled =
                self.compile_within(module, bytes_max, IN_FORCE_TIME_MAX, Priority::High);
            if let Err(error) = &compiled {
                tracing::error!(tries, "cannot compile the world's module: {error}");
            }
            if compiled.is_ok() || tries == IN_FORCE_TRIES {
                return compiled;
            }
            tries += 1;
            std::thread::sleep(TRY_PAUSE);
        }
    }
}

/// Fails if this process cannot run a compiler and hear its verdict, whatever that is.
pub fn check_compiler() -> io::Result<()> {
    let program = Program::this()?;
    run_compiler(
        &program,
        false,
        &[],
        u64::MAX,
        NEW_TIME_MAX,
        Priority::Normal,
    )
    .map(drop)
}

fn run_compiler(
    program: &Program,
    spares_addresses: bool,
    module: &[u8],
    bytes_max: u64,
    time_max: Duration,
    priority: Priority,
) -> io::Result<Result<Vec<u8>, CompileError>> {
    let affordable = (bytes_max / HELD_BYTES_PER_THREAD).saturating_sub(1);
    let threads = affordable.min(worldkeep_state::parallel::thread_count() as u64);
    // Ctrl-C is for the node, which goes on for a while.
    let mut child = worldkeep_system::shield_from_ctrl_c(&mut program.twin())
        .args([
            COMPILE_COMMAND,
            &bytes_max.saturating_mul(DATA_PER_HELD_BYTE).to_string(),
            // The child must not choose, since the limits that it inherits may have changed.
            &spares_addresses.to_string(),
            &threads.to_string(),
        ])
        // The allocator's first reserve would otherwise be larger than the limit.
        .env("MIMALLOC_ARENA_RESERVE", "32MiB")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()?;
    process::set_priority(Some(&child), priority);
    let pipes = child.stdin.take().zip(child.stdout.take());
    let output = std::thread::scope(|scope| {
        let (send, output) = mpsc::channel();
        let talking = std::thread::Builder::new().spawn_scoped(scope, move || {
            _ = send.send(exchange(module, pipes.expect("both are piped")));
        });
        let output = talking.and_then(|_| await_output(&child, &output, bytes_max, time_max));
        if !matches!(output, Ok(Ending::Output(_))) {
            _ = child.kill();
        }
        output
    });
    let status = child.wait()?;
    let too_costly = |what: String| {
        Err(CompileError::Module(format!(
            "compiling it takes more than the {what} that this voter allows; make it or its largest functions smaller"
        )))
    };
    Ok(match (output?, status.code()) {
        (Ending::OutOfTime, _) => too_costly(format!("{time_max:?}")),
        (Ending::Output(output), Some(0)) => Ok(output),
        (Ending::Output(output), Some(code)) if code == i32::from(REFUSED) => Err(
            CompileError::Module(String::from_utf8_lossy(&output).into_owned()),
        ),
        (Ending::OutOfMemory, _) | (_, Some(OUT_OF_MEMORY)) => {
            too_costly(format!("{} MiB of memory", bytes_max >> 20))
        }
        _ => return Err(io::Error::other(format!("it ended with {status}"))),
    })
}

fn exchange(
    module: &[u8],
    (mut input, mut output): (ChildStdin, ChildStdout),
) -> io::Result<Vec<u8>> {
    // If the compiler has ended, its status says why.
    _ = input.write_all(module);
    drop(input);
    let mut bytes = Vec::new();
    output.read_to_end(&mut bytes).map(|_| bytes)
}

enum Ending {
    Output(Vec<u8>),
    OutOfTime,
    OutOfMemory,
}

fn await_output(
    child: &Child,
    output: &Receiver<io::Result<Vec<u8>>>,
    bytes_max: u64,
    time_max: Duration,
) -> io::Result<Ending> {
    let directory = PathBuf::from(format!("/proc/{}", child.id()));
    let (mut used, mut idle_checks) = (Duration::ZERO, 0);
    while used < time_max {
        match output.recv_timeout(CHECK_PERIOD) {
            Err(RecvTimeoutError::Timeout) => {}
            sent => return sent.map_err(io::Error::other)?.map(Ending::Output),
        }
        if process::memory_use_of(&directory).held() > bytes_max {
            return Ok(Ending::OutOfMemory);
        }
        let now = process::cpu_time_of(&directory).unwrap_or(used + CHECK_PERIOD);
        idle_checks = if now == used { idle_checks + 1 } else { 0 };
        if idle_checks == IDLE_CHECKS_MAX {
            return Err(io::Error::other("it stood still"));
        }
        used = now;
    }
    Ok(Ending::OutOfTime)
}

/// The compiler's own process: a module comes on standard input, and its machine code goes out.
pub fn compile_for_node(bytes_max: u64, spares_addresses: bool, threads: usize) -> ExitCode {
    const BROKEN: u8 = 2;
    ExitCode::from(
        confine(bytes_max)
            .and_then(|()| compile_input(spares_addresses, threads))
            .unwrap_or(BROKEN),
    )
}

/// macOS refuses any useful limit on data, and Windows has none.
#[cfg(not(target_os = "linux"))]
fn confine(_: u64) -> io::Result<()> {
    Ok(())
}

#[cfg(target_os = "linux")]
fn confine(bytes_max: u64) -> io::Result<()> {
    use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // If the machine runs short all the same, the kernel is to end this process first.
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let limit = getrlimit(Resource::Data);
    let current = Some(bytes_max.min(limit.current.unwrap_or(u64::MAX)));
    Ok(setrlimit(Resource::Data, Rlimit { current, ..limit })?)
}

fn compile_input(spares_addresses: bool, threads: usize) -> io::Result<u8> {
    let mut module = Vec::new();
    io::stdin().read_to_end(&mut module)?;
    let compiler = WasmCompiler::with_layout(spares_addresses).map(|it| it.on_at_most(threads));
    let (output, status) = match compiler.and_then(|it| it.machine_code(&module)) {
        Ok(machine_code) => (machine_code, 0),
        Err(CompileError::Module(problem)) => (problem.into_bytes(), REFUSED),
        Err(CompileError::Host(problem)) => return Err(io::Error::other(problem)),
    };
    io::stdout().write_all(&output)?;
    io::stdout().flush().map(|()| status)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compiler_that_never_ends_is_given_up() {
        let mut child = std::process::Command::new("sh")
            .args(["-c", "while :; do :; done"])
            .spawn()
            .unwrap();
        let (_send, output) = mpsc::channel();
        let output = await_output(&child, &output, u64::MAX, Duration::from_millis(100));
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(matches!(output, Ok(Ending::OutOfTime)));
    }
}
