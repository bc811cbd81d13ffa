# A million payments hang the TypeScript wallet

**Found by** a model that tested release 0.5.0 at its documented limits.

**Symptom.** One `enqueue` of 1,000,000 payments commits after about 2 minutes, and had not returned 6 minutes later. No timer ran, and nothing was paid.

**Cause.** After the commit, the core allocated a task for each payment, which had room for the whole lookup of key changes. The WebAssembly memory had passed 2 GiB, and grew by 64 KiB at a time.
The tester's profile had only V8's major garbage collections, which suggests one for each growth.

**Fix.** A waiting task holds only its channel. The call frees its arguments and its write batch before the commit. The module's allocator grows the memory by an eighth.
These were not measured one by one.

**Result.** In one run on a busy machine, the commit ended after 101 s, the call returned 2 s later, and the first payment was final after 109 s. The process took 5.5 GB.

**Test.** The hang needs over 2 GiB and minutes, so `memory.test.ts` counts its two causes while it enqueues 20,000 payments in 100 calls. It permits 1,000 bytes per payment, and only growths by an eighth.

| build | bytes per payment | distinct sizes of the memory |
| --- | --- | --- |
| With the fix | 763 | 11 |
| A task has room for its result's lookup | 1,933 | 20 |
| The standard allocator | 744 | 49 |

**Cost.** Up to an eighth more address space, which is not resident until it is used.
