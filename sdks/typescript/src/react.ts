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

/** What all of one client's hooks share, so that a transaction costs the same however many there are. */
class Store {
  /** It rises whenever the client may have changed. */
  version = 0;
  private readonly listeners = new Set<() => void>();
  private readonly tables = new Map<string, readonly unknown[]>();
  private willNotify = false;

  /** It listens for good, since React reads before it subscribes, and may pause in between. */
  constructor(readonly client: Client) {
    client.on("update", ({ changes }) => {
      for (const change of changes.all) this.tables.delete(change.table);
    });
    client.on("stateChanged", () => {
      this.version++;
      this.notifySoon();
    });
  }

  readonly subscribe = (listener: () => void) => {
    this.listeners.add(listener);
    return () => void this.listeners.delete(listener);
  };

  /** It is the same array until the rows change. */
  rows<R>(table: TableDef<R>): readonly R[] {
    const cached = this.client.cache.table(table);
    if (!this.tables.has(table.name)) this.tables.set(table.name, [...cached]);
    return this.tables.get(table.name) as R[];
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

const stores = new WeakMap<Client, Store>();
const Context = createContext<Store | null>(null);

/** Gives the hooks below it their client. It does not close that. */
export function WorldProvider({ client, children }: { client: Client; children?: ReactNode }) {
  const value = stores.get(client) ?? new Store(client);
  stores.set(client, value);
  return createElement(Context.Provider, { value }, children);
}

function useStore(): Store {
  const store = useContext(Context);
  if (!store) throw new Error("Worldkeep's hooks need a <WorldProvider> above them");
  return store;
}

/** React renders again until two readings agree, which those of a clock never would. */
function useRead<T>(read: (store: Store) => T): T {
  const store = useStore();
  let last: { version: number; value: T } | undefined;
  const get = () => {
    if (last?.version !== store.version) last = { version: store.version, value: read(store) };
    return last.value;
  };
  return useSyncExternalStore(store.subscribe, get, get);
}

export function useClient(): Client {
  return useStore().client;
}

/**
 * Runs `read` at each render and each change of the client, and renders again if it returns something
 * else. A new object or the clock always counts as that.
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
  /** Why it was refused or is suspended, or why a list's rows do not fit its table. */
  readonly error: Error | null;
}

interface Answer {
  readonly client: Client;
  readonly key: string;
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
  const [answer, setAnswer] = useState<Answer | null>(null);
  const suspension = useWorld(() => client.suspendedQueries.get(id));
  // An answer outlasts the rows if the client goes to another world, or becomes another player's.
  const hasSnapshot = useWorld(() => client.cache.offset > 0);

  const isWanted = key !== null;
  useEffect(() => {
    if (isWanted) return () => changeWhileRunning(client, id, null, () => {});
  }, [client, id, isWanted]);
  // The key stands for the query, which is a new object at each render.
  useEffect(() => {
    if (key === null) return;
    changeWhileRunning(client, id, query, (error) => setAnswer({ client, key, error }));
    return () => setAnswer(null);
  }, [client, id, key]);

  const isAnswered = answer?.client === client && answer.key === key;
  const error = (isAnswered && (answer.error ?? suspension)) || null;
  return { id, isReady: isAnswered && hasSnapshot && !error, error };
}

const NO_ROWS: readonly never[] = Object.freeze([]);

/**
 * A query's own rows, in its order. They stay while a changed query is on its way, if they are rows of
 * `table` and have its columns.
 */
export function useList<R = Row>(
  query: Query | null,
  table?: TableDef<R>,
): Subscription & { readonly rows: readonly R[] } {
  const { id, isReady, error } = useSubscription(query === null ? null : list(query));
  const rows = useWorld(({ cache }) => {
    if (!isReady && table && cache.listSource(id) !== table.name) return NO_ROWS;
    try {
      return cache.list(id, table);
    } catch (misfit) {
      if (misfit instanceof ConnectionError) return misfit;
      throw misfit;
    }
  });
  if (!(rows instanceof ConnectionError)) return { id, isReady, error, rows };
  return { id, isReady: false, error: isReady ? rows : error, rows: NO_ROWS };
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
