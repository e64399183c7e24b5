//! What a node asks of the operating system for its process as a whole.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::process::Child;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

#[cfg(target_os = "linux")]
use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
use worldkeep_logic::WasmCompiler;
use worldkeep_system::Limit;
pub(crate) use worldkeep_system::process_cpu_time as cpu_time;

/// The exit status after a panic, as for a panic of the main thread.
const PANICKED: i32 = 101;
const REPORT_TIME_MAX: Duration = Duration::from_secs(3);
/// More would only wait for memory.
const LOADING_THREADS_MAX: usize = 16;
/// A limit on data or addresses counts what each thread reserves, so a low one affords none.
const LIMIT_BYTES_PER_HELPER: u64 = 4 << 30;
/// Nor may helpers take the last threads, while the node still starts its own.
const LIMIT_THREADS_PER_HELPER: u64 = 64;

/// How a thread competes for a busy CPU. Where the process may not raise priorities, all are equal.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// Short turns on which heartbeats and every commit wait.
    Urgent,
    /// The single threads that every call passes through.
    High,
    Normal,
    /// Work that nobody's latency depends on.
    Low,
    /// Many threads that together should take only what others leave.
    Lowest,
}

#[cfg(target_os = "linux")]
impl Priority {
    fn niceness(self) -> Option<i32> {
        let step = match self {
            Priority::Urgent => -10,
            Priority::High => -5,
            Priority::Normal => 0,
            Priority::Low => 2,
            Priority::Lowest => 10,
        };
        let of_main_thread = getpriority_process(Some(getpid())).ok()?;
        Some(of_main_thread + step)
    }
}

/// During a gentle start: the threads that are to be raised at its end, and how far.
static AWAITING_PRIORITY: Mutex<Option<Vec<(Task, Priority)>>> = Mutex::new(None);

/// For a node that has restarted itself. Its players are on other nodes, which may share its machine, so
/// loading the world and compiling its module give way to those. Call it before [`run`](crate::run).
pub fn start_gently() {
    *awaiting_priority() = Some(Vec::new());
}

pub(crate) fn end_gentle_start() {
    let threads = awaiting_priority().take();
    for (thread, priority) in threads.into_iter().flatten() {
        if thread.is_own_thread() {
            thread.set_priority(priority);
        }
    }
}

fn awaiting_priority() -> MutexGuard<'static, Option<Vec<(Task, Priority)>>> {
    AWAITING_PRIORITY.lock().expect("a panic ends the process")
}

/// As any Rust thread has.
pub(crate) const STACK_BYTES: usize = 2 << 20;
/// For a thread that runs modules or plans queries.
pub(crate) const LARGE_STACK_BYTES: usize = WasmCompiler::THREAD_STACK_BYTES;

pub(crate) fn spawn(
    name: impl Into<String>,
    priority: Priority,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    spawn_with_stack(name, priority, STACK_BYTES, work)
}

/// Only the pages that a thread touches cost memory, but a limit on data counts them all.
pub(crate) fn spawn_with_stack(
    name: impl Into<String>,
    priority: Priority,
    stack_bytes: usize,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let thread = std::thread::Builder::new().name(name.into());
    let thread = thread.stack_size(stack_bytes);
    thread.spawn(move || {
        set_priority(None, priority);
        work();
    })?;
    Ok(())
}

/// Of a child, or else of this thread.
pub(crate) fn set_priority(child: Option<&Child>, priority: Priority) {
    match (&mut *awaiting_priority(), priority, child) {
        (Some(threads), Priority::High, None) => threads.push((Task::of(None), priority)),
        (Some(_), Priority::High, Some(_)) => {}
        _ => _ = Task::of(child).set_priority(priority),
    }
}

