/** How much longer than usual a node may be silent. */

import type { Calls } from "./calls/calls.js";

/** A handshake is two or three round trips, and each loss on a long link costs several. */
const HANDSHAKES = 6;
const ROUND_TRIPS = 2 * HANDSHAKES;
const LINK_MAX_MS = 6000;
const FACTOR_MAX = 32;
/** The usual patience is back once it would have done for this long. */
const PROMPT_MS = 10_000;

/** What a connection's link adds. A handshake is also slow if the node was busy then, so a quick call lowers it. */
export class LinkPatience {
  ms: number;
  /** Only a call with no other before it is timed, and never one that is sent again. */
  private mayTime: boolean;
  private timed: { readonly sentAt: number; readonly settled: number } | null = null;

  constructor(handshakeMs: number, pendingCalls: number) {
    this.ms = Math.min(HANDSHAKES * handshakeMs, LINK_MAX_MS);
    this.mayTime = pendingCalls === 0;
  }

  /** The round trip that it allows for. */
  get roundTripMs(): number {
    return this.ms / ROUND_TRIPS;
  }

  called(sentAt: number, calls: Calls): void {
    if (this.mayTime) this.timed = { sentAt, settled: calls.stream.settled };
    this.mayTime = false;
  }

  heard(now: number, calls: Calls): void {
    if (this.timed && calls.stream.settled > this.timed.settled) {
      this.ms = Math.min(this.ms, ROUND_TRIPS * (now - this.timed.sentAt));
      this.timed = null;
    }
    this.mayTime ||= calls.pending.length === 0;
  }
}

/**
 * Some links show a message only late: those through a proxy with long TLS records,
 * and the very narrowest. The same message would then end each connection.
 */
export class LivePatience {
  private silences = 0;
  private lateAt = 0;

  /** One silence changes nothing, since it is most often a dead node. */
  get factor(): number {
    return Math.min(2 ** Math.max(this.silences - 1, 0), FACTOR_MAX);
  }

  fellSilent(now: number): void {
    this.silences++;
    this.lateAt = now;
  }

  /** `isLate` if the usual patience would have run out. */
  heard(now: number, isLate: boolean): void {
    if (isLate) this.lateAt = now;
    else if (now - this.lateAt > PROMPT_MS) this.silences = 0;
  }
}
