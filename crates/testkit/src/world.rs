//! The world as a test sees it: all of its rows, its clock and its module.

use crate::options::Options;
use crate::stage::Stage;
use crate::tokens::{ADMIN_TOKEN, player_token, service_token};
use crate::{LogLine, Refusal, TestPlayer};
use std::cell::{Cell, RefCell};
use std::time::Duration;
use worldkeep_client::protocol::{EditError, Replacement, TableRows, consent};
use worldkeep_client::{CloseReason, Publish, Reason};
use worldkeep_logic::{Level, Module};
use worldkeep_schema::{Codec, Outcome, Row, Timestamp};
use worldkeep_state::{SessionStatus, World};

const ADMIN_SEAT: usize = 0;

/// A world of its own, in memory.
pub struct TestWorld {
    pub(crate) stage: RefCell<Stage>,
    /// Those that the test has been shown in the log.
    timer_failures_seen: Cell<[u64; 2]>,
}

/// A timer has no caller to tell, so its failure would pass unseen.
impl Drop for TestWorld {
    fn drop(&mut self) {
        if let Some(errors) = self.take_timer_failure()
            && !std::thread::panicking()
        {
            panic!(
                "a timer or a job has failed; if the test expects that, read it with `take_log`:{errors}"
            );
        }
    }
}

impl TestWorld {
    /// Founds a world and publishes `module`. Panics if that is refused.
    #[track_caller]
    pub fn new(module: &'static Module) -> TestWorld {
        TestWorld::with_options(module, Options::default())
    }

    #[track_caller]
    pub fn with_options(module: &'static Module, options: Options) -> TestWorld {
        TestWorld::found(options, |world| world.link(module))
    }

    #[track_caller]
    pub(crate) fn found(options: Options, module: impl FnOnce(&TestWorld) -> Vec<u8>) -> TestWorld {
        let mut stage = Stage::new(options);
        assert_eq!(stage.add_seat(ADMIN_TOKEN), ADMIN_SEAT);
        let world = TestWorld {
            stage: RefCell::new(stage),
            timer_failures_seen: Cell::default(),
        };
        if let Err(problem) = world.request_publish(module(&world), Vec::new(), false) {
            panic!("the module was not published: {problem}");
        }
        world
    }

