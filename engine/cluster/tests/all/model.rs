//! Tries every order of events in a small model of the rules for absent voters and the spare.
//!
//! The model has no clocks: a voter may be put out at any moment, so it covers the clean stop. A log
//! is one bit, which says whether it has every commit, and a step between two machines is atomic.
//! But a new roster comes into force on one disk at a time.
//! One disk may become old or empty, and the spare's may be emptied at any time besides. The one
//! period that matters, for which a voter vouches for its partner, ends just before a stand-in begins.

use foldhash::HashSet;

const MACHINES: usize = 4;
/// Enough for the spare to take a seat, and for the machine that it replaced to take one again.
const ROSTERS: usize = 3;

/// A rule that is left out, to show that the model needs it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Flaw {
    /// A voter that is about to stop does not wait until its partner has every commit.
    OutBeforeLevel,
    /// It does not ask its partner at all.
    OutAlone,
    /// It lets its partner take the third back in alone, though its own disk has that one out.
    StoppedDiskSaysOut,
    SpareSkipsRestartRule,
    /// A machine gets a seat before its disk says that it has lost its last one.
    SpareHasOldRoster,
    /// The restart rule does not ask the machine that a roster in the best log would give a seat.
    NewcomerIsNotAsked,
    /// A voter whose log holds a roster still commits with the one that is to leave.
    LeaverIsSentTheRoster,
    ConsentOutlivesRun,
    /// A voter that was out stands in while the absent one still vouches for its partner.
    StandInDoesNotWait,
    /// A running partner's word is enough for a disk that has nobody out.
    PartnerAlwaysVouches,
    /// A disk that has the third voter out is trusted, though it lacks a commit of its partner's.
    ShortLogIsTrusted,
    /// A refusal that a voter has only taken over at a restart shows that nobody has stood in.
    AnyRefusalCounts,
    /// No rule can help here. The disk goes back to a copy from between the pair's last commit and
    /// the stand-in, so the pair have the very disks that a power cut would have left.
    CopyLeavesNoTrace,
}

/// All of it together has too many states for each run of the tests.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
enum Scope {
    /// A stand-in takes the place of the lost disk.
    Spare,
    /// No seat changes.
    StandIns,
    All,
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
enum Standing {
    #[default]
    In,
    Leaving,
    Out,
    Returning,
}
use Standing::*;

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Disk {
    roster: u8,
    /// Its log holds the next roster, which is not in force here.
    has_coming_roster: bool,
    is_whole: bool,
    /// It has a voter out, and lacks a commit that the other of the pair knows of.
    is_behind_partner: bool,
    participations: [Standing; 3],
}

#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
struct Machine {
    disk: Disk,
    /// It has passed the restart rule.
    runs: bool,
    /// Its disk has become old or empty, and it has not caught up.
    is_suspect: bool,
    /// It has not heard its partner for too long to vouch for it.
    has_lost_touch: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
struct World {
    scope: Scope,
    machines: [Machine; MACHINES],
    /// The machine in each seat, and the roster that first gave it that seat.
    rosters: [[(u8, u8); 3]; ROSTERS],
    newest: u8,
    copy: Option<(u8, Disk)>,
    has_lost_a_disk: bool,
    has_lost_a_commit: bool,
}

impl World {
    fn founded(scope: Scope) -> Self {
        let mut machines = [Machine::default(); MACHINES];
        for voter in &mut machines[..3] {
            (voter.disk.is_whole, voter.runs) = (true, true);
        }
        Self {
            scope,
            machines,
            rosters: [[(0, 0), (1, 0), (2, 0)]; ROSTERS],
            newest: 0,
            copy: None,
            has_lost_a_disk: false,
            has_lost_a_commit: false,
        }
    }

    fn disk(&self, machine: usize) -> Disk {
        self.machines[machine].disk
    }

    fn roster(&self, machine: usize) -> [(u8, u8); 3] {
        self.rosters[usize::from(self.disk(machine).roster)]
    }

    /// The seat of `other`, as far as `machine` knows.
    fn seat(&self, machine: usize, other: usize) -> Option<usize> {
        (self.roster(machine).iter()).position(|(holder, _)| usize::from(*holder) == other)
    }

    fn tenure(&self, machine: usize) -> Option<(u8, u8)> {
        Some(self.roster(machine)[self.seat(machine, machine)?])
    }

