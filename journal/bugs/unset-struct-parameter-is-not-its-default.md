# C# sent a struct's own defaults for a parameter's

**Found by** a model that tested the SDKs.

**How it showed.** A parameter whose default was a struct of zeros went out with its fields' defaults, so a player paid 57 for 7.

**Cause.** A default of zeros was left to C#, although the struct's unset fields are not zeros.

**Fix.** Such a parameter is a property too.

**Test.** `a_default_of_zeros_is_kept_for_a_struct_whose_fields_have_other_defaults` in `crates/codegen`.
