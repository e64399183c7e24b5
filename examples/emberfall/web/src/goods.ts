/** The module keeps goods only as numbers. These are the names and colours that this client gives them. */

export const GOODS = [
  { name: "Timber", colour: "#d9a066" },
  { name: "Ore", colour: "#aebccf" },
  { name: "Herbs", colour: "#8fd98a" },
  { name: "Crystal", colour: "#c9a2ff" },
] as const;

export type Good = (typeof GOODS)[number];

/** Takes the kind of an item or a resource, or a market's id. */
export const goodOf = (kind: number): Good => GOODS[kind % GOODS.length] ?? GOODS[0];
