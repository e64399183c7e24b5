# A banned player's HTTP calls went on for up to a second

Script: `banned-player-calls-on-trust`, from a model that wrote scripts for the known bugs.

**How it showed.** After a confirmed ban, 163 to 306 more of the player's calls committed.

**Cause.** Only opening a session runs the connect hook. A node opened it again for a player's first 8 requests in each second, and took the rest on trust.

**Options.** Only the last was built.

- Have the writer run the hook in the same turn as each HTTP call. That adds no commit, but reads never reach the writer, so they would keep the trust, and there
  would be two mechanisms.
- Let a player's requests share any check that began after they arrived, paced under the limit of 200 logins a second. A program that waits for each
  answer would fall from about 1,000 requests a second to under 200.
- Delete the trust. Every request of a player takes its stream over, and so passes the hook. Such a resume has no presence and no queries and makes no
  stream, so it does not count as a login. The writer already gives these checks a share of their own.

As on a WebSocket, a request that had passed its check before the ban may still commit after it, unless the ban also calls `end_sessions`.

**Cost.** Each of a player's HTTP requests waits for one more commit, and adds a session's record to the log. Administrators pay nothing.
In three runs of `./bench http` each, in turn with 38d519f, one caller fell from 801 to 1,031 calls a second to 429 to 443, and 64 callers from 30,100 to 34,700 to 12,600 to 13,200.
Look-ups by 64 callers fell from 51,500 to 59,800 to 14,700 to 15,600.

**Tests.** `a_ban_stops_a_busy_callers_very_next_request` and `the_checks_of_a_players_requests_do_not_count_as_logins`.
