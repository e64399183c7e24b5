# The Rust client's error named one type twice

A model that tested the clients gave it as a lead.

**How it showed.** A tuple struct had grown in the world, and a client with the old one stopped with "`route.places` is list<Place>, not list<Place>".

**Cause.** A type with a name is printed as that name. So any struct or enum that kept its name had the same fault.

**Fix.** That message prints the fields too, as TypeScript's and C#'s did already.

**Test.** `types_of_one_name_that_do_not_fit_are_spelled_out`, which printed the message above without the fix.
