# A stuttering disk kept the lead

**How it showed.** A model that stressed release 0.4.0 made the primary's disk hang for 1.4 s of every 2.4 s. Nothing committed for over half of the time, and the primary never handed over.

**Cause.** A move needed 1.8 s of evidence, and each good moment took away twice its length. So a disk could hang for two thirds of the time.

**Mend.** A good moment takes away a third of its length. Stalls that are rarer still move the lead once they have shown in five of eight spans of 5 s.
That would pass the lead round among disks that all stutter, so a standby is now [judged by its recent worst](../slow-voters.md#comparing-noisy-figures).

`a_primary_that_stalls_again_and_again_gives_up_the_lead` fails without the mend.
