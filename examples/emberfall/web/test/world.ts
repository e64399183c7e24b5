/** Starts what `./run --play` starts, from a debug build, and a headless browser to visit it. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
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
    if (address) return { address, stop };
  }
  throw new Error(`${program} printed no address, and ended with ${await ended}`);
}

export function startBrowser() {
  const directories = (process.env.PATH ?? "").split(delimiter);
  const onPath = ["chromium", "chromium-browser", "google-chrome"]
    .flatMap((name) => directories.map((directory) => join(directory, name)))
    .find((path) => existsSync(path));
  const executablePath = process.env.CHROMIUM ?? onPath;
  assert.ok(executablePath, "install Chromium, or set CHROMIUM to its path");
  const offline = [
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
  ];
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", ...offline] });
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
