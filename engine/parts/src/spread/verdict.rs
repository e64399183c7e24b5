//! Finds out whether the cluster has lost a node whose clients have stopped hearing it.
//!
//! Nothing but a greeting a second is sent until a client asks. Its survivor then asks the voters again
//! and again, and each of those probes the suspect. The node is *lost* once a majority has had no answer.
//! A voter says so of one node at a time, so a struggling cluster cannot send all its players around.
//!
//! Anyone may ask, about any name. So each suspect is asked about by itself, and one that the voters do not
//! know costs one round of questions.
//!
//! A node that is overloaded or starved answers late, and its clients hear it late too. So it tells the voters
//! beforehand how late it may be, and they wait that much longer. One that fails in good health is lost as soon as ever.
//!
//! A wrong verdict costs a reconnect, and never an answer: the next login fences the last connection.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use worldkeep_cluster::Peer;
use worldkeep_protocol::NodeId;
use worldkeep_schema::{Codec, Moment};
use worldkeep_sessions::Suspicion;

const ASK_PERIOD: Duration = Duration::from_millis(25);
/// So many are asked about again in one period. Voters of 0.4.0 never say that a node is unknown.
const SUSPECTS_MAX: usize = 64;
const PROBE_GAP_MIN: Duration = Duration::from_millis(20);
/// A node is lost to a voter once it has answered none of so many probes, in this time and two round
/// trips. Counting them keeps the voter's own pause from looking like the suspect's.
const PROBES: u32 = 5;
const SILENCE: Duration = Duration::from_millis(120);
/// After so long a gap, earlier probes and answers say nothing of the present.
const RECENT: Duration = Duration::from_millis(200);
/// A voter says nothing of a node that has not greeted it for so long, since their link may be at fault.
const ACQUAINTANCE_LASTS: Duration = Duration::from_secs(10);
/// For this long it calls no other node lost. By then the clients have given up by themselves.
const ONE_AT_A_TIME: Duration = Duration::from_secs(2);
/// A machine's longest stalls are about so many times the mean wait that they cause.
const STALL_FOR_WAIT: u32 = 20;
/// A node that is no later than this answers in time. Its frames may be held nearly as long.
const LATENESS_IGNORED: Duration = Duration::from_millis(40);
/// With more, its clients would give it up by themselves first.
const LATENESS_MAX: Duration = Duration::from_millis(400);
/// A rise by this much is told at once.
const LATENESS_STEP: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Codec, Debug, PartialEq)]
pub(super) enum Word {
    /// To a voter, with how long an answer to it may take: once a period, and in answer to a probe.
    Present(Duration),
    /// To a voter.
    Suspect(NodeId),
    /// From a voter.
    Probe,
    /// From a voter, in answer to `Suspect`.
    Lost(NodeId),
    /// The same, of a node that has not greeted it lately.
    Unknown(NodeId),
}

/// What a majority of the voters has said.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    Lost(NodeId),
    Unknown(NodeId),
}

pub(super) fn id_of(node: Peer) -> NodeId {
    NodeId(xxhash_rust::xxh3::xxh3_64(&node.to_bytes()))
}

#[derive(Default)]
pub(super) struct Verdicts {
    /// With the round trip to each.
    voters: Vec<(Peer, Duration)>,
    /// What this node adds to those, and what it last told.
    lateness: Duration,
    told_lateness: Duration,
    suspects: BTreeMap<NodeId, Suspect>,
    next_ask: Moment,
    /// Of which node each voter has last said that it is lost, and when.
    answers: BTreeMap<Peer, (NodeId, Moment)>,
    /// On a voter.
    acquaintances: BTreeMap<NodeId, Acquaintance>,
    last_lost: Option<(NodeId, Moment)>,
    /// Some may be for this node itself.
    pub outbox: Vec<(Peer, Word)>,
}

#[derive(Default)]
struct Suspect {
    /// The connection groups whose clients wait for word of it.
    groups: BTreeSet<u16>,
    unknown_to: BTreeSet<Peer>,
}

struct Acquaintance {
    peer: Peer,
    round_trip: Duration,
    heard_at: Moment,
    probes: Option<Probes>,
}

