//! Players join while the world is small. It then grows, and leaves room for only half of them.

use std::thread::{scope, sleep};
use std::time::Duration;

use serde_json::json;

use super::crowd::Crowd;
use super::stage::Stage;
use crate::world::eventually;

const MIB: u64 = 128;
const PLAYERS: usize = 2600;
/// All of the clients' memory then holds 1,350 of them.
const PLAYERS_LEFT_MAX: usize = 1400;
/// A larger crowd would wait for threads of low priority, which a busy machine can starve.
const AT_ONCE: usize = 200;

/// Returns the most that their voter has held, in MiB.
fn grow_and_tick(stage: &Stage) -> u64 {
    scope(|scope| {
        let game = scope.spawn(|| {
            let status = stage.world.cluster.admin(1).status().unwrap();
            stage.grow_to(status.world_bytes_max / 5 * 4);
            for _ in 0..30 {
                stage.commit("deal", json!([3, 4000]));
                // As in any busy world, the history is full.
                stage.commit("stock", json!([0, 1000, 1000]));
                sleep(Duration::from_millis(300));
            }
        });
        let mut peak = 0;
        while !game.is_finished() {
            peak = stage.held_mib()[0].max(peak);
            sleep(Duration::from_millis(10));
        }
        peak
    })
}

#[test]
fn a_small_voter_closes_all_surplus_players_once_it_is_short_of_memory() {
    let (stage, mut crowds) = (&Stage::with_tls(MIB, 2), Vec::new());
    let live_count = |crowds: &mut [Crowd]| crowds.iter_mut().map(Crowd::live_count).sum::<usize>();
    for count in (AT_ONCE..=PLAYERS).step_by(AT_ONCE) {
        let players = (&*format!("player{count}-"), AT_ONCE, 0);
        crowds.push(Crowd::on_datagrams(stage, players, |_, client| {
            (client.subscribe("SELECT * FROM market WHERE id = 3")).unwrap();
        }));
        eventually("the players", || {
            (live_count(&mut crowds) == count).then_some(())
        });
    }
    let peak = scope(|scope| {
        let game = scope.spawn(|| grow_and_tick(stage));
        while !game.is_finished() {
            live_count(&mut crowds);
        }
        game.join().unwrap()
    });
    let left = live_count(&mut crowds);
    println!("peak: {peak} MiB, with {left} players left");
    // On a machine of that size, the node would have ended there.
    assert!(peak < MIB / 32 * 31, "{peak} of {MIB} MiB");
    assert!(left <= PLAYERS_LEFT_MAX, "{left} players are left");
    eventually("those that fit to stay", || {
        (live_count(&mut crowds) >= PLAYERS_LEFT_MAX / 3).then_some(())
    });
}
