// Plays a game on the real engine, from any of Node's test runners.
//
// Every method resolves when all that it caused has reached every cache. Time stands still until the
// test moves it, and a test gives the same result on every run.

import { existsSync, readFileSync, statSync } from "node:fs";
import { dirname, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "../build/index.js";
import type { Untyped } from "../native.js";
import type { Declared } from "../tables.js";
import type { Duration, Timestamp } from "../types.js";
import { type LogLine, TestPlayer } from "./player.js";
import { bytesOf, hex, program } from "./program.js";

export { CallError, type LogLine, type Outcome, TestPlayer } from "./player.js";

/** A game's directory in either language, its main file in TypeScript, or its built `.wasm` file. */
export type GamePath = string | URL;

export interface Options {
  /** It is the working directory unless it is set. */
  readonly game?: GamePath;
  /** All of the game's randomness follows from this. */
  readonly seed?: number;
  /** The first `cx.now()`. It is the start of 2030, UTC, unless it is set. */
  readonly start?: Timestamp;
  /** A timer has no caller to tell, so unless this is set its failure makes the test's step throw. */
  readonly allowTimerFailures?: boolean;
}

export interface PublishOptions {
  /** The names that `--allow-data-loss` takes, or `true` for all that the plan asks for. */
  readonly allowDataLoss?: boolean | readonly string[];
  /** Only gives the plan. */
  readonly dryRun?: boolean;
}

/** An attempt at an HTTP request. Each secret in it reads `~NAME~`. */
export interface TestRequest {
  readonly method: string;
  readonly url: string;
  /** Their names are in lower case. */
  readonly headers: Readonly<Record<string, string>>;
  readonly body: Uint8Array;
  readonly text: string;
  respond(
    status: number,
    body?: string | Uint8Array,
    headers?: Record<string, string>,
  ): Promise<void>;
  /** Ends the attempt as a timeout does. The next comes as the clock moves on. */
  fail(error: string): Promise<void>;
}

const modules = new Map<string, Promise<number>>();

/** Each game is built once for all of a file's tests. */
function moduleOf(game: GamePath): Promise<number> {
  const path = game instanceof URL ? fileURLToPath(game) : resolve(game);
  const module = modules.get(path) ?? load(path);
  modules.set(path, module);
  return module;
}

async function load(path: string): Promise<number> {
  if (existsSync(join(path, "Cargo.toml"))) {
    const { value, error } = await program().ask({ build: path });
    if (error !== undefined) throw new Error(`${program().complaints}\n${error}`);
    return value;
  }
  if (path.endsWith(".wasm")) return ask({ load: hex(readFileSync(path)) }, false);
  const [directory, main] = statSync(path).isDirectory() ? [path] : [dirname(path), path];
  const module = await build(directory, { checkTypes: false, ...(main && { main }) });
  return ask({ load: hex(module) }, false);
}

async function ask(request: unknown, allowsTimerFailures: boolean): Promise<Untyped> {
  const { value, error, timerFailure } = await program().ask(request);
  if (error !== undefined) throw new Error(error);
  if (timerFailure === null || allowsTimerFailures) return value;
  throw new Error(
    `a timer or a job has failed; to expect that, set allowTimerFailures:${timerFailure}`,
  );
}

/** A world of its own, in memory. */
export class TestWorld {
  readonly #number: number;
  readonly #allowsTimerFailures: boolean;

  private constructor(number: number, allowsTimerFailures: boolean) {
    this.#number = number;
    this.#allowsTimerFailures = allowsTimerFailures;
  }

  /** Builds the game, founds a world, and publishes the game to it. */
  static async start(options: Options = {}): Promise<TestWorld> {
    const { game = ".", seed = 0, allowTimerFailures = false } = options;
    const start = { module: await moduleOf(game), seed, start: options.start?.toString() };
    return new TestWorld(await ask({ start }, allowTimerFailures), allowTimerFailures);
  }

  #ask(request: unknown): Promise<Untyped> {
    return ask({ world: [this.#number, request] }, this.#allowsTimerFailures);
  }

  async #player(request: unknown): Promise<TestPlayer> {
    const [seat, identity] = await this.#ask(request);
    return new TestPlayer(identity, (it) =>
      ask({ player: [this.#number, seat, it] }, this.#allowsTimerFailures),
    );
  }

  /** Starts a session, with a token that has these claims. One name is always the same identity. */
  connect(name: string, claims: Record<string, string> = {}): Promise<TestPlayer> {
    return this.#player({ connect: { name, claims } });
  }

  /** A session that may make administrators' calls and read every row. It runs no hooks. */
  admin(): Promise<TestPlayer> {
    return this.#player("admin");
  }

  /** A session as with the token of `worldkeep token NAME --service`. It runs no hooks. */
  service(name: string, grant: { calls?: string[]; tables?: string[] }): Promise<TestPlayer> {
    return this.#player({ service: { name, calls: [], tables: [], ...grant } });
  }

  /** All of a table, whoever may see it, in the order of its keys. */
  rows<Row>(table: Declared<Row>): Promise<Row[]> {
    return this.#ask({ rows: table.name });
  }

  async now(): Promise<Timestamp> {
    return BigInt(await this.#ask("now"));
  }

  /** Moves the clock on. Each timer fires at exactly its time. */
  advance(duration: Duration): Promise<void> {
    return this.#ask({ advance: microseconds(duration) });
  }

  /** Moves the clock on in one step, as an outage would, so that timers miss their ticks. */
  skip(duration: Duration): Promise<void> {
    return this.#ask({ skip: microseconds(duration) });
  }

  /** How many timers are set. */
  timers(): Promise<number> {
    return this.#ask("timers");
  }

  /** The game's log since the last time, failures included. */
  takeLog(): Promise<LogLine[]> {
    return this.#ask("takeLog");
  }

  /** Replaces the game and migrates the data. Gives the report, or throws why it was refused. */
  async publish(game: GamePath, options: PublishOptions = {}): Promise<string> {
    const { allowDataLoss = false, dryRun = false } = options;
    const [consent, module] = [
      typeof allowDataLoss === "boolean" ? [] : allowDataLoss,
      await moduleOf(game),
    ];
    return this.#ask({
      publish: { module, allowDataLoss: allowDataLoss === true, consent, dryRun },
    });
  }

  /** The attempts at HTTP requests that are under way, oldest first. Each waits until the test ends it. */
  async requests(): Promise<TestRequest[]> {
    return (await this.#ask("requests")).map((sent: Untyped): TestRequest => {
      const key = sent.headers["idempotency-key"];
      return {
        ...sent,
        body: bytesOf(sent.body),
        text: Buffer.from(sent.body, "hex").toString(),
        respond: (status, body = "", headers = {}) =>
          this.#ask({ respond: { key, status, headers, body: hex(body) } }),
        fail: (error) => this.#ask({ fail: { key, error } }),
      };
    });
  }

  /** Frees its memory, which otherwise lasts until the process ends. */
  close(): Promise<void> {
    return ask({ close: this.#number }, false);
  }
}

function microseconds(duration: Duration): string {
  if (typeof duration === "bigint" && duration >= 0n) return String(duration);
  throw new TypeError("a duration is a bigint of microseconds from 0 on, such as `seconds(5)`");
}
