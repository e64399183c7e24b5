//! Measures how long a group takes to sync: `sync_latency DIRECTORY [GROUP_BYTES]`.

use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use worldkeep_log::{Background, Config, Entry, Job, Output, Position, RealDisk, Storage};

const GROUPS: u64 = 4000;
const PACE: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Case {
    SegmentsWrittenAhead,
    OneGrowingSegment,
    WhileCheckpointing,
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let parent = arguments
        .next()
        .ok_or("usage: sync_latency DIRECTORY [GROUP_BYTES]")?;
    let group_bytes = arguments.next().map_or(Ok(8192), |text| text.parse())?;
    for case in [
        Case::SegmentsWrittenAhead,
        Case::OneGrowingSegment,
        Case::WhileCheckpointing,
    ] {
        let directory = tempfile::tempdir_in(&parent)?;
        let storage = Storage::open(RealDisk::open(directory.path())?, Config::default())?;
        let mut times = measure(storage, case, vec![7; group_bytes].into())?;
        times.sort_unstable();
        let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("{case:?}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
    }
    Ok(())
}

fn measure(
    storage: Storage<RealDisk>,
    case: Case,
    data: Bytes,
) -> Result<Vec<Duration>, Box<dyn Error>> {
    let Storage {
        mut log,
        background,
        ..
    } = storage;
    let (to_background, background_inbox) = mpsc::channel();
    let (to_log, log_inbox) = mpsc::channel();
    static STOP: AtomicBool = AtomicBool::new(false);
    STOP.store(false, Ordering::Relaxed);
    let worker = std::thread::spawn(move || {
        run_background(background, case, &STOP, &background_inbox, &to_log)
    });
    let mut times = Vec::new();
    for index in 1..=GROUPS {
        let entry = Entry {
            position: Position { term: 1, index },
            kind: 0,
            data: data.clone(),
        };
        let jobs = log_inbox
            .try_iter()
            .chain([Job::Append(vec![entry]), Job::Sync { token: index }]);
        let (start, mut output) = (Instant::now(), Output::default());
        log.perform(jobs, &mut output)?;
        times.push(start.elapsed());
        if case != Case::OneGrowingSegment {
            output
                .jobs
                .into_iter()
                .try_for_each(|job| to_background.send(job))?;
        }
        std::thread::sleep(PACE);
    }
    STOP.store(true, Ordering::Relaxed);
    worker.join().expect("the background lane panicked")?;
    Ok(times)
}

fn run_background(
    mut background: Background<RealDisk>,
    case: Case,
    stop: &AtomicBool,
    inbox: &mpsc::Receiver<Job>,
    to_log: &mpsc::Sender<Job>,
) -> Result<(), worldkeep_log::Error> {
    const CHUNKS_PER_CHECKPOINT: u64 = 800;
    let chunk = Bytes::from(vec![1; 256 << 10]);
    for step in (0..).take_while(|_| !stop.load(Ordering::Relaxed)) {
        let mut jobs = Vec::from_iter(inbox.recv_timeout(PACE).ok());
        if case == Case::WhileCheckpointing {
            jobs.push(match step % (CHUNKS_PER_CHECKPOINT + 2) {
                0 => Job::BeginCheckpoint {
                    position: Position { term: 1, index: 1 },
                    metadata: Bytes::new(),
                },
                1..=CHUNKS_PER_CHECKPOINT => Job::WriteChunk(chunk.clone()),
                _ => Job::FinishCheckpoint,
            });
        }
        let mut output = Output::default();
        background.perform(jobs, &mut output)?;
        output
            .jobs
            .into_iter()
            .for_each(|job| to_log.send(job).expect("the log outlives this lane"));
    }
    Ok(())
}
