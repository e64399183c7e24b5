//! Takes what a part posted to the threads that it is for.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tokio::sync::oneshot;
use worldkeep_cluster::{Command, CommandError, Event};
use worldkeep_log::{Lane, RealDisk};
use worldkeep_metrics::Metrics;
use worldkeep_net::{Established, Links, Mailbox};
use worldkeep_parts::{
    BackgroundPart, CommittedPart, CompilerPart, ConnectionGroupPart, IntakePart, LogPart, Mail,
    MailOut, Part, ReplicaPart, ToIntake, ToReplica, WriterPart,
};
use worldkeep_schema::Codec;
use worldkeep_state::Input;

use super::sessions::{DatagramCounts, ToSessions};
use super::slack::Slack;
use super::traces::Traces;
use super::{Address, Envelope};
use crate::module_log::ModuleLog;
use crate::{clock, process};

type Reply = oneshot::Sender<Result<(), CommandError>>;

/// Every thread's address.
pub(crate) struct Router {
    pub replica: Address<ReplicaPart, Established>,
    pub committed: Address<CommittedPart>,
    pub connection_groups: Vec<Address<ConnectionGroupPart, ToSessions>>,
    pub voter: VoterAddresses,
    pub metrics: Metrics,
    pub module_log: ModuleLog,
    pub slack: Slack,
    /// One for each session thread.
    pub datagram_counts: Vec<Arc<DatagramCounts>>,
    pub links_on_datagrams: AtomicU64,
    pub restart: tokio::sync::Notify,
    traces: Mutex<Traces>,
    next_token: AtomicU64,
    replies: Mutex<HashMap<u64, Reply>>,
}

/// On an edge no thread reads these, and nothing is sent to them.
pub(crate) struct VoterAddresses {
    pub log: Address<LogPart<RealDisk>>,
    pub background: Address<BackgroundPart<RealDisk>>,
    /// It has no thread, and is run by whoever sends it mail. For inputs that is the replica's thread, which has
    /// just read them. So it costs a call no further wake-up.
    pub intake: OnceLock<Mutex<IntakePart>>,
    pub writer: Address<WriterPart>,
    pub compiler: Address<CompilerPart>,
}

impl Router {
    pub fn new(
        replica: Address<ReplicaPart, Established>,
        connection_groups: Vec<Address<ConnectionGroupPart, ToSessions>>,
        metrics: Metrics,
    ) -> Arc<Self> {
        let voter = VoterAddresses {
            log: Mailbox::new(),
            background: Mailbox::new(),
            intake: OnceLock::new(),
            writer: Mailbox::new(),
            compiler: Mailbox::new(),
        };
        let (module_log, next_token, replies) = Default::default();
        Arc::new(Self {
            replica,
            committed: Mailbox::new(),
            slack: Slack::new(connection_groups.len()),
            datagram_counts: connection_groups.iter().map(|_| Arc::default()).collect(),
            links_on_datagrams: AtomicU64::default(),
            connection_groups,
            voter,
            metrics,
            module_log,
            restart: Default::default(),
            traces: Mutex::default(),
            next_token,
            replies,
        })
    }

    /// Gives the replica an operator's command, and waits for its answer.
    pub async fn command(&self, command: Command) -> Result<(), CommandError> {
        let (token, (reply, answer)) = (
            self.next_token.fetch_add(1, Ordering::Relaxed),
            oneshot::channel(),
        );
        self.replies
            .lock()
            .expect("a panic ends the process")
            .insert(token, reply);
        self.replica
            .send(Envelope::Mail(ToReplica::Event(Event::Command {
                token,
                command,
            })));
        answer.await.expect("a reply is kept until it is sent")
    }

    /// It may be lost on its way to the primary.
    pub fn send_to_writer(&self, input: &Input) {
        let event = Event::Inputs(input.to_bytes().into());
        self.replica.send(Envelope::Mail(ToReplica::Event(event)));
    }

    pub fn traces(&self) -> MutexGuard<'_, Traces> {
        self.traces.lock().expect("a panic ends the process")
    }

    fn reply(&self, token: u64, result: Result<(), CommandError>) {
        if let Some(reply) = self
            .replies
            .lock()
            .expect("a panic ends the process")
            .remove(&token)
        {
            _ = reply.send(result);
        }
    }
}

