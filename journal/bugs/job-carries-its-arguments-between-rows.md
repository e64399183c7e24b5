# A job in TypeScript carried its arguments from row to row

Found by a model that built games as a new studio would. A job added to a list in its arguments, and later rows of the step got the earlier rows' additions. Rust clones them.

**Cause.** One object was passed to every row, and then to `afterwards`.

**Fix.** Each row gets a copy. To freeze them would have refused a job that works in Rust.

**Cost.** One copy of the arguments for each row.

**Test.** "each row of a job, and what follows it, gets the arguments afresh".
