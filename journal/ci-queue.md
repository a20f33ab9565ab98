# One queue of pinned jobs for CI

**Problem.** `.ci/run` took 35 minutes on 32 cores. Its eleven stages ran in turn, and most of them waited on timers.
Running them side by side is not safe, because [starved tests fail](flaky-tests.md).

**Decision.** Each job gets cores of its own, from one queue in which the longest job is first. No test, limit or seed changed.

## The scheduler

These options were compared on paper. Only the chosen ones were built.

| Option | Result |
|---|---|
| More parallel tests within each stage | Nothing keeps a compiler or the simulation from a real-time test's cores, and 17 of 41 browser files are serial |
| GNU parallel, with `taskset` by slot | All slots have one size, but jobs need 2 to 12 cores |
| `make -j` | Its job server counts tokens, and does not say which cores are free |
| A small Go program (chosen) | It knows nothing of the tests. `.ci/run` keeps every command |

Jobs start strictly in order. Letting a small job pass a large one could delay the large one for good, and the large jobs are the longest.

## `go test ./...`

CI must run the README's command, once and pinned.

| Option | Result |
|---|---|
| A job for each package, then the command from the test cache | A package that misses the cache runs again, unpinned. The cache also misses the inputs of subprocesses |
| `-exec` saves each binary for the queue | The command would print `ok` for tests that have not run |
| `-exec` submits each binary to the queue and waits | The best packing, but it needs a protocol, and a `-p` of over 100 links as many binaries at once |
| One job of 12 cores with `-p 3`, and `-exec` pins each binary to four (chosen) | The command's own exit code counts. Cores idle while the last package runs |

## Core counts

These are from a 32-core AMD EPYC VM on which other work kept the load average at 50 to 160, and the hypervisor withheld up to 30% of the time.

| Job | Mean busy cores | Gets |
|---|---|---|
| A browser test, 12 drawn at random | 0.9 to 2.4; 17 s on average | 4. They are known to fail on 1.5 |
| A mutant's load test | 0.6 | 2. Two unmodified runs on two cores had a p99 lag of 10 ms, against a limit of 50 |
| The acceptance tests | 1.5 | 4 |
| The same under the race detector, eight at once | Not measured | 12. They had all 32 |

With cold caches, the linters for other systems and the race build ended minutes after the other compute jobs, so they get eight cores.
That build linked every race binary, which the jobs then did again. It now builds only two packages and their dependencies.
Mutants and archives are built inside their own jobs: a compiler fills those cores as well as it would in an earlier phase.

The first full run shared its cores with that other work and was stopped. Five real-time jobs failed in it; the three that report their lag had a p99 of 86 to 410 ms.
Pinning protects a job from other jobs, not from other programs. Each job's line therefore shows its busy and stolen cores.

By the sum of cores times seconds, a run on 32 idle cores should take about 15 minutes for the real-time phase, of which the browser tests are 7, and
2 to 4 for the others. This was the estimate. Three cores for each browser test would save under 2 minutes.

## The same tests

| Suite | Before | Jobs |
|---|---|---|
| `tests` | Three disjoint parts of `./...` | `./...` |
| `race` | A list of packages, and the acceptance tests | The same list, without the packages that have no tests |
| Browser | 171 tests in 41 files | 171, listed by the test runner itself |
| Mutants under load; in the simulation; release tests | 16; 18; 4 | 16; 18; 4, listed as the tests that are skipped without their variable |
| `chromium`, `large_file`, `sites`, `deployment` | | The same packages and patterns |

A job for a listed test must print that a test has passed, so a wrong pattern fails. Results no longer come from the test cache.

## Measured

The first complete run took 1,121 s on 28 cores for 350 jobs, with a partly filled build cache, and `.ci/durations.tsv` has its times. Two browser tests failed. One is a product bug of Firefox on a full
disk. The other heard 416 Hz instead of 440 after a new headset, while the hypervisor stole 0.7 of its four cores; it passed eight repetitions, and its cause is not established.

