# A C callback could free its client, or the rows that it was visiting

A model that tested the C library found this. A game readily destroys its client in the handler that tells it to.

**Cause.** The only guard was the borrow of the pool. In most handlers `wk_free` so failed unseen, and the player stayed logged in. In that for
`WK_TOKEN_NEEDED`, and in a visitor of rows, nothing was borrowed: the client was freed under the loop that called them, and a visitor could poll its own rows away.

**Mend.** Each function that calls back holds the client. A free inside one takes effect when the outermost returns, and nothing more is handed over.
A poll inside any callback fails. Refusing the free with an error would not do, since a destructor cannot act on one.

The same test found that `generate cpp` wrote a field named `EOF` or `NULL` as it was, and that a `preferred_node` which was not in the list was ignored.

**Tests.** `sdks/c/tests/misuse.c` and `a_cpp_field_has_no_macros_name`.