/// One thread's outgoing mail. Each receiver gets a whole turn's at once, and so wakes once.
pub(crate) struct MailSender {
    router: Arc<Router>,
    replica: PendingMail<ReplicaPart, Established>,
    committed: PendingMail<CommittedPart>,
    connection_groups: Vec<PendingMail<ConnectionGroupPart, ToSessions>>,
    log: PendingMail<LogPart<RealDisk>>,
    background: PendingMail<BackgroundPart<RealDisk>>,
    intake: Vec<ToIntake>,
    writer: PendingMail<WriterPart>,
    compiler: PendingMail<CompilerPart>,
}

struct PendingMail<P: Part, Local = std::convert::Infallible> {
    address: Address<P, Local>,
    messages: Vec<P::Message>,
}

impl<P: Part, Local> PendingMail<P, Local> {
    fn new(address: &Address<P, Local>) -> Self {
        Self {
            address: Arc::clone(address),
            messages: Vec::new(),
        }
    }

    fn send(&mut self) {
        if !self.messages.is_empty() {
            self.address
                .send_all(self.messages.drain(..).map(Envelope::Mail));
        }
    }
}

impl MailSender {
    pub fn new(router: &Arc<Router>) -> Self {
        Self {
            router: Arc::clone(router),
            replica: PendingMail::new(&router.replica),
            committed: PendingMail::new(&router.committed),
            connection_groups: router
                .connection_groups
                .iter()
                .map(PendingMail::new)
                .collect(),
            log: PendingMail::new(&router.voter.log),
            background: PendingMail::new(&router.voter.background),
            intake: Vec::new(),
            writer: PendingMail::new(&router.voter.writer),
            compiler: PendingMail::new(&router.voter.compiler),
        }
    }

    /// Only the replica's thread has `links`, and only its part posts to them.
    pub fn deliver(&mut self, mail_out: &mut MailOut, mut links: Option<&mut Links>) {
        for mail in mail_out.drain(..) {
            match mail {
                Mail::Replica(message) => self.replica.messages.push(message),
                Mail::Disk(job) if job.lane() == Lane::Log => self.log.messages.push(job),
                Mail::Disk(job) => self.background.messages.push(job),
                Mail::Intake(message) => self.intake.push(message),
                Mail::Writer(message) => self.writer.messages.push(message),
                Mail::Compiler(job) => self.compiler.messages.push(job),
                Mail::Committed(message) => self.committed.messages.push(message),
                Mail::Router(_) => {
                    unreachable!("the router runs before committed state's mail is sent")
                }
                Mail::ConnectionGroup(group, message) => self.connection_groups[usize::from(group)]
                    .messages
                    .push(message),
                Mail::Link(op) => {
                    (links.as_mut().expect("only the replica posts to links")).perform(op)
                }
                Mail::Reply { token, result } => self.router.reply(token, result),
                Mail::Attempt(attempt) => crate::outgoing::send(&self.router, *attempt),
                Mail::ModuleLog(line) => self.router.module_log.push(line),
                Mail::Trace(note) => {
                    let question =
                        self.router
                            .traces()
                            .note(clock::now(), note, &self.router.metrics);
                    self.replica.messages.extend(question.map(ToReplica::Event));
                }
                // On Windows no process can take another's place.
                Mail::Restart if cfg!(windows) => {}
                Mail::Restart => self.router.restart.notify_one(),
                Mail::Fatal(message) => process::fail(&message),
            }
        }
        // Whoever a commit waits for longest goes first.
        self.log.send();
        self.replica.send();
        self.committed.send();
        self.run_intake(mail_out);
        self.writer.send();
        self.connection_groups
            .iter_mut()
            .for_each(PendingMail::send);
        self.background.send();
        self.compiler.send();
    }

    /// Its batches join the writer's mail. `mail_out` is only lent as a buffer.
    fn run_intake(&mut self, mail_out: &mut MailOut) {
        let Some(intake) = (self.router.voter.intake.get()).filter(|_| !self.intake.is_empty())
        else {
            return self.intake.clear();
        };
        let (mut intake, clock) = (
            intake.lock().expect("a panic ends the process"),
            clock::read(),
        );
        (self.intake.drain(..)).for_each(|message| intake.handle(clock, message, mail_out));
        intake.poll(clock, mail_out);
        self.writer
            .messages
            .extend(mail_out.drain(..).map(|mail| match mail {
                Mail::Writer(message) => message,
                _ => unreachable!("the intake posts only to the writer"),
            }));
    }
}
