/**
 * The client's subscriptions, and its other questions. Whatever a connection leaves unanswered is
 * asked again on the next one.
 */

import { encode } from "./codec.js";
import { Deferred } from "./deferred.js";
import { broken, QueryError } from "./errors.js";
import * as wire from "./protocol.js";

/** All queries must fit in one Hello, beside a token. */
const QUERY_BYTES_MAX = wire.MESSAGE_BYTES_MAX - (32 << 10);
/** A node lets 1,024 changes and questions, or 1 MiB, wait for answers. Each kind gets half. */
const UNANSWERED_MAX = 512;
const UNANSWERED_BYTES_MAX = 512 << 10;

type QuerySet = Map<number, wire.WireQuery>;

export function checkSize(what: string, bytes: number, limit = QUERY_BYTES_MAX): void {
  if (bytes > limit) {
    throw new RangeError(`${what} would take ${bytes} bytes, over the limit of ${limit}`);
  }
}

/** The message after those that were sent, if the node has room for it. */
function nextToSend<T extends { readonly bytes: number }>(all: readonly T[], sent: number) {
  if (sent >= all.length || sent >= UNANSWERED_MAX) return undefined;
  let bytes = 0;
  for (let at = 0; at <= sent; at++) bytes += (all[at] as T).bytes;
  return bytes <= UNANSWERED_BYTES_MAX ? all[sent] : undefined;
}

interface Pending {
  readonly change: wire.WireChange;
  /** Of its message. */
  readonly bytes: number;
  /** Those of the changes that it took the place of, then its own. They settle in this order. */
  waiting: Deferred<number>[];
  /** The place of the first of those among all changes, from 1. */
  number: number;
  /** It asks for events, and a later call may have run on a connection that lost its answer. */
  mayBeOvertaken?: boolean;
  /** What it asked for on such a connection. Only the next schema may show that those are events. */
  overtaken?: Set<wire.WireChange>;
  /** It went in a Hello that got no snapshot. The connect hook may have run for that one. */
  wasInLostHello?: boolean;
}

/** What a block did besides changing rows. */
export interface BlockNews {
  readonly leftOut: readonly QueryError[];
  readonly restored: number | null;
}

const NO_NEWS: BlockNews = { leftOut: [], restored: null };

export class Subscriptions {
  /** Those of the standing queries whose rows the cache lacks, and why. */
  readonly suspended = new Map<number, QueryError>();
  /** How many changes the program has asked for. */
  asked = 0;
  private nextId = 0;
  /** Those that a node has accepted. */
  private readonly standing: QuerySet = new Map();
  private readonly changes: Pending[] = [];
  /** How many of `changes` this connection has been told of. */
  private sent = 0;
  /** How many of them went in its Hello, to be answered by its first snapshot. */
  private inHello = 0;
  /**
   * A bad query in a Hello closes the connection, so the next Hello leaves changes out and they
   * get an ordinary refusal.
   */
  private helloRefused = false;
  /** What the node has said of the next block. It takes effect with that block. */
  private announced = NO_NEWS;

  newId(): number {
    return this.nextId++;
  }

  /** A change that has to wait for a connection takes the place of one that it makes pointless. */
  push({ drop, set }: wire.WireChange, mustWait: boolean): Promise<number> {
    const change = { drop, set: this.numberLists(set) };
    const bytes = encode(wire.clientMessage, { tag: "Change", value: change }).length;
    checkSize("the change", bytes);
    if (change.set.length > 0) {
      checkSize("the queries", sizeOf(apply(this.after(this.changes.length), change)));
    }
    for (const [id] of change.set) this.nextId = Math.max(this.nextId, id + 1);
    const done = new Deferred<number>();
    const pending = { change, bytes, waiting: [done], number: ++this.asked };
    if (mustWait) this.collapseInto(pending);
    this.changes.push(pending);
    return done.promise;
  }

  /**
   * A list keeps its number, so that a replacement brings only the rows that differ. No other gets it
   * until its drop has been answered.
   */
  private numberLists(set: wire.WireChange["set"]): wire.WireChange["set"] {
    if (set.every(([, { list }]) => list === null)) return set;
    const all = [...this.standing, ...this.changes.flatMap(({ change }) => change.set)];
    const numbers = new Map(
      all.flatMap(([id, { list }]) => (list === null ? [] : [[id, list] as const])),
    );
    const taken = new Set(numbers.values());
    let free = 0;
    return set.map(([id, query]) => {
      if (query.list === null) return [id, query];
      while (taken.has(free)) free++;
      return [id, { ...query, list: numbers.get(id) ?? free++ }];
    });
  }

