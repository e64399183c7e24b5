/** Changes of queries that wait for a connection, and parameters that outlive a publish. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type Parameter, sql, TableDef, Typed } from "worldkeep";
import { Frame, Scripted } from "./frames.js";
import { calls } from "./generated/conformance.js";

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
  const last = new Map<number, number>();
  for (const [at, move] of moves.entries()) void move.then(() => last.set(at % 2, at >> 1));
  const socket = await node.accept();
  socket.receive(new Frame(10).welcome().snapshot(10, []));
  await new Promise(setImmediate);
  assert.deepEqual(
    socket.sent.flatMap((sent) => (sent.tag === "Change" ? sent.value.set : [])),
    [0, 1].map((id) => [id, { text: "at 99", parameters: [], list: null }]),
  );
  for (const _ of [0, 1]) socket.receive(new Frame(10).block());
  assert.deepEqual(new Set(await Promise.all(moves)), new Set([10]));
  assert.deepEqual([...last.values()], [99, 99], "the replacement that stands settles last");
});

test("an enum's variant and a struct's fields are sent by name", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const type = { enum: [["Sword", { struct: [["edge", "bool"]] }]] } as const;
  const sword = new Typed(type, { tag: "Sword", value: { edge: true } });
  node.client.subscribe(sql`kind = ${sword}`).catch(() => {});
  const [hello] = (await node.accept()).sent;
  assert(hello?.tag === "Hello");
  const fields = { tag: "Named", value: [["edge", { tag: "Bool", value: true }]] };
  assert.deepEqual(hello.value.queries[0]?.[1].parameters, [
    ["p1", { tag: "Named", value: [["Sword", fields]] }],
  ]);
});

test("an option of a unit is present as `undefined`, as it is in a row", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const flag = (value: unknown) => new Typed({ option: { struct: [] } }, value);
  node.client.subscribe(sql`${flag(undefined)} ${flag(null)}`).catch(() => {});
  const [hello] = (await node.accept()).sent;
  assert(hello?.tag === "Hello");
  assert.deepEqual(hello.value.queries[0]?.[1].parameters, [
    ["p1", { tag: "Option", value: { tag: "Named", value: [] } }],
    ["p2", { tag: "Option", value: null }],
  ]);
});

test("an f32 parameter is the number that an f32 column would hold", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  node.client.subscribe(sql`x = ${new Typed("f32", 0.1)}`).catch(() => {});
  const [hello] = (await node.accept()).sent;
  assert(hello?.tag === "Hello");
  assert.deepEqual(hello.value.queries[0]?.[1].parameters, [
    ["p1", { tag: "Float", value: Math.fround(0.1) }],
  ]);
});

test("the text after a template's value does not become part of its name", () => {
  assert.deepEqual(sql`a = '${"red"}_guild' AND b = ${1}`, {
    text: "a = ':p1 _guild' AND b = :p2",
    parameters: { p1: "red", p2: 1 },
  });
});

test("a column that the table lacks cannot be picked", () => {
  const table = new TableDef<Record<string, number>>("account", [["id", "u32"]], ["id"]);
  assert.throws(() => table.pick("id", "glod"), /no column `glod`/);
});

const refusal = {
  tag: "ChangeRefused",
  value: { query: null, kind: { tag: "Invalid" }, reason: "bad" },
} as const;

test("no more bytes are unanswered than a node lets wait", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().snapshot(10, []));
  for (let count = 0; count < 8; count++) {
    node.client.replaceQuery(0, "a".repeat(100_000)).catch(() => {});
    node.client.query("a".repeat(100_000)).catch(() => {});
  }
  await new Promise(setImmediate);
  assert.equal(socket.sent.splice(0).length, 1 + 10);
  socket.receive(new Frame(10).message(refusal));
  await new Promise(setImmediate);
  assert.equal(socket.sent.map(({ tag }) => tag).join(), "Change");
});

/** The world has the event table `Hit`. */
function schemaWithEvents() {
  const [kind, visibility] = [{ tag: "Events" }, { tag: "Public" }] as const;
  const tables = [{ id: 0, name: "Hit", kind, columns: [], key: [], indexes: [], visibility }];
  return { tag: "Schema", value: { hash: 1n, schema: { tables, calls: [] } } } as const;
}

async function withEventTable(context: TestContext) {
  const node = new Scripted();
  context.after(() => node.stop());
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().message(schemaWithEvents()).snapshot(10, []));
  const change = (text: string) => node.client.replaceQuery(0, text).catch(() => {});
  const call = () => node.client.call(calls.transfer, { from: 1, to: 2, amount: 1n });
  const sent = async () => {
    await new Promise(setImmediate);
    return socket.sent.splice(0).map(({ tag }) => tag);
  };
  return { node, socket, change, call, sent };
}

