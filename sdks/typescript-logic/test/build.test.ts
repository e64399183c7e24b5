// Building a game, and what the `worldkeep` program does with one.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { on, once } from "node:events";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "worldkeep-logic/build";
import { TestWorld } from "worldkeep-logic/testing";
import { writeGame } from "./inline.js";
import { RUST, TYPESCRIPT } from "./twins.js";

const PROGRAM = process.env.WORLDKEEP_BIN ?? "worldkeep";
const PACKAGE = fileURLToPath(new URL("..", import.meta.url));
const EMPTY = "\nexport default game({});";

function worldkeep(cwd: string, ...words: string[]): string {
  return execFileSync(PROGRAM, words, { cwd, encoding: "utf8", stdio: "pipe" });
}

test("a mistake at the top level fails the build, with its place", async () => {
  const row = (options: string) => `table("row", { columns: { a: t.u8, b: t.u8 }, ${options} })`;
  const mistakes = {
    "const = 1": /Expected identifier[\s\S]*src\/game.ts:2/,
    'import "node:fs"': /Could not resolve "node:fs"[\s\S]*src\/game.ts:2/,
    "await 1": /Top-level await[\s\S]*src\/game.ts:2/,
    "missing()": /ReferenceError at src\/game.ts:2: missing is not defined/,
    "const started = Date.now()": /game.ts:2: the clock can be used only in a call/,
    "const seed = Math.random()": /game.ts:2: random numbers can be used only in a call/,
    "cx.caller()": /game.ts:2: `cx` can be used only in a call/,
    [`${row('key: "a"')}.get(1)`]: /game.ts:2: the world can be used only in a call/,
    [row('key: "c"')]: /game.ts:2: the table `row` has no column `c`/,
    [row('key: ["b", "a"]')]: /game.ts:2: .* in the table's order/,
    [row("")]: /game.ts:2: the table `row` needs a `key`/,
    [row('key: "a", public: true, rule: "a = 1"')]: /game.ts:2: .* but not both/,
    [row('key: "a"')]: /game.ts:3: `row` is declared, but is not among the game's `tables`/,
    'call("ban", { acess: "admin" }, () => {})': /game.ts:2: the call `ban` has no option `acess`/,
    'call("ban", {}, () => {})':
      /game.ts:3: `ban` is declared, but is not among the game's `calls`/,
    'call("ban", { takes: { n: Number } }, () => {})': /game.ts:2: `n` needs a type/,
    'call("ban", { takes: { n: t.u8.default(300) } }, () => {})':
      /game.ts:2: the default of n is 300/,
    "Promise.resolve().then(() => {})": /cannot be asynchronous.* at src\/game.ts:2/,
    'call("ban", { access: {}.admin }, () => {})': /game.ts:2: the `access` .* is undefined/,
    'call("ban", { access: ADMIN }, () => {}); const ADMIN = "admin"':
      /ReferenceError at src\/game.ts:2: ADMIN is not initialized/,
    "t.u8.default(undefined)": /game.ts:2: a default cannot be undefined/,
    'conversion("up", { from: {}, to: {} }, (it) => it)': /`up` is declared, but is not among/,
    'const hours = 1; eval("hours")': /direct eval[\s\S]*src\/game.ts:2/,
    "console.log(import.meta.url)": /import.meta[\s\S]*src\/game.ts:2/,
    "const huge = new Uint8Array(40 << 20).fill(1)": /too much for a module/,
  };
  for (const [source, message] of Object.entries(mistakes)) {
    await assert.rejects(build(writeGame(source + EMPTY)), { name: "BuildError", message }, source);
  }
  await assert.rejects(build(writeGame("game({});")), /must end with `export default game/);
  await assert.rejects(
    build(writeGame("", { "package.json": '{"main": "x.ts"}' })),
    /there is no .*x\.ts/,
  );
});

test("a world refuses a schema that breaks its rules", async () => {
  const start = (calls: string) =>
    TestWorld.start({ game: writeGame(`export default game({ calls: [${calls}] });`) });
  await assert.rejects(start('call("a b", {}, () => {})'), /call name "a b"/);
  await assert.rejects(start('call("a", {}, () => {}), call("a", {}, () => {})'), /appears twice/);
  await assert.rejects(
    start('call("a", { deadlineMs: 50 }, () => {})'),
    /only a `timer` or an `admin` call/,
  );
});

test("the same source gives the same module in any directory", async () => {
  const [first, second] = await Promise.all([1, 2].map(() => build(writeGame(EMPTY))));
  assert.ok(first && second && Buffer.compare(first, second) === 0);
});

test("clients get the same bindings from both languages", async () => {
  const directory = writeGame("");
  for (const release of ["game", "next"] as const) {
    const main = fileURLToPath(TYPESCRIPT[release]);
    writeFileSync(join(directory, "game.wasm"), await build(PACKAGE, { main, checkTypes: false }));
    const bindings = (game: string) => worldkeep(directory, "generate", "rust", "--admin", game);
    assert.equal(bindings("game.wasm"), bindings(fileURLToPath(RUST[release])));
  }
});

test("a new game keeps its own copy of a packed package", () => {
  const directory = writeGame("", { "packed.tgz": "packed" });
  worldkeep(directory, "new", "mines", "--typescript", "--package", "packed.tgz");
  const read = (file: string) => readFileSync(join(directory, "mines", file), "utf8");
  const file = /"worldkeep-logic": "file:([\w.-]+)"/.exec(read("package.json"))?.[1];
  assert.equal(read(file ?? "no relative path"), "packed");
});

test("a new game passes its tests, and `dev` publishes each save that is right", async (context) => {
  const game = join(writeGame(""), "mines");
  worldkeep(PACKAGE, "new", game, "--typescript", "--sdk", join(PACKAGE, "../.."));
  assert.throws(() => worldkeep(game, "generate", "typescript", "."), /run `npm install` there/);
  // As `npm install` would leave it, which ./test install runs.
  mkdirSync(join(game, "node_modules"));
  symlinkSync(PACKAGE, join(game, "node_modules/worldkeep-logic"));
  for (const name of [".bin", "@types", "typescript"]) {
    symlinkSync(join(PACKAGE, "node_modules", name), join(game, "node_modules", name));
  }
  const { NODE_TEST_CONTEXT: _, ...env } = process.env;
  assert.match(execFileSync("npm", ["test"], { cwd: game, env, encoding: "utf8" }), /pass 2\n/);

  const dev = spawn(PROGRAM, ["dev", "--port", "0"], { cwd: game });
  context.after(() => (dev.kill() ? once(dev, "close") : undefined));
  let complaints = "";
  dev.stderr.on("data", (text) => {
    complaints += text;
  });
  const lines = on(createInterface(dev.stdout), "line", { close: ["close"] });
  const nextBuild = async (): Promise<string> => {
    const { value, done } = await lines.next();
    assert.ok(!done, complaints);
    return /published/.test(value[0]) ? value[0] : nextBuild();
  };
  const main = join(game, "src/game.ts");
  const source = readFileSync(main, "utf8");
  assert.match(await nextBuild(), /^Built and published/);
  worldkeep(game, "call", "join", '{"name": "Ada"}');

  writeFileSync(main, source.replace("gold += found", "glod += found"));
  assert.match(await nextBuild(), /^Not published/);
  while (!/src\/game.ts\(\d+,\d+\): .*glod/.test(complaints)) await once(dev.stderr, "data");

  writeFileSync(join(game, "src/game.test.ts"), "const wrong: number = '';");
  assert.match(await nextBuild(), /^Not published/);
  writeFileSync(join(game, "luck.ts"), "export const LUCK = 1000;");
  writeFileSync(
    main,
    `import { LUCK } from "../luck.js";\n${source.replace("1 + cx.randomBelow(10)", "LUCK")}`,
  );
  assert.match(await nextBuild(), /^Built and published/);
  assert.match(worldkeep(game, "call", "dig"), /\b1000\b/);
  writeFileSync(join(game, "luck.ts"), "export const LUCK = 2000;");
  assert.match(await nextBuild(), /^Built and published/);
  assert.match(worldkeep(game, "call", "dig"), /\b2000\b/);

  worldkeep(game, "rollback");
  assert.match(worldkeep(game, "call", "dig"), /\b1000\b/);
  worldkeep(game, "publish");
  assert.match(worldkeep(game, "query", "SELECT gold FROM miner"), /\b4000\b/);
  assert.match(worldkeep(game, "generate", "typescript"), /interface Miner/);

  // As 0.4.0 built it, a module's engine has no revision.
  const old = readFileSync(join(game, "target/game.wasm"));
  old.write("x", old.lastIndexOf("worldkeep_engine_revision"));
  writeFileSync(join(game, "old.wasm"), old);
  const faulty = /built with worldkeep-logic 0\.4\.0/;
  assert.match(worldkeep(game, "publish", "old.wasm"), faulty);
  assert.match(worldkeep(game, "status"), faulty);
  worldkeep(game, "call", "join", '{"name": "Bo"}', "--as", "bo");
  assert.doesNotMatch(worldkeep(game, "publish") + worldkeep(game, "status"), faulty);
  assert.match(worldkeep(game, "rollback", "--dry-run"), faulty);
});
