# An import changed the text of another database's file

Script: `import-changes-text-from-elsewhere`, from a model that tested users' reports.

**How it showed.** From a file as PostgreSQL writes it, `'80s kid` became `80s kid`, and a quoted empty text became `None`.

**Cause.** Every file was read as if an export had written it, and an export of `80s kid` has the very same cell.

**Options.** The file has to say where it is from. A byte order mark cannot: LibreOffice 7.4 drops it, and other programs write one. An apostrophe before the heading
would break programs that read an export's columns by name. Guarding fewer texts only moves the doubt to `'99`. So an export that guards a text gets one more, empty column,
whose heading says so. In a file without it, a cell that looks guarded is refused until `--origin` settles it.

`""` is an empty text, as databases write it. A program that quotes every cell writes `None` that way too, so it is refused if the headings are quoted as well.

**Cost.** An export of an earlier release needs `--origin export`, if it has a guarded text.

**Tests.** `a_file_from_another_database_keeps_its_text` and `a_cell_that_can_be_read_in_two_ways_is_refused`.
