// Each kind of object has state of its own, and each kind can hold the others. No call may change any of it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { gameOf, run } from "./deeds.js";

type Kind = [value: string, read: string, ...changes: string[]];

const iterator = (value: string): Kind => [
  value,
  "it[Symbol.iterator]()",
  "it.next()",
  "[...it]",
  "for (const _ of it) break",
  "Iterator.from(it).take(1).toArray()",
];

/** A value, a use of `it` that keeps no state, and uses that change it. */
const KINDS: Kind[] = [
  [
    "{ n: 0, [Symbol.for('n')]: 0 }",
    "Object.create(it).n++",
    "it.n++",
    "it[Symbol.for('n')]++",
    "it.more = 1",
    "delete it.n",
    "it.__proto__ = null",
    "Reflect.set({}, 'n', 1, it)",
    "Object.defineProperty(it, 'n', { enumerable: false })",
    "new (class extends Stamp { #n })(it)",
    "new (class extends Stamp { #n() {} })(it)",
  ],
  ["[2, 1]", "it.toSorted()", "it[0]++", "it.pop()", "it.reverse()", "it.length = 0"],
  ["(function () { return arguments })(1)", "[...it]", "it[0]++", "[].fill.call(it, 2)"],
  ["Function('n', 'return arguments')({})", "[...it]", "it[0] = 1", "it[0].n = 1"],
  ["function () {}", "new it().n = 1", "it.n = 1", "it.prototype.n = 1"],
  ["function* () {}", "it().next()", "it.prototype.n = 1"],
  ["function () { this.n++ }.bind({ n: 0 })", "it.name", "it()", "it.n = 1"],
  ["((n) => (code) => code ? n++ : n)(0)", "it()", "it(1)"],
  ["((n) => ({ get n() { return n }, set n(it) { n = it } }))(0)", "it.n", "it.n++"],
  [
    "class { static #n = 0; static up() { this.#n++ } }",
    "new it()",
    "it.up()",
    "it.prototype.n = 1",
  ],
  ["class extends Library {}", "new it().remember()", "it.n = 1", "it.prototype.n = 1"],
  [
    "new (class { #n = 0; up() { this.#n++ } })()",
    "it.up",
    "it.up()",
    "it.constructor.prototype.n = 1",
  ],
  [
    "new (class extends Stamp { #n = 0; up = () => this.#n++ })(new Proxy({}, {}))",
    "it.up",
    "it.up()",
  ],
  ["new Error('fault')", "try { throw it } catch {}", "it.message = ''", "it.stack = ''"],
  ["new String('a')", "it + 1", "it.n = 1"],
  ["new Date(0)", "it.getTime()", "it.setTime(1)", "it.setYear(1)", "it.setUTCHours(1)"],
  [
    "Object.assign(/a/g, { n: 0 })",
    "it.test('aa'); it.lastIndex = 0; 'aa'.replace(it, ''); [...'aa'.matchAll(it)]",
    "it.n++",
    "it.compile('b')",
  ],
  [
    "new Map([[1, 1]])",
    "[...it]; it.getOrInsert(1, 2)",
    "it.set(2, 2)",
    "it.getOrInsert(2, 2)",
    "it.clear()",
  ],
  ["new Set([1])", "it.union(it).add(2)", "it.add(2)", "it.delete(1)"],
  ["new WeakMap()", "it.set({}, 1)", "it.set(it, 1)", "it.set(Library, 1)", "it.set(Math, 1)"],
  ["new WeakSet()", "it.add({})", "it.add(it)", "it.add(Library)"],
  [
    "new ArrayBuffer(1, { maxByteLength: 2 })",
    "it.slice(0)",
    "it.resize(2)",
    "it.transfer()",
    "new Uint8Array(it)[0]++",
  ],
  ["new SharedArrayBuffer(1)", "new Uint8Array(it)[0]", "new Uint8Array(it)[0]++"],
  [
    "Uint8Array.of(2, 1)",
    "it.map((n) => n)",
    "it[0]++",
    "it.sort()",
    "it.setFromHex('07')",
    "it.n = 1",
  ],
  ["new DataView(new ArrayBuffer(1))", "it.getInt8(0)", "it.setInt8(0, 1)"],
  ["Proxy.revocable({ n: 0 }, {})", "it.proxy.n", "it.proxy.n++", "it.revoke()"],
  ["new DisposableStack()", "it.disposed", "it.defer(() => {})", "it.move()", "it.dispose()"],
  ["new AsyncDisposableStack()", "it.disposed", "it.defer(() => {})", "it.disposeAsync()"],
  ["new FinalizationRegistry(() => {})", "String(it)", "it.register(it, 1)", "it.unregister(it)"],
  ["(async function* () {})()", "it[Symbol.asyncIterator]()", "it.next()"],
  iterator("[1].values()"),
  iterator("Uint8Array.of(1).keys()"),
  iterator("new Map([[1, 1]]).entries()"),
  iterator("new Set([1]).values()"),
  iterator("'a'[Symbol.iterator]()"),
  iterator("'a'.matchAll(/a/g)"),
  iterator("(function* () { yield 1 })()"),
  iterator("Iterator.concat([1])"),
  iterator("Iterator.from(((inner) => ({ next: () => inner.next() }))([1].values()))"),
  [...iterator("Iterator.from({ next: () => ({}) }).take(2)"), "it.return()"],
  ["((it) => ([...it], it))([1].values())", "[...it]", "it.n = 1"],
  ["((it) => ([...it], it))((function* () {})())", "[...it]", "it.n = 1"],
];

