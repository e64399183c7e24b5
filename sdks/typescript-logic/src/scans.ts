// Reading part of an ordered index.

import { checkOptions, native, type Request, type Subject, type Untyped } from "./native.js";
import { type AnyType, t } from "./types.js";

/** Give at most one bound for each end. */
export interface Bounds<T> {
  readonly atLeast?: T;
  readonly above?: T;
  readonly atMost?: T;
  readonly below?: T;
}

type Rest<Values> = Values extends [unknown, ...infer Others] ? Others : never;
type Next<Values> = Values extends [infer First, ...unknown[]] ? First : never;

/** It reads nothing until it is asked for rows, a count or a rank. `Free` are the columns still free. */
export interface Scan<Row, Free extends unknown[], Key extends unknown[]> extends Iterable<Row> {
  /** Keeps the rows whose next column has this value. */
  with(value: Next<Free>): Scan<Row, Rest<Free>, Key>;
  /** Keeps the rows whose next column is within these bounds. */
  range(bounds: Bounds<Next<Free>>): Scan<Row, [], Key>;
  /** Goes from the highest value to the lowest. */
  descending(): Scan<Row, Free, Key>;
  /** Stops after this many rows. */
  limit(rows: number): Scan<Row, Free, Key>;
  /** Passes over this many rows, in logarithmic time. They do not count toward the limit. */
  skip(rows: number): Scan<Row, Free, Key>;
  rows(): Row[];
  first(): Row | undefined;
  /** The row that has `rank` others before it, in logarithmic time. */
  nth(rank: number): Row | undefined;
  /** How many rows it has, in logarithmic time. */
  count(): number;
  /** How many of its rows come before the one with this key, if that is among them. */
  rankOf(...key: Key): number | undefined;
}

type Inputs = readonly (readonly [string, AnyType])[];

interface Requests {
  /** For each column, the encoder of all the values up to it. */
  readonly encoders: Request[];
  readonly rows: Request;
  readonly count: Request;
  readonly rank: Request;
}

interface Edge {
  readonly values: readonly unknown[];
  readonly exclusive: boolean;
}

interface Part {
  readonly lower: Edge;
  readonly upper: Edge;
  /** How many columns have a value or bounds. After bounds no column is free. */
  readonly used: number;
  readonly descending: boolean;
  readonly limit: number;
  readonly skipped: number;
}

const EDGE = t.struct({ values: t.bytes, exclusive: t.bool });
const RANGE = [
  "the scan",
  t.struct({ lower: EDGE, upper: EDGE, descending: t.bool, limit: t.u32 }),
] as const;
const LIMIT_MAX = 2 ** 32 - 1;
const NO_BYTES = new Uint8Array();
const OPEN: Edge = { values: [], exclusive: false };
const WHOLE = {
  lower: OPEN,
  upper: OPEN,
  used: 0,
  descending: false,
  limit: LIMIT_MAX,
  skipped: 0,
};
const RANK = t.option(t.u64);

export function scanner(subject: Subject, row: AnyType, columns: Inputs, key: Inputs) {
  const whole = new PartOfIndex(WHOLE, {
    encoders: columns.map((_, at) => native.request({ inputs: columns.slice(0, at + 1) })),
    rows: native.request({ op: "ScanFrom", subject, inputs: [RANGE, ["skip", t.u64]], many: row }),
    count: native.request({ op: "CountRange", subject, inputs: [RANGE], one: t.u64 }),
    rank: native.request({ op: "Rank", subject, inputs: [RANGE, ...key], one: RANK }),
  });
  return () => whole;
}

function wholeNumber(rows: number): number {
  if (Number.isSafeInteger(rows) && rows >= 0) return rows;
  throw new RangeError(`a number of rows must be a whole number from 0 on, and not ${rows}`);
}

function narrowed({ values }: Edge, inclusive: unknown, exclusive: unknown): Edge {
  if (exclusive === undefined) {
    return { values: inclusive === undefined ? values : [...values, inclusive], exclusive: false };
  }
  if (inclusive !== undefined) throw new TypeError("a range has one bound for each end at most");
  return { values: [...values, exclusive], exclusive: true };
}

class PartOfIndex {
  private readonly part: Part;
  private readonly requests: Requests;

  constructor(part: Part, requests: Requests) {
    this.part = part;
    this.requests = requests;
  }

  private changed(changes: Partial<Part>) {
    return new PartOfIndex({ ...this.part, ...changes }, this.requests);
  }

  private bounded(lower: Edge, upper: Edge, used: number) {
    if (this.part.used === this.requests.encoders.length) {
      throw new TypeError("the scan has no column left to narrow");
    }
    return this.changed({ lower, upper, used });
  }

  private encoded() {
    const { lower, upper, descending, limit } = this.part;
    const encode = ({ values, exclusive }: Edge) => ({
      values: this.requests.encoders[values.length - 1]?.(...values) ?? NO_BYTES,
      exclusive,
    });
    return { lower: encode(lower), upper: encode(upper), descending, limit };
  }

  with(value: unknown) {
    const edge = { values: [...this.part.lower.values, value], exclusive: false };
    return this.bounded(edge, edge, this.part.used + 1);
  }

  range(bounds: Bounds<unknown>) {
    checkOptions("a range", bounds, ["atLeast", "above", "atMost", "below"]);
    const lower = narrowed(this.part.lower, bounds.atLeast, bounds.above);
    const upper = narrowed(this.part.upper, bounds.atMost, bounds.below);
    return this.bounded(lower, upper, this.requests.encoders.length);
  }

  descending() {
    return this.changed({ descending: true });
  }

  limit(rows: number) {
    return this.changed({ limit: Math.min(wholeNumber(rows), LIMIT_MAX) });
  }

  skip(rows: number) {
    return this.changed({ skipped: this.part.skipped + wholeNumber(rows) });
  }

  rows(): Untyped[] {
    return this.requests.rows(this.encoded(), BigInt(this.part.skipped));
  }

  [Symbol.iterator]() {
    return this.rows()[Symbol.iterator]();
  }

  first() {
    return this.nth(0);
  }

  nth(rank: number) {
    const limit = rank < this.part.limit ? 1 : 0;
    return this.changed({ skipped: this.part.skipped + wholeNumber(rank), limit }).rows()[0];
  }

  count() {
    const all = Number(this.requests.count(this.encoded()));
    return Math.min(Math.max(all - this.part.skipped, 0), this.part.limit);
  }

  rankOf(...key: unknown[]) {
    const rank = Number(this.requests.rank(this.encoded(), ...key) ?? -1) - this.part.skipped;
    return rank >= 0 && rank < this.part.limit ? rank : undefined;
  }
}
