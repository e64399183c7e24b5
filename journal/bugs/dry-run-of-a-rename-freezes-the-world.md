# Planning the rename of an array column held the writer

Script: `dry-run-of-a-rename-freezes-the-world`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** A dry run that renamed a column of 32,768 elements or more held all calls for tens of seconds, and one primary after
another handed over.

**Cause.** The plan listed each element as a field, and searched all new paths for each lost one.

**Fix.** In [the correspondence](../one-correspondence.md), an array's first element stands for all, and a renamed parent keeps its fields.

**Cost.** None. A type still holds a copy for each element.

**Test.** `renames::an_arrays_elements_are_planned_as_one` in `engine/logic/tests/all`.
