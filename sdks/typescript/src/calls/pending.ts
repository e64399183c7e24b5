/** The calls that have no outcome yet, in the order in which they run and finish. */

import { type ConnectionError, closedBy } from "../errors.js";
import type { Pacer } from "../pacer.js";
import type { Prediction } from "../predicted.js";
import type * as wire from "../protocol.js";
import type { Catalog } from "./catalog.js";
import type { Request } from "./request.js";
import type { Stream } from "./stream.js";

export class PendingCalls {
  /**
   * While so many calls are pending, new ones get no number. They can then be refused here, which
   * costs the world nothing.
   */
  limit: number | null = null;
  /** How many need no sending on this connection. */
  sent = 0;

  constructor(
    private readonly stream: Stream,
    /** Those that have a number come first. */
    private readonly requests: Request[],
  ) {}

  get all(): readonly Request[] {
    return this.requests;
  }

  get oldest(): Request | undefined {
    return this.requests[0];
  }

  get firstUnsent(): Request | undefined {
    return this.requests[this.sent];
  }

  /** Whether an outcome is still to come on this connection. */
  get awaitsOutcome(): boolean {
    return this.sent > 0;
  }

  /** 0 if none has a number. */
  get highestSequence(): number {
    return this.requests.findLast((call) => call.sequence)?.sequence ?? 0;
  }

  get length(): number {
    return this.requests.length;
  }

  /** 0 if no call is pending. */
  get changesBeforeNewest(): number {
    return this.requests.at(-1)?.changesBefore ?? 0;
  }

  push(call: Request): void {
    call.owner = this.stream.identity;
    const isBehindHeld = this.limit !== null && this.requests.at(-1)?.sequence === null;
    if (!isBehindHeld) this.number(call, this.requests.length);
    this.requests.push(call);
  }

  noteSent(call: Request): void {
    this.sent++;
    call.mayHaveRun = true;
  }

  /** One that has a number finishes only once it counts as sent. */
  takeOldest(): Request {
    const call = this.requests.shift() as Request;
    if (call.sequence) this.sent--;
    return call;
  }

  private number(call: Request, position: number): void {
    if (this.limit === null || position < this.limit) this.stream.number(call);
  }

  /** If it is lifted, the calls that have not been refused by now are sent after all. */
  setLimit(limit: number | null): void {
    const isLifted = this.limit !== null && limit === null;
    this.limit = limit;
    if (isLifted) this.numberHeld();
  }

  /** As far as the limit allows. */
  numberHeld(): void {
    for (const [position, call] of this.requests.entries()) {
      if (!call.sequence) this.number(call, position);
    }
  }

  /** The last player's limit is not the next one's. */
  private get isLimited(): boolean {
    return this.limit !== null && !this.stream.isSwitching;
  }

  /** Calls finish in order, so one without a number waits for those before it. */
  get hasOneToRefuse(): boolean {
    return this.isLimited && this.requests[0]?.sequence === null;
  }

  /** For a call that the schema does not serve. One that does may be among the frames that the budget holds back. */
  awaitsFrames(call: Request, pacer: Pacer): boolean {
    call.framesBefore ??= pacer.added;
    // The calls behind it wait at the same time, or their waits would add up.
    for (let at = this.requests.length - 1; this.requests[at]?.framesBefore === null; at--) {
      (this.requests[at] as Request).framesBefore = pacer.added;
    }
    return pacer.finished < call.framesBefore;
  }

  /** A snapshot comes before the outcomes of the calls that it shows, so it may show any that were sent. */
  dropSentPredictions(): void {
    for (const call of this.requests.slice(0, this.sent)) call.prediction = undefined;
  }

  /** In the order of their calls. */
  get predictions(): Prediction[] {
    return this.requests.flatMap((call) => call.prediction ?? []);
  }

  noteSaved(): void {
    for (const call of this.requests) {
      call.wasSaved = true;
      if (call.sequence) call.savedOn ??= Date.now();
      // A restart could not find its outcome, so it must not run.
      else if (this.isLimited && call.intent === "Run") call.intent = "ReportOverloaded";
    }
  }

  /** Throws if the world has lost a request. */
  check({ nextSequence }: wire.Welcome): void {
    // The node finds an erased outcome only up to the Hello's `settled`, and a save's may be lower.
    const toSend = this.requests.filter((call) => (call.sequence ?? 0) >= nextSequence);
    if (toSend.some((call, at) => call.sequence !== nextSequence + at)) {
      throw closedBy({ tag: "OtherWorld" });
    }
  }

  welcomed(welcome: wire.Welcome, catalog: Catalog): void {
    const { identity } = this.stream;
    for (const call of this.requests) {
      call.owner ??= identity;
      if (identity !== null && call.owner !== identity) call.cancel();
      if (call.sequence) call.welcomed(welcome, call.sequence, catalog);
      else this.stream.number(call);
    }
    const hasArrived = ({ sequence }: Request) => sequence && sequence < welcome.nextSequence;
    this.sent = this.requests.filter(hasArrived).length;
  }

  /** After a Welcome: whether a request's outcome was let go since its save. */
  get hasForgotten(): boolean {
    return this.requests.some(({ sequence }) => sequence && this.stream.hasForgotten(sequence));
  }

  /** Another client keeps the stream, so what the calls did there has to be looked up. */
  shutOut(): void {
    for (const call of this.requests) {
      const { request, mark } = call;
      call.mayHaveRun ||= call.savedOn !== null;
      if (request && call.mayHaveRun && call.hasOwnId && !call.idTaken) {
        call.lookup = { request, mark, isAsked: false };
      }
    }
  }

  /**
   * The Hello's stream cannot be had. `isGone` if a node has said so, as it also does to another player.
   * Each call that may have run there keeps its place on the next stream by a cancellation, so it
   * finishes only once the cache shows what it did.
   */
  streamRefused(isGone: boolean): void {
    // Unless the stream has expired, a twin may have run a saved call, however new the save is.
    for (const call of isGone && this.stream.identity !== null ? [] : this.requests) {
      if (!call.mayHaveRun && call.savedOn !== null) call.reportUnknown();
    }
    for (const call of this.requests) {
      if (!call.isInDoubt) break;
      call.mayHaveRun = true;
      call.reportUnknown();
    }
  }

  /** The rows by which the program chose its calls may have been erased, so none of them is to run. */
  historyLost(): void {
    for (const call of this.requests) {
      if (call.sequence) call.reportUnknown();
      else call.cancel();
    }
  }

  loseStream(): void {
    for (const call of this.requests) call.sequence = call.id = call.savedOn = null;
  }

  /** At a switch of players. No node has said whose these are, and none will. */
  cancelUnowned(): void {
    for (const call of this.requests) if (call.owner === null && !call.sequence) call.cancel();
  }

  cancelAll(): void {
    for (const call of this.requests) call.cancel();
  }

  /**
   * Lets go of those who wait. A call that was rejected must not run later, so it is cancelled. It
   * stays pending, for a save or a reconnect to tell whether a copy had got through.
   */
  stop(error: ConnectionError): void {
    for (const call of this.requests) {
      if (!call.restored || error.kind === "closed") call.cancel();
      call.wasStopped = true;
      call.done.reject(error);
    }
  }
}
