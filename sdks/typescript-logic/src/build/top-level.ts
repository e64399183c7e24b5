// Finds a bundle's top-level variables.

import type * as acorn from "acorn";
import * as walk from "acorn-walk";
import type { Bundle } from "./bundle.js";

export interface TopLevel {
  /** How often each variable is declared. */
  readonly declarations: ReadonlyMap<string, number>;
  /** Those of the game's own files, which the engine makes constant. A library's are its own business. */
  readonly ofGame: ReadonlySet<string>;
}

export function topLevelOf(program: acorn.Program, bundle: Bundle): TopLevel {
  const [declarations, ofGame] = [new Map<string, number>(), new Set<string>()];
  const add = (id: acorn.Pattern, value?: acorn.Expression | null) => {
    const isOfGame = isInGame(id, bundle) && !isImportOfCommonJs(value);
    for (const name of namesIn(id)) {
      declarations.set(name, (declarations.get(name) ?? 0) + 1);
      if (isOfGame) ofGame.add(name);
    }
  };
  for (const statement of program.body) {
    if (statement.type === "FunctionDeclaration" || statement.type === "ClassDeclaration") {
      add(statement.id);
      continue;
    }
    // A `var` in a block or a loop is of the top level too.
    walk.recursive(statement, undefined, {
      Expression() {},
      Function() {},
      Class() {},
      VariableDeclaration(node) {
        if (node.kind !== "var" && node !== statement) return;
        for (const { id, init } of node.declarations) add(id, init);
      },
    } as walk.RecursiveVisitors<undefined>);
  }
  return { declarations, ofGame };
}

export function isInGame(node: acorn.Node, bundle: Bundle): boolean {
  const { file } = bundle.placeOf(node.loc?.start);
  return file !== "" && !file.includes("node_modules/");
}

/** The bundler keeps what a file imports from a CommonJS library in a variable of that file. */
export function isImportOfCommonJs(value: acorn.Expression | null | undefined): boolean {
  return isCallOf("__toESM", value);
}

/** The bundler's helpers keep their names, and a file's variable of such a name gets another. */
export function isCallOf(
  helper: string,
  node: acorn.AnyNode | null | undefined,
): node is acorn.CallExpression {
  return (
    node?.type === "CallExpression" &&
    node.callee.type === "Identifier" &&
    node.callee.name === helper
  );
}

export function namesIn(pattern: acorn.Pattern | null): string[] {
  switch (pattern?.type) {
    case "Identifier":
      return [pattern.name];
    case "ArrayPattern":
      return pattern.elements.flatMap(namesIn);
    case "ObjectPattern":
      return pattern.properties.flatMap((it) => namesIn(it.type === "Property" ? it.value : it));
    case "AssignmentPattern":
      return namesIn(pattern.left);
    case "RestElement":
      return namesIn(pattern.argument);
    default:
      return [];
  }
}
