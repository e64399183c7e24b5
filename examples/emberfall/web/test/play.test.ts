/** Plays Emberfall in headless Chromium against three real voters, through the page alone. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, useVillage } from "./world.js";

const { world, visit } = useVillage();

async function figure(page: Page, selector: string): Promise<number> {
  const text = await page.locator(selector).first().innerText();
  return Number.parseInt(text.replaceAll(",", ""), 10);
}

const timber = (page: Page) => figure(page, "#pack b");
const gold = (page: Page) => figure(page, "#gold");
const buyTimber = (page: Page) => page.getByRole("button", { name: "Buy" }).first().click();
const hasTimber = (page: Page, count: number) =>
  eventually(async () => assert.equal(await timber(page), count));

/** Walks toward the middle of the village, which is 64 m wide. */
async function walk(page: Page): Promise<void> {
  const from = await figure(page, "#whereabouts");
  const [key, sign] = from < 32 ? ["KeyD", 1] : ["KeyA", -1];
  await page.keyboard.down(key);
  await eventually(async () => assert.ok(((await figure(page, "#whereabouts")) - from) * sign > 4));
  await page.keyboard.up(key);
}

/** The primary, once every node serves. */
function primary(): Promise<{ number: number; pid: number }> {
  return eventually(async () => {
    const nodes: { state: string; pid: number }[] = await (
      await fetch(`${world().address}nodes`)
    ).json();
    assert.deepEqual(nodes.map(({ state }) => state).sort(), ["primary", "standby", "standby"]);
    const at = nodes.findIndex(({ state }) => state === "primary");
    return { number: at + 1, pid: nodes[at]?.pid ?? assert.fail("the primary has no process") };
  });
}

test("a visitor walks among the bots, gathers, and deals at a market that moves", async () => {
  const page = await visit("Ada");
  await page.getByText(/· [1-9]\d+ heroes in view/).waitFor();
  await walk(page);

  const price = await figure(page, "#market b");
  await eventually(async () => assert.notEqual(await figure(page, "#market b"), price));
  const [timberBefore, goldBefore] = [await timber(page), await gold(page)];
  await buyTimber(page);
  await hasTimber(page, timberBefore + 1);
  assert.ok((await gold(page)) < goldBefore);

  await page.keyboard.press("KeyE");
  await page.getByText("Gathered 1").waitFor();
});

test("a visitor sells to a bot and buys from one", async () => {
  const page = await visit("Bo");
  const [timberBefore, goldBefore] = [await timber(page), await gold(page)];
  // Bots let some offers lapse, which returns the goods. The last test's hero may be leaving.
  const departures = new Set<string>();
  do {
    await hasTimber(page, timberBefore);
    await page.evaluate(() => {
      for (const id of ["news", "partner"]) document.getElementById(id)?.replaceChildren();
    });
    // Once a hero has walked away, offers go to nobody until the panel has named the next.
    await page.locator("#partner", { hasText: /with|has left/ }).waitFor();
    await page.getByRole("button", { name: "Offer" }).click();
    const answer = /paid you 30 gold|let your offer lapse|has walked away/;
    const news = await page.getByText(answer).innerText();
    assert.ok(!departures.has(news), "a hero who had left was named again");
    if (news.includes("walked away")) departures.add(news);
  } while ((await gold(page)) === goldBefore);
  assert.deepEqual([await timber(page), await gold(page)], [timberBefore - 3, goldBefore + 30]);

  await eventually(async () => {
    if ((await gold(page)) < goldBefore + 30) return;
    // An offer that has ended keeps its place, disabled, while the pointer is on the list. It can
    // end after it was found, and an ordinary click would then wait for it to be enabled again.
    const open = page.getByRole("button", { name: "Accept", disabled: false });
    await open.first().click({ force: true });
    assert.fail("no offer has been paid for yet");
  });
  await page
    .getByText(/Bought \d \w+ from Hero/)
    .first()
    .waitFor();
});

test("a purchase shows after its stack was emptied", async () => {
  const page = await visit("Flo");
  const ore = () => figure(page, "#pack li:nth-child(2) b");
  const stall = page.locator("#market li").nth(1);
  for (let left = await ore(); left > 0; left--) {
    await stall.getByRole("button", { name: "Sell" }).click();
    await eventually(async () => assert.equal(await ore(), left - 1));
  }
  await stall.getByRole("button", { name: "Buy" }).click();
  await eventually(async () => assert.equal(await ore(), 1));
});

test("a player's name stays text on everyone's page, and through a reload", async () => {
  const name = "<img src=x onerror=alert(1)>";
  const [witness, prankster] = [await visit("Cy"), await visit(name)];
  await prankster.reload();
  await eventually(async () => assert.equal(await prankster.locator("#name").innerText(), name));
  await witness.locator("#members").getByText(name, { exact: true }).waitFor();
  for (const page of [witness, prankster]) assert.equal(await page.locator("img").count(), 0);
});

test("purchases that are in flight when the primary dies each happen once", async () => {
  const victim = await primary();
  const page = await visit("Di");
  await page.getByText(`Live on node ${victim.number}`).waitFor();
  const before = await timber(page);

  // Frozen first, so that the calls are sent to it and never answered.
  process.kill(victim.pid, "SIGSTOP");
  await page
    .getByRole("button", { name: "Buy" })
    .first()
    .evaluate((buy: HTMLElement) => {
      for (let count = 0; count < 5; count++) buy.click();
    });
  process.kill(victim.pid, "SIGKILL");

  await page
    .getByText(/Back on node/)
    .first()
    .waitFor();
  await hasTimber(page, before + 5);
  // Calls run in order, so a repeat of a purchase would come before this walk.
  await walk(page);
  assert.notEqual((await primary()).pid, victim.pid);
  await page.reload();
  assert.equal(await timber(page), before + 5);
});

test("the page's own button kills the primary, and the game goes on", async () => {
  const victim = await primary();
  const page = await visit("Ed");
  await page.getByRole("button", { name: "Kill the primary" }).click();
  await eventually(async () => assert.throws(() => process.kill(victim.pid, 0), /ESRCH/));
  const before = await timber(page);
  await buyTimber(page);
  await hasTimber(page, before + 1);
  await walk(page);
  assert.notEqual((await primary()).pid, victim.pid);
});

test("the host refuses other sites' pages, and names that are empty or too long", async () => {
  const post = (path: string, request: RequestInit) =>
    fetch(world().address + path, { method: "POST", ...request });
  assert.equal(
    (await post("kill-primary", { headers: { origin: "http://example.com" } })).status,
    403,
  );
  for (const body of [" ", "x".repeat(33)]) {
    assert.match(await (await post("join", { body })).text(), /a name has 1 to 32 characters/);
  }
});
