# Windows and macOS

Most of a studio's programmers work on Windows or macOS, and eleven crates used Unix's interfaces directly. `dev` needs a whole node, so
porting only the tools was not enough.

| Option | Verdict |
| --- | --- |
| A branch at each use | Some forty of them, which the next change would break. |
| A library for each need | Taken where one fits: `fs4` for free space, `rlimit` for open files, which macOS caps below the limit that it reports, and `dunce` for paths that Cargo accepts. |
| One small crate for the rest | Chosen for syncing a directory, a file's identity and time of change, and clocks. On Linux the log makes the same writes and syncs as before. |

## What a type check does not show

By reading, before the first run:

- On Windows, mio reports a socket again only after a read that would block. A node stopped reading after a short read, and would have hung.
- A directory takes no lock there, so a voter locks a file in it. A lock also keeps readers out, so a backup takes none.
- `SO_REUSEADDR` there lets a second listener share a port, and the main thread has a stack of only 1 MiB.
- macOS is reported to refuse a limit on data below the process's reserved addresses. That would have failed every compilation, so only Linux sets one.

By running under Wine 8: wasmtime refuses to start on Windows without unwind information. No voter could have started, though the type check had passed.
macOS has had no such run, and may hide its like.

## Checking it

conda-forge has the standard libraries for MSVC and Apple silicon, but nothing here can link for them or compile the dependencies' C. So CI
checks types with a C compiler that does nothing. For Wine, the standard library for MinGW is built from source. That takes too long for CI.

The conformance suite found one fault under Wine. Windows must read a socket until it would block, so after a slow handler the client took the
node's latest heartbeat, dated it at the start of the turn, and then gave the node up as silent. Linux had [the same fault](bugs/a-slow-handler-counts-as-the-nodes-silence.md).

Under Wine, the MinGW build ran `new`, `generate`, `publish`, a cluster and backups. `dev` built and watched a crate without dependencies.
