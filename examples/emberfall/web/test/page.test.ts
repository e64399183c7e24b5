/** The game's page shows what is true, and does what it shows. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { asDrawn } from "./drawn.js";
import { eventually, PATIENCE_MS, type Pass, useVillage } from "./world.js";

const { world, open, visit, admit } = useVillage();

const passOf = (page: Page): Promise<Pass> =>
  page.evaluate(() => JSON.parse(sessionStorage.getItem("pass") ?? ""));
const press = (page: Page, name: string) => page.getByRole("button", { name }).first().click();
const headingNames = (page: Page, name: string) =>
  eventually(async () =>
    assert.equal(await page.locator("#partner").textContent(), `with ${name}`),
  );

/** Plays a hero through the SDK, which `page` only lends. */
async function puppet(page: Page, { token }: Pass) {
  const nodes = (await world().nodes()).map(({ url }) => url);
  const hero = await page.evaluateHandle(
    async (options) => {
      const { Client } = await import("worldkeep");
      const { calls, tables } = await import("/bindings.js" as string);
      const client = new Client({ ...options, tables });
      await client.subscribe("SELECT * FROM item");
      const [stack] = client.cache.table<{ id: number }, number>(tables.item);
      return { client, calls, item: stack?.id };
    },
    { nodes, token },
  );
  const call = (name: string, args: object) =>
    hero.evaluate(
      ({ client, calls }, [name, args]) =>
        client.call(calls[name], { stamp: { bits: 0 }, ...args }),
      [name, args] as const,
    );
  /** Along the map's northern edge, in steps. */
  const standAt = (x: number) => call("teleport", { to: { cell_x: 0, cell_y: 0, x, y: 0 } });
  const item = await hero.evaluate(({ item }) => item);
  const offer = ({ character }: Pass, quantity: number, price: number) =>
    call("propose", { buyer: character, item, quantity, price });
  return { call, standAt, offer };
}

/** Picks a hero who stays. The nearest may be the last test's, who is leaving, and then nothing is offered. */
async function pickSteadyPartner(page: Page, name: string) {
  const [me, partner] = [await passOf(page), await admit(name)];
  await puppet(page, partner);
  const pick = { key: `picked by ${me.character}`, value: `${partner.character}` };
  await page.evaluate(({ key, value }) => sessionStorage.setItem(key, value), pick);
  await headingNames(page, name);
}

/** Rows come and go, so each is read as it appears. Returns a wait for the first that holds `text`. */
async function recordRows(page: Page, list: string, omitted = "") {
  const read = await page.evaluateHandle<typeof asDrawn>(`(${asDrawn})`);
  const rows = await page.locator(list).evaluateHandle(
    (list, [read, omitted]) => {
      const rows: { text: string; drawn: string }[] = [];
      new MutationObserver(() => {
        for (const row of Array.from(list.children))
          rows.push({ text: row.textContent ?? "", drawn: read(row, omitted) });
      }).observe(list, { childList: true });
      return rows;
    },
    [read, omitted] as const,
  );
  return (text: string) =>
    eventually(async () => {
      const found = (await rows.jsonValue()).find((row) => row.text.includes(text));
      return found ?? assert.fail(`no row has held "${text}"`);
    });
}

test("an offer goes to the hero that the heading names, though another has just come nearer", async () => {
  const page = await visit("Ada");
  // Lets the test stretch the moment between two refreshes of the heading.
  await page.addInitScript(() => {
    const repeat = window.setInterval;
    const setInterval = (act: () => void, ms: number) => {
      const isPanel = new Error().stack?.includes("panels.js");
      return repeat(() => (isPanel && "isPaused" in window) || act(), ms);
    };
    Object.assign(window, { setInterval });
  });
  await page.reload();
  const me = await puppet(page, await passOf(page));
  const named = await puppet(page, await admit("Named"));
  await Promise.all([me.standAt(0), named.standAt(0)]);
  await headingNames(page, "Named");
  await page.evaluate(() => Object.assign(window, { isPaused: true }));
  const nearer = await puppet(page, await admit("Nearer"));
  await Promise.all([nearer.standAt(0), named.standAt(100)]);
  // Its outcome follows those moves.
  await press(page, "Buy");
  await page.getByText("Bought 1").waitFor();

  const row = await recordRows(page, "#offers");
  await press(page, "Offer");
  assert.equal((await row("Offering")).text, "Offering 3 Timber to Named for 30 gold…");
  await headingNames(page, "Named");
});

test("the heading keeps its hero while the pointer is on the form", async () => {
  const page = await visit("Bo");
  const me = await puppet(page, await passOf(page));
  const first = await puppet(page, await admit("First"));
  await Promise.all([me.standAt(20), first.standAt(20)]);
  await headingNames(page, "First");
  await page.getByRole("button", { name: "Offer" }).hover();
  await (await puppet(page, await admit("Second"))).standAt(120);
  await me.standAt(120);
  await page.getByText("30 m east, 0 m south").waitFor();
  assert.equal(await page.locator("#partner").textContent(), "with First");
  await page.mouse.move(0, 0);
  await headingNames(page, "Second");
});

