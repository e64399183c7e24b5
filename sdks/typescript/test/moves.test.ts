/** A client that is asked to move to another node. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import type { ClientOptions } from "worldkeep";
import { Suspicion } from "../dist/suspicion.js";
import { type FakeSocket, Frame, Scripted } from "./frames.js";

const accepted = () => new Frame(0).message({ tag: "MoveAccepted" });
const tags = (socket: FakeSocket) => socket.sent.map(({ tag }) => tag);

async function live(context: TestContext, options: Partial<ClientOptions> = {}) {
  const node = new Scripted({ nodes: ["a", "b:1", "c:2"], preferredNode: 0, ...options });
  context.after(() => node.stop());
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().block({ reset: true }));
  const heard: string[] = [];
  for (const name of ["connected", "resumed", "disconnected", "stopped"] as const) {
    node.client.on(name, () => heard.push(name));
  }
  const ask = (...nodes: string[]) => {
    const next = node.accept();
    socket.receive(new Frame(10).message({ tag: "Move", value: { nodes, isUrgent: true } }));
    return next;
  };
  return { client: node.client, socket, heard, ask };
}

test("it goes only to a listed node, and resumes where it left the last", async (context) => {
  const { client, socket, heard, ask } = await live(context);
  const next = await ask("stranger:1", "c:2", "b:1");
  socket.receive(new Frame(10).transaction());
  next.receive(accepted());
  socket.receive(new Frame(11).transaction());
  const hello = next.sent[1];
  assert.equal(hello?.tag === "Hello" && hello.value.resume?.offset, 11);
  assert.deepEqual([client.node, client.status], [2, "live"]);
  void client.lookup("1-1").catch(() => {});
  await setImmediate();
  assert.deepEqual(tags(next), ["MoveRequest", "Hello"]);
  next.receive(new Frame(11).welcome().message({ tag: "Resumed", value: [] }).transaction());
  await setImmediate();
  assert.deepEqual([tags(next).at(-1), client.cache.offset, heard], ["Lookup", 12, []]);
});

test("it plays on if the next node fails or refuses, and renews its token", async (context) => {
  const token = (signature: string) => `h.${btoa('{"iss":"i","sub":"s"}')}.${signature}`;
  const options = { token: token("old"), freshToken: () => token("new") };
  const { client, heard, ask } = await live(context, options);
  (await ask()).dispatchEvent(new Event("close"));
  (await ask()).receive(Uint8Array.of(0, 15));
  const expired = { tag: "Unauthenticated", value: "expired" } as const;
  (await ask()).receive(new Frame(0).message({ tag: "Close", value: expired }));
  await setImmediate();
  assert.deepEqual(
    [client.node, client.status, client.token, heard],
    [0, "live", token("new"), []],
  );

  const next = await ask();
  client.token = "another player's";
  next.receive(accepted());
  assert.deepEqual([client.node, tags(next)], [0, ["MoveRequest"]]);
});

test("it asks about a silent node, and leaves only if that is lost and still silent", async (context) => {
  const node = new Scripted({
    nodes: ["a", "b:1", "c:2"],
    preferredNode: 0,
    silenceMaxMs: 600_000,
  });
  context.after(() => node.stop());
  const [socket, { client }] = [await node.accept(), node];
  const reasons: string[] = [];
  client.on("disconnected", ({ reason }) => reasons.push(reason.kind));
  const value = { own: 7n, silenceMs: 20, nodes: ["stranger:1", "c:2", "b:1"] };
  socket.receive(new Frame(0).welcome().block({ reset: true }).message({ tag: "Fallback", value }));

  const first = await node.accept();
  assert.deepEqual(first.sent, [{ tag: "FallbackRequest", value: 7n }]);
  socket.receive(new Frame(10).transaction());
  first.receive(accepted());
  assert.deepEqual([client.node, client.status, reasons], [0, "live", []]);

  const second = await node.accept();
  second.receive(accepted());
  const hello = second.sent[1];
  assert.equal(hello?.tag === "Hello" && hello.value.resume?.offset, 11);
  assert.deepEqual([client.node, client.status, reasons], [2, "connecting", ["silent"]]);
});

test("a node that has been slow is given up later, until a minute has passed", () => {
  const suspicion = new Suspicion();
  suspicion.node = { own: 7n, silenceMs: 300, nodes: [] };
  const added = [0, 1000, 2000, 4000, 70_000].map((heardAt) => {
    suspicion.rings(suspicion.due(heardAt, 0), heardAt, 0);
    return suspicion.patienceMs(1500);
  });
  assert.deepEqual(added, [0, 1500, 4500, 4500, 0]);
});
