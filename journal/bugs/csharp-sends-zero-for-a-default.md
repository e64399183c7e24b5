# C# and C++ sent zero for a parameter with a default

Found by a model that tested the SDKs.

**How it showed.** After `#[default(1)] count` was added to `buy`, `new Buy { Item = 7 }` still compiled, and bought 0. The C++ bindings had no initializers either.

**Cause.** The bindings used a default only to meet other releases. Rust and TypeScript do not compile if a field is missing.

**Fix.** C++ members have initializers. Its reader had relied on empty values, so it now clears options and lists. Payloads with defaults are declared outside their enum,
since `std::variant` cannot see a nested struct's initializers.

Unity's C# 9 has no initializers in structs, and classes would allocate and alias. So a member that a call sends, and whose default is not zero, is a property over an `Option`.
Types that are only read keep their fields.

**Cost.** Such a C# member can no longer be passed by `ref`, nor have a field of it assigned in place. The compiler says so.

**Test.** `AParameterThatIsNotSetIsSentAsItsDefault`, and `sdks/c/tests/values.cpp`.
