// Adds to a bundle the code that makes the game's top-level variables constant once calls begin.

import * as acorn from "acorn";
import * as walk from "acorn-walk";
import { BEFORE_ASSIGNMENT, type Bundle, FREEZE } from "./bundle.js";

export interface Script {
  readonly code: string;
  /** The file and line of each stretch of the code, as the engine's `load_places` reads them. */
  readonly places: string;
}

/** In a function, variables are quicker to reach than as globals. It takes a line. */
const OPENING = "(function topLevel() {\n";

export function withGuards(bundle: Bundle): Script {
  const tokens: acorn.Token[] = [];
  const options: acorn.Options = { ecmaVersion: "latest", locations: true, onToken: tokens };
  const program = acorn.parse(bundle.code, { ...options, sourceType: "module" });
  const { variables, functions } = ownVariables(program, bundle);

  // The bundler gives no inner variable the name of a top-level one, so a name says which is meant.
  const insertions: [offset: number, text: string][] = [];
  const guard = (node: acorn.Node, target: acorn.Node) => {
    const name = namesIn(target as acorn.Pattern).find((it) => variables.has(it));
    if (name === undefined) return;
    insertions.push([node.start, `(${BEFORE_ASSIGNMENT}("${name}"), `], [node.end, ")"]);
  };
  walk.simple(program, {
    AssignmentExpression: (node) => guard(node, node.left),
    UpdateExpression: (node) => guard(node, node.argument),
  });
  insertions.sort(([left], [right]) => left - right);

  const pieces = insertions.map(
    ([at, text], n) => bundle.code.slice(insertions[n - 1]?.[0], at) + text,
  );
  const rest = bundle.code.slice(insertions.at(-1)?.[0]);
  const closing = `${FREEZE}([${[...variables]}], [${functions}]);\n})();`;
  return {
    code: `${OPENING}${pieces.join("")}${rest}\n${closing}`,
    places: placesOf(tokens, insertions, bundle),
  };
}

/** Those of the game's own files. A library's variables are its own business. */
function ownVariables(program: acorn.Program, bundle: Bundle) {
  const [variables, functions] = [new Set<string>(), [] as string[]];
  const add = (id: acorn.Pattern, value?: acorn.Node | null) => {
    const { line, column } = id.loc?.start ?? { line: 0, column: 0 };
    const { file } = bundle.placeOf(line, column);
    if (file === "" || file.includes("node_modules/")) return;
    // These are the bundler's: its helpers, and its wrappers around libraries.
    for (const name of namesIn(id).filter((it) => !/^(__|import_|require_)/.test(it))) {
      variables.add(name);
      if (/Function|Class/.test(value?.type ?? "")) functions.push(name);
    }
  };
  for (const statement of program.body) {
    if (statement.type === "VariableDeclaration") {
      for (const { id, init } of statement.declarations) add(id, init);
    } else if (statement.type === "FunctionDeclaration" || statement.type === "ClassDeclaration") {
      add(statement.id, statement);
    }
  }
  return { variables, functions };
}

function namesIn(pattern: acorn.Pattern | null): string[] {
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

function placesOf(tokens: acorn.Token[], insertions: [number, string][], bundle: Bundle): string {
  const [files, numbers] = [new Map([["", 0]]), [] as number[]];
  let [inserted, shift, lastLine] = [0, 0, 0];
  for (const { start, loc } of tokens) {
    const { line, column } = loc?.start ?? { line: 0, column: 0 };
    const isFirst = line !== lastLine;
    if (isFirst) [shift, lastLine] = [0, line];
    // Text that is inserted just before a token belongs to that token.
    for (let next = insertions[inserted]; next && next[0] < start; next = insertions[++inserted]) {
      if (!isFirst) shift += next[1].length;
    }
    const place = bundle.placeOf(line, column);
    const file = files.get(place.file) ?? files.size;
    files.set(place.file, file);
    if (file === numbers.at(-2) && (file === 0 || place.line === numbers.at(-1))) continue;
    numbers.push(line + 1, isFirst ? 0 : column + shift + 1, file, place.line);
  }
  return [numbers.join(" "), ...files.keys()].join("\n");
}
