/** The operator's console, on the village's nodes. It is here because these tests can drive a browser. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdir } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { asDrawn } from "./drawn.js";
import { eventually, programPath, useVillage } from "./world.js";

const { world, open, admit } = useVillage();

async function worldkeep(...args: string[]): Promise<string> {
  const { directory, nodes } = world();
  const [run = ""] = await readdir(directory);
  const urls = (await nodes()).map(({ url }) => url.replace(/^ws/, "http"));
  const env = { WORLDKEEP_KEYS: join(directory, run, "keys"), WORLDKEEP_NODES: urls.join(",") };
  const { stdout } = await promisify(execFile)(programPath("worldkeep"), args, { env });
  return stdout.trim();
}

async function watch(page: Page, query: string): Promise<void> {
  await page.getByLabel("Query").fill(query);
  await page.getByRole("button", { name: "Watch" }).click();
}

/** Answers the page's requests to `path` with `answer`, in the nodes' place. */
function standIn(page: Page, path: string, answer: (url: string) => object | undefined) {
  return page.route(`**${path}`, (route) => {
    const json = answer(route.request().url());
    const headers = { "access-control-allow-origin": "*" };
    return json ? route.fulfill({ json, headers }) : route.abort();
  });
}

test("a link that is pasted into an open tab signs in, and leaves the address bar", async () => {
  const link = await worldkeep("console");
  const address = link.replace(/#.*/, "");
  const page = await open(address);
  await page.getByRole("button", { name: "Sign in" }).waitFor();
  for (const column of ["price", "stock"]) {
    await page.goto(`${link}&query=SELECT+${column}+FROM+market`);
    await page.locator("#rows").getByText(column).waitFor();
    assert.equal(page.url(), address);
  }
});

test("the commit rate holds while a node restarts and catches up, and is never a guess", async () => {
  const link = await worldkeep("console");
  const fields = new URLSearchParams(new URL(link).hash.slice(1));
  const [restarted = ""] = fields.getAll("node");
  const headers = { authorization: `Bearer ${fields.get("token")}` };
  const status = await (await fetch(`${restarted}/v1/admin/status`, { headers })).json();

  // The world commits 160 a second. The first node dies, and comes back level. It dies again,
  // and comes back far behind.
  const lags = [0, 0, null, 0, 0, null, 700, 0, 0];
  const asked = new Map<string, number>();
  const page = await open("about:blank");
  await standIn(page, "/v1/admin/status", (url) => {
    const second = asked.get(url) ?? 0;
    asked.set(url, second + 1);
    const past = url.startsWith(restarted) ? lags.slice(0, second + 1) : [];
    if (past.at(-1) === null) return undefined;
    const boot = past.filter((lag) => lag === null).length;
    const offset = 160 * second - (past.at(-1) ?? 0);
    return { ...status, serving: true, boot, offset, uptime_seconds: second };
  });
  await page.addInitScript(() => {
    const rates: (string | null)[] = [];
    Object.assign(window, { rates });
    new MutationObserver((changes) => {
      for (const { target } of changes)
        if ((target as Element).id === "rate-now") rates.push(target.textContent);
    }).observe(document, { childList: true, subtree: true });
    // A busy machine must not make the stand-ins miss a turn.
    AbortSignal.timeout = () => new AbortController().signal;
  });
  await page.goto(link);
  const rates = await eventually(async () => {
    const rates = await page.evaluate<string[]>("rates");
    assert.ok(rates.length >= lags.length);
    return rates.slice(0, lags.length);
  });
  assert.deepEqual(rates, ["unknown", ...lags.slice(1).map(() => "160")]);
});

test("an emptied query shows no rows, though an answer was on its way", async () => {
  const page = await open(await worldkeep("console"));
  await watch(page, "SELECT price FROM market");
  await page.locator("#rows td").first().waitFor();
  const { late } = await new Promise<{ late: () => Promise<void> }>((resolve) =>
    page.route("**/v1/query", (route) => resolve({ late: () => route.continue() }), { times: 1 }),
  );
  await watch(page, "");
  // The next round of asking starts only after the last has been drawn.
  await Promise.all([page.waitForRequest("**/v1/admin/status"), late()]);
  assert.equal(await page.locator("#rows tr").count(), 0);
  assert.equal(await page.locator("#query-state").textContent(), "");
});

test("a name is drawn as `worldkeep query` prints it", async () => {
  const page = await open(await worldkeep("console"));
  for (const name of ["a   b", "ab\u202ecd", "\u200f10 20", "a\nb\tc\u2069"]) {
    const query = `SELECT name FROM character WHERE id = ${(await admit(name)).character}`;
    const printed = await eventually(async () => {
      const [, row] = (await worldkeep("query", query)).split("\n");
      return row?.replace(/^\d+ +/, "") ?? assert.fail("the hero is not there yet");
    });
    await watch(page, query);
    await eventually(async () => {
      assert.equal(await page.locator("#rows td").last().evaluate(asDrawn), printed);
    });
  }
});

test("a name inside a value leaves the rest of the value in order", async () => {
  const page = await open(await worldkeep("console"));
  const rows = [{ scores: ["\u05d0", 10, 20, "\u05d1"] }];
  await standIn(page, "/v1/query", () => ({ offset: 1, columns: ["scores"], rows }));
  await watch(page, "SELECT scores FROM board");
  await eventually(async () => {
    assert.equal(await page.locator("#rows td").evaluate(asDrawn), '["\u05d0",10,20,"\u05d1"]');
  });
});

test("a bad token of any kind leads back to the form, where a good one signs in", async () => {
  const page = await open(world().consoleLink.replace(/#.*/, ""));
  const signIn = async (token: string) => {
    await page.locator("#token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  const refusals = [
    ["garbage", /not a well-formed/],
    ["eyJhbGci…", /no token/],
    [await worldkeep("token", "ann"), /administrator/],
    ["x".repeat(100_000), /no token/],
  ] as const;
  for (const [token, refusal] of refusals) {
    await signIn(token);
    await page.getByRole("alert").getByText(refusal).waitFor();
  }
  await page.reload();
  await signIn(await worldkeep("token", "ann", "--read"));
  await page.locator("#tables").getByText("market", { exact: true }).waitFor();
});

test("selected text stays selected while the rest of its table changes", async () => {
  const page = await open(world().consoleLink);
  const total = (call: string) =>
    page.locator(`#calls tr:has(td:text-is("${call}")) td:nth-child(3)`);
  await total("deal").selectText();
  const selection = () => page.evaluate(() => `${getSelection()}`);
  const [selected, other] = [await selection(), await total("propose").textContent()];
  assert.match(selected, /\d/);
  await eventually(async () => assert.notEqual(await total("propose").textContent(), other));
  assert.equal(await selection(), selected);
});

test("a page that has just opened plots the past, and shows errors and queries", async () => {
  await assert.rejects(worldkeep("call", "accept", '[{"bits":0}, 0, null]'), /rejected/);
  const page = await open(world().consoleLink);
  const points = async (plot: string) =>
    (await page.locator(`#${plot} .line.first`).getAttribute("d"))?.match(/[ML]/g)?.length ?? 0;
  await eventually(async () => assert.ok((await points("commits")) >= 4));
  await eventually(async () => assert.ok((await points("delay")) >= 1));
  await page.locator("#errors tr", { hasText: "accept" }).getByText("rejected").first().waitFor();
  await page.locator("#queries").getByText("FROM avatar").first().waitFor();

  // Only a page's first request for the history is answered.
  await page.route("**/v1/admin/history?seconds=*", (route) => route.abort());
  await page.getByLabel("Time shown").selectOption("Last 5 minutes");
  await page.reload();
  await eventually(async () => assert.ok((await points("commits")) >= 3));
  assert.match((await page.locator("#delay .time").first().textContent()) ?? "", /^\d\d:\d\d$/);
});

test("the module's log stays text", async () => {
  const [page, text] = [await open("about:blank"), "<img src=x onerror=alert(1)>"];
  await standIn(page, "/v1/admin/logs?after=0", () => [{ time: 1, level: "", source: text, text }]);
  await page.goto(world().consoleLink);
  await page.locator("#log").getByText(text).first().waitFor();
  assert.equal(await page.locator("img").count(), 0);
});

/** A console whose nodes give a real status with these `changes`, or none if there are none. */
async function withStatus(changes: () => object | undefined): Promise<Page> {
  const link = await worldkeep("console");
  const fields = new URLSearchParams(new URL(link).hash.slice(1));
  const headers = { authorization: `Bearer ${fields.get("token")}` };
  const status = await (await fetch(`${fields.get("node")}/v1/admin/status`, { headers })).json();
  const page = await open("about:blank");
  await standIn(
    page,
    "/v1/admin/status",
    () => changes() && { ...status, serving: true, voters: [], ...changes() },
  );
  await page.goto(link);
  return page;
}

test("neither a selection nor a history that never comes hides that an edge has frozen", async () => {
  let isFrozen = false;
  const page = await withStatus(() => (isFrozen ? undefined : { role: "edge", id: null }));
  await page.locator("#verdict.well").waitFor();
  await page.evaluate(() => {
    getSelection()?.selectAllChildren(document.body);
    AbortSignal.timeout = () => new AbortController().signal;
  });
  await page.route("**/v1/admin/history*", () => {
    isFrozen = true;
  });
  await page.locator("#verdict", { hasText: "no answer" }).waitFor();
  await page.locator("#timeline").getByText("stopped answering").first().waitFor();
});

test("a selection does not hide a second trouble", async () => {
  let isFrozen = false;
  const page = await withStatus(() => (isFrozen ? undefined : { disk_low: true }));
  await page.locator("#verdict", { hasText: "nearly full" }).waitFor();
  await page.evaluate(() => getSelection()?.selectAllChildren(document.body));
  isFrozen = true;
  await page.locator("#verdict", { hasText: "no answer" }).waitFor();
});

test("errors show each place of a panic, and timers that failed", async () => {
  const panic = { call: "boom", outcome: "failed", reason: "panic", count: 1 };
  const page = await withStatus(() => ({
    call_errors: ["a.rs", "b.rs"].map((file) => ({
      ...panic,
      example: `panicked at ${file}:1:1: no`,
    })),
    timer_errors: [{ name: "raid", failed: 1, rejected: 0 }],
  }));
  for (const text of ["a.rs", "b.rs", "raid"])
    await page.locator("#errors").getByText(text).waitFor();
});

test("a query that gets no answer names its node", async () => {
  const page = await open(await worldkeep("console"));
  await standIn(page, "/v1/query", () => undefined);
  await watch(page, "SELECT price FROM market");
  await page.locator("#query-state", { hasText: /http\S+ does not answer/ }).waitFor();
});

test("signed in to one standby, it shows that another voter is frozen", async () => {
  const [, standby, frozen] = await world().nodes();
  assert.ok(standby && frozen);
  const fields = new URL(world().consoleLink).hash.replace(/&.*/, "");
  const page = await open(`${standby.url.replace(/^ws/, "http")}/console${fields}`);
  await page.locator("#verdict.well").waitFor();
  process.kill(frozen.pid, "SIGSTOP");
  try {
    await page.locator("#verdict.trouble", { hasText: /voter \d is (silent|out)/ }).waitFor();
    await page.locator("#nodes").getByText("silent for").first().waitFor();
    await page.locator("#timeline").getByText("fell silent").first().waitFor();
  } finally {
    process.kill(frozen.pid, "SIGCONT");
  }
  await page.locator("#verdict.well").waitFor();
});
