//! Which version answers a call that crosses a publish, and how its client is told.

use crate::rig::{Peer, Rig, WORLD, hello, replacing_game};
use worldkeep_logic::{Module, native_module};
use worldkeep_protocol::*;
use worldkeep_schema::{CallId, Codec, Outcome, Refusal, Typed};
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

release!(sharper, (chest: u8, #[default] price: f64), chest, { gold: u8 }, { gold: chest + price as u8 });
release!(priced, (chest: u8, #[default] price: f32), chest, { gold: u8 }, { gold: chest + price as u8 });

/// Who can tell that a publish has overtaken a call.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Upgraded,
    /// The upgrade is not finished, so the primary gets no fingerprint.
    NodeHasThePublish,
    /// As the last, and the node has yet to replay the publish.
    OnlyPrimaryHasThePublish,
}

const STAGES: [Stage; 3] = [
    Stage::Upgraded,
    Stage::NodeHasThePublish,
    Stage::OnlyPrimaryHasThePublish,
];

/// The result of a call of the last release but one, which the last publish overtakes. `None` if it is refused.
fn when_overtaken(
    stage: Stage,
    releases: &[&'static Module],
    (arguments, floats, fingerprint): (Vec<u8>, bool, u32),
) -> Option<Vec<u8>> {
    let mut rig = Rig::new(Config::default());
    if stage == Stage::Upgraded {
        rig.finish_upgrade();
    }
    let (last, earlier) = releases.split_last().unwrap();
    (earlier.iter()).for_each(|it| rig.publish(native_module(it).to_vec()));
    let (player, admin) = (rig.join(hello(1, &[])), rig.join(hello(0, &[])));
    let call = open_id(&rig);
    rig.unapplied = (stage == Stage::OnlyPrimaryHasThePublish).then(Vec::new);
    rig.request(
        admin,
        Action::Publish(replacing_game(native_module(last).to_vec())),
    );
    rig.run_ms(5);
    let request = Request {
        floats,
        fingerprint,
        ..Request::new(0, 0, Action::Call { call, arguments })
    };
    rig.send_next(player, request);
    rig.run_ms(3);
    if let Some(records) = rig.unapplied.take() {
        rig.committed.apply(&records).unwrap();
        rig.run_ms(3);
    }
    assert_ne!(open_id(&rig), call);
    match &rig.heard(player).outcomes[..] {
        [Outcome::Committed { value, .. }] => Some(value.clone()),
        [Outcome::Refused(refusal)] if *refusal == Refusal::call_changed() => None,
        other => panic!("{other:?}"),
    }
}

const ADDS: [&Module; 2] = [&first::MODULE, &second::MODULE];
const WIDENS: [&Module; 2] = [&priced::MODULE, &sharper::MODULE];

/// The client's own default for `key` is the one that it gives.
fn when_cut(stage: Stage, key: Option<u8>) -> Option<Vec<u8>> {
    let own = fingerprint(&second::Open::ty(), &(key, 7u8).to_bytes());
    when_overtaken(stage, &ADDS, (vec![7], true, own))
}

#[test]
fn a_call_that_was_cut_for_the_last_version_runs_only_if_it_has_lost_nothing() {
    for stage in STAGES {
        assert_eq!(when_cut(stage, None), Some(vec![7, 1, 50]), "{stage:?}");
    }
    assert_eq!(when_cut(Stage::Upgraded, Some(3)), None);
    assert_eq!(when_cut(Stage::NodeHasThePublish, Some(3)), None);
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "known issue")]
fn a_cut_call_gets_no_other_default_from_a_publish_that_its_node_has_yet_to_replay() {
    let result = when_cut(Stage::OnlyPrimaryHasThePublish, Some(3));
    assert_eq!(result, None, "known issue: the primary has no fingerprint");
}

#[test]
fn a_rounded_argument_never_reaches_a_version_that_would_take_it_whole() {
    for stage in STAGES {
        let own = fingerprint(&sharper::Open::ty(), &(7u8, 19.99f64).to_bytes());
        let sent = ((7u8, 19.99f32).to_bytes(), true, own);
        assert_eq!(when_overtaken(stage, &WIDENS, sent), None, "{stage:?}");
    }
}

/// Expected to fail, as docs/known-issues.md says. A client that has an `f32` sends the same bytes.
#[test]
#[should_panic(expected = "known issue")]
fn an_argument_that_an_sdk_of_0_4_0_has_rounded_reaches_no_wider_version() {
    let sent = ((7u8, 19.99f32).to_bytes(), false, 0);
    let result = when_overtaken(Stage::Upgraded, &WIDENS, sent);
    assert_eq!(result, None, "known issue: it sends no fingerprint");
}

#[test]
fn a_client_that_is_behind_is_not_refused_for_a_parameter_that_was_dropped() {
    let own = fingerprint(&priced::Open::ty(), &(7u8, 0f32).to_bytes());
    let releases = [&priced::MODULE, &first::MODULE, &second::MODULE];
    for stage in STAGES {
        assert!(when_overtaken(stage, &releases, (vec![7], false, own)).is_some());
    }
}

#[test]
fn arguments_from_text_are_refused_only_if_a_publish_widens_their_floats() {
    for stage in [Stage::Upgraded, Stage::NodeHasThePublish] {
        let runs = |releases, arguments| {
            when_overtaken(stage, releases, (arguments, false, FLOATS_FROM_TEXT)).is_some()
        };
        assert!(runs(&ADDS, vec![7]));
        assert!(!runs(&WIDENS, (7u8, 19.99f32).to_bytes()));
    }
}
