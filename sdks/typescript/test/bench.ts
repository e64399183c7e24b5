/**
 * Row changes for each second of processor time, from a frame's bytes to a listener, with no
 * network. A frame is 20 transactions that each move a row; every fifth also takes a row out of view
 * and brings one in.
 */

import { type Field, TableDef } from "worldkeep";
import { report } from "./figures.js";
import { Frame, Scripted } from "./frames.js";

const ROWS = 10_000;
const FRAMES = 20_000;
const COLUMNS: Field[] = [
  ["name", "string"],
  ["x", "i32"],
  ["y", "i32"],
  ["gold", "u64"],
];

async function measure(title: string, key: Field[]): Promise<void> {
  const table = new TableDef(
    "avatar",
    [...key, ...COLUMNS],
    key.map(([name]) => name),
  );
  const keyOf = (id: number) => Object.fromEntries(key.map(([name]) => [name, id]));
  const row = (id: number) => ({ ...keyOf(id), name: `player ${id}`, x: 0, y: 0, gold: 1n << 40n });
  const frames = [];
  let oldest = 0;
  for (let index = 0; index < FRAMES; index++) {
    const frame = new Frame(20 * index, table);
    for (let count = 1; count <= 20; count++) {
      const id = oldest + 1 + Math.floor(Math.random() * (ROWS - 1));
      frame.transaction().update({ ...keyOf(id), x: index, y: -index });
      if (count % 5 === 0) frame.delete(keyOf(oldest)).insert(row(ROWS + oldest++));
    }
    frames.push(frame.writer.finish());
  }

  const node = new Scripted({ tables: [table] });
  const socket = await node.accept();
  socket.receive(
    new Frame(0, table).welcome().snapshot(
      0,
      Array.from({ length: ROWS }, (_, id) => row(id)),
    ),
  );
  let changes = 0;
  node.client.on("update", (update) => {
    changes += update.changes.of(table).length;
  });
  const started = process.cpuUsage();
  for (const frame of frames) socket.receive(frame);
  const { user, system } = process.cpuUsage(started);
  const seconds = (user + system) / 1e6;
  node.stop();
  if (changes !== FRAMES * 28) throw new Error(`only ${changes} changes arrived`);
  report(`caches/typescript/${title}`, changes / seconds, "changes/s");
}

await measure("u32_key", [["id", "u32"]]);
await measure("u64_key", [["id", "u64"]]);
await measure("two_column_key", [
  ["zone", "u32"],
  ["id", "u64"],
]);
