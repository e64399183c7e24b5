# Bans, and late copies of a login

## The problems

security.md said to ban in the connect hook, but the hook ran only for an identity's first session with presence. A banned
player could call over HTTP, with `presence: false`, or on a second connection while the first was open.

A stream remembers only its latest attachment. A voter that was paused held an old copy of an `Open`, and passed it on after
the player had reconnected and logged out. The writer took it for a new login and ran both hooks again. The same copy
could close the connection that had replaced it.

## The hook as a check

Games had to become safe unchanged, so a new kind of hook was no answer. The existing one runs and is undone.

| Option | Why not |
| --- | --- |
| Run `connect` alone | A hook that inserts an avatar panics if its player is online, which would shut out every second tab |
| Check resumes too | A failover would run a hook for every player, and a hook for "no new logins" would throw players out |
| Check on the module's own instance | Statics are not undone, so a count of arrivals kept in one would drift from its table |
| Pace checks as hooks are paced | Twelve of the writer's tests stalled past the burst of 500. A check commits nothing, so the reason for pacing does not apply |

So the check runs `disconnect` and then `connect` in one transaction, on a new instance. In a debug build on a busy machine,
500 checks of a small module took 0.19 s of the writer's time, their session records included.

HTTP keeps sessions open between requests, so a check at opening let a banned player go on for ever. A check for each
request costs a commit, and would cap an identity at the 200 logins a second. Trusting a session for a second lets a call
through right after a ban. Checking a player's first 8 requests in each second was exact for people alone, so
[now every request is checked](bugs/banned-player-calls-on-trust.md).

Twelve tests also turned out to play as the banned player 13, through this very hole.

## Ending sessions

The order could have been an operation in the call's record, which every node would carry out. But the disconnect hook needs
the writer anyway. So the writer adds ordinary session records to the same batch, which commits whole, and the format did
not change.

## The fence

| Option | Why not |
| --- | --- |
| Each node tells the writer its oldest open connection | A new primary can get the late copy first, and a dead node tells it nothing |
| Keep each stream's first attachment | Changes the stored format, and does not cover resumes |
| Refuse any login that has not seen the identity's newest stream | 256 logins at once would go in one at a time |

An `Open` says what its node had seen: the stream's epoch, the next stream id and the time. The writer refuses it only if a
later attachment may have hidden an earlier copy, and a node that still wants it asks again. The first version used the
time of the last record, which stands still in an idle world, so a wave of logins after a quiet minute all needed two tries.
