/** Tables and calls, as `worldkeep generate` describes them. */

import type { Codec } from "./codec.js";
import { codecFor, type Field, type Type } from "./types.js";

/** Names that all objects have, such as `constructor`, keep their usual types unless they are listed. */
type Columns = Record<string, unknown> & Record<keyof typeof Object.prototype, unknown>;

/** A table whose rows are `R`. `K` is its key: one value, or an array for several columns. */
export class TableDef<R = unknown, K = unknown> {
  /** Only carries the types. */
  declare readonly types?: { row: R; key: K };

  constructor(
    readonly name: string,
    readonly columns: readonly Field[],
    readonly key: readonly string[],
    /** Generated for each table, since code that all tables share copies a row far more slowly. */
    readonly assign?: (this: Columns, row: never) => void,
  ) {}

  /** For queries that select only these columns. They must include the key. */
  pick<C extends keyof R & string>(...names: readonly C[]): TableDef<Pick<R, C>, K> {
    const picked = new Set<string>(names);
    const missing = this.key.find((name) => !picked.has(name));
    if (missing) throw new TypeError(`\`${this.name}.${missing}\` is in the key: pick it too`);
    const unknown = names.find((name) => !this.columns.some((column) => column[0] === name));
    if (unknown) throw new TypeError(`\`${this.name}\` has no column \`${unknown}\``);
    const columns = this.columns.filter(([name]) => picked.has(name));
    return new TableDef(this.name, columns, this.key);
  }
}

/** A call that takes `A`, and returns `V` or is rejected with `E`. */
export class CallDef<A = unknown, V = unknown, E = unknown> {
  readonly signature: readonly [arguments: Type, value: Type, error: Type];
  readonly codecs: { arguments: Codec<A>; value: Codec<V>; error: Codec<E> };

  constructor(
    readonly name: string,
    parameters: readonly Field[],
    value: Type,
    error: Type,
    readonly history: {
      /** Its name in an earlier release. */
      readonly was?: string;
      /** Whether another call of its own release had its name. */
      readonly reusesName?: boolean;
      /** A mark for the order of each of its tuples. A save does not keep them. */
      readonly orders?: readonly string[] | "unknown";
      /** The id of the version that a save names. */
      readonly savedId?: number | undefined;
    } = {},
  ) {
    this.signature = [{ struct: parameters }, value, error];
    this.codecs = {
      arguments: codecFor(this.signature[0]) as Codec<A>,
      value: codecFor(value) as Codec<V>,
      error: codecFor(error) as Codec<E>,
    };
  }
}
