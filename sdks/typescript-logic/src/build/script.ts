// Turns a bundle into the script that the engine runs.

import * as acorn from "acorn";
import { keepBlockFunctions } from "./block-functions.js";
import type { Bundle } from "./bundle.js";
import { BuildError } from "./error.js";
import { confineEval } from "./eval.js";
import { keepModuleRules, refuseImportMeta } from "./modules.js";
import { keepNames, keepPrivateNames } from "./names.js";
import { OWN_EXPORTS, OWNERS_OPENING, tellOwners } from "./owners.js";
import { keepSloppyRules } from "./sloppy.js";
import { hoistInSwitches } from "./switches.js";
import { topLevelOf } from "./top-level.js";

export interface Script {
  readonly code: string;
  /** The file and line of each stretch of the code, as the engine's `load_places` reads them. */
  readonly places: string;
}

/** Replaces the bundle's code from `start` to `end`. It must neither add nor remove a line. */
export type Edit = readonly [start: number, end: number, text: string];

/** In a function, variables are quicker to reach than as globals. It takes a line. */
const OPENING = `(function topLevel() { ${OWNERS_OPENING}\n`;

/** The bundler puts a negative member of an enum before `**` without the brackets that it needs there. */
const NEGATIVE_MEMBER = /(-[\w.+-]+) \/\* ((?:(?!\/\*).)*\*\/ )$/;

export function scriptOf(printed: Bundle): Script {
  const { bundle, program, tokens } = parse(printed);
  refuseImportMeta(tokens, bundle);
  const topLevel = topLevelOf(program, bundle);
  const edits = [
    ...tellOwners(program, bundle),
    ...confineEval(program, topLevel, bundle),
    ...keepModuleRules(program, topLevel, bundle),
    ...hoistInSwitches(program, bundle),
    ...keepBlockFunctions(program, bundle),
    ...keepSloppyRules(program, bundle),
    ...keepNames(program, bundle),
    ...keepPrivateNames(tokens, bundle),
  ];
  edits.sort((left, right) => left[0] - right[0] || left[1] - right[1]);

  const pieces = edits.map(
    ([at, , text], n) => bundle.code.slice(edits[n - 1]?.[1] ?? 0, at) + text,
  );
  const rest = bundle.code.slice(edits.at(-1)?.[1]);
  // The original must stay open, since a call may load further files.
  const exports = `__worldkeep.enterFile(1); const __worldkeep_loaded = { ...${OWN_EXPORTS} }; __worldkeep.enterFile(0);`;
  const closing = `${exports} __worldkeep.endTopLevel(() => [__worldkeep_loaded, ${[...topLevel.ofGame]}]);\n})();`;
  // The closing lines are no file's.
  const end = `${(program.loc?.end.line ?? 0) + 2} 0 0 0`;
  const { stretches, files } = placesOf(tokens, edits, bundle);
  return {
    code: `${OPENING}${pieces.join("")}${rest}\n${closing}`,
    places: [`${stretches.join(" ")} ${end}`, ...files].join("\n"),
  };
}

function parse(bundle: Bundle): { bundle: Bundle; program: acorn.Program; tokens: acorn.Token[] } {
  const tokens: acorn.Token[] = [];
  try {
    const options = { ecmaVersion: "latest", locations: true, onToken: tokens } as const;
    return { bundle, program: acorn.parse(bundle.code, options), tokens };
  } catch (error) {
    const { loc, pos, message } = error as SyntaxError & { loc?: acorn.Position; pos: number };
    if (!loc) throw error;
    const [before, rest] = [bundle.code.slice(0, pos), bundle.code.slice(pos)];
    if (rest.startsWith("**") && NEGATIVE_MEMBER.test(before)) {
      // The brackets take the place of two spaces, so that the map stays right.
      return parse({ ...bundle, code: before.replace(NEGATIVE_MEMBER, "($1)/*$2") + rest });
    }
    const { file, line } = bundle.placeOf(loc);
    throw new BuildError(`SyntaxError at ${file}:${line}: ${message.replace(/ \(\d+:\d+\)$/, "")}`);
  }
}

function placesOf(tokens: acorn.Token[], edits: Edit[], bundle: Bundle) {
  const [files, stretches] = [new Map([["", 0]]), [] as number[]];
  let [edited, shift, lastLine] = [0, 0, 0];
  for (const { start, loc } of tokens) {
    const { line, column } = loc?.start ?? { line: 0, column: 0 };
    const isFirst = line !== lastLine;
    if (isFirst) [shift, lastLine] = [0, line];
    // Text that is inserted just before a token belongs to that token.
    for (let next = edits[edited]; next && next[0] < start; next = edits[++edited]) {
      if (!isFirst) shift += next[2].length - (next[1] - next[0]);
    }
    const place = bundle.placeOf({ line, column });
    const file = files.get(place.file) ?? files.size;
    files.set(place.file, file);
    if (file === stretches.at(-2) && (file === 0 || place.line === stretches.at(-1))) continue;
    stretches.push(line + 1, isFirst ? 0 : column + shift + 1, file, place.line);
  }
  return { stretches, files: files.keys() };
}
