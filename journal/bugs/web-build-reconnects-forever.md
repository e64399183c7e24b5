# A web build reconnected for ever on a narrow link

Found by a model that tested the clients for game engines.

**How it showed.** At 32 kbit/s, a C# client on a polled socket never got a snapshot of 30 KB.

**Cause.** It hears only whole messages, but did not ask for short parts.

**The fix.** It asks for them, and its patience grows after repeated silences, as TypeScript's does.

**Tests.** `APolledLinkAsksForShortPartsAndDecodesASnapshotInSteps`.
