// The `worldkeep` program, which holds the worlds of all the tests in this process.
// crates/testkit/src/driver has its side.

import { type ChildProcessWithoutNullStreams, spawn } from "node:child_process";
import type { Socket } from "node:net";
import { createInterface } from "node:readline";
import type { Untyped } from "../native.js";

/** How much of what the program prints is kept, to explain a failed build or its end. */
const COMPLAINTS_MAX = 4000;

export interface Reply {
  readonly value?: Untyped;
  readonly error?: string;
  /** The log's errors, if a timer or a job has failed meanwhile. */
  readonly timerFailure: string | null;
}

class Program {
  complaints = "";
  readonly #child: ChildProcessWithoutNullStreams;
  readonly #waiting: ((reply: Reply) => void)[] = [];
  #end: Reply | undefined;

  constructor() {
    const path = process.env.WORLDKEEP_BIN ?? "worldkeep";
    this.#child = spawn(path, ["test-worlds"]);
    const { stdin, stdout, stderr } = this.#child;
    createInterface(stdout).on("line", (line) => this.#answer(JSON.parse(line, revive)));
    stderr.setEncoding("utf8").on("data", (text) => {
      this.complaints = (this.complaints + text).slice(-COMPLAINTS_MAX);
    });
    // Its end is reported below.
    stdin.on("error", () => {});
    this.#child.on("error", ({ message }) =>
      this.#stop(`cannot run \`${path}\`; put it on the PATH, or in WORLDKEEP_BIN: ${message}`),
    );
    this.#child.on("close", () => this.#stop(`\`${path}\` has ended: ${this.complaints}`));
  }

  ask(request: unknown): Promise<Reply> {
    if (this.#end) return Promise.resolve(this.#end);
    this.#child.stdin.write(`${JSON.stringify(request, replace)}\n`);
    this.#holdProcess("ref");
    return new Promise((answer) => this.#waiting.push(answer));
  }

  #answer(reply: Reply) {
    this.#waiting.shift()?.(reply);
    if (this.#waiting.length === 0) this.#holdProcess("unref");
  }

  #stop(error: string) {
    this.#end ??= { error, timerFailure: null };
    while (this.#waiting.length > 0) this.#answer(this.#end);
  }

  /** While no test waits for it, it must not keep Node from ending. It then ends with its input. */
  #holdProcess(change: "ref" | "unref") {
    const { stdin, stdout, stderr } = this.#child;
    for (const each of [this.#child, stdin, stdout, stderr]) (each as Socket)[change]();
  }
}

let running: Program | undefined;

export function program(): Program {
  running ??= new Program();
  return running;
}

export const hex = (bytes: Uint8Array | string) => Buffer.from(bytes).toString("hex");
export const bytesOf = (hex: string) => new Uint8Array(Buffer.from(hex, "hex"));

const FLOATS: Record<string, number> = {
  NaN: Number.NaN,
  inf: Infinity,
  "-inf": -Infinity,
  "-0": -0,
};

function replace(this: Untyped, name: string, value: unknown): unknown {
  // A Buffer has turned itself into JSON already.
  if (this[name] instanceof Uint8Array) return { $bytes: hex(this[name]) };
  if (typeof value === "bigint") return { $bigint: String(value) };
  if (typeof value === "string" && /\p{Surrogate}/u.test(value)) {
    throw new TypeError(`\`${name}\` has half of a surrogate pair, which no client can send`);
  }
  if (typeof value !== "number" || (Number.isFinite(value) && !Object.is(value, -0))) return value;
  return { $float: Object.keys(FLOATS).find((it) => Object.is(FLOATS[it], value)) };
}

function revive(_: string, value: Untyped): unknown {
  if (value?.$bigint !== undefined) return BigInt(value.$bigint);
  if (value?.$bytes !== undefined) return bytesOf(value.$bytes);
  if (value?.$float !== undefined) return FLOATS[value.$float];
  return value?.$undefined === undefined ? value : undefined;
}
