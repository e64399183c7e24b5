//! The README says which report each test is written from.

mod caches;
mod changes;
mod fixture;
mod fixture_of_0cc837cd;
mod fixture_of_39af10a5;
mod fixture_of_a7d56ffb;
mod fixture_of_afed090d;
mod fixture_of_format_2;
mod formats;
mod load;
mod operations;
mod storage;
#[cfg(target_os = "linux")]
mod stuck;
mod timers;
mod world;
