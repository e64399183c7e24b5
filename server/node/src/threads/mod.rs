//! One thread for each part of the engine, and the mail between them.

mod calm_cpu;
mod committed;
mod mail_helper;
pub(crate) mod replica;
mod router;
pub(crate) mod sessions;
mod slack;
pub(crate) mod stall_timer;
mod traces;
pub(crate) mod tunnels;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use worldkeep_net::Mailbox;
use worldkeep_parts::{IntakePart, MailOut, Part, WriterPart};
use worldkeep_schema::Clock;

use crate::clock;
use crate::process::{self, Priority};
use calm_cpu::CalmCpu;
pub(crate) use committed::spawn_committed;
use mail_helper::{MailHelper, Usage};
pub(crate) use router::{MailSender, Router, VoterAddresses};

/// What the thread of part `P` receives.
pub(crate) enum Envelope<P: Part, Local> {
    Mail(P::Message),
    /// Lets another thread look at the part between two messages.
    Visit(Box<dyn FnOnce(&mut P) + Send>),
    /// For the thread itself, about its sockets.
    Local(Local),
}

impl<P: Part, Local> Envelope<P, Local> {
    /// Returns what is not for the part.
    fn open(self, part: &mut P, clock: Clock, mail_out: &mut MailOut) -> Option<Local> {
        match self {
            Envelope::Mail(message) => part.handle(clock, message, mail_out),
            Envelope::Visit(visit) => visit(part),
            Envelope::Local(local) => return Some(local),
        }
        None
    }
}

pub(crate) type Address<P, Local = Infallible> = Arc<Mailbox<Envelope<P, Local>>>;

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
    address.send(Envelope::Visit(Box::new(move |part| {
        _ = answer.send(look(part))
    })));
    async { answered.await.expect("parts run as long as the process") }
}

/// Runs a part that has no sockets.
pub(crate) fn spawn<P: Part + 'static>(
    name: &str,
    priority: Priority,
    part: P,
    address: &Address<P>,
    router: &Arc<Router>,
) -> io::Result<()> {
    let mut mail_sender = MailSender::new(router);
    let send = move |mail_out: &mut MailOut, _| mail_sender.deliver(mail_out, None);
    spawn_resting(name, priority, part, address, send, || Duration::ZERO)
}

/// The writer's turns decide how many batches there are, so it is the one to use the node's slack.
pub(crate) fn spawn_writer(
    intake: IntakePart,
    writer: WriterPart,
    router: &Arc<Router>,
) -> io::Result<()> {
    router.voter.intake.get_or_init(|| intake.into());
    let (address, shared) = (&router.voter.writer, Arc::clone(router));
    let slack = move || shared.slack.for_writer();
    spawn_with_helper("writer", writer, address, router, slack)
}

/// For the single threads that every call passes through.
fn spawn_with_helper<P: Part + 'static>(
    name: &str,
    part: P,
    address: &Address<P>,
    router: &Arc<Router>,
    turn_min: impl Fn() -> Duration + Send + 'static,
) -> io::Result<()> {
    let mut mail_sender = MailSender::new(router);
    let deliver = move |mail_out: &mut MailOut| mail_sender.deliver(mail_out, None);
    let helper = MailHelper::new(format!("{name}-mail"), Priority::High, deliver)?;
    let mut calm_cpu = CalmCpu::default();
    let send = move |mail_out: &mut MailOut, is_busy| {
        helper.send(mail_out, is_busy);
        calm_cpu.keep(clock::now(), is_busy);
    };
    spawn_resting(name, Priority::High, part, address, send, turn_min)
}

/// A turn starts at least `turn_min` after the last one did, unless that left work undone. `send` is
/// told whether the thread is busy.
fn spawn_resting<P: Part + 'static>(
    name: &str,
    priority: Priority,
    mut part: P,
    address: &Address<P>,
    mut send: impl FnMut(&mut MailOut, bool) + Send + 'static,
    turn_min: impl Fn() -> Duration + Send + 'static,
) -> io::Result<()> {
    let mailbox = Arc::clone(address);
    let stack_bytes = match P::RECURSES {
        true => process::LARGE_STACK_BYTES,
        false => process::STACK_BYTES,
    };
    process::spawn_with_stack(name, priority, stack_bytes, move || {
        let (mut envelopes, mut mail_out, mut usage) =
            (Vec::new(), MailOut::new(), Usage::default());
        loop {
            let start = clock::read();
            let wake = part.poll(start, &mut mail_out);
            send(&mut mail_out, usage.is_busy);
            let done_at = clock::now();
            let turn_min = turn_min();
            if !turn_min.is_zero() && wake.is_none_or(|wake| wake > start.now) {
                std::thread::sleep(clock::until(start.now + turn_min));
            }
            mailbox.wait(wake.map(clock::until), &mut envelopes);
            let clock = clock::read();
            usage.note_rest(done_at, clock.now);
            for envelope in envelopes.drain(..) {
                envelope.open(&mut part, clock, &mut mail_out);
            }
        }
    })
}
