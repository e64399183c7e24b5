// Functions that compute with texts, numbers, dates, typed arrays and classes.

import type { Dice } from "./dice.js";

const COMPARISONS = ["==", "!=", "===", "<", "<=", ">", ">="];

/** The engine keeps a long text in pieces, depending on how it was joined. */
export function texts(dice: Dice): string {
  const length = dice.pick(3, 511, 513, 600, 8200);
  const [filler, end] = dice.pick(
    [" ", "12"],
    ["a", "b"],
    ["é", "😀"],
    [" ", "2030-01-02"],
    ["0", "7"],
  );
  const text = () => {
    const [part, last] = [`"${filler}".repeat(${length})`, `"${dice.pick(end, end, end, "")}"`];
    return dice.pick(
      `["${filler}", ${part}, ${last}].join("")`,
      `("${filler}" + ${part} + ${last})`,
      `\`${filler}\${${part}}\${${last}}\``,
      `(${part} + "${filler}").concat(${last})`,
      `[${part}, ${last}].reduce((all, it) => all + it, "${filler}")`,
    );
  };
  const other = dice.pick("b", "b", "7n", "12", "12n", "[b]", "true", "Object(b)");
  const use = dice.pick(
    `[${COMPARISONS.map((it) => `a ${it} ${other}, ${other} ${it} a`)}]`,
    "[new Map([[a, 1]]).get(b), new Set([a, b]).size, [a].indexOf(b), [a].includes(b), Object.is(a, b)]",
    "[{ [a]: 1 }[b], Symbol.for(a) === Symbol.for(b), a.localeCompare(a), JSON.stringify([a])]",
    "[Number(a), parseInt(a), -a, !a, typeof a, a.length, a[1], a.at(-1), Object(a).length]",
    "[new Date(a).getTime(), Date.parse(a)]".repeat(Number(end === "2030-01-02")) || "BigInt(a)",
    "[Object.keys({ ...a }).length, Object.keys(Object.assign({}, a)).length, [...a].length]",
    "[a.replace(b, a), a.split(b), a.endsWith(b), JSON.stringify({ [b]: 1 }, [a]), new RegExp(a).test(b)]",
  );
  return `const a = ${text()}, b = ${text()}; return ${use};`;
}

export function numbers(dice: Dice): string {
  const number = () => {
    const whole = 2n ** BigInt(dice.pick(0, 1, 7, 10, 23, 30, 31, 32, 52, 53, 63, 64, 100));
    const near = `${dice.pick("", "-")}${whole + BigInt(dice.below(3) - 1)}`;
    const odd = dice.pick("NaN", "-0", "Infinity", "-Infinity", "-0.5", "5e-324", "null", "true");
    return dice.pick(`${near}n`, `${near}n`, near, `${near}.5`, `"${near}"`, odd);
  };
  const operator = dice.pick("+", "-", "*", "/", "%", "&", "|", "^");
  const use = dice.pick(
    `[${COMPARISONS.map((it) => `a ${it} b`)}]`,
    `[${COMPARISONS.map((it) => `b ${it} a`)}]`,
    `a ${operator} b`,
    "[a++, a, --b, -a, ~b]",
    `[BigInt.asIntN(${dice.below(70)}, BigInt(a)), BigInt.asUintN(${dice.pick(0, 8, 31, 32, 33, 64, 96)}, BigInt(a))]`,
    `[BigInt(a) >> ${dice.below(70)}n, BigInt(a) << ${dice.below(70)}n, BigInt(a).toString(16)]`,
    "[Number(a), Math.round(Number(a)), Math.fround(Number(a)), Number(a).toFixed(2), Number(a) >>> 3]",
    `[Number(a), Number(a) / Number(b), 1 - 1 / Number(a)].map((it) => it.toString(${2 + dice.below(35)}))`,
  );
  return `let a = ${number()}, b = ${number()}; return ${use};`;
}

