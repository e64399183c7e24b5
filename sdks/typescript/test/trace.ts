/** Replays the Rust client's trace from standard input. `crates/transport/examples/trace.rs` has the format. */

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { fromHex, Reader, toHex } from "../dist/binary.js";
import { Path } from "../dist/datagram/path.js";

let path: Path | undefined;
let now = 0;
/** What this end has put out, and the trace has not shown yet. */
const output: string[] = [];
const counts = new Map<string, number>();
const show = (word: string, bytes: Uint8Array = new Uint8Array()) =>
  output.push(`${now} ${word} ${toHex(bytes)}`);

const inputs: Record<string, (path: Path, bytes: Uint8Array) => unknown> = {
  send: (path, bytes) => path.send(now, bytes),
  reliable: (path, bytes) => path.receiveReliable(now, bytes),
  datagram: (path, bytes) => path.receiveDatagram(now, bytes),
  finish: (path) => path.finish(now),
  tick: () => {},
};

for await (const line of createInterface(process.stdin)) {
  const [time, word, hex] = line.split(" ") as [string, string, string];
  const where = `connection ${counts.get("keys")} at ${time} ms`;
  counts.set(word, (counts.get(word) ?? 0) + 1);
  const input = inputs[word];
  if (!input && word !== "keys") {
    assert.equal(output.shift(), line, where);
    continue;
  }
  assert.deepEqual(output, [], where);
  now = Number(time);
  if (!input || !path) {
    path = new Path(now, new Reader(fromHex(hex)), {
      sendDatagram: (bytes) => show("sent", bytes),
      sendReliably: (bytes) => show("sent-reliably", bytes),
    });
    continue;
  }
  const hadDied = path.hasWebSocketDied;
  for (const message of (input(path, fromHex(hex)) ?? []) as Uint8Array[])
    show("delivered", message);
  if (path.nextWake <= now) path.poll(now);
  if (path.hasWebSocketDied && !hadDied) show("died");
}
for (const word of [...Object.keys(inputs), "delivered", "sent", "sent-reliably", "died"]) {
  assert.ok(counts.has(word), `the trace has no \`${word}\``);
}
console.log(`The datagram path did as the Rust client's in ${counts.get("sent")} datagrams.`);
