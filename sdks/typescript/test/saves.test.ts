/** Whatever happens to a pending call or a save, the call's outcome is its own, or is unknown. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { CallDef, Client, type Finished } from "worldkeep";
import { setClocks } from "./clocks.js";
import { type FakeSocket, Frame, Scripted } from "./frames.js";

const pay = new CallDef<{ amount: number }, undefined, string>(
  "pay",
  [["amount", "u8"]],
  { struct: [] },
  "string",
);
/** What release 0.1.0 saved for `pay` with the label 9, as request 1-1. */
const FIRST_RELEASE_SAVE =
  "010101010101010101010101010101010100010109010370617912000106616d6f756e74011200000b0101";

/** `marks` are those of the requests that have committed. */
async function connect(node: Scripted, epoch: bigint, marks: bigint[] = []) {
  const socket = await node.accept();
  const frame = new Frame(0).welcome(1n, { mark: epoch, marks, nextSequence: marks.length + 1 });
  frame.snapshot(10, []);
  const value = { offset: 5, value: new Uint8Array() };
  for (const at of marks.keys()) frame.outcome(at + 1, { tag: "Committed", value });
  socket.receive(frame);
  return socket;
}

function start(context: TestContext, saved?: string) {
  const node = new Scripted({ saved });
  context.after(() => node.stop());
  const finished: Finished[] = [];
  node.client.on("finished", (call) => finished.push(call));
  const results = () => finished.map(({ label, outcome }) => [label, outcome.kind]);
  return { node, client: node.client, finished, results };
}

async function actions(socket: FakeSocket): Promise<string[]> {
  await new Promise(setImmediate);
  return socket.sent
    .splice(0)
    .flatMap((sent) => (sent.tag === "Request" ? sent.value.action.tag : []));
}

/** Gives the client a new stream, and answers its cancellations. Returns what it has sent. */
async function startAfresh(node: Scripted): Promise<string[]> {
  const socket = await connect(node, 1n);
  const sent = await actions(socket);
  const cancelled = { tag: "Refused", value: { tag: "Cancelled" } } as const;
  for (const [at, action] of sent.entries()) {
    if (action === "Refuse") socket.receive(new Frame(10).outcome(at + 1, cancelled));
  }
  return sent;
}

/** What each request that has been sent acknowledges, and each `Discard` among them. */
async function released(socket: FakeSocket): Promise<unknown[]> {
  await new Promise(setImmediate);
  return socket.sent.splice(0).flatMap((sent): unknown => {
    if (sent.tag === "Request") return sent.value.acknowledged;
    return sent.tag === "Discard" ? sent.value : [];
  });
}

test("a save of the first release still settles its call", async (context) => {
  const { node, results } = start(context, FIRST_RELEASE_SAVE);
  await connect(node, 2n, [1n]);
  assert.deepEqual(results(), [[9, "committed"]]);
});

test("a save before the welcome keeps the old calls, and leaves a new one unknown", async (context) => {
  const second = start(context, FIRST_RELEASE_SAVE).client;
  second.send(pay, { amount: 2 }, 10);
  const { node, results } = start(context, second.save());
  const socket = await connect(node, 2n, [1n]);
  assert.deepEqual(await actions(socket), ["Refuse"]);
  socket.receive(new Frame(10).outcome(2, { tag: "Refused", value: { tag: "Cancelled" } }));
  assert.deepEqual(results(), [
    [9, "committed"],
    [10, "unknown"],
  ]);
});

test("a call that a stop rejected does not run after a reconnect", async (context) => {
  const { node, client } = start(context);
  const call = client.call(pay, { amount: 1 });
  const refusal = new Frame(0).message({
    tag: "Close",
    value: { tag: "Denied", value: "not yet" },
  });
  (await node.accept()).receive(refusal);
  await assert.rejects(call, /not yet/);
  client.reconnect();
  assert.deepEqual(await actions(await connect(node, 1n)), ["Refuse"]);
});

