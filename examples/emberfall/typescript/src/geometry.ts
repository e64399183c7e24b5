// Places on the map.

import type { Place, Realm } from "./tables.js";

/** A cell is 32 m wide, which is 128 steps. */
const CELL_BITS = 7;
const STEPS_PER_CELL = 1 << CELL_BITS;
/** A move is 5 m long. */
export const STRIDE_STEPS = 20;

type Cell = Pick<Place, "cell_x" | "cell_y">;

const QUADRANT = [
  [20, 0],
  [19, 5],
  [17, 10],
  [14, 14],
  [10, 17],
  [5, 19],
] as const;

/** A full stride in each of 24 directions. */
export const HEADINGS = [
  ...QUADRANT.map(([along, across]) => ({ east: along, south: across })),
  ...QUADRANT.map(([along, across]) => ({ east: 0 - across, south: along })),
  ...QUADRANT.map(([along, across]) => ({ east: 0 - along, south: 0 - across })),
  ...QUADRANT.map(([along, across]) => ({ east: across, south: 0 - along })),
];

/** `undefined` past the map's north or west edge. Only the realm knows where the others are. */
export function after(from: Place, east: number, south: number): Place | undefined {
  const x = (from.cell_x << CELL_BITS) + from.x + east;
  const y = (from.cell_y << CELL_BITS) + from.y + south;
  if (x < 0 || y < 0) return undefined;
  const mask = STEPS_PER_CELL - 1;
  return { cell_x: x >> CELL_BITS, cell_y: y >> CELL_BITS, x: x & mask, y: y & mask };
}

export function contains({ map_cells }: Realm, { cell_x, cell_y, x, y }: Place): boolean {
  return cell_x < map_cells && cell_y < map_cells && x < STEPS_PER_CELL && y < STEPS_PER_CELL;
}

export function inView({ view_radius }: Realm, from: Cell, to: Cell): boolean {
  return (
    Math.abs(from.cell_x - to.cell_x) <= view_radius &&
    Math.abs(from.cell_y - to.cell_y) <= view_radius
  );
}