async function withNoRoomForChanges(context: TestContext) {
  const world = await withEventTable(context);
  for (let count = 0; count < 512; count++) world.change("a");
  assert.equal((await world.sent()).length, 1 + 512);
  return world;
}

for (const [table, made, isMarked] of [
  ["hit", "later", true],
  ["hit", "none", false],
  ["hit", "earlier", false],
  ["hero", "later", false],
] as const) {
  test(`a change that a call may have overtaken lacks events: ${table}, ${made}`, async (context) => {
    const { node, change, call, sent } = await withEventTable(context);
    if (made === "earlier") call().catch(() => {});
    change(`SELECT * FROM ${table}`);
    if (made === "later") call().catch(() => {});
    await sent();
    node.client.reconnect();
    change("SELECT id FROM hit");
    const socket = await node.accept();
    socket.receive(new Frame(10).welcome().snapshot(10, []));
    await sent();
    const marks: boolean[] = [];
    node.client.on("update", ({ lacksEvents }) => marks.push(lacksEvents));
    socket.receive(new Frame(10).block());
    assert.deepEqual(marks, [isMarked]);
  });
}

test("a change on events that only the next schema has lacks events after a cut", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  (await node.accept()).receive(new Frame(0).welcome().snapshot(10, []));
  node.client.replaceQuery(0, "SELECT * FROM hit").catch(() => {});
  node.client.call(calls.transfer, { from: 1, to: 2, amount: 1n }).catch(() => {});
  await new Promise(setImmediate);
  node.client.reconnect();
  node.client.replaceQuery(0, "SELECT id FROM hit").catch(() => {});
  const socket = await node.accept();
  socket.receive(new Frame(10).welcome().message(schemaWithEvents()).snapshot(10, []));
  await new Promise(setImmediate);
  const marks: boolean[] = [];
  node.client.on("update", ({ lacksEvents }) => marks.push(lacksEvents));
  socket.receive(new Frame(10).block());
  assert.deepEqual(marks, [true]);
});

for (const table of ["hit", "hero"]) {
  test(`a change in a Hello that got no snapshot may lack events: ${table}`, async (context) => {
    const node = new Scripted();
    context.after(() => node.stop());
    node.client.subscribe(`SELECT * FROM ${table}`).catch(() => {});
    await node.accept();
    await new Promise(setImmediate);
    node.client.reconnect();
    const socket = await node.accept();
    const marks: boolean[] = [];
    node.client.on("update", ({ lacksEvents }) => marks.push(lacksEvents));
    socket.receive(new Frame(0).welcome().message(schemaWithEvents()).snapshot(10, []));
    assert.deepEqual(marks, [table === "hit"]);
  });
}

test("a call waits behind a change on events that the node has no room for", async (context) => {
  const { socket, change, call, sent } = await withNoRoomForChanges(context);
  change("SELECT * FROM hiT");
  call().catch(() => {});
  change("a");
  assert.deepEqual(await sent(), []);
  socket.receive(new Frame(10).message(refusal));
  assert.deepEqual(await sent(), ["Change", "Request"]);
});

test("a call waits for no change on rows, and for no later one", async (context) => {
  const { change, call, sent } = await withNoRoomForChanges(context);
  change("SELECT * FROM hit_box");
  call().catch(() => {});
  change("SELECT * FROM hit");
  assert.deepEqual(await sent(), ["Request"]);
});

test("changes that counted on a refused drop stay out of the Hello", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const { client } = node;
  const first = client.subscribe("a".repeat(150_000));
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().snapshot(10, []));
  const dropped = client.unsubscribe(await first);
  client.subscribe("a".repeat(150_000)).catch(() => {});
  await new Promise(setImmediate);
  socket.receive(new Frame(10).message(refusal));
  await assert.rejects(dropped);
  // A gap in the offsets costs a snapshot.
  socket.receive(new Frame(70));
  const [hello] = (await node.accept()).sent;
  assert(hello?.tag === "Hello");
  assert.equal(hello.value.queries.map(([id]) => id).join(), "0");
});

test("a parameter that a node could not decode is refused", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const nested = (depth: number): Parameter => (depth === 0 ? true : [nested(depth - 1)]);
  const refused = node.client.query(sql`${nested(33)}`).catch((error: Error) => error.message);
  node.client.subscribe(sql`${nested(32)}`).catch(() => {});
  const [hello] = (await node.accept()).sent;
  assert(hello?.tag === "Hello" && hello.value.queries.length === 1);
  assert.match(String(await Promise.race([refused, "waiting"])), /nested more than 32/);
});
