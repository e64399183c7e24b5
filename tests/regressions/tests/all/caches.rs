//! Reports of wrong caches.

use std::collections::BTreeMap;

use bank_first::{Pack, Pay};
use worldkeep_admin::LocalOptions;
use worldkeep_client::Event;
use worldkeep_testkit::{TestPlayer, TestWorld};

use crate::world::{GOLD, bank, connect, gold};
use camp::{Pitch, Share, Strike, Tent};

mod camp {
    use worldkeep_module::prelude::*;

    #[table(rule = "owner = :viewer OR field IN (SELECT field FROM pass WHERE holder = :viewer)")]
    pub struct Tent {
        #[key]
        pub id: u32,
        #[index]
        pub owner: Identity,
        #[index]
        pub field: u8,
    }

    #[table]
    pub struct Pass {
        #[key]
        pub holder: Identity,
        pub field: u8,
    }

    /// Moves several tents in one transaction.
    #[call]
    pub fn pitch(cx: &Context, tents: Vec<(u32, u8)>) {
        for (id, field) in tents {
            let owner = cx.caller();
            cx.upsert(&Tent { id, owner, field });
        }
    }

    #[call]
    pub fn strike(cx: &Context, id: u32) {
        cx.delete::<Tent>(&id);
    }

    #[call]
    pub fn share(cx: &Context, holder: Identity, field: u8) {
        cx.upsert(&Pass { holder, field });
    }

    module! { tables: [Tent, Pass], calls: [Pitch, Strike, Share] }
}

const NEIGHBOURS: &str =
    "SELECT t.* FROM tent t JOIN tent me ON t.field = me.field WHERE me.id = 1";

fn pitch(player: TestPlayer<'_>, tents: &[(u32, u8)]) {
    let tents = tents.into();
    player.call(Pitch { tents }).unwrap();
}

fn share(player: TestPlayer<'_>, field: u8) {
    let holder = player.identity();
    player.call(Share { holder, field }).unwrap();
}

fn seen(player: TestPlayer<'_>) -> Vec<(u32, u8)> {
    let tents = player.rows::<Tent>().into_iter();
    tents.map(|tent| (tent.id, tent.field)).collect()
}

#[test]
fn a_self_join_equals_its_re_evaluation_when_either_side_or_both_change() {
    let world = TestWorld::new(&camp::MODULE);
    let ann = world.connect("ann");
    ann.subscribe(NEIGHBOURS);
    // Every move of three tents among three fields, from every start, as one transaction.
    let layout = |code: u8| [(1, code % 3), (2, code / 3 % 3), (3, code / 9)];
    for code in (0..27).flat_map(|from| (0..27).flat_map(move |to| [from, to])) {
        let mut tents = layout(code).to_vec();
        pitch(ann, &tents);
        tents.retain(|&(_, field)| field == code % 3);
        assert_eq!(seen(ann), tents);
    }
    ann.call(Strike { id: 1 }).unwrap();
    assert_eq!(seen(ann), []);
}

#[test]
fn two_permissions_on_one_table_both_keep_its_updates_coming() {
    let world = TestWorld::new(&camp::MODULE);
    let (ann, bo) = (world.connect("ann"), world.connect("bo"));
    ann.subscribe("SELECT * FROM tent");
    pitch(ann, &[(1, 5)]);
    pitch(bo, &[(2, 5), (3, 6)]);
    assert_eq!(seen(ann), [(1, 5)]);
    share(ann, 5);
    assert_eq!(seen(ann), [(1, 5), (2, 5)]);
    pitch(bo, &[(2, 6), (3, 5)]);
    assert_eq!(seen(ann), [(1, 5), (3, 5)]);
    // Tent 1 was visible for both reasons, and loses one.
    share(ann, 6);
    assert_eq!(seen(ann), [(1, 5), (2, 6)]);
    pitch(ann, &[(1, 7)]);
    assert_eq!(seen(ann), [(1, 7), (2, 6)]);
}

#[test]
fn subscriptions_belong_to_sessions_and_outlive_the_identitys_other_ones() {
    let world = TestWorld::new(&camp::MODULE);
    let [first, second, last] = ["ann"; 3].map(|name| world.connect(name));
    for session in [first, second, last] {
        session.subscribe(NEIGHBOURS);
    }
    pitch(first, &[(1, 0), (2, 0)]);
    first.disconnect();
    pitch(second, &[(3, 0)]);
    assert_eq!(seen(last), [(1, 0), (2, 0), (3, 0)]);
    second.drop_connection();
    world.advance(std::time::Duration::from_secs(120));
    pitch(last, &[(1, 4), (2, 4)]);
    assert_eq!(seen(last), [(1, 4), (2, 4)]);
}

#[test]
fn a_snapshot_depends_only_on_query_permissions_and_offset() {
    let world = TestWorld::new(&camp::MODULE);
    let ann = world.connect("ann");
    let mut watchers = Vec::new();
    for step in 0..30 {
        let joiner = world.connect(&format!("joiner {step}"));
        share(joiner, 0);
        joiner.subscribe("SELECT * FROM tent");
        watchers.push(joiner);
        let check = || {
            let tents = world.rows::<Tent>().into_iter();
            let expected: Vec<_> = tents.filter(|tent| tent.field == 0).collect();
            for watcher in &watchers {
                assert_eq!(watcher.rows::<Tent>(), expected, "at step {step}");
            }
        };
        check();
        pitch(ann, &[(step % 7, (step % 2) as u8), (step + 10, 0)]);
        ann.call(Strike { id: step / 2 }).unwrap();
        check();
    }
}

#[test]
fn an_offset_is_announced_only_after_its_changes_to_every_query() {
    let cluster = bank(LocalOptions::for_tests());
    let (mut payer, mut watcher) = (connect(&cluster, 0, "ann"), connect(&cluster, 1, "bo"));
    watcher
        .subscribe("SELECT * FROM account WHERE id = 0")
        .unwrap();
    watcher
        .subscribe("SELECT * FROM account WHERE id = 1")
        .unwrap();
    let mut paid_by = BTreeMap::from([(watcher.client().offset(), 0)]);
    let (from, to, amount) = (0, 1, 1);
    let (mut announced, mut bare) = (Vec::new(), 0);
    for paid in 1..=60 {
        payer.call(&Pay { from, to, amount }).unwrap();
        paid_by.insert(payer.client().offset(), paid);
        // The watcher learns of this one only as an offset.
        let (id, fill, length) = (0, paid as u8, 1);
        payer.call(&Pack { id, fill, length }).unwrap();
        while paid % 20 == 0 && watcher.client().offset() < payer.client().offset() {
            let polled = watcher.poll(crate::world::PATIENCE, |client, event| {
                bare += usize::from(matches!(event, Event::Progress(_)));
                announced.push((client.offset(), gold(client, 0), gold(client, 1)));
            });
            polled.unwrap();
        }
    }
    assert!(announced.len() >= 60 && bare >= 3);
    for (offset, payer, payee) in announced {
        let (_, paid) = paid_by.range(..=offset).next_back().unwrap();
        assert_eq!((payer, payee), (Some(GOLD - paid), Some(GOLD + paid)));
    }
}
