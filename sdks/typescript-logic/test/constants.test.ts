// What the top level holds is constant.

import assert from "node:assert/strict";
import { test } from "node:test";
import { build } from "worldkeep-logic/build";
import { expectFailures, gameOf, run } from "./deeds.js";
import { writeGame } from "./inline.js";
import { expectAsInNode, programOf } from "./programs/compare.js";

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

test("every call finds scratch values and libraries as the top level left them", async () => {
  const topLevel =
    'import { remember } from "library"; let total = 0; for (const it of [1, 2]) total += it; ' +
    "const buffer = scratch(new Uint32Array(1)), next = scratch(((n) => () => ++n)(0)), pattern = /a/g, bytes = Uint8Array.of(7);";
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

test("a clone of a constant can be changed", async () => {
  const topLevel =
    "const KIT = { list: [{ n: 1n }], map: new Map([[1, new Set([2])]]), bytes: Uint8Array.of(3) }; KIT.self = KIT;";
  const deed = `const it = structuredClone(KIT); it.list[0].n++; it.map.get(1).add(4); it.self.bytes[0]++;
    return [it, KIT].flatMap(({ list, map, bytes }) => [list[0].n, map.get(1).size, bytes[0]]).join()`;
  const { ada } = await gameOf(topLevel, [deed]);
  assert.equal(await ada.call(run, { deed: 0 }), "2,2,4,1,1,3");
});

test("state fails the call wherever it is hidden", () => {
  const hidden = {
    "class A { #n = 0; up() { this.#n++ } } const a = new A();": "a.up()",
    "class B { #all = new Set(); add() { this.#all.add(1) } } const b = new B();": "b.add()",
    "class C { static #n = 0; static up() { C.#n++ } }": "C.up()",
    "class D extends Map {} const d = new D();": "d.set(1, 1)",
    "const e = Object.freeze(new Map([[1, 1]]));": "e.clear()",
    "const f = (function* () { yield 1 })();": "f.next()",
    "namespace G { export class Inner { n = 0 } } const g = new G.Inner();": "g.n++",
    "const h = Object.create({ n: 0 });": "h.n++",
    "let i;": "for (i of [1]);",
    "globalThis.j = { n: 0 }; globalThis.k = 0;": "j.n++",
    "": "k++",
    "let __l = 0;": "__l++",
    "const import_m = [];": "import_m.length = 1",
    "const n = ((count) => () => ++count)(0);": "n()",
    "const o = ((seen) => ({ add: () => seen.push(1) }))([]);": "o.add()",
    "const p = [1, 2].values();": "p.next()",
    "const q = { n: 0 };": 'Reflect.set(q, "n", 1)',
    "const r = { n: 0 };": 'Object.defineProperty(r, "n", { value: 1 })',
    "const s = new Proxy({ n: 0 }, {});": "s.n++",
    "const u = new WeakMap(), v = {};": "u.set(v, 1)",
    "const w = [].push.bind([]);": "w(1)",
    "const x = {};": "Object.setPrototypeOf(x, null)",
    "for (var y = 0; y < 1; y++);": "y++",
    "using resource = null; let afterUsing = 0;": "afterUsing++",
    "const z = [2, 1];": "z.sort()",
    "const traced = (it) => it; class Z { @traced accessor n = 0 } const zed = new Z();": "zed.n++",
  };
  const cases = Object.values(hidden).map((it): [string, string] => [it, "keep state in a table"]);
  return expectFailures(Object.keys(hidden).join(" "), cases);
});

test("an old library cannot change a constant in silence", async () => {
  const library = { "node_modules/old/index.js": "exports.bump = function (it) { it.n++ };" };
  const { ada } = await gameOf(
    'import { bump } from "old"; const KIT = { n: 0 };',
    ["bump(KIT)"],
    library,
  );
  await assert.rejects(ada.call(run, { deed: 0 }), /game.ts:4: `n` cannot be changed/);
});

test("a library that a closure holds may change its own state, and not the game's", async () => {
  const library = `var Ids = { last: 0, next: function () { return ++Ids.last } }; exports.Ids = Ids;
    exports.counter = function () { return function (it) { return ++it.n }.bind(null, { n: 0 }) };
    exports.copy = function (it) { return Object.assign({}, it) };
    exports.bag = function () { return { n: 0, up: function () { this.n++ } } };`;
  const topLevel = `import old from "old"; const holding = (it) => () => it, held = holding(old), count = old.counter(),
    own = holding({ n: 0, next: old.Ids.next }), copy = holding(old.copy({ n: 0 })), both = holding(old.bag()), bag = both();`;
  const changes = ["own().n++", "copy().n++", "bag.up()"];
  const { ada } = await gameOf(
    topLevel.replace("\n", ""),
    [...changes, "return [held().Ids.next(), count()].join()"],
    { "node_modules/old/index.js": library },
  );
  for (const deed of changes.keys())
    await assert.rejects(ada.call(run, { deed }), /`n` cannot be changed/);
  for (const _ of [1, 2]) assert.equal(await ada.call(run, { deed: changes.length }), "1,1");
});

test("a call that keeps no state cannot tell that the top level is constant", () => {
  const bodies = [
    'const orc = Object.create(ORC); orc.health--; return [orc, Reflect.set(orc, "armour", 1), ORC]',
    "return [Object.isFrozen(ORC), Object.getOwnPropertyDescriptor(ORC, 'health'), Object.freeze(ORC)]",
    "class Elite extends Monster {} Elite.count++; const it = new Elite(); it.hit = 1; return [Elite.count, it]",
    "const list = []; list.map = 1; return [list.map, arrays === Array.prototype, nothing]",
    "return [new Uint8Array(TILES.buffer.slice(1)).fill(9), new Uint8Array(structuredClone(TILES.buffer)), TILES]",
    "const key = {}; return [extras.set(key, 1).get(key), seen.delete(5), [...LIST].reverse(), LIST.toSorted()]",
    "try { throw FAULT } catch (error) { return error.message }",
    "seen.set = seen.add = seen.clear = seen.delete = () => {}; return Object.isFrozen(Object.freeze(seen))",
    "return [roll(), roll(), new Counter().up()]",
  ];
  const main = `import { roll, Counter } from "loot";
    const ORC = { health: 30, armour: 2 }, arrays = Array.prototype, TILES = Uint8Array.of(1, 2), LIST = [2, 1];
    const extras = new WeakMap(), seen = new Set(), FAULT = new Error("fault");
    class Monster { static count = 0; hit() {} } let nothing = () => {}; nothing = null;`;
  const map = {
    version: 3,
    sources: ["webpack://loot/./src/a.js"],
    names: [],
    mappings: "AAAA;AACA",
  };
  return expectAsInNode(
    {
      "src/main.js": main + programOf(bodies)["src/main.js"],
      "node_modules/loot/package.json": '{"type": "module", "main": "index.js"}',
      "node_modules/loot/index.js":
        "let cached, n = 0;\nexport const roll = () => cached ??= 5; export class Counter { up() { return ++n } }\n//# sourceMappingURL=index.js.map\n",
      "node_modules/loot/index.js.map": JSON.stringify(map),
    },
    bodies,
  );
});

test("a call can make an object of a class with decorators and private fields", async () => {
  const topLevel =
    "const traced = (it) => it; class Orc { #n = 9; @traced accessor m = 1; @traced hit() { return --this.#n + ++this.m } }";
  const { ada } = await gameOf(topLevel, ["return String(new Orc().hit())"]);
  assert.equal(await ada.call(run, { deed: 0 }), "10");
});

test("a constant typed array adds only its bytes to a module", async () => {
  const size = async (bytes: number) =>
    (
      await build(
        writeGame(`export const MAP = new Uint8Array(${bytes}).fill(1); export default game({});`),
      )
    ).length;
  assert.ok((await size(4 << 20)) - (await size(1)) < 5 << 20);
});
