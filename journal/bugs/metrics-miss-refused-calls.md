# Metrics miss the calls that SDKs refuse

**Found by** a model that overloaded the writer with builds of derived data.

**How it showed.** Of 33,159 calls, players saw 8,370 refused, and the metrics counted 4,214.

**Cause.** The writer ran 24,789 and refused 4,214. The other 4,156 never reached it. Under a node's limit on calls, an SDK finishes the rest as `Overloaded` by itself, and tells nobody.

**Not mended.** A client message with the count would mend it, under a new feature bit, and taken only from a connection that has been told a limit. All three SDKs must get it together, since
`compare-sdk` compares what they send.
