# A provider with a private authority signed nobody in

Script: `provider-with-a-private-authority-signs-nobody-in`, found by a model that tested from other projects' bug reports.

**How it showed.** The machine trusted the provider's certificate, and the game's own requests reached it, but its keys were never fetched. `--ca public` had the same fault.

**Cause.** Three HTTP libraries were each set up by themselves, and ureq trusted only the authorities that were compiled in.

**Fix.** All now trust what the machine does. `worldkeep_auth::web` holds what requests to others' services share, and keys are fetched with reqwest, as S3's objects are,
since ureq cannot skip a malformed header. A machine with no authorities used to reach public providers, so `node --check` now refuses it, and a rolling restart stops before it shuts players out.

**Why there is still more than one library.** This was only reasoned about. A game's requests need hyper's own connector, to count sockets and race addresses, and reqwest is built on hyper.
The administrator's client stays on ureq: it is blocking, talks only to nodes, and must know whether a failed request had left. reqwest would give each such client a thread.

**Tests.** `a_provider_may_have_any_authority_that_the_machine_trusts`, and for `--ca public`, `a_renewed_certificate_is_taken_up_once_it_is_whole_and_in_date`.
