/** Plays the game that `worldkeep new` makes, through generated bindings. Takes a token and a URL. */

import assert from "node:assert/strict";
import { Client } from "worldkeep";
import { calls, tables } from "./bindings.js";

const [token, ...nodes] = process.argv.slice(2);
const client = new Client({ nodes, token, tables });
await client.subscribe("SELECT * FROM miner");
await client.call(calls.join, { name: "Node" });
const found: bigint = await client.call(calls.dig, {});

assert.ok(client.identity);
assert.equal(client.cache.table(tables.miner).get(client.identity)?.gold, found);
console.log(`TypeScript found ${found} gold.`);
await client.close();
