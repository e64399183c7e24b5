use super::*;
use worldkeep_schema::{Codec, Field, Offset};

fn call(id: u32, name: &str, was: Option<&str>) -> CallDef {
    CallDef {
        was: was.map(String::from),
        ..CallDef::new(CallId(id), name, Vec::new(), Type::U32, Type::String)
    }
}

/// `buy` is renamed to `pay`, and then a new call takes its name.
fn calls() -> [CallDef; 3] {
    let mut premium = call(2, "buy", None);
    premium.mark_name_as_reused();
    [call(0, "buy", None), call(1, "pay", Some("buy")), premium]
}

fn reached(target: &mut Target, worlds: &[&CallDef]) -> Option<u32> {
    let (tables, calls) = (Vec::new(), worlds.iter().map(|&it| it.clone()).collect());
    let catalog = SharedCatalog::default().intern(1, Schema { tables, calls });
    catalog.choose_version(target, false);
    catalog.address(target, &[]).map(|(id, _)| id.0)
}

#[test]
fn a_name_reaches_the_call_that_it_was_written_for_or_none() {
    let [buy, pay, premium] = &calls();
    let from_each = |worlds: &[&CallDef]| {
        [buy, pay, premium].map(|own| reached(&mut Target::described(own.clone().into()), worlds))
    };
    assert_eq!(from_each(&[buy]), [Some(0), Some(0), None]);
    assert_eq!(from_each(&[pay]), [Some(1), Some(1), None]);
    assert_eq!(from_each(&[pay, premium]), [None, Some(1), Some(2)]);
    assert_eq!(from_each(&[premium])[1..], [None, Some(2)]);
}

/// Its bindings are those of a client of the release that has removed the `was`.
#[test]
#[should_panic(expected = "known issue")]
fn the_first_client_never_reaches_a_call_that_has_taken_its_calls_name() {
    let [buy, _, premium] = calls();
    let id = reached(&mut Target::described(buy.into()), &[&premium]);
    assert_eq!(id, None, "known issue: it does once the `was` is gone");
}

#[test]
fn a_call_with_a_former_order_of_unnamed_fields_reaches_none() {
    let mut before = call(0, "quote", None);
    before.value = <(u32, u64)>::ty();
    let swapped = CallDef {
        id: CallId(1),
        gone: before.orders(),
        value: <(u64, u32)>::ty(),
        ..before.clone()
    };
    let saved = |id: Option<u32>| {
        let version = id.map(|id| (CallId(id), swapped.value.clone(), Type::String));
        Target::named("quote".into(), swapped.signature(), version)
    };
    let [older, newer] = [&before, &swapped].map(|it| Target::described(it.clone().into()));
    let targets = [older, saved(Some(0)), saved(None), newer, saved(Some(1))];
    let ids = targets.map(|mut it| reached(&mut it, &[&swapped]));
    assert_eq!(ids, [None, None, None, Some(1), Some(1)]);
}

#[test]
fn a_former_order_stops_a_call_that_has_the_games_wrappers() {
    #[derive(Codec, Typed)]
    struct Gold(u32);
    #[derive(Codec, Typed)]
    struct Sell<T> {
        offer: T,
    }
    impl<T: Codec + Typed> Call for Sell<T> {
        const NAME: &'static str = "sell";
        type Value = ();
        type Error = String;
    }
    type Older = Sell<(u32, Gold)>;
    let offer = Field::new("offer", <(u32, u32)>::ty());
    let mut swapped = CallDef::new(CallId(1), "sell", vec![offer], Type::unit(), Type::String);
    swapped.gone = Orders::Defined(&[]).in_call("sell", &signature_of::<Older>());
    let (tables, calls) = (Vec::new(), vec![swapped]);
    let catalog = SharedCatalog::default().intern(1, Schema { tables, calls });
    let targets = [
        Target::of::<Older>(),
        Target::of::<Sell<(Gold, u32)>>(),
        Target::of::<Older>(),
    ];
    let is_sent = targets.map(|mut target| {
        catalog.choose_version(&mut target, false);
        catalog.address(&mut target, &[7, 50]).is_some()
    });
    assert_eq!(is_sent, [false, true, false]);
}

