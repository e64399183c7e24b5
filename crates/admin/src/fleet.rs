//! Operations that span several nodes, or take a while.

use std::path::Path;
use std::time::{Duration, Instant};

use serde::Deserialize;
use serde_json::json;
use worldkeep_auth::random_bytes;

use crate::patience::Patience;
use crate::{Api, ApiError, Role, Status};

const POLL_PERIOD: Duration = Duration::from_millis(50);
const PROGRESS_PERIOD: Duration = Duration::from_secs(1);
/// A restart waits so long for the other voters to work, since a disk may stall for a moment.
const WORK_WAIT: Duration = Duration::from_secs(20);

/// Some of one world's nodes, as an administrator reaches them.
pub struct Fleet {
    pub nodes: Vec<Api>,
}

/// One node's statuses around a rolling restart.
#[derive(Debug)]
pub struct Restarted {
    pub before: Status,
    pub after: Status,
}

/// Why an operation stopped.
#[derive(Debug, thiserror::Error)]
pub enum FleetError {
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The operation has begun, or may have.
    #[error(transparent)]
    Unfinished(ApiError),
    #[error("none of the nodes given is {0}")]
    NoSuchNode(&'static str),
    #[error("{0} and {1} hold different worlds")]
    DifferentWorlds(String, String),
    #[error("the world was founded, but {0} has been emptied since, and serves another world")]
    Supplanted(String),
    #[error("nothing was restarted: {0}")]
    Unsafe(String),
    #[error("the remaining nodes were not restarted: {0}")]
    Interrupted(String),
    #[error(
        "the drain of {0} does not last: the node restarted or is about to, or the drain was undone"
    )]
    DrainEnded(String),
    #[error("gave up waiting: {0}")]
    TimedOut(String),
}

impl FleetError {
    /// Whether the operation may have taken effect, or still may.
    pub fn may_have_run(&self) -> bool {
        matches!(
            self,
            Self::Unfinished(_) | Self::TimedOut(_) | Self::Supplanted(_)
        )
    }

    /// Whether a node has refused the token.
    pub fn is_unauthenticated(&self) -> bool {
        matches!(self, Self::Api(error) | Self::Unfinished(error) if error.is_unauthenticated())
    }

    /// For the error of a request that changes something.
    pub(crate) fn of_change(error: ApiError) -> Self {
        match error.may_have_run() {
            true => Self::Unfinished(error),
            false => Self::Api(error),
        }
    }
}

/// Is told how long work is going, in whole sentences.
pub type Progress<'a> = &'a mut dyn FnMut(&str);

impl Fleet {
    /// Opens the console of `host` on all the nodes, with its token. That travels after the `#`,
    /// which a browser sends to no server.
    pub fn console_link(&self, host: &Api) -> String {
        let nodes = String::from_iter(self.nodes.iter().map(|it| format!("&node={}", it.url())));
        let token = host.token().unwrap_or_default();
        format!("{}/console#token={token}{nodes}", host.url())
    }

    /// Asks all nodes at once.
    pub fn statuses(&self) -> Vec<Result<Status, ApiError>> {
        self.ask_all(Api::status)
    }

    /// Asks them all at once.
    pub fn ask_all<T: Send>(&self, ask: impl Fn(&Api) -> T + Sync) -> Vec<T> {
        std::thread::scope(|scope| {
            let asking: Vec<_> = self
                .nodes
                .iter()
                .map(|node| scope.spawn(|| ask(node)))
                .collect();
            asking
                .into_iter()
                .map(|thread| thread.join().expect("asking does not panic"))
                .collect()
        })
    }

    /// A restored world has the old one's keys and voters' numbers, so a list can mix the two.
    pub fn check_one_world(&self, statuses: &[Result<Status, ApiError>]) -> Result<(), FleetError> {
        self.check_same(
            statuses
                .iter()
                .map(|status| status.as_ref().ok()?.world.clone()),
        )
    }

