/**
 * Worldkeep's encoding, as parts to build from. Writing checks its value, and throws a `TypeError`
 * that names the field, so nothing is wrapped or left out in silence.
 */

import { badInteger, DecodeError, Reader, toHex, Writer } from "./binary.js";
import { isBytes, kindOf } from "./realms.js";

export interface Codec<T> {
  read(reader: Reader): T;
  write(writer: Writer, value: T): void;
  /** Passes over a value unchecked, where that is cheaper than reading it. */
  skip?(reader: Reader): void;
}

export type ValueOf<C> = C extends Codec<infer T> ? T : never;

export function encode<T>(codec: Codec<T>, value: T): Uint8Array<ArrayBuffer> {
  const writer = new Writer();
  codec.write(writer, value);
  return writer.finish();
}

export function decode<T>(codec: Pick<Codec<T>, "read">, bytes: Uint8Array): T {
  const reader = new Reader(bytes);
  const value = codec.read(reader);
  reader.finish();
  return value;
}

function expect(holds: boolean, expected: string, found: unknown): void {
  if (holds) return;
  const shown = typeof found === "object" && found !== null ? "an object" : String(found);
  throw new TypeError(`expected ${expected}, found ${shown.slice(0, 80)} (${typeof found})`);
}

function integer(name: string, bits: number, signed: boolean): Codec<number> {
  const count = 2 ** bits;
  const min = signed ? -count / 2 : 0;
  return {
    read(reader) {
      if (bits === 8) return signed ? (reader.byte() << 24) >> 24 : reader.byte();
      const value = reader.number();
      if (value >= count) throw badInteger();
      return signed ? (value >>> 1) ^ -(value & 1) : value;
    },
    write(writer, value) {
      expect(Number.isInteger(value) && value >= min && value < min + count, name, value);
      if (bits === 8) writer.byte(value);
      else writer.number(signed ? ((value << 1) ^ (value >> 31)) >>> 0 : value);
    },
  };
}

/** Also takes a number, if it is exact. */
function wideInteger(name: string, signed: boolean): Codec<bigint> {
  return {
    read(reader) {
      const value = reader.bigint();
      return signed ? (value >> 1n) ^ -(value & 1n) : value;
    },
    skip: (reader) => reader.skipVarint(),
    write(writer, given) {
      expect(typeof given === "bigint" || Number.isSafeInteger(given), name, given);
      const value = BigInt(given);
      expect(
        (signed ? BigInt.asIntN(64, value) : BigInt.asUintN(64, value)) === value,
        name,
        value,
      );
      writer.bigint(signed ? (value << 1n) ^ (value >> 63n) : value);
    },
  };
}

function float(size: 4 | 8): Codec<number> {
  return {
    read: (reader) => reader.float(size),
    write(writer, value) {
      expect(typeof value === "number", "a number", value);
      if (size === 4)
        expect(Number.isFinite(Math.fround(value)) === Number.isFinite(value), "f32", value);
      writer.float(size, value);
    },
  };
}

export const u8 = integer("u8", 8, false);
export const u16 = integer("u16", 16, false);
export const u32 = integer("u32", 32, false);
export const i8 = integer("i8", 8, true);
export const i16 = integer("i16", 16, true);
export const i32 = integer("i32", 32, true);
export const u64 = wideInteger("u64", false);
export const i64 = wideInteger("i64", true);
export const f32 = float(4);
export const f64 = float(8);
/** A `u64` that counts up from 0, such as an offset, and so never leaves a number's exact range. */
export const counter = integer("a count", 53, false);

export const bool: Codec<boolean> = {
  read(reader) {
    const byte = reader.byte();
    if (byte > 1) throw noVariant(byte);
    return byte === 1;
  },
  write(writer, value) {
    expect(typeof value === "boolean", "a boolean", value);
    writer.byte(value ? 1 : 0);
  },
};

export const string: Codec<string> = {
  read: (reader) => reader.string(),
  skip: (reader) => reader.skip(reader.length()),
  write(writer, value) {
    expect(typeof value === "string", "a string", value);
    writer.string(value);
  },
};

export const bytes: Codec<Uint8Array> = {
  read: (reader) => new Uint8Array(reader.take(reader.length())),
  write(writer, value) {
    expect(isBytes(value), "a Uint8Array", value);
    writer.number(value.length);
    writer.raw(value);
  },
};

/** An identity or a world. */
export const opaqueId: Codec<string> = {
  read: (reader) => toHex(reader.bytes, reader.skip(16), reader.position),
  skip: (reader) => reader.skip(16),
  write(writer, value) {
    expect(typeof value === "string" && value.length === 32, "32 hexadecimal digits", value);
    writer.hex(value);
  },
};

export const unit: Codec<undefined> = {
  read: () => undefined,
  write(_, value: unknown) {
    if (value !== undefined && value !== null) expectOnly(NO_NAMES, value);
  },
};

const NO_NAMES: ReadonlySet<string> = new Set();

function expectOnly(names: ReadonlySet<string>, value: unknown): void {
  // A `Map` or a promise has no fields, and would pass for an object whose options are all absent.
  expect(kindOf(value) === "Object" || Array.isArray(value), "an object", value);
  for (const name of Object.keys(value as object)) {
    if (!names.has(name) && (value as Record<string, unknown>)[name] !== undefined) {
      throw new TypeError(`there is no field \`${name}\``);
    }
  }
}

