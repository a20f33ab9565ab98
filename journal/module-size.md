# The first join on a slow link

## Problem

With an empty cache at 500 kbit/s and 60 ms, the expert's first picture came after 27.8 s. A reload took 28.7 s, because
embedded files have no modification time and the server sent no other validator. One run each, by
`npm run bench -- first-picture`.

## Options

| Change | Module, kB |
|---|---|
| Before: gzip | 1,335 |
| Brotli at its highest quality | 943 |
| `wasm-opt -Oz` as well (an earlier study) | 957 |
| Replacing `fmt` and `crypto` (the same study) | 829, but every package of the engine would have to avoid them |
| TinyGo (the same study) | 266 to 341, but it is in no distribution, has 32-bit `int` and leaked every exported array |
| Brotli, and no function names, file names or line tables | 762; with gzip 1,063. Chosen |

The linker's `-s -w` leaves those tables, because tracebacks read them. `web/scripts/strip-module.ts` clears them after
linking and packs the tables that the collector needs. The runtime compares a few names, which stay. A panic still prints
its message; `--keep-symbols` builds a module with the same code and full tracebacks.

Of the rest, 538 kB are code. A filter that delta-codes its return addresses was not built: the file would no longer be
WebAssembly, and could not be compiled while it downloads.

The scripts are now compressed too, the download starts before the token is fetched, and every file has an entity tag.
Together, with a module that had meanwhile grown to 785 kB: 15.6 s with an empty cache, and 1.4 s after a reload.
Clearing the tables that describe arguments to a traceback later saved 10 kB more.

## The gzip file at its limit

With group calls, tickets and recording, the module reached 1,495 of the permitted 1,500 kB with zlib. Of its code, the runtime has 284 kB and the wire format's codecs 159 kB.

| Change | gzip, kB | Cost |
|---|---|---|
| Shared error functions in the generated decoders | 1,484 | Rewrites generated code |
| No `protobuf` struct tags | 1,491, estimated | The same |
| Zopfli, one iteration | 1,420 | 42 s for each build |
| libdeflate, level 10 | 1,425 | 2 s for each build. Chosen |

The module and its Brotli file are unchanged, so this helps only clients that do not accept Brotli.
