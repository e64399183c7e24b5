/** The entry for Node, which has no `WebSocket` of its own in version 20. */

import dns from "node:dns";
import type { LookupFunction } from "node:net";
import { WebSocket } from "ws";
import { type ClientOptions, Client as PortableClient } from "./client.js";

export * from "./index.js";

export class Client extends PortableClient {
  constructor(options: ClientOptions) {
    const dials = new Map<string, number>();
    const openSocket = (url: string) => {
      const earlier = dials.get(url) ?? 0;
      dials.set(url, earlier + 1);
      const socketOptions = { perMessageDeflate: false, lookup: lookUpFrom(earlier) };
      return new WebSocket(url, socketOptions);
    };
    super({ openSocket, ...options });
  }
}

/**
 * Lists a name's addresses from this position on, and round. Node passes over only those that take
 * no connection, so it would keep coming back to a node that is drained or stuck.
 */
function lookUpFrom(position: number): LookupFunction {
  return (host, options, answer) =>
    dns.lookup(host, { ...options, all: true }, (error, found) => {
      if (error) return answer(error, []);
      const start = position % found.length;
      const addresses = [...found.slice(start), ...found.slice(0, start)];
      const [first] = addresses;
      if (options.all || !first) answer(null, addresses);
      else answer(null, first.address, first.family);
    });
}
