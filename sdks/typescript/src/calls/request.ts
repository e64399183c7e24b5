/** One call or publish, from when it is made until the program has had its outcome. */

import { DecodeError } from "../binary.js";
import type { Expiry, ServerClock } from "../clock.js";
import * as c from "../codec.js";
import { Deferred } from "../deferred.js";
import { CallDef } from "../definitions.js";
import type { Outcome } from "../errors.js";
import type { Prediction } from "../predicted.js";
import type * as wire from "../protocol.js";
import type { Answer, Questions } from "../subscriptions.js";
import { type Catalog, type ResultReaders, Target, UNREADABLE } from "./catalog.js";
import type { WantedBy } from "./kept.js";
import { presentCall, readersOf } from "./reading.js";
import type { Intent, SavedRequest } from "./saved.js";

/** A version of a call, and the arguments in its types. */
type Address = { readonly call: number; readonly arguments: Uint8Array };

/** No module has this call, so the world refuses it, and that refusal is the request's fence. */
export const NO_SUCH_CALL = 0xffff_ffff;
/**
 * A stream is kept for an hour after its last use. So if it has expired this soon after a save, no other
 * client with that save has run a call on it.
 */
const SAVE_AGE_MAX_MS = 30 * 60_000;
const TEMPORARY: readonly wire.Refusal["tag"][] = [
  "Overloaded",
  "OverBudget",
  "DiskFull",
  "MemoryFull",
  "PublishUnderWay",
];
/** Gives a publish its types. */
export const PUBLISH = new CallDef<undefined, string, string>("", [], "string", "string");

export interface Finished<V = unknown, E = unknown> {
  /** `0-0` for a call that was saved, or refused by the client itself, before it had an ID. */
  readonly request: wire.RequestId;
  /** The program's own number for the call, or 0. */
  readonly label: number;
  readonly outcome: Outcome<V, E>;
}

export interface PendingCall<V = unknown, E = unknown> {
  /** Known at once, or when the client is welcomed on a stream or its node's limit on calls is lifted. */
  readonly request: wire.RequestId | null;
  /** Rejects only if the client stops first. The call is then cancelled, but may have run. */
  readonly finished: Promise<Finished<V, E>>;
  /** Stops it from being sent, or sent again. It finishes as refused unless a copy got through. */
  cancel(): void;
}

export interface CallOptions {
  /** The program's own number for the call. It comes back with the outcome, even after a save. */
  readonly label?: number | undefined;
  /** The world refuses the call if it cannot run it within this time. See `isExpired`. */
  readonly expiresMs?: number | undefined;
  /** What the call is expected to do, for `client.predicted()` to show until its outcome comes. */
  readonly predict?: Prediction;
}

/** `null` for a publish that has been through a save, which does not hold the module. */
export type Work = { readonly arguments: Uint8Array } | wire.Publish | null;

export class Request implements PendingCall {
  sequence: number | null = null;
  /** That of `sequence`. */
  id: wire.RequestId | null = null;
  /** Release 0.1.0 saved none, which is 0 here. */
  mark = 0n;
  /** The only identity that it may run under, once that is known. */
  owner: string | null = null;
  mayHaveRun = false;
  /** How many frames had come when it, or one before it, first fitted no call of the schema. */
  framesBefore: number | null = null;
  /** When a save first had it under its number. Its version must stay that of the save. */
  savedOn: number | null = null;
  wasSaved = false;
  /** It comes from a save, so nobody holds its promise. */
  restored = false;
  /** Set if it comes from a save, which may be of another release than these. */
  private presentCalls: readonly CallDef[] | null = null;
  /** `null` if the world has no version that it fits. */
  target: Target | null = null;
  /** It holds even if `performance.now()` stops in a sleep. */
  expiresAtLatest: Expiry | null = null;
  /** By `performance.now()`. It is converted for each sending, by all that is known by then. */
  deadline: number | null = null;
  prediction: Prediction | undefined;
  /** A stop has rejected its promise, which therefore never gives its outcome. */
  wasStopped = false;
  /** The outcome under its number is another request's, or may be if it has no mark. */
  idTaken = false;
  /**
   * Its version did not serve it when it was first sent or saved, as when the client was shipped ahead
   * of its module. It then follows the world's versions, and is told which one answered.
   */
  floats = false;
  /** It was answered in a version whose types are not known. */
  private isUnreadable = false;
  /** An SDK of 0.3.0 has sent it to a version that answers in the call's own types. */
  private hasFlippedMark = false;
  /** The ID under which a twin may have run it, on a stream that is gone. */
  formerId: wire.RequestId | null = null;
  /** Set from when its stream is left to another client until a look-up has told what it did there. */
  lookup: { readonly request: wire.RequestId; readonly mark: bigint; isAsked: boolean } | null =
    null;
  /** Its own outcome on that stream. */
  found: wire.WireOutcome | null = null;
  intent: Intent = "Run";
  /** How many changes of queries were asked for before it. */
  changesBefore = 0;
  readonly done = new Deferred<Finished>();
  finished = this.done.promise;

