//! The replica's thread. It reads and writes the sockets to other nodes itself, which saves each
//! commit four wake-ups of other threads.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use mio::{Events, Poll};
use worldkeep_auth::TokenClock;
use worldkeep_net::{LinkSettings, Links};
use worldkeep_parts::{Part, Post, ReplicaPart, ToReplica};

use super::{Courier, Letter, Router};
use crate::clock;
use crate::process::{self, Priority};

pub(crate) fn spawn(
    mut part: ReplicaPart,
    mut poll: Poll,
    settings: LinkSettings,
    token_clock: TokenClock,
    router: &Arc<Router>,
) -> io::Result<()> {
    let mailbox = Arc::clone(&router.replica);
    let mut links = Links::start(settings, poll.registry(), move |link| {
        mailbox.send(Letter::Local(link))
    })?;
    let (mailbox, mut courier) = (Arc::clone(&router.replica), Courier::new(router));
    let router = Arc::clone(router);
    process::spawn("replica", Priority::Urgent, move || {
        let (mut letters, mut post, mut ready) =
            (Vec::new(), Post::new(), Events::with_capacity(256));
        let mut agreed = None;
        loop {
            let wake = part.poll(clock::read(), &mut post);
            if let Some(time) = part.agreed_time().filter(|&time| agreed != Some(time)) {
                agreed = Some(time);
                token_clock.set(move || {
                    let passed = clock::now().since(time.at);
                    time.earliest + passed..=time.latest + passed
                });
            }
            courier.deliver(&mut post, Some(&mut links));
            links.set_has_primary(part.has_primary());
            let links_wait = links.flush(Instant::now());
            (router.links_on_datagrams).store(links.on_datagrams() as u64, Relaxed);
            let timeout = wake.map_or(links_wait, |wake| links_wait.min(clock::until(wake)));
            mailbox.wait_exactly_with_sockets(&mut poll, &mut ready, timeout, &mut letters);

            let (clock, now) = (clock::read(), Instant::now());
            for letter in letters.drain(..) {
                if let Some(link) = letter.open(&mut part, clock, &mut post) {
                    links.adopt(now, link);
                }
            }
            for event in links.read(now, &ready) {
                part.handle(clock, ToReplica::Event(event), &mut post);
            }
        }
    })
}
