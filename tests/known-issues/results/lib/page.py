"""A page that saves a call of the first release, and a later page that loads the save, as docs/reference/typescript.md shows."""

import json

JAVASCRIPT = r"""
import { readFileSync, writeFileSync } from "node:fs";
import { Client } from "worldkeep";
const [urls, token, release, name, sends] = process.argv.slice(2), { calls } = await import(`./${release}.js`);
const client = new Client({ nodes: urls.split(","), token, calls, manualAcknowledge: true, saved: name ? null : readFileSync("page.save", "utf8") });
client.on("finished", ({ outcome: { kind, value, error } }) => { console.log(JSON.stringify(value ?? error ?? kind)); process.exit(0); });
if (name) {
  await client.ready();
  client.send(calls[name], {}, 1);
  writeFileSync("page.save", client.save());
  if (!sends) process.exit(0);
}"""


def reloaded(world, call, published, reader, is_sent=False):
    world.build("chest.rs", ("first", "second", "third"))
    page = world.javascript(JAVASCRIPT)
    world.start()
    token = world.command("token", "ann")
    world.play(page, token, "first", call, *["sends"] * is_sent)
    for release in published:
        world.command("publish", world.folder / f"{release}.wasm")
    got = json.loads(world.play(page, token, reader))
    print("the updated page reads", got)
    return got
