# Two faults in how a packed frame starts

A model that tested packing found both by reading.

## A new world's plain frames looked packed

Once a packed frame has named an offset of 128 or more, a first byte below 128 means "packed". That assumed that offsets never go back on a connection.
They do once: the first frame continues from the Hello's offset, and its snapshot may be of a young world, such as one that was restored.
If a transaction followed in that frame, it was packed and named the old offset. The next heartbeat was then taken for a packed frame, and the client hung up.

Nothing is now packed from a snapshot to the end of its frame. No head or row comes before a connection's first snapshot, so that frame stays plain.

## One lost frame in 128 went unnoticed

A short start was the offset mod 128. The unpacker then wrote *its own* offset into the plain frame, so the exact check behind it could never fail.
A lost or doubled frame whose transactions advanced by a multiple of 128 would have left a wrong cache. No transport is known to lose one, but that check is the last guard.

Each packed frame now has its own number mod 128 in that place. Up to 127 missing frames in a row are always noticed, even those that do not advance the offset.
A frame that names its offset takes one byte more. A run of exactly 128 would still pass. A second byte would cost 3% of the payload, and was not spent.
