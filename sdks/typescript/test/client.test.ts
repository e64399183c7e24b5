/** What a real node does rarely or never. The conformance suite plays against a real cluster. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { CallDef, type ClientOptions, type Finished, sql, TableDef, type Update } from "worldkeep";
import { setClocks } from "./clocks.js";
import { type FakeSocket, Frame, heroes, Scripted } from "./frames.js";
import { numbers, tables } from "./generated/awkward.js";

const pay = new CallDef<{ amount: number }, undefined, string>(
  "pay",
  [["amount", "u8"]],
  { struct: [] },
  "string",
);
const hero = (id: number, gold: number) => ({ id, gold });
type Hero = ReturnType<typeof hero>;
const START = [hero(1, 100), hero(2, 100)];

/** At offset 10, with the heroes of `START`. */
async function live(context: TestContext, options: Partial<ClientOptions> = {}) {
  const node = new Scripted(options);
  context.after(() => node.stop());
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().snapshot(10, START));
  const { client } = node;
  const updates: Update[] = [];
  const endings: string[] = [];
  client.on("update", (update) => updates.push(update));
  client.on("disconnected", ({ reason }) => endings.push(reason.kind));
  client.on("stopped", (reason) => endings.push(reason.message));
  const rows = () => [...client.cache.table(heroes)].sort((left, right) => left.id - right.id);
  return { node, socket, client, updates, endings, rows };
}

function resumeOf(socket: FakeSocket) {
  const [hello] = socket.sent;
  assert(hello?.tag === "Hello");
  return hello.value.resume;
}

async function sequences(socket: FakeSocket): Promise<number[]> {
  await new Promise(setImmediate);
  return socket.sent
    .splice(0)
    .flatMap((sent) => (sent.tag === "Request" ? sent.value.sequence : []));
}

test("a frame that overtakes another is not applied", async (context) => {
  const { node, socket, endings, rows } = await live(context);
  socket.receive(new Frame(12).transaction().update(hero(1, 0)));
  assert.deepEqual([endings, rows()], [["protocol"], START]);
  assert.equal(resumeOf(await node.accept())?.offset, null);
});

function historyOf(socket: FakeSocket) {
  const [hello] = socket.sent;
  assert(hello?.tag === "Hello");
  return hello.value.history;
}

test("a Hello and a save name the history seen, until the world is another", async (context) => {
  const { node, socket, client } = await live(context);
  socket.receive(
    new Frame(10).message({ tag: "Term", value: 8n }).transaction().update(hero(1, 0)),
  );
  const restored = new Scripted({ saved: client.save() });
  context.after(() => restored.stop());
  assert.deepEqual(historyOf(await restored.accept()), { term: 8n, offset: 11 });

  client.reconnect();
  const next = await node.accept();
  assert.deepEqual(historyOf(next), { term: 8n, offset: 11 });
  next.receive(new Frame(11).message({ tag: "Close", value: { tag: "OtherWorld" } }));
  assert.equal(historyOf(await node.accept()), null);
});

test("half a transaction is undone", async (context) => {
  const { socket, client, updates, rows } = await live(context);
  const frame = new Frame(10).transaction().update(hero(1, 5));
  frame.transaction().delete(hero(1, 5)).insert(hero(3, 0)).update(hero(2, 0)).delete(hero(9, 0));
  socket.receive(frame);
  assert.deepEqual([updates.length, client.cache.offset], [1, 11]);
  assert.deepEqual(rows(), [hero(1, 5), hero(2, 100)]);
});

test("a snapshot is its difference, and rows that did not change are the same objects", async (context) => {
  const { socket, updates, rows } = await live(context);
  const [unchanged] = rows();
  socket.receive(new Frame(10).snapshot(20, [hero(1, 100), hero(3, 7)]));
  assert.deepEqual(updates[0]?.changes.of(heroes), [
    { table: "hero", old: null, new: hero(3, 7) },
    { table: "hero", old: hero(2, 100), new: null },
  ]);
  assert.equal(rows()[0], unchanged);
});

