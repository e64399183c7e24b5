// Written by `worldkeep generate`. Do not edit.

import * as worldkeep from "worldkeep";

export interface Account {
  readonly id: number;
  readonly gold: bigint;
  readonly zone: number;
}

export interface Receipt {
  readonly account: number;
  readonly amount: bigint;
}

export interface Note {
  readonly id: number;
  readonly owner: worldkeep.Identity;
  readonly text: string;
}

export interface Sample {
  readonly name: string;
  readonly values: Values;
  readonly number: bigint;
}

export interface Pet {
  readonly id: number;
  readonly traits: Traits;
  readonly luck: number;
}

export interface Troop {
  readonly id: number;
  readonly at: readonly [number, number, number];
  readonly gear: Gear | null;
}

export interface Bell {
}

export interface Open {
  readonly id: number;
  readonly gold: bigint;
  readonly zone: number;
}

export interface Remove {
  readonly id: number;
}

export interface Relocate {
  readonly id: number;
  readonly zone: number;
}

export interface Transfer {
  readonly from: number;
  readonly to: number;
  readonly amount: bigint;
}

export interface WriteNote {
  readonly id: number;
  readonly owner: worldkeep.Identity;
  readonly text: string;
}

export interface Keep {
  readonly name: string;
  readonly number: bigint;
  readonly values: Values;
}

export interface ThrowOut {
  readonly player: worldkeep.Identity;
  readonly reason: string;
}

export interface Appraise {
  readonly tier: Tier;
}

export interface Train {
  readonly id: number;
  readonly traits: Traits;
  readonly luck: number;
}

export interface Post {
  readonly id: number;
  readonly at: readonly [number, number, number];
  readonly gear: Gear | null;
}

export interface March {
  readonly count: number;
  readonly at: readonly [number, number, number];
}

export interface Ring {
  readonly times: number;
}

export interface Buy {
  readonly id: number;
  readonly count: number;
}

export type Shape =
  | { readonly tag: "Empty" }
  | { readonly tag: "Label"; readonly value: string }
  | { readonly tag: "Box"; readonly value: { readonly width: number; readonly height: number } };

const typeShape: worldkeep.Type = { enum: [["Empty", { struct: [] }], ["Label", "string"], ["Box", { struct: [["width", "u32"], ["height", "u32"]] }]] };

export interface Values {
  readonly flag: boolean;
  readonly unsigned: { readonly "0": number; readonly "1": number; readonly "2": number; readonly "3": bigint };
  readonly signed: { readonly "0": number; readonly "1": number; readonly "2": number; readonly "3": bigint };
  readonly floats: { readonly "0": number; readonly "1": number };
  readonly text: string;
  readonly bytes: Uint8Array;
  readonly at: worldkeep.Timestamp;
  readonly span: worldkeep.Duration;
  readonly who: worldkeep.Identity;
  readonly maybe: readonly (readonly [number | null] | null)[];
  readonly shapes: readonly Shape[];
}

const typeValues: worldkeep.Type = { struct: [["flag", "bool"], ["unsigned", { struct: [["0", "u8"], ["1", "u16"], ["2", "u32"], ["3", "u64"]] }], ["signed", { struct: [["0", "i8"], ["1", "i16"], ["2", "i32"], ["3", "i64"]] }], ["floats", { struct: [["0", "f32"], ["1", "f64"]] }], ["text", "string"], ["bytes", "bytes"], ["at", "timestamp"], ["span", "duration"], ["who", "identity"], ["maybe", { list: { option: { option: "u16" } } }], ["shapes", { list: typeShape }]] };

export type Temper =
  | { readonly tag: "Calm" }
  | { readonly tag: "Angry"; readonly value: { readonly level: number } }
  | { readonly tag: "Unknown" };

const typeTemper: worldkeep.Type = { enum: [["Calm", { struct: [] }], ["Angry", { struct: [["level", "u8"]] }], ["Unknown", { struct: [] }]] };

export interface Traits {
  readonly fire: number;
  readonly frost: number;
  readonly temper: Temper;
}

