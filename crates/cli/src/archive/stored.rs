//! What is safely in the archive, for the command itself and for Prometheus.

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use axum::routing::get;
use worldkeep_backup::archive::{ArchiveError, Manifest};
use worldkeep_schema::{Offset, Timestamp};

use super::now;
use crate::terminal::progress;

#[derive(Clone, Copy, Default)]
pub struct Stored {
    /// The latest commit, and the index in the voters' log. `None` until there is an image.
    pub end: Option<(Offset, u64)>,
    /// The keeper has yet to finish so many jobs.
    pub jobs_left: usize,
    pub has_failed: bool,
    /// Set when the keeper meets a damaged file, until the collector is told.
    pub wants_image: bool,
    /// When this run last met one, or 0.
    pub damage_found_at: Timestamp,
    covered_until: Timestamp,
    bytes: u64,
    last_gap_end: Timestamp,
}

#[derive(Clone)]
pub struct Progress(Arc<Mutex<Stored>>);

impl Progress {
    pub fn of(manifest: &Manifest) -> Progress {
        let progress = Progress(Arc::default());
        // A new archive is behind from the moment at which it was begun.
        if manifest.covered_until == Timestamp::default() {
            progress.lock().covered_until = now();
        }
        progress.note(manifest);
        progress
    }

    pub fn lock(&self) -> MutexGuard<'_, Stored> {
        self.0.lock().expect("no holder panics")
    }

    pub fn note(&self, manifest: &Manifest) {
        let mut stored = self.lock();
        *stored = Stored {
            end: (!manifest.images.is_empty())
                .then_some((manifest.end.offset, manifest.position.index)),
            covered_until: stored.covered_until.max(manifest.covered_until),
            bytes: manifest.size_bytes(),
            last_gap_end: manifest
                .gaps()
                .last()
                .map_or(Timestamp(0), |(_, [_, end])| end),
            ..*stored
        };
    }

    pub fn note_damage(&self, damage: &ArchiveError) {
        progress(&format!(
            "warning: {damage}, so the archive goes on from a new image; \
             the points between that file and the image cannot be restored"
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
                (seconds(now()) - seconds(self.covered_until)).max(0.0),
            ),
            (
                "offset",
                "The archive's latest commit.",
                self.end.unwrap_or_default().0.0 as f64,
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
