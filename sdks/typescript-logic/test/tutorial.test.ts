// The tutorial's files, as its page has them, pass the tests that the page ends with.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, renameSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { writeGame } from "./inline.js";

const PROGRAM = process.env.WORLDKEEP_BIN ?? "worldkeep";
const PACKAGE = fileURLToPath(new URL("..", import.meta.url));
const CHECKOUT = join(PACKAGE, "../..");
/** A file's name, and the next block of code. */
const STEP = /(?:Write|Replace) `(src\/[\w.]+)`.*?```ts\n(.*?)```/gs;

test("the tutorial's game passes the tutorial's tests", () => {
  const game = join(writeGame(""), "cards");
  execFileSync(PROGRAM, ["new", game, "--typescript", "--sdk", CHECKOUT]);
  // As `npm install` would leave it.
  mkdirSync(join(game, "node_modules"));
  symlinkSync(PACKAGE, join(game, "node_modules/worldkeep-logic"));
  for (const name of [".bin", "@types", "typescript"]) {
    symlinkSync(join(PACKAGE, "node_modules", name), join(game, "node_modules", name));
  }

  const page = readFileSync(join(CHECKOUT, "docs/guide/tutorial-typescript.md"), "utf8");
  const steps = [...page.replaceAll("\r\n", "\n").matchAll(STEP)];
  assert.equal(steps.length, page.split("```ts").length - 1, "a block of code has no file");
  for (const [step, [, file = "", code = ""]] of steps.entries()) {
    writeFileSync(join(game, file), code);
    if (step === 0) renameSync(join(game, file), join(game, "src/first-release.ts"));
  }

  const { NODE_TEST_CONTEXT: _, ...env } = process.env;
  assert.match(execFileSync("npm", ["test"], { cwd: game, env, encoding: "utf8" }), /pass 6\n/);
});
