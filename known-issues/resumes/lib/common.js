import { execFileSync } from "node:child_process";
import net from "node:net";

export const isControl = process.env.CONTROL === "1";
export const nodes = process.env.WORLDKEEP_NODES.split(",");
export const cli = (...words) => execFileSync(process.env.WORLDKEEP, words, { encoding: "utf8", stdio: "pipe" }).trim();
export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
export const show = (value) => JSON.stringify(value, (_, it) => (typeof it === "bigint" ? String(it) : it));
export const end = (verdict) => {
  console.log(verdict);
  process.exit(0);
};
export const until = async (holds, ms) => {
  for (const last = Date.now() + ms; !(await holds()); await sleep(20)) if (Date.now() > last) return false;
  return true;
};

/** Without a body it is a GET. */
export async function http(node, token, path, body) {
  const request = { method: body ? "POST" : "GET", headers: { authorization: `Bearer ${token}` } };
  const answer = await fetch(node + path, { ...request, body: body && JSON.stringify(body) });
  return { status: answer.status, ...(await answer.json()) };
}

let spare = process.env.PORT && Number(process.env.PORT) + 50;
export const sparePort = () => (spare ? spare++ : 0);

/** A TCP relay to a node. While `up` or `down` is false, it drops the bytes that go that way. */
export async function relay(node) {
  const state = { up: true, down: true, sockets: new Set() };
  const server = net.createServer((near) => {
    const far = net.connect(Number(new URL(node).port), "127.0.0.1");
    for (const [from, to, way] of [[near, far, "up"], [far, near, "down"]]) {
      state.sockets.add(from);
      from.setNoDelay(true);
      from.on("data", (bytes) => state[way] && to.write(bytes));
      from.on("error", () => {});
      from.on("close", () => to.end());
    }
  });
  await new Promise((done) => server.listen(sparePort(), "127.0.0.1", done));
  state.url = `http://127.0.0.1:${server.address().port}`;
  state.cut = () => state.sockets.forEach((socket) => socket.destroy());
  state.close = () => (server.close(), state.cut());
  return state;
}

import { Client } from "worldkeep";
export const player = async (name, options = {}) => {
  const client = new Client({ nodes: [nodes[1]], token: cli("token", name), silenceMaxMs: 30000, ...options });
  await client.ready();
  return client;
};
export const call = (client, name, values) => client.call(client.callNamed(name), values);
/** Calls `fill` or `tiles` for so many rows. */
export async function fill(name, rows, zones) {
  const client = new Client({ nodes, token: cli("token", "filler", "--admin"), silenceMaxMs: 30000 });
  await client.ready();
  let next = 0;
  await Promise.all(Array.from({ length: 8 }, async () => {
    while (next < rows) {
      const from = next;
      next += 500;
      for (let tries = 0; ; tries++) {
        try { await call(client, name, { from, count: 500, zones }); break; } catch (error) { if (tries > 20) throw error; await sleep(100); }
      }
    }
  }));
  await client.close();
}
