//! Subscriptions take no more memory than they count. This has its own program, since it counts for a whole process.

#[path = "all"]
#[expect(dead_code, reason = "the other tests use the rest")]
mod all {
    pub mod cache;
    pub mod stage;
    pub mod tables;
}

use all::stage::Stage;
use all::{cache, tables};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use std::alloc::System;
use tables::{numbers, schema, table};
use worldkeep_protocol::Query;
use worldkeep_schema::Type;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const QUERIES: [&str; 10] = [
    "SELECT * FROM mob WHERE zone IN (KEYS)",
    "SELECT * FROM mob WHERE zone IN (KEYS) AND x > 1 AND y < 5 AND id > 3",
    "SELECT * FROM mob WHERE zone IN (KEYS) ORDER BY x LIMIT 5",
    "SELECT COUNT(*) FROM mob WHERE zone IN (KEYS)",
    "SELECT * FROM mob WHERE zone NOT IN (KEYS)",
    "SELECT m.* FROM mob m JOIN mob me ON m.zone = me.zone WHERE me.id IN (KEYS)",
    "SELECT m.* FROM mob m JOIN post p ON m.id = p.id WHERE p.zone IN (KEYS)",
    "SELECT * FROM post WHERE zone IN (KEYS)",
    "SELECT m.* FROM mob m JOIN offer o ON m.id = o.id WHERE o.zone IN (KEYS)",
    "SELECT m.* FROM mob m JOIN offer o ON m.id = o.id WHERE o.zone IN (KEYS) AND o.id > 3",
];

#[test]
fn subscriptions_count_the_memory_that_they_take() {
    for text in QUERIES {
        for (clients, keys, spacing) in [(400, 1, 1), (400, 20, 0), (30, 500, 500), (60, 250, 50)] {
            let post = numbers("post", "id zone author").hashed("zone");
            let offer = table(
                "offer",
                &[
                    ("id", Type::U32),
                    ("zone", Type::U32),
                    ("seller", Type::Identity),
                ],
            );
            let mut stage = Stage::new(schema([
                numbers("mob", "id zone x y").hashed("zone"),
                post.rule("author NOT IN (SELECT who FROM banned)"),
                numbers("banned", "who").private(),
                offer.hashed("zone").rule("seller <> :viewer"),
            ]));
            let region = Region::new(ALLOCATOR);
            for client in 10..10 + clients {
                let own = (0..keys).map(|key| (client * spacing + key).to_string());
                let query = Query::new(text.replace("KEYS", &Vec::from_iter(own).join(",")));
                stage
                    .set(
                        client,
                        0,
                        Query {
                            list: Some(0),
                            ..query
                        },
                    )
                    .unwrap();
            }
            stage.forget_clients();
            let taken = region.change().bytes_allocated - region.change().bytes_deallocated;
            let counted = stage.views.subscription_bytes();
            assert!(
                (taken..5 * taken).contains(&counted),
                "{counted} for {taken}: {clients} of {text}"
            );
            (10..10 + clients).for_each(|client| _ = stage.disconnect(client));
            assert_eq!(stage.views.subscription_bytes(), 0);
        }
    }
}
