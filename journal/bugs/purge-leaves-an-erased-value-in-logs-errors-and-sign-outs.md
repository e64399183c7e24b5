# A purge left an erased value in logs, errors and sign-outs

**Found by** a model that tested the operator's tools. Another found the examples of errors in the code.

**How it showed.** `purge` said that nothing erased was left. `worldkeep logs` still printed an erased address, and a reason that was given to `cx.end_sessions` kept one in every checkpoint and backup.

**Cause.** A purge emptied the log's file, and not the lines in memory. It did not know of the reasons, nor of the example that each voter keeps of each call's errors.

**Fix.** Each voter drops its lines and examples in its turn, since any may have led. The counts stay, so no metric falls. A reason is replaced once its stream has had another session, as it would otherwise stay while its player plays.
A reason that is still the latest is listed, like an unacknowledged outcome: a banned player is owed it, and it goes with its stream. The costliest queries were looked at too, and are kept only in outline.

**Cost.** A device that comes back after another has signed in on its stream may be told "(removed by a purge)".

**Tests.** `no_running_voter_shows_an_erased_value_in_its_log_or_its_errors_after_a_purge` and `a_purge_names_the_reason_for_a_sign_out_until_it_can_drop_it`.
