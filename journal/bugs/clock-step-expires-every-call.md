# A step of the clocks expired every call for 10 s

**Found by** a model that recorded clients under faults.

**How it showed.** The only voter's clock was stepped forward by 3 s. Every call with 1.5 s to live was refused for 8 s.

**Cause.** A client read the world's clock every 10 s, and learnt nothing from a refusal.

**Mend.** All three SDKs ping once a call has expired, at most once a second. Having the node add the step to each expiry would have served shipped clients too. But a node cannot tell a step from a time
in which its own steady clock stood still, and it would then make calls late.

**Cost.** The first calls after a step are still refused. In an overload that expires calls, a client pings once a second.

**Tests.** `a_client_reads_the_clock_again_once_a_call_has_expired` in Rust, and one each in TypeScript and C#.
