import assert from "node:assert/strict";
import { test } from "node:test";
import { TestWorld } from "worldkeep-logic/testing";
import { dig, ENERGY_MAX, Energy, join, Miner, REST } from "./game.js";

test("everyone sees the gold but not the energy", async () => {
  const world = await TestWorld.start();
  const ada = await world.connect("ada");
  const bo = await world.connect("bo");
  await bo.subscribe("SELECT * FROM miner");
  await bo.subscribe("SELECT * FROM energy");

  await ada.call(join, { name: "Ada" });
  const found = await ada.call(dig);

  assert.deepEqual(await bo.rows(Miner), [{ owner: ada.identity, name: "Ada", gold: found }]);
  assert.deepEqual(await bo.rows(Energy), []);
});

test("a tired miner can dig again after a rest", async () => {
  const world = await TestWorld.start();
  const ada = await world.connect("ada");
  await ada.call(join, { name: "Ada" });
  for (let digs = 0; digs < ENERGY_MAX; digs++) await ada.call(dig);
  await assert.rejects(ada.call(dig), /too tired to dig/);

  await world.advance(REST);
  assert.ok((await ada.call(dig)) > 0n);
});
