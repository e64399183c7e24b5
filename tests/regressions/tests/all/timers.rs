//! Timers, as an administrator sees and commands them.

use serde_json::{Value, json};
use worldkeep_admin::LocalOptions;

use crate::world::{bank, commit, player};

#[test]
fn an_administrator_reads_timers_with_their_types_and_cancels_one() {
    let cluster = bank(LocalOptions::for_tests());
    let (admin, ann) = (cluster.admin(0), player(&cluster, 0, "ann"));
    commit(&admin, "start_pulse", json!([]));
    for name in ["crown", "urn"] {
        commit(&ann, "bury", json!([name, [], "Lost"]));
    }
    let rows = |text: &str| admin.query(text, json!({})).unwrap()["rows"].take();
    let decays = "SELECT id, arguments FROM $timers WHERE call = 'decay' ORDER BY due";
    let decay = |id: u64| json!({ "id": id + 1, "arguments": { "decay": { "id": id } } });
    assert_eq!(rows(decays), json!([decay(1), decay(2)]));
    for text in [
        "SELECT * FROM $runs",
        "SELECT * FROM $failures WHERE call > 'pay'",
    ] {
        assert_eq!(rows(text), json!([]));
    }

    let (cancel, second) = ("/v1/admin/cancel-timer", json!({ "id": 2 }));
    assert!(ann.query(decays, json!({})).is_err());
    assert!(ann.post::<Value>(cancel, &second).is_err());
    let not_failed = admin.post::<Value>("/v1/admin/retry-timer", &second);
    let problem = not_failed.unwrap_err().to_string();
    assert!(problem.contains("no failure with the id 2"), "{problem}");
    admin.post::<Value>(cancel, &second).unwrap();
    assert_eq!(rows(decays), json!([decay(2)]));
    assert_eq!(commit(&ann, "preserve", json!(["crown"]))["value"], false);
}
