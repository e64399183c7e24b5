//! Only the newest device may play.

use worldkeep_module::prelude::*;
use worldkeep_testkit::TestWorld;

#[table]
struct Device {
    #[key]
    player: Identity,
    session: SessionId,
    platform: String,
}

#[table]
struct Visit {
    #[key]
    id: u64,
    edition: Option<String>,
}

#[call]
fn platform(cx: &Context) -> Result<String> {
    let device = cx.require::<Device>(&cx.caller())?;
    ensure!(cx.session() == Some(device.session), "another device");
    Ok(device.platform)
}

#[call]
fn peek(cx: &Context) -> Result<[Option<String>; 2]> {
    Ok(["platform", "edition"].map(|name| cx.claim(name)))
}

fn connect(cx: &Context) -> Result<()> {
    let (id, edition) = (cx.next_id::<Visit>(), cx.claim("edition"));
    ensure!(edition.as_deref() != Some("stolen"), "buy the game");
    cx.insert(&Visit { id, edition });
    Ok(())
}

fn start_session(cx: &Context) -> Result<()> {
    for older in cx.other_sessions(cx.caller()) {
        cx.end_session(older, "you signed in elsewhere");
    }
    cx.upsert(&Device {
        player: cx.caller(),
        session: cx.session().unwrap(),
        platform: cx.claim("platform").ok_or("no platform")?,
    });
    Ok(())
}

fn disconnect(cx: &Context) -> Result<()> {
    cx.delete::<Device>(&cx.caller());
    Ok(())
}

module! {
    tables: [Device, Visit],
    calls: [Platform, Peek],
    connect: connect,
    start_session: start_session,
    disconnect: disconnect,
}

#[test]
fn a_new_session_ends_the_old_one_and_the_player_stays_online() {
    let world = TestWorld::new(&MODULE);
    let on = |name, platform| {
        world
            .try_connect_with_claims(name, &[("platform", platform)])
            .unwrap()
    };
    let (desktop, bo) = (on("ada", "desktop"), on("bo", "console"));
    assert_eq!(desktop.call(Platform {}), Ok("desktop".into()));
    let phone = on("ada", "phone");
    assert_eq!(desktop.denial().as_deref(), Some("you signed in elsewhere"));
    // A lost connection is no new session.
    phone.drop_connection();
    phone.reconnect();
    assert_eq!(phone.call(Platform {}), Ok("phone".into()));
    assert_eq!(bo.call(Platform {}), Ok("console".into()));
    assert_eq!(world.rows::<Visit>().len(), 2);
    assert_eq!(phone.call(Peek {}), Ok([Some("phone".into()), None]));
    phone.disconnect();
    assert_eq!(world.rows::<Device>().len(), 1);
    assert_eq!(on("cy", "tv").call(Peek {}), Ok([Some("tv".into()), None]));
}

#[test]
fn an_old_device_that_was_between_connections_does_not_throw_out_the_new_one() {
    let world = TestWorld::new(&MODULE);
    let on = |platform| world.try_connect_with_claims("ada", &[("platform", platform)]);
    let phone = on("phone").unwrap();
    phone.drop_connection();
    let desktop = on("desktop").unwrap();
    phone.reconnect();
    assert_eq!(phone.denial().as_deref(), Some("you signed in elsewhere"));
    assert_eq!(desktop.call(Platform {}), Ok("desktop".into()));
    // Now its player asks for it.
    phone.reconnect();
    assert_eq!(phone.call(Platform {}), Ok("phone".into()));
}

#[test]
fn a_session_that_either_hook_turns_away_changes_nothing() {
    let world = TestWorld::new(&MODULE);
    let connect = |claims| world.try_connect_with_claims("ada", claims);
    assert_eq!(connect(&[]).err(), Some("no platform".into()));
    assert_eq!(world.rows::<Visit>(), []);
    let desktop = connect(&[("platform", "desktop"), ("edition", "gold")]).unwrap();
    assert_eq!(connect(&[]).err(), Some("no platform".into()));
    let thief = connect(&[("platform", "phone"), ("edition", "stolen")]);
    assert_eq!(thief.err(), Some("buy the game".into()));
    assert_eq!(desktop.call(Platform {}), Ok("desktop".into()));
    assert_eq!(
        world.rows::<Visit>(),
        [Visit {
            id: 1,
            edition: Some("gold".into())
        }]
    );
}

mod nosy {
    use worldkeep_module::prelude::*;

    #[call]
    pub fn pry(cx: &Context) -> Result<()> {
        info!(cx, "{:?}", cx.claim("role"));
        cx.session()
            .inspect(|_| _ = cx.after(Duration::ZERO, &Pry {}));
        Ok(())
    }

    module! { calls: [Pry], disconnect: pry }
}

#[test]
fn a_timer_has_no_claims_and_the_disconnect_hook_may_not_ask() {
    let world = TestWorld::new(&nosy::MODULE);
    let ada = world
        .try_connect_with_claims("ada", &[("role", "guide")])
        .unwrap();
    ada.call(nosy::Pry {}).unwrap();
    ada.disconnect();
    let [call, timer, hook] = world.take_log().try_into().unwrap();
    assert_eq!([call.text, timer.text], [r#"Some("guide")"#, "None"]);
    assert!(hook.text.starts_with("the `disconnect` hook has no claims"));
}
