/**
 * The rows that a client's queries select, all at one committed offset.
 *
 * A transaction or a block is applied whole: if any part of it is wrong, what was applied is
 * undone. Rows are never changed in place, so a row that is still the same object has not changed.
 */

import { Reader } from "./binary.js";
import { Binding, type Row } from "./binding.js";
import type { TableDef } from "./definitions.js";
import { broken, incompatible } from "./errors.js";
import { listName, SortedRows } from "./list.js";
import { type Block, Item, type Shape } from "./protocol.js";
import { RowTypes } from "./row-types.js";
import { RowMap } from "./rows.js";
import { SPLICED } from "./splice.js";
import { formerOrders } from "./versions.js";

/** An insert has no `old`, and a delete has no `new`. Entering and leaving a view count too. */
export type Change<R = Row> =
  | { readonly table: string; readonly old: null; readonly new: R }
  | { readonly table: string; readonly old: R; readonly new: R }
  | { readonly table: string; readonly old: R; readonly new: null };

export interface GameEvent {
  readonly table: string;
  readonly row: Row;
}

/** What one update did. */
export class Changes {
  /** Net changes to the union of all queries: at most one for each row. */
  all: Change[] = [];
  /** In the order that they were emitted. */
  readonly allEvents: GameEvent[] = [];
  #rowTypes: RowTypes | undefined;

  /** For the cache, which fills it. */
  static setRowTypes(changes: Changes, rowTypes: RowTypes): void {
    changes.#rowTypes = rowTypes;
  }

  of<R>(table: TableDef<R>): readonly Change<R>[] {
    this.#rowTypes?.check(table);
    const all = this.all as Change<R>[];
    for (const change of all) {
      if (change.table !== table.name) return all.filter((change) => change.table === table.name);
    }
    return all;
  }

  /** The changes to one `list`, in the world's own types. */
  ofList(query: number): readonly Change[] {
    const name = listName(query);
    return this.all.filter((change) => change.table === name);
  }

  events<R>(table: TableDef<R>): R[] {
    this.#rowTypes?.check(table);
    return this.allEvents.flatMap((event) => (event.table === table.name ? [event.row as R] : []));
  }
}

/** Most transactions change one row, and a first `push` would make room for 17. */
function note(changes: Changes, change: Change): void {
  if (changes.all.length === 0) changes.all = [change];
  else changes.all.push(change);
}

/**
 * A live view of one table. It is empty while no query selects from it. A loop gets the rows as they
 * were when it began, in no particular order.
 */
export interface Table<R = Row, K = unknown> extends Iterable<R> {
  readonly size: number;
  get(key: K): R | undefined;
}

export interface Cache {
  /** The commit that the rows are exact for. 0 before the first snapshot. */
  readonly offset: number;
  /** The names of the tables that the queries select from. */
  tableNames(): string[];
  table<R, K>(table: TableDef<R, K>): Table<R, K>;
  table(name: string): Table;
  /**
   * The rows of a `list`, in its order. It is the same array until they change, and is empty unless the
   * query is being served. If that selects only some columns, `pick` those of the table.
   */
  list<R = Row>(query: number, table?: TableDef<R>): readonly R[];
  /** The name of the table that a `list` has rows of, if it is being served. */
  listSource(query: number): string | null;
  /** The value of a `list` that is a `COUNT(*)`, if it is being served. */
  count(query: number): number | null;
}

/** An integer of any width can be written from a number, but only one of 64 bits from a bigint. */
function withoutBigints(key: unknown): unknown {
  if (typeof key === "bigint") return Number.isSafeInteger(Number(key)) ? Number(key) : key;
  if (Array.isArray(key)) return key.map(withoutBigints);
  if (typeof key !== "object" || key === null || ArrayBuffer.isView(key)) return key;
  return Object.fromEntries(Object.entries(key).map(([name, it]) => [name, withoutBigints(it)]));
}

/** How many rows go between two looks at the clock. */
const ROWS_PER_STEP = 128;
/** A block with less to read and to compare takes about a millisecond, and is not worth a copy. */
const UNPAUSED_BYTES_MAX = 16 << 10;
const UNPAUSED_ROWS_MAX = 1024;
const NO_ROWS: readonly Row[] = Object.freeze([]);

/** A publish that adds or drops a column which was not chosen changes `gone`, and no row. */
function textOf(shape: Shape): string {
  return JSON.stringify({ ...shape, gone: formerOrders(shape.gone), unselected: undefined });
}

class Store {
  readonly name: string;
  readonly shapeText: string;
  readonly holdsEvents: boolean;
  readonly sorted: SortedRows;

