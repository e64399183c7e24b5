//! The replica's thread. It reads and writes the sockets to other nodes itself, which saves each
//! commit four wake-ups of other threads.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use worldkeep_auth::TokenClock;
use worldkeep_net::{LinkSettings, Links};
use worldkeep_parts::{MailOut, Part, ReplicaPart, ToReplica};

use super::{Envelope, MailSender, Router};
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
        mailbox.send(Envelope::Local(link))
    })?;
    let (mailbox, mut mail_sender) = (Arc::clone(&router.replica), MailSender::new(router));
    let router = Arc::clone(router);
    process::spawn("replica", Priority::Urgent, move || {
        let (mut envelopes, mut mail_out, mut ready) =
            (Vec::new(), MailOut::new(), Events::with_capacity(256));
        let (mut agreed, mut usual_slack) = (None, Duration::ZERO);
        loop {
            usual_slack = (7 * usual_slack + router.slack.common()) / 8;
            part.set_slack(usual_slack);
            router.slack.set_for_players(part.players_slack());
            let wake = part.poll(clock::read(), &mut mail_out);
            if let Some(time) = part.agreed_time().filter(|&time| agreed != Some(time)) {
                agreed = Some(time);
                token_clock.set(move || {
                    let passed = clock::now().since(time.at);
                    time.earliest + passed..=time.latest + passed
                });
            }
            mail_sender.deliver(&mut mail_out, Some(&mut links));
            links.set_has_primary(part.has_primary());
            let links_wait = links.flush(Instant::now());
            (router.links_on_datagrams).store(links.on_datagrams() as u64, Relaxed);
            let timeout = wake.map_or(links_wait, |wake| links_wait.min(clock::until(wake)));
            mailbox.wait_exactly_with_sockets(&mut poll, &mut ready, timeout, &mut envelopes);

            let (clock, now) = (clock::read(), Instant::now());
            for envelope in envelopes.drain(..) {
                if let Some(link) = envelope.open(&mut part, clock, &mut mail_out) {
                    links.adopt(now, link);
                }
            }
            for event in links.read(now, &ready) {
                part.handle(clock, ToReplica::Event(event), &mut mail_out);
            }
        }
    })
}
