/** The entry for Node, which has no `WebSocket` of its own in version 20. */

import dns from "node:dns";
import type { LookupFunction } from "node:net";
import { WebSocket } from "ws";
import { type ClientOptions, Client as PortableClient } from "./client.js";

export * from "./index.js";

export class Client extends PortableClient {
  constructor(options: ClientOptions) {
    const lookUps = new Map<string, LookupFunction>();
    const openSocket = (url: string) => {
      const lookup = lookUps.get(url) ?? lookUpInTurn();
      lookUps.set(url, lookup);
      const socketOptions = { perMessageDeflate: false, lookup };
      return new WebSocket(url, socketOptions);
    };
    super({ openSocket, ...options });
  }
}

/**
 * Lists a name's addresses with those first that have not been first for longest. Node passes over
 * only those that take no connection, so it would keep coming back to a node that is drained or stuck.
 * A position would not do, since a name server may turn its list at each look-up.
 */
function lookUpInTurn(): LookupFunction {
  let starts: string[] = [];
  return (host, options, answer) =>
    dns.lookup(host, { ...options, all: true }, (error, found) => {
      if (error) return answer(error, []);
      const addresses = found.toSorted(
        (left, right) => starts.indexOf(left.address) - starts.indexOf(right.address),
      );
      const [first] = addresses;
      const others = addresses.slice(1).map(({ address }) => address);
      if (first) starts = [...others.filter((it) => starts.includes(it)), first.address];
      if (options.all || !first) answer(null, addresses);
      else answer(null, first.address, first.family);
    });
}