/** Refuses an object with any other field, which may be a misspelling of one that is optional. */
export function onlyFields<T>(fields: readonly string[], inner: Codec<T>): Codec<T> {
  const names = new Set(fields);
  return {
    read: inner.read,
    write(writer, value) {
      expectOnly(names, value);
      inner.write(writer, value);
    },
  };
}

/** Whether an option of `inner` is none. `undefined` is the unit's own value. */
export function isAbsent(inner: Codec<unknown>, value: unknown): boolean {
  return value === null || (value === undefined && inner !== unit);
}

export function option<T>(inner: Codec<T>): Codec<T | null> {
  return {
    read: (reader) => (bool.read(reader) ? inner.read(reader) : null),
    write(writer, value) {
      const absent = isAbsent(inner, value);
      bool.write(writer, !absent);
      if (!absent) inner.write(writer, value as T);
    },
  };
}

export function list<T>(element: Codec<T>): Codec<readonly T[]> {
  return {
    read(reader) {
      const values = [];
      for (let left = reader.length(); left > 0; left--) values.push(element.read(reader));
      return values;
    },
    write(writer, values) {
      expect(Array.isArray(values), "an array", values);
      writer.number(values.length);
      for (const [at, value] of values.entries()) writePart(element, writer, value, at);
    },
  };
}

export function tuple<T extends readonly unknown[]>(
  ...parts: { [K in keyof T]: Codec<T[K]> }
): Codec<Readonly<T>> {
  return {
    read: (reader) => parts.map((part) => part.read(reader)) as unknown as T,
    write(writer, values) {
      const fits = Array.isArray(values) && values.length === parts.length;
      expect(fits, `an array of ${parts.length}`, values);
      for (let at = 0; at < parts.length; at++) {
        writePart(parts[at] as Codec<unknown>, writer, values[at], at);
      }
    },
  };
}

export type Fields = readonly (readonly [name: string, codec: Codec<unknown>])[];

/** Copies of it all have one hidden class, and a field called `__proto__` is only a field. */
export function template(names: readonly string[]): Record<string, unknown> {
  return { ...Object.fromEntries(names.map((name) => [name, null])) };
}

export function record(fields: Fields): Codec<Record<string, unknown>> {
  const empty = template(fields.map(([name]) => name));
  return {
    read(reader) {
      const value = { ...empty };
      for (const field of fields) value[field[0]] = field[1].read(reader);
      return value;
    },
    write(writer, value) {
      expect(typeof value === "object" && value !== null, "an object", value);
      for (const [name, codec] of fields) writePart(codec, writer, value[name], name);
    },
  };
}

/** Within the SDK, a variant that the program's type lacks is this position, and then its name. */
export const UNKNOWN_VARIANT = 0xffff_ffff;

export function writeUnknownVariant(writer: Writer, name: string): void {
  writer.number(UNKNOWN_VARIANT);
  string.write(writer, name);
}

/** One that `mayGrow` also has the variants of later releases. */
export function union(
  variants: Fields,
  mayGrow = false,
): Codec<{ tag: string; value?: unknown; unknown?: true }> {
  return {
    read(reader) {
      const index = reader.number();
      const variant = variants[index];
      if (!variant) {
        if (mayGrow && index === UNKNOWN_VARIANT) return { tag: reader.string(), unknown: true };
        throw noVariant(index);
      }
      const [tag, codec] = variant;
      return codec === unit ? { tag } : { tag, value: codec.read(reader) };
    },
    write(writer, value) {
      const index = variants.findIndex(([tag]) => tag === value?.tag);
      const variant = variants[index];
      if (!variant) {
        if (mayGrow && value?.unknown) return writeUnknownVariant(writer, value.tag);
        const tags = variants.map(([tag]) => tag).join(", ");
        throw new TypeError(`expected a tag among ${tags}, found ${value?.tag}`);
      }
      writer.number(index);
      writePart(variant[1], writer, value.value, value.tag);
    },
  };
}

type Codecs = Record<string, Codec<unknown>>;
type Variant<Tag, T> = [T] extends [undefined]
  ? { readonly tag: Tag }
  : { readonly tag: Tag; readonly value: T };

/** A `record` whose type is known when compiling. */
export function struct<C extends Codecs>(fields: C) {
  return record(Object.entries(fields)) as Codec<{ readonly [K in keyof C]: ValueOf<C[K]> }>;
}

/** A `union` whose type is known when compiling. */
export function variants<C extends Codecs>(cases: C) {
  type Any = { [K in keyof C]: Variant<K, ValueOf<C[K]>> }[keyof C];
  return union(Object.entries(cases)) as unknown as Codec<Any>;
}

/** For a type that contains itself. */
export function lazy<T>(get: () => Codec<T>): Codec<T> {
  return { read: (reader) => get().read(reader), write: (out, value) => get().write(out, value) };
}

export function mapped<A, B>(inner: Codec<A>, from: (a: A) => B, to: (b: B) => A): Codec<B> {
  return {
    read: (reader) => from(inner.read(reader)),
    write: (writer, value) => inner.write(writer, to(value)),
  };
}

function writePart<T>(codec: Codec<T>, writer: Writer, value: T, name: string | number): void {
  try {
    codec.write(writer, value);
  } catch (error) {
    throw error instanceof TypeError ? new TypeError(`in \`${name}\`: ${error.message}`) : error;
  }
}

function noVariant(index: number): DecodeError {
  return new DecodeError(`there is no variant number ${index}`);
}
