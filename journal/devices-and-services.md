# Devices, claims and services

**Problem.** A model that built a game could not keep an account to one device: `connect` ran only as a check for the second, and `end_sessions` threw out both. Its payment worker needed a token that could also publish.

**Sessions.** A session's id is its stream's, which the log has already. Changing when `connect` commits would have broken every game that inserts an avatar there, so there is a new hook. For a first
session the module runs both hooks in one entry. As two entries, a refusal by the second would have left what the first wrote to statics.

| Where claims are | Trouble |
| --- | --- |
| Stored with each session | Every game would log and back up its players' addresses and names. |
| In the primary's memory | A failover loses them while the sessions go on. |
| Sent with each call | Hundreds of bytes on a call of ten. |
| Sent with the login, for its hooks alone | Built first. Games had to store what their calls needed, and a call over HTTP could not learn them at all. |
| Stored, but only those that the module lists | Sessions from before a publish would lack a claim that it adds, and get a wrong answer. |
| In the primary's memory, which asks the session's node for any that it lacks | Chosen. |

A call that misses its claims is undone, and gets no outcome. The writer logs a refusal of its connection as `Unauthenticated`, which no `Open` ever gets, so the log needed no new record. The node
answers with the claims, and repeats the connection's requests. That costs a session one more commit's time after each failover. A primary keeps no claims until some call has asked, so other games pay nothing there.
`disconnect` may run when the node is gone, so it fails rather than read `None`.

**Services.** The node that holds the session screens its requests, and plans its queries against a schema that has only the granted tables. Picking table names out of the text would have needed a second
parser that agrees with the first. Beyond that node a service is an administrator, so no record changed. At first it also shared the administrators' time, until its identity [got a mark](bugs/service-passes-for-an-administrator.md).
To the HTTP handlers it is no administrator, so a handler that knows nothing of services grants it nothing.
