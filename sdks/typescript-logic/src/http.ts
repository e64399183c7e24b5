// HTTP requests to other services.

import { checkOptions, native } from "./native.js";
import { type Duration, hours, type Infer, seconds, t } from "./types.js";

const PART = t.enum("", { Plain: t.bytes, Secret: t.string, EscapedSecret: t.string, Key: t.unit });
const TEXT = t.list(PART);
const REQUEST = t.struct({
  method: t.string,
  url: TEXT,
  headers: t.list(t.struct({ name: t.string, value: TEXT })),
  body: TEXT,
  timeout: t.duration,
  retryFor: t.duration,
});
const RESPONSE = t.struct({
  status: t.u16,
  headers: t.list(t.struct({ name: t.string, value: t.string })),
  body: t.bytes,
});
export const FETCH_INPUTS = [["the call", t.u32] as const, ["the request", REQUEST] as const];

type Part = Infer<typeof PART>;

/**
 * Text with places that the node fills as it sends it. No string or JSON stands for such a place, so
 * nothing that a player writes can draw a secret in.
 */
export class SecretText {
  readonly #parts: Part[];

  constructor(parts: Part[]) {
    this.#parts = parts;
  }

  static partsOf(value: Text): Part[] {
    if (value instanceof SecretText) return value.#parts;
    if (value instanceof Uint8Array) return [{ tag: "Plain", value }];
    if (typeof value === "object" || value === undefined) {
      throw new TypeError("a request's part must be a string, a number, bytes or a secret");
    }
    return value === "" ? [] : [{ tag: "Plain", value: native.encodeText(String(value)) }];
  }

  toString(): never {
    throw new TypeError("a secret is no string; join it to other text with the `text` template");
  }

  toJSON(): never {
    return this.toString();
  }
}

export type Text = string | number | bigint | Uint8Array | SecretText;

/** Stands for the secret that the voters' settings give the request's host under this name. */
export function secret(name: string): SecretText {
  return new SecretText([{ tag: "Secret", value: name }]);
}

/** Stands for the request's key against repeats, for a host that wants it elsewhere than in `Idempotency-Key`. */
export function requestKey(): SecretText {
  return new SecretText([{ tag: "Key" }]);
}

/** Joins text and secrets, and escapes nothing: ``text`Bearer ${secret("KEY")}` ``. */
export function text(plain: TemplateStringsArray, ...values: Text[]): SecretText {
  const pieces = plain.flatMap((it, at) => (at === 0 ? [it] : [values[at - 1] as Text, it]));
  return new SecretText(pieces.flatMap(SecretText.partsOf));
}

export interface HttpRequest {
  readonly url: string | SecretText;
  /** It is POST for a request with a body, and otherwise GET, unless it is set. */
  readonly method?: string;
  /** Parameters to escape and add to the URL. */
  readonly query?: Readonly<Record<string, Text>>;
  readonly headers?: Readonly<Record<string, Text>>;
  /** Give at most one of `body`, `json` and `form`. The last two also set the content type. */
  readonly body?: Text;
  readonly json?: unknown;
  readonly form?: Readonly<Record<string, Text>>;
  /** How long one attempt may take: 10 s unless it is set, and a minute at most. */
  readonly timeout?: Duration;
  /** For how long a failed attempt gets another: an hour unless it is set, and a week at most. */
  readonly retryFor?: Duration;
}

export interface HttpResponse {
  /** Whether the status is from 200 to 299. */
  readonly ok: boolean;
  /** It is 0 if there is no answer. */
  readonly status: number;
  /** Why there is no answer. The host may have acted on the request all the same. */
  readonly error: string | undefined;
  readonly headers: readonly { name: string; value: string }[];
  readonly body: Uint8Array;
  /** The first header of this name, in any case. */
  header(name: string): string | undefined;
  /** The body, with U+FFFD for any bytes that are not UTF-8. */
  text(): string;
  json(): unknown;
}

const OPTIONS = [
  "url",
  "method",
  "query",
  "headers",
  "body",
  "json",
  "form",
  "timeout",
  "retryFor",
];
const { partsOf } = SecretText;
const [QUESTION_MARK, NUMBER_SIGN] = [63, 35];

export function encodeRequest(request: HttpRequest): Infer<typeof REQUEST> {
  checkOptions("a request", request, OPTIONS);
  const { json, form, timeout = seconds(10), retryFor = hours(1) } = request;
  const bodies = [request.body, json, form].filter((it) => it !== undefined).length;
  if (bodies > 1) throw new TypeError("a request has only one of `body`, `json` and `form`");
  const headers = new Map<string, Text>();
  if (json !== undefined) headers.set("content-type", "application/json");
  if (form) headers.set("content-type", "application/x-www-form-urlencoded");
  for (const [name, value] of Object.entries(request.headers ?? {})) {
    headers.set(name.toLowerCase(), value);
  }
  return {
    method: request.method?.toUpperCase() ?? (bodies > 0 ? "POST" : "GET"),
    url: withQuery(partsOf(request.url), fields(request.query ?? {})),
    headers: [...headers].map(([name, value]) => ({ name, value: partsOf(value) })),
    body: form ? fields(form) : partsOf(request.body ?? JSON.stringify(json) ?? ""),
    timeout,
    retryFor,
  };
}

function withQuery(url: Part[], query: Part[]): Part[] {
  if (query.length === 0) return url;
  const has = (byte: number) => (part: Part) => part.tag === "Plain" && part.value.includes(byte);
  // Nothing from a `#` on is ever sent, so a parameter must not follow one.
  const fragment = url.findIndex(has(NUMBER_SIGN));
  const [sent, cut] = [fragment < 0 ? url : url.slice(0, fragment), url[fragment]];
  if (cut?.tag === "Plain")
    sent.push(...partsOf(cut.value.slice(0, cut.value.indexOf(NUMBER_SIGN))));
  return [...sent, ...partsOf(sent.some(has(QUESTION_MARK)) ? "&" : "?"), ...query];
}

function fields(all: Readonly<Record<string, Text>>): Part[] {
  const escaped = (value: Text) => partsOf(value).flatMap(escapePart);
  return Object.entries(all).flatMap(([name, value], at) => [
    ...partsOf(at === 0 ? "" : "&"),
    ...escaped(name),
    ...partsOf("="),
    ...escaped(value),
  ]);
}

const ESCAPED = Array.from({ length: 256 }, (_, byte) => {
  const character = String.fromCharCode(byte);
  return /[\w.~-]/.test(character)
    ? character
    : `%${byte.toString(16).padStart(2, "0").toUpperCase()}`;
});

function escapePart(part: Part): Part[] {
  if (part.tag === "Plain") return partsOf(Array.from(part.value, (it) => ESCAPED[it]).join(""));
  return [part.tag === "Secret" ? { tag: "EscapedSecret", value: part.value } : part];
}

const response = native.request({
  op: "Response",
  inputs: [],
  one: RESPONSE,
  declined: t.string,
  otherwise: (error: string) => ({ status: 0, headers: [], body: new Uint8Array(), error }),
});

export function readResponse(): HttpResponse {
  const { status, headers, body, error }: Infer<typeof RESPONSE> & { error?: string } = response();
  return {
    ok: status >= 200 && status < 300,
    status,
    error,
    headers,
    body,
    header: (name) => headers.find((it) => it.name.toLowerCase() === name.toLowerCase())?.value,
    text: () => native.decodeText(body),
    json: () => JSON.parse(native.decodeText(body).replace(/^\uFEFF/, "")),
  };
}
