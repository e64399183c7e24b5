/** Holds the SDK to Rust's conversions, from standard input. The runner's `recodes.rs` has the format. */

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { DecodeError, fromHex, toHex } from "../dist/binary.js";
import { decode } from "../dist/codec.js";
import { typeCodec } from "../dist/types.js";
import { Crossing, convert, ifMatching, type Recode } from "../dist/versions.js";

function converted(recode: Recode, value: string): string {
  try {
    return toHex(convert(recode, fromHex(value)));
  } catch (error) {
    if (error instanceof DecodeError) return "!";
    throw error;
  }
}

let pairs = 0;
for await (const line of createInterface({ input: process.stdin })) {
  const [direction, gone = "", from = "", to = "", kind, ...values] = line.split(" ");
  const crossing = new Crossing(direction as "reading" | "sending", gone.split(","));
  const recode = ifMatching(() =>
    crossing.recode(decode(typeCodec, fromHex(from)), decode(typeCodec, fromHex(to))),
  );
  assert.equal(
    recode?.isCopy ? "copy" : recode?.isLossy ? "lossy" : recode ? "exact" : "mismatch",
    kind,
    line,
  );
  for (const [value = "", expected] of values.map((it) => it.split(">"))) {
    assert.equal(recode && converted(recode, value), expected, line);
  }
  pairs++;
}
assert(pairs > 0);
console.log(`ok: ${pairs} pairs of types`);
