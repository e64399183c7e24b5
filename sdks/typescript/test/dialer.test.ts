import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { WebSocketServer } from "ws";
import { Dialer } from "../dist/dialer.js";
import { Client } from "../dist/node.js";
import { setClocks } from "./clocks.js";

test("a scheme means the same in capitals", () => {
  const url = (address: string) => new Dialer([address], 0, 1000).url;
  for (const scheme of ["HTTPS", "Https", "WSS"])
    assert.equal(url(`${scheme}://a`), url("wss://a"));
  assert.equal(url("HTTP://a"), url("ws://a"));
});

test("the path is added by a `URL` without setters, as in React Native", (t) => {
  const real = URL;
  t.after(() => Object.assign(globalThis, { URL: real }));
  class Bare {
    constructor(readonly href: string) {}
  }
  Object.assign(globalThis, { URL: Bare });
  assert.equal(new Dialer(["a:1/game/?x=/"], 0, 1000).url, "ws://a:1/game/v1/connect?x=/");
});

test("in Node, an address that opens and does not serve is followed by the name's next", async (t) => {
  const hosts = ["127.0.0.1", "127.0.0.2"];
  const found = hosts.map((address) => ({ address, family: 4 }));
  type Answer = (error: null, addresses: typeof found) => void;
  const lookUp = dns.lookup as (host: string, options: object, answer: Answer) => void;
  t.mock.method(dns, "lookup", (host: string, options: object, answer: Answer) => {
    if (host !== "play.test") return lookUp(host, options, answer);
    process.nextTick(answer, null, [...found]);
    // The second answer has another order, as from a round-robin name server, and the third keeps it.
    if (reached.length === 0) found.reverse();
  });
  const reached: string[] = [];
  let port = 0;
  for (const host of hosts) {
    const server = new WebSocketServer({ host, port });
    t.after(() => server.close());
    server.on("connection", (socket) => {
      reached.push(host);
      socket.close();
    });
    await once(server, "listening");
    ({ port } = server.address() as AddressInfo);
  }
  const client = new Client({ nodes: [`play.test:${port}`] });
  await new Promise((done) => client.on("disconnected", () => reached.length === 3 && done(null)));
  await client.close();
  assert.deepEqual(reached, [...hosts, hosts[0]]);
});

test("nodes that cannot be reached cost one delay a round, and others one each", () => {
  const dialer = new Dialer(["a:1", "b:1", "c:1"], 0, 1000);
  const longDelays = (attempt: () => void) =>
    Array.from({ length: 30 }, () => {
      attempt();
      return dialer.lost(true);
    }).filter((ms) => ms >= 500);
  longDelays(() => {});
  assert.equal(longDelays(() => {}).length, 10);
  assert.equal(longDelays(() => dialer.opened()).length, 30);
});

test("a long delay is spent at a node that holds the Hello", (context) => {
  let now = 0;
  setClocks(context, () => now);
  const dialer = new Dialer(["a:1", "b:1", "c:1"], 0, 2000);
  for (let attempt = 0; attempt < 20; attempt++) {
    assert(dialer.lost(true) <= 640);
    dialer.opened();
    assert.equal(dialer.mayHoldHello, attempt >= 5);
    if (dialer.mayHoldHello) now += 1500;
  }
});
