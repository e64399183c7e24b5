# Letting the nodes' protocol grow

**Problem.** A message could not gain a field, so additions rode in payloads that older nodes ignored. One feature was guessed from a byte after a pong, and
a request for landmarks was a request to copy from entry 0.

| Option | Outcome |
| --- | --- |
| Tagged fields, as in protobuf | Not built. It needs a second codec, and a byte for each field of each heartbeat. |
| A version number for each link | Not built. One encoded message goes to many links, and would need a form for each version. |
| A length before the header and before the message, and feature bits in the handshake | Chosen. It costs two bytes on most messages. |

No feature bit is in use yet, so the links do not pass a peer's bits to the replica. What this version must get right is to pass over bits and fields that it does not know.

**Older nodes.** A node reads the magic before the rest, since an older greeting is shorter and would only time out. It answers with its own greeting, which
makes afed090d log that the peer is not of its version. An older node that accepts a link hangs up without a word, so the new one can only name the version as a likely
cause. Both ways were tried with a real afed090d, whose other two voters went on committing.
