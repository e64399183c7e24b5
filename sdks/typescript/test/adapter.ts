/** The TypeScript client, driven by JSON lines, for the conformance suite. */

import { createInterface } from "node:readline";
import {
  CallDef,
  Client,
  type ConnectionError,
  type Field,
  type Found,
  isExpired,
  type Parameter,
  type Query,
  QueryError,
  type RequestId,
  type Row,
  type Type,
  Typed,
} from "worldkeep";
import { decode, encode } from "../dist/codec.js";
import { typeCodec } from "../dist/types.js";
import { calls, tables } from "./generated/conformance.js";
import { fromJson, toJson } from "./json.js";
import { ScriptedLink, stopTheClock } from "./scripted-link.js";

interface Options {
  nodes: string[];
  token: string;
  node?: number;
  saved?: string;
  saved_calls?: (keyof typeof calls)[];
  manual_acknowledge?: boolean;
  silence_max_ms?: number;
  presence?: boolean;
  fresh_token?: boolean;
  save_in_updates?: boolean;
  save_on?: "finished" | "connected";
  throwing_handler?: boolean;
  bindings?: "none" | "gold_only";
  described?: Described;
}

/** The only call of bindings that the runner has made up. Its types and values travel encoded. */
type Described = Record<"name" | "arguments" | "value" | "error", string> & { was: string | null };

type JsonParameter = number | string | { identity: string } | { u64: string } | { numbers: number };
type JsonQuery = string | { text: string; parameters?: Record<string, JsonParameter>; list?: true };
type Command =
  | { do: "change"; drop?: number[]; set?: Record<string, JsonQuery> }
  | { do: "query"; query: JsonQuery }
  | { do: "list"; query: number; as?: "account" }
  | {
      do: "call";
      name: string;
      arguments: unknown;
      label?: number;
      expires_ms?: number;
      cancel?: true;
      save?: true;
      close?: true;
    }
  | { do: "lookup"; request: RequestId; name: string }
  | { do: "token" | "answer"; token: string }
  | { do: "publish"; module: string; consent: string }
  | { do: "save" | "report" | "acknowledge" | "reconnect" | "close" };

class Adapter {
  private readonly client: Client;
  /** The calls without an outcome, in order. */
  private readonly pending: (CallDef | null)[];
  private readonly described: CallDef | undefined;
  private readonly rowTypes = new Map<string, Type>();
  private readonly tokenRequests: ((token: string) => void)[] = [];

  constructor(
    private readonly options: Options,
    readonly link?: ScriptedLink,
  ) {
    const bindings = { none: [], gold_only: [tables.account.pick("id", "gold")] };
    const freshToken = () => {
      print("asked", {});
      return new Promise<string>((answer) => this.tokenRequests.push(answer));
    };
    this.described = options.described && define(options.described);
    const client = new Client({
      nodes: options.nodes,
      token: options.token,
      freshToken: options.fresh_token ? freshToken : undefined,
      preferredNode: options.node,
      saved: options.saved,
      presence: options.presence ?? true,
      ...(options.silence_max_ms ? { silenceMaxMs: options.silence_max_ms } : {}),
      manualAcknowledge: options.manual_acknowledge ?? false,
      tables: options.bindings ? bindings[options.bindings] : tables,
      calls: this.described ? [this.described] : options.bindings === "none" ? [] : calls,
      ...link?.options,
    });
    this.client = client;
    const savedCall = (_: unknown, at: number) =>
      this.described ?? calls[options.saved_calls?.[at] ?? "transfer"];
    this.pending = Array.from({ length: client.pendingCalls }, savedCall);

    if (options.throwing_handler) {
      const slip = new Error("a slip");
      for (const name of ["update", "finished"] as const) {
        client.on(name, () => {
          throw slip;
        });
      }
      process.on("uncaughtException", (error) => {
        if (error !== slip) throw error;
        print("thrown", {});
      });
    }
    client.on("schema", (schema) => {
      for (const { name, columns } of schema.tables) this.rowTypes.set(name, { struct: columns });
      for (const { name, columns } of options.bindings ? [] : Object.values(tables))
        this.rowTypes.set(name, { struct: columns });
    });
    client.on("update", ({ cause, offset, timeMs, tag, call, changes, lacksEvents }) => {
      print(cause, {
        offset,
        time_ms: timeMs,
        tag: toJson("bytes", tag),
        own: call !== null,
        lacks_events: lacksEvents,
        changes: changes.all.map(({ table, old, new: row }) => ({
          table,
          old: this.row(table, old),
          new: this.row(table, row),
        })),
        events: changes.allEvents.map(({ table, row }) => ({ table, row: this.row(table, row) })),
      });
      if (call && options.save_in_updates) {
        void this.obey({ do: "save" });
        client.acknowledge();
      }
    });
    client.on("finished", ({ request, label, outcome }) => {
      const fields = this.outcome(outcome, this.pending.shift() ?? null);
      print("finished", { request, label, cache_offset: client.cache.offset, ...fields });
    });
    client.on("connected", (event) => print("connected", event));
    client.on("queryDropped", (error) => print("suspended", refusal(error)));
    client.on("queryRestored", (query) => print("restored", { query }));
    client.on("resumed", () => print("resumed", {}));
    client.on("disconnected", ({ reason }) => print("disconnected", ending(reason)));
    client.on("stopped", (reason) => print("stopped", ending(reason)));
    if (options.save_on) client.on(options.save_on, () => void this.obey({ do: "save" }));
  }