/** What holds the value `$`, and the way from that, as `$`, back to the value. */
const HOLDERS = [
  ["$", "$"],
  ["[$]", "$[0]"],
  ["{ [Symbol.for('it')]: $ }", "$[Symbol.for('it')]"],
  ["Object.freeze({ it: $ })", "$.it"],
  ["Object.create({ it: $ })", "$.it"],
  ["Object.create(Object.create({ __proto__: null, it: $ }))", "$.it"],
  ["((it) => ({ get it() { return it } }))($)", "$.it"],
  ["((it) => () => it)($)", "$()"],
  ["((it) => it).bind(null, $)", "$()"],
  ["Array.of.bind(null, $)", "$()[0]"],
  ["(function () { return arguments })($)", "$[0]"],
  ["Function('it', 'return arguments')($)", "$[0]"],
  ["new (class { #it = $; read() { return this.#it } })()", "$.read()"],
  ["class extends class { static it = $ } {}", "$.it"],
  ["Object.assign(class extends Library {}.prototype, { it: $ }).constructor", "$.prototype.it"],
  ["new Map([[1, $]])", "$.get(1)"],
  ["new Set([$])", "[...$][0]"],
  ["new WeakMap([[Math, $]])", "$.get(Math)"],
  ["new WeakRef($)", "$.deref()"],
  ["new Proxy({ it: $ }, {})", "$.it"],
  ["new Proxy({}, { it: $, get() { return this.it } })", "$.it"],
  ["new Error('', { cause: $ })", "$.cause"],
  ["Object.assign(/a/, { it: $ })", "$.it"],
  ["((it, key) => (Math[key] = it, key))($, Symbol())", "Math[$]"],
  ["((it, key) => (Map.prototype[key] = it, key))($, Symbol())", "new Map()[$]"],
  ["((it, key) => (globalThis[key] = it, key))($, Symbol())", "globalThis[$]"],
  ["new Box($)", "$.get()"],
  ["new Box([{ it: $ }])", "$.it[0].it"],
  ["new Box(wrapped($))", "$.get().it"],
  ["hold($)", "$()"],
  ["register($)", "lookUp($)"],
] as const;

const LIBRARY = {
  "node_modules/library/index.js": `export class Library { remember() { return ++this.shared.n } }
    Library.prototype.shared = { n: 0 };
    export const complete = (it) => { it.complete ??= {}; Object.defineProperty(it, "complete", { value: 1 }) };
    export function Old() {}
    export const old = () => { Old.prototype = { shared: { n: 0 }, remember() { return ++this.shared.n } }; return Old };
    export const extend = () => { Math.extended = Object.getPrototypeOf(Int8Array).prototype.extended = 1 };
    export class Box { made = [0]; constructor(it) { this.it = it } get() { return this.it } up() { this.it[0]++ }
      put(it) { this.it = it } part() { return this.made } }
    export const wrapped = (it) => ({ it }), hold = (it) => () => it, up = (it) => { it[0][0]++ };
    const all = []; export const register = (it) => all.push(it) - 1, lookUp = (at) => all[at];`,
};
const PRELUDE =
  'import { Library, complete, old, extend, Box, wrapped, hold, up, register, lookUp } from "library"; class Stamp { constructor(it) { return it } }';

