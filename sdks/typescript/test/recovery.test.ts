/** Clients whose world has lost commits or outcomes, and tokens and clocks that may mislead them. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { CallDef } from "worldkeep";
import { readSave, writeSave } from "../dist/calls/saved.js";
import { ServerClock } from "../dist/clock.js";
import { Feature, type Welcome } from "../dist/protocol.js";
import { isSamePlayer } from "../dist/token.js";
import { Frame, heroes, Scripted } from "./frames.js";

const pay = new CallDef("pay", [], { struct: [] }, "string");

async function live(context: TestContext) {
  const node = new Scripted();
  context.after(() => node.stop());
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().snapshot(10, [{ id: 1, gold: 100 }]));
  return { node, socket, client: node.client };
}

test("rows of an erased history go at once", async (context) => {
  const { socket, client } = await live(context);
  socket.receive(new Frame(10).message({ tag: "Close", value: { tag: "OtherWorld" } }));
  assert.deepEqual([client.cache.offset, [...client.cache.table(heroes)]], [0, []]);
});

test("an answer that is ahead of the cache counts as seen", async (context) => {
  const { socket, client } = await live(context);
  const answer = client.query("SELECT * FROM hero");
  await new Promise(setImmediate);
  const question = socket.sent.find((it) => it.tag === "Query");
  assert(question?.tag === "Query");
  const shape = {
    id: 1,
    name: "hero",
    kind: { tag: "Rows" },
    columns: heroes.columns,
    key: [0],
  } as const;
  const rows = {
    tag: "Ok",
    value: { offset: 15, shape, count: 0, rows: new Uint8Array() },
  } as const;
  socket.receive(
    new Frame(10).message({ tag: "Rows", value: { ticket: question.value.ticket, rows } }),
  );
  await answer;
  assert.equal(readSave(client.save()).history?.offset, 15);
});

test("a call whose outcome is gone finishes after its rows", async (context) => {
  const { node, client } = await live(context);
  const offsets: number[] = [];
  client.on("finished", () => offsets.push(client.cache.offset));
  client.send(pay, {});
  client.reconnect();
  const forgetting = { nextSequence: 2, acknowledged: 1 };
  (await node.accept()).receive(new Frame(10).welcome(1n, forgetting));
  assert.equal(offsets.length, 0);
  (await node.accept()).receive(new Frame(0).welcome(1n, forgetting).snapshot(11, []));
  assert.deepEqual(offsets, [11]);
});

test("a save that is ahead of its stream gives the stream up", async (context) => {
  const { client } = await live(context);
  client.send(pay, {});
  const save = readSave(client.save());
  const requests = save.requests.map((request) => ({ ...request, sequence: 2 }));
  const next = new Scripted({ saved: writeSave({ ...save, requests }) });
  context.after(() => next.stop());
  (await next.accept()).receive(new Frame(0).welcome());
  assert.equal(readSave(next.client.save()).stream, 0n);
});

test("only the meaning of a token's issuer and subject counts", () => {
  const token = (claims: string) => `h.${btoa(claims)}.s`;
  const plain = token('{"iss":"https://accounts.google.com","sub":"a+\xc3\xa9"}');
  const odd = token('{"sub":"a\\u002B\\u00e9","iss":"accounts.google.com","y":"\xff"}');
  assert(isSamePlayer(plain, odd));
  assert(!isSamePlayer(plain, token('{"iss":"accounts.google.com","sub":"a"}')));
});

test("slow polls and sleeps are measured away before a deadline is converted", (context) => {
  let [now, wall] = [0, 2e12];
  context.mock.method(performance, "now", () => now);
  context.mock.method(Date, "now", () => wall + now);
  const time = () => BigInt(1000 * Date.now());
  for (const [wayBack, slept] of [
    [500, 0],
    [1, 5000],
  ] as const) {
    const clock = new ServerClock();
    clock.welcomed({ features: Feature.Clock } as Welcome);
    for (let count = 0; count < 3; count++) {
      clock.greeted();
      const read = time();
      now += wayBack;
      clock.answered(read);
    }
    if (slept === 0) clock.expectDeadline();
    wall += slept;
    assert(clock.isVague && clock.asks(false));
    clock.answered(time());
    assert.equal(clock.expiry(now)?.time, BigInt(1000 * Date.now()));
  }
});

test("a client whose stream has expired does not sign in again", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  const welcome = new Frame(0).welcome(1n, { features: Feature.SignIns, signedInAt: 77 });
  (await node.accept()).receive(welcome.message({ tag: "Close", value: { tag: "StreamGone" } }));
  const [hello] = (await node.accept()).sent;
  assert(hello?.tag === "Hello");
  assert.deepEqual([hello.value.resume, hello.value.signedInAt], [null, 77]);
});

test("a client that leaves a shared stream does not sign in again", async (context) => {
  const node = new Scripted();
  context.after(() => node.stop());
  for (let evictions = 0; evictions < 2; evictions++) {
    const welcome = new Frame(0).welcome(1n, { features: Feature.SignIns, signedInAt: 77 });
    (await node.accept()).receive(welcome.message({ tag: "Close", value: { tag: "Superseded" } }));
  }
  const [hello] = (await node.accept()).sent;
  assert(hello?.tag === "Hello");
  assert.deepEqual([hello.value.resume, hello.value.signedInAt], [null, 77]);
});

for (const [name, tag, kept] of [
  ["a sign-in outlasts a restore", "OtherWorld", 77],
  ["a switch of players during a Hello is a new sign-in", "StreamGone", 0],
] as const) {
  test(name, async (context) => {
    const node = new Scripted();
    context.after(() => node.stop());
    const socket = await node.accept();
    if (kept === 0) node.client.token = "another player's";
    const welcome = new Frame(0).welcome(1n, { features: Feature.SignIns, signedInAt: 77 });
    socket.receive(welcome.message({ tag: "Close", value: { tag } }));
    const [hello] = (await node.accept()).sent;
    assert(hello?.tag === "Hello");
    assert.equal(hello.value.signedInAt, kept);
  });
}
