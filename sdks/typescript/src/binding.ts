/**
 * Turns the bytes of one table's shape into rows.
 *
 * With a `TableDef`, columns are matched by name and read as the definition's types, and others
 * are left out, so a client keeps playing after the schema has grown. Each of the definition's
 * columns must be there, even an option: one that was renamed or not selected is not `null`.
 * Without a definition, rows have all the shape's columns.
 */

import { DecodeError, latin1, Reader, type Span, Writer } from "./binary.js";
import { type Codec, encode, record, template, tuple } from "./codec.js";
import type { TableDef } from "./definitions.js";
import { broken, incompatible } from "./errors.js";
import type { Shape } from "./protocol.js";
import { spliceToPatch } from "./splice.js";
import { codecFor, type Field } from "./types.js";
import { codecAcross, trimmed, typesAgree } from "./widening.js";

export type Row = Record<string, unknown>;

interface Column {
  readonly name: string;
  readonly codec: Codec<unknown>;
  /** False if the program's rows do not have it. */
  readonly kept: boolean;
  /** If the program's type lacks fields: each row's value as the world encodes it, which a splice edits. */
  readonly originals: WeakMap<Row, Uint8Array> | null;
}

const keyWriter = new Writer();
/** The last span that any binding returned. */
const lastKey: Span = { bytes: keyWriter.bytes, start: 0, end: 0 };

function span(bytes: Uint8Array, start: number, end: number): Span {
  lastKey.bytes = bytes;
  lastKey.start = start;
  lastKey.end = end;
  return lastKey;
}

export class Binding {
  private readonly columns: readonly Column[];
  private readonly trimmedColumns: readonly Column[];
  private readonly empty: Row;
  private readonly copy: (row: Row) => Row;
  private readonly keyColumns: readonly Column[];
  private readonly keyCodec: Codec<unknown>;
  /** Where each column of the last row read starts, and where that row ends. */
  private readonly bounds: Int32Array;
  private readonly rowType: string;
  private readonly rowCodec: Codec<Row>;
  private readonly mask: Uint8Array;
  /** Whether some column's type is not quite the definition's. */
  private readonly approximate: boolean;

  constructor(
    readonly shape: Shape,
    definition: TableDef | undefined,
  ) {
    const fields = definition?.columns ?? shape.columns;
    for (const field of fields) checkColumn(shape, field);
    const types = new Map(fields);
    this.columns = shape.columns.map(([name, type]) => {
      const own = types.get(name) ?? type;
      const originals = typesAgree(type, own) ? null : new WeakMap();
      return { name, codec: codecAcross(type, own), kept: types.has(name), originals };
    });
    this.trimmedColumns = this.columns.filter((column) => column.originals);
    this.approximate = shape.columns.some(
      ([name, type]) => JSON.stringify(types.get(name) ?? type) !== JSON.stringify(type),
    );
    this.copy = copier(definition?.assign);
    this.empty = this.copy(template([...types.keys()]));
    this.rowType = JSON.stringify(fields);
    this.rowCodec = record(fields.map(([name, type]) => [name, codecFor(type)]));
    this.mask = new Uint8Array(Math.ceil(shape.columns.length / 8));

    const key = shape.key.flatMap((at) => this.columns[at] ?? []);
    if (key.length < shape.key.length) throw broken(`\`${shape.name}\` has a bad shape`);
    this.keyColumns = key;
    const only = key.length === 1 ? key[0] : undefined;
    this.keyCodec = only?.codec ?? tuple(...key.map((column) => column.codec));
    this.bounds = new Int32Array(shape.columns.length + 1);
  }

  get keyNames(): string {
    return this.keyColumns.map((column) => column.name).join(", ");
  }

  /** One-off queries need no key, so only the cache asks for this. */
  checkKey(definition: TableDef): void {
    const theirs = this.keyNames;
    const ours = definition.key.join(", ");
    if (theirs !== ours) {
      throw incompatible(`the key of \`${this.shape.name}\` is (${theirs}), not (${ours})`);
    }
  }

  /** Like every span that a binding returns, it holds until the next is asked for. */
  encodeKey(key: unknown): Span {
    keyWriter.length = 0;
    try {
      this.keyCodec.write(keyWriter, key);
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      // The table's type is too narrow for this key, so no row has it, and none has an empty one.
      keyWriter.length = 0;
    }
    return span(keyWriter.bytes, 0, keyWriter.length);
  }

  /** As the program gives it. */
  keyOf(row: Row): unknown {
    const values = this.keyColumns.map((column) => row[column.name]);
    return values.length === 1 ? values[0] : values;
  }

