/** One query's own rows. The cache holds them as a table without bindings, in the world's types. */

import { Reader } from "./binary.js";
import { Binding, type Row } from "./binding.js";
import { encode, string } from "./codec.js";
import type { TableDef } from "./definitions.js";
import type { Shape } from "./protocol.js";
import { codecFor, type Field, isOption, type Type } from "./types.js";

export function listName(query: number): string {
  return `list ${query}`;
}

/** It does its work only when it is read. */
export class SortedRows {
  /** Whether the rows have changed since they were sorted. */
  isStale = true;
  private sorted: readonly Row[] = [];
  private readonly converters = new WeakMap<TableDef, (rows: readonly Row[]) => readonly Row[]>();

  constructor(private readonly shape: Shape) {}

  read(rows: readonly Row[], table: TableDef | undefined): readonly Row[] {
    if (this.isStale) {
      // Those that stay are in order already, so the sort passes them about once.
      const added = new Set(rows);
      const kept = this.sorted.filter((row) => added.delete(row));
      this.sorted = [...kept, ...added].sort((left, right) => this.compare(left, right));
      this.isStale = false;
    }
    return table
      ? remembered(this.converters, table, () => this.converter(table))(this.sorted)
      : this.sorted;
  }

  private converter(table: TableDef) {
    const [binding, codec] = [
      new Binding(this.shape, table),
      codecFor({ struct: this.shape.columns }),
    ];
    const [rows, lists] = [new WeakMap<Row, Row>(), new WeakMap<readonly Row[], Row[]>()];
    const convert = (row: Row) =>
      remembered(rows, row, () => binding.readRow(new Reader(encode(codec, row))));
    return (list: readonly Row[]) => remembered(lists, list, () => list.map(convert));
  }

  private compare(left: Row, right: Row): number {
    for (const [at, descends] of this.shape.order ?? []) {
      const [name, type] = this.shape.columns[at] as Field;
      const order = compare(type, left[name], right[name]);
      if (order !== 0) return descends ? -order : order;
    }
    return 0;
  }
}

function remembered<K extends object, V>(known: WeakMap<K, V>, key: K, make: () => V): V {
  if (!known.has(key)) known.set(key, make());
  return known.get(key) as V;
}

/** As a node sorts them. */
function compare(type: Type, left: unknown, right: unknown): number {
  if (left === right) return 0;
  if (type === "string") return compareText(left as string, right as string);
  if (type === "bytes") return compareLists("u8", left, right);
  if (typeof type === "string") {
    const [a, b] = [left as number, right as number];
    return a < b ? -1 : a > b ? 1 : Number(Number.isNaN(a)) - Number(Number.isNaN(b));
  }
  if ("list" in type) return compareLists(type.list, left, right);
  if ("option" in type) {
    if (left === null || right === null) return left === null ? -1 : 1;
    return (isOption(type.option) ? compareLists : compare)(type.option, left, right);
  }
  const [a, b] = [left as Row, right as Row];
  if ("struct" in type) {
    return type.struct.reduce((order, [name, it]) => order || compare(it, a[name], b[name]), 0);
  }
  const place = ({ tag }: Row) => type.enum.findIndex(([name]) => name === tag);
  if (a.tag === b.tag) return compare((type.enum[place(a)] as Field)[1], a.value, b.value);
  return numberOf(type.enum, place(a)) < numberOf(type.enum, place(b)) ? -1 : 1;
}

function numberOf(variants: readonly Field[], position: number): bigint {
  let number = -1n;
  for (let at = 0; at <= position; at++) number = variants[at]?.number ?? number + 1n;
  return number;
}

function compareLists(element: Type, left: unknown, right: unknown): number {
  const [a, b] = [left as unknown[], right as unknown[]];
  for (let at = 0; at < a.length && at < b.length; at++) {
    const order = compare(element, a[at], b[at]);
    if (order !== 0) return order;
  }
  return a.length - b.length;
}

const SURROGATE = /[\ud800-\udfff]/;

/** By their UTF-8, whose order is that of JavaScript's strings but for surrogates. */
function compareText(left: string, right: string): number {
  if (!SURROGATE.test(left) && !SURROGATE.test(right)) return left < right ? -1 : 1;
  const utf8 = (text: string) => {
    const reader = new Reader(encode(string, text));
    return reader.take(reader.length());
  };
  return compareLists("u8", utf8(left), utf8(right));
}
