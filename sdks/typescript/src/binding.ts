/**
 * Turns the bytes of one table's shape into rows.
 *
 * With a `TableDef`, columns are matched by name and read as the definition's types, so a client keeps
 * playing with other releases of the game. Without one, rows have all the shape's columns.
 */

import { DecodeError, latin1, Reader, type Span, Writer } from "./binary.js";
import { type Codec, decode, encode, record, template } from "./codec.js";
import type { TableDef } from "./definitions.js";
import { broken, incompatible } from "./errors.js";
import { Key } from "./key.js";
import type { Shape } from "./protocol.js";
import { spliceToPatch } from "./splice.js";
import { codecFor, type Field } from "./types.js";
import {
  Crossing,
  checkReusedNames,
  convert,
  counterpart,
  goneInside,
  ifMatching,
  isAmong,
  isGone,
  isSameType,
  Mismatch,
  type Recode,
  readerAcross,
  standIn,
} from "./versions.js";

export type Row = Record<string, unknown>;

interface Column {
  /** The program's name for it. */
  readonly name: string;
  readonly codec: Pick<Codec<unknown>, "read">;
  /** False if the program's rows do not have it. */
  readonly kept: boolean;
  /** Whether its type is not quite the definition's. */
  readonly differs: boolean;
  /** A value as the world encodes it, which a splice edits. */
  readonly encode: (value: unknown) => Uint8Array;
  /** If the program's value cannot give those bytes back: each row's. */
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
  private readonly keyCodecs: readonly Codec<unknown>[];
  /** The program's. */
  key: Key;
  /** Set if that is not the world's. */
  private keyRecodes: { readonly toProgram: Recode; readonly toWorld: Recode } | null = null;
  /** Whether there can be rows that the program's key cannot tell apart. */
  checksKeys = false;
  /** Where each column of the last row read starts, and where that row ends. */
  private readonly bounds: Int32Array;
  private readonly rowType: string;
  private readonly rowCodec: Codec<Row>;
  private readonly mask: Uint8Array;

  constructor(
    readonly shape: Shape,
    definition: TableDef | undefined,
  ) {
    const fields = definition?.columns ?? shape.columns;
    // Another column may have the former name of one that was left out.
    const unselected = shape.gone?.slice(0, shape.unselected ?? 0);
    const places = fields.map((field) =>
      unselected?.includes(field[0]) ? -1 : counterpart(field, fields, shape.columns),
    );
    this.copy = copier(definition?.assign);
    this.empty = this.copy(template(fields.map(([name]) => name)));
    for (const field of fields.filter((_, at) => places[at] === -1)) {
      this.empty[field[0]] = valueWithoutColumn(shape, field);
    }
    explaining(`\`${shape.name}\``, () => checkReusedNames(shape.columns, fields));
    this.columns = shape.columns.map((it, at) => bindColumn(shape, it, fields[places.indexOf(at)]));
    this.trimmedColumns = this.columns.filter((column) => column.originals);
    this.rowType = JSON.stringify(fields);
    this.rowCodec = record(fields.map(([name, type]) => [name, codecFor(type)]));
    this.mask = new Uint8Array(Math.ceil(shape.columns.length / 8));

    this.key = new Key(shape.key.flatMap((at) => shape.columns.slice(at, at + 1)));
    if (this.key.columns.length < shape.key.length)
      throw broken(`\`${shape.name}\` has a bad shape`);
    this.bounds = new Int32Array(shape.columns.length + 1);
    this.keyCodecs = this.key.columns.map(([, type]) => codecFor(type));
  }

