//! A running node as a whole: what it reports of its own accord, and how it drains and stops.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout_at};
use worldkeep_cluster::{Command, Role};
use worldkeep_config::NodeConfig;
use worldkeep_parts::ConnectionGroupPart;

use crate::admission::Admission;
use crate::certificate::Certificate;
use crate::history::KeptHistory;
use crate::http;
use crate::live_count::LiveCount;
use crate::sign_in::Doorkeeper;
use crate::threads::{Router, visit};

const REPORT_PERIOD: Duration = Duration::from_millis(200);
const START_CHECK_PERIOD: Duration = Duration::from_millis(20);
/// The world has one copy fewer meanwhile.
const GENTLE_START_MAX: Duration = Duration::from_secs(10);
const DRAIN_CHECK_PERIOD: Duration = Duration::from_millis(20);
/// With a last moment for HTTP answers, a node that is told to stop does so within 20 s, whatever
/// its peers and clients do.
const FAREWELL_MAX: Duration = Duration::from_secs(19);
/// The rest of that is for the hand-over, whoever is still connected.
const DRAIN_MAX: Duration = Duration::from_secs(13);
/// One busy node can take so many clients a second. A drain goes faster only to have asked them all
/// in the first of these times, or in the second once the farewell has begun.
const DRAINED_PER_SECOND: f32 = 700.0;
const LEISURELY_ASKING: Duration = Duration::from_secs(60);
const HURRIED_ASKING: Duration = Duration::from_secs(9);

/// What the process should do once [`run`](crate::run) returns.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Exit {
    Stop,
    /// Run the same command again, which picks up a new program and a new configuration.
    Restart,
}

pub(crate) struct Node {
    pub config: NodeConfig,
    pub commit: &'static str,
    pub router: Arc<Router>,
    pub doorkeeper: Arc<Doorkeeper>,
    pub admission: Arc<Admission>,
    pub certificate: Option<Certificate>,
    /// One for each session thread.
    pub seats: Vec<LiveCount>,
    pub started: Instant,
    pub boot: u32,
    pub history: KeptHistory,
    pub headroom: Mutex<Option<worldkeep_api::Headroom>>,
    pub http_closing: http::Closing,
    pub load_budget: worldkeep_parts::LoadBudget,
    pub large_answers: http::LargeAnswers,
    draining: Mutex<bool>,
    leaving: AtomicBool,
    /// While it starts: when all its threads last took a turn.
    starting_turn: Mutex<Option<Instant>>,
}

impl Node {
    pub fn new(
        config: NodeConfig,
        commit: &'static str,
        router: Arc<Router>,
        doorkeeper: Arc<Doorkeeper>,
        admission: Arc<Admission>,
        certificate: Option<Certificate>,
        load_budget: worldkeep_parts::LoadBudget,
    ) -> Arc<Self> {
        let seats = router
            .connection_groups
            .iter()
            .map(|_| LiveCount::default())
            .collect();
        let (draining, leaving) = Default::default();
        Arc::new(Self {
            config,
            commit,
            router,
            doorkeeper,
            admission,
            certificate,
            seats,
            started: Instant::now(),
            boot: u32::from_le_bytes(worldkeep_auth::random_bytes()),
            history: KeptHistory::default(),
            headroom: Mutex::default(),
            http_closing: Default::default(),
            large_answers: http::LargeAnswers::new(&load_budget.http),
            load_budget,
            draining,
            leaving,
            starting_turn: Mutex::new(Some(Instant::now())),
        })
    }

    /// Returns when the node has said its farewells, or a second signal cuts them short.
    pub async fn run(self: Arc<Self>) -> io::Result<Exit> {
        let mut stop_signal = crate::stop_signals::listen()?;
        tokio::spawn(Arc::clone(&self).keep_reporting());
        tokio::spawn(Arc::clone(&self).keep_history());
        tokio::spawn(Arc::clone(&self).keep_load_known());
        tokio::spawn(Arc::clone(&self).finish_starting());
        tokio::spawn(Arc::clone(&self).keep_watch());
        tokio::spawn(Arc::clone(&self).keep_memory_limit_known());
        tokio::spawn(Arc::clone(&self).keep_reporting_memory());
        tokio::spawn(Arc::clone(&self).keep_sharing_memory());
        let mut exit = tokio::select! {
            () = stop_signal() => Exit::Stop,
            () = self.router.restart.notified() => Exit::Restart,
        };
        tracing::info!(?exit, "leaving");
        self.set_leaving();
        if exit == Exit::Restart {
            tokio::select! {
                () = self.thin_out() => {}
                () = stop_signal() => exit = Exit::Stop,
            }
        }
        let deadline = tokio::time::Instant::now() + FAREWELL_MAX;
        let farewell = async {
            _ = timeout_at(deadline, self.step_aside()).await;
            self.http_closing.close(deadline).await;
        };
        Ok(tokio::select! {
            () = farewell => exit,
            () = stop_signal() => Exit::Stop,
        })
    }

