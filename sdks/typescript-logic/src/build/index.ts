// Builds a game into a module that a world can publish.

import { existsSync, readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { bundle } from "./bundle.js";
import { BuildError } from "./error.js";
import { withImage } from "./image.js";
import { scriptOf } from "./script.js";
import { checkTypes } from "./type-check.js";

export { BuildError };

const DEFAULT_MAIN = "src/game.ts";

export interface BuildOptions {
  /** The game's main file. By default it is `main` in package.json, or else src/game.ts. */
  readonly main?: string;
  /** Unless this is false, the project's TypeScript checks the game's files if there is a tsconfig.json. */
  readonly checkTypes?: boolean;
  /** Gets the files that the build has read, also if it then fails. */
  readonly inputs?: Set<string>;
}

/** Returns the module of the game in `directory`, or throws a `BuildError`. */
export async function build(directory: string, options: BuildOptions = {}): Promise<Uint8Array> {
  const root = resolve(directory);
  const inputs = options.inputs ?? new Set();
  const main = resolve(root, options.main ?? mainOf(root));
  if (!existsSync(main)) {
    inputs.add(main);
    throw new BuildError(
      `there is no ${main}; name the game's main file as "main" in package.json`,
    );
  }
  const typeErrorsIn = options.checkTypes === false ? undefined : checkTypes(root);
  const module = withImage(scriptOf(await bundle(root, main, inputs)));
  const errors = await typeErrorsIn?.(inputs);
  if (errors) throw new BuildError(errors);
  return module;
}

function mainOf(root: string): string {
  const file = join(root, "package.json");
  try {
    const text = existsSync(file) ? readFileSync(file, "utf8") : "{}";
    return JSON.parse(text.replace(/^\uFEFF/, "")).main ?? DEFAULT_MAIN;
  } catch (error) {
    throw new BuildError(`cannot read ${file}: ${(error as Error).message}`);
  }
}

/** What the `worldkeep` program runs. It prints a line of JSON with the inputs, and then the module. */
export async function buildForProgram(directory: string): Promise<void> {
  const inputs = new Set<string>();
  let module: Uint8Array = new Uint8Array();
  try {
    module = await build(directory, { inputs });
  } catch (error) {
    if (!(error instanceof BuildError)) throw error;
    console.error(error.message);
    process.exitCode = 1;
  }
  process.stdout.write(`${JSON.stringify([...inputs])}\n`);
  process.stdout.write(module);
}
