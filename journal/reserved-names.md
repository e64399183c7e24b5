# A name keeps one meaning

**The problem.** A dropped call's name could come back unasked, so an old client spent gems in place of gold. After parameters were
reordered, HTTP's `[8, 600]` stored item 600 at price 8. Some twenty tests of this kind were expected to fail. Each earlier mend had accepted all that
was accepted before, and so had left a narrower case.

| Option | Result |
| --- | --- |
| More consents and marks | This was the old design. A publisher could consent to wrong answers, and remembered paths broke at each rename. |
| Numbers for fields, in the source or on the wire | Only reasoned about. SQL, JSON and shipped SDKs would still go by names. |
| Clients name their release | Only reasoned about. Two meanings can have one schema, and HTTP callers name nothing. |
| A ledger of names, with identities that only the planner knows | Chosen. It needs no change to the protocol or to a format. |

The general test, `random_names`, was written first. The old planner failed it at seed 0, where a JSON caller reached another field after consent.

## Choices within the ledger

- **It stores only what the running schema does not imply.** An identity is a hash of the parent's and the first name. So an upgraded world needs
  no step that fills the ledger, and a game that only adds things stores one counter for each module.
- **A rollback follows it.** The planner gets a copy of the module in which each `was` names the running member with the same identity. Before, undoing
  a rename dropped the values. A rename that came with a conversion is not followed back, since the values have changed their meaning.
- **`same:` is asked for in a refusal, and not in a plan's last line.** A script that grants every consent then states nothing.
- **A reorder refuses arrays for good,** also after its rollback, since a caller may have been written for the order in between.
- **Numbers, timestamps and durations are kept apart, as text and bytes are.** A caller's 30 seconds would otherwise become 30 microseconds.
- **A wrapper inside a tuple may widen or move.** Its name still shows its position, so refusing that would protect nobody.
- **A name that an earlier release let pass keeps both of its bearers.** Only the first one's `was` stops the oldest clients.
- **`worldkeep dev` can forget names only in a world whose ledger it began.**

The marks for the order of tuples stay in bindings, since worlds of 0.3.0 may list former orders.

## What was said to be beyond repair

- *Unnamed fields of the very same type change places.* That holds: the schema and the stored bytes stay the same. Renaming both wrappers is now refused.
- *A query reads another column after a publish of a7d56ffb.* That release was said not to record which column came first. It did record each column
  that it added, and listed most that it dropped. Giving those their rivals at the first publish after the upgrade was built with the ledger, and then removed.
  The record does not say whether the other table came later, and clients from before and after the change send the same text. So in that release's
  fixture an ordinary publish was refused until its publisher agreed to stop sound queries too.
- *A query names a variant that a7d56ffb or a conversion dropped.* It gets an error. The first left no record of the name, and a conversion may have moved
  the rows to another variant, so an empty answer could be wrong.

## Found by a trial on the real programs

`hero.gold` was dropped, and `hero.Gold` was accepted. Queries ignore capitals, and imports ignore underscores too, so `SELECT gold` and an old file reached the new column.
The ledger now also keeps the loose form of each name in a table, and refuses a new name whose loose form belongs to another identity.
Keying identities by that form was the first idea, but a world may already have two columns that share one.
