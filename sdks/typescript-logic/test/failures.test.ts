// What only logic in TypeScript can do wrong.

import assert from "node:assert/strict";
import { test } from "node:test";
import { call, t } from "worldkeep-logic";
import { TestWorld } from "worldkeep-logic/testing";
import { writeGame } from "./inline.js";

const run = call("run", { takes: { deed: t.u32 }, returns: t.string }, () => "");
const FIRST_LINE = 4;

/** Each deed is a line of a call that returns text. The top level takes one line. */
async function gameOf(topLevel: string, deeds: string[], others: Record<string, string> = {}) {
  const game = writeGame(
    `const Row = table("row", { columns: { id: t.u8, big: t.option(t.u64), real: t.option(t.f32), text: t.option(t.string), who: t.option(t.identity), list: t.option(t.list(t.struct({ n: t.i8 }))), pair: t.option(t.array(t.bool, 2)), bytes: t.option(t.bytes), mood: t.option(t.enum("Mood", { Calm: t.unit })) }, key: "id" }); ${topLevel}
    const run = call("run", { takes: { deed: t.u32 }, returns: t.string }, ({ deed }) => { switch (deed) {
    ${deeds.map((deed, at) => `case ${at}: { ${deed}; return ""; }`).join("\n")}
    }});
    export default game({ tables: [Row], calls: [run] });`,
    others,
  );
  const world = await TestWorld.start({ game });
  return { world, ada: await world.connect("ada") };
}

/** Each deed must fail with that text, at its own line. */
async function expectFailures(topLevel: string, cases: [deed: string, text: string][]) {
  const { world, ada } = await gameOf(
    topLevel,
    cases.map(([deed]) => `Row.insert({ id: 99 }); ${deed}`),
  );
  for (const [deed, [source, text]] of cases.entries()) {
    const outcome = await ada.attempt(run, { deed });
    assert.ok(outcome.kind === "failed" && outcome.cause, `${source} gave ${outcome.kind}`);
    const all = outcome.cause.text + outcome.cause.backtrace;
    assert.ok(all.includes(text), `${source} gave ${all}`);
    assert.match(all, new RegExp(`in run at src/game.ts:${FIRST_LINE + deed}(;|$)`), source);
  }
  assert.deepEqual(await (await world.admin()).query("SELECT * FROM row"), []);
}

test("a value that does not fit its column fails the call", () => {
  const misfits = {
    "id: 256": "row.id is 256, but must be a whole number from 0 to 255",
    "id: -1": "row.id is -1,",
    "id: 1.5": "row.id is 1.5,",
    "id: NaN": "row.id is NaN,",
    "id: Infinity": "row.id is Infinity,",
    "id: 2 ** 32": "row.id is 4294967296,",
    "id: 1n": "row.id is 1n,",
    'id: "1"': 'row.id is "1",',
    "id: undefined": "row.id is undefined,",
    "id: Symbol()": "row.id is a symbol,",
    "id: { valueOf: () => 1 }": "row.id is an object,",
    "big: 1": "row.big is 1, but must be a bigint",
    "big: -1n": "row.big is -1n,",
    "big: -(2n ** 40n)": "row.big is -1099511627776n,",
    "big: 2n ** 64n": "row.big is 18446744073709551616n,",
    "real: 1e39": "within the range of an f32",
    "text: 5": "row.text is 5, but must be a string",
    'text: "😀".slice(0, 1)': "half of a surrogate pair",
    'who: "G".repeat(32)': "32 lower-case hexadecimal digits",
    'who: "0".repeat(31)': "32 lower-case hexadecimal digits",
    "list: [{ n: 1 }, { n: 128 }]": "row.list[1].n is 128,",
    "list: { length: 0 }": "row.list is an object, but must be an array",
    "pair: [true]": "row.pair is an array of length 1, but must be an array of length 2",
    "pair: [true, 1]": "row.pair[1] is 1, but must be a boolean",
    "bytes: [1]": "must be a Uint8Array",
    'mood: { tag: "Wild" }':
      'row.mood.tag is "Wild", but must be a variant with one of the tags Calm',
  };
  return expectFailures("", [
    ...Object.entries(misfits).map(([it, text]): [string, string] => [
      `Row.insert({ ...{ id: 1 }, ${it} })`,
      text,
    ]),
    ["Row.get(-1)", "row.id is -1,"],
    ["const row = Row.require(99); row.id = 1000; Row.update(row)", "row.id is 1000,"],
    ["cx.after(5000, run, { deed: 0 })", "such as `seconds(5)`"],
    ["cx.after(5n, run, { deed: -1 })", "run.deed is -1,"],
    ["cx.randomBelow(0)", "from 1 to 2^53"],
    ["cx.setTag(new Uint8Array(16))", "at most 15 bytes"],
  ]);
});

