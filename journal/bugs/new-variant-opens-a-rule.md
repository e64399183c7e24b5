# A new variant took over a rule

Script: `new-variant-opens-a-rule`. A model that tried to break the mends of publishing found it.

**How it showed.** A rule said `role = 'Moderator'`. That variant was renamed, and a later publish added a lesser `Moderator`. The rule turned to it
unasked.

**Cause.** [An earlier mend](renamed-variant-empties-an-older-clients-shop.md) let rules use former names, and the plan took a variant at the end for
mere growth. No release had this bug.

**Fix.** The plan asks for `rule:` when a former name in a rule comes to mean another variant or field.

**Cost.** None.

**Test.** `renames` in `engine/logic/tests/all`.
