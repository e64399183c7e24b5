# A long call on a narrow uplink costs disconnections

**Open.** Script: `long-call-on-a-narrow-uplink-disconnects`. A model that tested the mends of the clients gave it as a lead.

**How it shows.** At 32 or 64 kbit/s, behind a queue of 10 packets or more, one call of 60 KB cost each SDK 2 to 6 disconnections. Every call finished. In the script,
at 64 kbit/s with 20 packets, the Rust client had 4 and took 15.5 s, where the bytes need 7.5 s.

**Cause.** The client's TCP acknowledgements wait in the queue behind its upload. `ss` on the node's socket showed its timeout of 212 ms run out within a second of the call. Its window
then fell to one packet, and for 3.3 s no acknowledgement came, while the heartbeats piled up unsent. So the client really hears nothing, and gives up
after 1.5 s. Its next attempts time out or fall silent behind the same queue, and it sends the whole call again.

**Tried.** Only that trace. Neither mend that I can see is small:

- *More patience while a long request is unanswered.* The client does not know its uplink's rate, so it would have to allow for the slowest, and would notice
  a dead node that much later during any long call. Counting the socket's progress does not help a browser, and the kernel takes 60 KB at once.
- *Pacing the upload* by the node's word of what has come, so that the queue stays short. That needs a new message, in three SDKs.