const typeTraits: worldkeep.Type = { struct: [["fire", "u16"], ["frost", "u16"], ["temper", typeTemper]] };

export interface IVec2 {
  readonly x: number;
  readonly y: number;
}

const typeIVec2: worldkeep.Type = { struct: [["x", "i32"], ["y", "i32"]] };

export interface Vec3 {
  readonly x: number;
  readonly y: number;
  readonly z: number;
}

const typeVec3: worldkeep.Type = { struct: [["x", "f32"], ["y", "f32"], ["z", "f32"]] };

export interface Quat {
  readonly x: number;
  readonly y: number;
  readonly z: number;
  readonly w: number;
}

const typeQuat: worldkeep.Type = { struct: [["x", "f32"], ["y", "f32"], ["z", "f32"], ["w", "f32"]] };

export interface Gear {
  readonly slots: readonly [number | null, number | null];
  readonly grid: readonly [readonly [number, number], readonly [number, number], readonly [number, number]];
  readonly path: readonly (readonly [IVec2])[];
  readonly velocity: Vec3;
  readonly facing: Quat;
}

const typeGear: worldkeep.Type = { struct: [["slots", worldkeep.array({ option: "u16" }, 2)], ["grid", worldkeep.array(worldkeep.array("u8", 2), 3)], ["path", { list: worldkeep.array(typeIVec2, 1) }], ["velocity", typeVec3], ["facing", typeQuat]] };

export type Denial =
  | { readonly tag: "NoAccount" }
  | { readonly tag: "TooPoor"; readonly value: { readonly has: bigint } };

const typeDenial: worldkeep.Type = { enum: [["NoAccount", { struct: [] }], ["TooPoor", { struct: [["has", "i64"]] }]] };

export type Tier =
  | { readonly tag: "Wood" }
  | { readonly tag: "Iron" }
  | { readonly tag: "Gold" };

const typeTier: worldkeep.Type = { enum: [["Wood", { struct: [] }], ["Iron", { struct: [] }], ["Gold", { struct: [] }]] };

export type Excuse =
  | { readonly tag: "Asleep" }
  | { readonly tag: "Unknown" };

const typeExcuse: worldkeep.Type = { enum: [["Asleep", { struct: [] }], ["Unknown", { struct: [] }]] };

export interface Loot {
  readonly gold: number;
  readonly gems: number;
}

const typeLoot: worldkeep.Type = { struct: [["gold", "u32"], worldkeep.field("gems", "u32", { default: [0] })] };

export const tables = {
  account: new worldkeep.TableDef<Account, number>(
    "account",
    [["id", "u32"], ["gold", "i64"], ["zone", "u16"]],
    ["id"],
    function (row: Account) { this.id = row.id; this.gold = row.gold; this.zone = row.zone; },
  ),
  receipt: new worldkeep.TableDef<Receipt, never>(
    "receipt",
    [["account", "u32"], ["amount", "i64"]],
    [],
    function (row: Receipt) { this.account = row.account; this.amount = row.amount; },
  ),
  note: new worldkeep.TableDef<Note, number>(
    "note",
    [["id", "u32"], ["owner", "identity"], ["text", "string"]],
    ["id"],
    function (row: Note) { this.id = row.id; this.owner = row.owner; this.text = row.text; },
  ),
  sample: new worldkeep.TableDef<Sample, readonly [string, bigint]>(
    "sample",
    [["name", "string"], worldkeep.field("values", typeValues, { orders: ["(044d37a7adb07273)", "(933202d46b7a4645)", "(964b8b872a89e186)"] }), ["number", "u64"]],
    ["name", "number"],
    function (row: Sample) { this.name = row.name; this.values = row.values; this.number = row.number; },
  ),
  pet: new worldkeep.TableDef<Pet, number>(
    "pet",
    [["id", "u32"], ["traits", typeTraits], worldkeep.field("luck", "u8", { default: [7] })],
    ["id"],
    function (row: Pet) { this.id = row.id; this.traits = row.traits; this.luck = row.luck; },
  ),
  troop: new worldkeep.TableDef<Troop, number>(
    "troop",
    [["id", "u32"], ["at", worldkeep.array("f32", 3)], ["gear", { option: typeGear }]],
    ["id"],
    function (row: Troop) { this.id = row.id; this.at = row.at; this.gear = row.gear; },
  ),
  bell: new worldkeep.TableDef<Bell, never>(
    "bell",
    [],
    [],
  ),
};