test("a call after a long sleep is not written into the dead connection", async (context) => {
  const { node, client } = start(context);
  const socket = await connect(node, 1n);
  const later = Date.now() + 7_200_000;
  context.mock.method(Date, "now", () => later);
  socket.receive(new Frame(10).message({ tag: "Progress", value: 10 }));
  client.send(pay, { amount: 1 });
  assert.deepEqual([await actions(socket), client.status === "live"], [[], false]);
});

test("a damaged save is named as the cause", () => {
  assert.throws(() => new Scripted({ saved: FIRST_RELEASE_SAVE.slice(0, -2) }), /`saved` is not/);
});

test("a save is refused without the calls that its results are read by, even before there is one", () => {
  for (const saved of [FIRST_RELEASE_SAVE, null])
    assert.throws(() => new Client({ nodes: ["a"], saved }), /needs the bindings' `calls`/);
});

test("a call under a token that was never welcomed does not run under the next", async (context) => {
  const { node, client } = start(context);
  client.send(pay, { amount: 1 });
  client.token = "perhaps another's";
  assert.deepEqual(await actions(await connect(node, 1n)), ["Refuse"]);
});

test("a call that is reported lost leaves the next one pending, to be saved", async (context) => {
  const { node, client } = start(context);
  const socket = await connect(node, 1n);
  for (const amount of [1, 2]) client.send(pay, { amount });
  await actions(socket);
  const pending: number[] = [];
  client.on("finished", () => pending.push(client.pendingCalls));
  socket.receive(new Frame(10).message({ tag: "Close", value: { tag: "StreamGone" } }));
  assert.deepEqual(pending, []);
  await startAfresh(node);
  assert.deepEqual(pending, [1, 0]);
});

test("a listener that hears of a lost stream neither saves nor calls on it", async (context) => {
  const { node, client } = start(context);
  const socket = await connect(node, 1n);
  for (const label of [1, 2]) client.send(pay, { amount: 1 }, label);
  await actions(socket);
  let heard: { saved: string; request: string | null } | undefined;
  client.on("disconnected", () => {
    heard ??= { saved: client.save(), request: client.send(pay, { amount: 1 }).request };
  });
  socket.receive(new Frame(10).message({ tag: "Close", value: { tag: "OtherWorld" } }));
  assert.equal(heard?.request, null);
  const reloaded = start(context, heard?.saved);
  assert.deepEqual(await startAfresh(reloaded.node), ["Refuse", "Refuse"]);
  const lost = (label: number) => ({ request: `1-${label}`, label, outcome: { kind: "unknown" } });
  assert.deepEqual(reloaded.finished, [lost(1), lost(2)]);
});

for (const [minutes, sent, finished] of [
  [1, ["Call"], []],
  [61, ["Refuse"], [[9, "unknown"]]],
] as const) {
  test(`a call that was saved ${minutes} minutes before its stream was gone`, async (context) => {
    const { node, client, results } = start(context);
    await connect(node, 1n);
    client.reconnect();
    client.send(pay, { amount: 1 }, 9);
    client.save();
    const later = Date.now() + minutes * 60_000;
    context.mock.method(Date, "now", () => later);
    const gone = new Frame(10).message({ tag: "Close", value: { tag: "StreamGone" } });
    (await node.accept()).receive(gone);
    assert.deepEqual([await startAfresh(node), results()], [sent, finished]);
  });
}

const jwt = (claims: object) =>
  `e30.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.x`;
const expired = { tag: "Close", value: { tag: "Unauthenticated", value: "expired" } } as const;

for (const [fresh, action] of [
  [{ exp: 2, sub: "änn???", iss: "a" }, "Call"],
  [{ iss: "b", sub: "änn???" }, "Refuse"],
  [{ iss: "a", sub: "bob", act: { sub: "änn???" } }, "Refuse"],
] as const) {
  test(`a call that waits for the fresh token ${JSON.stringify(fresh)}`, async (context) => {
    const token = jwt({ iss: "a", sub: "änn???", exp: 1 });
    const node = new Scripted({ token, freshToken: () => jwt(fresh) });
    context.after(() => node.stop());
    node.client.send(pay, { amount: 1 });
    (await node.accept()).receive(new Frame(0).message(expired));
    assert.deepEqual(await actions(await connect(node, 1n)), [action]);
  });
}

test("the refusal of a token that has been replaced asks for no other", async (context) => {
  const node = new Scripted({ token: "ann's", freshToken: () => "ann's next" });
  context.after(() => node.stop());
  const socket = await node.accept();
  node.client.token = "bob's";
  socket.receive(new Frame(0).message(expired));
  await node.accept();
  assert.equal(node.client.token, "bob's");
});

test("a call is not sent on a connection that an earlier token opened", async (context) => {
  const { node, client } = start(context);
  const socket = await node.accept();
  client.token = "bob's";
  client.send(pay, { amount: 1 });
  socket.receive(new Frame(0).welcome().snapshot(10, []));
  assert.deepEqual([await actions(socket), client.status === "live"], [[], false]);
});

test("a guest's renewal does not replace a token that was set meanwhile", async (context) => {
  const { node, client } = start(context);
  const socket = await node.accept();
  client.token = "an account's";
  socket.receive(new Frame(0).welcome(1n, { token: "the guest's" }));
  assert.equal(client.token, "an account's");
});

/** With no listener, so that it takes outcomes only from promises. */
async function awaiting(context: TestContext) {
  const node = new Scripted({ manualAcknowledge: true });
  context.after(() => node.stop());
  const socket = await connect(node, 1n);
  const commit = async (...sequences: number[]) => {
    await actions(socket);
    const value = { offset: 5, value: new Uint8Array() };
    const frame = new Frame(10);
    for (const sequence of sequences) frame.outcome(sequence, { tag: "Committed", value });
    socket.receive(frame);
  };
  const saved = () => start(context, node.client.save()).client.pendingCalls;
  return { node, client: node.client, socket, commit, saved };
}

test("an outcome stays in saves until the game has read it", async (context) => {
  const { client, commit, saved } = await awaiting(context);
  const { finished } = client.send(pay, { amount: 1 }, 1);
  const value = client.call(pay, { amount: 2 });
  assert.equal(saved(), 2);
  await commit(1, 2);
  await new Promise(setImmediate);
  assert.equal(saved(), 2);
  await value;
  assert.equal(saved(), 2);
  assert.equal((await finished).outcome.kind, "committed");
  assert.equal(saved(), 1);
});

test("a save after one await still holds the calls that finished with it", async (context) => {
  const { client, commit, saved } = await awaiting(context);
  const buyers = [1, 2, 3].map(async (label) => {
    const { outcome } = await client.send(pay, { amount: 1 }, label).finished;
    assert.equal(outcome.kind, "committed");
    return saved();
  });
  await commit(1, 2, 3);
  assert.deepEqual(await Promise.all(buyers), [2, 1, 0]);
});

test("an outcome that only other promises have had stays in saves", async (context) => {
  const { client, commit, saved } = await awaiting(context);
  const buy = (label: number) => client.send(pay, { amount: 1 }, label).finished;
  await Promise.race([buy(1), "the timeout"]);
  buy(2).catch(() => {});
  const both = Promise.all([3, 4].map(async (label) => await buy(label)));
  await commit(1, 2, 3);
  await new Promise(setImmediate);
  assert.equal(saved(), 4);
  await commit(4);
  assert.deepEqual(
    (await both).map(({ outcome }) => outcome.kind),
    ["committed", "committed"],
  );
  assert.equal(saved(), 2);
});

test("a new player's call holds back all that is unsent, and waits for what was sent", async (context) => {
  const { node, client, results } = start(context);
  const socket = await connect(node, 1n);
  client.send(pay, { amount: 1 }, 1);
  await actions(socket);
  client.send(pay, { amount: 2 }, 2);
  client.token = "bob's";
  client.send(pay, { amount: 3 }, 3);
  client.query("SELECT * FROM secret").catch(() => {});
  await new Promise(setImmediate);
  assert.deepEqual([socket.sent, client.status], [[], "connecting"]);
  const value = { offset: 5, value: new Uint8Array() };
  socket.receive(new Frame(10).outcome(1, { tag: "Committed", value }));
  await new Promise(setImmediate);
  assert.deepEqual([socket.sent, results()], [[], [[1, "committed"]]]);
  assert.notEqual(client.status, "live");
});

for (const twins of [0, 1]) {
  test(`a call that waits behind ${twins} of a twin's gets outcomes acknowledged`, async (context) => {
    let now = Math.ceil(performance.now());
    setClocks(context, () => now);
    const { node, client } = start(context);
    const socket = await connect(node, 2n, twins ? [1n] : []);
    for (const amount of [1, 2]) client.send(pay, { amount });
    await actions(socket);
    socket.receive(new Frame(10).outcome(twins + 1, { tag: "Failed", value: "" }));
    await new Promise(setImmediate);
    assert.deepEqual(socket.sent, []);
    now += 1000;
    socket.receive(new Frame(10).message({ tag: "Progress", value: 10 }));
    client.query("SELECT * FROM hero").catch(() => {});
    await new Promise(setImmediate);
    assert.deepEqual(socket.sent.at(-1), { tag: "Acknowledge", value: twins + 1 });
  });
}

for (const [outcome, most] of [
  [{ tag: "Failed", value: "x".repeat(4096) }, 64],
  [{ tag: "Refused", value: { tag: "MemoryFull", value: "the streams of requests" } }, 0],
] as const) {
  test(`unread outcomes without labels are acknowledged before they get calls refused: ${outcome.tag}`, async (context) => {
    const { client, socket, saved } = await awaiting(context);
    for (let sequence = 1; sequence <= 300; sequence++) {
      const { finished } = client.send(pay, { amount: 1 });
      client.save();
      await new Promise(setImmediate);
      const request = socket.sent.findLast((sent) => sent.tag === "Request");
      assert.equal(request?.value.acknowledged, Math.max(0, sequence - 1 - most));
      socket.receive(new Frame(10).outcome(sequence, outcome));
      await finished;
      client.acknowledge();
    }
    assert.equal(saved(), 256);
  });

  test(`unread outcomes with labels are kept until they are taken, and then hold no call up: ${outcome.tag}`, async (context) => {
    const { client, socket, saved } = await awaiting(context);
    const calls = [];
    for (let sequence = 1; sequence <= 300; sequence++) {
      const call = client.send(pay, { amount: 1 }, sequence);
      assert.deepEqual(await released(socket), sequence <= 256 ? [0] : []);
      if (sequence > 256) continue;
      socket.receive(new Frame(10).outcome(sequence, outcome));
      await call.finished;
      calls.push(call);
      client.acknowledge();
    }
    assert.equal(saved(), 300);
    for (const call of calls) assert((await call.finished).outcome);
    client.acknowledge();
    assert.deepEqual([await released(socket), saved()], [Array(44).fill(256), 44]);
  });
}

test("unread outcomes get no later calls refused, however large their results", async (context) => {
  const { client, socket } = await awaiting(context);
  const sizes: number[] = [];
  for (const [calls, size] of [...Array(120).fill([1, 2000]), [24, 16_000]]) {
    for (let call = 0; call < calls; call++) client.send(pay, { amount: 1 });
    client.save();
    for (const total = sizes.length + calls; sizes.length < total; ) {
      await new Promise(setImmediate);
      const requests = socket.sent.splice(0).filter((sent) => sent.tag === "Request");
      assert.notEqual(requests.length, 0);
      for (const { value } of requests) {
        assert(sizes.slice(value.acknowledged).reduce((sum, it) => sum + it, 0) <= 512 << 10);
        const outcome = { tag: "Failed", value: "x".repeat(size) } as const;
        socket.receive(new Frame(10).outcome(sizes.push(size), outcome));
      }
    }
    client.acknowledge();
  }
});

for (const [mark, kind] of [
  [1n, "committed"],
  [2n, "unknown"],
] as const) {
  test(`a client that is shut out looks its call up, and meets the mark ${mark}`, async (context) => {
    const node = new Scripted({ saved: FIRST_RELEASE_SAVE, retryDelayMaxMs: 0 });
    context.after(() => node.stop());
    const finished = new Promise<Finished>((resolve) => node.client.on("finished", resolve));
    for (let attempt = 0; attempt < 16; attempt++) {
      const socket = await node.accept();
      socket.receive(new Frame(0).message({ tag: "Close", value: { tag: "Superseded" } }));
    }
    const socket = await node.accept();
    socket.receive(new Frame(0).welcome(2n).snapshot(10, []));
    await new Promise(setImmediate);
    assert.deepEqual(socket.sent.splice(0).slice(1), [{ tag: "Lookup", value: "1-1" }]);
    const value = { tag: "Committed", value: { offset: 5, value: new Uint8Array() } } as const;
    const found = { request: "1-1", found: { tag: "Outcome", value }, call: 0, mark } as const;
    socket.receive(new Frame(10).message({ tag: "Found", value: found }));
    assert.deepEqual(await actions(socket), ["Refuse"]);
    socket.receive(new Frame(10).outcome(1, { tag: "Refused", value: { tag: "Cancelled" } }));
    const { request, label, outcome } = await finished;
    assert.deepEqual([request, label, outcome.kind], ["1-1", 9, kind]);
  });
}

test("an unread outcome without a label is acknowledged once a call has waited a second", async (context) => {
  let now = Math.ceil(performance.now());
  setClocks(context, () => now);
  const { client, socket, commit, saved } = await awaiting(context);
  const { finished } = client.send(pay, { amount: 1 });
  client.send(pay, { amount: 2 }, 2);
  client.save();
  await commit(1);
  await finished;
  client.acknowledge();
  for (let tenth = 1; tenth <= 10; tenth++) {
    assert(socket.sent.splice(0).every(({ tag }) => tag === "Query"));
    now += 100;
    socket.receive(new Frame(10).message({ tag: "Progress", value: 10 }));
    client.query("SELECT * FROM hero").catch(() => {});
    await new Promise(setImmediate);
  }
  assert.deepEqual([socket.sent.at(-1), saved()], [{ tag: "Acknowledge", value: 1 }, 2]);
});

test("an unread outcome with a label is acknowledged for a waiting call only once it is taken", async (context) => {
  let now = Math.ceil(performance.now());
  setClocks(context, () => now);
  const { client, socket, commit, saved } = await awaiting(context);
  const call = client.send(pay, { amount: 1 }, 1);
  client.send(pay, { amount: 2 }, 2);
  await commit(1);
  await call.finished;
  const sentInASecond = async () => {
    client.acknowledge();
    now += 1000;
    socket.receive(new Frame(10).message({ tag: "Progress", value: 10 }));
    client.query("SELECT * FROM hero").catch(() => {});
    await new Promise(setImmediate);
    return socket.sent.splice(0).filter(({ tag }) => tag !== "Query");
  };
  for (let second = 1; second <= 20; second++) assert.deepEqual(await sentInASecond(), []);
  assert.equal(saved(), 2);
  assert((await call.finished).outcome);
  assert.deepEqual([await sentInASecond(), saved()], [[{ tag: "Acknowledge", value: 1 }], 1]);
});

test("a listener has a call's outcome though a `Promise.all` still waits", async (context) => {
  const { client, commit, saved } = await awaiting(context);
  const heard: string[] = [];
  client.on("finished", ({ request }) => heard.push(request));
  Promise.all([1, 2].map((amount) => client.call(pay, { amount }))).catch(() => {});
  assert.equal(saved(), 2);
  await commit(1);
  assert.deepEqual([heard, saved()], [["1-1"], 1]);
});

for (const isWrapped of [false, true]) {
  test(`a call's value that only a \`Promise.all\` has stays in saves: ${isWrapped}`, async (context) => {
    const { client, commit, saved } = await awaiting(context);
    const direct = (amount: number) => client.call(pay, { amount });
    const wrapped = async (amount: number) => await direct(await amount);
    const both = Promise.all([1, 2].map(isWrapped ? wrapped : direct)).then(saved);
    await new Promise(setImmediate);
    assert.equal(saved(), 2);
    await commit(1);
    await new Promise(setImmediate);
    assert.equal(saved(), 2);
    await commit(2);
    assert.equal(await both, 2);
  });
}

for (const kind of ["all", "race"] as const) {
  test(`a call's value stays in saves, unacknowledged, beside a timer: ${kind}`, async (context) => {
    const { client, socket, commit, saved } = await awaiting(context);
    const value = client.call(pay, { amount: 1 });
    if (kind === "all") void Promise.all([value, new Promise(() => {})]);
    else await Promise.race([value, "the timeout"]);
    assert.equal(saved(), 1);
    await commit(1);
    await new Promise(setImmediate);
    client.acknowledge();
    assert.equal(saved(), 1);
    client.send(pay, { amount: 2 });
    await new Promise(setImmediate);
    assert.equal(socket.sent.find((sent) => sent.tag === "Request")?.value.acknowledged, 0);
  });
}

test("values that no listener has had hold no call up, and saves keep only the last 256", async (context) => {
  const { client, commit, saved } = await awaiting(context);
  for (let sequence = 1; sequence <= 300; sequence++) {
    const value = client.call(pay, { amount: 1 });
    client.save();
    await commit(sequence);
    await value;
    client.acknowledge();
  }
  assert.equal(saved(), 256);
});

for (const [taker, kept] of [
  ["`Promise.all`", 2],
  ["promise", 1],
  ["`take`", 1],
  ["listener", 0],
] as const) {
  const isOpen = taker === "promise";
  test(`${isOpen ? "expected to fail: " : ""}saves keep ${kept} values that a ${taker} had beside a stopped call`, async (context) => {
    const { node, client, commit, saved } = await awaiting(context);
    if (taker === "listener") client.on("finished", () => {});
    const calls = [1, 2].map((amount) => client.call(pay, { amount }));
    const awaited = taker === "`take`" ? calls.map((call) => client.take(call)) : calls;
    for (const taken of taker === "`Promise.all`" ? [Promise.all(calls)] : awaited)
      taken.catch(() => {});
    assert.equal(saved(), 2);
    await commit(1);
    await new Promise(setImmediate);
    void client.close();
    await new Promise(setImmediate);
    client.reconnect();
    const frame = new Frame(10).welcome(1n, { mark: 2n, marks: [1n, 1n], nextSequence: 3 });
    frame.snapshot(10, []);
    const value = { offset: 5, value: new Uint8Array() };
    for (const sequence of [1, 2]) frame.outcome(sequence, { tag: "Committed", value });
    (await node.accept()).receive(frame);
    await new Promise(setImmediate);
    assert.equal(client.pendingCalls, 0);
    const check = () => assert.equal(saved(), kept);
    // An open bug: see journal/bugs/call-beside-a-stopped-one-is-reported-again.md.
    if (isOpen) assert.throws(check, { actual: 2, expected: 1 });
    else check();
  });
}

test("expected to fail: a reload does not report a call that a bare `await` has had", async (context) => {
  const { client, commit } = await awaiting(context);
  const value = client.call(pay, { amount: 1 });
  client.save();
  await commit(1);
  await value;
  client.acknowledge();
  const { node, results } = start(context, client.save());
  await connect(node, 2n, [1n]);
  // The same open bug.
  assert.throws(() => assert.deepEqual(results(), []), { actual: [[0, "committed"]] });
});

// The SDK sees the very same as in the test above, where the reload should report nothing.
test("a reload reports a value that a helper has awaited, while its caller waits for more", async (context) => {
  const { client, commit } = await awaiting(context);
  const value = client.call(pay, { amount: 1 });
  client.save();
  await commit(1);
  const helper = async () => {
    const result = await value;
    client.acknowledge();
    return result;
  };
  void Promise.all([helper(), new Promise(() => {})]);
  await new Promise(setImmediate);
  const { node, results } = start(context, client.save());
  await connect(node, 2n, [1n]);
  assert.deepEqual(results(), [[0, "committed"]]);
});

for (const saver of ["a helper", "other code"]) {
  test(`a reload reports a value that waits in \`Promise.all\`, though ${saver} has saved`, async (context) => {
    const { client, commit } = await awaiting(context);
    const record = () => {
      client.save();
      client.acknowledge();
    };
    const buy = async (amount: number) => {
      await client.call(pay, { amount });
      if (saver === "a helper") record();
    };
    Promise.all([buy(1), buy(2)]).catch(() => {});
    client.save();
    await commit(1);
    await new Promise(setImmediate);
    if (saver === "other code") record();
    const { node, results } = start(context, client.save());
    await connect(node, 2n, [1n]);
    assert.deepEqual(results(), [[0, "committed"]]);
  });
}

for (const label of [0, 1]) {
  test(`only an unread outcome with a label outlasts 256 later calls: ${label}`, async (context) => {
    const { client, socket, commit } = await awaiting(context);
    const { finished } = client.send(pay, { amount: 1 }, label);
    client.save();
    for (let sequence = 1; sequence <= 256; sequence++) {
      await commit(sequence);
      client.acknowledge();
      client.send(pay, { amount: 1 });
    }
    assert.deepEqual(await released(socket), label ? [{ through: 66, except: [1] }, 0] : [1]);
    assert.equal((await finished).outcome.kind, "committed");
    client.acknowledge();
    client.send(pay, { amount: 1 });
    assert.deepEqual(await released(socket), [256]);
  });
}

test("an unread outcome does not keep the later ones that were read and acknowledged", async (context) => {
  const { client, socket, commit, saved } = await awaiting(context);
  for (let label = 1; label <= 256; label++) {
    const { finished } = client.send(pay, { amount: 1 }, label);
    await commit(label);
    if (label > 1) assert.equal((await finished).outcome.kind, "committed");
    client.acknowledge();
  }
  client.send(pay, { amount: 1 });
  assert.deepEqual([await released(socket), saved()], [[{ through: 66, except: [1] }, 0], 2]);
});

test("unread outcomes without a label need no acknowledgement", async (context) => {
  const { client, socket, commit } = await awaiting(context);
  for (let sequence = 1; sequence <= 256; sequence++) {
    client.send(pay, { amount: 1 });
    await commit(sequence);
  }
  client.send(pay, { amount: 1 });
  assert.deepEqual(await actions(socket), ["Call"]);
});

for (const kind of ["labelled", "saved"]) {
  test(`the unacknowledged outcome of a ${kind} call holds no later call up`, async (context) => {
    const { client, socket, commit } = await awaiting(context);
    client.on("finished", () => {});
    client.send(pay, { amount: 1 }, kind === "labelled" ? 7 : 0);
    if (kind === "saved") client.save();
    for (let sequence = 1; sequence <= 256; sequence++) {
      await commit(sequence);
      client.send(pay, { amount: 1 });
    }
    assert.deepEqual(await released(socket), [{ through: 66, except: [1] }, 0]);
  });
}

test("a call that was on its way at a save keeps its outcome until an acknowledgement", async (context) => {
  const { client, socket, commit } = await awaiting(context);
  for (let made = 0; made < 257; made++) client.send(pay, { amount: 1 });
  assert.equal((await actions(socket)).length, 256);
  client.save();
  await commit(1);
  assert.deepEqual(await actions(socket), []);
  client.acknowledge();
  assert.deepEqual(await actions(socket), ["Call"]);
});

for (const [epoch, mark, kind] of [
  [2n, 0n, "committed"],
  [3n, 1n, "committed"],
  [3n, 0n, "unknown"],
  [3n, 2n, "unknown"],
] as const) {
  test(`a save of the first release meets the mark ${mark} at epoch ${epoch}`, async (context) => {
    const { node, results } = start(context, FIRST_RELEASE_SAVE);
    await connect(node, epoch, [mark]);
    assert.deepEqual(results(), [[9, kind]]);
  });
}

test("a saved call is not made again in a restored world", async (context) => {
  const { node, client, results } = start(context);
  const socket = await connect(node, 1n);
  client.send(pay, { amount: 1 }, 9);
  client.save();
  socket.receive(new Frame(10).message({ tag: "Close", value: { tag: "OtherWorld" } }));
  const next = await connect(node, 1n);
  assert.deepEqual(await actions(next), ["Refuse"]);
  next.receive(new Frame(10).outcome(1, { tag: "Refused", value: { tag: "Cancelled" } }));
  assert.deepEqual(results(), [[9, "unknown"]]);
});

test("a call that a restore put in doubt keeps its ID through a save", async (context) => {
  const first = start(context);
  const socket = await connect(first.node, 1n);
  first.client.send(pay, { amount: 1 }, 9);
  first.client.save();
  socket.receive(new Frame(10).message({ tag: "Close", value: { tag: "OtherWorld" } }));
  const { node, finished } = start(context, first.client.save());
  const next = await connect(node, 1n);
  assert.deepEqual(await actions(next), ["Refuse"]);
  next.receive(new Frame(10).outcome(1, { tag: "Refused", value: { tag: "Cancelled" } }));
  assert.deepEqual(finished, [{ request: "1-1", label: 9, outcome: { kind: "unknown" } }]);
});

test("a variant that the world lacks is neither sent nor read", async (context) => {
  const prizes = (...names: string[]) => ({
    enum: names.map((name) => [name, { struct: [] }] as const),
  });
  const [ours, worlds] = [prizes("Stick", "Crown"), prizes("Stick")];
  const choose = new CallDef("choose", [["prize", { option: ours }]], ours, "string");
  const { node, client, results } = start(context);
  const socket = await connect(node, 1n);
  const parameters = [["prize", { option: worlds }]] as const;
  const access = { tag: "Anyone" } as const;
  const call = {
    id: 7,
    name: "choose",
    parameters,
    value: worlds,
    error: "string",
    access,
  } as const;
  const schema = { tables: [], calls: [call] };
  socket.receive(new Frame(10).message({ tag: "Schema", value: { hash: 9n, schema } }));
  for (const tag of ["Stick", "Crown"]) client.send(choose, { prize: { tag } });
  await new Promise(setImmediate);
  const ids = socket.sent.flatMap((sent) =>
    sent.tag === "Request" && sent.value.action.tag === "Call" ? sent.value.action.value.call : [],
  );
  assert.deepEqual(ids, [7, 0xffff_ffff]);

  // A publish has added a variant meanwhile, and it need not be the crown.
  const value = { offset: 5, value: Uint8Array.of(1) };
  socket.receive(new Frame(10).outcome(1, { tag: "Committed", value }));
  assert.deepEqual(results(), [[0, "undecodable"]]);
});

for (const way of ["awaited", "cancelled too late"]) {
  test(`a labelled outcome that was only ${way} outlasts 300 later calls`, async (context) => {
    const { client, socket, commit, saved } = await awaiting(context);
    const purchase = client.send(pay, { amount: 1 }, 7);
    await actions(socket);
    if (way === "awaited") await Promise.race([purchase.finished, "the timeout"]);
    else purchase.cancel();
    for (let sequence = 1; sequence <= 300; sequence++) {
      await commit(sequence);
      client.acknowledge();
      client.send(pay, { amount: 1 });
    }
    assert.deepEqual([await released(socket), saved()], [[0], 2]);
  });
}

test("a call that was chosen by rows of a lost history does not run", async (context) => {
  const { node, client, results } = start(context);
  const socket = await connect(node, 1n);
  client.send(pay, { amount: 1 }, 9);
  socket.receive(new Frame(10).message({ tag: "Close", value: { tag: "OtherWorld" } }));
  assert.deepEqual([await startAfresh(node), results()], [["Refuse"], [[9, "unknown"]]]);
});
