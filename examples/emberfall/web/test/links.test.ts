/** The SDK in headless Chromium against three real voters, over links that go wrong. */

import assert from "node:assert/strict";
import { after, afterEach, before, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import type { ClientOptions } from "worldkeep";
import { startRelay } from "./relay.js";
import { eventually, PATIENCE_MS, startBrowserWithTabs, startWorld } from "./world.js";

let world: Awaited<ReturnType<typeof startWorld>>;
let browser: Browser;
let stopBrowser: () => Promise<void>;
const pageErrors: Error[] = [];

before(async () => {
  world = await startWorld("test/village.toml");
  ({ browser, stop: stopBrowser } = await startBrowserWithTabs());
});

afterEach(() => assert.deepEqual(pageErrors.splice(0), []));

after(() => Promise.all([stopBrowser?.(), world?.stop()]));

/** The game's page only lends its modules. */
async function openTab(t: TestContext): Promise<Page> {
  const page = await (browser.contexts()[0] ?? assert.fail("there is no window")).newPage();
  page.on("pageerror", (error) => pageErrors.push(error));
  t.after(() => page.close());
  await page.goto(world.address);
  return page;
}

/** A visitor on the first of `nodes`. */
async function join(page: Page, nodes: string[], options: Partial<ClientOptions> = {}) {
  const player = await page.evaluateHandle(
    async ([nodes, options]) => {
      const { Client } = await import("worldkeep");
      const { calls, tables } = await import("/bindings.js" as string);
      const { token } = await (await fetch("join", { method: "POST", body: "Link" })).json();
      const client = new Client({ nodes, token, tables, preferredNode: 0, ...options });
      const disconnects: string[] = [];
      client.on("disconnected", ({ reason }) => disconnects.push(reason.message));
      await client.subscribe("SELECT * FROM item");
      await client.subscribe("SELECT * FROM avatar");
      const items = client.cache.table<{ id: number; kind: number; quantity: number }, number>(
        tables.item,
      );
      const timber = () => [...items].find(({ kind }) => kind === 0) ?? { id: -1, quantity: -1 };
      const deal = (amount: number) =>
        client.call(calls.deal, { stamp: { bits: 0 }, market: 0, item: timber().id, amount });
      /** Buys and sells in turn, and gives how each deal changed the stack. */
      const trade = async (count: number) => {
        const changes = [];
        for (let done = 0; done < count; done++) {
          const before = timber().quantity;
          await deal(done % 2 ? -1 : 1);
          changes.push(timber().quantity - before);
        }
        return changes;
      };
      return { client, disconnects, timber, deal, trade };
    },
    [nodes, options] as const,
  );
  const state = () =>
    player.evaluate(({ client: { usesDatagrams, node, status }, disconnects }) => {
      return { usesDatagrams, node, status, disconnects };
    });
  return {
    player,
    state,
    onDatagrams: () => eventually(async () => assert.ok((await state()).usesDatagrams)),
    async trade(count: number) {
      const expected = Array.from({ length: count }, (_, done) => (done % 2 ? -1 : 1));
      assert.deepEqual(await player.evaluate(({ trade }, count) => trade(count), count), expected);
    },
  };
}

/** No slowness of the machine passes for a silent node. */
const PATIENT = { silenceMaxMs: PATIENCE_MS };
const LIMIT = { timeout: 3 * PATIENCE_MS };

async function joinThroughRelay(t: TestContext, loss = 0, dropped: RegExp | null = null) {
  const [node] = await world.nodes();
  const relay = await startRelay(node.url);
  Object.assign(relay, { loss, dropped });
  t.after(relay.stop);
  return { relay, ...(await join(await openTab(t), [relay.url], PATIENT)) };
}

test("play goes by datagram, through loss and a firewall, with no disconnect", LIMIT, async (t) => {
  const { relay, state, onDatagrams, trade } = await joinThroughRelay(t);
  await eventually(async () => {
    const before = relay.webSocketBytes;
    await trade(20);
    assert.equal(relay.webSocketBytes, before);
  });
  relay.loss = 0.2;
  await trade(50);
  relay.loss = 1;
  await trade(10);
  assert.equal((await state()).usesDatagrams, false);
  // Long enough for the tunnel to be given up.
  await sleep(8000);
  relay.loss = 0;
  await onDatagrams();
  await trade(10);
  assert.deepEqual((await state()).disconnects, []);
});

test("play goes on from a new address, though the WebSocket is dead", LIMIT, async (t) => {
  const { relay, state, onDatagrams, trade } = await joinThroughRelay(t);
  await onDatagrams();
  for (let moves = 0; moves < 3; moves++) {
    await trade(10);
    relay.move();
    const movedAt = performance.now();
    await trade(2);
    t.diagnostic(`two calls took ${Math.round(performance.now() - movedAt)} ms`);
  }
  assert.deepEqual((await state()).disconnects, []);
});

test("the WebSocket serves where datagrams are blocked, missing or unwanted", LIMIT, async (t) => {
  const urls = (await world.nodes()).map(({ url }) => url);
  const [missing, forbidden] = [await openTab(t), await openTab(t)];
  await missing.evaluate("delete globalThis.WebTransport");
  await forbidden.evaluate(() => {
    const policy = { httpEquiv: "Content-Security-Policy", content: "connect-src 'self' ws:" };
    document.head.append(Object.assign(document.createElement("meta"), policy));
  });
  for (const { state, trade } of [
    await joinThroughRelay(t, 1),
    await join(missing, urls, PATIENT),
    await join(forbidden, urls, PATIENT),
    await join(await openTab(t), urls, { ...PATIENT, websocketOnly: true }),
  ]) {
    await trade(20);
    const { usesDatagrams, disconnects } = await state();
    assert.deepEqual([usesDatagrams, disconnects], [false, []]);
  }
});

test("a proxy that drops part of the request keeps nobody from playing", LIMIT, async (t) => {
  for (const dropped of [/^Sec-WebSocket-Protocol:.*\r\n/im, /\?\S*/]) {
    const { state, trade } = await joinThroughRelay(t, 0, dropped);
    await trade(20);
    assert.deepEqual((await state()).disconnects, []);
  }
});

test("datagrams that are in flight when the primary dies each count once", LIMIT, async (t) => {
  const nodes = await world.nodes();
  const { player, state, onDatagrams, trade } = await join(
    await openTab(t),
    nodes.map(({ url }) => url),
    PATIENT,
  );
  await onDatagrams();
  const timber = () => player.evaluate(({ timber }) => timber().quantity);
  const before = await timber();
  process.kill(nodes[0].pid, "SIGSTOP");
  const buying = await player.evaluateHandle(({ deal }) => [Promise.all([1, 1, 1].map(deal))]);
  process.kill(nodes[0].pid, "SIGKILL");
  await buying.evaluate(([done]) => done);
  await onDatagrams();
  await trade(2);
  assert.equal(await timber(), before + 3);
  assert.notEqual((await state()).node, 0);
});

for (const websocketOnly of [false, true]) {
  const carrier = websocketOnly ? "its WebSocket" : "datagrams";
  test(`a hidden tab on ${carrier} leaves a frozen node`, LIMIT, async (t) => {
    const nodes = (await world.nodes()).toReversed();
    const page = await openTab(t);
    const urls = nodes.map(({ url }) => url);
    const { player, state, onDatagrams, trade } = await join(page, urls, { websocketOnly });
    if (!websocketOnly) await onDatagrams();
    await (await openTab(t)).bringToFront();
    await eventually(async () => assert.ok(await page.evaluate(() => document.hidden)));
    const chain = await page.evaluateHandle(() => {
      const chain = { runs: 0 };
      setInterval(() => chain.runs++, 100);
      return chain;
    });
    const runs = () => chain.evaluate(({ runs }) => runs);
    // Chromium runs such a timer once a minute, unless the page has a WebTransport session.
    await eventually(async () => {
      const before = await runs();
      await sleep(3000);
      assert.ok(!websocketOnly || (await runs()) === before, "timers are not held");
    });

    const frozen = nodes[(await state()).node]?.pid ?? assert.fail("it is on no node");
    const [runsBefore, frozenAt] = [await runs(), performance.now()];
    const leaving = await player.evaluateHandle(({ client }) => [
      new Promise((left) => client.on("connected", left)),
    ]);
    process.kill(frozen, "SIGSTOP");
    try {
      await leaving.evaluate(([left]) => left);
      t.diagnostic(`it left after ${Math.round(performance.now() - frozenAt)} ms`);
      // With timers like that one it would have needed three: to look, look again, and connect.
      assert.ok(!websocketOnly || (await runs()) - runsBefore < 2);
      await trade(2);
    } finally {
      process.kill(frozen, "SIGCONT");
    }
  });
}

test("datagrams go past a proxy to the address that follows the node's keys", LIMIT, async (t) => {
  const [[node], page] = [await world.nodes(), await openTab(t)];
  const proxy = Object.assign(await startRelay(node.url), { loss: 1 });
  t.after(proxy.stop);
  // This world's nodes give no address, so it is added here.
  await page.evaluate(
    (port) => {
      const address = [...Array(10).fill(0), 255, 255, 127, 0, 0, 1, port >> 8, port & 255];
      const data = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data");
      Object.defineProperty(MessageEvent.prototype, "data", {
        get() {
          const bytes = new Uint8Array(data?.get?.call(this));
          const hasKeys = bytes[0] === 0x80 && bytes[1] === 0;
          return (hasKeys ? Uint8Array.of(...bytes, ...address) : bytes).buffer;
        },
      });
    },
    Number(new URL(node.url).port),
  );
  const { onDatagrams, trade } = await join(page, [proxy.url], PATIENT);
  await onDatagrams();
  await trade(4);
});
