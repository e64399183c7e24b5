# An interrupted publish committed after a wait

Script: `interrupted-publish-commits-after-a-wait`. Found by a model that tested the core.

**How it showed.** On narrow links or slow disks, a publish committed 6 to 12 s after Ctrl-C. So did one that was interrupted in a long hook.

**Cause.** The publisher cancels by leaving, and that is an input like any other. A writer that had waited for the log went on with the
publish before it read its inputs. During a hook the input had not even been handed to it. The mend of `interrupted-publish-goes-on` had
covered one kind of wait only.

| Option | Result |
| --- | --- |
| Migrate only once all inputs are read | Only reasoned about. Under load that is never, and it does nothing for the hook. |
| Search the unread inputs before migrating, and commit one poll later, after searching again | Chosen. Inputs that a full queue drops are searched too. |

Between those two polls the writer's world holds a migration that is in no batch. Nothing else runs then, and losing the lead undoes it first.
The hook itself is not stopped, so calls still wait for its end.

**Cost.** The unread inputs are decoded two or three more times in a publish.

**Tests.** The last two of `crates/writer/tests/all/outages.rs`.
