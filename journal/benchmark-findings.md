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

## Against dee9343

dee9343 and 7626036 ran in turn, three times each, on one 32-core AMD EPYC VM (CPU family 25) on a shared host. `transfers` ran
alone. The writer and the caches ran on 8 cores, beside cluster benchmarks on the other 24: only `http` for dee9343, and more,
for longer, for 7626036.

| Thousands a second, in the order of the runs | dee9343 | 7626036 |
| --- | --- | --- |
| Transfers | 520, 447, 438 | 559, 544, 498 |
| HTTP calls, 64 callers | 4.83, 4.98, 4.19 | 35.5, 17.6, 33.5 |
| The writer, in WebAssembly | 435, 345, 426 | 470, 373, 424 |
| The writer, natively | 554, 259, 498 | 607, 448, 494 |
| Replay | 1,540, 1,350, 1,300 | 1,540, 867, 1,380 |
| Rust deliveries, with sockets | 1,080, 848, 871 | 1,090, 730, 825 |
| TypeScript changes, `u32_key` | 857, 494, 798 | 1,800, 1,190, 1,560 |
| TypeScript changes, `two_column_key` | 780, 842, 684 | 1,610, 1,290, 1,360 |

HTTP's median is seven times as high, and TypeScript's about twice. Transfers were higher in each pair, but the ranges overlap.
The writer and the Rust cache show no difference beyond the noise.

Two of these benchmarks changed between the commits. The writer's now feeds small pieces of calls, which is harder, so level
figures do not mean a level writer. TypeScript's runs five times as long, and its listener reads each row.

Since one of the writer's runs was under the required 400,000, it was measured three more times with nothing beside it, on a
fresh VM of the same kind whose CPUs never waited for the host: 565,000, 531,000 and 524,000. dee9343 was not run that way.
[Other runs](abuse.md#slow-calls) made about a million on another machine. The processor may explain that; it was not tested.
