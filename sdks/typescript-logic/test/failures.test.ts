// What only logic in TypeScript can do wrong.

import assert from "node:assert/strict";
import { test } from "node:test";
import { TestWorld } from "worldkeep-logic/testing";
import { expectFailures, gameOf, run } from "./deeds.js";
import { writeGame } from "./inline.js";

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

test("a call that leaves work to a promise does not commit", async () => {
  const never = "new Promise(() => {})";
  const deeds = [
    `(async () => { await ${never}; Row.delete(1) })()`,
    `(async function* () { await ${never} })().next()`,
    `${never}.then(() => Row.delete(1))`,
    "later(() => Row.delete(1))",
  ];
  const library = {
    "node_modules/library/index.js": `export let ready = false; Promise.resolve().then(() => { ready = true });
      export const later = async (work) => { await ${never}; work() }, idle = () => ${never}.then(() => {});`,
  };
  const { world, ada } = await gameOf(
    'import { idle, later, ready } from "library";',
    [
      ...deeds.map((it) => `Row.insert({ id: 1 }); ${it}`),
      `idle(); ${never}; return String(ready)`,
    ],
    library,
  );
  for (const deed of deeds.keys()) {
    const message = new RegExp(`cannot be asynchronous.* the promise at src/game.ts:${4 + deed}`);
    await assert.rejects(ada.call(run, { deed }), message);
  }
  assert.equal(await ada.call(run, { deed: deeds.length }), "true");
  assert.deepEqual(await (await world.admin()).query("SELECT * FROM row"), []);
});

test("a library in a conversion gets neither the clock nor random numbers", async () => {
  const hero = (more: string) =>
    `const Hero = table("hero", { columns: { id: t.u8, ${more} }, key: "id" });`;
  const first = `${hero("")} export default game({ tables: [Hero], init() { Hero.insert({ id: 1 }) } });`;
  const world = await TestWorld.start({ game: writeGame(first) });
  for (const source of ["Date.now()", "Math.random()"]) {
    const next = `import { made } from "library"; ${hero("code: t.f64")}
      const add = conversion("add", { from: { id: t.u8 }, to: Hero }, ({ id }) => ({ id, code: made() }));
      export default game({ tables: [Hero], conversions: [add] });`;
    const library = { "node_modules/library/index.js": `export const made = () => ${source};` };
    await assert.rejects(world.publish(writeGame(next, library)), /depends on its row alone/);
  }
});

test("each row of a job, and what follows it, gets the arguments afresh", async () => {
  const game = writeGame(`
    const Hero = table("hero", { columns: { id: t.u8, bag: t.string }, key: "id", indexes: { id: { unique: true, ordered: true } } });
    const takes = { count: t.u8, bytes: t.bytes, gifts: t.list(t.struct({ n: t.u8 })) };
    const change = (it) => [it.count++, it.bytes[0]++, it.gifts[0].n++, it.gifts.push({ n: 0 })].join();
    const done = call("done", { takes, access: "timer" }, (it) => Hero.insert({ id: 9, bag: change(it) }));
    const give = job("give", { index: Hero.by.id, rows: 3, takes, afterwards: done }, ({ id }, it) => Hero.update({ id, bag: change(it) }));
    export default game({ tables: [Hero], calls: [give, done], init() {
      for (const id of [1, 2]) Hero.insert({ id, bag: "" });
      cx.after(0n, give, { count: 1, bytes: Uint8Array.of(1), gifts: [{ n: 1 }] });
    } });`);
  const world = await TestWorld.start({ game });
  await world.advance(1_000_000n);
  const rows = await (await world.admin()).query("SELECT * FROM hero");
  assert.deepEqual(
    rows.map((it) => it.bag),
    Array(3).fill("1,1,1,2"),
  );
});

