# Containers, certificates and proxies

A model that ran a world as an operator would found no files for containers, a certificate that expired unseen, a change of authority
that stopped calls for 20 s, and proxies that lost addresses and datagrams.

**Variables** start with `WORLDKEEP__`. Unknown keys are errors, and with one underscore a Kubernetes service named `worldkeep` would
have added `WORLDKEEP_PORT`.

**Certificates** are compared by content once a second. A signal needs someone to send it, and a mounted secret is swapped behind a link.
The chart showed that a public certificate lacks the pods' names, so that no command could reach a single voter. A node now shows its own
certificate for those of its names that the public one lacks.

**The authority** has both keys in `ca.key` while it changes. The first plan had `next-ca.key` and `old-ca.key`, but copying files to a node
deletes none, so the old key would have stayed good there.

**Datagrams past a proxy.** Passing UDP through nginx needs hashing by source, and with that a drain locked out all 200 players. So a node gives its
own address after the keys. It is sent only if it is set, so other worlds' messages are as they were.

**S3** is a pipe with a thread at its far end, so the backup's own code is unchanged. `object_store` brings some thirty crates, where `rusty-s3`
brings few, but the latter leaves roles' credentials and retries to its caller. An object appears only once it is complete, so `--follow` is refused.

**Testing.** No container engine was at hand. `deploy/tests/rehearse` takes the commands and variables from the rendered chart and the Compose file,
and runs them in network namespaces. That checks the settings and changing addresses, but not the image's build, probes, scheduling or volumes' owners.