    /// `worlds` has each node's world, in order, where that is known.
    pub fn check_same(
        &self,
        worlds: impl IntoIterator<Item = Option<String>>,
    ) -> Result<(), FleetError> {
        let mut worlds =
            (self.nodes.iter().zip(worlds)).filter_map(|(node, world)| Some((node.url(), world?)));
        if let Some((first, world)) = worlds.next()
            && let Some((other, _)) = worlds.find(|(_, other)| *other != world)
        {
            return Err(FleetError::DifferentWorlds(first.into(), other.into()));
        }
        Ok(())
    }

    /// The primary of the newest term.
    pub fn primary(&self) -> Result<&Api, FleetError> {
        self.best("the primary", |status| status.role == Role::Primary)
    }

    /// A voter, and the primary if there is one.
    pub fn voter(&self) -> Result<&Api, FleetError> {
        self.best("a voter", |status| {
            status.id.is_some() && status.role.is_voter()
        })
    }

    /// The same, but never the one with this number.
    pub fn voter_other_than(&self, id: u32) -> Result<&Api, FleetError> {
        self.best("a voter that stays", |status| {
            status.id.is_some_and(|it| it != id) && status.role.is_voter()
        })
    }

    /// If no node answers, the error is the first node's.
    fn best(&self, what: &'static str, fits: impl Fn(&Status) -> bool) -> Result<&Api, FleetError> {
        let mut statuses = self.statuses();
        self.check_one_world(&statuses)?;
        if !statuses.is_empty() && statuses.iter().all(Result::is_err) {
            statuses.swap_remove(0)?;
        }
        let answers = self
            .nodes
            .iter()
            .zip(statuses)
            .filter_map(|(node, status)| Some((node, status.ok()?)));
        let best = answers
            .filter(|(_, status)| fits(status))
            .max_by_key(|(_, status)| (status.term, status.role == Role::Primary));
        Ok(best.ok_or(FleetError::NoSuchNode(what))?.0)
    }

    /// Sends each node's clients elsewhere, and waits until they have gone.
    pub fn drain(&self, progress: Progress<'_>) -> Result<(), FleetError> {
        for node in &self.nodes {
            (node.change("/v1/admin/drain", &json!({}), "clients"))
                .map_err(FleetError::of_change)?;
            let status = wait_for(node, progress, |status| {
                (status.draining && status.clients > 0).then(|| clients_left(status))
            })?;
            if !status.draining || status.leaving {
                return Err(FleetError::DrainEnded(node.url().to_owned()));
            }
            progress(&format!("{} is drained", node.url()));
        }
        Ok(())
    }

    /// Takes a world of one voter to the three in that voter's file. Returns their numbers once any two could commit.
    pub fn grow(&self, progress: Progress<'_>) -> Result<Vec<u32>, FleetError> {
        let voter = self.primary()?;
        keep_trying(progress, || {
            match voter.change("/v1/admin/grow", &json!({}), "primary") {
                Err(ApiError::Refused { code, message, .. }) if code == "catching_up" => {
                    Err(Setback::NotYet(message))
                }
                answer => Ok(answer),
            }
        })?
        .map_err(FleetError::of_change)?;
        let status = wait_for(voter, progress, |status| {
            let idle = status.voters.iter().find(|it| !it.is_working);
            let idle = idle.map(|it| format!("voter {} does not work yet", it.id));
            let apart = (status.survives.filter(|it| !it.machine))
                .map(|_| "the voters do not all hear each other yet".to_owned());
            not_serving(status).or(idle).or(apart)
        })?;
        Ok(status.voters.iter().map(|it| it.id).collect())
    }

    /// Restarts edges, copies, the spare, standbys and then the primary, each only while all the others serve.
    pub fn restart_in_turn(&self, progress: Progress<'_>) -> Result<Vec<Restarted>, FleetError> {
        self.restart_as(self.nodes.clone(), progress)
    }

