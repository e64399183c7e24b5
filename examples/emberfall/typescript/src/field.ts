// What happens on the map: walking, fighting, and monsters that roam.

import { type Call, call, cx, ensure, type Infer, reject, t } from "worldkeep-logic";
import { after, contains, HEADINGS, inView, STRIDE_STEPS } from "./geometry.js";
import { begin, beginTimer, Stamp } from "./stamp.js";
import { Avatar, type Body, HIT_POINTS_FULL, Monster, Place, Realm } from "./tables.js";

/** The most bodies that one transaction may hit or move. */
const BODIES_MAX = 2000;
const PATROL_MONSTERS_MAX = 5000;

/** One move, in steps. */
const Stride = t.struct("Stride", { east: t.i8, south: t.i8 });
const Target = t.enum("Target", {
  Avatar: t.struct({ id: t.u32 }),
  Monster: t.struct({ id: t.u32 }),
});

function movedTo(body: Body, place: Place): Body {
  body.cell_x = place.cell_x;
  body.cell_y = place.cell_y;
  body.x = place.x;
  body.y = place.y;
  return body;
}

/** At zero, hit points refill. */
export function wounded(body: Body, damage: number): Body {
  body.hit_points = body.hit_points > damage ? body.hit_points - damage : HIT_POINTS_FULL;
  return body;
}

export const walk = call(
  "walk",
  { takes: { stamp: Stamp, stride: Stride } },
  ({ stamp, stride }) => {
    const { east, south } = stride;
    ensure(
      east * east + south * south <= STRIDE_STEPS * STRIDE_STEPS,
      "that is too far for one move",
    );
    const avatar = Avatar.require(begin(stamp));
    const place = after(avatar, east, south) ?? reject("the map ends there");
    // Only a move into a further cell needs the map's size.
    if (place.cell_x > avatar.cell_x || place.cell_y > avatar.cell_y) {
      ensure(contains(Realm.require(0), place), "the map ends there");
    }
    Avatar.update(movedTo(avatar, place));
  },
);

export const teleport = call(
  "teleport",
  { takes: { stamp: Stamp, to: Place } },
  ({ stamp, to }) => {
    const avatar = Avatar.require(begin(stamp));
    ensure(contains(Realm.require(0), to), "there is no such place");
    Avatar.update(movedTo(avatar, to));
  },
);

/** Hits those of the targets that are in view. It is rejected only if none is. */
export const attack = call(
  "attack",
  { takes: { stamp: Stamp, targets: t.list(Target) } },
  ({ stamp, targets }) => {
    ensure(targets.length <= BODIES_MAX, "too many targets");
    const here = Avatar.require(begin(stamp));
    const realm = Realm.require(0);
    const damage = 5 + cx.randomBelow(16);
    let hasHit = false;
    for (const { tag, value } of targets) {
      const bodies = tag === "Avatar" ? Avatar : Monster;
      const victim = bodies.get(value.id);
      if (!victim || !inView(realm, here, victim)) continue;
      bodies.update(wounded(victim, damage));
      hasHit = true;
    }
    ensure(hasHit, "no target is in view");
  },
);

/** Evenly spaced transactions that each move some monsters. */
const Patrol = t.struct("Patrol", {
  from: t.timestamp,
  until: t.timestamp,
  per_second: t.f64,
  monsters: t.u32,
});
type Patrol = Infer<typeof Patrol>;
type Turn = Call<{ patrol: Patrol; turn: bigint }>;

/**
 * Turns are shared among chains of timers, each with a period of 10 ms or more, so that a fast patrol
 * does not depend on one timer firing within microseconds of the last.
 */
function chainsOf(patrol: Patrol): bigint {
  return BigInt(Math.ceil(patrol.per_second / 100));
}

function schedule(step: Turn, patrol: Patrol, turn: bigint): void {
  const due = patrol.from + BigInt(Math.floor((Number(turn) * 1e6) / patrol.per_second));
  if (due < patrol.until) cx.at(due, step, { patrol, turn });
}

function turnOfPatrol(name: string, move: (realm: Realm, monsters: number) => void): Turn {
  const step: Turn = call(
    name,
    { takes: { patrol: Patrol, turn: t.u64 }, access: "timer" },
    ({ patrol, turn }) => {
      const realm = beginTimer();
      schedule(step, patrol, turn + chainsOf(patrol));
      move(realm, Math.min(patrol.monsters, realm.monsters));
    },
  );
  return step;
}

function startOfPatrol(name: string, step: Turn): Call {
  return call(name, { takes: { patrol: Patrol }, access: "admin" }, ({ patrol }) => {
    ensure(patrol.monsters <= PATROL_MONSTERS_MAX, "too many monsters for one transaction");
    for (let turn = 0n; turn < chainsOf(patrol); turn++) schedule(step, patrol, turn);
  });
}

/** Moves monsters with consecutive ids. */
export const roam = turnOfPatrol("roam", (realm, monsters) => {
  const first = cx.randomBelow(Math.max(realm.monsters, 1));
  for (let at = 0; at < monsters; at++) moveMonster(realm, (first + at) % realm.monsters);
});
export const startRoaming = startOfPatrol("start_roaming", roam);

/** Moves monsters that are each drawn at random. */
export const stray = turnOfPatrol("stray", (realm, monsters) => {
  for (let at = 0; at < monsters; at++) moveMonster(realm, cx.randomBelow(realm.monsters));
});
export const startStraying = startOfPatrol("start_straying", stray);

function moveMonster(realm: Realm, id: number): void {
  const monster = Monster.require(id);
  const choice = cx.randomBelow(1 << 16);
  for (let turn = 0; turn < HEADINGS.length; turn++) {
    const { east, south } = HEADINGS[(choice + turn) % HEADINGS.length];
    const place = after(monster, east, south);
    if (place && contains(realm, place)) {
      Monster.update(movedTo(monster, place));
      return;
    }
  }
}
