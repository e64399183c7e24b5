/** Changes of queries that wait for a connection, and parameters that outlive a publish. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { sql, Typed } from "worldkeep";
import { Frame, Scripted } from "./frames.js";

test("replacements that wait for a connection collapse into the last", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  (await node.accept()).receive(new Frame(0).welcome().snapshot(10, []));
  const { client } = node;
  const moves = [];
  for (let step = 0; step < 100; step++) {
    if (step === 10) {
      await new Promise(setImmediate);
      client.reconnect();
    }
    moves.push(...[0, 1].map((id) => client.replaceQuery(id, `at ${step}`)));
  }
  const socket = await node.accept();
  socket.receive(new Frame(10).welcome().snapshot(10, []));
  await new Promise(setImmediate);
  assert.deepEqual(
    socket.sent.flatMap((sent) => (sent.tag === "Change" ? sent.value.set : [])),
    [0, 1].map((id) => [id, { text: "at 99", parameters: [] }]),
  );
  const start = { tag: "BlockStart", value: { offset: 10, reset: false, shapes: [] } } as const;
  for (const _ of [0, 1]) socket.receive(new Frame(10).message(start).message({ tag: "BlockEnd" }));
  assert.deepEqual(new Set(await Promise.all(moves)), new Set([10]));
});

test("an enum's variant and a struct's fields are sent by name", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const type = { enum: [["Sword", { struct: [["edge", "bool"]] }]] } as const;
  const sword = new Typed(type, { tag: "Sword", value: { edge: true } });
  node.client.subscribe(sql`kind = ${sword}`).catch(() => {});
  const [hello] = (await node.accept()).sent;
  assert(hello?.tag === "ExtendedHello");
  const fields = { tag: "Named", value: [["edge", { tag: "Bool", value: true }]] };
  assert.deepEqual(hello.value.queries[0]?.[1].parameters, [
    ["p1", { tag: "Named", value: [["Sword", fields]] }],
  ]);
});
