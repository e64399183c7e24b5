// Written by `worldkeep generate`. Do not edit.

import * as worldkeep from "worldkeep";

export interface Trade {
  readonly at: Point;
  readonly match: bigint;
  readonly shape: Shape;
}

export interface OptionRow {
  readonly id: Uint8Array;
  readonly maybe: readonly [number | null] | null;
  readonly grid: readonly (readonly (bigint | null)[])[];
  readonly nine: Nine;
  readonly loose: Loose;
  readonly marker: VecData;
  readonly ["__proto__"]: worldkeep.Duration;
  readonly mood: Mood;
  readonly deed: Deed;
  readonly flag: Flag;
  readonly debt: Debt;
}

export interface Row3dPing {
  readonly who: worldkeep.Identity;
}

export interface Constructor {
  readonly constructor: number;
}

export interface Lobby {
  readonly self: number;
  readonly mode: Mode;
  readonly to: To;
  readonly loot: Loot;
  readonly only: Only;
}

export interface TradeCall {
  readonly in: number;
}

export interface Point {
  readonly x: number;
  readonly y: number;
}

const typePoint: worldkeep.Type = { struct: [["x", "i32"], ["y", "i32"]] };

export interface PointData {
  readonly x: number;
  readonly y: number;
}

const typePointData: worldkeep.Type = { struct: [["x", "f32"], ["y", "f32"]] };

export type Shape =
  | { readonly tag: "None" }
  | { readonly tag: "Dot"; readonly value: PointData }
  | { readonly tag: "Pair"; readonly value: { readonly "0": number; readonly "1": string } }
  | { readonly tag: "Single"; readonly value: { readonly "0": bigint } }
  | { readonly tag: "Boxed"; readonly value: { readonly type: boolean } }
  | { readonly tag: "Number"; readonly value: number };

const typeShape: worldkeep.Type = { enum: [["None", { struct: [] }], ["Dot", typePointData], ["Pair", { struct: [["0", "u8"], ["1", "string"]] }], ["Single", { struct: [["0", "u64"]] }], ["Boxed", { struct: [["type", "bool"]] }], ["Number", "u8"]] };

export interface Nine {
  readonly "0": number;
  readonly "1": number;
  readonly "2": number;
  readonly "3": number;
  readonly "4": number;
  readonly "5": number;
  readonly "6": number;
  readonly "7": number;
  readonly "8": number;
}

const typeNine: worldkeep.Type = { struct: [["0", "u8"], ["1", "u8"], ["2", "u8"], ["3", "u8"], ["4", "u8"], ["5", "u8"], ["6", "u8"], ["7", "u8"], ["8", "u8"]] };

export interface Loose {
  readonly since: worldkeep.Timestamp;
}

const typeLoose: worldkeep.Type = { struct: [["since", "timestamp"]] };

export type VecData = undefined;

const typeVecData: worldkeep.Type = { struct: [] };

export type Mood =
  | { readonly tag: "Unknown" };

const typeMood: worldkeep.Type = { enum: [worldkeep.field("Unknown", { struct: [] }, { was: "old" })] };

export type Deed =
  | { readonly tag: "Unknown"; readonly value: { readonly name: Uint8Array } };

const typeDeed: worldkeep.Type = { enum: [worldkeep.field("Unknown", { struct: [worldkeep.field("name", "bytes", { default: [3, 34, 92, 255], was: "old" })] }, { was: "old" })] };

export type Flag =
  | { readonly tag: "First" }
  | { readonly tag: "Number" }
  | { readonly tag: "__proto__" };

const typeFlag: worldkeep.Type = { enum: [["First", { struct: [] }], ["Number", { struct: [] }], ["__proto__", { struct: [] }]] };

export type Debt =
  | { readonly tag: "First" }
  | { readonly tag: "Number" }
  | { readonly tag: "__proto__" };

const typeDebt: worldkeep.Type = { enum: [["First", { struct: [] }], ["Number", { struct: [] }], ["__proto__", { struct: [] }]] };

export type Mode =
  | { readonly tag: "1v1" }
  | { readonly tag: "_1v1" }
  | { readonly tag: "self"; readonly value: To };

const typeMode: worldkeep.Type = { enum: [["1v1", { struct: [] }], ["_1v1", { struct: [] }], ["self", { struct: [["x", "f32"], ["y", "f32"]] }]] };

export interface To {
  readonly x: number;
  readonly y: number;
}

const typeTo: worldkeep.Type = { struct: [["x", "f32"], ["y", "f32"]] };

export interface Loot {
  readonly "0": number;
  readonly "1": Uint8Array;
}

const typeLoot: worldkeep.Type = { struct: [["0", "u32"], worldkeep.field("1", "bytes", { default: [0], was: "old" })] };

export interface Only {
  readonly "0": number;
}

const typeOnly: worldkeep.Type = { struct: [["0", "u8"]] };

const typeTrade: worldkeep.Type = { struct: [["at", typePoint], ["match", "u64"], ["shape", typeShape]] };

export const tables = {
  trade: new worldkeep.TableDef<Trade, readonly [Point, bigint]>(
    "trade",
    [["at", typePoint], ["match", "u64"], worldkeep.field("shape", typeShape, { orders: ["(36835d0a5c67dd99)", "(5a4db50a85e43b06)"] })],
    ["at", "match"],
    function (row: Trade) { this.at = row.at; this.match = row.match; this.shape = row.shape; },
  ),
  option: new worldkeep.TableDef<OptionRow, Uint8Array>(
    "option",
    [["id", "bytes"], ["maybe", { option: { option: "u8" } }], ["grid", { list: { list: { option: "i64" } } }], ["nine", typeNine], ["loose", typeLoose], ["marker", typeVecData], ["__proto__", "duration"], ["mood", typeMood], ["deed", typeDeed], ["flag", typeFlag], ["debt", typeDebt]],
    ["id"],
  ),
  "3d_ping": new worldkeep.TableDef<Row3dPing, never>(
    "3d_ping",
    [["who", "identity"]],
    [],
    function (row: Row3dPing) { this.who = row.who; },
  ),
  constructor: new worldkeep.TableDef<Constructor, number>(
    "constructor",
    [["constructor", "u32"]],
    ["constructor"],
    function (row: Constructor) { this.constructor = row.constructor; },
  ),
  lobby: new worldkeep.TableDef<Lobby, number>(
    "lobby",
    [["self", "u32"], ["mode", typeMode], ["to", typeTo], ["loot", typeLoot], ["only", typeOnly]],
    ["self"],
    function (row: Lobby) { this.self = row.self; this.mode = row.mode; this.to = row.to; this.loot = row.loot; this.only = row.only; },
  ),
};

export const calls = {
  trade: new worldkeep.CallDef<TradeCall, Trade, string>(
    "trade",
    [["in", "i8"]],
    typeTrade,
    "string",
    { orders: ["(a182898511ae35a8)", "(df136f28e258375b)"] },
  ),
  reset: new worldkeep.CallDef<Record<string, never>, undefined, string>(
    "reset",
    [],
    { struct: [] },
    "string",
  ),
};

/** The number that the game gives each variant. */
export const numbers = {
  Shape: { None: 9, Dot: 10, Pair: -1, Single: 0, Boxed: 1, Number: 2 },
  Mood: { Unknown: 0 },
  Deed: { Unknown: 0 },
  Flag: { First: 18446744073709551615n, Number: 1n, ["__proto__"]: 2n },
  Debt: { First: 0, Number: -1099511627776, ["__proto__"]: 5 },
  Mode: { "1v1": 0, _1v1: 1, self: 2 },
} as const;