/// A thread or a process. Only Linux gives each thread a niceness of its own.
struct Task(#[cfg(target_os = "linux")] Pid);

#[cfg(target_os = "linux")]
impl Task {
    fn of(child: Option<&Child>) -> Task {
        Task(child.map_or_else(rustix::thread::gettid, Pid::from_child))
    }

    /// The number of one that has ended may be another program's by now.
    fn is_own_thread(&self) -> bool {
        Path::new(&format!("/proc/self/task/{}", self.0.as_raw_nonzero())).exists()
    }

    /// Returns whether that was allowed.
    fn set_priority(&self, priority: Priority) -> bool {
        (priority.niceness()).is_some_and(|it| setpriority_process(Some(self.0), it).is_ok())
    }
}

#[cfg(not(target_os = "linux"))]
impl Task {
    fn of(_: Option<&Child>) -> Task {
        Task()
    }

    fn is_own_thread(&self) -> bool {
        true
    }

    fn set_priority(&self, _: Priority) -> bool {
        false
    }
}

/// The least limit on tasks of the cgroups that `/proc/self/cgroup` lists as `groups`, and of their parents.
fn cgroup_tasks_max(root: &Path, groups: &str) -> Option<u64> {
    let directories = groups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        // Version 2 names no controller, and version 1 has a directory for each.
        matches!(controllers, "" | "pids").then(|| Path::new(controllers).join(path))
    });
    let read = |directory: &Path| {
        let text = std::fs::read_to_string(root.join(directory).join("pids.max")).ok()?;
        text.trim().parse::<u64>().ok()
    };
    (directories.filter_map(|it| it.ancestors().filter_map(read).min())).min()
}

#[test]
fn a_limit_on_tasks_is_found_in_a_cgroup_or_its_parents() {
    let root = tempfile::tempdir().unwrap();
    for (group, limit) in [("a", "24\n"), ("a/b", "max\n"), ("pids/c", "30\n")] {
        std::fs::create_dir_all(root.path().join(group)).unwrap();
        std::fs::write(root.path().join(group).join("pids.max"), limit).unwrap();
    }
    let found = ["0::/a/b\n", "5:memory:/a\n4:pids:/c\n", "0::/\n"]
        .map(|it| cgroup_tasks_max(root.path(), it));
    assert_eq!(found, [Some(24), Some(30), None]);
}

/// Lets the process load a world on many cores.
pub fn allow_parallel_loading() {
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let tasks_max = cgroup_tasks_max(Path::new("/sys/fs/cgroup"), &groups);
    let threads_max = Limit::Threads.get().into_iter().chain(tasks_max).min();
    let affordable = [
        least_memory_limit().map(|limit| limit / LIMIT_BYTES_PER_HELPER),
        threads_max.map(|limit| limit / LIMIT_THREADS_PER_HELPER),
    ];
    let wanted = cpu_count().min(LOADING_THREADS_MAX) as u64 - 1;
    let count = affordable.into_iter().flatten().fold(wanted, u64::min);
    worldkeep_state::parallel::allow_helpers(count as usize, || {
        #[cfg(target_os = "linux")]
        set_helpers_priority();
    });
}

/// A helper starts with its thread's priority, and keeps that only if it is normal or low. Each pass
/// waits for its slowest helper, so less makes loading on busy cores far slower.
#[cfg(target_os = "linux")]
fn set_helpers_priority() {
    let helper = Task::of(None);
    let kept = Priority::Normal.niceness()..=Priority::Low.niceness();
    // A process that may not raise it could not end its giving way.
    if let Some(threads) = &mut *awaiting_priority()
        && helper.set_priority(Priority::High)
    {
        helper.set_priority(Priority::Lowest);
        threads.push((helper, Priority::Normal));
    } else if !kept.contains(&getpriority_process(None).ok()) {
        helper.set_priority(Priority::Normal);
    }
}

/// But for one that only [refuses a query](worldkeep_query::contain_panic).
pub(crate) fn end_on_any_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if worldkeep_query::claim_panic(panic) {
            return tracing::error!("a request was refused because it met a bug: {panic}");
        }
        // The report waits for ever if nothing reads standard error.
        _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(REPORT_TIME_MAX);
            std::process::exit(PANICKED)
        });
        report(panic);
        std::process::exit(PANICKED);
    }));
}

pub(crate) fn fail(message: &str) -> ! {
    tracing::error!("stopping: {message}");
    std::process::exit(1)
}

/// Keeps huge pages from the process while it lives. A restart would inherit that, and may have more memory.
pub(crate) struct SmallPages {
    had_huge_pages: bool,
}

impl SmallPages {
    pub fn begin() -> Self {
        let had_huge_pages = allow_huge_pages(false);
        SmallPages { had_huge_pages }
    }
}

impl Drop for SmallPages {
    fn drop(&mut self) {
        allow_huge_pages(self.had_huge_pages);
    }
}

/// Returns whether they were allowed.
#[cfg(target_os = "linux")]
fn allow_huge_pages(allows: bool) -> bool {
    let were_disabled = rustix::thread::transparent_huge_pages_are_disabled();
    _ = rustix::thread::disable_transparent_huge_pages(!allows);
    were_disabled == Ok(false)
}

