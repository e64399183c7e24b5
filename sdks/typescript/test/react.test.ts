/** The hooks, rendered by React against a scripted node. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { act, createElement, StrictMode } from "react";
import renderer from "react-test-renderer";
import { CallDef, type Client, sql, TableDef } from "worldkeep";
import {
  useList,
  useRow,
  useSubscription,
  useTable,
  useWorld,
  WorldProvider,
} from "worldkeep/react";
import { type FakeSocket, Frame, heroes, Scripted } from "./frames.js";

Object.assign(globalThis, { IS_REACT_ACT_ENVIRONMENT: true });

const hero = (id: number, gold: number) => ({ id, gold });

/** Returns once React has rendered what `action` led to, and the client has sent it. */
async function after(action: () => unknown) {
  await act(async () => void action());
  await act(() => new Promise(setImmediate));
}

async function mount<T>(context: TestContext, useHook: (zone: number) => T, isStrict = false) {
  const node = new Scripted();
  const socket = await node.accept();
  socket.receive(new Frame(0).welcome().snapshot(10, [hero(1, 100), hero(2, 100)]));
  const renders: T[] = [];
  const View = ({ zone }: { zone: number }) => void renders.push(useHook(zone));
  const tree = (zone: number, client = node.client) => {
    const provided = createElement(WorldProvider, { client }, createElement(View, { zone }));
    return isStrict ? createElement(StrictMode, null, provided) : provided;
  };
  const root = await act(async () => renderer.create(tree(1)));
  await after(() => {});
  const unmount = () => after(() => root.unmount());
  context.after(() => unmount().then(() => node.stop()));
  return {
    node,
    socket,
    renders,
    unmount,
    show: (zone: number, client?: Client) => after(() => root.update(tree(zone, client))),
  };
}

function changes(socket: FakeSocket): string[] {
  return socket.sent.flatMap((it) =>
    it.tag === "Change"
      ? [...it.value.drop.map(() => "drop"), ...it.value.set.map(() => "set")]
      : [],
  );
}

test("a row renders again only when it changes, and once for a frame", async (context) => {
  const { socket, renders } = await mount(context, () => useRow(heroes, 1)?.gold);
  await after(() => socket.receive(new Frame(10).transaction().update(hero(2, 5))));
  await after(() =>
    socket.receive(new Frame(11).transaction().update(hero(1, 6)).transaction().update(hero(1, 7))),
  );
  await after(() => socket.receive(new Frame(13).transaction().delete(hero(1, 7))));
  assert.deepEqual(renders, [100, 7, undefined]);
});

test("a table shows whole transactions", async (context) => {
  const { socket, renders } = await mount(context, () => useTable(heroes).map((it) => it.gold));
  await after(() => socket.receive(new Frame(10).transaction()));
  await after(() =>
    socket.receive(new Frame(11).transaction().update(hero(1, 70)).update(hero(2, 130))),
  );
  assert.deepEqual(renders, [
    [100, 100],
    [70, 130],
  ]);
});

test("a subscription follows its query's values, and ends with its component", async (context) => {
  const { socket, renders, show, unmount } = await mount(
    context,
    (zone) => useSubscription(sql`SELECT * FROM hero WHERE id = ${zone}`).isReady,
  );
  assert.equal(renders.at(-1), false);
  await after(() => socket.receive(new Frame(10).block()));
  await show(1);
  assert.deepEqual([renders.at(-1), changes(socket)], [true, ["set"]]);
  await show(2);
  await show(1);
  await after(() => socket.receive(new Frame(10).block()));
  assert.equal(renders.at(-1), false);
  await after(() => socket.receive(new Frame(10).block()));
  assert.equal(renders.at(-1), true);
  await unmount();
  assert.deepEqual(changes(socket), ["set", "set", "set", "drop"]);
});

test("a list stays subscribed in strict mode", async (context) => {
  const { socket, renders } = await mount(
    context,
    () => useList("SELECT * FROM hero", heroes),
    true,
  );
  assert.deepEqual([changes(socket).at(-1), renders.at(-1)?.rows], ["set", []]);
});

test("a query that changed while the client was stopped is set when it goes on", async (context) => {
  const { node, socket, renders, show } = await mount(context, (zone) =>
    useSubscription(zone > 1 ? "SELECT * FROM hero" : null),
  );
  const denial = { tag: "Close", value: { tag: "Denied", value: "no" } } as const;
  await after(() => socket.receive(new Frame(10).message(denial)));
  await show(2);
  assert.ok(renders.at(-1)?.error);
  const accepted = node.accept();
  node.client.reconnect();
  const next = await accepted;
  await after(() => next.receive(new Frame(10).welcome().snapshot(10, [])));
  assert.deepEqual(changes(next), ["set"]);
});

