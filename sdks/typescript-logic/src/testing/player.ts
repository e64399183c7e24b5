// One session of a test's world, with the cache that a real client would have.

import type { ArgumentsOf, Call } from "../calls.js";
import type { Untyped } from "../native.js";
import { show } from "../rejections.js";
import type { Declared } from "../tables.js";
import type { Identity } from "../types.js";
import { hex } from "./program.js";

export interface LogLine {
  readonly level: "debug" | "info" | "warn" | "error";
  /** The name of the call or hook. */
  readonly source: string;
  readonly text: string;
  /** For a failure, the game's own lines, in words that follow the text. */
  readonly backtrace: string;
}

/** Unless it is committed, nothing has changed. */
export type Outcome<Value, Error> =
  | { kind: "committed"; value: Value }
  | { kind: "rejected"; error: Error }
  /** It threw or passed a limit. The text is what its caller is told, and the cause what the log has. */
  | { kind: "failed"; text: string; cause: LogLine | null }
  /** It never ran. */
  | { kind: "refused"; text: string };

export class CallError extends Error {
  override readonly name = "CallError";
  readonly outcome: Exclude<Outcome<unknown, unknown>, { kind: "committed" }>;

  constructor(call: string, outcome: CallError["outcome"]) {
    const cause = outcome.kind === "failed" && outcome.cause;
    const text = outcome.kind === "rejected" ? show(outcome.error) : outcome.text;
    super(`\`${call}\` ${outcome.kind}: ${cause ? cause.text + cause.backtrace : text}`);
    this.outcome = outcome;
  }
}

/** The value of each `:name`. Write an identity as `{ identity }` and a time as `{ timestamp }`. */
export type Parameters = Readonly<Record<string, unknown>>;

function parameter(value: unknown): unknown {
  // A query does not tell -0 from 0.
  if (value === 0) return 0;
  if (typeof value === "bigint") return { [value < 0n ? "i64" : "u64"]: String(value) };
  if (value instanceof Uint8Array) return { bytes: hex(value) };
  if (Array.isArray(value)) return value.map(parameter);
  const { timestamp, duration } = Object(value);
  if (typeof (timestamp ?? duration) !== "bigint") return value;
  return timestamp === undefined ? { duration: `${duration}` } : { timestamp: `${timestamp}` };
}

function query(text: string, parameters: Parameters) {
  return [text, Object.entries(parameters).map(([name, value]) => [name, parameter(value)])];
}

export class TestPlayer {
  readonly identity: Identity;
  readonly #ask: (request: unknown) => Promise<Untyped>;

  /** A `TestWorld` makes these. */
  constructor(identity: Identity, ask: (request: unknown) => Promise<Untyped>) {
    this.identity = identity;
    this.#ask = ask;
  }

  /** Gives the call's value, or throws a `CallError`. */
  async call<A, V>(call: Call<A, V>, ...values: NoInfer<ArgumentsOf<A>>): Promise<V> {
    const outcome = await this.attempt(call, ...values);
    if (outcome.kind === "committed") return outcome.value;
    throw new CallError(call.name, outcome);
  }

  /** Gives the call's outcome, whatever that is. */
  attempt<A, V, E>(
    call: Call<A, V, E>,
    ...values: NoInfer<ArgumentsOf<A>>
  ): Promise<Outcome<V, E>> {
    return this.#ask({ call: [call.name, values[0] ?? {}] });
  }

  /** Adds a query's rows to the cache, and keeps them up to date. Gives the query's number. */
  subscribe(text: string, parameters: Parameters = {}): Promise<number> {
    return this.#ask({ subscribe: query(text, parameters) });
  }

  /** The same for a query whose rows are kept in order, apart from the cache's tables. */
  subscribeToList(text: string, parameters: Parameters = {}): Promise<number> {
    return this.#ask({ subscribeToList: query(text, parameters) });
  }

  unsubscribe(query: number): Promise<void> {
    return this.#ask({ unsubscribe: query });
  }

  /** Runs a query once, as this player. The rows are in the query's order. */
  query<Row = Record<string, unknown>>(text: string, parameters: Parameters = {}): Promise<Row[]> {
    return this.#ask({ query: query(text, parameters) });
  }

  /** The rows of a list, in its order. */
  list<Row = Record<string, unknown>>(query: number): Promise<Row[]> {
    return this.#ask({ list: query });
  }

  /** The cache's rows of a table, in the order of their keys. */
  rows<Row>(table: Declared<Row>): Promise<Row[]> {
    return this.#ask({ rows: table.name });
  }

  /** The events of one kind that have arrived since the last time, in order. */
  takeEvents<Row>(event: Declared<Row>): Promise<Row[]> {
    return this.#ask({ takeEvents: event.name });
  }

  /** The reason with which the game has ended this session, if it has. */
  denial(): Promise<string | null> {
    return this.#ask("denial");
  }

  /** Ends the session at once, as logging out does. */
  disconnect(): Promise<void> {
    return this.#ask("disconnect");
  }

  /** Loses the connection without a word. The session lasts through its grace period. */
  dropConnection(): Promise<void> {
    return this.#ask("dropConnection");
  }

  /** Comes back with the same queries. */
  reconnect(): Promise<void> {
    return this.#ask("reconnect");
  }
}
