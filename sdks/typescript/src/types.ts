/** The types of columns, arguments and results, as values. */

import * as c from "./codec.js";

/** In the order of their numbers on the wire. */
const SCALARS = {
  bool: c.bool,
  u8: c.u8,
  u16: c.u16,
  u32: c.u32,
  u64: c.u64,
  i8: c.i8,
  i16: c.i16,
  i32: c.i32,
  i64: c.i64,
  f32: c.f32,
  f64: c.f64,
  string: c.string,
  bytes: c.bytes,
  timestamp: c.i64,
  duration: c.u64,
  identity: c.opaqueId,
};

export type Scalar = keyof typeof SCALARS;
export type Field = readonly [name: string, type: Type] & FieldVersions;
/** What lets a field meet other versions of its type. */
interface FieldVersions {
  /** Its encoded value wherever another version lacks it. */
  readonly default?: Uint8Array | readonly number[];
  readonly was?: string;
  /** A column's: a mark for the order of each tuple in it. */
  readonly orders?: readonly string[];
  /** A variant's number, unless it follows the one before. Only the world's types have it. */
  readonly number?: bigint;
}
export type Type =
  | Scalar
  | { readonly option: Type }
  | { readonly list: Type }
  | { readonly struct: readonly Field[]; readonly isArray?: true }
  | { readonly enum: readonly Field[] };

/** 32 hexadecimal digits. */
export type Identity = string;
/** Microseconds since 1970 UTC. */
export type Timestamp = bigint;
/** Microseconds. */
export type Duration = bigint;

/** A variant of a later release than the bindings'. Its payload is left out. */
export interface UnknownVariant {
  readonly tag: string;
  readonly unknown: true;
}

/** The generated types list only the known variants, so that a `switch` over those stays complete. */
export function isUnknown(variant: { readonly tag: string }): variant is UnknownVariant {
  return "unknown" in variant;
}

/** For generated code. */
export function field(name: string, type: Type, versions: FieldVersions): Field {
  return Object.assign([name, type] as const, versions);
}

/** For generated code. On the wire an array is a struct of numbered fields. */
export function array(element: Type, length: number): Type {
  return { struct: Array.from({ length }, (_, at) => [String(at), element]), isArray: true };
}

export function isOption(type: Type): type is { readonly option: Type } {
  return typeof type === "object" && "option" in type;
}

export function codecFor(type: Type): c.Codec<unknown> {
  if (typeof type === "string") return SCALARS[type];
  if ("option" in type) {
    const inner = codecFor(type.option);
    // An option inside an option is wrapped in an array, to tell the two nulls apart.
    return c.option<unknown>(isOption(type.option) ? c.tuple(inner) : inner);
  }
  if ("list" in type) return c.list(codecFor(type.list));
  if ("enum" in type)
    return c.onlyFields(["tag", "value", "unknown"], c.union(codecsFor(type.enum), true));
  if (type.isArray) return c.tuple(...type.struct.map(([, element]) => codecFor(element)));
  if (type.struct.length === 0) return c.unit;
  return c.onlyFields(
    type.struct.map(([name]) => name),
    c.record(codecsFor(type.struct)),
  );
}

function codecsFor(fields: readonly Field[]): c.Fields {
  return fields.map(([name, type]) => [name, codecFor(type)]);
}

const attributeList = c.list(c.tuple(c.u32, c.bytes));

/**
 * For something in a schema, from its name on, which attributes may precede. `known` has the tag and the
 * codec of each that is wanted, and the value gets a property for each that is there.
 */
export function withAttributes<
  T extends object,
  A extends Record<string, readonly [number, c.Codec<unknown>]>,
>(
  inner: c.Codec<T>,
  known: A,
): c.Codec<T & { readonly [K in keyof A]?: NonNullable<c.ValueOf<A[K][1]>> }> {
  const wanted = Object.entries(known);
  return {
    read(reader) {
      const { bytes, position } = reader;
      if (bytes[position] !== 1 || bytes[position + 1] !== "#".charCodeAt(0))
        return inner.read(reader);
      reader.skip(2);
      const given = new Map(attributeList.read(reader));
      const values = wanted.flatMap(([name, [tag, codec]]) => {
        const bytes = given.get(tag);
        return bytes ? [[name, c.decode(codec, bytes)]] : [];
      });
      return Object.assign(inner.read(reader), Object.fromEntries(values));
    },
    write(writer, value) {
      const given = wanted.flatMap(([name, [tag, codec]]) =>
        value[name] === undefined ? [] : [[tag, c.encode(codec, value[name])] as const],
      );
      if (given.length > 0) {
        writer.string("#");
        attributeList.write(writer, given);
      }
      inner.write(writer, value);
    },
  };
}

/** A name whose attributes this SDK needs none of. */
export const nameCodec: c.Codec<string> = c.mapped(
  withAttributes(c.tuple(c.string), {}),
  ([name]) => name,
  (name) => [name] as const,
);

const variantNumber: c.Codec<bigint> = {
  read: (reader) =>
    BigInt.asIntN(
      128,
      reader.take(16).reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n),
    ),
  write(writer, value) {
    for (let shift = 0n; shift < 128n; shift += 8n) writer.byte(Number((value >> shift) & 0xffn));
  },
};

const nested = c.lazy(() => typeCodec);
export const fieldsCodec: c.Codec<readonly Field[]> = c.list(
  withAttributes(c.tuple(c.string, nested), {
    number: [1, c.option(variantNumber)],
    default: [
      2,
      c.option(
        c.mapped(
          c.bytes,
          (bytes) => bytes,
          (given) => Uint8Array.from(given),
        ),
      ),
    ],
    was: [3, c.option(c.string)],
  }),
);
/** Any other name of a struct or an enum matters only to generated code. */
const ARRAY_NAME = "[]";
const composite = c.tuple(nameCodec, fieldsCodec);

export const typeCodec: c.Codec<Type> = c.mapped(
  c.union([
    ...Object.keys(SCALARS).map((name) => [name, c.unit] as const),
    ["option", nested],
    ["list", nested],
    ["struct", composite],
    ["enum", composite],
  ]),
  ({ tag, value }): Type => {
    if (tag !== "struct" && tag !== "enum") {
      return (value === undefined ? tag : { [tag]: value }) as Type;
    }
    const [name, fields] = value as c.ValueOf<typeof composite>;
    if (tag === "enum") return { enum: fields };
    return name === ARRAY_NAME ? { struct: fields, isArray: true } : { struct: fields };
  },
  (type) => {
    if (typeof type === "string") return { tag: type };
    if ("option" in type) return { tag: "option", value: type.option };
    if ("list" in type) return { tag: "list", value: type.list };
    if ("enum" in type) return { tag: "enum", value: ["", type.enum] };
    return { tag: "struct", value: [type.isArray ? ARRAY_NAME : "", type.struct] };
  },
);
