/** Hooks for React and React Native, imported as `worldkeep/react`. */

import {
  createContext,
  createElement,
  type ReactNode,
  useContext,
  useEffect,
  useMemo,
  useState,
  useSyncExternalStore,
} from "react";
import type { Row } from "./binding.js";
import type { Client } from "./client.js";
import type { TableDef } from "./definitions.js";
import { ConnectionError } from "./errors.js";
import { list, type Query, toWire } from "./query.js";

const CHANGES = [
  "update",
  "connected",
  "resumed",
  "disconnected",
  "stopped",
  "queryDropped",
  "queryRestored",
] as const;

/** What all of one client's hooks share, so that a transaction costs the same however many there are. */
class Store {
  private readonly listeners = new Set<() => void>();
  private readonly tables = new Map<string, { rows: readonly unknown[]; isStale: boolean }>();
  private removers: (() => void)[] = [];
  private willNotify = false;

  constructor(readonly client: Client) {}

  readonly subscribe = (listener: () => void) => {
    if (this.listeners.size === 0) this.listen();
    this.listeners.add(listener);
    return () => {
      this.listeners.delete(listener);
      if (this.listeners.size === 0) for (const remove of this.removers) remove();
    };
  };

  /** It is the same array until the rows change. */
  rows<R>(table: TableDef<R>): readonly R[] {
    const known = this.tables.get(table.name) ?? { rows: [], isStale: true };
    if (known.isStale || this.listeners.size === 0) {
      const rows = [...this.client.cache.table(table)];
      const isSame =
        rows.length === known.rows.length && rows.every((row, at) => row === known.rows[at]);
      this.tables.set(
        table.name,
        Object.assign(known, { rows: isSame ? known.rows : rows, isStale: false }),
      );
    }
    return known.rows as R[];
  }

  private listen(): void {
    for (const table of this.tables.values()) table.isStale = true;
    this.removers = [
      this.client.on("update", ({ changes }) => {
        for (const change of changes.all) {
          const table = this.tables.get(change.table);
          if (table) table.isStale = true;
        }
      }),
      ...CHANGES.map((name) => this.client.on(name, () => this.notifySoon())),
    ];
  }

  /** Once for all of a frame's transactions. */
  private notifySoon(): void {
    if (this.willNotify) return;
    this.willNotify = true;
    queueMicrotask(() => {
      this.willNotify = false;
      for (const listener of [...this.listeners]) listener();
    });
  }
}

const Context = createContext<Store | null>(null);

/** Gives the hooks below it their client. It does not close that. */
export function WorldProvider({ client, children }: { client: Client; children?: ReactNode }) {
  const value = useMemo(() => new Store(client), [client]);
  return createElement(Context.Provider, { value }, children);
}

function useStore(): Store {
  const store = useContext(Context);
  if (!store) throw new Error("Worldkeep's hooks need a <WorldProvider> above them");
  return store;
}

function useRead<T>(read: (store: Store) => T): T {
  const store = useStore();
  const get = () => read(store);
  return useSyncExternalStore(store.subscribe, get, get);
}

export function useClient(): Client {
  return useStore().client;
}

/**
 * Renders again whenever `read` returns something else. So it must return what the client holds, or a
 * plain value, and no new object.
 */
export function useWorld<T>(read: (client: Client) => T): T {
  return useRead((store) => read(store.client));
}

/** The table's cached rows, in no particular order. */
export function useTable<R>(table: TableDef<R>): readonly R[] {
  return useRead((store) => store.rows(table));
}

export function useRow<R, K>(table: TableDef<R, K>, key: NoInfer<K>): R | undefined {
  return useWorld((client) => client.cache.table(table).get(key));
}

export interface Subscription {
  readonly id: number;
  /** Whether the cache has the rows of the query as it is now. */
  readonly isReady: boolean;
  /** Why it was refused, or is suspended. */
  readonly error: Error | null;
}

/**
 * Subscribes while the component is mounted and `query` is not `null`. A query with other text or
 * values replaces the last, so only the rows that enter or leave are sent.
 */
export function useSubscription(query: Query | null): Subscription {
  const client = useClient();
  const id = useMemo(() => client.newQueryId(), [client]);
  const key = query === null ? null : JSON.stringify(toWire(query), numbersAsText);
  const [answer, setAnswer] = useState<{ key: string; error: Error | null } | null>(null);
  const suspension = useWorld(() => client.suspendedQueries.get(id));

  const isWanted = key !== null;
  useEffect(() => {
    if (isWanted) return () => changeWhileRunning(client, id, null, () => {});
  }, [client, id, isWanted]);
  // The key stands for the query, which is a new object at each render.
  useEffect(() => {
    if (key === null) return;
    changeWhileRunning(client, id, query, (error) => setAnswer({ key, error }));
    return () => setAnswer(null);
  }, [client, id, key]);

  const isAnswered = answer?.key === key;
  const error = (isAnswered && (answer.error ?? suspension)) || null;
  return { id, isReady: isAnswered && !error, error };
}

/** A query's own rows, in its order. They stay while a changed query is on its way. */
export function useList<R = Row>(
  query: Query | null,
  table?: TableDef<R>,
): Subscription & { readonly rows: readonly R[] } {
  const subscription = useSubscription(query === null ? null : list(query));
  return { ...subscription, rows: useWorld((client) => client.cache.list(subscription.id, table)) };
}

function numbersAsText(_: string, value: unknown): unknown {
  return typeof value === "bigint" || typeof value === "number" ? String(value) : value;
}

/** For each client and query, the latest change that has no answer yet. */
const unanswered = new WeakMap<Client, Map<number, object>>();

/**
 * Sets or drops a query, and tells the answer unless a later change has come. A stopped client takes
 * no change but keeps its queries, so the change is made again if the client goes on.
 */
function changeWhileRunning(
  client: Client,
  id: number,
  query: Query | null,
  tell: (error: Error | null) => void,
): void {
  const latest = unanswered.get(client) ?? new Map<number, object>();
  const finish = (error: Error | null) => {
    if (latest.get(id) !== attempt) return;
    tell(error);
    if (!(error instanceof ConnectionError)) return void latest.delete(id);
    const remove = client.on("connected", () => {
      remove();
      if (latest.get(id) === attempt) attempt();
    });
  };
  const attempt = () => {
    const change = query === null ? client.unsubscribe(id) : client.replaceQuery(id, query);
    change.then(() => finish(null), finish);
  };
  unanswered.set(client, latest.set(id, attempt));
  attempt();
}
