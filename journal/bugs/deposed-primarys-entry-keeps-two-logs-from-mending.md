# A deposed primary's entry kept two damaged logs from mending each other

The simulator found it at a7d56ffb, in seed 9315235, and a model traced it. All three voters waited for consent, though every entry was whole on some disk.

**Cause.** Voter 2 had won a term and written only its first entry, 184. The other two went on to entry 189 without that one, and then lost entries 185 and 186 to damage, one each.
The best readable log was now voter 2's. Both copied it, which dropped entry 185 from the one disk that had it, so neither could take back what followed.

**Fix.** If the best log would replace their entries, the voters that know of more first copy the longest log among themselves. They take the best one only once that has led nowhere for a second.

**Test.** `two_damaged_logs_mend_each_other_beside_that_of_a_deposed_primary`. The seed has had other draws since, and passes with or without the fix.
