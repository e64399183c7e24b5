# Calls wait through outages in a row

**Still open.** Found by a model that recorded clients while nodes failed under load, at d636eef2.

**How it showed.** In a run of 200,727 commits and 30 faults, calls waited 17.9 and 11.7 s around two of the faults, which is past the checker's limit. An earlier run of the same seed did likewise.
Nothing was lost or wrong. Another seed, with 351,338 commits and 16 faults, passed.

**What is known.** Those calls spanned outages of the whole cluster that came back to back, and their clients were backing off through the gaps between them.
The limit was left as it was. No mend was tried, afed090d was not compared, and the project has no test for it.
