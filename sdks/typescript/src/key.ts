/** A table's key, as the program gives it: one value, or an array for several columns. */

import { type Codec, tuple } from "./codec.js";
import type { TableDef } from "./definitions.js";
import { codecFor, type Field } from "./types.js";

export class Key {
  readonly codec: Codec<unknown>;
  readonly names: string;

  constructor(readonly columns: readonly Field[]) {
    const codecs = columns.map(([, type]) => codecFor(type));
    this.codec = (codecs.length === 1 && codecs[0]) || tuple(...codecs);
    this.names = columns.map(([name]) => name).join(", ");
  }

  static of({ key, columns }: Pick<TableDef, "key" | "columns">): Key {
    return new Key(key.flatMap((name) => columns.filter((column) => column[0] === name)));
  }

  of(row: object): unknown {
    const values = this.columns.map(([name]) => (row as Record<string, unknown>)[name]);
    return values.length === 1 ? values[0] : values;
  }
}
