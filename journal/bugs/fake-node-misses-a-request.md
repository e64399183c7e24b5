# C#'s fake node missed a request

Found by the full CI: `ACallIsSentByASchemaThatComesBehindAFullBacklog` saw no request on Mono, in one run of four.

**Cause,** from reading the code. The fake node stopped reading a write at its first message that was not a request. If reading ahead ends at once, the client sends its look-up
and then the call in one write, which is right.

**Mend.** The fake node reads every message of a write. No assertion changed.
