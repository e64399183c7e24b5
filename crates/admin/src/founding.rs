//! Founding a world, which takes as long as its image needs to reach the voters.

use std::io::{self, Read};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::{Fleet, FleetError, Progress, Status};

const POLL_PERIOD: Duration = Duration::from_millis(50);
const PROGRESS_PERIOD: Duration = Duration::from_secs(1);
/// Founding is given up only when nothing has moved for this long.
const STALL_MAX: Duration = Duration::from_secs(300);

/// What a world starts as. The default is an empty world that is open.
pub struct Founding {
    /// Nothing, or an image's chunks, each behind its length.
    pub image: Box<dyn Read + Send>,
    /// How much that is.
    pub image_bytes: u64,
    /// Keeps players out and timers waiting until the world is opened.
    pub held: bool,
}

impl Default for Founding {
    fn default() -> Self {
        Founding {
            image: Box::new(io::empty()),
            image_bytes: 0,
            held: false,
        }
    }
}

impl Fleet {
    /// Founds a world on voters that hold none, and waits until one serves it.
    pub fn found(&self, founding: Founding, progress: Progress<'_>) -> Result<Status, FleetError> {
        self.found_within(founding, STALL_MAX, progress)
    }

    fn found_within(
        &self,
        Founding {
            image,
            image_bytes: total,
            held,
        }: Founding,
        stall_max: Duration,
        progress: Progress<'_>,
    ) -> Result<Status, FleetError> {
        let voter = self.voter()?;
        progress("founding, once all voters answer");
        let sent = Arc::new(AtomicU64::new(0));
        let mut upload = Upload {
            image,
            sent: Arc::clone(&sent),
        };
        let ((answer, answered), receiver) = (mpsc::channel(), voter.clone());
        // Not joined, since a stalled upload never ends.
        std::thread::spawn(move || {
            let path = if held {
                "/v1/admin/found/held"
            } else {
                "/v1/admin/found?held=false"
            };
            let uploaded = receiver.upload::<Value>(path, &mut upload, total);
            answer.send(uploaded.and_then(|answer| receiver.check_proof(answer, "world")))
        });
        let (mut founded, mut last_seen) = (None, None);
        let (mut moved_at, mut reported_at) = (Instant::now(), Instant::now());
        loop {
            std::thread::sleep(POLL_PERIOD);
            if let Ok(answer) = answered.try_recv() {
                founded = Some(answer.map_err(FleetError::of_change)?["world"].take());
            }
            if let Some(world) = &founded
                && let Some(status) = voter.status().ok().filter(|status| status.serving)
            {
                return match status.world.as_deref() == world.as_str() {
                    true => Ok(status),
                    false => Err(FleetError::Supplanted(voter.url().to_owned())),
                };
            }
            if reported_at.elapsed() < PROGRESS_PERIOD {
                continue;
            }
            let sent = sent.load(Ordering::Relaxed);
            let state = match sent < total {
                true => format!("{sent} of {total} bytes are sent to {}", voter.url()),
                false => self.obstacles(),
            };
            reported_at = Instant::now();
            if last_seen.replace(state.clone()).as_ref() != Some(&state) {
                progress(&state);
                moved_at = reported_at;
            } else if moved_at.elapsed() > stall_max {
                let remark = "; the world is founded, and will serve once that is over";
                return Err(FleetError::TimedOut(
                    state + if founded.is_some() { remark } else { "" },
                ));
            }
        }
    }

    /// What each node waits for. One that copies the image says how far it has got.
    fn obstacles(&self) -> String {
        let each = (self.nodes.iter().zip(self.statuses())).map(|(node, status)| match status {
            Ok(status) => format!("{} is waiting for {}", node.url(), status.awaited()),
            Err(error) => error.to_string(),
        });
        each.collect::<Vec<_>>().join("; ")
    }
}

struct Upload {
    image: Box<dyn Read + Send>,
    sent: Arc<AtomicU64>,
}

impl Read for Upload {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.image.read(buffer)?;
        self.sent.fetch_add(count as u64, Ordering::Relaxed);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Api;

    /// A voter that hands each upload's connection to `receive`, and then says that it has founded.
    fn voter(receive: fn(&mut dyn Read)) -> Api {
        voter_that_serves("00", receive)
    }

    fn voter_that_serves(served: &'static str, receive: fn(&mut dyn Read)) -> Api {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let api = Api::new(&listener.local_addr().unwrap().to_string(), None).unwrap();
        let serve = move |socket: TcpStream| {
            let mut request = BufReader::new(&socket);
            let lines = request.by_ref().lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let is_upload = head[0].starts_with("POST");
            if is_upload {
                receive(&mut request);
            }
            let world = if is_upload { "00" } else { served };
            let status = serde_json::json!({ "id": 1, "serving": true, "world": world });
            _ = write!(
                &socket,
                "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{status}"
            );
        };
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                std::thread::spawn(move || serve(socket));
            }
        });
        api
    }

    fn found(voter: Api, stall_max: Duration) -> Result<Status, FleetError> {
        let founding = Founding {
            image: Box::new(&[0; 100][..]),
            image_bytes: 100,
            held: false,
        };
        Fleet { nodes: vec![voter] }.found_within(founding, stall_max, &mut |_| {})
    }

    #[test]
    fn an_upload_may_take_longer_than_any_other_request() {
        const TIMEOUT: Duration = Duration::from_secs(2);
        let slow = voter(|body| {
            std::thread::sleep(2 * TIMEOUT);
            body.read_exact(&mut [0; 100]).unwrap();
        });
        assert!(
            found(slow.with_timeout(TIMEOUT), STALL_MAX)
                .unwrap()
                .serving
        );
    }

    #[test]
    fn a_world_that_was_founded_since_does_not_pass_for_this_one() {
        let emptied = voter_that_serves("01", |body| body.read_exact(&mut [0; 100]).unwrap());
        let error = found(emptied, STALL_MAX).unwrap_err();
        assert!(error.to_string().contains("another world"), "{error}");
    }

    #[test]
    fn a_wait_that_does_not_change_is_reported_once() {
        let stuck = voter(|body| _ = io::copy(body, &mut io::sink()));
        let (fleet, mut lines) = (Fleet { nodes: vec![stuck] }, Vec::new());
        let mut progress = |line: &str| lines.push(line.to_owned());
        (fleet.found_within(Founding::default(), 2 * PROGRESS_PERIOD, &mut progress)).unwrap_err();
        assert!(lines.len() > 1, "{lines:?}");
        assert!(lines.windows(2).all(|it| it[0] != it[1]), "{lines:?}");
    }

    #[test]
    fn founding_is_given_up_when_nothing_moves() {
        let stuck = voter(|body| _ = io::copy(body, &mut io::sink()));
        let result = found(stuck, Duration::ZERO);
        assert!(matches!(result, Err(FleetError::TimedOut(_))), "{result:?}");
    }
}
