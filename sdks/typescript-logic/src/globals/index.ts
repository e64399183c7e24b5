// Adds to the engine's globals those that most JavaScript expects, and makes some that it lacks throw.
// The build runs this first.

import { native } from "../native.js";
import { show } from "../rejections.js";
import { structuredClone } from "./clone.js";
import { installLocale } from "./locale.js";
import { TextDecoder, TextEncoder } from "./text.js";

const logAt =
  (level: number) =>
  (...values: unknown[]) =>
    native.log(level, values.map(show).join(" "));

const lacking = (name: string, instead: string) => () => {
  throw new TypeError(`logic has no \`${name}\`; use \`${instead}\``);
};

Object.assign(globalThis, {
  console: { debug: logAt(0), log: logAt(1), info: logAt(1), warn: logAt(2), error: logAt(3) },
  TextEncoder,
  TextDecoder,
  structuredClone,
  setTimeout: lacking("setTimeout", "cx.after"),
  setInterval: lacking("setInterval", "cx.every"),
  fetch: lacking("fetch", "cx.fetch"),
});
const OF_LAST_MATCH = ["input", "lastMatch", "lastParen", "leftContext", "rightContext"];
for (const name of [...OF_LAST_MATCH, ...Array.from("123456789_&+`'", (it) => `$${it}`)]) {
  Object.defineProperty(RegExp, name, {
    get: lacking(`RegExp.${name}`, "exec"),
    configurable: true,
  });
}
installLocale();
Math.random = Object.defineProperty(native.randomFraction, "name", { value: "random" });
// This package's own frames count, and are not shown.
Error.stackTraceLimit = 32;
