//! How bytes, text and failures cross between C and Rust.

use std::cell::RefCell;
use std::ffi::{CStr, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::LocalKey;

pub type Fallible<T> = Result<T, Box<dyn std::error::Error>>;

thread_local! {
    static LAST_ERROR: RefCell<Text> = RefCell::new(Text::new(""));
    static LAST_RETURNED: RefCell<Text> = RefCell::new(Text::new(""));
}

/// `data` is NULL if there are none.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct wk_bytes {
    pub data: *const u8,
    pub size: usize,
}

impl wk_bytes {
    pub fn of(bytes: &[u8]) -> Self {
        let (data, size) = (bytes.as_ptr(), bytes.len());
        Self { data, size }
    }

    pub unsafe fn get<'a>(self) -> &'a [u8] {
        slice(self.data, self.size)
    }

    pub unsafe fn unless_empty<'a>(self) -> Option<&'a [u8]> {
        Some(self.get()).filter(|it| !it.is_empty())
    }
}

/// Unlike a `CString`, it takes a game's text that has a zero in it. C then sees the part before that.
pub struct Text(Vec<u8>);

impl Text {
    pub fn new(text: impl Into<Vec<u8>>) -> Self {
        let mut bytes = text.into();
        bytes.push(0);
        Self(bytes)
    }

    /// The name of an enum's variant.
    pub fn of_variant(value: &impl std::fmt::Debug) -> Self {
        let shown = format!("{value:?}");
        Self::new(
            shown
                .split(|it: char| !it.is_alphanumeric())
                .next()
                .unwrap_or_default(),
        )
    }

    pub fn as_ptr(&self) -> *const c_char {
        self.0.as_ptr().cast()
    }

    fn keep_in(self, place: &'static LocalKey<RefCell<Text>>) -> *const c_char {
        // A static's destructor may use the library after this thread's storage is gone.
        let keep = |place: &RefCell<Text>| {
            place.replace(self);
            place.borrow().as_ptr()
        };
        place.try_with(keep).unwrap_or_default()
    }
}

pub fn return_text(text: impl Into<Vec<u8>>) -> *const c_char {
    Text::new(text).keep_in(&LAST_RETURNED)
}

pub fn return_bytes(bytes: Vec<u8>) -> wk_bytes {
    let (size, data) = (bytes.len(), return_text(bytes).cast::<u8>());
    let size = if data.is_null() { 0 } else { size };
    wk_bytes { data, size }
}

pub unsafe fn slice<'a, T>(first: *const T, count: usize) -> &'a [T] {
    match first.is_null() {
        true => &[],
        false => std::slice::from_raw_parts(first, count),
    }
}

/// NULL is empty.
pub unsafe fn text<'a>(text: *const c_char) -> Fallible<&'a str> {
    match text.is_null() {
        true => Ok(""),
        false => Ok(CStr::from_ptr(text).to_str()?),
    }
}

/// Turns an error or a panic into false, 0 or NULL.
pub fn guarded<T: Default>(work: impl FnOnce() -> Fallible<T>) -> T {
    let problem = match catch_unwind(AssertUnwindSafe(work)) {
        Ok(Ok(result)) => return result,
        Ok(Err(error)) => error.to_string(),
        Err(_) => "the library has met a bug, which it has reported on standard error".into(),
    };
    Text::new(problem).keep_in(&LAST_ERROR);
    T::default()
}

/// Why the last function that failed on this thread did so.
#[unsafe(no_mangle)]
pub extern "C" fn wk_last_error() -> *const c_char {
    (LAST_ERROR.try_with(|it| it.borrow().as_ptr())).unwrap_or(c"".as_ptr())
}
