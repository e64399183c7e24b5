# What timing each feature through the client found

All numbers are from `./bench` on a shared, busy machine; [benchmarks.md](../docs/benchmarks.md) has the final ones.

## Transfers waited for rows that their arguments name

`perf` put a third of the primary writer's samples in two key look-ups. The writer already prefetched the rows that a
stream's last call had read, which is no help when each call names two new accounts.

The writer now studies one run in 64 of each call: an argument whose bytes hash to a key that the call read is remembered,
with its table, and prefetched for later calls. It needs no annotation, and a wrong guess changes nothing. It misses
composite keys, and keys inside a struct. Annotating arguments in the module was only reasoned about: it would cover
those, but every game would have to keep its hints true.

| Transfers a second, in alternate runs | With | With the studying switched off |
| --- | ---: | ---: |
| Load average 36 to 59 | 397,000; 500,000; 527,000 | 284,000; 442,000; 293,000 |
| Load average 22 | 563,000; 560,000; 557,000 | 441,000 |

On Emberfall's mix the effect is unsettled. Six runs each way, side by side, fell into a slow and a fast group. Without it,
WebAssembly did 327,000 and 361,000 calls a second, and four times 460,000 to 476,000; with it, five times 336,000 to
345,000, and 425,000. Within the slow group they are level.

Two more runs each way at 35b97af, side by side on a machine that was idle for most of them, gave 309,000 and 335,000 with
it, and 366,000 and 439,000 without. So it probably costs Emberfall about a fifth of the writer, which is what limits
200,000 players. [Later runs](writer-speed.md) found the opposite for its successor, which also looks inside arguments.

## A job kept every player waiting for a second

A job over 10 million rows set each step for the same instant. Another player's slowest call took 970 ms. We infer that
the writer outran committed state, which may fall a window of 8 MiB behind before the writer feels it.

| Steps | The pass | Slowest other call |
| --- | ---: | ---: |
| 200 rows, with no pause | 10 s | 970 ms |
| 500 rows, 1 ms apart | 22 to 24 s | 19 to 31 ms |

Pausing all timers while committed state lags would also cover a game's own heavy timers. It was not built, because a
node that is busy with reads could then starve them. So heavy timers can still delay players.

## A large migration got calls refused

Adding a column to 10 million rows left the writer waiting for the log, that wait counted as load, and a bystander's call
was refused as overloaded. The wait after a publish no longer counts. Indexes of a rewritten table are now built after
its rows, and ordered ones by sorting. The earlier run ended in that refusal without a figure, so the gain is not known.

## A ratio that measured something else

At first, 10,000 boxes over 10 million rows cost 4.4 times as much as 100, in one noisy run. But that run also moved
10,000 rows instead of 100, in two large ordered indexes. The ratio is now taken over the same 100 rows, and the run over
all of them is reported beside it.