test("a picked hero stays picked through a reload", async () => {
  const [page, lender] = [await visit("Cy"), await open()];
  const pass = await passOf(page);
  const me = await puppet(lender, pass);
  await (await puppet(lender, await admit("Beside"))).standAt(40);
  await (await puppet(lender, await admit("Picked"))).standAt(80);
  const goHome = async () => {
    await me.standAt(40);
    await page.getByText("10 m east, 0 m south").waitFor({ timeout: PATIENCE_MS / 10 });
  };
  // A click can meet a passer-by, or the ground, which starts a walk.
  await eventually(async () => {
    await goHome();
    // The view glides after the hero.
    await page.waitForTimeout(1000);
    const { width, height } = (await page.locator("#map").boundingBox()) ?? assert.fail("no map");
    const pixels = Math.max(width, height) / (2 * 128 * pass.view_radius);
    await page.mouse.click(width / 2 + 40 * pixels, height / 2 - 5 * pixels);
    await page.reload();
    await goHome();
    assert.equal(await page.locator("#partner").textContent(), "with Picked");
  });
});

test("no offer goes to another hero when the chosen one is out of view", async () => {
  const page = await visit("Fay");
  const { character } = await passOf(page);
  // The village is too small to walk out of, and a hero who is out of view has no row either.
  await page.evaluate((me) => sessionStorage.setItem(`picked by ${me}`, "9999"), character);
  await page.locator("#partner").getByText("has left").waitFor();
  const news = await recordRows(page, "#news");
  await press(page, "Offer");
  await news("Hero 9999 has walked away, so nothing was offered.");
  await page.mouse.move(0, 0);
  await page.locator("#partner").getByText("with").waitFor();
});

test("a double click makes one offer, and the highest price shows whole", async () => {
  const page = await visit("Gil");
  const price = page.getByLabel("Price");
  await price.fill("9999");
  await price.hover();
  assert.ok(await price.evaluate((field) => field.scrollWidth <= field.clientWidth));

  const offers = await page.locator("#trade").evaluateHandle((form) => {
    const offers: Event[] = [];
    form.addEventListener("submit", (event) => offers.push(event));
    return offers;
  });
  await page.getByRole("button", { name: "Offer" }).dblclick();
  assert.equal(await offers.evaluate(({ length }) => length), 1);
});

test("Enter pressed twice makes one offer", async () => {
  const page = await visit("Ivo");
  const offers = await page.locator("#trade").evaluate((form) => {
    let offers = 0;
    form.addEventListener("submit", () => offers++);
    // This is what Enter does, and no load on the machine can come between the two.
    for (const _ of [1, 2]) form.querySelector("button")?.click();
    return offers;
  });
  assert.equal(offers, 1);
});

test("a click picks the hero who is drawn there, though it has walked on", async () => {
  const picked = await (await open()).evaluate(async () => {
    const { Controls } = await import("/controls.js" as string);
    const heroes = [0, 20].map((x, id) => ({ id, cell_x: 0, cell_y: 0, x, y: 0 }));
    const picked: number[] = [];
    const game = {
      rows: ({ name }: { name: string }) => (name === "avatar" ? heroes : []),
      pick: (id: number) => picked.push(id),
    };
    new Controls(game, {
      pointAt: () => ({ x: 0, y: 0 }),
      drawnAt: (_: object, { x }: { x: number }) => ({ x: x - 20, y: 0 }),
    });
    document.getElementById("map")?.click();
    return picked;
  });
  assert.deepEqual(picked, [1]);
});

test("on a long link, others are drawn as much later as their moves come", async () => {
  const drawnAt = await (await open()).evaluate(async () => {
    const { Scene } = await import("/scene.js" as string);
    const listeners: ((update: object) => void)[] = [];
    const client = {
      serverTimeMs: 10_400,
      on: (_: string, listener: () => void) => listeners.push(listener),
    };
    const [old, row] = [0, 10].map((x) => ({
      id: 2,
      cell_x: 0,
      cell_y: 0,
      x,
      y: 0,
      hit_points: 1,
    }));
    const rows = ({ name }: { name: string }) => (name === "avatar" ? [row] : []);
    window.requestAnimationFrame = () => 0;
    const game = { client, rows, me: 1, pass: { view_radius: 1, map_cells: 1 } };
    const scene = new Scene(game, document.createElement("canvas"));
    for (const listener of listeners)
      listener({ timeMs: 10_000, changes: { of: () => [{ old, new: row }] } });
    scene.lag.pass(10_000);
    return scene.gatherFigures(1)[0].x;
  });
  assert.equal(drawnAt, 0, "it has only just come, so the hero must not have jumped");
});

