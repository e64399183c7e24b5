# Import ignored a time's own zone

**Found by** a model that tested the operator's data tools.

**How it showed.** `2027-01-31T18:00:00[Asia/Tokyo]` was read in the zone of `--time-zone`. `9999-12-31 23:59:59+00` was refused for naming no zone.

**Cause.** What the parser of instants refused was parsed as a civil time, which drops both zone and offset.

**Fix.** A time is parsed once into its pieces. Its offset comes first, then its zone, and then the option.

**Test.** cli `values_are_read_as_other_programs_spell_them`.
