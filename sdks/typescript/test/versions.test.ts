/** A node of a later version has more features, fields, messages and reasons. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { CallDef } from "worldkeep";
import { Reader } from "../dist/binary.js";
import { encode } from "../dist/codec.js";
import { Item, sizedOutcome } from "../dist/protocol.js";
import { Frame, heroes, Scripted } from "./frames.js";

const LATER_FIELDS = new Uint8Array(200).fill(0xff);
const wave = new CallDef("wave", [], { struct: [] }, "string");
const reason = (isTemporary: boolean) =>
  ({ tag: "Other", value: { name: "Later", isTemporary, message: "a later reason" } }) as const;

/** Gives each of the frame's messages more fields, and an unknown message after it. */
function fromLaterNode(frame: Frame): Frame {
  const reader = new Reader(frame.writer.finish());
  const later = new Frame(reader.number());
  while (reader.left > 0) {
    for (const known of [reader.take(reader.number() >> 3), [100]]) {
      const message = Uint8Array.of(...known, ...LATER_FIELDS);
      later.writer.number(8 * message.length + Item.Message);
      later.writer.raw(message);
    }
  }
  return later;
}

async function greet(context: TestContext) {
  const node = new Scripted();
  context.after(() => node.stop());
  const { client } = node;
  const endings: string[] = [];
  client.on("disconnected", ({ reason }) => endings.push(reason.message));
  client.on("stopped", (reason) => endings.push(reason.message));
  return { client, endings, socket: await node.accept() };
}

test("a client plays on a later node", async (context) => {
  const { client, endings, socket } = await greet(context);
  const greeting = new Frame(0).welcome(1n, { features: 2n ** 64n - 1n });
  socket.receive(fromLaterNode(greeting.snapshot(10, [{ id: 1, gold: 5 }])));
  const { finished } = client.send(wave, undefined);
  await new Promise(setImmediate);
  const frame = new Frame(10);
  const known = encode(sizedOutcome, { tag: "Refused", value: reason(true) }).subarray(1);
  frame.writer.number(8 + Item.Outcome);
  frame.writer.sized(() => frame.writer.raw(Uint8Array.of(...known, ...LATER_FIELDS)));
  socket.receive(frame.transaction().update({ id: 1, gold: 6 }));
  assert.deepEqual((await finished).outcome, {
    kind: "refused",
    refusal: reason(true),
    temporary: true,
  });
  assert.deepEqual([endings, [...client.cache.table(heroes)]], [[], [{ id: 1, gold: 6 }]]);
});

for (const [frame, status, words] of [
  [
    fromLaterNode(new Frame(0).message({ tag: "Close", value: reason(true) })),
    "offline",
    /a later reason/,
  ],
  [
    fromLaterNode(new Frame(0).message({ tag: "Close", value: reason(false) })),
    "stopped",
    /a later reason/,
  ],
  [Uint8Array.of(0, 7, 1, 0, 1), "stopped", /upgrade the nodes/],
] as const) {
  test(`a client is ${status} with ${words} from a node of another version`, async (context) => {
    const { client, endings, socket } = await greet(context);
    socket.receive(frame);
    assert.equal(client.status, status);
    assert.match(endings.join(), words);
  });
}

test("a damaged greeting is read, or blamed on the node", async (context) => {
  const whole = fromLaterNode(new Frame(0).welcome())
    .snapshot(10, [{ id: 1, gold: 5 }])
    .writer.finish();
  let broken = 0;
  for (let at = 0; at < whole.length; at++) {
    if (whole[at] === 0xff) continue;
    for (const byte of [0, 0x7f, 0x82, 0xff]) {
      const { client, endings, socket } = await greet(context);
      client.on("stopped", (reason) => assert.equal(reason.cause, undefined));
      socket.receive(whole.slice().fill(byte, at, at + 1));
      broken += Number(endings.join().includes("broke the protocol"));
      void client.close();
    }
  }
  assert(broken > 50);
});

test("another build's Welcome ends resuming until a snapshot has come", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const greeting = (from: number, build: bigint) => new Frame(from).welcome(1n, { build });
  let socket = await node.accept();
  for (const [frame, ...expected] of [
    [greeting(0, 6n).snapshot(10, []), 6n, 10],
    [greeting(10, 7n), 7n, null],
    [greeting(0, 7n).snapshot(10, []), 7n, 10],
  ] as const) {
    socket.receive(frame);
    socket.dispatchEvent(new Event("close"));
    socket = await node.accept();
    const [hello] = socket.sent;
    assert(hello?.tag === "Hello");
    assert.deepEqual([hello.value.build, hello.value.resume?.offset], expected);
  }
});
