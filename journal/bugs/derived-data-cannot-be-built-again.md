# Derived data could not be built again

Found by a model that tested [the bound on a module's memory](rewritten-static-kills-the-primary.md), which caused it.

**How it showed.** After one new wall, a map of 120 MiB was never rebuilt on voters of 512 MiB. Moves and logins were refused until a hand-over.

**Cause.** A rebuild overwrites the old data, so the copy that would undo it is as large again. That copy now counted, and the instance was kept.

**Fix.** A rebuild that lacks memory runs again at once in a new instance, which costs the statics and the other derived data. A first build does not,
or two kinds that do not fit together would displace each other at every call.

The test of that showed another bug: a refused build left no room to undo even a small call. The first 8 MiB of that copy are now never refused.

**Tests.** `derived_data_that_fitted_once_is_built_again`, `derived_data_that_never_fitted_does_not_displace_other_data`.
