# Build time of the demo

`make demo` should finish within 3 minutes on a fresh machine. The demo itself waits for six Osprey
blocks, so only the build can shrink.

Single runs from an empty build cache, with downloaded modules, on 2 cores of a 32-core machine whose
load average was 35 to 80:

| Build | Build time | Demo | Total |
|---|---|---|---|
| Default flags | 187 s, and 182 s alongside the next row | 74 s | 261 s |
| No optimization, inlining or DWARF | 126 s | 75 s | 201 s |

The demo uses the second, in `bin/demo/` so that nobody takes it for the production binary. Under that
load it still misses the target. The flags were not measured separately, and their cost is that a later
normal build cannot reuse the cached packages.

On 2 cores of the idle machine the second build and the demo took 214 s together, so the load was not
the cause. Compiling the dependencies is the limit there.
