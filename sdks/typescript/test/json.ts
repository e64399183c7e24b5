/** Values in the JSON of Worldkeep's HTTP API, which the conformance scenarios are written in. */

import { type Field, isUnknown, type Type } from "worldkeep";

type Parts = Record<string, unknown>;

const WIDE: readonly Type[] = ["u64", "i64", "timestamp", "duration"];
const SPECIAL_FLOATS = new Map<unknown, number>([
  ["NaN", Number.NaN],
  ["inf", Infinity],
  ["-inf", -Infinity],
]);

export function toJson(type: Type, value: unknown): unknown {
  if (typeof value === "bigint") {
    return Number.isSafeInteger(Number(value)) ? Number(value) : String(value);
  }
  if (value instanceof Uint8Array) return Buffer.from(value).toString("hex");
  if (typeof type === "string") {
    return [...SPECIAL_FLOATS].find(([, float]) => Object.is(float, value))?.[0] ?? value;
  }
  if (!("enum" in type)) return mapParts(type, value, toJson);
  if (isUnknown(value as { tag: string })) return "Unknown";
  const { tag, value: payload } = value as { tag: string; value?: unknown };
  return payload === undefined ? tag : { [tag]: toJson(typeOf(type.enum, tag), payload) };
}

export function fromJson(type: Type, json: unknown): unknown {
  if (WIDE.includes(type)) return BigInt(json as string);
  if (type === "bytes") return Buffer.from(json as string, "hex");
  if (type === "f32" || type === "f64") return SPECIAL_FLOATS.get(json) ?? json;
  if (typeof type === "string") return json;
  if (!("enum" in type)) return mapParts(type, json, fromJson);
  if (typeof json === "string") return { tag: json };
  const [tag = "", payload] = Object.entries(json as Parts)[0] ?? [];
  return { tag, value: fromJson(typeOf(type.enum, tag), payload) };
}

function mapParts(
  type: Exclude<Type, string | { enum: unknown }>,
  whole: unknown,
  convert: (type: Type, part: unknown) => unknown,
): unknown {
  if ("list" in type) return (whole as unknown[]).map((item) => convert(type.list, item));
  if ("struct" in type) {
    if (type.isArray) return type.struct.map(([, ty], at) => convert(ty, (whole as unknown[])[at]));
    const parts = Object.entries((whole ?? {}) as Parts);
    return Object.fromEntries(
      parts.map(([name, part]) => [name, convert(typeOf(type.struct, name), part)]),
    );
  }
  if (whole === null) return null;
  const nested = typeof type.option === "object" && "option" in type.option;
  return nested ? [convert(type.option, (whole as unknown[])[0])] : convert(type.option, whole);
}

function typeOf(fields: readonly Field[], name: string): Type {
  const field = fields.find((field) => field[0] === name);
  if (!field) throw new Error(`there is no field \`${name}\``);
  return field[1];
}
