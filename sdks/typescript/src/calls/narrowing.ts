/** What a value can lose by passing through another version of its type. */

import { type Field, isOption, type Type } from "../types.js";
import {
  Crossing,
  converted,
  counterpart,
  elementOf,
  ifMatching,
  isEmpty,
  isNumber,
  widensInPlace,
} from "../versions.js";

/**
 * Whether this value of `through` may have been another in `wider`: a field was cut off, or a float
 * was rounded.
 */
export function mayHaveLost(through: Type, wider: Type, value: Uint8Array): boolean {
  let isMadeUp = isEmpty(through) && !isEmpty(wider);
  const crossing = new Crossing("reading", [], () => {
    isMadeUp = true;
  });
  const recode = ifMatching(() => crossing.recode(through, wider));
  converted(recode, value);
  return !recode || isMadeUp;
}

/** Whether `through` may lose something of a value of `wider`, or may be unable to hold it. */
export function narrows(through: Type, wider: Type): boolean {
  if (through === wider) return false;
  if (isEmpty(through)) return !isEmpty(wider);
  if (isOption(through)) return narrows(through.option, isOption(wider) ? wider.option : wider);
  if (isOption(wider)) return true;
  const [element, widerElement] = [through, wider].map(elementOf);
  if (element && widerElement) return narrows(element, widerElement);
  // The world widens a former version's integers as far as that keeps their bytes.
  if (isNumber(through) && isNumber(wider))
    return !holds(through, wider) && !widensInPlace(through, wider);
  if (typeof through !== "object" || typeof wider !== "object") return false;
  const inParts = (theirs: readonly Field[], own: readonly Field[], ifMissing: boolean) =>
    own.some((field) => {
      const other = theirs[counterpart(field, own, theirs)];
      return other ? narrows(other[1], field[1]) : ifMissing;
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
