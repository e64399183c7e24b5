//! Keeps one decoded schema for each hash, since thousands of idle sessions may hold it.

use std::sync::{Arc, Mutex, Weak};

use worldkeep_schema::Schema;

/// Those that a session holds, with the one that came last at the end.
static HELD: Mutex<Vec<(u64, Weak<Schema>)>> = Mutex::new(Vec::new());

pub(super) fn share(hash: u64, schema: Schema) -> Arc<Schema> {
    let mut held = HELD.lock().expect("a panic ends the process");
    let known = held.iter().find(|it| it.0 == hash);
    let shared = (known.and_then(|it| it.1.upgrade())).unwrap_or_else(|| Arc::new(schema));
    held.retain(|it| it.0 != hash && it.1.strong_count() > 0);
    held.push((hash, Arc::downgrade(&shared)));
    shared
}

/// The one that a new session most likely needs, and then is not sent.
pub(super) fn latest() -> Option<(u64, Arc<Schema>)> {
    let held = HELD.lock().expect("a panic ends the process");
    (held.iter().rev()).find_map(|(hash, schema)| Some((*hash, schema.upgrade()?)))
}

#[test]
fn a_schema_is_kept_once_and_only_while_it_is_held() {
    let [first, second, other] = [1, 1, 2].map(|hash| share(hash, Schema::default()));
    assert!(Arc::ptr_eq(&first, &second) && !Arc::ptr_eq(&first, &other));
    let kept = Arc::downgrade(&first);
    drop((first, second));
    assert!(kept.upgrade().is_none());
}
