/** The list of offers. A click must buy what the player was looking at, though offers come and go. */

import { type Offer, tables } from "./bindings.js";
import { button, byId, ignoreRepeats, make } from "./dom.js";
import type { Game } from "./game.js";
import { goodOf } from "./goods.js";

/** A button that has just appeared or moved takes no click, which was meant for something else. */
const SETTLING_MS = 700;

/** Returns the function that brings the list up to date. */
export function offerList(): (game: Game) => void {
  const list = byId("offers");
  const shown = new Map<bigint, OfferRow>();
  const show = (game: Game) => {
    const offers = game.rows(tables.offer);
    for (const [id, row] of shown) {
      if (offers.get(id)) continue;
      row.end();
      // Under the pointer it keeps its place, so that no other offer slides there.
      if (list.matches(":hover")) continue;
      row.element.remove();
      shown.delete(id);
    }
    for (const offer of offers) {
      if (shown.has(offer.id)) continue;
      const row = new OfferRow(game, offer);
      shown.set(offer.id, row);
      list.append(row.element);
    }
    for (const row of shown.values()) row.settle();
    list.onpointerleave = () => setTimeout(() => show(game));
  };
  return show;
}

class OfferRow {
  readonly element: HTMLElement;
  private readonly accept: HTMLButtonElement;
  private top: number | undefined;
  private settling: ReturnType<typeof setTimeout> | undefined;
  private hasEnded = false;

  constructor(game: Game, offer: Offer) {
    const goods = `${offer.quantity} ${goodOf(offer.kind).name}`;
    const price = `for ${offer.price} gold`;
    this.accept = button("Accept", () => game.accept(offer));
    ignoreRepeats(this.accept);
    this.element =
      offer.seller === game.me
        ? make("li", make("span", `Offering ${goods} to `, game.tagOf(offer.buyer), ` ${price}…`))
        : make("li", make("span", game.tagOf(offer.seller), `: ${goods} ${price}`), this.accept);
  }

  settle(): void {
    if (this.hasEnded || this.top === this.element.offsetTop) return;
    this.top = this.element.offsetTop;
    this.accept.disabled = true;
    clearTimeout(this.settling);
    this.settling = setTimeout(() => {
      this.accept.disabled = this.hasEnded;
    }, SETTLING_MS);
  }

  end(): void {
    this.hasEnded = this.accept.disabled = true;
    this.element.style.opacity = "0.4";
  }
}
