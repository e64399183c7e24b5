//! Linux and macOS.

use std::ffi::{CString, OsString};
use std::fs::{DirBuilder, File, Metadata, OpenOptions};
use std::io;
pub use std::os::fd::{AsFd as AsHandle, AsRawFd as AsRawSocket, OwnedFd as OwnedHandle};
use std::os::unix::ffi::OsStringExt;
pub use std::os::unix::fs::FileExt as ReadWriteAt;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::Access;
use rustix::process::Resource;
use rustix::time::ClockId;

use crate::{FileId, Limit, OwnerOnly};

impl FileId {
    pub fn of(file: &File) -> io::Result<Self> {
        file.metadata().map(Self::in_metadata)
    }

    pub fn at(path: &Path) -> io::Result<Self> {
        path.metadata().map(Self::in_metadata)
    }

    fn in_metadata(metadata: Metadata) -> Self {
        let (device, number) = (metadata.dev(), metadata.ino());
        Self { device, number }
    }
}

impl OwnerOnly for OpenOptions {
    fn owner_only(&mut self) -> &mut Self {
        self.mode(0o600)
    }
}

impl OwnerOnly for DirBuilder {
    fn owner_only(&mut self) -> &mut Self {
        self.mode(0o700)
    }
}

/// Opens it so that it can be synced.
pub fn open_directory(path: &Path) -> io::Result<File> {
    File::open(path)
}

/// Opens what is to be locked, to keep other processes out of a directory.
pub fn open_lock_of(directory: &Path) -> io::Result<File> {
    File::open(directory)
}

/// Fails unless this is a directory whose files this process may list and make.
pub fn check_directory(path: &Path) -> io::Result<()> {
    let rights = Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK;
    // The dot makes anything but a directory fail.
    Ok(rustix::fs::access(path.join("."), rights)?)
}

pub fn duplicate(open: impl AsHandle) -> io::Result<File> {
    open.as_fd().try_clone_to_owned().map(File::from)
}

pub fn is_deleted(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.nlink() == 0)
}

/// Unlike the time of modification, no copy or archive can set this back.
pub fn time_of_change(path: &Path) -> io::Result<SystemTime> {
    let file = path.metadata()?;
    Ok(
        SystemTime::UNIX_EPOCH
            + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32),
    )
}

/// Whether the path names a pipe, a device or an open descriptor.
pub fn is_stream(path: &Path) -> bool {
    let kind = path.metadata().map(|it| it.file_type());
    path.starts_with("/dev/fd") || kind.is_ok_and(|it| it.is_fifo() || it.is_char_device())
}

/// Such as a terminal, or the one that discards everything.
pub fn is_device(file: &File) -> bool {
    (file.metadata()).is_ok_and(|it| it.file_type().is_char_device())
}

/// Whether bytes that were written to this pipe or socket still wait for its reader. It fails if that has left
/// without them. Only Linux shows them to the writer.
pub fn has_unread_bytes(stream: &File) -> io::Result<bool> {
    let kind = stream.metadata()?.file_type();
    if !cfg!(target_os = "linux") || !(kind.is_fifo() || kind.is_socket()) {
        return Ok(false);
    }
    let is_broken = || {
        let mut polled = [PollFd::new(stream, PollFlags::empty())];
        rustix::io::retry_on_intr(|| poll(&mut polled, Some(&Timespec::default())))?;
        io::Result::Ok(polled[0].revents().contains(PollFlags::ERR))
    };
    // A pipe keeps its bytes when the reader leaves. A socket drops them, and has an error only then.
    let (has_lost, has_unread) = if kind.is_fifo() {
        let has_left = is_broken()?;
        let has_unread = rustix::io::ioctl_fionread(stream)? > 0;
        (has_left && has_unread, has_unread)
    } else {
        let mut count: libc::c_int = 0;
        // SAFETY: this request writes one `int`.
        unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ as _, &raw mut count) };
        (is_broken()?, count > 0)
    };
    match has_lost {
        true => Err(rustix::io::Errno::PIPE.into()),
        false => Ok(has_unread),
    }
}

/// How many of this process's files were open at least when the socket was made.
pub fn files_open_before(socket: &impl AsRawSocket) -> u64 {
    socket.as_raw_fd() as u64
}

impl Limit {
    pub fn get(self) -> Option<u64> {
        let resource = match self {
            Limit::DataBytes => Resource::Data,
            Limit::AddressBytes => Resource::As,
            Limit::Threads => Resource::Nproc,
            Limit::OpenFiles => Resource::Nofile,
        };
        rustix::process::getrlimit(resource).current
    }
}

#[inline]
fn read_clock(clock: ClockId) -> Duration {
    (rustix::time::clock_gettime(clock).try_into()).expect("the clock counts up from 0")
}

/// Counts from some point in the past. Unlike `Instant`, it goes on while the machine is suspended.
#[inline]
pub fn steady_time() -> Duration {
    cfg_select! {
        target_os = "linux" => read_clock(ClockId::Boottime),
        _ => read_clock(ClockId::Monotonic),
    }
}

#[inline]
pub fn thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

pub fn process_cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

/// Keeps a terminal's Ctrl-C from the child.
pub fn shield_from_ctrl_c(child: &mut Command) -> &mut Command {
    child.process_group(0)
}

/// Has this process run another program. It returns only if it fails.
pub fn replace_process(mut next: Command) -> io::Error {
    next.exec()
}

/// A program with its arguments and variables, which a process can become without allocating.
pub struct PreparedProgram {
    /// The addresses of strings that are never freed. Both lists end with zero.
    arguments: Vec<usize>,
    variables: Vec<usize>,
}

impl PreparedProgram {
    /// The command must name its program by a path.
    pub fn of(command: &Command) -> Option<Self> {
        fn addresses(strings: impl Iterator<Item = OsString>) -> Option<Vec<usize>> {
            let address =
                |it: OsString| Some(CString::new(it.into_vec()).ok()?.into_raw() as usize);
            strings.map(address).chain([Some(0)]).collect()
        }
        let is_kept = |(name, _): &(OsString, _)| command.get_envs().all(|(it, _)| it != name);
        let set = (command.get_envs()).filter_map(|(name, it)| Some((name.into(), it?.into())));
        let variables = std::env::vars_os().filter(is_kept).chain(set);
        let arguments = [command.get_program()]
            .into_iter()
            .chain(command.get_args());
        Some(Self {
            arguments: addresses(arguments.map(OsString::from))?,
            variables: addresses(variables.map(|(name, it)| [name, it].join("=".as_ref())))?,
        })
    }

    /// It returns only if it fails.
    pub fn replace_process(&self) {
        let (arguments, variables) = (self.arguments.as_ptr(), self.variables.as_ptr());
        // SAFETY: both are lists of live strings that end with a null pointer.
        unsafe { libc::execve(self.arguments[0] as _, arguments.cast(), variables.cast()) };
    }
}

/// Writes to standard error and exits with 1. It allocates nothing, and waits for no lock, nor long for a reader.
pub fn exit_saying(words: &str) -> ! {
    const WAIT_SECONDS_MAX: u32 = 3;
    // SAFETY: the pointer and the length are those of a live string.
    unsafe {
        libc::alarm(WAIT_SECONDS_MAX);
        libc::write(libc::STDERR_FILENO, words.as_ptr().cast(), words.len());
        libc::_exit(1)
    }
}
