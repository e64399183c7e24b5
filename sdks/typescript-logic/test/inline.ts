// Games that a test writes out itself.

import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import * as logic from "worldkeep-logic";

const root = mkdtempSync(join(tmpdir(), "worldkeep-logic-"));
process.on("exit", () => rmSync(root, { recursive: true }));

/** It takes the first line of a file. */
export const IMPORTS = `import { ${Object.keys(logic)} } from "worldkeep-logic";\n`;

/** Returns the game's directory. */
export function writeGame(main: string, others: Record<string, string> = {}): string {
  const directory = mkdtempSync(join(root, "a game %20"));
  for (const [name, text] of Object.entries({ "src/game.ts": IMPORTS + main, ...others })) {
    mkdirSync(dirname(join(directory, name)), { recursive: true });
    writeFileSync(join(directory, name), text);
  }
  return directory;
}
