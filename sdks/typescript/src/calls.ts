/**
 * The client's stream of requests.
 *
 * A request keeps its sequence number from the moment that it may have been sent, and is sent again
 * under that number until its outcome arrives, so it runs at most once. Numbers are given out only
 * after a node has said where the stream stands: a save may be older than the stream.
 */

import { DecodeError, fromHex, toHex } from "./binary.js";
import * as c from "./codec.js";
import { Deferred } from "./deferred.js";
import { CallDef } from "./definitions.js";
import { broken, type Outcome } from "./errors.js";
import type * as wire from "./protocol.js";
import { REQUESTS_IN_FLIGHT_MAX } from "./protocol.js";
import { typeCodec, typesAgree } from "./types.js";

/** No module has this call, so the world refuses it, and that refusal is the request's fence. */
const NO_SUCH_CALL = 0xffff_ffff;
const TEMPORARY: readonly wire.Refusal["tag"][] = ["Overloaded", "OverBudget", "DiskFull"];
/** Gives a publish its types. */
export const PUBLISH = new CallDef<undefined, string, string>("", [], "string", "string");

export interface Finished<V = unknown, E = unknown> {
  readonly request: wire.RequestId;
  /** The program's own number for the call, or 0. */
  readonly label: number;
  readonly outcome: Outcome<V, E>;
}

export interface PendingCall<V = unknown, E = unknown> {
  /** Known at once, or from the first welcome on. */
  readonly request: wire.RequestId | null;
  /** Rejects only if the client stops first, and the call may then have run. */
  readonly finished: Promise<Finished<V, E>>;
  /** Stops it from being sent, or sent again. It finishes as refused unless a copy got through. */
  cancel(): void;
}

export type Work = { readonly arguments: Uint8Array } | wire.Publish | "cancelled";

class Pending implements PendingCall {
  sequence: number | null = null;
  request: wire.RequestId | null = null;
  mayHaveRun = false;
  readonly done = new Deferred<Finished>();
  readonly finished = this.done.promise;

  constructor(
    readonly definition: CallDef,
    public work: Work,
    readonly label: number,
  ) {}

  cancel(): void {
    this.work = "cancelled";
  }

  assign(stream: bigint, sequence: number): void {
    this.sequence = sequence;
    this.request = `${stream}-${sequence}`;
  }

  finish(outcome: Outcome): Finished {
    const finished = { request: this.request ?? "", label: this.label, outcome };
    this.done.resolve(finished);
    return finished;
  }
}

/** The same bytes as the Rust client's. */
const savedCodec = c.struct({
  world: c.opaqueId,
  stream: c.u64,
  settled: c.counter,
  requests: c.list(
    c.struct({
      sequence: c.counter,
      label: c.counter,
      call: c.option(
        c.struct({
          name: c.string,
          signature: c.tuple(typeCodec, typeCodec, typeCodec),
          arguments: c.bytes,
        }),
      ),
    }),
  ),
});

export class Calls {
  /** What the world may forget. It follows `settled`, unless the program moves it by hand. */
  acknowledged = 0;
  /** The outcome that this connection brings next. */
  expected = 1;
  stream: { readonly world: string; readonly stream: bigint } | null = null;
  private pending: Pending[] = [];
  /** Known once a node has welcomed this process on the stream. */
  private nextSequence: number | null = null;
  /** How many of `pending` need no sending on this connection. */
  private sent = 0;
  /** Every outcome up to here has been reported. */
  private settled = 0;
  private schema: wire.Schema | null = null;
  private ids = new WeakMap<CallDef, number>();

  constructor(
    saved: string | undefined,
    private readonly manualAcknowledge: boolean,
  ) {
    if (saved !== undefined) this.restore(saved);
  }

  get length(): number {
    return this.pending.length;
  }

  useSchema(schema: wire.Schema): void {
    this.schema = schema;
    this.ids = new WeakMap();
  }

  acknowledge(): void {
    this.acknowledged = this.settled;
  }

  push(definition: CallDef, work: Work, label: number): PendingCall {
    const call = new Pending(definition, work, label);
    if (this.stream && this.nextSequence) call.assign(this.stream.stream, this.nextSequence++);
    this.pending.push(call);
    return call;
  }

  save(): string | null {
    if (!this.stream || !this.nextSequence) return null;
    const requests = this.pending.map(({ sequence, label, work, definition }) => {
      const { name, signature } = definition;
      const isCall = work !== "cancelled" && "arguments" in work;
      return { sequence: sequence ?? 0, label, call: isCall ? { name, signature, ...work } : null };
    });
    return toHex(c.encode(savedCodec, { ...this.stream, settled: this.settled, requests }));
  }

  private restore(text: string): void {
    const { world, stream, settled, requests } = c.decode(savedCodec, fromHex(text));
    this.stream = { world, stream };
    this.settled = this.acknowledged = settled;
    this.pending = requests.map(({ sequence, label, call }) => {
      let pending = new Pending(PUBLISH, "cancelled", label);
      if (call) {
        const [takes, value, error] = call.signature;
        const parameters = typeof takes === "object" && "struct" in takes ? takes.struct : [];
        const definition = new CallDef(call.name, parameters, value, error);
        pending = new Pending(definition, { arguments: call.arguments }, label);
      }
      pending.assign(stream, sequence);
      pending.mayHaveRun = true;
      return pending;
    });
  }

