/** Positions on the map, in the module's steps of a quarter metre. */

import type { Avatar, Node } from "./bindings.js";

export const STEPS_PER_CELL = 128;

export interface Point {
  readonly x: number;
  readonly y: number;
}

export const distance = (a: Point, b: Point) => Math.hypot(a.x - b.x, a.y - b.y);

/** Looks random, in [0, 1), but is the same for every player. */
export function noise(a: number, b: number): number {
  let bits = Math.imul(a, 0x9e3779b1) ^ Math.imul(b + 1, 0x85ebca6b);
  bits = Math.imul(bits ^ (bits >>> 15), 0x2c1b3c6d);
  bits = Math.imul(bits ^ (bits >>> 13), 0x297a2d39);
  return ((bits ^ (bits >>> 16)) >>> 0) / 2 ** 32;
}

/** A resource has only a cell, so its id picks the spot inside. */
export function pointOf(row: Avatar | Node): Point {
  const { x, y } =
    "x" in row
      ? row
      : { x: noise(row.id, 0) * STEPS_PER_CELL, y: noise(row.id, 1) * STEPS_PER_CELL };
  return { x: row.cell_x * STEPS_PER_CELL + x, y: row.cell_y * STEPS_PER_CELL + y };
}

/** The columns of an avatar's place after a stride. */
export function moved(avatar: Avatar, east: number, south: number): Partial<Avatar> {
  const { x, y } = pointOf(avatar);
  const [cell_x, cell_y] = [
    Math.floor((x + east) / STEPS_PER_CELL),
    Math.floor((y + south) / STEPS_PER_CELL),
  ];
  return {
    cell_x,
    cell_y,
    x: x + east - cell_x * STEPS_PER_CELL,
    y: y + south - cell_y * STEPS_PER_CELL,
  };
}

export function nearest<R extends Avatar | Node>(
  rows: Iterable<R>,
  to: Point,
  placeOf: (row: R) => Point = pointOf,
): R | undefined {
  const byDistance = (a: R, b: R) => distance(placeOf(a), to) - distance(placeOf(b), to);
  return [...rows].sort(byDistance)[0];
}
