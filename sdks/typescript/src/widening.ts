/** Types that have only grown: integers got wider, and enums gained variants at the end. */

import { badInteger, DecodeError, Reader, Writer } from "./binary.js";
import * as c from "./codec.js";
import { codecFor, type Field, type Scalar, type Type } from "./types.js";

const WIDER: Partial<Record<Scalar, readonly Type[]>> = {
  u8: ["u16", "u32", "u64"],
  u16: ["u32", "u64"],
  u32: ["u64"],
  i8: ["i16", "i32", "i64"],
  i16: ["i32", "i64"],
  i32: ["i64"],
};

/** Bytes are a list of `u8`. */
function elementOf(type: Type): Type | undefined {
  if (type === "bytes") return "u8";
  return typeof type === "object" && "list" in type ? type.list : undefined;
}

function grewFrom(newer: Type, older: Type, sameBytes: boolean): boolean {
  const grew = (inner: Type, old: Type) => grewFrom(inner, old, sameBytes);
  const fieldsGrew = (fields: readonly Field[], old: readonly Field[]) =>
    old.every(([name, type], at) => fields[at]?.[0] === name && grew(fields[at][1], type));
  const [newElement, oldElement] = [elementOf(newer), elementOf(older)];
  if (newElement && oldElement) return grew(newElement, oldElement);
  // An 8-bit integer is one plain byte, and the wider ones are varints.
  if (sameBytes && (older === "u8" || older === "i8")) return newer === older;
  if (typeof older === "string") return newer === older || WIDER[older]?.includes(newer) === true;
  if (typeof newer === "string" || "list" in older) return false;
  if ("option" in older) return "option" in newer && grew(newer.option, older.option);
  if ("enum" in older) return "enum" in newer && fieldsGrew(newer.enum, older.enum);
  const sameLength = "struct" in newer && newer.struct.length === older.struct.length;
  return sameLength && fieldsGrew(newer.struct, older.struct);
}

/** Whether one of the two types is the other, grown, so that `convert` takes them. */
export function typesAgree(left: Type, right: Type): boolean {
  return grewFrom(left, right, false) || grewFrom(right, left, false);
}

/**
 * Whether a call's type may be used as it is: a value that both types have is the same bytes in
 * each. A call keeps its id when an enum grows, so a variant that the world lacks could be any other
 * by the time that the call runs.
 */
export function fits(ours: Type, worlds: Type): boolean {
  const encodeAlike = grewFrom(worlds, ours, true) || grewFrom(ours, worlds, true);
  return encodeAlike && !hasMoreVariants(ours, worlds);
}

/** The two types must agree. */
function hasMoreVariants(ours: Type, worlds: Type): boolean {
  const worldsParts = partsOf(worlds);
  return partsOf(ours).some((part, at) => {
    const worldsPart = worldsParts[at];
    return !worldsPart || hasMoreVariants(part, worldsPart);
  });
}

function partsOf(type: Type): readonly Type[] {
  const element = elementOf(type);
  if (element) return [element];
  if (typeof type === "string" || "list" in type) return [];
  if ("option" in type) return [type.option];
  return ("enum" in type ? type.enum : type.struct).map(([, part]) => part);
}

/**
 * The world's type without the fields of structs, at any depth, that ours lacks. A tuple keeps its
 * own, since a position does not tell which of them is new.
 */
export function trimmed(worlds: Type, ours: Type): Type {
  if (typeof worlds === "string" || typeof ours === "string") return worlds;
  if ("option" in worlds && "option" in ours)
    return { option: trimmed(worlds.option, ours.option) };
  if ("list" in worlds && "list" in ours) return { list: trimmed(worlds.list, ours.list) };
  const trim = ([name, type]: Field, fields: readonly Field[]): Field | undefined => {
    const own = fields.find((field) => field[0] === name);
    return own && [name, trimmed(type, own[1])];
  };
  if ("enum" in worlds && "enum" in ours) {
    return { enum: worlds.enum.map((variant) => trim(variant, ours.enum) ?? variant) };
  }
  if (!("struct" in worlds && "struct" in ours)) return worlds;
  const isTuple = worlds.struct[0]?.[0] === "0";
  return {
    struct: worlds.struct.flatMap((it) => {
      const kept = trim(it, ours.struct);
      return kept || isTuple ? [kept ?? it] : [];
    }),
  };
}

/**
 * Reads a value as `from` and writes it as `to`, without the fields that `to` lacks. Throws a
 * `DecodeError` if `to` has no such value.
 */
function copy(from: Type, to: Type, reader: Reader, writer: Writer): void {
  const [fromElement, toElement] = [elementOf(from), elementOf(to)];
  if (fromElement && toElement) {
    const length = reader.length();
    writer.number(length);
    for (let left = length; left > 0; left--) copy(fromElement, toElement, reader, writer);
  } else if (typeof from === "string" || typeof to === "string") {
    copyScalar(from, to, reader, writer);
  } else if ("option" in from && "option" in to) {
    const isSome = c.bool.read(reader);
    c.bool.write(writer, isSome);
    if (isSome) copy(from.option, to.option, reader, writer);
  } else if ("enum" in from && "enum" in to) {
    const number = reader.number();
    const [fromVariant, toVariant] = [from.enum[number], to.enum[number]];
    if (!fromVariant || !toVariant) throw new DecodeError(`there is no variant number ${number}`);
    writer.number(number);
    copy(fromVariant[1], toVariant[1], reader, writer);
  } else if ("struct" in from && "struct" in to) {
    let at = 0;
    for (const [name, type] of from.struct) {
      if (to.struct[at]?.[0] === name) copy(type, (to.struct[at++] as Field)[1], reader, writer);
      else copy(type, type, reader, new Writer());
    }
  }
}

function copyScalar(from: Type, to: Type, reader: Reader, writer: Writer): void {
  const value = codecFor(from).read(reader);
  try {
    // Of two integers that differ, one has at most 32 bits, so a value that fits is exact.
    codecFor(to).write(writer, from === to ? value : Number(value));
  } catch (error) {
    throw error instanceof TypeError ? badInteger() : error;
  }
}

/** The bytes of a value of `from` as those of `to`. The two types must agree. */
export function convert(from: Type, to: Type, bytes: Uint8Array): Uint8Array {
  const [reader, writer] = [new Reader(bytes), new Writer()];
  copy(from, to, reader, writer);
  reader.finish();
  return writer.finish();
}

/**
 * For the program's values of type `ours` in the bytes of `theirs`. The two types must agree, but to
 * read, it is enough that they do once `theirs` is trimmed.
 */
export function codecAcross(theirs: Type, ours: Type): c.Codec<unknown> {
  const codec = codecFor(ours);
  if (JSON.stringify(theirs) === JSON.stringify(ours)) return codec;
  const scratch = new Writer();
  return {
    read(reader) {
      scratch.length = 0;
      copy(theirs, ours, reader, scratch);
      return codec.read(new Reader(scratch.bytes));
    },
    write: (writer, value) => copy(ours, theirs, new Reader(c.encode(codec, value)), writer),
  };
}