    /// Drains for as long as that needs no hurry.
    async fn thin_out(&self) {
        self.set_draining(true).await;
        let began = Instant::now();
        while self.player_count().await > 0 && began.elapsed() < LEISURELY_ASKING {
            sleep(DRAIN_CHECK_PERIOD).await;
        }
    }

    async fn step_aside(&self) {
        self.set_drain(true, HURRIED_ASKING, Duration::ZERO).await;
        let began = Instant::now();
        while self.client_count() > 0 && began.elapsed() < DRAIN_MAX {
            sleep(DRAIN_CHECK_PERIOD).await;
        }
        let status = self.replica_status().await;
        if status.role == Role::Primary
            && !status.has_one_voter
            && let Err(error) = self.router.command(Command::HandOver { to: None }).await
        {
            tracing::warn!(%error, "leaving without a successor");
        }
        if self.config.id.is_some() && self.router.command(Command::PrepareToStop).await.is_err() {
            tracing::warn!(
                "leaving while another voter is neither at work nor out; a restart may wait for it"
            );
        }
    }

    pub async fn set_draining(&self, draining: bool) {
        self.set_drain(draining, LEISURELY_ASKING, LEISURELY_ASKING)
            .await
    }

    async fn set_drain(&self, draining: bool, asking: Duration, leisure: Duration) {
        let leisure_until = crate::clock::now() + leisure;
        let needed = self.client_count() as f32 / asking.as_secs_f32();
        let pace = needed.max(DRAINED_PER_SECOND) / self.router.connection_groups.len() as f32;
        // All threads are told before the first wait, at which a caller who hangs up would end this.
        let visits = {
            let mut flag = self.draining.lock().expect("a panic ends the process");
            *flag = draining || self.is_leaving();
            let draining = *flag;
            let tell = |group| {
                visit(group, move |group: &mut ConnectionGroupPart| {
                    group.sessions.set_draining(draining);
                    group.sessions.pace_drain(pace, leisure_until);
                })
            };
            Vec::from_iter(self.router.connection_groups.iter().map(tell))
        };
        for visit in visits {
            visit.await;
        }
    }

    pub fn set_leaving(&self) {
        self.leaving.store(true, Ordering::Relaxed);
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving.load(Ordering::Relaxed)
    }

    pub fn is_draining(&self) -> bool {
        *self.draining.lock().expect("a panic ends the process")
    }

    pub fn client_count(&self) -> usize {
        self.seats.iter().map(LiveCount::taken).sum()
    }

    /// Of the clients that can be asked to move.
    async fn player_count(&self) -> u32 {
        let mut count = 0;
        for group in &self.router.connection_groups {
            count += visit(group, |it| it.sessions.occupancy().players).await;
        }
        count
    }

    pub fn replica_status(&self) -> impl Future<Output = worldkeep_cluster::Status> + use<> {
        visit(&self.router.replica, |replica| {
            replica.status_at(crate::clock::now())
        })
    }

    /// Whether it has yet to serve with the world's module compiled. No later publish changes that.
    pub fn is_starting(&self) -> bool {
        self.silence_at_start().is_some()
    }

    /// If it is starting: how long some thread has taken no turn.
    pub fn silence_at_start(&self) -> Option<Duration> {
        let turn = self.starting_turn.lock().expect("a panic ends the process");
        turn.map(|at| at.elapsed())
    }

    async fn finish_starting(self: Arc<Self>) {
        // A thread that is building an index answers no visit, however long that takes.
        _ = tokio::time::timeout(GENTLE_START_MAX, self.wait_until_started()).await;
        crate::process::end_gentle_start();
        self.wait_until_started().await;
        crate::memory::exhausted_start::end_start();
    }

    async fn wait_until_started(&self) {
        while self.is_starting() {
            let status = self.status().await;
            *self.starting_turn.lock().expect("a panic ends the process") =
                (!status.serving || status.lacks_logic).then(Instant::now);
            sleep(START_CHECK_PERIOD).await;
        }
    }

    /// Logs changes of role, and what game logic has logged.
    async fn keep_reporting(self: Arc<Self>) {
        // Lines of earlier runs were logged then.
        let (mut reported, mut last_line) = (None, self.router.module_log.run_began);
        loop {
            let status = self.replica_status().await;
            let current = Some((
                status.role,
                status.term,
                status.primary,
                status.serving,
                status.disk_low,
            ));
            if std::mem::replace(&mut reported, current) != current {
                let worldkeep_cluster::Status {
                    role,
                    term,
                    serving,
                    disk_low,
                    waiting_for,
                    ..
                } = status;
                let primary = status.primary.map(|primary| primary.0);
                tracing::info!(
                    ?role,
                    term = worldkeep_cluster::term_count(term),
                    primary,
                    serving,
                    disk_low,
                    waiting_for,
                    "state"
                );
            }
            for line in self.router.module_log.after(last_line) {
                tracing::info!(target: "module", severity = line.level, source = line.source, text = line.text, caller = line.caller, after_offset = line.after_offset, "game logic");
                last_line = line.time;
            }
            sleep(REPORT_PERIOD).await;
        }
    }
}
