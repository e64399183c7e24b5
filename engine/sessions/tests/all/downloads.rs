//! Long snapshots and answers wait for room, and keep it while they make progress.

use crate::rig::{NOTES, Peer, Rig, hello};
use crate::stalls::calling;
use worldkeep_budget::Share;
use worldkeep_protocol::{
    Action, ClientMessage, CloseReason, Query, QueryChange, QueryId, ServerMessage,
};
use worldkeep_sessions::Config;

const NOTE_BYTES: usize = 50_000;
const SHARE_BYTES: usize = 8 << 20;

struct Scene {
    rig: Rig,
    share: Share,
    author: Peer,
    /// Each with the parts that it takes in a step.
    readers: Vec<(Peer, usize)>,
    peak_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Way {
    Login,
    Change,
    Answer,
}

impl Scene {
    fn new() -> Self {
        Scene::with_share(Share::new(SHARE_BYTES))
    }

    /// Its table has 12 MB. The group's own bound is 1 MiB.
    fn with_share(share: Share) -> Self {
        let mut rig = Rig::new(Config {
            downloads: share.clone(),
            memory_bytes: 2 << 20,
            ..Config::default()
        });
        let author = rig.join(hello(0, &[]));
        for id in 0..240u32 {
            // Equal bytes would be held once.
            let words = NOTE_BYTES as u32 / 4;
            let text = (id * words..(id + 1) * words).flat_map(u32::to_le_bytes);
            rig.request(author, rig.writing(id, text.collect()));
            rig.write(author, 0xffff, 1);
        }
        Scene {
            rig,
            share,
            author,
            readers: Vec::new(),
            peak_bytes: 0,
        }
    }

    fn ask(&mut self, way: Way, player: u32, notes: u32, pace: usize) -> Peer {
        let first = self.readers.len() as u32;
        let text = format!("{NOTES} WHERE id >= {first} AND id < {}", first + notes);
        let (rig, query) = (&mut self.rig, Query::new(&text));
        let (reader, message) = match way {
            Way::Login => (rig.connect(), ClientMessage::Hello(hello(player, &[&text]))),
            Way::Change => {
                let (drop, set) = (Vec::new(), vec![(QueryId(0), query)]);
                let change = ClientMessage::Change(QueryChange { drop, set });
                (rig.join(hello(player, &[])), change)
            }
            Way::Answer => {
                let question = ClientMessage::Query { ticket: 0, query };
                (rig.join(hello(player, &[])), question)
            }
        };
        rig.wire(reader).stalled = true;
        rig.send(reader, &message);
        self.readers.push((reader, pace));
        reader
    }

    /// In each, 650 ms pass, as between two wake-ups of a socket at 400 kbit/s. A call must not wait meanwhile.
    fn steps(&mut self, count: usize) {
        let rig = &mut self.rig;
        for _ in 0..count {
            let outcomes = rig.heard(self.author).outcomes.len();
            rig.write(self.author, 0xffff, 8);
            rig.run_ms(5);
            assert_eq!(rig.heard(self.author).outcomes.len(), outcomes + 1);
            rig.run_ms(645);
            self.peak_bytes = self.peak_bytes.max(self.share.held_bytes());
            for &(reader, pace) in &self.readers {
                if !rig.wire(reader).closed && !rig.wire(reader).frames.is_empty() {
                    rig.send_part_of_a_message(reader);
                }
                for _ in 0..if rig.wire(reader).closed { 0 } else { pace } {
                    rig.unstall(reader);
                    rig.wire(reader).stalled = true;
                    rig.turn();
                }
            }
        }
    }

    fn has_notes(&mut self, reader: Peer, notes: usize) -> bool {
        let bytes: usize = self
            .rig
            .wire(reader)
            .frames
            .iter()
            .map(|it| it.1.len())
            .sum();
        let is_rows = |it: &_| matches!(it, ServerMessage::Block(..) | ServerMessage::Rows { .. });
        (notes * NOTE_BYTES..(notes + 1) * NOTE_BYTES).contains(&bytes)
            && self.rig.heard(reader).messages.iter().any(is_rows)
    }