test("what the engine lacks throws", () =>
  expectFailures("", [
    ['/(a)/.test("a") && RegExp.$1', "logic has no `RegExp.$1`"],
    [
      'new Date().toLocaleString("en-US", { timeZone: "Pacific/Honolulu" })',
      "the option `timeZone`",
    ],
    ['new Date().toLocaleDateString("de")', "the locale de"],
    ["[1.5].toLocaleString(undefined, { maximumFractionDigits: 0 })", "has no `Intl`"],
    ['"a10".localeCompare("a9", "en", { numeric: true })', "the option `numeric`"],
    ['"i".toLocaleUpperCase("tr")', "the locale tr"],
    ["structuredClone(1, { transfer: [new ArrayBuffer(1)] })", "no `transfer`"],
  ]));

test("no `catch` hides that `Intl` or `URL` is missing, except while a library loads", async () => {
  const files = {
    "node_modules/checks/index.js": `exports.works = function (run) { try { run(); return true } catch (_) { return false } };
      exports.isUrl = (text) => exports.works(() => new URL(text));
      exports.hasZones = exports.works(() => new Intl.DateTimeFormat());
      exports.tidies = () => exports.works(() => Intl.getCanonicalLocales("en-US"));
      exports.hasBuffer = () => exports.works(() => Buffer.from(""));`,
  };
  const topLevel = 'import { works, isUrl, hasZones, hasBuffer, tidies } from "checks"; tidies();';
  const deeds = [
    'isUrl("https://a.example")',
    "works(() => new Intl.PluralRules())",
    "try { new URLSearchParams() } catch {}",
    "return [typeof Intl, globalThis.URL, hasZones, hasBuffer(), tidies()].join()",
  ];
  const { ada } = await gameOf(topLevel, deeds, files);
  for (const deed of [0, 1, 2]) {
    const message = new RegExp(`ReferenceError at src/game.ts:${4 + deed}: logic has no`);
    await assert.rejects(ada.call(run, { deed }), message);
  }
  assert.equal(await ada.call(run, { deed: 3 }), "undefined,,false,false,false");
  await assert.rejects(
    gameOf(`${topLevel} isUrl("");`, [], files),
    /game.ts:2: logic has no `URL`/,
  );
});

test("a conversion that differs inside an enum is told which column differs", async () => {
  const mood = (variants: string) => `{ id: t.u8, mood: t.enum("Mood", { ${variants} }) }`;
  const hero = (columns: string) =>
    `const Hero = table("hero", { columns: ${columns}, key: "id" });`;
  const first = `${hero(mood("Calm: t.u8"))} export default game({ tables: [Hero], init() { Hero.insert({ id: 1, mood: { tag: "Calm", value: 1 } }) } });`;
  const next = `${hero("{ id: t.u8, mood: t.u8 }")}
    const up = conversion("up", { from: ${mood("Calm: t.string")}, to: Hero }, ({ id }) => ({ id, mood: 0 }));
    export default game({ tables: [Hero], conversions: [up] });`;
  const world = await TestWorld.start({ game: writeGame(first) });
  await assert.rejects(world.publish(writeGame(next)), /they differ within `mood`/);
});

test("a negative member of an enum can be raised to a power", async () => {
  const { ada } = await gameOf("enum Turn { Left = -3, Half = -0.5 }", [
    'return [Turn.Left ** 2, 1 - Turn.Half ** Turn.Left ** 0, "-1 /* Left */ ** 2"].join()',
  ]);
  assert.equal(await ada.call(run, { deed: 0 }), "9,1.5,-1 /* Left */ ** 2");
});

test("TypeScript's own declarations keep their meaning", async () => {
  const topLevel = `enum A { X = 1 } export const enum B { Y = 2 } enum A { Z = 3 } export namespace C { export const n = A.Z }
    export enum D { W = "w".length } var /* old */ e = e ?? 4, f = f ?? 5; abstract class G { static n = G.name }`;
  const { ada } = await gameOf(topLevel.replace("\n", ""), [
    "return [A[1], B.Y, C.n, D.W, e, f, G.n].join()",
  ]);
  assert.equal(await ada.call(run, { deed: 0 }), "X,2,3,1,4,5,G");
});
