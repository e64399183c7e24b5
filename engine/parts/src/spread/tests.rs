//! The directory against a model of its nodes, in which each report and each move is a period late.

use super::*;
use worldkeep_cluster::EdgeId;

#[derive(Clone, Default)]
struct Node {
    report: Report,
    is_unlisted: bool,
    /// How many players fill one of its threads.
    players_per_thread: f32,
}

struct Model {
    /// The first is the primary.
    nodes: Vec<Node>,
    directory: Directory,
    now: Moment,
    last_reports: Vec<Report>,
    /// Set behind a balancer that takes the nodes in turn.
    turn: Option<usize>,
    asks: u32,
    moves: u32,
    moves_in_a_period_max: u32,
}

fn peer(at: usize) -> Peer {
    EdgeId(at as u64).into()
}

impl Model {
    fn new(players: &[u32]) -> Self {
        let node = |(at, &players): (usize, _)| Node {
            report: Report {
                names: vec![at.to_string()],
                is_open: true,
                threads: 2,
                players,
                round_trips: vec![(VoterId(1), Duration::from_millis(1))],
                ..Report::default()
            },
            is_unlisted: false,
            players_per_thread: 5000.0,
        };
        let mut directory = Directory::new(16);
        directory.lead(Moment(0), peer(0));
        Model {
            nodes: players.iter().enumerate().map(node).collect(),
            directory,
            now: Moment(0),
            last_reports: Vec::new(),
            turn: None,
            asks: 0,
            moves: 0,
            moves_in_a_period_max: 0,
        }
    }

    /// Returns each node's players.
    fn run(&mut self, periods: u32) -> Vec<u32> {
        (0..periods).for_each(|period| self.run_period(period));
        self.nodes.iter().map(|it| it.report.players).collect()
    }

    fn run_period(&mut self, period: u32) {
        self.now = self.now + PERIOD;
        for (
            at,
            Node {
                report,
                players_per_thread,
                ..
            },
        ) in self.nodes.iter_mut().enumerate()
        {
            let noise = 1.0 + 0.15 * (period as f32 * 1.7 + at as f32).sin();
            let room = report.threads as f32 * *players_per_thread;
            report.fullness = (noise * report.players as f32 / room).min(1.0);
        }
        let reports = self.nodes.iter().map(|it| it.report.clone()).collect();
        for (at, report) in (0..).zip(std::mem::replace(&mut self.last_reports, reports)) {
            self.directory.note(self.now, peer(at), report);
        }
        let (advice, moves) = (self.directory.advise_for_period(self.now), self.moves);
        for (from, (_, own)) in advice.iter().enumerate() {
            let roomy = Vec::from_iter(own.destinations.iter().filter(|it| it.room > 0));
            let excess = self.nodes[from].report.players.saturating_sub(own.share);
            for _ in 0..own.send.min(excess) {
                self.asks += 1;
                self.turn = self.turn.map(|turn| (turn + 1) % self.nodes.len());
                let named = roomy[self.asks as usize % roomy.len()].names[0].parse();
                let to = self.turn.unwrap_or(named.unwrap());
                let Node {
                    report,
                    is_unlisted,
                    ..
                } = &mut self.nodes[to];
                if !*is_unlisted && report.players < advice[to].1.share {
                    (report.players, report.arrivals) = (report.players + 1, report.arrivals + 1);
                    self.nodes[from].report.players -= 1;
                    self.moves += 1;
                }
            }
        }
        self.moves_in_a_period_max = self.moves_in_a_period_max.max(self.moves - moves);
    }

    #[track_caller]
    fn assert_at_rest(&mut self) {
        let asks = self.asks;
        let players = self.run(300);
        assert_eq!(self.asks, asks, "{players:?}");
    }
}

#[test]
fn players_leave_the_primary_and_each_moves_once() {
    let mut model = Model::new(&[3000, 0, 0, 0]);
    model.nodes[3].report.threads = 4;
    assert_eq!(model.run(45), [0, 750, 750, 1500]);
    assert_eq!((model.moves, model.moves_in_a_period_max), (3000, 100));
    model.assert_at_rest();
}

#[test]
fn a_handful_of_players_and_a_balanced_peak_are_left_alone() {
    Model::new(&[16, 0, 0]).assert_at_rest();
    Model::new(&[6200, 5900, 6000]).assert_at_rest();
    Model::new(&[12_000, 11_500, 12_500]).assert_at_rest();
    Model::new(&[0, 5000, 5200, 4900]).assert_at_rest();
}

#[test]
fn the_primary_takes_players_only_as_far_as_the_others_lack_room() {
    let mut model = Model::new(&[0, 9000, 9000]);
    let players = model.run(200);
    assert!((3000..=6000).contains(&players[0]), "{players:?}");
    model.assert_at_rest();
}

#[test]
fn an_added_edge_fills_even_behind_a_balancer() {
    for (turn, periods) in [(None, 30), (Some(0), 600)] {
        let mut players = [2000; 22];
        (players[0], players[21]) = (0, 0);
        let mut model = Model::new(&players);
        model.turn = turn;
        let players = model.run(periods);
        assert!(
            players[21] > 1800 && players[21] == model.moves,
            "{players:?}"
        );
        assert!(model.moves_in_a_period_max <= 100);
        model.assert_at_rest();
    }
}

#[test]
fn nodes_that_players_cannot_reach_cost_few_attempts_and_keep_no_edge_empty() {
    let mut model = Model::new(&[0, 0, 0, 3000, 3000, 0]);
    model.nodes[..3]
        .iter_mut()
        .for_each(|it| it.is_unlisted = true);
    let players = model.run(60);
    assert!(players[5] > 1900, "{players:?}");
    let (asks, moves) = (model.asks, model.moves);
    model.run(600);
    assert!(model.asks - asks < 2 * 600 && model.moves - moves < 100);
}

#[test]
fn players_stay_in_their_region() {
    let mut model = Model::new(&[0, 100, 100, 3000, 0]);
    for far in &mut model.nodes[3..] {
        far.report.round_trips[0].1 = Duration::from_millis(80);
    }
    let players = model.run(60);
    assert!(
        players[..3] == [0, 100, 100] && players[4] > 1450,
        "{players:?}"
    );
    model.assert_at_rest();
}

#[test]
fn a_slow_node_gets_fewer() {
    let mut model = Model::new(&[0, 2000, 2000, 2000, 2000]);
    model.nodes[4].players_per_thread = 750.0;
    let players = model.run(200);
    assert!((800..1400).contains(&players[4]), "{players:?}");
    model.assert_at_rest();
}

#[test]
fn nobody_moves_while_a_crowd_logs_in() {
    let mut model = Model::new(&[500, 0, 0]);
    for _ in 0..15 {
        model.nodes[0].report.players += 200;
        model.run(1);
    }
    assert_eq!(model.asks, 0);
}

#[test]
fn a_drain_makes_room_at_once_and_the_last_node_hears_that_there_is_none() {
    let mut model = Model::new(&[0, 300, 300]);
    model.run(5);
    let mut drain = |at: usize| {
        let report = Report {
            is_open: false,
            players: 300,
            ..model.last_reports[at].clone()
        };
        assert!(model.directory.note(model.now, peer(at), report));
        let all = model.directory.advise_for_drain(model.now);
        let shares = Vec::from_iter(all.iter().map(|(_, it)| it.share));
        (shares, all[at].1.destinations.len())
    };
    assert_eq!(drain(1), (vec![0, 0, 600], 2));
    assert_eq!(drain(2), (vec![600, 0, 0], 1));
    assert_eq!(drain(0), (vec![0, 0, 0], 0));
}