    /// The same, while some nodes still run with the `admin.key` in the directory `old_keys`.
    pub fn restart_from_keys(
        &self,
        old_keys: &Path,
        progress: Progress<'_>,
    ) -> Result<Vec<Restarted>, FleetError> {
        let nodes = (self.nodes.iter().zip(self.statuses())).map(|(node, status)| {
            match status.is_err_and(|error| error.is_unauthenticated()) {
                true => node.as_admin(old_keys),
                false => Ok(node.clone()),
            }
        });
        self.restart_as(nodes.collect::<Result<_, _>>()?, progress)
    }

    /// `nodes` are this fleet's, each with the credential that it takes until it restarts.
    fn restart_as(
        &self,
        nodes: Vec<Api>,
        progress: Progress<'_>,
    ) -> Result<Vec<Restarted>, FleetError> {
        let mut running = Fleet { nodes };
        let statuses = running.statuses();
        self.check_one_world(&statuses)?;
        let statuses = statuses.into_iter().collect::<Result<Vec<_>, _>>();
        let statuses = statuses.map_err(|error| match error {
            ApiError::NoAnswer { .. } => FleetError::Unsafe(format!(
                "{error}; start that node, or if it has left the world, take it out of the list of nodes"
            )),
            error => error.into(),
        })?;
        self.check_restartable(&statuses)
            .map_err(FleetError::Unsafe)?;
        let world = statuses.first().and_then(|status| status.world.clone());
        let mut waiting = Vec::from_iter(0..self.nodes.len());
        let run = format!("{:016x}", u64::from_le_bytes(random_bytes()));
        // The later run wins, since the earlier may be dead, or have begun before the files changed.
        for claimed in running.ask_all(|node| claim(node, &run, true)) {
            match claimed {
                // The earlier run is restarting it, and it comes back unclaimed.
                Ok(_)
                | Err(ApiError::NoAnswer {
                    was_sent: false, ..
                }) => {}
                Err(error) => return Err(FleetError::of_change(error)),
            }
        }
        let (before, mut last, mut hindered_since) = (statuses, None, None);
        loop {
            // Nodes crash and roles move while this runs, so each turn goes by a fresh look at all.
            let statuses = running.wait_for_turn(&run, last, progress)?;
            if statuses.iter().any(|status| status.world != world) {
                let reason = "another world has taken the place of this one";
                return Err(FleetError::Interrupted(reason.to_owned()));
            }
            let turn = |node: &usize| {
                (
                    statuses[*node].id.is_some(),
                    statuses[*node].role.is_voter(),
                    statuses[*node].role == Role::Primary,
                )
            };
            let Some(next) = waiting.iter().copied().min_by_key(turn) else {
                let pairs = before.into_iter().zip(statuses);
                return Ok(pairs
                    .map(|(before, after)| Restarted { before, after })
                    .collect());
            };
            self.check_restartable(&statuses)
                .map_err(FleetError::Interrupted)?;
            if let Some(reason) = stop_without(&statuses[next], &statuses) {
                if hindered_since.is_none() {
                    progress(&format!("waiting, since {reason}"));
                }
                if hindered_since.get_or_insert_with(Instant::now).elapsed() < WORK_WAIT {
                    std::thread::sleep(POLL_PERIOD);
                    continue;
                }
                return Err(match last {
                    None => FleetError::Unsafe(reason),
                    Some(_) => FleetError::Interrupted(reason),
                });
            }
            hindered_since = None;
            waiting.retain(|node| *node != next);
            let (node, count) = (&running.nodes[next], self.nodes.len());
            let body = json!({ "run": run });
            let leaving: Boot =
                (node.post("/v1/admin/restart", &body)).map_err(FleetError::of_change)?;
            progress(&format!(
                "restarting {} ({} of {count})",
                node.url(),
                count - waiting.len()
            ));
            let restarted = wait_for(node, progress, |status| {
                (status.boot == leaving.boot).then(|| clients_left(status))
            });
            // Only a new run reads another key. The next look shows whether that is the right one.
            if !restarted
                .as_ref()
                .is_err_and(FleetError::is_unauthenticated)
            {
                restarted?;
            }
            running.nodes[next] = self.nodes[next].clone();
            last = Some(next);
        }
    }

