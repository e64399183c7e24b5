/** The outcomes that the world keeps for a program that acknowledges by hand. */

import type * as wire from "./protocol.js";
import { REQUESTS_IN_FLIGHT_MAX } from "./protocol.js";

/** Half of what gets a stream's calls refused. */
const BYTES_MAX = 256 << 10;
/** A `Discard` is a record in the world's log, so each makes room for this many further requests. */
const ROOM_AFTER_DISCARD = 64;

interface Kept {
  readonly sequence: number;
  readonly bytes: number;
  /** Only the program may let it go. */
  isWanted: boolean;
}

export class KeptOutcomes {
  bytes = 0;
  /** Whether this connection has yet to carry the latest `Discard`. */
  owesDiscard = false;
  private readonly outcomes: Kept[] = [];
  private lastDiscarded = 0;

  hasRoomFor(requests: number): boolean {
    return this.outcomes.length + requests <= REQUESTS_IN_FLIGHT_MAX;
  }

  private isCrowded(requests: number): boolean {
    return this.bytes > BYTES_MAX || !this.hasRoomFor(requests);
  }

  has(sequence: number): boolean {
    return this.outcomes.find((it) => it.sequence >= sequence)?.sequence === sequence;
  }

  push(sequence: number, outcome: wire.WireOutcome, isWanted: boolean): void {
    const bytes = bytesOf(outcome);
    this.outcomes.push({ sequence, bytes, isWanted });
    this.bytes += bytes;
  }

  wantOnly(sequences: ReadonlySet<number | null>): void {
    for (const outcome of this.outcomes) outcome.isWanted &&= sequences.has(outcome.sequence);
  }

  /**
   * Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused. It
   * acknowledges those that it can, and discards those behind a wanted one. Returns the new `acknowledged`.
   */
  makeRoomFor(requests: number, acknowledged: number): number {
    let through = acknowledged;
    for (let oldest = this.outcomes[0]; oldest; oldest = this.outcomes[0]) {
      if (oldest.sequence > through && (oldest.isWanted || !this.isCrowded(requests))) break;
      through = Math.max(through, this.remove(0));
    }
    if (!this.isCrowded(requests)) return through;
    for (let at = 0; at < this.outcomes.length && this.isCrowded(requests + ROOM_AFTER_DISCARD); ) {
      if (this.outcomes[at]?.isWanted) at++;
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
