/** Transfers through one client, against the world that `./bench sdks` starts: `node bench-calls.js URL TOKEN`. */

import { Client } from "worldkeep";
import { report } from "./figures.js";

const ACCOUNTS = 100_000;
const WARM_UP_MS = 1000;
const MEASURED_MS = 2000;

const [url = "", token = ""] = process.argv.slice(2);
const client = new Client({ nodes: [url], token });
await client.ready();
const transfer = client.callNamed("transfer");

/** Makes one call after another, and returns the times of those after the warm-up. One that does not commit throws. */
async function keepTransferring(started: number): Promise<number[]> {
  const times: number[] = [];
  for (let sent = performance.now(); ; ) {
    const from = Math.floor(Math.random() * ACCOUNTS);
    await client.call(transfer, { from, to: (from + 1) % ACCOUNTS, amount: 1n });
    const now = performance.now();
    if (now - started >= WARM_UP_MS + MEASURED_MS) return times;
    if (now - started >= WARM_UP_MS) times.push(now - sent);
    sent = now;
  }
}

for (const inFlight of [1, 256]) {
  const started = performance.now();
  const callers = Array.from({ length: inFlight }, () => keepTransferring(started));
  const times = Float64Array.from((await Promise.all(callers)).flat()).sort();
  const name = `sdks/typescript/${inFlight}_in_flight`;
  report(name, (times.length * 1000) / MEASURED_MS, "calls/s");
  for (const percent of [50, 99]) {
    report(`${name}/p${percent}`, times[Math.floor((times.length * percent) / 100)] ?? NaN, "ms");
  }
}
await client.close();
