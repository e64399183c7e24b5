/** The fast paths, against plain ways of doing the same. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { DecodeError, fromHex, toHex } from "../dist/binary.js";
import * as c from "../dist/codec.js";
import { RowMap } from "../dist/rows.js";

function varint(value: bigint): Uint8Array {
  if (value < 0x80n) return Uint8Array.of(Number(value));
  return Uint8Array.of(Number(value & 0x7fn) | 0x80, ...varint(value >> 7n));
}

test("integers are exact on both sides of every power of two", () => {
  for (let bits = 0n; bits <= 70n; bits++) {
    for (const value of [(1n << bits) - 1n, 1n << bits, (1n << bits) + 1n, (1n << bits) / 3n]) {
      const bytes = varint(value);
      const cases = [
        [c.u64, 64n, value],
        [c.i64, 64n, value % 2n === 0n ? value / 2n : -(value + 1n) / 2n],
        [c.counter, 53n, Number(value)],
        [c.u32, 32n, Number(value)],
      ] as [c.Codec<unknown>, bigint, unknown][];
      for (const [codec, width, decoded] of cases) {
        if (value >> width === 0n) {
          assert.deepEqual([c.decode(codec, bytes), c.encode(codec, decoded)], [decoded, bytes]);
        } else {
          assert.throws(() => c.decode(codec, bytes), DecodeError);
          assert.throws(() => c.encode(codec, decoded), TypeError);
        }
      }
      const padded = Uint8Array.of(...bytes.map((byte) => byte | 0x80), 0);
      assert.throws(() => c.decode(c.u64, padded), DecodeError);
    }
  }
});

test("text and hexadecimal are right at every length", () => {
  for (let length = 0; length < 200; length++) {
    const ascii = "The quick brown fox\0\x7f".repeat(10).slice(0, length);
    for (const text of [ascii, `${ascii}é`, `😀${ascii}`]) {
      const utf8 = Buffer.from(text);
      const bytes = Uint8Array.of(...varint(BigInt(utf8.length)), ...utf8);
      assert.deepEqual([c.decode(c.string, bytes), c.encode(c.string, text)], [text, bytes]);
      assert.equal(toHex(utf8), utf8.toString("hex"));
      assert.deepEqual(fromHex(utf8.toString("hex").toUpperCase()), new Uint8Array(utf8));
    }
  }
  for (const text of ["a", "0g", "0é", "0\u212a"]) assert.throws(() => fromHex(text), TypeError);
});

test("a map of rows keeps its keys apart while it grows and shrinks", () => {
  // So many that some share their whole hash, both among the short keys and among the long.
  const COUNT = 400_000;
  const keys = Array.from({ length: COUNT }, (_, id) => {
    const bytes = c.encode(c.string, `${id}`.padStart(id % 2 === 0 ? 6 : 40));
    return { bytes, start: 0, end: bytes.length };
  });
  const map = new RowMap<number>();
  const model = new Set<number>();
  const toggle = (id: number) => {
    const key = keys[id] ?? assert.fail();
    const place = map.find(key);
    assert.equal(map.rows[place], model.has(id) ? id : undefined);
    assert.equal(map.add(key, id), !model.has(id));
    if (model.delete(id)) map.remove(place);
    else model.add(id);
    assert.equal(map.rows.length, model.size);
  };
  for (const id of keys.keys()) toggle(id);
  for (const id of keys.keys()) toggle(id ** 2 % 99_991);
  for (const id of [...model]) toggle(id);
  for (const id of keys.keys()) toggle(id ** 2 % 101);
});
