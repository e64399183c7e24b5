# The outcome of a saved call without a label was forgotten

Found by a model that tested the mend of [the stall after 256 moves](manuals-purchase-freezes-later-moves.md). No release had it.

**How it showed.** A game acknowledged by hand, and saved a purchase without a label before it was sent. It had the outcome, and held its acknowledgement
back while it recorded that, as the manual says. It made 256 moves meanwhile, and crashed. The save then reported the committed purchase as unknown.
That was seen in Rust, and the other SDKs had the same rule. In TypeScript, `call` cannot be given a label at all.

**Cause.** The SDKs kept such an outcome only while the newest pending call was saved too, and had no label. So one call's safety hung on another call.

| Option | Trouble |
| --- | --- |
| Keep every call that any save has held | The save that follows a purchase holds the moves that are on their way, so the stall would be back for nearly every game |
| Leave such moves out of saves | A game that saves as it closes is promised their outcomes |
| Keep a call that was saved before it was sent, or that comes from a save | Chosen, and the only one built. It is how the manual says to be sure of a call |

A call without a label that is first saved after it was sent, or whose ID the game only notes for a look-up, is still forgotten 256 calls later.

**Tests.** The scenario `09-saved-call-without-a-label` failed before the mend. `09-moves-need-no-acknowledgement` began with a saved call that had to be
forgotten, which is this fault, so that step is gone. `a_call_that_was_on_its_way_at_a_save_needs_no_acknowledgement` holds what it was meant to show.
