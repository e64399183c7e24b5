# A save at `Connected` got an old client's call refused

Found by a model that tested the clients, with `save-at-connected-refuses-an-old-clients-call`.

**How it showed.** A release widened a `u8` parameter. An old client that saved on hearing `Connected` had its waiting call refused as `UnknownCall`, at each start, in all three SDKs.

**Cause.** A save fixes the types of a call that has a number, since a restart reads the outcome with them. The Welcome gave the number and raised the
event, and the schema came one item later. Calls were also converted only when made and when sent, so any save between a new schema and the sending did the same.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Give numbers only once the client is live | A save at `Connected` would hold calls without IDs, which end as unknown after a restart |
| Convert a saved call after all | The save would name other types for the result than the call ran with |
| Send the schema before the Welcome | Released clients refuse that |
| Look at the item behind the Welcome | It relies on both being in one frame. A node ends a frame between them only if the Welcome alone fills it |

**Fix.** The SDKs take that schema first. C# and TypeScript convert a call once more as it is saved, and Rust, whose save changes no call, at each schema.

**The same kind.** Rust took a converted call for one made by name, and never converted it again. It now tells them apart.

**Tests.** The scenario `13-save-before-the-schema`, which failed in all three, and `an_unsent_call_is_converted_at_each_publish`.
