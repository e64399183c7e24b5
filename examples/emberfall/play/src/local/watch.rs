//! Keeps track of a node's state without ever waiting for the node, which may be frozen.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use worldkeep_admin::{Api, ApiError, Role, Status};

const PERIOD: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum State {
    Down {
        since: Instant,
    },
    /// It has not served since its process started.
    #[default]
    Starting,
    Serving(Role),
    /// It answers, but serves no longer.
    Waiting,
    /// It runs, but answers no longer.
    Silent,
}

impl State {
    pub fn name(self) -> &'static str {
        match self {
            Self::Down { .. } => "down",
            Self::Starting => "starting",
            Self::Serving(role) => role.name(),
            Self::Waiting => "waiting",
            Self::Silent => "silent",
        }
    }

    pub fn serves(self) -> bool {
        matches!(self, Self::Serving(_))
    }
}

/// Watches one process. The next gets a new `Watch`, so that no late answer is taken for its own.
#[derive(Default)]
pub struct Watch {
    pub state: State,
    term: u64,
    question: Option<(Instant, JoinHandle<Result<Status, ApiError>>)>,
}

impl Watch {
    pub fn of_killed_node() -> Self {
        Self {
            state: State::Down {
                since: Instant::now(),
            },
            ..Self::default()
        }
    }

    /// A frozen primary's question times out only long after its successor has answered.
    pub fn note_successors(watches: &mut [Watch]) {
        let term = watches.iter().map(|it| it.term).max();
        for watch in watches {
            if watch.state == State::Serving(Role::Primary) && Some(watch.term) < term {
                watch.state = State::Silent;
            }
        }
    }

    /// Takes the node's answer if it has come, and asks again.
    pub fn poll(&mut self, node: Api) {
        if matches!(self.state, State::Down { .. }) {
            return;
        }
        let answered = (self.question)
            .take_if(|(asked, answer)| asked.elapsed() > PERIOD && answer.is_finished());
        if let Some((_, answer)) = answered {
            self.state = match answer.join().expect("asking does not panic") {
                Ok(status) if status.serving => {
                    self.term = status.term;
                    State::Serving(status.role)
                }
                _ if self.state == State::Starting => State::Starting,
                Ok(_) => State::Waiting,
                Err(_) => State::Silent,
            };
        }
        (self.question)
            .get_or_insert_with(|| (Instant::now(), thread::spawn(move || node.status())));
    }
}

#[test]
fn a_primary_that_has_a_successor_is_no_longer_shown_as_one() {
    let mut watches = [4, 5].map(|term| Watch {
        state: State::Serving(Role::Primary),
        term,
        question: None,
    });
    Watch::note_successors(&mut watches);
    assert_eq!(watches.map(|it| it.state.name()), ["silent", "primary"]);
}
