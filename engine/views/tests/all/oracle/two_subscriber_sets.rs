//! Two worlds that differ only in what other players watch must look the same to a player. Where
//! they look may follow a row that is hidden from it.

use super::sqlite::Sqlite;
use super::two_worlds::PLAYER;
use super::{Tally, generate, seeds, write};
use crate::stage::Stage;
use fastrand::Rng;
use std::fmt::Debug;
use std::time::Duration;
use worldkeep_protocol::{Query, QueryId};
use worldkeep_views::Limits;

const OTHERS: [u32; 3] = [2, 3, 4];

/// Makes a request in both worlds, and requires the same result.
fn request<T: Debug + PartialEq>(
    stages: &mut [Stage; 2],
    context: &str,
    request: impl Fn(&mut Stage) -> T,
) -> T {
    let [left, right] = stages.each_mut().map(request);
    assert_eq!(left, right, "{context}");
    left
}

fn leave(stage: &mut Stage, client: u32) {
    if stage.caches.contains_key(&client) {
        stage.disconnect(client);
    }
}

fn play(seed: u64, tally: &mut Tally) {
    let mut rng = Rng::with_seed(seed);
    let schema = generate::schema(&mut rng);
    let mut limits = Limits::default();
    if rng.bool() {
        limits.brief_work = rng.usize(100..2000);
        limits.topics_max = rng.usize(1..10);
        limits.player_rows_max = rng.usize(2..20);
    }
    let mut stages = [(); 2].map(|()| Stage::limited(schema.clone(), limits));
    let mut sqlites = [(); 2].map(|()| Sqlite::new(&schema));
    let queries = [(); 4].map(|()| generate::select(&mut rng, &schema, |_| None).query());
    for stage in &mut stages {
        // Only the first to send a text pays for its plan.
        (queries.iter()).for_each(|query| drop(stage.ask(PLAYER, query.clone())));
    }
    let mut standing = None::<Query>;
    for turn in 0..60 {
        let (writes, count) = (rng.u64(..), if turn == 0 { 40 } else { rng.usize(1..4) });
        let [left, right] = [0, 1].map(|side| {
            let (stage, mut rng) = (&mut stages[side], Rng::with_seed(writes));
            stage.pass(Duration::from_millis(3));
            stage.commit(|to| {
                (0..count).for_each(|_| write(&mut rng, &schema, to, &mut sqlites[side]))
            });
            stage.catch_up();
            let evicted = std::mem::take(&mut stage.evicted);
            (evicted.iter()).for_each(|(client, _)| drop(stage.disconnect(*client)));
            stage.caches.get(&PLAYER).map(|cache| cache.told.clone())
        });
        let context = format!("seed {seed}, turn {turn}: {standing:?}\n{schema:?}");
        assert_eq!(left, right, "a commit, {context}");
        *tally.entry("operations").or_default() += left.map_or(0, |told| told.len());
        let query = rng.choice(&queries).unwrap();
        let context = format!("{query:?}, {context}");
        match rng.u8(..8) {
            // It asks in both, since draws depend on the work so far, but stays in only one.
            0..3 => {
                let other = rng.choice(OTHERS).unwrap();
                leave(&mut stages[0], other);
                (stages.iter_mut()).for_each(|stage| drop(stage.set(other, 0, query.clone())));
                leave(&mut stages[1], other);
            }
            3 | 4 => {
                let set = request(&mut stages, &context, |it| it.set(PLAYER, 0, query.clone()));
                *tally
                    .entry(if set.is_ok() { "answered" } else { "refused" })
                    .or_default() += 1;
                standing = set.is_ok().then(|| query.clone()).or(standing);
            }
            5 if stages[0].caches.contains_key(&PLAYER) => {
                let set = [(QueryId(0), standing.clone().unwrap())];
                request(&mut stages, &context, |stage| {
                    let cache = stage.disconnect(PLAYER);
                    let resumed = stage.resume(PLAYER, &set, stage.world.offset());
                    stage
                        .caches
                        .extend(resumed.is_ok().then_some((PLAYER, cache)));
                    resumed.map(drop)
                })
                .ok();
            }
            _ => {}
        }
    }
}

#[test]
fn what_others_watch_changes_no_row_or_refusal() {
    let mut tally = Tally::new();
    seeds(400).for_each(|seed| play(seed, &mut tally));
    println!("{tally:#?}");
    for what in ["operations", "answered", "refused"] {
        assert!(tally[what] > seeds(400).count() / 2, "too few {what}");
    }
}

#[test]
fn a_resumed_clients_rows_count_whether_or_not_others_have_read_them() {
    for seed in [1141, 1703, 3062, 3301, 4100, 5541, 5711] {
        play(seed, &mut Tally::new());
    }
}
