//! What committed state does: applies the log, evaluates views, and cuts a release each millisecond.

use crate::meter::{timed, weigh};
use crate::seed::stream_of;
use crate::traffic::Traffic;
use crate::{Deltas, Limits, Steps, Viewer, Views};
use emberfall::plan::Plan;
use std::ops::Range;
use worldkeep_protocol::{Query, QueryChange, QueryId, TableShape};
use worldkeep_schema::{Identity, Offset, Outcome, Principal, Reader};
use worldkeep_state::{Applied, Receipt};

#[derive(Default)]
pub struct Release {
    pub notices: Vec<Notice>,
    pub deltas: Deltas,
    bytes: Vec<u8>,
}

pub enum Notice {
    Transaction {
        offset: Offset,
        tag: Range<u32>,
        steps: Steps,
    },
    /// Follows the transaction that this viewer's call made.
    Committed {
        viewer: Viewer,
        value: Range<u32>,
    },
    /// An encoded outcome that has no offset.
    Item {
        viewer: Viewer,
        item: Range<u32>,
    },
    Watching(Steps),
}

impl Release {
    pub fn keep(&mut self, bytes: &[u8]) -> Range<u32> {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(bytes);
        start..self.bytes.len() as u32
    }

    pub fn kept(&self, range: &Range<u32>) -> &[u8] {
        &self.bytes[range.start as usize..range.end as usize]
    }

    pub fn clear(&mut self) {
        self.notices.clear();
        self.deltas.clear();
        self.bytes.clear();
    }

    fn tight_copy(&self) -> Release {
        let Deltas {
            steps,
            ops,
            topics,
            sides,
        } = &self.deltas;
        let deltas = Deltas {
            steps: steps.clone(),
            ops: ops.clone(),
            topics: topics.clone(),
            sides: sides.clone(),
        };
        Release {
            notices: Vec::new(),
            deltas,
            bytes: self.bytes.clone(),
        }
    }
}

#[derive(Default)]
pub struct Story {
    pub logins: Release,
    pub releases: Vec<Release>,
    /// Of every tenth player, which is enough to check the caches of an edge.
    pub snapshots: hashbrown::HashMap<u32, (Vec<TableShape>, Vec<u8>)>,
    pub snapshot_bytes: usize,
    pub login_seconds: f64,
    /// For applying the log and evaluating views.
    pub cores: f64,
    pub world_mib: f64,
    pub views_mib: f64,
}

/// The `index`th of `players` is slot `index / shards` of shard `index % shards`.
pub fn evaluate(traffic: &Traffic, players: &[u32], shards: usize) -> Story {
    let (mut world, mut story) = (traffic.start.clone(), Story::default());
    let mut views = Views::new(&world, Limits::default());
    let mut viewers = vec![None; stream_of(traffic.plan.workload.players).0 as usize];
    for (index, &player) in players.iter().enumerate() {
        let viewer = Viewer {
            shard: (index % shards) as u16,
            slot: (index / shards) as u32,
        };
        let (stream, change) = (stream_of(player), queries(&traffic.plan, player));
        viewers[stream.0 as usize] = Some(viewer);
        let identity = Identity(fastrand::Rng::with_seed(stream.0).u128(..).to_le_bytes());
        let principal = Principal {
            identity,
            admin: false,
        };
        let (subscribed, time) =
            timed(|| views.subscribe(&world, viewer, principal, &change, &mut story.logins.deltas));
        let subscribed = subscribed.expect("the bots' queries");
        story
            .logins
            .notices
            .push(Notice::Watching(subscribed.steps));
        story.login_seconds += time.as_secs_f64();
        story.snapshot_bytes += subscribed.ops.len();
        if player % 10 == 0 {
            story
                .snapshots
                .insert(player, (subscribed.shapes, subscribed.ops));
        }
    }
    let (mut log, mut applied, mut release) =
        (traffic.log.iter(), Applied::default(), Release::default());
    for &end in &traffic.ends {
        let ((), time) = timed(|| {
            while world.offset() < end {
                let mut reader = Reader::new(log.next().expect("the rest of the log"));
                while !reader.is_empty() {
                    world
                        .apply_next(&mut reader, &mut applied)
                        .expect("a good log");
                    let steps = views.commit(&world, &applied, &mut release.deltas);
                    assert!(views.take_evicted().is_empty());
                    announce(&applied, steps, &viewers, &mut release);
                }
            }
        });
        story.cores += time.as_secs_f64() / traffic.seconds;
        story.releases.push(Release {
            notices: release.notices.drain(..).collect(),
            ..release.tight_copy()
        });
        release.clear();
    }
    Story {
        world_mib: weigh(world),
        views_mib: weigh(views),
        ..story
    }
}

fn announce(applied: &Applied, steps: Steps, viewers: &[Option<Viewer>], release: &mut Release) {
    let caller = match &applied.receipt {
        Some(Receipt::Outcome { request, outcome }) => {
            viewers[request.stream.0 as usize].map(|viewer| (viewer, request.sequence, outcome))
        }
        _ => None,
    };
    if let Some(offset) = applied
        .offset
        .filter(|_| !steps.is_empty() || caller.is_some())
    {
        let tag = release.keep(applied.tag());
        release
            .notices
            .push(Notice::Transaction { offset, tag, steps });
    }
    let notice = match caller {
        None => return,
        Some((viewer, _, Outcome::Committed { value, .. })) => Notice::Committed {
            viewer,
            value: release.keep(value),
        },
        Some((viewer, sequence, outcome)) => {
            let mut item = Vec::new();
            worldkeep_protocol::ops::write_outcome(&mut item, sequence, outcome);
            Notice::Item {
                viewer,
                item: release.keep(&item),
            }
        }
    };
    release.notices.push(notice);
}

/// The nine queries of a bot.
fn queries(plan: &Plan, me: u32) -> QueryChange {
    let around = ["avatar", "monster", "node"].map(|table| {
        Query::new(format!(
            "SELECT t.* FROM {table} t JOIN avatar me \
             ON t.cell_x BETWEEN me.cell_x - :radius AND me.cell_x + :radius \
             AND t.cell_y BETWEEN me.cell_y - :radius AND me.cell_y + :radius WHERE me.id = :me"
        ))
        .bind("radius", plan.realm.view_radius)
        .bind("me", me)
    });
    let mine = [
        "SELECT * FROM character WHERE id = :me",
        "SELECT c.* FROM character c JOIN character me ON c.guild = me.guild WHERE me.id = :me",
        "SELECT g.* FROM guild g JOIN character me ON g.id = me.guild WHERE me.id = :me",
        "SELECT * FROM item WHERE owner = :me",
        "SELECT * FROM offer WHERE seller = :me OR buyer = :me",
    ]
    .map(|text| Query::new(text).bind("me", me));
    let markets = &plan.players[me as usize].markets;
    let names: Vec<_> = (0..markets.len())
        .map(|index| format!(":m{index}"))
        .collect();
    let market = Query::new(format!(
        "SELECT * FROM market WHERE id IN ({})",
        names.join(", ")
    ));
    let market =
        (names.iter().zip(markets)).fold(market, |query, (name, id)| query.bind(&name[1..], *id));
    let all = around.into_iter().chain(mine).chain([market]);
    QueryChange {
        drop: Vec::new(),
        set: (0..).map(QueryId).zip(all).collect(),
    }
}
