import type { TestContext } from "node:test";

/**
 * Sets both clocks by `now` until the test ends. If the time of day ran on alone, the client would
 * take a stall of the machine for a sleep of its device.
 */
export function setClocks(context: TestContext, now: () => number): void {
  const startedOn = Date.now() - now();
  context.mock.method(performance, "now", now);
  context.mock.method(Date, "now", () => startedOn + now());
}