test("a loop over a table sees one offset, whatever arrives meanwhile", async (context) => {
  const { socket, client } = await live(context);
  const seen = [];
  for (const row of client.cache.table(heroes)) {
    seen.push(row);
    socket.receive(new Frame(client.cache.offset).transaction().delete(row));
  }
  assert.deepEqual([seen, client.cache.table(heroes).size], [START, 0]);
});

test("old bindings read a widened column as before, while its values fit", async (context) => {
  const { socket, endings, rows } = await live(context);
  const wider = new TableDef(
    "hero",
    [
      ["name", "string"],
      ["gold", "u64"],
      ["id", "u32"],
    ],
    ["id"],
  );
  socket.receive(new Frame(10, wider).snapshot(11, [{ name: "a", gold: 5n, id: 1 }]));
  socket.receive(new Frame(11, wider).transaction().update({ id: 1, gold: 1n << 40n }));
  assert.deepEqual(rows(), [hero(1, 5)]);
  assert.match(endings.join(), /a value in `hero` does not fit/);
});

test("a splice edits the world's encoding, and passes over unknown columns", async (context) => {
  const { socket, rows } = await live(context);
  const columns = [
    ["name", "string"],
    ["gold", "u8"],
    ["id", "u32"],
  ] as const;
  const narrow = new TableDef("hero", columns, ["id"]);
  socket.receive(new Frame(10, narrow).snapshot(11, [{ name: "a", gold: 200, id: 1 }]));
  const frame = new Frame(11, narrow).transaction();
  frame.writer.number(8 * (65_536 + 1) + 2);
  const [key, mask, name, gold] = [1, 0b011, [1, 1, 1, 1, 98], [1, 0, 1, 1, 201]];
  frame.writer.raw(Uint8Array.of(key, mask, ...name, ...gold));
  socket.receive(frame);
  assert.deepEqual(rows(), [hero(1, 201)]);
});

test("a struct that lacks a field is read, and spliced in the world's bytes", async (context) => {
  const bags = (...gained: (readonly [string, "u8"])[]) => {
    const items = { list: { struct: [...gained, ["count", "u8"]] } } as const;
    return new TableDef(
      "bag",
      [
        ["id", "u32"],
        ["items", items],
      ],
      ["id"],
    );
  };
  const [ours, worlds] = [bags(), bags(["luck", "u8"])];
  const node = new Scripted({ tables: [ours] });
  context.after(() => node.stop());
  const socket = await node.accept();
  const bag = (...counts: number[]) => ({ id: 1, items: counts.map((count) => ({ count })) });
  socket.receive(new Frame(0, ours).welcome().snapshot(10, [bag(1, 2)]));
  const items = bag(1, 2).items.map((item) => ({ luck: 7, ...item }));
  socket.receive(new Frame(10, worlds).snapshot(11, [{ id: 1, items }]));
  const frame = new Frame(11, worlds);
  for (const [kept, count] of [
    [4, 9],
    [2, 8],
  ] as const) {
    frame.transaction().writer.number(8 * (65_536 + 1) + 2);
    frame.writer.raw(Uint8Array.of(1, 0b10, 1, kept, 1, 1, count));
  }
  socket.receive(frame);
  assert.deepEqual([...node.client.cache.table(ours)], [bag(8, 9)]);
});

test("a tuple that has grown is not read by position", async (context) => {
  const spots = (...names: string[]) => {
    const place = ["place", { struct: names.map((name) => [name, "u8"] as const) }] as const;
    return new TableDef("spot", [["id", "u32"], place], ["id"]);
  };
  const node = new Scripted({ tables: [spots("0", "1")] });
  context.after(() => node.stop());
  (await node.accept()).receive(new Frame(0, spots("0", "1", "2")).welcome().snapshot(10, []));
  await assert.rejects(node.client.ready(), { kind: "incompatible" });
});