  resume(offset: number | null): wire.Resume | null {
    return this.stream && { ...this.stream, acknowledged: this.acknowledged, offset };
  }

  /** Returns the requests whose outcomes were acknowledged after the save that they came from. */
  welcomed({ world, stream, nextSequence, acknowledged }: wire.Welcome): Finished[] {
    this.stream ??= { world, stream };
    const settled = Math.max(this.settled, acknowledged);
    if (this.stream.world !== world || this.stream.stream !== stream || nextSequence <= settled) {
      throw broken("the Welcome is for another stream, or has forgotten outcomes");
    }
    this.settled = settled;
    this.acknowledged = Math.max(this.acknowledged, acknowledged);
    this.expected = acknowledged + 1;
    const lost = this.loseWhile((call) => call.sequence !== null && call.sequence <= settled);

    const highest = this.pending.findLast((call) => call.sequence)?.sequence ?? 0;
    let next = Math.max(nextSequence, highest + 1);
    for (const call of this.pending) if (!call.sequence) call.assign(stream, next++);
    this.nextSequence = next;
    this.sent = this.pending.filter((call) => (call.sequence ?? 0) < nextSequence).length;
    return lost;
  }

  /** The next request that the window has room for. */
  next(): wire.ClientMessage | undefined {
    const { acknowledged } = this;
    const call = this.pending[this.sent];
    if (!call?.sequence || call.sequence > acknowledged + REQUESTS_IN_FLIGHT_MAX) return undefined;
    this.sent++;
    call.mayHaveRun = true;
    const action = this.action(call);
    return { tag: "Request", value: { sequence: call.sequence, acknowledged, action } };
  }

  private action({ work, definition }: Pending): wire.Action {
    if (work === "cancelled") return { tag: "Refuse", value: { tag: "Cancelled" } };
    if ("module" in work) return { tag: "Publish", value: work };
    return { tag: "Call", value: { call: this.resolve(definition), arguments: work.arguments } };
  }

  /** Done for each attempt, since a publish may come between two. */
  resolve(definition: CallDef): number {
    let id = this.ids.get(definition);
    if (id === undefined) {
      const [takes, value, error] = definition.signature;
      const call = this.schema?.calls.find((call) => call.name === definition.name);
      const fits =
        call &&
        typesAgree({ struct: call.parameters }, takes) &&
        typesAgree(call.value, value) &&
        typesAgree(call.error, error);
      id = fits ? call.id : NO_SUCH_CALL;
      this.ids.set(definition, id);
    }
    return id;
  }

  /** Returns `null` for a repeat, and for a request that an earlier process made after its save. */
  settle(sequence: number, outcome: wire.WireOutcome): Finished | null {
    const firstUnsent = this.pending[this.sent]?.sequence ?? this.nextSequence ?? 0;
    if (sequence !== this.expected || sequence >= firstUnsent) {
      throw broken(`outcome ${sequence} is out of turn`);
    }
    this.expected++;
    this.settled = Math.max(this.settled, sequence);
    if (!this.manualAcknowledge) this.acknowledge();
    const call = this.pending[0];
    if (call?.sequence !== sequence) return null;
    this.pending.shift();
    this.sent--;
    return call.finish(decodeOutcome(outcome, call.definition.codecs));
  }

  /** Gives the stream up. Returns the requests that may have run; the rest wait for a new one. */
  loseStream(): Finished[] {
    const lost = this.loseWhile((call) => call.mayHaveRun);
    for (const call of this.pending) call.sequence = call.request = null;
    this.stream = this.nextSequence = null;
    this.sent = this.settled = this.acknowledged = 0;
    return lost;
  }

  private loseWhile(isLost: (call: Pending) => boolean): Finished[] {
    const kept = this.pending.findIndex((call) => !isLost(call));
    const lost = this.pending.splice(0, kept < 0 ? this.pending.length : kept);
    return lost.map((call) => call.finish({ kind: "unknown" }));
  }

  /** Lets go of those who wait. The calls stay pending, to be saved or to carry on. */
  stop(error: Error): void {
    for (const call of this.pending) call.done.reject(error);
  }
}

/** In place of types that a result was not written in, which might read it as another value. */
export const OTHER_TYPES: c.Codec<never> = {
  ...(c.unit as c.Codec<never>),
  read() {
    throw new DecodeError("it is the result of another call, or the call's types have changed");
  },
};

export function decodeOutcome<V, E>(
  outcome: wire.WireOutcome,
  codecs: { value: c.Codec<V>; error: c.Codec<E> },
): Outcome<V, E> {
  if (outcome.tag === "Failed") return { kind: "failed", message: outcome.value };
  if (outcome.tag === "Refused") {
    const refusal = outcome.value;
    return { kind: "refused", refusal, temporary: TEMPORARY.includes(refusal.tag) };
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
