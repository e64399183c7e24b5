/** A value arrives as it was sent, or is refused. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { type TestContext, test } from "node:test";
import { runInNewContext } from "node:vm";
import { type Change, type ClientOptions, sql, TableDef, type Type } from "worldkeep";
import { encode } from "../dist/codec.js";
import { toWire } from "../dist/query.js";
import { codecFor } from "../dist/types.js";
import { Frame, heroes, Scripted } from "./frames.js";

const bytesOf = (type: Type, value: unknown) => [...encode(codecFor(type), value)];

async function live(context: TestContext, options: Partial<ClientOptions> = {}) {
  const node = new Scripted(options);
  context.after(() => node.stop());
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().snapshot(10, [{ id: 1, gold: 2 }]));
  return { node, socket, client: node.client };
}

test("a value that would be changed or left out is refused", () => {
  const order: Type = { struct: [["max_price", { option: "u8" }]] };
  const mood: Type = {
    enum: [
      ["Calm", { struct: [] }],
      ["Hunting", { option: "u8" }],
    ],
  };
  const refused: [Type, unknown, RegExp][] = [
    [order, { maxPrice: 10 }, /no field `maxPrice`/],
    [{ list: order }, [{ maxPrice: 10 }], /in `0`: there is no field `maxPrice`/],
    [order, new Map([["max_price", 10]]), /expected an object/],
    [{ struct: [] }, { item: 1 }, /no field `item`/],
    [mood, { tag: "Hunting", prey: 7 }, /no field `prey`/],
    [mood, { tag: "Calm", value: 7 }, /in `Calm`/],
    ["f32", 1e39, /expected f32/],
    ["string", "inn 🍺".slice(0, 5), /half of a surrogate pair/],
  ];
  for (const [type, value, message] of refused) {
    assert.throws(() => bytesOf(type, value), { name: "TypeError", message });
  }
  assert.deepEqual(bytesOf(order, { other: undefined }), [0]);
  assert.deepEqual(bytesOf({ struct: [] }, {}), []);
  assert.deepEqual(bytesOf("f32", Number.POSITIVE_INFINITY), [0, 0, 0x80, 0x7f]);
});

test("a request counts as it was made, whatever becomes of its arrays", async (context) => {
  const { node, client } = await live(context);
  const [chunk, drop] = [Buffer.of(1), [4]];
  const query = sql`SELECT * FROM crate WHERE chunk = ${chunk}`;
  client.changeQueries({ drop, set: [[5, query]] }).catch(() => {});
  chunk[0] = 2;
  drop.length = 0;
  client.reconnect();
  const next = await node.accept();
  next.receive(new Frame(10).welcome().snapshot(10, []));
  await new Promise(setImmediate);
  const asMade = toWire(sql`SELECT * FROM crate WHERE chunk = ${Uint8Array.of(1)}`);
  assert.deepEqual(next.sent.at(-1), { tag: "Change", value: { drop: [4], set: [[5, asMade]] } });
});

test("an option is null before its column is added, but not once that is gone", async (context) => {
  const owned = new TableDef("hero", [...heroes.columns, ["owner", { option: "string" }]], ["id"]);
  const { client, socket } = await live(context, { tables: [owned] });
  assert.deepEqual([...client.cache.table(owned)], [{ id: 1, gold: 2, owner: null }]);
  socket.receive(new Frame(10).snapshot(11, [], { gone: ["owner"] }));
  await assert.rejects(client.ready(), /`hero` has no column `owner`/);
});

test("rows are not paired across a change of key", async (context) => {
  const { socket, client } = await live(context, { tables: [] });
  const changes: Change[] = [];
  client.on("update", (update) => changes.push(...update.changes.all));
  const byGold = new TableDef("hero", heroes.columns, ["gold"]);
  socket.receive(new Frame(10, byGold).snapshot(11, [{ id: 2, gold: 1 }]));
  assert.deepEqual(changes, [
    { table: "hero", old: null, new: { id: 2, gold: 1 } },
    { table: "hero", old: { id: 1, gold: 2 }, new: null },
  ]);
});

test("a remover takes away one of two uses of a listener", async (context) => {
  const { socket, client } = await live(context);
  const redraw = context.mock.fn();
  const remove = client.on("update", redraw);
  client.on("update", redraw);
  remove();
  remove();
  socket.receive(new Frame(10).transaction().update({ id: 1, gold: 3 }));
  assert.equal(redraw.mock.callCount(), 1);
});

test("a close settles when a reconnect overtakes it", async (context) => {
  const { node, client } = await live(context);
  const closing = client.close();
  client.reconnect();
  const accepted = node.accept();
  await closing;
  (await accepted).receive(new Frame(10).welcome().snapshot(10, []));
  assert.equal(client.status, "live");
});

test("bytes, dates and frames may come from another realm", async (context) => {
  const foreign = (bytes: Uint8Array) => runInNewContext("new Uint8Array(bytes)", { bytes });
  const [bytes, date] = [foreign(Uint8Array.of(7)), runInNewContext("new Date(5)")];
  assert.deepEqual(bytesOf("bytes", bytes), [1, 7]);
  assert.deepEqual(toWire(sql`${bytes} ${date}`), toWire(sql`${Uint8Array.of(7)} ${new Date(5)}`));
  const { socket, client } = await live(context);
  socket.receive(foreign(new Frame(10).transaction().update({ id: 1, gold: 3 }).writer.finish()));
  assert.equal(client.cache.table(heroes).get(1)?.gold, 3);
});

test("text needs no TextEncoder or TextDecoder", () => {
  const text = "\ufeffÞórr %41 🐉\n\0";
  const program = `
    delete globalThis.TextEncoder;
    delete globalThis.TextDecoder;
    const { fromUtf8, toUtf8 } = await import("${new URL("../dist/utf8.js", import.meta.url)}");
    const bytes = toUtf8(${JSON.stringify(text)});
    console.log(JSON.stringify([[...bytes], fromUtf8(bytes)]));`;
  const printed = execFileSync(process.execPath, ["--input-type=module", "-e", program]);
  assert.deepEqual(JSON.parse(String(printed)), [[...Buffer.from(text)], text]);
});