test("without bindings, a row whose key gets wider is updated", async (context) => {
  const { socket, updates } = await live(context, { tables: [] });
  const wide = new TableDef(
    "hero",
    [
      ["id", "u64"],
      ["gold", "u32"],
    ],
    ["id"],
  );
  socket.receive(
    new Frame(10, wide).snapshot(
      11,
      [1n, 1n << 40n].map((id) => ({ id, gold: 100 })),
    ),
  );
  assert.deepEqual(
    updates[0]?.changes.all.map((change) => [change.old?.id, change.new?.id]),
    [
      [1, 1n],
      [undefined, 1n << 40n],
      [2, undefined],
    ],
  );
});

test("bindings read a table whose integers have 8 bits", async (context) => {
  const { socket, client, endings, rows } = await live(context);
  const columns = heroes.columns.map(
    ([name, type]) => [name, type === "u32" ? "u8" : type] as const,
  );
  const narrow = new TableDef("hero", columns, ["id"]);
  socket.receive(new Frame(10, narrow).snapshot(11, [hero(200, 5), hero(201, 5)]));
  const frame = new Frame(11, narrow).transaction().update({ id: 200, gold: 255 });
  socket.receive(frame.delete(hero(201, 5)));
  assert.deepEqual([rows(), endings], [[hero(200, 255)], []]);
  assert.deepEqual(client.cache.table(heroes).get(200), hero(200, 255));
  assert.equal(client.cache.table(heroes).get(456), undefined);
});

test("without bindings, retyped columns are compared by value and not by bytes", async (context) => {
  const { socket, client, updates } = await live(context, { tables: [] });
  const signed = new TableDef("hero", heroes.columns.with(0, ["id", "i32"]), ["id"]);
  // As an i32, -1 has the bytes of the u32 1, and 1 has those of 2.
  socket.receive(new Frame(10, signed).snapshot(11, [hero(-1, 100), hero(1, 5)]));
  assert.deepEqual(updates[0]?.changes.all, [
    { table: "hero", old: null, new: hero(-1, 100) },
    { table: "hero", old: hero(1, 100), new: hero(1, 5) },
    { table: "hero", old: hero(2, 100), new: null },
  ]);

  const wide = new TableDef("hero", signed.columns.with(1, ["gold", "u64"]), ["id"]);
  socket.receive(new Frame(11, wide).snapshot(12, [{ id: 1, gold: 5n }]));
  assert.deepEqual([...client.cache.table("hero")], [{ id: 1, gold: 5n }]);
});

test("generated tables with awkward keys and names keep their rows", async (context) => {
  const { socket, client } = await live(context, { tables });
  const trade = { at: { x: -1, y: 2 }, match: 1n << 63n, shape: { tag: "None" } };
  socket.receive(new Frame(10, tables.trade).snapshot(11, [trade]));
  assert.deepEqual(client.cache.table(tables.trade).get([trade.at, trade.match]), trade);

  const odd = { id: Uint8Array.of(1), grid: [[null, -1n]], ["__proto__"]: 7n };
  const nine = Object.fromEntries(Array.from({ length: 9 }, (_, at) => [at, at]));
  const enums = {
    mood: { tag: "Unknown" },
    deed: { tag: "Unknown", value: { name: Uint8Array.of(1) } },
    flag: { tag: "First" },
    debt: { tag: "Number" },
  };
  const whole = { ...odd, ...enums, maybe: [null], nine, loose: { since: 0n }, marker: undefined };
  socket.receive(new Frame(11, tables.option).snapshot(12, [whole]));
  assert.deepEqual([...client.cache.table(tables.option)], [whole]);

  const picked = tables.option.pick("id", "grid", "__proto__");
  const other = await live(context, { tables: [picked] });
  other.socket.receive(new Frame(10, picked).snapshot(11, [odd]));
  assert.deepEqual(other.client.cache.table(picked).get(Uint8Array.of(1)), odd);
});

