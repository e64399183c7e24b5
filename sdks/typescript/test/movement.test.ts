/** Predictions, interpolation, expiry, and snapshots that keep to a frame's budget. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { CallDef, type ClientOptions, Interpolator, type Prediction, type Update } from "worldkeep";
import { readSave } from "../dist/calls/saved.js";
import { Frame, heroes, Scripted } from "./frames.js";

const pay = new CallDef("pay", [], { struct: [] }, "string");
const hero = (id: number, gold: number) => ({ id, gold });

async function live(context: TestContext, options: Partial<ClientOptions> = {}) {
  const node = new Scripted(options);
  context.after(() => node.stop());
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().snapshot(10, [hero(1, 100), hero(2, 100)]));
  await node.client.ready();
  return { socket, client: node.client, rows: node.client.cache.table(heroes) };
}

test("a prediction lies above the cache until its call's outcome", async (context) => {
  const { socket, client, rows } = await live(context);
  const gold = () => client.predicted().table(heroes).get(1)?.gold;
  const predict: Prediction = (rows) =>
    rows.table(heroes).update(1, (it) => ({ gold: it.gold - 10 }));
  client.send(pay, {}, { predict });
  client.send(pay, {}, { predict });
  client.send(pay, {}, { predict: (rows) => rows.table(heroes).update(2, () => ({ id: 3 })) });
  assert.deepEqual([...client.predicted().table(heroes)], [hero(1, 80), hero(3, 100)]);
  assert.deepEqual([...rows], [hero(1, 100), hero(2, 100)]);
  await new Promise(setImmediate);

  const seen: unknown[] = [];
  client.on("update", () => seen.push(gold()));
  socket.receive(
    new Frame(10).transaction().update(hero(1, 500)).transaction().update(hero(1, 490)).committed(),
  );
  socket.receive(new Frame(12).outcome(2, { tag: "Failed", value: "" }));
  assert.deepEqual([...seen, gold()], [480, 480, 490]);
});

test("a snapshot that may show a call ends its prediction", async (context) => {
  const { socket, client } = await live(context);
  const predict: Prediction = (rows) =>
    rows.table(heroes).update(1, (it) => ({ gold: it.gold - 10 }));
  client.send(pay, {}, { predict });
  await new Promise(setImmediate);
  client.send(pay, {}, { predict });
  socket.receive(new Frame(10).snapshot(11, [hero(1, 90)]));
  assert.deepEqual([...client.predicted().table(heroes)], [hero(1, 80)]);
});

test("a row glides between its versions, and sets off shortly before its first step", async (context) => {
  const { socket, client, rows } = await live(context);
  const glide = new Interpolator(client, heroes, 20);
  socket.receive(
    new Frame(10).transaction().update(hero(1, 200)).transaction().update(hero(1, 360)),
  );
  const goldAt = (id: number, time: number) =>
    glide.at(rows.get(id) ?? hero(0, 0), (it) => it.gold, time + 20);
  assert.deepEqual(
    [0, 6, 11, 16, 20, 32, 99].map((time) => goldAt(1, time)),
    [100, 100, 150, 200, 240, 360, 360],
  );
  assert.equal(goldAt(2, 20), 100);
});

test("a saved call keeps its expiry", async (context) => {
  const first = await live(context);
  first.client.send(pay, {}, { expiresMs: 250 });
  const saved = first.client.save();
  const { socket } = await live(context, { saved });
  await new Promise(setImmediate);
  const { action, countedMs } = socket.sent.find((sent) => sent.tag === "Request")?.value ?? {};
  assert(action?.tag === "ExpiringCall" && action.value.expires >= 250_000n);
  assert.equal(action.value.expires, readSave(saved).requests[0]?.call?.later?.expires);
  assert.equal(countedMs, Math.ceil(Number(action.value.expires) / 1000));
  assert.throws(() => first.client.send(pay, {}, { expiresMs: Number.NaN }), RangeError);
});

for (const reset of [true, false]) {
  test(`a large block takes several frames, and shows at once: ${reset}`, async (context) => {
    const { socket, client, rows } = await live(context, { frameBudgetMs: 0 });
    if (!reset) void client.subscribe("SELECT * FROM hero");
    await new Promise(setImmediate);
    const updates: Update[] = [];
    client.on("update", (update) => updates.push(update));
    const items = reset ? new Frame(null).insert(hero(1, 100)) : new Frame(null).delete(hero(2, 0));
    for (let id = 1000; id < 3500; id++) items.insert(hero(id, 1 << 30));
    const shapes = [
      { id: 1, name: "hero", kind: { tag: "Rows" }, columns: heroes.columns, key: [0] },
    ] as const;
    const block = { offset: 11, reset, shapes, operations: items.writer.finish() };
    socket.receive(new Frame(10).block(block).transaction().update(hero(1, 5)));
    assert.equal(client.cache.offset, 10);
    while (updates.length < 2) {
      assert.equal(client.status, "live");
      assert.equal(rows.size, client.cache.offset === 10 ? 2 : 2501);
      await new Promise((resolve) => setTimeout(resolve, 5));
    }
    assert.deepEqual(
      updates.map(({ changes }) => changes.all.length),
      [2501, 1],
    );
    assert.deepEqual([rows.get(1), rows.get(2)], [hero(1, 5), undefined]);
  });
}