  readKey(reader: Reader): Span {
    const start = reader.position;
    for (const { codec } of this.keyColumns) {
      if (codec.skip) codec.skip(reader);
      else codec.read(reader);
    }
    return span(reader.bytes, start, reader.position);
  }

  readRow(reader: Reader): Row {
    const { columns, bounds } = this;
    const row = this.copy(this.empty);
    bounds[0] = reader.position;
    for (let at = 0; at < columns.length; at++) {
      this.readColumn(columns[at] as Column, reader, row);
      bounds[at + 1] = reader.position;
    }
    return row;
  }

  keyOfLastRow({ bytes }: Reader): Span {
    keyWriter.length = 0;
    for (const column of this.shape.key) {
      const end = this.bounds[column + 1] as number;
      for (let at = this.bounds[column] as number; at < end; at++) {
        keyWriter.byte(bytes[at] as number);
      }
    }
    return span(keyWriter.bytes, 0, keyWriter.length);
  }

  /** Returns a new row, or `old` itself if the patch touched no column that it has. */
  patch(old: Row, reader: Reader): Row {
    const { mask, columns } = this;
    for (let at = 0; at < mask.length; at++) mask[at] = reader.byte();
    const row = this.copy(old);
    this.passOriginals(old, row);
    let touched = false;
    for (let at = 0; at < mask.length; at++) {
      for (let bits = mask[at] as number; bits !== 0; bits &= bits - 1) {
        const column = columns[8 * at + 31 - Math.clz32(bits & -bits)];
        if (!column) throw new DecodeError("a patch names a column that does not exist");
        this.readColumn(column, reader, row);
        touched ||= column.kept;
      }
    }
    return touched ? row : old;
  }

  /** For a row that takes another's place. */
  passOriginals(from: Row, to: Row): void {
    for (const { originals } of this.trimmedColumns) {
      originals?.set(to, originals.get(from) as Uint8Array);
    }
  }

  /** As `patch`, for a splice. */
  splice(old: Row, reader: Reader): Row {
    const bytes = spliceToPatch(reader, this.columns.length, (at) => {
      const { name, codec, kept, originals } = this.columns[at] as Column;
      return kept ? (originals?.get(old) ?? encode(codec, old[name])) : null;
    });
    const patch = new Reader(bytes);
    const row = this.patch(old, patch);
    patch.finish();
    return row;
  }

  private readColumn(column: Column, reader: Reader, row: Row): void {
    try {
      const start = reader.position;
      const value = column.codec.read(reader);
      column.originals?.set(row, reader.bytes.slice(start, reader.position));
      if (column.kept) row[column.name] = value;
    } catch (error) {
      if (!(this.approximate && error instanceof DecodeError)) throw error;
      throw incompatible(`a value in \`${this.shape.name}\` does not fit: ${error.message}`);
    }
  }

  /** `other` may be a row of an earlier shape, in which the same bytes can mean another value. */
  same(row: Row, other: Row, others: Binding): boolean {
    return this.rowType === others.rowType && this.fingerprint(row) === this.fingerprint(other);
  }

  private fingerprint(row: Row): string {
    keyWriter.length = 0;
    this.rowCodec.write(keyWriter, row);
    return latin1(keyWriter.bytes, 0, keyWriter.length);
  }
}

/**
 * Calls `assign` as a constructor of plain objects. With a literal, V8 would often learn from a
 * snapshot that rows live long, and make all later ones in its old generation, which is slower.
 */
function copier(assign: TableDef["assign"]): (row: Row) => Row {
  if (!assign) return (row) => ({ ...row });
  if (assign.prototype !== Object.prototype) assign.prototype = Object.prototype;
  const Copy = assign as unknown as new (row: Row) => Row;
  return (row) => new Copy(row);
}

function checkColumn(shape: Shape, [name, type]: Field): void {
  const at = shape.columns.findIndex((column) => column[0] === name);
  const theirs = shape.columns[at]?.[1];
  if (theirs === undefined) {
    throw incompatible(
      `\`${shape.name}\` has no column \`${name}\`, or the queries do not select it`,
    );
  }
  // Without a part of its key, a row could be taken for another.
  if (!typesAgree(shape.key.includes(at) ? theirs : trimmed(theirs, type), type)) {
    const [is, not] = [JSON.stringify(theirs), JSON.stringify(type)];
    throw incompatible(`\`${shape.name}.${name}\` is ${is}, not ${not}`);
  }
}
