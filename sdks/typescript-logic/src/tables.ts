// Tables, their indexes, and events.

import { type Grid, type GridOptions, gridOf, type PointOn } from "./grids.js";
import { checkOptions, native, type Request, type Subject, type Untyped } from "./native.js";
import { reject, show } from "./rejections.js";
import { type Scan, scanner } from "./scans.js";
import { type AnyType, type Fields, type Struct, type Type, type Typed, t } from "./types.js";

/** One column, or several in order. */
type Columns<Row> = (keyof Row & string) | readonly (keyof Row & string)[];
type ValuesOf<Row, C> = C extends readonly unknown[]
  ? { -readonly [At in keyof C]: Row[C[At] & keyof Row] }
  : [Row[C & keyof Row]];

export interface IndexOptions<Row> {
  /** Without it, the index is of the column that has its name. */
  readonly on?: Columns<Row>;
  /** No two rows may have the same values, unless one of those is `null`. */
  readonly unique?: boolean;
  /** It is sorted, and so can be scanned. */
  readonly ordered?: boolean;
}

export interface Index<Row, Values extends unknown[]> extends Typed<Row> {
  /** The rows with these values, in no particular order. */
  filter(...values: Values): Row[];
}

export interface UniqueIndex<Row, Values extends unknown[]> {
  /** The row with these values. A `null` among them finds none. */
  find(...values: Values): Row | undefined;
}

export interface OrderedIndex<Row, Values extends unknown[], Key extends unknown[]> {
  /** Starts a scan of all the rows, from the lowest values to the highest. */
  scan(): Scan<Row, Values, Key>;
}

type IndexOf<Row, Key extends unknown[], Options, Values> = Values extends unknown[]
  ? Index<Row, Values> &
      (Options extends { unique: true } ? UniqueIndex<Row, Values> : unknown) &
      (Options extends { ordered: true } ? OrderedIndex<Row, Values, Key> : unknown)
  : never;

type IndexesOf<Row, Key extends unknown[], All> = {
  readonly [Name in keyof All]: IndexOf<
    Row,
    Key,
    All[Name],
    ValuesOf<Row, All[Name] extends { on: infer On } ? On : Name>
  >;
};

type GridOf<Row, Options> = Options extends { on: infer On }
  ? {
      /** Finds its rows by position. */
      readonly grid: Grid<
        Row,
        PointOn<On>,
        Options extends { per: infer Per } ? Extract<ValuesOf<Row, Per>, unknown[]> : []
      >;
    }
  : unknown;

/** Why a row was not written. `NotUnique` has the index's name. */
export type Conflict =
  { tag: "KeyTaken" } | { tag: "Missing" } | { tag: "NotUnique"; value: string };

/** A table or an event. */
export interface Declared<Row> extends Typed<Row> {
  readonly name: string;
  /** The type of its rows, for use in arguments and results. */
  readonly row: Type<Row>;
}

/** Rows are copies, so change yours and then `update` it. */
export interface Table<Row, Key extends unknown[], By = unknown> extends Declared<Row> {
  /** Its indexes, by name. */
  readonly by: By;
  get(...key: Key): Row | undefined;
  /** Rejects the call if there is no such row. */
  require(...key: Key): Row;
  contains(...key: Key): boolean;
  count(): number;
  /** Every row, in no particular order. */
  all(): Row[];
  /** Throws if the key or a unique value is taken. */
  insert(row: Row): void;
  /** Replaces the row with the same key. Throws if there is none, or if a unique value is taken. */
  update(row: Row): void;
  /** Adds the row, or replaces the one with the same key. Throws if a unique value is taken. */
  upsert(row: Row): void;
  /** Returns the conflict instead of throwing, and `undefined` if the row was written. */
  tryInsert(row: Row): Conflict | undefined;
  tryUpdate(row: Row): Conflict | undefined;
  /** Returns whether there was such a row. */
  delete(...key: Key): boolean;
  /** The next value of the table's counter, which starts at 1. */
  nextId(): bigint;
  /** Makes the counter give only values above this one. */
  skipIds(used: bigint): void;
}

export interface Event<Row> extends Declared<Row> {
  /** Delivers the event with this transaction, if that commits. */
  emit(event: Row): void;
}

export interface EventOptions<F extends Fields> {
  readonly columns: F;
  /** Every client may read every row. Without this or a rule, only administrators may. */
  readonly public?: boolean;
  /** A client may read the rows for which this SQL predicate holds, with `:viewer` as its identity. */
  readonly rule?: string;
  /** The name that it had. */
  readonly was?: string;
}

export interface TableOptions<F extends Fields, K, I, G = undefined> extends EventOptions<F> {
  /** The primary key. */
  readonly key: K;
  readonly indexes?: I;
  /** An index by position. */
  readonly grid?: G;
}

/** All that have been declared, so that none is forgotten in the game's list. */
export const declaredTables: { name: string; position: number }[] = [];

const CONFLICT = t.enum("", { KeyTaken: t.unit, Missing: t.unit, NotUnique: t.string });
const SHARED_OPTIONS = ["columns", "public", "rule", "was"];

function declare(name: string, options: EventOptions<Fields>): Untyped {
  if (options.public && options.rule !== undefined) {
    throw new TypeError(`\`${name}\` can be public or have a rule, but not both`);
  }
  const typeName = name.replace(/(?:^|_+)(.)/g, (_, first: string) => first.toUpperCase());
  const row = t.struct(typeName, options.columns);
  const { public: isPublic, rule, was } = options;
  const declared = { name, row, public: isPublic, rule, was, key: [], indexes: [], position: -1 };
  declaredTables.push(declared);
  return declared;
}

