/**
 * Row changes for each second of processor time, from a frame's bytes to a listener that reads each
 * row: first with no network, then through a WebSocket. All tables pass through one process, as in a
 * game, so the later ones run on code that is no longer specialised to one kind of row.
 */

import { fork } from "node:child_process";
import { once } from "node:events";
import { Client, type Row, TableDef } from "worldkeep";
import { CHANGES, framesOf, LAST_OFFSET, ROWS, WORKLOADS, type Workload } from "./bench-frames.js";
import { report } from "./figures.js";
import { Scripted } from "./frames.js";

const LOOK_UPS = 100 * ROWS;

function secondsSince(started: NodeJS.CpuUsage): number {
  const { user, system } = process.cpuUsage(started);
  return (user + system) / 1e6;
}

async function changeRate(client: Client, { table }: Workload, send: () => void): Promise<number> {
  let changes = 0;
  const applied = new Promise<void>((resolve) => {
    client.on("update", (update) => {
      for (const change of update.changes.of(table)) {
        if (typeof (change.new ?? change.old).x === "number") changes++;
      }
      if (update.offset === LAST_OFFSET) resolve();
    });
  });
  const started = process.cpuUsage();
  send();
  await applied;
  if (changes !== CHANGES) throw new Error(`only ${changes} changes arrived`);
  return changes / secondsSince(started);
}

function lookUpRate(client: Client, { table }: Workload): number {
  const rows = client.cache.table(table);
  const keys = Array.from(rows, (row) => table.key.map((name) => row[name])).map((columns) =>
    columns.length === 1 ? columns[0] : columns,
  );
  const started = process.cpuUsage();
  for (let count = 0; count < LOOK_UPS; count++) {
    if (!rows.get(keys[(7919 * count) % ROWS])) throw new Error("a row is missing");
  }
  return LOOK_UPS / secondsSince(started);
}

for (const workload of WORKLOADS) {
  const name = `caches/typescript/${workload.name}`;
  const [greeting, frames] = framesOf(workload);
  const node = new Scripted({ tables: [workload.table] });
  const socket = await node.accept();
  socket.receive(greeting);
  const send = () => {
    for (const frame of frames) socket.receive(frame);
  };
  report(name, await changeRate(node.client, workload, send), "changes/s");
  report(`${name}/get`, lookUpRate(node.client, workload), "look-ups/s");
  node.stop();
}

const [plain] = WORKLOADS as [Workload];
const [greeting, frames] = framesOf(plain);
const columns = [
  ["y", "i16"],
  ["x", "i16"],
  ["id", "i32"],
] as const;
const older = new Scripted({
  tables: [
    new TableDef("avatar", columns, ["id"], function (row: Row) {
      this.y = row.y;
      this.x = row.x;
      this.id = row.id;
    }),
  ],
});
const socket = await older.accept();
socket.receive(greeting);
const send = () => {
  for (const frame of frames) socket.receive(frame);
};
report(
  "caches/typescript/older_bindings",
  await changeRate(older.client, plain, send),
  "changes/s",
);
older.stop();

const node = fork(new URL("bench-node.js", import.meta.url));
for (const workload of WORKLOADS) {
  const [port] = await once(node, "message");
  const options = { nodes: [`ws://127.0.0.1:${port}`], silenceMaxMs: 60_000 };
  const client = new Client({ ...options, tables: [workload.table] });
  await client.ready();
  const rate = await changeRate(client, workload, () => node.send("start"));
  report(`caches/typescript/${workload.name}/socket`, rate, "changes/s");
  client.reconnect();
  await client.close();
}
