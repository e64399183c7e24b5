"""One game in each SDK: it buys five and saves, and dies before it sends; or it loads a save and tells the outcome."""

import os

from studio import T, build, node

GAME = """
#[data] pub struct Receipt { pub count: u32, %s }
#[data] pub enum Why { Poor, %s }
#[table(public)] pub struct Sale { #[key] pub item: u32, pub count: u32 }
#[call] pub fn buy(cx: &Context, item: u32, %s) -> Result<Receipt, Why> { %s }
module! { tables: [Sale], calls: [Buy] }
"""
COUNT, GEMS = "#[default(1)] count: u32", "#[default] pub gems: u32,"
SELL = "cx.insert(&Sale { item, count }); Ok(Receipt { count, gems: 50, %s })"
TYPESCRIPT = """
import { calls } from "./%s.js";
import * as sdk from "%s";
import fs from "node:fs";
const saved = fs.existsSync(given.file) ? fs.readFileSync(given.file, "utf8") : null;
const client = new sdk.Client({ nodes, token: given.own, saved, manualAcknowledge: true });
client.on("finished", ({ outcome }) => finish(text({ ...outcome, request: undefined })));
await client.ready();
if (!saved) {
  client.send(calls.buy, { item: given.item, count: given.count }, 1);
  fs.writeFileSync(given.file, client.save());
  finish("saved");
}
"""
LANGUAGES = ["typescript", "rust", "csharp"]


def releases():
    """Release 2 adds the parameter `count`, and `gems` to the result."""
    first = build("first", GAME % ("", "", "", "Ok(Receipt { count: 1 })"))
    return first, build("second", GAME % (GEMS, "", COUNT, SELL % ""))


def play(world, item, count=5):
    """Each item has its own player and save."""
    file, token = os.path.join(T, f"save{item}"), world.token(f"p{item}")
    return node(world, TYPESCRIPT % ("second", "worldkeep"), file=file, own=token, item=item, count=count)
