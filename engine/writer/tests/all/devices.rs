//! One player's devices under the hook that lets only the newest play.

use crate::rig::{ADMIN, Client, Rig, identity, publish};
use std::collections::BTreeSet;
use worldkeep_protocol::{Action, CloseReason};
use worldkeep_schema::{Codec, Outcome, StreamId};
use worldkeep_state::{Input, Purpose};
use worldkeep_writer::WriterConfig;

const REASON: &str = "you signed in on another device";

pub mod game {
    use worldkeep_module::prelude::*;

    #[call]
    pub fn session(cx: &Context) -> Result<u64> {
        Ok(cx.session().unwrap().0)
    }

    #[call]
    pub fn end(cx: &Context, session: u64) {
        cx.end_session(SessionId(session), super::REASON);
    }

    fn start_session(cx: &Context) -> Result<()> {
        for older in cx.other_sessions(cx.caller()) {
            cx.end_session(older, super::REASON);
        }
        Ok(())
    }

    module! { calls: [Session, End], start_session: start_session }
}

fn open(rig: &mut Rig, stream: Option<StreamId>, purpose: Purpose) -> Result<Client, CloseReason> {
    let mut open = rig.open_input(1, true, stream);
    if let Input::Open { seen, .. } = &mut open {
        seen.purpose = purpose;
    }
    rig.try_open(&open)
}

