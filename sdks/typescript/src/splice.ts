/** A splice says a small change to a long value as edits to its old encoding. */

import { DecodeError, Reader, Writer } from "./binary.js";

/** Added to the table of an update that has a splice for its patch. */
export const SPLICED = 1 << 16;

/**
 * Reads a splice, and returns the patch that does the same. It leaves out any column for which
 * `oldValue` has no encoding.
 */
export function spliceToPatch(
  splice: Reader,
  columnCount: number,
  oldValue: (column: number) => Uint8Array | null,
): Uint8Array {
  const mask = splice.take(Math.ceil(columnCount / 8));
  const patch = new Writer();
  patch.raw(mask);
  for (let column = 0; column < 8 * mask.length; column++) {
    const [at, bit] = [column >> 3, 1 << (column & 7)];
    if (((mask[at] as number) & bit) === 0) continue;
    if (column >= columnCount) throw new DecodeError("a splice names a column that does not exist");
    const bytes = oldValue(column);
    const old = bytes && new Reader(bytes);
    for (let edits = splice.length(); edits > 0; edits--) {
      const [kept, dropped] = [splice.number(), splice.number()];
      const added = splice.take(splice.length());
      if (!old) continue;
      patch.raw(old.take(kept));
      old.skip(dropped);
      patch.raw(added);
    }
    if (old) patch.raw(old.take(old.left));
    else patch.bytes[at] = (patch.bytes[at] as number) & ~bit;
  }
  return patch.finish();
}
