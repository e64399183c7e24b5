// The administrator's calls that fill a new world.

import { type Call, call, cx, ensure, type Type, t } from "worldkeep-logic";
import { Character, Guild, Item, Market, Monster, Node, Player, Realm } from "./tables.js";

const access = "admin";

export const seedRealm = call(
  "seed_realm",
  { takes: { realm: Realm.row }, access },
  ({ realm }) => {
    ensure(Realm.count() === 0, "this world has been seeded already");
    Realm.insert(realm);
  },
);

function seeding<Row>(name: string, table: { row: Type<Row>; insert(row: Row): void }): Call {
  return call(name, { takes: { rows: t.list(table.row) }, access }, ({ rows }) => {
    for (const row of rows) table.insert(row);
  });
}

export const seedingCalls = [
  seeding("seed_players", Player),
  seeding("seed_characters", Character),
  seeding("seed_items", Item),
  seeding("seed_nodes", Node),
  seeding("seed_monsters", Monster),
  seeding("seed_guilds", Guild),
  seeding("seed_markets", Market),
];

/** The primary's clock, which timers follow. */
export const readClock = call("read_clock", { returns: t.timestamp, access }, () => cx.now());

export const setSkew = call(
  "set_skew",
  { takes: { skew_micros: t.i64 }, access },
  ({ skew_micros }) => {
    Realm.update({ ...Realm.require(0), skew_micros });
  },
);
