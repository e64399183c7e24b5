//! Rejections, log lines and panics.

use std::panic::PanicHookInfo;

/// How a panic reads in the module's log, on either host.
#[doc(hidden)]
pub fn panic_text(panic: &PanicHookInfo<'_>) -> String {
    let message = panic.payload_as_str().unwrap_or("(no message)");
    match panic.location() {
        Some(location) => format!("panicked at {location}: {message}"),
        None => format!("panicked: {message}"),
    }
}

/// Rejects the call with a formatted message.
#[macro_export]
macro_rules! reject {
    ($($format:tt)+) => {
        return ::core::result::Result::Err(::std::format!($($format)+).into())
    };
}

/// Rejects the call unless a condition holds, with a formatted message or an error value.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $format:literal $($arguments:tt)*) => {
        $crate::ensure!($condition, ::std::format!($format $($arguments)*))
    };
    ($condition:expr, $error:expr $(,)?) => {
        match $condition {
            true => {}
            false => return ::core::result::Result::Err($error.into()),
        }
    };
}

/// Writes a detail to the module's log: `debug!(cx, "rolled {roll}")`.
#[macro_export]
macro_rules! debug {
    ($cx:expr, $($format:tt)+) => { $cx.log($crate::Level::Debug, ::core::format_args!($($format)+)) };
}

/// Writes to the module's log: `info!(cx, "{name} joined")`.
#[macro_export]
macro_rules! info {
    ($cx:expr, $($format:tt)+) => { $cx.log($crate::Level::Info, ::core::format_args!($($format)+)) };
}

/// Writes a warning to the module's log.
#[macro_export]
macro_rules! warn {
    ($cx:expr, $($format:tt)+) => { $cx.log($crate::Level::Warn, ::core::format_args!($($format)+)) };
}

/// Writes an error to the module's log. The call carries on.
#[macro_export]
macro_rules! error {
    ($cx:expr, $($format:tt)+) => { $cx.log($crate::Level::Error, ::core::format_args!($($format)+)) };
}