  constructor(
    readonly definition: CallDef,
    readonly work: Work,
    readonly label: number,
  ) {}

  /** False if its number is that of a cancellation which only keeps its place among the calls. */
  get hasOwnId(): boolean {
    return this.intent === "Run" || this.intent === "Cancel";
  }

  get request(): wire.RequestId | null {
    return this.hasOwnId ? this.id : this.formerId;
  }

  /** Whether it may have run on a stream that is now gone. */
  get isInDoubt(): boolean {
    return (
      this.mayHaveRun || (this.savedOn !== null && Date.now() - this.savedOn > SAVE_AGE_MAX_MS)
    );
  }

  /** Its own outcome, in the types of the present bindings. */
  read(outcome: wire.WireOutcome, catalog: Catalog): Outcome {
    const { definition, target, presentCalls } = this;
    if (this.isUnreadable) return decodeOutcome(outcome, UNREADABLE);
    const isInOwnTypes = !target || this.hasFlippedMark;
    if (!presentCalls || definition === PUBLISH)
      return decodeOutcome(outcome, isInOwnTypes ? definition.codecs : target.readers);
    const [, value, error] = definition.signature;
    const version = isInOwnTypes ? { id: target?.version.id, value, error } : target.version;
    const written = { definition, version, hasFloated: this.floats };
    const reader = presentCall(catalog, written, presentCalls);
    return decodeOutcome(outcome, readersOf(catalog, written, reader, outcome));
  }

  /** Whether it may have an outcome in the version that it has asked for. */
  get isFixed(): boolean {
    return this.mayHaveRun || this.savedOn !== null;
  }

  expiry(clock: ServerClock): Expiry | null {
    const latest = this.expiresAtLatest;
    const converted = this.deadline === null ? null : clock.expiry(this.deadline);
    return !converted || (latest && latest.time < converted.time) ? latest : converted;
  }

  /** Whether it should wait for another `Pong`, since it might be refused far too early. */
  awaitsClock(clock: ServerClock): boolean {
    return this.deadline !== null && clock.isVague && this.deadline > performance.now();
  }

  get wantedBy(): WantedBy {
    if (this.idTaken) return "another client";
    return this.label !== 0 || this.wasSaved ? "program" : "nobody";
  }

  /** Whether the program has shown that it will ask for the outcome, however late. */
  get mustBeTaken(): boolean {
    return this.label !== 0;
  }

  cancel(): void {
    if (this.intent === "Run") this.intent = "Cancel";
  }

  /** Its stream is gone. It keeps its ID there, in saves too, unless that is another request's. */
  reportUnknown(): void {
    this.prediction = undefined;
    if (!this.hasOwnId) return;
    const isAnothers = this.idTaken && this.mark !== 0n;
    if (!isAnothers) this.formerId = this.id;
    this.intent = "ReportUnknown";
  }

  assign(stream: bigint, sequence: number, mark: bigint): void {
    this.sequence = sequence;
    this.mark = mark;
    this.id = `${stream}-${sequence}`;
  }

