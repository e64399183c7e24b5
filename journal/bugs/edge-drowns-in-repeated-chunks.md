# A new edge never got its checkpoint below 1 Mbit/s

Found by a model that tested the links (`edge-drowns-in-repeated-chunks`). At 400 kbit/s, the voters queued about 100 MB for a checkpoint of
2.4 MB, and the edge stood at chunk 6 to 8 of 22. A voter's copy of the log did the same.

**Cause.** Arriving bytes counted as progress only once TLS had a whole record of 16 KiB. The gap between two records passed for silence, so the
edge asked again, and the copies queued ahead of the next chunk.

**Fix.** A link now counts bytes below TLS. That alone would leave the gaps that lost packets make on a shared link. So a transfer also repeats
nothing in a gap of up to 2 s while a message is half here: its rest must come, or the link breaks.

Learning the usual gap was considered and not built. A lost request looks like a gap too, so each loss would have doubled the wait.

**Result.** The edge serves after 61 s, on a link that needs 50 s for the checkpoint alone. It carries 3.1 MB.

**A bug of the first fix.** It took a read that found the socket empty for one with no text. But TLS may hold text that came with its handshake, and
that was dropped. The link then stayed up and delivered nothing, so three voters under TLS could not found a world. The tests of `net` passed; this
script showed it. `text_that_came_with_the_handshake_is_a_sign_of_life_though_the_socket_is_empty` now does.

**Cost.** A source that dies in the middle of a message is left after 2 s at the earliest.

**Tests.** `nothing_is_asked_for_again_in_the_gaps_of_a_message`, which failed first, and `part_of_a_record_is_a_sign_of_life` in `net`.