test("generated bindings give the game's numbers of variants", () => {
  assert.deepEqual(
    [numbers.Shape.Dot, numbers.Shape.Pair, numbers.Flag.First],
    [10, -1, 2n ** 64n - 1n],
  );
});

test("damaged frames never throw or tear the cache", async (context) => {
  const frame = new Frame(10).transaction().update(hero(1, 5)).insert(hero(4, 4));
  const bytes = frame
    .snapshot(13, [hero(1, 1), hero(5, 5)])
    .transaction()
    .delete(hero(5, 5))
    .writer.finish();
  for (const at of bytes.keys()) {
    for (const damage of [0, 1, 9, 11, 0x7f, 0xff]) {
      const { node, socket, client, updates, rows } = await live(context);
      const causes: unknown[] = [];
      client.on("stopped", ({ cause }) => cause && causes.push(cause));
      const told = new Map(rows().map((row) => [row.id, row]));
      socket.receive(bytes.with(at, damage));
      for (const change of updates.flatMap((update) => update.changes.of(heroes))) {
        if (change.old) told.delete(change.old.id);
        if (change.new) told.set(change.new.id, change.new);
      }
      assert.deepEqual(new Set(told.values()), new Set(rows()), `byte ${at} as ${damage}`);
      assert.deepEqual(causes, []);
      node.stop();
    }
  }
});

test("the window and the backlog are bounded", async (context) => {
  const { socket, client } = await live(context, { pendingCallsMax: 300 });
  for (let count = 0; count < 300; count++) client.send(pay, { amount: 1 });
  assert.throws(() => client.send(pay, { amount: 1 }), /300 calls are waiting/);
  assert.equal((await sequences(socket)).length, 256);
  socket.receive(new Frame(10).transaction().committed());
  assert.deepEqual(await sequences(socket), [257]);
});

test("a lost stream leaves sent calls unknown and moves the rest", async (context) => {
  const { node, socket, client } = await live(context);
  const sent = client.call(pay, { amount: 1 });
  await sequences(socket);
  const unsent = client.send(pay, { amount: 2 });
  socket.receive(new Frame(10).message({ tag: "Close", value: { tag: "StreamGone" } }));
  const next = await node.accept();
  assert.equal(client.pendingCalls, 2);
  assert.equal(resumeOf(next), null);
  next.receive(new Frame(0).welcome(2n).snapshot(10, START));
  await new Promise(setImmediate);
  const actions = next.sent.flatMap((it) => (it.tag === "Request" ? it.value.action : []));
  assert.deepEqual(
    actions.map((it) => (it.tag === "Call" ? it.value.arguments : it)),
    [{ tag: "Refuse", value: { tag: "Cancelled" } }, Uint8Array.of(2)],
  );
  assert.deepEqual([unsent.request, await sequences(next)], ["2-2", [1, 2]]);
  next.receive(new Frame(10).outcome(1, { tag: "Refused", value: { tag: "Cancelled" } }));
  await assert.rejects(sent, /it may have run/);
});

test("a listener that closes the client stops the frame at a whole transaction", async (context) => {
  const { node, socket, client, rows } = await live(context);
  client.on("update", () => node.stop());
  socket.receive(new Frame(10).transaction().update(hero(1, 1)).transaction().update(hero(1, 2)));
  assert.deepEqual([client.status, client.cache.offset, rows()[0]], ["stopped", 11, hero(1, 1)]);
});

test("a close settles though a listener reconnects at the stop", async (context) => {
  const node = new Scripted();
  context.after(node.client.on("stopped", () => node.client.reconnect()));
  context.after(() => node.stop());
  const closed = node.client.close().then(() => "settled");
  assert.equal(await Promise.race([closed, new Promise(setImmediate)]), "settled");
});

