# A response of two deflate streams was cut short

**Found by** a model that read the code.

**How it showed.** The game got status 200, and only the first stream's text.

**Cause.** The decoder stopped at a stream's end, and the rest was not looked at. That for gzip already read on.

**Fix.** It reads one stream after another. Trailing zeros and white space are ignored, and anything else gives an error. A provider's keys are read by the same function.

**Tests.** `a_compressed_answer_is_decoded_and_loses_its_secret` and `an_answer_that_cannot_be_decoded_gives_only_its_head`.
