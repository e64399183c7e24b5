# A call runs late after a slow login

**Found by** a model that tested [the mend of late calls](call-runs-late-after-clocks-are-set-back.md).

**How it showed.** The voters' clocks were set back by 2 s, and a reconnect then waited 0.9 s. Steps committed 650 ms after their expiry, as they did before that mend.

**Cause,** by reading. A slow Hello gives the SDK wide bounds on world time, so it keeps its older ones. The node corrects expiries as if it went by the Welcome.

**Not mended.** It was found at the end of the round, and nothing was tried beyond that mend. Its script in `tests/known-issues/checks` is expected to fail.
