# One correspondence of names

**The problem.** A model that patched a shipped game found a dozen bugs with one cause. Stored rows, conversions, rules, the `gone` names and the
plan's notes on clients each decided for themselves which old field a new one is. They went by `was`, by equal paths, or by `Type::reads`.

| Option | Result |
| --- | --- |
| Mend each reader | It was done for columns before, and the same bugs came back one level down. |
| Give each field a stored ID | Only reasoned about. Stored modules and shipped clients have none, so they would still need names. |
| Read the pairs from the `Recode` | Only reasoned about. It forgets names where bytes stay, and there is none for an empty or converted table. |
| Match once, and list the pairs level by level | Chosen: `engine/logic/src/migration/correspondence.rs`. |

It uses the function that recodes use, so the two agree. It cannot fail, because an empty table accepts any change. It reads no rows,
because the new schema is made from it.

`random_names` gives every field and variant a hidden identity and its own value, and plays releases, conversions and rollbacks. Its first version
dropped a name that another field's `was` still held, which the planner refuses on purpose. It now removes that `was`, as the refusal advises.
Its clients are Rust's `Crossing`, to which the conformance runner's `--recodes` ties the other SDKs.

A second model checked that test. It had accepted a wrong value after a mere note, and anything after a rollback. Now another field's value needs
consent, unless a rollback brings a dropped name back. That, and seed 93, showed what the plan had not known: a `was` lives on in shipped clients
after the module has lost it. The world now remembers such names, and mentions or asks when one is dropped or renamed.
