//! The files that a command line names. Any of them may be a pipe, or `-` for the standard one.

use std::fs::{self, File};
use std::io::{self, IsTerminal, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

const STANDARD: &str = "-";

pub fn open(path: &Path) -> io::Result<File> {
    match names(path, io::stdin()) {
        true => duplicate(io::stdin()),
        false => File::open(path),
    }
}

/// A backup may also be in S3. Unlike other input, it shows by itself if a transfer cut it short.
pub fn open_backup(path: &Path) -> io::Result<File> {
    match crate::s3::Object::named(path).map_err(io::Error::other)? {
        Some(object) => object.download().map_err(io::Error::other),
        None => open(path),
    }
}

pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open(path)?.read_to_end(&mut bytes).map(|_| bytes)
}

/// What messages call an input.
pub fn input_name(path: &Path) -> String {
    match path.as_os_str() == STANDARD {
        true => "standard input".to_owned(),
        false => path.display().to_string(),
    }
}

/// Unlike a file, a pipe cannot grow once its end has been read.
pub fn is_pipe(file: &File) -> bool {
    file.metadata().is_ok_and(|it| !it.is_file())
}

/// A pipe's writer fails, and so does the whole pipeline, if any of it is left unread.
pub fn finish_reading(mut file: &File) -> io::Result<()> {
    if is_pipe(file) {
        io::copy(&mut file, &mut io::sink())?;
    }
    Ok(())
}

pub fn is_standard_output(path: &Path) -> bool {
    names(path, io::stdout())
}

/// Opens the pipe, device or descriptor that `path` names, for bytes that nothing may be mixed
/// into. `None` if it is an ordinary file's name.
pub fn binary_stream(path: &Path) -> io::Result<Option<File>> {
    let is_stream = |it: fs::Metadata| it.file_type().is_fifo() || it.file_type().is_char_device();
    let stream = if is_standard_output(path) {
        duplicate(io::stdout())?
    } else if path.starts_with("/dev/fd") || path.metadata().is_ok_and(is_stream) {
        File::options().append(true).open(path)?
    } else {
        return Ok(None);
    };
    let found = stream.metadata()?;
    if stream.is_terminal() {
        return Err(io::Error::other(
            "it is a terminal; send it to a file or a pipe",
        ));
    }
    if is_same(&found, io::stderr()) && !found.file_type().is_char_device() {
        return Err(io::Error::other(
            "standard error goes there too, and would spoil it",
        ));
    }
    Ok(Some(stream))
}

/// `/dev/stdout` and the like cannot be opened if they stand for a socket, or another user's pipe.
fn names(path: &Path, standard: impl AsFd) -> bool {
    path.as_os_str() == STANDARD || path.metadata().is_ok_and(|it| is_same(&it, standard))
}

fn is_same(file: &fs::Metadata, standard: impl AsFd) -> bool {
    let standard = duplicate(standard).and_then(|it| it.metadata());
    standard.is_ok_and(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
}

fn duplicate(standard: impl AsFd) -> io::Result<File> {
    standard.as_fd().try_clone_to_owned().map(File::from)
}
