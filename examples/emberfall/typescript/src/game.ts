// Emberfall's logic in TypeScript. It has the tables and calls of ../module, and does just what they do.

import { cx, game } from "worldkeep-logic";
import * as economy from "./economy.js";
import * as field from "./field.js";
import * as setup from "./setup.js";
import * as tables from "./tables.js";

const { Avatar, Monster, Node, Market, Character, Item, Guild, Offer, Player, Realm } = tables;

export default game({
  // Tables with the lowest ids have the shortest headers on the wire.
  tables: [Avatar, Monster, Node, Market, Character, Item, Guild, Offer, Player, Realm],
  calls: [
    field.walk,
    field.attack,
    economy.gather,
    economy.combine,
    economy.split,
    economy.propose,
    economy.accept,
    economy.deal,
    economy.bank,
    economy.failing,
    field.teleport,
    economy.expire,
    field.roam,
    field.startRoaming,
    setup.readClock,
    setup.setSkew,
    setup.seedRealm,
    ...setup.seedingCalls,
    economy.merge,
    field.stray,
    field.startStraying,
  ],

  /** Someone without a character, such as an administrator, may watch. */
  connect() {
    const player = Player.get(cx.caller());
    if (!player) return;
    Avatar.upsert({ id: player.character, ...player.left_at, hit_points: tables.HIT_POINTS_FULL });
  },

  disconnect() {
    const player = Player.get(cx.caller());
    if (!player) return;
    player.left_at = Avatar.require(player.character);
    Player.update(player);
    Avatar.delete(player.character);
  },
});