  /** For one that has a number. */
  welcomed(welcome: wire.Welcome, sequence: number, catalog: Catalog): void {
    // A client with the same save may have sent it.
    this.mayHaveRun ||= sequence < welcome.nextSequence;
    const kept = markOfOutcome(welcome, sequence);
    // Any twin's connection came after the stream's first.
    const isOwn = this.mark ? kept === this.mark : kept === 1n || welcome.mark <= 2n;
    this.idTaken = kept !== undefined && !isOwn && kept !== flipped(this.mark);
    if (!this.hasOwnId) return;
    this.hasFlippedMark = kept === flipped(this.mark);
    // A node of an earlier release names no version.
    if (kept !== undefined) this.answeredIn(null, catalog);
  }

  /** Until a node has named the `id`, it may be any from the call's own on. */
  answeredIn(id: number | null, catalog: Catalog): void {
    if (!this.floats) return;
    const { definition } = this;
    this.target = catalog.withId(definition, id) ?? this.target;
    const answering = id ?? catalog.current(definition)?.version.id;
    this.isUnreadable = !this.target || this.target.version.id !== answering;
  }

  lookUp(questions: Questions, catalog: () => Catalog): void {
    const { lookup } = this;
    if (!lookup || lookup.isAsked) return;
    lookup.isAsked = true;
    questions.push({ tag: "Lookup", value: lookup.request }).then(
      (answer) => {
        const later = ownOutcome(answer, flipped(lookup.mark));
        this.hasFlippedMark = later !== null;
        this.found = later ?? ownOutcome(answer, lookup.mark);
        if (answer.tag === "Found") this.answeredIn(answer.value.call, catalog());
        this.lookup = null;
      },
      () => {
        lookup.isAsked = false;
      },
    );
  }

  /** It is found for each attempt, since a publish may come between two. Only a call that is to run has one. */
  address(catalog: Catalog): Address | null {
    const { work, definition, intent } = this;
    if (!work || intent !== "Run" || "module" in work) return null;
    if (this.floats)
      this.target = catalog.currentIfFitting(definition, this.target, work.arguments);
    const target = catalog.answeringAlike(definition, this.target?.version, work.arguments);
    this.target = target ?? this.target;
    this.isUnreadable = false;
    const converted = target?.convert(work.arguments);
    const id = target && converted ? target.version.id : NO_SUCH_CALL;
    return { call: id, arguments: converted ?? work.arguments };
  }

  /** It is 0 unless the arguments may have been rounded or cut. */
  fingerprint(address: Address | null, catalog: Catalog): number {
    const { work, definition, target } = this;
    if (!work || "module" in work || !address || address.call === NO_SUCH_CALL) return 0;
    return target ? catalog.fingerprint(definition, target, work.arguments) : 0;
  }

  action(value: Address | null, expiry: Expiry | null): wire.Action {
    const { work, intent } = this;
    if (work && intent === "Run" && "module" in work) return { tag: "Publish", value: work };
    if (!value) return { tag: "Refuse", value: { tag: "Cancelled" } };
    return expiry
      ? { tag: "ExpiringCall", value: { ...value, expires: expiry.time } }
      : { tag: "Call", value };
  }

  /** A call that is fixed only learns how its version has grown. */
  adapt(catalog: Catalog): void {
    const { definition, work } = this;
    if (this.isFixed) {
      this.target = catalog.withId(definition, this.target?.version.id) ?? this.target;
      return;
    }
    this.target = catalog.current(definition);
    if (!catalog.schema || !work || "module" in work) return;
    const taker = catalog.answeringAlike(definition, this.target?.version, work.arguments);
    this.floats = this.target?.isNarrow || taker?.isNarrow || !taker?.convert(work.arguments);
  }

  save(clock: ServerClock): SavedRequest {
    const { sequence, label, work, definition, mark, intent: tag, formerId, target } = this;
    const { name, signature } = definition;
    const expiry = this.expiry(clock);
    const later = { version: target?.version ?? null, expires: expiry?.time ?? null };
    const sending = { countedMs: expiry?.countedMs ?? 0, floats: this.floats };
    const call = work && "arguments" in work ? { name, signature, ...work, later, sending } : null;
    const intent = formerId ? ({ tag: "ReportUnknownAs", value: formerId } as const) : { tag };
    return { sequence: sequence ?? 0, label, call, mark, intent };
  }

