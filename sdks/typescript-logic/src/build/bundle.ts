// Joins a game's files, its libraries and this package into one script.

import { readFile } from "node:fs/promises";
import { SourceMap, type SourceMapping } from "node:module";
import { dirname, join, relative, resolve, sep } from "node:path";
import { fileURLToPath } from "node:url";
import * as esbuild from "esbuild";
import { BuildError } from "./error.js";
import { emptyNodeModules } from "./node-modules.js";

const PACKAGE = dirname(dirname(fileURLToPath(import.meta.url)));
const ENTRY = "worldkeep-entry";
const LINE_END = /\r\n?|[\n\u2028\u2029]/;
/** A file's own map would hide which file was loaded, and what it said. Only a file's last one counts. */
const EMPTY_MAP = '\n//# sourceMappingURL=data:application/json,{"version":3}';
/** Stands for `import.meta`, which the bundler would empty in silence. It may be in code that nothing uses. */
export const IMPORT_META = "__worldkeep_import_meta";

/** In the bundle. Lines count from 1, and columns from 0. */
export interface Position {
  readonly line: number;
  readonly column: number;
}

export interface Place {
  /** From the game's directory. It is empty for this package's own code, and for the bundler's. */
  readonly file: string;
  readonly line: number;
}

export interface Bundle {
  readonly code: string;
  placeOf(position: Position | undefined): Place;
  /** The start of the file's own text for the code at that position. It is empty if the bundler added that. */
  sourceAt(position: Position | undefined): string;
}

export async function bundle(root: string, main: string, inputs: Set<string>): Promise<Bundle> {
  const own = (file: string) => JSON.stringify(join(PACKAGE, file));
  const contents = `
    import ${own("globals/index.js")};
    import { finish } from ${own("game.js")};
    import * as main from ${JSON.stringify(main)};
    finish(main.default);`;
  const plugin: esbuild.Plugin = {
    name: "worldkeep",
    setup(build) {
      // A library with a copy of its own must declare its tables in this one.
      build.onResolve({ filter: /^worldkeep-logic$/ }, () => ({ path: join(PACKAGE, "index.js") }));
      build.onLoad({ filter: /./, namespace: "file" }, async ({ path }) => {
        inputs.add(path);
        if (!/\.[cm]?[jt]sx?$/.test(path)) return undefined;
        const text = await readFile(path, "utf8");
        if (!text.includes("sourceMappingURL")) return undefined;
        return { contents: text + EMPTY_MAP, loader: "default" };
      });
    },
  };
  const result = await esbuild
    .build({
      stdin: { contents, resolveDir: root, sourcefile: ENTRY },
      absWorkingDir: root,
      outfile: "bundle.js",
      bundle: true,
      write: false,
      metafile: true,
      // Only this format lets each CommonJS file keep its mode.
      format: "cjs",
      platform: "neutral",
      mainFields: ["module", "main"],
      define: { "process.env.NODE_ENV": '"production"', "import.meta": IMPORT_META },
      target: "es2023",
      keepNames: true,
      sourcemap: "external",
      legalComments: "none",
      logLevel: "silent",
      plugins: [plugin, emptyNodeModules],
    })
    .catch((failure: esbuild.BuildFailure) => {
      if (!failure.errors) throw failure;
      return refuse(failure.errors);
    });
  const output = (ending: string) =>
    result.outputFiles.find((it) => it.path.endsWith(ending))?.text ?? "";
  return withPlaces(root, output(".js"), output(".map"), Object.keys(result.metafile.inputs));
}

async function refuse(errors: esbuild.Message[]): Promise<never> {
  // The bundler's advice is for its own settings, which a game cannot change.
  const advice =
    "Logic has none of Node's modules. Many libraries have a version for browsers that needs none.";
  const plain = errors.map((error) => ({
    ...error,
    notes: error.notes.map((it) => (it.text.includes("built into node") ? { text: advice } : it)),
  }));
  throw new BuildError((await esbuild.formatMessages(plain, { kind: "error" })).join("").trimEnd());
}

function withPlaces(root: string, code: string, mapText: string, loaded: string[]): Bundle {
  const payload = JSON.parse(mapText);
  const map = new SourceMap(payload);
  const entryAt = (at: Position): Partial<SourceMapping> => map.findEntry(at.line - 1, at.column);
  const nameOf = (source: string) => {
    const path = resolve(root, source);
    const isOurs = path.startsWith(PACKAGE + sep) || path.endsWith(ENTRY);
    return isOurs ? "" : relative(root, path).replaceAll(sep, "/");
  };
  // The map leaves out the code that the bundler adds, but a comment heads all that is of one file.
  const headings = new Map(loaded.map((it) => [`// ${it}`, nameOf(it)]));
  let heading = "";
  const files = code.split("\n").map((line) => {
    heading = headings.get(line) ?? heading;
    return heading;
  });
  const sources = new Map<string, string[]>();
  const linesOf = (source: string) => {
    const text = () => payload.sourcesContent[payload.sources.indexOf(source)] ?? "";
    const lines = sources.get(source) ?? text().split(LINE_END);
    sources.set(source, lines);
    return lines;
  };
  const start = { line: 1, column: 0 };
  return {
    code,
    placeOf: (position = start) => ({
      file: files[position.line - 1] ?? "",
      line: (entryAt(position).originalLine ?? 0) + 1,
    }),
    sourceAt(position = start) {
      const {
        originalSource = "",
        originalLine = 0,
        originalColumn = 0,
        ...entry
      } = entryAt(position);
      if (entry.generatedLine !== position.line - 1) return "";
      const [line = "", next = ""] = linesOf(originalSource).slice(originalLine, originalLine + 2);
      return `${line.slice(originalColumn, originalColumn + 80)}\n${next.slice(0, 80)}`;
    },
  };
}
