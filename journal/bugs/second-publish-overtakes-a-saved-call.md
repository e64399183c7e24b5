# A second publish overtook a saved call, or any publish an unfinished upgrade

These were the two cases that [the fingerprint](publish-overtakes-a-rounded-argument.md) had left. A model that tested that mend found the first, and the second was its stated cost.

## A save of 0.4.0

**How it showed.** Such a save pins a call to a version that rounds its `f64`. One publish changed the call and kept the `f32`, so the client rightly saw no loss in asking for the former version. A second publish widened the number while the request was on its way, and the module got it rounded.

**Cause.** Only a request for the current version had a fingerprint.

| Option | Trouble |
| --- | --- |
| Send the usual fingerprint | The world may list no version with the client's own types. It would then refuse a sound call although nothing had overtaken it. |
| Move the call to the current version | Its result would no longer have the bytes that the save expects. |
| Name the version that the client checked against | A publish can change a default and keep the id. |
| Send a fingerprint of what the current version gets | Chosen. Fingerprints were odd, so an even one can mean this without a change of format. |

**Cost.** If a second publish overtakes such a call and changes the bytes of its arguments, the call is refused as `CallChanged`, even if it had lost nothing.

**Test.** `travels.rs` now lets the last publish overtake a call too, and starts from bindings that are two releases ahead. Seed 19 showed the rounded number.

## Before `finish-upgrade`

**Cause.** A primary of 0.4.0 could not read a fingerprint, and inputs have no lengths, so the node threw it away.

**Fix.** The node now checks the fingerprint itself, which covers the client's whole link. For the moment in which only the primary has the publish, a primary of 0.5.0 refuses a floating call whose `f32` it would widen.

**What is left.** In that moment, another default goes unnoticed. Refusing every default that is filled in would refuse the commonest case, a new parameter. Sending the fingerprint whenever the primary runs 0.5.0 fails too, since a node sends the same bytes again after a failover.

**Cost.** Before the upgrade is finished, a floating call that a widening publish overtakes is refused even if its client has an `f32` too. The check takes a session thread's time there.

A model that tested the clients showed that an SDK of 0.4.0 is still rounded at any level. Its request equals that of a client with an `f32`, whose saved calls must go on running, so the promises now state that limit.

**Tests.** `floating.rs` in the sessions plays each of the three stages. Its earlier form asserted that such a call ran with the wrong default.