/** The answer to a change, which leaves list 0 with these rows of `table`. */
function listOf(table: TableDef, rows: readonly Record<string, unknown>[]): Frame {
  const { name: source, columns } = table;
  const shape = {
    id: 1,
    name: "list 0",
    kind: { tag: "Rows" },
    columns,
    key: [0],
    source,
  } as const;
  const inserts = rows.reduce((all: Frame, row) => all.insert(row), new Frame(null, table));
  return new Frame(10).block({ shapes: [shape], operations: inserts.writer.finish() });
}

for (const [what, next] of Object.entries({
  "another table": new TableDef("lot", [...heroes.columns, ["name", "string"]], ["id"]),
  "a table with the same columns": new TableDef("villain", heroes.columns, ["id"]),
  "more columns": new TableDef("hero", [...heroes.columns, ["name", "string"]], ["id"]),
})) {
  test(`a list that changes to ${what} shows no row of the last query`, async (context) => {
    const { socket, renders, show } = await mount(context, (zone) =>
      useList<unknown>(`query ${zone}`, zone < 3 ? heroes : next),
    );
    await after(() => socket.receive(listOf(heroes, [hero(1, 5)])));
    await show(2);
    assert.deepEqual([renders.at(-1)?.isReady, renders.at(-1)?.rows], [false, [hero(1, 5)]]);
    const before = renders.length;
    await show(3);
    await after(() => socket.receive(listOf(heroes, [hero(2, 5)])));
    assert.ok(renders.slice(before).every((it) => it.rows.length === 0 && !it.error));
    await after(() => socket.receive(listOf(next, [{ ...hero(3, 5), name: "" }])));
    assert.deepEqual([renders.at(-1)?.isReady, renders.at(-1)?.rows.length], [true, 1]);
  });
}

test("a list whose own rows do not fit its table has an error", async (context) => {
  const { socket, renders } = await mount(context, () => useList("SELECT id FROM hero", heroes));
  await after(() => socket.receive(listOf(heroes.pick("id"), [{ id: 1 }])));
  assert.equal(renders.at(-1)?.isReady, false);
  assert.match(String(renders.at(-1)?.error), /no column `gold`/);
});

test("a prediction shows from the call until its rejection", async (context) => {
  const { node, socket, renders } = await mount(context, () => [
    useWorld((client) => client.predicted().table(heroes).get(1))?.gold,
    useWorld((client) => client.pendingCalls),
  ]);
  const earn = new CallDef("earn", [], { struct: [] }, { struct: [] });
  await after(() =>
    node.client.send(earn, {}, { predict: (rows) => rows.table(heroes).upsert(hero(1, 105)) }),
  );
  assert.deepEqual(renders.at(-1), [105, 1]);
  await after(() =>
    socket.receive(new Frame(10).outcome(1, { tag: "Rejected", value: new Uint8Array() })),
  );
  assert.deepEqual(renders.at(-1), [100, 0]);
});

test("the offset, the token and the status show without an update", async (context) => {
  const { node, socket, renders } = await mount(context, () =>
    useWorld(({ cache, token, status }) => `${cache.offset} ${token} ${status}`),
  );
  await after(() => socket.receive(new Frame(10).message({ tag: "Progress", value: 12 })));
  await after(() => node.client.close());
  await after(() => Object.assign(node.client, { token: "next" }));
  assert.deepEqual(renders, ["10  live", "12  live", "12  closing", "12 next closing"]);
});

test("the clock is read anew for each render, and causes none", async (context) => {
  const read = (client: Client) => client.serverTimeMs ?? 0;
  const { renders, show } = await mount(context, () => useWorld(read));
  const [count, time] = [renders.length, renders.at(-1) ?? 0];
  await show(2);
  assert.equal(renders.length, count + 1);
  assert.ok((renders.at(-1) ?? 0) > time);
});

test("a new client is not ready by the last one's answer", async (context) => {
  const { socket, renders, show } = await mount(
    context,
    () => useSubscription("SELECT * FROM hero").isReady,
  );
  await after(() => socket.receive(new Frame(10).block()));
  assert.equal(renders.at(-1), true);
  const [next, before] = [new Scripted(), renders.length];
  context.after(() => next.stop());
  await show(1, next.client);
  assert.deepEqual(new Set(renders.slice(before)), new Set([false]));
});

test("a subscription is not ready between two worlds", async (context) => {
  const { node, socket, renders } = await mount(
    context,
    () => useSubscription("SELECT * FROM hero").isReady,
  );
  await after(() => socket.receive(new Frame(10).block()));
  const accepted = node.accept();
  const close = { tag: "Close", value: { tag: "OtherWorld" } } as const;
  await after(() => socket.receive(new Frame(10).message(close)));
  assert.equal(renders.at(-1), false);
  const next = await accepted;
  await after(() => next.receive(new Frame(0).welcome().snapshot(3, [])));
  assert.equal(renders.at(-1), true);
});
