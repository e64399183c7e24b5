//! An HTTP request is tried until its time is up and no longer, and gets its last result, however
//! full the world is.

use crate::memory::set_limit;
use crate::rig::{ADMIN, Client, Rig, millis, publish};
use worldkeep_logic::outgoing::{RESPONSE_BYTES_MAX, Response};
use worldkeep_protocol::Action;
use worldkeep_schema::{Codec, Outcome};
use worldkeep_writer::WriterConfig;

pub mod game {
    use worldkeep_module::http::Request;
    use worldkeep_module::prelude::*;

    #[table]
    pub struct Sale {
        #[key]
        pub id: u64,
        pub result: String,
        pub body: Vec<u8>,
    }

    #[call]
    pub fn buy(cx: &Context, count: u32, bytes: u32, seconds: u64) -> Result<()> {
        for _ in 0..count {
            let request = Request::post("https://a.example").body(vec![0; bytes as usize]);
            cx.fetch(request.retry_for(Duration::from_secs(seconds)), &Settle {})?;
        }
        Ok(())
    }

    /// Status 206 asks for a further request, as large as the answer.
    #[call(timer)]
    fn settle(cx: &Context) -> Result<()> {
        let (result, body) = match cx.response() {
            Ok(it) if it.status == 206 => return buy(cx, 1, it.body.len() as u32, 0),
            Ok(it) => (it.status.to_string(), it.body),
            Err(error) => (error, Vec::new()),
        };
        assert_ne!(result, "400");
        let id = cx.next_id::<Sale>();
        cx.insert(&Sale { id, result, body });
        Ok(())
    }

    module! { tables: [Sale], calls: [Buy, Settle] }
}

struct Shop {
    rig: Rig,
    admin: Client,
}

impl Shop {
    fn new() -> Shop {
        let mut rig = Rig::without_module(WriterConfig::default());
        let mut admin = rig.open(ADMIN, false);
        rig.ask(&mut admin, Action::Publish(publish(&game::MODULE)));
        Shop { rig, admin }
    }

    fn buy(&mut self, count: u32, bytes: u32, retry_seconds: u64) {
        let call = self.rig.call("buy", (count, bytes, retry_seconds));
        let outcome = self.rig.ask(&mut self.admin, call);
        assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    }

    /// Gives every attempt this response. Returns the second of each.
    fn serve(&mut self, seconds: u32, response: &Response) -> Vec<u32> {
        let (start, mut times) = (self.rig.committed.time(), Vec::new());
        for _ in 0..seconds * 50 {
            for attempt in Vec::from_iter(std::iter::from_fn(|| self.rig.primary.next_attempt())) {
                (self.rig.primary).end_attempt(attempt.id, Ok(response.clone()));
                self.rig.settle();
                times.push(self.rig.committed.time().since(start).as_secs_f32().round() as u32);
            }
            self.rig.run_for(millis(20), millis(20));
        }
        times
    }

    fn results(&self) -> Vec<String> {
        let world = &self.rig.committed;
        let table = world.table(world.schema().table_named("sale").unwrap().id);
        Vec::from_iter((table.unwrap().rows()).map(|it| game::Sale::from_bytes(it).unwrap().result))
    }

    fn make_percent_full(&mut self, percent: usize) {
        let limit = self.rig.committed.memory_bytes() * 100 / percent;
        set_limit(&mut self.rig, 1, limit as _, &[]);
    }
}

fn response(status: u16, headers: &[(&str, &str)], bytes: usize) -> Response {
    Response {
        status,
        headers: Vec::from_iter(headers.iter().map(|&(name, it)| (name.into(), it.into()))),
        body: vec![0; bytes],
    }
}

#[test]
fn the_last_attempt_comes_when_the_time_is_up_whatever_the_size_of_the_error_page() {
    for (bytes, result) in [
        (0, "503"),
        (
            RESPONSE_BYTES_MAX,
            "the answer, with status 503, is over the limit of 256 KiB",
        ),
    ] {
        let mut shop = Shop::new();
        shop.buy(1, 0, 30);
        let times = shop.serve(40, &response(503, &[], bytes));
        assert_eq!(times, [0, 1, 3, 7, 15, 30]);
        assert_eq!(shop.results(), [result]);
    }
}

