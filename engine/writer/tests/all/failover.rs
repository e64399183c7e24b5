//! Random loss, repetition and reordering of inputs, with failovers at any point of the log.

use crate::games::first;
use crate::rig::{Rig, millis, publish};
use fastrand::Rng;
use worldkeep_protocol::Action;
use worldkeep_schema::{Clock, Outcome};
use worldkeep_state::{Cause, Undo, World};
use worldkeep_writer::{Writer, WriterConfig};

#[test]
fn every_request_runs_exactly_once() {
    for seed in 0..40 {
        let mut rng = Rng::with_seed(seed);
        let (mut rig, admin) = Rig::new();
        let mut clients = [admin, rig.open(1, false), rig.open(2, false)];
        let (mut pending, mut sent) = (Vec::new(), Vec::new());
        rig.log_runs = false;
        for step in 0..600 {
            match rng.u8(..12) {
                0 => rig.fail_over(rng.usize(..=rig.proposed.len())),
                1 | 2 => rig.commit(rng.usize(..=rig.proposed.len())),
                3 | 4 if pending.len() < 50 => {
                    let text = rng
                        .choice([step.to_string(), step.to_string(), "reject".into()])
                        .unwrap();
                    let (request, input) = clients[rng.usize(..3)].request(rig.say(&text));
                    pending.push((request, input));
                    sent.push((request, text));
                }
                5 if rng.u8(..8) == 0 => {
                    pending.push(clients[0].request(Action::Publish(publish(&first::MODULE))))
                }
                6 => rig.pass(millis(1)),
                _ => pending
                    .iter()
                    .filter(|_| rng.bool())
                    .for_each(|(_, input)| rig.send(input)),
            }
            rig.poll();
            pending.retain(|(request, _)| !rig.outcomes.contains_key(request) || rng.u8(..4) > 0);
        }
        rig.log_runs = true;
        pending
            .iter()
            .for_each(|(_, input)| rig.send_and_settle(input));

        let mut committed = Vec::new();
        for (request, text) in sent {
            match rig.outcomes[&request] {
                Outcome::Committed { offset, .. } => committed.push((offset, text)),
                _ => assert_eq!(text, "reject", "seed {seed}"),
            }
        }
        committed.sort();
        assert_eq!(
            rig.notes(),
            committed
                .into_iter()
                .map(|(_, text)| text)
                .collect::<Vec<_>>(),
            "seed {seed}"
        );
    }
}

#[test]
fn a_term_skips_stream_ids_unless_it_goes_on_from_the_last_one_or_a_new_world() {
    let skips = |world: &World, unbroken_after| {
        let mut writer = Writer::new(WriterConfig::default());
        writer.restore(world.clone());
        writer.lead(Clock::default(), 9);
        writer.set_unbroken_after(unbroken_after);
        writer.poll(Clock::default());
        assert_eq!(writer.world().history_mark().term, 9);
        writer.world().next_stream() != world.next_stream()
    };
    let mut world = World::new();
    assert_eq!(
        [None, Some(0)].map(|term| skips(&world, term)),
        [true, false]
    );
    world.record(&Cause::Term(5), &mut Undo::default(), &mut Vec::new());
    let terms = [None, Some(0), Some(4), Some(5)];
    assert_eq!(
        terms.map(|term| skips(&world, term)),
        [true, true, true, false]
    );
}