const UNRULY_NAMES = {
  "an override of direction": "Eve\u202e",
  "the end of an isolate, then an override": "Eve\u2069\u202e",
  "a new paragraph, then an override": "Eve\u2029\u202ex",
  "letters that run from the right": "\u05d7\u05d5\u05d4",
  "the widest letter": "\ufdfd".repeat(32),
};

for (const [what, name] of Object.entries(UNRULY_NAMES)) {
  test(`a name with ${what} leaves the text around it alone`, async () => {
    const page = await visit("Di");
    const pass = await passOf(page);
    const [me, other] = [await puppet(page, pass), await admit(name)];
    const seller = await puppet(page, other);
    const offer = await recordRows(page, "#offers", name);
    const news = await recordRows(page, "#news", name);
    const words = ({ drawn }: { drawn: string }) => drawn.replaceAll(" ", "");

    await seller.offer(pass, 10, 910);
    assert.match(words(await offer("910")), /^:10[A-Z][a-z]+for910goldAccept$/);
    await me.offer(other, 12, 345);
    assert.match(words(await offer("345")), /^Offering12[A-Z][a-z]+tofor345gold…$/);
    assert.equal(words(await news("lapse")), "letyourofferlapse.");
    const spill = await page.locator("aside").evaluate((it) => it.scrollWidth - it.clientWidth);
    assert.equal(spill, 0);
  });
}

test("a double click on Enter makes one hero", async () => {
  const page = await open();
  const before = await admit("Before");
  await page.getByLabel("Your name").fill("Twice");
  await page.getByRole("button", { name: "Enter" }).evaluate((enter: HTMLElement) => {
    enter.click();
    enter.click();
  });
  await page.getByText("heroes in view").waitFor();
  assert.equal((await admit("After")).character, before.character + 2);
});

test("a name that was refused can be put right", async () => {
  const page = await open();
  for (const [name, answer] of [
    [" ", "a name has 1 to 32 characters"],
    ["Ed", "heroes in view"],
  ] as const) {
    await page.getByLabel("Your name").fill(name);
    await press(page, "Enter");
    await page.getByText(answer).waitFor();
  }
});

test("all that the pack shows can be offered, from several stacks, and no more", async () => {
  const page = await visit("Flo");
  const me = await puppet(page, await passOf(page));
  await pickSteadyPartner(page, "Buyer");
  // Both stalls sell Ore, of different kinds to the module.
  for (const market of [1, 5]) await me.call("deal", { market, item: null, amount: 1 });
  await page.locator("#pack li:nth-child(2) b").getByText("42").waitFor();
  const row = await recordRows(page, "#offers");
  await page.getByLabel("Goods").selectOption("Ore");
  await page.getByLabel("Quantity").fill("43");
  await press(page, "Offer");
  await page.getByText("You cannot spare that much Ore.").waitFor();
  await page.getByLabel("Quantity").fill("42");
  await press(page, "Offer");
  await row("Offering 42 Ore");
});

test("a narrow page shows a refusal where the player is looking", async () => {
  const page = await visit("Gil");
  await pickSteadyPartner(page, "Bystander");
  await page.setViewportSize({ width: 400, height: 400 });
  await page.getByLabel("Quantity").fill("999");
  await press(page, "Offer");
  const refusal = page.getByText("You cannot spare that much");
  await refusal.waitFor();
  const { y, height } = (await refusal.boundingBox()) ?? assert.fail("it is not drawn");
  assert.ok(y >= 0 && y + height <= 400, `it is drawn at ${y}`);
});

test("the page loads while the primary is frozen, and calls it silent", async (t) => {
  const page = await visit("Hal");
  const [{ pid }] = await world().nodes();
  process.kill(pid, "SIGSTOP");
  t.after(() => process.kill(pid, "SIGCONT"));
  // A host that waited 3 s for the node each time would need 300 s.
  const signal = AbortSignal.timeout(PATIENCE_MS);
  for (let count = 0; count < 100; count++)
    await (await fetch(`${world().address}nodes`, { signal })).json();
  await page.reload();
  await page.getByText("heroes in view").waitFor();
  await page.locator("#nodes .silent").first().waitFor();
  assert.ok(await page.getByRole("button", { name: "Kill the primary" }).isDisabled());
});

test("the page is served while a visitor waits for a frozen world", async () => {
  const frozen = (await world().nodes()).slice(0, 2);
  for (const { pid } of frozen) process.kill(pid, "SIGSTOP");
  const thaw = () => {
    for (const { pid } of frozen) process.kill(pid, "SIGCONT");
  };
  await Promise.all([admit("Patient"), open().finally(thaw)]);
});