for (const awaited of ["Welcome", "rows"]) {
  test(`closing before the ${awaited} says goodbye`, async () => {
    const node = new Scripted();
    const socket = await node.accept();
    if (awaited === "rows") socket.receive(new Frame(0).welcome());
    const closed = node.client.close();
    const [last, status] = [socket.sent.at(-1)?.tag, node.client.status];
    socket.dispatchEvent(new Event("close"));
    await closed;
    assert.deepEqual([last, status], ["Goodbye", "closing"]);
  });
}

test("a table definition that throws stops the client before the transaction", async (context) => {
  const error = new Error("unlucky");
  const table = new TableDef(heroes.name, heroes.columns, heroes.key, function (row: Hero) {
    if (row.gold === 13) throw error;
    Object.assign(this, row);
  });
  const { socket, client, rows } = await live(context, { tables: [table] });
  const call = client.call(pay, { amount: 1 });
  socket.receive(new Frame(10).transaction().update(hero(1, 13)));
  socket.receive(new Frame(11).transaction().update(hero(2, 5)).update(hero(1, 6)));
  assert.equal(client.status, "stopped");
  await assert.rejects(call, { kind: "incompatible", cause: error });
  assert.deepEqual([client.cache.offset, rows()], [11, [hero(1, 13), hero(2, 100)]]);
});

test("wrong values are named, and never sent", async (context) => {
  const { socket, client } = await live(context);
  for (const amount of [256, -1, 1.5, "1", undefined]) {
    await assert.rejects(
      client.call(pay, { amount: amount as number }),
      /in `amount`: expected u8/,
    );
  }
  await assert.rejects(client.subscribe(sql`SELECT * FROM t WHERE a = ${1n << 64n}`), /u64/);
  await assert.rejects(client.lookup("twelve"), /not a request ID/);
  assert.throws(() => new Scripted({ nodes: ["ftp://a"] }), /bad node address/);
  assert.deepEqual(await sequences(socket), []);
});

test("a burst is applied as whole transactions within a frame's budget", async (context) => {
  const { socket, client, updates, endings, rows } = await live(context, { frameBudgetMs: 0 });
  const first = new Frame(10);
  const second = new Frame(15);
  for (let paid = 1; paid <= 10; paid++) {
    const frame = (paid <= 5 ? first : second).transaction();
    frame.update(hero(1, 100 - paid)).update(hero(2, 100 + paid));
  }
  socket.receive(first);
  socket.receive(second.message({ tag: "Close", value: { tag: "Lagging" } }));
  socket.dispatchEvent(new Event("close"));
  assert(updates.length <= 3, "each of the three events allows one step at most");

  while (endings.length === 0) {
    const paid = client.cache.offset - 10;
    assert.deepEqual(rows(), [hero(1, 100 - paid), hero(2, 100 + paid)]);
    await new Promise(setImmediate);
  }
  const offsets = updates.map(({ offset }) => offset);
  assert.deepEqual(offsets, [11, 12, 13, 14, 15, 16, 17, 18, 19, 20]);
  assert.deepEqual(endings, ["node"], "the node's reason comes before the socket's end");
});

test("a call that the schema lacks waits for the frames that the budget holds back", async (context) => {
  const { socket, client } = await live(context, { frameBudgetMs: 0 });
  const burst = new Frame(10);
  for (let paid = 1; paid <= 10; paid++) burst.transaction().update(hero(1, 100 - paid));
  const access = { tag: "Anyone" } as const;
  const calls = [{ id: 7, name: "new", parameters: [], value: "i8", error: "i8", access }] as const;
  const schema = { tables: [], calls };
  socket.receive(burst.message({ tag: "Schema", value: { hash: 9n, schema } }));
  client.send(new CallDef("new", [], "i8", "i8"), {});
  const request = () => socket.sent.flatMap((it) => (it.tag === "Request" ? [it.value] : []))[0];
  while (!request()) await new Promise(setImmediate);
  const value = { call: 7, arguments: new Uint8Array() };
  assert.deepEqual(request()?.action, { tag: "Call", value });
});

