/** The way from the version of a saved or looked-up result to the program's present bindings. */

import type { CallDef } from "../definitions.js";
import type { WireOutcome } from "../protocol.js";
import { formerOrders } from "../versions.js";
import {
  type Catalog,
  type ResultReaders,
  readerFor,
  UNREADABLE,
  type Version,
  versionsIn,
} from "./catalog.js";
import { mayHaveLost } from "./narrowing.js";

/** How a result came to be. */
export interface Written {
  /** The call as it was made or asked for. */
  readonly definition: CallDef;
  /** Has the types of the result. A save of an early release names no id. */
  readonly version: Omit<Version, "id"> & { readonly id: number | undefined };
  /** It ran in that version, and not in a later one. */
  readonly hasFloated: boolean;
}

/** The one of the program's calls that a saved call has become. */
export function presentCall(
  catalog: Catalog,
  { definition, version }: Written,
  calls: readonly CallDef[],
): CallDef {
  const call = catalog.callMeant(definition, version.id);
  const name = call?.name ?? definition.name;
  const mayBeFormer = !call || !catalog.isReused(call);
  return (
    calls.find((it) => it.name === name) ??
    calls.find((it) => mayBeFormer && it.history.was === name) ??
    calls.find((it) => it.name === definition.name) ??
    calls.find((it) => mayBeFormer && it.history.was === definition.name) ??
    definition
  );
}

/** They fail if `reader`'s types lack the result, or if the module may have returned something else. */
export function readersOf(
  catalog: Catalog,
  { definition, version, hasFloated }: Written,
  reader: CallDef,
  outcome: WireOutcome,
): ResultReaders {
  const call = catalog.callMeant(definition, version.id);
  const versions = call ? versionsIn(call) : [];
  const position = versions.findIndex((it) => it.id === version.id);
  const own = versions[position];
  if (version.id !== undefined && isReordered(reader, call?.gone, own !== undefined))
    return UNREADABLE;

  if (outcome.tag !== "Committed" && outcome.tag !== "Rejected") return UNREADABLE;
  const part = outcome.tag === "Committed" ? "value" : "error";
  const [written, wanted] = [version[part], reader.signature[part === "value" ? 1 : 2]];
  const ranBefore = outcome.tag === "Committed" && outcome.value.offset <= currentUntil(own?.gone);
  // It may have run in a later version, whose result the world cut down to this one. The schema need not
  // list that version any more, nor the call.
  const mayBeCut = !hasFloated && !ranBefore && position !== 0;
  const bytes = outcome.tag === "Committed" ? outcome.value.value : outcome.value;
  if (mayBeCut && mayHaveLost(written, wanted, bytes)) return UNREADABLE;
  return { ...UNREADABLE, [part]: readerFor(written, wanted, own ? call?.gone : []) };
}

/**
 * A publish that reorders unnamed fields leaves the call none of its ids. So a result under an id that
 * is left has the present order, and any other may have a former one.
 */
function isReordered(reader: CallDef, gone: readonly string[] | undefined, isIdLeft: boolean) {
  const [{ orders = [] }, former] = [reader.history, formerOrders(gone)];
  if (orders === "unknown" || orders.length === 0 || former.length === 0) return false;
  return former.some((it) => orders.includes(it)) === isIdLeft;
}

/** An offset up to which a former version was the current one. Release 0.4.0 noted none. */
function currentUntil(marks: readonly string[] = []): number {
  return Number(marks.find((it) => it.startsWith("until:"))?.slice("until:".length) ?? -1);
}
