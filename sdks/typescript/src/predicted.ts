/**
 * The cache with the expected changes of pending calls on top. It is worked out afresh each time, so it
 * never has to be taken back.
 */

import { toHex } from "./binary.js";
import type { Cache, Table } from "./cache.js";
import { encode } from "./codec.js";
import type { TableDef } from "./definitions.js";
import { Key } from "./key.js";

export type Prediction = (rows: Predicted) => void;

/** Nothing that is done to it changes the cache. It holds until the next update. */
export class Predicted {
  private readonly tables = new Map<string, unknown>();

  constructor(private readonly cache: Cache) {}

  table<R, K>(table: TableDef<R, K>): PredictedTable<R, K> {
    const cached = this.cache.table(table);
    if (!this.tables.has(table.name)) {
      this.tables.set(table.name, new PredictedTable(cached, Key.of(table)));
    }
    return this.tables.get(table.name) as PredictedTable<R, K>;
  }
}

export class PredictedTable<R, K> implements Table<R, K> {
  /** The cached rows that are predicted to change or to go. */
  private readonly covered = new Set<R>();
  private readonly predicted = new Map<string, R>();

  constructor(
    private readonly cached: Table<R, K>,
    private readonly key: Key,
  ) {}

  get size(): number {
    return this.cached.size - this.covered.size + this.predicted.size;
  }

  get(key: K): R | undefined {
    const row = this.cached.get(key);
    return row && !this.covered.has(row) ? row : this.predicted.get(this.textOf(key));
  }

  *[Symbol.iterator](): Iterator<R> {
    const kept = [...this.cached].filter((row) => !this.covered.has(row));
    yield* [...kept, ...this.predicted.values()];
  }

  upsert(row: R): void {
    const key = this.key.of(row as object) as K;
    this.delete(key);
    this.predicted.set(this.textOf(key), row);
  }

  /** `change` returns the columns to set. Nothing happens if there is no such row. */
  update(key: K, change: (row: R) => Partial<R>): void {
    const row = this.get(key);
    if (!row) return;
    const changed = { ...row, ...change(row) };
    this.delete(key);
    this.upsert(changed);
  }

  delete(key: K): void {
    const row = this.cached.get(key);
    if (row) this.covered.add(row);
    this.predicted.delete(this.textOf(key));
  }

  private textOf(key: K): string {
    return toHex(encode(this.key.codec, key));
  }
}
