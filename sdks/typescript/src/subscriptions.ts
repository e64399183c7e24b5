/**
 * The client's subscriptions, and its other questions. Whatever a connection leaves unanswered is
 * asked again on the next one.
 */

import { encode } from "./codec.js";
import { Deferred } from "./deferred.js";
import { broken } from "./errors.js";
import * as wire from "./protocol.js";

/** All queries must fit in one Hello, beside a token. */
const QUERY_BYTES_MAX = wire.MESSAGE_BYTES_MAX - (32 << 10);
/** A node lets 1,024 changes and questions wait for their answers. Each kind gets half. */
const UNANSWERED_MAX = 512;

type QuerySet = Map<number, wire.WireQuery>;

export function checkSize(what: string, bytes: number, limit = QUERY_BYTES_MAX): void {
  if (bytes > limit) {
    throw new RangeError(`${what} would take ${bytes} bytes, over the limit of ${limit}`);
  }
}

export class Subscriptions {
  private nextId = 0;
  /** Those whose rows are in the cache. */
  private readonly standing: QuerySet = new Map();
  private readonly changes: { change: wire.WireChange; done: Deferred<number> }[] = [];
  /** How many of `changes` this connection has been told of. */
  private sent = 0;
  /** How many of them went in its Hello, to be answered by its first snapshot. */
  private inHello = 0;
  /**
   * A bad query in a Hello closes the connection, so the next Hello leaves changes out and they
   * get an ordinary refusal.
   */
  private helloRefused = false;

  newId(): number {
    return this.nextId++;
  }

  push(change: wire.WireChange): Promise<number> {
    checkSize("the change", encode(wire.queryChange, change).length);
    const after = apply(this.after(this.changes.length), change);
    checkSize("the queries", encode(wire.queries, [...after]).length);
    for (const [id] of change.set) this.nextId = Math.max(this.nextId, id + 1);
    const done = new Deferred<number>();
    this.changes.push({ change, done });
    return done.promise;
  }

  /** The queries as they will be once this many changes have taken effect. */
  private after(count: number): QuerySet {
    const changes = this.changes.slice(0, count);
    return changes.reduce((queries, { change }) => apply(queries, change), new Map(this.standing));
  }

  /** A client that needs a snapshot anyway asks for all its queries in one. */
  forHello(resuming: boolean): [number, wire.WireQuery][] {
    this.sent = this.inHello = resuming || this.helloRefused ? 0 : this.changes.length;
    return [...this.after(this.inHello)];
  }

  next(): wire.ClientMessage | undefined {
    const waiting = this.sent < UNANSWERED_MAX ? this.changes[this.sent] : undefined;
    if (!waiting) return undefined;
    this.sent++;
    return { tag: "Change", value: waiting.change };
  }

  snapshotApplied(offset: number): void {
    const count = this.inHello;
    this.helloRefused = false;
    this.inHello = 0;
    for (let left = count; left > 0; left--) this.answer(offset);
  }

  expectAnswer(): void {
    if (this.sent <= this.inHello) throw broken("an answer to no change of queries");
  }

  /** Settles the oldest change, with its offset or its refusal. */
  answer(result: number | Error): void {
    this.expectAnswer();
    this.sent--;
    const oldest = this.changes.shift();
    if (typeof result !== "number") oldest?.done.reject(result);
    else if (oldest) {
      apply(this.standing, oldest.change);
      oldest.done.resolve(result);
    }
  }

  /** After a bad query has closed the connection: whether a plainer Hello may be the cure. */
  blameHello(): boolean {
    this.helloRefused ||= this.inHello > 0;
    return this.inHello > 0;
  }

  dropStanding(id: number | null): boolean {
    return id !== null && this.standing.delete(id);
  }

  stop(error: Error): void {
    for (const { done } of this.changes.splice(0)) done.reject(error);
  }
}

function apply(queries: QuerySet, change: wire.WireChange): QuerySet {
  for (const id of change.drop) queries.delete(id);
  for (const [id, query] of change.set) queries.set(id, query);
  return queries;
}

type Question = Extract<wire.ClientMessage, { tag: "Query" | "ExtendedLookup" }>;
export type Answer = Extract<wire.ServerMessage, { tag: "Rows" | "Found" | "ExtendedFound" }>;

/** One-off queries and look-ups that have no answer yet. A node answers them in order. */
export class Questions {
  private readonly open: { question: Question; done: Deferred<Answer> }[] = [];
  private sent = 0;

  push(question: Question): Promise<Answer> {
    checkSize("the query", encode(wire.clientMessage, question).length);
    const done = new Deferred<Answer>();
    this.open.push({ question, done });
    return done.promise;
  }

  askAgain(): void {
    this.sent = 0;
  }

  next(): wire.ClientMessage | undefined {
    const waiting = this.sent < UNANSWERED_MAX ? this.open[this.sent] : undefined;
    if (waiting) this.sent++;
    return waiting?.question;
  }

  answer(answer: Answer): void {
    const question = this.sent > 0 ? this.open[0]?.question : undefined;
    const fits =
      answer.tag === "Rows"
        ? question?.tag === "Query" && question.value.ticket === answer.value.ticket
        : question?.tag === "ExtendedLookup" && answer.tag === "ExtendedFound";
    if (!fits) throw broken("an answer to no question");
    this.sent--;
    this.open.shift()?.done.resolve(answer);
  }

  stop(error: Error): void {
    for (const { done } of this.open.splice(0)) done.reject(error);
  }
}