    /// Waits until one look at all the nodes finds each of them serving, none about to stop, and
    /// the one that was restarted last able to lead. That look follows a claim of each for `run`.
    fn wait_for_turn(
        &self,
        run: &str,
        last_restarted: Option<usize>,
        progress: Progress<'_>,
    ) -> Result<Vec<Status>, FleetError> {
        keep_trying(progress, || {
            // A run that has lost the others must not take that one, or it would stop its successor.
            let is_last =
                |node: &Api| last_restarted.is_some_and(|it| std::ptr::eq(node, &self.nodes[it]));
            let claim_node = |node: &Api| {
                claim(node, run, false).map_err(|error| match error {
                    ApiError::Refused {
                        status: 409,
                        message,
                        ..
                    } => Setback::Displaced(message),
                    error => Setback::from(error),
                })
            };
            let claims =
                self.ask_all(|node| (!is_last(node)).then(|| claim_node(node)).transpose());
            let mut claims = claims.into_iter().collect::<Result<Vec<_>, _>>()?;
            if let Some(last) = last_restarted {
                claims[last] = Some(claim_node(&self.nodes[last])?);
            }
            let looks = self.nodes.iter().zip(self.statuses());
            let judged = looks.map(|(node, status)| {
                judge(node, status, |status| {
                    // Only there, since a restart may be what mends a voter that cannot compile.
                    let lacks_logic = is_last(node) && status.lacks_logic;
                    unsteady(status).or_else(|| {
                        lacks_logic.then(|| "waiting for it to compile the module".to_owned())
                    })
                })
            });
            let statuses = judged.collect::<Result<Vec<_>, _>>()?;
            let is_lost = |(claim, status): (&Option<Boot>, &Status)| {
                claim.as_ref().is_some_and(|it| it.boot != status.boot)
            };
            match claims.iter().zip(&statuses).any(is_lost) {
                true => Err(Setback::NotYet("a node has just restarted".to_owned())),
                false => Ok(statuses),
            }
        })
    }

    /// A voter that restarts needs answers from both others, so all three must be seen to serve.
    fn check_restartable(&self, statuses: &[Status]) -> Result<(), String> {
        for (node, status) in self.nodes.iter().zip(statuses) {
            if let Some(reason) = not_serving(status) {
                return Err(format!("{} is {reason}", node.url()));
            }
            if status.disk_low {
                return Err(format!(
                    "the disk of {} is nearly full, so calls would be refused while another voter restarts",
                    node.url()
                ));
            }
            if status.format_level_max == 0 {
                return Err(format!(
                    "{} runs Worldkeep 0.3.0 or earlier, which cannot work beside a later release; \
                     stop all nodes, install the new program, and start them again",
                    node.url()
                ));
            }
            let is_given = |id| statuses.iter().any(|other| other.id == Some(id));
            if let Some(missing) = status
                .voters
                .iter()
                .find(|voter| status.id.is_some() && !is_given(voter.id))
            {
                return Err(format!("voter {} is not among the nodes given", missing.id));
            }
            if status.id.is_some() && status.voters.len() < 3 && !status.has_one_voter {
                return Err(
                    "the world has two voters, and would stop while one restarts".to_owned(),
                );
            }
        }
        Ok(())
    }
}

/// Why the world would stop while this node restarts. A voter serves even though its disk hangs, so
/// each that stays must find both itself and the other at work.
fn stop_without(leaving: &Status, statuses: &[Status]) -> Option<String> {
    let id = leaving.id.filter(|_| leaving.role.is_voter())?;
    let staying =
        (statuses.iter()).filter(|it| it.role.is_voter() && it.id.is_some_and(|it| it != id));
    let idle = (staying.flat_map(|it| &it.voters)).find(|it| it.id != id && !it.is_working)?;
    Some(format!(
        "voter {} does not work, or is not heard, so the world would stop while voter {id} restarts",
        idle.id
    ))
}

