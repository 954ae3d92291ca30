# The program's code in huge pages

## Problem

A light satellite's profile is flat, and functions of a few instructions, such as `Mailbox::get_pending_time`, take as much time as large ones.
Such a satellite runs a little code from each of hundreds of pages, after other processes have evicted their translations. Every process has its own page tables, so
those are out of the cache too, and a virtual machine walks two levels of them.

## Change

`MADV_COLLAPSE` moves the code, 20 MB without LTO, to huge pages of the page cache, which all processes of the machine then share. Two aligned empty sections make
the code fill whole huge pages, and need no linker option. The file grows by about 2 MB.

## Results

Three clusters of 96 satellites and 50,000 accounts served 3,000 operations a second each, at the same time, on eight cores of a shared AMD EPYC virtual machine.
These are their CPU times in s for 60 s of that, from builds without LTO or a profile. They ran no error.

| | Small pages | Huge pages | Also without address randomization |
|---|--:|--:|--:|
| Run 1, in which the last two shared one file | 127.2 | 108.1 | 103.1 |
| Of that, in user mode | 91.5 | 73.3 | 68.6 |
| Run 2, with three files | 131.2 | 117.4 | 111.7 |
| Of that, in user mode | 94.4 | 81.7 | 76.5 |

So the gain is 10-15%. It is probably smaller in a profile-guided build, whose hot code has fewer pages, and on a machine with one satellite. Neither was measured.

## What failed, and what was not kept

- **Collapsing in each satellite** left one or two of the ten pages small, with `EAGAIN`, because other satellites were running them. The launcher now runs the program once before it starts any.
- **No address randomization** saved another 5% in both runs, presumably because the processes then share the branch predictor's entries. A program at a fixed address would
  also share 0.5-0.7 MB of relocated data for each process. Both remove a defence against exploits, so neither was kept.

## A kernel that collapses no file

The machines that measure Fleet had no huge page of code. They run Linux 6.18 without `CONFIG_READ_ONLY_THP_FOR_FS`, where `MADV_COLLAPSE` of a file on ext4 fails with `EINVAL`.
But that kernel maps a huge page wherever the page cache has one, and a fault after `MADV_HUGEPAGE` reads one. So `zimra up` and `zimra --version` now evict the program and read it again, if the collapse is refused.
Both ways also cover the program's constants. `FilePmdMapped` rose from 0 to 32 MB in three of three runs.

Fleet gained 5% from this [and a few smaller changes](cost-of-a-batched-send.md#results), not the 10-15% above. That build has link-time optimization, and so less code.
No test covers the reload, which depends on the kernel and is absent from debug builds. A collapse on `tmpfs` succeeded there too, but running satellites from a copy would hide their file from profilers.