  async obey(command: Command): Promise<void> {
    const { client } = this;
    switch (command.do) {
      case "change": {
        const set = Object.entries(command.set ?? {}).map(
          ([id, query]) => [Number(id), toQuery(query)] as const,
        );
        const changed = client.changeQueries({ drop: command.drop ?? [], set });
        return print("changed", await changed.then(() => ({ error: null }), refusal));
      }
      case "query": {
        const { query } = command;
        const table = /FROM (\w+)/.exec(typeof query === "string" ? query : query.text)?.[1] ?? "";
        const show = ({ rows }: { rows: Row[] }) => ({
          rows: rows.map((row) => this.row(table, row)),
        });
        return print("rows", await client.query(toQuery(query)).then(show, refusal));
      }
      case "list": {
        const rows = command.as
          ? client.cache
              .list(command.query, tables.account.pick("id", "gold"))
              .map((row) => this.row("account", row))
          : client.cache.list(command.query).map(numbersOf);
        return print("list", { rows, count: client.cache.count(command.query) });
      }
      case "call": {
        const call = this.call(command.name);
        const given = this.described
          ? decode(call.codecs.arguments, Buffer.from(command.arguments as string, "hex"))
          : fromJson(call.signature[0], command.arguments);
        const pending = client.send(call, given, {
          label: command.label,
          expiresMs: command.expires_ms,
        });
        this.pending.push(call);
        if (command.cancel) pending.cancel();
        if (command.save) void this.obey({ do: "save" });
        return command.close && client.close();
      }
      case "lookup": {
        const call = this.call(command.name);
        return print("found", this.outcome(await client.lookup(command.request, call), call));
      }
      case "publish":
        this.pending.push(null);
        await client.publish(Buffer.from(command.module, "hex"), {
          allowDataLoss: [command.consent],
        });
        return;
      case "token":
        client.token = command.token;
        return;
      case "answer":
        return this.tokenRequests.pop()?.(command.token);
      case "save":
        return print("saved", { saved: client.save(), token: client.token });
      case "report": {
        const rows = (name: string) =>
          Array.from(client.cache.table(name), (row) => this.row(name, row));
        const tables = Object.fromEntries(
          client.cache.tableNames().map((name) => [name, rows(name)]),
        );
        return print("state", { node: client.node, identity: client.identity, tables });
      }
      default:
        return client[command.do]();
    }
  }

  private call(name: string): CallDef {
    if (this.options.bindings === "none") return this.client.callNamed(name);
    return this.described ?? calls[name as keyof typeof calls];
  }

  private outcome(found: Found<unknown, unknown>, call: CallDef | null): object {
    const { codecs } = this.described ?? {};
    const outcome = found.kind;
    if (codecs && outcome === "committed") {
      const value = toJson("bytes", encode(codecs.value, found.value));
      return { outcome, offset: found.offset, value };
    }
    if (codecs && outcome === "rejected")
      return { outcome, error: toJson("bytes", encode(codecs.error, found.error)) };
    return outcomeJson(found, call);
  }

  private row(table: string, row: Row | null): unknown {
    if (row && (table.startsWith("list ") || "count(*)" in row)) return numbersOf(row);
    return row && toJson(this.rowTypes.get(table) as Type, row);
  }
}

function define({ name, was, ...types }: Described): CallDef {
  const type = (hex: string) => decode(typeCodec, Buffer.from(hex, "hex"));
  const { struct } = type(types.arguments) as { struct: readonly Field[] };
  return new CallDef(name, struct, type(types.value), type(types.error), was ? { was } : {});
}

/** Of a list's row, which has no type of the schema's. */
function numbersOf(row: Row): object {
  const numbers = Object.entries(row).filter(
    ([, it]) => typeof it === "number" || typeof it === "bigint",
  );
  return Object.fromEntries(numbers.map(([name, it]) => [name, Number(it)]));
}

function outcomeJson(found: Found<unknown, unknown>, call: CallDef | null): object {
  const [, value, error] = call?.signature ?? ([null, "string", "string"] as const);
  const outcome = found.kind;
  if (outcome === "committed")
    return { outcome, offset: found.offset, value: toJson(value, found.value) };
  if (outcome === "rejected") return { outcome, error: toJson(error, found.error) };
  if (outcome === "refused" && isExpired(found)) return { outcome, refusal: "Expired" };
  return outcome === "refused" ? { outcome, refusal: found.refusal.tag } : { outcome };
}

function toQuery(query: JsonQuery): Query {
  if (typeof query === "string") return query;
  const parameter = (json: JsonParameter): Parameter => {
    if (typeof json !== "object") return json;
    if ("numbers" in json) return Array.from({ length: json.numbers }, (_, at) => 1000 + at);
    return "u64" in json ? BigInt(json.u64) : new Typed("identity", json.identity);
  };
  const parameters = Object.entries(query.parameters ?? {}).map(([name, json]) => [
    name,
    parameter(json),
  ]);
  return {
    text: query.text,
    parameters: Object.fromEntries(parameters),
    isList: query.list ?? false,
  };
}

function refusal(error: unknown): object {
  if (!(error instanceof QueryError)) throw error;
  return { error: error.kind, query: error.query };
}

function ending(reason: ConnectionError): object {
  const denial = reason.close?.tag === "Denied" ? reason.close.value : null;
  return { reason: reason.close?.tag ?? reason.kind, denial, message: reason.message };
}

function print(event: string, fields: object): void {
  console.log(JSON.stringify({ event, ...fields }));
}

const settle = process.argv.includes("scripted") ? stopTheClock() : null;
let adapter: Adapter | undefined;
const lines = createInterface({ input: process.stdin }).on("close", () => process.exit());
lines.on("line", (line) => {
  const command = JSON.parse(line);
  if (!adapter || command.do === "start")
    adapter = new Adapter(command, settle ? new ScriptedLink(print) : undefined);
  else if (!adapter.link?.obey(command)) void adapter.obey(command);
  void settle?.().then(() => print("done", {}));
});
