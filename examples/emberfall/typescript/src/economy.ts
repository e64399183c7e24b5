// The calls that move gold and goods. Each takes from one row exactly what it gives to another.

import { call, cx, ensure, reject, seconds, t } from "worldkeep-logic";
import { wounded } from "./field.js";
import { inView } from "./geometry.js";
import { begin, beginTimer, Stamp } from "./stamp.js";
import { Avatar, Character, Guild, Item, Market, Node, Offer, Realm } from "./tables.js";

const OFFER_LIFETIME = seconds(5);
const U32_MAX = 2 ** 32 - 1;

const stamp = Stamp;
const chosenItem = t.option(t.u32);

function inU32(value: number, problem: string): number {
  return value >= 0 && value <= U32_MAX ? value : reject(problem);
}

function ownItem(owner: number, id: number): Item {
  const item = Item.get(id);
  return item?.owner === owner ? item : reject("you have no such item");
}

function makeItem(owner: number, kind: number, quantity: number): void {
  const id = Realm.require(0).seeded_items + Number(Item.nextId());
  Item.insert({ id: inU32(id, "the world has run out of item ids"), owner, kind, quantity });
}

/** Adds goods to the item that the owner chose, or to a new one of their `kind` if there is none. */
function giveGoods(owner: number, id: number | null, kind: number, quantity: number): void {
  const item = id === null ? undefined : Item.get(id);
  if (item?.owner === owner) {
    item.quantity = inU32(item.quantity + quantity, "that item is full");
    Item.update(item);
  } else {
    makeItem(owner, kind, quantity);
  }
}

/** Returns their kind. */
function takeGoods(owner: number, id: number | null, quantity: number): number {
  const item = ownItem(owner, id ?? reject("name an item to take from"));
  item.quantity = inU32(item.quantity - quantity, "not enough goods");
  if (item.quantity === 0) Item.delete(item.id);
  else Item.update(item);
  return item.kind;
}

/** Moves goods from a store to the player, or back if `amount` is negative. Returns what it then holds. */
function drawGoods(
  me: number,
  item: number | null,
  kind: number,
  store: number,
  amount: number,
): number {
  ensure(amount !== 0, "the amount must not be 0");
  const left = inU32(store - amount, "not that much is left");
  if (amount > 0) giveGoods(me, item, kind, amount);
  else takeGoods(me, item, -amount);
  return left;
}

/** Moves gold from the character to a purse, or back if `amount` is negative. Returns what it then holds. */
function pay(payer: Character, purse: bigint, amount: bigint): bigint {
  payer.gold -= amount;
  ensure(payer.gold >= 0n, "not enough gold");
  ensure(purse + amount >= 0n, "they have not enough gold");
  Character.update(payer);
  return purse + amount;
}

/** Takes goods from a node in view, or returns them if `amount` is negative. */
export const gather = call(
  "gather",
  { takes: { stamp, node: t.u32, item: chosenItem, amount: t.i8 } },
  (it) => {
    const me = begin(it.stamp);
    const here = Avatar.require(me);
    const node = Node.require(it.node);
    ensure(inView(Realm.require(0), here, node), "that node is out of view");
    node.amount = drawGoods(me, it.item, node.kind, node.amount, it.amount);
    Node.update(node);
  },
);

/** Crafts one item out of two. */
export const combine = call("combine", { takes: { stamp, first: t.u32, second: t.u32 } }, (it) => {
  const me = begin(it.stamp);
  ensure(it.first !== it.second, "that takes two items");
  const first = ownItem(me, it.first);
  const second = ownItem(me, it.second);
  const quantity = inU32(first.quantity + second.quantity, "too much for one item");
  Item.delete(first.id);
  Item.delete(second.id);
  makeItem(me, first.kind ^ second.kind, quantity);
});

/** Moves all the goods of `items` to the item `into`, which keeps its kind. */
export const merge = call(
  "merge",
  { takes: { stamp, items: t.list(t.u32), into: t.u32 } },
  (it) => {
    const me = begin(it.stamp);
    const { kind } = ownItem(me, it.into);
    for (const id of it.items) {
      ensure(id !== it.into, "that takes two items");
      const { quantity } = ownItem(me, id);
      takeGoods(me, id, quantity);
      giveGoods(me, it.into, kind, quantity);
    }
  },
);

/** Breaks one item into two. */
export const split = call("split", { takes: { stamp, item: t.u32 } }, (it) => {
  const me = begin(it.stamp);
  const { id, kind, quantity } = ownItem(me, it.item);
  ensure(quantity >= 2, "that is too small to split");
  Item.delete(id);
  makeItem(me, kind, Math.floor(quantity / 2));
  makeItem(me, kind, Math.ceil(quantity / 2));
});

export const propose = call(
  "propose",
  { takes: { stamp, buyer: t.u32, item: t.u32, quantity: t.u32, price: t.u32 } },
  ({ stamp, buyer, item, quantity, price }) => {
    const seller = begin(stamp);
    ensure(quantity > 0 && price > 0, "an offer needs goods and a price");
    ensure(buyer !== seller, "you cannot trade with yourself");
    ensure(Character.contains(buyer), "there is no such buyer");
    const kind = takeGoods(seller, item, quantity);
    const id = Offer.nextId();
    const expiry = cx.after(OFFER_LIFETIME, expire, { offer: id });
    Offer.insert({ id, seller, buyer, item, kind, quantity, price, expiry });
  },
);

export const accept = call("accept", { takes: { stamp, offer: t.u64, into: chosenItem } }, (it) => {
  const me = begin(it.stamp);
  const offer = Offer.get(it.offer);
  ensure(offer?.buyer === me, "there is no such offer");
  const seller = Character.require(offer.seller);
  seller.gold = pay(Character.require(me), seller.gold, BigInt(offer.price));
  Character.update(seller);
  cx.cancel(offer.expiry);
  Offer.delete(offer.id);
  giveGoods(me, it.into, offer.kind, offer.quantity);
});

export const expire = call("expire", { takes: { offer: t.u64 }, access: "timer" }, (it) => {
  beginTimer();
  const offer = Offer.require(it.offer);
  Offer.delete(offer.id);
  giveGoods(offer.seller, offer.item, offer.kind, offer.quantity);
});

/** Buys at a market, which raises its price, or sells if `amount` is negative, which lowers it. */
export const deal = call(
  "deal",
  { takes: { stamp, market: t.u32, item: chosenItem, amount: t.i8 } },
  (it) => {
    const me = begin(it.stamp);
    const market = Market.require(it.market);
    market.stock = drawGoods(me, it.item, market.id & 255, market.stock, it.amount);
    market.till = pay(Character.require(me), market.till, BigInt(market.price * it.amount));
    market.price = Math.min(Math.max(market.price + Math.sign(it.amount), 1), U32_MAX);
    Market.update(market);
  },
);

/** Pays gold into the guild's bank, or draws it if `amount` is negative. */
export const bank = call("bank", { takes: { stamp, amount: t.i32 } }, (it) => {
  const member = Character.require(begin(it.stamp));
  const guild = Guild.require(member.guild ?? reject("you are in no guild"));
  guild.bank = pay(member, guild.bank, BigInt(it.amount));
  Guild.update(guild);
});

/** Makes gold and goods out of nothing and then fails, so any trace of it upsets the totals. */
export const failing = call("failing", { takes: { stamp } }, (it) => {
  const me = begin(it.stamp);
  const character = Character.require(me);
  character.gold += 1_000_000n;
  Character.update(character);
  Avatar.update(wounded(Avatar.require(me), 1));
  makeItem(me, 0, 1_000_000);
  reject("the spell fizzles");
});
