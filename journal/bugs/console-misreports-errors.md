# The console misreported errors

**Found by** a model that tested the console and the example's page in a browser.

**How it showed.** Two panics showed as one. Failed timers and hooks were missing. An import was plotted as refused calls. Live rows showed the browser's
own errors, and the term differed from the command's.

**Cause.** Panics were counted by call, the page never read `timer_errors`, and dry runs counted as refusals.

**Fix.** Panics are counted by place, failed hooks are counted, and dry runs are not. The page shows timers' errors, both forms of the term, and which
node did not answer.

**Test.** `examples/emberfall/web/test/console.test.ts`, and the count of refusals in `crates/cli/tests/all/imports.rs`.
