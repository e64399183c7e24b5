# A damaged draft passed an image's checksum

Found when the state's random histories gained discards, which gave `a_damaged_image_is_refused_or_gives_the_same_world` other bits to flip.

**How it showed.** With one bit of a draft's definition changed, checking the image passed, and loading it failed. Files have checksums of their own, so only damage in memory could have got that far.

**Cause.** The world's checksum covers a draft's rows, but not its definition. The first guess was the new gaps in streams, which did have such a hole too.

**Options.** Changing the world's checksum would reject stored images. Holding a draft's rows against its columns was built first, and missed a changed key. The chunk now ends with a hash of the definition, which older images lack.