  /**
   * Removes the unsent change that sets the same queries as `next`, unless a change in between
   * drops any query, names one of these, or may count on its new columns.
   */
  private collapseInto(next: Pending): void {
    const own = new Set(namedBy(next.change));
    for (let at = this.changes.length - 1; at >= this.sent; at--) {
      const earlier = this.changes[at] as Pending;
      const { change, waiting, number, mayBeOvertaken, wasInLostHello } = earlier;
      if (change.drop.length > 0 || next.change.drop.length > 0) return;
      const ids = new Set(namedBy(change));
      const shared = [...ids].filter((id) => own.has(id)).length;
      if (shared === 0) continue;
      const isLast = at === this.changes.length - 1;
      if (shared === ids.size && shared === own.size && (isLast || this.keepsColumns(at))) {
        this.changes.splice(at, 1);
        for (const done of next.waiting) waiting.push(done);
        next.waiting = waiting;
        next.number = number;
        if (mayBeOvertaken) next.mayBeOvertaken = true;
        if (earlier.overtaken)
          next.overtaken = new Set([...earlier.overtaken, ...(next.overtaken ?? [])]);
        if (wasInLostHello) next.wasInLostHello = true;
      }
      return;
    }
  }

  /** Whether each query that this change replaces is the same from `SELECT` to `WHERE`. */
  private keepsColumns(at: number): boolean {
    const start = ({ text, list }: wire.WireQuery) =>
      `${list} ${/select\s.*?(?=\swhere\s|$)/is.exec(text.trim().replace(/\s+/g, " "))}`;
    const before = this.after(at);
    const { set } = (this.changes[at] as Pending).change;
    return set.every(([id, query]) => start(before.get(id) ?? query) === start(query));
  }

  /** The queries as they will be once this many changes have taken effect. */
  private after(count: number): QuerySet {
    const changes = this.changes.slice(0, count);
    return changes.reduce((queries, { change }) => apply(queries, change), new Map(this.standing));
  }

  /** The connection has ended, and all that it was told or had announced with it. */
  disconnected(): void {
    const lost = this.changes.slice(0, Math.min(this.inHello, this.sent));
    for (const pending of lost) pending.wasInLostHello = true;
    this.sent = 0;
    this.announced = NO_NEWS;
    for (const pending of this.changes.splice(0)) {
      this.collapseInto(pending);
      this.changes.push(pending);
    }
  }

  /** A client that needs a snapshot anyway asks for all its queries in one. */
  forHello(resuming: boolean) {
    // Changes may have counted on a drop that was refused. A node refuses those that do not fit.
    const asTheyStand =
      resuming || this.helloRefused || sizeOf(this.after(this.changes.length)) > QUERY_BYTES_MAX;
    this.sent = this.inHello = asTheyStand ? 0 : this.changes.length;
    const included = this.changes.slice(0, this.inHello);
    const changed = new Set(included.flatMap(({ change }) => namedBy(change)));
    return {
      queries: [...this.after(this.inHello)],
      suspended: [...this.suspended.keys()].filter((id) => !changed.has(id)),
      hasNewQueries: this.inHello > 0,
    };
  }

  /**
   * Whether an unsent change among the first `count` may ask for events, which a call that was made
   * after them would miss. A query on rows loses nothing by being late.
   */
  holdsUp(count: number, schema: wire.Schema | null): boolean {
    if (this.sent === this.changes.length) return false;
    const namesEvents = eventTest(schema);
    return this.changes.some((it, at) => at >= this.sent && it.number <= count && namesEvents(it));
  }

  /** Whether a change that may ask for events is on its way. */
  awaitsEvents(schema: wire.Schema | null): boolean {
    return this.changes.slice(0, this.sent).some(eventTest(schema));
  }

  /**
   * Comes before `disconnected`. A pending call may have run behind the first `count` changes, and
   * those will take effect only on the next connection.
   */
  noteCallsInDoubt(count: number, schema: wire.Schema | null): void {
    for (const pending of this.changes.slice(this.inHello, this.sent)) {
      if (pending.number > count) continue;
      pending.mayBeOvertaken ||= eventTest(schema)(pending);
      pending.overtaken = new Set(pending.overtaken).add(pending.change);
    }
  }

  /** Whether the block that has come answers a change that a call or a login may have overtaken. */
  blockMayBeOvertaken(reset: boolean, schema: wire.Schema | null): boolean {
    const answered = reset ? this.inHello : Number(this.announced.restored === null);
    return this.changes
      .slice(0, answered)
      .some(
        (it) =>
          it.mayBeOvertaken ||
          [...(it.overtaken ?? [])].some((change) => eventTest(schema)({ change })) ||
          (it.wasInLostHello && eventTest(schema)(it)),
      );
  }

