// One game in both languages.

import type { TestPlayer } from "worldkeep-logic/testing";
import { type Item, play, type Step } from "./games/twin.js";

const games = (path: string) => new URL(`games/${path}`, import.meta.url);

export const RUST = { name: "Rust", game: games("twin"), next: games("twin-next") };
export const TYPESCRIPT = {
  name: "TypeScript",
  game: games("twin.ts"),
  next: games("twin-next.ts"),
};

export function item(id: number, price = 0n, label: string | null = null, shelf = 1): Item {
  return { id, shelf, price, label };
}

/** Gives the answer to the last step. */
export async function take(player: TestPlayer, ...steps: Step[]) {
  const answer = (await player.call(play, { steps })).at(-1);
  if (!answer) throw new Error("there was no step");
  return answer;
}
