// The bundler renames functions and classes, and calls `__name` to give each its own name back. That would
// slow every closure, so this removes the calls where the name is right anyway.

import type * as acorn from "acorn";
import * as walk from "acorn-walk";
import type { Bundle } from "./bundle.js";
import type { Edit } from "./script.js";
import { isCallOf, namesIn } from "./top-level.js";

/** The rest of `(name) = function () {}`, which names nothing. The bundler drops the brackets. */
const BRACKETED = /^[\w$]+\s*\)\s*=[^=>]/;

export function keepNames(program: acorn.Program, { code, sourceAt }: Bundle): Edit[] {
  const edits: Edit[] = [];
  const blank = (start: number, end: number) =>
    edits.push([start, end, code.slice(start, end).replace(/[^\n]/g, " ")]);

  walk.ancestor(program, {
    CallExpression(call, _, ancestors) {
      const [named, text] = call.arguments;
      if (!isCallOf("__name", call) || !named || text?.type !== "Literal") return;
      const above = (steps: number) => ancestors.at(-1 - steps) as acorn.AnyNode;
      const [parent, block] = [above(1), above(2)];
      if (named.type === "ThisExpression") {
        // It is in a static block of its own.
        const owner = above(4) as acorn.Class;
        const name = owner.id?.name ?? nameFrom(above(5), owner);
        if (block.type === "StaticBlock" && name === text.value) blank(block.start, block.end);
      } else if (named.type === "Identifier") {
        if (parent.type !== "ExpressionStatement" || !follows(block, parent, named.name)) return;
        blank(parent.start, parent.end);
        if (named.name === text.value) return;
        // A function can be used before its declaration.
        const start = startOf(block as acorn.BlockStatement);
        edits.push([start, start, `${code.slice(call.start, call.end)};`]);
      } else if (
        parent.type === "AssignmentExpression" &&
        !(named as acorn.Function).id &&
        BRACKETED.test(sourceAt(parent.loc?.start))
      ) {
        edits.push([text.start, text.end, '""']);
      } else if (((named as acorn.Function).id?.name ?? nameFrom(parent, call)) === text.value) {
        blank(call.start, call.callee.end);
        blank(code.lastIndexOf(",", text.start), call.end - 1);
      }
    },
  });
  return edits;
}

/** The bundler also renames a private method that shadows another, and does not give that its name back. */
export function keepPrivateNames(tokens: acorn.Token[], bundle: Bundle): Edit[] {
  const uses = new Map<string, Edit[]>();
  for (const { type, start, end, loc } of tokens) {
    if (type.label !== "privateId") continue;
    const [name, source] = [bundle.code.slice(start, end), bundle.sourceAt(loc?.start)];
    const all = uses.get(name) ?? [];
    all.push([start, end, /^#[\p{ID_Continue}$]+/u.exec(source)?.[0] ?? name]);
    uses.set(name, all);
  }
  // A use that the map does not place would keep the new name, so all must agree.
  const isRenamed = (name: string, all: Edit[]) =>
    all.every(([, , own]) => own !== name && own === all[0]?.[2] && name.startsWith(own));
  return [...uses].flatMap(([name, all]) => (isRenamed(name, all) ? all : []));
}

/** The name that JavaScript gives to an unnamed function or class in this place. */
function nameFrom(parent: acorn.AnyNode, value: acorn.Node): unknown {
  const nameOf = (id: acorn.AnyNode) => {
    if (id.type === "PrivateIdentifier") return `#${id.name}`;
    return id.type === "Identifier" ? id.name : undefined;
  };
  switch (parent.type) {
    case "VariableDeclarator":
      return nameOf(parent.id);
    case "AssignmentExpression":
    case "AssignmentPattern":
      return nameOf(parent.left);
    case "Property":
    case "PropertyDefinition":
      return parent.computed || parent.value !== value ? undefined : nameOf(parent.key);
    default:
      return undefined;
  }
}

const declaredFunctions = new WeakMap<acorn.Node, Map<string, number>>();

/** Whether the statement comes after the declaration of that function, in one block. */
function follows(block: acorn.AnyNode, statement: acorn.Node, name: string): boolean {
  if (block.type !== "Program" && block.type !== "BlockStatement") return false;
  const ends = declaredFunctions.get(block) ?? new Map<string, number>();
  if (!declaredFunctions.has(block)) {
    declaredFunctions.set(block, ends);
    for (const it of block.body)
      if (it.type === "FunctionDeclaration") ends.set(it.id.name, it.end);
  }
  return (ends.get(name) ?? Infinity) <= statement.start;
}

/** The first place in a block where a name can be set: after its directives, or after `__name` itself. */
function startOf({ body }: acorn.BlockStatement): number {
  const isHelper = (it: acorn.Statement) =>
    it.type === "VariableDeclaration" &&
    it.declarations.some(({ id }) => namesIn(id)[0] === "__name");
  return body.find(isHelper)?.end ?? body.find((it) => !("directive" in it))?.start ?? 0;
}
