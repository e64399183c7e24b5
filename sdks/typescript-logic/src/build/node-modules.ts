// A library's package.json can say that it works without one of Node's modules, as in `"browser": { "fs": false }`.
// The bundler heeds that only together with all else that is for browsers, which may need their globals.

import { existsSync, readFileSync } from "node:fs";
import { builtinModules } from "node:module";
import { basename, dirname, join } from "node:path";
import type * as esbuild from "esbuild";

const NAME = "empty";

export const emptyNodeModules: esbuild.Plugin = {
  name: NAME,
  setup(build) {
    const filter = new RegExp(`^(node:)?(${builtinModules.join("|")})$`);
    build.onResolve({ filter }, async ({ path, resolveDir, kind, pluginData }) => {
      if (pluginData === NAME || !goesWithout(resolveDir, path)) return undefined;
      // An installed package may have the module's name.
      const { errors } = await build.resolve(path, { resolveDir, kind, pluginData: NAME });
      // Such a path counts as a library's.
      return errors.length > 0 ? { path: `node_modules/${path}`, namespace: NAME } : undefined;
    });
    build.onLoad({ filter: /./, namespace: NAME }, () => ({ contents: "module.exports = {};" }));
  },
};

function goesWithout(directory: string, module: string): boolean {
  if (basename(directory) === "node_modules" || !directory.includes("node_modules")) return false;
  const file = join(directory, "package.json");
  const text = existsSync(file) ? readFileSync(file, "utf8").replace(/^\uFEFF/, "") : "{}";
  const { browser } = JSON.parse(text);
  const isLeftOut = [module, module.replace(/^node:/, "")].some((it) => browser?.[it] === false);
  return isLeftOut || goesWithout(dirname(directory), module);
}
