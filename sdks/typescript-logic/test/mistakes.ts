// Mistakes that the type check must catch. This file is checked, and never run.

import { call, cx, job, reject, t, table } from "worldkeep-logic";
import type { TestPlayer } from "worldkeep-logic/testing";
import { Item, keep, Note, Shout } from "./games/twin.js";

const row = { id: 1, shelf: 1, price: 1n, label: null };
const pay = call("pay", { takes: { gold: t.u64 }, returns: t.bool }, ({ gold }) => gold > 0n);

export async function mistakes(player: TestPlayer) {
  Item.insert(row);
  // @ts-expect-error: a column is misspelt.
  Item.require(1).prize;
  // @ts-expect-error: a 64-bit column takes a bigint.
  Item.insert({ ...row, price: 1 });
  // @ts-expect-error: a column is missing.
  Item.update({ id: 1 });
  // @ts-expect-error: the key has two columns.
  Note.get(cx.caller());
  // @ts-expect-error: the row may be absent.
  Item.get(1).price;
  // @ts-expect-error: the index is not unique.
  Item.by.shelf.find(1);
  // @ts-expect-error: the index is not ordered.
  Item.by.shelf.scan();
  // @ts-expect-error: the second column is a bigint.
  Item.by.ranking.scan().with(1).range({ above: 1 });
  // @ts-expect-error: the index has only two columns.
  Item.by.ranking.scan().with(1).with(1n).with(1);
  // @ts-expect-error: an event is not stored.
  Shout.insert({ text: "" });
  // @ts-expect-error: the key is no column.
  table("a", { columns: { id: t.u8 }, key: "name" });
  // @ts-expect-error: the result is of another type.
  call("b", { returns: t.u64 }, () => 1);
  // @ts-expect-error: the arguments are missing.
  cx.after(1n, pay);
  // @ts-expect-error: an argument is of another type.
  cx.after(1n, pay, { gold: 1 });
  // @ts-expect-error: a job's index must be unique.
  job("c", { index: Item.by.ranking, rows: 1 }, () => {});
  // @ts-expect-error: the default is of another type.
  t.u8.default("1");
  // @ts-expect-error: the sample is missing.
  await player.call(keep, {});
  // @ts-expect-error: the error is of another type.
  reject(t.u8, "1");
}
