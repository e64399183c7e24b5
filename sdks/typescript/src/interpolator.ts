/** Shows a table's rows a little in the past, so that they move smoothly between two updates. */

import type { Client } from "./client.js";
import type { TableDef } from "./definitions.js";

/** A row's recent versions, oldest first, with the time at which it had got there. */
type Trail<R> = { readonly timeMs: number; readonly row: R }[];

export class Interpolator<R extends object> {
  /** Stops following the client. */
  readonly stop: () => void;
  /** By the newest version. */
  private readonly trails = new WeakMap<R, Trail<R>>();

  /** `delayMs` should be a little over the time between two updates of a row, plus their way here. */
  constructor(
    private readonly client: Client,
    table: TableDef<R>,
    private readonly delayMs: number,
  ) {
    if (!(delayMs >= 0)) throw new RangeError("the delay must be 0 ms or more");
    this.stop = client.on("update", ({ changes, timeMs }) => {
      for (const change of changes.of(table)) {
        if (change.old && change.new) this.record(change.old, change.new, timeMs);
      }
    });
  }

  /** A number of a cached row as it was `delayMs` ago. It stops at the newest version. */
  at(row: R, number: (row: R) => number, serverTimeMs = this.client.serverTimeMs): number {
    const trail = this.trails.get(row) ?? [];
    const timeMs = (serverTimeMs ?? Infinity) - this.delayMs;
    const next = trail.findIndex((it) => it.timeMs > timeMs);
    const [from, to] = [trail[next - 1], trail[next]];
    if (!from || !to) return number(to?.row ?? row);
    const part = (timeMs - from.timeMs) / (to.timeMs - from.timeMs);
    return number(from.row) + (number(to.row) - number(from.row)) * part;
  }

  private record(old: R, row: R, timeMs: number): void {
    const trail = this.trails.get(old) ?? [];
    // A row that has rested did not spend all that time on its way.
    if ((trail.at(-1)?.timeMs ?? -Infinity) < timeMs - this.delayMs) {
      trail.push({ timeMs: timeMs - this.delayMs / 2, row: old });
    }
    if ((trail.at(-1)?.timeMs ?? -Infinity) >= timeMs) trail.pop();
    trail.push({ timeMs, row });
    while ((trail[1]?.timeMs ?? Infinity) < timeMs - 2 * this.delayMs) trail.shift();
    this.trails.delete(old);
    this.trails.set(row, trail);
  }
}
