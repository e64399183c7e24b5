//! Drives the log through its public jobs, and compares it with a plain model.

mod damage;
mod harness;
mod pace;
mod power;
mod real;
mod scrub;
mod space;
mod stretches;
