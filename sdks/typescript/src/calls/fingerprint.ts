/** Lets the world tell whether a module would get the arguments that the program gave. */

import type { Field, Type } from "../types.js";
import { Crossing, converted, ifMatching } from "../versions.js";

/** FNV-1a of the arguments with their fields and variants in the order of their names. It is odd. */
export function fingerprinter(type: Type): (bytes: Uint8Array) => number {
  const recode = ifMatching(() => new Crossing("sending", []).recode(type, sortedByName(type)));
  const step = (hash: number, byte: number) => Math.imul(hash ^ byte, 0x0100_0193);
  return (bytes) => ((converted(recode, bytes) ?? bytes).reduce(step, 0x811c_9dc5) | 1) >>> 0;
}

/** For arguments that go to a former version, given as the current one gets them. It is even, and at least 4. */
export function fingerprintOfChecked(type: Type, bytes: Uint8Array): number {
  return Math.max(fingerprinter(type)(bytes) - 1, 4);
}

function sortedByName(type: Type): Type {
  if (typeof type === "string") return type;
  if ("option" in type) return { option: sortedByName(type.option) };
  if ("list" in type) return { list: sortedByName(type.list) };
  const own = "enum" in type ? type.enum : type.struct;
  const fields = own.map(([name, inner]): Field => [name, sortedByName(inner)]);
  if (fields[0]?.[0] !== "0") fields.sort(([left], [right]) => (left < right ? -1 : 1));
  return "enum" in type ? { enum: fields } : { struct: fields };
}
