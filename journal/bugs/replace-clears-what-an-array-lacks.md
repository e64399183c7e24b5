# A replacement cleared what an array lacked

**Found by** a model that tested the operator's data tools.

**How it showed.** A row or struct that was written as too short a JSON array cleared its last optional fields.

**Cause.** Only objects were checked for every field.

**Fix.** Arrays and objects share one check. It now finds a field as the JSON reader does, so a value under a former name is checked too.

**Test.** cli `a_replacement_must_give_every_field`.