    /// Starts a session. One name is always the same identity. Panics if it is turned away.
    #[track_caller]
    pub fn connect(&self, name: &str) -> TestPlayer<'_> {
        match self.try_connect(name) {
            Ok(player) => player,
            Err(reason) => panic!("{name} was turned away: {reason}"),
        }
    }

    /// The error is the connect hook's.
    pub fn try_connect(&self, name: &str) -> Result<TestPlayer<'_>, String> {
        self.try_connect_with_claims(name, &[])
    }

    /// With a token that has these claims, each a name and a text.
    pub fn try_connect_with_claims(
        &self,
        name: &str,
        claims: &[(&str, &str)],
    ) -> Result<TestPlayer<'_>, String> {
        self.sign_in(&player_token(name, claims))
    }

    pub(crate) fn sign_in(&self, token: &str) -> Result<TestPlayer<'_>, String> {
        let mut stage = self.stage.borrow_mut();
        let seat = stage.add_seat(token);
        match stage.seats[seat].client.stop_reason() {
            None => Ok(TestPlayer::new(self, seat)),
            Some(Reason::Node(CloseReason::Denied(reason))) => Err(reason.clone()),
            Some(reason) => Err(reason.to_string()),
        }
    }

    /// A session that may make administrators' calls and read every row. It runs no hooks.
    pub fn admin(&self) -> TestPlayer<'_> {
        TestPlayer::new(self, ADMIN_SEAT)
    }

    /// A session as with the token of `worldkeep token NAME --service`. It runs no hooks.
    pub fn service(&self, name: &str, calls: &[&str], tables: &[&str]) -> TestPlayer<'_> {
        let token = service_token(name, calls, tables);
        let seat = self.stage.borrow_mut().add_seat(&token);
        TestPlayer::new(self, seat)
    }

    /// All of a table, whoever may see it, in the order of its keys.
    #[track_caller]
    pub fn rows<R: Row>(&self) -> Vec<R> {
        let stage = self.stage.borrow();
        let rows = table_of::<R>(stage.node.world()).rows();
        let mut rows = Vec::from_iter(rows.map(decode::<R>));
        rows.sort_by_key(R::key);
        rows
    }

    #[track_caller]
    pub fn get<R: Row>(&self, key: &R::Key) -> Option<R> {
        let stage = self.stage.borrow();
        table_of::<R>(stage.node.world())
            .get(&key.to_bytes())
            .map(decode)
    }

    pub fn now(&self) -> Timestamp {
        self.stage.borrow().node.game.wall
    }

    /// Moves the clock on. Each timer fires at exactly its time.
    pub fn advance(&self, duration: Duration) {
        let end = self.now() + duration;
        let mut stage = self.stage.borrow_mut();
        let mut lingering = true;
        while stage.node.game.wall < end {
            lingering = lingering && has_lingering_session(stage.node.world());
            let stop = stage
                .node
                .next_stop(lingering)
                .map_or(end, |stop| stop.min(end));
            stage.node.set_time(stop);
            stage.settle();
        }
    }

    /// Moves the clock on in one step, as an outage would, so that timers miss their ticks.
    pub fn skip(&self, duration: Duration) {
        let end = self.now() + duration;
        let mut stage = self.stage.borrow_mut();
        stage.node.set_time(end);
        stage.settle();
    }

    /// How many timers are set.
    pub fn timers(&self) -> usize {
        self.stage.borrow().node.world().timer_count()
    }

    /// The module's log since the last time, panics included. A test fails at its end if a timer or
    /// a job has failed since it last took the log.
    pub fn take_log(&self) -> Vec<LogLine> {
        let node = &mut self.stage.borrow_mut().node;
        self.timer_failures_seen.set(node.timer_failures());
        std::mem::take(&mut node.log)
    }

    /// The log's errors, if a timer or a job has failed since the test last heard of one.
    pub(crate) fn take_timer_failure(&self) -> Option<String> {
        let node = &self.stage.borrow().node;
        let counts = node.timer_failures();
        let seen = self.timer_failures_seen.replace(counts);
        let errors = node.log.iter().filter(|line| line.level == Level::Error);
        let errors = errors
            .take(10)
            .map(|it| format!("\n{}: {}{}", it.source, it.text, it.backtrace));
        (counts.iter().zip(seen).any(|(&now, seen)| now > seen)).then(|| errors.collect())
    }

    /// As `worldkeep replace`: makes the tables hold just these rows, in one transaction. Returns the
    /// report, or why it was refused.
    pub fn replace(&self, tables: impl IntoIterator<Item = TableRows>) -> Result<String, String> {
        let replacement = Replacement {
            tables: tables.into_iter().collect(),
            by: ADMIN_TOKEN.into(),
            dry_run: false,
        };
        match (self
            .admin()
            .request(|client| client.replace_tables(replacement)))
        .outcome
        {
            Some(Outcome::Committed { value, .. }) => Ok(decode::<(String, String)>(&value).1),
            Some(Outcome::Rejected(error)) => Err(decode::<EditError>(&error).to_string()),
            other => panic!("a replacement ended with {other:?}"),
        }
    }

    /// Replaces the module and migrates the data. Returns the report, or why it was refused.
    pub fn publish(&self, module: &'static Module) -> Result<String, String> {
        self.request_publish(self.link(module), Vec::new(), false)
    }

    /// Consents to whatever the plan destroys or reveals.
    pub fn publish_allowing_data_loss(&self, module: &'static Module) -> Result<String, String> {
        let consent = consent::requested_in(&self.plan(module)?);
        self.request_publish(self.link(module), consent.unwrap_or_default(), false)
    }

    /// Takes the names that `--allow-data-loss` does, such as `hero.title` or `same:spend`.
    pub fn publish_with_consent(
        &self,
        module: &'static Module,
        names: &[&str],
    ) -> Result<String, String> {
        let consent = names.iter().map(|&it| it.into()).collect();
        self.request_publish(self.link(module), consent, false)
    }

    /// The steps that publishing `module` would take. Nothing changes.
    pub fn plan(&self, module: &'static Module) -> Result<String, String> {
        self.request_publish(self.link(module), Vec::new(), true)
    }

    /// Returns the bytes that publish `module`.
    fn link(&self, module: &'static Module) -> Vec<u8> {
        self.stage.borrow_mut().node.compiler.add(module)
    }

    pub(crate) fn request_publish(
        &self,
        module: Vec<u8>,
        consent: Vec<String>,
        dry_run: bool,
    ) -> Result<String, String> {
        let publish = Publish {
            module,
            allow_data_loss: false,
            dry_run,
        };
        match self
            .admin()
            .request(|client| client.publish_with_consent(publish, consent))
            .outcome
        {
            Some(Outcome::Committed { value, .. }) => Ok(decode(&value)),
            Some(Outcome::Refused(Refusal::DryRun(plan))) => Ok(plan),
            Some(Outcome::Refused(Refusal::BadModule(problem))) => Err(problem),
            other => panic!("a publish ended with {other:?}"),
        }
    }
}

fn has_lingering_session(world: &World) -> bool {
    let mut streams =
        (0..world.stream_positions()).filter_map(|position| world.stream_at(position));
    streams.any(|stream| matches!(stream.session().status, SessionStatus::Lingering(_)))
}

#[track_caller]
fn table_of<R: Row>(world: &World) -> &worldkeep_state::Table {
    let table = world
        .schema()
        .table_named(R::TABLE)
        .filter(|table| table.columns == R::columns());
    match table.and_then(|table| world.table(table.id)) {
        Some(table) => table,
        None => panic!(
            "the published module has no table `{}` with these columns",
            R::TABLE
        ),
    }
}

fn decode<T: Codec>(bytes: &[u8]) -> T {
    T::from_bytes(bytes).expect("its type was checked")
}
