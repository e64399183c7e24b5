/** Queries and their parameters. */

import { encode, isAbsent } from "./codec.js";
import type { WireQuery, WireValue } from "./protocol.js";
import { isBytes, isDate } from "./realms.js";
import { codecFor, isOption, type Type } from "./types.js";

/** More than a value of any column has, and less than a node decodes. */
const PARAMETER_DEPTH_MAX = 32;

/** A parameter whose type JavaScript cannot tell, such as an identity or an enum. */
export class Typed {
  constructor(
    readonly type: Type,
    readonly value: unknown,
  ) {
    encode(codecFor(type), value);
  }
}

export type Parameter =
  boolean | number | bigint | string | null | Uint8Array | Date | Typed | readonly Parameter[];

/** Parameters are named without their colon. */
export type Query =
  | string
  | {
      readonly text: string;
      readonly parameters: Readonly<Record<string, Parameter>>;
      readonly isList?: boolean;
    };

/** A subscription that keeps its own rows, with its own columns and order, apart from the tables. */
export function list(query: Query): Query {
  return { ...(typeof query === "string" ? { text: query, parameters: {} } : query), isList: true };
}

/** Makes each `${value}` a parameter, so no value is ever read as SQL. */
export function sql(parts: TemplateStringsArray, ...values: readonly Parameter[]): Query {
  return {
    // The space ends the parameter's name. Without it, `'${a}_b'` would silently lose its value.
    text: parts.reduce(
      (text, part, at) => `${text}:p${at}${part.replace(/^[\p{L}\p{N}_]/u, " $&")}`,
    ),
    parameters: Object.fromEntries(values.map((value, at) => [`p${at + 1}`, value])),
  };
}

/** Shares nothing with `query`, since it is sent again after each reconnect. */
export function toWire(query: Query): WireQuery {
  if (typeof query === "string") return { text: query, parameters: [], list: null };
  const named = Object.entries(query.parameters);
  const parameters = named.map(([name, given]): [string, WireValue] => {
    const value = guess(given, name);
    if (fits(value, PARAMETER_DEPTH_MAX)) return [name, value];
    throw new RangeError(`the parameter :${name} is nested more than ${PARAMETER_DEPTH_MAX} deep`);
  });
  return { text: query.text, parameters, list: query.isList ? 0 : null };
}

function fits({ tag, value }: WireValue, room: number): boolean {
  const inside = (part: WireValue) => room > 0 && fits(part, room - 1);
  if (tag === "List") return value.every(inside);
  if (tag === "Named") return value.every(([, part]) => inside(part));
  return tag !== "Option" || value === null || inside(value);
}

function guess(value: Parameter, name: string): WireValue {
  if (value === null) return { tag: "Option", value };
  if (typeof value === "boolean") return { tag: "Bool", value };
  if (typeof value === "string") return { tag: "String", value };
  if (typeof value === "number" && !Number.isSafeInteger(value)) return { tag: "Float", value };
  if (typeof value === "number" || typeof value === "bigint") {
    return { tag: value < 0 ? "Signed" : "Unsigned", value: BigInt(value) };
  }
  if (isBytes(value)) return { tag: "Bytes", value: new Uint8Array(value) };
  if (isDate(value)) return { tag: "Timestamp", value: BigInt(value.getTime()) * 1000n };
  if (value instanceof Typed) return convert(value.type, value.value);
  if (Array.isArray(value)) return { tag: "List", value: value.map((item) => guess(item, name)) };
  throw new TypeError(`the parameter :${name} is ${typeof value}; wrap it in \`new Typed\``);
}

/** The value has been checked against the type. */
function convert(type: Type, value: unknown): WireValue {
  if (type === "f32") return { tag: "Float", value: Math.fround(value as number) };
  if (type === "f64") return { tag: "Float", value: value as number };
  if (type === "identity") return { tag: "Identity", value: value as string };
  if (type === "timestamp") return { tag: "Timestamp", value: BigInt(value as bigint) };
  if (type === "duration") return { tag: "Duration", value: BigInt(value as bigint) };
  if (typeof type === "string") return guess(value as Parameter, type);
  if ("option" in type) {
    if (isAbsent(codecFor(type.option), value)) return { tag: "Option", value: null };
    const inner = isOption(type.option) ? (value as unknown[])[0] : value;
    return { tag: "Option", value: convert(type.option, inner) };
  }
  if ("list" in type) {
    return { tag: "List", value: (value as unknown[]).map((item) => convert(type.list, item)) };
  }
  const parts = value as Record<string, unknown>;
  // By name, since a publish may reorder the fields or the variants under a standing query.
  const named = (name: string, ty: Type, part: unknown) => [name, convert(ty, part)] as const;
  if ("struct" in type) {
    return { tag: "Named", value: type.struct.map(([name, ty]) => named(name, ty, parts[name])) };
  }
  if (parts.unknown)
    return { tag: "Named", value: [named(parts.tag as string, { struct: [] }, {})] };
  const chosen = type.enum.filter(([tag]) => tag === parts.tag);
  return { tag: "Named", value: chosen.map(([tag, ty]) => named(tag, ty, parts.value)) };
}
