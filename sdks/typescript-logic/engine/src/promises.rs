//! A call is one transaction, so it must leave no work to a promise.

use crate::{failures, host, quickjs};
use std::cell::{Cell, RefCell};

pub const NOT_ASYNCHRONOUS: &str =
    "logic cannot be asynchronous, since a call is one transaction; use a timer or `cx.fetch`";

thread_local! {
    /// Where work was first put off, or where a promise first swallowed an exception.
    static FIRST_PLACE: RefCell<Option<String>> = const { RefCell::new(None) };
    /// Where the game's own code first did so.
    static GAME_PLACE: RefCell<Option<String>> = const { RefCell::new(None) };
    static UNHANDLED_REJECTIONS: Cell<i32> = const { Cell::new(0) };
}

#[unsafe(no_mangle)]
extern "C" fn worldkeep_note_work_left() {
    FIRST_PLACE.with_borrow_mut(|it| _ = it.get_or_insert_with(failures::place_here));
    if failures::is_in_game() {
        GAME_PLACE.with_borrow_mut(|it| _ = it.get_or_insert_with(failures::place_here));
    }
}

pub fn note_rejection(is_handled_late: bool) {
    UNHANDLED_REJECTIONS.set(UNHANDLED_REJECTIONS.get() + if is_handled_late { -1 } else { 1 });
    worldkeep_note_work_left();
}

/// Why the entry must fail, if it must.
#[inline]
pub fn complaint() -> Option<String> {
    FIRST_PLACE.with_borrow(|it| it.as_deref().map(complaint_at))
}

#[cold]
fn complaint_at(place: &str) -> String {
    format!("{NOT_ASYNCHRONOUS} in place of the promise{place}")
}

/// Some libraries use promises as they load. Those run now, as they would before Node's first request.
pub fn end_top_level() {
    if GAME_PLACE.with_borrow(Option::is_none) && quickjs::run_jobs().is_err() {
        failures::fail_with(quickjs::take_thrown());
    }
    let first = FIRST_PLACE.take();
    if let Some(place) = (GAME_PLACE.take()).or(first.filter(|_| UNHANDLED_REJECTIONS.get() > 0)) {
        host::fail(&complaint_at(&place));
    }
}
