/** Converts values between the world's version of a type and the program's, as `docs/internals/protocol.md` says. */

import { DecodeError, Reader, toHex, Writer } from "./binary.js";
import * as c from "./codec.js";
import { codecFor, type Field, isOption, type Type } from "./types.js";

export interface Recode {
  /** Throws a `DecodeError` if the second type has no such value. */
  apply(reader: Reader, writer: Writer): void;
  /** Whether every value of the first type is the same bytes in the second. */
  readonly isCopy?: boolean;
  /** Whether two values can become one. */
  readonly isLossy?: boolean;
}

/** Two types differ in a way that cannot be bridged. */
export class Mismatch extends Error {}

/** `null` in place of a `Mismatch`. */
export function ifMatching<T>(match: () => T): T | null {
  try {
    return match();
  } catch (error) {
    if (error instanceof Mismatch) return null;
    throw error;
  }
}

export function isSameType(left: Type, right: Type): boolean {
  return JSON.stringify(left) === JSON.stringify(right);
}

/** Where one of `fields` is among `others`, or -1. */
export function counterpart(field: Field, fields: readonly Field[], others: readonly Field[]) {
  const at = others.findIndex(([name]) => name === field[0]);
  const isRenamed = (other: Field) =>
    (field.was === other[0] || other.was === field[0]) && !has(fields, other[0]);
  return at >= 0 ? at : others.findIndex(isRenamed);
}

export function isAmong(field: Field, names: readonly string[]): boolean {
  return names.some((name) => name === field[0] || name === field.was);
}

/** A name in `gone` counts at every depth, unless the list has its places too, as in `.pet.name`. */
export function isGone(field: Field, gone: readonly string[]): boolean {
  const here = gone.filter((it) => !hasPlace(gone, it)).map((it) => it.replace(/^\./, ""));
  return isAmong(field, here);
}

/** The list as it applies inside the world's `field`. A place leaves out the numbers of unnamed fields. */
export function goneInside(gone: readonly string[], field: string): readonly string[] {
  if (/^\d/.test(field)) return gone;
  return gone.flatMap((it) => {
    if (it.startsWith(`.${field}.`)) return it.slice(field.length + 1);
    return it.startsWith(".") || hasPlace(gone, it) ? [] : it;
  });
}

/** The marks of the orders of tuples that publishes have given up. */
export function formerOrders(gone: readonly string[] = []): readonly string[] {
  return gone.filter((it) => it.startsWith("("));
}

function hasPlace(gone: readonly string[], name: string): boolean {
  const end = `.${name}`;
  return gone.some((it) => it.endsWith(end));
}

/** The encoded value of a field that the other version lacks. */
export function standIn(field: Field): Uint8Array | null {
  const bytes = field.default ?? (isOption(field[1]) ? [0] : null);
  return bytes && Uint8Array.from(bytes);
}

export function convert(recode: Recode, bytes: Uint8Array): Uint8Array {
  const [reader, writer] = [new Reader(bytes), new Writer()];
  recode.apply(reader, writer);
  reader.finish();
  return writer.finish();
}

/** `null` if there is no way or no value, or the second type has no such value. */
export function converted(recode: Recode | null, bytes: Uint8Array | null): Uint8Array | null {
  try {
    return recode && bytes && convert(recode, bytes);
  } catch (error) {
    if (error instanceof DecodeError) return null;
    throw error;
  }
}

/** Reads the world's bytes as the program's values. */
export function readerAcross(worlds: Type, ours: Type, gone: readonly string[]) {
  const codec = codecFor(ours);
  if (isSameType(worlds, ours)) return codec;
  const recode = new Crossing("reading", gone).recode(worlds, ours);
  const scratch = new Writer();
  return {
    read(reader: Reader): unknown {
      scratch.length = 0;
      recode.apply(reader, scratch);
      return codec.read(new Reader(scratch.bytes));
    },
  };
}

export class Crossing {
  constructor(
    private readonly direction: "reading" | "sending",
    /** A field of the program's with one of these names needs its counterpart. */
    private readonly gone: readonly string[],
    /** Called whenever a conversion gives a field its default, or an `f32` more digits. */
    private readonly onMadeUp?: () => void,
  ) {}

  /** Throws a `Mismatch`. */
  recode(from: Type, to: Type): Recode {
    if (typeof from === "object" && typeof to === "object") {
      if ("struct" in from && "struct" in to) return this.fields(from.struct, to.struct);
      if ("enum" in from && "enum" in to) return this.variants(from.enum, to.enum);
    }
    if (isOption(from) && isOption(to)) {
      return repeated((reader) => Number(c.bool.read(reader)), this.recode(from.option, to.option));
    }
    if (isEmpty(to)) return this.drop(["0", from]);
    if (isOption(to)) {
      return isEmpty(from) && !isEmpty(to.option)
        ? this.makingUp({ apply: (_, writer) => writer.byte(0) })
        : after((_, writer) => writer.byte(1), this.recode(from, to.option));
    }
    if (isOption(from)) return after(requireValue, this.recode(from.option, to));
    if (from === to || (from === "string" && to === "bytes")) return copy(from);
    const [fromElement, toElement] = [from, to].map(elementOf);
    if (fromElement && toElement) {
      return repeated((reader) => reader.length(), this.recode(fromElement, toElement));
    }
    if (from === "f32" && isNumber(to)) return this.makingUp(number(from, to));
    if (isNumber(from) && isNumber(to)) return number(from, to);
    throw new Mismatch(`${JSON.stringify(from)} does not become ${JSON.stringify(to)}`);
  }

