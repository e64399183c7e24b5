# Two procedures left out the spare

**Found by** a model that tested the operator's tools.

**How it showed.** Undoing an accident failed, because the voters copied the old world back from the spare. After voters were rebuilt at new addresses,
the spare neither gave them its log nor served again.

**Cause.** The first procedure did not empty the spare. The second corrected the spare's file, which is read only at a start, and said to keep it running.

**Fix.** Both guides now have the step.

**Test.** The finder's scripts `undoing-an-accident-fails-beside-a-spare`, `moved-voters-never-copy-the-spare` and
`spare-stays-out-after-voters-change-addresses` follow the guides, and pass. They are not in this repository.
