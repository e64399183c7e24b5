// Restores the rules of modules that the bundler drops as it joins files.

import type * as acorn from "acorn";
import { type Bundle, IMPORT_META } from "./bundle.js";
import { BuildError } from "./error.js";
import type { Edit } from "./script.js";
import { isCallOf, namesIn, type TopLevel } from "./top-level.js";

/** The sources of the statements that are a `var` in Node too. */
const HOISTED = /^(export\s+)?(var|enum|const\s+enum|namespace|module)\b/;
const LET = /^(export\s+)?let\b/;
const NAMESPACE = '__defProp({ __proto__: null }, Symbol.toStringTag, { value: "Module" })';
const REQUIRE = '(name) => { throw new Error("logic cannot load " + name + " as it runs"); }';

export function* keepModuleRules(
  program: acorn.Program,
  topLevel: TopLevel,
  bundle: Bundle,
): Generator<Edit> {
  const namespaces = new Set(program.body.flatMap(filledNamespace));
  for (const statement of program.body) {
    if (statement.type !== "VariableDeclaration" || statement.kind !== "var") continue;
    const names = statement.declarations.flatMap((it) => namesIn(it.id));
    const value = statement.declarations[0]?.init;
    if (isCallOf("__commonJS", value)) {
      yield sloppyMode(value);
      yield* ownRequire(value);
    } else if (isCallOf("__esm", value) && topLevel.ofGame.has(names[0] ?? "")) {
      // Its variables are then declared apart from their values, and an early read could not be told.
      const { file } = bundle.placeOf(statement.loc?.start);
      throw new BuildError(`${file} is a module, so load it with \`import\`, and not with a call`);
    } else if (value && namespaces.has(names[0] ?? "")) {
      // It would inherit `constructor` and `toString`, which no file exports.
      yield [value.start, value.end, NAMESPACE];
    } else if (names.every((it) => topLevel.declarations.get(it) === 1)) {
      // Each `const`, `let` and `class` has become a `var`, which is `undefined` if it is read too early.
      const source = bundle.sourceAt(statement.loc?.start);
      if (value ? !HOISTED.test(source) : LET.test(source)) {
        yield [statement.start, statement.start + "var".length, "let"];
      }
    }
  }
}

/** The name of the object for `import * as`, if the statement adds a file's exports to one. */
function filledNamespace(statement: acorn.Program["body"][number]): string[] {
  const call = statement.type === "ExpressionStatement" ? statement.expression : undefined;
  const [target] = isCallOf("__export", call) || isCallOf("__reExport", call) ? call.arguments : [];
  return target?.type === "Identifier" ? [target.name] : [];
}

/** The directive is from engine/patches/sloppy-libraries.patch. The file's own `"use strict"` overrules it. */
function sloppyMode(wrapper: acorn.CallExpression): Edit {
  const [file] = (wrapper.arguments[0] as acorn.ObjectExpression).properties as [acorn.Property];
  const start = (file.value as acorn.FunctionExpression).body.start + 1;
  return [start, start, '"worldkeep sloppy";'];
}

/** The bundler resolves each `require("name")`, but files also ask `typeof require` to learn where they run. */
function ownRequire({ start, end }: acorn.CallExpression): Edit[] {
  return [
    [start, start, "((require) => "],
    [end, end, `)(${REQUIRE})`],
  ];
}

export function refuseImportMeta(tokens: acorn.Token[], bundle: Bundle): void {
  const use = tokens.find(({ start }) => bundle.code.startsWith(IMPORT_META, start));
  if (!use) return;
  const { file, line } = bundle.placeOf(use.loc?.start);
  throw new BuildError(`logic has no \`import.meta\`, which is used at ${file}:${line}`);
}