export const calls = {
  open: new worldkeep.CallDef<Open, undefined, string>(
    "open",
    [["id", "u32"], ["gold", "i64"], ["zone", "u16"]],
    { struct: [] },
    "string",
  ),
  remove: new worldkeep.CallDef<Remove, undefined, string>(
    "remove",
    [["id", "u32"]],
    { struct: [] },
    "string",
  ),
  relocate: new worldkeep.CallDef<Relocate, undefined, string>(
    "relocate",
    [["id", "u32"], ["zone", "u16"]],
    { struct: [] },
    "string",
  ),
  transfer: new worldkeep.CallDef<Transfer, bigint, Denial>(
    "transfer",
    [["from", "u32"], ["to", "u32"], ["amount", "i64"]],
    "i64",
    typeDenial,
  ),
  crash: new worldkeep.CallDef<Record<string, never>, undefined, string>(
    "crash",
    [],
    { struct: [] },
    "string",
  ),
  write_note: new worldkeep.CallDef<WriteNote, undefined, string>(
    "write_note",
    [["id", "u32"], ["owner", "identity"], ["text", "string"]],
    { struct: [] },
    "string",
  ),
  keep: new worldkeep.CallDef<Keep, Values, string>(
    "keep",
    [["name", "string"], ["number", "u64"], ["values", typeValues]],
    typeValues,
    "string",
    { orders: ["(0c57bd7dfb3c8a74)", "(4f2f4e96c970b948)", "(6b251505d37ff260)", "(c70ed04c0514f4db)", "(f4fd196eccd2bc83)", "(fda43649bcac46b9)"] },
  ),
  reset: new worldkeep.CallDef<Record<string, never>, undefined, string>(
    "reset",
    [],
    { struct: [] },
    "string",
  ),
  throw_out: new worldkeep.CallDef<ThrowOut, undefined, string>(
    "throw_out",
    [["player", "identity"], ["reason", "string"]],
    { struct: [] },
    "string",
  ),
  appraise: new worldkeep.CallDef<Appraise, number, string>(
    "appraise",
    [["tier", typeTier]],
    "u32",
    "string",
  ),
  train: new worldkeep.CallDef<Train, Traits, Excuse>(
    "train",
    [["id", "u32"], ["traits", typeTraits], worldkeep.field("luck", "u8", { default: [7] })],
    typeTraits,
    typeExcuse,
  ),
  post: new worldkeep.CallDef<Post, readonly [number, number, number], string>(
    "post",
    [["id", "u32"], ["at", worldkeep.array("f32", 3)], ["gear", { option: typeGear }]],
    worldkeep.array("f32", 3),
    "string",
  ),
  march: new worldkeep.CallDef<March, undefined, string>(
    "march",
    [["count", "u32"], ["at", worldkeep.array("f32", 3)]],
    { struct: [] },
    "string",
  ),
  ring: new worldkeep.CallDef<Ring, undefined, string>(
    "ring",
    [["times", "u8"]],
    { struct: [] },
    "string",
  ),
  buy: new worldkeep.CallDef<Buy, Loot, Loot>(
    "buy",
    [["id", "u32"], worldkeep.field("count", "u8", { default: [1] })],
    typeLoot,
    typeLoot,
  ),
};

/** The number that the game gives each variant. */
export const numbers = {
  Shape: { Empty: -1, Label: 300, Box: 7 },
  Temper: { Calm: 0, Angry: 1, Unknown: 2 },
  Denial: { NoAccount: 0, TooPoor: 1 },
  Tier: { Wood: 1, Iron: 2, Gold: 10 },
  Excuse: { Asleep: 0, Unknown: 1 },
} as const;
