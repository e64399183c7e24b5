//! The game's HTTP requests. None leaves the process: the test plays their hosts.

use crate::TestWorld;
use std::fmt;
use worldkeep_logic::outgoing::{Filled, Response};
use worldkeep_writer::{Attempt, AttemptError, AttemptId, AttemptResult};

/// An attempt at a request. Each secret in it reads `~NAME~`.
pub struct TestRequest<'w> {
    pub method: String,
    pub url: String,
    /// Their names are in lower case. `idempotency-key` is among them.
    pub headers: Vec<(String, String)>,
    pub body: Vec<u8>,
    world: &'w TestWorld,
    id: AttemptId,
}

impl TestWorld {
    /// The attempts that are under way, oldest first. Each waits until the test ends it.
    pub fn requests(&self) -> Vec<TestRequest<'_>> {
        let show = |Attempt {
                        id, key, request, ..
                    }: &Attempt| {
            let Filled { url, headers, body } = Filled::without_secrets(request, key);
            let as_text =
                |(name, value): (_, Vec<u8>)| (name, String::from_utf8_lossy(&value).into());
            TestRequest {
                method: request.method.clone(),
                url,
                headers: headers.into_iter().map(as_text).collect(),
                body,
                world: self,
                id: id.clone(),
            }
        };
        self.stage.borrow().node.attempts.iter().map(show).collect()
    }
}

impl TestRequest<'_> {
    pub fn header(&self, name: &str) -> Option<&str> {
        let found = (self.headers.iter()).find(|it| it.0.eq_ignore_ascii_case(name));
        found.map(|(_, value)| &**value)
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    #[track_caller]
    pub fn respond(&self, status: u16, body: impl Into<Vec<u8>>) {
        self.respond_with(Response {
            status,
            headers: Vec::new(),
            body: body.into(),
        });
    }

    #[track_caller]
    pub fn respond_with(&self, response: Response) {
        self.end(Ok(response));
    }

    /// Ends the attempt as a timeout or a lost connection does. The next comes as the clock moves on.
    #[track_caller]
    pub fn fail(&self, error: &str) {
        self.end(Err(AttemptError::Passing(error.into())));
    }

    #[track_caller]
    fn end(&self, result: AttemptResult) {
        let mut stage = self.world.stage.borrow_mut();
        let position = stage.node.attempts.iter().position(|it| it.id == self.id);
        (stage.node).end_attempt(position.expect("the attempt has ended already"), result);
        stage.settle();
    }
}

impl fmt::Debug for TestRequest<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.method, self.url)
    }
}
