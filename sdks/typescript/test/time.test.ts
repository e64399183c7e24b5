/** The nodes' clock, and each transaction's time. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { CallDef } from "worldkeep";
import { ServerClock } from "../dist/clock.js";
import { Feature } from "../dist/protocol.js";
import { setClocks } from "./clocks.js";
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

test("the quickest ways set the clock until a later exchange rules them out", async (context) => {
  let now = 0;
  setClocks(context, () => now);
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
    [2e12, 10, 90, -5],
    [2e12, 10, 10, -5],
    [2e12, 200, 10, -5],
    [2e12, 900, 10, 0],
    [1e12, 50, 10, 20],
  ] as const) {
    // The slowest is the first of a new connection.
    if (up === 900) {
      client.reconnect();
      socket = await node.accept();
      socket.receive(
        new Frame(10)
          .welcome(1n, { features: Feature.Clock, time: nodeTime(origin) })
          .snapshot(10, []),
      );
    }
    await new Promise(setImmediate);
    assert.deepEqual(socket.sent.splice(0).pop(), { tag: "Ping" });
    now += up;
    const pong = new Frame(10).message({ tag: "Pong", value: nodeTime(origin) });
    now += down;
    socket.receive(pong);
    assert.deepEqual(
      [Math.round(client.serverTimeMs ?? 0), client.roundTripMs],
      [origin + now + error, up + down],
    );
    now += 1000;
    await new Promise(setImmediate);
    assert.deepEqual(socket.sent, [], "a later Ping waits for company");
    client.lookup("1-1").catch(() => {});
  }
});

test("an expiry counts from the reading that gave the lower bound", (context) => {
  let now = 0;
  setClocks(context, () => now);
  const clock = new ServerClock();
  // A quick answer, one that was held up on its way back, a quicker one, and one after a jump.
  for (const [askedAt, time, wayBack, reading] of [
    [0, 9000, 10, 9000],
    [1000, 10_000, 900, 9000],
    [2000, 11_000, 5, 11_000],
    [3000, 500, 90, 500],
  ] as const) {
    now = askedAt;
    clock.greeted();
    now += wayBack;
    clock.answered(BigInt(1000 * time));
    const expiry = clock.expiry(askedAt + 2000);
    assert.equal(expiry && Math.ceil(Number(expiry.time) / 1000) - expiry.countedMs, reading);
  }
});

test("an expiry is never late, and early only if every answer was slow", async (context) => {
  let [now, random] = [0, 1];
  setClocks(context, () => now);
  const below = (limit: number) => {
    random = (random * 48271) % 0x7fff_ffff;
    return random % limit;
  };
  const delay = () => below([20, 20, 120, 1000][below(4)] ?? 0);
  const step = new CallDef("step", [], { struct: [] }, "string");
  for (let round = 0; round < 300; round++) {
    const node = new Scripted({ silenceMaxMs: 60_000 });
    context.after(() => node.stop());
    const socket = await node.accept();
    const action = () => socket.sent.find((sent) => sent.tag === "Request")?.value.action;
    let [deadline, quickestAnswer] = [0, Infinity];
    for (let pings = 0; !action(); pings++) {
      assert(pings <= 3 && socket.sent.filter(({ tag }) => tag === "Ping").length === pings);
      const [up, down] = [delay(), delay()];
      const time = BigInt(1000 * (2e12 + now + up));
      now += up + down;
      quickestAnswer = Math.min(quickestAnswer, down);
      if (pings > 0) socket.receive(new Frame(10).message({ tag: "Pong", value: time }));
      else {
        socket.receive(
          new Frame(0).welcome(1n, { features: Feature.Clock, time }).snapshot(10, []),
        );
        deadline = now + 20 + below(5000);
        node.client.send(step, {}, { expiresMs: deadline - now });
      }
      await new Promise(setImmediate);
    }
    const sent = action();
    assert(sent?.tag === "ExpiringCall");
    const lateness = Number(sent.value.expires) / 1000 - 2e12 - deadline;
    const earlinessMax = now < deadline ? Math.max(150, quickestAnswer - 95) : Infinity;
    assert(-earlinessMax <= lateness && lateness <= 100, `round ${round}: ${lateness} ms`);
    node.stop();
  }
});

test("the clock is read again after an expiry, and after a Welcome that is behind it", (context) => {
  let now = 0;
  setClocks(context, () => now);
  const clock = new ServerClock();
  const logIn = (heldMs: number, lostMs: number) => {
    clock.greeted();
    now += heldMs;
    const time = BigInt(1000 * (9000 + now - lostMs));
    clock.welcomed({ time, features: Feature.Clock } as Parameters<ServerClock["welcomed"]>[0]);
    const wasVague = clock.isVague;
    assert(clock.asks(false));
    clock.answered(time);
    return [wasVague, clock.isVague];
  };
  assert.deepEqual(logIn(0, 0), [false, false]);
  assert.deepEqual(logIn(900, 0), [false, false]);
  assert.deepEqual(logIn(900, 700), [true, false]);
  now += 1100;
  assert(!clock.asks(false));
  clock.noteExpiry();
  assert(clock.asks(false));
});
