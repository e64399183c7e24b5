# A read error lifted a ban

**Found by** a model that tested the voters' mends.

**How it showed.** One disk was banned for a history that had been given up. The other two voters started while their files could not be read. The banned disk took part again, and they copied its history without consent.

**Cause.** A mend of `chosen-history-stays-banned` lifted the ban once both other voters named no world. A voter that cannot read its disk names none either.

**Fix.** That mend is undone, since it traded a wait for a loss. Its mends of `moved-directory-comes-back` and of the recovery guide's steps went with it, so those bugs are open. A next try needs a voter's word that its disk is empty, and not merely in doubt.

**Test.** None of its own, since no code lifts a ban now.
