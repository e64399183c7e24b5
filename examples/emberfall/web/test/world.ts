/** Starts what `./run --play` starts, from a debug build, and a headless browser to visit it. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

/** Suits a very busy machine. Nothing here asserts how fast anything is. */
export const PATIENCE_MS = 90_000;

export async function startWorld(...options: string[]) {
  const program = resolve(process.env.CARGO_TARGET_DIR ?? "../../../target", "debug/emberfall");
  const child = spawn(program, ["run", "--play", "--directory", tmpdir(), ...options], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const ended = once(child, "exit");
  const stop = async () => {
    child.kill("SIGINT");
    await ended;
  };
  for await (const line of createInterface(child.stdout)) {
    const address = /http:\S+/.exec(line)?.[0];
    if (address) return { address, stop, nodes: () => servingNodes(address) };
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
