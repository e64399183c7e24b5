# A dropped column stopped a client with a new field of its name

The model that mended `unselected-column-stops-a-newer-client` left this open.

**How it showed.** `hero.name` was dropped. A later client whose `Pet` had gained `#[default] name` stopped as `Incompatible` until its module was published.

**Cause.** A definition's `gone` was one list of names for all depths.

**Fix.** The list has each name's places too, as in `.name` or `.pet.name`, and all SDKs go by those. Earlier SDKs match no place, and behave as they did. A name
has no place, and counts everywhere, if a7d56ffb or a conversion dropped it, or once the way to it has been renamed or dropped: a default must never hide a loss.

**Test.** `older_clients` in `engine/logic/tests/all`, and `worldkeep-conformance --recodes` for TypeScript and C#.
