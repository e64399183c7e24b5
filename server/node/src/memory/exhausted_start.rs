//! Has a node with a disk wait, where it would run out of memory at each start.
//!
//! The [measure](worldkeep_state::Capacity) by which a node gives up a world must let pass whatever
//! the voters might need, so it misses some records that do not fit. A failed allocation cannot be
//! undone. So a process that meets one before it has served runs its program again, and that run
//! loads nothing. It still answers for its disk, and says what it waits for.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::Duration;

use worldkeep_parts::{MORE_MEMORY, ToReplica};
use worldkeep_system::PreparedProgram;

use crate::threads::{Envelope, Router};
use crate::{process, stop_signals};

const STACK_BYTES: usize = 64 << 10;
const CHECK_PERIOD: Duration = Duration::from_millis(10);
/// The lack may have been a passing one, so the node tries again. Each pause is twice as long as the last.
const FIRST_PAUSE: Duration = Duration::from_secs(15);

/// The next run would inherit the priority of the thread that ran out.
static RESTARTER: OnceLock<Thread> = OnceLock::new();
static MAY_RESTART: AtomicBool = AtomicBool::new(false);
static IS_EXHAUSTED: AtomicBool = AtomicBool::new(false);
static PAUSE: OnceLock<Duration> = OnceLock::new();

/// Has `next` take this process's place if that runs out of memory before it has served.
pub fn restart_if_start_is_exhausted(next: &Command) {
    let Some(next) = PreparedProgram::of(next) else {
        return;
    };
    stop_signals::prepare();
    let restart = move || {
        while !IS_EXHAUSTED.load(SeqCst) && MAY_RESTART.load(SeqCst) {
            std::thread::park();
        }
        if MAY_RESTART.load(SeqCst) && !stop_signals::give_up_stop_signals() {
            next.replace_process();
        }
        MAY_RESTART.store(false, SeqCst);
    };
    MAY_RESTART.store(true, SeqCst);
    let thread = std::thread::Builder::new().name("restarter".to_owned());
    match thread.stack_size(STACK_BYTES).spawn(restart) {
        Ok(thread) => _ = RESTARTER.set(thread.thread().clone()),
        Err(_) => MAY_RESTART.store(false, SeqCst),
    }
}

/// It returns only if the process has to end. It allocates nothing.
pub fn note_exhaustion() {
    if let Some(restarter) = RESTARTER.get() {
        IS_EXHAUSTED.store(true, SeqCst);
        restarter.unpark();
        while MAY_RESTART.load(SeqCst) {
            std::thread::sleep(CHECK_PERIOD);
        }
    }
}

/// A node that has served may well get through its next start.
pub(crate) fn end_start() {
    MAY_RESTART.store(false, SeqCst);
    RESTARTER.get().into_iter().for_each(Thread::unpark);
}

/// For the run that follows so many exhausted starts in a row. Call it before [`run`](crate::run).
pub fn wait_for_memory(exhausted_starts: u32) {
    _ = PAUSE.set(FIRST_PAUSE * 2u32.saturating_pow(exhausted_starts.saturating_sub(1)));
}

/// Call it before the replica's first turn.
pub(crate) fn give_up_world_if_waiting(router: &Arc<Router>) -> std::io::Result<()> {
    let Some(&pause) = PAUSE.get() else {
        return Ok(());
    };
    let reason = format!(
        "{MORE_MEMORY}: this node ran out while it loaded the world and applied its log; \
         it tries again after {} s",
        pause.as_secs()
    );
    (router.replica).send(Envelope::Mail(ToReplica::NoRoom(reason)));
    let router = Arc::clone(router);
    process::spawn_with_stack(
        "restarter",
        process::Priority::Normal,
        STACK_BYTES,
        move || {
            std::thread::sleep(pause);
            router.restart.notify_one();
        },
    )
}
