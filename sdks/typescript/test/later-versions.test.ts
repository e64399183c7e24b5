/** A client that was shipped ahead of its module, around that module's publish. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { CallDef, type Client, type ClientOptions, type Finished } from "worldkeep";
import type * as wire from "../dist/protocol.js";
import { type FakeSocket, Frame, Scripted } from "./frames.js";

const count = Object.assign(["count", "u8"] as const, { default: [1] });
const gold = ["gold", "u8"] as const;
const loot = { struct: [gold, ["gems", { option: "u8" }]] } as const;
const open = new CallDef<{ count: number }, unknown, string>("open", [count], loot, "string");
const opened = { tag: "Committed", value: { offset: 5, value: Uint8Array.of(7, 1, 50) } } as const;

/** The first has the id 7, and no `count`. The second is the client's own. */
function release(id: 7 | 8, firstHasGems = false): wire.ServerMessage {
  const common = { name: "open", error: "string", access: { tag: "Anyone" } } as const;
  const first = {
    ...common,
    id: 7,
    parameters: [],
    value: firstHasGems ? loot : { struct: [gold] },
  };
  const second = { ...common, id: 8, parameters: [count], value: loot, former: [first] };
  const schema = { tables: [], calls: [id === 7 ? first : second] };
  return { tag: "Schema", value: { hash: BigInt(id), schema } };
}

async function meet(
  context: TestContext,
  options: Partial<ClientOptions>,
  schema: wire.ServerMessage,
  marks: bigint[] = [],
) {
  const node = new Scripted(options);
  context.after(() => node.stop());
  const socket = await node.accept();
  const greeting = new Frame(0).welcome(1n, { marks, nextSequence: marks.length + 1 });
  socket.receive(greeting.message(schema).snapshot(10, []));
  await node.client.ready();
  return { socket, client: node.client };
}

async function requestOn(socket: FakeSocket) {
  for (;;) {
    const request = socket.sent.find((it) => it.tag === "Request")?.value;
    if (request) {
      assert(request.action.tag === "Call");
      return { id: request.action.value.call, mark: request.mark ?? 1n, floats: request.floats };
    }
    await new Promise(setImmediate);
  }
}

/** A node of an earlier release names no version. */
function answer({ socket, client }: { socket: FakeSocket; client: Client }, call: number | null) {
  const finished = new Promise<Finished>((resolve) => client.on("finished", resolve));
  const frame = new Frame(10);
  if (call !== null) frame.message({ tag: "ResultVersion", value: { sequence: 1, call } });
  socket.receive(frame.outcome(1, opened));
  return finished;
}

test("a result in a version that is not known is not read", async (context) => {
  const { client } = await meet(context, {}, release(7, true));
  client.send(open, { count: 5 });
  const saved = client.save();
  for (const [current, named, kind] of [
    [8, 9, "undecodable"],
    [8, null, "undecodable"],
    [7, null, "committed"],
  ] as const) {
    const next = await meet(context, { saved }, release(current, true), [1n]);
    assert.equal((await answer(next, named)).outcome.kind, kind);
  }
});

test("a call from an older save keeps its version, unless an older twin has flipped its mark", async (context) => {
  const { client } = await meet(context, {}, release(7));
  client.send(open, { count: 1 });
  // Release 0.3.0 wrote the same, but for the list at the end.
  const older = client.save().slice(0, -6);
  const saved = (await meet(context, { saved: older }, release(8))).client.save();
  const { socket } = await meet(context, { saved }, release(8));
  assert.deepEqual(await requestOn(socket), { id: 7, mark: 1n, floats: false });
  const { outcome } = await answer(
    await meet(context, { saved }, release(8), [1n ^ (1n << 30n)]),
    8,
  );
  assert.deepEqual(outcome.kind === "committed" && outcome.value, { gold: 7, gems: 50 });
});

test("a call that was saved before the schema came has its whole result", async (context) => {
  for (const [count, firstHasGems] of [
    [1, false],
    [5, true],
    [5, false],
  ] as const) {
    const { socket, client } = await meet(context, {}, release(7, firstHasGems));
    const call = client.send(open, { count });
    const saved = client.save();
    socket.receive(new Frame(10).message(release(8, firstHasGems)));
    assert.deepEqual(await requestOn(socket), { id: 8, mark: 1n, floats: true });
    const next = await meet(context, { saved }, release(8, firstHasGems), [1n]);
    const afterRestart = answer(next, 8);
    void answer({ socket, client }, 8);
    for (const { outcome } of [await call.finished, await afterRestart]) {
      assert.deepEqual(outcome.kind === "committed" && outcome.value, { gold: 7, gems: 50 });
    }
  }
});

test("a call whose result lacks a field waits for the frames that have come", async (context) => {
  const { socket, client } = await meet(context, { frameBudgetMs: 0 }, release(7));
  for (let offset = 10; offset < 20; offset++) socket.receive(new Frame(offset).transaction());
  socket.receive(new Frame(20).message(release(8)));
  client.send(open, { count: 1 });
  assert.equal((await requestOn(socket)).id, 8);
});
