//! Edges that hold all state against thin ones. Player `p` is on edge `p % edges`; edge 0 is run.

use crate::Viewer;
use crate::cache::{Cache, Rows};
use crate::link::{self, Splitter};
use crate::meter::{median, peak, timed, weigh};
use crate::shard::{EdgeShard, items_of};
use crate::story::{Release, Story, evaluate};
use crate::traffic::Traffic;
use worldkeep_protocol::TableShape;
use worldkeep_protocol::ops::{self, Item};
use worldkeep_schema::{Offset, Reader, RowLayout};

const RUNS: usize = 3;
/// Caches are rebuilt for this many of an edge's clients. Byte counts are compared for all.
const CHECKED: usize = 200;

/// What went over the link to edge 0.
struct Messages {
    logins: Vec<u8>,
    releases: Vec<Vec<u8>>,
}

pub fn compare(traffic: &Traffic) {
    let everyone: Vec<u32> = (0..traffic.plan.workload.players).collect();
    let on_first = |edges: usize| -> Vec<u32> { everyone.iter().copied().step_by(edges).collect() };
    let at_random = |players: &[u32], edges: u32| -> Vec<u32> {
        players.iter().map(|player| player % edges).collect()
    };
    describe("no clients", &evaluate(traffic, &[], 1));
    let upstream = evaluate(traffic, &everyone, 1);
    describe("one upstream for all", &upstream);
    for edges in [10, 30, 100] {
        let players = on_first(edges);
        let full = evaluate(traffic, &players, 1);
        describe(&format!("{edges} edges, a full one"), &full);
        let messages = split(
            traffic,
            &upstream,
            &at_random(&everyone, edges as u32),
            edges,
            "at random",
        );
        let run_full = |mut send: &mut dyn FnMut(u32, &[u8])| {
            let mut shard = EdgeShard::new(players.len(), &full.logins);
            let run = || {
                full.releases
                    .iter()
                    .for_each(|release| shard.step(release, &mut send))
            };
            let ((), time) = timed(run);
            shard.finish(&mut send);
            time.as_secs_f64()
        };
        let run_thin = |send: &mut dyn FnMut(u32, &[u8])| thin_edge(players.len(), &messages, send);
        let mut seen = Vec::new();
        for (name, run, story) in [
            ("full", &run_full as &Run, &full),
            ("thin", &run_thin, &upstream),
        ] {
            let (seconds, mib) = peak(|| median((0..RUNS).map(|_| run(&mut |_, _| {})).collect()));
            println!(
                "  {name} edge, delivery: {:.4} cores, {mib:.1} MiB",
                seconds / traffic.seconds
            );
            seen.push(observe(run, story, &players));
        }
        assert!(seen[0] == seen[1], "a client saw something else");
        let bytes = seen[0].0.iter().sum::<usize>() as f64;
        println!(
            "  same caches; {:.2} MB/s of items to its clients",
            bytes / traffic.seconds / 1e6
        );
        split(
            traffic,
            &upstream,
            &by_region(traffic, edges),
            edges,
            "by region",
        );
        if edges == 10 {
            let places: Vec<u32> = players.iter().map(|player| player % 100 / 10).collect();
            split(
                traffic,
                &full,
                &places,
                10,
                "as one of 10 upstreams for 100 edges",
            );
        }
    }
}

type Run<'a> = dyn Fn(&mut dyn FnMut(u32, &[u8])) -> f64 + 'a;

fn describe(name: &str, story: &Story) {
    println!(
        "{name}: apply and views {:.3} cores, world {:.0} MiB, views {:.0} MiB; logins {:.2} s, {:.1} MB",
        story.cores,
        story.world_mib,
        story.views_mib,
        story.login_seconds,
        story.snapshot_bytes as f64 / 1e6,
    );
}

/// Equal shares of the players, in strips of the map by where they start.
fn by_region(traffic: &Traffic, edges: usize) -> Vec<u32> {
    let players = &traffic.plan.players;
    let (mut order, mut places) = (Vec::from_iter(0..players.len()), vec![0; players.len()]);
    order.sort_by_key(|&player| {
        (
            players[player].start.cell_x / 10,
            players[player].start.cell_y,
            players[player].start.cell_x,
        )
    });
    for (rank, player) in order.into_iter().enumerate() {
        places[player] = (rank * edges / players.len()) as u32;
    }
    places
}