    fn closed(&mut self) -> usize {
        let readers = self.readers.iter();
        readers.filter(|it| self.rig.wire(it.0).closed).count()
    }
}

#[test]
fn a_crowd_of_slow_downloads_takes_turns_and_none_is_closed() {
    // The shorter ones are brief enough to be read at once.
    for (way, notes) in [
        (Way::Login, 18),
        (Way::Change, 18),
        (Way::Answer, 18),
        (Way::Login, 40),
    ] {
        let mut scene = Scene::new();
        let readers = Vec::from_iter((1..=40).map(|player| scene.ask(way, player, notes, 16)));
        scene.steps(4 * notes as usize);
        assert_eq!(scene.closed(), 0, "{way:?}");
        assert!(
            readers
                .iter()
                .all(|&it| scene.has_notes(it, notes as usize))
        );
        let peak_max = SHARE_BYTES + 2 * notes as usize * NOTE_BYTES;
        assert!((SHARE_BYTES / 2..peak_max).contains(&scene.peak_bytes));
        assert_eq!(scene.share.held_bytes(), 0);
    }
}

/// 100 players at 400 kbit/s ask for 900 KB each, which is eleven times the share. Returns the longest wait
/// of several fast players who come after them.
pub fn steps_of_wait_behind_a_slow_crowd(way: Way, notes: u32) -> usize {
    let mut scene = Scene::new();
    (1..=100).for_each(|player| _ = scene.ask(way, player, 18, 4));
    let waits = (101..105).map(|player| {
        scene.steps(3);
        let fast = scene.ask(way, player, notes, 200);
        let is_served = |_: &usize| {
            scene.steps(1);
            scene.has_notes(fast, notes as usize)
        };
        (1..20).find(is_served).unwrap_or(20)
    });
    let longest = waits.max().unwrap();
    assert_eq!(scene.closed(), 0);
    assert!(scene.peak_bytes < SHARE_BYTES + 2 * 18 * NOTE_BYTES);
    longest
}

#[test]
fn a_shorter_download_does_not_wait_for_a_crowd_of_slow_ones() {
    for way in [Way::Login, Way::Change, Way::Answer] {
        let steps = steps_of_wait_behind_a_slow_crowd(way, 6);
        assert!(steps <= 6, "{way:?}: {steps}");
    }
}

#[test]
fn long_downloads_do_not_starve_while_shorter_ones_keep_coming() {
    let mut scene = Scene::new();
    (1..=10).for_each(|player| _ = scene.ask(Way::Login, player, 18, 4));
    scene.steps(1);
    let long = [11, 12, 13].map(|player| scene.ask(Way::Login, player, 40, 300));
    let mut short = Vec::new();
    for player in 14..214 {
        short.push(scene.ask(Way::Login, player, 6, 4));
        scene.steps(usize::from(player % 10 == 0));
    }
    assert!(long.iter().all(|&it| scene.has_notes(it, 40)));
    let served = short.iter().filter(|&&it| scene.has_notes(it, 6)).count();
    assert!((1..100).contains(&served), "{served}");
    assert_eq!(scene.closed(), 0);
}

#[test]
fn downloads_in_different_groups_take_turns_at_one_share() {
    let share = Share::new(SHARE_BYTES);
    let mut scenes = [(); 2].map(|()| Scene::with_share(share.clone()));
    let [first, second] = (scenes.each_mut()).map(|it| {
        let reader = it.ask(Way::Login, 1, 230, 1);
        it.steps(1);
        reader
    });
    (0..20).for_each(|_| scenes.iter_mut().for_each(|it| it.steps(1)));
    assert!((SHARE_BYTES..231 * NOTE_BYTES).contains(&share.held_bytes()));
    for (scene, reader) in scenes.iter_mut().zip([first, second]) {
        scene.readers[0].1 = 500;
        scene.steps(4);
        assert!(scene.has_notes(reader, 230) && scene.closed() == 0);
    }
    assert_eq!(share.held_bytes(), 0);
}

#[test]
fn short_reads_pass_the_line_and_one_download_may_be_longer_than_the_share() {
    let mut scene = Scene::new();
    let [first, second] = [1, 2].map(|player| scene.ask(Way::Login, player, 230, 1));
    scene.steps(20);
    assert!(
        scene
            .rig
            .wire(second)
            .frames
            .iter()
            .all(|it| it.1.len() < 100)
    );
    for way in [Way::Login, Way::Change, Way::Answer] {
        let newcomer = scene.ask(way, 3, 1, 10);
        scene.steps(1);
        assert!(scene.has_notes(newcomer, 1), "{way:?}");
    }
    (scene.readers.iter_mut()).for_each(|it| it.1 = 500);
    scene.steps(8);
    assert!(scene.has_notes(first, 230) && scene.has_notes(second, 230));
}

#[test]
fn what_fits_beside_one_long_slow_download_does_not_wait_for_it() {
    let mut scene = Scene::new();
    for player in [1, 2] {
        scene.ask(Way::Login, player, 230, 1);
    }
    scene.steps(2);
    for (way, player) in [(Way::Login, 3), (Way::Change, 4), (Way::Answer, 0)] {
        let newcomer = scene.ask(way, player, 30, 300);
        scene.steps(1);
        assert!(scene.has_notes(newcomer, 30), "{way:?}");
    }
    assert!(scene.peak_bytes < SHARE_BYTES + 230 * NOTE_BYTES);
    assert_eq!(scene.closed(), 0);
}

#[test]
fn a_download_that_makes_no_progress_gives_way() {
    let mut scene = Scene::new();
    let [stalled, next] = [(1, 0), (2, 500)].map(|it| scene.ask(Way::Login, it.0, 230, it.1));
    scene.steps(12);
    assert_eq!(scene.closed(), 0);
    scene.steps(8);
    let heard = scene.rig.heard(stalled);
    assert_eq!(heard.close_reason(), Some(&CloseReason::Lagging));
    assert!(scene.has_notes(next, 230));
}

#[test]
fn one_players_slow_downloads_keep_nobody_else_waiting() {
    let mut scene = Scene::new();
    (0..50).for_each(|_| _ = scene.ask(Way::Answer, 1, 18, 1));
    scene.steps(2);
    let other = scene.ask(Way::Login, 2, 18, 200);
    scene.steps(1);
    assert!(scene.has_notes(other, 18));
    assert_eq!(scene.closed(), 0);
}

#[test]
fn those_who_leave_the_line_free_their_places() {
    let mut scene = Scene::new();
    let ways = [Way::Login, Way::Change, Way::Answer].into_iter().cycle();
    (1..20)
        .zip(ways)
        .for_each(|(player, way)| _ = scene.ask(way, player, 100, 0));
    scene.steps(1);
    for (reader, _) in std::mem::take(&mut scene.readers) {
        scene.rig.hang_up(reader);
    }
    let last = scene.ask(Way::Login, 1, 100, 1000);
    scene.steps(1);
    assert!(scene.has_notes(last, 100));
}

#[test]
fn readers_of_a_large_tick_borrow_at_most_half_of_the_share() {
    // Each of the two holds 3 MB.
    for (share_bytes, loans) in [(16 << 20, 2), (8 << 20, 1)] {
        let share = Share::new(share_bytes);
        let mut rig = Rig::new(Config {
            downloads: share.clone(),
            memory_bytes: 2 << 20,
            ..Config::default()
        });
        let author = rig.join(hello(0, &[]));
        let readers = [1, 2].map(|player| rig.join(hello(player, &[NOTES])));
        readers.iter().for_each(|&it| rig.wire(it).stalled = true);
        let (call, arguments) = (
            rig.world().schema().call_named("tick").unwrap().id,
            Vec::new(),
        );
        rig.request(author, Action::Call { call, arguments });
        rig.run_ms(300);
        assert_eq!(share.held_bytes() / 3_000_000, loans);
        assert!(readers.iter().all(|&it| !rig.wire(it).closed));
    }
}

/// Each tick has 6 MB.
fn watch_ticks_beside_a_full_share(share_bytes: usize, memory_bytes: usize) {
    let share = Share::new(share_bytes);
    let mut rig = Rig::new(Config {
        downloads: share.clone(),
        memory_bytes,
        ..Config::default()
    });
    let author = rig.join(hello(0, &[]));
    let readers = [1, 2, 3].map(|player| rig.join(hello(player, &[NOTES])));
    let downloads = share.reserve(share.bytes_max());
    for _ in 0..3 {
        readers.iter().for_each(|&it| rig.wire(it).stalled = true);
        rig.request(author, calling(&rig, "tick", Vec::new()));
        rig.run_ms(800);
        assert!(share.held_bytes() <= downloads.bytes() / 2 * 3);
        readers.iter().for_each(|&it| rig.unstall(it));
        rig.run_ms(1200);
    }
    for reader in readers {
        let heard = rig.heard(reader);
        assert_eq!((heard.close_reason(), heard.transactions.len()), (None, 3));
    }
    assert_eq!(share.held_bytes(), downloads.bytes());
}

#[test]
fn not_every_thread_of_a_small_node_has_a_reader_past_its_bound() {
    for (download_bytes, staying) in [(1 << 20, 1), (64 << 20, 3)] {
        let config = Config {
            downloads: Share::new(download_bytes),
            memory_bytes: 256 << 10,
            ..Config::default()
        };
        let mut rigs = [(); 3].map(|()| Rig::new(config.clone()));
        let stays = rigs.each_mut().map(|rig| {
            let (author, reader) = (rig.join(hello(0, &[])), rig.join(hello(1, &[NOTES])));
            rig.wire(reader).stalled = true;
            (0..20).for_each(|id| rig.write(author, id, 30_000));
            !rig.wire(reader).closed
        });
        assert_eq!(stays.iter().filter(|it| **it).count(), staying);
        assert!(stays[0]);
    }
}

#[test]
fn readers_of_large_ticks_stay_while_downloads_fill_the_share() {
    watch_ticks_beside_a_full_share(32 << 20, 2 << 20);
    // No whole loan fits, and a part of one is enough.
    watch_ticks_beside_a_full_share(3800 << 10, 10 << 20);
}
