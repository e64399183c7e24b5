// 150 guests on the TypeScript SDK, in $SDK, that count the numbered events which they miss. A line of input gets the counts.
const { Client } = await import(`${process.env.SDK}/dist/index.js`), { WebSocket } = await import(`${process.env.SDK}/node_modules/ws/wrapper.mjs`);
const counts = { disconnected: 0, snapshots: 0, markedGaps: 0, unmarkedGaps: 0 }, all = [];
for (let i = 0; i < 150; i++) {
  const client = new Client({ nodes: process.argv.slice(2), preferredNode: 0, openSocket: (url) => new WebSocket(url) });
  let last = 0;
  await client.subscribe("SELECT * FROM beat");
  client.on("disconnected", () => counts.disconnected++);
  client.on("update", ({ cause, lacksEvents, changes }) => {
    counts.snapshots += cause === "snapshot";
    client.marked ||= lacksEvents;
    for (const { row: { n } } of changes.allEvents) { if (last && n !== last + 1) counts[client.marked ? "markedGaps" : "unmarkedGaps"]++; last = n; client.marked = false; }
  });
  all.push(client);
}
console.log('"ready"');
process.stdin.on("data", () => console.log(JSON.stringify({ ...counts, stillOnFirst: all.filter((it) => it.node === 0).length })));
