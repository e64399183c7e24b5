# A rollback goes by identities, and asks where it cannot know

**The problem.** A tester's four finds had one cause. [The ledger](reserved-names.md) has identities, but still read three things by a bare name or not at all:
0.3.0's nested renames, the marks of conversions, and an array's later elements.

## The test came first

`random_names` had missed them all. Its names were random numbers, so no two structs ever shared one. Its conversions took the new columns, so a rename with a conversion was
always refused. Now all structs draw from the same few names, conversions take the old row, arrays become tuples and named fields, and two thirds of the tests start
in a world at level 5 or with 0.3.0's facts. The old planner failed the three starts at seeds 19, 14 and 2.

It then found five mistakes in the mend itself, none of which a script showed:

- An array in a call's result has no entries for positions, so they cannot show that it has had fields.
- A member that came back with a `was` took over that name's unit, although a conversion at level 5 lay between them. Now only values that really move pass a unit on.
- An array listed no former names for clients.
- A later element has no identity until it is named, so its first rename had no units.
- The mend for that gave units to a struct that only came back, as if its rename had been a plain one. Seed 253 of the start from 0.3.0 showed it.

One failure was the test's. After a struct with the elements in another order, the array takes JSON arrays again. A caller with the struct's order would be misread, but
was refused for as long as that struct ran. Refusing the array's own form would have stopped every real caller, and the table's own exports.

## Conversions

These options were only reasoned about, but for the chosen ones.

| Option | Result |
| --- | --- |
| Give the `converted:` mark a path | A parent's rename breaks it, and it still has no time. |
| Count conversions for each name, and read a missing count as 0 | A ledger of 0.4.0 would seem free of conversions, and copper would come back as gold. |
| Look only at the mark of the running field's `was` | Wrong if a release keeps an older `was` while it converts. |
| A unit for each identity and name, from level 6 | Chosen. A count would not do, since a rollback can begin a second line of releases. |
| Without units, let the two modules prove a plain rename | Chosen too, or no world of 0.4.0 would be mended for the renames that it has. |

## Renames without a path

| Option | Result |
| --- | --- |
| Tie only by the running field's `was` | The first plan. It is safe, but an old module's file could then never get its values back, which 0.4.0 allowed. |
| Let `same:` tie the values | `same:weapon.power` is true of a field that was dropped, and would move the unrelated values again. |
| Infer the place from the facts of added fields | It is still a guess if the other field was itself renamed. |
| Ask, with two answers | Chosen: `renamed:` or `same:`. |

## Arrays

An identity for each element would be simplest, but nested arrays have up to 1,024 elements at each level. Refusing the tuple was the tester's first idea. It would also have refused the
rollback of a tuple that became an array.
