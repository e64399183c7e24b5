# A query could hide from the costliest queries

Found by a model that sent odd texts and read `/metrics`. After a byte-order mark, which the parser skips, a query's outline was empty. The mark is now dropped
where the text is split into tokens. A value's sign also stayed in the outline, so `IN (-1, 2)` and `IN (1, -2)` were counted apart. It is now part of the value.
