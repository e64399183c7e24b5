/** Two definitions of one table. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Update } from "worldkeep";
import { Frame, heroes, Scripted } from "./frames.js";

const ids = heroes.pick("id");

test("rows are not read with a column that the cache has left out", async (context) => {
  const node = new Scripted({ tables: [heroes, ids] });
  context.after(() => node.stop());
  const update = new Promise<Update>((resolve) => node.client.on("update", resolve));
  (await node.accept()).receive(new Frame(0).welcome().snapshot(10, [{ id: 1, gold: 5 }]));
  const { changes } = await update;
  const refusal = /`hero` is cached without `gold`/;
  assert.throws(() => node.client.cache.table(heroes), refusal);
  assert.throws(() => changes.of(heroes), refusal);
  assert.throws(() => changes.events(heroes), refusal);
  const predicted = node.client.predicted();
  assert.deepEqual([...predicted.table(ids), changes.of(ids)[0]?.new], [{ id: 1 }, { id: 1 }]);
  assert.throws(() => predicted.table(heroes), refusal);
});

test("whole rows can be read as fewer columns", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  (await node.accept()).receive(new Frame(0).welcome().snapshot(10, [{ id: 1, gold: 5 }]));
  assert.equal(node.client.cache.table(ids).get(1)?.id, 1);
});