#[cfg(not(target_os = "linux"))]
fn allow_huge_pages(_: bool) -> bool {
    false
}

/// Raises the limit on open files as far as allowed, and returns it.
pub(crate) fn raise_open_files_limit() -> usize {
    _ = rlimit::increase_nofile_limit(u64::MAX);
    Limit::OpenFiles
        .get()
        .map_or(usize::MAX, |limit| limit as usize)
}

/// Honours CPU affinity and cgroup quotas.
pub(crate) fn cpu_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The bytes of a page and the ticks of a second, in which `/proc` counts.
fn proc_units() -> (u64, u32) {
    cfg_select! {
        target_os = "linux" => (
            rustix::param::page_size() as u64,
            rustix::param::clock_ticks_per_second() as u32,
        ),
        _ => (4096, 100),
    }
}

/// In bytes. All are zero where there is no `/proc`.
pub(crate) struct MemoryUse {
    pub addresses: u64,
    resident: u64,
    /// The part of that which is files, and so can be dropped.
    files: u64,
    pub data: u64,
}

impl MemoryUse {
    pub fn held(&self) -> u64 {
        self.resident.saturating_sub(self.files)
    }
}

pub(crate) fn memory_use() -> MemoryUse {
    memory_use_of(Path::new("/proc/self"))
}

pub(crate) fn memory_use_of(directory: &Path) -> MemoryUse {
    let sizes = std::fs::read_to_string(directory.join("statm")).unwrap_or_default();
    let bytes = |field| {
        let pages = sizes.split(' ').nth(field).and_then(|it| it.parse().ok());
        pages.unwrap_or(0u64) * proc_units().0
    };
    MemoryUse {
        addresses: bytes(0),
        resident: bytes(1),
        files: bytes(2),
        data: bytes(5),
    }
}

/// Zero where there is no `/proc`.
pub fn resident_bytes() -> u64 {
    memory_use().resident
}

/// The lower of this process's limits on data and on addresses, if it has one.
pub fn least_memory_limit() -> Option<u64> {
    let limits = [Limit::DataBytes, Limit::AddressBytes].map(Limit::get);
    limits.into_iter().flatten().min()
}

/// How much CPU time the process or thread with this directory in `/proc` has had.
pub(crate) fn cpu_time_of(directory: &Path) -> Option<Duration> {
    let stat = std::fs::read_to_string(directory.join("stat")).ok()?;
    // The name, which may hold anything, is the second field. The times are the 14th and 15th.
    let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: Option<u64> = times.map(|time| time.parse::<u64>().ok()).sum();
    Some(Duration::from_secs(ticks?) / proc_units().1)
}

/// With that of the helpers that it has now, which inherit its name.
pub(crate) fn cpu_time_of_thread(name: &str) -> Option<Duration> {
    cpu_time_of_threads().remove(name)
}

/// Threads of one name count together. There are none where there is no `/proc`.
pub(crate) fn cpu_time_of_threads() -> BTreeMap<String, Duration> {
    let mut times = BTreeMap::<_, Duration>::new();
    for thread in std::fs::read_dir("/proc/self/task")
        .into_iter()
        .flatten()
        .flatten()
    {
        if let Ok(name) = std::fs::read_to_string(thread.path().join("comm"))
            && let Some(time) = cpu_time_of(&thread.path())
        {
            *times.entry(name.trim_end().to_owned()).or_default() += time;
        }
    }
    times
}

#[cfg(target_os = "linux")]
#[test]
fn a_gentle_start_raises_its_threads_only_when_it_ends() {
    let start_thread = |priority, prepare: fn()| {
        let (sender, started) = std::sync::mpsc::channel();
        let stay = move || {
            prepare();
            sender.send(Task::of(None).0).unwrap();
            loop {
                std::thread::park();
            }
        };
        spawn("test", priority, stay).unwrap();
        started.recv().unwrap()
    };
    let niceness = |thread| getpriority_process(Some(thread)).unwrap();
    let usual = start_thread(Priority::High, || {});
    start_gently();
    let gentle = start_thread(Priority::High, || {});
    let helper = start_thread(Priority::Normal, set_helpers_priority);
    assert_eq!(niceness(gentle), niceness(getpid()));
    end_gentle_start();
    assert_eq!(niceness(gentle), niceness(usual));
    assert_eq!(niceness(helper), niceness(getpid()));
}
