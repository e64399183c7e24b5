# A conversion ignored a variant's `was`

Script: `conversion-ignores-a-variants-was`. A model that patched a shipped game, as a studio would, found it.

**How it showed.** `Common, Rare` became `Common, Rare, #[was("Rare")] Epic`. An item that a conversion passed through stayed `Rare`, which
was now the lower tier. The same change altered what a rule showed, without `rule:`.

**Cause.** Both places took `Type::reads`, which compares names and bytes, as a test of meaning.

**Fix.** A stored row is recoded to the conversion's parameter as it would be to the table. Rules and calls share `changes_nothing`.
Refusing the conversion would have been shorter, but the patch has only one reading. `Type::reads` stays as it is, because replay uses it.

**Cost.** One more copy of each row, only in such a conversion.

**Test.** `random_names` and `renames::a_rule_changes_when_its_variants_name_passes_to_another` in `engine/logic/tests/all`.
