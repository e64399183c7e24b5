# A client without presence gives up a stream whose holder is dead

**Open.** Script: `dead-holder-costs-a-saved-purchase-its-outcome`, from a model that tested the mend of `twin-without-presence-never-connects`.

**How it shows.** A game buys, saves, and dies without closing its socket. A client without presence loads the save, and after about 15 s reports the committed purchase as unknown.

**Cause.** The node holds the dead connection for 90 s. Since 8bfd6aa7 such a client takes the holder for a living twin, and moves to a stream of its own. Before, it waited and was told.

**Tried.** Nothing yet. It could look its calls up before it leaves the stream.