test("an error names its file and line", () =>
  expectFailures("const down = (n) => down(n + 1) + 1;", [
    ["undefined.x", "TypeError at src/game.ts:4: cannot read property 'x' of undefined"],
    ['throw new RangeError("far")', "RangeError at src/game.ts:5: far"],
    ['throw "text"', "Exception at src/game.ts:6: text"],
    ["throw null", "Exception at src/game.ts:7: null"],
    ["try { Row.require(1) } catch { throw 5 }", "Exception at src/game.ts:8: 5"],
    ["Row.insert({ id: 99 })", "Error at src/game.ts:9: cannot insert into `row`"],
    ["for (;;) Row.get(1)", "deadline of 20ms"],
    ["new Uint8Array(100 << 20)", "more than 64 MiB"],
    ['Row.insert({ id: 1, text: "x".repeat(70000) })', "limit"],
    ["setTimeout(() => {}, 1)", "use `cx.after`"],
    ['"Bearer " + secret("KEY")', "a secret is no string"],
    ['cx.fetch({ url: "https://a.example" }, run, { deed: 0 })', 'its `access` must be "timer"'],
    ['table("late", { columns: { id: t.u8 }, key: "id" })', "at a file's top level"],
  ]));

test("endless recursion, and results that do not fit, fail only their call", async () => {
  const deeds = [
    "down(0)",
    "return 5",
    "return (async () => '')()",
    "Promise.resolve().then(() => {})",
    "reject(t.u8, 1)",
    "return 'fine'",
  ];
  const { ada } = await gameOf("const down = (n) => down(n + 1) + 1;", deeds);
  const expected = [
    /RangeError at src\/game.ts:2: Maximum call stack size exceeded; in down at src\/game.ts:2/,
    /TypeError at src\/game.ts:3: the result is 5, but must be a string/,
    /TypeError at src\/game.ts:3: logic cannot be asynchronous/,
    /TypeError at src\/game.ts:3: logic cannot be asynchronous/,
    /TypeError at src\/game.ts:3: the rejection is 1, but must be a string/,
  ];
  for (const [deed, text] of expected.entries())
    await assert.rejects(ada.call(run, { deed }), text);
  assert.equal(await ada.call(run, { deed: 5 }), "fine");
});

test("a backtrace passes through files and libraries", async () => {
  const { ada } = await gameOf('import { outer } from "./more";', ["outer()"], {
    "src/more.ts":
      'import { inner } from "library";\n\nexport function outer(): void {\n  [1]\n    .map((it) => it)\n    .forEach(inner);\n}',
    "node_modules/library/index.js":
      'exports.inner = function deepest() {\n  throw new Error("deep");\n};',
  });
  await assert.rejects(ada.call(run, { deed: 0 }), {
    message:
      "`run` failed: Error at src/more.ts:6: deep; in deepest at node_modules/library/index.js:2; " +
      "in outer at src/more.ts:6; in run at src/game.ts:4",
  });
});

test("state that is kept at the top level fails the call", () => {
  const topLevel =
    "let count = 0, last; const state = { inner: { n: 1 } }, list = [1], map = new Map([[1, { n: 1 }]]), set = new Set(), " +
    "grid = new Uint8Array(4), day = new Date(0); class Match { static all = []; score = 0 } const match = new Match();";
  const deeds = [
    "count++",
    "count += 2",
    "last = cx.caller()",
    "last ??= 1",
    "[count] = [1]",
    "({ last } = { last: 1 })",
    "state.inner.n = 2",
    "state.more = 1",
    "delete state.inner",
    "list.push(2)",
    "list[0] = 2",
    "map.set(2, 2)",
    "map.get(1).n++",
    "set.add(1)",
    "grid[0] = 1",
    "grid.fill(1)",
    "day.setTime(5)",
    "Match.all.push(1)",
    "match.score++",
    "globalThis.kept = 1",
  ];
  return expectFailures(
    topLevel,
    deeds.map((it) => [it, "keep state in a table"]),
  );
});