  constructor(
    readonly binding: Binding,
    readonly map = new RowMap<Row>(),
  ) {
    this.name = binding.shape.name;
    this.shapeText = textOf(binding.shape);
    this.holdsEvents = binding.shape.kind.tag === "Events";
    this.sorted = new SortedRows(binding.shape);
  }

  get(key: unknown): Row | undefined {
    const place = this.placeOf(key);
    return place < 0 ? undefined : this.map.rows[place];
  }

  /** On an error the rows are as they were. */
  apply(kind: number, isSplice: boolean, reader: Reader, changes: Changes): void {
    const { name: table, binding, map } = this;
    this.sorted.isStale = true;
    if (kind === Item.Event) {
      changes.allEvents.push({ table, row: binding.readRow(reader) });
      return;
    }
    if (kind === Item.Insert) {
      const row = binding.readRow(reader);
      const key = binding.keyOfLastRow(reader);
      if (binding.checksKeys && !binding.holds(key)) {
        throw incompatible(`the bindings cannot hold the whole key of a row in \`${table}\``);
      }
      if (!map.add(key, row)) {
        throw broken(`an insert of a row that is cached, in \`${table}\``);
      }
      note(changes, { table, old: null, new: row });
      return;
    }
    const place = map.find(binding.readKey(reader));
    if (place < 0) throw broken(`a change to a row that is not cached, in \`${table}\``);
    const old = map.rows[place] as Row;
    if (kind === Item.Delete) {
      map.remove(place);
      note(changes, { table, old, new: null });
      return;
    }
    const row = isSplice ? binding.splice(old, reader) : binding.patch(old, reader);
    if (row === old) return;
    map.rows[place] = row;
    note(changes, { table, old, new: row });
  }

  undo(change: Change): void {
    const key = this.binding.key.of(change.old ?? change.new);
    const place = this.placeOf(key);
    if (place >= 0) this.map.remove(place);
    if (change.old) this.map.add(this.binding.encodeKey(key), change.old);
  }

  /** Turns the inserts of an heir that was filled from nothing into the difference. This store stays. */
  *compare(heir: Store | undefined, changes: Changes): Generator<void> {
    const { name: table, map } = this;
    const isKept = new Uint8Array(map.rows.length);
    // Under another key, the same values name another row.
    if (heir && map.rows.length > 0 && heir.binding.key.names === this.binding.key.names) {
      const all = changes.all;
      changes.all = [];
      for (const [at, change] of all.entries()) {
        if (at % ROWS_PER_STEP === 0) yield;
        const row = change.table === table && !change.old ? change.new : null;
        const key = row && heir.binding.key.of(row);
        const place = row ? this.placeOfHeirs(key) : -1;
        const old = place < 0 ? undefined : map.rows[place];
        if (!row || !old) {
          changes.all.push(change);
          continue;
        }
        isKept[place] = 1;
        if (heir.binding.same(row, old, this.binding)) {
          heir.binding.passOriginals(row, old);
          heir.map.rows[heir.placeOf(key)] = old;
        } else changes.all.push({ table, old, new: row });
      }
    }
    for (const [at, old] of map.rows.entries()) {
      if (at % ROWS_PER_STEP === 0) yield;
      if (!isKept[at]) note(changes, { table, old, new: null });
    }
  }

  /** The type of an heir's key can differ. */
  private placeOfHeirs(key: unknown): number {
    try {
      return this.placeOf(withoutBigints(key));
    } catch (error) {
      if (error instanceof TypeError) return -1;
      throw error;
    }
  }

  private placeOf(key: unknown): number {
    return this.map.find(this.binding.encodeKey(key));
  }
}

export class RowCache implements Cache {
  offset = 0;
  private byId = new Map<number, Store>();
  private byName = new Map<string, Store>();
  private readonly definitions: RowTypes;

  constructor(definitions: Iterable<TableDef>) {
    this.definitions = new RowTypes(definitions);
  }

  tableNames(): string[] {
    return [...this.byName.keys()];
  }

  table<R, K>(table: TableDef<R, K> | string): Table<R, K> {
    const name = typeof table === "string" ? table : table.name;
    if (typeof table !== "string" && !this.definitions.get(name)) {
      throw new TypeError(`give \`${name}\` to the client, in its \`tables\` option`);
    }
    if (typeof table !== "string") this.definitions.check(table);
    const rows = () => (this.byName.get(name)?.map.rows ?? []) as R[];
    return {
      get size() {
        return rows().length;
      },
      get: (key) => this.byName.get(name)?.get(key) as R | undefined,
      [Symbol.iterator]: () => rows().slice().values(),
    };
  }

