# Consent for one voter held up its partner

Found by seed 8000003079 of the simulator, the only failure in 4,000 with a spare.

**How it showed.** Two voters that had the third out restarted together. One was told to go on without the third, and the other then waited for good.

**Cause.** The pair would have gone on by themselves, after listening for 1 s. The consent ended the restart rule by its other way, which takes the third to be
needed again. So the partner lost its excuse. Its status did not offer the command either, because a change of seats was in its log.

**The mend.** A voter with consent first tries the pair's way, and only skips the listening. The status offers the command unless the change of seats needs the silent voter.
`a_word_to_one_of_a_pair_that_needed_none_does_not_hold_up_the_other` holds the first.