export function dates(dice: Dice): string {
  const [year, month] = [
    dice.pick("2030", "1999", "30", "0099", "-000001"),
    dice.pick("03", "3", "12", "00", "13"),
  ];
  const [day, name] = [
    dice.pick("14", "01", "1", "31", "00", "32"),
    dice.pick("Mar", "march", "DEC."),
  ];
  const date = dice.pick(
    `${year}-${month}-${day}`,
    `${year}-${month}-${day}`,
    `${year}-${month}`,
    `${year}/${month}/${day}`,
    `${month}/${day}/${year}`,
    `${day}.${month}.${year}`,
    `${name} ${day}, ${year}`,
    `Thu, ${day} ${name} ${year}`,
    `${day}-${name}-${year}`,
    `${name} ${day}`,
    `level ${day}`,
  );
  const time = dice.pick(
    "18:30",
    "18:30:15",
    "18:30:15.25",
    "06:05:15.250999",
    "6:05 PM",
    "12:00:00 am",
    "24:00",
    "7:61",
  );
  const zone = dice.pick(
    "",
    "",
    "Z",
    "+02:00",
    "-05:00",
    "-0800",
    "-03",
    "+5",
    "GMT-0330",
    "UTC",
    "EST",
    "CET",
    "GMT+01:00 (x)",
  );
  const rest = dice.pick("T", " ", " ", ", ") + time + dice.pick("", " ") + zone;
  const moment = dice.pick(0, -1, 1e12, 951782400000, -62198755200000, 8.64e15) - dice.below(1e9);
  const setter = dice.pick("Month", "Date", "Hours", "FullYear", "UTCMinutes");
  return dice.pick(
    `return Date.parse("${date}");`,
    `return new Date("${date}${rest}").getTime();`,
    `return Date.parse("${date}${rest}");`,
    `const it = new Date(${moment}); return [it.toJSON(), it.toUTCString(), it.getDay(), it.toTimeString(), Date.parse(it.toString()), it.set${setter}(${dice.below(90) - 30})];`,
  );
}

export function typedArrays(dice: Dice): string {
  const kinds = [
    "Int8",
    "Uint8",
    "Uint8Clamped",
    "Int16",
    "Uint16",
    "Int32",
    "Uint32",
    "Float32",
    "Float64",
  ];
  const view = () =>
    `new ${dice.pick(...kinds)}Array(buffer, ${8 * dice.below(2)}, ${2 + dice.below(5)})`;
  const value = () => dice.pick(-1, -1, 0, 1, 255, -128, 300, 1.5, 65535);
  const at = () => dice.below(7) - 2;
  const step = () =>
    dice.pick(
      `a.set(b.subarray(0, 2), ${dice.below(2)})`,
      "a.length < b.length ? b.set(a) : a.set(b)",
      `a.fill(${value()}, ${at()})`,
      `b.copyWithin(${at()}, ${at()})`,
      `[a.lastIndexOf(${value()}), a.indexOf(${value()}, ${at()}), b.includes(${value()})]`,
      `a.with(0, ${value()}).toSorted()`,
      "b.reverse().slice(1)",
    );
  return `const buffer = new ArrayBuffer(64), a = ${view()}, b = ${view()};
    b.set([${value()}, ${value()}]); a.set([${value()}, ${value()}]); return [${dice.many(4, step)}, a, b];`;
}

export function classes(dice: Dice): string {
  const member = (at: number) =>
    dice.pick(
      `field${at} = log.push(new.target, this.constructor.name);`,
      `#own${at} = ${at}; read${at}() { return #own${at} in this && this.#own${at}++; }`,
      `static made${at} = () => new Base(); static { log.push(this.name); }`,
      `get size() { return ${at} + (super.size ?? 0); }`,
      `[(log.push(${at}), "run${at}")] = function () {};`,
      `static #count${at} = 0; next${at} = ++this.constructor.total;`,
    );
  const members = (first: number) => dice.many(3, (at) => member(first + at)).join(" ");
  const [name, inner] = [dice.pick("Game", "Rejection", "Orc"), dice.pick("show", "call", "heal")];
  const child = dice.pick(`class ${name}`, `const ${name} = class`, `const ${name} = class Inner`);
  const made = dice.pick(
    `function ${inner}() {}`,
    `let ${inner}; (${inner}) = function () {};`,
    `let ${inner}; (${inner}) = function own() {};`,
    `class Outer { #same() {} inner = class { #same() {} own = this.#same } } const ${inner} = new (new Outer().inner)().own;`,
    `const ${inner} = (function () {});`,
    `const ${inner} = () => {};`,
    `let ${inner}; ${inner} ??= function () {};`,
    `const { ${inner} = class {} } = {};`,
  );
  return `const log = []; class Base { static total = 0; ${members(0)} }
    ${child} extends Base { ${members(3)} }; ${made}
    const it = new ${name}(); return [log, it, it.size, it.read1?.(), ${name}, Base, ${inner}];`;
}

