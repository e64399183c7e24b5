// What a transaction's tag says about the call behind it, so that subscribers can time it.

import { cx, type Infer, reject, t } from "worldkeep-logic";
import { Player, Realm } from "./tables.js";

/** When a call was due, in ticks of 8 µs, and in the lowest bit whether its caller was healthy. */
export const Stamp = t.struct("Stamp", { bits: t.u32 });

/** Tags the transaction, and returns the caller's character. */
export function begin(stamp: Infer<typeof Stamp>): number {
  cx.setTag(stamp.bits);
  return Player.require(cx.caller()).character;
}

/** Tags a timer's transaction with the time at which the timer was due. */
export function beginTimer(): Realm {
  const realm = Realm.require(0);
  const { due } = cx.timer() ?? reject("only a timer makes this call");
  const ticks = (due + realm.skew_micros) >> 3n;
  cx.setTag(Number(BigInt.asUintN(32, (ticks << 1n) | 1n)));
  return realm;
}
