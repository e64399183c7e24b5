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
export type Field = readonly [name: string, type: Type];
export type Type =
  | Scalar
  | { readonly option: Type }
  | { readonly list: Type }
  | { readonly struct: readonly Field[] }
  | { readonly enum: readonly Field[] };

/** 32 hexadecimal digits. */
export type Identity = string;
/** Microseconds since 1970 UTC. */
export type Timestamp = bigint;
/** Microseconds. */
export type Duration = bigint;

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
  if ("enum" in type) return c.onlyFields(["tag", "value"], c.union(codecsFor(type.enum)));
  if (type.struct.length === 0) return c.unit;
  return c.onlyFields(
    type.struct.map(([name]) => name),
    c.record(codecsFor(type.struct)),
  );
}

function codecsFor(fields: readonly Field[]): c.Fields {
  return fields.map(([name, type]) => [name, codecFor(type)]);
}

const attributes = c.list(c.tuple(c.u32, c.bytes));
/** The name of anything in a schema. Attributes may precede it, and this SDK needs none of them. */
export const nameCodec: c.Codec<string> = {
  read(reader) {
    const name = c.string.read(reader);
    if (name !== "#") return name;
    attributes.read(reader);
    return c.string.read(reader);
  },
  write: c.string.write,
};

const nested = c.lazy(() => typeCodec);
export const fieldsCodec: c.Codec<readonly Field[]> = c.list(c.tuple(nameCodec, nested));
/** A struct's or an enum's own name matters only to generated code. */
const composite = c.mapped(
  c.tuple(nameCodec, fieldsCodec),
  ([, fields]) => fields,
  (fields) => ["", fields] as const,
);

export const typeCodec: c.Codec<Type> = c.mapped(
  c.union([
    ...Object.keys(SCALARS).map((name) => [name, c.unit] as const),
    ["option", nested],
    ["list", nested],
    ["struct", composite],
    ["enum", composite],
  ]),
  ({ tag, value }) => (value === undefined ? tag : { [tag]: value }) as Type,
  (type) => {
    const [tag, value] = typeof type === "string" ? [type] : (Object.entries(type)[0] ?? [""]);
    return { tag, value };
  },
);
