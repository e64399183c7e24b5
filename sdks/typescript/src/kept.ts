/** The outcomes that the world keeps for a program that acknowledges by hand. */

import type * as wire from "./protocol.js";
import { REQUESTS_IN_FLIGHT_MAX } from "./protocol.js";

/** Half of what gets a stream's calls refused. */
const BYTES_MAX = 256 << 10;
/** A `Discard` is a record in the world's log, so each makes room for this many further requests. */
const ROOM_AFTER_DISCARD = 64;
/** As long as the world would keep another client's outcomes if this one had not come. */
const SPARING_MS = 60 * 60_000;

/**
 * Who may still ask for an outcome. The program's goes only by its acknowledgement. That of another
 * client, which shares a save with this one, goes only if nothing else makes room.
 */
export type WantedBy = "nobody" | "program" | "another client";

interface Kept {
  readonly sequence: number;
  readonly bytes: number;
  wantedBy: WantedBy;
}

export class KeptOutcomes {
  bytes = 0;
  /** Whether this connection has yet to carry the latest `Discard`. */
  owesDiscard = false;
  private readonly outcomes: Kept[] = [];
  private lastDiscarded = 0;
  /** The first acknowledgement since another client's latest outcome. */
  private sparedSince: number | null = null;

  hasRoomFor(requests: number): boolean {
    return this.outcomes.length + requests <= REQUESTS_IN_FLIGHT_MAX;
  }

  private isCrowded(requests: number): boolean {
    return this.bytes > BYTES_MAX || !this.hasRoomFor(requests);
  }

  has(sequence: number): boolean {
    return this.outcomes.find((it) => it.sequence >= sequence)?.sequence === sequence;
  }

  push(sequence: number, outcome: wire.WireOutcome, wantedBy: WantedBy): void {
    if (outcome.tag === "Refused" && outcome.value.tag === "MemoryFull") this.stopSparing();
    if (wantedBy === "another client") this.sparedSince = null;
    const bytes = bytesOf(outcome);
    this.outcomes.push({ sequence, bytes, wantedBy });
    this.bytes += bytes;
  }

  /** The program has acknowledged all its outcomes but these. */
  release(untaken: ReadonlySet<number | null>): void {
    for (const it of this.outcomes) {
      if (it.wantedBy === "program" && !untaken.has(it.sequence)) it.wantedBy = "nobody";
    }
    this.sparedSince ??= performance.now();
    if (performance.now() - this.sparedSince > SPARING_MS) this.stopSparing();
  }

  private stopSparing(): void {
    for (const it of this.outcomes) if (it.wantedBy === "another client") it.wantedBy = "nobody";
  }

  /** How far an acknowledgement may go without covering another client's outcome. */
  lastBeforeSpared(acknowledged: number): number {
    const isSpared = (it: Kept) => it.wantedBy === "another client" && it.sequence > acknowledged;
    return (this.outcomes.find(isSpared)?.sequence ?? Number.POSITIVE_INFINITY) - 1;
  }

  /**
   * Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused. It
   * acknowledges those that it can, and discards those behind a wanted one. Returns the new `acknowledged`.
   */
  makeRoomFor(requests: number, acknowledged: number): number {
    let through = acknowledged;
    for (let oldest = this.outcomes[0]; oldest; oldest = this.outcomes[0]) {
      if (oldest.sequence > through && (oldest.wantedBy !== "nobody" || !this.isCrowded(requests)))
        break;
      through = Math.max(through, this.remove(0));
    }
    if (!this.isCrowded(requests)) return through;
    through = this.free("nobody", requests + ROOM_AFTER_DISCARD, through);
    return this.free("another client", requests + ROOM_AFTER_DISCARD, through);
  }

  hasUnwanted(acknowledged: number): boolean {
    return this.outcomes.some((it) => it.wantedBy === "nobody" && it.sequence > acknowledged);
  }

  /** Returns the new `acknowledged`. */
  freeUnwanted(acknowledged: number): number {
    return this.free("nobody", REQUESTS_IN_FLIGHT_MAX, this.makeRoomFor(0, acknowledged));
  }

  private free(wantedBy: WantedBy, requests: number, acknowledged: number): number {
    let through = acknowledged;
    for (let at = 0; at < this.outcomes.length && this.isCrowded(requests); ) {
      if (this.outcomes[at]?.wantedBy !== wantedBy) at++;
      else if (at === 0) through = Math.max(through, this.remove(0));
      else {
        this.lastDiscarded = Math.max(this.lastDiscarded, this.remove(at));
        this.owesDiscard = true;
      }
    }
    return through;
  }

  /** Returns its sequence number. */
  private remove(at: number): number {
    const { bytes, sequence } = this.outcomes.splice(at, 1)[0] as Kept;
    this.bytes -= bytes;
    return sequence;
  }

  /** What must be sent before the next request. */
  takeDiscard(acknowledged: number): wire.ClientMessage | undefined {
    const through = this.lastDiscarded;
    if (!this.owesDiscard || through <= acknowledged) return undefined;
    this.owesDiscard = false;
    const except = this.outcomes.map((it) => it.sequence).filter((it) => it < through);
    return { tag: "Discard", value: { through, except } };
  }
}

/** A full world has room for far less, so its refusal counts as more than may be kept. */
function bytesOf(outcome: wire.WireOutcome): number {
  if (outcome.tag === "Refused") return outcome.value.tag === "MemoryFull" ? BYTES_MAX + 1 : 0;
  return (outcome.tag === "Committed" ? outcome.value.value : outcome.value).length;
}