    fn accepts(&self, machine: usize, other: usize) -> bool {
        let is_in = |seat: usize| {
            self.disk(machine).participations[seat] == In
                && Some(self.roster(machine)[seat]) == self.tenure(other)
        };
        self.machines[machine].runs && self.seat(machine, other).is_some_and(is_in)
    }

    fn coming_roster(&self, machine: usize) -> Option<[(u8, u8); 3]> {
        let disk = self.disk(machine);
        (disk.has_coming_roster).then(|| self.rosters[usize::from(disk.roster) + 1])
    }

    /// Whether the log of `machine` holds a roster that has no seat for one of the pair.
    fn will_part(&self, machine: usize, pair: [usize; 2]) -> bool {
        self.coming_roster(machine).is_some_and(|coming| {
            (pair.iter()).any(|it| coming.iter().all(|(holder, _)| usize::from(*holder) != *it))
        })
    }

    /// Whether the log of `machine` holds a roster whose newcomer would answer with a later one than is in force.
    fn has_seated_newcomer(&self, machine: usize) -> bool {
        let known = self.disk(machine).roster;
        (self.coming_roster(machine).iter().flatten())
            .any(|(holder, since)| *since > known && self.disk((*holder).into()).roster > known)
    }

    fn commit(&mut self, pair: [usize; 2]) {
        self.has_lost_a_commit |= pair.iter().all(|it| !self.disk(*it).is_whole);
        for (number, machine) in self.machines.iter_mut().enumerate() {
            machine.disk.is_whole = pair.contains(&number);
        }
        if let Some((owner, mut copy)) = self.copy.filter(|_| self.scope != Scope::Spare) {
            let is_of_pair =
                |it| (self.seat(it, it)).is_some_and(|it| copy.participations[it] == In);
            copy.is_behind_partner |= copy.participations.contains(&Out)
                && pair.contains(&owner.into())
                && pair.into_iter().all(is_of_pair);
            self.copy = Some((owner, copy));
        }
    }

    fn learn(&mut self, machine: usize, roster: u8, flaw: Option<Flaw>) {
        let before = self.tenure(machine);
        self.machines[machine].disk.roster = roster;
        self.machines[machine].disk.has_coming_roster = false;
        let after = self.tenure(machine);
        let own = &mut self.machines[machine];
        if before != after {
            own.runs = after.is_some() && flaw == Some(Flaw::SpareSkipsRestartRule);
            own.disk.participations = [In; 3];
        }
        own.is_suspect &= after.is_some() || roster < self.newest;
    }

    /// Ends the restart rule with the answers of the voters in these seats.
    fn recover(&mut self, machine: usize, answered: &[usize], out: Option<usize>) {
        let (own, roster) = (self.seat(machine, machine).unwrap(), self.roster(machine));
        let mut disk = Disk {
            participations: [In; 3],
            is_behind_partner: false,
            ..self.disk(machine)
        };
        for &partner in answered {
            let (theirs, third) = (self.disk(roster[partner].0.into()), 3 - own - partner);
            disk.is_whole |= theirs.is_whole;
            disk.has_coming_roster |= theirs.has_coming_roster;
            disk.participations[third] = match theirs.participations[third] {
                _ if out == Some(third) => Out,
                In => In,
                _ => Returning,
            };
        }
        self.machines[machine] = Machine {
            disk,
            runs: true,
            is_suspect: false,
            has_lost_touch: self.machines[machine].has_lost_touch && out.is_some(),
        };
    }
}

struct Steps {
    from: World,
    flaw: Option<Flaw>,
    next: Vec<World>,
}

impl Steps {
    fn add(&mut self, is_possible: bool, change: impl FnOnce(&mut World)) {
        if is_possible {
            change(self.next.push_mut(self.from));
        }
    }

    fn of_one(&mut self, one: usize) {
        let (world, name) = (self.from, one as u8);
        let disk = world.disk(one);
        // The first two machines are alike, so one stands for both.
        let is_telling = disk.participations.iter().all(|it| matches!(it, In | Out));
        self.add(one != 1 && is_telling && !world.has_lost_a_disk, |it| {
            it.copy = Some((
                name,
                Disk {
                    is_whole: false,
                    ..disk
                },
            ));
        });
        let old = world.copy.filter(|(owner, _)| *owner == name);
        for disk in [Disk::default(), old.unwrap_or_default().1] {
            self.add(!world.has_lost_a_disk, |it| {
                it.machines[one] = Machine {
                    disk,
                    is_suspect: true,
                    runs: false,
                    ..it.machines[one]
                };
                (it.copy, it.has_lost_a_disk) = (None, true);
            });
        }
        let newest = world.rosters[usize::from(world.newest)];
        self.add(newest.iter().all(|(holder, _)| *holder != name), |it| {
            it.machines[one] = Machine {
                is_suspect: true,
                ..Machine::default()
            };
        });
    }

