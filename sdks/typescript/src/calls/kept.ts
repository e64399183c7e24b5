/** The outcomes that the world keeps for this client, and when it may forget them. */

import type * as wire from "../protocol.js";
import { CLIENT_HEARTBEAT_MS, REQUESTS_IN_FLIGHT_MAX } from "../protocol.js";
import type { Finished, Request } from "./request.js";
import type { Stream } from "./stream.js";

/** The results that surely get no call refused. The world counts a little more for each. */
const ROOM_FOR_RESULTS = 480 << 10;
const RESULT_BYTES_MAX = 16 << 10;
/** A world that is short of memory holds a request until earlier outcomes are acknowledged. */
const STALL_MS = 1000;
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
  /** What the world may forget. It follows the stream's `settled`, unless the program moves it by hand. */
  acknowledged: number;
  /** The `acknowledged` that the node has been told. */
  private told = 0;
  /**
   * Finished calls, in order, whose outcomes the program has yet to take. Saves keep them, and they
   * are not acknowledged. It is empty unless the program acknowledges by hand.
   */
  private readonly unseen = new Map<Finished, Request>();
  /**
   * The program may never take the outcomes from `acknowledged` up to here, so they are acknowledged
   * for it once they hold a request up, or would get it refused.
   */
  private forgettable = 0;
  /** The unacknowledged outcomes, in order, if the program acknowledges by hand. */
  private outcomes: Kept[] = [];
  private bytes = 0;
  /** Whether this connection has yet to carry the latest `Discard`. */
  private owesDiscard = false;
  private lastDiscarded = 0;
  /** The first acknowledgement since another client's latest outcome. */
  private sparedSince: number | null = null;

  constructor(
    private readonly stream: Readonly<Pick<Stream, "settled">>,
    readonly manualAcknowledge: boolean,
  ) {
    this.acknowledged = stream.settled;
  }

  welcomed({ acknowledged }: wire.Welcome): void {
    this.acknowledged = Math.max(this.acknowledged, acknowledged);
    this.told = acknowledged;
    this.owesDiscard = true;
  }

  loseStream(): void {
    for (const call of this.unseen.values()) {
      call.reportUnknown();
      call.sequence = null;
    }
    this.acknowledged = this.forgettable = this.bytes = this.lastDiscarded = 0;
    this.outcomes = [];
    this.sparedSince = null;
  }

  /** The stream has moved past this outcome. It has no `call` if an earlier process made the request. */
  add(
    sequence: number,
    outcome: wire.WireOutcome,
    call: Request | undefined,
    isNew: boolean,
  ): void {
    const { settled } = this.stream;
    if (!this.manualAcknowledge) this.acknowledged = settled;
    else if (isNew) this.keep(sequence, outcome, call?.wantedBy ?? "another client");
    const isNext = sequence === Math.max(this.forgettable, this.acknowledged) + 1;
    if (!call && isNew && isNext) this.forgettable = settled;
  }

  private keep(sequence: number, outcome: wire.WireOutcome, wantedBy: WantedBy): void {
    if (outcome.tag === "Refused" && outcome.value.tag === "MemoryFull") this.stopSparing();
    if (wantedBy === "another client") this.sparedSince = null;
    const bytes = bytesOf(outcome);
    this.outcomes.push({ sequence, bytes, wantedBy });
    this.bytes += bytes;
  }

  addUnseen(finished: Finished, call: Request): void {
    const staysInSaves = call.label !== 0 || call.wasSaved;
    if (this.manualAcknowledge && staysInSaves) this.unseen.set(finished, call);
  }

  get unseenCalls(): Request[] {
    return [...this.unseen.values()];
  }

  /** A listener is about to be told. */
  handOver(finished: Finished): void {
    this.unseen.delete(finished);
  }

  handOverCall(call: Request): void {
    for (const [finished, unseen] of this.unseen) if (unseen === call) this.handOver(finished);
  }

  /** The program has recorded the outcomes that it has had. */
  acknowledge(): void {
    const untaken = new Set(
      this.unseenCalls.filter((it) => it.mustBeTaken).map((it) => it.sequence),
    );
    for (const it of this.outcomes) {
      if (it.wantedBy === "program" && !untaken.has(it.sequence)) it.wantedBy = "nobody";
    }
    this.sparedSince ??= performance.now();
    if (performance.now() - this.sparedSince > SPARING_MS) this.stopSparing();
    const isKept = (call: Request) => (call.sequence ?? 0) > this.acknowledged;
    this.acknowledged = Math.max(this.acknowledged, this.releasable(isKept));
    this.forgettable = this.lastBeforeUnseen((call) => call.mustBeTaken);
  }

  private stopSparing(): void {
    for (const it of this.outcomes) if (it.wantedBy === "another client") it.wantedBy = "nobody";
  }

  /** Nobody will ask for the outcomes up to here once the program has recorded those that it has had. */
  releasable(counts?: (call: Request) => boolean): number {
    const spared = this.outcomes.find(
      (it) => it.wantedBy === "another client" && it.sequence > this.acknowledged,
    );
    return Math.min(
      this.lastBeforeUnseen(counts),
      (spared?.sequence ?? Number.POSITIVE_INFINITY) - 1,
    );
  }

  private lastBeforeUnseen(counts = (_: Request) => true): number {
    for (const call of this.unseen.values()) {
      if (call.sequence && counts(call)) return call.sequence - 1;
    }
    return this.stream.settled;
  }

  /** How long after the last request or acknowledgement an acknowledgement is due. */
  acknowledgementDelayMs(isWaiting: boolean): number {
    if (this.acknowledged > this.told) return isWaiting ? STALL_MS : CLIENT_HEARTBEAT_MS;
    if (isWaiting && this.hasUnwanted(this.told)) return STALL_MS;
    return isWaiting && this.forgettable > this.told
      ? CLIENT_HEARTBEAT_MS
      : Number.POSITIVE_INFINITY;
  }

  /**
   * Requests that wait although all else is acknowledged may be waiting for the outcomes that
   * nobody wants, and after those for what is forgettable.
   */
  nextAcknowledgement(isWaiting: boolean): wire.ClientMessage[] {
    let discard: wire.ClientMessage | undefined;
    if (isWaiting && this.hasUnwanted(this.acknowledged)) {
      this.freeFor(0);
      this.free("nobody", REQUESTS_IN_FLIGHT_MAX);
      discard = this.takeDiscard();
    } else if (isWaiting && this.acknowledged === this.told) {
      this.acknowledged = Math.max(this.acknowledged, this.forgettable);
    }
    return [...(discard ? [discard] : []), { tag: "Acknowledge", value: this.tell() }];
  }

  /** Returns `acknowledged`, for a message that is about to be sent. */
  tell(): number {
    this.told = this.acknowledged;
    return this.told;
  }

  /** Returns whether this request may follow the `sent` ones that await their outcomes. */
  makeRoomFor(sequence: number, sent: number): boolean {
    const toCome = sequence - 1 - this.stream.settled;
    this.freeFor(toCome + 1);
    if (!this.hasRoomFor(toCome + 1)) return false;
    // What is forgettable must get no call refused, and that includes the calls that this process does
    // not know. So meanwhile a request waits until the results before it would fit at their largest.
    const hasForgettable = this.forgettable > this.acknowledged || toCome > sent;
    if (hasForgettable && this.bytes + toCome * RESULT_BYTES_MAX > ROOM_FOR_RESULTS) return false;
    // Until now saves have kept them, so that a restart could at least report them as unknown.
    const tooOld = sequence - REQUESTS_IN_FLIGHT_MAX;
    if (tooOld <= this.lastBeforeUnseen()) return true;
    for (const [finished, call] of this.unseen) {
      const at = call.sequence ?? 0;
      if (!call.mustBeTaken && at <= tooOld && !this.has(at)) this.handOver(finished);
    }
    return true;
  }

  private hasRoomFor(requests: number): boolean {
    return this.outcomes.length + requests <= REQUESTS_IN_FLIGHT_MAX;
  }

  private isCrowded(requests: number): boolean {
    return this.bytes > BYTES_MAX || !this.hasRoomFor(requests);
  }

  private has(sequence: number): boolean {
    return this.outcomes.find((it) => it.sequence >= sequence)?.sequence === sequence;
  }

  private hasUnwanted(acknowledged: number): boolean {
    return this.outcomes.some((it) => it.wantedBy === "nobody" && it.sequence > acknowledged);
  }

  /**
   * Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused. It
   * acknowledges those that it can, and discards those behind a wanted one.
   */
  private freeFor(requests: number): void {
    for (let oldest = this.outcomes[0]; oldest; oldest = this.outcomes[0]) {
      const isInTheWay = oldest.wantedBy === "nobody" && this.isCrowded(requests);
      if (oldest.sequence > this.acknowledged && !isInTheWay) break;
      this.remove(0);
    }
    if (!this.isCrowded(requests)) return;
    this.free("nobody", requests + ROOM_AFTER_DISCARD);
    this.free("another client", requests + ROOM_AFTER_DISCARD);
  }

  private free(wantedBy: WantedBy, requests: number): void {
    for (let at = 0; at < this.outcomes.length && this.isCrowded(requests); ) {
      if (this.outcomes[at]?.wantedBy === wantedBy) this.remove(at);
      else at++;
    }
  }

  /** The oldest is acknowledged, and any other is discarded. */
  private remove(at: number): void {
    const { bytes, sequence } = this.outcomes.splice(at, 1)[0] as Kept;
    this.bytes -= bytes;
    if (at === 0) {
      this.acknowledged = Math.max(this.acknowledged, sequence);
    } else {
      this.lastDiscarded = Math.max(this.lastDiscarded, sequence);
      this.owesDiscard = true;
    }
  }

  /** What must be sent before the next request. */
  takeDiscard(): wire.ClientMessage | undefined {
    const through = this.lastDiscarded;
    if (!this.owesDiscard || through <= this.acknowledged) return undefined;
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
