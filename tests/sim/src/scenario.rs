//! The settings of one run. Sizes are tiny in most runs, so that a few hundred calls are enough to
//! roll segments, take checkpoints, split entries and overflow outboxes.

use std::cell::Cell;
use std::time::Duration;

use worldkeep_parts::Config;

use crate::agenda::{Agenda, millis};
use crate::faults::Fault;

#[derive(Debug)]
pub(crate) struct Scenario {
    pub edges: usize,
    pub players: usize,
    /// How long faults go on.
    pub storm: Duration,
    /// Each run uses only some kinds of fault, so that no kind always masks another.
    pub faults: Vec<Fault>,
    pub fault_gap_max: Duration,
    pub fault_length_max: Duration,
    /// Whether faults begin before the world is founded.
    pub faults_from_start: bool,
    /// Whether voters stay away until they are out, for which a short silence is then enough.
    pub has_absences: bool,
    /// Whether the run ends with a voter that was out standing in for another.
    pub has_stand_in: bool,
    /// Whether it ends with a swap of seats that a fault interrupts.
    pub has_swap: bool,
    /// Whether memory runs short, and timers come in bursts.
    pub is_cramped: bool,
    /// Whether calls expire, and clocks go wrong together.
    pub has_lost_time: bool,
    pub has_short_reads: bool,
    pub action_gap_max: Duration,
    pub turn_delay_max: Duration,
    pub network_delay_max: Duration,
    pub socket_buffer_bytes: usize,
    /// Set if most clients have datagrams: how seldom the link spoils one, or zero for never.
    pub datagram_odds: Option<u32>,
    /// Whether players start a repeating timer. Without one, the world can fall idle.
    pub ticks: bool,
    pub log: worldkeep_log::Config,
    /// Each start fills in the boot number and the voters.
    pub node: Config,
}

impl Scenario {
    pub fn draw(agenda: &mut Agenda) -> Self {
        let fault_odds = agenda.pick(&[1, 2, 4, 8]);
        let mut scenario = Scenario {
            edges: agenda.pick(&[0, 0, 1, 2, 4]),
            players: agenda.random.usize(2..=5),
            storm: millis(agenda.pick(&[2_000, 4_000, 8_000])),
            faults: Fault::ALL
                .iter()
                .copied()
                .filter(|_| agenda.one_in(fault_odds))
                .collect(),
            fault_gap_max: millis(agenda.pick(&[200, 600, 1_500])),
            fault_length_max: millis(agenda.pick(&[300, 1_500, 5_000])),
            faults_from_start: agenda.one_in(6),
            has_absences: agenda.one_in(5),
            has_stand_in: false,
            has_swap: false,
            is_cramped: false,
            has_lost_time: false,
            has_short_reads: false,
            action_gap_max: millis(agenda.pick(&[100, 200, 400, 1_500])),
            turn_delay_max: Duration::from_micros(agenda.pick(&[20, 300, 3_000])),
            network_delay_max: Duration::from_micros(agenda.pick(&[200, 2_000, 15_000])),
            socket_buffer_bytes: agenda.pick(&[32, 512, 64 << 10]),
            datagram_odds: agenda.pick(&[None, Some(0), Some(40), Some(6)]),
            ticks: agenda.one_in(2),
            log: worldkeep_log::Config {
                segment_bytes_min: agenda.pick(&[256, 2 << 10]),
                segment_bytes_max: agenda.pick(&[2 << 10, 8 << 10]),
                free_bytes_min: 4 << 10,
            },
            node: draw_node(agenda),
        };
        scenario.has_absences &= !scenario.faults.is_empty();
        if scenario.has_absences {
            scenario.add_absences();
        }
        scenario
    }

    pub fn add_stand_in(&mut self) {
        self.has_stand_in = true;
        self.node.cluster.tuning.vouch_time = millis(6_000);
        if !self.has_absences {
            self.add_absences();
        }
        // Without any fault in the list, an election would count as a failure.
        self.faults.push(Fault::Kill);
    }

    /// As real nodes do. A late copy of an `Open` is known for a minute only by its stream, and would
    /// otherwise be a new sign-in.
    pub fn keep_streams_for_an_hour(&mut self) {
        self.node.writer.retention = Duration::from_hours(1);
    }

    pub fn add_absences(&mut self) {
        self.has_absences = true;
        self.node.cluster.tuning.silence_max = millis(1_100);
        self.storm *= 2;
    }
}

thread_local! {
    /// The writers' stopwatch, and how far each reading moves it, which is what a call costs.
    static STOPWATCH: Cell<(Duration, Duration)> = Cell::default();
    /// For how long writers have stood still inside calls, and the next call will.
    static PAUSES: Cell<(Duration, Duration)> = Cell::default();
}

