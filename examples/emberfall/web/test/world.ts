/** Starts what `./run --play` starts, from a debug build, and a headless browser to visit it. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readdir, rm, rmdir } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach, before } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Browser, chromium, type Page } from "playwright-core";

/** Suits a very busy machine. Nothing here asserts how fast anything is. */
export const PATIENCE_MS = 90_000;

export const programPath = (name: string) =>
  resolve(process.env.CARGO_TARGET_DIR ?? "../../../target", "debug", name);

export async function startWorld(...options: string[]) {
  const program = programPath("emberfall");
  const directory = await mkdtemp(join(tmpdir(), "emberfall-world-"));
  const child = spawn(program, ["run", "--play", "--directory", directory, ...options], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const ended = once(child, "exit");
  const stop = async () => {
    child.kill("SIGINT");
    await ended;
    // A world that failed leaves its logs here.
    if ((await readdir(directory)).length === 0) await rmdir(directory);
  };
  const links: string[] = [];
  for await (const line of createInterface(child.stdout)) {
    links.push(...(/http:\S+/.exec(line) ?? []));
    const [address, consoleLink] = links;
    if (address && consoleLink)
      return { address, consoleLink, directory, stop, nodes: () => servingNodes(address) };
  }
  throw new Error(`${program} printed no address, and ended with ${await ended}`);
}

type ServingNode = { url: string; state: string; pid: number };

/** Waits until every node serves. The primary comes first. */
function servingNodes(address: string): Promise<[ServingNode, ...ServingNode[]]> {
  return eventually(async () => {
    const nodes: [ServingNode] = await (await fetch(`${address}nodes`)).json();
    nodes.sort((a, b) => a.state.localeCompare(b.state));
    assert.deepEqual(
      nodes.map(({ state }) => state),
      ["primary", "standby", "standby"],
    );
    return nodes;
  });
}

/** `--disable-quic` is for HTTP, and leaves WebTransport alone. */
const BROWSER_OPTIONS = [
  "--disable-gpu",
  "--disable-quic",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
];

function findBrowser(): string {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const onPath = ["chromium", "chromium-browser", "google-chrome"]
    .flatMap((name) => directories.map((directory) => join(directory, name)))
    .find((path) => existsSync(path));
  const executablePath = process.env.CHROMIUM ?? onPath;
  assert.ok(executablePath, "install Chromium, or set CHROMIUM to its path");
  return executablePath;
}

export function startBrowser() {
  return chromium.launch({ executablePath: findBrowser(), args: BROWSER_OPTIONS });
}

/** Gives a file's tests one world and one browser, and fails a test whose page throws. */
export function useVillage() {
  let world: Awaited<ReturnType<typeof startWorld>>;
  let browser: Browser;
  const pageErrors: Error[] = [];

  before(async () => {
    world = await startWorld("test/village.toml");
    browser = await startBrowser();
  });
  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(pageErrors.splice(0), []);
  });
  after(() => Promise.all([browser?.close(), world?.stop()]));

  async function open(url = world.address): Promise<Page> {
    const page = await browser.newPage({ viewport: { width: 900, height: 700 } });
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => pageErrors.push(error));
    await page.goto(url);
    return page;
  }

  async function visit(name: string): Promise<Page> {
    const page = await open();
    await page.getByLabel("Your name").fill(name);
    await page.getByRole("button", { name: "Enter" }).click();
    await page.getByText("heroes in view").waitFor();
    return page;
  }

  /** Makes a hero who has no page. */
  async function admit(name: string): Promise<Pass> {
    const response = await fetch(`${world.address}join`, { method: "POST", body: name });
    if (!response.ok) assert.fail(await response.text());
    return response.json();
  }

  return { world: () => world, open, visit, admit };
}

export type Pass = { token: string; character: number; view_radius: number };

/**
 * Playwright's own browser shows every page and holds back no timer. In this one a tab can be
 * hidden, and its timers are held after a second as they otherwise are after five minutes.
 */
export async function startBrowserWithTabs(...further: string[]) {
  const profile = await mkdtemp(join(tmpdir(), "emberfall-browser-"));
  const options = [
    ...BROWSER_OPTIONS,
    "--headless",
    "--no-sandbox",
    "--no-first-run",
    "--remote-debugging-port=0",
    `--user-data-dir=${profile}`,
    "--enable-features=IntensiveWakeUpThrottling:grace_period_seconds/1",
    ...further,
    "about:blank",
  ];
  const child = spawn(findBrowser(), options, { stdio: ["ignore", "ignore", "pipe"] });
  const ended = once(child, "close");
  const stop = async () => {
    child.kill();
    await ended;
    await rm(profile, { recursive: true, maxRetries: 5 });
  };
  for await (const line of createInterface(child.stderr)) {
    const address = /ws:\S+/.exec(line)?.[0];
    if (!address) continue;
    const browser = await chromium.connectOverCDP(address, { noDefaults: true });
    child.stderr.resume();
    return { browser, stop };
  }
  throw new Error(`Chromium printed no address, and ended with ${await ended}`);
}

/** Repeats `check` until it throws no more, and gives its value. */
export async function eventually<T>(check: () => Promise<T>): Promise<T> {
  const deadline = Date.now() + PATIENCE_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(50);
    }
  }
}
