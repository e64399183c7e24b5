# A call runs past its expiry

Found by a model that recorded clients while nodes failed under load. **It is not mended.**

**Seen.** At a72b044e, nine TypeScript calls in two records ran up to 1.9 s past their expiry. One record at f65021bf had seven. The cases that were read came from pages with a save or a twin.

**Likely cause, not traced.** [The mend of early expiries](a-late-welcome-expires-calls-early.md) takes the latest that the server's clock can be. If a login or a first `Ping` waits for seconds
on its way in, that bound is as much too late. All three SDKs use it.

**Not tried.** The node could say how long it held the Hello, and the client could take the least of all its bounds.