  private makingUp(recode: Recode): Recode {
    return this.onMadeUp ? after(this.onMadeUp, recode) : recode;
  }

  private fields(from: readonly Field[], to: readonly Field[]): Recode {
    if (this.direction === "reading") this.checkUnmatched(to, from);
    else this.checkUnmatched(from, to);
    const found = matches(from, to);
    const parts = to.map((field, at) => {
      const old = from[found[at] as number];
      if (old) return this.part(old, field);
      const bytes = standIn(field);
      if (!bytes) throw new Mismatch(`the field \`${field[0]}\` has no value and no default`);
      return this.makingUp({ apply: (_, writer) => writer.raw(bytes) });
    });
    const isInOrder = from.length === to.length && found.every((old, at) => old === at);
    const skipped = from.map((it, at) => (found.includes(at) ? passOver(it[1]) : this.drop(it)));
    const starts = new Int32Array(from.length);
    return {
      isCopy: isInOrder && parts.every((part) => part.isCopy),
      isLossy:
        parts.some((part) => part.isLossy) ||
        from.some(([, type], at) => !found.includes(at) && !isEmpty(type)),
      apply(reader, writer) {
        if (isInOrder) {
          for (const part of parts) part.apply(reader, writer);
          return;
        }
        for (let at = 0; at < skipped.length; at++) {
          starts[at] = reader.position;
          skipped[at]?.apply(reader, writer);
        }
        const end = reader.position;
        for (let at = 0; at < parts.length; at++) {
          reader.position = starts[found[at] as number] ?? end;
          parts[at]?.apply(reader, writer);
        }
        reader.position = end;
      },
    };
  }

  private variants(from: readonly Field[], to: readonly Field[]): Recode {
    const found = matches(from, to);
    const isReading = this.direction === "reading";
    const parts = from.map((variant, at): Recode => {
      const position = found.lastIndexOf(at);
      const own = to[position];
      if (own) {
        const payload = this.part(variant, own);
        const isCopy = position === at && payload.isCopy === true;
        return { ...after((_, writer) => writer.number(position), payload), isCopy };
      }
      if (!isReading) return { apply: () => noVariant(variant[0]) };
      return after((_, writer) => c.writeUnknownVariant(writer, variant[0]), passOver(variant[1]));
    });
    return {
      isCopy: parts.every((part) => part.isCopy),
      isLossy: parts.some((part) => part.isLossy),
      apply(reader, writer) {
        const position = reader.number();
        const part = parts[position];
        if (part) return part.apply(reader, writer);
        if (isReading || position !== c.UNKNOWN_VARIANT) noVariant(position);
        const name = reader.string();
        const worlds = to.findIndex((it) => it[0] === name && isEmpty(it[1]));
        if (worlds < 0) noVariant(name);
        writer.number(worlds);
      },
    };
  }

  /** Only its default may be left out of what is sent. */
  private drop(field: Field): Recode {
    const skip = passOver(field[1]);
    if (this.direction === "reading") return skip;
    const expected = toHex(standIn(field) ?? new Uint8Array());
    return {
      ...skip,
      apply(reader, writer) {
        const start = reader.position;
        skip.apply(reader, writer);
        if (toHex(reader.bytes.subarray(start, reader.position)) === expected) return;
        throw new DecodeError(`the world lacks \`${field[0]}\`, and it does not have its default`);
      },
    };
  }

  private part(from: Field, to: Field): Recode {
    const [worlds] = this.direction === "reading" ? from : to;
    try {
      const inside = new Crossing(this.direction, goneInside(this.gone, worlds), this.onMadeUp);
      return inside.recode(from[1], to[1]);
    } catch (error) {
      throw error instanceof Mismatch ? new Mismatch(`\`${to[0]}\`: ${error.message}`) : error;
    }
  }

  private checkUnmatched(ours: readonly Field[], worlds: readonly Field[]): void {
    const gone = ours.find((it) => counterpart(it, ours, worlds) < 0 && isGone(it, this.gone));
    if (gone) throw new Mismatch(`the field \`${gone[0]}\` is gone`);
    // A client that is two renames ahead has no name left in common with the world. One that is behind
    // would look the same, so the world lists such a field as `NAME?` when it drops it.
    const renamed = ours.find(
      (it) =>
        it.was !== undefined &&
        counterpart(it, ours, worlds) < 0 &&
        !this.gone.includes(`${it[0]}?`),
    );
    const other = renamed && worlds.find((it) => counterpart(it, worlds, ours) < 0);
    if (other) throw new Mismatch(`the field \`${renamed[0]}\` may once have been \`${other[0]}\``);
    // The payload of `Loot(Reward)` is the reward itself, and that of `Loot(Reward, bool)` a tuple.
    const isOneATuple = ours[0] && worlds[0] && (ours[0][0] === "0") !== (worlds[0][0] === "0");
    if (isOneATuple && ours.every((it) => counterpart(it, ours, worlds) < 0)) {
      throw new Mismatch("a tuple does not match named fields");
    }
    // Only a default shows that a tuple's last parts are the new ones.
    if (ours[0]?.[0] === "0" && !worlds.slice(ours.length).every(standIn)) {
      throw new Mismatch("a tuple has grown, and its last part has no default");
    }
  }
}

