//! Says in which of the game's files and lines an entry failed.

use crate::host;
use crate::quickjs::{self, Value};
use std::cell::{OnceCell, RefCell};
use std::ffi::{CStr, c_char};
use std::io::{Cursor, Write};

/// The file name that QuickJS has for the game's code.
pub const BUNDLE: &CStr = c"bundle";
const FRAMES_MAX: usize = 64;

#[derive(Default)]
struct Places {
    files: Vec<String>,
    /// In order, each a line and a column of the bundle, and then the file and the line from there on.
    stretches: Vec<[u32; 4]>,
}

/// A function, and a line and a column of the bundle.
type Frame = (String, u32, u32);

thread_local! {
    static PLACES: OnceCell<Places> = const { OnceCell::new() };
    /// Those of an exception that nothing caught, whose functions have all ended.
    static THROWN_FROM: RefCell<Vec<Frame>> = const { RefCell::new(Vec::new()) };
}

/// The first line of `text` has the stretches' numbers, and each further one a file. The file with an
/// empty name is code that is not shown.
pub fn load_places(text: &str) {
    let mut lines = text.split('\n');
    let numbers = lines.next().unwrap_or_default().split(' ');
    let numbers = Vec::from_iter(numbers.filter_map(|it| it.parse().ok()));
    let places = Places {
        stretches: numbers.as_chunks().0.into(),
        files: lines.map(String::from).collect(),
    };
    PLACES.with(|it| _ = it.set(places));
}

impl Places {
    fn find(&self, line: u32, column: u32) -> Option<(&str, u32)> {
        let begun = (self.stretches).partition_point(|it| (it[0], it[1]) <= (line, column));
        let [_, _, file, line] = *self.stretches[..begun].last()?;
        Some((&*self.files[file as usize], line)).filter(|it| !it.0.is_empty())
    }
}

/// Visits each function that the failure was in, with its file and line. It allocates nothing.
fn visit_lines(mut visit: impl FnMut(&str, &str, u32)) {
    let mut visit_frame = |function: &str, line, column| {
        PLACES.with(|places| {
            if let Some((file, line)) = places.get().and_then(|it| it.find(line, column)) {
                let is_unnamed = function.is_empty() || function.starts_with('<');
                visit(if is_unnamed { "a function" } else { function }, file, line);
            }
        });
    };
    THROWN_FROM.with_borrow(|frames| frames.iter().for_each(|it| visit_frame(&it.0, it.1, it.2)));
    quickjs::visit_frames(FRAMES_MAX, visit_frame);
}

/// In the form that [`worldkeep_module::image::TRACE`] describes.
pub fn write_backtrace(room: &mut [u8]) -> &[u8] {
    let mut out = Cursor::new(&mut *room);
    visit_lines(|function, file, line| _ = writeln!(out, "{function}\t{file}\t{line}"));
    let length = out.position() as usize;
    &room[..length]
}

fn is_of_library(file: &str) -> bool {
    file.contains("node_modules/")
}

/// `None` unless a line of the game or of a library is running.
fn is_innermost_of_library() -> Option<bool> {
    let mut answer = None;
    visit_lines(|_, file, _| _ = answer.get_or_insert(is_of_library(file)));
    answer
}

pub fn is_in_library() -> bool {
    is_innermost_of_library() == Some(true)
}

pub fn is_in_game() -> bool {
    is_innermost_of_library() == Some(false)
}

/// No line of the bundle has code of two files.
fn is_line_of_library(line: u32) -> Option<bool> {
    PLACES.with(|places| Some(is_of_library(places.get()?.find(line, 0)?.0)))
}

#[unsafe(no_mangle)]
extern "C" fn worldkeep_is_game_line(line: u32) -> bool {
    is_line_of_library(line) == Some(false)
}

#[unsafe(no_mangle)]
extern "C" fn worldkeep_is_library_line(line: u32) -> bool {
    is_line_of_library(line) == Some(true)
}

/// Like ` at src/game.ts:5`, for the game's innermost line, or else for a library's. It may be empty.
pub fn place_here() -> String {
    let (mut place, mut is_final) = (String::new(), false);
    visit_lines(|_, file, line| {
        if place.is_empty() || !is_final && !is_of_library(file) {
            (place, is_final) = (format!(" at {file}:{line}"), !is_of_library(file));
        }
    });
    place
}

#[cold]
pub fn fail_here(kind: &str, message: &str) -> ! {
    host::fail(&format!("{kind}{}: {message}", place_here()))
}

/// Ends the entry for something that is wrong with what a function has returned or rejected with.
#[cold]
pub fn fail_at(declaration: &Value, message: &str) -> ! {
    note_stack(declaration.field("stack").ok());
    fail_here("TypeError", message)
}

#[cold]
pub fn fail_with(thrown: Value) -> ! {
    let stack = quickjs::thrown_stack();
    let text = |name| thrown.field(name).ok().filter(Value::is_string);
    note_stack(text("stack").or(Some(stack)));
    let read = |value: &Value| value.to_text().unwrap_or_default();
    match (text("name"), text("message"), thrown.field("rejectedWith")) {
        (Some(name), Some(message), _) => fail_here(&read(&name), &read(&message)),
        (.., Ok(error)) if !error.is_undefined() => fail_here("Rejection", &read(&error)),
        _ => fail_here("Exception", &read(&thrown)),
    }
}

#[unsafe(no_mangle)]
extern "C" fn worldkeep_fail_with_thrown() -> ! {
    fail_with(quickjs::take_thrown())
}

/// `patches/missing-globals.patch` says why these end the entry.
///
/// # Safety
///
/// A zero must end the name.
#[unsafe(no_mangle)]
unsafe extern "C" fn worldkeep_note_missing_global(name: *const c_char) {
    // SAFETY: the caller vouches for it.
    let name = unsafe { CStr::from_ptr(name) }.to_str();
    if let Ok(name @ ("Intl" | "URL" | "URLSearchParams")) = name {
        fail_here("ReferenceError", &format!("logic has no `{name}`"));
    }
}

/// Each line of a stack is like `    at name (bundle:12:5)`, or `    at bundle:12:5` for a mistake of syntax.
fn note_stack(stack: Option<Value>) {
    let stack = stack.and_then(|it| it.to_text().ok()).unwrap_or_default();
    let frame = |line: &str| {
        let line = line.trim_start().strip_prefix("at ")?;
        let (function, place) =
            (line.rsplit_once(" (bundle:")).or_else(|| line.split_once("bundle:"))?;
        let (line, column) = place.trim_end_matches(')').split_once(':')?;
        Some((function.into(), line.parse().ok()?, column.parse().ok()?))
    };
    THROWN_FROM.set(stack.lines().filter_map(frame).collect());
}
