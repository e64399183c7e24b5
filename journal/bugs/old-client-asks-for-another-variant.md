# A client of 0.1.0 asked for swords and got shields

Script: `old-client-asks-for-another-variant`, from a model that wrote scripts for the known bugs.

**How it showed.** A client on the SDK of 0.1.0 was built from a module that had not been published, in which an enum had another order. Its query silently matched the other variant.

**Cause.** That SDK sends a variant as its number, and a struct as its parts in order. The world refused a position only once it had seen two names there.
It knows nothing of an unpublished module, an erased history, or the time before its upgrade.

**No exact fix exists.** The script's client sends the same bytes as one that was built from the published module and wants shields. Nor can the node make the client check
its bindings: it compares only the columns that it selects.

**Fix.** After a plain `Hello`, a value is refused if another order could give it another meaning. That is every variant given by number, and a struct in which two
different values are of one kind, such as `x` and `y`. These still work: a variant's name as text, tuples, and structs whose parts are equal or of different kinds, since
a swap of those is a type error.

Only the binder knows that a struct is a tuple, and only the session knows the client. The session adds a parameter that no text can name. Wrapping the value itself was the first
plan, but a standing query's parameters are decoded again, and a value at the limit of nesting would then have been past it.

The check that such a Hello names a schema which the node has held is gone: what passes now has only one reading.

A setting by which an operator vouches for the old order was not built. Newer SDKs send names, so a number from them is the program's own choice, and the older rule still guards it.

**Cost.** A shipped game of 0.1.0 that binds an enum, or such a struct, in a query is refused even if its order is right. It needs a new release. Calls are not affected.

**Tests.** `an_old_client_may_give_a_variant_only_by_name`, which failed before the fix, and `a_struct_is_refused_only_if_another_order_could_change_it`. The first replaces
a test that expected an old client's number to be served until a publish changed its name. It now expects that of a newer client.

**Since 0.2.0,** nodes refuse clients of 0.1.0, so the code and the tests that served those [are gone](../client-protocol-2.md).
