//! The files that a command line names. Any of them may be a pipe, or `-` for the standard one.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use worldkeep_system::{AsHandle, FileId, duplicate, is_device, is_stream};

const STANDARD: &str = "-";

pub fn open(path: &Path) -> io::Result<File> {
    match names(path, io::stdin()) {
        true => duplicate(io::stdin()),
        false => File::open(path),
    }
}

/// A backup's bytes. A download that fails gives an error, where its pipe would only end.
pub struct BackupInput {
    file: File,
    failure: Arc<OnceLock<String>>,
}

impl Read for BackupInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match (self.file.read(buffer)?, self.failure.get()) {
            (0, Some(failure)) => Err(io::Error::other(failure.clone())),
            (count, _) => Ok(count),
        }
    }
}

/// A backup may also be in S3. The file that comes with it shows whether it is a pipe, or still written.
pub fn open_backup(path: &Path) -> io::Result<(BackupInput, File)> {
    let failure = Arc::default();
    let file = match crate::s3::Object::named(path).map_err(io::Error::other)? {
        Some(object) => (object.download(Arc::clone(&failure))).map_err(io::Error::other)?,
        None => open(path)?,
    };
    let same = file.try_clone()?;
    Ok((BackupInput { file, failure }, same))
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