fn read_stopwatch() -> Duration {
    let (reading, step) = STOPWATCH.get();
    STOPWATCH.set((reading + step, step));
    reading
}

pub(crate) fn set_stopwatch(node: &mut Config, lap: Duration) {
    node.writer.stopwatch = Some(read_stopwatch);
    node.writer.cpu_clock = None;
    STOPWATCH.set((Duration::ZERO, lap));
    PAUSES.take();
}

pub(crate) fn set_cpu_clock(node: &mut Config) {
    node.writer.cpu_clock = Some(|| writers_time() - writers_pauses());
}

pub(crate) fn pause_in_next_call(length: Duration) {
    PAUSES.set((writers_pauses(), length));
}

/// Comes inside each call. Returns whether it stood still.
pub(crate) fn take_pause() -> bool {
    let ((past, next), (reading, step)) = (PAUSES.get(), STOPWATCH.get());
    PAUSES.set((past + next, Duration::ZERO));
    STOPWATCH.set((reading + next, step));
    !next.is_zero()
}

pub(crate) fn writers_pauses() -> Duration {
    PAUSES.get().0
}

/// What the writers have taken so far.
pub(crate) fn writers_time() -> Duration {
    STOPWATCH.get().0
}

fn draw_node(agenda: &mut Agenda) -> Config {
    let cluster = worldkeep_cluster::Config::new(0, Vec::new());
    let mut node = Config::new(cluster, agenda.pick(&[1, 1, 2]), 0);
    node.image_chunk_bytes = agenda.pick(&[48, 400, 64 << 10]);
    node.imbalance_ignored = 0;

    let tuning = &mut node.cluster.tuning;
    tuning.entry_bytes_max = agenda.pick(&[64, 512, 64 << 10]);
    tuning.window_bytes = tuning.entry_bytes_max * agenda.pick(&[4, 64]);
    tuning.tail_bytes = agenda.pick(&[0, 1 << 10, 1 << 20]);
    tuning.checkpoint_log_bytes = agenda.pick(&[256, 4 << 10, 1 << 30]);
    tuning.contact_timeout = millis(agenda.pick(&[1_000, 3_000]));
    tuning.fanout = agenda.pick(&[1, 2, 6]);
    tuning.voter_fanout = tuning.fanout;
    tuning.feed_messages_per_second = agenda.pick(&[50, 4_000]);

    let lap = Duration::from_micros(agenda.pick(&[0, 20, 3_000]));
    set_stopwatch(&mut node, lap);
    let writer = &mut node.writer;
    writer.run_ahead_bytes_max = agenda.pick(&[512, 64 << 20]);
    writer.migration_step_rows = agenda.pick(&[1, 4, 256]);
    writer.queue_bytes_max = agenda.pick(&[4 << 10, 64 << 20]);
    writer.wait_max = millis(agenda.pick(&[200, 200, 200, 5]));
    writer.grace = millis(agenda.pick(&[1_500, 2_500]));
    writer.retention = millis(agenda.pick(&[1_000, 3_600_000, 3_600_000]));

    node.views.history_bytes_max = agenda.pick(&[512, 8 << 10, 1 << 20]);
    node.views.commit_work_max = agenda.pick(&[3, 100_000, 100_000]);
    // Where images go in tiny chunks, reads go in tiny slices.
    node.views.brief_work = node.views.brief_work.min(node.image_chunk_bytes / 4);
    node.views.resumed_transactions_max = agenda.pick(&[5, 10_000, 10_000]);

    let sessions = &mut node.sessions;
    sessions.frames_per_second = agenda.pick(&[40, 100_000]);
    sessions.outbox_bytes_max = agenda.pick(&[600, 1_500, 1 << 20]);
    sessions.burst_bytes_max = sessions.outbox_bytes_max * agenda.pick(&[1, 16]);
    sessions.burst_stall_max = millis(agenda.pick(&[50, 3_000]));
    sessions.queued_bytes_max = agenda.pick(&[4 << 10, 64 << 20]);
    sessions.stall_max = millis(agenda.pick(&[250, 1_000, 30_000]));
    sessions.piece_bytes = agenda.pick(&[16, 32 << 10]);
    sessions.request_bytes_max = agenda.pick(&[600, 32 << 20]);
    sessions.read_turn = Duration::from_micros(agenda.pick(&[1, 500]));
    sessions.delta_batch_bytes_max = agenda.pick(&[256, 64 << 20]);
    node
}