fn split(traffic: &Traffic, story: &Story, edge_of: &[u32], edges: usize, name: &str) -> Messages {
    let mut counts = vec![0; edges];
    let place = |&edge: &u32| {
        counts[edge as usize] += 1;
        Viewer {
            shard: edge as u16,
            slot: counts[edge as usize] - 1,
        }
    };
    let mut splitter = Splitter::new(edge_of.iter().map(place).collect(), edges);
    splitter.split(&story.logins);
    let mut messages = Messages {
        logins: splitter.links[0].bytes.clone(),
        releases: Vec::new(),
    };
    splitter
        .links
        .iter_mut()
        .for_each(|link| link.bytes = Vec::new());
    let (mut seconds, mut bytes) = (0.0, vec![0; edges]);
    for release in &story.releases {
        seconds += timed(|| splitter.split(release)).1.as_secs_f64();
        bytes
            .iter_mut()
            .zip(&splitter.links)
            .for_each(|(sum, link)| *sum += link.bytes.len());
        messages.releases.push(splitter.links[0].bytes.clone());
    }
    let rate = |bytes: usize| bytes as f64 / traffic.seconds / 1e6;
    println!(
        "  split {name}: {:.3} cores, {:.0} MiB; {:.1} MB/s in all, {:.2} a link, {:.2} at most",
        seconds / traffic.seconds,
        weigh(splitter),
        rate(bytes.iter().sum()),
        rate(bytes.iter().sum::<usize>() / edges),
        rate(*bytes.iter().max().expect("an edge")),
    );
    messages
}

fn thin_edge(clients: usize, messages: &Messages, mut send: &mut dyn FnMut(u32, &[u8])) -> f64 {
    let (mut release, mut announced) = (Release::default(), Offset(0));
    link::read(&messages.logins, &mut announced, &mut release).expect("a good message");
    let mut shard = EdgeShard::new(clients, &std::mem::take(&mut release));
    let ((), time) = timed(|| {
        for message in &messages.releases {
            link::read(message, &mut announced, &mut release).expect("a good message");
            shard.step(&release, &mut send);
        }
    });
    shard.finish(&mut send);
    time.as_secs_f64()
}

/// The order of rows within a transaction depends on topic numbers, so bytes may differ. Returns
/// each client's count of bytes, and for some the offsets that they saw and their last cache.
fn observe(run: &Run, story: &Story, players: &[u32]) -> (Vec<usize>, Vec<(Vec<u64>, Rows)>) {
    let (mut sizes, mut streams) = (
        vec![0; players.len()],
        vec![Vec::new(); CHECKED.min(players.len())],
    );
    run(&mut |slot, frame| {
        sizes[slot as usize] += items_of(frame).len();
        if let Some(stream) = streams.get_mut(slot as usize) {
            stream.extend_from_slice(items_of(frame));
        }
    });
    let caches = streams.iter().zip(players).map(|(stream, player)| {
        let (shapes, snapshot) = &story.snapshots[player];
        replay(shapes, snapshot, stream)
    });
    (sizes, caches.collect())
}

fn replay(shapes: &[TableShape], snapshot: &[u8], stream: &[u8]) -> (Vec<u64>, Rows) {
    let (mut cache, mut advances, mut reader) = (Cache::default(), Vec::new(), Reader::new(stream));
    cache.reshape(shapes.to_vec());
    cache.apply(snapshot);
    while !reader.is_empty() {
        match ops::read_item(&mut reader.clone()).expect("an item") {
            Item::Insert(_) | Item::Update(_) | Item::Delete(_) | Item::Event(_) => {
                drop(cache.apply_one(&mut reader))
            }
            item => {
                ops::read_item(&mut reader).expect("an item");
                advances.extend(if let Item::Transaction { advance, .. } = item {
                    Some(advance)
                } else {
                    None
                });
            }
        }
    }
    (advances, cache.rows())
}
