// The game of ../module in TypeScript, without the calls that only probe limits.

import { call, cx, ensure, event, game, milliseconds, reject, t, table } from "worldkeep-logic";

const ACCOUNTS = 12n;
const ZONES = 4n;
const VETO = 2n ** 64n - 1n;
/** A round of an empty loop takes about this many times as long as in Rust. */
const SLOWDOWN = 100;

const { u64 } = t;

/** A call that changes this shows whether the next one starts from the top level's memory. */
const isFirstUse = (() => {
  let uses = 0;
  return () => ++uses === 1;
})();

/** The next version adds a column to two tables. */
export function version(isNext: boolean) {
  const levelColumn = isNext ? { level: u64.default(7n) } : {};
  const level = isNext ? { level: 7n } : {};

  const Entry = table("entry", {
    columns: { number: u64, who: t.identity, nonce: u64, action: t.string, arguments: t.list(u64) },
    key: "number",
    indexes: { number: { unique: true, ordered: true } },
  });
  const Account = table("account", {
    columns: { id: u64, zone: u64, gold: u64, ...levelColumn },
    key: "id",
    indexes: { zone: {}, gold: { ordered: true } },
    public: true,
  });
  const Seat = table("seat", {
    columns: { who: t.identity, zone: u64 },
    key: "who",
    indexes: { zone: {} },
    public: true,
  });
  const Note = table("note", {
    columns: { id: u64, zone: u64, text: u64 },
    key: "id",
    indexes: { zone: {} },
    rule: "zone IN (SELECT zone FROM seat WHERE who = :viewer)",
  });
  const Secret = table("secret", {
    columns: { id: u64, owner: t.identity, value: u64 },
    key: "id",
    indexes: { owner: {} },
    rule: "owner = :viewer",
  });
  const Register = table("register", { columns: { id: u64, value: u64 }, key: "id", public: true });
  const Ballast = table("ballast", {
    columns: { slot: u64, data: t.bytes, ...levelColumn },
    key: "slot",
    public: true,
  });
  const Scratch = table("scratch", { columns: { id: u64, data: t.bytes }, key: "id" });
  const Paid = event("paid", { columns: { payer: u64, payee: u64, amount: u64 }, public: true });

  function enter(action: string, nonce: bigint, values: bigint[]) {
    if (!isFirstUse()) throw new Error("an earlier call left something in memory");
    cx.setTag(new Uint8Array(BigUint64Array.of(nonce).buffer));
    Entry.insert({ number: Entry.nextId(), who: cx.caller(), nonce, action, arguments: values });
  }

  /** A player's call that takes a nonce and these numbers, and returns a number. */
  function action(
    name: string,
    parameters: string[],
    run: (nonce: bigint, ...values: bigint[]) => unknown,
  ) {
    const takes = Object.fromEntries(["nonce", ...parameters].map((parameter) => [parameter, u64]));
    return call(name, { takes, returns: u64 }, (given) => {
      const values = parameters.map((parameter) => given[parameter]);
      enter(name, given.nonce, values);
      return run(given.nonce, ...values) ?? 0n;
    });
  }

  /** Credits first, so that a rejection has something to undo. */
  function moveGold(payer: bigint, payee: bigint, amount: bigint) {
    const credited = Account.require(payee);
    Account.update({ ...credited, gold: credited.gold + amount });
    Paid.emit({ payer, payee, amount });
    const debited = Account.require(payer);
    if (debited.gold < amount) return undefined;
    Account.update({ ...debited, gold: debited.gold - amount });
    return debited.gold - amount;
  }

  const register = (id: bigint) => Register.get(id)?.value ?? 0n;
  const run = (length: bigint, nonce: bigint) =>
    new Uint8Array(Number(length)).fill(Number(nonce & 255n));

  const ring = call("ring", { takes: { nonce: u64 }, access: "timer" }, ({ nonce }) =>
    enter("ring", nonce, []),
  );
  const tick = call("tick", { access: "timer" }, () =>
    enter("tick", 0n, [cx.timer()?.due ?? reject("not a timer")]),
  );

  const calls = [
    ring,
    tick,
    action(
      "transfer",
      ["payer", "payee", "amount"],
      (_, payer, payee, amount) => moveGold(payer, payee, amount) ?? reject("not enough gold"),
    ),
    action("walk", ["account", "zone"], (_, id, zone) => {
      Account.update({ ...Account.require(id), zone });
    }),
    action("sit", ["zone"], (_, zone) => {
      if (Seat.contains(cx.caller())) Seat.update({ who: cx.caller(), zone });
    }),
    action("post", ["id", "zone"], (nonce, id, zone) => {
      if (zone < ZONES) Note.upsert({ id, zone, text: nonce });
      else Note.delete(id);
    }),
    action("take", ["id"], (nonce, id) => {
      Secret.upsert({ id, owner: cx.caller(), value: nonce });
    }),
    action("read", ["id"], (_, id) => register(id)),
    action("peek", ["id"], (_, id) => reject(`${register(id)}`)),
    action("swap", ["id"], (nonce, id) => {
      const old = register(id);
      Register.upsert({ id, value: nonce });
      return old;
    }),
    action("fill", ["slot", "bytes"], (nonce, slot, bytes) => {
      Ballast.upsert({ slot, data: run(bytes, nonce), ...level });
    }),
    action("remind", ["delay_ms"], (nonce, delay) => {
      cx.after(milliseconds(Number(delay)), ring, { nonce });
    }),
    action("burn", ["rounds"], (_, rounds) => {
      for (let left = Number(rounds) / SLOWDOWN; left > 0; left--);
    }),
    action("fail", ["how"], (nonce, how) => {
      cx.after(milliseconds(1), ring, { nonce });
      moveGold(nonce % ACCOUNTS, (nonce + 1n) % ACCOUNTS, 1n);
      switch (how) {
        case 0n:
          return reject("as asked");
        case 1n:
          throw new Error("a hidden row");
        case 2n:
          for (let id = 100n; id < 105n; id++) Scratch.upsert({ id, data: run(60_000n, nonce) });
          return;
        case 3n:
          return BigInt(new Uint8Array(65 << 20).length);
        case 4n:
          for (const _ of [1, 2]) Scratch.insert({ id: 0n, data: new Uint8Array() });
          return;
        default:
          for (;;);
      }
    }),
    call("veto", { takes: { on: t.bool }, access: "admin" }, ({ on }) => {
      enter("probe", 0n, []);
      Scratch.delete(VETO);
      if (on) Scratch.insert({ id: VETO, data: new Uint8Array() });
    }),
  ];

  function published() {
    enter("publish", 0n, [BigInt(isNext)]);
    ensure(!Scratch.contains(VETO), "vetoed");
  }

  return game({
    tables: [Entry, Account, Seat, Note, Secret, Register, Ballast, Paid, Scratch],
    calls,
    init() {
      published();
      for (let id = 0n; id < ACCOUNTS; id++) {
        Account.insert({ id, zone: id % ZONES, gold: 100n, ...level });
      }
      cx.schedule(cx.now(), { period: milliseconds(100), missed: "catchUp" }, tick);
    },
    migrate: published,
    connect() {
      enter("arrive", 0n, []);
      Seat.upsert({ who: cx.caller(), zone: 0n });
    },
    disconnect() {
      enter("leave", 0n, []);
      Seat.delete(cx.caller());
    },
  });
}