    fn of_two(&mut self, one: usize, other: usize) {
        let (world, flaw) = (self.from, self.flaw);
        let (own, theirs) = (world.machines[one], world.machines[other]);
        let is_news = theirs.disk.roster > own.disk.roster && world.tenure(other).is_some();
        self.add(is_news, |it| it.learn(one, theirs.disk.roster, flaw));
        let pair = [one, other];
        let will_part = pair.iter().any(|it| world.will_part(*it, pair))
            && flaw != Some(Flaw::LeaverIsSentTheRoster);
        let are_linked = world.accepts(one, other) && world.accepts(other, one) && !will_part;
        self.add(are_linked, |it| it.commit(pair));
        self.add(are_linked && own.disk.has_coming_roster, |it| {
            it.commit(pair);
            it.learn(one, own.disk.roster + 1, flaw);
        });
        let follows = world.tenure(one).is_none() && theirs.runs;
        self.add(are_linked || follows, |it| {
            it.machines[one].disk.is_whole |= theirs.disk.is_whole;
        });
        let seats = world.seat(one, one).zip(world.seat(one, other));
        let Some((seat, partner)) = seats.filter(|_| own.disk.roster == theirs.disk.roster) else {
            return;
        };
        let third = 3 - seat - partner;
        let (ours, word) = (
            own.disk.participations[third],
            theirs.disk.participations[third],
        );
        let (gone, is_refused) = (
            world.roster(one)[third].0,
            own.disk.participations[partner] != In,
        );
        // The operator vouches only for sound disks, and only for the runs that have them.
        let has_consent =
            !own.is_suspect && !theirs.is_suspect || flaw == Some(Flaw::ConsentOutlivesRun);
        // A stand-in. The voter that is done without may go on having the partner out.
        let is_lost_disk = world.scope == Scope::Spare;
        self.add(is_refused && is_lost_disk && !world.has_lost_a_disk, |it| {
            it.machines[one].disk.participations[partner] = In;
            (it.copy, it.has_lost_a_disk) = (None, true);
        });
        self.add(is_refused && !is_lost_disk && has_consent, |it| {
            it.machines[one].disk.participations[partner] = In;
            let gone = &mut it.machines[usize::from(gone)];
            gone.has_lost_touch |=
                gone.disk.participations[partner] == Out && flaw != Some(Flaw::StandInDoesNotWait);
            it.copy.take_if(|(owner, copy)| {
                let is_untraceable = copy.participations[partner] == Out && !copy.is_behind_partner;
                usize::from(*owner) == one
                    && is_untraceable
                    && flaw != Some(Flaw::CopyLeavesNoTrace)
            });
        });
        let has_agreed = |it| {
            matches!(it, Leaving | Out) || it == Returning && flaw == Some(Flaw::AnyRefusalCounts)
        };
        let is_in_touch = own.runs && theirs.runs && ours == Out && has_agreed(word);
        self.add(
            is_in_touch || !own.disk.participations.contains(&Out),
            |it| {
                it.machines[one].has_lost_touch = false;
            },
        );
        // A machine that is down allows no step that a running one does not, so a restart is one step.
        let absent = world.disk(gone.into());
        let is_held_up = |machines: &[usize]| {
            machines.iter().any(|it| world.has_seated_newcomer(*it))
                && flaw != Some(Flaw::NewcomerIsNotAsked)
        };
        self.add(
            absent.roster == own.disk.roster && !is_held_up(&[one, other, gone.into()]),
            |it| {
                it.recover(one, &[partner, third], None);
            },
        );
        let is_vouched_for =
            theirs.runs && (!theirs.has_lost_touch || flaw == Some(Flaw::PartnerAlwaysVouches));
        let is_trusted = (ours == Out || theirs.runs && has_agreed(ours))
            && (!own.disk.is_behind_partner || flaw == Some(Flaw::ShortLogIsTrusted));
        self.add(
            word == Out && (is_vouched_for || is_trusted) && !is_held_up(&pair),
            |it| {
                it.recover(one, &[partner], Some(third));
            },
        );
        self.add(has_consent && !is_refused, |it| {
            it.recover(one, &[partner], None)
        });
        let is_level =
            own.disk.is_whole && theirs.disk.is_whole || flaw == Some(Flaw::OutBeforeLevel);
        for next in [In, Leaving, Out, Returning] {
            let is_allowed = match (ours, next, word) {
                (In, Leaving, In | Leaving) => own.disk.participations[partner] == In,
                (Leaving, Out, Leaving) => are_linked && is_level,
                (Leaving, Out, In) => is_level && flaw == Some(Flaw::OutAlone),
                (Leaving, Out, Out) | (Leaving | Out, Returning, _) => true,
                (Returning, In, In | Returning) => true,
                // The partner has stopped cleanly, and promised that its disk goes no further.
                (Out, In, Leaving) => true,
                (Out, In, Out) => flaw == Some(Flaw::StoppedDiskSaysOut),
                _ => false,
            };
            self.add(is_allowed && own.runs && theirs.runs, |it| {
                it.machines[one].disk.participations[third] = next;
            });
        }
        let spare = (0..MACHINES)
            .find(|it| world.seat(one, *it).is_none())
            .unwrap();
        let is_ready =
            world.disk(spare).roster == own.disk.roster || flaw == Some(Flaw::SpareHasOldRoster);
        let has_room = world.scope != Scope::StandIns && usize::from(world.newest) + 1 < ROSTERS;
        let is_due = is_ready && are_linked && has_room && own.disk.roster == world.newest;
        // The founders are alike, so the first to be replaced is the third.
        self.add(is_due && (third == 2 || world.newest > 0), |it| {
            it.commit([one, other]);
            it.newest += 1;
            let roster = &mut it.rosters[usize::from(it.newest)];
            *roster = world.roster(one);
            roster[third] = (spare as u8, it.newest);
            it.learn(one, it.newest, flaw);
            it.machines[other].disk.has_coming_roster = true;
        });
    }
}

/// Returns how many states there are, or the shortest way to a lost commit.
fn explore(scope: Scope, flaw: Option<Flaw>) -> Result<usize, String> {
    let mut reached = vec![(World::founded(scope), None)];
    let mut seen = HashSet::from_iter([World::founded(scope)]);
    for at in 0.. {
        let Some(&(from, _)) = reached.get(at) else {
            break;
        };
        if from.has_lost_a_commit {
            let way = std::iter::successors(Some(at), |it| reached[*it].1);
            return Err(way.fold(String::new(), |rest, it| {
                format!("\n{:?}{rest}", reached[it].0)
            }));
        }
        let next = Vec::new();
        let mut steps = Steps { from, flaw, next };
        for one in 0..MACHINES {
            steps.of_one(one);
            let others = (0..MACHINES).filter(|other| *other != one);
            others.for_each(|other| steps.of_two(one, other));
        }
        steps.next.retain(|it| *it != from && seen.insert(*it));
        reached.extend(steps.next.into_iter().map(|it| (it, Some(at))));
    }
    Ok(reached.len())
}

fn assert_no_loss(scope: Scope) {
    let states = explore(scope, None).unwrap_or_else(|way| panic!("a commit is lost:{way}"));
    println!("{states} states");
}

#[test]
fn no_order_of_events_loses_a_commit() {
    assert_no_loss(Scope::Spare);
    assert_no_loss(Scope::StandIns);
}

#[test]
#[ignore = "tens of millions of states take minutes and several GB"]
fn no_order_of_stand_ins_and_changes_of_seat_loses_a_commit() {
    assert_no_loss(Scope::All);
}

#[test]
fn each_rule_is_needed() {
    for flaw in [
        Flaw::OutBeforeLevel,
        Flaw::OutAlone,
        Flaw::StoppedDiskSaysOut,
        Flaw::SpareSkipsRestartRule,
        Flaw::SpareHasOldRoster,
        Flaw::NewcomerIsNotAsked,
        Flaw::LeaverIsSentTheRoster,
        Flaw::ConsentOutlivesRun,
    ] {
        assert!(explore(Scope::Spare, Some(flaw)).is_err(), "{flaw:?}");
    }
    for flaw in [
        Flaw::StandInDoesNotWait,
        Flaw::PartnerAlwaysVouches,
        Flaw::ShortLogIsTrusted,
        Flaw::AnyRefusalCounts,
        Flaw::CopyLeavesNoTrace,
    ] {
        assert!(explore(Scope::StandIns, Some(flaw)).is_err(), "{flaw:?}");
    }
}
