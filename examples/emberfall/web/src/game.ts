/**
 * One player's connection: what they subscribe to, and the calls that they can make.
 *
 * Nothing here handles a failover. The SDK moves to another node, and each call runs once.
 */

import {
  type CallDef,
  CallError,
  type CallOptions,
  Client,
  isExpired,
  type TableDef,
} from "worldkeep";
import { calls, type Market, type Node, type Offer, type Stamp, tables } from "./bindings.js";
import { nameTag, type Phrase } from "./dom.js";
import { moved, nearest, type Point, pointOf } from "./geometry.js";
import { type Good, goodOf } from "./goods.js";
import type { ClusterNode, Pass } from "./host.js";

const MARKETS_WATCHED = 6;
const FRAME_BUDGET_MS = 4;
/** A step that is held up for longer is no longer what the player wants. */
const STEP_EXPIRES_MS = 1000;

/** The call's time in 8 µs ticks. The low bit stays clear, which keeps it out of the bots' score. */
const stamp = (): Stamp => ({ bits: ((Date.now() * 125) % 2 ** 31) * 2 });

export class Game {
  readonly client: Client;
  readonly me: number;
  /** The hero that offers go to. The trade panel sets it as it names them, so the two agree. */
  partner: number | undefined;
  /** From sending the last call to its outcome. */
  callMs: number | null = null;

  constructor(
    readonly pass: Pass,
    nodes: readonly ClusterNode[],
    readonly tell: (...news: Phrase) => void,
  ) {
    this.me = pass.character;
    this.client = new Client({
      nodes: nodes.map((node) => node.url),
      token: pass.token,
      tables,
      frameBudgetMs: FRAME_BUDGET_MS,
      // Starting on the primary makes killing it the worst case for this page.
      preferredNode: Math.max(
        0,
        nodes.findIndex((node) => node.state === "primary"),
      ),
    });
  }

  async subscribe(): Promise<void> {
    const around = (table: string) => `SELECT t.* FROM ${table} t JOIN avatar me
      ON t.cell_x BETWEEN me.cell_x - :radius AND me.cell_x + :radius
      AND t.cell_y BETWEEN me.cell_y - :radius AND me.cell_y + :radius WHERE me.id = :me`;
    const parameters = { me: this.me, radius: this.pass.view_radius };
    const queries = [
      ...["avatar", "monster", "node"].map((table) => ({ text: around(table), parameters })),
      // The world's rules already narrow these to what is this player's, or their guild's.
      ...["character", "guild", "item", "offer"].map((table) => `SELECT * FROM ${table}`),
      `SELECT * FROM market WHERE id < ${MARKETS_WATCHED}`,
    ];
    await Promise.all(queries.map((query) => this.client.subscribe(query)));
  }

  rows<R, K>(table: TableDef<R, K>) {
    return this.client.cache.table(table);
  }

  get position(): Point | undefined {
    const avatar = this.rows(tables.avatar).get(this.me);
    return avatar && pointOf(avatar);
  }

  /** After the steps that are on their way. */
  get predictedPosition(): Point | undefined {
    const avatar = this.client.predicted().table(tables.avatar).get(this.me);
    return avatar && pointOf(avatar);
  }

  /** Lasts through a reload, as the pass does. */
  pick(hero: number): void {
    if (hero === this.me) this.unpick();
    else sessionStorage.setItem(`picked by ${this.me}`, `${hero}`);
  }

  /** Forgets the hero who was chosen, so that the nearest is named again. */
  unpick(): void {
    sessionStorage.removeItem(`picked by ${this.me}`);
    this.partner = undefined;
  }

  isInView(hero: number): boolean {
    return this.rows(tables.avatar).get(hero) !== undefined;
  }

  /** The hero who was picked, or else `kept`, or else the nearest. Nobody stands in for one who left. */
  findPartner(kept?: number): number | undefined {
    const others = [...this.rows(tables.avatar)].filter(({ id }) => id !== this.me);
    const picked = sessionStorage.getItem(`picked by ${this.me}`);
    if (picked !== null) return Number(picked);
    return kept ?? (this.position && nearest(others, this.position))?.id;
  }

