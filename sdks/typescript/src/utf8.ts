/** UTF-8 that throws where it would have to change the text. */

interface Utf8 {
  encode(text: string): Uint8Array;
  decode(bytes: Uint8Array): string;
}

/** `null` if they are missing, as in Jest's jsdom, or cannot be strict, as React Native's polyfill. */
function byTextCodecs(): Utf8 | null {
  try {
    const encoder = new TextEncoder();
    const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
    return { encode: (text) => encoder.encode(text), decode: (bytes) => decoder.decode(bytes) };
  } catch {
    return null;
  }
}

/** Slower, but part of the language. */
const byUriEscapes: Utf8 = {
  encode: (text) =>
    Uint8Array.from(encodeURIComponent(text).match(/%..|./g) ?? [], (part) =>
      part.length === 1 ? part.charCodeAt(0) : Number.parseInt(part.slice(1), 16),
    ),
  decode: (bytes) =>
    decodeURIComponent(
      Array.from(bytes, (byte) => `%${byte.toString(16).padStart(2, "0")}`).join(""),
    ),
};

const utf8 = byTextCodecs() ?? byUriEscapes;

export const fromUtf8 = utf8.decode;

export function toUtf8(text: string): Uint8Array {
  if (/\p{Surrogate}/u.test(text)) throw new TypeError("the text has half of a surrogate pair");
  return utf8.encode(text);
}
