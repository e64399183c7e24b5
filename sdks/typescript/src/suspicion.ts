/**
 * When a silent node is worth asking another about.
 *
 * Asking costs a handshake and nothing else, since the client leaves only if the answer is that the
 * cluster has lost its node too. Each false alarm doubles the wait, so a bad link or an overloaded
 * node soon stops causing them. From the second on, they also put off giving the node up: the
 * client's return would only add to whatever is slow.
 */

import type { Fallback } from "./protocol.js";

/** A lost packet costs about so many. */
const ROUND_TRIPS = 2;
const DOUBLINGS_MAX = 4;
/** With more, a player would be logged out before its client tried another node. */
const PATIENCE_DOUBLINGS_MAX = 2;
const FORGIVEN_AFTER_MS = 60_000;
/** A client that looks this late may have stood still together with its node. It gives that node a moment. */
const LATE_LOOK_MS = 50;
const SECOND_LOOK_MS = 100;

export class Suspicion {
  /** The present node's latest word. */
  node: Fallback | null = null;
  private falseAlarms = 0;
  private falseAlarmAt = 0;
  /** The start of the last silence that was looked into, and when to look again. */
  private lookedInto: { readonly since: number; readonly again: number } | null = null;

  /** How much later than after `silenceMaxMs` the node is given up. */
  patienceMs(silenceMaxMs: number): number {
    const doublings = Math.min(Math.max(this.falseAlarms - 1, 0), PATIENCE_DOUBLINGS_MAX);
    return this.node && doublings > 0 ? silenceMaxMs * (2 ** doublings - 1) : 0;
  }

  due(heardAt: number, roundTripMs: number): number {
    if (!this.node) return Infinity;
    if (this.lookedInto?.since === heardAt) return this.lookedInto.again;
    if (heardAt - this.falseAlarmAt >= FORGIVEN_AFTER_MS) this.falseAlarms = 0;
    return heardAt + (this.node.silenceMs + ROUND_TRIPS * roundTripMs) * 2 ** this.falseAlarms;
  }

  /** Whether to ask now, which happens once in a silence. The alarm counts as false until it proves true. */
  rings(now: number, heardAt: number, roundTripMs: number): boolean {
    const lateMs = now - this.due(heardAt, roundTripMs);
    if (lateMs < 0) return false;
    const waits = this.lookedInto?.since !== heardAt && lateMs > LATE_LOOK_MS;
    this.lookedInto = { since: heardAt, again: waits ? now + SECOND_LOOK_MS : Infinity };
    if (waits) return false;
    this.falseAlarms = Math.min(this.falseAlarms + 1, DOUBLINGS_MAX);
    this.falseAlarmAt = now;
    return true;
  }

  wasTrue(): void {
    this.falseAlarms = 0;
  }
}
