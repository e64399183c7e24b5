/** A later release has renamed a column or a call, and given its name to a new one. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Binding } from "../dist/binding.js";
import { Catalog } from "../dist/calls/catalog.js";
import { presentCall } from "../dist/calls/reading.js";
import { CallDef, TableDef } from "../dist/definitions.js";
import { heroes } from "./frames.js";

test("a column whose name has passed to another is not read", () => {
  const coins = Object.assign(["coins", "u32"] as const, { was: "gold" });
  const bind = (columns: unknown[]) =>
    new Binding({ name: "hero", columns, key: [0] } as unknown as Binding["shape"], heroes);
  bind([...heroes.columns]);
  assert.throws(() => bind([...heroes.columns, coins]), /`gold` has passed to something else/);
});

test("a column whose name two others have had is not read", () => {
  const renamed = (name: string) => Object.assign([name, "u32"] as const, { was: "gold" });
  const others = heroes.columns.filter(([name]) => name !== "gold");
  const shape = { name: "hero", columns: [...others, renamed("gems"), renamed("coins")], key: [0] };
  assert.throws(() => new Binding(shape as unknown as Binding["shape"], heroes), /has passed/);
});

test("an unselected column is not read from one that has its former name", () => {
  const coins = Object.assign(["coins", "u32"] as const, { was: "gold" });
  const own = new TableDef("hero", [["id", "u32"], coins], ["id"]);
  const shape = { name: "hero", columns: heroes.columns, key: [0], gone: ["coins"], unselected: 1 };
  assert.throws(() => new Binding(shape as unknown as Binding["shape"], own), /no column `coins`/);
});

test("an unselected column is not taken for a field of its name", () => {
  const [id, level, name] = [
    ["id", "u32"],
    ["level", "u8"],
    ["name", { option: "string" }],
  ] as const;
  const own = new TableDef("hero", [id, ["pet", { struct: [level, name] }]], ["id"]);
  const columns = [id, ["pet", { struct: [level] }]];
  const bind = (unselected: number) =>
    new Binding(
      {
        name: "hero",
        columns,
        key: [0],
        gone: ["name"],
        unselected,
      } as unknown as Binding["shape"],
      own,
    );
  bind(1);
  assert.throws(() => bind(0), /`name` is gone/);
});

test("a name reaches the call that it was written for, or none", () => {
  const call = (id: number, name: string, rest = {}) => ({
    id,
    name,
    parameters: [],
    value: "u32",
    error: "string",
    ...rest,
  });
  const [buy, pay, premium] = [
    call(0, "buy"),
    call(1, "pay", { was: "buy" }),
    call(2, "buy", { gone: ["reused:buy"] }),
  ];
  const own = [
    new CallDef("buy", [], "u32", "string"),
    new CallDef("pay", [], "u32", "string", { was: "buy" }),
    new CallDef("buy", [], "u32", "string", { reusesName: true }),
  ];
  const fromEach = (...calls: unknown[]) =>
    own.map(
      (it) =>
        new Catalog({ calls } as unknown as Catalog["schema"]).answeringAlike(
          it,
          undefined,
          new Uint8Array(),
        )?.version.id,
    );
  assert.deepEqual(fromEach(buy), [0, 0, undefined]);
  assert.deepEqual(fromEach(pay), [1, 1, undefined]);
  assert.deepEqual(fromEach(pay, premium), [undefined, 1, 2]);
  assert.deepEqual(fromEach(premium).slice(1), [undefined, 2]);
});

test("a tuple in an order that the world has given up is neither read nor sent", () => {
  const offer = Object.assign(["offer", "u32"] as const, { orders: ["(1)"] });
  const own = new TableDef("shop", [offer], ["offer"]);
  const shape = { name: "shop", columns: [["offer", "u32"]], key: [0] };
  const bind = (mark: string) =>
    new Binding({ ...shape, gone: [mark] } as unknown as Binding["shape"], own);
  bind("(0)");
  assert.throws(() => bind("(1)"), /have changed places/);

  const sell = { id: 4, name: "sell", parameters: [], value: "u32", error: "u32", gone: ["(0)"] };
  const world = new Catalog({ calls: [sell] } as unknown as Catalog["schema"]);
  const reached = (orders: string[] | "unknown", id: number) => {
    const call = new CallDef("sell", [], "u32", "u32", { orders });
    return (
      world.answeringAlike(call, { id, value: "u32", error: "u32" }, new Uint8Array()) !== null
    );
  };
  assert.deepEqual([reached(["(0)"], 3), reached(["(1)"], 3)], [false, true]);
  assert.deepEqual([reached("unknown", 3), reached("unknown", 4)], [false, true]);
});

test("a saved call is read by bindings that know one of its two renames", () => {
  const types = { parameters: [], value: "u32", error: "u32" } as const;
  const acquire = { id: 4, name: "acquire", was: "purchase", ...types };
  const world = new Catalog({ calls: [acquire] } as unknown as Catalog["schema"]);
  const definition = new CallDef("buy", [], "u32", "u32", { savedId: 4 });
  const purchase = new CallDef("purchase", [], "u32", "u32", { was: "buy" });
  const written = { definition, version: { id: 4, ...types }, hasFloated: false };
  assert.equal(presentCall(world, written, [purchase]), purchase);
});