/** Returns the deeds that did not end as they should. */
async function wrongEndings(
  topLevel: string,
  deeds: [source: string, isChange: boolean][],
  files: Record<string, string> = {},
) {
  const sources = deeds.map(([source]) => source);
  const { world, ada } = await gameOf(PRELUDE + topLevel, sources, { ...LIBRARY, ...files });
  const wrong = [];
  for (const [deed, [source, isChange]] of deeds.entries()) {
    const outcome = await ada.attempt(run, { deed });
    const ending = outcome.kind === "failed" ? outcome.cause?.text : outcome.kind;
    const expected = isChange ? /at src\/\w+.\w+:\d+: .*keep state in a table/ : /^committed$/;
    if (!expected.test(ending ?? "")) wrong.push(`${source}: ${ending}`);
  }
  await world.close();
  return wrong;
}

for (const [holder, way] of HOLDERS) {
  test(`no call changes what \`${holder}\` holds, and any may read it`, async () => {
    const values = KINDS.map(
      ([value], at) => `const v${at} = ${holder.replace("$", `(${value})`)};`,
    );
    const deeds = KINDS.flatMap(([value, ...uses], at) =>
      uses.map((use, n): [string, boolean] => [
        `/* ${value} */ const it = ${way.replace("$", `v${at}`)}; ${use}`,
        n > 0,
      ]),
    );
    assert.deepEqual(await wrongEndings(values.join(" "), deeds), []);
  });
}

test("a call may change each kind of value inside `scratch`, and one that it has made", async () => {
  const kinds = KINDS.filter(([value]) => !/async/i.test(value));
  const values = kinds.map(([value], at) => `const v${at} = scratch({ it: ${value} });`);
  const deeds = kinds.flatMap(([value, ...uses], at) =>
    [`v${at}.it`, value].flatMap((it) =>
      uses.map((use): [string, boolean] => [`/* ${value} */ const it = ${it}; ${use}`, false]),
    ),
  );
  assert.deepEqual(await wrongEndings(values.join(" "), deeds), []);
});

test("only the game's own part of a built-in object or a library's class is constant", async () => {
  const topLevel = `Math.count = 0; const math = Math, bytes = new Uint8Array(1), fault = new TypeError();
    class Own extends Library {} class Older extends old() {} const own = new Own(), older = new Older();
    const room = scratch(new Uint8Array(4)), half = room.subarray(2);`;
  const wrong = await wrongEndings(topLevel.replaceAll("\n", ""), [
    ["Math.count++", true],
    ["delete Math.count", true],
    ["extend()", false],
    ["math.random = () => 0.5", false],
    ["TypeError.prototype.seen = Object.prototype.seen = 1", false],
    ["own.remember(); older.remember()", false],
    ["complete(Own); complete(Own.prototype); complete(Stamp.prototype)", false],
    ["room[0] = half[0] = 1", false],
  ]);
  assert.deepEqual(wrong, []);
});

test("the game cannot catch the error of a change, and a library can catch its own", async () => {
  const library = `export const bump = (it) => it.n++, attempt = (run) => { try { run() } catch {} },
    probe = (it) => attempt(() => bump(it));`;
  const wrong = await wrongEndings(
    'import { attempt, bump, probe } from "tries"; let n = 0; const kit = { n: 0 }, bytes = new Uint8Array(1);',
    [
      ["try { n++ } catch {}", true],
      ["try { bytes.fill(1) } catch { reject('no') }", true],
      ["try { kit.n++ } finally { return '' }", true],
      ["try { bump(kit) } catch {}", true],
      ["attempt(() => kit.n++)", true],
      ["probe(kit); try { null.n } catch {}", false],
    ],
    { "node_modules/tries/index.js": library },
  );
  assert.deepEqual(wrong, []);
});

test("a file of the game's own that is CommonJS or JSON keeps no state either", async () => {
  const files = {
    "src/old.cjs": `var n = 0; exports.kept = { n: 0 }; exports.lazy = function () { return require("./late.json") };
      exports.up = function () { n++ }; exports.within = function () { with ({}) n++ };`,
    "src/data.json": '{"kept": {"n": 0}}',
    "src/late.json": "[1]",
  };
  const wrong = await wrongEndings(
    'import own from "./old.cjs"; import data from "./data.json";',
    [
      ["own.kept.n++", true],
      ["own.up()", true],
      ["own.within()", true],
      ["data.kept.n++", true],
      ["own.lazy()", false],
    ],
    files,
  );
  assert.deepEqual(wrong, []);
});

