// Joins a game's files, its libraries and this package into one script.

import { SourceMap, type SourceMapping } from "node:module";
import { dirname, join, relative, resolve, sep } from "node:path";
import { fileURLToPath } from "node:url";
import * as esbuild from "esbuild";
import { BuildError } from "./error.js";

const PACKAGE = dirname(dirname(fileURLToPath(import.meta.url)));
const ENTRY = "worldkeep-entry";
/** The functions of constants.ts are left in these globals, where no renaming reaches them. */
export const [BEFORE_ASSIGNMENT, FREEZE] = ["__worldkeepBeforeAssignment", "__worldkeepFreeze"];

export interface Place {
  /** From the game's directory. It is empty for this package's own code. */
  readonly file: string;
  readonly line: number;
}

export interface Bundle {
  readonly code: string;
  /** Lines count from 1, and columns from 0. */
  placeOf(line: number, column: number): Place;
}

export async function bundle(root: string, main: string, inputs: Set<string>): Promise<Bundle> {
  const own = (file: string) => JSON.stringify(join(PACKAGE, file));
  const contents = `
    import ${own("globals.js")};
    import { finish } from ${own("game.js")};
    import { freezeTopLevel } from ${own("constants.js")};
    import "${ENTRY}";
    import * as main from ${JSON.stringify(main)};
    finish(main.default);
    globalThis.${FREEZE} = freezeTopLevel;`;
  const prelude = `
    import { beforeAssignment } from ${own("constants.js")};
    globalThis.${BEFORE_ASSIGNMENT} = beforeAssignment;`;
  const plugin: esbuild.Plugin = {
    name: "worldkeep",
    setup(build) {
      // A library with a copy of its own must declare its tables in this one.
      build.onResolve({ filter: /^worldkeep-logic$/ }, () => ({ path: join(PACKAGE, "index.js") }));
      build.onResolve({ filter: /^worldkeep-entry$/ }, () => ({ path: ENTRY, namespace: ENTRY }));
      build.onLoad({ filter: /./, namespace: ENTRY }, () => ({
        contents: prelude,
        resolveDir: root,
      }));
      build.onLoad({ filter: /./, namespace: "file" }, ({ path }) => void inputs.add(path));
    },
  };
  const result = await esbuild
    .build({
      stdin: { contents, resolveDir: root, sourcefile: ENTRY },
      absWorkingDir: root,
      outfile: "bundle.js",
      bundle: true,
      write: false,
      format: "esm",
      platform: "neutral",
      mainFields: ["module", "main"],
      define: { "process.env.NODE_ENV": '"production"' },
      target: "es2023",
      supported: { "top-level-await": false },
      sourcemap: "external",
      sourcesContent: false,
      legalComments: "none",
      logLevel: "silent",
      plugins: [plugin],
    })
    .catch(async (failure: esbuild.BuildFailure) => {
      if (!failure.errors) throw failure;
      const messages = await esbuild.formatMessages(failure.errors, { kind: "error" });
      throw new BuildError(messages.join("").trimEnd());
    });
  const output = (ending: string) =>
    result.outputFiles.find((it) => it.path.endsWith(ending))?.text;
  const map = new SourceMap(JSON.parse(output(".map") ?? ""));
  const names = new Map([["", ""]]);
  const nameOf = (source: string) => {
    const path = resolve(root, decodeURIComponent(source));
    const isOurs = path.startsWith(PACKAGE + sep) || path.endsWith(ENTRY);
    const name = isOurs ? "" : relative(root, path).replaceAll(sep, "/");
    names.set(source, name);
    return name;
  };
  return {
    code: output(".js") ?? "",
    placeOf(line, column) {
      const entry: Partial<SourceMapping> = map.findEntry(line - 1, column);
      const { originalSource: source = "", originalLine = 0 } = entry;
      return { file: names.get(source) ?? nameOf(source), line: originalLine + 1 };
    },
  };
}
