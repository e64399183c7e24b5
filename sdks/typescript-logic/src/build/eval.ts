// A direct `eval` looks names up as it runs, and by then the bundler has joined and renamed all top levels.

import type * as acorn from "acorn";
import * as walk from "acorn-walk";
import type { Bundle } from "./bundle.js";
import { BuildError } from "./error.js";
import type { Edit } from "./script.js";
import { isCallOf, type TopLevel } from "./top-level.js";

/** The bundler's own variables, which are all that a CommonJS file takes from the top level. */
const OF_BUNDLER = /^(__|require_|init_)|_exports\d*$/;
/** Makes an object on which these names mean the globals, as they do in Node. */
const GLOBALS = `((names) => new Proxy({}, {
  has: (_, name) => names.has(name),
  get(_, name) {
    if (typeof name === "symbol" || name in globalThis) return globalThis[name];
    throw new ReferenceError(name + " is not defined");
  },
  set: (_, name, value) => Reflect.set(globalThis, name, value),
}))`.replaceAll("\n", "");

/** A CommonJS file keeps its variables' names, so it is enough to hide all others. In a module it cannot work. */
export function* confineEval(
  program: acorn.Program,
  topLevel: TopLevel,
  bundle: Bundle,
): Generator<Edit> {
  if (!bundle.code.includes("eval")) return;
  const [files, refusals] = [new Set<acorn.Node>(), [] as Edit[]];
  walk.ancestor(program, {
    CallExpression(call, _, ancestors) {
      if (!isCallOf("eval", call) || call.optional) return;
      const wrapper = (ancestors as acorn.AnyNode[]).find((it) => isCallOf("__commonJS", it));
      if (wrapper) return void files.add(wrapper.arguments[0] as acorn.Node);
      const { file, line } = bundle.placeOf(call.loc?.start);
      if (!file.includes("node_modules/")) {
        throw new BuildError(
          `logic cannot use a direct eval, which would read other files' variables, at ${file}:${line}`,
        );
      }
      // A library may never run it.
      refusals.push([call.callee.start, call.callee.end, "__worldkeep.refuseEval"]);
    },
  });
  yield* refusals;
  const hidden = [...topLevel.declarations.keys()].filter((it) => !OF_BUNDLER.test(it));
  const globals = `${GLOBALS}(new Set(${JSON.stringify(hidden)}))`;
  for (const { start, end } of files) {
    yield [start, start, `(() => { "worldkeep sloppy"; with (${globals}) return `];
    yield [end, end, "; })()"];
  }
}