test("no export of the game's own CommonJS files can change, however it is reached", async () => {
  const files = {
    "src/all.js": 'export * from "./stock.cjs";',
    "src/stock.cjs": "exports.stock = { n: 0 };",
    "src/outer.cjs": `require("./inner.cjs"); require("./list.json"); require("./next.cjs"); var ids = require("ids");
      exports.inner = () => require("./inner.cjs"); exports.list = () => require("./list.json");
      exports.next = () => ids.next();`,
    "src/inner.cjs": "exports.n = 0;",
    "src/list.json": "[0]",
    "src/next.cjs": 'module.exports = require("ids").next;',
    "node_modules/ids/index.js": "exports.last = 0; exports.next = () => ++exports.last;",
  };
  const deeds: [string, boolean][] = [
    ["stock.n++", true],
    ["outer.inner().n++", true],
    ["outer.list().pop()", true],
    ["outer.inner().n; outer.list()", false],
    ["outer.next()", false],
  ];
  const topLevel = 'import { stock } from "./all.js"; import outer from "./outer.cjs";';
  assert.deepEqual(await wrongEndings(topLevel, deeds, files), []);
});

test("a library may change what only it holds, unless the call hands that to it", async () => {
  const topLevel = `const list = new Box([0]), bytes = new Box(new Uint8Array(1)), deep = new Box([[0]]),
    deepBytes = new Box([new Uint8Array(1)]), copy = new Box(structuredClone([0])), made = new Box(wrapped([0]));
    class Field extends Box { own = [0] } const field = hold(new Field()); list.part();`;
  const deeds: [string, boolean][] = [
    ["list.up(); bytes.up(); copy.up(); list.made[0]++; list.it = 1", false],
    ["wrapped(deep.it); list.up(); up([wrapped(list.part()).it])", false],
    ["list.up(); list.it[0]++", true],
    ["up(deep.it)", true],
    ["up(deepBytes.it)", true],
    ["cx.shuffle(deep.it); Object.assign(deep.it, [1])", true],
    ["copy.it[0]++", true],
    ["made.it.more = 1", true],
    ["field().own[0]++", true],
    ["field().put(1)", false],
  ];
  assert.deepEqual(await wrongEndings(topLevel.replaceAll("\n", ""), deeds), []);
});

test("a call may change what a library's value holds inside `scratch`", async () => {
  const topLevel = `const box = scratch(new Box([[0]])), nested = scratch({ box: new Box(new Box([0])) }),
    held = scratch(hold([0]));`;
  const deeds = ["box.it[0][0]++", "up(box.it)", "nested.box.it.it[0]++", "held()[0]++"];
  const sound = deeds.map((it): [string, boolean] => [it, false]);
  assert.deepEqual(await wrongEndings(topLevel.replaceAll("\n", ""), sound), []);
});

test("a decorated class's private fields can change in a `scratch` instance, and in no other", async () => {
  const topLevel = `const traced = (it) => it, shared = { n: 0 };
    class Path { #steps = []; #shared = shared; @traced accessor open = { n: 0 };
      @traced step() { this.#steps.push(1) } share() { this.#shared.n++ } }
    const spare = scratch(new Path()), pool = scratch([new Path()]), deep = scratch([new Box(new Path())]),
    kept = new Path(), boxed = new Box(new Path());`;
  const deeds: [string, boolean][] = [
    ["spare.step(); spare.open.n++; spare.open = {}", false],
    ["pool[0].step(); pool[0].open.n++; pool[0].open = {}", false],
    ["deep[0].it.step(); deep[0].it.open.n++; deep[0].it.open = {}", false],
    ["spare.share()", true],
    ["kept.step()", true],
    ["kept.open.n++", true],
    ["boxed.it.step()", true],
  ];
  assert.deepEqual(await wrongEndings(topLevel.replaceAll("\n", ""), deeds), []);
});

test("a field's initializer keeps no state in a closure", async () => {
  const topLevel =
    "const Unit = ((n, all) => class { id = n++; at = all })(0, []), Listed = ((all) => class { at = all.push(1) })([]);";
  const deeds: [string, boolean][] = [
    ["new Unit()", true],
    ["new Listed()", true],
  ];
  assert.deepEqual(await wrongEndings(topLevel, deeds), []);
});

test("a change fails the call where the language drops an exception", async () => {
  const topLevel = `import { lend } from "lends"; let returned = 0; const kit = { n: 0 };
    function* own() { try { yield 1 } finally { returned++ } }
    const closing = { [Symbol.iterator]: () => ({ next: () => ({}), return: () => ({ n: returned++ }) }) };`;
  const deeds: [string, boolean][] = [
    ["try { for (const it of own()) throw new Error() } catch {}", true],
    ["try { for (const it of lend(kit)) throw new Error() } catch {}", true],
    ["try { new Map(closing) } catch {}", true],
    ["try { own().forEach(() => null.n) } catch {}", true],
    [
      "const all = new DisposableStack(); all.defer(() => null.n); all.defer(() => kit.n++); try { all.dispose() } catch {}",
      true,
    ],
    ["try { for (const it of lend({ n: 0 })) throw new Error() } catch {}", false],
  ];
  const files = {
    "node_modules/lends/index.js":
      "export function* lend(it) { try { yield 1 } finally { it.n++ } }",
  };
  assert.deepEqual(await wrongEndings(topLevel.replaceAll("\n", ""), deeds, files), []);
});

