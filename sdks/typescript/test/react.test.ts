/** The hooks, rendered by React against a scripted node. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { act, createElement, StrictMode } from "react";
import renderer from "react-test-renderer";
import { sql } from "worldkeep";
import { useList, useRow, useSubscription, useTable, WorldProvider } from "worldkeep/react";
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
  const tree = (zone: number) => {
    const provided = createElement(
      WorldProvider,
      { client: node.client },
      createElement(View, { zone }),
    );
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
    show: (zone: number) => after(() => root.update(tree(zone))),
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
