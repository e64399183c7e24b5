# A type that contains itself got an error that named no cause

Script: `recursive-type`, from a model that wrote cases for users' reports.

**How it showed.** A `Pouch` with a `Vec<Pouch>` failed to compile with a cycle in the hidden constant `SORTS_AS_DERIVED`, which pointed at `#[data]`.

**Cause.** A schema is a finite tree, so it cannot describe such a type. Nothing said so, and the constant was only the first thing to trip.

**Fix.** The derive refuses a field that holds the type itself, and names it. It looks only through tuples, `Vec`, `Option` and `Box`. The first idea,
to look for the name among the field's tokens, would have refused a game's own `Id<Hero>` inside `Hero`, which works today.

A derive sees one type, so it cannot find two that contain each other. They still get the compiler's "cycle detected", which now shows the lines that
declare them. A check when the module describes itself could word that better, but the constant would have to become a function, and its own errors
would move from the compiler to the publish. That was not built.

**Tests.** `a_type_that_contains_itself_is_refused_by_name` and `a_type_may_mention_its_own_name`.
