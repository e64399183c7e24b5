/** A narrow link is not taken for a dead one, and a dead one is still given up in time. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { CallDef, type Socket } from "worldkeep";
import { Writer } from "../dist/binary.js";
import { Client } from "../dist/client.js";
import { Feature } from "../dist/protocol.js";
import { setClocks } from "./clocks.js";
import { FakeSocket, Frame, heroes } from "./frames.js";

const SILENCE_MS = 1500;
const STEP_MS = 50;

/** Also stands in for a browser's own WebSocket. */
class Dialled extends FakeSocket {
  static all: Dialled[] = [];
  onopen?: () => void;
  onmessage?: (event: Event) => void;

  constructor(readonly url: string) {
    super();
    Dialled.all.push(this);
    this.addEventListener("open", () => this.onopen?.());
    this.addEventListener("message", (event) => this.onmessage?.(event));
  }
}

function NoTransport(): never {
  throw new Error("no tunnel opens");
}

/** A client whose time is in the test's hands. */
function start(context: TestContext, isBrowser = false) {
  let now = 0;
  const timers = new Set<{ due: number; act: () => void }>();
  context.mock.method(globalThis, "setTimeout", (act: () => void, ms: number) => {
    const timer = { due: now + ms, act };
    timers.add(timer);
    return timer;
  });
  context.mock.method(globalThis, "clearTimeout", (timer: never) => timers.delete(timer));
  setClocks(context, () => now);
  const pass = (ms: number) => {
    assert(now < 1e6, "it has waited in vain");
    for (const end = now + ms; now < end; ) {
      now += STEP_MS;
      for (const timer of [...timers]) if (timer.due <= now && timers.delete(timer)) timer.act();
    }
  };
  Dialled.all = [];
  if (isBrowser) Object.assign(globalThis, { WebSocket: Dialled, WebTransport: NoTransport });
  const openSocket = (url: string) => new Dialled(url) as unknown as Socket;
  const client = new Client({ nodes: ["a"], tables: [heroes], ...(!isBrowser && { openSocket }) });
  const endings: string[] = [];
  client.on("disconnected", ({ reason }) => endings.push(reason.kind));
  const accept = () => {
    while (Dialled.all.length === 0) pass(STEP_MS);
    const socket = Dialled.all.pop() as Dialled;
    socket.dispatchEvent(new Event("open"));
    return socket;
  };
  const silenceBorne = () => {
    const [began, before] = [now, endings.length];
    while (endings.length === before) pass(STEP_MS);
    return now - began - STEP_MS;
  };
  return { client, endings, pass, accept, silenceBorne };
}

function partsOf(frame: Frame): Uint8Array[] {
  const bytes = [...frame.writer.finish()];
  return bytes.map((byte, at) => Uint8Array.of(at === bytes.length - 1 ? 0x82 : 0x81, 0, byte));
}

const greeting = (from = 0) => new Frame(from).welcome().snapshot(10, []);

for (const carrier of ["a given socket", "a browser's", "a browser's with datagrams"]) {
  test(`each part of a long transaction is a sign of life, on ${carrier}`, (context) => {
    const { client, endings, pass, accept, silenceBorne } = start(
      context,
      carrier.includes("browser"),
    );
    const socket = accept();
    const [hello] = socket.sent;
    assert(hello?.tag === "Hello" && hello.value.features & Feature.ShortParts);
    const hasPath = carrier.includes("datagrams");
    if (hasPath) {
      socket.send = () => {};
      socket.receive(Uint8Array.of(0x80, 0, ...new Uint8Array(4 + 4 * 32)));
    }
    const stream = new Writer();
    const carried = (bytes: Uint8Array) => {
      const piece = new Writer();
      if (!hasPath) return bytes;
      piece.number(stream.length);
      for (const writer of [piece, stream]) {
        writer.number(bytes.length);
        writer.raw(bytes);
      }
      return piece.finish();
    };
    socket.receive(carried(greeting().writer.finish()));
    for (const part of partsOf(new Frame(10).transaction().insert({ id: 1, gold: 5 }))) {
      pass(SILENCE_MS - STEP_MS);
      socket.receive(carried(part));
    }
    assert.deepEqual([endings, [...client.cache.table(heroes)]], [[], [{ id: 1, gold: 5 }]]);
    assert.equal(silenceBorne(), SILENCE_MS);
  });
}

