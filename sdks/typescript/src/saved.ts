/** What a client stores to carry on in another process. The Rust client writes the same bytes. */

import { fromHex, toHex } from "./binary.js";
import * as c from "./codec.js";
import { historyMark, requestId } from "./protocol.js";
import { typeCodec } from "./types.js";
import { toUtf8 } from "./utf8.js";

/** Stands where a save of release 0.1.0 has its world's ID. */
const SIGNATURE = toHex(toUtf8("worldkeep save 2"));

/** `stream` is 0 if the client had none. */
const place = { world: c.opaqueId, stream: c.u64, settled: c.counter };
const request = {
  /** 0 if it had no number yet. */
  sequence: c.counter,
  label: c.counter,
  /** `null` for a publish, which is cancelled unless it has run. */
  call: c.option(
    c.struct({
      name: c.string,
      signature: c.tuple(typeCodec, typeCodec, typeCodec),
      arguments: c.bytes,
    }),
  ),
};
/**
 * What is to become of a request that has no outcome yet. `ReportUnknown`: it may have run under
 * another ID, as when it was saved before it had one. It is cancelled, which keeps its place among
 * the calls, and finishes as unknown. `ReportUnknownAs`: the same for one that had this ID on a
 * stream that is gone. It finishes under that ID.
 */
const intent = c.variants({
  Run: c.unit,
  Cancel: c.unit,
  ReportUnknown: c.unit,
  ReportUnknownAs: requestId,
});
const saved = c.struct({
  ...place,
  history: c.option(historyMark),
  requests: c.list(c.struct({ ...request, mark: c.u64, intent })),
});
const firstRelease = c.struct({ ...place, requests: c.list(c.struct(request)) });

export type Saved = c.ValueOf<typeof saved>;
export type Intent = Exclude<c.ValueOf<typeof intent>["tag"], "ReportUnknownAs">;

export function writeSave(save: Saved): string {
  return SIGNATURE + toHex(c.encode(saved, save));
}

export function readSave(text: string): Saved {
  try {
    if (text.startsWith(SIGNATURE)) return c.decode(saved, fromHex(text.slice(SIGNATURE.length)));
    const old = c.decode(firstRelease, fromHex(text));
    const added = { mark: 0n, intent: { tag: "Run" } } as const;
    const requests = old.requests.map((request) => ({ ...request, ...added }));
    return { ...old, history: null, requests };
  } catch (cause) {
    throw new TypeError(`\`saved\` is not what \`save()\` returned: ${cause}`, { cause });
  }
}
