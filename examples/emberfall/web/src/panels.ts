/** The panels for the hero, their offers and their guild. Each is redrawn when its rows change. */

import type { TableDef, Update } from "worldkeep";
import { tables } from "./bindings.js";
import { byId, ignoreRepeats, make, nameTag, onSubmit, type Phrase, setText } from "./dom.js";
import type { Game } from "./game.js";
import { STEPS_PER_CELL } from "./geometry.js";
import { GOODS, goodOf } from "./goods.js";
import { offerList } from "./offers.js";

const NEWS_KEPT = 6;
const MEMBERS_SHOWN = 30;
const REFRESH_MS = 250;

export function tell(...news: Phrase): void {
  const list = byId("news");
  list.append(make("li", ...news));
  if (list.children.length > NEWS_KEPT) list.firstElementChild?.remove();
}

export function showPanels(game: Game): void {
  const follow = (show: (game: Game) => void, ...sources: TableDef[]) => {
    show(game);
    game.client.on("update", ({ changes }) => {
      if (sources.some((table) => changes.of(table).length > 0)) show(game);
    });
  };
  follow(showHero, tables.character, tables.item);
  follow(offerList(), tables.offer);
  follow(showGuild, tables.guild, tables.character);
  game.client.on("update", (update) => tellOfSales(game, update));
  showSurroundings(game);
  setInterval(() => showSurroundings(game), REFRESH_MS);

  const form = byId<HTMLFormElement>("trade");
  form
    .querySelector("select")
    ?.append(...GOODS.map(({ name }, kind) => new Option(name, `${kind}`)));
  form.querySelectorAll("button").forEach(ignoreRepeats);
  onSubmit(form, (fields) => {
    const field = (name: string) => Number(fields.get(name));
    return game.propose(goodOf(field("good")), field("quantity"), field("price"));
  });
}

function showHero(game: Game): void {
  const gold = game.rows(tables.character).get(game.me)?.gold ?? 0n;
  setText(byId("name"), game.tagOf(game.me));
  setText(byId("gold"), gold.toLocaleString("en"));
  const stacks = GOODS.map((good) => {
    const stack = make("li", make("b", `${game.quantityOf(good)}`), make("small", good.name));
    stack.style.color = good.colour;
    return stack;
  });
  byId("pack").replaceChildren(...stacks);
}

/** A sale is one transaction, so the offer's end and the gold arrive in the same update. */
function tellOfSales(game: Game, { cause, changes }: Update): void {
  if (cause !== "transaction") return;
  for (const { old: offer, new: standing } of changes.of(tables.offer)) {
    if (standing || offer.seller !== game.me) continue;
    const paid = changes.of(tables.character).some((change) => change.new?.id === game.me);
    tell(
      game.tagOf(offer.buyer),
      paid ? ` paid you ${offer.price} gold.` : " let your offer lapse.",
    );
  }
}

function showGuild(game: Game): void {
  const [guild] = game.rows(tables.guild);
  if (!guild) return;
  const newestFirst = [...game.rows(tables.character)].sort((a, b) => b.id - a.id);
  byId("guild").replaceChildren(
    guild.name,
    make("small", `bank ${guild.bank.toLocaleString("en")}`),
  );
  byId("members").replaceChildren(
    ...newestFirst.slice(0, MEMBERS_SHOWN).map(({ name }) => make("li", nameTag(name))),
  );
}

function showPartner(game: Game): void {
  // A player who is at the form has read the heading, so a passer-by does not take it over.
  const isAtForm = document.querySelector("#trade:hover, #trade :is(input, select):focus");
  game.partner = game.findPartner(isAtForm ? game.partner : undefined);
  const [heading, { partner }] = [byId("partner"), game];
  if (partner === undefined) setText(heading, "nobody near");
  else if (game.isInView(partner)) setText(heading, "with ", game.tagOf(partner));
  else setText(heading, game.tagOf(partner), " has left");
}

function showSurroundings(game: Game): void {
  showPartner(game);
  const { position } = game;
  if (!position) return;
  const metres = (steps: number) => Math.round((steps * 32) / STEPS_PER_CELL);
  const others = game.rows(tables.avatar).size - 1;
  setText(
    byId("whereabouts"),
    `${metres(position.x)} m east, ${metres(position.y)} m south · ${others} heroes in view`,
  );
}