export function event<F extends Fields>(name: string, options: EventOptions<F>): Event<Struct<F>> {
  checkOptions(`the event \`${name}\``, options, SHARED_OPTIONS);
  const self = declare(name, options);
  const subject = { table: self, index: 0 };
  const emit = native.request({ op: "Emit", subject, inputs: [[name, self.row]], one: t.unit });
  return Object.assign(self, { isEvent: true, emit });
}

export function table<
  F extends Fields,
  const K extends Columns<Struct<F>>,
  const I extends Record<string, IndexOptions<Struct<F>>> = Record<never, never>,
  const G extends GridOptions<Struct<F>> | undefined = undefined,
>(
  name: string,
  options: TableOptions<F, K, I, G>,
): Table<Struct<F>, ValuesOf<Struct<F>, K>, IndexesOf<Struct<F>, ValuesOf<Struct<F>, K>, I>> &
  GridOf<Struct<F>, G> {
  checkOptions(`the table \`${name}\``, options, [...SHARED_OPTIONS, "key", "indexes", "grid"]);
  if (options.key === undefined) throw new TypeError(`the table \`${name}\` needs a \`key\``);
  const self = declare(name, options);
  const key = columnsOf(self, options.key);
  self.key = key.positions;
  if (key.positions.some((position, at) => position < (key.positions[at - 1] ?? 0))) {
    throw new TypeError(`the key of \`${name}\` must name its columns in the table's order`);
  }
  self.by = Object.fromEntries(
    Object.entries(options.indexes ?? {}).map(([it, index]) => [
      it,
      addIndex(self, it, index, key),
    ]),
  );
  if (options.grid) self.grid = addGrid(self, options.grid);
  return Object.assign(self, methodsOf(self, key));
}

export interface SomeColumns {
  readonly positions: number[];
  /** Each with what an error calls it. */
  readonly inputs: (readonly [string, AnyType])[];
}

function columnsOf(self: Declared<unknown>, names: string | readonly string[]): SomeColumns {
  const columns: SomeColumns = { positions: [], inputs: [] };
  const fields = self.row.fields ?? [];
  for (const name of [names].flat()) {
    const position = fields.findIndex(([column]) => column === name);
    const type = fields[position]?.[1];
    if (!type) throw new TypeError(`the table \`${self.name}\` has no column \`${name}\``);
    columns.positions.push(position);
    columns.inputs.push([`${self.name}.${name}`, type]);
  }
  return columns;
}

function methodsOf(self: Declared<unknown> & Subject["table"], { inputs: key }: SomeColumns) {
  const { name, row } = self;
  const subject = { table: self, index: 0 };
  const write = (op: string, otherwise: Request) =>
    native.request({
      op,
      subject,
      inputs: [[name, row]],
      one: t.unit,
      declined: CONFLICT,
      otherwise,
    });
  const fail = (verb: string) => (conflict: Conflict) => {
    throw new Error(`cannot ${verb} \`${name}\`: ${explain(conflict)}`);
  };
  const missing = (...values: unknown[]) => {
    const shown = values.slice(0, key.length).map(show).join(", ");
    return reject(`no ${name} ${key.length === 1 ? shown : `(${shown})`}`);
  };
  const count = native.request({ op: "Count", subject, inputs: [], one: t.u64 });
  return {
    get: native.request({ op: "Get", subject, inputs: key, one: row }),
    require: native.request({ op: "Get", subject, inputs: key, one: row, otherwise: missing }),
    contains: native.request({ op: "Get", subject, inputs: key }),
    count: () => Number(count()),
    all: native.request({ op: "All", subject, inputs: [], many: row }),
    insert: write("Insert", fail("insert into")),
    update: write("Update", fail("update")),
    upsert: write("Upsert", fail("upsert into")),
    tryInsert: write("Insert", (conflict) => conflict),
    tryUpdate: write("Update", (conflict) => conflict),
    delete: native.request({ op: "Delete", subject, inputs: key }),
    nextId: native.request({ op: "NextId", subject, inputs: [], one: t.u64 }),
    skipIds: native.request({ op: "SkipIds", subject, inputs: [["the id", t.u64]], one: t.unit }),
  };
}

function explain(conflict: Conflict): string {
  if (conflict.tag === "KeyTaken") return "a row with this key exists already";
  if (conflict.tag === "Missing") return "there is no row with this key";
  return `another row has the same value in the unique index \`${conflict.value}\``;
}

function addGrid(self: Untyped, options: GridOptions<Untyped>) {
  checkOptions(`the grid of \`${self.name}\``, options, ["on", "size", "per"]);
  const [per, axes] = [columnsOf(self, options.per ?? []), columnsOf(self, options.on).positions];
  const subject: Subject = { table: self, index: self.indexes.length };
  const grid = { axes: axes.length, size: options.size };
  self.indexes.push({ name: "grid", columns: [...per.positions, ...axes], grid });
  return gridOf(subject, self.row, axes.length, per.inputs);
}

function addIndex(self: Untyped, name: string, options: IndexOptions<Untyped>, key: SomeColumns) {
  checkOptions(`the index \`${name}\``, options, ["on", "unique", "ordered"]);
  const { on = name, unique, ordered } = options;
  const { positions, inputs } = columnsOf(self, on);
  const subject: Subject = { table: self, index: self.indexes.length };
  self.indexes.push({ name, columns: positions, unique, ordered });
  return {
    subject,
    row: self.row,
    filter: native.request({ op: "Filter", subject, inputs, many: self.row }),
    ...(unique && { find: native.request({ op: "Find", subject, inputs, one: self.row }) }),
    ...(ordered && { scan: scanner(subject, self.row, inputs, key.inputs) }),
  };
}
