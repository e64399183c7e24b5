//! Windows. `unix.rs` says what each item is for.

use std::fs::{DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::windows::fs::{FileExt, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
pub use std::os::windows::io::{AsHandle, AsRawSocket, OwnedHandle};
use std::os::windows::process::CommandExt;
use std::path::{Component, Path, Prefix};
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use winapi_util::file::information;
use windows_sys::Win32::Storage::FileSystem::{
    FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS, FILE_READ_ATTRIBUTES, FileBasicInfo,
    GetFileInformationByHandleEx,
};
use windows_sys::Win32::System::Threading::CREATE_NEW_PROCESS_GROUP;

use crate::{FileId, Limit, OwnerOnly};

/// No directory opens without this flag.
fn file_or_directory() -> OpenOptions {
    let mut options = File::options();
    options.custom_flags(FILE_FLAG_BACKUP_SEMANTICS);
    options
}

/// Without the right to read, so that it gets in no editor's way.
fn inspect(path: &Path) -> io::Result<File> {
    (file_or_directory().access_mode(FILE_READ_ATTRIBUTES)).open(path)
}

impl FileId {
    pub fn of(file: &File) -> io::Result<Self> {
        // All pipes may have one number.
        if !winapi_util::file::typ(file)?.is_disk() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        information(file).map(|it| Self {
            device: it.volume_serial_number(),
            number: it.file_index(),
        })
    }

    pub fn at(path: &Path) -> io::Result<Self> {
        Self::of(&inspect(path)?)
    }
}

impl OwnerOnly for OpenOptions {
    fn owner_only(&mut self) -> &mut Self {
        self
    }
}

impl OwnerOnly for DirBuilder {
    fn owner_only(&mut self) -> &mut Self {
        self
    }
}

pub trait ReadWriteAt: FileExt {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut done = 0;
        while done < buffer.len() {
            match self.seek_read(&mut buffer[done..], offset + done as u64)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => done += count,
            }
        }
        Ok(())
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let mut done = 0;
        while done < data.len() {
            match self.seek_write(&data[done..], offset + done as u64)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => done += count,
            }
        }
        Ok(())
    }
}

impl ReadWriteAt for File {}

/// A sync takes the right to write.
pub fn open_directory(path: &Path) -> io::Result<File> {
    file_or_directory().write(true).open(path)
}

/// A directory itself takes no lock.
pub fn open_lock_of(directory: &Path) -> io::Result<File> {
    (File::options().write(true).create(true).truncate(false)).open(directory.join("lock"))
}

pub fn check_directory(path: &Path) -> io::Result<()> {
    path.read_dir().and(open_directory(path)).map(drop)
}

pub fn duplicate(open: impl AsHandle) -> io::Result<File> {
    open.as_handle().try_clone_to_owned().map(File::from)
}

pub fn has_unread_bytes(_: &File) -> io::Result<bool> {
    Ok(false)
}

pub fn is_deleted(file: &File) -> io::Result<bool> {
    Ok(information(file)?.number_of_links() == 0)
}

pub fn time_of_change(path: &Path) -> io::Result<SystemTime> {
    const TICKS_BEFORE_1970: i64 = 116_444_736_000_000_000;
    let (file, mut info) = (inspect(path)?, FILE_BASIC_INFO::default());
    let (into, size) = ((&raw mut info).cast(), size_of::<FILE_BASIC_INFO>() as u32);
    // SAFETY: the handle is open, and `into` points at so many bytes of the struct that the class names.
    if unsafe { GetFileInformationByHandleEx(file.as_raw_handle(), FileBasicInfo, into, size) } == 0
    {
        return Err(io::Error::last_os_error());
    }
    // FAT keeps no time of change.
    let ticks = match info.ChangeTime {
        0 => info.LastWriteTime,
        ticks => ticks,
    };
    let ticks = (ticks - TICKS_BEFORE_1970).max(0) as u64;
    Ok(SystemTime::UNIX_EPOCH + Duration::from_nanos(ticks) * 100)
}

pub fn is_stream(path: &Path) -> bool {
    let path = std::path::absolute(path).unwrap_or_default();
    matches!(path.components().next(), Some(Component::Prefix(it)) if matches!(it.kind(), Prefix::DeviceNS(_)))
}

pub fn is_device(file: &File) -> bool {
    winapi_util::file::typ(file).is_ok_and(|it| it.is_char())
}

pub fn files_open_before(_: &impl AsRawSocket) -> u64 {
    0
}

impl Limit {
    pub fn get(self) -> Option<u64> {
        None
    }
}

/// Here `Instant` does go on.
pub fn steady_time() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

/// It moves in steps of 16 ms.
pub fn thread_cpu_time() -> Duration {
    cpu_time::ThreadTime::now().as_duration()
}

pub fn process_cpu_time() -> Duration {
    cpu_time::ProcessTime::now().as_duration()
}

pub fn shield_from_ctrl_c(child: &mut Command) -> &mut Command {
    child.creation_flags(CREATE_NEW_PROCESS_GROUP)
}

pub fn replace_process(_: Command) -> io::Error {
    io::ErrorKind::Unsupported.into()
}

pub struct PreparedProgram(());

impl PreparedProgram {
    pub fn of(_: &Command) -> Option<Self> {
        None
    }

    pub fn replace_process(&self) {}
}

pub fn exit_saying(words: &str) -> ! {
    _ = (winapi_util::HandleRef::stderr().as_file()).write_all(words.as_bytes());
    std::process::exit(1)
}
