/** A later release has renamed a column, and given its name to a new one. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Binding } from "../dist/binding.js";
import { heroes } from "./frames.js";

test("a column whose name has passed to another is not read", () => {
  const coins = Object.assign(["coins", "u32"] as const, { was: "gold" });
  const bind = (columns: unknown[]) =>
    new Binding({ name: "hero", columns, key: [0] } as unknown as Binding["shape"], heroes);
  bind([...heroes.columns]);
  assert.throws(() => bind([...heroes.columns, coins]), /`gold` has passed to something else/);
});
