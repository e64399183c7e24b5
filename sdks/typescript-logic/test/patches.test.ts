// Each patch of the engine has a test of its own.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { inEngine, programOf } from "./programs/compare.js";

const PATCHES = new URL("../engine/patches/", import.meta.url);

for (const name of readdirSync(PATCHES).filter((it) => it.endsWith(".patch"))) {
  test(name, async () => {
    const sections = readFileSync(new URL(name, PATCHES), "utf8").trimEnd().split("\n=== ");
    const linesOf = (kind: string) =>
      sections.filter((it) => it.startsWith(`${kind}\n`)).flatMap((it) => it.split("\n").slice(1));
    const [bodies, elsewhere] = [linesOf("expect"), linesOf("tested in")];
    assert.ok(bodies.length + elsewhere.length > 0, "it has no test");
    for (const [file = "", title] of elsewhere.map((it) => it.split(": "))) {
      assert.ok(readFileSync(new URL(file, import.meta.url), "utf8").includes(`test("${title}"`));
    }
    const outcomes = bodies.length > 0 ? await inEngine(programOf(bodies)) : [];
    for (const [at, body] of bodies.entries()) assert.equal(outcomes[at], "true", body);
  });
}