test("a call with 8-bit integers is converted for a world with wider ones", async (context) => {
  const { socket, client } = await live(context);
  const small = new CallDef<{ tiles: Uint8Array }, number>("lay", [["tiles", "bytes"]], "i8", "i8");
  const parameters = [["tiles", { list: "u16" }]] as const;
  const access = { tag: "Anyone" } as const;
  const calls = [{ id: 7, name: "lay", parameters, value: "i64", error: "i8", access }] as const;
  const schema = { tables: [], calls };
  socket.receive(new Frame(10).message({ tag: "Schema", value: { hash: 9n, schema } }));
  const result = client.call(small, { tiles: Uint8Array.of(200) });
  await new Promise(setImmediate);
  const sent = socket.sent.at(-1);
  assert(sent?.tag === "Request" && sent.value.action.tag === "Call");
  assert.deepEqual(sent.value.action.value, { call: 7, arguments: Uint8Array.of(1, 200, 1) });
  const value = { offset: 10, value: Uint8Array.of(5) };
  socket.receive(new Frame(10).outcome(1, { tag: "Committed", value }));
  assert.equal(await result, -3);
});

test("a refused token is replaced once by the game while the client waits", async (context) => {
  let asked = 0;
  const ofAnn = (signature: string) => `h.${btoa('{"iss":"i","sub":"ann"}')}.${signature}`;
  const freshToken = async () => ofAnn(`fresh ${++asked}`);
  const { node, socket, client } = await live(context, { token: ofAnn("old"), freshToken });
  const expired = { tag: "Close", value: { tag: "Unauthenticated", value: "expired" } } as const;
  socket.receive(new Frame(10).message(expired));
  const next = await node.accept();
  const [hello] = next.sent;
  assert(hello?.tag === "Hello");
  assert.deepEqual([hello.value.token, hello.value.resume?.offset], [ofAnn("fresh 1"), 10]);
  next.receive(new Frame(10).message(expired));
  assert.deepEqual([client.status, asked], ["stopped", 1]);
});

test("a frame in parts takes effect with its last one", async (context) => {
  const { socket, client } = await live(context);
  const whole = new Frame(10).message({ tag: "Progress", value: 300 }).writer.finish();
  for (const [at, byte] of whole.entries()) {
    assert.equal(client.cache.offset, 10);
    socket.receive(Uint8Array.of(at === whole.length - 1 ? 0x82 : 0x81, 0, byte));
  }
  assert.equal(client.cache.offset, 300);
});

const limit = (value: number | null) => new Frame(10).message({ tag: "CallLimit", value });

test("calls beyond the limit are refused in order and without a number", async (context) => {
  const { socket, client } = await live(context);
  const start = () => client.send(pay, { amount: 1 }).finished;
  const calls = [start()];
  assert.deepEqual(await sequences(socket), [1]);
  socket.receive(limit(0));
  calls.push(start(), start());
  const order: string[] = [];
  client.on("finished", ({ request }) => order.push(request));
  socket.receive(new Frame(10).outcome(1, { tag: "Refused", value: { tag: "Overloaded" } }));
  const outcome = { kind: "refused", refusal: { tag: "Overloaded" }, temporary: true };
  assert.deepEqual((await Promise.all(calls))[2]?.outcome, outcome);
  assert.deepEqual([order, await sequences(socket)], [["1-1", "0-0", "0-0"], []]);

  socket.receive(limit(1));
  start();
  const held = [start()];
  assert.deepEqual(await sequences(socket), [2]);

  // More room does not send a call that has waited, nor a new one ahead of it.
  socket.receive(limit(5));
  held.push(start());
  assert.deepEqual(await sequences(socket), []);
  socket.receive(new Frame(10).outcome(2, { tag: "Refused", value: { tag: "Overloaded" } }));
  for (const call of held) assert.equal((await call).request, "0-0");
  for (let count = 0; count < 6; count++) start().catch(() => {});
  assert.deepEqual(await sequences(socket), [3, 4, 5, 6, 7]);

  socket.receive(limit(null));
  assert.deepEqual(await sequences(socket), [8]);
});

