// A job's steps. The host keeps each pass's place, and decides when its next step runs.

import { type Call, call, SHARED_OPTIONS, type SharedOptions } from "./calls.js";
import { cancellation, cx } from "./context.js";
import { checkOptions, native, runnable, type Untyped } from "./native.js";
import { type Fields, type Struct, type Typed, t } from "./types.js";

export interface JobOptions<Row, F extends Fields> extends SharedOptions<F> {
  /** The index that it walks, which must be unique and ordered. */
  readonly index: Typed<Row> & { find: unknown; scan: unknown };
  /** The size of a step. */
  readonly rows: number;
  /** A call that runs with the job's arguments when a pass completes. */
  readonly afterwards?: Call<NoInfer<Struct<F>>>;
}

const PASS = ["the pass", t.u64] as const;
const PLACE = ["the place", t.option(t.bytes)] as const;
const startStep = native.request({ op: "StartStep", inputs: [PASS], one: PLACE[1] });

/** Declares a call that visits each row of a table, in steps that are each a transaction. */
export function job<Row, F extends Fields = Record<never, never>>(
  name: string,
  options: JobOptions<Row, F>,
  visit: (row: Row, values: Struct<F>) => void,
): Call<Struct<F>, void, string> {
  const owner = `the job \`${name}\``;
  checkOptions(owner, options, [...SHARED_OPTIONS, "index", "rows", "afterwards"]);
  const { index, rows, afterwards, ...shared } = options;
  if (!(index?.find && index.scan)) throw new TypeError(`${owner} needs a unique ordered index`);
  if (!(rows >= 1)) throw new TypeError(`${owner} needs \`rows\`, with a number above 0`);
  const { subject, row } = index as Untyped;
  const { run } = runnable(name, visit);
  const next = t.struct({ place: t.bytes, row });
  const nextRow = native.request({ op: "NextRow", subject, inputs: [PLACE], one: next });
  const endStep = native.request({
    op: "EndStep",
    subject,
    inputs: [PASS, ["rows", t.u32], PLACE],
  });

  const declared = call(name, { ...shared, access: "timer" }, (values) => {
    const pass = cx.timer()?.id;
    let [place, visited] = [startStep(pass), 0];
    while (visited < rows && !cancellation.isOwn) {
      // One row at a time, since each visit may change or delete the rows that follow.
      const found = nextRow(place);
      place = found?.place ?? null;
      if (!found) break;
      visited++;
      run(found.row, copyOf(values));
    }
    const hasEnded = endStep(pass, visited, place) && place === null;
    if (hasEnded && afterwards) cx.after(0n, afterwards as Call, values);
  });
  return Object.assign(declared, { job: subject });
}

/** Each row gets the arguments afresh, or the result would depend on where the steps begin. */
function copyOf(value: Untyped): Untyped {
  if (typeof value !== "object" || value === null) return value;
  if (value instanceof Uint8Array) return value.slice();
  if (Array.isArray(value)) return value.map(copyOf);
  const copy = { ...value };
  for (const name in copy) if (typeof copy[name] === "object") copy[name] = copyOf(copy[name]);
  return copy;
}
