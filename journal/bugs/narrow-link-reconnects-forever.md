# A client on a thin link never gets its rows

**Open.** Scripts: `narrow-link-reconnects-forever`, from a model that tested the clients, and `long-snapshot-never-loads` and `busy-websocket-taken-for-dead`, from one that tested the C# SDK.

**How it shows.** At 64 kbit/s, TypeScript had none of 300 rows after 90 s and 34 reconnects. A first snapshot that takes over 90 s is closed as `Silent`. C# gives up a WebSocket that is busy with a long message.

**Cause.** Slowness is taken for silence. A browser's WebSocket shows only whole frames, of up to 32 KiB, and the SDK's patience never grows. No SDK sends a heartbeat before it is live. C# counts only a whole message as life.

**Tried.** Nothing yet.
