# A call that had finished as unknown ran after a later one

Found by a model that tested admitted bugs on real nodes.

**How it showed.** A call was held up on its way at a switch of players. The next process loaded the save as the first player, and set a price. The old call then overwrote it.

**Cause.** Only the process remembered the stream whose old connection had to be shut out.

**The fix.** Saves keep up to 16 such streams, and the owner of their own. An owner is a hash of the token's issuer and subject, since a save must hold no token. A client cannot work out an identity before its Hello. A collision costs one refused Hello and that stream's record.

**Tests.** The scenario `09-switch-and-restart` for every SDK.