fn not_serving(status: &Status) -> Option<String> {
    // The spare goes on serving while it takes a seat.
    (!status.serving || status.role == Role::Recovering)
        .then(|| format!("not serving, and waiting for {}", status.awaited()))
}

fn unsteady(status: &Status) -> Option<String> {
    not_serving(status).or_else(|| {
        status
            .leaving
            .then(|| "about to stop or restart".to_owned())
    })
}

fn clients_left(status: &Status) -> String {
    format!("{} clients left", status.clients)
}

/// Names the start of the node that took a claim, or a request for a restart.
#[derive(Deserialize)]
struct Boot {
    boot: u32,
}

/// Makes the node refuse to restart for any other rolling restart.
fn claim(node: &Api, run: &str, take_over: bool) -> Result<Boot, ApiError> {
    let body = json!({ "run": run, "take_over": take_over });
    node.post("/v1/admin/restart/claim", &body)
}

/// Why an attempt did not succeed.
enum Setback {
    NotYet(String),
    Failed(ApiError),
    /// By another rolling restart.
    Displaced(String),
}

impl From<ApiError> for Setback {
    fn from(error: ApiError) -> Self {
        match error {
            ApiError::NoAnswer { .. } => Self::NotYet(error.to_string()),
            error => Self::Failed(error),
        }
    }
}

fn judge(
    node: &Api,
    status: Result<Status, ApiError>,
    obstacle: impl Fn(&Status) -> Option<String>,
) -> Result<Status, Setback> {
    match status.map(|status| (obstacle(&status), status)) {
        Ok((None, status)) => Ok(status),
        Ok((Some(obstacle), _)) => Err(Setback::NotYet(format!("{}: {obstacle}", node.url()))),
        Err(error) => Err(error.into()),
    }
}

/// Waits until `obstacle` finds none.
fn wait_for(
    node: &Api,
    progress: Progress<'_>,
    obstacle: impl Fn(&Status) -> Option<String>,
) -> Result<Status, FleetError> {
    keep_trying(progress, || judge(node, node.status(), &obstacle))
}

fn keep_trying<T>(
    progress: Progress<'_>,
    attempt: impl Fn() -> Result<T, Setback>,
) -> Result<T, FleetError> {
    let mut patience = Patience::new(Instant::now());
    let (mut reported, mut reported_at) = (String::new(), Instant::now());
    loop {
        let state = match attempt() {
            Ok(result) => return Ok(result),
            Err(Setback::NotYet(state)) => state,
            Err(Setback::Failed(error)) => return Err(FleetError::Unfinished(error)),
            Err(Setback::Displaced(reason)) => return Err(FleetError::Interrupted(reason)),
        };
        if patience.is_used_up(Instant::now(), &state) {
            return Err(FleetError::TimedOut(state));
        }
        if reported_at.elapsed() >= PROGRESS_PERIOD && state != reported {
            progress(&state);
            (reported, reported_at) = (state, Instant::now());
        }
        std::thread::sleep(POLL_PERIOD);
    }
}

#[test]
fn a_voter_is_restarted_only_while_the_other_two_find_each_other_at_work() {
    // The voter `observer` does not find voter 3 at work.
    let stop = |observer: u32, leaving: usize| {
        let statuses = [1, 2, 3].map(|id| {
            let voters = [1, 2, 3].map(
                |it| json!({ "id": it, "address": "", "is_working": (id, it) != (observer, 3) }),
            );
            serde_json::from_value(json!({ "id": id, "role": "standby", "voters": voters }))
                .unwrap()
        });
        stop_without(&statuses[leaving - 1], &statuses)
    };
    assert!(stop(3, 2).unwrap().contains("voter 3 does not work"));
    assert!(stop(1, 2).is_some());
    assert_eq!([stop(0, 2), stop(2, 2), stop(3, 3)], [None, None, None]);
}
