//! Which version answers a call that crosses a publish, and how its client is told.

use crate::rig::{Peer, Rig, WORLD, hello};
use worldkeep_logic::{Module, native_module};
use worldkeep_protocol::*;
use worldkeep_schema::{CallId, Codec, Outcome, Typed};
use worldkeep_sessions::Config;

macro_rules! release {
    ($name:ident, ($($parameters:tt)*), $wanted:ident, { $($fields:tt)* }, { $($values:tt)* }) => {
        pub mod $name {
            use worldkeep_module::prelude::*;

            #[table(public)]
            pub struct Chest {
                #[key]
                pub id: u8,
            }

            #[data]
            pub struct Loot { $($fields)* }

            #[call]
            pub fn open(cx: &Context, $($parameters)*) -> Result<Loot> {
                ensure!($wanted > 0, "no such chest");
                cx.insert(&Chest { id: $wanted });
                Ok(Loot { $($values)* })
            }

            module! { tables: [Chest], calls: [Open] }
        }
    };
}
release!(first, (chest: u8), chest, { gold: u8 }, { gold: chest });
release!(second, (key: Option<u8>, chest: u8), chest, { gold: u8, gems: Option<u8> }, {
    gold: chest, gems: key.or(Some(50))
});

fn open_id(rig: &Rig) -> CallId {
    rig.world().schema().call_named("open").unwrap().id
}

/// The only outcome's value or error, and the version that was named for it.
fn answer(rig: &Rig, peer: Peer) -> (Vec<u8>, Option<CallId>) {
    let heard = rig.heard(peer);
    let named = heard.messages.iter().find_map(|message| match *message {
        ServerMessage::ResultVersion { sequence: 1, call } => Some(call),
        _ => None,
    });
    match &heard.outcomes[..] {
        [Outcome::Committed { value, .. } | Outcome::Rejected(value)] => (value.clone(), named),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_result_is_in_the_version_that_its_request_or_its_node_names() {
    for case in 0..32 {
        let [floats, crosses, commits, asks, has_cache] =
            [1, 2, 4, 8, 16].map(|bit| case & bit > 0);
        let mut rig = Rig::new(Config::default());
        rig.publish(native_module(&first::MODULE).to_vec());
        let mut hello = hello(1, &["SELECT * FROM chest"]);
        hello.features.0 |= Features::RESULT_VERSIONS.0 * u64::from(asks);
        let (player, call) = (rig.join(hello.clone()), open_id(&rig));
        if crosses {
            rig.publish(native_module(&second::MODULE).to_vec());
        }
        let (offset, arguments) = (rig.world().offset(), vec![7 * u8::from(commits)]);
        let request = Request::new(0, 0, Action::Call { call, arguments });
        rig.send_next(player, Request { floats, ..request });
        rig.run_ms(3);

        let version = if floats { open_id(&rig) } else { call };
        let result = match (commits, floats && crosses) {
            (false, _) => String::from("no such chest").to_bytes(),
            (true, false) => vec![7],
            (true, true) => vec![7, 1, 50],
        };
        assert_eq!(
            answer(&rig, player),
            (result.clone(), floats.then_some(version)),
            "case {case}"
        );
        assert_eq!(
            rig.heard(player).own_transactions.len(),
            usize::from(commits)
        );

        hello.resume = Some(Resume {
            world: WORLD,
            stream: rig.heard(player).welcome().stream,
            acknowledged: 0,
            offset: has_cache.then_some(offset),
        });
        let again = rig.join(hello);
        assert_eq!(
            answer(&rig, again),
            (result, asks.then_some(version)),
            "case {case}"
        );
    }
}

#[test]
fn a_call_that_was_cut_for_the_last_version_runs_only_if_it_has_lost_nothing() {
    for (key, is_upgraded, runs) in [
        (None, true, true),
        (Some(3u8), true, false),
        (Some(3), false, true),
    ] {
        let mut rig = Rig::new(Config::default());
        if is_upgraded {
            rig.finish_upgrade();
        }
        rig.publish(native_module(&first::MODULE).to_vec());
        let (player, call) = (rig.join(hello(1, &[])), open_id(&rig));
        rig.publish(native_module(&second::MODULE).to_vec());
        let arguments = vec![7];
        let request = Request {
            floats: true,
            fingerprint: fingerprint(&second::Open::ty(), &(key, 7u8).to_bytes()),
            ..Request::new(0, 0, Action::Call { call, arguments })
        };
        rig.send_next(player, request);
        rig.run_ms(3);
        // A primary of the last release could not read a fingerprint.
        match &rig.heard(player).outcomes[..] {
            [Outcome::Committed { value, .. }] if runs => assert_eq!(value, &[7, 1, 50]),
            [Outcome::Refused(refusal)] if !runs => assert!(refusal.is_temporary()),
            other => panic!("{key:?}: {other:?}"),
        }
    }
}

release!(sharper, (chest: u8, #[default] price: f64), chest, { gold: u8 }, { gold: chest + price as u8 });
release!(priced, (chest: u8, #[default] price: f32), chest, { gold: u8 }, { gold: chest + price as u8 });

/// Whether a call of the last release but one runs, if the last publish overtakes it.
fn runs_when_overtaken(releases: &[&'static Module], arguments: Vec<u8>, fingerprint: u32) -> bool {
    let mut rig = Rig::new(Config::default());
    rig.finish_upgrade();
    let (last, earlier) = releases.split_last().unwrap();
    (earlier.iter()).for_each(|it| rig.publish(native_module(it).to_vec()));
    let (player, call) = (rig.join(hello(1, &[])), open_id(&rig));
    rig.publish(native_module(last).to_vec());
    let request = Request::new(0, 0, Action::Call { call, arguments });
    rig.send_next(
        player,
        Request {
            fingerprint,
            ..request
        },
    );
    rig.run_ms(3);
    match &rig.heard(player).outcomes[..] {
        [Outcome::Committed { .. }] => true,
        [Outcome::Refused(refusal)] if refusal.is_temporary() => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_client_that_is_behind_is_not_refused_for_a_parameter_that_was_dropped() {
    let own = fingerprint(&priced::Open::ty(), &(7u8, 0f32).to_bytes());
    let releases = [&priced::MODULE, &first::MODULE, &second::MODULE];
    assert!(runs_when_overtaken(&releases, vec![7], own));
}

#[test]
fn arguments_from_text_are_refused_only_if_a_publish_widens_their_floats() {
    let (adds, widens) = (
        [&first::MODULE, &second::MODULE],
        [&priced::MODULE, &sharper::MODULE],
    );
    assert!(runs_when_overtaken(&adds, vec![7], FLOATS_FROM_TEXT));
    assert!(!runs_when_overtaken(
        &widens,
        (7u8, 19.99f32).to_bytes(),
        FLOATS_FROM_TEXT
    ));
}
