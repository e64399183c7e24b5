# `rolling-restart` was refused after `grow`

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** The guide's last step failed, and said that the world had one voter.

**Cause.** The check before a restart read only the first 4 MiB of the newest segment, and so judged the roster from before the growth.

**Fix.** It reads the whole segment.

**Cost.** The check holds that segment in memory for a moment, which is up to about 32 MiB.

**Test.** `a_look_into_a_directory_finds_metadata_far_into_its_newest_segment`.
