# An import stores a joined file's header

**Found by** a model that tested the mends of `import`.

**How it showed.** Two CSV files with byte order marks and quoted cells were joined. The second header was stored as a row. If it had its columns in
another order, the values below it changed places too. Joined files of PostgreSQL's text format did the same.

**Cause.** A second header was known only if it equalled the first in order, spelling and quotes. A mark before a quote also made its cell count as bare.

**Fix.** A line is a header if most of its cells name different columns, in any spelling and order. A real row of that kind is marked by
quoting only one cell. A mark at the start of any other line is refused too, unless quotes or an origin show that it is text. With one column, only the
very same heading or a marked one counts, because word lists are common. Such a list that has its own heading is ambiguous, and the error says how to mark it.

**Test.** `joined_files_are_refused` joins random tables as six programs write them, and `stray_lines_do_not_become_rows_of_texts` has two more
cases. Both failed before the fix.

**What failed.** The first fix wanted every cell to name a column. A model that tested it renamed one of three. A header in which half of the names
are unknown still passes for a row of texts, since real rows look like that.
The second fix refused a fresh export that had `7,chest,key` under `id,chest,key`, as the next model found. So after a first header with a byte order mark,
which every export has, a line without one must name columns in all of its cells.

**What cannot be mended.** The lines `word,text`, `a,b`, `meaning,word` and `d,c` are two joined files, and byte for byte also a sound file of three rows. Refusing every line
in which one cell names a column would refuse a dictionary that has the word "word", and would still pass a header with no known name. `a_line_of_which_only_half_names_columns_is_a_row` holds that choice.