  list<R>(query: number, table?: TableDef<R>): readonly R[] {
    const store = this.byName.get(listName(query));
    return (store?.sorted.read(store.map.rows, table) ?? NO_ROWS) as readonly R[];
  }

  listSource(query: number): string | null {
    return this.byName.get(listName(query))?.binding.shape.source ?? null;
  }

  count(query: number): number | null {
    const store = this.byName.get(listName(query));
    const row = store?.binding.shape.key.length === 0 && store.map.rows[0];
    return row ? Number(Object.values(row)[0]) : null;
  }

  apply(
    kind: number,
    argument: number,
    reader: Reader,
    changes: Changes,
    stores = this.byId,
  ): void {
    const isSplice = kind === Item.Update && argument >= SPLICED;
    const table = isSplice ? argument - SPLICED : argument;
    const store = stores.get(table);
    if (!store) throw broken(`table ${table} has no shape`);
    Changes.setRowTypes(changes, this.definitions);
    store.apply(kind, isSplice, reader, changes);
  }

  undo(changes: Changes): void {
    for (const change of changes.all.toReversed()) this.byName.get(change.table)?.undo(change);
  }

  /** Whether these are the shapes in force, so that a resumed session can go on with the rows. */
  hasShapes(shapes: readonly Shape[]): boolean {
    return shapes.length === this.byId.size && shapes.every((shape) => this.holding(shape));
  }

  get hasEventTables(): boolean {
    return [...this.byId.values()].some((store) => store.holdsEvents);
  }

  /**
   * Returns the block's net effect. If it `mayPause`, it yields now and then, and the cache shows none of
   * the block until the end: a table that stays is then changed in a copy.
   */
  *applyBlock(block: Block, mayPause: boolean, kept: number[] = []): Generator<void, Changes> {
    const storeFor = (shape: Shape) =>
      ((!block.reset || kept.includes(shape.id)) && this.holding(shape)) || this.newStore(shape);
    const stores = new Map(block.shapes.map((shape) => [shape.id, storeFor(shape)]));
    if (kept.some((id) => !stores.has(id) || stores.get(id) !== this.byId.get(id))) {
      throw broken("a table is kept in another shape");
    }
    const replaced = [...this.byId].flatMap(([id, store]) =>
      stores.get(id) === store ? [] : store,
    );
    const replacedRows = replaced.reduce((sum, store) => sum + store.map.rows.length, 0);
    const pauses =
      mayPause &&
      (block.operations.length > UNPAUSED_BYTES_MAX || replacedRows > UNPAUSED_ROWS_MAX);

    const changes = new Changes();
    Changes.setRowTypes(changes, this.definitions);
    try {
      for (let reader = new Reader(block.operations), count = 1; reader.left > 0; count++) {
        const header = reader.number();
        if (!isRowOperation(header & 7)) throw broken("a block holds more than rows");
        const id = (header >> 3) % SPLICED;
        const shown = pauses && this.byId.get(id);
        if (shown && shown === stores.get(id))
          stores.set(id, new Store(shown.binding, shown.map.copy()));
        this.apply(header & 7, header >> 3, reader, changes, stores);
        if (pauses && count % ROWS_PER_STEP === 0) yield;
      }
    } catch (error) {
      const isShown = (store?: Store) => store && stores.get(store.binding.shape.id) === store;
      changes.all = changes.all.filter((change) => isShown(this.byName.get(change.table)));
      this.undo(changes);
      throw error;
    }
    const byName = new Map([...stores.values()].map((store) => [store.name, store]));
    for (const store of replaced) {
      for (const _ of store.compare(byName.get(store.name), changes)) if (pauses) yield;
    }
    [this.byId, this.byName] = [stores, byName];
    return changes;
  }

  /** The tables keep their shapes. */
  removeAllRows(): Changes {
    const shapes = [...this.byId.values()].map((store) => store.binding.shape);
    const block = { offset: 0, timeMs: 0, reset: true, hasAllEvents: true, shapes };
    const steps = this.applyBlock({ ...block, operations: new Uint8Array(0) }, false);
    return steps.next().value as Changes;
  }

  private newStore(shape: Shape): Store {
    const definition = this.definitions.get(shape.name);
    const binding = new Binding(shape, definition);
    if (definition) binding.useKey(definition);
    return new Store(binding);
  }

  private holding(shape: Shape): Store | undefined {
    const store = this.byId.get(shape.id);
    return store?.shapeText === textOf(shape) ? store : undefined;
  }
}

export function isRowOperation(kind: number): boolean {
  return kind >= Item.Insert && kind <= Item.Event;
}
