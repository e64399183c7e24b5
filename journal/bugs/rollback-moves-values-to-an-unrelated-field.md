# After an upgrade, a rollback moved values to an unrelated field

Scripts: `rollback-after-an-upgrade-moves-values-to-an-unrelated-field` and `rename-under-0.3.0-bars-a-new-field-in-another-call`. A model that tested publishes found both.

**How it showed.** Under 0.3.0, `stats.power` became `attack`, while `weapon` dropped its `power` and got an unrelated `attack`. After the upgrade,
a rollback gave `weapon.power` the values of `weapon.attack`, and asked nothing. In calls, one such rename barred the former name in every other struct.

**Cause.** 0.3.0 remembered a nested rename by its table, or as one of all calls, with no path. The ledger took that as proof in every struct and enum.

**Fix.** Such a fact is only a doubt. It ties no values and bars no name. The module before the running one needs no fact at all, since the last
publish can have kept a renamed value only by a `was` that still runs. For any other module the publisher answers: `renamed:PATH:NAME` keeps the values,
and `same:PATH` does not. [The design](../rollbacks-by-identity.md) has the options.

The facts are now read once for each name, and not at all in a world that has none. That was the cause of `new-variants-hold-all-calls-for-seconds`.

**Cost.** One more statement, which only a world from 0.3.0 asks for. A world in which 0.4.0 has already made such a tie keeps it.

**Test.** The first three in `rollbacks`, and `values_stay_right_in_a_world_from_before_the_ledger`, in `engine/logic/tests/all`.