test("parts without an end are not kept for ever", (context) => {
  const { endings, accept } = start(context);
  const [socket, part] = [accept(), new Uint8Array(1 << 20).fill(0x81, 0, 1)];
  for (let count = 0; count < 33; count++) socket.receive(part);
  assert.deepEqual(endings, ["protocol"]);
});

test("patience grows while silences repeat, and returns once frames are prompt", (context) => {
  const { client, pass, accept, silenceBorne } = start(context);
  const borneAfter = (promptSeconds: number) => {
    const socket = accept();
    socket.receive(greeting(client.cache.offset));
    for (let second = 0; second < promptSeconds; second++) {
      pass(1000);
      socket.receive(new Frame(10).message({ tag: "Progress", value: 10 }));
    }
    return silenceBorne() / SILENCE_MS;
  };
  assert.deepEqual([0, 0, 0, 0, 11, 0].map(borneAfter), [1, 1, 2, 4, 1, 1]);
});

const paint = new CallDef("paint", [["picture", "string"]], { struct: [] }, "string");

for (const [name, steps, seconds] of [
  ["a short call", [3000, "heartbeat"], 1],
  ["a long call", [16_000, "heartbeat"], 4],
  ["two calls that add up", [8000, 8000, "heartbeat"], 4],
  ["more than it ever waits for", [60_000, "heartbeat"], 6],
  ["a long call that came after it", [60_000], 1],
  ["a long call that is answered", [60_000, "heartbeat", "answer"], 1],
  ["a long call on a wide uplink", [60_000, "answer", 60_000, "heartbeat"], 1],
  ["a long call after a short one", [1400, "answer", 60_000, "heartbeat"], 6],
  ["a long call after a short one", [1400, "answer", 16_000, "heartbeat"], 4],
] as const) {
  test(`a silence is borne for ${seconds} s with ${name}`, async (context) => {
    const { client, pass, accept, silenceBorne } = start(context);
    const socket = accept();
    socket.receive(greeting());
    for (const step of steps) {
      const frame = new Frame(10);
      if (step === "heartbeat") socket.receive(frame.message({ tag: "Progress", value: 10 }));
      else if (step === "answer") socket.receive(frame.outcome(1, { tag: "Failed", value: "" }));
      else client.send(paint, { picture: "x".repeat(step) });
      await new Promise(setImmediate);
      pass(STEP_MS);
    }
    assert.equal(Math.floor((STEP_MS + silenceBorne()) / 1000), seconds);
  });
}

test("a long link and a long call together stay within the grace period", async (context) => {
  const { client, pass, accept, silenceBorne } = start(context);
  pass(STEP_MS + 1000);
  const socket = accept();
  socket.receive(greeting());
  client.send(paint, { picture: "x".repeat(60_000) });
  await new Promise(setImmediate);
  pass(STEP_MS);
  socket.receive(new Frame(10).message({ tag: "Progress", value: 10 }));
  assert.equal(silenceBorne(), 7500);
});

test("heartbeats go on through a long first snapshot", (context) => {
  const { client, endings, pass, accept } = start(context);
  const socket = accept();
  socket.receive(new Frame(0).welcome());
  for (let second = 0; second < 100; second++) {
    pass(1000);
    socket.receive(new Frame(0));
  }
  socket.receive(new Frame(0).snapshot(10, []));
  assert.deepEqual(socket.sent.slice(1), Array(6).fill({ tag: "Acknowledge", value: 0 }));
  pass(1000);
  assert.deepEqual([endings, client.status], [[], "live"]);
});
