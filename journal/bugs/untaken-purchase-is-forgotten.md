# TypeScript let go of a labelled outcome that nobody had taken

Found by a model that tested the Rust and TypeScript SDKs.

**How it showed.** A purchase was awaited in a race that a timer won, or was cancelled too late. After 300 steps it had left the saves, and the world had
forgotten that it committed.

**Cause.** `mustBeTaken` left out awaited, cancelled and restored calls. That dates from before `Discard`, when one kept outcome stalled the stream.

**Fix.** Every labelled outcome must be taken, by [one rule](../who-releases-an-outcome.md) for all SDKs. The promise that noticed an `await` is deleted.

**Cost.** A game that labels calls and never takes their outcomes now waits at 256 of them, or is refused once they pass 512 KiB.

**Test.** "a labelled outcome that was only awaited outlasts 300 later calls" and its twin, in `saves.test.ts`.
