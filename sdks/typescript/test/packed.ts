/** Holds the SDK to Rust's unpacking, from standard input. The runner's `packed.rs` has the format. */

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { DecodeError, fromHex, toHex } from "../dist/binary.js";
import { Unpacker } from "../dist/unpacker.js";

let connections = 0;
for await (const line of createInterface({ input: process.stdin })) {
  const unpacker = new Unpacker();
  const frames: [Uint8Array, string][] = [];
  for (const [message = "", plain = ""] of line.split(" ").map((it) => it.split(">"))) {
    if (plain === "!") assert.throws(() => unpacker.unpack(fromHex(message)), DecodeError, line);
    else frames.push([unpacker.unpack(fromHex(message)), plain]);
  }
  // Only now, since a frame may wait while later ones are unpacked.
  for (const [frame, plain] of frames) assert.equal(toHex(frame), plain);
  connections++;
}
assert(connections > 0);
console.log(`ok: ${connections} connections' packed frames`);