#[test]
fn a_saved_call_follows_its_id_to_its_new_name() {
    let [buy, mut pay, premium] = calls();
    let version = Some((buy.id, Type::U32, Type::String));
    let mut saved = Target::named("buy".into(), buy.signature(), version);
    pay.former.push(buy);
    assert_eq!(reached(&mut saved, &[&pay, &premium]), Some(0));
    assert_eq!(saved.present_name(), "pay");
}

fn world_of(current: &CallDef, former: &[CallDef]) -> Arc<Catalog> {
    let former = former.into();
    let (tables, calls) = (
        Vec::new(),
        vec![CallDef {
            former,
            ..current.clone()
        }],
    );
    SharedCatalog::default().intern(1, Schema { tables, calls })
}

/// The call of the bindings `own`, from a save that has pinned it to `version`.
fn restored(own: &CallDef, version: &CallDef, world: &Catalog) -> Target {
    let version = (version.id, version.value.clone(), version.error.clone());
    let mut target = Target::named(own.name.clone(), own.signature(), Some(version));
    world.choose_version(&mut target, true);
    target
}

fn read(target: &Target, bindings: &CallDef, bytes: &[u8], offset: Option<u64>) -> Option<Vec<u8>> {
    let answer = Answer {
        bytes,
        offset: offset.map(Offset),
    };
    target.read_as(&Target::described(bindings.clone().into()), answer)
}

/// The second release widens the price and the value.
fn sales() -> [CallDef; 2] {
    [(0, Type::F32), (1, Type::F64)].map(|(id, ty)| {
        let price = vec![Field::new("price", ty.clone())];
        CallDef::new(CallId(id), "sell", price, ty.clone(), ty)
    })
}

const PRICE: f64 = 16_777_217.5;

#[test]
fn a_call_that_an_earlier_sdk_has_pinned_is_not_sent_rounded() {
    let [first, second] = sales();
    let world = world_of(&second, std::slice::from_ref(&first));
    let sent =
        |price: f64| world.address(&mut restored(&second, &first, &world), &price.to_bytes());
    assert_eq!(sent(1.5), Some((first.id, 1.5f32.to_bytes())));
    assert_eq!(sent(PRICE), None);
}

/// What updated bindings read of a saved sale, in a world that was published after offset 10.
fn sale_after_the_update(offset: Option<u64>) -> Option<Vec<u8>> {
    let [first, second] = sales();
    let world = world_of(
        &second,
        &[first.clone().with_current_until(Some(Offset(10)))],
    );
    read(
        &restored(&first, &first, &world),
        &second,
        &1.5f32.to_bytes(),
        offset,
    )
}

#[test]
fn a_saved_result_is_widened_only_if_it_ran_before_the_publish() {
    assert_eq!(sale_after_the_update(Some(10)), Some(1.5f64.to_bytes()));
    assert_eq!(sale_after_the_update(Some(11)), None);
}

#[test]
fn a_saved_result_is_not_widened_once_the_version_that_may_have_run_it_is_gone() {
    let [first, second] = sales();
    let rolled_back = CallDef {
        id: CallId(2),
        ..first.clone()
    };
    let former = first.clone().with_current_until(Some(Offset(10)));
    for world in [
        world_of(&rolled_back, &[former]),
        world_of(&call(3, "other", None), &[]),
    ] {
        let (target, bytes) = (restored(&first, &first, &world), 1.5f32.to_bytes());
        assert_eq!(read(&target, &second, &bytes, Some(11)), None);
        assert_eq!(read(&target, &first, &bytes, Some(11)), Some(bytes));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_saved_rejection_from_before_the_publish_is_widened() {
    let error = sale_after_the_update(None);
    assert!(error.is_some(), "known issue: nothing tells when it ran");
}

#[test]
fn a_saved_result_is_not_read_with_its_unnamed_fields_in_another_order() {
    let mut before = call(0, "quote", None);
    before.value = <(u32, u64)>::ty();
    let swapped = CallDef {
        id: CallId(1),
        gone: before.orders(),
        value: <(u64, u32)>::ty(),
        ..before.clone()
    };
    let world = world_of(&swapped, &[]);
    let is_read = [&before, &swapped].map(|saved| {
        let target = restored(saved, saved, &world);
        [&before, &swapped].map(|bindings| read(&target, bindings, &[100, 2], Some(5)).is_some())
    });
    assert_eq!(is_read, [[true, false], [false, true]]);
}
