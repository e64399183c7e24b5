# A new backup held the key of a deleted row

Found by a model that tested the operator's commands.

**How it showed.** A pass failed, and the last account that it had visited was deleted. A later backup still had its e-mail address.

**Cause.** A pass's place copies a row's values. It was moved off a deleted row only at the failure itself, and by a purge.

**Fix.** After commits, the writer checks the places of passes that have failed or wait, 16 in each slice. Checking at each deletion was only reasoned about: every call would pay for it.

**Test.** `a_failed_pass_keeps_nothing_of_a_row_that_is_deleted_later`.
