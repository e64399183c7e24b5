# Google's second issuer was refused

Found by a model that tested from other products' bug reports. Google's ID tokens name their issuer with or without `https://`.
A node refused the bare form, and its file could not list it.

Letting the file list it would give one player two identities, since the issuer is hashed into them. Dropping the scheme for every
provider would loosen a comparison that should be exact. So that one name is read as the long form, before anything else looks at it.

**Test.** `googles_two_names_give_one_identity`, in `crates/cli/tests/all/sign_in.rs`.
