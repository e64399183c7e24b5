//! What is safely in the archive, for the command itself and for Prometheus.

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::routing::get;
use worldkeep_backup::archive::{ArchiveError, Manifest};
use worldkeep_node::NeededLog;
use worldkeep_schema::{Offset, Timestamp};

use super::now;
use crate::terminal::progress;

#[derive(Clone, Copy, Default)]
pub struct Stored {
    /// The latest commit. `None` until there is an image.
    pub end: Option<Offset>,
    /// What the voters are to keep.
    pub needed: Option<NeededLog>,
    /// The keeper has yet to finish so many jobs.
    pub jobs_left: usize,
    pub has_failed: bool,
    /// Set when the keeper meets a damaged file, until the collector is told.
    pub wants_image: bool,
    /// When this run last met one, or 0.
    pub damage_found_at: Timestamp,
    /// The next job completes the answer to the question that was put to the voters then.
    pub next_job_covers: Option<Instant>,
    /// How far behind it was at some moment. No wall clock can change what has been added since.
    lag: Option<(Duration, Instant)>,
    bytes: u64,
    last_gap_end: Timestamp,
}

#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Stored>>);

impl Progress {
    pub fn lock(&self) -> MutexGuard<'_, Stored> {
        self.0.lock().expect("no holder panics")
    }

    /// For a start that waits for its store, and so cannot tell where the archive ends.
    pub fn hold_all_until_known(&self) {
        let mut stored = self.lock();
        if stored.lag.is_none() {
            stored.needed.get_or_insert_default();
        }
    }

    pub fn begin(&self, manifest: &Manifest) {
        // A new archive is behind from the moment at which it was begun.
        let reached =
            (!manifest.images.is_empty()).then(|| manifest.covered_until.max(manifest.end.time));
        let micros = reached.map_or(0, |it| now().0.saturating_sub(it.0).max(0));
        self.lock().lag = Some((Duration::from_micros(micros as u64), Instant::now()));
        self.note(manifest, None);
    }

    /// The manifest has all that was confirmed before `covered`.
    pub fn note(&self, manifest: &Manifest, covered: Option<Instant>) {
        let mut stored = self.lock();
        if !manifest.images.is_empty() {
            stored.end = Some(manifest.end.offset);
            stored.needed = Some(NeededLog {
                world: Some(manifest.world),
                after: manifest.position.index,
            });
        }
        stored.lag = covered.map(|it| (Duration::ZERO, it)).or(stored.lag);
        stored.bytes = manifest.size_bytes();
        stored.last_gap_end = (manifest.gaps().last()).map_or(Timestamp(0), |(_, [_, end])| end);
    }

    pub fn note_damage(&self, damage: &ArchiveError) {
        progress(&format!(
            "warning: {damage}, so the archive goes on from a new image; \
             a restore or a search that needs that file will fail"
        ));
        self.lock().damage_found_at = now();
    }

    pub fn serve(&self, address: SocketAddr) -> Result<()> {
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let progress = self.clone();
        let page = move || std::future::ready(progress.lock().metrics());
        let router = axum::Router::new().route("/metrics", get(page));
        let serving =
            async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
        std::thread::Builder::new().spawn(move || runtime.block_on(serving))?;
        Ok(())
    }
}

impl Stored {
    fn metrics(&self) -> String {
        let seconds = |time: Timestamp| time.0 as f64 / 1e6;
        let gauges = [
            (
                "lag_seconds",
                "How long ago the oldest commit that the archive may lack was confirmed.",
                (self.lag).map_or(0.0, |(lag, at)| (lag + at.elapsed()).as_secs_f64()),
            ),
            (
                "offset",
                "The archive's latest commit.",
                self.end.unwrap_or_default().0 as f64,
            ),
            (
                "bytes",
                "The size of the archive's files.",
                self.bytes as f64,
            ),
            (
                "gap_timestamp_seconds",
                "When the archive's latest gap ended, or 0 if it has none.",
                seconds(self.last_gap_end),
            ),
            (
                "damage_timestamp_seconds",
                "When this process last met a damaged file, or 0 if it has met none.",
                seconds(self.damage_found_at),
            ),
        ];
        let lines = gauges.map(|(name, help, value)| {
            let name = format!("worldkeep_archive_{name}");
            format!("# HELP {name} {help}\n# TYPE {name} gauge\n{name} {value}\n")
        });
        lines.concat()
    }
}