/// Those without an answer.
struct Probes {
    first: Moment,
    last: Moment,
    count: u32,
}

impl Verdicts {
    /// Once a period.
    pub fn greet(&mut self, now: Moment, voters: Vec<(Peer, Duration)>) {
        self.voters = voters;
        self.tell_voters();
        (self.acquaintances).retain(|_, it| now.since(it.heard_at) < ACQUAINTANCE_LASTS);
        self.answers.retain(|_, (_, at)| now.since(*at) < RECENT);
    }

    /// A few times a period: this machine's slowness, the queue on its link, and how long its frames wait.
    pub fn note_lateness(&mut self, slowness: Duration, queue: Duration, delay: Duration) {
        let lateness = STALL_FOR_WAIT * slowness + queue + delay;
        self.lateness = lateness.saturating_sub(LATENESS_IGNORED).min(LATENESS_MAX);
        if self.lateness >= self.told_lateness + LATENESS_STEP {
            self.tell_voters();
        }
    }

    fn tell_voters(&mut self) {
        self.told_lateness = self.lateness;
        let greet =
            |&(voter, trip): &(Peer, Duration)| (voter, Word::Present(trip + self.lateness));
        self.outbox.extend(self.voters.iter().map(greet));
    }

    pub fn suspect(&mut self, group: u16, Suspicion { node, is_held }: Suspicion) {
        let groups = &mut self.suspects.entry(node).or_default().groups;
        if is_held && groups.is_empty() {
            self.outbox.extend(questions(&self.voters, node));
        }
        match is_held {
            true => groups.insert(group),
            false => groups.remove(&group),
        };
        if groups.is_empty() {
            self.suspects.remove(&node);
        }
    }

    /// Returns when to call it again, if clients here wait for word of any node.
    pub fn ask(&mut self, now: Moment) -> Option<Moment> {
        if self.suspects.is_empty() {
            return None;
        }
        if now >= self.next_ask {
            self.next_ask = now + ASK_PERIOD;
            let suspects = self.suspects.keys().take(SUSPECTS_MAX);
            (self.outbox).extend(suspects.flat_map(|&node| questions(&self.voters, node)));
        }
        Some(self.next_ask)
    }

    pub fn hear(&mut self, now: Moment, from: Peer, word: Word) -> Option<Verdict> {
        match word {
            Word::Present(round_trip) => {
                let acquaintance = Acquaintance {
                    peer: from,
                    round_trip,
                    heard_at: now,
                    probes: None,
                };
                self.acquaintances.insert(id_of(from), acquaintance);
            }
            Word::Probe => {
                let voter = self.voters.iter().find(|(voter, _)| *voter == from);
                let round_trip = voter.map_or(Duration::ZERO, |it| it.1);
                (self.outbox).push((from, Word::Present(round_trip + self.lateness)));
            }
            Word::Suspect(node) if !self.acquaintances.contains_key(&node) => {
                self.outbox.push((from, Word::Unknown(node)));
            }
            Word::Suspect(node) => {
                if self.probe(now, node) && self.may_call_lost(now, node) {
                    self.outbox.push((from, Word::Lost(node)));
                }
            }
            Word::Lost(node) => {
                self.answers.insert(from, (node, now));
                let agrees = |(voter, _): &&(Peer, Duration)| {
                    (self.answers.get(voter))
                        .is_some_and(|&(lost, at)| lost == node && now.since(at) < RECENT)
                };
                let agreeing = self.voters.iter().filter(agrees).count();
                return (2 * agreeing > self.voters.len()).then_some(Verdict::Lost(node));
            }
            Word::Unknown(node) => {
                let unknown_to = &mut self.suspects.get_mut(&node)?.unknown_to;
                unknown_to.insert(from);
                return (2 * unknown_to.len() > self.voters.len())
                    .then_some(Verdict::Unknown(node));
            }
        }
        None
    }

