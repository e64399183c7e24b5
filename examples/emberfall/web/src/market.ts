/** The market's panel: a row for each stall, with its recent prices. */

import { type Market, tables } from "./bindings.js";
import { button, byId, make, penFor } from "./dom.js";
import type { Game } from "./game.js";
import { goodOf } from "./goods.js";

const PLACES = ["Ashgate", "Cinder Row", "Mossmere", "High Kiln", "Old Ferry", "Deepdelve"];
const PRICES_KEPT = 30;
const CHART = { width: 168, height: 52 };

export function showMarket(game: Game): void {
  const markets = [...game.rows(tables.market)].sort((a, b) => a.id - b.id);
  const stalls = new Map(markets.map((market) => [market.id, new Stall(game, market)]));
  byId("market").append(...[...stalls.values()].map((stall) => stall.element));
  game.client.on("update", ({ changes }) => {
    for (const { new: market } of changes.of(tables.market)) {
      if (market) stalls.get(market.id)?.show(market);
    }
  });
}

class Stall {
  readonly element: HTMLElement;
  private readonly prices: number[] = [];
  private readonly price = make("b");
  private readonly place = make("small");
  private readonly chart = Object.assign(make("canvas"), CHART);

  constructor(game: Game, market: Market) {
    const good = goodOf(market.id);
    const buy = button("Buy", () => game.deal(market, 1));
    const sell = button("Sell", () =>
      game.stackOf(good) ? game.deal(market, -1) : game.tell(`You have no ${good.name}.`),
    );
    this.element = make(
      "li",
      make("span", good.name, this.place),
      this.chart,
      this.price,
      buy,
      sell,
    );
    this.prices.push(market.price);
    this.show(market);
  }

  show({ id, price, stock }: Market): void {
    this.price.textContent = String(price);
    this.place.textContent = `${PLACES[id]} · ${stock}`;
    if (this.prices.push(price) > PRICES_KEPT) this.prices.shift();

    const pen = penFor(this.chart);
    const [low, high] = [Math.min(...this.prices) - 1, Math.max(...this.prices) + 1];
    pen.reset();
    this.prices.forEach((price, at) => {
      pen.lineTo(
        (at / (this.prices.length - 1)) * CHART.width,
        ((high - price) / (high - low)) * CHART.height,
      );
    });
    Object.assign(pen, { strokeStyle: goodOf(id).colour, lineWidth: 3, lineJoin: "round" });
    pen.stroke();
  }
}
