# A library in a conversion stored 1970

Found by a model that built games as a new studio would. A conversion that used dayjs and nanoid gave every row January 1970 and the same code.

**Cause.** Libraries got a fixed clock and fixed numbers everywhere outside a call, and not only as they load.

**Fix.** Only the top level makes that exception, so such a publish is refused. It has no other cost.

**Test.** "a library in a conversion gets neither the clock nor random numbers".
