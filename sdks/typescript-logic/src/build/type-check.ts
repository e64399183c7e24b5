// Has the project's own TypeScript check the game, since the bundler only strips types.

import { execFile } from "node:child_process";
import { existsSync } from "node:fs";
import { createRequire } from "node:module";
import { dirname, join, resolve } from "node:path";

/**
 * Starts the check. The function that it returns gives the errors, if any, that are in these files or in
 * none. So a mistake in a test does not hold up the game.
 */
export function checkTypes(root: string): ((inputs: Set<string>) => Promise<string>) | undefined {
  const [config, compiler] = [join(root, "tsconfig.json"), compilerFor(root)];
  if (!existsSync(config) || !compiler) return undefined;
  const output = new Promise<string>((done) => {
    const options = [compiler, "--noEmit", "--pretty", "false", "--project", config];
    execFile(process.execPath, options, { cwd: root, maxBuffer: 64 << 20 }, (failure, out, err) =>
      done(failure ? out || err || failure.message : ""),
    );
  });
  return async (inputs) => {
    inputs.add(config);
    const isOfGame = (error: string) => {
      const file = /^(.+?)\(\d+,\d+\): error/.exec(error)?.[1];
      return file === undefined || inputs.has(resolve(root, file));
    };
    // An error's further lines are indented.
    return (await output)
      .split(/\n(?=\S)/)
      .filter(isOfGame)
      .join("\n")
      .trimEnd();
  };
}

function compilerFor(root: string): string | undefined {
  try {
    const manifest = createRequire(join(root, "package.json")).resolve("typescript/package.json");
    return join(dirname(manifest), "bin", "tsc");
  } catch {
    return undefined;
  }
}
