// The release after twin.ts, with each kind of migration. twin-next/src/lib.rs is the same.

import { call, conversion, ensure, game, t, table } from "worldkeep-logic";

export const Ware = table("ware", {
  columns: {
    id: t.u32,
    aisle: t.u16.was("shelf"),
    price: t.i64,
    label: t.option(t.string),
    stock: t.u8.default(5),
  },
  key: "id",
  public: true,
  was: "item",
});

export const Note = table("note", {
  columns: { owner: t.identity, number: t.u64, words: t.list(t.string).was("text") },
  key: ["owner", "number"],
  rule: "owner = :viewer",
});

const splitNotes = conversion(
  "split_notes",
  { from: { owner: t.identity, number: t.u64, text: t.string }, to: Note },
  ({ owner, number, text }) => ({ owner, number, words: text.split(" ") }),
);

const chime = call(
  "chime",
  {
    takes: { owner: t.identity.was("by"), sound: t.string.default("dong") },
    access: "timer",
    was: "tick",
  },
  ({ owner, sound }) => Note.insert({ owner, number: Note.nextId(), words: [sound] }),
);

export default game({
  tables: [Ware, Note],
  calls: [chime],
  conversions: [splitNotes],
  memoryMib: 128,
  migrate() {
    ensure(!Ware.contains(666), "ware 666 is cursed");
    for (const ware of Ware.all()) if (ware.price < 0n) Ware.update({ ...ware, stock: 0 });
  },
});
