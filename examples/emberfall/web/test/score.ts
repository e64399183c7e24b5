/**
 * Plays in real tabs beside a run's bots, and prints their latencies when its input ends.
 * `scripts/links/play.py --tabs` starts it. The arguments are the nodes' URLs,
 * and then `NUMBER:TOKEN` for each bot that gets a pair of tabs, one of them without datagrams.
 *
 * A tab signs in as that bot and watches what it does. The audit must know every change, so the
 * tab's own calls are the kind that is rejected, which waits for earlier commits but makes none.
 */

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { eventually, startBrowserWithTabs } from "./world.js";

const CALLS_PER_SECOND = 1.5;
const CLASSES = ["own", "nearby", "market", "social"] as const;

type Sample = [kind: (typeof CLASSES)[number], due: number, waitMs: number];
type Seat = { nodes: string[]; me: number; token: string; websocketOnly: boolean; rate: number };

/** Runs in the tab. */
async function play({ nodes, me, token, websocketOnly, rate }: Seat) {
  const { Client, CallError }: typeof import("worldkeep") = await import(
    "/worldkeep/index.js" as string
  );
  const { calls, tables } = await import("/bindings.js" as string);
  const client = new Client({ nodes, token, tables, websocketOnly, presence: false });
  const around = (table: string) => `SELECT t.* FROM ${table} t JOIN avatar me
    ON t.cell_x BETWEEN me.cell_x - 1 AND me.cell_x + 1
    AND t.cell_y BETWEEN me.cell_y - 1 AND me.cell_y + 1 WHERE me.id = ${me}`;
  const queries = [
    ...["avatar", "monster", "node"].map(around),
    ...["character", "guild", "item", "offer"].map((table) => `SELECT * FROM ${table}`),
    "SELECT * FROM market WHERE id < 6",
  ];
  await Promise.all(queries.map((query) => client.subscribe(query))).catch(async (error) => {
    await client.close();
    throw error;
  });

  const now = () => performance.timeOrigin + performance.now();
  const score = { samples: [] as Sample[], disconnects: 0, client };
  const callSoon = (last: number) => {
    const due = last - (1000 / rate) * Math.log(1 - Math.random());
    setTimeout(async () => {
      callSoon(due);
      // A timer can fire a little early.
      const start = Math.min(due, now());
      const error = await client
        .call(calls.failing, { stamp: { bits: 0 } })
        .catch((error) => error);
      const isAnswered = error instanceof CallError && error.outcome.kind === "rejected";
      score.samples.push(["own", due, isAnswered ? now() - start : Number.MAX_VALUE]);
    }, due - now());
  };
  client.on("disconnected", () => score.disconnects++);
  client.on("update", ({ tag, changes }) => {
    // The time at which it was due in ticks of 8 µs, and a bit that says if it is to be scored.
    const bits = tag.reduceRight((bits, byte) => (bits << 8) | byte, 0);
    if (!(bits & 1)) return;
    const time = now();
    const waitMs = (((Math.floor(time * 125) * 2 - (bits & ~1)) | 0) >> 1) / 125;
    if (score.samples.length === 0) callSoon(time);
    const has = (...names: string[]) => names.some((name) => changes.of(tables[name]).length > 0);
    const add = (kind: Sample[0]) => score.samples.push([kind, time - waitMs, waitMs]);
    if (has("avatar", "monster", "node")) add("nearby");
    if (has("market")) add("market");
    if (has("character", "guild", "item", "offer")) add("social");
  });
  return score;
}

const [urls = "", ...bots] = process.argv.slice(2);
const site = createServer(async ({ url = "" }, response) => {
  const script = await readFile(
    new URL(`../dist${new URL(url, "http://site").pathname}`, import.meta.url),
  ).catch(() => "");
  response.setHeader("content-type", script ? "text/javascript" : "text/html");
  response.end(
    script || `<script type="importmap">{"imports":{"worldkeep":"/worldkeep/index.js"}}</script>`,
  );
});
await once(site.listen(0, "127.0.0.1"), "listening");
// For the WebSockets, whose certificates are from the world's own authority.
const { browser, stop } = await startBrowserWithTabs("--ignore-certificate-errors");
const seats = bots.flatMap((bot) => {
  const [me, token] = bot.split(":") as [string, string];
  const seat = { nodes: urls.split(","), me: Number(me), token, rate: CALLS_PER_SECOND };
  return [false, true].map((websocketOnly) => ({ ...seat, websocketOnly }));
});
const pages = [];
for (const seat of seats) {
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}/`);
  pages.push({ seat, page });
}
console.log("The tabs are open.");
// They wait for the game to be published.
const tabs = await Promise.all(
  pages.map(async ({ seat, page }) => ({
    seat,
    score: await eventually(() => page.evaluateHandle(play, seat)),
  })),
);
await once(process.stdin.resume(), "end");

const scores = await Promise.all(
  tabs.map(async ({ seat, score }) => ({
    seat,
    ...(await score.evaluate(({ client, ...rest }) => ({
      ...rest,
      usesDatagrams: client.usesDatagrams,
    }))),
  })),
);
for (const websocketOnly of [false, true]) {
  const group = scores.filter(({ seat }) => seat.websocketOnly === websocketOnly);
  const samples = group.flatMap(({ samples }) => samples);
  // The tabs go on calling after the bots have stopped.
  const end = samples.reduce((end, [kind, due]) => (kind === "own" ? end : Math.max(end, due)), 0);
  const onDatagrams = group.filter(({ usesDatagrams }) => usesDatagrams).length;
  const disconnects = group.reduce((sum, { disconnects }) => sum + disconnects, 0);
  console.log(`${group.length} tabs, ${onDatagrams} on datagrams, ${disconnects} disconnects:`);
  for (const name of CLASSES) {
    const scored = samples.filter(([kind, due]) => kind === name && due <= end);
    const waits = Float64Array.from(scored, ([, , waitMs]) => waitMs).sort();
    const at = (share: number) => waits[Math.ceil(share * waits.length) - 1]?.toFixed(1);
    console.log(
      `  ${name}: count ${waits.length}, p50 ${at(0.5)}, p99 ${at(0.99)}, p99.9 ${at(0.999)}`,
    );
  }
}
await stop();
site.close();
