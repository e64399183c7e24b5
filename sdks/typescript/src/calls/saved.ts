/** What a client stores to carry on in another process. The Rust client writes the same bytes. */

import { DecodeError, fromHex, Reader, toHex, Writer } from "../binary.js";
import * as c from "../codec.js";
import { historyMark, requestId } from "../protocol.js";
import { typeCodec } from "../types.js";
import { toUtf8 } from "../utf8.js";

/** Stands where a save of release 0.1.0 has its world's ID. */
const SIGNATURE = toHex(toUtf8("worldkeep save 2"));

/** `stream` is 0 if the client had none. */
const place = { world: c.opaqueId, stream: c.u64, settled: c.counter };
/** Each call has one of these at the end of the save, unless an earlier release wrote it. */
const later = c.struct({
  version: c.option(c.struct({ id: c.u32, value: typeCodec, error: typeCodec })),
  expires: c.option(c.i64),
});
/**
 * A save ends in a list with one of these for each call. SDKs of earlier releases refuse a save that has
 * the list, and must, since they would misread the result of a call that floats.
 */
const sending = c.struct({ countedMs: c.counter, floats: c.bool });
const sendings = c.list(sending);
const call = c.struct({
  name: c.string,
  signature: c.tuple(typeCodec, typeCodec, typeCodec),
  arguments: c.bytes,
});
const request = {
  /** 0 if it had no number yet. */
  sequence: c.counter,
  label: c.counter,
  /** `null` for a publish, which is cancelled unless it has run. */
  call: c.option<
    c.ValueOf<typeof call> & {
      later?: c.ValueOf<typeof later>;
      sending?: c.ValueOf<typeof sending> | undefined;
    }
  >(call),
};
/**
 * What is to become of a request that has no outcome yet. `ReportUnknown`: it may have run under
 * another ID, as when it was saved before it had one. It is cancelled, which keeps its place among
 * the calls, and finishes as unknown. `ReportUnknownAs`: the same for one that had this ID on a
 * stream that is gone. It finishes under that ID. `ReportOverloaded`: its node's limit on calls kept
 * it from an ID. It is cancelled, and finishes as `Overloaded`.
 */
const intent = c.variants({
  Run: c.unit,
  Cancel: c.unit,
  ReportUnknown: c.unit,
  ReportUnknownAs: requestId,
  ReportOverloaded: c.unit,
});
const saved = c.struct({
  ...place,
  history: c.option(historyMark),
  requests: c.list(c.struct({ ...request, mark: c.u64, intent })),
});
/** After the `later` parts, unless an earlier release wrote the save. An owner is a `playerHash`, or 0. */
const owners = c.struct({
  owner: c.u32,
  leftStreams: c.list(c.struct({ world: c.opaqueId, stream: c.u64, owner: c.u32 })),
});
const NO_OWNERS = { owner: 0, leftStreams: [] };
const firstRelease = c.struct({ ...place, requests: c.list(c.struct(request)) });

export type Saved = c.ValueOf<typeof saved> & c.ValueOf<typeof owners>;
export type SavedRequest = Saved["requests"][number];
export type Intent = Exclude<c.ValueOf<typeof intent>["tag"], "ReportUnknownAs">;

export function writeSave({ owner, leftStreams, ...save }: Saved): string {
  const writer = new Writer();
  saved.write(writer, save);
  for (const { call } of save.requests) if (call?.later) later.write(writer, call.later);
  owners.write(writer, { owner, leftStreams });
  sendings.write(
    writer,
    save.requests.flatMap(({ call }) => call?.sending ?? []),
  );
  return SIGNATURE + toHex(writer.finish());
}

function readSigned(reader: Reader): Saved {
  const save = saved.read(reader);
  const calls = save.requests.flatMap(({ call }) => call ?? []);
  for (const call of reader.left > 0 ? calls : []) call.later = later.read(reader);
  const last = reader.left > 0 ? owners.read(reader) : NO_OWNERS;
  if (reader.left > 0) {
    const all = sendings.read(reader);
    if (all.length !== calls.length) throw new DecodeError("its end does not match its calls");
    for (const [at, call] of calls.entries()) call.sending = all[at];
  }
  reader.finish();
  return { ...save, ...last };
}

export function readSave(text: string): Saved {
  try {
    if (text.startsWith(SIGNATURE))
      return readSigned(new Reader(fromHex(text.slice(SIGNATURE.length))));
    const old = c.decode(firstRelease, fromHex(text));
    const added = { mark: 0n, intent: { tag: "Run" } } as const;
    const requests = old.requests.map((request) => ({ ...request, ...added }));
    return { ...old, ...NO_OWNERS, history: null, requests };
  } catch (cause) {
    throw new TypeError(`\`saved\` is not what \`save()\` returned: ${cause}`, { cause });
  }
}
