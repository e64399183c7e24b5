/**
 * What `bench.ts` applies. A frame is 20 transactions that each move one of 10,000 rows; every fifth
 * also takes a row out of view and brings one in.
 */

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { type Field, type Row, TableDef } from "worldkeep";
import { Reader, Writer } from "../dist/binary.js";
import { bytes } from "../dist/codec.js";
import { Frame } from "./frames.js";

export const ROWS = 10_000;
/** After this many frames the first rows are back in view, and the same frames follow again. */
const LAP = 20_000;
/** Enough that compiling, which takes about 0.1 s, is a small part of the time. */
const FRAMES = 5 * LAP;
export const CHANGES = FRAMES * 28;
export const LAST_OFFSET = FRAMES * 20;

const COLUMNS: Field[] = [
  ["name", "string"],
  ["x", "i32"],
  ["y", "i32"],
  ["gold", "u64"],
];

export interface Workload {
  readonly name: string;
  readonly table: TableDef<Row>;
  /** The key columns of the row with this number. */
  keyOf(id: number): Row;
}

function workload(name: string, key: Field[], keyOf: Workload["keyOf"]): Workload {
  const keyNames = key.map(([name]) => name);
  const columns = [...key, ...COLUMNS];
  // The function that `worldkeep generate` writes for such a table.
  const steps = columns.map(([name]) => `this.${name} = row.${name};`);
  const assign = new Function("row", steps.join(" ")) as TableDef["assign"];
  return { name, table: new TableDef("avatar", columns, keyNames, assign), keyOf };
}

const hex = (id: number) => createHash("sha256").update(`${id}`).digest("hex").slice(0, 32);
const scattered = (id: number) => BigInt.asUintN(64, BigInt(id) * 0x9e3779b97f4a7c15n);

export const WORKLOADS = [
  workload("u32_key", [["id", "u32"]], (id) => ({ id })),
  workload("u64_key", [["id", "u64"]], (id) => ({ id: BigInt(id) })),
  workload(
    "two_column_key",
    [
      ["zone", "u32"],
      ["id", "u64"],
    ],
    (id) => ({ zone: id, id: BigInt(id) }),
  ),
  workload("random_u64_key", [["uid", "u64"]], (id) => ({ uid: scattered(id) })),
  workload("string_key", [["title", "string"]], (id) => ({ title: `the hero of ${id}` })),
  workload("identity_key", [["owner", "identity"]], (id) => ({ owner: hex(id) })),
];

/** As a node sends them, if `PACK` names the protocol's example program, as it does under `./bench`. */
function packed(frames: Uint8Array[]): Uint8Array[] {
  if (!process.env.PACK) return frames;
  const all = new Writer();
  for (const frame of frames) bytes.write(all, frame);
  const options = { input: all.finish(), maxBuffer: 2 * all.length };
  const output = new Reader(new Uint8Array(execFileSync(process.env.PACK, options)));
  return frames.map(() => bytes.read(output));
}

/** The greeting with its snapshot, and the frames after it. */
export function framesOf({ table, keyOf }: Workload): [Uint8Array, Uint8Array[]] {
  const keys = Array.from({ length: 4 * LAP }, (_, id) => keyOf(id));
  const key = (id: number) => keys[id % keys.length] as Row;
  const row = (id: number) => ({ name: `player ${id}`, x: 0, y: 0, gold: 1n << 40n, ...key(id) });
  const rows = Array.from({ length: ROWS }, (_, id) => row(id));
  const greeting = new Frame(0, table).welcome().snapshot(0, rows).writer.finish();
  let oldest = 0;
  const lap = Array.from({ length: LAP }, (_, index) => {
    const items = new Frame(null, table);
    for (let count = 1; count <= 20; count++) {
      const id = oldest + 1 + Math.floor(Math.random() * (ROWS - 1));
      items.transaction().update({ x: index, y: -index, ...key(id) });
      if (count % 5 === 0) items.delete(key(oldest)).insert(row(ROWS + oldest++));
    }
    return items.writer.finish();
  });
  const frames = Array.from({ length: FRAMES }, (_, index) => {
    const { writer } = new Frame(20 * index);
    writer.raw(lap[index % LAP] as Uint8Array);
    return writer.finish();
  });
  return [greeting, packed([greeting, ...frames]).slice(1)];
}
