/** What a value can lose by passing through another version of its type. */

import { type Field, isOption, type Type } from "../types.js";
import { counterpart, elementOf, isEmpty, isNumber, widensInPlace } from "../versions.js";

/**
 * Whether a value of `wider` may come back from `through` as another, without an error: a field is
 * cut off, or a float is rounded.
 */
export function loses(through: Type, wider: Type): boolean {
  return differs(through, wider, (one, other) => one === "f32" && isNumber(other));
}

/** Whether `through` may lose something of a value of `wider`, or may be unable to hold it. */
export function narrows(through: Type, wider: Type): boolean {
  // The world widens a former version's integers as far as that keeps their bytes.
  return differs(
    through,
    wider,
    (one, other) =>
      isOption(other) ||
      (isNumber(one) && isNumber(other) && !holds(one, other) && !widensInPlace(one, other)),
  );
}

/** Whether `through` lacks a field, or `test` holds for a pair of parts of different kinds. */
function differs(through: Type, wider: Type, test: (one: Type, other: Type) => boolean): boolean {
  if (through === wider) return false;
  if (isEmpty(through)) return !isEmpty(wider);
  if (isOption(through))
    return differs(through.option, isOption(wider) ? wider.option : wider, test);
  if (isOption(wider)) return test(through, wider) || differs(through, wider.option, test);
  const [element, widerElement] = [through, wider].map(elementOf);
  if (element && widerElement) return differs(element, widerElement, test);
  if (typeof through !== "object" || typeof wider !== "object") return test(through, wider);
  const inParts = (theirs: readonly Field[], own: readonly Field[], ifMissing: boolean) =>
    own.some((field) => {
      const other = theirs[counterpart(field, own, theirs)];
      return other ? differs(other[1], field[1], test) : ifMissing;
    });
  if ("struct" in through && "struct" in wider) return inParts(through.struct, wider.struct, true);
  return "enum" in through && "enum" in wider && inParts(through.enum, wider.enum, false);
}

/** Whether every number of the second type is exactly one of the first. */
function holds(holder: Type, held: Type): boolean {
  const kind = (type: Type) => "uif".indexOf(String(type).charAt(0));
  const digits = (type: Type) =>
    type === "f32" ? 24 : type === "f64" ? 53 : Number(String(type).slice(1)) - kind(type);
  return kind(holder) >= kind(held) && digits(holder) >= digits(held);
}