    /// Returns whether the node has been silent for long enough.
    fn probe(&mut self, now: Moment, node: NodeId) -> bool {
        let Some(suspect) = self.acquaintances.get_mut(&node) else {
            return false;
        };
        let is_silent = |it: &Probes| {
            it.count >= PROBES && it.last.since(it.first) >= SILENCE + 2 * suspect.round_trip
        };
        // Once it has been found silent, only its answer undoes that.
        (suspect.probes).take_if(|it| now.since(it.last) >= RECENT && !is_silent(it));
        let probes = suspect.probes.get_or_insert(Probes {
            first: now,
            last: now,
            count: 0,
        });
        if probes.count == 0 || now.since(probes.last) >= PROBE_GAP_MIN {
            (probes.last, probes.count) = (now, probes.count + 1);
            self.outbox.push((suspect.peer, Word::Probe));
        }
        is_silent(probes)
    }

    fn may_call_lost(&mut self, now: Moment, node: NodeId) -> bool {
        (self.last_lost).take_if(|(_, at)| now.since(*at) >= ONE_AT_A_TIME);
        self.last_lost.get_or_insert((node, now)).0 == node
    }
}

fn questions(voters: &[(Peer, Duration)], node: NodeId) -> impl Iterator<Item = (Peer, Word)> {
    (voters.iter()).map(move |&(voter, _)| (voter, Word::Suspect(node)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_cluster::{EdgeId, VoterId};

    const MS: Duration = Duration::from_millis(1);
    const ASKER: usize = 3;

    /// Three voters and three edges.
    struct Cluster {
        now: Moment,
        nodes: Vec<Verdicts>,
        /// Until when each stands still. What is sent to it waits.
        paused_until: Vec<Moment>,
        cut_links: Vec<[usize; 2]>,
        one_way: Duration,
        on_their_way: Vec<(Moment, usize, usize, Word)>,
        words: usize,
    }

    fn peer(at: usize) -> Peer {
        match at {
            ..3 => VoterId(at as _).into(),
            _ => EdgeId(at as u64).into(),
        }
    }

    impl Cluster {
        fn new(one_way: Duration) -> Self {
            let mut cluster = Cluster {
                now: Moment(0),
                nodes: (0..6).map(|_| Verdicts::default()).collect(),
                paused_until: vec![Moment(0); 6],
                cut_links: Vec::new(),
                one_way,
                on_their_way: Vec::new(),
                words: 0,
            };
            cluster.run(1500, &[]);
            cluster
        }

        fn pause(&mut self, node: usize, ms: u32) {
            self.paused_until[node] = self.now + ms * MS;
        }

        /// Each pair is a node and the one that its clients ask about. Returns the verdicts, with their times.
        fn run(&mut self, ms: u32, suspicions: &[(usize, usize)]) -> BTreeMap<usize, u32> {
            let mut verdicts = BTreeMap::new();
            let tell = |nodes: &mut [Verdicts], is_held| {
                for &(asker, suspect) in suspicions {
                    let node = id_of(peer(suspect));
                    nodes[asker].suspect(0, Suspicion { node, is_held });
                }
            };
            tell(&mut self.nodes, true);
            for passed in 0..ms {
                self.now = self.now + MS;
                let now = self.now;
                for at in (0..6).filter(|&at| self.paused_until[at] <= now) {
                    let node = &mut self.nodes[at];
                    if now.0 % 1_000_000 == 1000 {
                        let voters = (0..3).map(|it| (peer(it), 2 * self.one_way));
                        node.greet(now, voters.collect());
                    }
                    node.ask(now);
                    let arrived =
                        (self.on_their_way).extract_if(.., |it| it.0 <= now && it.2 == at);
                    for (_, from, _, word) in Vec::from_iter(arrived) {
                        match node.hear(now, peer(from), word) {
                            Some(Verdict::Lost(lost)) => {
                                let lost = (0..6).find(|&it| id_of(peer(it)) == lost).unwrap();
                                verdicts.entry(lost).or_insert(passed);
                            }
                            Some(Verdict::Unknown(unknown)) => node.suspect(
                                0,
                                Suspicion {
                                    node: unknown,
                                    is_held: false,
                                },
                            ),
                            None => {}
                        }
                    }
                    for (to, word) in node.outbox.drain(..) {
                        self.words += 1;
                        let to = (0..6).find(|&it| peer(it) == to).unwrap();
                        if !self.cut_links.contains(&[at.min(to), at.max(to)]) {
                            self.on_their_way.push((now + self.one_way, at, to, word));
                        }
                    }
                }
            }
            tell(&mut self.nodes, false);
            verdicts
        }
    }

    #[test]
    fn a_frozen_voter_or_edge_is_soon_lost_and_a_working_one_never() {
        for (suspect, one_way, within) in [(0, 1, 135), (4, 1, 135), (4, 40, 400)] {
            let mut cluster = Cluster::new(one_way * MS);
            assert!(cluster.run(3000, &[(ASKER, suspect)]).is_empty());
            cluster.pause(suspect, 1000);
            let verdicts = cluster.run(1000, &[(ASKER, suspect)]);
            assert!(
                (100..within + 25).contains(&verdicts[&suspect]),
                "{verdicts:?}"
            );
            cluster.run(200, &[]);
            assert!(cluster.run(3000, &[(ASKER, suspect)]).is_empty());
        }
    }

    #[test]
    fn one_bad_link_a_short_stall_or_the_voters_own_pause_loses_nobody() {
        let mut cluster = Cluster::new(MS);
        cluster.cut_links.push([0, 4]);
        assert!(cluster.run(1000, &[(ASKER, 4)]).is_empty());
        cluster.cut_links.clear();
        for (paused, ms) in [
            (4..5, 90),
            (0..3, 150),
            (0..3, 900),
            (0..6, 150),
            (0..6, 900),
        ] {
            for _ in 0..25 {
                paused.clone().for_each(|node| cluster.pause(node, ms));
                assert!(cluster.run(ms + 101, &[(ASKER, 4)]).is_empty());
            }
        }
    }

    #[test]
    fn a_node_that_has_been_late_is_lost_only_after_a_longer_stall() {
        // A starved machine, a full link and an overloaded thread.
        for (slowness, queue, delay) in [(9, 0, 20), (0, 120, 40), (0, 0, 200)] {
            let mut cluster = Cluster::new(MS);
            cluster.nodes[4].note_lateness(slowness * MS, queue * MS, delay * MS);
            cluster.run(5, &[]);
            for _ in 0..10 {
                cluster.pause(4, 300);
                assert!(cluster.run(350, &[(ASKER, 4)]).is_empty());
            }
            cluster.pause(4, 2000);
            assert!(cluster.run(1000, &[(ASKER, 4)]).contains_key(&4));

            // It is well again, though as busy as any node at the peak.
            cluster.nodes[4].note_lateness(MS / 4, 5 * MS, 30 * MS);
            cluster.run(3000, &[]);
            cluster.pause(4, 1000);
            assert!(cluster.run(1000, &[(ASKER, 4)])[&4] < 160);
        }
    }

    #[test]
    fn only_one_node_is_lost_at_a_time() {
        let mut cluster = Cluster::new(MS);
        (4..6).for_each(|node| cluster.pause(node, 5000));
        assert_eq!(cluster.run(1500, &[(ASKER, 4), (1, 5)]).len(), 1);
    }

    #[test]
    fn questions_about_other_nodes_hold_up_no_verdict_and_made_up_ones_soon_end() {
        let mut cluster = Cluster::new(MS);
        cluster.pause(4, 1000);
        // All the real nodes, and a thousand that are made up.
        let suspicions = Vec::from_iter((0..1006).map(|suspect| (ASKER, suspect)));
        let verdicts = cluster.run(1000, &suspicions);
        assert!(verdicts.len() == 1 && verdicts[&4] < 160, "{verdicts:?}");
        assert!(cluster.words < 9000, "{}", cluster.words);
    }

    #[test]
    fn a_made_up_node_holds_up_no_verdict() {
        let mut cluster = Cluster::new(MS);
        cluster.pause(5, 60_000);
        cluster.run(12_000, &[]);
        assert!(cluster.run(500, &[(1, 5)]).is_empty());
        cluster.pause(4, 1000);
        assert!(cluster.run(200, &[(ASKER, 4), (1, 5)]).contains_key(&4));
    }
}
