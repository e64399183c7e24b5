// The list of all that a game has.

import { type Call, declaredCalls } from "./calls.js";
import { checkOptions, native, type Runnable, runnable, type Untyped } from "./native.js";
import { type Declared, declaredTables } from "./tables.js";
import { type Fields, type Struct, t } from "./types.js";

export interface Conversion {
  readonly name: string;
  readonly table: Declared<Untyped>;
}

/** Each may reject with a message. */
export interface Hooks {
  /** Runs in the first publish. */
  init?(): void;
  /** Runs in every later publish. */
  migrate?(): void;
  /** Runs when a player's first session starts. */
  connect?(): void;
  /** Runs when any session starts, after `connect`. */
  startSession?(): void;
  /** Runs when a player's last session has ended. */
  disconnect?(): void;
}

export interface GameOptions extends Hooks {
  /** Its tables and events. */
  readonly tables?: readonly Declared<Untyped>[];
  /** Its calls and jobs. */
  readonly calls?: readonly Call<Untyped, Untyped, Untyped>[];
  readonly conversions?: readonly Conversion[];
  /** The cap on the module's memory, from 64 to 256. */
  readonly memoryMib?: number;
}

export class Game {
  readonly tables: readonly Declared<unknown>[];
  readonly calls: readonly Call[];
  readonly conversions: readonly Conversion[];
  readonly memoryMib: number | undefined;
  readonly hooks: Record<string, Runnable> = {};
  readonly place = new Error();

  constructor(options: GameOptions) {
    checkOptions("a game", options, ["tables", "calls", "conversions", "memoryMib", ...HOOKS]);
    this.tables = options.tables ?? [];
    this.calls = options.calls ?? [];
    this.conversions = options.conversions ?? [];
    this.memoryMib = options.memoryMib;
    for (const name of HOOKS) {
      const hook = options[name];
      if (hook) this.hooks[name] = runnable(name, hook);
    }
  }
}

/** All that have been declared. To publish without one would convert its rows in another way. */
const declaredConversions: { name: string; position: number }[] = [];

const HOOKS = ["init", "migrate", "connect", "startSession", "disconnect"] as const;

/** The game's main file exports this as its default. */
export function game(options: GameOptions): Game {
  return new Game(options);
}

/** Declares how a publish turns stored rows that have the columns `from` into rows of the table `to`. */
export function conversion<F extends Fields, Row>(
  name: string,
  options: { readonly from: F; readonly to: Declared<Row> },
  convert: (old: Struct<F>) => NoInfer<Row>,
): Conversion {
  checkOptions(`the conversion \`${name}\``, options, ["from", "to"]);
  const parts = { name, from: t.struct(options.from), table: options.to };
  const declared = { ...parts, ...runnable(name, convert), position: -1 };
  declaredConversions.push(declared);
  return declared;
}

/** Hands the game to the engine, once all its files have run. */
export function finish(listed: unknown): void {
  if (!(listed instanceof Game)) {
    throw new TypeError("the main file must end with `export default game({ tables, calls })`");
  }
  number(listed, "tables", declaredTables);
  number(listed, "calls", declaredCalls);
  number(listed, "conversions", declaredConversions);
  native.finish(listed);
}

function number(
  all: Game,
  list: "tables" | "calls" | "conversions",
  declared: { name: string; position: number }[],
) {
  const fail = (message: string) => {
    throw Object.assign(all.place, { message });
  };
  for (const [position, each] of (all[list] as Untyped[]).entries()) {
    if (!declared.includes(each)) fail(`item ${position + 1} of \`${list}\` does not belong there`);
    each.position = position;
  }
  const forgotten = declared.find((it) => it.position < 0);
  if (forgotten) fail(`\`${forgotten.name}\` is declared, but is not among the game's \`${list}\``);
}
