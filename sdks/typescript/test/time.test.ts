/** The nodes' clock, and each transaction's time. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Feature } from "../dist/protocol.js";
import { Frame, Scripted } from "./frames.js";

test("times add up on each connection", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const times: number[] = [];
  node.client.on("update", (update) => times.push(update.timeMs));
  for (const from of [0, 12]) {
    const frame = new Frame(from).welcome().block({ offset: from + 10, timeMs: 5, reset: true });
    (await node.accept()).receive(frame.transaction().transaction());
    node.client.reconnect();
  }
  assert.deepEqual(times, [5, 16, 32, 5, 16, 32]);
});

test("the quickest exchange sets the clock until a later one rules it out", async (context) => {
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const node = new Scripted();
  context.after(() => node.stop());
  let socket = await node.accept();
  const { client } = node;
  const nodeTime = (origin: number) => BigInt(1000 * (origin + now));
  const greeting = new Frame(0).welcome(1n, { features: Feature.Clock, time: nodeTime(2e12) });
  now += 10;
  socket.receive(greeting.snapshot(10, []));
  assert.equal(client.serverTimeMs, 2e12 + now - 10);
  for (const [origin, up, down, error] of [
    [2e12, 10, 90, -40],
    [2e12, 10, 10, 0],
    [2e12, 200, 10, 0],
    [2e12, 900, 10, 0],
    [1e12, 50, 10, 20],
  ] as const) {
    // The slowest is the first of a new connection.
    if (up === 900) {
      client.reconnect();
      socket = await node.accept();
      socket.receive(new Frame(10).welcome(1n, { features: Feature.Clock }).snapshot(10, []));
    }
    await new Promise(setImmediate);
    assert.deepEqual(socket.sent.splice(0).pop(), { tag: "Ping" });
    now += up;
    const pong = new Frame(10).message({ tag: "Pong", value: nodeTime(origin) });
    now += down;
    socket.receive(pong);
    assert.deepEqual([client.serverTimeMs, client.roundTripMs], [origin + now + error, up + down]);
    now += 1000;
    await new Promise(setImmediate);
    assert.deepEqual(socket.sent, [], "a later Ping waits for company");
    client.lookup("1-1").catch(() => {});
  }
});