The second took 763 s on 32 cores, with a filled build cache. One browser test failed: the pointer's ring had a position in pixels, which was stale until the next frame when a notice
shrank the stage. It is now in percent. That test then passed 16 of 16 runs, and 33 other new or suspected browser tests 4 of 4 each.

## A shared host

A run of 1,432 s on 32 cores passed 384 of 385 jobs. The acceptance tests failed under the race detector: three calls stalled for about a second, one of them with its link
shaper 874 ms late. The first guess was that the product had grown too slow for 12 cores. It had not: the test with 34 calls takes 58 s of CPU time under the race
detector, and 55 s at cea17701, and the job passed in 230 s on the same 12 cores a little later. But the hypervisor steals time whatever this machine's load is: 9 cores
while 6 were busy, and none while 17 were. It does so in bursts of 5 to 20 s, and in periods of up to an hour.

| Option | Result |
|---|---|
| Longer limits, or none under the race detector | A weaker test |
| Repeat a job that failed while time was stolen | On such a host, most intermittent bugs would get a second chance |
| More cores for the job | A thread on a stopped core does not move to an idle one |
| Start no real-time job while time is stolen (chosen) | It avoids the long periods, but no burst that begins during a job. The delay is bounded, so a run always ends |

## Pauses during a job

The delay left each job exposed to a burst that begins while it runs. In 212 s on a contended host, some core of four lost 400 ms of one second in 5 of 22 periods of 10 s, and
600 ms in 4. A test that then fails says nothing about the product, and one that passes says little more.

| Option | Result |
|---|---|
| Repeat a job that failed while time was stolen | Rejected above: it keeps passes and discards failures, so it hides intermittent bugs |
| Let such a job finish, discard its verdict either way, and repeat it | Fair, but it discards failures that it has seen, and wastes the rest of the job |
| Abort the job at the pause, before it has a verdict (chosen) | The decision reads only the hypervisor's counter. Each job still has one complete run, and a failure that it has already printed stands. The review below lists what this misses |

A long job is aborted more often, so the acceptance tests under the race detector and the deployment tests are now four jobs each. `go test ./...` stays one command, and `.ci/pin` skips
the packages that have passed in an earlier start. A terminated job now gets its whole cleanup time: the queue used to kill the process group as soon as its shell had exited, which could leave a browser running.

### Review of the aborts

Another model read the first version, and reproduced two faults with a module of two packages. Both are fixed.

| Fault | Fix |
|---|---|
| `go test ./...` prints packages in their order. A package that had failed was invisible while an earlier one ran, so an abort gave it a second run | `.ci/pin` copies each binary's output to a file that the queue reads before an abort |
| The job was meant to resume from Go's test cache, but `go test -exec` caches nothing. Each abort would have discarded up to 326 s on 12 cores | `.ci/pin` marks a package that has passed, and `-count 1` is back |

The first version also claimed that a bug is caught as often as on a quiet host. That holds only for a failure that takes no longer than a pass. These limits remain on a contended host:

- A run that hangs, or waits for a timeout, is longer, so it is more often aborted before it prints. An intermittent hang can get up to 16 more starts. A failure that always occurs is still reported.
- A failed assertion counts as printed only when its test ends, unless the job has `-v` and the assertion is testify's.
- A bug that needs a pause of half a second is now mostly left to the tests that pause a process themselves.
- An aborted Go test runs no cleanup, so its temporary files and loop mounts stay. Its processes end with it.

The shards omit no test: each takes every fourth line of `go test -list`, and one without a pass fails.

### Runs with the aborts

| Run on 25 cores | Result |
|---|---|
| Protected for 20 minutes, on a host that stole up to 57% | 423 of 424 jobs passed. The failure was [a real fault](flaky-tests.md#the-first-writers-of-a-new-s3-server), and no abort hid it |
| Protected for 12 minutes, after which the host stole 50 to 73% for minutes | Six browser tests failed after the protection had ended: three file transfers timed out, two hidden tabs saw a stall, and one pitch was 7% high. In five of them over half of the job's CPU time was stolen, and in the sixth a core lost 540 ms of one second. The run was stopped |