  /** One-off queries need no key, so only the cache asks for this. */
  useKey(definition: TableDef): void {
    const { name, columns, key } = this.shape;
    const gone = goneFields(this.shape);
    const own = Key.of(definition);
    const difference = `the key of \`${name}\` is (${this.key.names}), not (${own.names})`;
    const hasMoved = definition.columns.some((column) => {
      const at = counterpart(column, definition.columns, columns);
      return at >= 0 && key.includes(at) !== own.columns.includes(column);
    });
    if (hasMoved || (key.length === 0) !== (own.columns.length === 0))
      throw incompatible(difference);
    const [worlds, ours] = [{ struct: this.key.columns }, { struct: own.columns }];
    this.key = own;
    if (isSameType(worlds, ours)) return;
    this.keyRecodes = explaining(difference, () => ({
      toProgram: new Crossing("reading", gone).recode(worlds, ours),
      toWorld: new Crossing("sending", gone).recode(ours, worlds),
    }));
    this.checksKeys = this.keyRecodes.toProgram.isLossy === true;
  }

  /** Whether the key comes back from the program's type as it was. */
  holds({ bytes, start, end }: Span): boolean {
    const { toProgram, toWorld } = this.keyRecodes ?? {};
    if (!toProgram || !toWorld) return true;
    try {
      const back = convert(toWorld, convert(toProgram, bytes.subarray(start, end)));
      return latin1(back, 0, back.length) === latin1(bytes, start, end);
    } catch (error) {
      if (error instanceof DecodeError) return false;
      throw error;
    }
  }

  /** Like every span that a binding returns, it holds until the next is asked for. */
  encodeKey(key: unknown): Span {
    keyWriter.length = 0;
    try {
      if (!this.keyRecodes) this.key.codec.write(keyWriter, key);
      else this.keyRecodes.toWorld.apply(new Reader(encode(this.key.codec, key)), keyWriter);
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      // The table's type is too narrow for this key, so no row has it, and none has an empty one.
      keyWriter.length = 0;
    }
    return span(keyWriter.bytes, 0, keyWriter.length);
  }

  readKey(reader: Reader): Span {
    const start = reader.position;
    for (const codec of this.keyCodecs) {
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
      const { name, encode, kept, originals } = this.columns[at] as Column;
      return kept ? (originals?.get(old) ?? encode(old[name])) : null;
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
      if (!(column.differs && error instanceof DecodeError)) throw error;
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

/** An unselected column's name says nothing of the fields inside other columns. */
function goneFields({ gone = [], unselected }: Shape): readonly string[] {
  return gone.slice(unselected);
}

function bindColumn(shape: Shape, worlds: Field, own: Field | undefined): Column {
  const [name, type] = own ?? worlds;
  if (own?.orders?.some((it) => shape.gone?.includes(it))) {
    throw incompatible(`unnamed fields in \`${shape.name}.${name}\` have changed places`);
  }
  const [is, not] = [worlds[1], type].map((it) => JSON.stringify(it));
  const [codec, differs] = [codecFor(type), is !== not];
  const plain = {
    name,
    codec,
    kept: own !== undefined,
    differs,
    encode: (value: unknown): Uint8Array => encode(codec, value),
    originals: null,
  };
  if (!differs) return plain;
  const gone = goneInside(goneFields(shape), worlds[0]);
  return explaining(`\`${shape.name}.${name}\` is ${is}, not ${not}`, () => {
    const { isLossy } = new Crossing("reading", gone).recode(worlds[1], type);
    const back = isLossy
      ? null
      : ifMatching(() => new Crossing("sending", []).recode(type, worlds[1]));
    return {
      ...plain,
      codec: readerAcross(worlds[1], type, gone),
      encode: back ? (value) => convert(back, plain.encode(value)) : plain.encode,
      originals: back ? null : new WeakMap(),
    };
  });
}

function valueWithoutColumn(shape: Shape, field: Field): unknown {
  const { name, gone = [], unselected = 0 } = shape;
  const isNeeded = isAmong(field, gone.slice(0, unselected)) || isGone(field, goneFields(shape));
  const bytes = standIn(field);
  if (bytes && !isNeeded) return decode(codecFor(field[1]), bytes);
  throw incompatible(`\`${name}\` has no column \`${field[0]}\`, or the queries do not select it`);
}

function explaining<T>(difference: string, match: () => T): T {
  try {
    return match();
  } catch (error) {
    throw error instanceof Mismatch ? incompatible(`${difference}: ${error.message}`) : error;
  }
}
