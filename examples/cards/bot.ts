import { Client } from "worldkeep";
import { calls, tables } from "./bindings.js";

const [token, ...nodes] = process.argv.slice(2);
const client = new Client({ nodes, token, tables });
const { cache } = client;

client.on("update", ({ changes }) => {
  for (const { name, text } of changes.events(tables.said)) console.log(`${name}: ${text}`);
  for (const { new: row } of changes.of(tables.player)) {
    if (row) console.log(`${row.name} has won ${row.wins} and lost ${row.losses}`);
  }
  for (const { new: game } of changes.of(tables.game)) {
    if (!game) client.close();
    else if (game.turn === client.identity) playHighest().catch(console.error);
  }
});

async function playHighest() {
  // The deal is one transaction, so the hand is in the cache as soon as the game is.
  const rank = Math.max(...[...cache.table(tables.card)].map((card) => card.rank));
  await client.call(calls.say, { text: `Here is my ${rank}.` });
  await client.call(calls.play, { rank });
}

await client.subscribe("SELECT * FROM player ORDER BY wins DESC LIMIT 10");
await client.subscribe("SELECT * FROM card");
await client.subscribe("SELECT * FROM said");
await client.subscribe(
  "SELECT g.* FROM game g JOIN seat s ON s.game = g.id WHERE s.player = :viewer",
);
if (cache.table(tables.game).size === 0) await client.call(calls.sit_down, {});
