/** A scripted node: writes its frames, and stands in for the WebSocket. */

import { Client, type ClientOptions, type Socket, TableDef } from "worldkeep";
import { Reader, Writer } from "../dist/binary.js";
import { encode } from "../dist/codec.js";
import * as wire from "../dist/protocol.js";
import { Item } from "../dist/protocol.js";
import { codecFor } from "../dist/types.js";

type Row = Record<string, unknown>;

export const heroes = new TableDef<{ id: number; gold: number }, number>(
  "hero",
  [
    ["id", "u32"],
    ["gold", "u32"],
  ],
  ["id"],
);

/** Every table has the id 1, and at most 8 columns. */
export class Frame {
  readonly writer = new Writer();

  /** With no offset, it holds a block's operations. */
  constructor(
    from: number | null,
    private readonly table: TableDef = heroes,
  ) {
    if (from !== null) this.writer.number(from);
  }

  transaction(tag = Uint8Array.of(1, 2, 3, 4)): this {
    this.writer.number(8 * tag.length + Item.Transaction);
    this.writer.number(1);
    this.writer.number(16);
    this.writer.raw(tag);
    return this;
  }

  insert(row: Row): this {
    this.writer.number(8 + Item.Insert);
    return this.columns(row, () => true);
  }

  /** `row` has the key and the changed columns. */
  update(row: Row): this {
    const { key, columns } = this.table;
    const changed = (name: string) => Object.hasOwn(row, name) && !key.includes(name);
    this.writer.number(8 + Item.Update);
    this.columns(row, (name) => key.includes(name));
    this.writer.byte(columns.reduce((mask, [name], at) => mask | (Number(changed(name)) << at), 0));
    return this.columns(row, changed);
  }

  delete(row: Row): this {
    this.writer.number(8 + Item.Delete);
    return this.columns(row, (name) => this.table.key.includes(name));
  }

  committed(): this {
    this.writer.number(Item.Committed);
    return this;
  }

  message(message: wire.ServerMessage): this {
    const bytes = encode(wire.serverMessage, message);
    this.writer.number(8 * bytes.length + Item.Message);
    this.writer.raw(bytes);
    return this;
  }

  outcome(sequence: number, outcome: wire.WireOutcome): this {
    this.writer.number(8 * sequence + Item.Outcome);
    wire.sizedOutcome.write(this.writer, outcome);
    return this;
  }

  welcome(stream = 1n, fields: Partial<wire.Welcome> = {}): this {
    const [world, identity] = ["01".repeat(16), "02".repeat(16)];
    const value = {
      features: 0n,
      world,
      identity,
      stream,
      nextSequence: 1,
      acknowledged: 0,
      token: null,
      mark: 1n,
      marks: [],
      term: 7n,
      time: 0n,
      build: 0n,
      gaps: [],
      signedInAt: 0,
    };
    return this.message({ tag: "Welcome", value: { ...value, ...fields } });
  }

  snapshot(offset: number, rows: readonly Row[], attributes: { gone?: string[] } = {}): this {
    const { name, columns } = this.table;
    const key = this.table.key.map((name) => columns.findIndex((column) => column[0] === name));
    const shapes = [{ id: 1, name, kind: { tag: "Rows" }, columns, key, ...attributes }] as const;
    const piece = rows.reduce((all: Frame, row) => all.insert(row), new Frame(null, this.table));
    return this.block({ offset, reset: true, shapes, operations: piece.writer.finish() });
  }

  /** By default, the answer to a change that leaves no queries. */
  block(fields: Partial<wire.Block> = {}): this {
    const empty = { offset: 10, timeMs: 0, reset: false, hasAllEvents: false, shapes: [] };
    return this.message({
      tag: "Block",
      value: { ...empty, operations: new Uint8Array(), ...fields },
    });
  }

  private columns(row: Row, wanted: (name: string) => boolean): this {
    for (const [name, type] of this.table.columns) {
      if (wanted(name)) codecFor(type).write(this.writer, row[name]);
    }
    return this;
  }
}

export class FakeSocket extends EventTarget {
  binaryType = "";
  readonly sent: wire.ClientMessage[] = [];

  send(data: Uint8Array): void {
    for (const reader = new Reader(data); reader.left > 0; ) {
      this.sent.push(wire.clientMessage.read(reader));
    }
  }

  close(): void {}

  receive(frame: Frame | Uint8Array): void {
    const bytes = frame instanceof Frame ? frame.writer.finish() : frame;
    this.dispatchEvent(new MessageEvent("message", { data: bytes.buffer }));
  }
}

export class Scripted {
  readonly client: Client;
  private dialled: (socket: FakeSocket) => void = () => {};

  constructor(options: Partial<ClientOptions> = {}) {
    const openSocket = () => {
      const socket = new FakeSocket();
      this.dialled(socket);
      return socket as unknown as Socket;
    };
    const defaults = { nodes: ["a", "b"], tables: [heroes], calls: [], silenceMaxMs: 60_000 };
    this.client = new Client({ ...defaults, ...options, openSocket });
  }

  /** Waits for the next connection, and opens it. */
  async accept(beforeOpening = () => {}): Promise<FakeSocket> {
    const socket = await new Promise<FakeSocket>((resolve) => {
      this.dialled = resolve;
    });
    beforeOpening();
    socket.dispatchEvent(new Event("open"));
    return socket;
  }

  /** A browser would do this when the page goes. */
  stop(): void {
    this.client.reconnect();
    void this.client.close();
  }
}
