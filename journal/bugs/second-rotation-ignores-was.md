# A `was` was ignored, or followed twice

Scripts: `second-rotation-ignores-was`, `rollback-repeats-a-rename`. The first was found by a model that tested the writer and game logic. The second
was found twice: by a model that tested the operator's tools, and by the one that mended the first, on asking what "exactly once" means for a rollback.

**How it showed.** Release 2 renamed `standings` to `last_season`. Release 3 did so again, and renamed `last_season` to `archive`.
`last_season` began empty, and the plan said that there was no `standings`.

The second half: release 2 has `gold` and `#[was("gold")] old_gold`, and release 3 drops `old_gold`. A rollback to release 2 moved
everyone's gold to `old_gold` and left the default in its place, and asked nobody.

**Cause.** A `was` counted as followed if the running module had it too, even when another rename took away the table that had followed it.
And nothing but the running module said which renames had been made.

| Option | Result |
| --- | --- |
| Follow the `was` again when its name is freed | Only reasoned about. The same source can mean "archive it, and begin a new one", with a `was` left over. |
| Refuse that case, and name both ways out | Chosen. |
| Refuse each rename that the world has seen before | Only reasoned about. A name could not go back and forth, which loses nothing, and a yearly rotation would need a release without its table. |
| Remember renames, and ask for consent to a repeat whose former name stays in use | Chosen. A repeat that a new rename makes room for is plainly meant, and is not asked about. |

Tables, columns, calls and parameters all go through the one function.

At first a world of an earlier version knew only the renames of its running module, and took all others for new. A model that tested the mend lost
everyone's gold to the first rollback after an upgrade (`upgraded-world-repeats-a-rename`). Such a world now asks about every rename whose former
name stays in use. Telling its old tables from its new ones was not worth a second counter, for a step so rare.

**Cost.** One counter for each `was`. **Tests.** `renames` in `crates/logic/tests/all`.

**Later.** [The ledger of names](../reserved-names.md) refuses such publishes, and has replaced the consents and tests that are named here.
