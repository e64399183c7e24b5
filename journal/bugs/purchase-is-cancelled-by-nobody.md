# A purchase in an overloaded world ended as cancelled

Found by a model that tested a record of clients' requests against the promises.

**How it showed.** Purchases ended as `Cancelled`, which a game does not retry, though nobody had cancelled them.

**Cause.** A save bars a call that the node's limit has kept from a number. It was reported as `Overloaded` only if it still had none, and saves knew it as
cancelled.

**Fix.** It has an intent of its own, `ReportOverloaded`, in saves too. It finishes without an ID, since the log has a cancellation under its number.

**Cost.** An earlier SDK cannot read a save that holds such a call.

**Test.** The scenario `10-call-limit`, which had required `Cancelled` in two steps.
