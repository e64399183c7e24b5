// Finding rows by position.

import { native, type Subject, type Untyped } from "./native.js";
import type { SomeColumns } from "./tables.js";
import { type AnyType, t } from "./types.js";

type Name<Row> = keyof Row & string;

export interface GridOptions<Row> {
  /** The two or three columns that hold a row's position. */
  readonly on: readonly [Name<Row>, Name<Row>] | readonly [Name<Row>, Name<Row>, Name<Row>];
  /** The length of a cell's side. */
  readonly size: number;
  /** Each value of these columns, such as each zone, has a grid of its own. */
  readonly per?: Name<Row> | readonly Name<Row>[];
}

/** A number for each axis. */
export type PointOn<Axes> = { readonly [At in keyof Axes]: number };

export interface Grid<Row, Point, Per extends unknown[]> {
  /** The rows whose distance from `centre` is at most `radius`, in no particular order. */
  within(centre: Point, radius: number, ...per: Per): Row[];
  /** The rows from `low` to `high` along each axis, both included, in no particular order. */
  inBox(low: Point, high: Point, ...per: Per): Row[];
}

export function gridOf(
  subject: Subject,
  row: AnyType,
  axes: number,
  per: SomeColumns["inputs"],
): Grid<Untyped, readonly number[], unknown[]> {
  const coordinates = Array.from({ length: 6 }, () => ["a coordinate", t.f64] as const);
  const inputs = [...coordinates, ["the radius", t.f64] as const, ...per];
  const find = native.request({ op: "Within", subject, inputs, many: row });
  const search = (
    low: readonly number[],
    high: readonly number[],
    radius: number,
    values: unknown[],
  ) => {
    if (low.length !== axes || high.length !== axes) {
      throw new TypeError(`a point in this grid is an array of ${axes} numbers`);
    }
    const flat = axes === 2;
    return find(
      low[0],
      low[1],
      flat ? 0 : low[2],
      high[0],
      high[1],
      flat ? 0 : high[2],
      radius,
      ...values,
    );
  };
  return {
    within: (centre, radius, ...values) => search(centre, centre, radius, values),
    inBox: (low, high, ...values) => search(low, high, 0, values),
  };
}