test("every call finds scratch values, closures and libraries as the top level left them", async () => {
  const topLevel =
    'import { remember } from "library"; let total = 0; for (const it of [1, 2]) total += it; ' +
    "const buffer = scratch(new Uint32Array(1)), next = ((n) => () => ++n)(0), pattern = /a/g, bytes = Uint8Array.of(7);";
  const touch =
    "let count = total; count++; Array.prototype.seen = ([].seen ?? 0) + 1; Row.upsert({ id: 1, bytes }); " +
    'const found = [count, ++buffer[0], next(), remember(), pattern.test("a"), [].seen, Row.get(1).bytes].join()';
  const deeds = ["return found", "reject(found)", "throw found", "for (;;);"].map(
    (it) => `${touch}; ${it}`,
  );
  const library = {
    "node_modules/library/index.js": "let calls = 0; export const remember = () => ++calls;",
  };
  const { ada } = await gameOf(topLevel, deeds, library);
  for (const deed of [0, 0, 1, 2, 3]) {
    await ada.attempt(run, { deed });
    assert.equal(await ada.call(run, { deed: 0 }), "4,1,1,1,true,1,7");
  }
});

test("cycles fail no call, however many objects the top level holds", async () => {
  const topLevel = "const many = scratch(Array.from({ length: 300_000 }, (_, n) => ({ n })));";
  const cycles =
    "for (let n = 0; n < 1000; n++) { const it = { n }; it.self = it } return String(many[299_999].n)";
  const { ada } = await gameOf(topLevel, [cycles]);
  for (let calls = 0; calls < 1500; calls++)
    assert.equal(await ada.call(run, { deed: 0 }), "299999");
});

test("a long call collects its cycles", async () => {
  // Together they are more than even this hook may have.
  const game = writeGame(`export default game({ init() {
    for (let n = 0; n < 1000; n++) { const it = { bytes: new Uint8Array(4 << 20) }; it.self = it }
  } });`);
  await TestWorld.start({ game });
});

test("a getter may use tables, and change the row, while that is written", async () => {
  const deed = `Row.insert({ id: 1, text: "first" }); const row = { ...Row.require(1), id: 2 }, ready = Row.require(1);
    Row.insert({ id: 3, get text() { return Row.require(1).text }, bytes: Uint8Array.of(1) });
    ready.list = [{ get n() { for (let n = 0; n < 99; n++) ready["more" + n] = n; ready.bytes = Uint8Array.of(2); return 5 } }];
    Row.update(ready); return [Row.require(3).text, Row.require(1).list[0].n, Row.require(1).bytes].join()`;
  const { ada } = await gameOf("", [deed]);
  assert.equal(await ada.call(run, { deed: 0 }), "first,5,2");
});

test("the clock, the log and text work as in other JavaScript", async () => {
  const deed = `console.log("gold", 5n, { a: [1n] }, new Set([2]));
    return new Date().toISOString() + new TextDecoder().decode(new TextEncoder().encode("é\\ud800"))`;
  const { world, ada } = await gameOf("", [deed]);
  assert.equal(await ada.call(run, { deed: 0 }), "2030-01-01T00:00:00.000Zé\uFFFD");
  assert.deepEqual(await world.takeLog(), [
    { level: "info", source: "run", text: 'gold 5 {"a":["1"]} [2]', backtrace: "" },
  ]);
});

test("an error that a promise swallows still fails the call", async () => {
  const deeds = ['reject("poor")', 'throw new Error("wrong")'].map(
    (end) => `[1].forEach(async (id) => { Row.insert({ id }); ${end} })`,
  );
  const { world, ada } = await gameOf("", deeds);
  for (const deed of deeds.keys())
    await assert.rejects(ada.call(run, { deed }), /cannot be asynchronous/);
  assert.deepEqual(await (await world.admin()).query("SELECT * FROM row"), []);
});

test("a library may read the clock and draw numbers as it loads", async () => {
  const library = {
    "node_modules/library/index.js": "exports.seen = [Date.now(), Math.random() < 1];",
  };
  const { ada } = await gameOf('import { seen } from "library";', ["return seen.join()"], library);
  assert.equal(await ada.call(run, { deed: 0 }), "0,true");
});

test("a clone of a constant can be changed", async () => {
  const topLevel =
    "const KIT = { list: [{ n: 1n }], map: new Map([[1, new Set([2])]]), bytes: Uint8Array.of(3) }; KIT.self = KIT;";
  const deed = `const it = structuredClone(KIT); it.list[0].n++; it.map.get(1).add(4); it.self.bytes[0]++;
    return [it, KIT].flatMap(({ list, map, bytes }) => [list[0].n, map.get(1).size, bytes[0]]).join()`;
  const { ada } = await gameOf(topLevel, [deed]);
  assert.equal(await ada.call(run, { deed: 0 }), "2,2,4,1,1,3");
});