  next(): wire.ClientMessage | undefined {
    const waiting = nextToSend(this.changes, this.sent);
    if (!waiting) return undefined;
    this.sent++;
    return { tag: "Change", value: waiting.change };
  }

  expectSnapshotWithout(leftOut: readonly wire.WireQueryError[]): void {
    if (leftOut.some(({ query }) => query === null || !this.standing.has(query))) {
      throw broken("an unknown query is suspended");
    }
    this.announced = { leftOut: leftOut.map((error) => new QueryError(error)), restored: null };
  }

  expectRowsOf(id: number): void {
    if (!this.suspended.has(id)) throw broken("a query is restored that was not suspended");
    this.announced = { leftOut: [], restored: id };
  }

  /** Checks that a block that is no snapshot has a cause. */
  expectBlock(): void {
    if (this.announced.restored === null) this.expectAnswer();
  }

  blockApplied({ offset, reset }: wire.Block): BlockNews {
    const news = this.announced;
    this.announced = NO_NEWS;
    if (reset) {
      const count = this.inHello;
      this.helloRefused = false;
      this.inHello = 0;
      for (let left = count; left > 0; left--) this.answer(offset);
      for (const error of news.leftOut) this.suspended.set(error.query as number, error);
    } else if (news.restored === null) this.answer(offset);
    else this.suspended.delete(news.restored);
    return news;
  }

  private expectAnswer(): void {
    if (this.sent <= this.inHello) throw broken("an answer to no change of queries");
  }

  /** Settles the oldest change, with its offset or its refusal. */
  answer(result: number | Error): void {
    this.expectAnswer();
    this.sent--;
    const oldest = this.changes.shift();
    if (!oldest) return;
    if (typeof result !== "number") for (const done of oldest.waiting) done.reject(result);
    else {
      for (const id of namedBy(oldest.change)) this.suspended.delete(id);
      apply(this.standing, oldest.change);
      for (const done of oldest.waiting) done.resolve(result);
    }
  }

  /** After a bad query has closed the connection: whether a plainer Hello may be the cure. */
  blameHello(): boolean {
    this.helloRefused ||= this.inHello > 0;
    return this.inHello > 0;
  }

  stop(error: Error): void {
    for (const done of this.changes.splice(0).flatMap(({ waiting }) => waiting)) done.reject(error);
  }
}

/** Tells whether a change names an event table. */
function eventTest(schema: wire.Schema | null): (pending: Pick<Pending, "change">) => boolean {
  const names = schema?.tables.filter(({ kind }) => kind.tag === "Events").map(({ name }) => name);
  if (!names?.length) return () => false;
  // A name has only letters, digits and underscores.
  const anyName = new RegExp(`\\b(${names.join("|")})\\b`, "i");
  return ({ change }) => change.set.some(([, { text }]) => anyName.test(text));
}

function namedBy(change: wire.WireChange): number[] {
  return [...change.drop, ...change.set.map(([id]) => id)];
}

function sizeOf(queries: QuerySet): number {
  return encode(wire.queries, [...queries]).length;
}

function apply(queries: QuerySet, change: wire.WireChange): QuerySet {
  for (const id of change.drop) queries.delete(id);
  for (const [id, query] of change.set) queries.set(id, query);
  return queries;
}

type Question = Extract<wire.ClientMessage, { tag: "Query" | "Lookup" }>;
export type Answer = Extract<wire.ServerMessage, { tag: "Rows" | "Found" }>;

/** One-off queries and look-ups that have no answer yet. A node answers them in order. */
export class Questions {
  private readonly open: { question: Question; bytes: number; done: Deferred<Answer> }[] = [];
  private sent = 0;

  push(question: Question): Promise<Answer> {
    const bytes = encode(wire.clientMessage, question).length;
    checkSize("the query", bytes);
    const done = new Deferred<Answer>();
    this.open.push({ question, bytes, done });
    return done.promise;
  }

  askAgain(): void {
    this.sent = 0;
  }

  next(): wire.ClientMessage | undefined {
    const waiting = nextToSend(this.open, this.sent);
    if (waiting) this.sent++;
    return waiting?.question;
  }

  answer(answer: Answer): void {
    const question = this.sent > 0 ? this.open[0]?.question : undefined;
    const fits =
      answer.tag === "Rows"
        ? question?.tag === "Query" && question.value.ticket === answer.value.ticket
        : question?.tag === "Lookup" && answer.tag === "Found";
    if (!fits) throw broken("an answer to no question");
    this.sent--;
    this.open.shift()?.done.resolve(answer);
  }

  stop(error: Error): void {
    for (const { done } of this.open.splice(0)) done.reject(error);
  }
}
