# A snapshot showed a predicted step twice

Found by a model that tested predictions, by reading.

**The problem.** A snapshot has the changes of calls whose outcomes come behind it. Until those came, their predictions ran on rows that showed them already, and the avatar jumped ahead.

**What was done.** A snapshot ends the predictions of the calls that need no more sending. After a reconnect those are exactly the ones with outcomes. In mid-connection, as after a migration, one may not have run
yet, and then shows a round trip late. Naming the last outcome in the block would be exact, but changes the protocol for a rare moment.

**Tests.** "A snapshot that may show a call ends its prediction", in each SDK.
