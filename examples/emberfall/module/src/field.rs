//! What happens on the map: walking, fighting, and monsters that roam.

use crate::{Avatar, Monster, Place, Realm, Stamp, Stride, begin, realm};
use std::time::Duration;
use worldkeep_module::Handler;
use worldkeep_module::prelude::*;

/// The most bodies that one transaction may hit or move.
pub const BODIES_MAX: u32 = 2000;

#[call]
pub fn walk(cx: &Context, stamp: Stamp, stride: Stride) -> Result<()> {
    ensure!(stride.is_allowed(), "that is too far for one move");
    let avatar = cx.require::<Avatar>(&begin(cx, stamp)?)?;
    let place = avatar.place().after(stride).ok_or("the map ends there")?;
    // Only a move into a further cell needs the map's size.
    if place.cell_x > avatar.cell_x || place.cell_y > avatar.cell_y {
        ensure!(realm(cx)?.contains(place), "the map ends there");
    }
    cx.update(&avatar.moved_to(place));
    Ok(())
}

#[call]
pub fn teleport(cx: &Context, stamp: Stamp, to: Place) -> Result<()> {
    let avatar = cx.require::<Avatar>(&begin(cx, stamp)?)?;
    ensure!(realm(cx)?.contains(to), "there is no such place");
    cx.update(&avatar.moved_to(to));
    Ok(())
}

#[data]
#[derive(Copy)]
pub enum Target {
    Avatar { id: u32 },
    Monster { id: u32 },
}

/// Hits those of the targets that are in view. It is rejected only if none is.
#[call]
pub fn attack(cx: &Context, stamp: Stamp, targets: Vec<Target>) -> Result<()> {
    ensure!(targets.len() <= BODIES_MAX as usize, "too many targets");
    let here = cx.require::<Avatar>(&begin(cx, stamp)?)?.place().cell();
    let realm = realm(cx)?;
    let in_view = |place: Place| realm.in_view(here, place.cell());
    let damage = 5 + cx.random_below(16) as u8;
    let mut hit = false;
    for target in targets {
        let victim = match target {
            Target::Avatar { id } => cx
                .get::<Avatar>(&id)
                .filter(|avatar| in_view(avatar.place()))
                .map(|avatar| cx.update(&avatar.wounded(damage))),
            Target::Monster { id } => cx
                .get::<Monster>(&id)
                .filter(|monster| in_view(monster.place()))
                .map(|monster| cx.update(&monster.wounded(damage))),
        };
        hit |= victim.is_some();
    }
    ensure!(hit, "no target is in view");
    Ok(())
}

pub const PATROL_MONSTERS_MAX: u32 = 5000;

/// Evenly spaced transactions that each move some monsters.
#[data]
#[derive(Copy)]
pub struct Patrol {
    pub from: Timestamp,
    pub until: Timestamp,
    pub per_second: f64,
    pub monsters: u32,
}

impl Patrol {
    /// Turns are shared among chains of timers, each with a period of 10 ms or more, so that a
    /// fast patrol does not depend on one timer firing within microseconds of the last.
    fn chains(&self) -> u64 {
        (self.per_second / 100.0).ceil() as u64
    }

    fn due(&self, turn: u64) -> Timestamp {
        self.from + Duration::from_micros((turn as f64 * 1e6 / self.per_second) as u64)
    }

    fn schedule<C: Handler>(self, cx: &Context, turn: u64, call: fn(Patrol, u64) -> C) {
        if self.due(turn) < self.until {
            cx.at(self.due(turn), &call(self, turn));
        }
    }

    fn start<C: Handler>(self, cx: &Context, call: fn(Patrol, u64) -> C) -> Result<()> {
        ensure!(
            self.monsters <= PATROL_MONSTERS_MAX,
            "too many monsters for one transaction"
        );
        (0..self.chains()).for_each(|turn| self.schedule(cx, turn, call));
        Ok(())
    }
}

#[call(admin)]
pub fn start_roaming(cx: &Context, patrol: Patrol) -> Result<()> {
    patrol.start(cx, |patrol, turn| Roam { patrol, turn })
}

/// Moves monsters with consecutive ids.
#[call(timer)]
pub fn roam(cx: &Context, patrol: Patrol, turn: u64) -> Result<()> {
    let realm = crate::begin_timer(cx)?;
    patrol.schedule(cx, turn + patrol.chains(), |patrol, turn| Roam {
        patrol,
        turn,
    });
    let first = cx.random_below(realm.monsters.max(1).into()) as u32;
    (0..patrol.monsters.min(realm.monsters))
        .try_for_each(|index| move_monster(cx, &realm, (first + index) % realm.monsters))
}

#[call(admin)]
pub fn start_straying(cx: &Context, patrol: Patrol) -> Result<()> {
    patrol.start(cx, |patrol, turn| Stray { patrol, turn })
}

/// Moves monsters that are each drawn at random.
#[call(timer)]
pub fn stray(cx: &Context, patrol: Patrol, turn: u64) -> Result<()> {
    let realm = crate::begin_timer(cx)?;
    patrol.schedule(cx, turn + patrol.chains(), |patrol, turn| Stray {
        patrol,
        turn,
    });
    (0..patrol.monsters.min(realm.monsters))
        .try_for_each(|_| move_monster(cx, &realm, cx.random_below(realm.monsters.into()) as u32))
}

#[inline(always)]
fn move_monster(cx: &Context, realm: &Realm, id: u32) -> Result<()> {
    let monster = cx.require::<Monster>(&id)?;
    let choice = cx.random_below(1 << 16);
    let mut headings = (choice..choice + 24).map(Stride::heading);
    let on_map = |stride| {
        monster
            .place()
            .after(stride)
            .filter(|to| realm.contains(*to))
    };
    if let Some(place) = headings.find_map(on_map) {
        cx.update(&monster.moved_to(place));
    }
    Ok(())
}
