// Miners dig for gold. Everyone sees the leaderboard, but only a miner sees their own energy.

import { call, cx, ensure, game, reject, seconds, t, table } from "worldkeep-logic";

export const ENERGY_MAX = 3;
export const REST = seconds(5);

export const Miner = table("miner", {
  columns: { owner: t.identity, name: t.string, gold: t.u64 },
  key: "owner",
  indexes: { name: { unique: true }, gold: { ordered: true } },
  public: true,
});

export const Energy = table("energy", {
  columns: { owner: t.identity, left: t.u8 },
  key: "owner",
  rule: "owner = :viewer",
});

export const join = call("join", { takes: { name: t.string } }, ({ name }) => {
  const owner = cx.caller();
  ensure(name.length >= 1 && name.length <= 20, "a name has 1 to 20 characters");
  ensure(!Miner.contains(owner), "you have joined already");
  ensure(!Miner.by.name.find(name), `${name} is taken`);
  console.log(`${name} joined`);
  Miner.insert({ owner, name, gold: 0n });
  Energy.insert({ owner, left: ENERGY_MAX });
});

/** Returns the gold that was found. */
export const dig = call("dig", { returns: t.u64 }, () => {
  const owner = cx.caller();
  const miner = Miner.get(owner) ?? reject("join first");
  const found = BigInt(1 + cx.randomBelow(10));
  miner.gold += found;
  Miner.update(miner);

  // A call is one transaction: if this rejects, the gold above was never found.
  const energy = Energy.require(owner);
  ensure(energy.left > 0, "too tired to dig");
  energy.left -= 1;
  Energy.update(energy);
  cx.after(REST, recover, { owner });
  return found;
});

const recover = call("recover", { takes: { owner: t.identity }, access: "timer" }, ({ owner }) => {
  const energy = Energy.require(owner);
  energy.left += 1;
  Energy.update(energy);
});

export default game({
  tables: [Miner, Energy],
  calls: [join, dig, recover],
});