/** Those that the package adds to the engine. */
export function globals(dice: Dice): string {
  const bytes = () =>
    dice.many(dice.below(4), () =>
      dice.pick(
        "65",
        "195",
        "169",
        "239,187,191",
        "240,159",
        "152",
        "128",
        "239,191,189",
        "237,160",
        "255",
      ),
    );
  const flag = () => dice.pick(true, false);
  const number =
    dice.pick(0, 1, 5, 1005, 99999995, 1234567891, 2 ** 60) *
    10 ** (dice.below(9) - 6) *
    dice.pick(1, -1);
  const cloned = dice.pick(
    "new Number(3)",
    'new RangeError("far", { cause: 1 })',
    "new DataView(new ArrayBuffer(4), 1)",
    "new (class Orc { n = 1 })()",
    "new WeakMap()",
    "Symbol()",
    "new Map([[{}, new Date(5)]])",
  );
  return dice.pick(
    `const it = new TextDecoder("utf-8", { fatal: ${flag()}, ignoreBOM: ${flag()} });
      return it.decode(Uint8Array.of(66, ${bytes()}), { stream: true }) + it.decode(Uint8Array.of(${bytes()}));`,
    `return new TextDecoder("utf-8", { fatal: ${flag()}, ignoreBOM: ${flag()} }).decode(Uint8Array.of(${bytes()}));`,
    `const room = new Uint8Array(${dice.below(12)}); return [new TextEncoder().encodeInto("aé😀\\ud800", room), room];`,
    `return [(${number}).toLocaleString(), BigInt(Math.round(${number})).toLocaleString("en-US")];`,
    `const it = new Date(${dice.below(2e6)}e6); return [it.toLocaleString(), it.toLocaleDateString("en-US"), it.toLocaleTimeString()];`,
    `const it = structuredClone(${cloned}); return [it, it.constructor.name, String(it), it.cause, it.byteOffset];`,
    "const bytes = new Uint8Array(2), [a, b] = structuredClone([bytes, bytes.subarray(1)]); b[0] = 1; return [a, bytes];",
  );
}

/** Random changes, which take an array, an object and a map through the engine's inner forms. */
export function collections(dice: Dice): string {
  const [at, far] = [() => dice.below(14) - 2, () => dice.pick(3, 10, 25, 40, 1000)];
  const key = () => dice.pick(`${dice.below(20)}`, `"k${dice.below(12)}"`, "-0", "NaN");
  const step = () =>
    dice.pick(
      `list[${far()}] = ++n`,
      `list.length = ${dice.below(12)}`,
      `delete list[${at()}]`,
      `list.${dice.pick("push", "unshift")}(++n, ++n, ++n)`,
      `list.${dice.pick("pop()", "shift()", "reverse()", "sort()", `fill(++n, ${at()}, ${at()})`)}`,
      `list.splice(${at()}, ${at()}, ++n)`,
      `list.copyWithin(${at()}, ${at()})`,
      `list = list.${dice.pick(`slice(${at()})`, "concat(list)", "flat()", "map((it) => it)")}`,
      `object[${key()}] = ++n, map.set(${key()}, n)`,
      `delete object[${key()}], map.delete(${key()})`,
      `for (const it in object) if (++n % ${1 + dice.below(3)} === 0) delete object[it]`,
      `for (const [it] of map) if (++n % 2 && map.delete(it) && n < 40) map.set(n, it)`,
    );
  return `let n = 0, list = Array.from({ length: ${dice.below(20)} }, () => ++n);
    const object = { ...list }, map = new Map(list.entries()); ${dice.many(8, step).join("; ")};
    return [list.length, ...[list, object].map((it) => Object.entries(it).join(" ").match(/.{0,80}/g)), map];`;
}

export function orders(dice: Dice): string {
  const letters = [..."aaAbeEosSzZ019 _-.'~éÉèêäÅñçøØßæŁ"];
  const name = () => dice.many(dice.below(4), () => dice.pick(...letters)).join("");
  const compare = dice.pick(
    "a - b",
    "a > b ? 1 : -1",
    "a < b ? 1 : -1",
    "a < b ? -1 : 0",
    "a >= b ? 1 : -1",
    "a > b",
  );
  const scores = dice.many(dice.pick(2, 5, 20, 150), () => dice.below(9));
  return dice.pick(
    `return ${JSON.stringify(dice.many(12, name))}.sort((a, b) => a.localeCompare(b));`,
    `const scores = [${scores}], places = ${dice.pick("Array", "Uint8Array")}.from(scores.keys());
      return places.sort((x, y) => { const a = scores[x], b = scores[y]; return ${compare}; });`,
  );
}