#[test]
fn retry_after_is_honoured_in_both_forms() {
    let date = ("date", "Sun, 06 Nov 1994 08:49:00 GMT");
    for (wait, times) in [
        ("20", &[0, 20][..]),
        ("Sun, 06 Nov 1994 08:49:20 GMT", &[0, 20]),
        ("Sun, 06 Nov 1994 08:00:00 GMT", &[0, 1, 3, 7, 15, 30]),
        ("Fri, 31 Dec 9999 23:59:59 GMT", &[0]),
        ("18446744073709551615", &[0]),
    ] {
        let mut shop = Shop::new();
        shop.buy(1, 0, 30);
        let later = response(429, &[date, ("retry-after", wait)], 0);
        assert_eq!(shop.serve(40, &later), times, "{wait}");
        assert_eq!(shop.results(), ["429"]);
    }
}

#[test]
fn in_a_backlog_each_request_is_sent_once_and_none_again_after_its_time() {
    let mut shop = Shop::new();
    shop.buy(1000, 0, 5);
    assert_eq!(shop.serve(40, &response(503, &[], 0)).len(), 1000);
    assert_eq!(shop.results(), ["503"; 1000]);
}

#[test]
fn a_last_attempt_that_is_lost_with_its_primary_gives_no_earlier_response() {
    let mut shop = Shop::new();
    shop.buy(1, 0, 5);
    shop.serve(4, &response(429, &[], 0));
    shop.rig.run_seconds(2);
    shop.rig.primary.next_attempt().expect("the last attempt");
    shop.rig.run_seconds(3);
    shop.rig.fail_over(0);
    shop.rig.run_seconds(2);
    assert!(shop.results()[0].contains("lost with its primary"));
}

#[test]
fn a_backlog_that_has_filled_the_world_drains() {
    for percent in [90, 100] {
        let mut shop = Shop::new();
        shop.buy(100, 0, 0);
        shop.serve(1, &response(200, &[], 5000));
        (0..20).for_each(|_| shop.buy(20, 5000, 3600));
        shop.make_percent_full(percent);
        shop.serve(20, &response(200, &[], 4000));
        assert_eq!(shop.results().len(), 500);
    }
}

#[test]
fn an_answer_pays_for_no_rows_in_a_full_world() {
    let mut shop = Shop::new();
    shop.buy(100, 0, 0);
    set_limit(&mut shop.rig, 1, 1, &[]);
    let padding = "x".repeat(RESPONSE_BYTES_MAX - 1100);
    let largest = response(200, &[("padding", &padding)], 1000);
    assert_eq!(shop.serve(5, &largest).len(), 64);
    assert_eq!(shop.results().len(), 0);

    set_limit(&mut shop.rig, 1, 1 << 30, &[]);
    shop.serve(5, &largest);
    assert_eq!(shop.results().len(), 100);
    assert_eq!(shop.rig.committed.outgoing_count(), 0);
}

#[test]
fn an_answer_pays_for_no_further_request_in_a_full_world() {
    let mut shop = Shop::new();
    shop.buy(1, 0, 0);
    shop.make_percent_full(100);
    assert_eq!(shop.serve(3, &response(206, &[], 50_000)).len(), 1);
}

#[test]
fn failures_from_before_the_world_was_nearly_full_hold_up_no_request() {
    let mut shop = Shop::new();
    shop.buy(70, 0, 0);
    shop.serve(1, &response(400, &[], RESPONSE_BYTES_MAX - 100));
    assert_eq!(shop.rig.committed.failure_count(), 70);
    shop.buy(100, 0, 3600);
    shop.make_percent_full(90);
    shop.serve(5, &response(200, &[], 0));
    assert_eq!(shop.results(), ["200"; 100]);
}