function has(fields: readonly Field[], name: string | undefined): boolean {
  return fields.some((field) => field[0] === name);
}

/** For each of `to`, its position in `from`. */
function matches(from: readonly Field[], to: readonly Field[]): number[] {
  checkReusedNames(from, to);
  return to.map((field) => counterpart(field, to, from));
}

/** Throws a `Mismatch` if a name means one thing to the program and another to the world. */
export function checkReusedNames(from: readonly Field[], to: readonly Field[]): void {
  const isInBoth = (name: string | undefined) => has(from, name) && has(to, name);
  const reuseIn = (later: readonly Field[], earlier: readonly Field[]) =>
    later
      .filter((it) => it.was !== undefined && has(earlier, it.was) && !has(earlier, it[0]))
      .find((it, at, all) => isInBoth(it.was) || all.findIndex(({ was }) => was === it.was) < at);
  // The other side has both its former name and a field that had its own, and either may be the later.
  const tornIn = (fields: readonly Field[], others: readonly Field[]) =>
    fields.find((it) => {
      const isTied = (other: Field) =>
        (it.was === other[0] || other.was === it[0]) && !has(fields, other[0]);
      return it.was !== undefined && !has(others, it[0]) && others.filter(isTied).length > 1;
    });
  const renamed = reuseIn(from, to) ?? reuseIn(to, from) ?? tornIn(from, to) ?? tornIn(to, from);
  if (renamed) throw new Mismatch(`the name \`${renamed.was}\` has passed to something else`);
}

export function isEmpty(type: Type): boolean {
  return typeof type === "object" && "struct" in type && type.struct.every((it) => isEmpty(it[1]));
}

export function isNumber(type: Type): boolean {
  return typeof type === "string" && /^[uif]\d/.test(type);
}

/** Bytes are a list of `u8`. */
export function elementOf(type: Type): Type | undefined {
  if (type === "bytes") return "u8";
  return typeof type === "object" && "list" in type ? type.list : undefined;
}

function passOver(type: Type): Recode {
  const codec = codecFor(type);
  return { apply: codec.skip ?? codec.read, isLossy: !isEmpty(type) };
}

function copy(type: Type): Recode {
  const skip = passOver(type);
  return {
    isCopy: true,
    apply(reader, writer) {
      const start = reader.position;
      skip.apply(reader, writer);
      for (let at = start; at < reader.position; at++) writer.byte(reader.bytes[at] as number);
    },
  };
}

function after(first: Recode["apply"], inner: Recode): Recode {
  return {
    isLossy: inner.isLossy === true,
    apply(reader, writer) {
      first(reader, writer);
      inner.apply(reader, writer);
    },
  };
}

/** An option is a list of none or one. */
function repeated(readCount: (reader: Reader) => number, inner: Recode): Recode {
  return {
    ...inner,
    apply(reader, writer) {
      const count = readCount(reader);
      writer.number(count);
      for (let left = count; left > 0; left--) inner.apply(reader, writer);
    },
  };
}

/** An 8-bit integer is one plain byte, and the wider ones are varints. */
export function widensInPlace(from: Type, to: Type): boolean {
  return /^([ui])(16\1(32|64)|32\1(64))$/.test(`${from}${to}`);
}

function number(from: Type, to: Type): Recode {
  const [source, target] = [codecFor(from), codecFor(to)];
  const isFloat = (type: Type) => type === "f32" || type === "f64";
  const fit = (value: number | bigint): number | bigint | null => {
    if (isFloat(to)) {
      const float = to === "f32" ? Math.fround(Number(value)) : Number(value);
      return isFloat(from) || BigInt(float) === BigInt(value) ? Number(value) : null;
    }
    if (to !== "u64" && to !== "i64") return Number(value);
    return Number.isInteger(Number(value)) ? BigInt(value) : null;
  };
  return {
    isCopy: widensInPlace(from, to),
    isLossy: isFloat(from) && to !== "f64",
    apply(reader, writer) {
      const value = source.read(reader) as number | bigint;
      try {
        target.write(writer, fit(value));
      } catch (error) {
        throw error instanceof TypeError ? new DecodeError(`${value} does not fit ${to}`) : error;
      }
    },
  };
}

function requireValue(reader: Reader): void {
  if (!c.bool.read(reader)) throw new DecodeError("a value that is required is missing");
}

function noVariant(name: string | number): never {
  throw new DecodeError(`there is no variant \`${name}\``);
}
