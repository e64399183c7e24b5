//! The files that a command line names. Any of them may be a pipe, or `-` for the standard one.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use worldkeep_backup::archive::{Archive, Stream};
use worldkeep_backup::{Point, Recorder};
use worldkeep_system::{AsHandle, FileId, duplicate, is_device, is_stream};

use crate::archive::place;

const STANDARD: &str = "-";

pub fn open(path: &Path) -> io::Result<File> {
    match names(path, io::stdin()) {
        true => duplicate(io::stdin()),
        false => File::open(path),
    }
}

/// A backup's bytes. A download that fails gives an error, where its pipe would only end.
struct Download {
    file: File,
    failure: Arc<OnceLock<String>>,
}

impl Read for Download {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match (self.file.read(buffer)?, self.failure.get()) {
            (0, Some(failure)) => Err(io::Error::other(failure.clone())),
            (count, _) => Ok(count),
        }
    }
}

/// What a backup's bytes come from.
pub enum Origin {
    /// It may be a pipe, and its lock shows whether it is still being written.
    File(File),
    Archive(Archive),
}

/// A backup may also be in S3, or be an archive. That is read from an image before `start`, and if
/// `is_following`, for as long as it grows.
pub fn open_backup(
    path: &Path,
    start: Point,
    is_following: bool,
) -> anyhow::Result<(Box<dyn Read>, Origin)> {
    if place::is_archive(path) {
        let archive = place::open(path)?;
        let stream = Stream::new(archive.clone(), start, is_following);
        return Ok((Box::new(stream), Origin::Archive(archive)));
    }
    let failure = Arc::default();
    let file = match crate::s3::Object::named(path)? {
        Some(object) => object.download(Arc::clone(&failure))?,
        None => open(path)?,
    };
    let origin = Origin::File(file.try_clone()?);
    Ok((Box::new(Download { file, failure }), origin))
}

impl Origin {
    /// Unlike a file, a pipe cannot grow once its end has been read.
    pub fn is_pipe(&self) -> bool {
        matches!(self, Origin::File(file) if file.metadata().is_ok_and(|it| !it.is_file()))
    }

    /// Whether more may come after bytes that have no end mark.
    pub fn may_grow(&self) -> bool {
        match self {
            Origin::File(file) => Recorder::is_writing(file),
            Origin::Archive(_) => true,
        }
    }

    /// A pipe's writer fails, and so does the whole pipeline, if any of it is left unread.
    pub fn finish_reading(&self) -> io::Result<()> {
        match self {
            Origin::File(file) if self.is_pipe() => {
                io::copy(&mut &*file, &mut io::sink()).map(drop)
            }
            _ => Ok(()),
        }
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

pub fn is_standard_output(path: &Path) -> bool {
    names(path, io::stdout())
}

/// Opens the pipe, device or descriptor that `path` names, for bytes that nothing may be mixed
/// into. `None` if it is an ordinary file's name.
pub fn binary_stream(path: &Path) -> io::Result<Option<File>> {
    let stream = if is_standard_output(path) {
        duplicate(io::stdout())?
    } else if is_stream(path) {
        File::options().append(true).open(path)?
    } else {
        return Ok(None);
    };
    if stream.is_terminal() {
        return Err(io::Error::other(
            "it is a terminal; send it to a file or a pipe",
        ));
    }
    if FileId::of(&stream).is_ok_and(|it| is_same(it, io::stderr())) && !is_device(&stream) {
        return Err(io::Error::other(
            "standard error goes there too, and would spoil it",
        ));
    }
    Ok(Some(stream))
}

/// `/dev/stdout` and the like cannot be opened if they stand for a socket, or another user's pipe.
fn names(path: &Path, standard: impl AsHandle) -> bool {
    path.as_os_str() == STANDARD || FileId::at(path).is_ok_and(|it| is_same(it, standard))
}

fn is_same(file: FileId, standard: impl AsHandle) -> bool {
    duplicate(standard)
        .and_then(|it| FileId::of(&it))
        .is_ok_and(|it| it == file)
}
