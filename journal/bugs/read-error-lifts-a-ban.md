# A read error lifted a ban

**Found by** a model that tested the voters' mends.

**How it showed.** One disk was banned for a history that had been given up. The other two voters started while their files could not be read. The banned disk took part again, and they copied its history without consent.

**Cause.** A first mend of [the lasting ban](chosen-history-stays-banned.md) lifted it once both other voters named no world. A voter that cannot read its disk names none either. That mend was undone.

**Fix.** A voter's answer now says whether unread files may hold more. The new test also showed the same loss with no ban at all: a foreign disk with the lesser log only waited, and the two copied it. Such a disk is now set aside too, once both others run.

**Test.** `voters_that_cannot_read_their_files_do_not_pass_for_emptied_ones`.
