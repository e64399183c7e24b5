//! A service keeps to its token, also after a publish.

use worldkeep_module::prelude::*;
use worldkeep_testkit::{CallError, Refusal, TestWorld};

#[table]
struct Purchase {
    #[key]
    id: u32,
}

#[table(public)]
struct Price {
    #[key]
    id: u32,
}

#[call(admin)]
fn settle(cx: &Context, id: u32) {
    cx.insert(&Purchase { id });
}

#[call]
fn wave(_: &Context) {}

module! { tables: [Purchase, Price], calls: [Settle, Wave] }

mod renamed {
    use worldkeep_module::prelude::*;

    #[table]
    struct Purchase {
        #[key]
        id: u32,
    }

    #[table(public)]
    struct Price {
        #[key]
        id: u32,
    }

    #[call(admin, was = "settle")]
    fn deliver(cx: &Context, id: u32) {
        cx.insert(&Purchase { id });
    }

    #[call]
    fn wave(_: &Context) {}

    module! { tables: [Purchase, Price], calls: [Wave, Deliver] }
}

#[test]
fn a_service_reads_only_its_tables() {
    let world = TestWorld::new(&MODULE);
    let billing = world.service("billing", &["settle"], &["purchase"]);
    billing.subscribe("SELECT * FROM purchase");
    billing.call(Settle { id: 1 }).unwrap();
    assert_eq!(billing.rows::<Purchase>(), [Purchase { id: 1 }]);
}

#[test]
fn a_token_still_names_a_call_that_has_been_renamed_and_no_other() {
    let world = TestWorld::new(&MODULE);
    let billing = world.service("billing", &["settle"], &[]);
    world.publish(&renamed::MODULE).unwrap();
    assert_eq!(billing.call(Settle { id: 1 }), Ok(()));
    let forbidden = CallError::Refused(Refusal::Forbidden);
    assert_eq!(billing.call(Wave {}), Err(forbidden));
}
