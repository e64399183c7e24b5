/**
 * The rows that a client's queries select, all at one committed offset.
 *
 * A transaction or a block is applied whole: if any part of it is wrong, what was applied is
 * undone. Rows are never changed in place, so a row that is still the same object has not changed.
 */

import { Reader } from "./binary.js";
import { Binding, type Row } from "./binding.js";
import type { TableDef } from "./definitions.js";
import { broken } from "./errors.js";
import { type Block, Item, type Shape } from "./protocol.js";
import { RowMap } from "./rows.js";
import { SPLICED } from "./splice.js";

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

  of<R>(table: TableDef<R>): readonly Change<R>[] {
    const all = this.all as Change<R>[];
    for (const change of all) {
      if (change.table !== table.name) return all.filter((change) => change.table === table.name);
    }
    return all;
  }

  events<R>(table: TableDef<R>): R[] {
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
}

/** An integer of any width can be written from a number, but only one of 64 bits from a bigint. */
function withoutBigints(key: unknown): unknown {
  if (typeof key === "bigint") return Number.isSafeInteger(Number(key)) ? Number(key) : key;
  if (Array.isArray(key)) return key.map(withoutBigints);
  if (typeof key !== "object" || key === null || ArrayBuffer.isView(key)) return key;
  return Object.fromEntries(Object.entries(key).map(([name, it]) => [name, withoutBigints(it)]));
}

class Store {
  readonly map = new RowMap<Row>();
  readonly name: string;
  readonly binding: Binding;
  readonly shapeText: string;
  readonly holdsEvents: boolean;

  constructor(shape: Shape, definition: TableDef | undefined) {
    this.name = shape.name;
    this.shapeText = JSON.stringify(shape);
    this.holdsEvents = shape.kind.tag === "Events";
    this.binding = new Binding(shape, definition);
    if (definition) this.binding.checkKey(definition);
  }

  get(key: unknown): Row | undefined {
    const place = this.placeOf(key);
    return place < 0 ? undefined : this.map.rows[place];
  }

  /** On an error the rows are as they were. */
  apply(kind: number, isSplice: boolean, reader: Reader, changes: Changes): void {
    const { name: table, binding, map } = this;
    if (kind === Item.Event) {
      changes.allEvents.push({ table, row: binding.readRow(reader) });
      return;
    }
    if (kind === Item.Insert) {
      const row = binding.readRow(reader);
      if (!map.add(binding.keyOfLastRow(reader), row)) {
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
    const key = this.binding.keyOf(change.old ?? change.new);
    this.take(key);
    if (change.old) this.map.add(this.binding.encodeKey(key), change.old);
  }

  /** Gives way to a table filled from nothing, turning its inserts into the difference. */
  retire(heir: Store | undefined, changes: Changes): void {
    const table = this.name;
    // Under another key, the same values name another row.
    const comparable = heir?.binding.keyNames === this.binding.keyNames;
    changes.all = changes.all.flatMap((change): Change | [] => {
      if (!heir || !comparable || change.table !== table || change.old) return change;
      const key = heir.binding.keyOf(change.new);
      const old = this.take(withoutBigints(key));
      if (!old) return change;
      if (!heir.binding.same(change.new, old, this.binding)) return { table, old, new: change.new };
      heir.binding.passOriginals(change.new, old);
      heir.map.rows[heir.placeOf(key)] = old;
      return [];
    });
    for (const old of this.map.rows) note(changes, { table, old, new: null });
  }

  /** `key` may be an heir's, whose type can differ. */
  private take(key: unknown): Row | undefined {
    try {
      const row = this.get(key);
      if (row) this.map.remove(this.placeOf(key));
      return row;
    } catch (error) {
      if (error instanceof TypeError) return undefined;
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
  private readonly definitions: ReadonlyMap<string, TableDef>;

  constructor(definitions: Iterable<TableDef>) {
    this.definitions = new Map(Array.from(definitions, (table) => [table.name, table]));
  }

  tableNames(): string[] {
    return [...this.byName.keys()];
  }

  table<R, K>(table: TableDef<R, K> | string): Table<R, K> {
    const name = typeof table === "string" ? table : table.name;
    if (typeof table !== "string" && !this.definitions.has(name)) {
      throw new TypeError(`give \`${name}\` to the client, in its \`tables\` option`);
    }
    const rows = () => (this.byName.get(name)?.map.rows ?? []) as R[];
    return {
      get size() {
        return rows().length;
      },
      get: (key) => this.byName.get(name)?.get(key) as R | undefined,
      [Symbol.iterator]: () => rows().slice().values(),
    };
  }

  apply(kind: number, argument: number, reader: Reader, changes: Changes): void {
    const isSplice = kind === Item.Update && argument >= SPLICED;
    const table = isSplice ? argument - SPLICED : argument;
    const store = this.byId.get(table);
    if (!store) throw broken(`table ${table} has no shape`);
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

  /** Returns the block's net effect. */
  applyBlock(block: Block): Changes {
    const { byId, byName } = this;
    const stores = block.shapes.map((shape) => {
      const kept = block.reset ? undefined : this.holding(shape);
      return [shape.id, kept ?? new Store(shape, this.definitions.get(shape.name))] as const;
    });
    this.byId = new Map(stores);
    this.byName = new Map(stores.map(([, store]) => [store.name, store]));

    const changes = new Changes();
    try {
      for (const reader = new Reader(block.operations); reader.left > 0; ) {
        const header = reader.number();
        if (!isRowOperation(header & 7)) throw broken("a block holds more than rows");
        this.apply(header & 7, header >> 3, reader, changes);
      }
    } catch (error) {
      this.undo(changes);
      [this.byId, this.byName] = [byId, byName];
      throw error;
    }
    for (const store of byId.values()) {
      const heir = this.byName.get(store.name);
      if (heir !== store) store.retire(heir, changes);
    }
    return changes;
  }

  private holding(shape: Shape): Store | undefined {
    const store = this.byId.get(shape.id);
    return store?.shapeText === JSON.stringify(shape) ? store : undefined;
  }
}

export function isRowOperation(kind: number): boolean {
  return kind >= Item.Insert && kind <= Item.Event;
}