test("a call that is saved in a pause and then refused by it does not run after a restart", async (context) => {
  const { socket, client } = await live(context);
  socket.receive(limit(0));
  const call = client.send(pay, { amount: 1 });
  const saved = client.save();
  const { request, outcome } = await call.finished;
  const overloaded = { kind: "refused", refusal: { tag: "Overloaded" }, temporary: true };
  assert.deepEqual([request, outcome, await sequences(socket)], ["0-0", overloaded, []]);

  const restored = await live(context, { saved });
  await new Promise(setImmediate);
  const { sent } = restored.socket;
  const actions = sent.flatMap((each) => (each.tag === "Request" ? each.value.action : []));
  assert.deepEqual(actions, [{ tag: "Refuse", value: { tag: "Cancelled" } }]);
});

test("a call that is saved in a pause never runs, and the save says so", async (context) => {
  const { socket, client } = await live(context);
  socket.receive(limit(0));
  const call = client.send(pay, { amount: 1 });
  const restored = await live(context, { saved: client.save() });
  const afterRestart = new Promise<Finished>((resolve) => restored.client.on("finished", resolve));
  socket.receive(limit(null));
  await new Promise(setImmediate);
  for (const each of [socket, restored.socket]) {
    const actions = each.sent.flatMap((sent) => (sent.tag === "Request" ? sent.value.action : []));
    assert(actions.every(({ tag }) => tag === "Refuse"));
    if (actions.length === 0) continue;
    each.receive(new Frame(10).outcome(1, { tag: "Refused", value: { tag: "Cancelled" } }));
  }
  const overloaded = { kind: "refused", refusal: { tag: "Overloaded" }, temporary: true };
  for (const { request, outcome } of [await call.finished, await afterRestart]) {
    assert.deepEqual([request, outcome], ["0-0", overloaded]);
  }
});

test("a pause ends with its connection", async (context) => {
  const { socket, client } = await live(context);
  socket.receive(limit(0));
  client.reconnect();
  assert.equal(client.send(pay, { amount: 1 }).request, "1-1");
});

test("a quick call takes back the patience that a slow handshake gave", async (context) => {
  let now = 0;
  setClocks(context, () => now);
  const node = new Scripted({ silenceMaxMs: 20 });
  context.after(() => node.stop());
  const socket = await node.accept(() => {
    now = 600;
  });
  socket.receive(new Frame(0).welcome().snapshot(10, START));
  void node.client.call(pay, { amount: 1 });
  assert.deepEqual(await sequences(socket), [1]);
  now += 10;
  socket.receive(new Frame(10).transaction().committed());
  now += 20 + 12 * 10;
  const lost = await new Promise<string>((resolve) => {
    node.client.on("disconnected", ({ reason }) => resolve(reason.kind));
  });
  assert.equal(lost, "silent");
});

test("calls that the schema lacks wait for one backlog together", async (context) => {
  const { socket, client } = await live(context, { frameBudgetMs: 0 });
  let offset = 10;
  const grow = () => {
    const frame = new Frame(offset++);
    frame.transaction().update(hero(1, offset));
    socket.receive(frame);
  };
  for (let count = 0; count < 10; count++) grow();
  const requests = () => socket.sent.filter((it) => it.tag === "Request").length;
  client.on("update", () => {
    if (requests() === 0) queueMicrotask(grow);
  });
  for (let count = 0; count < 3; count++) client.send(new CallDef("new", [], "i8", "i8"), {});
  while (requests() === 0) await new Promise(setImmediate);
  assert.equal(requests(), 3);
});
