// The engine has no `Intl`, and ignores every locale and option. These give what Node gives in American
// English and UTC, and throw if they are asked for anything else.

import type { Untyped } from "../native.js";

/** Only these languages change a letter's case in their own way. */
const OWN_CASES = /^(az|el|lt|tr)\b/i;

function refuseOthers(name: string, locales: unknown, options: object | undefined): void {
  const [locale = "en"] = [locales].flat();
  const unknown = Object.entries(options ?? {}).find(
    ([option, value]) => value !== undefined && !(option === "timeZone" && value === "UTC"),
  );
  if (!unknown && /^en(-US)?$/i.test(`${locale}`)) return;
  const asked = unknown ? `the option \`${unknown[0]}\`` : `the locale ${locale}`;
  throw new RangeError(`logic has no \`Intl\`, so \`${name}\` cannot take ${asked}`);
}

function replace(
  owner: Untyped,
  name: string,
  body: (this: Untyped, ...rest: Untyped[]) => unknown,
) {
  // Like a built-in function, a method is no constructor.
  const { [name]: method } = {
    [name](...rest: unknown[]) {
      return body.apply(this, rest);
    },
  };
  owner[name] = Object.defineProperty(method, "length", { value: owner[name].length });
}

function format(owner: object, name: string, write: (value: Untyped) => string): void {
  replace(owner, name, function (locales, options) {
    refuseOthers(name, locales, options);
    return write(this);
  });
}

const grouped = (digits: string) => digits.replace(/\B(?=(\d{3})+$)/g, ",");

/** It rounds the shortest digits that give the number, and not its exact value. */
function numberText(boxed: number): string {
  const value = Number.prototype.valueOf.call(boxed);
  const sign = value < 0 || Object.is(value, -0) ? "-" : "";
  if (!Number.isFinite(value)) return Number.isNaN(value) ? "NaN" : `${sign}∞`;
  const [mantissa = "", exponent] = Math.abs(value).toExponential().split("e");
  const length = Math.max(Number(exponent) + 5, 0);
  const tenThousandths = BigInt(mantissa.replace(".", "").padEnd(length, "0").slice(0, length));
  const digits = String((tenThousandths + 5n) / 10n).padStart(4, "0");
  return sign + grouped(digits.slice(0, -3)) + `.${digits.slice(-3)}`.replace(/\.?0*$/, "");
}

function dayText(date: Date): string {
  const year = date.getFullYear();
  return `${date.getMonth() + 1}/${date.getDate()}/${year > 0 ? year : 1 - year}`;
}

function timeText(date: Date): string {
  const [minutes, seconds] = [date.getMinutes(), date.getSeconds()].map((it) =>
    `${it}`.padStart(2, "0"),
  );
  return `${date.getHours() % 12 || 12}:${minutes}:${seconds} ${date.getHours() < 12 ? "AM" : "PM"}`;
}

export function installLocale(): void {
  const formatDate = (name: string, ...parts: ((date: Date) => string)[]) =>
    format(Date.prototype, name, (date: Date) =>
      Number.isNaN(date.getTime()) ? "Invalid Date" : parts.map((it) => it(date)).join(", "),
    );
  formatDate("toLocaleString", dayText, timeText);
  formatDate("toLocaleDateString", dayText);
  formatDate("toLocaleTimeString", timeText);
  format(Number.prototype, "toLocaleString", numberText);
  format(BigInt.prototype, "toLocaleString", (value) => grouped(`${value}`));
  for (const list of [Array.prototype, Object.getPrototypeOf(Uint8Array.prototype)]) {
    const original = list.toLocaleString;
    format(list, "toLocaleString", (value) => original.call(value));
  }
  const { localeCompare } = String.prototype;
  replace(String.prototype, "localeCompare", function (other, locales, options) {
    if (locales !== undefined || options !== undefined)
      refuseOthers("localeCompare", locales, options);
    return localeCompare.call(this, other);
  });
  for (const name of ["toLocaleLowerCase", "toLocaleUpperCase"] as const) {
    const original = String.prototype[name];
    replace(String.prototype, name, function (locales) {
      if (OWN_CASES.test(`${locales}`)) refuseOthers(name, locales, undefined);
      return original.call(this);
    });
  }
}
