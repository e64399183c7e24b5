//! What players choose to do.

use worldkeep_client::{Client, Publish, QueryChange, QueryId, Status};
use worldkeep_logic::native_module;
use worldkeep_schema::Offset;

use super::PlayerEvent;
use crate::agenda::{Agenda, Event, millis};
use crate::check::{Question, Watch};
use crate::game::{ACCOUNTS, Edition, Step, ZONES, plain::Play};
use crate::simulation::{Phase, Simulation};

const QUERY_SLOTS: u32 = 4;
/// A player with this many calls outstanding waits.
const PENDING_MAX: usize = 24;

impl Simulation {
    pub(super) fn act(&mut self, number: usize) {
        let has_module = self.oracle.model.edition.is_some();
        let surge = self.surge.as_mut().filter(|_| self.phase == Phase::Storm);
        let surge = surge.filter(|_| number != 0);
        let (surge_step, surge_gap_max) =
            (surge.map(|surge| surge.next_call(self.agenda.now, self.calls_made + 1))).unzip();
        let gap_max = if let Some(gap_max) = surge_gap_max {
            gap_max
        } else if has_module && !self.phase.awaits_recovery() {
            self.scenario.action_gap_max
        } else {
            millis(100)
        };
        self.agenda
            .within(gap_max, Event::Player(number, PlayerEvent::Act));
        if !has_module && number != 0 {
            return;
        }
        let player = &mut self.players[number];
        if player
            .client
            .as_ref()
            .is_none_or(|client| client.status() == Status::Stopped)
        {
            if self.phase.awaits_recovery() && self.has_left(number) {
                return;
            }
            // Or the devices would throw each other out before any had timed out.
            let is_thrown_out = self.devices.is_some() && self.players[number].client.is_some();
            if is_thrown_out && number != 0 && !self.agenda.one_in(16) {
                return;
            }
            self.start_client(number);
            if has_module {
                self.change_queries(number);
            }
        }
        // A client that was there before the module has to wait until its own node has shown it.
        let awaits_module =
            self.players[number].predates_module && self.client(number).offset() == Offset(0);
        let is_idle = self.client(number).pending_calls() == 0;
        match self.phase {
            _ if awaits_module && is_idle => self.publish(number),
            _ if awaits_module => {}
            Phase::Calm | Phase::Outage => self.have_last_word(number),
            _ if let Some(step) = surge_step => self.call(number, step),
            _ if self.surge.is_some() => {}
            Phase::Founding | Phase::Storm | Phase::Squall | Phase::Promotion => {
                self.act_at_random(number)
            }
        }
    }

    /// In some runs, a player whose process is down when the faults stop never comes back.
    pub fn has_left(&self, number: usize) -> bool {
        let player = &self.players[number];
        (number % 2 == 1 || number != 0 && self.devices.is_some())
            && player
                .client
                .as_ref()
                .is_none_or(|client| client.status() == Status::Stopped)
    }

    fn client(&mut self, number: usize) -> &mut Client {
        self.players[number]
            .client
            .as_mut()
            .expect("the player has started")
    }

    fn act_at_random(&mut self, number: usize) {
        match self.agenda.random.u32(..32) {
            0..=2 => self.change_queries(number),
            3 => self.ask_for_rows(number),
            4 => self.look_up(number),
            5..=7 => self.save(number),
            8..=9 if number == 0 => self.publish(number),
            10 => (0..8).for_each(|_| self.call_at_random(number)),
            _ => self.call_at_random(number),
        }
    }

    /// Keeps calling until one call made after the faults has committed.
    fn have_last_word(&mut self, number: usize) {
        let player = &self.players[number];
        if player.last_word != Some(player.witness.last_committed)
            && self.client(number).pending_calls() == 0
        {
            let zone = self.agenda.random.i32(0..ZONES);
            self.call(number, Step::Walk { zone });
            self.players[number].last_word = Some(self.calls_made);
        }
        self.client(number).acknowledge();
    }

    fn call_at_random(&mut self, number: usize) {
        if self.client(number).pending_calls() < PENDING_MAX {
            let step = (self.draw_volley())
                .unwrap_or_else(|| draw_step(&mut self.agenda, self.scenario.ticks));
            self.call(number, step);
        }
    }

