// A value of any type comes back from a row as it went in, also after a call has read and updated the row.

import assert from "node:assert/strict";
import { test } from "node:test";
import { call, t } from "worldkeep-logic";
import { TestWorld } from "worldkeep-logic/testing";
import { writeGame } from "./inline.js";
import { Dice, seeds } from "./programs/dice.js";

interface RandomType {
  readonly source: string;
  readonly kind?: "option" | "unit";
  value(): unknown;
}

const SCALARS: Record<string, unknown[]> = {
  bool: [true, false],
  i8: [-128, 0, 127],
  u32: [0, 2 ** 32 - 1],
  i64: [-(2n ** 63n), -1n, 0n, 2n ** 40n],
  u64: [0n, 2n ** 64n - 1n],
  f64: [0, -0, 0.1, Number.NaN, -Infinity],
  string: ["", "\0", "é😀", "a".repeat(600)],
  bytes: [new Uint8Array(), Uint8Array.of(0, 255)],
};

function randomType(dice: Dice, depth: number, name: string): RandomType {
  const [scalar, values] = dice.pick(...Object.entries(SCALARS));
  if (depth === 0 || dice.below(5) === 0)
    return { source: `t.${scalar}`, value: () => dice.pick(...values) };
  const [inner, other] = [
    randomType(dice, depth - 1, `${name}A`),
    randomType(dice, depth - 1, `${name}B`),
  ];
  const option = (source: string, some: () => unknown): RandomType => ({
    source: `t.option(${source})`,
    kind: "option",
    value: () => (dice.below(3) === 0 ? null : some()),
  });
  const list = (source: string, length: () => number) => ({
    source,
    value: () => dice.many(length(), inner.value),
  });
  return dice.pick(
    option(inner.source, () => (inner.kind === "option" ? [inner.value()] : inner.value())),
    option(dice.pick("t.unit", `t.struct("${name}", {})`), () => ({})),
    list(`t.list(${inner.source})`, () => dice.below(3)),
    list(`t.array(${inner.source}, 2)`, () => 2),
    {
      source: `t.struct("${name}", { a: ${inner.source}, b: ${other.source} })`,
      value: () => ({ a: inner.value(), b: other.value() }),
    },
    {
      source: `t.enum("${name}", { Bare: t.unit, Full: ${inner.source} })`,
      value: () => dice.pick<unknown>({ tag: "Bare" }, { tag: "Full", value: inner.value() }),
    },
  );
}

for (const seed of seeds(3)) {
  test(`rows keep values of random types, with seed ${seed}`, async () => {
    const dice = new Dice(seed);
    const types = dice.many(20, (at) => randomType(dice, 3, `Type${at}`));
    const game =
      writeGame(`const columns = { id: t.u8, ${types.map((it, at) => `c${at}: ${it.source}`)} };
      const Row = table("row", { columns, key: "id" });
      export default game({ tables: [Row], calls: [call("keep", { takes: columns, returns: Row.row }, (row) => {
        Row.upsert(row); Row.update(Row.require(1)); return Row.require(1);
      })] });`);
    const admin = await (await TestWorld.start({ game })).admin();
    const keep = call("keep", { takes: { id: t.u8 } }, () => {});
    for (let round = 0; round < 10; round++) {
      const row = { id: 1, ...Object.fromEntries(types.map((it, at) => [`c${at}`, it.value()])) };
      assert.deepEqual(await admin.call(keep, row), row);
      assert.deepEqual(await admin.query("SELECT * FROM row"), [row]);
    }
  });
}

test("`undefined` is neither a marker nor its absence", async () => {
  const game =
    writeGame(`const Row = table("row", { columns: { id: t.u8, vip: t.option(t.unit) }, key: "id" });
    export default game({ tables: [Row], init() { Row.insert({ id: 1, vip: Row.get(2)?.vip }) } });`);
  await assert.rejects(TestWorld.start({ game }), /row.vip is undefined, but must be `{}` or null/);
});