  /** Only guildmates' names are visible. */
  nameOf(character: number): string {
    return this.rows(tables.character).get(character)?.name ?? `Hero ${character}`;
  }

  tagOf(character: number): HTMLElement {
    return nameTag(this.nameOf(character));
  }

  /** Calls that cross in flight can leave several stacks of one good. The largest is first. */
  stacksOf(good: Good) {
    const stacks = [...this.rows(tables.item)].filter((item) => goodOf(item.kind) === good);
    return stacks.sort((a, b) => b.quantity - a.quantity);
  }

  stackOf(good: Good) {
    return this.stacksOf(good).at(0);
  }

  quantityOf(good: Good): number {
    return this.stacksOf(good).reduce((sum, stack) => sum + stack.quantity, 0);
  }

  walk(east: number, south: number) {
    return this.callWith(
      calls.walk,
      { stamp: stamp(), stride: { east, south } },
      {
        expiresMs: STEP_EXPIRES_MS + (this.client.roundTripMs ?? 0),
        predict: (rows) =>
          rows.table(tables.avatar).update(this.me, (me) => moved(me, east, south)),
      },
    );
  }

  attack(id: number) {
    return this.call(calls.attack, {
      stamp: stamp(),
      targets: [{ tag: "Monster", value: { id } }],
    });
  }

  gather(node: Node) {
    const good = goodOf(node.kind);
    const item = this.stackOf(good)?.id ?? null;
    const gather = { stamp: stamp(), node: node.id, item, amount: 1 };
    return this.call(calls.gather, gather, `Gathered 1 ${good.name}.`);
  }

  deal(market: Market, amount: 1 | -1) {
    const good = goodOf(market.id);
    const deal = {
      stamp: stamp(),
      market: market.id,
      item: this.stackOf(good)?.id ?? null,
      amount,
    };
    return this.call(calls.deal, deal, `${amount > 0 ? "Bought" : "Sold"} 1 ${good.name}.`);
  }

  async propose(good: Good, quantity: number, price: number) {
    const [buyer, [stack, ...rest]] = [this.partner, this.stacksOf(good)];
    if (buyer === undefined) return this.tell("Nobody is near enough to trade with.");
    if (!this.isInView(buyer)) {
      this.unpick();
      return this.tell(this.tagOf(buyer), " has walked away, so nothing was offered.");
    }
    if (!stack || this.quantityOf(good) < quantity)
      return this.tell(`You cannot spare that much ${good.name}.`);
    // An offer comes out of one stack.
    if (stack.quantity < quantity) {
      const merge = { stamp: stamp(), items: rest.map(({ id }) => id), into: stack.id };
      if (!(await this.call(calls.merge, merge))) return;
    }
    await this.call(calls.propose, { stamp: stamp(), buyer, item: stack.id, quantity, price });
  }

  accept(offer: Offer) {
    const good = goodOf(offer.kind);
    const accept = { stamp: stamp(), offer: offer.id, into: this.stackOf(good)?.id ?? null };
    const news = [`Bought ${offer.quantity} ${good.name} from `, this.tagOf(offer.seller), "."];
    return this.call(calls.accept, accept, ...news);
  }

  private async call<A, V, E>(call: CallDef<A, V, E>, args: NoInfer<A>, ...news: Phrase) {
    const isCommitted = (await this.callWith(call, args, {})) === "committed";
    if (isCommitted && news.length > 0) this.tell(...news);
    return isCommitted;
  }

  /** Tells the player if the call fails. */
  private async callWith<A, V, E>(call: CallDef<A, V, E>, args: NoInfer<A>, options: CallOptions) {
    const sent = performance.now();
    try {
      await this.client.call(call, args, options);
      return "committed";
    } catch (error) {
      if (error instanceof CallError && isExpired(error.outcome)) return "expired";
      const rejected = error instanceof CallError && error.outcome.kind === "rejected";
      this.tell(`Cannot ${call.name}: ${rejected ? error.outcome.error : error}.`);
      return "failed";
    } finally {
      this.callMs = performance.now() - sent;
    }
  }
}