    fn call(&mut self, number: usize, step: Step) {
        self.calls_made += 1;
        let (serial, regrets) = (
            self.calls_made,
            self.phase == Phase::Storm && self.surge.is_none() && self.agenda.one_in(30),
        );
        let (patience, now) = (self.draw_patience(), self.agenda.now);
        patience.inspect(|&it| self.oracle.expiries.made(serial, number, now + it));
        let client = self.client(number);
        let ticket = client
            .call_labelled(&Play { serial, step }, serial)
            .expect("a running client takes calls");
        if let Some(patience) = patience {
            client.note_time(now);
            client.expire_within(ticket, patience);
        }
        if regrets {
            // The call before it may well be on its way already.
            client.cancel(worldkeep_client::Ticket(ticket.0 - 1));
        }
    }

    fn publish(&mut self, number: usize) {
        let module = native_module(
            self.agenda
                .pick(&Edition::ALL)
                .module(self.devices.is_some()),
        );
        let publish = Publish {
            module,
            allow_data_loss: false,
            dry_run: false,
        };
        let consent = match self.agenda.one_in(4) {
            true => &[][..],
            false => &["account.rank", "timers:sweep.rank", "timers:end_sweep.rank"],
        };
        self.client(number)
            .publish_with_consent(publish, consent.iter().map(|&name| name.into()).collect())
            .expect("a running client takes modules");
    }

    fn change_queries(&mut self, number: usize) {
        let mut change = QueryChange::default();
        for slot in (0..QUERY_SLOTS).map(QueryId) {
            match self.agenda.random.u32(..6) {
                0 => change.drop.push(slot),
                1..=3 => change
                    .set
                    .push((slot, draw_watch(&mut self.agenda).query())),
                _ => {}
            }
        }
        self.client(number)
            .change_queries(change)
            .expect("these queries are small");
    }

    fn ask_for_rows(&mut self, number: usize) {
        let watch = draw_watch(&mut self.agenda);
        if !matches!(watch, Watch::ShoutsIn(_)) {
            let ticket = self
                .client(number)
                .query(watch.query())
                .expect("this query is small");
            let witness = &mut self.players[number].witness;
            witness.questions.insert(
                ticket,
                Question::Rows {
                    watch,
                    offset: witness.offset,
                },
            );
        }
    }

    fn look_up(&mut self, number: usize) {
        let other = self.agenda.random.usize(..self.players.len());
        let other = if self.agenda.one_in(2) { number } else { other };
        // Another process of the same identity may have heard from a node that is further along.
        if other != number && self.players[other].identity == self.players[number].identity {
            return;
        }
        let heard = self.players[other]
            .witness
            .heard
            .iter()
            .rev()
            .nth(self.agenda.random.usize(..3));
        if let Some(&request) = heard {
            let ticket = self.client(number).lookup(request);
            self.players[number].witness.questions.insert(
                ticket,
                Question::Lookup {
                    request,
                    is_own: other == number,
                },
            );
        }
    }

    fn save(&mut self, number: usize) {
        let client = self.client(number);
        if let Some(saved) = client.save() {
            client.acknowledge();
            self.players[number].witness.saved(&saved);
            self.players[number].saved = Some(saved);
        }
    }
}

fn draw_watch(agenda: &mut Agenda) -> Watch {
    let (account, zone) = (agenda.random.u32(..ACCOUNTS), agenda.random.i32(0..ZONES));
    agenda.pick(&[
        Watch::Accounts,
        Watch::Account(account),
        Watch::RichIn(zone),
        Watch::Near(account),
        Watch::Items,
        Watch::ItemsOf(account),
        Watch::ShoutsIn(zone),
    ])
}

fn draw_step(agenda: &mut Agenda, ticks: bool) -> Step {
    let account = agenda.random.u32(..ACCOUNTS);
    match agenda.random.u32(..24) {
        0..=3 => Step::Walk {
            zone: agenda.random.i32(0..ZONES),
        },
        4..=5 => Step::Forge,
        6..=7 => Step::Give { to: account },
        8 => Step::Possess { account },
        9..=11 => Step::Shout {
            text: "a".repeat(agenda.pick(&[0, 20, 400])),
        },
        12..=13 => Step::Light {
            delay_millis: agenda.pick(&[0, 30, 300, 1_500]),
        },
        14 => Step::Douse,
        15..=16 => Step::Spoil {
            panics: agenda.one_in(4),
        },
        17 if ticks => Step::StartTicking,
        18 => Step::Sweep,
        19 => Step::Order {
            order: agenda.random.u64(1..),
            retry_seconds: agenda.pick(&[0, 2, 3_600]),
        },
        _ => Step::Pay {
            to: account,
            amount: agenda.random.u64(..80),
        },
    }
}
