# `promote` stopped a world that a copy still heard

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** All links between the regions were cut but one, which led to a copy that was not chosen. The promotion went through, three working voters stopped for good, and ten confirmed calls were lost.

**Cause.** Only the chosen copy checked whom it heard.

**Fix.** Each machine's routine report says when it last heard a voter. The chosen copy applies one check to its own word and to that of every copy that it hears. The command also asks each copy, since it may reach some that the chosen one does not.

The command had also waited two minutes for every copy to apply its log, even one that had no room for the world. It now checks all copies first, and waits only for the one that it promotes. Among equals it prefers one whose disk has room.

**Cost.** A promotion waits until a copy that has just restarted has listened for some seconds. A copy of release 0.4.0 does not report, so only the command checks that one.

**Test.** `a_promotion_is_refused_while_any_copy_hears_a_voter`.