fn session_of(rig: &mut Rig, client: &mut Client) -> u64 {
    match rig.ask(client, rig.call("session", ())) {
        Outcome::Committed { value, .. } => u64::from_bytes(&value).unwrap(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_last_sign_in_plays_under_an_id_of_its_own() {
    for seed in 0..30 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut rig = Rig::without_module(WriterConfig::default());
        let mut admin = rig.open(ADMIN, false);
        rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
        let mut devices = [(); 3].map(|()| open(&mut rig, None, Purpose::SignIn).unwrap());
        let mut playing = Some((2, session_of(&mut rig, &mut devices[2])));
        let mut ids = BTreeSet::from_iter(devices.iter().map(|it| it.stream.0));
        for _ in 0..60 {
            let at = random.usize(..devices.len());
            let (device, own_id) = (
                &mut devices[at],
                playing.filter(|it| it.0 == at).map(|it| it.1),
            );
            match random.u8(..6) {
                0 => {
                    let saved = random.bool().then_some(device.stream);
                    *device = open(&mut rig, saved, Purpose::SignIn).unwrap();
                    let id = session_of(&mut rig, device);
                    match saved.and(own_id) {
                        Some(reloaded) => assert_eq!(id, reloaded, "seed {seed}"),
                        None => assert!(Some(&id) > ids.last(), "seed {seed}"),
                    }
                    ids.insert(id);
                    playing = Some((at, id));
                }
                1 | 2 => match open(&mut rig, Some(device.stream), Purpose::Continue(0)) {
                    Ok(back) => {
                        *device = back;
                        assert_eq!(Some(session_of(&mut rig, device)), own_id, "seed {seed}");
                    }
                    Err(reason) => {
                        let denied = CloseReason::Denied(REASON.into());
                        assert_eq!((reason, own_id), (denied, None), "seed {seed}");
                    }
                },
                3 => {
                    rig.send_and_settle(&device.detach(false));
                    rig.fail_over(0);
                }
                4 if playing.is_none() => rig.run_seconds(15),
                4 => rig.fail_over(0),
                _ => {
                    let id = *random.choice(&ids).unwrap();
                    rig.ask(&mut admin, rig.call("end", id));
                    playing.take_if(|it| it.1 == id);
                }
            }
        }
    }
}

#[test]
fn nothing_is_left_of_a_forgotten_stream() {
    let config = WriterConfig::default();
    let retention = config.retention;
    let mut rig = Rig::without_module(config);
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
    let rows = |rig: &Rig| {
        rig.committed
            .store()
            .tables()
            .map(|it| it.len())
            .sum::<usize>()
    };
    let before = rows(&rig);
    let [first, _] = [(); 2].map(|()| open(&mut rig, None, Purpose::SignIn).unwrap());
    let again = open(&mut rig, Some(first.stream), Purpose::SignIn).unwrap();
    rig.send_and_settle(&again.detach(true));
    assert!(rows(&rig) > before);
    rig.run_seconds(retention.as_secs() + 2);
    assert_eq!(rows(&rig), before);
}

#[test]
fn an_ended_sign_in_stays_ended_without_its_stream_and_beside_a_later_session() {
    let mut rig = Rig::without_module(WriterConfig::default());
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
    let mut open = |id, stream, purpose| {
        let mut open = rig.open_input(1, true, stream);
        if let Input::Open { seen, .. } = &mut open {
            (seen.sign_in_id, seen.purpose) = (id, purpose);
        }
        rig.try_open(&open).map(|it| it.stream)
    };
    let denied = Err(CloseReason::Denied(REASON.into()));
    let phone = open(1, None, Purpose::SignIn).ok();
    open(2, None, Purpose::SignIn).unwrap();
    assert_eq!(open(1, None, Purpose::SignIn), denied);
    open(3, phone, Purpose::SignIn).unwrap();
    assert_eq!(open(1, phone, Purpose::Continue(0)), denied);
    open(3, phone, Purpose::Continue(0)).unwrap();
}

#[test]
fn a_client_whose_retry_has_ended_its_own_first_session_is_not_denied() {
    let mut rig = Rig::without_module(WriterConfig::default());
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
    let mut open = |stream, purpose| {
        let mut open = rig.open_input(1, true, stream);
        if let Input::Open { seen, .. } = &mut open {
            (seen.sign_in_id, seen.purpose) = (7, purpose);
        }
        rig.try_open(&open).map(|it| it.stream)
    };
    open(None, Purpose::SignIn).unwrap();
    let retried = open(None, Purpose::SignIn).unwrap();
    assert_eq!(open(Some(retried), Purpose::Continue(0)), Ok(retried));
}

/// A client that says why it connects.
#[derive(Clone, Copy)]
struct Device {
    sign_in_id: u32,
    stream: Option<StreamId>,
    signed_in_at: Option<u64>,
}

impl Device {
    fn new(sign_in_id: u32, stream: Option<StreamId>) -> Self {
        Device {
            sign_in_id,
            stream,
            signed_in_at: None,
        }
    }

    /// Returns whether it plays.
    fn connect(&mut self, rig: &mut Rig) -> bool {
        let mut open = rig.open_input(1, true, self.stream);
        if let Input::Open { seen, .. } = &mut open {
            seen.sign_in_id = self.sign_in_id;
            seen.purpose = self.signed_in_at.map_or(Purpose::SignIn, Purpose::Continue);
        }
        match rig.try_open(&open) {
            Ok(Client { stream, .. }) => {
                let details = rig.committed.session_details(stream);
                self.stream = Some(stream);
                self.signed_in_at.get_or_insert(details.signed_in_at);
                true
            }
            Err(CloseReason::StreamGone) if self.stream.take().is_some() => self.connect(rig),
            Err(reason) => {
                assert_eq!(reason, CloseReason::Denied(REASON.into()));
                false
            }
        }
    }
}

/// Cuts all of the player's connections.
fn stay_away(rig: &mut Rig, seconds: u64) {
    let streams = rig.committed.streams_of(identity(1), StreamId(0));
    for (stream, epoch) in Vec::from_iter(streams.map(|it| (it.session().stream, it.epoch()))) {
        let clean = false;
        rig.send_and_settle(&Input::Detach {
            stream,
            epoch,
            clean,
        });
    }
    rig.run_seconds(seconds);
    assert_eq!(rig.committed.presences(identity(1)), 0);
}

fn rig_with_hook() -> Rig {
    let mut rig = Rig::without_module(WriterConfig::default());
    let mut admin = rig.open(ADMIN, false);
    rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
    rig
}

#[test]
fn the_last_sign_in_plays_through_timeouts_and_lost_welcomes() {
    for seed in 0..30 {
        let (mut random, mut rig) = (fastrand::Rng::with_seed(seed), rig_with_hook());
        let mut devices = [1, 2, 3].map(|id| Device::new(id, None));
        for device in &mut devices {
            assert!(device.connect(&mut rig));
            rig.run_seconds(1);
        }
        let mut last = 2;
        for id in 4..60 {
            let at = random.usize(..devices.len());
            match random.u8(..6) {
                0 => {
                    rig.run_seconds(1);
                    let mut device = Device::new(id, devices[at].stream.filter(|_| random.bool()));
                    (devices[at], last) = (device, at);
                    assert!(device.connect(&mut rig), "seed {seed}");
                    if random.bool() {
                        devices[at] = device;
                    }
                }
                1 => stay_away(&mut rig, 15),
                2 => rig.fail_over(0),
                3 => assert!(devices[at].connect(&mut rig) || at != last, "seed {seed}"),
                _ => {
                    assert!(devices[last].connect(&mut rig), "seed {seed}");
                    assert_eq!(devices[at].connect(&mut rig), at == last, "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn the_last_sign_in_plays_whichever_of_its_own_hellos_comes_late() {
    for seed in 0..30 {
        let (mut random, mut rig) = (fastrand::Rng::with_seed(seed), rig_with_hook());
        let (mut device, mut lost_hellos) = (Device::new(1, None), Vec::new());
        for id in 2..40 {
            match random.u8(..6) {
                0 => {
                    rig.run_seconds(1);
                    (device, lost_hellos) = (Device::new(id, None), Vec::new());
                }
                1 => device.stream = None,
                2 => rig.fail_over(0),
                _ => {
                    _ = random
                        .choice(&lost_hellos)
                        .map(|&it: &Device| { it }.connect(&mut rig))
                }
            }
            lost_hellos.push(device);
            assert!(device.connect(&mut rig), "seed {seed}");
            assert_eq!(rig.committed.presences(identity(1)), 1);
        }
    }
}

#[test]
fn a_device_that_slept_until_its_stream_expired_gives_way_to_a_later_sign_in() {
    let mut rig = rig_with_hook();
    let [mut laptop, mut phone] = [1, 2].map(|id| Device::new(id, None));
    assert!(laptop.connect(&mut rig));
    stay_away(&mut rig, WriterConfig::default().retention.as_secs() + 20);
    assert!(rig.committed.stream(laptop.stream.unwrap()).is_none());
    assert!(phone.connect(&mut rig));
    assert!(!laptop.connect(&mut rig) && phone.connect(&mut rig));
}

#[test]
fn a_timed_out_client_that_does_not_say_why_it_connects_gives_way_once() {
    let mut rig = rig_with_hook();
    let phone = Some(open(&mut rig, None, Purpose::SignIn).unwrap().stream);
    stay_away(&mut rig, 15);
    let pc = open(&mut rig, None, Purpose::SignIn).unwrap();
    let refusal = open(&mut rig, phone, Purpose::Unknown).err();
    assert_eq!(refusal, Some(CloseReason::Denied(REASON.into())));
    rig.send_and_settle(&pc.detach(true));
    // Only its game brings a client back after a denial or a logout.
    for stream in [phone, Some(pc.stream)] {
        rig.run_seconds(1);
        open(&mut rig, stream, Purpose::Unknown).unwrap();
    }
}

#[test]
fn an_ended_sign_in_stays_ended_however_many_clients_load_its_save() {
    let mut rig = rig_with_hook();
    let [mut phone, mut pc] = [1, 2].map(|id| Device::new(id, None));
    assert!(phone.connect(&mut rig));
    assert!((3..30).all(|id| Device::new(id, phone.stream).connect(&mut rig)));
    assert!(pc.connect(&mut rig));
    let mut reloaded = Device::new(30, phone.stream);
    assert!(reloaded.connect(&mut rig));
    assert!(!phone.connect(&mut rig) && reloaded.connect(&mut rig));
}

#[test]
fn a_late_open_from_a_dead_node_does_not_end_its_own_clients_session() {
    open_late(7);
}

/// A known issue, for clients of 0.2.0.
#[test]
#[should_panic(expected = "the late Open got in")]
fn a_late_open_does_not_end_the_session_of_a_client_without_a_sign_in_id() {
    open_late(0);
}

fn open_late(sign_in_id: u32) {
    let mut rig = rig_with_hook();
    let mut late = rig.open_input(1, true, None);
    if let Input::Open { seen, .. } = &mut late {
        (seen.sign_in_id, seen.purpose) = (sign_in_id, Purpose::SignIn);
    }
    let mut phone = Device::new(sign_in_id, None);
    assert!(phone.connect(&mut rig));
    assert_eq!(
        rig.try_open(&late).err(),
        Some(CloseReason::Superseded),
        "the late Open got in"
    );
    assert!(phone.connect(&mut rig));
}

#[test]
fn only_the_newest_of_three_clients_with_one_save_can_leave_its_stream() {
    let (mut rig, mut stream) = (rig_with_hook(), None);
    let [mut first, mut second, mut third] = [1, 2, 3].map(|id| {
        let mut tab = Device::new(id, stream);
        assert!(tab.connect(&mut rig));
        stream = tab.stream;
        tab
    });
    (second.stream, third.stream) = (None, None);
    assert!(!second.connect(&mut rig) && third.connect(&mut rig));
    assert!(!first.connect(&mut rig) && third.connect(&mut rig));
}

/// A known issue. Such a client sends the same Hello whether it or its game reconnects.
#[test]
#[should_panic(expected = "the older device threw out the newer")]
fn a_client_of_a7d56ffb_whose_denial_is_lost_spares_a_newer_device() {
    let mut rig = rig_with_hook();
    let phone = Some(open(&mut rig, None, Purpose::SignIn).unwrap().stream);
    stay_away(&mut rig, 15);
    let mut pc = Device::new(1, None);
    assert!(pc.connect(&mut rig));
    let lost = open(&mut rig, phone, Purpose::Unknown).err();
    assert_eq!(lost, Some(CloseReason::Denied(REASON.into())));
    _ = open(&mut rig, phone, Purpose::Unknown);
    assert!(pc.connect(&mut rig), "the older device threw out the newer");
}

/// A known issue. Its Hello is that of a client which comes back by itself.
#[test]
#[should_panic(expected = "the latest sign-in was denied")]
fn a_client_of_a7d56ffb_that_was_closed_offline_can_sign_in_again() {
    let mut rig = rig_with_hook();
    let phone = Some(open(&mut rig, None, Purpose::SignIn).unwrap().stream);
    stay_away(&mut rig, 15);
    open(&mut rig, None, Purpose::SignIn).unwrap();
    let again = open(&mut rig, phone, Purpose::Unknown);
    assert!(again.is_ok(), "the latest sign-in was denied");
}
