# An expired call ran after a restart or a pause

**Found by** a model that recorded clients under faults.

**How it showed.** The voters' clocks were set back, and the voters then restarted or stood still. Calls committed up to 3.5 s after their expiry.

**Cause.** World time that is ahead of the clocks loses all of a restart, and all but a second of a pause. Nodes allowed it to lose an eighth, and corrected each expiry only once.

**Mend.** The writer begins a new era wherever it may have lost time, and nodes then work each expiry out again. [The design](../clock-eras.md) has the options, the cost and what is left.

**Test.** The simulator's seeds from 500,000,000 judge each call by true time. Of the first 150 with three voters and 150 with one, 27 and 21 failed without the mend.
