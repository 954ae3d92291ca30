# A profile-guided build

## Problem

[A busy cluster's profile](busy-cluster-profile.md) is flat: no function has over 1.2%. A turn handles a few requests of each of many kinds, and a light satellite sleeps between turns. So
most of the code that a turn runs is in none of the processor's caches, and its branches are not predicted. Linking the hot functions next to each other
[had gained nothing](roofline.md#a-whole-fleet), but that leaves the rare paths inside them.

## Measurement

The two builds of a row ran at the same time on 8 cores of a shared machine, once. Both are of one commit, with thin LTO, 16 code generation units and frame pointers.

| Load | Operations per core-second: ordinary | Profile-guided | Gain |
|---|--:|--:|--:|
| One busy owner, 12,300 operations a second | 6,752 | 8,138 | 21% |
| 32 light owners, 2,400 a second | 956 | 1,201 | 26% |
| The same, started in the other order, and the ordinary build without debug information | 982 | 1,221 | 24% |

The kernel's time was equal, and the user time fell by over a quarter. Latencies were equal or lower. **The profile was taken from smaller versions of these same loads,** so another mix gains less.
The shipped `training.toml` adds the richer operations, and the script also runs every route, because code without a profile is optimized for size.

## Options

| Option | Verdict |
|---|---|
| A profile in the repository, so that `cargo build` and `cargo install` use it | It has megabytes, and its symbols change with every version of Zimra or of rustc. Cargo also has no stable flags for one build profile. |
| **A script that builds, trains and builds again** | Chosen, and release archives use it. It takes two builds and two minutes. CI does not run it. |

The script also splits functions into a hot and a cold part. That was not in the builds above, and was not measured alone.

## What failed

- A satellite never exits normally, so it writes no profile. Its counters are therefore mapped to their file. `llvm-profdata` calls such files truncated, unless value profiling is off.
- Training on a saturated machine profiles the refusals of an overload. Run the script with four idle cores.
- I had expected 10-15%, and first suspected the larger file of the ordinary build. The third row is that control.
