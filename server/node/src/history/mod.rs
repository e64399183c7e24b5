//! The node's last hour, which the console plots, and what happened in its run.

mod events;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval, sleep};
use worldkeep_api::{Event, History, Role, Sample, Spread, Status};
use worldkeep_metrics::Distribution;

use crate::node::Node;
use crate::threads::sessions::ToSessions;
use crate::threads::{Envelope, visit};
use events::Witness;

const SAMPLE_PERIOD: Duration = Duration::from_secs(1);
const SAMPLES_KEPT: usize = 3600;
const EVENTS_KEPT: usize = 200;

#[derive(Default)]
pub(crate) struct KeptHistory(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    samples: VecDeque<Sample>,
    events: VecDeque<Event>,
}

struct Reading {
    status: Status,
    delivery: Distribution,
    round_trips: Distribution,
    loss: Distribution,
}

impl Node {
    pub async fn keep_history(self: Arc<Self>) {
        let (mut witness, mut last) = (Witness::new(&self.config), None);
        let mut ticks = interval(SAMPLE_PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.kept().events.push_back(witness.start());
        tokio::spawn(Arc::clone(&self).keep_module_log(witness.fall()));
        loop {
            ticks.tick().await;
            let reading = self.read().await;
            let published = visit(&self.router.committed, |it| {
                Some((it.last_migration_began(), it.world()?.module()?.digest()))
            });
            let events = witness.see(&reading.status, published.await);
            let sample = last.map(|last| reading.since(&last));
            last = Some(reading);
            let mut kept = self.kept();
            keep_latest(&mut kept.events, events, EVENTS_KEPT);
            keep_latest(&mut kept.samples, sample, SAMPLES_KEPT);
        }
    }

    /// A voter's file also shows when its last run ended, which no other node may have seen.
    async fn keep_module_log(self: Arc<Self>, fall: Event) {
        let (Some(directory), node) = (self.config.data.clone(), Arc::clone(&self)) else {
            return;
        };
        match spawn_blocking(move || node.router.module_log.open_file(&directory)).await {
            Ok(Ok(last_seen)) => {
                let ago = last_seen.and_then(|it| it.elapsed().ok());
                let at = ago.map(|it| self.started.elapsed().as_secs_f64() - it.as_secs_f64());
                (self.kept().events).extend(at.map(|at| Event {
                    at: at.min(0.0),
                    ..fall
                }));
            }
            Ok(Err(error)) => return tracing::warn!(%error, "cannot keep the module's log on disk"),
            Err(_) => return,
        }
        loop {
            let node = Arc::clone(&self);
            // A disk that fails is reported by the log that shares it.
            _ = spawn_blocking(move || node.router.module_log.save()).await;
            sleep(SAMPLE_PERIOD).await;
        }
    }

    /// What it has of the last `seconds`.
    pub fn history(&self, seconds: f64) -> History {
        let (kept, now) = (self.kept(), self.started.elapsed().as_secs_f64());
        let first = kept.samples.partition_point(|it| it.at < now - seconds);
        let events = kept.events.iter().filter(|it| it.at >= now - seconds);
        History {
            boot: self.boot,
            now,
            samples: kept.samples.range(first..).cloned().collect(),
            events: events.cloned().collect(),
        }
    }

    async fn read(&self) -> Reading {
        let metrics = &self.router.metrics;
        for group in &self.router.connection_groups {
            group.send(Envelope::Local(ToSessions::Survey(metrics.clone())));
        }
        Reading {
            status: self.status().await,
            delivery: Distribution::of(&metrics.delivery_seconds),
            round_trips: Distribution::of(&metrics.client_round_trip_seconds),
            loss: Distribution::of(&metrics.client_loss_ratio),
        }
    }

    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.history.0.lock().expect("a panic ends the process")
    }
}

fn keep_latest<T>(kept: &mut VecDeque<T>, new: impl IntoIterator<Item = T>, most: usize) {
    kept.extend(new);
    kept.drain(..kept.len().saturating_sub(most));
}

impl Reading {
    fn since(&self, last: &Reading) -> Sample {
        let (now, then) = (&self.status, &last.status);
        let seconds = now.uptime_seconds - then.uptime_seconds;
        let rate = |total: fn(&Status) -> f64| short((total(now) - total(then)) / seconds);
        let spread = |values: Distribution| {
            let [p50, p99] = [values.quantile(0.5)?, values.quantile(0.99)?].map(short);
            Some(Spread { p50, p99 })
        };
        // Otherwise it would be the pace at which this node catches up.
        let is_live = now.serving && then.serving && now.offset >= then.offset;
        Sample {
            at: short(now.uptime_seconds),
            is_primary: now.role == Role::Primary,
            commits_per_second: is_live.then(|| rate(|it| it.offset as f64)),
            refused_per_second: rate(|it| it.calls_refused as f64),
            failed_per_second: rate(|it| it.calls_failed as f64),
            timers_rejected_per_second: rate(|it| {
                it.timer_errors.iter().map(|it| it.rejected as f64).sum()
            }),
            writer_busy: rate(|it| it.writer_busy_seconds),
            clients: now.clients,
            delivery_seconds: spread(self.delivery.since(&last.delivery)),
            frame_hold_seconds: now.frame_hold_seconds,
            round_trip_seconds: spread(self.round_trips.since(&last.round_trips)),
            mean_loss: self.loss.since(&last.loss).mean().map(short),
        }
    }
}

/// Keeps an hour's JSON small.
fn short(value: f64) -> f64 {
    (value * 1e5).round() / 1e5
}
