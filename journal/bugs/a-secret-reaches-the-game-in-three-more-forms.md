# A secret reached the game in three more forms

**Found by** models that tested the operator's tools and other products' bug reports. [Earlier forms](encoded-secret-reaches-players.md) were mended before.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A response in UTF-16 kept its secret. | Only UTF-8 and Latin-1 were searched. | A body with a zero byte is also searched as UTF-16 and UTF-32, in both orders and with all escapes. The stand-in is written in the same form, so the text stays valid. |
| One in `x-deflate` or `bzip2` reached the game compressed, with the secret in it. | Any unregistered name passed for a mistake. | Such a name passes only if the body is valid UTF-8, or if it plainly names a charset or no coding. Refusing all would have turned `Content-Encoding: text/plain` into a failed purchase. |
| A retry got the service's kept answer, which quoted the key from before a change. | Only the present value was sought. | Each node remembers a secret's last eight values. Standbys read the files every two seconds, so they know them after a failover. A value under 8 bytes is forgotten, since a placeholder would spoil honest answers. |

**What is left.** A node that restarts forgets the former values. Keeping them on disk would break the promise that no secret is stored. A hash in the log would find only the plain form, and would let a backup's reader guess a weak secret.
That was [mended later](a-former-secret-reaches-the-game-after-a-restart.md).

**Cost.** A binary body takes six more searches, and each former value as much as a secret.

**Tests.** `a_secret_is_removed_from_utf_16_and_32_which_stay_valid`, `an_answer_that_cannot_be_decoded_gives_only_its_head`, `an_answer_loses_the_secret_from_before_a_change` and `the_last_values_of_a_secret_are_removed_too_unless_they_are_short`.
