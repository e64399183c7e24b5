# C# let go of a purchase that was cancelled too late

Found by a model that tested the SDKs.

**How it showed.** A game without a `Finished` handler cancelled a labelled purchase that then committed. After 300 steps and a restart, nothing reported it.

**Cause.** `MustBeTaken` left out cancelled and restored calls, [as TypeScript's did](untaken-purchase-is-forgotten.md).

**Fix.** It goes by the label alone.

**Cost.** The same as there.

**Test.** `ALabelledOutcomeThatWasCancelledTooLateOutlastsLaterCalls`.
