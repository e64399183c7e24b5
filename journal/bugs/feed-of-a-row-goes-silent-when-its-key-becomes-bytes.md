# The feed of one row went silent when its key became bytes

**Found by** a model that tested the latest mends of the feed. bb8e745 missed the row's later changes too.

**How it showed.** A publish retyped a key from `String` to `Vec<u8>`, which needs no code. `changes shop cafe` printed the row as deleted, left out its next
update, and ended with 0. With a key that is not valid hex, the command failed instead.

**Cause.** The command had a way of its own to retype a key: write it as JSON, and read that as the new type. Bytes are hex in JSON, so it followed 0xcafe,
where the publish had kept the text's four bytes.

**Fix.** That second way is deleted, and the command uses the planner's own, `Retype`. Where the planner has none, only the module's code made the key, so
the command fails and says where to go on. A special case for text and bytes was the other option; it would have left the same fault inside lists and structs.

**Cost.** Where a conversion turns a key of text into numbers, the JSON happened to fit. The feed of one row now stops there, and that of a table
lists a deletion and an insertion for each row in place of an update.

**Test.** `a_key_is_retyped_in_the_feed_as_the_publish_retyped_it`, in `crates/cli/tests/all/changes.rs`. It has a second row whose bytes the first one's name spells in hex.