const HELPERS = {
  "node_modules/helpers/index.js": `export const wrap = (run) => () => run(), cache = (it) => ((it.cache ??= {}).n = 1, it);`,
};

test("a library may keep a cache on a pattern, and its method hides none of the game's state", async () => {
  const topLevel = `import { cache, wrap } from "helpers"; const dice = /d/, known = cache(/e/);
    const boss = Object.assign(Object.create({ damage: wrap(() => 1), hit() { this.hp-- } }), { hp: 9 });`;
  const deeds: [string, boolean][] = [
    ["cache(dice); cache(known)", false],
    ["dice.cache = 1", true],
    ["boss.damage()", false],
    ["boss.hit()", true],
  ];
  assert.deepEqual(await wrongEndings(topLevel.replaceAll("\n", ""), deeds, HELPERS), []);
});

test("a library may change a part of itself that the game has given a name", async () => {
  const ids = (name: string) => `const Ids = { last: 0, next: () => ++Ids.last }; ${name} = { Ids,
    bag: () => { const it = { n: 0, up: () => it.n++ }; return it } };`;
  const files = {
    "node_modules/imported/index.js": ids("module.exports"),
    "node_modules/required/index.js": ids("module.exports"),
    "node_modules/modern/index.js": ids("export const modern"),
    "src/own.cjs":
      'exports.bag = require("imported").bag(); exports.Ids = require("imported").Ids;',
  };
  const topLevel = `import imported from "imported"; import { modern } from "modern"; import own from "./own.cjs";
    const { Ids } = imported, required = require("required"), all = [modern.Ids], bag = required.bag(); Ids.kit = { n: 0 };`;
  const deeds: [string, boolean][] = [
    ["Ids.next(); required.Ids.next(); all[0].next(); own.Ids.next()", false],
    ["bag.up()", true],
    ["own.bag.up()", true],
    ["Ids.kit.n++", true],
  ];
  assert.deepEqual(await wrongEndings(topLevel.replaceAll("\n", ""), deeds, files), []);
});

const CODEC = {
  "node_modules/codec/index.js": `const pool = new Uint8Array(8); let used = 0;
    export const encode = (n) => (pool[used] = n, pool.subarray(used, ++used));
    export const decode = (bytes) => (bytes.view ??= new DataView(bytes.buffer, bytes.byteOffset)).getUint8(0);
    export const clear = (bytes) => bytes.fill(0), make = () => new Uint8Array(1);
    export const clearAll = (bytes) => new Uint8Array(bytes.buffer).fill(0);
    export class Writer { bytes = new Uint8Array(1) }
    export const check = (options) => (options.strict ??= true);`,
};

test("a constant view of a library's pool of bytes leaves the rest of the pool open", async () => {
  const topLevel = `import { encode, decode, clear, clearAll, make, Writer } from "codec";
    const HELLO = encode(1), OWN = make(), RAW = new Writer().bytes.buffer, boxed = new Box(encode(2));`;
  const deeds: [string, boolean][] = [
    ["decode(encode(3)); decode(HELLO); decode(OWN)", false],
    ["encode(3)[0]++", false],
    ["decode(boxed.it); encode(3)", false],
    ["HELLO[0]++", true],
    ["clear(HELLO)", true],
    ["HELLO.subarray()[0]++", true],
    ["new DataView(HELLO.buffer).setUint8(0, 0)", true],
    ["HELLO.buffer.transfer()", true],
    ["HELLO.view = 1", true],
    ["clearAll(OWN)", true],
    ["new Uint8Array(RAW)[0]++", true],
    ["clear(new Uint8Array(RAW))", true],
  ];
  assert.deepEqual(await wrongEndings(topLevel.replaceAll("\n", ""), deeds, CODEC), []);
});

test("a library may fill its defaults into constant options", {
  todo: "expected to fail, as docs/known-issues.md says",
}, async () => {
  const topLevel = 'import { check } from "codec"; const OPTIONS = {};';
  assert.deepEqual(await wrongEndings(topLevel, [["check(OPTIONS)", false]], CODEC), []);
});

test("a library cannot change what the call hands to it inside a new array", {
  todo: "expected to fail, as docs/known-issues.md says",
}, async () => {
  assert.deepEqual(await wrongEndings("const list = new Box([0]);", [["up([list.it])", true]]), []);
});
