// Runs programs in Node, and through the real build and engine.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { call, t } from "worldkeep-logic";
import { TestWorld } from "worldkeep-logic/testing";
import { writeGame } from "../inline.js";

/**
 * Files by their paths. `src/main.js` exports `cases`, an array of functions. They are plain
 * JavaScript, so that Node runs them with no tool in between. The game gets `src/*.js` as TypeScript.
 */
export type Program = Record<string, string>;

const OUTCOME = `
function show(it, depth = 0) {
  if (typeof it === "string") return JSON.stringify(it.length > 80 ? [it.length, it.slice(0, 40), it.slice(-40)] : it);
  if (typeof it === "bigint") return it + "n";
  if (typeof it === "function") return "function " + it.name;
  if (Object(it) !== it) return Object.is(it, -0) ? "-0" : String(it);
  if (depth > 5) return "...";
  const parts = it[Symbol.iterator] ? Array.from(it) : Object.entries(it);
  return Object.prototype.toString.call(it).slice(8, -1) + "[" + parts.map((part) => show(part, depth + 1)) + "]";
}
export function outcome(run) {
  try { return show(run()); } catch (error) { return "throws " + (error instanceof Error ? error.name : show(error)); }
}`;
const IN_NODE = `
import { outcome } from "./src/outcome.js";
const answer = await import("./src/main.js").then(({ cases }) => cases.map(outcome), (error) => error.name);
process.stdout.write(JSON.stringify(answer));`;
const GAME = `import { cases } from "./main.js"; import { outcome } from "./outcome.js";
const options = { takes: { at: t.u32 }, returns: t.option(t.string), access: "admin", deadlineMs: 1000 };
export default game({ calls: [call("run", options, ({ at }) => cases[at] && outcome(cases[at]))] });`;
const run = call("run", { takes: { at: t.u32 }, returns: t.option(t.string) }, () => null);

/** Each case's outcome, or else the name of the error with which the files fail to load. */
async function inNode(program: Program): Promise<string[] | string> {
  const own = {
    "package.json": '{"type": "module"}',
    "src/outcome.js": OUTCOME,
    "run.js": IN_NODE,
  };
  const cwd = writeGame("", { ...program, ...own });
  const options = { cwd, env: { TZ: "UTC", LANG: "en_US.UTF-8" }, maxBuffer: 64 << 20 };
  return JSON.parse((await promisify(execFile)(process.execPath, ["run.js"], options)).stdout);
}

export async function inEngine(program: Program): Promise<string[]> {
  const files = Object.entries({ ...program, "src/outcome.js": OUTCOME }).map(([path, text]) => [
    path.replace(/^(src\/.*)\.js$/, "$1.ts"),
    text,
  ]);
  const world = await TestWorld.start({ game: writeGame(GAME, Object.fromEntries(files)) });
  const [admin, outcomes] = [await world.admin(), [] as string[]];
  for (;;) {
    const outcome = await admin.call(run, { at: outcomes.length });
    if (outcome === null) break;
    outcomes.push(outcome);
  }
  await world.close();
  return outcomes;
}

/** Where Node cannot load the files, the build must fail with the same error, and name its place. */
export async function expectAsInNode(program: Program, sources?: string[]): Promise<void> {
  const expected = await inNode(program);
  const files = Object.entries(program).map(([path, text]) => `\n--- ${path}\n${text}`);
  if (typeof expected === "string") {
    const message = new RegExp(`^${expected} at src/\\w+\\.\\w+:\\d+`);
    return assert.rejects(
      inEngine(program),
      { message },
      `Node throws ${expected}${files.join("")}`,
    );
  }
  const found = await inEngine(program);
  const differences = expected.flatMap((it, at) =>
    it === found[at] ? [] : `${sources?.[at] ?? at}\n  Node:   ${it}\n  engine: ${found[at]}`,
  );
  const summary = `${differences.length} of ${expected.length} cases differ`;
  const details = [summary, ...differences.slice(0, 8), ...(sources ? [] : files)];
  assert.ok(expected.length > 0 && differences.length === 0, details.join("\n"));
}

export function programOf(bodies: string[]): Program {
  return {
    "src/main.js": `export const cases = [\n${bodies.map((it) => `() => { ${it} },\n`).join("")}];`,
  };
}

/** Each is the body of a function. */
export function expectBodiesAsInNode(
  bodies: string[],
  others: Program = {},
  topLevel = "",
): Promise<void> {
  const main = topLevel + programOf(bodies)["src/main.js"];
  return expectAsInNode({ "src/main.js": main, ...others }, bodies);
}
