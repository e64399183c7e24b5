import type { TableDef } from "./definitions.js";

/** The definitions that a client caches its tables by. Of several for one table, the last counts. */
export class RowTypes {
  private readonly byName: ReadonlyMap<string, TableDef>;

  constructor(definitions: Iterable<TableDef>) {
    this.byName = new Map(Array.from(definitions, (table) => [table.name, table]));
  }

  get(name: string): TableDef | undefined {
    return this.byName.get(name);
  }

  /** Throws if the cached rows lack a column that the type of `table` promises. */
  check(table: TableDef): void {
    const cached = this.byName.get(table.name);
    if (!cached || cached === table) return;
    for (const [name] of table.columns) {
      if (cached.columns.some((column) => column[0] === name)) continue;
      throw new TypeError(
        `\`${table.name}\` is cached without \`${name}\`, by its last definition in the client's \`tables\` option`,
      );
    }
  }
}