  static restore(
    { sequence, label, call, mark, intent }: SavedRequest,
    stream: bigint,
    presentCalls: readonly CallDef[],
  ): Request {
    let request = new Request(PUBLISH, null, label);
    if (call) {
      const [takes, value, error] = call.signature;
      const parameters = typeof takes === "object" && "struct" in takes ? takes.struct : [];
      const history = { orders: "unknown", savedId: call.later?.version?.id } as const;
      const definition = new CallDef(call.name, parameters, value, error, history);
      request = new Request(definition, { arguments: call.arguments }, label);
      const time = call.later?.expires ?? null;
      if (time !== null)
        request.expiresAtLatest = { time, countedMs: call.sending?.countedMs ?? 0 };
      request.floats = call.sending?.floats ?? false;
      if (call.later?.version) request.target = new Target(definition, call.later.version);
    }
    if (sequence) request.assign(stream, sequence, mark);
    request.mayHaveRun = sequence > 0;
    request.presentCalls = presentCalls;
    request.restored = request.wasSaved = true;
    if (intent.tag === "ReportUnknownAs") {
      request.intent = "ReportUnknown";
      request.formerId = intent.value;
    } else {
      request.intent = !sequence && intent.tag === "Run" ? "ReportUnknown" : intent.tag;
    }
    return request;
  }

  finish(outcome: Outcome, catalog: Catalog): Finished {
    const { label } = this;
    let finished: Finished = { request: this.request ?? "0-0", label, outcome };
    // A cancellation is of the ID, whoever sent it.
    const isCancelled = outcome.kind === "refused" && outcome.refusal.tag === "Cancelled";
    if (this.intent === "ReportUnknown") {
      // If this stream is gone too, the world may have been rolled back since the look-up.
      const found = outcome.kind === "unknown" ? null : this.found;
      finished = {
        request: this.formerId ?? "0-0",
        label,
        outcome: found ? this.read(found, catalog) : { kind: "unknown" },
      };
    } else if (this.intent === "ReportOverloaded") {
      const refusal = { tag: "Overloaded" } as const;
      finished = { request: "0-0", label, outcome: { kind: "refused", refusal, temporary: true } };
    } else if (this.idTaken && !isCancelled) {
      finished = { ...finished, outcome: { kind: this.mark ? "id_taken" : "unknown" } };
    }
    this.done.resolve(finished);
    return finished;
  }
}

/** SDKs of 0.3.0 send a call under this mark if it goes to a later version than its saves name. */
function flipped(mark: bigint): bigint {
  return mark ^ (1n << 30n);
}

/** Release 0.1.0 saved no mark, and any twin's connection came after the stream's first. */
function ownOutcome(answer: Answer, mark: bigint): wire.WireOutcome | null {
  if (answer.tag !== "Found" || answer.value.found.tag !== "Outcome") return null;
  return answer.value.mark === (mark || 1n) ? answer.value.found.value : null;
}

/** `undefined` unless the outcome is about to be sent again. */
function markOfOutcome(welcome: wire.Welcome, sequence: number): bigint | undefined {
  let position = sequence - welcome.acknowledged - 1;
  for (const { first, last } of welcome.gaps) {
    if (last < sequence) position -= last - first + 1;
    else if (first <= sequence) return undefined;
  }
  return welcome.marks[position];
}

export function decodeOutcome<V, E>(
  outcome: wire.WireOutcome,
  codecs: ResultReaders<V, E>,
): Outcome<V, E> {
  if (outcome.tag === "Failed") return { kind: "failed", message: outcome.value };
  if (outcome.tag === "Refused") {
    const refusal = outcome.value;
    const temporary =
      refusal.tag === "Other" ? refusal.value.isTemporary : TEMPORARY.includes(refusal.tag);
    return { kind: "refused", refusal, temporary };
  }
  try {
    if (outcome.tag === "Rejected") {
      return { kind: "rejected", error: c.decode(codecs.error, outcome.value) };
    }
    const { offset, value } = outcome.value;
    return { kind: "committed", offset, value: c.decode(codecs.value, value) };
  } catch (error) {
    if (!(error instanceof DecodeError)) throw error;
    const offset = outcome.tag === "Committed" ? outcome.value.offset : null;
    return { kind: "undecodable", offset, message: error.message };
  }
}
