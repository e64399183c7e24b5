// The game's tables, and who may see their rows.

import { type Infer, t, table } from "worldkeep-logic";

export const HIT_POINTS_FULL = 100;

const MY_CHARACTER = "(SELECT character FROM player WHERE identity = :viewer)";
const MY_GUILD =
  "(SELECT c.guild FROM character c JOIN player p ON c.id = p.character WHERE p.identity = :viewer)";

const place = { cell_x: t.u16, cell_y: t.u16, x: t.u8, y: t.u8 };
/** A cell, and a position inside it in steps of a quarter metre. */
export const Place = t.struct("Place", place);
export type Place = Infer<typeof Place>;

/** The one row that says what kind of world this is. Its id is 0. */
export const Realm = table("realm", {
  columns: {
    id: t.u8,
    map_cells: t.u16,
    view_radius: t.u16,
    /** Monsters have the ids below this. */
    monsters: t.u32,
    /** Items that are made in play have ids above this. */
    seeded_items: t.u32,
    /** How far the players' clock is ahead of the world's, for the stamps of timers. */
    skew_micros: t.i64,
  },
  key: "id",
});
export type Realm = Infer<typeof Realm>;

/** Who plays which character, and where its avatar appears at the next login. */
export const Player = table("player", {
  columns: { identity: t.identity, character: t.u32, left_at: Place },
  key: "identity",
});

export const Character = table("character", {
  columns: { id: t.u32, name: t.string, gold: t.u64, guild: t.option(t.u32) },
  key: "id",
  indexes: { guild: {} },
  rule: `id IN ${MY_CHARACTER} OR guild IN ${MY_GUILD}`,
});
export type Character = Infer<typeof Character>;

const onMap = { key: "id", indexes: { cell: { on: ["cell_x", "cell_y"] } }, public: true } as const;
const body = { id: t.u32, ...place, hit_points: t.u8 };

/** An online player's body. It has its character's id. */
export const Avatar = table("avatar", { columns: body, ...onMap });
export const Monster = table("monster", { columns: body, ...onMap });
export type Body = Infer<typeof Avatar>;

/** A resource on the map. */
export const Node = table("node", {
  columns: { id: t.u32, cell_x: t.u16, cell_y: t.u16, kind: t.u8, amount: t.u32 },
  ...onMap,
});

/** A stack of goods, never empty. Goods are conserved in total, not by kind. */
export const Item = table("item", {
  columns: { id: t.u32, owner: t.u32, kind: t.u8, quantity: t.u32 },
  key: "id",
  indexes: { owner: {} },
  rule: `owner IN ${MY_CHARACTER}`,
});
export type Item = Infer<typeof Item>;

export const Guild = table("guild", {
  columns: { id: t.u32, name: t.string, bank: t.u64 },
  key: "id",
  rule: `id IN ${MY_GUILD}`,
});

export const Market = table("market", {
  columns: { id: t.u32, price: t.u32, stock: t.u32, till: t.u64 },
  key: "id",
  public: true,
});

/** A proposed trade. It holds the seller's goods until it is accepted or expires. */
export const Offer = table("offer", {
  columns: {
    id: t.u64,
    seller: t.u32,
    buyer: t.u32,
    /** The seller's item that the goods came out of. */
    item: t.u32,
    kind: t.u8,
    quantity: t.u32,
    price: t.u32,
    expiry: t.u64,
  },
  key: "id",
  indexes: { seller: {}, buyer: {} },
  rule: `seller IN ${MY_CHARACTER} OR buyer IN ${MY_CHARACTER}`,
});
