//! HTTP requests, as a game and its tests see them.

use std::time::Duration;
use worldkeep_module::http::Response;
use worldkeep_testkit::{CallError, Refusal, TestWorld};

const SECOND: Duration = Duration::from_secs(1);

mod shop {
    use worldkeep_module::http::{Request, request_key, secret};
    use worldkeep_module::prelude::*;

    #[call]
    pub fn redeem(cx: &Context, receipt: String) -> Result<TimerId> {
        let request = Request::post("https://store.example/" + secret("PATH"))
            .query("key", secret("KEY"))
            .query("id", request_key())
            .header("Authorization", "Bearer " + secret("KEY"))
            .header("x-receipt", &receipt)
            .form("receipt", &receipt)
            .form("app", "7")
            .retry_for(Duration::from_secs(20));
        let id = cx.fetch(request, &Settle { gems: 5 })?;
        ensure!(!receipt.is_empty(), "no receipt");
        Ok(id)
    }

    #[call(timer)]
    pub fn settle(cx: &Context, gems: u8) -> Result<()> {
        let response = cx.response()?;
        assert_ne!(response.text(), "poison");
        info!(cx, "{gems} {} {:.9}", response.status, response.text());
        Ok(())
    }

    #[call]
    pub fn withdraw(cx: &Context, id: TimerId) -> Result<bool> {
        ensure!(cx.response().is_err(), "a player's call has an answer");
        Ok(cx.cancel(id))
    }

    module! { calls: [Redeem, Settle, Withdraw] }
}

mod next_shop {
    use worldkeep_module::prelude::*;

    #[call(timer, was = "settle")]
    fn grant(cx: &Context, #[default(2)] bonus: u8, gems: u64) -> Result<()> {
        info!(cx, "{gems}+{bonus} {}", cx.response()?.text());
        Ok(())
    }

    module! { calls: [Grant] }
}

mod no_shop {
    worldkeep_module::module! {}
}

fn redeem(
    world: &TestWorld,
    receipt: &str,
) -> Result<worldkeep_module::TimerId, CallError<String>> {
    let receipt = receipt.into();
    world.connect("ada").call(shop::Redeem { receipt })
}

fn log(world: &TestWorld) -> Vec<String> {
    world.take_log().into_iter().map(|it| it.text).collect()
}

#[test]
fn a_request_leaves_with_its_commit_and_only_its_answer_makes_the_call() {
    let world = TestWorld::new(&shop::MODULE);
    assert!(redeem(&world, "").is_err() && world.requests().is_empty());
    let Err(CallError::Rejected(problem)) = redeem(&world, "a\r\nhost: b") else {
        panic!("a player has added a header");
    };
    assert!(problem.contains("`x-receipt` has a control character"));
    let forged = world.connect("bo").call(shop::Settle { gems: 99 });
    assert_eq!(forged, Err(CallError::Refused(Refusal::UnknownCall)));

    redeem(&world, "é&app=8").unwrap();
    let [request] = world.requests().try_into().unwrap();
    let key = request.header("Idempotency-Key").unwrap();
    assert_eq!((key.len(), &key[13..15]), (36, "-4"));
    assert_eq!(
        request.url,
        format!("https://store.example/~PATH~?key=~KEY~&id={key}")
    );
    assert_eq!(request.header("authorization"), Some("Bearer ~KEY~"));
    assert_eq!(request.text(), "receipt=%C3%A9%26app%3D8&app=7");
    request.respond(200, "paid");
    assert_eq!(log(&world), ["5 200 paid"]);
    assert_eq!((world.requests().len(), world.timers()), (0, 0));
}

#[test]
fn attempts_come_ever_later_until_the_time_is_up() {
    let world = TestWorld::new(&shop::MODULE);
    redeem(&world, "r").unwrap();
    let seconds = (0..40).filter(|_| {
        let attempt = world.requests().pop().inspect(|it| it.fail("refused"));
        world.advance(SECOND);
        attempt.is_some()
    });
    assert_eq!(Vec::from_iter(seconds), [0, 1, 3, 7, 15, 20]);
    assert_eq!(
        log(&world),
        [
            "request 1 to https://store.example will be tried again: refused",
            "request 1 to https://store.example has failed: refused",
            "rejected: refused"
        ]
    );
}

#[test]
fn a_busy_host_is_asked_again_when_it_says_and_any_other_status_is_the_answer() {
    let world = TestWorld::new(&shop::MODULE);
    redeem(&world, "r").unwrap();
    world.requests()[0].respond_with(Response {
        status: 429,
        headers: vec![("Retry-After".into(), "9".into())],
        body: Vec::new(),
    });
    world.advance(8 * SECOND);
    assert!(world.requests().is_empty());
    world.advance(SECOND);
    world.requests()[0].respond(402, "unpaid");
    assert_eq!(log(&world).pop().unwrap(), "5 402 unpaid");

    for (kib, expected) in [(255, "5 200 xxxxxxxxx"), (256, "over the limit of 256 KiB")] {
        redeem(&world, "r").unwrap();
        world.requests()[0].respond(200, "x".repeat(kib << 10));
        assert!(log(&world).pop().unwrap().ends_with(expected));
    }
}

#[test]
fn a_cancelled_request_gets_no_call() {
    let world = TestWorld::new(&shop::MODULE);
    let id = redeem(&world, "r").unwrap();
    assert_eq!(world.admin().call(shop::Withdraw { id }), Ok(true));
    world.requests()[0].respond(503, "");
    world.advance(5 * SECOND);
    assert!(world.requests().is_empty() && log(&world).is_empty());
}

#[test]
#[should_panic = "a timer or a job has failed"]
fn an_answer_whose_call_panics_fails_the_test() {
    let world = TestWorld::new(&shop::MODULE);
    redeem(&world, "r").unwrap();
    world.requests()[0].respond(200, "poison");
}

#[test]
fn a_publish_carries_the_answers_call_over_or_needs_consent_to_drop_it() {
    let world = TestWorld::new(&shop::MODULE);
    (0..2).for_each(|_| _ = redeem(&world, "r").unwrap());
    world
        .publish_allowing_data_loss(&next_shop::MODULE)
        .unwrap();
    world.requests()[0].respond(200, "paid");
    assert_eq!(log(&world), ["5+2 paid"]);

    let refusal = world.publish(&no_shop::MODULE).unwrap_err();
    assert!(refusal.contains("timers:grant"), "{refusal}");
    world.publish_allowing_data_loss(&no_shop::MODULE).unwrap();
    world.requests()[0].fail("refused");
    world.advance(5 * SECOND);
    assert!(world.requests().is_empty());
}
