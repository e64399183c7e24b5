//! One thread for each part of the engine, and the mail between them.

pub(crate) mod replica;
mod router;
pub(crate) mod sessions;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use tokio::sync::oneshot;
use worldkeep_engine::{Part, Post};
use worldkeep_net::Mailbox;
use worldkeep_schema::Clock;

use crate::clock;
use crate::process::{self, Priority};
pub(crate) use router::{Courier, Router, VoterAddresses};

/// What the thread of part `P` receives.
pub(crate) enum Letter<P: Part, Local> {
    Mail(P::Message),
    /// Lets another thread look at the part between two messages.
    Visit(Box<dyn FnOnce(&mut P) + Send>),
    /// For the thread itself, about its sockets.
    Local(Local),
}

impl<P: Part, Local> Letter<P, Local> {
    /// Returns what is not for the part.
    fn open(self, part: &mut P, clock: Clock, post: &mut Post) -> Option<Local> {
        match self {
            Letter::Mail(message) => part.handle(clock, message, post),
            Letter::Visit(visit) => visit(part),
            Letter::Local(local) => return Some(local),
        }
        None
    }
}

pub(crate) type Address<P, Local = Infallible> = Arc<Mailbox<Letter<P, Local>>>;

/// Runs `look` on the part's own thread. It is sent at once, so several visits can be under way.
pub(crate) fn visit<
    P: Part,
    Local,
    T: Send + 'static,
    Look: FnOnce(&mut P) -> T + Send + 'static,
>(
    address: &Address<P, Local>,
    look: Look,
) -> impl Future<Output = T> + use<P, Local, T, Look> {
    let (answer, answered) = oneshot::channel();
    address.send(Letter::Visit(Box::new(move |part| {
        _ = answer.send(look(part))
    })));
    async { answered.await.expect("parts run as long as the process") }
}

/// Runs a part that has no sockets.
pub(crate) fn spawn<P: Part + 'static>(
    name: &str,
    priority: Priority,
    mut part: P,
    address: &Address<P>,
    router: &Arc<Router>,
) -> io::Result<()> {
    let (mailbox, mut courier) = (Arc::clone(address), Courier::new(router));
    process::spawn(name, priority, move || {
        let (mut letters, mut post) = (Vec::new(), Post::new());
        loop {
            let wake = part.poll(clock::read(), &mut post);
            courier.deliver(&mut post, None);
            mailbox.wait(wake.map(clock::until), &mut letters);
            let clock = clock::read();
            for letter in letters.drain(..) {
                letter.open(&mut part, clock, &mut post);
            }
        }
    })
}
